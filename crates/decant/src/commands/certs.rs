//! `decant certs`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_trust::{Authority, Identity, Principal};

use crate::show::Output;
use crate::{Error, units};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  decant certs ./certs --host a --host b --operator ann
  decant certs ./certs --renew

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
    pub fn run(self, output: Output) -> Result<(), Error> {
        if self.new_authority || self.retire_old_authority {
            self.change_trust(output)
        } else {
            self.issue(output)
        }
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
        dirs.iter().try_for_each(|dir| authority.introduce(dir))?;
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
        let mut authority = Authority::open_or_create(&self.dir)?;
        if let Some(life) = self.valid_for {
            authority = authority.lasting(life);
        }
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
