//! Decides which move gets the next free core. It has no threads, and reads no clock.
//!
//! Each move has a *seat*, and some workers that are *awake*: each of those wants a core for one task
//! after another, until it finds nothing to do. A move wakes as many as it has use for. They get cores
//! in this order:
//!
//! 1. Every worker of a move whose guest waits for pages, whatever the budget.
//! 2. One worker of each other move, so that no move stands still and no slow path idles. But while one that
//!    is converging lacks cores, each gets only a task now and then.
//! 3. Within the budget, those of moves that are converging, and then of the oldest.
//!
//! A domain's pause is a long chain of wake-ups among the agents, libvirtd and QEMU, and each would wait
//! its turn on a core that a worker holds. So meanwhile other moves get half of the cores at most. See
//! journal/cores-for-the-pause.md.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use decant_protocol::cast::{floor, narrow};

/// The most workers of one move. Each takes 3 MiB, and this many can give 100 Gbit/s Zstandard.
pub const MAX_WORKERS: usize = 64;

/// A move wakes no more workers while this many wait for a core.
const MAX_UNSERVED: usize = 2;

/// A host with no idle core still gives its moves a worker for this many cores. Each shares its core
/// with a tenant, so together they take a tenth.
const CORES_FOR_A_WORKER: usize = 5;

/// Workers that take less than this share of the host's cores crowd nobody.
const UNNOTICED: f64 = 0.05;

/// A core counts as free if no more than this part of it is not.
const SLIVER: f64 = 0.25;

/// While cores are idle, the budget is up to this much above them.
const SURPLUS: f64 = 1.0;

/// How often a move gets a task beside one that is converging and lacks cores. That guest's rounds shrink by
/// what its move sends beyond its writes, so each core that it loses costs it rounds.
const TRICKLE: Duration = Duration::from_millis(20);

/// Seats are numbered in the order of their moves' starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SeatId(u64);

/// How badly a move needs cores. The first is the most urgent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// Its guest waits for pages, or is about to.
    Paused,
    /// Only a hot guest's hot pages are left.
    Converging,
    #[default]
    Copying,
    /// It is no move, but a copy of disks ahead of one.
    Ahead,
}

/// Counts a seat's wake-ups. A worker that found nothing looks again if there has been one meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Epoch(u64);

#[derive(Debug, Default)]
struct Seat {
    rank: Rank,
    epoch: Epoch,
    awake: usize,
    /// Of those, how many have a core, and how many wait for something else in the middle of a task.
    running: usize,
    blocked: usize,
    /// How many of those are in a long task, for which the link must not wait.
    aside: usize,
    has_yielded: bool,
    last_task: Option<Instant>,
}

impl Seat {
    fn unserved(&self) -> usize {
        self.awake.saturating_sub(self.running + self.blocked)
    }
}

#[derive(Debug)]
pub struct Roster {
    seats: BTreeMap<SeatId, Seat>,
    last_seat: SeatId,
    /// How many the agent may use.
    cores: usize,
    /// How many of them nothing but the workers has use for.
    free_cores: f64,
    /// See [`Supply::is_used_up`].
    is_used_up: bool,
    /// Until when each handover holds other moves back.
    claims: Vec<Instant>,
}

/// Events.
impl Roster {
    pub fn new(cores: usize) -> Self {
        let (seats, last_seat, claims) = Default::default();
        Self { seats, last_seat, cores, free_cores: cores as f64, is_used_up: false, claims }
    }

    pub fn open(&mut self, rank: Rank) -> SeatId {
        self.last_seat.0 += 1;
        self.seats.insert(self.last_seat, Seat { rank, ..Seat::default() });
        self.last_seat
    }

    pub fn close(&mut self, id: SeatId) {
        self.seats.remove(&id);
    }

    /// A rank only rises.
    pub fn promote(&mut self, id: SeatId, rank: Rank) {
        let seat = self.seat(id);
        seat.rank = seat.rank.min(rank);
    }

    /// Takes how many cores were `idle` lately, and how many the workers `used`. If tenants want more, the
    /// workers get less of the cores that they share, and so the budget falls until they share none.
    pub fn on_cores_counted(&mut self, idle: f64, used: f64) {
        // A worker also waits for locks, so it takes more than one to fill the last idle core.
        let cores = used + idle + (2.0 * idle).min(SURPLUS);
        self.free_cores = cores.max(crate::cpus::x("cores", 0.0)).min(self.cores as f64);
        self.is_used_up = 2.0 * used >= self.cores as f64 && 4.0 * idle < self.cores as f64;
    }

    pub fn claim(&mut self, until: Instant) {
        self.claims.push(until);
    }

    pub fn end_claim(&mut self, until: Instant) {
        let place = self.claims.iter().position(|&claim| claim == until);
        self.claims.swap_remove(place.expect("it was claimed"));
    }

    pub fn wake_one(&mut self, id: SeatId) {
        let seat = self.seat(id);
        seat.epoch.0 += 1;
        seat.awake += usize::from(seat.awake < MAX_WORKERS && seat.unserved() < MAX_UNSERVED);
    }

