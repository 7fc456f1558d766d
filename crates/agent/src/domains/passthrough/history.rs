//! The latest migrations that ended in one way, for whoever asks after a restart of the agent.

use std::collections::VecDeque;
use std::path::PathBuf;

use decant_api::MigrationId;
use parking_lot::Mutex;

use crate::files;

const LENGTH: usize = 1024;

/// Keeps one change from undoing another.
static LOCK: Mutex<()> = Mutex::new(());

/// A file in `state_dir`. It needs no sync, since a migration that it lacks is only in doubt.
pub struct History(pub PathBuf);

impl History {
    pub fn contains(&self, id: MigrationId) -> bool {
        self.read().contains(&id)
    }

    pub fn set(&self, id: MigrationId, is_in: bool) {
        let (_lock, mut ids) = (LOCK.lock(), self.read());
        ids.retain(|it| *it != id);
        if is_in {
            ids.push_front(id);
            ids.truncate(LENGTH);
        }
        if let Err(error) = files::write(&self.0, &ids) {
            tracing::warn!(%id, path = ?self.0, %error, "cannot note how a migration has ended");
        }
    }

    fn read(&self) -> VecDeque<MigrationId> {
        files::read_unless_damaged(&self.0).ok().flatten().unwrap_or_default()
    }
}
