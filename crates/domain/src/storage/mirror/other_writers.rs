//! Fails a move whose disks someone writes to past QEMU. Neither a bitmap nor the mirror would copy that.

use std::io;
use std::time::{Duration, Instant};

use decant_libvirt::Connection;
use decant_libvirt::disks::Disk;
use decant_vmm::Process;
use decant_vmm::storage::Stat;

use crate::storage::writer_watch::WriterWatch;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error(
    "another process has had one of them open for writing, and no copy would have what it wrote; \
     try again once it has closed the disk, which `fuser` shows"
)]
pub(crate) struct OtherWriter;

/// Watches the files and devices that a move copies, and their bases.
pub(crate) struct OtherWriters {
    watch: WriterWatch,
    own: [u32; 2],
    looked_at: Option<Instant>,
}

impl OtherWriters {
    /// `None` on a host that cannot watch. The files that are `hashed` have a watch of their own.
    pub fn watch(
        connection: &mut Connection,
        qemu: &Process,
        disks: &[Disk],
        hashed: &[Stat],
    ) -> Option<Self> {
        let mut start = || -> io::Result<WriterWatch> {
            let (mut images, mut bases) = (Vec::new(), Vec::new());
            for disk in disks {
                for source in disk.sources() {
                    let path = connection.path_of(source).map_err(io::Error::other)?;
                    if disk.writes_to(source) { &mut images } else { &mut bases }.extend(path);
                }
            }
            let mut watch = WriterWatch::start(&images, &[])?;
            for base in bases {
                if let Err(error) = watch.add_touchable_base(&base, hashed) {
                    tracing::warn!(%error, ?base, "writes to a base are not seen");
                }
            }
            Ok(watch)
        };
        let watch = start().inspect_err(
            |error| tracing::warn!(%error, "only QEMU's writes to its disks are seen"),
        );
        let own = [qemu.pid().cast_unsigned(), std::process::id()];
        Some(Self { watch: watch.ok()?, own, looked_at: None })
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
