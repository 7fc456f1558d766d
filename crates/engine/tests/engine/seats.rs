//! Limits how many tests run at once.
//!
//! Every guest and engine here shares one address space, and so one mmap lock, as no real ones do.
//! With dozens protecting, scanning and collapsing at once, each stalls for longer than the engine's
//! timeouts, and tests meet faults that they did not ask for.

use std::cell::OnceCell;

use parking_lot::{Condvar, Mutex};

const SEATS: usize = 4;

static FREE: Mutex<usize> = Mutex::new(SEATS);
static FREED: Condvar = Condvar::new();

struct Seats(usize);

thread_local!(static HELD: OnceCell<Seats> = const { OnceCell::new() });

/// Waits for a seat, which the test keeps until its thread ends.
pub fn take_one() {
    take(1);
}

/// Waits until no other test runs. Call it before making a pair.
pub fn take_all() {
    take(SEATS);
}

fn take(count: usize) {
    HELD.with(|held| {
        held.get_or_init(|| {
            let mut free = FREE.lock();
            FREED.wait_while(&mut free, |free| *free < count);
            *free -= count;
            Seats(count)
        });
    });
}

impl Drop for Seats {
    fn drop(&mut self) {
        *FREE.lock() += self.0;
        FREED.notify_all();
    }
}
