//! Orders the seeds that the itinerary calls for, drops the others, and tells how far they have come.
//!
//! Each VM with local disks has a seed for its next leg. One that moves twice gets the second once it has
//! moved. A host copies one seed out and one in at a time, earlier turns first, so the bandwidth holds
//! on both ends.
//!
//! A seed that is missing in mid-rollout is urgent. So for each host that is out, one seed is *hurried*:
//! it has no limit, like that host's moves.

use decant_api::preparation::{PlannedSeed, Preparation, PreparationState, SeedCounts, SeedStage};
use decant_api::seeds::{HostSeeds, OutgoingSeed, SeedOrder, SeedOrigin, SeedState};
use decant_api::{Failure, FailureKind, MigrationId};
use rand::RngExt;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{End, MINUTE_MS, PreparationIntent};
use crate::planner::{Key, Leg, Mobility};
use crate::state::{Error, Fleet, HostRecord, Order};

/// The seeds are gone through this often, and less often in a big fleet.
const INTERVAL_MS: u64 = 100;
const HOSTS_PER_MS: usize = 2;
/// A call that has had no effect is repeated after this long, and twice as long each further time.
const RETRY_MS: u64 = 2000;
const MAX_RETRY_MS: u64 = 10 * MINUTE_MS;
const MAX_CALLS: usize = 256;
/// A seed that the itinerary no longer calls for is kept this long, since it may again.
const LINGER_MS: u64 = MINUTE_MS;
/// Agents remove seeds by themselves this long after the preparation would have.
const EXPIRY_SLACK_S: u64 = 600;

/// An order's ID has the ID of its terms, then this bit if it is hurried, and then random ones.
const HURRIED: u64 = 1 << 31;

/// A VM, a host, and for an order also the destination.
type Subject = (Key, Key, Option<Key>);

/// This leader's calls to agents that have yet to have their effect.
#[derive(Debug, Default)]
pub(super) struct Calls {
    by_subject: FxHashMap<Subject, Call>,
    next_ms: u64,
}

#[derive(Debug, Default)]
struct Call {
    is_under_way: bool,
    count: u32,
    not_before_ms: u64,
    refusal: Option<Failure>,
}

impl Calls {
    pub fn hurry(&mut self) {
        self.next_ms = 0;
    }

    pub fn forget_failures(&mut self) {
        self.by_subject.retain(|_, call| call.is_under_way);
    }
}

/// The seed for a VM's next leg.
struct Wanted<'a> {
    leg: &'a Leg,
    subject: Subject,
    stage: SeedStage,
    why: Option<&'a str>,
    total_bytes: u64,
    stale_bytes: u64,
    /// Both hosts have one order for it, on the present terms.
    is_ordered: bool,
    /// That order has no limit.
    is_hurried: bool,
    /// Both hosts could take an order now.
    may_order: bool,
}

impl Wanted<'_> {
    fn is_mostly_copied(&self) -> bool {
        self.stale_bytes < self.total_bytes / 4
    }
}

impl HostRecord {
    fn seeds(&self) -> Option<&HostSeeds> {
        self.report.as_ref()?.seeds.as_ref()
    }

    fn mobility_of(&self, vm: &str) -> Option<Mobility> {
        Some(self.occupancy.find(Key::of(vm))?.mobility)
    }
}

fn is_moving(mobility: Mobility) -> bool {
    matches!(mobility, Mobility::Leaving | Mobility::Arriving)
}

fn subject(vm: &str, host: &str, destination: Option<&str>) -> Subject {
    (Key::of(vm), Key::of(host), destination.map(Key::of))
}

