//! The VM registry: every VM that was booted and not destroyed since, as last seen outside a move.
//!
//! Agents are the truth about what runs, but a host that dies cannot tell what it took with it. So
//! the registry is kept in the store, and read only for VMs of which no host reports a copy.

use std::cell::LazyCell;
use std::collections::HashMap;

use decant_api::agent::Report;
use decant_api::{LIBVIRT, MigrationId, Vm, VmSpec, VmState, WarningKind};

use super::names::{Target, either, is_same_vm};
use super::validation::MAX_VMS;
use super::views::rank;
use super::{Change, Fleet, HostRecord};

impl Fleet {
    /// Records a copy that a host reports. A copy that is migrating is skipped, so that a move
    /// costs one write.
    pub(super) fn register(&mut self, copy: &Vm) {
        if copy.state == VmState::Paused {
            // The registry says only where a VM is, so a pause and a resume cost no write.
            return self.register(&Vm { state: VmState::Running, reason: None, ..copy.clone() });
        }
        let VmSpec { name, memory_mib, vmm, .. } = &copy.spec;
        let at_rest = matches!(copy.state, VmState::Running | VmState::Held | VmState::Failed);
        if !at_rest {
            return;
        }
        // Settings but a domain's UUID are left out, since they may be big or secret.
        let mut entry = Vm { spec: VmSpec::new(name, *memory_mib, vmm), ..copy.clone() };
        let uuid = copy.spec.uuid();
        if let Some(uuid) = uuid {
            entry.spec.settings = serde_json::json!({ "uuid": uuid });
        }
        let supersedes = |last: &Vm| match last.host == entry.host {
            true => *last != entry,
            false => rank(&entry) > rank(last),
        };
        let has_room = || self.index.entry_counts.get(&copy.host).is_none_or(|&it| it < MAX_VMS);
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
        self.changes.record(Change::Vm(key.clone(), Some(entry.clone().into())));
        self.registry.get(&key).inspect(|earlier| self.index.count_out(&key, earlier));
        self.index.count_in(&key, &entry);
        if let Some(earlier) = self.registry.insert(key, entry) {
            self.reindex_name(&earlier.spec.name);
        }
        self.reindex_name(name);
    }

    /// Records the VMs that their hosts no longer have. Otherwise a later leader that cannot hear
    /// such a host would list them as running.
    pub(super) fn register_losses(&mut self) {
        let can_vouch = |host: &&HostRecord| {
            host.reachable && host.report.as_ref().is_some_and(|it| it.watermark.busy == 0)
        };
        let is_gone = |entry: &Vm| {
            let host = self.hosts.get(&entry.host).filter(can_vouch);
            entry.state != VmState::Failed
                && host.is_some_and(|host| host.copy(&entry.spec.name).is_none())
        };
        let mut names = Vec::from_iter(self.restless_names());
        names.retain(|name| self.entries_of(name).any(|(_, entry)| is_gone(entry)));
        let lost = self.missing(&names).into_iter().filter(|vm| vm.state == VmState::Failed);
        lost.for_each(|vm| self.register(&vm));
    }

    /// The entries of every VM that has this name, with their keys.
    pub(super) fn entries_of(&self, name: &str) -> impl Iterator<Item = (&String, &Vm)> {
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

    /// Forgets the domains that were at rest on a host, and that its new `report` no longer lists.
    /// Others may shut a domain off or move it, and that is no loss. A reboot of its host is.
    pub(super) fn deregister_shut_off(&mut self, report: &Report, gone: &[String]) {
        let host = &self.hosts[&report.host];
        let last = host.report.as_ref().filter(|last| last.boot_id == report.boot_id);
        let is_shut_off = |Vm { spec, state, .. }: &&Vm| {
            spec.vmm == LIBVIRT
                && matches!(state, VmState::Running | VmState::Paused)
                && !host.departing.contains(&spec.name)
        };
        let copies = last.into_iter().flat_map(|_| gone).filter_map(|name| host.copy(name));
        let entries = copies.filter(is_shut_off).filter_map(|copy| self.entry_of(&copy.spec));
        let entries = entries.filter(|(_, vm)| vm.host == report.host);
        for key in entries.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.charge(&report.host, 1, &[&key]);
            self.remove_entry(key);
        }
    }

    /// Forgets a domain whose guest has shut down in that move, which is no loss either. One that has
    /// been started again has a later epoch.
    pub(super) fn deregister_if_shut_down_in(&mut self, id: MigrationId) {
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

    pub(super) fn deregister(&mut self, target: &Target) {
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

    fn remove_entry(&mut self, key: String) {
        if let Some(entry) = self.registry.swap_remove(&key) {
            self.index.count_out(&key, &entry);
            self.reindex_name(&entry.spec.name);
            self.changes.record(Change::Vm(key, None));
        }
    }

    /// The registered VMs of these names that no host reports or expects, and nobody is destroying,
    /// each with its presumed state.
    pub(super) fn missing(&self, names: &[&str]) -> Vec<Vm> {
        let expected = LazyCell::new(|| {
            let mut by_name: HashMap<_, Vec<_>> = HashMap::new();
            let specs = self.hosts.values().flat_map(|host| &host.expected);
            specs.for_each(|spec| by_name.entry(&spec.name).or_default().push(spec));
            by_name
        });
        let is_missing = |vm: &&Vm| {
            let name = &vm.spec.name;
            !(self.copies_of(name).any(|copy| is_entry_of(vm, &copy.spec))
                || self.is_being_destroyed(&vm.spec, &vm.host)
                || expected.get(name).into_iter().flatten().any(|it| is_entry_of(vm, it)))
        };
        let unknown_hosts = LazyCell::new(|| either(&self.hosts_where(HostRecord::is_unknown)));
        let entries = names.iter().flat_map(|name| self.entries_of(name)).map(|(_, vm)| vm);
        let presume = |vm: &Vm| self.presume_state(vm.clone(), || unknown_hosts.clone());
        entries.filter(is_missing).map(presume).collect()
    }

    /// A missing VM has failed, unless its host has yet to report.
    fn presume_state(&self, vm: Vm, unknown_hosts: impl Fn() -> String) -> Vm {
        let name = &vm.host;
        let reason = match self.hosts.get(name) {
            Some(host) if host.is_unknown() && host.intent.has_outdated_vms => {
                let hosts = unknown_hosts();
                let reason = format!(
                    "only an old copy of the store tells of it; if it lives, it may be on {hosts}. \
                     See `decant host list`"
                );
                return Vm { state: VmState::Unknown, reason: Some(reason), ..vm };
            }
            _ if vm.state == VmState::Failed => return vm,
            Some(host) if host.is_unknown() || host.unconfirmed.contains(&vm.spec.name) => {
                return vm;
            }
            Some(_) => format!("it was last seen on host `{name}`, which no longer has it"),
            None => format!("it was last seen on host `{name}`, which was removed"),
        };
        Vm { state: VmState::Failed, reason: Some(reason), ..vm }
    }
}

/// A stored entry may lack its domain's UUID, and then goes by its name.
pub(super) fn is_entry_of(Vm { spec: entry, .. }: &Vm, spec: &VmSpec) -> bool {
    is_same_vm(entry, spec)
        || entry.uuid().is_none() && (&entry.name, &entry.vmm) == (&spec.name, &spec.vmm)
}
