//! The roll: every VM that was booted and not stopped since, as it was last seen at rest.
//!
//! Agents are the truth about what runs, but a host that dies cannot tell what it took with it. So
//! the roll is kept in the store, and read only for VMs of which no host reports a copy.

use std::collections::HashSet;

use decant_api::{Vm, VmSpec, VmState};

use super::vetting::MAX_VMS;
use super::views::rank;
use super::{Change, Fleet, Host};

impl Fleet {
    /// Notes a copy that a host reports. One on the move is passed over, so that a move costs one
    /// write.
    pub(super) fn enrol(&mut self, copy: &Vm) {
        if copy.state == VmState::Paused {
            // The roll is about where a VM is. A guest that stops and starts costs no write.
            return self.enrol(&Vm { state: VmState::Running, reason: None, ..copy.clone() });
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
            self.roll.len() < MAX_VMS
                || self.roll.values().filter(|vm| vm.host == copy.host).count() < MAX_VMS
        };
        if self.roll.get(name).map_or_else(has_room, supersedes) {
            self.charge(&copy.host, 1, &[name, vmm, copy.reason.as_deref().unwrap_or_default()]);
            self.changes.record(Change::Vm(name.clone(), Some(entry.clone().into())));
            self.roll.insert(name.clone(), entry);
        }
    }

    pub(super) fn strike_off(&mut self, vm: &str) {
        if self.roll.remove(vm).is_some() {
            self.changes.record(Change::Vm(vm.into(), None));
        }
    }

    /// What can be said of the VMs on the roll that no host reports, or is about to.
    pub(super) fn missing(&self) -> Vec<Vm> {
        let is_in_place = |vm: &&Vm| {
            let copies = self.hosts.get(&vm.host).map_or(&[][..], Host::copies);
            copies.iter().any(|copy| copy.spec.name == vm.spec.name)
        };
        let mut missing: Vec<_> = self.roll.values().filter(|vm| !is_in_place(vm)).collect();
        if !missing.is_empty() {
            let expected = self.hosts.values().flat_map(|host| &host.expected);
            let specs = self.copies().map(|copy| &copy.spec).chain(expected);
            let elsewhere: HashSet<_> = specs.map(|spec| &spec.name).collect();
            missing.retain(|vm| !elsewhere.contains(&vm.spec.name));
        }
        missing.into_iter().map(|vm| self.presume(vm.clone())).collect()
    }

    /// While its host has not been heard, the last word stands.
    fn presume(&self, vm: Vm) -> Vm {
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
