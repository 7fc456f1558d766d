//! Judges a run from its history. There is no I/O here.

mod figures;
mod loss;
mod progress;
mod promises;
mod report;
mod silence;
mod table;
mod violation;

use decant_api::Phase;
use decant_api::controller::{Blocker, Drain};

pub use figures::Readings;
pub use loss::loss;
pub use progress::overdue;
pub use promises::{untruths, violations};
pub use report::{Accounts, Evidence, Report, VmReport};
pub use violation::Violation;

use crate::history::{Harm, History};
use crate::workload::{Fleet, Kind};

/// How a drain ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Every host was emptied, and came back if it was patched.
    Drained,
    /// The controller said that it could do no more.
    Blocked {
        /// What it said was in the way.
        blockers: Vec<Blocker>,
        /// Whether a fault or a mismatch accounts for each.
        explained: bool,
    },
    /// Time ran out, or a daemon died.
    Unfinished,
}

impl Ending {
    fn blockers(&self) -> &[Blocker] {
        if let Self::Blocked { blockers, .. } = self { blockers } else { &[] }
    }
}

/// The ending of a drain that stays as blocked as it is.
pub fn blocked(fleet: &Fleet, history: &History) -> Ending {
    let (mut all, mut explained) = (Vec::new(), true);
    for (host, drain) in
        history.drains.iter().filter(|(host, _)| !history.drained.contains_key(*host))
    {
        if let Drain::Blocked { blockers } = drain {
            explained &= history.harms(host).next().is_some()
                || blockers.iter().all(|it| {
                    it.vm.as_ref().is_some_and(|vm| {
                        is_stranded(fleet, history, host, vm)
                            || is_cancelled_for_good(fleet, history, vm)
                    })
                });
            all.extend(blockers.iter().cloned());
        }
    }
    Ending::Blocked { blockers: all, explained }
}

/// Whether a fault cancelled the VM's last migration, and is not to repeat the drain.
fn is_cancelled_for_good(fleet: &Fleet, history: &History, vm: &str) -> bool {
    let last = history.vms.get(vm).and_then(|vm| vm.attempts.last());
    last.is_some_and(|attempt| attempt.view().phase == Phase::Cancelled)
        && fleet.faults.iter().zip(&history.faults).any(|(fault, state)| {
            let is_of_vm = fault.vm.as_deref() == Some(vm);
            fault.kind == Kind::Cancel && fault.for_s.is_none() && is_of_vm && state.acted
        })
}

/// Whether faults took the VM, or they or a mismatch took every host that has room for it.
fn is_stranded(fleet: &Fleet, history: &History, host: &str, vm: &str) -> bool {
    let (Some(spec), Some(source)) = (fleet.vm(vm), fleet.host(host)) else { return false };
    if history.running(vm).is_none() {
        return loss(fleet, history, vm).is_none();
    }
    let others = fleet.destinations().filter(|other| other.name != host);
    let (sound, ruled_out): (Vec<_>, Vec<_>) = others.partition(|other| {
        other.mismatched == source.mismatched
            && history.harms(&other.name).all(|harm| *harm == Harm::SwitchedOff)
    });
    let used = |host: &str| -> u64 {
        let here = fleet
            .vms
            .iter()
            .filter(|vm| history.running(&vm.name).is_some_and(|copy| copy.hello.host == host));
        here.map(|vm| vm.guest.memory_mib).sum()
    };
    !ruled_out.is_empty()
        && sound.iter().all(|other| used(&other.name) + spec.guest.memory_mib > other.capacity_mib)
}

#[cfg(test)]
mod tests;
