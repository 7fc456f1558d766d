//! `decant certs`.

use std::path::PathBuf;

use decant_trust::{Authority, Principal};

use crate::Error;
use crate::show::Output;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  decant certs ./certs --host a --host b")]
pub struct Args {
    /// The authority's directory; keep it away from the hosts, and give each only its own subdirectory
    dir: PathBuf,
    /// A host to make DIR/hosts/NAME for
    #[arg(long = "host", value_name = "NAME")]
    hosts: Vec<String>,
}

impl Args {
    /// Leaves existing certificates as they are.
    pub fn run(self, output: Output) -> Result<(), Error> {
        let mut wanted = vec![
            (self.dir.join("operator"), Principal::Operator("operator".into())),
            (self.dir.join("controller"), Principal::controller()),
        ];
        let host = |name: String| (self.dir.join("hosts").join(&name), Principal::Host(name));
        wanted.extend(self.hosts.into_iter().map(host));
        wanted.iter().try_for_each(|(_, principal)| principal.check())?;

        let authority = Authority::open_or_create(&self.dir)?;
        let mut made = Vec::new();
        for (dir, principal) in wanted {
            if !dir.join("cert.pem").exists() {
                authority.issue(&principal, &dir)?;
                made.push(dir.display().to_string());
            }
        }
        output.result(&made, |made| match &made[..] {
            [] => "every certificate is there already".into(),
            _ => format!("made {}", made.join("\nmade ")),
        });
        Ok(())
    }
}
