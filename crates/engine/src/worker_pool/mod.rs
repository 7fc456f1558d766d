//! One pool of threads for all of a host's outgoing moves, which grows into idle cores and only those.
//! The [`roster`] says whose task is next. journal/worker-pool.md has the figures.
//!
//! Each session brings one thread, which works for it alone. So a move goes on if the host has no
//! other thread to give, or if every *helper* is stuck in another guest's memory. The last thread to
//! sleep is the first to wake, so a light load stays on one or two, whose buffers are in cache.

mod roster;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use self::roster::{Epoch, MAX_WORKERS, Roster, SeatId};
pub use self::roster::{Rank, Supply};
use crate::cpus::{IdleMeter, thread_cpu_time};

/// So many helpers start with the first session, since a paused guest should not wait for a thread to
/// start. They can fill 100 Gbit/s with pages that do not compress.
const USUAL_WORKERS: usize = 16;

/// Some helpers hold a frame that waits for the link, and no core.
const MAX_HELPERS: usize = 2 * MAX_WORKERS;

/// How long the pool does without more threads, once the host has refused it one.
const SPAWN_BACKOFF: Duration = Duration::from_millis(100);

/// How often a session's own thread looks for a task, though nothing has woken it.
const OWN_THREADS_NAP: Duration = Duration::from_millis(100);

/// What a move's workers do.
pub trait Job: Send + Sync {
    /// Does the next task, and says whether there was one that could be done.
    fn work(&self, core: &Core) -> bool;

    /// Once that is so, call [`Seat::rouse`].
    fn is_stopped(&self) -> bool;
}

pub struct WorkerPool {
    cores: usize,
    state: Mutex<State>,
    meter: Mutex<IdleMeter>,
}

struct State {
    roster: Roster,
    sessions: BTreeMap<SeatId, Session>,
    sleepers: Vec<Sleeper>,
    /// The tasks of threads that have yet to wake.
    assigned: Vec<(ThreadId, Task)>,
    helpers: usize,
    next_spawn: Instant,
    /// The workers' CPU time since the idle cores were last counted.
    cpu_time: Duration,
}

struct Session {
    job: Arc<dyn Job>,
    thread: Thread,
}

struct Sleeper {
    thread: Thread,
    /// `None` for a helper.
    own_seat: Option<SeatId>,
}

struct Task {
    seat: SeatId,
    epoch: Epoch,
    job: Arc<dyn Job>,
}

/// One move's place in the pool, until it is dropped.
pub struct Seat {
    pool: Arc<WorkerPool>,
    id: SeatId,
}

/// One worker's use of a core, for one task.
pub struct Core<'a> {
    pool: &'a Arc<WorkerPool>,
    seat: SeatId,
}

/// A handover's claim to half of the cores, until it is dropped.
pub struct Claim(Arc<WorkerPool>, Instant);

