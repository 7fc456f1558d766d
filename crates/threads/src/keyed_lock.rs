//! A mutex for each key, such as a VM's name. Work on one key does not wait for work on another.

use std::collections::BTreeSet;

use parking_lot::{Condvar, Mutex};

/// The keys that are locked.
#[derive(Debug, Default)]
pub struct KeyedLock<K> {
    locked: Mutex<BTreeSet<K>>,
    unlocked: Condvar,
}

/// Unlocks its key when dropped.
#[derive(Debug)]
pub struct KeyGuard<'a, K: Ord> {
    lock: &'a KeyedLock<K>,
    key: K,
}

impl<K: Clone + Ord> KeyedLock<K> {
    /// With no key locked.
    pub const fn new() -> Self {
        Self { locked: Mutex::new(BTreeSet::new()), unlocked: Condvar::new() }
    }

    /// Waits until no other thread has that key.
    pub fn lock(&self, key: impl Into<K>) -> KeyGuard<'_, K> {
        let (key, mut locked) = (key.into(), self.locked.lock());
        self.unlocked.wait_while(&mut locked, |locked| locked.contains(&key));
        locked.insert(key.clone());
        KeyGuard { lock: self, key }
    }
}

impl<K: Ord> Drop for KeyGuard<'_, K> {
    fn drop(&mut self) {
        self.lock.locked.lock().remove(&self.key);
        self.lock.unlocked.notify_all();
    }
}
