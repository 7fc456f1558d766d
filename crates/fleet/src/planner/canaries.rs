//! Chooses the few VMs under which a canary is judged.

use super::capacity::{CapacityTable, VmToPlace};
use super::snapshot::{Host, Patch, Service, Trust};
use super::suitability::Strictness;

/// A bad kernel costs no more VMs than this on each canary,
const MAX_GUESTS: usize = 3;
/// and no more than one in so many, unless that is none.
const VMS_PER_GUEST: usize = 4;
/// The smallest of so many VMs are chosen.
const SHORTLIST: usize = 256;

/// Whether a canary may get VMs of this host. Those of a cordoned host that is due must move anyway.
fn can_lend(host: &Host) -> bool {
    host.is_open()
        || host.patch == Patch::Due && host.reachable && host.service != Service::Draining
}

impl<'a> CapacityTable<'a> {
    /// Reserves the smallest running VMs that suit it for each canary that has none. They come from hosts
    /// that are due if they can, since those VMs must move anyway; and first those whose seeds it keeps.
    pub(super) fn load_canaries(&mut self) {
        let hosts = &self.snapshot.hosts;
        let is_idle =
            |&host: &usize| hosts[host].trust == Trust::Canary && hosts[host].vms().is_empty();
        for canary in (0..hosts.len()).filter(is_idle) {
            let sources = |patch| {
                (0..hosts.len())
                    .filter(move |&host| hosts[host].patch == patch && can_lend(&hosts[host]))
            };
            let is_planned = |table: &Self, subject: &VmToPlace| {
                table.planned_destination(subject.source(), subject.vm) == Some(canary)
            };
            let has_leg = |&host: &usize| {
                let mut legs = hosts[host].turn.iter().flat_map(|turn| &turn.legs);
                legs.any(|leg| leg.destination == hosts[canary].name)
            };
            let others = sources(Patch::Due).filter(|host| !has_leg(host));
            let vms =
                (sources(Patch::Due).filter(has_leg).chain(others).chain(sources(Patch::Done)))
                    .flat_map(|host| self.waiting(host));
            let suits = |table: &Self, subject: VmToPlace<'a>| {
                table.capacity(canary).free_mib >= subject.vm.mib()
                    && !hosts[subject.source()].spec_of(subject.vm).is_paused()
                    && table.check_host(subject, canary, Strictness::Any).is_ok()
            };
            let vms = vms.map(|subject| VmToPlace { is_for_canary: true, ..subject });
            let mut vms =
                Vec::from_iter(vms.filter(|&subject| suits(self, subject)).take(SHORTLIST));
            let count = (vms.len() / VMS_PER_GUEST).clamp(1, MAX_GUESTS);
            vms.sort_by_key(|subject| {
                let is_due = hosts[subject.source()].patch == Patch::Due;
                (!is_due, !is_planned(self, subject), subject.vm.mib())
            });
            for subject in vms {
                if self.capacity(canary).reserved_in.len() < count && suits(self, subject) {
                    self.reserve_move(subject, canary);
                }
            }
        }
    }
}
