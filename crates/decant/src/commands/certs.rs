//! `decant certs`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_trust::{Authority, Identity, Principal};

use super::revoke::revoke_and_publish;
use crate::session::SessionArgs;
use crate::show::Output;
use crate::{Error, units};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  decant certs ./certs --host a --host b --operator ann
  decant certs ./certs --renew
  decant certs ./certs --revoke ./certs/hosts/a

To replace the authority, run these in turn. After each, copy the subdirectories to every machine.
  decant certs ./certs --new-authority
  decant certs ./certs --renew
  decant certs ./certs --retire-old-authority")]
#[command(group = clap::ArgGroup::new("change").conflicts_with_all(["hosts", "operators"]))]
pub struct Args {
    /// The authority's directory; keep it away from the hosts, and give each only its own subdirectory
    dir: PathBuf,
    /// A host to make DIR/hosts/NAME for
    #[arg(long = "host", value_name = "NAME")]
    hosts: Vec<String>,
    /// A person or script to make DIR/operators/NAME for
    #[arg(long = "operator", value_name = "NAME")]
    operators: Vec<String>,
    /// Replace every certificate in DIR; agents and controllers take up their new files as they run
    #[arg(long, group = "change")]
    renew: bool,
    /// Revoke every certificate of the holder of this directory or cert.pem, tell every daemon, and make the holder a fresh one in DIR
    #[arg(long, group = "change", value_name = "PATH", num_args = 1..)]
    revoke: Vec<PathBuf>,
    /// Give the revocation list to every daemon again
    #[arg(long, group = "change", conflicts_with = "valid_for")]
    publish_revocations: bool,
    /// Sign with a new authority from now on, and have every subdirectory trust both
    #[arg(long, group = "change", conflicts_with = "valid_for")]
    new_authority: bool,
    /// Have every subdirectory trust only the newest authority
    #[arg(long, group = "change", conflicts_with = "valid_for")]
    retire_old_authority: bool,
    /// How long the certificates last, such as 90d [default: 730d]
    #[arg(long, value_name = "TIME", value_parser = units::parse_time)]
    valid_for: Option<Duration>,
}

type Holders = Vec<(PathBuf, Principal)>;

impl Args {
    pub async fn run(self, session: &SessionArgs) -> Result<(), Error> {
        let output = session.output();
        if self.publish_revocations || !self.revoke.is_empty() {
            self.revoke(session).await
        } else if self.new_authority || self.retire_old_authority {
            self.change_trust(output)
        } else {
            self.issue(output)
        }
    }

    async fn revoke(&self, session: &SessionArgs) -> Result<(), Error> {
        let (holders, authority) = (self.existing()?, self.authority()?);
        let revoked = self.revoke.iter().map(|path| authority.record(path));
        let revoked = revoked.collect::<Result<Vec<_>, _>>()?;
        let (replaced, kept): (Holders, Holders) =
            holders.into_iter().partition(|(_, holder)| revoked.contains(holder));
        replaced.iter().try_for_each(|(dir, _)| authority.record(dir).map(drop))?;

        let publication = revoke_and_publish(&authority, &revoked, session).await?;
        // Write the CRL only now: with it, this command would have refused the revoked daemons that
        // it had to tell.
        kept.iter().try_for_each(|(dir, _)| authority.write_trust_files(dir))?;
        replaced.iter().try_for_each(|(dir, holder)| authority.issue(holder, dir))?;
        session.output().result(&publication, |publication| {
            let made = replaced.iter().map(|(dir, holder)| {
                format!("\nmade a fresh {}; copy it to {holder}", dir.display())
            });
            publication.summary() + &made.collect::<String>()
        });
        publication.check()
    }

    fn authority(&self) -> Result<Authority, Error> {
        let authority = Authority::open_or_create(&self.dir)?;
        Ok(match self.valid_for {
            Some(life) => authority.with_validity(life),
            None => authority,
        })
    }

    fn change_trust(&self, output: Output) -> Result<(), Error> {
        let holders = self.existing()?;
        let dirs: Vec<_> = holders.iter().map(|(dir, _)| dir.as_path()).collect();
        let (authority, next) = if self.new_authority {
            (Authority::replace(&self.dir)?, "and only then go on with `--renew`")
        } else {
            let authority = Authority::retire_predecessors(&self.dir, &dirs)?;
            (authority, "and the old authority's certificates are refused")
        };
        dirs.iter().try_for_each(|dir| authority.write_trust_files(dir))?;
        output.result(&dirs, |dirs| {
            format!(
                "changed ca.pem in {} directories; copy them to every machine, {next}",
                dirs.len()
            )
        });
        Ok(())
    }

    fn issue(&self, output: Output) -> Result<(), Error> {
        let holders = if self.renew { self.existing()? } else { self.missing()? };
        let authority = self.authority()?;
        let mut made = Vec::new();
        for (dir, principal) in holders {
            authority.issue(&principal, &dir)?;
            made.push(dir.display().to_string());
        }
        output.result(&made, |made| match &made[..] {
            [] => "every certificate is there already; `--renew` replaces them".into(),
            _ => format!("made {}", made.join("\nmade ")),
        });
        Ok(())
    }

    fn missing(&self) -> Result<Holders, Error> {
        let mut wanted = vec![
            (self.dir.join("operator"), Principal::Operator("operator".into())),
            (self.dir.join("controller"), Principal::controller()),
            (self.dir.join("monitor"), Principal::Monitor("monitor".into())),
        ];
        let under = |role, it: Principal| (self.dir.join(role).join(it.name()), it);
        let (hosts, operators) = (self.hosts.iter().cloned(), self.operators.iter().cloned());
        wanted.extend(hosts.map(|name| under("hosts", Principal::Host(name))));
        wanted.extend(operators.map(|name| under("operators", Principal::Operator(name))));
        wanted.iter().try_for_each(|(_, principal)| principal.check())?;
        wanted.retain(|(dir, _)| !has_certificate(dir));
        Ok(wanted)
    }

    fn existing(&self) -> Result<Holders, Error> {
        // Otherwise a mistyped directory would get a new authority, which nobody trusts.
        if !self.dir.join("ca-key.pem").exists() {
            return Err(Error::Usage(
                "there is no authority in that directory; give the one that holds `ca-key.pem`",
            ));
        }
        let holder = |dir: PathBuf| Ok((dir.clone(), Identity::load(dir)?.principal().clone()));
        let dirs =
            entries(&self.dir).into_iter().flat_map(|dir| [entries(&dir), vec![dir]].concat());
        dirs.filter(|dir| has_certificate(dir)).map(holder).collect()
    }
}

fn has_certificate(dir: &Path) -> bool {
    dir.join("cert.pem").exists()
}

/// What is in a directory, by name; nothing, for a file.
fn entries(dir: &Path) -> Vec<PathBuf> {
    let mut entries: Vec<_> =
        dir.read_dir().into_iter().flatten().flatten().map(|it| it.path()).collect();
    entries.sort();
    entries
}
