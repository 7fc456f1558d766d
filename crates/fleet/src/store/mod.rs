//! Keeps operators' intent, and decides which controller leads.
//!
//! Records are JSON under plain keys: `term`, `saves`, `rollout`, `hosts/NAME`, `vms/NAME` and
//! `outcomes/ID`.

mod embedded;
mod etcd;
mod gateway;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use decant_api::agent::Watermark;
use decant_api::stored::Stored;
use serde::{Serialize, de::DeserializeOwned};

use crate::state::{Change, Intent};
use embedded::Embedded;
use etcd::Lease;
pub use gateway::EtcdConfig;
use gateway::Gateway;

const TERM: &str = "term";
const STORE_REVISION: &str = "saves";
const ROLLOUT: &str = "rollout";
const HOSTS: &str = "hosts/";
const VMS: &str = "vms/";
const OUTCOMES: &str = "outcomes/";

/// How long a silent leader keeps the lead, and so the longest that a command stays valid after it
/// is sent.
pub const LEASE: Duration = Duration::from_secs(4);

/// What is read: a key with its value.
type Entry = (String, Vec<u8>);
/// What is written: a key with its value, or with none to remove it.
type Record = (String, Option<Vec<u8>>);

/// Why the store could not be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The embedded store's file failed.
    #[error(
        "cannot use the store's file ({0}); `store` must be in a directory that this user may \
         write to, and only one controller may use it"
    )]
    File(#[from] redb::Error),
    /// etcd is not configured rightly, does not answer, or has no quorum.
    #[error("cannot use etcd: {0}")]
    Etcd(String),
    /// The lease ran out.
    #[error("another controller may have taken the lead")]
    Deposed,
    /// A record is not what this release writes.
    #[error(
        "the store's record `{key}` makes no sense ({cause}); was it written by a later release?"
    )]
    Corrupt {
        /// The record's key.
        key: String,
        /// What is wrong with the record.
        cause: serde_json::Error,
    },
}

/// An open store. [`Self::lead`] gives the right to write to it.
#[derive(Debug)]
pub struct Store(Backend<Arc<Gateway>>);

#[derive(Debug)]
enum Backend<T> {
    Embedded(Embedded),
    Etcd(T),
}

impl Store {
    /// Opens or creates a file, which one controller can use at a time.
    pub fn embedded(path: &Path) -> Result<Self, Error> {
        Ok(Self(Backend::Embedded(Embedded::open(path)?)))
    }

    /// Connects when first used.
    pub fn etcd(config: &EtcdConfig) -> Result<Self, Error> {
        Ok(Self(Backend::Etcd(Arc::new(Gateway::new(config)?))))
    }

    /// Waits for the lead, and takes it in a term above every earlier one and above `floor`.
    pub async fn lead(&self, floor: u64) -> Result<(Leadership, Intent), Error> {
        let (records, backend) = match &self.0 {
            Backend::Embedded(file) => (file.load()?, Backend::Embedded(file.clone())),
            Backend::Etcd(gateway) => {
                let lease = Lease::win(gateway).await;
                (lease.load().await?, Backend::Etcd(lease))
            }
        };
        let (inherited, intent) = decode(records)?;
        let term = inherited.0.max(floor).saturating_add(1);
        // What agents know of terms up to `floor` has been allowed for already.
        let inherited = if floor > 0 { inherited.max((floor, u64::MAX)) } else { inherited };
        let leadership = Leadership { term, store_revision: AtomicU64::new(0), inherited, backend };
        leadership.write(vec![number(TERM, term), number(STORE_REVISION, 0)]).await?;
        Ok((leadership, intent))
    }
}

/// The right to write to the store and to command agents.
#[derive(Debug)]
pub struct Leadership {
    term: u64,
    store_revision: AtomicU64,
    /// The last leader's term and revision, as the store had them.
    inherited: (u64, u64),
    backend: Backend<Lease>,
}

impl Leadership {
    /// This leader's term, which is higher than any earlier leader's.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// The store's revision: how many saves have succeeded in this term.
    pub fn store_revision(&self) -> u64 {
        self.store_revision.load(Relaxed)
    }

    /// Whether the store lacks a save that an earlier leader told an agent of.
    pub fn is_behind(&self, watermark: &Watermark) -> bool {
        (watermark.term, watermark.store_revision) > self.inherited
    }

    /// Whether other controllers may be waiting to take over.
    pub fn is_contested(&self) -> bool {
        matches!(self.backend, Backend::Etcd(_))
    }

    /// For how long from now no other controller can lead. At most [`LEASE`].
    pub fn certain_for(&self) -> Duration {
        match &self.backend {
            Backend::Embedded(_) => LEASE,
            Backend::Etcd(lease) => lease.certain_for(),
        }
    }

