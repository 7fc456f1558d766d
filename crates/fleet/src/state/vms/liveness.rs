//! Tells a dead VM from one that may be alive on an unreachable host. Every view of a VM comes
//! through here.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::{BTreeSet, HashMap};

use decant_api::{LIBVIRT, Vm, VmOutcome, VmSpec, VmState, word};

use super::names::{MAX_NAMED, either, identity, is_alive, is_same_vm};
use super::rivals::Certainty;
use super::vanished::has_vanished;
use crate::state::views::details::rank;
use crate::state::{Fleet, HostRecord, Outcome};

/// The hosts that may hold a copy which no report shows. Finding them takes a pass over all.
#[derive(Default)]
struct Unseen<'a> {
    /// See [`HostRecord::is_silent_in_service`].
    silent: Vec<&'a String>,
    /// See [`HostRecord::may_hide_an_arrival`].
    unscanned: Vec<&'a String>,
    /// See [`HostRecord::is_wordless`].
    wordless: Vec<&'a String>,
    /// Those of the wordless of which the store may have lost orders.
    outdated: Vec<&'a String>,
    /// See [`HostRecord::unconfirmed`]: each VM, and then its host.
    unconfirmed: HashMap<&'a str, Vec<&'a String>>,
}

/// The silent hosts that may have one VM.
struct Holders<'a> {
    /// Those to which the store or a report traces it.
    traced: BTreeSet<&'a String>,
    /// Those that it could have reached with no trace.
    others: &'a [&'a String],
}

impl<'a> Holders<'a> {
    fn iter(&self) -> impl Iterator<Item = &'a String> {
        let others = self.others.iter().filter(|it| !self.traced.contains(*it));
        self.traced.iter().chain(others).copied()
    }

    /// The VM as `unknown`, unless no host may have it. `reason` is given the words for the hosts.
    fn show(&self, vm: &Vm, reason: impl FnOnce(String) -> String) -> Option<Vm> {
        let host = self.iter().next()?.clone();
        let mut hosts = either(self.iter().take(MAX_NAMED));
        hosts.extend(self.iter().nth(MAX_NAMED).map(|_| " or any other that does not answer"));
        let reason = Some(reason(hosts) + "; see `decant host list`");
        Some(Vm { host, state: VmState::Unknown, reason, ..vm.clone() })
    }
}