    /// Sees to it that `count` workers are awake, beside those that stand aside.
    pub fn wake(&mut self, id: SeatId, count: usize) {
        let seat = self.seat(id);
        seat.epoch.0 += 1;
        seat.awake = seat.awake.max((count + seat.aside).min(MAX_WORKERS));
    }

    pub fn set_aside(&mut self, id: SeatId, is_aside: bool) {
        let seat = self.seat(id);
        seat.aside = if is_aside { seat.aside + 1 } else { seat.aside - 1 };
    }

    /// A worker that goes on has a frame in hand, so it takes its core back whatever the budget.
    pub fn set_blocked(&mut self, id: SeatId, is_blocked: bool) {
        let Seat { running, blocked, .. } = self.seat(id);
        let (from, to) = if is_blocked { (running, blocked) } else { (blocked, running) };
        (*from, *to) = (*from - 1, *to + 1);
    }

    /// Gives a core to one of the seat's workers.
    pub fn begin_task(&mut self, id: SeatId, now: Instant) -> Epoch {
        let seat = self.seat(id);
        (seat.running, seat.last_task) = (seat.running + 1, Some(now));
        seat.epoch
    }

    /// Takes the core back from a worker that began at `epoch`.
    pub fn end_task(&mut self, id: SeatId, epoch: Epoch, has_worked: bool) {
        let own = (self.seats[&id].rank, id);
        let is_behind = self.seats.iter().any(|(&id, it)| (it.rank, id) < own && it.running > 1);
        let seat = self.seat(id);
        seat.has_yielded |= is_behind && seat.unserved() > 0 && seat.rank != Rank::Paused;
        seat.running -= 1;
        seat.awake -= usize::from(!has_worked && seat.epoch == epoch);
    }

    /// Whether a move that is ahead has had cores that this one wanted, since the last call.
    pub fn take_yielded(&mut self, id: SeatId) -> bool {
        std::mem::take(&mut self.seat(id).has_yielded)
    }

    fn seat(&mut self, id: SeatId) -> &mut Seat {
        self.seats.get_mut(&id).expect("the seat is open")
    }
}

/// Questions.
impl Roster {
    /// The seat that gets a core now, if any does, of those that `have_thread`.
    pub fn next(&self, have_thread: impl Fn(SeatId) -> bool, now: Instant) -> Option<SeatId> {
        let running = self.running();
        let is_claimed = self.claims.iter().any(|&until| now < until);
        let is_hungry = |seat: &Seat| seat.rank == Rank::Converging && seat.unserved() > 0;
        let must_trickle = self.seats.values().any(is_hungry);
        let is_owed_one = |seat: &Seat| {
            let is_early = seat.last_task.is_some_and(|last| now < last + TRICKLE);
            seat.running == 0 && !(must_trickle && seat.rank > Rank::Converging && is_early)
        };
        let may_run = |seat: &Seat| match seat.rank {
            Rank::Paused => true,
            rank if is_claimed => running < self.limit(rank).min(self.cores.div_ceil(2)),
            rank => is_owed_one(seat) || running < self.limit(rank),
        };
        let seats = self.seats.iter().filter(|(_, seat)| seat.unserved() > 0 && may_run(seat));
        let order = |&(&id, seat): &(&SeatId, &Seat)| (!is_owed_one(seat), seat.rank, id);
        seats.filter(|&(&id, _)| have_thread(id)).min_by_key(order).map(|(&id, _)| id)
    }

    /// How many workers may run at once, apart from those of guests that wait.
    pub fn budget(&self) -> usize {
        let least = (self.cores / CORES_FOR_A_WORKER).max(2);
        least.max(narrow(floor(self.free_cores + SLIVER)))
    }

    /// What a move can expect of the host's cores.
    pub fn supply(&self) -> Supply {
        let (budget, cores) = (self.budget(), self.cores as f64);
        let shares_cores = self.free_cores + SLIVER < cores.min(budget as f64);
        let is_crowded = shares_cores && self.free_cores > UNNOTICED * cores;
        Supply { budget, running: self.running(), is_crowded, is_used_up: self.is_used_up }
    }

    /// Whether none of the seat's workers is in a task.
    pub fn is_at_rest(&self, id: SeatId) -> bool {
        self.seats[&id].running + self.seats[&id].blocked == 0
    }

    /// A guest that could not converge would lose more in postcopy than the tenants do in its last rounds.
    fn limit(&self, rank: Rank) -> usize {
        if rank == Rank::Converging { self.budget().max(self.cores / 2) } else { self.budget() }
    }

    fn running(&self) -> usize {
        self.seats.values().map(|seat| seat.running).sum()
    }
}

