//! The VM registry: every VM that was booted and not destroyed since, as last seen outside a move.
//!
//! Agents are the truth about what runs, but a host that dies cannot tell what it took with it. So
//! the registry is kept in the store, and read only for VMs of which no host reports a copy.

use std::collections::HashSet;

use decant_api::agent::Report;
use decant_api::{LIBVIRT, Vm, VmSpec, VmState};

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
        // Settings are left out, since they may be big or secret.
        let entry = Vm { spec: VmSpec::new(name, *memory_mib, vmm), ..copy.clone() };
        let supersedes = |last: &Vm| match last.host == entry.host {
            true => *last != entry,
            false => rank(&entry) > rank(last),
        };
        let has_room = || {
            self.registry.len() < MAX_VMS
                || self.registry.values().filter(|vm| vm.host == copy.host).count() < MAX_VMS
        };
        if self.registry.get(name).map_or_else(has_room, supersedes) {
            self.charge(&copy.host, 1, &[name, vmm, copy.reason.as_deref().unwrap_or_default()]);
            self.changes.record(Change::Vm(name.clone(), Some(entry.clone().into())));
            self.registry.insert(name.clone(), entry);
        }
    }

    /// Forgets the domains that were at rest on a host, and that its new `report` no longer lists.
    /// Others may shut a domain off or move it, and that is no loss. A reboot of its host is.
    pub(super) fn deregister_shut_off(&mut self, report: &Report, is_gone: impl Fn(&str) -> bool) {
        let host = &self.hosts[&report.host];
        let last = host.report.as_ref().filter(|last| last.boot_id == report.boot_id);
        let is_shut_off = |Vm { spec, state, .. }: &&Vm| {
            spec.vmm == LIBVIRT
                && matches!(state, VmState::Running | VmState::Paused)
                && is_gone(&spec.name)
                && !host.departing.contains(&spec.name)
                && self.registry.get(&spec.name).is_some_and(|vm| vm.host == report.host)
        };
        let copies = last.into_iter().flat_map(|last| &last.vms);
        let names: Vec<_> = copies.filter(is_shut_off).map(|vm| vm.spec.name.clone()).collect();
        for name in names {
            self.charge(&report.host, 1, &[&name]);
            self.deregister(&name);
        }
    }

    pub(super) fn deregister(&mut self, vm: &str) {
        if self.registry.remove(vm).is_some() {
            self.changes.record(Change::Vm(vm.into(), None));
        }
    }

    /// The registered VMs that no host reports or expects, each with its presumed state.
    pub(super) fn missing(&self) -> Vec<Vm> {
        let is_in_place = |vm: &&Vm| {
            let copies = self.hosts.get(&vm.host).map_or(&[][..], HostRecord::copies);
            copies.iter().any(|copy| copy.spec.name == vm.spec.name)
        };
        let mut missing: Vec<_> = self.registry.values().filter(|vm| !is_in_place(vm)).collect();
        if !missing.is_empty() {
            let expected = self.hosts.values().flat_map(|host| &host.expected);
            let specs = self.copies().map(|copy| &copy.spec).chain(expected);
            let elsewhere: HashSet<_> = specs.map(|spec| &spec.name).collect();
            missing.retain(|vm| !elsewhere.contains(&vm.spec.name));
        }
        missing.into_iter().map(|vm| self.presume_state(vm.clone())).collect()
    }

    /// A missing VM has failed, unless its host has yet to report.
    fn presume_state(&self, vm: Vm) -> Vm {
        let name = &vm.host;
        let reason = match self.hosts.get(name) {
            _ if vm.state == VmState::Failed => return vm,
            Some(host) if host.is_unknown() => return vm,
            Some(_) => format!("it was last seen on host `{name}`, which no longer has it"),
            None => format!("it was last seen on host `{name}`, which was removed"),
        };
        Vm { state: VmState::Failed, reason: Some(reason), ..vm }
    }
}
