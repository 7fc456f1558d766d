//! The latest migrations that ended in one way, for whoever asks after a restart of the agent.

use std::fmt::Debug;
use std::fs::File;
use std::io;
use std::marker::PhantomData;
use std::path::PathBuf;

use decant_api::MigrationId;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::files;

const LENGTH: usize = 1024;

/// Keeps one change from undoing another.
static LOCK: Mutex<()> = Mutex::new(());

/// A file that is synced at each change. A migration that it lacks is only in doubt.
pub struct History<T = MigrationId>(PathBuf, PhantomData<T>);

impl<T: Debug + PartialEq + Serialize + DeserializeOwned + Clone> History<T> {
    pub fn at(path: PathBuf) -> Self {
        Self(path, PhantomData)
    }

    pub fn contains(&self, migration: T) -> bool {
        self.read().contains(&migration)
    }

    pub fn set(&self, migration: T, is_in: bool) {
        let (_lock, mut all) = (LOCK.lock(), self.read());
        if all.contains(&migration) == is_in {
            return;
        }
        all.retain(|it| *it != migration);
        if is_in {
            all.insert(0, migration.clone());
            all.truncate(LENGTH);
        }
        if let Err(error) = self.write(&all) {
            tracing::warn!(?migration, path = ?self.0, %error, "cannot note how a migration has ended");
        }
    }

    fn write(&self, all: &[T]) -> io::Result<()> {
        files::write(&self.0, &all)?;
        self.0.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_all())
    }

    /// The latest come first.
    pub fn read(&self) -> Vec<T> {
        files::read_unless_damaged(&self.0).ok().flatten().unwrap_or_default()
    }
}
