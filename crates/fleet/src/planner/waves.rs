//! Finds a rollout's [itinerary](super::itinerary), by playing the ordinary planner in *waves*.
//!
//! A wave lasts as long as a usual turn. It takes out all the hosts that it can, and most are back for the next.
//!
//! VMs come and go, and hosts fail or fall behind. So the itinerary is made again every few seconds. A
//! turn that is changed loses its seeds, so each wave takes hosts out in this order:
//!
//! 1. Those whose turns work as they are. The room of all later turns is then *promised*.
//! 2. Those that wait for no other host, and whose turns can be mended by placing a few VMs otherwise.
//! 3. Those that wait for none and cannot, or have no turn.
//! 4. Those that would lengthen the night, and be back sooner though their disks are copied again. So the hosts that
//!    are lined up behind a dead or a slow one take the room that others leave at the end of the night.

use std::borrow::Cow;
use std::collections::HashSet;

use rustc_hash::FxHashMap;

use super::capacity::{CapacityTable, VmToPlace};
use super::itinerary::{Itinerary, Mending, Waiting};
use super::starts::UNMEASURED_RATE;
use super::turn::Turn;
use super::{Key, Mobility, Occupancy, Patch, Reservation, Service, Snapshot, Trust, Vm};

/// A wave costs a pass over all hosts. Beyond this many waves times hosts, turns are planned only as
/// earlier ones pass.
const MAX_WORK: usize = 500_000;
/// How many waves a host must gain for its turn to be changed, while the rollout runs. Real turns differ
/// in length, so a smaller gain may soon turn into a loss.
const LEAST_GAIN: f64 = 1.0;
/// The same before the rollout, when every gain is of whole waves.
const LEAST_GAIN_AHEAD: f64 = 0.5;

/// What a rollout has measured of its turns so far.
#[derive(Clone, Debug)]
pub struct Pace {
    /// The usual time of a drain.
    pub drain_ms: u64,
    /// The usual time from a handover until the host is back.
    pub away_ms: u64,
    /// For how long each host has been away, by its name.
    pub gone_ms: FxHashMap<String, u64>,
    /// The bytes a second at which a new seed is copied. `None` is the link's rate.
    pub seed_rate: Option<u64>,
}

/// A VM's key, its source and its destination.
type Hop = (Key, usize, usize);

/// When each host is expected back, in waves from now.
struct Timeline {
    pace: Option<Pace>,
    /// 0 for a host that needs no turn or never returns. For one that is due, only an estimate.
    back: Vec<f64>,
    /// The most hosts that have been out in one wave.
    most_out: usize,
}

/// Plans the turns of the hosts that are due. It takes every move that is under way or reserved to
/// complete, and each host that is out to return, with the service that it has in `snapshot`.
pub fn plan_rollout(
    mut snapshot: Snapshot,
    earlier: &[Reservation],
    pace: Option<Pace>,
) -> Itinerary {
    snapshot.lower_capacities();
    let mut timeline = Timeline::new(&snapshot, pace);
    settle(&mut snapshot, earlier);
    let services = Vec::from_iter(snapshot.hosts.iter().map(|host| host.service));
    let mut itinerary = Itinerary::new();
    for wave in (0..MAX_WORK.div_ceil(snapshot.hosts.len().max(1))).map(|wave| wave as f64) {
        for (index, host) in snapshot.hosts.iter_mut().enumerate() {
            match host.patch {
                Patch::Out if timeline.back[index] < wave + 0.5 => {
                    (host.patch, host.service) = (Patch::Done, services[index]);
                }
                Patch::Out => host.service = Service::Cordoned,
                _ => {}
            }
        }
        let has = |patch| snapshot.hosts.iter().any(|host| host.patch == patch);
        if !has(Patch::Due) {
            break;
        }
        let mut table = CapacityTable::new(&snapshot);
        let admitted = table.admit_wave(wave, &mut timeline);
        if admitted.is_empty() && !has(Patch::Out) {
            break;
        }
        let mut legs = table.legs_by_purpose();
        for &host in &admitted {
            let turn =
                Turn { rank: itinerary.len() as u32, legs: legs.remove(&host).unwrap_or_default() };
            let start = timeline.start_of(&table, &turn).max(wave - 0.5);
            timeline.back[host] = start + timeline.length_of(&table, host, Some(&turn), start);
            itinerary.insert(snapshot.hosts[host].name.into(), turn);
        }
        let hops = table.reservations().iter().map(|it| (it.vm.key, it.source, it.destination));
        let hops = Vec::from_iter(hops);
        make_hops(&mut snapshot, &hops);
        admitted.iter().for_each(|&host| snapshot.hosts[host].patch = Patch::Out);
    }
    itinerary
}

