//! Keeps recovery and a move from working on one domain at once.

use decant_libvirt::Uuid;
use decant_threads::KeyedLock;
use parking_lot::Mutex;

/// Held for a pass of recovery, and while a move enters itself in the ledger.
pub(super) static PASSES: KeyedLock<Uuid> = KeyedLock::new();

static CLAIMED: Mutex<Vec<Uuid>> = Mutex::new(Vec::new());

/// Keeps recovery from a domain that an arrival will see to.
pub(crate) struct Claim(Uuid);

impl Claim {
    pub fn new(uuid: Uuid) -> Self {
        CLAIMED.lock().push(uuid);
        Self(uuid)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut claimed = CLAIMED.lock();
        if let Some(index) = claimed.iter().position(|uuid| *uuid == self.0) {
            claimed.swap_remove(index);
        }
    }
}

pub(crate) fn is_claimed(uuid: Uuid) -> bool {
    CLAIMED.lock().contains(&uuid)
}
