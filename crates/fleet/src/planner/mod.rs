//! Decides which VM goes where, and when. A pure function.
//!
//! A drain reserves a destination for every VM of its host at once, so that the first VMs cannot
//! take the capacity that the last ones need. Reservations are not stored: each plan is handed
//! those of the one before and keeps what still makes sense. So they cannot leak, and a new
//! controller simply makes its own. Once a move starts, the destination's own admission control
//! holds the memory.

mod admit;
mod blockers;
mod canaries;
mod capacity;
mod ceilings;
mod disks;
mod generations;
mod headroom;
mod itinerary;
mod lost_destination;
mod occupancy;
mod pack;
mod preview;
mod probes;
mod rates;
mod rebalance;
mod snapshot;
mod starts;
mod suitability;
#[cfg(test)]
mod tests;
mod timing;
mod turn;
mod uplinks;
mod waves;

use std::collections::BTreeMap;
use std::ptr::from_ref;

use decant_api::controller::{Blocker, Consolidation, ProposedMove};
use rustc_hash::FxHashSet;

pub use blockers::why_pinned;
use capacity::{Assignment, CapacityTable, Fit, VmToPlace};
pub use itinerary::{Itinerary, plan_drains};
pub use occupancy::{Key, Mobility, Occupancy, Vm};
pub use preview::preview;
pub use rates::{PathRates, Reading, rates_differ};
pub use rebalance::{Goal, MoveQueue, Origins, rebalance};
pub use snapshot::{
    Compatibility, Engines, FailedMoves, Host, Limits, NovaHost, Patch, Refusals, Service,
    Snapshot, Transfer, Trust, fall_back,
};
use suitability::{Strictness, Unsuitable};
pub use turn::{Leg, Turn};
pub use waves::{Pace, plan_rollout};

/// How many moves leave one host at once on full-speed paths. The agent gives its link to the
/// oldest, and the others fill that one's gaps.
pub(crate) const MOVES_OUT: usize = 4;

/// Memory set aside on a destination, for a move that has not started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reservation {
    vm: Key,
    source: Key,
    destination: Key,
    /// The draining host that the move serves: the source, unless the VM is making room for
    /// another.
    purpose: Key,
}

/// A move to start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Start {
    /// The VM.
    pub vm: String,
    /// The host that the VM is on.
    pub source: String,
    /// The host that the VM will go to.
    pub destination: String,
    /// What to hand to the next plan, if the move has to wait after all.
    pub reservation: Reservation,
}

/// What to do now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// Moves to start, in this order.
    pub starts: Vec<Start>,
    /// VMs whose moves should be cancelled, so that a later plan can send them down a better path.
    pub redirects: Vec<String>,
    /// Moves that must wait their turn. Hand these to the next plan.
    pub reservations: Vec<Reservation>,
    /// Draining hosts where nothing moves and nothing can.
    pub blocked: BTreeMap<String, Vec<Blocker>>,
    /// Hosts that the rollout takes out now. They must be draining in the next snapshot.
    pub admitted: Vec<String>,
    /// Hosts that the rollout cannot take out, and why.
    pub held_back: BTreeMap<String, Vec<Blocker>>,
}

/// Plans every drain, and then takes as many more hosts out as a rollout may.
pub fn plan(snapshot: &Snapshot, earlier: &[Reservation]) -> Plan {
    let lowered = snapshot.limits.max_fill_percent.map(|_| {
        let mut snapshot = snapshot.clone();
        snapshot.lower_capacities();
        snapshot
    });
    let snapshot = lowered.as_ref().unwrap_or(snapshot);
    let mut table = CapacityTable::new(snapshot);
    let draining = table.reserve_drains(earlier);
    let (redirects, on_hold) = table.redirects(&draining);
    let blocked = table.blocked(&draining);
    if snapshot.limits.loads_canaries {
        table.load_canaries();
    }
    let admitted = table.admit(snapshot.limits);
    let held_back = table.held_back(&admitted);
    let (starts, reservations) = table.schedule(&on_hold);
    let admitted = admitted.into_iter().map(|host| snapshot.hosts[host].name.into()).collect();
    Plan { starts, redirects, reservations, blocked, admitted, held_back }
}