impl WorkerPool {
    /// A pool for the cores that the calling thread may use.
    pub fn new() -> Arc<Self> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let state = State {
            roster: Roster::new(cores),
            sessions: BTreeMap::new(),
            sleepers: Vec::new(),
            assigned: Vec::new(),
            helpers: 0,
            next_spawn: Instant::now(),
            cpu_time: Duration::ZERO,
        };
        Arc::new(Self { cores, state: state.into(), meter: IdleMeter::new().into() })
    }

    pub fn seat(self: &Arc<Self>) -> Seat {
        self.seat_of(Rank::Copying)
    }

    pub fn seat_of(self: &Arc<Self>, rank: Rank) -> Seat {
        Seat { pool: self.clone(), id: self.state.lock().roster.open(rank) }
    }

    /// Holds back the moves whose guests run, for `time` at most.
    pub fn claim(self: &Arc<Self>, time: Duration) -> Claim {
        let until = Instant::now() + time;
        self.state.lock().roster.claim(until);
        Claim(self.clone(), until)
    }

    /// How many workers it takes to fill any link, as far as there are cores.
    fn usual_workers(&self) -> usize {
        self.cores.clamp(2, USUAL_WORKERS)
    }

    /// Changes the roster, and sets threads to whatever work that allows.
    fn change<T>(&self, change: impl FnOnce(&mut Roster) -> T) -> T {
        let mut state = self.state.lock();
        let outcome = change(&mut state.roster);
        let woken = state.assign();
        drop(state);
        woken.iter().for_each(Thread::unpark);
        outcome
    }

    /// Runs tasks on this thread: those of `own_seat` until its job has stopped, or else anybody's for
    /// as long as there is a session.
    fn serve(self: &Arc<Self>, own_seat: Option<SeatId>) {
        let (this, mut cpu_time) = (thread::current(), thread_cpu_time());
        let mut state = self.state.lock();
        while let Some(Task { seat, epoch, job }) = Self::await_task(&mut state, &this, own_seat) {
            let is_last_awake = state.sleepers.iter().all(|sleeper| sleeper.own_seat.is_some());
            let wanted_helpers = state.helpers + usize::from(is_last_awake);
            drop(state);
            if is_last_awake {
                self.start_helpers(wanted_helpers);
            }
            let has_worked = job.work(&Core { pool: self, seat });
            drop(job);
            self.count_idle_cores();
            let earlier = std::mem::replace(&mut cpu_time, thread_cpu_time());

            state = self.state.lock();
            state.cpu_time += cpu_time - earlier;
            state.roster.end_task(seat, epoch, has_worked);
            if let Some(ended) = state.sessions.get(&seat).filter(|it| it.job.is_stopped()) {
                ended.thread.unpark();
            }
        }
    }

    /// Sleeps until the roster gives this thread a task. `None` if it is to stop.
    fn await_task(
        state: &mut MutexGuard<State>,
        this: &Thread,
        own_seat: Option<SeatId>,
    ) -> Option<Task> {
        state.sleepers.push(Sleeper { thread: this.clone(), own_seat });
        loop {
            let mut woken = state.assign();
            woken.retain(|thread| thread.id() != this.id());
            if !woken.is_empty() {
                MutexGuard::unlocked(state, || woken.iter().for_each(Thread::unpark));
            }
            if let Some(place) = state.assigned.iter().position(|&(id, _)| id == this.id()) {
                return Some(state.assigned.swap_remove(place).1);
            }
            let is_over = match own_seat {
                Some(id) => state.sessions[&id].job.is_stopped() && state.roster.is_at_rest(id),
                None => state.sessions.is_empty(),
            };
            if is_over {
                state.sleepers.retain(|sleeper| sleeper.thread.id() != this.id());
                state.helpers -= usize::from(own_seat.is_none());
                return None;
            }
            // No task may end while a trickle comes due, if the other move's workers are all stuck.
            MutexGuard::unlocked(state, || match own_seat {
                Some(_) => thread::park_timeout(OWN_THREADS_NAP),
                None => thread::park(),
            });
        }
    }

    /// Starts helpers until there are `count`, as far as the host has threads.
    fn start_helpers(self: &Arc<Self>, count: usize) {
        let mut state = self.state.lock();
        while state.helpers < count.min(MAX_HELPERS) && Instant::now() >= state.next_spawn {
            state.helpers += 1;
            let pool = self.clone();
            let start = || decant_threads::spawn("worker", move || pool.serve(None));
            if MutexGuard::unlocked(&mut state, start).is_err() {
                state.helpers -= 1;
                state.next_spawn = Instant::now() + SPAWN_BACKOFF;
            }
        }
    }

    /// Tells the roster how many cores are free, if that is due.
    fn count_idle_cores(&self) {
        let Some(idle) = self.meter.try_lock().and_then(|mut meter| meter.read()) else { return };
        let mut state = self.state.lock();
        let used = std::mem::take(&mut state.cpu_time).div_duration_f64(idle.over);
        state.roster.on_cores_counted(idle.cores, used);
        tracing::debug!(idle = idle.cores, used, supply = ?state.roster.supply(), "counted the cores");
    }
}

impl State {
    /// Gives out tasks while the roster allows one, and returns the threads that must be woken.
    fn assign(&mut self) -> Vec<Thread> {
        let Self { roster, sessions, sleepers, assigned, .. } = self;
        let (mut woken, now) = (Vec::new(), Instant::now());
        loop {
            let sleeper_for = |id| {
                sessions.get(&id).filter(|session| !session.job.is_stopped())?;
                sleepers.iter().rposition(|sleeper| sleeper.own_seat.is_none_or(|own| own == id))
            };
            let next = roster.next(|id| sleeper_for(id).is_some(), now);
            let Some((seat, place)) = next.zip(next.and_then(sleeper_for)) else { return woken };
            let Sleeper { thread, .. } = sleepers.remove(place);
            let (epoch, job) = (roster.begin_task(seat, now), sessions[&seat].job.clone());
            assigned.push((thread.id(), Task { seat, epoch, job }));
            woken.push(thread);
        }
    }
}

