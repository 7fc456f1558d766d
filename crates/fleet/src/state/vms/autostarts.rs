//! Tells a host that has booted which of its autostarts it may make.
//!
//! That host may have come back on an old copy of its disk, so only the fleet knows where each guest has last
//! run. The registry speaks for the hosts that are silent, and none is waited for.

use std::cell::LazyCell;
use std::collections::HashMap;

use decant_api::agent::Tidy;
use decant_api::{Vm, VmState};

use crate::state::{Fleet, Repair};

/// How many guests one host is told to start at a time.
const STARTS_AT_ONCE: usize = 4;

impl Fleet {
    /// Each word that is due, with the host that waits for it. An old store may lack a guest's last move.
    pub(in crate::state) fn due_autostarts(&self) -> Vec<(&String, Repair)> {
        // By UUID, since a domain may have been renamed.
        let homes = LazyCell::new(|| {
            let copies = self.hosts.values().flat_map(|host| host.live_copies());
            let mut homes: HashMap<&str, Vec<&Vm>> = HashMap::new();
            for vm in
                copies.filter(|vm| vm.state != VmState::Incoming).chain(self.registry.values())
            {
                vm.spec.uuid().into_iter().for_each(|uuid| homes.entry(uuid).or_default().push(vm));
            }
            homes
        });
        let mut due = Vec::new();
        for (name, host) in self.hosts.iter().filter(|_| self.witnesses.is_empty()) {
            let definitions = host.report.as_ref().and_then(|report| report.definitions.as_ref());
            let held = definitions.into_iter().flat_map(|it| &it.held_autostarts);
            due.extend(held.take(STARTS_AT_ONCE).map(|uuid| {
                let mut homes = homes.get(&**uuid).into_iter().flatten();
                let word = Tidy { is_elsewhere: homes.any(|vm| vm.host != *name) };
                (name, Repair::Autostart(uuid.clone(), word))
            }));
        }
        due
    }
}