impl Fleet {
    /// The latest preparation.
    pub fn preparation(&self) -> Result<Preparation, Error> {
        let preparation = self.preparation.as_ref().ok_or(Error::NoPreparation)?;
        let (mut seeds, later_moves) = self.wanted_seeds();
        let count = |stage| seeds.iter().filter(|seed| seed.stage == stage).count();
        let counts = SeedCounts {
            refused: count(SeedStage::Refused),
            waiting: count(SeedStage::Waiting),
            copying: count(SeedStage::Copying),
            queued: count(SeedStage::Queued),
            fresh: count(SeedStage::Fresh),
        };
        seeds.sort_by_key(|seed| seed.stage);
        let show = |seed: &Wanted| PlannedSeed {
            vm: seed.leg.vm.clone(),
            source: seed.leg.source.clone(),
            destination: seed.leg.destination.clone(),
            stage: seed.stage,
            total_bytes: seed.total_bytes,
            stale_bytes: seed.stale_bytes,
            why: seed.why.map(String::from),
        };
        let sum = |bytes: fn(&Wanted) -> u64| seeds.iter().map(bytes).fold(0, u64::saturating_add);
        Ok(Preparation {
            state: match preparation.end {
                None if counts.fresh + counts.refused < seeds.len()
                    || self.preparing.is_provisional =>
                {
                    PreparationState::Copying
                }
                None => PreparationState::Ready,
                Some(End::Used) => PreparationState::Used,
                Some(End::Cancelled) => PreparationState::Cancelled,
                Some(End::Expired) => PreparationState::Expired,
            },
            is_for_rollout: preparation.rollout.is_some(),
            started_ms: preparation.started_ms,
            expires_ms: preparation.expires_ms,
            bandwidth: preparation.bandwidth,
            hosts: self.hosts_where(|host| host.intent.is_prepared),
            unplanned: self.hosts_where(|host| {
                host.intent.is_prepared && is_unplanned(host, preparation.rollout.is_some())
            }),
            counts,
            total_bytes: sum(|seed| seed.total_bytes),
            stale_bytes: sum(|seed| seed.stale_bytes),
            later_moves,
            seeds: seeds.iter().take(Preparation::MAX_SEEDS).map(show).collect(),
        })
    }

    /// The legs of every turn, in order.
    fn legs(&self) -> impl Iterator<Item = &Leg> {
        let turns = self.hosts.values().filter_map(|host| host.intent.planned_turn.as_deref());
        let mut turns = Vec::from_iter(turns);
        turns.sort_by_key(|turn| turn.rank);
        turns.into_iter().flat_map(|turn| &turn.legs)
    }

    /// The seeds in the order of their legs, and how many VMs with disks have a further leg.
    fn wanted_seeds(&self) -> (Vec<Wanted<'_>>, usize) {
        let Some(preparation) = self.live_preparation() else { return Default::default() };
        let (mut seeds, mut later_moves) = (Vec::new(), 0);
        let (mut seen, mut bound_for) = (FxHashSet::default(), FxHashSet::default());
        for leg in self.legs() {
            let (vm, source, _) = subject(&leg.vm, &leg.source, None);
            if bound_for.remove(&(vm, source)) {
                later_moves += 1;
            } else if let Some(seed) = self.survey(leg, preparation)
                && seen.insert((vm, source))
            {
                bound_for.extend(leg.is_interim.then(|| (vm, Key::of(&leg.destination))));
                seeds.push(seed);
            }
        }
        (seeds, later_moves)
    }

    /// `None` unless the leg's VM is at rest on its source, and has local disks.
    fn survey<'a>(&'a self, leg: &'a Leg, preparation: &PreparationIntent) -> Option<Wanted<'a>> {
        let hosts @ [source, destination] =
            [self.hosts.get(&leg.source)?, self.hosts.get(&leg.destination)?];
        let subject = subject(&leg.vm, &leg.source, Some(&leg.destination));
        let vm = source.occupancy.find(subject.0)?;
        if vm.disks.is_empty() || is_moving(vm.mobility) {
            return None;
        }
        let kept = destination.seeds().and_then(|it| it.kept.iter().find(|it| it.vm == leg.vm));
        let mut sending = source.seeds().into_iter().flat_map(|seeds| &seeds.sending);
        let sent = sending.find(|it| it.vm == leg.vm && it.destination == leg.destination);
        let in_force = sent.filter(|sent| kept.is_some_and(|kept| kept.order == Some(sent.id)));
        let call = self.preparing.calls.by_subject.get(&subject);
        let are_up = hosts.iter().all(|host| host.reachable && !host.is_patching());
        let can_seed = hosts.iter().all(|host| host.seeds().is_some());
        let refusal = call.and_then(|call| call.refusal.as_ref());
        let (stage, why) = match (in_force.map(|sent| sent.state), sent, refusal) {
            _ if !are_up => {
                (SeedStage::Waiting, Some("one of its hosts is away, or does not answer"))
            }
            _ if !can_seed => {
                (SeedStage::Refused, Some("the agent of one of its hosts cannot copy disks ahead"))
            }
            (Some(SeedState::Copying), ..) => (SeedStage::Copying, None),
            (Some(SeedState::Fresh), ..) => (SeedStage::Fresh, None),
            (.., Some(Failure { kind: FailureKind::Host, message, .. })) => {
                (SeedStage::Refused, Some(&**message))
            }
            (.., Some(Failure { message, .. })) => (SeedStage::Waiting, Some(&**message)),
            (_, Some(sent), _) if sent.state == SeedState::Refused => {
                (SeedStage::Refused, sent.why.as_deref())
            }
            (Some(_), Some(sent), _) => (SeedStage::Waiting, sent.why.as_deref()),
            _ => (SeedStage::Queued, None),
        };
        let (total_bytes, stale_bytes) = match sent.filter(|sent| sent.total_bytes > 0) {
            Some(sent) if kept.is_some() => {
                (sent.total_bytes, sent.stale_bytes.min(sent.total_bytes))
            }
            _ => (vm.disk_bytes(), vm.disk_bytes()),
        };
        let is_ordered = in_force.is_some_and(|sent| {
            sent.id.0 >> 32 == u64::from(preparation.terms_id) && sent.state != SeedState::Refused
        });
        // The moves of a draining host copy its disks.
        let may_order = are_up && can_seed && !source.has_drain();
        let is_hurried = in_force.is_some_and(|sent| sent.id.0 & HURRIED != 0);
        Some(Wanted {
            is_hurried,
            leg,
            subject,
            stage,
            why,
            total_bytes,
            stale_bytes,
            is_ordered,
            may_order,
        })
    }

