//! `decant certs`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_trust::{Authority, Principal};

use super::renew::renew_daemons;
use super::revoke::revoke_and_publish;
use crate::session::SessionArgs;
use crate::show::Output;
use crate::{Error, units};

#[derive(clap::Args)]
#[command(arg_required_else_help = true)]
#[command(override_usage = "decant certs <COMMAND> --dir <DIR> [OPTIONS]")]
#[command(after_help = "\
To replace the authority, run these in turn. After each, copy the subdirectories to every machine.
  decant certs rotate-ca --dir ./certs
  decant certs renew --dir ./certs
  decant certs retire-old-ca --dir ./certs")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make an authority, and certificates for the controller, an operator and a monitor
    #[command(after_help = "Example:\n  decant certs init --dir ./certs --host a --host b")]
    Init(Issue),
    /// Make certificates for more hosts, operators or viewers
    #[command(after_help = "Example:\n  decant certs issue --dir ./certs --host c --operator ann")]
    Issue(Issue),
    /// Replace every certificate; agents and controllers take up their new files as they run
    #[command(after_help = "Example:\n  decant certs renew --dir ./certs --online")]
    Renew {
        #[command(flatten)]
        dir: CaDir,
        /// Have each agent and controller make its own key, and give it its certificate; only operators', viewers' and monitors' files are then to be copied
        #[arg(long)]
        online: bool,
        #[command(flatten)]
        validity: Validity,
    },
    /// Revoke every certificate of a holder, tell every daemon, and make the holder a fresh one
    #[command(after_help = "Example:\n  decant certs revoke --dir ./certs ./certs/hosts/a")]
    Revoke {
        #[command(flatten)]
        dir: CaDir,
        /// The holder's directory, or its cert.pem
        #[arg(required = true, value_name = "PATH")]
        paths: Vec<PathBuf>,
        #[command(flatten)]
        validity: Validity,
    },
    /// Give the revocation list to every daemon again
    #[command(after_help = "Example:\n  decant certs publish-revocations --dir ./certs")]
    PublishRevocations(CaDir),
    /// Sign with a new authority from now on, and have every subdirectory trust both
    #[command(after_help = "Example:\n  decant certs rotate-ca --dir ./certs")]
    RotateCa(CaDir),
    /// Have every subdirectory trust only the newest authority
    #[command(after_help = "Example:\n  decant certs retire-old-ca --dir ./certs")]
    RetireOldCa(CaDir),
}

#[derive(clap::Args)]
struct CaDir {
    /// The authority's directory; keep it away from the hosts, and give each only its own subdirectory
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args, Default)]
struct Validity {
    /// How long the certificates last, such as 90d [default: 730d]
    #[arg(long, value_name = "TIME", value_parser = units::parse_time)]
    valid_for: Option<Duration>,
}

#[derive(clap::Args)]
struct Issue {
    #[command(flatten)]
    dir: CaDir,
    /// A host to make DIR/hosts/NAME for
    #[arg(long = "host", value_name = "NAME")]
    hosts: Vec<String>,
    /// A person or script to make DIR/operators/NAME for
    #[arg(long = "operator", value_name = "NAME")]
    operators: Vec<String>,
    /// A person to make DIR/viewers/NAME for, who may see the page and the lists, and change nothing
    #[arg(long = "viewer", value_name = "NAME")]
    viewers: Vec<String>,
    #[command(flatten)]
    validity: Validity,
}

type Holders = Vec<(PathBuf, Principal)>;

impl Args {
    pub async fn run(self, session: &SessionArgs) -> Result<(), Error> {
        let output = session.output();
        match self.command {
            Command::Init(issue) => issue.run(output),
            Command::Issue(issue) => issue.dir.require_authority().and_then(|()| issue.run(output)),
            Command::Renew { dir, validity, online: true } => {
                dir.renew_online(validity, session).await
            }
            Command::Renew { dir, validity, .. } => dir.issue(dir.holders()?, validity, output),
            Command::Revoke { dir, paths, validity } => dir.revoke(&paths, validity, session).await,
            Command::PublishRevocations(dir) => dir.revoke(&[], Validity::default(), session).await,
            Command::RotateCa(dir) => {
                let next = "and only then go on with `decant certs renew`";
                dir.change_trust(|dir, _| Authority::replace(dir), next, output)
            }
            Command::RetireOldCa(dir) => {
                let next = "and the old authority's certificates are refused";
                dir.change_trust(Authority::retire_predecessors, next, output)
            }
        }
    }
}

