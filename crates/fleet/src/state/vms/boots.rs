//! Boots that may have begun. Each is in the store before its host hears of it, and stays there until
//! that host has said how it ended. Meanwhile its name and its room are taken, under any leader.

use decant_api::{Vm, VmSpec, VmState};

use crate::state::{Change, Fleet};

/// A VM that an operator wants booted, and for which room is held.
#[derive(Clone, Debug, PartialEq)]
pub struct Boot {
    /// The host that was chosen.
    pub host: String,
    /// The VM to boot.
    pub spec: VmSpec,
}

/// A boot whose end its host has yet to tell.
#[derive(Debug)]
pub(in crate::state) struct OpenBoot {
    /// The VM, as it is stored and listed.
    pub vm: Vm,
    /// This controller's command may still reach the host.
    is_ordering: bool,
}

impl Fleet {
    /// Takes a name and room for a boot. Tell its host only once that is saved.
    pub(in crate::state) fn open_boot(&mut self, host: String, spec: VmSpec) -> Boot {
        let vm = Vm {
            // Settings may be big or secret.
            spec: VmSpec { settings: serde_json::Value::Null, ..spec.clone() },
            host: host.clone(),
            epoch: 0,
            state: VmState::Starting,
            reason: Some(format!("host `{host}` has not reported it yet")),
        };
        self.changes.record(Change::Boot(spec.name.clone(), Some(vm.clone().into())));
        self.expect_boot(vm, true);
        Boot { host, spec }
    }

    pub(in crate::state) fn expect_boot(&mut self, vm: Vm, is_ordering: bool) {
        let name = vm.spec.name.clone();
        let Some(host) = self.hosts.get_mut(&vm.host) else {
            self.changes.record(Change::Boot(name, None));
            return;
        };
        host.expected.push(vm.spec.clone());
        self.refresh_occupants(&vm.host, &[&name]);
        self.boots.insert(name, OpenBoot { vm, is_ordering });
    }

    /// Notes that a boot's command got no answer, and can no longer be admitted. The rules for
    /// answering an [`Order`](crate::state::Order) apply. The host may still be carrying it out.
    pub fn booted(&mut self, boot: &Boot) {
        if let Some(open) = self.open_boot_of(boot) {
            open.is_ordering = false;
            self.close_boots_on(&boot.host);
        }
    }

    /// Notes that a boot's host has refused it, or was never asked.
    pub fn boot_refused(&mut self, boot: &Boot) {
        if self.open_boot_of(boot).is_some() {
            self.close_boot(&boot.spec.name, false);
        }
    }

    /// Notes the host's answer that the VM runs in this `epoch`. If that host has not reported since,
    /// only the registry can tell of the VM.
    pub fn booted_as(&mut self, boot: &Boot, epoch: u64) {
        if self.open_boot_of(boot).is_none() {
            return;
        }
        if !self.is_reachable(&boot.host) {
            let Boot { host, spec } = boot.clone();
            self.register(&Vm { spec, host, epoch, state: VmState::Running, reason: None });
        }
        self.close_boot(&boot.spec.name, true);
    }

    fn open_boot_of(&mut self, boot: &Boot) -> Option<&mut OpenBoot> {
        self.boots.get_mut(&boot.spec.name).filter(|it| it.vm.host == boot.host)
    }

    /// Closes a host's boots if it has been removed, or has reported that it carries out no command.
    pub(in crate::state) fn close_boots_on(&mut self, name: &str) {
        let host = self.hosts.get(name);
        let has_ended = |OpenBoot { vm, is_ordering }: &&OpenBoot| {
            vm.host == name && host.is_none_or(|host| !is_ordering && host.has_no_command())
        };
        let ended = self.boots.values().filter(has_ended).map(|it| it.vm.spec.name.clone());
        Vec::from_iter(ended).iter().for_each(|vm| self.close_boot(vm, true));
    }

    fn close_boot(&mut self, name: &str, may_run: bool) {
        let OpenBoot { vm, .. } = self.boots.remove(name).expect("the boot is open");
        self.changes.record(Change::Boot(name.into(), None));
        self.unexpect(&vm.host, &vm.spec, may_run);
        self.needs_step = true;
    }

    /// The boot of this name, unless a host reports the VM.
    pub(super) fn unreported_boot(&self, name: &str) -> Option<&Vm> {
        self.boots.get(name).map(|it| &it.vm).filter(|_| self.copies_of(name).next().is_none())
    }

    /// The host that may be booting this name, if it does not answer.
    pub(in crate::state) fn silent_booter(&self, name: &str) -> Option<&String> {
        self.boots.get(name).map(|it| &it.vm.host).filter(|host| !self.is_reachable(host))
    }
}

#[cfg(test)]
mod tests {
    use decant_api::controller::StartVm;

    use super::*;
    use crate::state::Error;
    use crate::state::tests::script::{Script, spec};

    fn start(script: &mut Script, host: &str) -> Result<Boot, Error> {
        script.fleet.start_vm(StartVm { spec: spec(), host: Some(host.into()) })
    }

    fn is_busy(script: &mut Script, host: &str, unlisted: Option<&str>) {
        let mut report = script.report(host, None, None);
        (report.watermark.busy, report.unlisted) = (1, unlisted.map(Into::into));
        script.fleet.handle_report(report);
    }

    #[test]
    fn a_boot_keeps_its_name_and_its_room_while_its_host_is_busy_under_any_leader() {
        for is_taken_over in [false, true] {
            let mut script = Script::without_the_vm();
            let boot = start(&mut script, "a").unwrap();
            is_busy(&mut script, "a", None);
            match is_taken_over {
                true => script = script.with_a_new_controller(),
                false => script.fleet.booted(&boot),
            }
            is_busy(&mut script, "a", None);
            script.says("b", None, None);
            assert_eq!(start(&mut script, "b"), Err(Error::NameTaken("vm".into())));
            assert_eq!(script.fleet.vm_states(), [VmState::Starting]);
            assert_eq!(script.fleet.host("a").unwrap().used_mib, 4);

            // Its libvirtd alone keeps it busy now.
            is_busy(&mut script, "a", Some("libvirtd is down"));
            assert_eq!(script.fleet.vms(), []);
            start(&mut script, "b").unwrap();
        }
    }

    #[test]
    fn a_boot_on_a_silent_host_is_listed_until_that_host_is_removed() {
        let mut script = Script::without_the_vm();
        start(&mut script, "a").unwrap();
        let mut script = script.with_a_new_controller();
        script.fleet.handle_unreachable("a", "cut off");
        script.says("b", None, None);
        assert_eq!(script.fleet.vm_states(), [VmState::Starting]);
        assert!(matches!(start(&mut script, "b"), Err(Error::Silent { .. })));
        assert!(matches!(script.fleet.destroy_vm("vm"), Err(Error::Silent { .. })));
        script.fleet.remove_host("a").unwrap();
        assert_eq!(script.with_a_new_controller().fleet.vms(), []);
    }
}
