//! The latest migrations that ended in one way, for whoever asks after a restart of the agent.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::PathBuf;

use decant_api::MigrationId;
use parking_lot::Mutex;

use crate::files;

const LENGTH: usize = 1024;

/// Keeps one change from undoing another.
static LOCK: Mutex<()> = Mutex::new(());

/// A file that is synced at each change. A migration that it lacks is only in doubt.
pub struct History(pub PathBuf);

impl History {
    pub fn contains(&self, id: MigrationId) -> bool {
        self.read().contains(&id)
    }

    pub fn set(&self, id: MigrationId, is_in: bool) {
        let (_lock, mut ids) = (LOCK.lock(), self.read());
        if ids.contains(&id) == is_in {
            return;
        }
        ids.retain(|it| *it != id);
        if is_in {
            ids.push_front(id);
            ids.truncate(LENGTH);
        }
        if let Err(error) = self.write(&ids) {
            tracing::warn!(%id, path = ?self.0, %error, "cannot note how a migration has ended");
        }
    }

    fn write(&self, ids: &VecDeque<MigrationId>) -> io::Result<()> {
        files::write(&self.0, ids)?;
        self.0.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())
    }

    fn read(&self) -> VecDeque<MigrationId> {
        files::read_unless_damaged(&self.0).ok().flatten().unwrap_or_default()
    }
}