impl Issue {
    /// Makes those of the standard and the named certificates that do not exist yet.
    fn run(self, output: Output) -> Result<(), Error> {
        let dir = &self.dir.dir;
        let mut wanted = vec![
            (dir.join("operator"), Principal::Operator("operator".into())),
            (dir.join("controller"), Principal::controller()),
            (dir.join("monitor"), Principal::Monitor("monitor".into())),
        ];
        let under = |role, it: Principal| (dir.join(role).join(it.name()), it);
        let (hosts, operators) = (self.hosts.into_iter(), self.operators.into_iter());
        wanted.extend(hosts.map(|name| under("hosts", Principal::Host(name))));
        wanted.extend(operators.map(|name| under("operators", Principal::Operator(name))));
        let viewers = self.viewers.into_iter();
        wanted.extend(viewers.map(|name| under("viewers", Principal::Viewer(name))));
        wanted.iter().try_for_each(|(_, principal)| principal.check())?;
        // A host that was renewed online has left no key here, and needs one if it is installed again.
        wanted.retain(|(dir, _)| !(has_certificate(dir) && dir.join("key.pem").exists()));
        self.dir.issue(wanted, self.validity, output)
    }
}

impl CaDir {
    async fn revoke(
        &self,
        paths: &[PathBuf],
        validity: Validity,
        session: &SessionArgs,
    ) -> Result<(), Error> {
        let (holders, authority) = (self.holders()?, self.authority(validity)?);
        let revoked = paths.iter().map(|path| authority.record(path));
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

    async fn renew_online(&self, validity: Validity, session: &SessionArgs) -> Result<(), Error> {
        let (holders, authority) = (self.holders()?, self.authority(validity)?);
        let mut renewal = renew_daemons(&authority, &self.dir.join("hosts"), session).await?;
        // The controller's directory is renewed too, for a controller that is set up later.
        for (dir, holder) in
            holders.iter().filter(|(_, holder)| !matches!(holder, Principal::Host(_)))
        {
            authority.issue(holder, dir)?;
            renewal.made.push(dir.display().to_string());
        }
        session.output().result(&renewal, |renewal| renewal.summary());
        renewal.check()
    }

    fn authority(&self, validity: Validity) -> Result<Authority, Error> {
        let authority = Authority::open_or_create(&self.dir)?;
        Ok(match validity.valid_for {
            Some(life) => authority.with_validity(life),
            None => authority,
        })
    }

    fn change_trust(
        &self,
        change: impl FnOnce(&Path, &[&Path]) -> Result<Authority, decant_trust::Error>,
        next: &str,
        output: Output,
    ) -> Result<(), Error> {
        let holders = self.holders()?;
        let dirs: Vec<_> = holders.iter().map(|(dir, _)| dir.as_path()).collect();
        let authority = change(&self.dir, &dirs)?;
        dirs.iter().try_for_each(|dir| authority.write_trust_files(dir))?;
        output.result(&dirs, |dirs| {
            format!(
                "changed ca.pem in {} directories; copy them to every machine, {next}",
                dirs.len()
            )
        });
        Ok(())
    }

    fn issue(&self, holders: Holders, validity: Validity, output: Output) -> Result<(), Error> {
        let authority = self.authority(validity)?;
        let mut made = Vec::new();
        for (dir, principal) in holders {
            authority.issue(&principal, &dir)?;
            made.push(dir.display().to_string());
        }
        output.result(&made, |made| match &made[..] {
            [] => "every certificate is there already; `decant certs renew` replaces them".into(),
            _ => format!("made {}", made.join("\nmade ")),
        });
        Ok(())
    }

    fn require_authority(&self) -> Result<(), Error> {
        // Otherwise a mistyped directory would get a new authority, which nobody trusts.
        if !self.dir.join("ca-key.pem").exists() {
            return Err(Error::Usage(
                "there is no authority in that directory; give the one that holds `ca-key.pem`",
            ));
        }
        Ok(())
    }

    /// Every subdirectory that has a certificate, and whose it is.
    fn holders(&self) -> Result<Holders, Error> {
        self.require_authority()?;
        let holder = |dir: PathBuf| Ok((dir.clone(), Authority::holder(&dir)?));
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