/// Chooses up to `max_hosts` hosts to empty into the gaps on the others, as a rollout of them all
/// would. Hosts that are being emptied so already count, and are listed again. Also returns the
/// reservations for the next plan.
pub fn consolidate(
    mut snapshot: Snapshot,
    earlier: &[Reservation],
    max_hosts: usize,
) -> (Consolidation, Vec<Reservation>) {
    for host in snapshot.hosts.iter_mut().filter(|host| host.service == Service::Open) {
        match host.vms() {
            [] => host.service = Service::Cordoned,
            _ => host.patch = Patch::Due,
        }
    }
    let mut table = CapacityTable::new(&snapshot);
    let mut emptied = table.reserve_drains(earlier);
    emptied.retain(|&host| snapshot.hosts[host].patch == Patch::Out);
    let limits = Limits {
        max_unavailable: max_hosts,
        wanted_out: Some(max_hosts),
        max_unavailable_per_rack: usize::MAX,
        ..Limits::default()
    };
    emptied.extend(table.admit(limits));
    emptied.sort_unstable();
    let moves = table.reservations().iter().filter(|it| emptied.binary_search(&it.purpose).is_ok());
    let plan = Consolidation {
        id: None,
        hosts: emptied.iter().map(|&host| snapshot.hosts[host].name.into()).collect(),
        moves: moves.clone().count(),
        moved_mib: moves.map(|it| it.vm.mib() as u64).sum(),
    };
    (plan, table.reservations().iter().map(|it| table.reservation(it)).collect())
}

/// Chooses a host for one VM, or checks the `wanted` one. `source` is where it runs, if it does.
///
/// This is for an operator's request, so the backoff from earlier failures does not apply, and a
/// `wanted` host may be in another pool. It takes no room that the `earlier` plan has reserved for a
/// rollout's other VMs. The error says why no host will do.
pub fn choose<'a>(
    snapshot: &Snapshot<'a>,
    earlier: &[Reservation],
    vm: &Vm,
    source: Option<&str>,
    wanted: Option<&str>,
) -> Result<&'a str, String> {
    let mut table = CapacityTable::new(snapshot);
    let is_out = |key| table.find(key).is_some_and(|it| snapshot.hosts[it].patch == Patch::Out);
    let source = source.map(Key::of);
    let is_booked =
        |it: &&Reservation| is_out(it.purpose) && (Some(it.source), it.vm) != (source, vm.key);
    table.keep(Vec::from_iter(earlier.iter().filter(is_booked)));
    let source = source.and_then(|key| table.find(key));
    let subject = VmToPlace {
        vm,
        source,
        is_requested: true,
        is_destination_named: wanted.is_some(),
        is_for_canary: false,
    };
    // In a rollout a new VM fills a gap, so that the spare memory stays in one piece.
    let fills_gap = source.is_none() && snapshot.hosts.iter().any(|it| it.patch != Patch::Done);
    let best = |strictness| match fills_gap {
        true => (table.candidates_by_class(subject, vm.mib(), Fit::Tightest, strictness))
            .filter_map(|mut hosts| hosts.next())
            .min_by_key(|&host| table.capacity(host).free_mib),
        false => table.candidates(subject, vm.mib(), Fit::Roomiest, strictness).next(),
    };
    let host = match wanted {
        Some(name) => {
            let host = snapshot.find(name).ok_or_else(|| format!("there is no host `{name}`"))?;
            table.why_not(subject, host).map_or(Ok(host), Err)?
        }
        None => (table.best_seed(subject))
            .or_else(|| best(Strictness::KnownGood))
            .or_else(|| best(Strictness::Any))
            .ok_or_else(|| table.why_no_host(subject))?,
    };
    Ok(snapshot.hosts[host].name)
}

impl<'a> CapacityTable<'a> {
    /// Reserves destinations for as many VMs of draining hosts as possible, and returns those
    /// hosts.
    fn reserve_drains(&mut self, earlier: &[Reservation]) -> Vec<usize> {
        let hosts = &self.snapshot.hosts;
        let draining: Vec<usize> =
            (0..hosts.len()).filter(|&host| hosts[host].service == Service::Draining).collect();
        self.keep(earlier);
        self.keep_legs(&draining);
        let (out, asked): (Vec<_>, Vec<_>) =
            draining.iter().partition(|&&host| hosts[host].patch == Patch::Out);
        self.reserve_all(&asked);
        self.reserve_again(&out);
        draining
    }

