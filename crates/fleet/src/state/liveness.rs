//! Tells a dead VM from one that may be alive on an unreachable host. Every view of a VM comes
//! through here.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeSet;

use decant_api::{Vm, VmOutcome, VmSpec, VmState, word};

use super::moves::MoveRecord;
use super::names::{either, identity, is_alive, is_same_vm};
use super::rivals::Certainty;
use super::views::rank;
use super::{Fleet, HostRecord};

/// For so long, a VM on a silent host keeps the state that it was last reported in.
pub(super) const LAST_WORD_MS: u64 = 5 * 60_000;

impl Fleet {
    /// The authoritative copy (see [`rank`]) of each VM of these `names`, sorted by name. Any
    /// other copy that runs is listed too, so that neither a fault nor a lying host can hide it.
    pub(super) fn best_copies<'a>(
        &self,
        names: impl IntoIterator<Item = &'a str>,
    ) -> Vec<Cow<'_, Vm>> {
        let names = Vec::from_iter(names);
        let copies = names
            .iter()
            .flat_map(|name| self.copies_of(name).chain(self.unreported_boot(name)))
            .map(Cow::Borrowed);
        let mut best: Vec<_> =
            copies.chain(self.missing(&names).into_iter().map(Cow::Owned)).collect();
        best.sort_by(|a, b| {
            identity(&a.spec).cmp(&identity(&b.spec)).then_with(|| rank(b).cmp(&rank(a)))
        });
        let mut rivals = Vec::new();
        best.dedup_by(|copy, first| {
            let is_same = identity(&copy.spec) == identity(&first.spec);
            rivals.extend((is_same && self.surely_runs(copy)).then(|| copy.clone()));
            is_same
        });
        self.revise_dead_copies(&mut best);
        for vm in best.iter_mut().filter(|vm| self.is_out_of_sight(vm)) {
            let (host, state) = (&vm.host, word(vm.state));
            let reason = format!("it was {state} on host `{host}`, which has long been silent");
            *vm = Cow::Owned(Vm {
                state: VmState::Unknown,
                reason: Some(reason),
                ..vm.as_ref().clone()
            });
        }

        let count = best.len();
        for mut rival in rivals {
            let first =
                best[..count].partition_point(|vm| identity(&vm.spec) < identity(&rival.spec));
            if best[first].host != rival.host {
                let certainty = self.certainty_of_rivals(&rival);
                let reason = second_copy(&best[first], &rival.host, certainty);
                rival.to_mut().reason = Some(second_copy(&rival, &best[first].host, certainty));
                best[first].to_mut().reason = Some(reason);
                best.push(rival);
            }
        }
        best.sort_by(|a, b| a.spec.name.cmp(&b.spec.name));
        best
    }

    /// A source that has just been told to move a VM may not have reported that yet.
    fn surely_runs(&self, copy: &Vm) -> bool {
        let is_current =
            |host: &HostRecord| host.reachable && !host.departing.contains(&copy.spec.name);
        copy.state == VmState::Running && self.hosts.get(&copy.host).is_some_and(is_current)
    }

    /// Whether a copy's host has been silent for so long that its last word means nothing.
    pub(super) fn is_out_of_sight(&self, vm: &Vm) -> bool {
        !matches!(vm.state, VmState::Failed | VmState::Unknown)
            && self.hosts.get(&vm.host).is_some_and(|host| self.has_long_been_silent(host))
    }

    pub(super) fn has_long_been_silent(&self, host: &HostRecord) -> bool {
        !host.reachable && host.silent_ms.is_some_and(|it| self.now_ms >= it + LAST_WORD_MS)
    }

    /// One pass over the hosts, however many VMs have died.
    fn revise_dead_copies(&self, best: &mut [Cow<Vm>]) {
        let opaque_hosts = LazyCell::new(|| self.opaque_hosts());
        for vm in best.iter_mut().filter(|vm| vm.state == VmState::Failed) {
            if let Some(truth) = self.revise_dead_copy(vm, &opaque_hosts) {
                *vm = Cow::Owned(truth);
            }
        }
    }

    /// What to show instead of a dead copy, unless the VM surely died with it.
    fn revise_dead_copy(&self, dead: &Vm, opaque_hosts: &[OpaqueHost]) -> Option<Vm> {
        let name = &dead.spec.name;
        let moves = Vec::from_iter(self.moves.of_vm(name));
        let mut live = Vec::from_iter(self.copies_of(name));
        live.retain(|copy| is_alive(copy) && is_same_vm(&copy.spec, &dead.spec));
        let is_latest = self.entry_of(&dead.spec).is_none_or(|(_, last)| last.epoch <= dead.epoch);
        let fatal_move = moves.iter().find(|record| {
            is_latest
                && record.attempt.epoch == dead.epoch
                && record.vm_outcome() == Some(VmOutcome::Lost)
        });
        if let Some(record) = fatal_move {
            // The source's copy died with the move, whatever a silent source last said of it.
            let is_doomed = |copy: &Vm| copy.epoch == dead.epoch || !self.is_reachable(&copy.host);
            // But one host could invent a move, so it needs some sign of it from the copy's host.
            let took_part = |copy: &Vm| {
                record.involves(&copy.host)
                    && (record.is_confirmed() || copy.epoch == dead.epoch && !copy.can_leave())
            };
            live.retain(|copy| !(took_part(copy) && is_doomed(copy)));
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
        if fatal_move.is_none_or(|record| record.is_hearsay()) {
            let possible_holders = self.possible_holders(name, &moves, opaque_hosts);
            hosts.extend(possible_holders.into_iter().filter(|&host| *host != dead.host));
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

    /// The known hosts that may hold a copy which no report shows.
    pub(super) fn opaque_hosts(&self) -> Vec<OpaqueHost<'_>> {
        let is_opaque = |host: &HostRecord| host.is_unknown() || !host.unconfirmed.is_empty();
        self.hosts.iter().filter(|(_, host)| is_opaque(host)).collect()
    }

    /// Those of the `opaque_hosts` that may hold a copy of `vm`. `moves` are the VM's.
    ///
    /// A VM moves only once the store has its host in the registry. So if that host reports sending
    /// the VM to a host that has never reported, the VM cannot have gone on from there to a third.
    pub(super) fn possible_holders<'a>(
        &self,
        vm: &str,
        moves: &[&MoveRecord],
        opaque_hosts: &[OpaqueHost<'a>],
    ) -> Vec<&'a String> {
        let is_unheard = |name| self.hosts.get(name).is_some_and(|host| host.is_unknown());
        // Moves go by name, so they say nothing certain of one of several namesakes.
        let mut entries = self.entries_of(vm).map(|(_, vm)| vm);
        let last = entries.next().filter(|_| entries.next().is_none());
        let departures = moves.iter().filter(|record| {
            let attempt = &record.attempt;
            last.is_some_and(|last| attempt.source == last.host && attempt.epoch >= last.epoch)
                && record.may_have_arrived_unseen()
                && is_unheard(&attempt.destination)
        });
        let sent_to: Vec<_> = departures.map(|record| &record.attempt.destination).collect();
        let possible_holders = opaque_hosts.iter().copied().filter(|(name, host)| {
            host.unconfirmed.iter().any(|it| it == vm)
                || host.is_unknown() && (sent_to.is_empty() || sent_to.contains(name))
        });
        possible_holders.map(|(name, _)| name).collect()
    }
}

type OpaqueHost<'a> = (&'a String, &'a HostRecord);

fn second_copy(vm: &Vm, other: &str, certainty: Certainty) -> String {
    let Vm { spec: VmSpec { name, .. }, host, .. } = vm;
    if certainty != Certainty::Sure {
        return format!(
            "host `{other}` lists this domain too, and one of the two has yet to look again; \
             it may just have moved. `virsh domstate` on each tells"
        );
    }
    format!(
        "TWO COPIES: host `{other}` has this VM too, and they may corrupt its disks; \
         `decant vm destroy {name}@{host}` kills only this one"
    )
}
