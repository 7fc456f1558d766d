//! How this host's latest moves have ended, where the other host may need to hear that after a power cut.
//!
//! A move that the list lacks is only in doubt, and an operator can settle that.

use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_api::MigrationId;
use serde::{Deserialize, Serialize};

use super::{DIRECTORY, Durability, store};
use crate::durable::{sync_parent, unless_missing};

pub(super) const FILE: &str = "outcomes";

/// Of each [`Kind`] that is reported to a controller.
const MAX_REPORTED: usize = 256;
/// Of each that is told only to whoever asks.
const MAX_UNREPORTED: usize = 1024;

/// How one move has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// The move.
    pub id: MigrationId,
    /// Its other host. `None` if the move's record was lost.
    pub peer: Option<String>,
    /// What this host knows.
    pub kind: Kind,
    /// The domain's name, for [`Kind::MayHaveRun`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vm: Option<String>,
}

/// What one host knows of a move's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// The guest never ran on this destination.
    NeverRan,
    /// The same, and its source puts the guest's files back only on this word.
    NeverRanOnFiles,
    /// This destination was about to resume the guest, on whole copies of its files.
    MayHaveRun,
    /// This source has resumed its held copy.
    Resumed,
    /// This source has discarded its held copy.
    Discarded,
    /// The same, on the word that another host has the whole VM.
    Left,
}

/// The latest come last.
pub fn all() -> Vec<Outcome> {
    store::read(&path()).unwrap_or_default()
}

/// Set if the guest of that move may have run on this host.
pub fn run_of(id: MigrationId) -> Option<Outcome> {
    // Recovery moves it from the first to the second.
    let in_ledgers = Vec::from_iter(super::all().filter_map(|(_, ledger)| ledger.named_run()));
    in_ledgers.into_iter().chain(all()).find(|run| run.id == id && run.kind == Kind::MayHaveRun)
}

/// Takes the place of any other outcome of that move.
pub fn keep(outcome: Outcome) -> io::Result<()> {
    update(&path(), |all| add(all, outcome.clone()))
}

/// For a move that is tried again under the same ID.
pub(crate) fn forget(id: MigrationId) -> io::Result<()> {
    update(&path(), |all| all.retain(|outcome| outcome.id != id))
}

/// A damaged list is dropped, or it would bar every arrival.
pub(super) fn update(path: &Path, change: impl Fn(&mut Vec<Outcome>)) -> io::Result<()> {
    match store::update(path, Durability::Synced, &change) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!(%error, "forgetting how this host's earlier moves have ended");
            unless_missing(fs::remove_file(path).and_then(|()| sync_parent(path)))?;
            store::update(path, Durability::Synced, change)
        }
        updated => updated,
    }
}

pub(super) fn add(all: &mut Vec<Outcome>, new: Outcome) {
    all.retain(|old| old.id != new.id);
    let max_kept = if matches!(new.kind, Kind::NeverRan | Kind::MayHaveRun) {
        MAX_UNREPORTED
    } else {
        MAX_REPORTED
    };
    let mut alike = (0..all.len()).filter(|&index| all[index].kind == new.kind);
    if let Some(oldest) = alike.nth_back(max_kept - 1) {
        all.remove(oldest);
    }
    all.push(new);
}

fn path() -> PathBuf {
    Path::new(DIRECTORY).join(FILE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_list_is_begun_anew() {
        let home = tempfile::tempdir().unwrap();
        let path = home.path().join(FILE);
        fs::write(&path, "damaged").unwrap();
        let id = "00000000000000a1".to_owned().try_into().unwrap();
        let outcome = Outcome { id, peer: None, kind: Kind::Resumed, vm: None };
        update(&path, |all| add(all, outcome.clone())).unwrap();
        assert_eq!(store::read::<Vec<Outcome>>(&path).unwrap(), [outcome]);
    }
}