impl Fleet {
    /// The authoritative copy (see [`rank`]) of each VM of these `names`, sorted by name. Any
    /// other copy that runs is listed too, so that neither a fault nor a lying host can hide it.
    pub(in crate::state) fn best_copies<'a>(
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
            // The name comes first in an identity too, and is far quicker to read.
            (a.spec.name.cmp(&b.spec.name))
                .then_with(|| identity(&a.spec).cmp(&identity(&b.spec)))
                .then_with(|| rank(b).cmp(&rank(a)))
        });
        let mut rivals = Vec::new();
        best.dedup_by(|copy, first| {
            let is_same = is_same_vm(&copy.spec, &first.spec);
            rivals.extend((is_same && self.surely_runs(copy)).then(|| copy.clone()));
            is_same
        });
        let unseen = LazyCell::new(|| self.unseen());
        for vm in &mut best {
            let truth = match vm.state {
                VmState::Failed => self.revise_dead_copy(vm, &unseen),
                VmState::Unknown => {
                    self.locate(vm, vm.reason.as_deref().unwrap_or_default(), &unseen)
                }
                state if self.hosts.get(&vm.host).is_some_and(HostRecord::has_long_been_silent) => {
                    let (host, state) = (&vm.host, word(state));
                    let last =
                        format!("it was {state} on host `{host}`, which has long been silent");
                    self.locate(vm, &last, &unseen)
                }
                _ if self.may_have_left_unheard(vm) => {
                    self.locate(vm, &format!("it was to leave host `{}`", vm.host), &unseen)
                }
                _ => None,
            };
            truth.into_iter().for_each(|truth| *vm = Cow::Owned(truth));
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
        if best.len() > count {
            best.sort_by(|a, b| a.spec.name.cmp(&b.spec.name));
        }
        best
    }

    /// A source that has just been told to move a VM may not have reported that yet.
    fn surely_runs(&self, copy: &Vm) -> bool {
        let is_current =
            |host: &HostRecord| host.reachable && !host.departing.contains(&copy.spec.name);
        copy.state == VmState::Running && self.hosts.get(&copy.host).is_some_and(is_current)
    }

    /// Whether only the registry puts a VM on its host, and the store has a later move of it.
    fn may_have_left_unheard(&self, vm: &Vm) -> bool {
        let name = &vm.spec.name;
        self.hosts.get(&vm.host).is_some_and(HostRecord::is_wordless)
            && (self.moves.orders_of_vm(name).any(|it| it.summary.epoch > vm.epoch)
                || self.unregistered_arrivals(name).next().is_some())
    }

    /// The destinations of the completed moves that a VM's entry may have missed. Those moves may as well
    /// be of an earlier VM of that name, so they rule no host out.
    fn unregistered_arrivals<'a>(&'a self, vm: &'a str) -> impl Iterator<Item = &'a String> {
        let may_be_missed = move |&(epoch, it): &(u64, &Outcome)| {
            it.failure.is_none()
                && !(it.is_registered || it.is_hearsay)
                && self
                    .entries_of(vm)
                    .any(|(_, entry)| entry.epoch <= epoch && entry.host != it.hosts[1])
        };
        self.moves.outcomes_of_vm(vm).filter(may_be_missed).map(|(_, it)| &it.hosts[1])
    }

    /// Names the hosts that may have a VM, of which `last` is the last that is known.
    fn locate(&self, vm: &Vm, last: &str, unseen: &Unseen) -> Option<Vm> {
        let mut holders = self.possible_holders(&vm.spec.name, vm.epoch, unseen);
        let copies = self
            .copies_of(&vm.spec.name)
            .filter(|it| is_alive(it) && is_same_vm(&it.spec, &vm.spec));
        holders.traced.extend(copies.map(|copy| &copy.host));
        holders.traced.extend(self.silent_booter(&vm.spec.name));
        if has_vanished(vm) {
            holders.others = &unseen.unscanned;
        } else if vm.spec.vmm == LIBVIRT {
            holders.others = &unseen.silent;
        } else if !holders.traced.is_empty() {
            holders.others = &unseen.outdated;
        }
        holders.show(vm, |hosts| format!("{last}; if it lives, it may be on {hosts}"))
    }

    /// What to show instead of a dead copy, unless the VM surely died with it.
    fn revise_dead_copy(&self, dead: &Vm, unseen: &Unseen) -> Option<Vm> {
        let name = &dead.spec.name;
        let mut live = Vec::from_iter(self.copies_of(name));
        live.retain(|copy| is_alive(copy) && is_same_vm(&copy.spec, &dead.spec));
        let is_latest = self.entry_of(&dead.spec).is_none_or(|(_, last)| last.epoch <= dead.epoch);
        let fatal_move = self.moves.outcomes_of_vm(name).find_map(|(epoch, outcome)| {
            let is_fatal = epoch == dead.epoch && outcome.vm_outcome() == Some(VmOutcome::Lost);
            (is_latest && is_fatal).then_some(outcome)
        });
        if let Some(outcome) = fatal_move {
            // The source's copy died with the move, whatever a silent source last said of it.
            let is_doomed = |copy: &Vm| copy.epoch == dead.epoch || !self.is_reachable(&copy.host);
            // But one host could invent a move, so it needs some sign of it from the copy's host.
            let took_part = |copy: &Vm| {
                outcome.hosts.contains(&copy.host)
                    && (!outcome.is_hearsay || copy.epoch == dead.epoch && !copy.can_leave())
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

        let mut holders = match fatal_move.is_none_or(|outcome| outcome.is_hearsay) {
            true => self.possible_holders(name, dead.epoch, unseen),
            false => Holders { traced: BTreeSet::new(), others: &[] },
        };
        // Its own host has spoken, to some leader. The rest need not all be named.
        let others = holders.others.iter().copied().filter(|&host| *host != dead.host);
        let others = Vec::from_iter(others.take(holders.traced.len() + live.len() + MAX_NAMED + 1));
        holders.traced.remove(&dead.host);
        holders.traced.extend(live.iter().map(|copy| &copy.host));
        Holders { others: &others, ..holders }
            .show(dead, |hosts| format!("it may be on {hosts}, but not on `{}`", dead.host))
    }

    fn unseen(&self) -> Unseen<'_> {
        let unscanned = self.hosts.iter().filter(|(_, host)| host.may_hide_an_arrival());
        let mut unseen =
            Unseen { unscanned: unscanned.map(|(name, _)| name).collect(), ..Unseen::default() };
        for (name, host) in self.hosts.iter().filter(|(_, host)| !host.reachable) {
            unseen
                .silent
                .extend((host.is_silent_in_service() || host.is_wordless()).then_some(name));
            unseen.wordless.extend(host.is_wordless().then_some(name));
            unseen
                .outdated
                .extend((host.is_wordless() && host.intent.has_outdated_vms).then_some(name));
            for vm in &host.unconfirmed {
                unseen.unconfirmed.entry(vm).or_default().push(name);
            }
        }
        unseen
    }

    /// The hosts that may hold a copy of `vm` that no report shows, with this `epoch` or a later one.
    fn possible_holders<'a>(
        &'a self,
        vm: &'a str,
        epoch: u64,
        unseen: &'a Unseen<'a>,
    ) -> Holders<'a> {
        let silent = |name: &String| self.hosts.get(name).filter(|host| !host.reachable);
        let entries = || self.entries_of(vm).map(|(_, entry)| entry);
        let mut traced =
            BTreeSet::from_iter(unseen.unconfirmed.get(vm).into_iter().flatten().copied());
        let untold = entries().filter(|it| {
            is_alive(it) && silent(&it.host).is_some_and(|host| host.has_yet_to_tell_of(it))
        });
        traced.extend(untold.map(|entry| &entry.host));
        // Others may move a VM to a host that is not known here. A known one that is gone was removed.
        let is_stranger = |name: &String| !self.hosts.contains_key(name);
        for record in
            self.moves.of_vm(vm).filter(|it| it.settled.is_none() && it.attempt.epoch >= epoch)
        {
            let to = &record.attempt.destination;
            let is_unseen = silent(to).is_some() || record.is_hearsay() && is_stranger(to);
            traced.extend((is_unseen && record.may_have_arrived_unseen()).then_some(to));
        }
        for (_, outcome) in self.moves.outcomes_of_vm(vm).filter(|(it, _)| *it >= epoch) {
            let to = &outcome.hosts[1];
            let may_have_arrived = match outcome.vm_outcome() {
                None => {
                    outcome.is_hearsay && !self.is_reachable(to) && !self.was_removed_since(vm, to)
                }
                Some(VmOutcome::InDoubt) => silent(to).is_some_and(HostRecord::is_wordless),
                Some(_) => false,
            };
            traced.extend(may_have_arrived.then_some(to));
        }
        let is_wordless = |to: &&String| silent(to).is_some_and(HostRecord::is_wordless);
        traced.extend(self.unregistered_arrivals(vm).filter(is_wordless));
        // Each order is in the store before a host hears of it. But others move domains too.
        let has_whole_trace = !traced.is_empty() && entries().all(|it| it.spec.vmm != LIBVIRT);
        Holders {
            traced,
            others: if has_whole_trace { &unseen.outdated } else { &unseen.wordless },
        }
    }

    fn was_removed_since(&self, vm: &str, host: &str) -> bool {
        self.moves.of_vm(vm).any(|it| it.destination_removed && it.attempt.destination == host)
    }

    /// The hosts that must answer before a name is booted, resolved or called destroyed. Only a report
    /// in this term will do for that, since nobody may have noticed yet that the store is old.
    pub(in crate::state) fn hidden_holders(&self, vm: &str) -> Vec<String> {
        let (unseen, entries) = (self.unseen(), Vec::from_iter(self.entries_of(vm).map(|it| it.1)));
        let epoch = entries.iter().map(|it| it.epoch).min().unwrap_or(u64::MAX);
        let mut holders = self.possible_holders(vm, epoch, &unseen);
        if entries.iter().any(|it| it.spec.vmm == LIBVIRT && it.state == VmState::Unknown) {
            holders.others = &unseen.silent;
        }
        holders.traced.retain(|&host| self.hosts.contains_key(host));
        match holders.iter().next() {
            Some(_) => holders.iter().cloned().collect(),
            None => self.hosts_where(HostRecord::is_unknown),
        }
    }
}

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
