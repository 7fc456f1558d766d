//! Where idle workers sleep. The last to park is the first to wake, so a light load stays on the
//! same one or two threads, whose buffers are in cache.

use std::thread::{self, Thread};

use parking_lot::{Mutex, MutexGuard};

#[derive(Default)]
pub struct Parking(Mutex<State>);

/// Counts wake-ups. A worker reads it before it looks for work, so that it cannot miss one.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Epoch(u64);

#[derive(Default)]
struct State {
    epoch: Epoch,
    parked: Vec<Thread>,
    /// How many workers [stand aside](Parking::stand_aside).
    aside: usize,
}

impl Parking {
    pub fn epoch(&self) -> Epoch {
        self.0.lock().epoch
    }

    /// Sleeps until the next wake-up, unless there has been one since `epoch`.
    pub fn park(&self, epoch: Epoch) {
        let (mut state, this) = (self.0.lock(), thread::current());
        if state.epoch == epoch {
            state.parked.push(this.clone());
            while state.parked.iter().any(|parked| parked.id() == this.id()) {
                MutexGuard::unlocked(&mut state, thread::park);
            }
        }
    }

    /// Does a long `task`, for which the link must not wait. Another worker takes the caller's place.
    pub fn stand_aside<T>(&self, task: impl FnOnce() -> T) -> T {
        self.0.lock().aside += 1;
        self.wake_one();
        let result = task();
        self.0.lock().aside -= 1;
        result
    }

    /// Wakes a worker, if more than `keep` are parked or stand aside.
    pub fn wake_above(&self, keep: usize) {
        let mut state = self.0.lock();
        state.epoch.0 += 1;
        let woken = if state.parked.len() + state.aside > keep { state.parked.pop() } else { None };
        drop(state);
        if let Some(woken) = woken {
            woken.unpark();
        }
    }

    pub fn wake_one(&self) {
        self.wake_above(0);
    }

    pub fn wake_all(&self) {
        let mut state = self.0.lock();
        state.epoch.0 += 1;
        state.parked.drain(..).for_each(|parked| parked.unpark());
    }
}
