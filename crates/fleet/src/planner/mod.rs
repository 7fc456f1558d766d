//! Decides which VM goes where, and when. A pure function.
//!
//! A drain books a destination for every VM of its host at once, so that the first VMs cannot take
//! the room that the last ones need. Bookings are not stored: each plan is handed those of the one
//! before and keeps what still makes sense. So they cannot leak, and a new controller simply makes
//! its own. Once a move starts, the destination's own admission holds the room.

mod admit;
mod blockers;
mod pack;
mod probes;
mod rates;
mod rooms;
mod snapshot;
mod starts;
#[cfg(test)]
mod tests;
mod timing;

use std::collections::{BTreeMap, HashSet};

use decant_api::VmSpec;
use decant_api::controller::{Blocker, DrainPlan, ProposedMove};

pub use rates::{PathRates, Reading, rates_differ};
use rooms::{Booked, Fit, Misfit, Rooms, Standard, Traveller};
pub use snapshot::{
    Host, Limits, Motion, Patch, Service, Setback, Snapshot, Transfer, Verdict, Vm,
};

/// Moves that leave one host at once at full speed. Its agent gives the link to the oldest, and the
/// others fill that one's gaps.
const MOVES_OUT: usize = 4;

/// Room set aside for a move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Booking {
    /// The VM.
    pub vm: String,
    /// Where it is.
    pub source: String,
    /// Where it will go.
    pub destination: String,
    /// The draining host that the move serves: the source, unless the VM is making room for
    /// another.
    pub purpose: String,
}

/// What to do now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// Moves to start, in this order.
    pub starts: Vec<Booking>,
    /// VMs whose moves should be cancelled, so that a later plan can send them down a faster path.
    pub redirects: Vec<String>,
    /// Moves that must wait their turn. Hand these to the next plan.
    pub bookings: Vec<Booking>,
    /// Draining hosts where nothing moves and nothing can.
    pub blocked: BTreeMap<String, Vec<Blocker>>,
    /// Hosts that the rollout takes out now. They must be draining in the next snapshot.
    pub admitted: Vec<String>,
    /// Hosts that it cannot take out.
    pub held_back: BTreeMap<String, Vec<Blocker>>,
}

/// Plans every drain, and then takes as many more hosts out as a rollout may.
pub fn plan(snapshot: &Snapshot, earlier: &[Booking]) -> Plan {
    let mut rooms = Rooms::new(snapshot);
    let draining = rooms.book_drains(earlier);
    let (redirects, on_hold) = rooms.redirects(&draining);
    let blocked = rooms.blocked(&draining);
    let admitted = rooms.admit(snapshot.limits);
    let held_back = rooms.held_back(&admitted);
    let (starts, bookings) = rooms.schedule(&on_hold);
    let admitted = admitted.into_iter().map(|host| snapshot.hosts[host].name.into()).collect();
    Plan { starts, redirects, bookings, blocked, admitted, held_back }
}

/// What [`plan`] would book for `host`, were its drain asked for now. Asking forgives its VMs'
/// failures.
pub fn preview(mut snapshot: Snapshot, earlier: &[Booking], host: &str) -> DrainPlan {
    let host = snapshot.find(host).expect("the host is known");
    snapshot.hosts[host].service = Service::Draining;
    snapshot.hosts[host].vms.iter_mut().for_each(|vm| vm.setbacks = &[]);
    let mut rooms = Rooms::new(&snapshot);
    rooms.book_drains(earlier);

    let booked: Vec<_> = rooms.bookings().iter().filter(|it| it.purpose == host).collect();
    let stuck = |vm: &Vm| match vm.motion {
        Motion::Still => booked.iter().all(|it| it.vm.spec.name != vm.spec.name),
        motion => motion.is_stuck(),
    };
    let named = |booked: &&Booked| ProposedMove {
        vm: booked.vm.spec.name.clone(),
        memory_mib: booked.vm.spec.memory_mib,
        source: snapshot.hosts[booked.source].name.into(),
        destination: snapshot.hosts[booked.destination].name.into(),
    };
    DrainPlan { moves: booked.iter().map(named).collect(), blockers: rooms.blockers(host, stuck) }
}