    /// Renews the last plan's reservations in their order, so that a VM which makes room comes
    /// before the one that needs it.
    fn keep<'r>(&mut self, earlier: impl IntoIterator<Item = &'r Reservation>) {
        for reservation in earlier {
            if let Some(assignment) = self.renewal(reservation) {
                self.reserve(assignment);
            }
        }
    }

    fn renewal(&self, reservation: &Reservation) -> Option<Assignment<'a>> {
        let snapshot = self.snapshot;
        let source = self.find(reservation.source)?;
        let destination = self.find(reservation.destination)?;
        let purpose = self.find(reservation.purpose)?;
        let vm = snapshot.hosts[source].occupancy.find(reservation.vm)?;
        let suitability = self.check_host(VmToPlace::on(source, vm), destination, Strictness::Any);
        let suits = if snapshot.hosts[purpose].patch == Patch::Out {
            // A rollout has no capacity to spare, so it keeps a reservation through a short outage.
            // After a long one, the draining host is put back in service.
            matches!(suitability, Ok(()) | Err(Unsuitable::Unreachable))
        } else {
            suitability.is_ok() && snapshot.hosts[source].reachable
        };
        let valid = suits
            && vm.mobility == Mobility::Movable
            && !self.is_reserved(vm)
            && snapshot.hosts[purpose].service == Service::Draining
            && self.capacity(destination).free_soon_mib() >= vm.mib();
        valid.then_some(Assignment { vm, source, destination, purpose })
    }

    /// Reserves destinations for these hosts' VMs. It tries in turn: placing by time, tight
    /// packing, repacking, and evicting other VMs.
    fn reserve_all(&mut self, hosts: &[usize]) {
        if hosts.is_empty() || self.replace_by_rates(hosts) {
            return;
        }
        let waiting = self.waiting_on(hosts);
        if self.search(&waiting) || self.repack(hosts) {
            return;
        }
        for subject in waiting {
            self.place_or_evict(subject);
        }
    }

    /// Places these hosts' VMs afresh, by the latest path rates, but for those that follow an itinerary.
    /// The earlier reservations stand if that fails.
    fn replace_by_rates(&mut self, hosts: &[usize]) -> bool {
        let earlier = self.reservations().to_vec();
        let is_kept = |it: &&Assignment| {
            !hosts.contains(&it.purpose)
                || self.planned_destination(it.purpose, it.vm) == Some(it.destination)
        };
        self.restore(earlier.iter().filter(is_kept).copied().collect());
        let others = self.reservations().len();
        for &host in hosts.iter().filter(|&&host| self.snapshot.hosts[host].reachable) {
            self.reserve_probes(host);
        }
        let probes = self.reservations()[others..].to_vec();
        if self.place_by_time(&self.waiting_on(hosts)) {
            self.probes = probes;
            return true;
        }
        self.roll_back(others);
        let placed = !probes.is_empty() && self.place_by_time(&self.waiting_on(hosts));
        if !placed {
            self.restore(earlier);
        }
        placed
    }

    /// The moves to cancel now, and the hosts that must start nothing until that has been done.
    fn redirects(&mut self, draining: &[usize]) -> (Vec<String>, Vec<usize>) {
        let (hosts, mut vms, mut on_hold) = (&self.snapshot.hosts, Vec::new(), Vec::new());
        for &host in draining.iter().filter(|&&it| hosts[it].patch != Patch::Out) {
            if self.is_redirecting(host) {
                on_hold.push(host);
                continue;
            }
            let mut chosen = self.stranded(host);
            if chosen.is_empty() {
                chosen.extend(self.best_redirect(host));
            }
            on_hold.extend((!chosen.is_empty()).then_some(host));
            vms.extend(chosen.into_iter().map(String::from));
        }
        (vms, on_hold)
    }

    /// Reserves destinations for the VMs of a rollout's hosts, when a move has failed or this
    /// controller is new.
    ///
    /// They are packed tightly, since spreading would fragment the spare capacity. No VM is evicted
    /// for one whose move has failed: the memory that it had reserved is likely to come free again.
    fn reserve_again(&mut self, hosts: &[usize]) {
        let mut waiting = self.waiting_on(hosts);
        if waiting.is_empty() {
            return;
        }
        // The patched hosts that a source is sending to were most likely meant for its other VMs too.
        let mut partners: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
        for (Assignment { source, destination, .. }, _) in self.transfers() {
            if self.snapshot.hosts[destination].patch == Patch::Done {
                partners.entry(source).or_default().push(destination);
            }
        }
        waiting.retain(|&subject| {
            let mut partners = partners.get(&subject.source()).into_iter().flatten();
            !partners.any(|&partner| self.reserve_if_it_fits(subject, partner))
        });
        let place = |table: &mut Self, subject: VmToPlace<'a>| match table
            .snapshot
            .failed_moves(subject.vm)
        {
            [] => table.place_or_evict(subject),
            _ => table.fit(subject),
        };
        let reaches = self.reaches();
        waiting.retain(|&subject| {
            let reach = reaches.get(&self.capacity(subject.source()).class);
            let withheld = reach.map_or(&[][..], |it| &it.withheld);
            !self.withholding(withheld, |table| place(table, subject)) && !withheld.is_empty()
        });
        waiting.into_iter().for_each(|subject| _ = place(self, subject));
    }

    /// Packs from scratch, in case only the earlier reservations are in the way.
    fn repack(&mut self, hosts: &[usize]) -> bool {
        let earlier = self.reservations().to_vec();
        self.roll_back(0);
        let packed = !earlier.is_empty() && self.search(&self.waiting_on(hosts));
        if !packed {
            earlier.into_iter().for_each(|assignment| self.reserve(assignment));
        }
        packed
    }

    fn waiting_on(&self, hosts: &[usize]) -> Vec<VmToPlace<'a>> {
        let has_waiting = |&&index: &&usize| {
            let host = &self.snapshot.hosts[index];
            host.reachable && host.vms().len() > self.capacity(index).vacating
        };
        let mut waiting: Vec<_> =
            hosts.iter().filter(has_waiting).flat_map(|&host| self.waiting(host)).collect();
        waiting.retain(|&subject| !self.awaits_leg(subject));
        waiting.sort_by_key(|subject| -subject.vm.mib());
        waiting
    }

    /// A reserved move, as a dry run shows it.
    fn propose(&self, assignment: &Assignment) -> ProposedMove {
        let [source, destination] =
            [assignment.source, assignment.destination].map(|it| &self.snapshot.hosts[it]);
        let spec = source.spec_of(assignment.vm);
        let vm = destination.engines().as_sent(spec, destination.name);
        let vm = match self.snapshot.refusal(assignment.vm, destination.name) {
            Some(refusal) => fall_back(&vm, destination.name, &refusal.reason),
            None => vm,
        };
        ProposedMove::new(&vm, source.name, destination.name)
    }

    fn is_connected(&self, assignment: &Assignment) -> bool {
        [assignment.source, assignment.destination]
            .iter()
            .all(|&host| self.snapshot.hosts[host].reachable)
    }

    /// Splits the reservations into those that can start now and the rest.
    fn schedule(&self, on_hold: &[usize]) -> (Vec<Start>, Vec<Reservation>) {
        let starts = self.starts(|it| on_hold.contains(&it.purpose));
        let started: FxHashSet<_> = starts.iter().map(|it| from_ref(it.vm)).collect();
        let later = self.reservations().iter().filter(|it| !started.contains(&from_ref(it.vm)));
        (
            starts.iter().map(|it| self.start(it)).collect(),
            later.map(|it| self.reservation(it)).collect(),
        )
    }

    fn start(&self, assignment: &Assignment) -> Start {
        Start {
            vm: assignment.vm.name.clone(),
            source: self.snapshot.hosts[assignment.source].name.into(),
            destination: self.snapshot.hosts[assignment.destination].name.into(),
            reservation: self.reservation(assignment),
        }
    }

    fn reservation(&self, assignment: &Assignment) -> Reservation {
        let hosts = [assignment.source, assignment.destination, assignment.purpose];
        let [source, destination, purpose] = hosts.map(|it| self.snapshot.hosts[it].key);
        Reservation { vm: assignment.vm.key, source, destination, purpose }
    }
}