impl Timeline {
    fn new(snapshot: &Snapshot, pace: Option<Pace>) -> Self {
        let is_out = |&host: &usize| snapshot.hosts[host].patch == Patch::Out;
        let mut back =
            Vec::from_iter((0..snapshot.hosts.len()).map(|host| f64::from(is_out(&host))));
        if let Some(pace) = &pace {
            let mut table = CapacityTable::new(snapshot);
            let out = Vec::from_iter((0..back.len()).filter(is_out));
            table.keep_legs(&out);
            let mut bytes = vec![0; back.len()];
            table.moves(None).for_each(|(route, left)| bytes[route.source] += left);
            for host in out {
                let gone_ms = pace.gone_ms.get(snapshot.hosts[host].name).copied().unwrap_or(0);
                let away_ms = pace.away_ms.saturating_sub(gone_ms) as f64;
                back[host] =
                    (1e3 * bytes[host] as f64 / table.link_rate(host) + away_ms) / pace.wave_ms();
            }
        }
        Self { pace, back, most_out: 0 }
    }

    /// When the last of the hosts that a turn waits for is back.
    fn start_of(&self, table: &CapacityTable, turn: &Turn) -> f64 {
        let awaited = turn.legs.chunk_by(|one, next| one.destination == next.destination);
        let awaited = awaited.map(|legs| &legs[0]).filter(|leg| !leg.is_interim);
        let hosts = awaited.filter_map(|leg| table.find(Key::of(&leg.destination)));
        hosts.map(|host| self.back[host]).fold(0.0, f64::max)
    }

    /// Whether the hosts that are to take most of a turn's memory are back by this wave.
    fn is_mostly_back(&self, table: &CapacityTable, turn: &Turn, wave: f64) -> bool {
        let is_back = |host| self.back[host] < wave + 0.5;
        let mut hosts = turn.destinations().filter_map(|name| table.find(Key::of(name)));
        let legs = turn.legs.iter().filter_map(|leg| table.locate(leg));
        let vote =
            |(subject, host): (VmToPlace, _)| subject.vm.mib() * if is_back(host) { 1 } else { -1 };
        hosts.any(is_back) && legs.map(vote).sum::<i64>() > 0
    }

    /// How long a host is out, if its seeds can be copied until `start`. With no turn it has none yet.
    fn length_of(
        &self,
        table: &CapacityTable,
        host: usize,
        turn: Option<&Turn>,
        start: f64,
    ) -> f64 {
        let Some(pace) = &self.pace else { return 1.0 };
        let unseeded_bytes: u64 = match turn {
            Some(turn) => (turn.legs.iter().filter_map(|leg| table.locate(leg)))
                .map(|(subject, to)| table.unseeded_bytes(subject.vm, subject.source(), to))
                .sum(),
            None => table.snapshot.hosts[host].vms().iter().map(Vm::disk_bytes).sum(),
        };
        let link_rate = table.link_rate(host);
        let seed_rate = pace.seed_rate.map_or(link_rate, |rate| link_rate.min(rate as f64));
        let bytes = unseeded_bytes as f64 - seed_rate * start * pace.wave_ms() / 1e3;
        1.0 + 1e3 * bytes.max(0.0) / link_rate / pace.wave_ms()
    }
}

impl Pace {
    fn wave_ms(&self) -> f64 {
        (self.drain_ms + self.away_ms).max(1000) as f64
    }
}

