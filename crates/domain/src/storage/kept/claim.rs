//! A domain's seeds have one user at a time: a move, a pass of a copy ahead, or a chore.

use std::collections::BTreeMap;

use decant_libvirt::Uuid;
use parking_lot::Mutex;

static CLAIMS: Mutex<BTreeMap<Uuid, User>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum User {
    Move,
    /// It ends soon, or gives way to a move.
    Other,
}

/// Dropping it frees the seeds.
#[derive(Debug)]
pub(super) struct Claim(Uuid);

impl Claim {
    /// It says who has them otherwise.
    pub fn take(uuid: Uuid, user: User) -> Result<Self, User> {
        let mut claims = CLAIMS.lock();
        if let Some(other) = claims.get(&uuid) {
            return Err(*other);
        }
        claims.insert(uuid, user);
        Ok(Self(uuid))
    }

    pub fn user(uuid: Uuid) -> Option<User> {
        CLAIMS.lock().get(&uuid).copied()
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        CLAIMS.lock().remove(&self.0);
    }
}
