//! The NBD server that decant starts in a guest's QEMU, and the ways in which it can end that QEMU.
//!
//! - Before QEMU 10.1, to remove an export [hangs QEMU for good](hangs_beside_jobs) if a block job runs on that disk
//!   in an I/O thread. In any QEMU the guest stands still until the job's requests have returned. So a running
//!   guest's exports come and go only here, and only while no job runs.
//! - QEMU 7.2 hangs for good if its server is stopped during a client's handshake. So the server's owner keeps
//!   its handshakes apart from [`stop`], and a guard first [shuts a silent agent out](decant_vmm::Whereabouts::cut_relay).
//! - An old QEMU [aborts](aborts_in_io_threads) when a client hangs up on a disk that an I/O thread serves.
//!
//! See `journal/bug-qh1-nbd-server-ends-qemu.md` and `journal/bug-export-beside-a-job-hangs-qemu.md`.

use std::fs;
use std::path::{Path, PathBuf};

use decant_libvirt::disks::{Disk, IoThread};
use decant_libvirt::{Connection, Domain, Error};
use decant_vmm::closed_socket;
use serde_json::{Value, json};

use super::text;
use crate::Libvirt;

/// What stops the server. QEMU answers the first only once it has seen to the clients that have hung up.
pub(crate) const STOP: [&str; 2] = ["query-name", "nbd-server-stop"];

/// How the names of the mirror's jobs begin.
pub(crate) const MIRROR_PREFIX: &str = "decant-mirror-";

/// What may be there as an export comes or goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Beside {
    Nothing,
    /// For the seeding that holds it. Anyone else might be beaten to QEMU by its release or its end.
    HeldMirror,
}

/// Why an export has not come or gone.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ExportError {
    #[error("its block job `{0}` is under way")]
    JobRuns(String),
    #[error(transparent)]
    Libvirt(#[from] Error),
}

/// Fails if QEMU has a job that has yet to end, but for one that the caller may be `beside`.
fn check_quiet(
    monitor: &mut Connection,
    domain: &Domain,
    beside: Beside,
) -> Result<(), ExportError> {
    let jobs = monitor.qmp(domain, "query-jobs", json!({}))?;
    running_job(&jobs, beside).map_or(Ok(()), |id| Err(ExportError::JobRuns(id.into())))
}

/// The first in the reply to `query-jobs` that fails [`check_quiet`].
fn running_job(jobs: &Value, beside: Beside) -> Option<&str> {
    jobs.as_array()?.iter().find_map(|job| {
        let id = job["id"].as_str().unwrap_or_default();
        let is_quiet = match job["status"].as_str() {
            Some("concluded" | "null") => true,
            Some("paused" | "standby") => {
                beside == Beside::HeldMirror && id.starts_with(MIRROR_PREFIX)
            }
            _ => false,
        };
        (!is_quiet).then_some(id)
    })
}

/// QEMU refuses if anyone's server runs already.
pub(crate) fn start(
    monitor: &mut Connection,
    (domain, socket): (&Domain, &Path),
    beside: Beside,
) -> Result<(), ExportError> {
    check_quiet(monitor, domain, beside)?;
    let address = json!({ "type": "unix", "data": { "path": socket } });
    let server = json!({ "addr": address, "max-connections": 0 });
    Ok(monitor.qmp(domain, "nbd-server-start", server).map(drop)?)
}

/// Adds an export that can only be read. Its name is its `id`, and `options` has at least its `node-name`.
pub(crate) fn add_export(
    monitor: &mut Connection,
    (domain, id): (&Domain, &str),
    mut options: Value,
    beside: Beside,
) -> Result<(), ExportError> {
    check_quiet(monitor, domain, beside)?;
    (options["type"], options["id"], options["name"]) = ("nbd".into(), id.into(), id.into());
    options["writable"] = false.into();
    Ok(monitor.qmp(domain, "block-export-add", options).map(drop)?)
}

pub(crate) fn remove_export(
    monitor: &mut Connection,
    (domain, id): (&Domain, &str),
    beside: Beside,
) -> Result<(), ExportError> {
    check_quiet(monitor, domain, beside)?;
    Ok(monitor.qmp(domain, "block-export-del", json!({ "id": id, "mode": "hard" })).map(drop)?)
}

/// Whether QEMU's one server is decant's, at that `socket`.
pub(crate) fn is_at(socket: &Path) -> bool {
    socket.exists() || closed_socket(socket).exists()
}

/// No handshake with it may be under way. A server that does not run counts as stopped.
pub(crate) fn stop(
    monitor: &mut Connection,
    (domain, socket): (&Domain, &Path),
    beside: Beside,
) -> Result<(), ExportError> {
    check_quiet(monitor, domain, beside)?;
    match STOP.iter().try_for_each(|command| monitor.qmp(domain, command, json!({})).map(drop)) {
        Ok(()) | Err(Error::Monitor(_)) => {
            _ = fs::remove_file(socket);
            _ = fs::remove_file(closed_socket(socket));
            Ok(())
        }
        failure => Ok(failure?),
    }
}

/// Whether the domain's QEMU may abort when a client hangs up on a disk that an I/O thread serves.
pub(crate) fn aborts_in_io_threads(
    monitor: &mut Connection,
    domain: &Domain,
) -> Result<bool, Error> {
    // The assertion came with a security fix in 7.2.14, which distributions have put into other versions too.
    Ok(version(monitor, domain)? < (8, 2, 3))
}

/// Whether the domain's QEMU may hang if a disk that an I/O thread serves loses an export beside a job. Only
/// libvirt's own job keeps a tenant's from starting just after QEMU was asked for its jobs.
pub(crate) fn hangs_beside_jobs(monitor: &mut Connection, domain: &Domain) -> Result<bool, Error> {
    // It drains the job while it holds the lock of the block graph, which the job waits for.
    Ok(version(monitor, domain)? < (10, 1, 0))
}

/// QEMU's version: major, minor and micro.
pub(crate) fn version(monitor: &mut Connection, domain: &Domain) -> Result<(u64, u64, u64), Error> {
    let version = monitor.qmp(domain, "query-version", json!({}))?;
    Ok(["major", "minor", "micro"].map(|part| version["qemu"][part].as_u64().unwrap_or(0)).into())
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
