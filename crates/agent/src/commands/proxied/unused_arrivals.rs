//! The latest moves to this host whose guests never ran here.
//!
//! The list outlasts a reboot, since a source that has lost power puts its disks back only on this word.
//! A move that it lacks is only in doubt.

use std::fs::File;
use std::io;
use std::path::Path;

use decant_api::MigrationId;

use crate::files;

const PATH: &str = "/var/lib/libvirt/decant-unused-arrivals";
const LENGTH: usize = 1024;

/// A move, and its source.
type Unused = (MigrationId, String);

/// The latest come first.
pub fn read() -> Vec<Unused> {
    files::read_unless_damaged(Path::new(PATH)).ok().flatten().unwrap_or_default()
}

/// Only one thread may call this.
pub fn note(arrival: Unused) {
    let mut all = read();
    if all.contains(&arrival) {
        return;
    }
    all.insert(0, arrival);
    all.truncate(LENGTH);
    if let Err(error) = write(&all) {
        tracing::warn!(arrival = ?all[0], %error, "cannot note that a guest never ran here");
    }
}

fn write(all: &[Unused]) -> io::Result<()> {
    files::write(Path::new(PATH), &all)?;
    Path::new(PATH).ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())
}
