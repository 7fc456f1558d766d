//! Says why VMs cannot move, and what to do about it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashSet};

use decant_api::controller::Blocker;

use super::capacity::{Assignment, CapacityTable, Fit, VmToPlace};
use super::occupancy::{Mobility, Vm};
use super::snapshot::{FailedMoves, Host, Patch};
use super::suitability::{Strictness, Unsuitable};

/// How many hosts of each class an explanation names, and how many in all.
const EXAMPLES_OF_CLASS: usize = 3;
const MAX_EXAMPLES: usize = 6;
/// A blocked rollout packs this many hosts' VMs, to say which are left and why. That is costly.
const HOSTS_EXPLAINED: usize = 64;

impl<'a> CapacityTable<'a> {
    /// The `draining` hosts where nothing moves and nothing can.
    pub(super) fn blocked(&self, draining: &[usize]) -> BTreeMap<String, Vec<Blocker>> {
        let snapshot = self.snapshot;
        // A reservation that counts on room is no progress by itself. The moves that make it are.
        let can_start = |it: &&Assignment| {
            let destination = &snapshot.hosts[it.destination];
            let is_making_room = destination.occupancy.leaving.count > 0;
            self.is_connected(it) && (destination.free_mib() >= it.vm.mib() || is_making_room)
        };
        let served: HashSet<usize> =
            self.reservations().iter().filter(can_start).map(|it| it.purpose).collect();
        let soon = |failed: &FailedMoves| failed.is_transient && failed.until_ms > snapshot.now_ms;
        // A failed move leaves a copy on its destination for a moment, which hides the true
        // blocker. So does a completed move, on its source.
        let being_cleared: LazyCell<HashSet<&String>, _> = LazyCell::new(|| {
            let hosts = snapshot.hosts.iter();
            let hosts = hosts.filter(|host| host.reachable && host.occupancy.is_in_motion());
            let copies = hosts.flat_map(|host| {
                host.vms().iter().filter(|copy| match copy.mobility {
                    Mobility::Leaving => host.is_clearing,
                    mobility => mobility == Mobility::Arriving,
                })
            });
            copies.map(|copy| &copy.name).collect()
        });
        let may_progress = |vm: &Vm| match vm.mobility {
            Mobility::Movable => {
                snapshot.failed_moves(vm).iter().any(soon) || being_cleared.contains(&vm.name)
            }
            Mobility::Stopping => false,
            mobility => !mobility.is_stuck(),
        };
        let stalled = |index: &&usize| {
            let host = &snapshot.hosts[**index];
            let is_progressing = served.contains(index)
                || host.occupancy.needs_no_move() && host.hindrance.is_none()
                || host.vms().iter().any(may_progress);
            !(host.reachable && is_progressing)
        };
        let explain =
            |&host: &usize| (snapshot.hosts[host].name.into(), self.blockers(host, |_| true));
        draining.iter().filter(stalled).map(explain).collect()
    }

    /// Why hosts that are due have not been taken out. Lack of capacity counts only if no host is
    /// out, since one that returns brings capacity.
    pub(super) fn held_back(&mut self, admitted: &[usize]) -> BTreeMap<String, Vec<Blocker>> {
        let hosts = &self.snapshot.hosts;
        let stalled =
            admitted.is_empty() && self.snapshot.limits.max_unavailable > 0 && self.is_at_rest();
        let (mut held_back, mut packed) = (BTreeMap::new(), 0);
        let is_backing_off = self.backoff_test();
        for (index, host) in hosts.iter().enumerate().filter(|it| it.1.patch == Patch::Due) {
            let stuck = |vm: &Vm| vm.mobility.is_stuck() || self.backoff_of(vm).is_some();
            let blockers = if !host.reachable {
                self.blockers(index, |_| true)
            } else if let Some(reason) = host.hindrance {
                vec![Blocker { vm: None, reason: reason.into() }]
            } else if stalled && packed < HOSTS_EXPLAINED {
                packed += 1;
                self.blockers_after_packing(index)
            } else if host.occupancy.has_stuck() || is_backing_off(host) {
                self.blockers(index, stuck)
            } else if stalled {
                let reason = format!(
                    "no hosts were found for all its VMs; `decant host drain {} --dry-run` says why",
                    host.name
                );
                vec![Blocker { vm: None, reason }]
            } else {
                continue;
            };
            held_back.insert(host.name.into(), blockers);
        }
        held_back
    }

    /// Whether nothing is under way that could let a rollout take another host out.
    pub(super) fn is_at_rest(&self) -> bool {
        let is_at_work = |host: &Host| {
            host.patch == Patch::Out
                || host.reachable && (host.awaits_install || host.occupancy.is_in_motion())
        };
        self.reservations().is_empty() && !self.snapshot.hosts.iter().any(is_at_work)
    }

    /// The blockers of only those VMs that are left after the host's others have been placed.
    fn blockers_after_packing(&mut self, host: usize) -> Vec<Blocker> {
        self.set_open(host, false);
        for subject in self.waiting(host) {
            self.place_or_evict(subject);
        }
        let blockers = self.blockers(host, |vm| !self.is_reserved(vm));
        self.roll_back(0);
        self.set_open(host, true);
        blockers
    }

