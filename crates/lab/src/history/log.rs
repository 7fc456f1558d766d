//! The history while it is being written.

use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::History;
use crate::clock::{self, Seconds};

/// A [`History`] that threads add to and wait on.
#[derive(Default)]
pub struct Log {
    history: Mutex<History>,
    changed: Condvar,
}

impl Log {
    /// The history so far. Hold it only briefly.
    pub fn read(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    /// Adds to the history, and wakes whoever waits on it.
    pub fn write<T>(&self, change: impl FnOnce(&mut History) -> T) -> T {
        let result = change(&mut self.history.lock());
        self.changed.notify_all();
        result
    }

    /// Waits until `find` finds something, or until the deadline.
    pub fn wait_for<T>(
        &self,
        deadline: Seconds,
        mut find: impl FnMut(&History) -> Option<T>,
    ) -> Option<T> {
        let (mut history, deadline) =
            (self.history.lock(), Instant::now() + clock::until(deadline));
        loop {
            if let Some(found) = find(&history) {
                return Some(found);
            }
            if self.changed.wait_until(&mut history, deadline).timed_out() {
                return find(&history);
            }
        }
    }

    /// Waits until `holds` does, and returns whether that was by the deadline.
    pub fn wait_until(&self, deadline: Seconds, holds: impl Fn(&History) -> bool) -> bool {
        self.wait_for(deadline, |history| holds(history).then_some(())).is_some()
    }
}
