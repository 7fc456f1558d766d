//! The VM registry: every VM that was booted and not destroyed since, as last seen outside a move.
//!
//! Agents are the truth about what runs, but a host that dies cannot tell what it took with it. So
//! the registry is kept in the store, and read only for VMs of which no host reports a copy.
//! An entry leaves a host only by a final outcome, by that host's word, or by its removal.

use std::cell::LazyCell;
use std::collections::HashMap;

use decant_api::{LIBVIRT, MigrationId, Vm, VmOutcome, VmSpec, VmState, WarningKind};

use super::names::{Target, is_alive, is_same_vm};
use super::vanished::has_vanished;
use crate::state::hosts::validation::MAX_VMS;
use crate::state::views::details::rank;
use crate::state::{Change, Fleet, HostRecord, Outcome};

impl Fleet {
    /// Records a copy that a host reports. A copy that is migrating is skipped, so that a move
    /// costs one write.
    pub(in crate::state) fn register(&mut self, copy: &Vm) {
        if copy.state == VmState::Paused {
            // The registry says only where a VM is, so a pause and a resume cost no write.
            return self.register(&Vm { state: VmState::Running, reason: None, ..copy.clone() });
        }
        let VmSpec { name, vmm, .. } = &copy.spec;
        let at_rest = matches!(copy.state, VmState::Running | VmState::Held | VmState::Failed);
        if !at_rest {
            return;
        }
        let is_full = |it: &Self| it.index.entry_counts.get(&copy.host) >= Some(&MAX_VMS);
        if is_full(self) {
            self.forget_first_vanished(&copy.host);
        }
        let (entry, uuid) = (as_entry(copy), copy.spec.uuid());
        let supersedes = |last: &Vm| match last.host == entry.host {
            true => *last != entry,
            false if has_vanished(last) => is_alive(&entry),
            // The entry may be of an earlier VM of this name, whose epoch came from a faster clock.
            false => {
                rank(&entry) > rank(last) || entry.state == VmState::Running && self.is_gone(last)
            }
        };
        let has_room = || !is_full(self);
        // A host has one VM of a name, so an earlier one there is gone.
        let earlier = || self.entries_of(name).find(|(_, vm)| vm.host == copy.host);
        let key = match self.entry_of(&copy.spec).or_else(earlier) {
            Some((key, last)) if supersedes(last) => key.clone(),
            None if has_room() && !self.registry.contains_key(name) => name.clone(),
            None if has_room() => format!("{name}/{}", uuid.unwrap_or_default()),
            _ => return,
        };
        let reason = copy.reason.as_deref().unwrap_or_default();
        self.charge(&copy.host, 1, &[&key, vmm, uuid.unwrap_or_default(), reason]);
        self.put_entry(key, entry);
    }

    pub(super) fn put_entry(&mut self, key: String, entry: Vm) {
        self.registry.get(&key).inspect(|earlier| self.index.count_out(&key, earlier));
        self.index.count_in(&key, &entry);
        self.vanished.remove(&key);
        if let Some(earlier) = self.registry.insert(key.clone(), entry.clone()) {
            self.note_replaced(&earlier);
        }
        self.reindex_name(&entry.spec.name);
        self.changes.record(Change::Vm(key, Some(entry.into())));
    }

    fn note_replaced(&mut self, Vm { spec, host, .. }: &Vm) {
        self.reindex_name(&spec.name);
        // A silent host's last word may refer to the entry.
        if self.hosts.get(host).is_some_and(|it| !it.reachable && it.copy(&spec.name).is_some()) {
            self.store_silence(host);
        }
    }

    /// Takes a VM's entry off the source of a move that has completed, or has lost it.
    pub(in crate::state) fn register_outcome(&mut self, outcome: &Outcome) {
        let [source, destination] = &outcome.hosts;
        let Some(summary) = outcome.summary.as_ref().filter(|_| !outcome.is_hearsay) else {
            return;
        };
        let (name, epoch) = (&summary.vm, summary.epoch);
        let is_behind = |(_, vm): &(_, &Vm)| vm.host == *source && vm.epoch <= epoch;
        let Some((key, last)) = self.entries_of(name).find(is_behind) else { return };
        let runs_there = |it: &Vm| it.host == *source && it.can_leave();
        let (host, state, reason) = match outcome.vm_outcome() {
            // It is a later VM of that name.
            _ if self.is_reachable(source) && self.copies_of(name).any(runs_there) => return,
            None => {
                (destination, VmState::Unknown, format!("it has moved to host `{destination}`"))
            }
            Some(VmOutcome::Lost) if is_alive(last) => (
                source,
                VmState::Failed,
                self.why_lost_after_resume(name, epoch)
                    .unwrap_or(format!("it was lost in its move to host `{destination}`")),
            ),
            Some(_) => return,
        };
        let entry = Vm { host: host.clone(), epoch, state, reason: Some(reason), ..last.clone() };
        self.put_entry(key.clone(), entry);
    }

