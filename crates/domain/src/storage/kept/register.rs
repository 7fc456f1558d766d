//! What a host knows of each domain's seeds, and of where its disks came from: one file for each domain.
//!
//! It is no [ledger](crate::ledger). One that is lost or damaged only has its partial copies removed, and its
//! old disks left alone.

use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_api::MigrationId;
use decant_api::seeds::SeedOrigin;
use decant_libvirt::{Domain, Uuid};
use decant_threads::KeyedLock;
use serde::{Deserialize, Serialize};

use super::seal::Seal;
use crate::durable::{self, PRIVATE, entries, sync_parent};

const DIRECTORY: &str = "/var/lib/libvirt/decant/seeds";

static WRITING: KeyedLock<Uuid> = KeyedLock::new();

/// Names, at random, the contents that a disk had at one time.
pub(crate) type Version = MigrationId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Register {
    pub name: String,
    /// At most one for each path.
    pub seeds: Vec<Seed>,
    /// Of the disks on which the domain runs here.
    pub descents: Vec<Descent>,
    /// The disks that its moves have set aside here, whether or not they are seeds.
    pub left: Vec<Left>,
}

/// A disk that a move has set aside.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Left {
    /// Where it is now.
    pub file: PathBuf,
    /// The disk's path.
    pub path: PathBuf,
    pub place: String,
    /// As its guest has left it.
    pub write_stamp: String,
    pub left_by: MigrationId,
    pub left_ms: u64,
}

/// An older copy of one disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Seed {
    /// The disk's path.
    pub path: PathBuf,
    /// Where the seed is.
    pub file: PathBuf,
    /// See [`decant_vmm::disks::place_id`].
    pub place: String,
    pub format: String,
    pub origin: SeedOrigin,
    /// Set by 0.4.0 for a guest's old disk. Such an entry is only taken back, if it is lent, and forgotten.
    pub left_by: Option<MigrationId>,
    pub state: State,
    /// The space that it is to take, until a copy ahead has first come through.
    pub booked_bytes: u64,
    /// `None` while a move writes it.
    pub expires_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum State {
    /// It is being written, or nobody saw that end.
    Open,
    /// While the `seal` holds, it has the disk's contents of that `version`, or later ones.
    Sealed {
        seal: Seal,
        /// The key `version` is 0.4.0's, whose seeds were never compared.
        #[serde(rename = "compared")]
        version: Option<Version>,
    },
    /// It may have the disk's `real` name, which Prepare needs.
    Lent {
        real: PathBuf,
        write_stamp: String,
        #[serde(rename = "compared")]
        version: Option<Version>,
    },
}

/// Where one of a running domain's disks came from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Descent {
    pub path: PathBuf,
    pub place: String,
    /// That of the guest's arrival. Under any other, the disk may have been restored.
    pub tenure: Tenure,
    /// The moves that have brought its contents, the latest first. Each of them has completed.
    pub moves: Vec<MigrationId>,
}

/// Names the time for which one QEMU has one image open.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    /// The process's identity.
    pub qemu: String,
    /// libvirt's number for the image, which it never gives again in that QEMU.
    pub image: u32,
}

impl Seed {
    /// Whether it is decant's own, and holds nothing that anyone could want. 0.4.0 has listed devices and old
    /// disks too.
    pub fn is_partial_copy(&self) -> bool {
        self.file != self.path && self.left_by.is_none()
    }
}

impl Register {
    /// Takes the place of any other seed of that disk.
    pub fn put(&mut self, seed: Seed) {
        self.seeds.retain(|other| other.path != seed.path);
        self.seeds.push(seed);
    }
}

pub(super) fn read(uuid: Uuid) -> Register {
    let json = fs::read(path_of(uuid)).unwrap_or_default();
    serde_json::from_slice(&json).unwrap_or_default()
}

pub(super) fn all() -> impl Iterator<Item = (Domain, Register)> {
    let uuids = entries(DIRECTORY).filter_map(|path| path.file_name()?.to_str()?.parse().ok());
    uuids.map(|uuid| {
        let register = read(uuid);
        (Domain { name: register.name.clone(), uuid }, register)
    })
}

/// Returns once the change would outlast a power cut. An empty register has no file.
pub(super) fn update(domain: &Domain, change: impl FnOnce(&mut Register)) -> io::Result<()> {
    let (_writing, path) = (WRITING.lock(domain.uuid), path_of(domain.uuid));
    let before = Register { name: domain.name.clone(), ..read(domain.uuid) };
    let mut after = before.clone();
    change(&mut after);
    if after.seeds.is_empty() && after.descents.is_empty() && after.left.is_empty() {
        durable::unless_missing(fs::remove_file(&path).and_then(|()| sync_parent(&path)))
    } else if after != before {
        durable::replace(&path, &serde_json::to_vec(&after)?, PRIVATE)
    } else {
        Ok(())
    }
}

/// Whether a partial copy of that name is one of the domain's seeds.
pub(crate) fn has_seed_at(uuid: Uuid, file: &Path) -> bool {
    read(uuid).seeds.iter().any(|seed| seed.file == file)
}

fn path_of(uuid: Uuid) -> PathBuf {
    Path::new(DIRECTORY).join(uuid.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_register_of_0_4_0_opens_whole_and_proves_no_seed() {
        let seed = |file: &str, left_by: &str, seal: &str| {
            format!(
                r#"{{"path": "/disk", "file": "{file}", "place": "1", "format": "raw", "origin": "left-behind",
                "left_by": {left_by}, "state": {{"sealed": {{"seal": {seal}, "version": {MOVE}}}}},
                "booked_bytes": 0, "expires_ms": null}}"#
            )
        };
        const MOVE: &str = r#""0000000000000007""#;
        let file = r#"{"file": {"bytes": 1, "changed": [2, 3]}}"#;
        let device =
            r#"{"device": {"count": {"since": "a", "sectors": 1}, "bytes": 1, "sample": "b"}}"#;
        let seeds =
            [seed("/old", MOVE, file), seed("/disk", "null", device), seed("/part", "null", file)];
        let json = format!(r#"{{"name": "web", "seeds": [{}]}}"#, seeds.join(","));
        let Register { seeds, .. } = serde_json::from_str(&json).unwrap();
        assert_eq!(Vec::from_iter(seeds.iter().map(Seed::is_partial_copy)), [false, false, true]);
        assert!(seeds.iter().all(|seed| matches!(seed.state, State::Sealed { version: None, .. })));
    }
}
