//! The state of one term of leadership, which the leader's loops and its agent connections share.

mod intake;

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, watch};

use crate::state::{Fleet, Order};
use crate::store::Leadership;
use intake::Intake;

/// What orders, dials and requests ask of the fleet each time. It is read with no wait for the fleet's lock.
#[derive(Clone, Copy, Debug)]
pub(super) struct Glance {
    pub host_count: usize,
    pub has_caught_up: bool,
    pub changes_made: u64,
    pub last_outcome_change: u64,
}

impl Glance {
    fn at(fleet: &Fleet) -> Self {
        Self {
            host_count: fleet.host_count(),
            has_caught_up: fleet.has_caught_up(),
            changes_made: fleet.changes_made(),
            last_outcome_change: fleet.last_outcome_change(),
        }
    }
}

#[derive(Debug)]
pub(super) struct Term {
    pub leadership: Leadership,
    /// When the term began, and the time of day then.
    began: (Instant, u64),
    pub fleet: Mutex<Fleet>,
    /// For the tasks of lanes, which must not block on that lock.
    pub intake: Intake<Fleet>,
    /// Written before that lock is released. So it has all that its reader has seen or done under the
    /// lock, but may lack the effect of a job of the intake that has just answered.
    glance: Mutex<Glance>,
    pub wake_planner: Notify,
    pub wake_saver: Notify,
    /// Signals that what operators are shown may have changed.
    pub changed: watch::Sender<()>,
    /// How many changes are safe in the store.
    pub saved: watch::Sender<u64>,
    /// Set when an agent shows that our term or store is stale: the agent's term, and its host.
    pub stale_term: SetOnce<(u64, String)>,
}

impl Term {
    pub fn new(leadership: Leadership, fleet: Fleet) -> Self {
        Self {
            leadership,
            began: (Instant::now(), now_ms()),
            glance: Glance::at(&fleet).into(),
            fleet: Mutex::new(fleet),
            intake: Intake::new(),
            wake_planner: Notify::new(),
            wake_saver: Notify::new(),
            changed: watch::Sender::new(()),
            saved: watch::Sender::new(0),
            stale_term: SetOnce::new(),
        }
    }

    /// The wall-clock time at the start of the term plus the monotonic time since, so that setting
    /// the clock affects no timeout.
    pub fn steady_ms(&self) -> u64 {
        self.began.1 + self.began.0.elapsed().as_millis() as u64
    }

    /// Steps the fleet. Its windows go by the time of day, however that has been set since. Also
    /// returns for how long that held the lock.
    pub fn step(&self) -> (Vec<Order>, Duration) {
        self.update(|fleet| {
            let (started, steady_ms) = (Instant::now(), self.steady_ms());
            // In whole seconds, or rounding would make it waver.
            fleet.set_clock_offset((now_ms() as i64 - steady_ms as i64) / 1000 * 1000);
            (fleet.step(steady_ms), started.elapsed())
        })
    }

    pub fn glance(&self) -> Glance {
        *self.glance.lock()
    }

    /// Does the jobs of the intake. It blocks, so give it a thread of its own.
    pub async fn keep_taking_in(&self) -> ! {
        loop {
            self.intake.wait().await;
            self.update(|fleet| self.intake.run(fleet));
        }
    }

    pub fn read<T>(&self, read: impl FnOnce(&Fleet) -> T) -> T {
        read(&self.fleet.lock())
    }

    /// Changes the fleet, and wakes whoever should know.
    pub fn update<T>(&self, update: impl FnOnce(&mut Fleet) -> T) -> T {
        let mut fleet = self.fleet.lock();
        fleet.note_time(self.steady_ms());
        let result = update(&mut fleet);
        if fleet.needs_step() {
            self.wake_planner.notify_one();
        }
        if fleet.changes_made() > fleet.changes_saved() {
            self.wake_saver.notify_one();
        }
        *self.glance.lock() = Glance::at(&fleet);
        drop(fleet);
        self.changed.send_replace(());
        result
    }
}

pub(super) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
