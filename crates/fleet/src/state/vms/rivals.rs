//! Tells two copies of a domain from one that others have just moved.
//!
//! An agent learns of a `virsh migrate` only by scanning its domains, so for a while both hosts may
//! report that the domain runs. It surely has two copies once each host has scanned again.

use std::collections::HashMap;

use decant_api::{LIBVIRT, Vm, VmState};

use super::names::identity;
use crate::state::Fleet;

/// A host that answers made its last report at most so long ago.
pub(in crate::state) const REPORT_AGE_US: u64 = 3_000_000;
/// A libvirtd that hangs must not keep the alarm off for ever, nor must an agent that is too old
/// to say when it has scanned.
const SCAN_TIMEOUT_MS: u64 = 30_000;

/// The copies of one domain, of which at least one is said to run.
#[derive(Debug)]
pub(in crate::state) struct Rivals {
    /// Each copy's host, epoch and state.
    copies: Vec<(String, u64, VmState)>,
    /// Each of those hosts' clocks, when the copies were first seen together.
    clocks_us: Vec<u64>,
    since_ms: u64,
}

/// How sure it is that a VM which is listed twice has two copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::state) enum Certainty {
    AwaitsScan,
    ScanIsOverdue,
    Sure,
}

impl Fleet {
    /// Notes since when each domain has had the rival copies that it has now.
    pub(in crate::state) fn note_rivals(&mut self) {
        let mut domains: HashMap<_, Vec<&Vm>> = HashMap::new();
        let is_rival = |it: &&Vm| it.spec.vmm == LIBVIRT && it.state != VmState::Incoming;
        for copy in self.restless_copies().filter(is_rival) {
            domains.entry(identity(&copy.spec)).or_default().push(copy);
        }
        domains.retain(|_, all| all.len() > 1 && all.iter().any(|it| it.state == VmState::Running));
        let rivals = domains.into_values().map(|all| {
            let copies: Vec<_> =
                all.iter().map(|it| (it.host.clone(), it.epoch, it.state)).collect();
            let key = key(all[0]);
            let clock_us = |it: &&Vm| {
                self.hosts[&it.host].report.as_ref().map_or(0, |report| report.watermark.clock_us)
            };
            let (clocks_us, since_ms) = match self.rivals.get(&key).filter(|it| it.copies == copies)
            {
                Some(known) => (known.clocks_us.clone(), known.since_ms),
                None => (all.iter().map(clock_us).collect(), self.now_ms),
            };
            (key, Rivals { copies, clocks_us, since_ms })
        });
        self.rivals = rivals.collect();
    }

    /// How many of a domain's rival copies run, this one among them.
    pub(super) fn count_running_rivals(&self, vm: &Vm) -> usize {
        let copies = self.rivals.get(&key(vm)).into_iter().flat_map(|rivals| &rivals.copies);
        copies.filter(|(.., state)| *state == VmState::Running).count()
    }

    pub(in crate::state) fn certainty_of_rivals(&self, vm: &Vm) -> Certainty {
        if vm.spec.vmm != LIBVIRT {
            return Certainty::Sure;
        }
        let Some(rivals) = self.rivals.get(&key(vm)) else { return Certainty::AwaitsScan };
        let has_scanned = |((host, ..), clock_us): (&(String, _, _), &u64)| {
            let scanned_us = self.hosts.get(host).and_then(|it| it.report.as_ref()?.scanned_us);
            scanned_us.is_some_and(|scanned_us| scanned_us > clock_us.saturating_add(REPORT_AGE_US))
        };
        if rivals.copies.iter().zip(&rivals.clocks_us).all(has_scanned) {
            Certainty::Sure
        } else if self.now_ms >= rivals.since_ms + SCAN_TIMEOUT_MS {
            Certainty::ScanIsOverdue
        } else {
            Certainty::AwaitsScan
        }
    }
}

fn key(Vm { spec, .. }: &Vm) -> String {
    format!("{}/{}", spec.name, identity(spec).2.unwrap_or_default())
}
