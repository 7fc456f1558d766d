//! `decant store`: carries what operators have said from one store to another.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use decant_api::controller::{AddHost, Host};
use decant_api::rollout::State;
use decant_api::rules::{Labels, VmRules};
use decant_fleet::state::{Fleet, HostIntent, Intent};
use decant_fleet::store::Store;
use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Deserializer, Serialize, de::Error as _};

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
    /// Fill an empty store with an export's hosts and rules. It lifts no cordon, and is safe to repeat
    #[command(after_help = "\
Nothing is changed if the file has a fault, a rollout is under way, or the store holds other hosts or rules.

Example:
  decant store import fleet.json")]
    Import {
        /// What `decant store export` printed
        file: PathBuf,
        /// Import beside other hosts and rules; where both name a host or a VM, the file wins
        #[arg(long)]
        merge: bool,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Export {
    hosts: Vec<ExportedHost>,
    #[serde(deserialize_with = "strict_rules")]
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
            Self::Import { file, merge } => {
                return Export::parse(&file)?.import(&session.open()?, merge).await;
            }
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
        Self::checked(&json).map_err(|error| {
            unreadable(file, format!("{error}; give what `decant store export` printed"))
        })
    }

    /// Tries the whole import on an empty fleet, so that the controller refuses no part of it half way.
    fn checked(json: &[u8]) -> Result<Self, String> {
        let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
        let this: Self = serde_json::from_slice(json).map_err(|error| error.to_string())?;
        let mut fleet = Fleet::new(Intent::default(), StdRng::seed_from_u64(0));
        for rules in &this.rules {
            let imported = fleet.import_vm_rules(rules.clone());
            imported.map_err(|error| format!("the rules of `{}`: {error}", rules.vm))?;
        }
        for host @ ExportedHost { name, .. } in &this.hosts {
            if fleet.host(name).is_ok() {
                return Err(format!("host `{name}` is there twice"));
            }
            fleet
                .add_host(name, host.addition())
                .map_err(|error| format!("host `{name}`: {error}"))?;
        }
        match fleet.vm_rules().len() == this.rules.iter().filter(|rules| !rules.is_empty()).count()
        {
            true => Ok(this),
            false => Err("a VM's rules are there twice".into()),
        }
    }

    /// What a store holds that no import of this, whole or cut short, would have put there.
    fn lacks(&self, store: &Self) -> Vec<String> {
        let ours = BTreeMap::from_iter(self.hosts.iter().map(|host| (&host.name, host)));
        let mut our_rules = BTreeMap::<_, Vec<_>>::new();
        self.rules.iter().for_each(|rules| our_rules.entry(&rules.vm).or_default().push(rules));
        let hosts = (store.hosts.iter())
            .filter(|host| !ours.get(&host.name).is_some_and(|ours| ours.includes(host)))
            .map(|host| format!("host `{}`", host.name));
        let rules = (store.rules.iter())
            .filter(|rules| !our_rules.get(&rules.vm).is_some_and(|ours| ours.contains(rules)))
            .map(|rules| format!("the rules of `{}`", rules.vm));
        hosts.chain(rules).collect()
    }

    /// The rules go first, so that no VM is listed without them.
    async fn import(self, session: &Session, may_merge: bool) -> Result<(), Error> {
        let Session { controller, output } = session;
        let rollout = controller.overview().await?.rollout;
        if rollout.is_some_and(|rollout| !matches!(rollout.state, State::Aborted | State::Finished))
        {
            return Err(Error::Blocked(
                "a rollout is using this store, so nothing was imported; let it end, or say `decant rollout abort`".into(),
            ));
        }
        let others = self.lacks(&Self::of_controller(session).await?);
        if let (Some(first), false) = (others.first(), may_merge) {
            return Err(Error::Blocked(format!(
                "this store is not empty, so nothing was imported. Hosts and rules that the file lacks, \
                 or has otherwise: {}, such as {first}. Check --controller, or add --merge",
                others.len()
            )));
        }
        for rules in &self.rules {
            controller.import_vm_rules(rules).await?;
        }
        for host in &self.hosts {
            let added = controller.add_host(&host.name, &host.addition()).await?;
            if added.labels != host.labels || host.cordoned && !added.cordoned {
                return Err(Error::Failed(format!(
                    "the controller has added host `{}` without its labels or cordon, so the import has \
                     stopped; repeat it with a `decant` of the controller's own release",
                    host.name
                )));
            }
        }
        let counts = format!("hosts: {}; VMs with rules: {}", self.hosts.len(), self.rules.len());
        output.done(format!("imported {counts}. If no host is missing, say `decant host confirm`"));
        Ok(())
    }
}

impl ExportedHost {
    /// All of the host in one call, since a drain may use it as soon as it is added. An empty value removes the store's.
    fn addition(&self) -> AddHost {
        let migration_address = self.migration_address.map(|address| address.to_string());
        AddHost {
            address: self.address,
            rack: Some(self.rack.clone().unwrap_or_default()),
            migration_address: Some(migration_address.unwrap_or_default()),
            labels: Some(self.labels.clone()),
            cordon: self.cordoned,
        }
    }

    /// Cordons do not count: a controller with a new store cordons empty hosts by itself.
    fn includes(&self, other: &Self) -> bool {
        self.address == other.address
            && (other.migration_address.is_none()
                || self.migration_address == other.migration_address)
            && (other.rack.is_none() || self.rack == other.rack)
            && other.labels.iter().all(|(key, value)| self.labels.get(key) == Some(value))
    }
}

/// The API's type ignores a key that it does not know, and so would drop a rule whose key is damaged.
fn strict_rules<'de, D: Deserializer<'de>>(json: D) -> Result<Vec<VmRules>, D::Error> {
    let known = serde_json::to_value(VmRules::default()).expect("it is plain data");
    let parse =
        |fields: serde_json::Map<_, _>| match fields.keys().find(|key| known.get(key).is_none()) {
            Some(key) => Err(D::Error::custom(format!("unknown field `{key}` in a VM's rules"))),
            None => serde_json::from_value(fields.into()).map_err(D::Error::custom),
        };
    Vec::deserialize(json)?.into_iter().map(parse).collect()
}

fn unreadable(file: &Path, cause: impl ToString) -> Error {
    Error::Unreadable(file.display().to_string(), std::io::Error::other(cause.to_string()))
}
