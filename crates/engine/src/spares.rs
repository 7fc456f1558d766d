//! Buffers that are kept between uses, for all of a host's moves to share. See journal/agent-memory.md.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// More are freed, so that the largest burst is not kept for good.
const MAX_KEPT: usize = 32;

/// The last to come back is the first to go, since it may still be in a cache.
pub struct Spares<T>(Mutex<Vec<T>>);

impl<T> Default for Spares<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Spares<T> {
    pub fn take(&self) -> Option<T> {
        self.0.lock().pop()
    }

    #[cfg(test)]
    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    pub fn give_back(&self, spare: T) {
        let mut kept = self.0.lock();
        if kept.len() < MAX_KEPT {
            kept.push(spare);
        }
    }
}

/// A value for the whole process, which is freed whenever nobody holds it.
pub struct Shared<T>(Mutex<Weak<T>>);

impl<T: Default> Shared<T> {
    pub const fn new() -> Self {
        Self(Mutex::new(Weak::new()))
    }

    pub fn get(&self) -> Arc<T> {
        let mut current = self.0.lock();
        let value = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&value);
        value
    }
}
