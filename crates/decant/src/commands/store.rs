//! `decant store`: carries what operators have said from one store to another.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use decant_api::controller::{AddHost, Host};
use decant_api::rules::{LabelHost, Labels, VmRules};
use decant_fleet::state::HostIntent;
use decant_fleet::store::Store;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::session::{Session, SessionArgs};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the hosts, with their racks, labels and cordons, and the VMs' rules, as JSON
    #[command(after_help = "\
Rollouts and the history of moves are left out. Keep those with `decant report --json`.

Examples:
  decant store export >fleet.json
  sudo decant store export --from /var/lib/decant/controller.redb >fleet.json")]
    Export {
        /// Read the `store` of a controller that no longer uses it, and ask no controller
        #[arg(long, value_name = "FILE")]
        from: Option<PathBuf>,
    },
    /// Add an export's hosts and rules. It removes none, lifts no cordon, and is safe to repeat
    #[command(after_help = "Example:\n  decant store import fleet.json")]
    Import {
        /// What `decant store export` printed
        file: PathBuf,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Export {
    hosts: Vec<ExportedHost>,
    rules: Vec<VmRules>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ExportedHost {
    name: String,
    address: SocketAddr,
    migration_address: Option<IpAddr>,
    rack: Option<String>,
    labels: Labels,
    cordoned: bool,
}

impl Command {
    pub async fn run(self, session: &SessionArgs) -> Result<(), Error> {
        let export = match self {
            Self::Import { file } => return Export::parse(&file)?.import(&session.open()?).await,
            Self::Export { from: Some(file) } => Export::of_store(&file)?,
            Self::Export { from: None } => Export::of_controller(&session.open()?).await?,
        };
        let json = serde_json::to_string_pretty(&export).expect("it is plain data") + "\n";
        std::io::Write::write_all(&mut std::io::stdout(), json.as_bytes())
            .map_err(|error| Error::Failed(format!("cannot write the export: {error}")))
    }
}

impl Export {
    async fn of_controller(Session { controller, .. }: &Session) -> Result<Self, Error> {
        let hosts = controller.hosts().await?.into_iter().map(|host| {
            let Host { name, address, migration_address, rack, labels, cordoned, .. } = host;
            ExportedHost { name, address, migration_address, rack, labels, cordoned }
        });
        Ok(Self { hosts: hosts.collect(), rules: controller.vm_rules().await? })
    }

    fn of_store(file: &Path) -> Result<Self, Error> {
        let intent = Store::read_file(file).map_err(|error| unreadable(file, error))?;
        let hosts = intent.hosts.into_iter().map(|(name, host)| {
            let cordoned = host.is_closed();
            let HostIntent { address, migration_address, rack, labels, .. } = host;
            ExportedHost { name, address, migration_address, rack, labels, cordoned }
        });
        Ok(Self { hosts: hosts.collect(), rules: intent.rules.into_values().collect() })
    }

    fn parse(file: &Path) -> Result<Self, Error> {
        let json = std::fs::read(file).map_err(|error| unreadable(file, error))?;
        serde_json::from_slice(&json).map_err(|error| {
            unreadable(file, format!("{error}; give what `decant store export` printed"))
        })
    }

    /// The rules go first, so that no VM is listed without them.
    async fn import(self, Session { controller, output }: &Session) -> Result<(), Error> {
        let counts = format!("hosts: {}; VMs with rules: {}", self.hosts.len(), self.rules.len());
        for rules in &self.rules {
            controller.import_vm_rules(rules).await?;
        }
        for ExportedHost { name, address, migration_address, rack, labels, cordoned } in self.hosts
        {
            let migration_address = migration_address.map(|address| address.to_string());
            controller.add_host(&name, &AddHost { address, rack, migration_address }).await?;
            if cordoned {
                controller.cordon(&name).await?;
            }
            let labels = labels.into_iter().map(|(key, value)| (key, Some(value))).collect();
            controller.label_host(&name, &LabelHost { labels }).await?;
        }
        output.done(format!("imported {counts}. If no host is missing, say `decant host confirm`"));
        Ok(())
    }
}

fn unreadable(file: &Path, cause: impl ToString) -> Error {
    Error::Unreadable(file.display().to_string(), std::io::Error::other(cause.to_string()))
}
