//! A lane is a thread that keeps some of the agents' connections, and does nothing else. It reaches
//! the fleet only by the term's intake, so it answers pings whatever the planner or an operator is doing.
//!
//! Hosts are timed by their lane's own clock, which runs only while a report could be taken in. So a
//! controller that is overloaded, or frozen, blames no host.

use std::pin::pin;
use std::time::{Duration, Instant};

use decant_http::SideRuntime;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

const TICK: Duration = Duration::from_millis(100);
/// The clock counts at most this much of the time between two ticks.
const MAX_TICK: Duration = Duration::from_millis(250);
/// After a tick that takes this long, the connections' own timeouts may be the controller's fault.
const STALL: Duration = Duration::from_millis(500);
/// By this long after a stall, each of those timeouts has passed.
const AFTERMATH: Duration = Duration::from_secs(5);
/// With thousands of handshakes at once, none would end in time.
const MAX_DIALS: usize = 64;
/// With thousands of moves being started at once, their fencing tokens would expire in the queue.
const MAX_STARTS: usize = 16;
/// A dial or a start that takes longer than this waits for its host, and no longer counts as one of those.
const TURN: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(super) struct Lane {
    pub runtime: SideRuntime,
    clock: Mutex<Clock>,
    pub dials: Turns,
    pub starts: Turns,
}

/// Lets only so many tasks begin at once, in the order in which they ask.
#[derive(Debug)]
pub(super) struct Turns {
    free: Semaphore,
    /// After this time a task goes on without its turn.
    longest: Duration,
}

impl Turns {
    pub fn new(count: usize, longest: Duration) -> Self {
        Self { free: Semaphore::new(count), longest }
    }

    pub fn are_all_taken(&self) -> bool {
        self.free.available_permits() == 0
    }
}

#[derive(Debug)]
struct Clock {
    /// The clock's reading at the last tick, and when that was.
    reading: Duration,
    ticked: Instant,
    stalled: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct Elapsed;

impl Lane {
    pub fn new(runtime: SideRuntime) -> Self {
        let clock = Clock { reading: Duration::ZERO, ticked: Instant::now(), stalled: None }.into();
        let [dials, starts] = [MAX_DIALS, MAX_STARTS].map(|count| Turns::new(count, TURN));
        Self { runtime, clock, dials, starts }
    }

    /// Advances the clock, after a `trip` by the way that a report takes to the fleet. Call it on the
    /// lane, in a loop.
    pub async fn tick(&self, trip: impl Future<Output = ()>) {
        sleep(TICK).await;
        trip.await;
        let (clock, now) = (&mut *self.clock.lock(), Instant::now());
        let took = now - std::mem::replace(&mut clock.ticked, now);
        clock.reading += took.min(MAX_TICK);
        clock.stalled = (took > STALL).then_some(now).or(clock.stalled);
    }

    pub fn now(&self) -> Duration {
        let clock = self.clock.lock();
        clock.reading + clock.ticked.elapsed().min(MAX_TICK)
    }

    /// Whether a connection may just have failed through this controller's fault.
    pub fn has_stalled(&self) -> bool {
        let clock = self.clock.lock();
        clock.ticked.elapsed() > STALL || clock.stalled.is_some_and(|at| at.elapsed() < AFTERMATH)
    }

    /// A timeout by the lane's clock.
    pub async fn timeout<T>(
        &self,
        limit: Duration,
        task: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        let (deadline, mut task) = (self.now() + limit, pin!(task));
        while let Some(left) = deadline.checked_sub(self.now()) {
            if let Ok(result) = timeout(left.max(TICK / 10), &mut task).await {
                return Ok(result);
            }
        }
        Err(Elapsed)
    }

    /// Runs a task once it has one of the `turns`.
    pub async fn in_turn<T>(&self, turns: &Turns, task: impl Future<Output = T>) -> T {
        let (turn, mut task) = (turns.free.acquire().await, pin!(task));
        let quick = self.timeout(turns.longest, &mut task).await;
        drop(turn);
        match quick {
            Ok(result) => result,
            Err(Elapsed) => task.await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures_util::{FutureExt, future::join_all};
    use tokio::sync::watch;

    use super::*;

    #[tokio::test]
    async fn a_task_keeps_its_turn_for_as_long_as_those_turns_allow() {
        let (lane, turns) = (Lane::new(SideRuntime::default()), Turns::new(1, 2 * MAX_TICK));
        let mut first = Box::pin(lane.in_turn(&turns, pending::<()>()));
        let mut second = pin!(lane.in_turn(&turns, async {}));
        // With no tick, the lane's clock stops at `MAX_TICK`.
        assert!(timeout(2 * MAX_TICK, &mut first).await.is_err());
        assert!(second.as_mut().now_or_never().is_none());
        drop(first);
        assert!(second.now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_burst_of_starts_goes_in_turns_and_slow_ones_give_theirs_up() {
        let (lane, begun) = (Lane::new(SideRuntime::default()), watch::Sender::new(0));
        let start = async || {
            begun.send_modify(|count| *count += 1);
            pending::<()>().await
        };
        let starts = (0..=MAX_STARTS).map(|_| lane.in_turn(&lane.starts, start()));
        let (mut burst, mut count) = (pin!(join_all(starts)), begun.subscribe());
        assert!(burst.as_mut().now_or_never().is_none());
        assert_eq!(*begun.borrow(), MAX_STARTS);
        tokio::select! {
            _ = timeout(Duration::from_secs(60), burst) => panic!("the last never had its turn"),
            _ = count.wait_for(|&count| count > MAX_STARTS) => {}
        }
    }

    #[tokio::test]
    async fn no_host_times_out_while_the_fleet_is_locked() {
        let (lane, fleet) = (Lane::new(SideRuntime::default()), tokio::sync::Mutex::new(()));
        let mut silence = pin!(async {
            tokio::select! {
                () = async { loop { lane.tick(async { drop(fleet.lock().await) }).await } } => {}
                _ = lane.timeout(2 * MAX_TICK, pending::<()>()) => {}
            }
        });
        let busy = fleet.lock().await;
        assert!(timeout(6 * MAX_TICK, &mut silence).await.is_err() && lane.has_stalled());
        drop(busy);
        timeout(Duration::from_secs(60), silence).await.expect("the clock has not gone on");
    }
}
