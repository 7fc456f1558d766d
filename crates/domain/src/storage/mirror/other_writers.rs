//! Fails a move whose disks someone writes to past QEMU. Neither a bitmap nor the mirror would copy that.

use std::io;
use std::time::{Duration, Instant};

use decant_libvirt::Connection;
use decant_libvirt::disks::Disk;
use decant_vmm::Process;

use crate::storage::writer_watch::WriterWatch;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error(
    "another process has had one of them open for writing, and no copy would have what it wrote; \
     try again once it has closed the disk, which `fuser` shows"
)]
pub(super) struct OtherWriter;

/// Watches the files and devices that a move copies.
pub(super) struct OtherWriters {
    watch: WriterWatch,
    own: [u32; 2],
    looked_at: Option<Instant>,
}

impl OtherWriters {
    pub fn watch(connection: &mut Connection, qemu: &Process, disks: &[Disk]) -> io::Result<Self> {
        let mut images = Vec::new();
        for image in disks.iter().filter_map(|disk| disk.image.as_ref()) {
            images.extend(connection.path_of(image).map_err(io::Error::other)?);
        }
        let own = [qemu.pid().cast_unsigned(), std::process::id()];
        Ok(Self { watch: WriterWatch::start(&images, &[])?, own, looked_at: None })
    }

    /// Call it often while the guest runs.
    pub fn check(&mut self) -> Result<(), OtherWriter> {
        if self.looked_at.is_some_and(|then| then.elapsed() < LOOK_INTERVAL) {
            return Ok(());
        }
        self.looked_at = Some(Instant::now());
        if self.watch.has_seen_others(&self.own) { Err(OtherWriter) } else { Ok(()) }
    }

    /// Call it in the pause, once the copies are whole.
    pub fn check_last(&self) -> Result<(), OtherWriter> {
        if self.watch.has_just_seen_others(&self.own) { Err(OtherWriter) } else { Ok(()) }
    }
}
