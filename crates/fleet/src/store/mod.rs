//! Keeps operators' intent, and decides which controller leads.
//!
//! Records are JSON under plain keys: `term`, and `hosts/NAME` for each host.

mod embedded;

use std::path::Path;
use std::time::Duration;

use serde::{Serialize, de::DeserializeOwned};

use crate::fleet::{Change, Intent};
use embedded::Embedded;

const TERM: &str = "term";
const HOSTS: &str = "hosts/";

/// The longest that a command stays valid after it is sent.
pub const LEASE: Duration = Duration::from_secs(4);

/// A key with its value, or with none to remove it.
type Record = (String, Option<Vec<u8>>);

/// Why the store could not be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The embedded store's file failed.
    #[error("cannot use the store's file: {0}")]
    File(#[from] redb::Error),
    /// A record is not what this release writes.
    #[error(
        "the store's record `{key}` makes no sense ({cause}); was it written by a later release?"
    )]
    Corrupt {
        /// Which.
        key: String,
        /// What is wrong with it.
        cause: serde_json::Error,
    },
}

/// A store that is open, but not yet led.
#[derive(Debug)]
pub struct Store(Embedded);

impl Store {
    /// Opens or creates a file, which one controller can use at a time.
    pub fn embedded(path: &Path) -> Result<Self, Error> {
        Ok(Self(Embedded::open(path)?))
    }

    /// Takes the lead, in a term above every earlier one and above `floor`.
    pub async fn lead(&self, floor: u64) -> Result<(Tenure, Intent), Error> {
        let (last_term, intent) = decode(self.0.load()?)?;
        let tenure = Tenure { term: last_term.max(floor) + 1, store: self.0.clone() };
        tenure.store.write(vec![(TERM.into(), Some(encode(&tenure.term)))]).await?;
        Ok((tenure, intent))
    }
}

/// The right to write to the store and to command agents.
#[derive(Debug)]
pub struct Tenure {
    term: u64,
    store: Embedded,
}

impl Tenure {
    /// Higher than any earlier leader's.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// For how long from now no other controller can lead.
    pub fn certain_for(&self) -> Duration {
        LEASE
    }

    /// Returns once the changes would survive a power cut.
    pub async fn save(&self, changes: Vec<Change>) -> Result<(), Error> {
        let records = changes.into_iter().map(|change| match change {
            Change::Host(name, intent) => (format!("{HOSTS}{name}"), intent.as_ref().map(encode)),
        });
        Ok(self.store.write(records.collect()).await?)
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("intent can be written as JSON")
}

/// The last term, and the intent.
fn decode(records: Vec<(String, Vec<u8>)>) -> Result<(u64, Intent), Error> {
    fn parse<T: DeserializeOwned>(key: &str, value: &[u8]) -> Result<T, Error> {
        serde_json::from_slice(value).map_err(|cause| Error::Corrupt { key: key.into(), cause })
    }
    let (mut term, mut intent) = (0, Intent::default());
    for (key, value) in records {
        if key == TERM {
            term = parse(&key, &value)?;
        } else if let Some(name) = key.strip_prefix(HOSTS) {
            intent.hosts.insert(name.into(), parse(&key, &value)?);
        }
    }
    Ok((term, intent))
}
