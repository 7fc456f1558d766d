//! Writes a disk's copy: straight into its file where that is safe, and otherwise through the QEMU that has
//! the image open.
//!
//! The file gets a raw disk, and the clusters that a qcow2 image had when it was opened. QEMU is never asked
//! about those, so it cannot free one. A mirror can, so from its start on all goes through QEMU.
//!
//! QEMU widens a zero write to a whole cluster, and may free that under a write to another part of it. So zeros
//! have their clusters to themselves. See `journal/bug-split-cluster-corrupts-qcow2.md`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use decant_sabotage::Sabotage;
use decant_vmm::Process;
use decant_vmm::blocks::{DiskReader, DiskWriter};
use parking_lot::{Condvar, Mutex, RwLock};

use super::direct::DirectFile;
use super::tables::{Geometry, Place, Run, extend};
use crate::storage::copies::space::thin_volume;
use crate::storage::nbd::{Client, Pool};

/// An image that is more fragmented has the rest written by QEMU.
const MAX_RUNS: usize = 1 << 20;

/// No image has larger clusters.
const MAX_CLUSTER_BYTES: u64 = 2 << 20;

/// One disk's copy.
pub(crate) struct Writer {
    bytes: u64,
    /// `None` if all goes through QEMU.
    mapped: RwLock<Option<Mapped>>,
    export: Option<Pool>,
    /// Whether QEMU has been given something since it last flushed.
    is_export_unflushed: AtomicBool,
    /// What QEMU may touch for each change that it has been given, and has yet to answer.
    in_flight: Mutex<Vec<Range<u64>>>,
    answered: Condvar,
    /// The QEMU whose locks keep others out of the file.
    owner: Option<Process>,
}

/// The parts of a disk that have a place in its file.
struct Mapped {
    file: DirectFile,
    runs: Vec<Run>,
    /// Whether it is a thin volume, where zeros take space, and what reads as zeros stays so beside a write.
    is_thin: bool,
}

