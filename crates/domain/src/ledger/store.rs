//! A record in a file, which one sync changes, and which needs no room on the disk for that.
//!
//! The file is made full of spaces. Each change overwrites the next of those with a line, `CHECKSUM JSON`,
//! that has the whole record, and the last line whose checksum holds is the record. So a torn write leaves
//! the record as it was, a reader needs no lock, and the file system has no metadata to commit.
//!
//! Only threads exclude each other. A move's guard writes while its agent is frozen, so it could not wait
//! for that agent's lock. All that it writes, the agent writes again as it thaws.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use decant_threads::KeyedLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::reserve::with_room;
use crate::durable::{self, PUBLIC, sync_parent, unless_missing};

static WRITING: KeyedLock<PathBuf> = KeyedLock::new();

/// How a change is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Durability {
    /// It is synced, and leaves room for the changes of a pause.
    Synced,
    /// It takes one sync, of that room.
    InPause,
    /// A power cut may undo it.
    Unsynced,
}

/// The default if there is no file.
pub(super) fn read<T: Default + DeserializeOwned>(path: &Path) -> io::Result<T> {
    parse(path, &contents_of(path)?)
}

/// A record that is the default has no file.
pub(super) fn update<T: Default + DeserializeOwned + Serialize>(
    path: &Path,
    durability: Durability,
    change: impl FnOnce(&mut T),
) -> io::Result<()> {
    let _writing = WRITING.lock(path);
    let contents = contents_of(path)?;
    let mut record = parse(path, &contents)?;
    let before = serde_json::to_string(&record)?;
    change(&mut record);
    let json = serde_json::to_string(&record)?;
    let syncs = durability != Durability::Unsynced;
    if json == before {
        return Ok(());
    } else if json == serde_json::to_string(&T::default())? {
        unless_missing(fs::remove_file(path))?;
        return if syncs { sync_parent(path) } else { Ok(()) };
    }
    // The first line break ends whatever a torn write has left.
    let line = format!("\n{} {json}\n", checksum(json.as_bytes()));
    let (end, room_for_pause) = (contents.trim_ascii_end().len(), 4 * line.len() + 4096);
    let room = (contents.len() - end).checked_sub(line.len());
    if room.is_none_or(|room| durability == Durability::Synced && room < room_for_pause) {
        let mut fresh = line.clone().into_bytes();
        fresh.resize((2 * room_for_pause).next_multiple_of(4096), b' ');
        match with_room(|| durable::replace(path, &fresh, PUBLIC)) {
            // The old file is still in place.
            Err(error) if error.kind() == io::ErrorKind::StorageFull && room.is_some() => {}
            replaced => return replaced,
        }
    }
    // A file system that copies on write needs room all the same.
    with_room(|| {
        let file = File::options().write(true).open(path)?;
        file.write_all_at(line.as_bytes(), end as u64)?;
        if syncs { file.sync_data() } else { Ok(()) }
    })
}

fn contents_of(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        contents => contents,
    }
}

/// No crash damages a record. To take one for empty could let a guest start on a stale disk.
fn parse<T: Default + DeserializeOwned>(path: &Path, contents: &[u8]) -> io::Result<T> {
    if contents.is_empty() {
        return Ok(T::default());
    }
    let last = contents.rsplit(|&byte| byte == b'\n').find_map(|line| {
        let (sum, json) = line.split_at_checked(17)?;
        (sum[0] != b' ' && sum.starts_with(checksum(json).as_bytes())).then_some(json)
    });
    serde_json::from_slice(last.unwrap_or_default()).map_err(|error| {
        let why = format!(
            "{} is damaged, or is a later release's ({error}); see docs/ledger.md",
            path.display()
        );
        io::Error::new(io::ErrorKind::InvalidData, why)
    })
}

fn checksum(json: &[u8]) -> String {
    format!("{:016x}", xxh3_64(json))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::Durability::*;
    use super::*;

    fn set(path: &Path, durability: Durability, text: &str) {
        update(path, durability, |record: &mut String| *record = text.into()).unwrap();
    }

    #[test]
    fn a_torn_write_leaves_the_old_record_or_the_new() {
        let home = tempfile::tempdir().unwrap();
        let path = home.path().join("record");
        set(&path, Synced, "old");
        let old = fs::read(&path).unwrap();
        set(&path, InPause, "a new one");
        let new = fs::read(&path).unwrap();
        for cut in 0..=new.trim_ascii_end().len() {
            for (head, tail) in [(&old, &new), (&new, &old)] {
                fs::write(&path, [&head[..cut], &tail[cut..]].concat()).unwrap();
                assert!(["old", "a new one"].contains(&&*read::<String>(&path).unwrap()));
                set(&path, Unsynced, "next");
                assert_eq!(read::<String>(&path).unwrap(), "next");
            }
        }
    }

    #[test]
    fn a_pause_always_writes_in_place() {
        let home = tempfile::tempdir().unwrap();
        let path = home.path().join("record");
        let place = || path.metadata().map(|file| (file.ino(), file.len())).unwrap();
        for bytes in (1..20_000).step_by(997) {
            set(&path, Synced, &"a".repeat(bytes));
            let before = place();
            for letter in ["b", "c", "d", "e"] {
                set(&path, InPause, &letter.repeat(bytes + 900));
            }
            assert_eq!(place(), before);
            assert_eq!(read::<String>(&path).unwrap(), "e".repeat(bytes + 900));
        }
        set(&path, Synced, "");
        assert!(!path.exists());
    }

    #[test]
    fn a_damaged_record_is_not_taken_for_empty() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "0000000000000000 \"text\"\n").unwrap();
        assert_eq!(read::<String>(file.path()).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
