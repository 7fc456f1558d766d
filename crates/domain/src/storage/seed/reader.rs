//! Reads a running guest's disk: straight from its top image's file where that is safe, and otherwise through
//! its QEMU. QEMU reads what is encrypted, compressed, in a backing image or in a data file.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use decant_vmm::blocks::{BLOCK_BYTES, DiskReader};
use parking_lot::RwLock;

use super::direct::{BLOCK, DirectFile};
use super::tables::{Geometry, Place, Tables};
use crate::storage::nbd::Pool;

/// How many blocks are read both ways before the file is trusted, and how often one that differs is read again.
const SAMPLES: usize = 16;
const SAMPLE_TRIES: usize = 4;

/// With no job held, a cluster must be seen in its place at most this long before its batch is read, and after.
/// To move it away and back in between takes two snapshots, a deletion, and the guest's writes among them.
const RECENT: Duration = Duration::from_millis(100);

/// One of a source's disks.
pub(super) struct Reader {
    bytes: u64,
    export: Pool,
    /// Held over each read by QEMU. Its value says whether there has been one.
    use_of_qemu: RwLock<AtomicBool>,
    /// `None` if QEMU reads everything.
    image: RwLock<Option<Image>>,
    /// Whether libvirt's job keeps others from making and deleting snapshots, which moves clusters.
    is_under_job: bool,
}

struct Image {
    file: DirectFile,
    /// `None` for a raw image.
    tables: Option<Tables>,
    opened: Instant,
}

impl Reader {
    /// `image` is the file that QEMU has open for the disk, and its format, unless it is encrypted or a slice.
    pub fn open(
        bytes: u64,
        image: Option<(File, &str)>,
        export: Pool,
        is_under_job: bool,
    ) -> io::Result<Self> {
        let image = match image {
            Some((file, "raw")) => Some(Image {
                file: DirectFile::new(file, false)?,
                tables: None,
                opened: Instant::now(),
            }),
            Some((file, "qcow2")) => Image::qcow2(DirectFile::new(file, false)?)?,
            _ => None,
        };
        Ok(Self {
            bytes,
            export,
            use_of_qemu: RwLock::default(),
            image: image.into(),
            is_under_job,
        })
    }

    /// Has QEMU write the image's tables out, and reads them anew from now on.
    pub fn flush(&self) -> io::Result<()> {
        let mut image = self.image.write();
        if let Some(Image { file, .. }) = image.take_if(|image| image.tables.is_some()) {
            self.export.lend(|client| client.flush())?;
            *image = Image::qcow2(file)?;
        }
        Ok(())
    }

    /// Leaves all reading to QEMU unless the file has the same in some blocks of that `data`. Nothing that
    /// QEMU reports says which of its files is which disk, or that no wrapper has put a driver between.
    pub fn check_against_qemu(&self, data: &[Range<u64>]) -> io::Result<()> {
        let is_same = |offset: u64| {
            let length = (self.bytes - offset).min(BLOCK_BYTES) as usize;
            let (mut own, mut qemus) = ([0; BLOCK], [0; BLOCK]);
            for _ in 0..SAMPLE_TRIES {
                self.read(offset, &mut own[..length])?;
                self.export.lend(|client| client.read_into(offset, &mut qemus[..length]))?;
                if own == qemus {
                    return Ok(true);
                }
            }
            io::Result::Ok(false)
        };
        let step = (data.iter().map(|range| range.end - range.start).sum::<u64>() / SAMPLES as u64)
            .max(BLOCK_BYTES);
        let (mut skipped, mut differing) = (step / 2, 0);
        for range in data.iter().filter(|_| self.image.read().is_some()) {
            let mut offset = range.start + skipped;
            while offset < range.end {
                differing += usize::from(!is_same(offset - offset % BLOCK_BYTES)?);
                offset += step;
            }
            skipped = offset - range.end;
        }
        if differing > 0 {
            tracing::info!(differing, "a disk is read through QEMU, since its file differs");
            self.image.write().take();
        }
        Ok(())
    }

    /// Whether QEMU has been asked to read since the last call.
    pub fn take_use_of_qemu(&self) -> bool {
        self.use_of_qemu.read().swap(false, Ordering::Relaxed)
    }

    /// Closes every connection to QEMU. No read makes another until the result is dropped.
    pub fn hang_up(&self) -> impl Sized {
        let held = self.use_of_qemu.write();
        self.export.hang_up();
        held
    }

    fn read_by_qemu(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let in_use = self.use_of_qemu.read();
        in_use.store(true, Ordering::Relaxed);
        self.export.lend(|client| client.read_into(offset, into))
    }
}

impl Image {
    fn qcow2(file: DirectFile) -> io::Result<Option<Self>> {
        let opened = Instant::now();
        Ok(Geometry::read(&file)?.map(|_| Self { file, tables: Some(Tables::new()), opened }))
    }
}

impl DiskReader for Reader {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.read_parts(&mut [(offset, into)])
    }

    fn read_parts(&self, parts: &mut [(u64, &mut [u8])]) -> io::Result<()> {
        let image = self.image.read();
        let Some(Image { file, tables: Some(tables), opened }) = &*image else {
            return parts.iter_mut().try_for_each(|(offset, into)| match &*image {
                Some(raw) => raw.file.read(*offset, into),
                None => self.read_by_qemu(*offset, into),
            });
        };
        let recently = Instant::now().checked_sub(RECENT).filter(|_| !self.is_under_job);
        let runs_of = |offset, into: &[u8], since| {
            tables.runs(file, offset..offset + into.len() as u64, since)
        };
        let mut places = Vec::new();
        for (offset, into) in &mut *parts {
            let runs = runs_of(*offset, into, recently.unwrap_or(*opened))?;
            for run in runs.iter().flatten() {
                let part = &mut into[(run.range.start - *offset) as usize..][..run.bytes()];
                match run.place {
                    Place::File(offset) => file.read(offset, part)?,
                    Place::Zeros => part.fill(0),
                    Place::Qemu => self.read_by_qemu(run.range.start, part)?,
                }
            }
            places.push(runs);
        }
        let read_at = Instant::now();
        for ((offset, into), runs) in parts.iter_mut().zip(places) {
            if runs.is_none() || !self.is_under_job && runs != runs_of(*offset, into, read_at)? {
                self.read_by_qemu(*offset, into)?;
            }
        }
        Ok(())
    }
}