/// The host's cores for workers, at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Supply {
    /// See [`Roster::budget`].
    pub budget: usize,
    pub running: usize,
    /// So few cores are idle that the workers take time from tenants.
    pub is_crowded: bool,
    /// The workers take most of the cores, and few are idle. CPU time is then what a drain waits for.
    pub is_used_up: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A roster whose moves, of these ranks, each have 16 workers awake.
    fn hungry<const N: usize>(cores: usize, ranks: [Rank; N]) -> (Roster, [SeatId; N]) {
        let mut roster = Roster::new(cores);
        let seats = ranks.map(|rank| {
            let id = roster.open(rank);
            roster.wake(id, 16);
            id
        });
        (roster, seats)
    }

    /// Gives out every core that it may, and says how many each move then has.
    fn shares(roster: &mut Roster, now: Instant) -> Vec<usize> {
        while let Some(id) = roster.next(|_| true, now) {
            roster.begin_task(id, now);
        }
        roster.seats.values().map(|seat| seat.running).collect()
    }

    #[test]
    fn every_move_gets_a_core_and_the_rest_go_to_one_that_converges_or_else_to_the_oldest() {
        use Rank::*;
        let of = |cores, ranks| shares(&mut hungry(cores, ranks).0, Instant::now());
        assert_eq!(of(8, [Copying, Copying, Copying]), [6, 1, 1]);
        assert_eq!(of(8, [Copying, Converging, Converging]), [1, 6, 1]);
        assert_eq!(of(8, [Ahead, Copying, Copying]), [1, 6, 1]);
        assert_eq!(of(2, [Copying, Copying, Copying]), [1, 1, 1]);
        assert_eq!(of(8, [Copying, Copying, Paused]), [1, 1, 16]);
    }

    #[test]
    fn a_converging_move_that_lacks_cores_leaves_the_others_a_trickle() {
        let ((mut roster, seats), start) =
            (hungry(8, [Rank::Copying, Rank::Converging, Rank::Copying]), Instant::now());
        let mut shares_at = |now| {
            for id in seats {
                while roster.seats[&id].running > 0 {
                    roster.end_task(id, Epoch::default(), true);
                }
            }
            shares(&mut roster, now)
        };
        assert_eq!(shares_at(start), [1, 6, 1]);
        assert_eq!(shares_at(start + TRICKLE / 2), [0, 8, 0]);
        assert_eq!(shares_at(start + TRICKLE), [1, 6, 1]);
    }

    #[test]
    fn workers_leave_the_cores_that_tenants_want_and_come_back_to_idle_ones() {
        let mut roster = Roster::new(40);
        // Each runnable thread gets an even share of the cores.
        let mut settle = |tenants: f64| {
            for _ in 0..12 {
                let workers = roster.budget() as f64;
                let used = workers * (40.0 / (workers + tenants)).min(1.0);
                roster.on_cores_counted((40.0 - workers - tenants).max(0.0), used);
            }
            (roster.budget(), roster.supply().is_crowded)
        };
        assert_eq!(
            [20.0, 40.0, 10.0, 0.0].map(&mut settle),
            [(20, false), (8, true), (30, false), (40, false)]
        );
    }

    #[test]
    fn the_cores_are_used_up_only_if_few_idle_and_it_is_the_workers_that_take_them() {
        let is_used_up = |(idle, used)| {
            let mut roster = Roster::new(8);
            roster.on_cores_counted(idle, used);
            roster.supply().is_used_up
        };
        assert_eq!([(1.0, 6.0), (3.0, 4.0), (0.0, 2.0)].map(is_used_up), [true, false, false]);
    }

    #[test]
    fn a_handover_leaves_other_moves_half_of_the_cores_until_it_ends_or_has_dragged_on() {
        let now = Instant::now();
        let until = now + Duration::from_secs(1);
        for (cores, left) in [(8, 4), (2, 1)] {
            for has_ended in [true, false] {
                let (mut roster, _) = hungry(cores, [Rank::Copying]);
                roster.claim(until);
                assert_eq!(shares(&mut roster, now), [left]);
                if has_ended {
                    roster.end_claim(until);
                }
                assert_eq!(shares(&mut roster, if has_ended { now } else { until }), [cores]);
            }
        }
    }

    #[test]
    fn a_worker_that_waits_for_the_link_leaves_its_core_to_another_move() {
        let ((mut roster, [older, younger]), now) = (hungry(4, [Rank::Copying; 2]), Instant::now());
        shares(&mut roster, now);
        roster.end_task(younger, Epoch::default(), true);
        assert_eq!([older, younger].map(|id| roster.take_yielded(id)), [false, true]);
        while roster.seats[&older].running > 0 {
            roster.set_blocked(older, true);
            shares(&mut roster, now);
        }
        assert_eq!(shares(&mut roster, now), [0, 4]);
    }

    #[test]
    fn a_worker_that_finds_nothing_sleeps_unless_it_was_woken_meanwhile() {
        for is_woken in [false, true] {
            let mut roster = Roster::new(8);
            let id = roster.open(Rank::Copying);
            roster.wake(id, 1);
            let epoch = roster.begin_task(id, Instant::now());
            if is_woken {
                roster.wake(id, 1);
            }
            roster.end_task(id, epoch, false);
            assert_eq!(shares(&mut roster, Instant::now()), [usize::from(is_woken)]);
        }
    }
}
