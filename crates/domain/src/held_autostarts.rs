//! Holds a boot's autostarts back until a controller has said whose each guest is.
//!
//! A host cannot tell that it has booted on an old copy of its disk, whose ledgers lack the moves since. So once
//! a controller has watched the host, libvirt's hook refuses each autostart, and leaves a note of it. The agent
//! reports the notes, and then makes that start, or enters the departure that the ledger lacks.
//! See `journal/bug-old-disk-autostarts-a-guest.md`.

use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_libvirt::{Domain, Uuid};

use crate::durable::{self, PUBLIC, entries};

/// `packaging/libvirt-hook` has these two paths too.
const HAS_CONTROLLER: &str = "/var/lib/libvirt/decant-has-controller";
const NOTES: &str = "/run/libvirt/decant-held-autostarts";

/// From now on, each boot's autostarts wait for a controller.
pub fn hold_at_boots() -> io::Result<()> {
    let file = Path::new(HAS_CONTROLLER);
    if file.exists() { Ok(()) } else { durable::replace(file, b"", PUBLIC) }
}

/// Whether any autostart of this boot still waits.
pub fn is_any_held() -> bool {
    entries(NOTES).next().is_some()
}

/// The UUIDs of the `inactive` domains whose autostarts wait. It drops the notes of all others.
pub(crate) fn held_among(inactive: &[Domain]) -> Vec<String> {
    let mut held = Vec::new();
    for note in entries(NOTES) {
        match inactive.iter().find(|domain| note == note_of(domain.uuid)) {
            Some(domain) => held.push(domain.uuid.to_string()),
            None => _ = fs::remove_file(note),
        }
    }
    held.sort();
    held
}

pub(crate) fn note_of(uuid: Uuid) -> PathBuf {
    Path::new(NOTES).join(uuid.to_string())
}
