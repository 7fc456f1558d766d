//! The NBD server that decant starts in a guest's QEMU, and the two ways in which a client can end that QEMU.
//!
//! - QEMU 7.2 hangs for good if its server is stopped during a client's handshake. So the server's owner keeps
//!   its handshakes apart from [`stop`], and a guard first [shuts a silent agent out](decant_vmm::Whereabouts::cut_relay).
//! - An old QEMU [aborts](aborts_in_io_threads) when a client hangs up on a disk that an I/O thread serves.
//!
//! See `journal/bug-qh1-nbd-server-ends-qemu.md`.

use std::fs;
use std::path::{Path, PathBuf};

use decant_libvirt::disks::{Disk, IoThread};
use decant_libvirt::{Connection, Domain, Error};
use decant_vmm::closed_socket;
use serde_json::json;

use super::mirror::jobs::Jobs;
use super::text;
use crate::Libvirt;

/// What stops the server. QEMU answers the first only once it has seen to the clients that have hung up.
pub(crate) const STOP: [&str; 2] = ["query-name", "nbd-server-stop"];

/// Whether QEMU's one server is decant's, at that `socket`.
pub(crate) fn is_at(socket: &Path) -> bool {
    socket.exists() || closed_socket(socket).exists()
}

/// No handshake with it may be under way. A server that does not run counts as stopped.
pub(crate) fn stop(monitor: &mut Connection, domain: &Domain, socket: &Path) -> Result<(), Error> {
    match STOP.iter().try_for_each(|command| monitor.qmp(domain, command, json!({})).map(drop)) {
        Ok(()) | Err(Error::Monitor(_)) => {
            _ = fs::remove_file(socket);
            _ = fs::remove_file(closed_socket(socket));
            Ok(())
        }
        failure => failure,
    }
}

/// Whether the domain's QEMU may abort when a client hangs up on a disk that an I/O thread serves.
pub(crate) fn aborts_in_io_threads(
    monitor: &mut Connection,
    domain: &Domain,
) -> Result<bool, Error> {
    // The assertion came with a security fix in 7.2.14, which distributions have put into other versions too.
    Ok(Jobs(monitor, domain).version()? < (8, 2, 3))
}

/// On a destination: fails if its QEMU would abort at the end of the copy of one of the `disks`, whose places are
/// `copied`. That QEMU runs no guest yet, so only a controller's I/O thread serves them.
pub(crate) fn check_takes_copies(
    host: &Libvirt,
    disks: &[Disk],
    copied: &[(PathBuf, bool)],
) -> Result<(), String> {
    for disk in disks.iter().filter(|disk| disk.io_thread == Some(IoThread::Controller)) {
        let mut libvirt = host.connect().map_err(text)?;
        let path = disk.image.as_ref().and_then(|image| libvirt.path_of(image).ok()?);
        if copied.iter().any(|(place, _)| Some(place) == path.as_ref())
            && matches!(libvirt.qemu_version().map_err(text)?, [7, 2, 14..=u16::MAX])
        {
            return Err(format!(
                "its disk {} is to be copied, and QEMU 7.2 aborts at the end of a copy if the \
                 disk's controller has an I/O thread; choose a host with a newer QEMU",
                disk.target
            ));
        }
    }
    Ok(())
}
