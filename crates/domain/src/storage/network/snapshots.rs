//! Proves an RBD image by a snapshot with a random name, which the source's QEMU makes through the very
//! handle that the guest writes by. No clone has that snapshot, and the destination's QEMU must list it.
//!
//! Ceph deletes no image that has a snapshot, so the source removes it as the move ends. A record
//! outlasts a crash, and the guest's own end.

use std::collections::BTreeMap;
use std::io;
use std::iter::repeat;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use decant_libvirt::disks::Disk;
use decant_libvirt::network_disks::NetworkImage;
use decant_libvirt::{Connection, Domain, Error, PauseReason, Status, Uuid};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::source::ServerWatch;
use crate::ledger::{self, Entry, ProofSnapshot};
use crate::storage::error::DiskError;
use crate::storage::mirror::jobs::is_drive_of;
use crate::{Libvirt, find_qemu, read_status};

const PREFIX: &str = "decant-proof-";

/// How long a snapshot that could not be removed is left alone, and when it is left to an operator.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
const PATIENCE: Duration = Duration::from_secs(7 * 24 * 3600);

/// How long an agent leaves the snapshots of an earlier one's moves. After a power cut, the destination
/// may have the whole guest and be slow to look, and would then have nowhere to give it back to.
const GRACE: Duration = Duration::from_secs(600);

static FIRST_SWEEP: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The snapshots of this agent's moves, and whether each move still relies on its own.
static IN_USE: Mutex<BTreeMap<String, bool>> = Mutex::new(BTreeMap::new());

/// Is locked while leftovers are removed, and has the time of the last failure.
static SWEEP: Mutex<Option<Instant>> = Mutex::new(None);

/// A snapshot that a move relies on. Once this is dropped, [`sweep`] removes it.
pub(super) struct Snapshot {
    pub name: String,
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        IN_USE.lock().entry(self.name.clone()).and_modify(|is_in_use| *is_in_use = false);
    }
}

impl Snapshot {
    /// Has the domain's QEMU make one of a disk's own `image`.
    pub fn make(
        job: &mut Connection,
        domain: &Domain,
        (disk, image): (&Disk, &NetworkImage),
    ) -> Result<Self, DiskError> {
        let drives = job.qmp(domain, "query-block", json!({}))?;
        let mut drives = drives.as_array().into_iter().flatten();
        let drive = drives.find(|drive| is_drive_of(drive, &disk.alias));
        let root = drive.and_then(|drive| drive["inserted"]["node-name"].as_str());
        let root = root.ok_or_else(|| format!("QEMU does not list its disk {}", disk.target))?;
        let this = Self { name: format!("{PREFIX}{}", Uuid(rand::random())) };
        IN_USE.lock().insert(this.name.clone(), true);
        let made = ProofSnapshot {
            name: this.name.clone(),
            root: root.into(),
            location: image.location.clone(),
            login: image.login.clone(),
            made: SystemTime::now(),
        };
        ledger::append(domain, Entry::SnapshotMade(made.into()))?;
        let arguments = json!({ "device": root, "name": this.name });
        job.qmp(domain, "blockdev-snapshot-internal-sync", arguments).map_err(|error| {
            format!(
                "the snapshot that proves {} cannot be made ({error}); let its Ceph user make \
                 snapshots, or {}",
                image.location,
                super::identity::remedy(&image.location)
            )
        })?;
        Ok(this)
    }
}

/// Asks a QEMU which snapshots its images have.
pub(super) fn listed(libvirt: &mut Connection, domain: &Domain) -> Result<Listed, Error> {
    libvirt.qmp(domain, "query-named-block-nodes", json!({ "flat": true })).map(Listed)
}

/// QEMU's description of its block nodes.
pub(super) struct Listed(Value);

impl Listed {
    pub fn has(&self, node: &str, name: &str) -> bool {
        let nodes = self.0.as_array().into_iter().flatten();
        let own = nodes.filter(|listed| listed["node-name"] == node);
        own.flat_map(|own| own["image"]["snapshots"].as_array().into_iter().flatten())
            .any(|snapshot| snapshot["name"] == name)
    }
}