    pub(in crate::state) fn order_seeds(&mut self, orders: &mut Vec<Order>) {
        if self.now_ms < self.preparing.calls.next_ms {
            return;
        }
        let (mut open, to_order) = self.seeds_to_order();
        let to_drop = self.seeds_to_drop();
        open.extend(to_drop.iter().map(|(host, vm)| subject(vm, host, None)));
        let (now_ms, is_live) = (self.now_ms, self.live_preparation().is_some());
        let interval_ms = INTERVAL_MS.max((self.hosts.len() / HOSTS_PER_MS) as u64);
        let calls = &mut self.preparing.calls;
        calls.next_ms = now_ms + interval_ms;
        calls.by_subject.retain(|subject, call| call.is_under_way || open.contains(subject));
        let under_way = calls.by_subject.values().filter(|call| call.is_under_way).count();
        let mut free = MAX_CALLS.saturating_sub(under_way);
        let mut begin = |subject: Subject, wait_ms: u64| {
            let not_before_ms = now_ms + wait_ms;
            let call = calls.by_subject.entry(subject);
            let call = call.or_insert_with(|| Call { not_before_ms, ..Call::default() });
            let has_lingered = call.count == 0 && wait_ms == 0;
            let is_due =
                free > 0 && !call.is_under_way && (call.not_before_ms <= now_ms || has_lingered);
            if is_due {
                call.not_before_ms = now_ms + MAX_RETRY_MS.min(RETRY_MS << call.count.min(16));
                (call.is_under_way, call.count, free) = (true, call.count + 1, free - 1);
            }
            is_due
        };
        for (host, vm) in to_drop {
            if begin(subject(&vm, &host, None), if is_live { LINGER_MS } else { 0 }) {
                orders.push(Order::DropSeed { host, vm });
            }
        }
        let is_begun = |(leg, _): &(Leg, bool)| {
            begin(subject(&leg.vm, &leg.source, Some(&leg.destination)), 0)
        };
        for (leg, is_hurried) in Vec::from_iter(to_order.into_iter().filter(is_begun)) {
            orders.push(Order::Seed(self.order_seed(leg, is_hurried).into()));
        }
    }

    /// The seeds that are not fresh on the present terms, and the legs of those whose order is due, each
    /// with whether it is hurried.
    fn seeds_to_order(&self) -> (FxHashSet<Subject>, Vec<(Leg, bool)>) {
        let (mut seeds, _) = self.wanted_seeds();
        let max_hurried = if self.may_hurry_seeds() { self.hosts_out() } else { 0 };
        seeds.iter_mut().for_each(|seed| seed.is_ordered &= max_hurried > 0 || !seed.is_hurried);
        seeds.retain(|seed| !(seed.is_ordered && seed.stage == SeedStage::Fresh));
        let call = |seed: &Wanted| self.preparing.calls.by_subject.get(&seed.subject);
        let is_called = |seed: &Wanted| call(seed).is_some_and(|call| call.is_under_way);
        let (mut senders, mut receivers) = (FxHashSet::default(), FxHashSet::default());
        for seed in seeds.iter().filter(|seed| seed.stage == SeedStage::Copying || is_called(seed))
        {
            senders.insert(seed.subject.1);
            receivers.insert(seed.subject.2);
        }
        let is_due = |seed: &&Wanted| {
            let may_call =
                !is_called(seed) && call(seed).is_none_or(|it| it.not_before_ms <= self.now_ms);
            seed.may_order && may_call
        };
        let mut has_links = |seed: &Wanted| {
            let (_, source, destination) = seed.subject;
            seed.stage == SeedStage::Copying
                || seed.is_mostly_copied()
                || !(senders.contains(&source) || receivers.contains(&destination))
                    && senders.insert(source)
                    && receivers.insert(destination)
        };
        let is_fast =
            |seed: &&Wanted| is_called(seed) || seed.is_hurried && seed.stage == SeedStage::Copying;
        let mut may_hurry = max_hurried.saturating_sub(seeds.iter().filter(is_fast).count());
        let mut due = Vec::new();
        for seed in seeds.iter().filter(is_due) {
            let is_hurried = may_hurry > 0 && !seed.is_mostly_copied();
            let is_too_slow = is_hurried && !seed.is_hurried && seed.stage == SeedStage::Copying;
            if due.len() < MAX_CALLS && (!seed.is_ordered || is_too_slow) && has_links(seed) {
                may_hurry -= usize::from(is_hurried);
                due.push((seed.leg.clone(), is_hurried));
            }
        }
        (seeds.iter().map(|seed| seed.subject).collect(), due)
    }

