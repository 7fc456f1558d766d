//! Where a qcow2 image has each cluster, by its L1 and L2 tables. See QEMU's `docs/interop/qcow2.rst`.
//!
//! Only a cluster that stays in its place until the guest discards it gets a [`Place::File`]. A write of one
//! block moves all of a compressed or shared cluster, and frees its place for other data.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use super::direct::{BLOCK, DirectFile};
use crate::storage::images::qcow2::{Header, number_in};

pub(super) const ENTRY_BYTES: u64 = 8;
const ENTRIES_PER_BLOCK: u64 = BLOCK as u64 / ENTRY_BYTES;

/// An entry's flag for a cluster that nothing else refers to.
pub(super) const COPIED: u64 = 1 << 63;
const COMPRESSED: u64 = 1 << 62;
const ZERO: u64 = 1;
const OFFSET_MASK: u64 = 0x00ff_ffff_ffff_fe00;

/// The incompatible features that leave the tables as they are: lazy refcounts, and the type of compression.
const HARMLESS_FEATURES: u64 = 0b1001;

/// With clusters of 64 KiB, these blocks have the tables of 32 GiB.
const CACHED_BLOCKS: usize = 1024;

/// Where some of a guest's bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Place {
    /// At this offset of the image's file.
    File(u64),
    Zeros,
    /// Only QEMU can read them: they are compressed, shared or unallocated. It may have a backing image that
    /// the header does not name.
    Qemu,
}

/// A range of the guest's, and where it begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Run {
    pub range: Range<u64>,
    pub place: Place,
}

/// The header's fields that lead to the tables.
#[derive(Clone, Copy, Debug)]
pub(super) struct Geometry {
    /// The disk's size.
    pub bytes: u64,
    pub cluster_bytes: u64,
    pub has_backing_file: bool,
    pub is_version_3: bool,
    /// Whether it has snapshots or bitmaps, which only QEMU can keep right.
    pub has_history: bool,
    pub has_16_bit_refcounts: bool,
    pub l1_entries: u64,
    l1_offset: u64,
}

/// One block of a table.
type Entries = Arc<[u64]>;

/// An image's header and tables, each part as it was when it was last read. Many threads share each reading.
pub(super) struct Tables {
    header: Slot<Option<Geometry>>,
    blocks: Vec<Slot<Entries>>,
}

/// What was read last, from which offset, and when that reading began.
struct Slot<T>(Mutex<Option<(T, u64, Instant)>>);

impl Geometry {
    /// `None` if the image is encrypted, or has a data file, subclusters or clusters below a block.
    pub fn read(file: &DirectFile) -> io::Result<Option<Self>> {
        let mut start = [0; 104];
        file.read(0, &mut start)?;
        let (header, number) =
            (Header(&start), |at, length| number_in(&start, at, length).unwrap_or(0) as u64);
        let is_version_3 = header.is_version_3();
        let is_known = match is_version_3 {
            true => number(72, 8) & !HARMLESS_FEATURES == 0,
            false => start.starts_with(b"QFI\xfb\0\0\0\x02"),
        };
        let is_plain = is_known && !header.is_encrypted() && (12..=21).contains(&number(20, 4));
        Ok(is_plain.then(|| Self {
            bytes: number(24, 8),
            cluster_bytes: 1 << number(20, 4),
            has_backing_file: header.has_backing_file(),
            is_version_3,
            has_history: header.has_snapshots() || header.has_bitmaps(),
            has_16_bit_refcounts: !is_version_3 || number(96, 4) == 4,
            l1_entries: number(36, 4),
            l1_offset: number(40, 8) & OFFSET_MASK,
        }))
    }

    pub fn entries_per_table(&self) -> u64 {
        self.cluster_bytes / ENTRY_BYTES
    }

    /// Gives the runs of a `range` in order, with the tables' blocks as `block` reads them.
    fn walk(
        &self,
        range: Range<u64>,
        mut block: impl FnMut(u64) -> io::Result<Entries>,
    ) -> io::Result<Vec<Run>> {
        let mut entries_from = |table: u64, index: u64| {
            let entries = block(table + index / ENTRIES_PER_BLOCK * BLOCK as u64)?;
            io::Result::Ok((entries, (index % ENTRIES_PER_BLOCK) as usize))
        };
        let (mut runs, mut at) = (Vec::new(), range.start);
        while at < range.end {
            let cluster = at / self.cluster_bytes;
            let (table, index) =
                (cluster / self.entries_per_table(), cluster % self.entries_per_table());
            let l1_entry = match table < self.l1_entries {
                true => entries_from(self.l1_offset, table).map(|(l1, first)| l1[first])?,
                false => 0,
            };
            let Place::File(l2_offset) = self.place_of(l1_entry) else {
                let end =
                    range.end.min((table + 1) * self.entries_per_table() * self.cluster_bytes);
                extend(&mut runs, at..end, self.place_of(l1_entry));
                at = end;
                continue;
            };
            let (l2, first) = entries_from(l2_offset, index)?;
            // Nearly all of a thin disk's entries are empty.
            for entries in l2[first..].chunk_by(|one, next| one | next == 0) {
                let within = at % self.cluster_bytes;
                let end = range.end.min(at - within + entries.len() as u64 * self.cluster_bytes);
                extend(&mut runs, at..end, self.place_of(entries[0]).after(within));
                at = end;
                if at == range.end {
                    break;
                }
            }
        }
        Ok(runs)
    }

