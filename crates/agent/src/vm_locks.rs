//! A mutex for each VM. Commands on one VM are serialised, so a retry finds the first try done,
//! while commands on other VMs do not wait.

use std::collections::HashSet;

use parking_lot::{Condvar, Mutex};

#[derive(Debug, Default)]
pub struct VmLocks {
    locked: Mutex<HashSet<String>>,
    unlocked: Condvar,
}

/// Unlocks its VM when dropped.
pub struct VmLockGuard<'a> {
    locks: &'a VmLocks,
    vm: &'a str,
}

impl VmLocks {
    pub fn lock<'a>(&'a self, vm: &'a str) -> VmLockGuard<'a> {
        let mut locked = self.locked.lock();
        self.unlocked.wait_while(&mut locked, |locked| locked.contains(vm));
        locked.insert(vm.into());
        VmLockGuard { locks: self, vm }
    }
}

impl Drop for VmLockGuard<'_> {
    fn drop(&mut self) {
        self.locks.locked.lock().remove(self.vm);
        self.locks.unlocked.notify_all();
    }
}