    /// The hosts that keep or send a seed which was ordered and is for no leg, each with the VM.
    fn seeds_to_drop(&self) -> Vec<(String, String)> {
        let (mut kept, mut sent) = (FxHashSet::default(), FxHashSet::default());
        for leg in self.legs().filter(|_| self.live_preparation().is_some()) {
            kept.insert((&leg.vm, &leg.destination));
            sent.insert((&leg.vm, &leg.source, &leg.destination));
        }
        let mut unwanted = Vec::new();
        for (name, host) in self.hosts.iter().filter(|(_, host)| host.reachable) {
            let Some(seeds) = host.seeds() else { continue };
            let ahead = seeds.kept.iter().filter(|seed| seed.origin == SeedOrigin::Ahead);
            let ahead = ahead.map(|seed| &seed.vm).filter(|&vm| !kept.contains(&(vm, name)));
            let sending = seeds.sending.iter();
            let sending = sending.filter(|it| !sent.contains(&(&it.vm, name, &it.destination)));
            let vms = ahead.chain(sending.map(|seed| &seed.vm));
            let at_rest = vms.filter(|vm| !host.mobility_of(vm).is_some_and(is_moving));
            unwanted.extend(at_rest.map(|vm| (name.clone(), vm.clone())));
        }
        unwanted
    }

    /// A rollout that minds its racks' uplinks has left no room on them.
    pub(super) fn may_hurry_seeds(&self) -> bool {
        self.rolls_by_itinerary() && self.policy().links_per_uplink.is_none()
    }

    fn order_seed(&mut self, leg: Leg, is_hurried: bool) -> OutgoingSeed {
        let Leg { vm, source, destination, .. } = leg;
        let id = self.random.random_range(..HURRIED) | (HURRIED * u64::from(is_hurried));
        let ticket: u128 = self.random.random();
        let preparation = self.live_preparation().expect("only that wants seeds");
        let keep_ms = preparation.expires_ms.saturating_sub(self.time_of_day_ms());
        let address = self.stream_address(&destination);
        let order = SeedOrder {
            id: MigrationId(u64::from(preparation.terms_id) << 32 | id),
            ticket: format!("{ticket:032x}"),
            vm: self.hosts[&source].live_copy(&vm).expect("it was surveyed").spec.clone(),
            source,
            destination,
            bandwidth: (!is_hurried).then_some(preparation.bandwidth),
            keep_s: keep_ms / 1000 + EXPIRY_SLACK_S,
        };
        OutgoingSeed { order, address }
    }

    pub(in crate::state) fn note_seed_answer(&mut self, order: &Order, refusal: Option<Failure>) {
        let subject = match order {
            Order::Seed(it) => {
                subject(&it.order.vm.name, &it.order.source, Some(&it.order.destination))
            }
            Order::DropSeed { host, vm } => subject(vm, host, None),
            _ => return,
        };
        if let Some(call) = self.preparing.calls.by_subject.get_mut(&subject) {
            (call.is_under_way, call.refusal) = (false, refusal);
        }
    }
}

/// Whether a host that waits for its turn has none, or a drain's turn leaves a VM with local disks behind.
fn is_unplanned(host: &HostRecord, is_for_rollout: bool) -> bool {
    let Some(turn) = &host.intent.planned_turn else { return !host.is_out() };
    let has_leg = |name: &String| turn.legs.iter().any(|leg| leg.vm == *name);
    let mut vms = host.occupancy.vms().iter();
    !is_for_rollout
        && vms.any(|vm| !(vm.disks.is_empty() || is_moving(vm.mobility) || has_leg(&vm.name)))
}
