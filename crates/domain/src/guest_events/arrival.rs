//! What a destination does for a guest's events before it first lets the guest run.

use std::fs;
use std::path::PathBuf;

use decant_libvirt::{Connection, Error};

use super::{reboot, watchdog};
use crate::carrier::sockets::private_directory;
use crate::copy::DomainCopy;
use crate::resume_blocker::give_file;

/// In QEMU's own directory, so it outlives the agent and goes with the domain.
const REBOOT_MARKER: &str = "decant-reboot";

/// Call it before the commit, with the state that the source has sent.
pub fn note_state(copy: &DomainCopy, state: &[u8]) -> Result<(), decant_vmm::Error> {
    if reboot::is_noted(state, copy.is_streamed()) {
        give_file(&copy.domain, REBOOT_MARKER, &[])
            .map_err(|error| copy.blame("take its pending reboot", error))?;
    }
    Ok(())
}

/// Call it after Finish, with no job open, until it succeeds. The guest should still be paused.
pub fn before_resume(copy: &DomainCopy, connection: &mut Connection) -> Result<(), Error> {
    if let Some(marker) = reboot_marker(copy) {
        reboot::make_pending(connection, &copy.domain)?;
        _ = fs::remove_file(marker);
    }
    // QEMU's own stream has brought every page.
    if copy.is_streamed() { Ok(()) } else { watchdog::hold(connection, &copy.domain) }
}

fn reboot_marker(copy: &DomainCopy) -> Option<PathBuf> {
    let marker = private_directory(copy.process().ok()?).ok()?.join(REBOOT_MARKER);
    marker.symlink_metadata().is_ok().then_some(marker)
}