    fn place_of(&self, entry: u64) -> Place {
        let offset = entry & OFFSET_MASK;
        match entry {
            _ if entry & COMPRESSED != 0 => Place::Qemu,
            _ if entry & ZERO != 0 && self.is_version_3 => Place::Zeros,
            _ if entry == COPIED | offset
                && offset > 0
                && offset & (self.cluster_bytes - 1) == 0 =>
            {
                Place::File(offset)
            }
            _ => Place::Qemu,
        }
    }

    /// Gives `visit` each run that is in the file, with its offset there, until that returns `false`.
    pub fn scan(
        &self,
        file: &DirectFile,
        mut visit: impl FnMut(Range<u64>, u64) -> bool,
    ) -> io::Result<()> {
        let table_span = self.entries_per_table() * self.cluster_bytes;
        let mut cluster = (u64::MAX, vec![0; self.cluster_bytes as usize]);
        let mut l1 = (u64::MAX, Entries::default());
        let l1_range = self.l1_offset..self.l1_offset + self.l1_entries * ENTRY_BYTES;
        // An L2 table is read whole.
        let mut block = |offset: u64| {
            if l1_range.contains(&offset) {
                if l1.0 != offset {
                    l1 = (offset, read_block(file, offset)?);
                }
                return Ok(l1.1.clone());
            }
            let within = offset % self.cluster_bytes;
            if std::mem::replace(&mut cluster.0, offset - within) != cluster.0 {
                file.read(cluster.0, &mut cluster.1)?;
            }
            let bytes = cluster.1.get(within as usize..within as usize + BLOCK);
            bytes.map(entries_in).ok_or(io::ErrorKind::InvalidData.into())
        };
        for start in (0..self.bytes).step_by(table_span as usize).take(self.l1_entries as usize) {
            for run in self.walk(start..self.bytes.min(start + table_span), &mut block)? {
                if let Place::File(offset) = run.place
                    && !visit(run.range, offset)
                {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

impl Tables {
    pub fn new() -> Self {
        let blocks = (0..CACHED_BLOCKS).map(|_| Slot(None.into())).collect();
        Self { header: Slot(None.into()), blocks }
    }

    /// The runs of a range, by readings that all began after `since`. `None` if the image has no [`Geometry`].
    pub fn runs(
        &self,
        file: &DirectFile,
        range: Range<u64>,
        since: Instant,
    ) -> io::Result<Option<Vec<Run>>> {
        let block = |offset: u64| {
            // Tables lie at multiples of large powers of two.
            let slot = (offset.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % CACHED_BLOCKS;
            self.blocks[slot].get(offset, since, || read_block(file, offset))
        };
        let geometry = self.header.get(0, since, || Geometry::read(file))?;
        geometry.map(|geometry| geometry.walk(range, block)).transpose()
    }
}

impl<T: Clone> Slot<T> {
    fn get(
        &self,
        offset: u64,
        since: Instant,
        read: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        match &mut *self.0.lock() {
            Some((found, at, began)) if *at == offset && *began > since => Ok(found.clone()),
            slot => {
                let began = Instant::now();
                Ok(slot.insert((read()?, offset, began)).0.clone())
            }
        }
    }
}

impl Place {
    /// The place of what comes that many bytes later.
    pub fn after(self, bytes: u64) -> Self {
        match self {
            Self::File(offset) => Self::File(offset + bytes),
            other => other,
        }
    }
}

impl Run {
    pub fn bytes(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }
}

/// Appends a run, as part of the last one if it goes on from that.
pub(super) fn extend(runs: &mut Vec<Run>, range: Range<u64>, place: Place) {
    match runs.last_mut() {
        Some(last)
            if last.range.end == range.start && last.place.after(last.bytes() as u64) == place =>
        {
            last.range.end = range.end;
        }
        _ => runs.push(Run { range, place }),
    }
}

fn read_block(file: &DirectFile, offset: u64) -> io::Result<Entries> {
    let mut block = [0; BLOCK];
    file.read(offset, &mut block).map(|()| entries_in(&block))
}

fn entries_in(bytes: &[u8]) -> Entries {
    bytes.as_chunks().0.iter().map(|&entry| u64::from_be_bytes(entry)).collect()
}