impl CapacityTable<'_> {
    /// Takes out one wave's hosts.
    fn admit_wave(&mut self, wave: f64, timeline: &mut Timeline) -> Vec<usize> {
        let (hosts, mut admission) =
            (&self.snapshot.hosts, self.begin_admission(self.snapshot.limits));
        self.admit_by_itinerary(&mut admission);
        if admission.is_full() {
            return admission.admitted;
        }
        for host in (0..hosts.len()).filter(|&host| hosts[host].patch == Patch::Due) {
            timeline.back[host] = f64::INFINITY;
        }
        let least_gain = if timeline.pace.is_some() { LEAST_GAIN } else { LEAST_GAIN_AHEAD };
        let (mut broken, mut later, mut late) = (Vec::new(), HashSet::new(), HashSet::new());
        let (turns, mut waiting) = (self.turns_in_order(), Waiting::default());
        timeline.most_out = timeline.most_out.max(admission.out);
        let soonest_end = wave + (turns.len() as f64 / timeline.most_out.max(1) as f64).ceil();
        for (host, turn) in turns {
            let start = timeline.start_of(self, turn).max(wave - 0.5).max(0.0);
            timeline.back[host] = start + timeline.length_of(self, host, Some(turn), start);
            if admission.admitted.contains(&host) {
                continue;
            }
            let name = hosts[host].name;
            let is_mendable =
                start >= wave + 0.5 + least_gain && timeline.is_mostly_back(self, turn, wave);
            let is_held = admission.is_held_by_others(self, host)
                || waiting.holds_up(name, turn) && admission.out > 0;
            waiting.add(name, turn);
            if start < wave + 0.5 && !is_held || is_mendable {
                broken.push((host, turn));
                continue;
            }
            if start.is_infinite() {
                continue;
            }
            self.promise(turn);
            later.insert(host);
            let otherwise = || wave + timeline.length_of(self, host, None, wave);
            let is_late = |end: f64| timeline.back[host] >= end + least_gain;
            if is_late(soonest_end) && is_late(otherwise()) {
                late.insert(host);
            }
        }
        // Once the rollout runs, an evicted VM would have no seed, and would cost more time than it gains.
        let mending = if timeline.pace.is_some() { Mending::InGaps } else { Mending::ByEvictions };
        for (host, turn) in broken {
            if admission.may_take(self, host) && self.follow(host, turn, mending) {
                admission.take(self, host);
            }
        }
        // A turn that gathers gaps ties many hosts together, so one that is late would hold up half the
        // fleet. The first wave's turns wait for no other.
        admission.is_frugal = wave > 0.0 || hosts.iter().any(|host| host.turn.is_some());
        self.admit_freely(&mut admission, |host| !later.contains(&host));
        self.admit_freely(&mut admission, |host| late.contains(&host));
        if admission.out == 0 {
            self.admit_freely(&mut admission, |_| true);
        }
        admission.admitted
    }

    fn link_rate(&self, host: usize) -> f64 {
        self.snapshot.rates.best(self.snapshot.hosts[host].key).unwrap_or(UNMEASURED_RATE)
    }
}

/// Completes the moves that are under way or reserved, and then the other legs of the hosts that are out.
fn settle(snapshot: &mut Snapshot, earlier: &[Reservation]) {
    let table = CapacityTable::new(snapshot);
    let started = table.transfers().map(|(it, _)| (it.vm.key, it.source, it.destination));
    let reserved = (earlier.iter())
        .filter_map(|it| Some((it.vm, table.find(it.source)?, table.find(it.destination)?)));
    let out = snapshot.hosts.iter().filter(|host| host.patch == Patch::Out);
    let legs = out.filter_map(|host| host.turn).flat_map(|turn| &turn.legs);
    let awaited = legs.filter_map(|leg| table.locate(leg));
    let awaited =
        awaited.map(|(subject, destination)| (subject.vm.key, subject.source(), destination));
    let hops = Vec::from_iter(started.chain(reserved).chain(awaited));
    make_hops(snapshot, &hops);
    snapshot.transfers.clear();
    for host in &mut snapshot.hosts {
        if host.occupancy.is_in_motion() {
            let mut vms = host.vms().to_vec();
            vms.retain(|vm| vm.mobility != Mobility::Leaving);
            let arriving = vms.iter_mut().filter(|vm| vm.mobility == Mobility::Arriving);
            arriving.for_each(|vm| vm.mobility = Mobility::Movable);
            host.occupancy = Cow::Owned(Occupancy::new(vms));
        }
        host.trust = if host.trust == Trust::FellBack { Trust::FellBack } else { Trust::Full };
        host.awaits_install = false;
    }
}

/// Moves VMs in a snapshot. Their disks take space on their destinations, and are set aside on their sources.
fn make_hops(snapshot: &mut Snapshot, hops: &[Hop]) {
    let mut changed: FxHashMap<usize, Vec<Vm>> = FxHashMap::default();
    for &(key, source, destination) in hops {
        for host in [source, destination] {
            let occupancy = &mut snapshot.hosts[host].occupancy;
            changed.entry(host).or_insert_with(|| std::mem::take(occupancy.to_mut()).into_vms());
        }
        let vms = changed.get_mut(&source).expect("it was just entered");
        let Some(vm) = vms.extract_if(.., |vm| vm.key == key).next() else { continue };
        snapshot.hosts[destination].take_space_for(&vm);
        let vms = changed.get_mut(&destination).expect("it was just entered");
        vms.retain(|copy| copy.key != key);
        vms.push(vm.with_mobility(Mobility::Movable));
    }
    for (host, vms) in changed {
        snapshot.hosts[host].occupancy = Cow::Owned(Occupancy::new(vms));
    }
}
