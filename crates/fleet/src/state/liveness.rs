//! Tells a dead VM from one that may be alive on an unreachable host. Every view of a VM comes
//! through here.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use decant_api::{Vm, VmOutcome, VmState};

use super::Fleet;
use super::moves::MoveRecord;
use super::views::rank;

impl Fleet {
    /// The authoritative copy (see [`rank`]) of each VM whose name is `wanted`, sorted by name.
    pub(super) fn best_copies(&self, wanted: impl Fn(&str) -> bool) -> Vec<Cow<'_, Vm>> {
        let all =
            self.copies().map(Cow::Borrowed).chain(self.missing().into_iter().map(Cow::Owned));
        let mut best: Vec<_> = all.filter(|vm| wanted(&vm.spec.name)).collect();
        best.sort_by(|a, b| a.spec.name.cmp(&b.spec.name).then_with(|| rank(b).cmp(&rank(a))));
        best.dedup_by(|a, b| a.spec.name == b.spec.name);

        // One pass over all moves and copies, however many VMs have died.
        let dead = best.iter().filter(|vm| vm.state == VmState::Failed);
        let mut evidence: BTreeMap<_, _> =
            dead.map(|vm| (vm.spec.name.clone(), Evidence::default())).collect();
        if evidence.is_empty() {
            return best;
        }
        for record in self.moves.all() {
            evidence.get_mut(&record.attempt.vm).into_iter().for_each(|it| it.moves.push(record));
        }
        for copy in self.copies().filter(|copy| copy.state != VmState::Failed) {
            evidence.get_mut(&copy.spec.name).into_iter().for_each(|it| it.live.push(copy));
        }
        for vm in &mut best {
            if let Some(truth) =
                evidence.remove(&vm.spec.name).and_then(|it| self.revise_dead_copy(vm, it))
            {
                *vm = Cow::Owned(truth);
            }
        }
        best
    }

    /// What to show instead of a dead copy, unless the VM surely died with it.
    fn revise_dead_copy(&self, dead: &Vm, Evidence { moves, mut live }: Evidence) -> Option<Vm> {
        let name = &dead.spec.name;
        let is_latest = self.registry.get(name).is_none_or(|last| last.epoch <= dead.epoch);
        let fatal_move = moves.iter().find(|record| {
            is_latest
                && record.attempt.epoch == dead.epoch
                && record.vm_outcome() == Some(VmOutcome::Lost)
        });
        if let Some(record) = fatal_move {
            // The source's copy died with the move, whatever a silent source last said of it.
            let is_doomed = |copy: &Vm| copy.epoch == dead.epoch || !self.is_reachable(&copy.host);
            live.retain(|copy| !(record.involves(&copy.host) && is_doomed(copy)));
        }
        // The dead copy may be of an earlier VM of this name, whose epoch came from a faster clock.
        let survivor = live.iter().filter(|copy| match copy.state {
            VmState::Held => copy.epoch != dead.epoch,
            state => {
                matches!(state, VmState::Running | VmState::Paused) && self.is_reachable(&copy.host)
            }
        });
        if let Some(&survivor) = survivor.max_by_key(|copy| rank(copy)) {
            return Some(survivor.clone());
        }

        let mut hosts: BTreeSet<_> = live.iter().map(|copy| &copy.host).collect();
        if fatal_move.is_none() {
            hosts.extend(
                self.possible_holders(name, &moves).into_iter().filter(|&host| *host != dead.host),
            );
            let unaccounted = moves.iter().filter(|record| {
                record.attempt.epoch >= dead.epoch
                    && record.may_have_arrived_unseen()
                    && record.attempt.destination != dead.host
                    && !self.is_reachable(&record.attempt.destination)
            });
            hosts.extend(unaccounted.map(|record| &record.attempt.destination));
        }
        let (host, hosts) = (String::clone(hosts.first()?), either(hosts));
        let reason =
            format!("it may be on {hosts}, but not on `{}`; see `decant host list`", dead.host);
        Some(Vm { host, state: VmState::Unknown, reason: Some(reason), ..dead.clone() })
    }

    /// The known hosts that may hold a copy of `vm` which no report shows. `moves` are the VM's.
    ///
    /// A VM moves only once the store has its host in the registry. So if that host reports sending
    /// the VM to a host that has never reported, the VM cannot have gone on from there to a third.
    pub(super) fn possible_holders(&self, vm: &str, moves: &[&MoveRecord]) -> Vec<&String> {
        let is_unheard = |name| self.hosts.get(name).is_some_and(|host| host.is_unknown());
        let last = self.registry.get(vm);
        let departures = moves.iter().filter(|record| {
            let attempt = &record.attempt;
            last.is_some_and(|last| attempt.source == last.host && attempt.epoch >= last.epoch)
                && record.may_have_arrived_unseen()
                && is_unheard(&attempt.destination)
        });
        let sent_to: Vec<_> = departures.map(|record| &record.attempt.destination).collect();
        let possible_holders = self.hosts.iter().filter(|(name, host)| {
            host.unconfirmed.iter().any(|it| it == vm)
                || host.is_unknown() && (sent_to.is_empty() || sent_to.contains(name))
        });
        possible_holders.map(|(name, _)| name).collect()
    }
}

/// What is known of a VM besides its dead copy.
#[derive(Default)]
struct Evidence<'a> {
    moves: Vec<&'a MoveRecord>,
    live: Vec<&'a Vm>,
}

/// Lists hosts for a message, as in "host `a` or `b`".
pub(super) fn either<'a>(hosts: impl IntoIterator<Item = &'a String>) -> String {
    let names: Vec<_> = hosts.into_iter().map(|host| format!("`{host}`")).collect();
    format!("host {}", names.join(" or "))
}
