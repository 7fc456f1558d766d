//! A drain's dry run.

use std::borrow::Cow;
use std::collections::BTreeMap;

use decant_api::controller::DrainPlan;

use super::capacity::{Assignment, CapacityTable};
use super::{Mobility, Occupancy, Reservation, Service, Snapshot, Vm};

/// What [`plan`](super::plan) would reserve for `host`, were its drain asked for now. A request for a
/// drain resets its VMs' backoff, so that is ignored here.
pub fn preview(mut snapshot: Snapshot, earlier: &[Reservation], host: &str) -> DrainPlan {
    let host = snapshot.find(host).expect("the host is known");
    snapshot.hosts[host].service = Service::Draining;
    let mut failed_moves = snapshot.failed_moves.clone();
    snapshot.hosts[host].vms().iter().for_each(|vm| _ = failed_moves.remove(&vm.name));
    plan_in_rounds(&Snapshot { failed_moves: &failed_moves, ..snapshot }, earlier, host)
}

/// A drain plans again as its moves end, since each frees memory, and frees its source for the VM's
/// anti-affinity group. So does this, for as long as a VM is left and another has gone.
fn plan_in_rounds(snapshot: &Snapshot, earlier: &[Reservation], host: usize) -> DrainPlan {
    let mut table = CapacityTable::new(snapshot);
    table.reserve_drains(earlier);
    let own = Vec::from_iter(table.reservations().iter().filter(|it| it.purpose == host));
    let mut moves = Vec::from_iter(own.iter().map(|it| table.propose(it)));
    let disk_bytes =
        own.iter().map(|it| table.unseeded_bytes(it.vm, it.source, it.destination)).sum();
    let is_left = |vm: &Vm| vm.mobility == Mobility::Movable && !table.is_reserved(vm);
    if snapshot.hosts[host].vms().iter().any(is_left) && own.iter().any(|it| it.source == host) {
        let changed = after(snapshot, &own);
        let mut later = snapshot.clone();
        for (&index, (vms, copies)) in &changed {
            later.hosts[index].occupancy = Cow::Owned(Occupancy::new(vms.clone()));
            later.hosts[index].copies = copies;
        }
        let rest = plan_in_rounds(&later, earlier, host);
        moves.extend(rest.moves);
        return DrainPlan { moves, disk_bytes: disk_bytes + rest.disk_bytes, ..rest };
    }
    let definitions = snapshot.hosts[host].report.definitions.iter();
    DrainPlan {
        moves,
        blockers: table.blockers(host, |vm| is_left(vm) || vm.mobility.is_stuck()),
        refusals: Vec::new(),
        disk_bytes,
        shut_off: definitions.flat_map(|it| it.shut_off.clone()).collect(),
    }
}

/// The VMs and the copies of each host of these moves, once they have completed.
fn after(
    snapshot: &Snapshot,
    moves: &[&Assignment],
) -> BTreeMap<usize, (Vec<Vm>, Vec<decant_api::Vm>)> {
    let present = |index: usize| {
        let host = &snapshot.hosts[index];
        (index, (host.vms().to_vec(), host.copies.to_vec()))
    };
    let hosts = moves.iter().flat_map(|it| [it.source, it.destination]);
    let mut hosts = BTreeMap::from_iter(hosts.map(present));
    for &&Assignment { vm, source, destination, .. } in moves {
        let (vms, copies) = hosts.get_mut(&source).expect("it is a move's");
        vms.retain(|it| it.key != vm.key);
        let copy = copies.extract_if(.., |it| it.spec.name == vm.name).next();
        let (vms, copies) = hosts.get_mut(&destination).expect("it is a move's");
        vms.push(vm.clone());
        copies.extend(copy);
    }
    hosts
}
