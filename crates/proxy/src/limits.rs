//! Bounds what callers can make the proxy hold before libvirtd has judged them. Anyone who can open
//! the socket is such a caller, and libvirtd's own limits see only what the proxy passes on.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

/// Nova has one. Root's are not counted.
const CONNECTIONS_OF_A_USER: usize = 64;
/// One person may have many user ids.
const CONNECTIONS_OF_ALL_USERS: usize = 128;

/// A packet of a stream has 256 KiB, and a domain's XML less. A message may have 32 MiB.
pub const LARGE_MESSAGE_BYTES: u32 = 512 << 10;
/// Those that all callers but root have in the proxy at once.
const LARGE_MESSAGES: usize = 2;

/// A number of places.
pub struct Slots {
    free: Mutex<usize>,
    freed: Condvar,
}

/// One place, until it is dropped.
pub struct Slot(Arc<Slots>);

impl Slots {
    pub fn new(count: usize) -> Arc<Self> {
        Arc::new(Self { free: count.into(), freed: Condvar::new() })
    }

    /// Waits for a place.
    pub fn take(self: &Arc<Self>) -> Slot {
        let mut free = self.free.lock();
        self.freed.wait_while(&mut free, |free| *free == 0);
        *free -= 1;
        Slot(self.clone())
    }

    fn try_take(self: &Arc<Self>) -> Option<Slot> {
        let mut free = self.free.lock();
        *free = free.checked_sub(1)?;
        Some(Slot(self.clone()))
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        *self.0.free.lock() += 1;
        self.0.freed.notify_one();
    }
}

/// Who is connected.
pub struct Callers {
    all: Arc<Slots>,
    by_user: BTreeMap<u32, Arc<Slots>>,
    large_messages: Arc<Slots>,
}

/// What one connection may use.
pub struct Admission {
    _connection: Option<[Slot; 2]>,
    pub large_messages: Arc<Slots>,
}

impl Callers {
    pub fn new() -> Self {
        let (all, large_messages) =
            (Slots::new(CONNECTIONS_OF_ALL_USERS), Slots::new(LARGE_MESSAGES));
        Self { all, by_user: BTreeMap::new(), large_messages }
    }

    /// `None` if there are too many connections.
    pub fn admit(&mut self, user: u32) -> Option<Admission> {
        if user == 0 {
            return Some(Admission {
                _connection: None,
                large_messages: Slots::new(LARGE_MESSAGES),
            });
        }
        self.by_user.retain(|_, slots| Arc::strong_count(slots) > 1);
        let own = self.by_user.entry(user).or_insert_with(|| Slots::new(CONNECTIONS_OF_A_USER));
        let _connection = Some([own.try_take()?, self.all.try_take()?]);
        Some(Admission { _connection, large_messages: self.large_messages.clone() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn x12_one_user_cannot_take_every_connection_and_root_always_has_one() {
        let mut callers = Callers::new();
        let mut crowd = |user| Vec::from_iter((0..300).filter_map(|_| callers.admit(user)));
        let crowds = [7, 8, 9, 0].map(&mut crowd);
        assert_eq!(crowds.each_ref().map(Vec::len), [64, 64, 0, 300]);
        drop(crowds);
        assert_eq!(crowd(7).len(), 64);
    }
}