/// Chooses a host for one VM, or checks the `wanted` one. `source` is where it runs, if it does.
///
/// This is for an operator's request, so earlier failures are no bar. The error says why no host
/// will do.
pub fn choose<'a>(
    snapshot: &Snapshot<'a>,
    spec: &VmSpec,
    source: Option<&str>,
    wanted: Option<&str>,
) -> Result<&'a str, String> {
    let rooms = Rooms::new(snapshot);
    let vm = Vm::new(spec, Motion::Still, None);
    let traveller = Traveller { vm: &vm, source: source.and_then(|name| snapshot.find(name)) };
    let roomiest = |standard| rooms.candidates(traveller, vm.mib(), Fit::Roomiest, standard).next();
    let host = match wanted {
        Some(name) => {
            let host = snapshot.find(name).ok_or_else(|| format!("there is no host `{name}`"))?;
            rooms.why_not(traveller, host).map_or(Ok(host), Err)?
        }
        None => roomiest(Standard::Proven)
            .or_else(|| roomiest(Standard::Any))
            .ok_or_else(|| rooms.why_homeless(traveller))?,
    };
    Ok(snapshot.hosts[host].name)
}

impl<'a> Rooms<'a> {
    /// Books what it can for every draining host, and gives those hosts.
    fn book_drains(&mut self, earlier: &[Booking]) -> Vec<usize> {
        let hosts = &self.snapshot.hosts;
        let draining: Vec<usize> =
            (0..hosts.len()).filter(|&host| hosts[host].service == Service::Draining).collect();
        self.keep(earlier);
        let (out, asked): (Vec<_>, Vec<_>) =
            draining.iter().partition(|&&host| hosts[host].patch == Patch::Out);
        self.empty(&asked);
        self.rebook(&out);
        draining
    }

    /// Renews bookings in their order, so that a VM which makes room comes before the one that
    /// needs it.
    fn keep(&mut self, earlier: &[Booking]) {
        for booking in earlier {
            if let Some(booked) = self.renewal(booking) {
                self.book(booked);
            }
        }
    }