impl Seat {
    /// Has `job` done until it stops, on this thread and on the pool's. Returns once none is in a task of it.
    pub fn run(&self, job: Arc<dyn Job>) {
        let Self { pool, id } = self;
        pool.state.lock().sessions.insert(*id, Session { job, thread: thread::current() });
        self.wake_one();
        pool.start_helpers(pool.usual_workers());
        pool.serve(Some(*id));

        let mut state = pool.state.lock();
        let session = state.sessions.remove(id);
        if state.sessions.is_empty() {
            state.sleepers.iter().for_each(|sleeper| sleeper.thread.unpark());
        }
        // The job may own this seat's last user, whose drop takes the lock.
        drop(state);
        drop(session);
    }

    /// Has [`Self::run`] see whether its job has stopped.
    pub fn rouse(&self) {
        self.pool.state.lock().sessions.get(&self.id).inspect(|session| session.thread.unpark());
    }

    pub fn wake_one(&self) {
        self.pool.change(|roster| roster.wake_one(self.id));
    }

    /// Wakes a worker, unless one is awake that does not [stand aside](Self::stand_aside).
    pub fn wake_if_asleep(&self) {
        self.pool.change(|roster| roster.wake(self.id, 1));
    }

    pub fn wake_all(&self) {
        self.pool.change(|roster| roster.wake(self.id, self.pool.usual_workers()));
    }

    /// Does a long `task`, for which the link must not wait. Another worker takes the caller's place.
    pub fn stand_aside<T>(&self, task: impl FnOnce() -> T) -> T {
        self.pool.change(|roster| {
            roster.set_aside(self.id, true);
            roster.wake_one(self.id);
        });
        let outcome = task();
        self.pool.state.lock().roster.set_aside(self.id, false);
        outcome
    }

    pub fn promote(&self, rank: Rank) {
        self.pool.change(|roster| roster.promote(self.id, rank));
    }

    /// Whether another move has had cores that this one wanted, since the last call.
    pub fn has_yielded(&self) -> bool {
        self.pool.state.lock().roster.take_yielded(self.id)
    }

    pub fn supply(&self) -> Supply {
        self.pool.state.lock().roster.supply()
    }
}

impl Core<'_> {
    /// Leaves the core to another worker during `wait`.
    pub fn idle<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.pool.change(|roster| roster.set_blocked(self.seat, true));
        let outcome = wait();
        self.pool.state.lock().roster.set_blocked(self.seat, false);
        outcome
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.pool.state.lock().roster.close(self.id);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.0.change(|roster| roster.end_claim(self.1));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use crossbeam_channel::{Receiver, Sender, unbounded};

    use super::*;

    /// Each of its tasks says that it has begun, and lasts until it is let go.
    struct Gated {
        began: Sender<()>,
        gate: Receiver<()>,
        is_stopped: AtomicBool,
    }

    impl Job for Gated {
        fn work(&self, _: &Core) -> bool {
            _ = self.began.send(());
            self.gate.recv().is_ok()
        }

        fn is_stopped(&self) -> bool {
            self.is_stopped.load(SeqCst)
        }
    }

    #[test]
    fn a_move_whose_workers_are_stuck_stops_no_other_and_ends_only_after_them() {
        let pool = WorkerPool::new();
        let seats = [pool.seat(), pool.seat()];
        thread::scope(|scope| {
            let [stuck, other] = seats.each_ref().map(|seat| {
                let ((began, has_begun), (open, gate)) = (unbounded(), unbounded::<()>());
                let job = Arc::new(Gated { began, gate, is_stopped: false.into() });
                let shared = job.clone();
                let session = scope.spawn(move || seat.run(shared));
                seat.wake_all();
                has_begun.recv().unwrap();
                move || {
                    job.is_stopped.store(true, SeqCst);
                    seat.rouse();
                    assert!(!session.is_finished());
                    drop(open);
                    session.join().unwrap();
                    assert_eq!(Arc::strong_count(&job), 1);
                }
            });
            other();
            stuck();
        });
    }
}