/// Where a part of a request goes.
enum Way<'a> {
    File(&'a Mapped, u64),
    Qemu(&'a Pool),
}

impl Writer {
    /// `image` is the copy's file, open to be written, and its format, unless it is encrypted or a slice.
    /// Only a raw one can do without an `export`, which must have written nothing yet.
    pub fn open(
        bytes: u64,
        image: Option<(File, &str)>,
        export: Option<Pool>,
        owner: Option<Process>,
    ) -> io::Result<Self> {
        let mapped = image.map(|(file, format)| Mapped::open(file, format, bytes)).transpose()?;
        let (mapped, (is_export_unflushed, in_flight, answered)) =
            (mapped.into(), Default::default());
        Ok(Self { bytes, mapped, export, is_export_unflushed, in_flight, answered, owner })
    }

    /// For a raw copy whose guest must never run out of space.
    pub fn preallocate(&self) -> io::Result<()> {
        self.mapped.write().iter_mut().try_for_each(|mapped| mapped.file.preallocate(self.bytes))
    }

    /// Call it before anyone else writes through the export.
    pub fn leave_to_qemu(&self) -> io::Result<()> {
        if Sabotage::SeedWritesUnderMirror.is_on() {
            return Ok(());
        }
        self.mapped.write().take().map_or(Ok(()), |mapped| mapped.file.flush())
    }

    /// Has QEMU change a `range`, once no other change may touch the same bytes.
    fn change_by_qemu(
        &self,
        pool: &Pool,
        (range, is_zeros): (Range<u64>, bool),
        change: impl FnOnce(&mut Client) -> io::Result<()>,
    ) -> io::Result<()> {
        let unit = if is_zeros { MAX_CLUSTER_BYTES } else { 1 };
        let reach = range.start - range.start % unit..range.end.next_multiple_of(unit);
        let overlaps = |other: &Range<u64>| other.start < reach.end && reach.start < other.end;
        let mut in_flight = self.in_flight.lock();
        self.answered.wait_while(&mut in_flight, |all| all.iter().any(overlaps));
        in_flight.push(reach.clone());
        drop(in_flight);
        self.is_export_unflushed.store(true, Ordering::Relaxed);
        let outcome = pool.lend(change);
        self.in_flight.lock().retain(|other| *other != reach);
        self.answered.notify_all();
        outcome
    }

    /// Gives `visit` each part of a range, and that part's place within the range.
    fn split(
        &self,
        range: Range<u64>,
        mut visit: impl FnMut(Way<'_>, Range<u64>, Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        if range.end > self.bytes {
            return Err(io::ErrorKind::InvalidInput.into());
        } else if self.owner.as_ref().is_some_and(|owner| !owner.is_alive()) {
            return Err(io::Error::other("its QEMU has ended"));
        }
        let (mapped, mut at) = (self.mapped.read(), range.start);
        let export = || self.export.as_ref().map(Way::Qemu).ok_or(io::ErrorKind::Unsupported);
        while at < range.end {
            let next = mapped.as_ref().and_then(|file @ Mapped { runs, .. }| {
                Some((file, runs.get(runs.partition_point(|run| run.range.end <= at))?))
            });
            let (way, end) = match next {
                Some((file, Run { range, place: Place::File(offset) })) if range.start <= at => {
                    (Way::File(file, offset + (at - range.start)), range.end)
                }
                Some((_, run)) => (export()?, run.range.start),
                None => (export()?, range.end),
            };
            let end = end.min(range.end);
            visit(way, at..end, (at - range.start) as usize..(end - range.start) as usize)?;
            at = end;
        }
        Ok(())
    }
}

impl Mapped {
    fn open(file: File, format: &str, bytes: u64) -> io::Result<Self> {
        let (file, mut runs) = (DirectFile::new(file, true)?, Vec::new());
        if format == "raw" {
            extend(&mut runs, 0..bytes, Place::File(0));
        } else if format == "qcow2"
            && let Some(geometry) = Geometry::read(&file)?.filter(|found| !found.has_history)
        {
            geometry.scan(&file, |range, offset| {
                extend(&mut runs, range, Place::File(offset));
                runs.len() < MAX_RUNS
            })?;
        }
        let is_thin = thin_volume(&file.cached)?.is_some_and(|volume| volume.zeroes_chunks);
        Ok(Self { file, runs, is_thin })
    }
}

impl DiskReader for Writer {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.split(offset..offset + into.len() as u64, |way, range, part| match way {
            Way::File(Mapped { file, .. }, offset) => file.read(offset, &mut into[part]),
            Way::Qemu(pool) => pool.lend(|client| client.read_into(range.start, &mut into[part])),
        })
    }
}

impl DiskWriter for Writer {
    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.split(offset..offset + data.len() as u64, |way, range, part| match way {
            Way::File(Mapped { file, .. }, offset) => file.write(offset, &data[part]),
            Way::Qemu(pool) => {
                // A disk with `detect_zeroes` makes a zero write of such data.
                let is_zeros = data[part.clone()].iter().all(|&byte| byte == 0);
                let write = |client: &mut Client| client.write(range.start, &data[part]);
                self.change_by_qemu(pool, (range.clone(), is_zeros), write)
            }
        })
    }

    fn zero(&self, range: Range<u64>) -> io::Result<()> {
        self.split(range, |way, range, part| match way {
            Way::File(Mapped { file, is_thin, .. }, offset) => {
                let range = offset..offset + part.len() as u64;
                if *is_thin { file.zero_data(range) } else { file.zero(range) }
            }
            Way::Qemu(pool) => {
                self.change_by_qemu(pool, (range.clone(), true), |client| client.zero(range))
            }
        })
    }

    fn flush(&self) -> io::Result<()> {
        self.mapped.read().iter().try_for_each(|mapped| mapped.file.flush())?;
        match &self.export {
            Some(pool) if self.is_export_unflushed.swap(false, Ordering::Relaxed) => {
                pool.lend(|client| client.flush())
            }
            _ => Ok(()),
        }
    }
}
