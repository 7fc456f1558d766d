//! Says why VMs cannot move, and what to do about it.

use decant_api::controller::Blocker;

use super::capacity::{CapacityTable, Strictness, VmToPlace};
use super::snapshot::{FailedMoves, Mobility, Vm};

/// How many hosts of each class an explanation names.
const EXAMPLES: usize = 3;

impl<'a> CapacityTable<'a> {
    /// What keeps a host from being emptied, given which of its VMs are `stuck`.
    pub(super) fn blockers(&self, index: usize, stuck: impl Fn(&Vm) -> bool) -> Vec<Blocker> {
        let host = &self.snapshot.hosts[index];
        let silent = format!("host `{}` does not answer; bring its agent back", host.name);
        if !host.reachable && host.vms.is_empty() {
            return vec![Blocker { vm: None, reason: silent }];
        } else if let Some(reason) = host.hindrance.filter(|_| host.vms.is_empty()) {
            return vec![Blocker { vm: None, reason: reason.into() }];
        }
        let reason = |vm: &'a Vm| match vm.mobility {
            _ if !host.reachable => silent.clone(),
            Mobility::Held => format!(
                "it is held paused, as it may have run elsewhere; bring its last destination back, \
                 or resolve it with `decant vm resolve {}`",
                vm.spec.name
            ),
            Mobility::Paused => format!(
                "its VMM has stopped the guest, and `decant vm list` says why; remove the cause, \
                 or `decant vm destroy {}`",
                vm.spec.name
            ),
            Mobility::Refused => vm.spec.why_not_decant().unwrap_or_default(),
            _ => self.why_no_host(VmToPlace { vm, source: Some(index) }),
        };
        let blocker = |vm: &'a Vm| Blocker { vm: Some(vm.spec.name.clone()), reason: reason(vm) };
        host.vms.iter().filter(|vm| stuck(vm)).map(blocker).collect()
    }

    /// The failure whose backoff keeps a VM from moving to any host just now.
    pub(super) fn backoff_of<'v>(&self, vm: &Vm<'v>) -> Option<&'v FailedMoves> {
        vm.failed_moves
            .iter()
            .find(|it| it.destination.is_none() && it.until_ms > self.snapshot.now_ms)
    }

    pub(super) fn why_no_host(&self, subject: VmToPlace<'a>) -> String {
        if let Some(failed) = self.backoff_of(subject.vm) {
            return format!(
                "{}; it will be tried again later, or at once by `decant host drain`",
                failed.reason
            );
        }
        let mut refusals = self.snapshot.refusals.get(&subject.vm.spec.name).into_iter().flatten();
        if let Some(refusal) = refusals.find(|it| it.destination.is_none()) {
            return refusal.reason.clone();
        }
        let examples: Vec<_> = (self.roomiest(EXAMPLES))
            .filter(|&host| Some(host) != subject.source)
            .filter_map(|host| self.why_not(subject, host))
            .collect();
        let other = if subject.source.is_some() { "other " } else { "" };
        let none_open =
            format!("no {other}host is open and answers; add, uncordon or bring back one");
        match (&examples[..], subject.vm.failed_moves.last()) {
            ([], None) => none_open,
            ([], Some(last)) => format!("{none_open} (its last move failed: {})", last.reason),
            _ => format!("no host can take it: {}. Mend that, or add a host", examples.join("; ")),
        }
    }

    pub(super) fn why_not(&self, subject: VmToPlace<'a>, host: usize) -> Option<String> {
        let name = self.snapshot.hosts[host].name;
        let (free, needed) = (self.capacity(host).free_mib.max(0), subject.vm.mib());
        match self.check_host(subject, host, Strictness::Any) {
            Err(unsuitable) => Some(format!("host `{name}` {unsuitable}")),
            Ok(()) if free < needed => {
                Some(format!("host `{name}` has room for {free} MiB, not {needed} MiB"))
            }
            Ok(()) => None,
        }
    }
}