impl ProofSnapshot {
    /// Needs no key, and finds the image under any name. Says whether the snapshot was there.
    fn remove_by_qemu(&self, libvirt: &Libvirt, domain: &Domain) -> Result<bool, DiskError> {
        let Some(qemu) = find_qemu(domain)? else { return Ok(false) };
        let mut connection = libvirt.connect()?;
        // QEMU would wait for a server that hangs, and its guest with it.
        ServerWatch::new(libvirt, &connection.disks(domain, false)?, qemu.pid())
            .check(qemu.pid())?;
        let arguments = json!({ "device": self.root, "name": self.name });
        match connection.qmp(domain, "blockdev-snapshot-delete-internal-sync", arguments) {
            Err(Error::Monitor(_)) => Ok(false),
            removed => Ok(removed.map(|_| true)?),
        }
    }

    fn remove(&self, libvirt: &Libvirt, domain: &Domain) -> Result<(), DiskError> {
        if !self.remove_by_qemu(libvirt, domain)? {
            libvirt.medium(&self.location, &self.login)?.alone().remove_snapshot(&self.name)?;
        }
        Ok(())
    }
}

/// On the source, as a move ends and while its QEMU lives. What fails is left to [`sweep`].
pub(crate) fn remove_all(libvirt: &Libvirt, domain: &Domain) {
    for made in ledger::read(domain.uuid).unwrap_or_default().snapshots {
        if made.remove_by_qemu(libvirt, domain).unwrap_or(false) {
            _ = forget(domain, made.name);
        } else {
            IN_USE.lock().insert(made.name, false);
        }
    }
}

/// Removes the snapshots that no move relies on, in a thread of its own, since Ceph may not answer.
pub(crate) fn sweep(libvirt: &Libvirt) -> io::Result<()> {
    let is_due = |failed: &Option<Instant>| failed.is_none_or(|at| at.elapsed() > RETRY_INTERVAL);
    let all = || ledger::all().flat_map(|(domain, ledger)| repeat(domain).zip(ledger.snapshots));
    if all().next().is_none() || !SWEEP.try_lock().is_some_and(|last| is_due(&last)) {
        return Ok(());
    }
    let libvirt = libvirt.clone();
    let remove_leftovers = move || {
        let Some(mut last_failure) = SWEEP.try_lock() else { return };
        for (domain, made) in all() {
            if let Err(error) = remove_leftover(&libvirt, &domain, made) {
                tracing::warn!(vm = domain.name, %error, "cannot remove a snapshot of an RBD image");
                *last_failure = Some(Instant::now());
            }
        }
    };
    std::thread::Builder::new().name("rbd-sweep".into()).spawn(remove_leftovers).map(drop)
}

fn remove_leftover(
    libvirt: &Libvirt,
    domain: &Domain,
    made: ProofSnapshot,
) -> Result<(), DiskError> {
    // An earlier agent may have handed the guest over, and the destination has yet to look.
    let is_held = |status: Status| status.paused_for == Some(PauseReason::Migration);
    let is_in_use = IN_USE.lock().get(&made.name).copied();
    if is_in_use.unwrap_or_else(|| FIRST_SWEEP.elapsed() < GRACE)
        || read_status(domain).is_ok_and(is_held)
    {
        return Ok(());
    }
    if let Err(error) = made.remove(libvirt, domain) {
        if made.made.elapsed().unwrap_or_default() < PATIENCE {
            return Err(error);
        }
        let (image, snapshot) = (&made.location.name, &made.name);
        tracing::error!(%error, "if it is still there, run `rbd snap rm {image}@{snapshot}`");
    }
    Ok(forget(domain, made.name)?)
}

fn forget(domain: &Domain, name: String) -> io::Result<()> {
    IN_USE.lock().remove(&name);
    ledger::append(domain, Entry::SnapshotRemoved(name))
}
