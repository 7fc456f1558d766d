//! The newest attempts that this host has seen for each VM, remembered after the VM has left.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use decant_api::MigrationId;
use decant_api::agent::{Attempt, MAX_CLOCK_SKEW_MS, counter_limit};
use serde::{Deserialize, Serialize};

/// How many VMs' epochs are remembered: far more than pass through a host while a request can be
/// delayed.
const MAX_VMS: usize = 1024;

/// The time of day, from which a VM's first epoch is taken.
pub fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Whether an epoch is above the limit of any controller, however wrong its clock or ours.
pub fn is_impossible(epoch: u64, now_ms: u64) -> bool {
    epoch > counter_limit(now_ms) + MAX_CLOCK_SKEW_MS
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Epochs {
    vms: BTreeMap<String, Newest>,
    attempts_seen: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Newest {
    epoch: u64,
    /// The attempts seen at this epoch. There can be several: an attempt of which the source never
    /// heard does not raise the VM's epoch.
    attempts: Vec<MigrationId>,
    seen_as: u64,
}

impl Epochs {
    /// The highest epoch seen for `vm`.
    pub fn of(&self, vm: &str) -> u64 {
        self.vms.get(vm).map_or(0, |newest| newest.epoch)
    }

    /// The highest epoch seen for any VM, leaving out those that a controller would not believe.
    pub fn highest(&self, now_ms: u64) -> u64 {
        let epochs = self.vms.values().map(|newest| newest.epoch);
        epochs.filter(|&epoch| epoch <= counter_limit(now_ms)).max().unwrap_or(0)
    }

    /// Forgets epochs that only a false report can have given, since they would make every later
    /// attempt on those VMs stale.
    pub fn forget_implausible(&mut self, now_ms: u64) {
        self.vms.retain(|_, newest| newest.epoch <= counter_limit(now_ms));
    }

    /// Whether `attempt` was seen before, or a later one was. A proxy's move keeps its ID when it is tried
    /// again by another carrier, at a higher epoch.
    pub fn is_stale(&self, attempt: &Attempt) -> bool {
        self.vms.get(&attempt.vm.name).is_some_and(|newest| {
            attempt.epoch < newest.epoch
                || attempt.epoch == newest.epoch && newest.attempts.contains(&attempt.id)
        })
    }

    /// Remembers an attempt that is not stale.
    pub fn note(&mut self, attempt: &Attempt) {
        self.attempts_seen += 1;
        let newest = self.vms.entry(attempt.vm.name.clone()).or_default();
        if attempt.epoch > newest.epoch {
            *newest = Newest { epoch: attempt.epoch, ..Newest::default() };
        }
        newest.attempts.push(attempt.id);
        newest.seen_as = self.attempts_seen;
        if self.vms.len() > MAX_VMS {
            let oldest = self.vms.values().map(|newest| newest.seen_as).min();
            self.vms.retain(|_, newest| Some(newest.seen_as) != oldest);
        }
    }
}
