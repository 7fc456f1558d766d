//! Domains that vanish from a host that stays up.
//!
//! Others may have shut such a domain off, which is no loss, or moved it to any host. So its entry stays
//! until every host has looked for it, and is listed only while one that could have it cannot tell.

use decant_api::{LIBVIRT, Vm, VmState};

use crate::state::{Fleet, HostRecord};

/// The reason that marks such an entry. It is stored, so never change it.
const VANISHED: &str = "others have shut it off or moved it";

pub(in crate::state) fn has_vanished(entry: &Vm) -> bool {
    entry.state == VmState::Unknown && entry.reason.as_deref() == Some(VANISHED)
}

impl HostRecord {
    /// Whether the host is silent, or its agent cannot ask libvirt what others have moved there.
    pub(super) fn may_hide_an_arrival(&self) -> bool {
        let has_libvirt = self.report.iter().flat_map(|it| &it.vmms).any(|it| it == LIBVIRT);
        (!self.reachable || has_libvirt) && self.may_hide_a_domain(0)
    }
}

impl Fleet {
    /// Marks the domains that were at rest on a host, and are `gone` from its report in the same boot.
    pub(in crate::state) fn note_vanished(&mut self, name: &str, gone: &[String]) {
        let host = &self.hosts[name];
        let was_at_rest = |Vm { spec, state, .. }: &&Vm| {
            spec.vmm == LIBVIRT
                && matches!(state, VmState::Running | VmState::Paused)
                && !host.departing.contains(&spec.name)
        };
        let copies = gone.iter().filter_map(|vm| host.copy(vm));
        let entries = copies.filter(was_at_rest).filter_map(|copy| self.entry_of(&copy.spec));
        let entries = entries.filter(|(_, vm)| vm.host == name);
        for (key, vm) in Vec::from_iter(entries.map(|(key, vm)| (key.clone(), vm.clone()))) {
            self.charge(name, 1, &[&key]);
            let is_elsewhere =
                |it: &&Vm| it.host != name && it.can_leave() && it.spec.uuid() == vm.spec.uuid();
            let moved = self.copies_of(&vm.spec.name).find(is_elsewhere).cloned();
            if moved.is_some() || self.hosts[name].is_to_restart(&vm.spec) {
                self.remove_entry(key);
                moved.iter().for_each(|copy| self.register(copy));
            } else {
                let entry = Vm { state: VmState::Unknown, reason: Some(VANISHED.into()), ..vm };
                self.put_entry(key.clone(), entry);
                self.vanished.insert(key, None);
            }
        }
    }

    /// Forgets those that every host has looked for in vain.
    pub(in crate::state) fn forget_vanished(&mut self) {
        if self.vanished.is_empty() {
            return;
        }
        let now_ms = self.now_ms;
        let looked_ms = |host: &HostRecord| match host.scanned_ms.filter(|_| host.reachable) {
            None if host.may_hide_an_arrival() => None,
            scanned_ms => scanned_ms.or(Some(now_ms)),
        };
        let all_looked_ms = self.hosts.values().map(looked_ms).min().unwrap_or(Some(now_ms));
        let is_nowhere = |_: &_, since_ms: &mut Option<u64>| {
            Some(*since_ms.get_or_insert(now_ms)) <= all_looked_ms
        };
        let nowhere = Vec::from_iter(self.vanished.extract_if(.., is_nowhere));
        nowhere.into_iter().for_each(|(key, _)| self.remove_entry(key));
    }

    /// Makes room among a host's entries for a VM that is known to live.
    pub(super) fn forget_first_vanished(&mut self, host: &str) {
        let of_host = self.vanished.iter().filter(|(key, _)| self.registry[*key].host == host);
        if let Some((key, _)) = of_host.min_by_key(|(_, since_ms)| since_ms.unwrap_or(u64::MAX)) {
            self.remove_entry(key.clone());
        }
    }
}
