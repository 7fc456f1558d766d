//! The one way to a flow's copies. It lets a session write only once every earlier one has stopped for good.
//!
//! A frame of a broken session may still be in a socket, or its thread in the middle of a write, when the
//! source has long sent newer contents for the same blocks. So each call holds the lock for reading, and a
//! new session takes it for writing before its first: that waits out the calls under way, and turns away
//! all that come later.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use decant_protocol::blocks::Failure;
use decant_sabotage::Sabotage;
use decant_vmm::blocks::DiskWriter;
use parking_lot::RwLock;

pub type Disks = [Arc<dyn DiskWriter>];

/// Why a call was not made, or failed.
#[derive(Debug, PartialEq, Eq)]
pub enum Shut {
    /// The session is over.
    Stale,
    /// A disk has failed. What it had acknowledged may be lost, so no later flush can be believed.
    Failed(Failure),
}

pub struct Gate {
    state: RwLock<State>,
    failure: OnceLock<Failure>,
    /// The calls that are under way, or wait for the lock.
    calls: AtomicUsize,
}

struct State {
    /// Empty once the flow is closed.
    disks: Box<Disks>,
    /// The latest session, and whether it has flushed.
    turn: (u64, bool),
}

impl Gate {
    pub fn new(disks: Vec<Arc<dyn DiskWriter>>) -> Self {
        let state = State { disks: disks.into(), turn: (0, true) };
        Self { state: state.into(), failure: OnceLock::new(), calls: 0.into() }
    }

    /// Makes `call` for `session`, beside its others.
    pub fn enter<T>(
        &self,
        session: u64,
        call: impl FnOnce(&Disks) -> io::Result<T>,
    ) -> Result<T, Shut> {
        self.count(|| {
            if self.state.read().turn < (session, false) && !Sabotage::LateBlocksLand.is_on() {
                let turn = &mut self.state.write().turn;
                *turn = (session, false).max(*turn);
            }
            let state = self.state.read();
            let is_let_in = Sabotage::LateBlocksLand.is_on() && !state.disks.is_empty();
            if state.turn != (session, false) && !is_let_in {
                return Err(Shut::Stale);
            }
            self.make(|| call(&state.disks))
        })
    }

    /// Flushes every disk, and ends the session.
    pub fn flush(&self, session: u64) -> Result<(), Shut> {
        self.count(|| {
            let mut state = self.state.write();
            if state.turn > (session, false) {
                return Err(Shut::Stale);
            }
            state.turn = (session, true);
            let disks = state.disks.iter().filter(|_| !Sabotage::SeedNotFlushed.is_on());
            self.make(|| disks.into_iter().try_for_each(|disk| disk.flush()))
        })
    }

    /// Waits for the calls under way, and drops the disks.
    pub fn close(&self) {
        *self.state.write() = State { disks: Box::default(), turn: (u64::MAX, true) };
    }

    pub fn is_busy(&self) -> bool {
        self.calls.load(Relaxed) > 0
    }

    fn count<T>(&self, call: impl FnOnce() -> T) -> T {
        self.calls.fetch_add(1, Relaxed);
        let outcome = call();
        self.calls.fetch_sub(1, Relaxed);
        outcome
    }

    fn make<T>(&self, call: impl FnOnce() -> io::Result<T>) -> Result<T, Shut> {
        if let Some(failure) = self.failure.get() {
            return Err(Shut::Failed(failure.clone()));
        }
        call().map_err(|error| {
            use io::ErrorKind::{QuotaExceeded, StorageFull};
            let is_full = matches!(error.kind(), StorageFull | QuotaExceeded);
            let first = self.failure.get_or_init(|| Failure { is_full, text: error.to_string() });
            Shut::Failed(first.clone())
        })
    }
}