    /// Says where a lost VM's newest local disks are, if its move of this epoch had resumed it.
    fn why_lost_after_resume(&self, vm: &str, epoch: u64) -> Option<String> {
        let last = self.moves.of_vm(vm).find(|it| it.attempt.epoch == epoch && it.has_resumed())?;
        Some(format!(
            "it was lost in its move to host `{}`, where it last ran",
            last.attempt.destination
        ))
    }

    /// Records that a host's VMs run there no more, whatever is added under its name.
    pub(in crate::state) fn register_removal(&mut self, host: &str) {
        let entries = self
            .registry
            .iter()
            .filter(|(_, vm)| vm.host == host && is_alive(vm) && !has_vanished(vm));
        for (key, vm) in Vec::from_iter(entries.map(|(key, vm)| (key.clone(), vm.clone()))) {
            let reason = Some(format!("it was last seen on host `{host}`, which was removed"));
            self.put_entry(key, Vm { state: VmState::Unknown, reason, ..vm });
        }
    }

    /// Records the VMs that their hosts no longer have. Otherwise a later leader that cannot hear
    /// such a host would list them as running.
    pub(in crate::state) fn register_losses(&mut self) {
        // A host that is busy counts too, since the list shows its word at once.
        let is_lost =
            |entry: &Vm| is_alive(entry) && !has_vanished(entry) && self.is_unreported(entry);
        let mut names = Vec::from_iter(self.restless_names());
        names.retain(|name| self.entries_of(name).any(|(_, entry)| is_lost(entry)));
        for vm in self.missing(&names) {
            let is_news = |(_, it): &(_, &Vm)| {
                it.spec == vm.spec && it.state != vm.state && self.is_unreported(it)
            };
            let key = self.entries_of(&vm.spec.name).find(is_news).map(|(key, _)| key.clone());
            if let Some(key) = key {
                self.charge(
                    &vm.host,
                    1,
                    &[&key, &vm.spec.vmm, vm.reason.as_deref().unwrap_or_default()],
                );
                // A domain that a drain has shut down is no loss, though no leader saw it go.
                match self.hosts.get(&vm.host).is_some_and(|host| host.is_to_restart(&vm.spec)) {
                    true => self.remove_entry(key),
                    false => self.put_entry(key, vm),
                }
            }
        }
    }

    /// Whether an entry's host has been removed, or answers and lists no such copy.
    fn is_unreported(&self, entry: &Vm) -> bool {
        let host = self.hosts.get(&entry.host);
        host.is_none_or(|it| it.reachable && it.copy(&entry.spec.name).is_none())
    }

    /// The same, and the host vouches for its list.
    fn is_gone(&self, entry: &Vm) -> bool {
        let report = self.hosts.get(&entry.host).and_then(|it| it.report.as_ref());
        self.is_unreported(entry) && report.is_none_or(|it| it.watermark.busy == 0)
    }

    /// The entry of this name that is on `host`.
    pub(in crate::state) fn entry_on<'a>(&'a self, host: &str, name: &'a str) -> Option<&'a Vm> {
        self.entries_of(name).map(|(_, vm)| vm).find(|vm| vm.host == host)
    }

    /// The entries of every VM that has this name, with their keys.
    pub(in crate::state) fn entries_of(&self, name: &str) -> impl Iterator<Item = (&String, &Vm)> {
        let prefix = [name, "/"].concat();
        let later = self.index.qualified_keys.range::<String, _>(&prefix..);
        let later = later.take_while(move |key| key.starts_with(&prefix));
        let later = later.filter_map(|key| self.registry.get_key_value(key));
        let entries = self.registry.get_key_value(name).into_iter().chain(later);
        entries.filter(move |(_, vm)| vm.spec.name == name)
    }

