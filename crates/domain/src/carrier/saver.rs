//! Saves all of a paused domain but its RAM: the devices, and the small blocks.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use decant_api::agent::Offer;
use decant_libvirt::{Connection, DomainXml};
use decant_memory::BlockTracker;
use rustix::fs::statvfs;
use serde_json::json;

use crate::carrier::device_stream::{self, Sizes, SmallPages};
use crate::carrier::layout::{check_small, query_sizes};
use crate::carrier::nesting;
use crate::carrier::qemu_log::QemuLog;
use crate::carrier::sockets::private_directory;
use crate::copy::DomainCopy;
use crate::storage::images::bitmap_storage::NodesWithBitmaps;
use crate::storage::images::bitmaps::Bitmap;
use crate::storage::images::flush::WritableDisks;
use decant_vmm::attach::message::MAX_STATE_BYTES;
use decant_vmm::{Attachment, Process, Region};

/// What the devices' state takes, as a rule.
const DEVICES_BYTES: u64 = 2 << 20;

/// Copies the small blocks while the guest runs, so that the pause reads only what has changed.
pub struct Saver {
    blocks: Vec<Region>,
    offered: Sizes,
    sizes: Sizes,
    tracker: BlockTracker,
    pages: SmallPages,
    uses_kvm: bool,
    log: Option<Arc<QemuLog>>,
    disks: WritableDisks,
    with_bitmaps: NodesWithBitmaps,
}

impl Saver {
    pub fn track(
        copy: &DomainCopy,
        job: &mut Connection,
        blocks: Vec<Region>,
        (offer, log): (&Offer, Option<Arc<QemuLog>>),
    ) -> io::Result<Self> {
        check_small(&blocks).map_err(io::Error::other)?;
        place_for_devices(copy.process().map_err(io::Error::other)?)?;
        let Attachment { process, userfaultfd, .. } = copy.attachment();
        let mut tracker =
            BlockTracker::new(process, userfaultfd, &blocks).map_err(io::Error::other)?;
        let mut pages = SmallPages::default();
        pages.update(tracker.take_dirty().map_err(io::Error::other)?);
        // Only now, so that any later change of size comes with a write that is tracked.
        let sizes = query_sizes(job, &copy.domain).map_err(io::Error::other)?;
        let disks = WritableDisks::query(job, &copy.domain).map_err(io::Error::other)?;
        let uses_kvm = DomainXml::parse(&offer.xml).map_err(io::Error::other)?.uses_kvm();
        Ok(Self {
            blocks,
            offered: offer.small_blocks.clone(),
            sizes,
            tracker,
            pages,
            uses_kvm,
            log,
            disks,
            with_bitmaps: NodesWithBitmaps::query(job, &copy.domain, &[])
                .map_err(io::Error::other)?,
        })
    }

    /// `xen-save-devices-state` has nothing to do with Xen. It writes every device and no RAM, and
    /// gives up the disks' locks. Only then can the copied disks' `bitmaps` be read.
    pub fn save(
        &mut self,
        job: &mut Connection,
        copy: &DomainCopy,
        qemu: &Process,
        bitmaps: impl FnOnce() -> io::Result<Vec<(String, Bitmap)>>,
    ) -> io::Result<Vec<u8>> {
        // It may have begun since the move did.
        if self.uses_kvm
            && !self.log.as_ref().is_some_and(|log| log.is_on())
            && let Some(sign) = nesting::sign(job, &copy.domain).map_err(io::Error::other)?
        {
            let why = format!("{sign}, which this move was not set up to track; try again");
            return Err(io::Error::other(why));
        }
        self.disks.flush(job, &copy.domain).map_err(io::Error::other)?;
        let path = place_for_devices(qemu)?;
        let arguments = json!({ "filename": path, "live": true });
        job.qmp(&copy.domain, "xen-save-devices-state", arguments).map_err(io::Error::other)?;
        let devices = take_file(&path, qemu)?;
        self.with_bitmaps.check_stored(job, &copy.domain).map_err(io::Error::other)?;
        let dirty = self.tracker.take_dirty().map_err(io::Error::other)?;
        // The blocks that can change in size are the firmware's files.
        if dirty.iter().any(|run| self.blocks[run.block].name.starts_with("/rom@")) {
            self.sizes = query_sizes(job, &copy.domain).map_err(io::Error::other)?;
        }
        if !self.sizes.keys().eq(self.blocks.iter().map(|block| &block.name)) {
            return Err(io::Error::other("its RAM blocks changed during the move"));
        }
        self.pages.update(dirty);
        let bitmaps = bitmaps()?;
        let stream =
            device_stream::tail(&self.offered, &self.sizes, &self.pages, &bitmaps, &devices);
        stream.ok_or_else(|| io::Error::other("QEMU saved them in an unknown format"))
    }
}

/// Where QEMU is to write the devices' state, once there is room for that.
fn place_for_devices(qemu: &Process) -> io::Result<PathBuf> {
    let directory = private_directory(qemu)?;
    crate::with_room(|| {
        if statvfs(&directory).map(|it| it.f_bavail * it.f_frsize)? < DEVICES_BYTES {
            let why = format!("{} has no room for its devices' state", directory.display());
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        Ok(directory.join("decant-devices"))
    })
}

/// Reads and removes a file that QEMU wrote. A guest that has taken QEMU over could have put a link
/// or a pipe there.
fn take_file(path: &Path, qemu: &Process) -> io::Result<Vec<u8>> {
    let file =
        File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path)?;
    let (found, user) = (file.metadata()?, fs::metadata(format!("/proc/{}", qemu.pid()))?.uid());
    if !found.is_file() || found.uid() != user {
        return Err(io::Error::other(format!("{} is not QEMU's own file", path.display())));
    }
    let mut bytes = Vec::new();
    // Enough for the engine to see that it is too much.
    file.take(MAX_STATE_BYTES as u64).read_to_end(&mut bytes)?;
    fs::remove_file(path).map(|()| bytes)
}