    fn renewal(&self, booking: &Booking) -> Option<Booked<'a>> {
        let snapshot = self.snapshot;
        let source = snapshot.find(&booking.source)?;
        let destination = snapshot.find(&booking.destination)?;
        let purpose = snapshot.find(&booking.purpose)?;
        let vm = snapshot.hosts[source].vms.iter().find(|vm| vm.spec.name == booking.vm)?;
        let verdict =
            self.suits(Traveller { vm, source: Some(source) }, destination, Standard::Any);
        let suits = if snapshot.hosts[purpose].patch == Patch::Out {
            // A rollout has no room to spare, so it waits a blip out. If that lasts, its host is
            // put back.
            matches!(verdict, Ok(()) | Err(Misfit::Unreachable))
        } else {
            verdict.is_ok() && snapshot.hosts[source].reachable
        };
        let valid = suits
            && vm.motion == Motion::Still
            && snapshot.hosts[purpose].service == Service::Draining
            && self.room(destination).free_soon_mib() >= vm.mib();
        valid.then_some(Booked { vm, source, destination, purpose })
    }

    /// Books as many VMs of these hosts as can be, by the gentlest means that place them all.
    fn empty(&mut self, hosts: &[usize]) {
        if hosts.is_empty() || self.retime(hosts) {
            return;
        }
        let waiting = self.waiting_on(hosts);
        if self.search(&waiting) || self.repack(hosts) {
            return;
        }
        for traveller in waiting {
            self.squeeze(traveller);
        }
    }

    /// Places all their VMs afresh, by the latest rates. The earlier bookings stand if that fails.
    fn retime(&mut self, hosts: &[usize]) -> bool {
        let earlier = self.bookings().to_vec();
        self.unbook(|booked| hosts.contains(&booked.purpose));
        let others = self.bookings().len();
        for &host in hosts.iter().filter(|&&host| self.snapshot.hosts[host].reachable) {
            self.book_probes(host);
        }
        let probes = self.bookings()[others..].to_vec();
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
            } else if let Some(vm) = self.best_redirect(host) {
                vms.push(vm.into());
                on_hold.push(host);
            }
        }
        (vms, on_hold)
    }

    /// Books the VMs of a rollout's hosts, when a move has failed or this controller is new.
    ///
    /// Spreading would break the spare room into useless pieces. Nor is room made after a failed
    /// move: what that move had is likely to come free again.
    fn rebook(&mut self, hosts: &[usize]) {
        for traveller in self.waiting_on(hosts) {
            if traveller.vm.setbacks.is_empty() {
                self.squeeze(traveller);
            } else {
                self.fit(traveller);
            }
        }
    }

    /// Starts afresh, in case it is only the earlier bookings that are in the way.
    fn repack(&mut self, hosts: &[usize]) -> bool {
        let earlier = self.bookings().to_vec();
        self.roll_back(0);
        let packed = !earlier.is_empty() && self.search(&self.waiting_on(hosts));
        if !packed {
            earlier.into_iter().for_each(|booked| self.book(booked));
        }
        packed
    }

    fn waiting_on(&self, hosts: &[usize]) -> Vec<Traveller<'a>> {
        let reachable = hosts.iter().filter(|&&host| self.snapshot.hosts[host].reachable);
        let mut waiting: Vec<_> = reachable.flat_map(|&host| self.waiting(host)).collect();
        waiting.sort_by_key(|traveller| -traveller.vm.mib());
        waiting
    }

    fn blocked(&self, draining: &[usize]) -> BTreeMap<String, Vec<Blocker>> {
        let served: HashSet<usize> = self
            .bookings()
            .iter()
            .filter(|it| self.is_connected(it))
            .map(|it| it.purpose)
            .collect();
        let soon = |setback: &Setback| setback.passing && setback.until_ms > self.snapshot.now_ms;
        // A failed move leaves a copy on its destination for a moment, which hides the true obstacle.
        let is_being_cleared = |vm: &Vm| {
            let answering = self.snapshot.hosts.iter().filter(|host| host.reachable);
            let mut copies = answering.flat_map(|host| &host.vms);
            copies.any(|copy| copy.motion == Motion::Arriving && copy.spec.name == vm.spec.name)
        };
        let lively = |vm: &Vm| match vm.motion {
            Motion::Leaving | Motion::Arriving => true,
            Motion::Still => vm.setbacks.iter().any(soon) || is_being_cleared(vm),
            Motion::Held | Motion::Paused => false,
        };
        let stalled = |index: &&usize| {
            let host = &self.snapshot.hosts[**index];
            let hopeful =
                served.contains(index) || host.vms.is_empty() || host.vms.iter().any(lively);
            !(host.reachable && hopeful)
        };
        let explain =
            |&host: &usize| (self.snapshot.hosts[host].name.into(), self.blockers(host, |_| true));
        draining.iter().filter(stalled).map(explain).collect()
    }

    fn is_connected(&self, booked: &Booked) -> bool {
        [booked.source, booked.destination].iter().all(|&host| self.snapshot.hosts[host].reachable)
    }

    /// Splits the bookings into those that can start now and the rest.
    fn schedule(&self, on_hold: &[usize]) -> (Vec<Booking>, Vec<Booking>) {
        let hosts = &self.snapshot.hosts;
        let awaits_probes = self.awaits_probes();
        let starts = self.starts(|it| on_hold.contains(&it.purpose) || awaits_probes(it));
        let started: HashSet<_> = starts.iter().map(|it| &it.vm.spec.name).collect();
        let later = self.bookings().iter().filter(|it| !started.contains(&it.vm.spec.name));
        let named = |booked: &Booked| Booking {
            vm: booked.vm.spec.name.clone(),
            source: hosts[booked.source].name.into(),
            destination: hosts[booked.destination].name.into(),
            purpose: hosts[booked.purpose].name.into(),
        };
        (starts.iter().map(named).collect(), later.map(named).collect())
    }
}