    /// Returns when the lead can no longer be counted on.
    pub async fn lost(&self) {
        match &self.backend {
            Backend::Embedded(_) => std::future::pending().await,
            Backend::Etcd(lease) => lease.lost().await,
        }
    }

    /// Returns once the changes would survive a power cut. Make one call at a time.
    pub async fn save(&self, changes: Vec<Change>) -> Result<(), Error> {
        let records = changes.into_iter().map(record);
        let store_revision = self.store_revision() + 1;
        self.write(records.chain([number(STORE_REVISION, store_revision)]).collect()).await?;
        self.store_revision.store(store_revision, Relaxed);
        Ok(())
    }

    async fn write(&self, records: Vec<Record>) -> Result<(), Error> {
        match &self.backend {
            Backend::Embedded(file) => Ok(file.write(records).await?),
            Backend::Etcd(lease) => lease.write(records).await,
        }
    }
}

fn record(change: Change) -> Record {
    match change {
        Change::Host(name, intent) => (format!("{HOSTS}{name}"), intent.as_ref().map(encode)),
        Change::Vm(name, vm) => (format!("{VMS}{name}"), vm.map(|vm| encode(&Stored(*vm)))),
        Change::Outcome(id, it) => (format!("{OUTCOMES}{id}"), it.as_ref().map(encode)),
        Change::Rollout(rollout) => (ROLLOUT.into(), Some(encode(&rollout))),
    }
}

fn number(key: &str, value: u64) -> Record {
    (key.into(), Some(encode(&value)))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("intent can be written as JSON")
}

/// Parses the store's records into the last term and revision, and the intent.
fn decode(records: Vec<Entry>) -> Result<((u64, u64), Intent), Error> {
    fn parse<T: DeserializeOwned>(key: &str, value: &[u8]) -> Result<T, Error> {
        serde_json::from_slice(value).map_err(|cause| Error::Corrupt { key: key.into(), cause })
    }
    let (mut term, mut store_revision, mut intent) = (0, 0, Intent::default());
    for (key, value) in records {
        if key == TERM {
            term = parse(&key, &value)?;
        } else if key == STORE_REVISION {
            store_revision = parse(&key, &value)?;
        } else if key == ROLLOUT {
            intent.rollout = Some(parse(&key, &value)?);
        } else if let Some(name) = key.strip_prefix(HOSTS) {
            intent.hosts.insert(name.into(), parse(&key, &value)?);
        } else if let Some(name) = key.strip_prefix(VMS) {
            let Stored(vm) = parse(&key, &value)?;
            intent.vms.insert(name.into(), vm);
        } else if let Some(id) = key.strip_prefix(OUTCOMES) {
            intent.outcomes.insert(parse(&key, &encode(&id))?, parse(&key, &value)?);
        }
    }
    Ok(((term, store_revision), intent))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// Controllers of two releases may share etcd, so each must read what the other writes.
    #[test]
    fn records_of_earlier_releases_load_and_are_written_back_unchanged() {
        let goals =
            json!({ "postcopy": "force", "max_pause_ms": 70, "grace_ms": 9000, "streams": 8 });
        let old = json!({
            "vms/web": {
                "spec": {
                    "name": "web", "memory_mib": 128, "vmm": "lab", "group": "front",
                    "settings": null, "goals": goals,
                },
                "host": "b", "epoch": 7, "state": "arriving", "reason": null,
            },
            "outcomes/961b9ada98194efe": {
                "hosts": ["a", "b"], "pause_us": 3200,
                "failure": { "kind": "peer-lost", "fate": "lost", "message": "silent" },
            },
            "rollout": {
                "hosts": ["a"], "state": { "state": "paused", "reason": "asked" },
                "started_ms": 1, "ended_ms": null, "failures": 0,
                "policy": {
                    "max_out": 40, "max_out_per_rack": 4, "moves_per_host": null, "max_failures": null,
                    "patch_timeout_ms": 60000, "reboot": true, "window_ms": null,
                },
            },
        });
        let entries = old.as_object().unwrap().iter().map(|(key, it)| (key.clone(), encode(it)));
        let (counters, intent) =
            decode(entries.chain([("saves".into(), encode(&5))]).collect()).unwrap();
        assert_eq!(counters, (0, 5));

        let vms = intent.vms.into_iter().map(|(name, vm)| Change::Vm(name, Some(vm.into())));
        let outcomes = intent.outcomes.into_iter().map(|(id, it)| Change::Outcome(id, Some(it)));
        let records = vms.chain(outcomes).chain(intent.rollout.map(Change::Rollout)).map(record);
        let parse =
            |(key, value): Record| (key, serde_json::from_slice::<Value>(&value.unwrap()).unwrap());
        assert_eq!(records.map(parse).collect::<Value>(), old);
    }
}