    /// What keeps a host from being emptied, given which of its VMs are `stuck`.
    pub(super) fn blockers(&self, index: usize, stuck: impl Fn(&Vm) -> bool) -> Vec<Blocker> {
        let host = &self.snapshot.hosts[index];
        let silent = format!("host `{}` does not answer; bring its agent back", host.name);
        if !host.reachable && host.vms().is_empty() {
            return vec![Blocker { vm: None, reason: silent }];
        } else if let Some(reason) = host.hindrance.filter(|_| host.occupancy.needs_no_move()) {
            return vec![Blocker { vm: None, reason: reason.into() }];
        }
        let reason = |vm: &'a Vm| match vm.mobility {
            _ if !host.reachable => silent.clone(),
            Mobility::Held => format!(
                "it is held paused, as it may have run elsewhere; bring its last destination back, \
                 or resolve it with `decant vm resolve {}`",
                vm.name
            ),
            Mobility::Paused => format!(
                "its VMM has stopped the guest, and `decant vm list` says why; remove the cause, \
                 or `decant vm destroy {}`",
                vm.name
            ),
            Mobility::Refused => match &vm.refusal {
                Some(reason) => reason.to_string(),
                None => host.spec_of(vm).why_not_decant().unwrap_or_default(),
            },
            Mobility::Pinned => why_pinned(&vm.name),
            _ => self.why_no_host(VmToPlace::on(index, vm)),
        };
        let blocker = |vm: &'a Vm| Blocker { vm: Some(vm.name.clone()), reason: reason(vm) };
        let stays = |vm: &&Vm| vm.mobility != Mobility::Stopping || !host.reachable;
        host.vms().iter().filter(stays).filter(|vm| stuck(vm)).map(blocker).collect()
    }

    /// The failure whose backoff keeps a VM from moving to any host just now.
    pub(super) fn backoff_of(&self, vm: &Vm) -> Option<&'a FailedMoves> {
        self.snapshot.failed_moves(vm).iter().find(|it| it.bars_every_host(self.snapshot.now_ms))
    }

    /// Returns a test of whether a host has such a VM. It reads no VM while the fleet has none.
    pub(super) fn backoff_test(&self) -> impl Fn(&Host) -> bool + use<'a> {
        let now_ms = self.snapshot.now_ms;
        let all = self.snapshot.failed_moves.iter();
        let barred = all.filter(|(_, failed)| failed.iter().any(|it| it.bars_every_host(now_ms)));
        let names: HashSet<_> = barred.map(|(name, _)| name).collect();
        move |host| !names.is_empty() && host.vms().iter().any(|vm| names.contains(&vm.name))
    }

    pub(super) fn why_no_host(&self, subject: VmToPlace<'a>) -> String {
        if let Some(failed) = self.backoff_of(subject.vm).filter(|_| !subject.is_requested) {
            return format!(
                "{}; it will be tried again later, or at once by `decant host drain`",
                failed.reason
            );
        }
        let mut refusals = self.snapshot.refusals.get(&subject.vm.name).into_iter().flatten();
        if let Some(refusal) = refusals.find(|it| it.destination.is_none()) {
            return refusal.reason.clone();
        }
        // First the hosts that lack only room, which need not be among the roomiest.
        let suitable = self.candidates_by_class(subject, i64::MIN, Fit::Roomiest, Strictness::Any);
        let mut hosts = Vec::from_iter(suitable.filter_map(|mut hosts| hosts.next()));
        for host in self.roomiest(EXAMPLES_OF_CLASS) {
            if Some(host) != subject.source && !hosts.contains(&host) {
                hosts.push(host);
            }
        }
        hosts.sort_by_key(|&host| {
            let suitability = self.check_host(subject, host, Strictness::Any);
            matches!(suitability, Err(Unsuitable::OtherPool(..)))
        });
        let examples = hosts.into_iter().filter_map(|host| self.why_not(subject, host));
        let examples = Vec::from_iter(examples.take(MAX_EXAMPLES));
        let other = if subject.source.is_some() { "other " } else { "" };
        let none_open =
            format!("no {other}host is open and answers; add, uncordon or bring back one");
        let last = self.snapshot.failed_moves(subject.vm).last().filter(|_| !subject.is_requested);
        match (&examples[..], last) {
            ([], None) => none_open,
            ([], Some(last)) => format!("{none_open} (its last move failed: {})", last.reason),
            _ => format!("no host can take it: {}. Mend that, or add a host", examples.join("; ")),
        }
    }

    pub(super) fn why_not(&self, subject: VmToPlace<'a>, host: usize) -> Option<String> {
        let name = self.snapshot.hosts[host].name;
        let (free, needed) = (self.capacity(host).free_mib.max(0), subject.vm.mib());
        match self.check_host(subject, host, Strictness::Any) {
            Err(unsuitable) => Some(format!("host `{name}` {unsuitable}")),
            Ok(()) if free < needed => {
                Some(format!("host `{name}` has room for {free} MiB, not {needed} MiB"))
            }
            Ok(()) => None,
        }
    }
}

/// Why a pinned VM does not move.
pub fn why_pinned(vm: &str) -> String {
    format!("it is pinned to its host; `decant vm unpin {vm}` lets it move")
}