    pub(super) fn entry_of<'a>(&'a self, spec: &'a VmSpec) -> Option<(&'a String, &'a Vm)> {
        self.entries_of(&spec.name).find(|(_, vm)| is_entry_of(vm, spec))
    }

    /// Forgets a domain whose guest has shut down in that move, which is no loss either. One that has
    /// been started again has a later epoch.
    pub(in crate::state) fn deregister_if_shut_down_in(&mut self, id: MigrationId) {
        let Some(record) = self.moves.get(id).filter(|it| it.is_confirmed()) else { return };
        let mut views = record.source.iter().chain(&record.destination);
        let Some(view) = views.find(|view| {
            view.warning.as_ref().is_some_and(|it| it.kind == WarningKind::GuestShutDown)
        }) else {
            return;
        };
        let entries = self.entries_of(&view.vm);
        let entries = entries.filter(|(_, vm)| vm.epoch <= view.epoch && record.involves(&vm.host));
        for key in entries.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.remove_entry(key);
        }
    }

    pub(in crate::state) fn deregister(&mut self, target: &Target) {
        let entries = self.entries_of(target.name());
        let entries =
            entries.filter(|(_, vm)| is_entry_of(vm, &target.spec) && target.is_on(&vm.host));
        for key in entries.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.remove_entry(key);
        }
        // A VM that ran twice had one entry, which now falls to the copy that is left.
        let left: Vec<_> = self.copies_of(target.name()).cloned().collect();
        left.iter().for_each(|copy| self.register(copy));
    }

    pub(super) fn remove_entry(&mut self, key: String) {
        if let Some(entry) = self.registry.swap_remove(&key) {
            self.index.count_out(&key, &entry);
            self.vanished.remove(&key);
            self.note_replaced(&entry);
            self.changes.record(Change::Vm(key, None));
        }
    }

    /// The registered VMs of these names that no host reports or expects, and nobody is destroying,
    /// each with its presumed state.
    pub(in crate::state) fn missing(&self, names: &[&str]) -> Vec<Vm> {
        let expected = LazyCell::new(|| {
            let mut by_name: HashMap<_, Vec<_>> = HashMap::new();
            let specs = self.hosts.values().flat_map(|host| &host.expected);
            specs.for_each(|spec| by_name.entry(&spec.name).or_default().push(spec));
            by_name
        });
        let is_missing = |vm: &&Vm| {
            let name = &vm.spec.name;
            let is_outdated = |copy: &Vm| !self.is_reachable(&copy.host) && rank(copy) < rank(vm);
            !(self.copies_of(name).any(|copy| is_entry_of(vm, &copy.spec) && !is_outdated(copy))
                || self.is_being_destroyed(&vm.spec, &vm.host)
                || expected.get(name).into_iter().flatten().any(|it| is_entry_of(vm, it)))
        };
        let may_hide_a_domain =
            LazyCell::new(|| self.hosts.values().any(HostRecord::is_silent_in_service));
        let entries = names.iter().flat_map(|name| self.entries_of(name)).map(|(_, vm)| vm);
        let presume = |vm: &Vm| self.presume_state(vm.clone(), || *may_hide_a_domain);
        let may_hide_an_arrival =
            LazyCell::new(|| self.hosts.values().any(HostRecord::may_hide_an_arrival));
        let is_shut_off = |vm: &&Vm| has_vanished(vm) && !*may_hide_an_arrival;
        entries.filter(|vm| is_missing(vm) && !is_shut_off(vm)).map(presume).collect()
    }

    /// A missing VM has failed, unless its host has yet to report. But others may have moved a domain
    /// to any silent host.
    fn presume_state(&self, vm: Vm, may_hide_a_domain: impl Fn() -> bool) -> Vm {
        let name = &vm.host;
        let reason = match self.hosts.get(name) {
            Some(host) if host.is_wordless() && host.intent.has_outdated_vms => {
                let reason = "only an old copy of the store tells of it".into();
                return Vm { state: VmState::Unknown, reason: Some(reason), ..vm };
            }
            _ if vm.state == VmState::Failed || has_vanished(&vm) => return vm,
            Some(host) if host.has_yet_to_tell_of(&vm) => return vm,
            Some(host) if vm.spec.vmm == LIBVIRT && host.has_unscanned_domains() => {
                let reason = format!("host `{name}` runs domains that its agent has yet to list");
                return Vm { state: VmState::Unknown, reason: Some(reason), ..vm };
            }
            Some(_) => (self
                .why_lost_after_resume(&vm.spec.name, vm.epoch)
                .filter(|_| vm.state == VmState::Held))
            .unwrap_or(format!("it was last seen on host `{name}`, which no longer has it")),
            None => format!("it was last seen on host `{name}`, which was removed"),
        };
        if !self.witnesses.is_empty() {
            let reason =
                format!("{reason}, but the store may lack a host until `decant host confirm`");
            return Vm { state: VmState::Unknown, reason: Some(reason), ..vm };
        }
        let may_live = vm.spec.vmm == LIBVIRT && may_hide_a_domain();
        let state = if may_live { VmState::Unknown } else { VmState::Failed };
        Vm { state, reason: Some(reason), ..vm }
    }
}

/// A copy as the store keeps it. Settings but a domain's UUID are left out, since they may be big or
/// secret.
pub(in crate::state) fn as_entry(Vm { spec, host, epoch, state, reason }: &Vm) -> Vm {
    let mut bare = VmSpec::new(&spec.name, spec.memory_mib, &spec.vmm);
    if let Some(uuid) = spec.uuid() {
        bare.settings = serde_json::json!({ "uuid": uuid });
    }
    Vm { spec: bare, host: host.clone(), epoch: *epoch, state: *state, reason: reason.clone() }
}

/// A stored entry may lack its domain's UUID, and then goes by its name.
pub(in crate::state) fn is_entry_of(Vm { spec: entry, .. }: &Vm, spec: &VmSpec) -> bool {
    is_same_vm(entry, spec)
        || entry.uuid().is_none() && (&entry.name, &entry.vmm) == (&spec.name, &spec.vmm)
}
