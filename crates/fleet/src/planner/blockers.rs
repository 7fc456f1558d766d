//! Says why VMs cannot move, and what to do about it.

use decant_api::controller::Blocker;

use super::rooms::{Rooms, Standard, Traveller};
use super::snapshot::{Motion, Setback, Vm};

/// How many hosts of each kind an explanation goes through.
const EXAMPLES: usize = 3;

impl<'a> Rooms<'a> {
    /// What keeps a host from being emptied, given which of its VMs are `stuck`.
    pub(super) fn blockers(&self, index: usize, stuck: impl Fn(&Vm) -> bool) -> Vec<Blocker> {
        let host = &self.snapshot.hosts[index];
        let silent = format!("host `{}` does not answer; bring its agent back", host.name);
        if !host.reachable && host.vms.is_empty() {
            return vec![Blocker { vm: None, reason: silent }];
        }
        let reason = |vm: &'a Vm| match vm.motion {
            _ if !host.reachable => silent.clone(),
            Motion::Held => format!(
                "it is held paused, as it may have run elsewhere; bring its last destination back, \
                 or settle it with `decant vm resolve {}`",
                vm.spec.name
            ),
            Motion::Paused => format!(
                "its VMM has stopped the guest, and `decant vm list` says why; remove the cause, \
                 or `decant vm destroy {}`",
                vm.spec.name
            ),
            _ => self.why_homeless(Traveller { vm, source: Some(index) }),
        };
        let blocker = |vm: &'a Vm| Blocker { vm: Some(vm.spec.name.clone()), reason: reason(vm) };
        host.vms.iter().filter(|vm| stuck(vm)).map(blocker).collect()
    }

    /// The failure for which a VM may go nowhere just now.
    pub(super) fn bar<'v>(&self, vm: &Vm<'v>) -> Option<&'v Setback> {
        vm.setbacks.iter().find(|it| it.destination.is_none() && it.until_ms > self.snapshot.now_ms)
    }

    pub(super) fn why_homeless(&self, traveller: Traveller<'a>) -> String {
        if let Some(setback) = self.bar(traveller.vm) {
            return format!(
                "{}; it will be tried again later, or at once by `decant host drain`",
                setback.reason
            );
        }
        let examples: Vec<_> = (self.roomiest(EXAMPLES))
            .filter(|&host| Some(host) != traveller.source)
            .filter_map(|host| self.why_not(traveller, host))
            .collect();
        let other = if traveller.source.is_some() { "other " } else { "" };
        let none_open =
            format!("no {other}host is open and answers; add, uncordon or bring back one");
        match (&examples[..], traveller.vm.setbacks.last()) {
            ([], None) => none_open,
            ([], Some(last)) => format!("{none_open} (its last move failed: {})", last.reason),
            _ => format!("no host can take it: {}. Mend that, or add a host", examples.join("; ")),
        }
    }

    pub(super) fn why_not(&self, traveller: Traveller<'a>, host: usize) -> Option<String> {
        let name = self.snapshot.hosts[host].name;
        let (free, needed) = (self.room(host).free_mib.max(0), traveller.vm.mib());
        match self.suits(traveller, host, Standard::Any) {
            Err(misfit) => Some(format!("host `{name}` {misfit}")),
            Ok(()) if free < needed => {
                Some(format!("host `{name}` has room for {free} MiB, not {needed} MiB"))
            }
            Ok(()) => None,
        }
    }
}
