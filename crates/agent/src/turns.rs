//! Commands on one VM take turns, so a repeat finds the first one done. Other VMs do not wait.

use std::collections::HashSet;

use parking_lot::{Condvar, Mutex};

#[derive(Debug, Default)]
pub struct Turns {
    taken: Mutex<HashSet<String>>,
    given_back: Condvar,
}

/// Lasts until it is dropped.
pub struct Turn<'a> {
    turns: &'a Turns,
    vm: &'a str,
}

impl Turns {
    pub fn take<'a>(&'a self, vm: &'a str) -> Turn<'a> {
        let mut taken = self.taken.lock();
        self.given_back.wait_while(&mut taken, |taken| taken.contains(vm));
        taken.insert(vm.into());
        Turn { turns: self, vm }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.taken.lock().remove(self.vm);
        self.turns.given_back.notify_all();
    }
}
