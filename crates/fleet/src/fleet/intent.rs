//! What operators asked for: all that the store keeps.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// The whole content of the store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Intent {
    /// The known hosts, by name.
    pub hosts: BTreeMap<String, HostIntent>,
}

/// What is wanted of one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostIntent {
    /// Its agent's API.
    pub address: SocketAddr,
    /// Its rack.
    pub rack: Option<String>,
    /// It takes no VMs.
    pub cordoned: bool,
    /// Its VMs must leave.
    pub drain: bool,
}

/// One write to the store. Each stands alone, so a batch need not be atomic as long as it keeps its order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Replaces or removes a host.
    Host(String, Option<HostIntent>),
}

/// Counts changes, and holds those not yet handed to the store.
#[derive(Debug, Default)]
pub(super) struct Journal {
    pub unwritten: Vec<Change>,
    /// How many changes have been made.
    pub made: u64,
    /// How many of them the store has confirmed.
    pub saved: u64,
}

impl Journal {
    /// Returns the change's number.
    pub fn record(&mut self, change: Change) -> u64 {
        self.unwritten.push(change);
        self.made += 1;
        self.made
    }
}
