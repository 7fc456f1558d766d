//! Gives a blank qcow2 copy its clusters before its QEMU opens it, so that the agent can write their data
//! straight into the file. QEMU's one main loop takes a third of what a fast link brings.
//!
//! The source's *outline* says which clusters to make. It is only a hint: data outside it goes through QEMU,
//! and a cluster that gets none stays a hole in the file. Such a cluster reads as zeros, so it would hide a
//! backing file. A source therefore sends all of its outline to an overlay.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use decant_api::disks::Outline;
use decant_libvirt::Connection;
use decant_libvirt::disks::Disk;
use rustix::fs::{SeekFrom, XattrFlags, fsetxattr, lgetxattr, lremovexattr, seek};
use rustix::io::Errno;

use super::direct::DirectFile;
use super::tables::{COPIED, ENTRY_BYTES, Geometry};
use crate::storage::copies::long_reads::write_stamp;

/// The most ranges in all of a domain's outlines, which travel in its offer. They take a quarter of what an
/// agent parses of another's request.
const MAX_RANGES: usize = 4096;

/// The gaps that an outline closes make the copy's file longer, by at most its data's length over this.
const DATA_PER_GAP: u64 = 4;

/// A source outlines only as much of a disk as it gets through in this time.
const OUTLINE_TIME: Duration = Duration::from_secs(5);

/// An image that `qemu-img create` has made has a header, a refcount table, a refcount block and its L1 table.
const NEW_IMAGE_CLUSTERS: u64 = 4;

const REFCOUNT_BYTES: u64 = 2;

/// Where the header has the L1 table's offset, the refcount table's, and the latter's length.
const TABLES_AT: u64 = 40;

/// Has the file's [`write_stamp`] as it was laid out.
const STAMP_ATTRIBUTE: &str = "trusted.decant.laid-out";

/// On a source: the outline of each of these disks that has one, by its target. That of a raw file is all of
/// it, if that is preallocated.
pub(crate) fn outlines(
    libvirt: &mut Connection,
    disks: &[Disk],
) -> Result<BTreeMap<String, Outline>, decant_libvirt::Error> {
    let mut outlines = BTreeMap::new();
    for disk in disks {
        let path = disk.image.as_ref().map(|image| libvirt.path_of(image)).transpose()?.flatten();
        let found = path.and_then(|path| match &*disk.format {
            "qcow2" => outline(&path, MAX_RANGES / disks.len()).ok(),
            "raw" if !disk.discards && disk.offset == 0 => {
                let file = path.metadata().ok().filter(|file| file.is_file())?;
                (file.blocks() * 512 >= file.len())
                    .then(|| vec![[0, file.len().next_multiple_of(512)]])
            }
            _ => None,
        });
        outlines.extend(found.map(|outline| (disk.target.clone(), outline)));
    }
    Ok(outlines)
}

/// Where the qcow2 image at `path` has data, in at most `limit` ranges.
pub(super) fn outline(path: &Path, limit: usize) -> io::Result<Outline> {
    let file = DirectFile::new(File::open(path)?, false)?;
    let Some(geometry) = Geometry::read(&file)? else { return Ok(Outline::new()) };
    let (stored, began) = (stored_ranges(&file.cached)?, Instant::now());
    let mut outline = Outline::new();
    geometry.scan(&file, |range, offset| {
        // With preallocated metadata, a cluster that has no data is a hole in the file.
        let end = offset + (range.end - range.start);
        let first = stored.partition_point(|stored| stored.end <= offset);
        for stored in stored[first..].iter().take_while(|stored| stored.start < end) {
            let [from, to] = [stored.start.max(offset), stored.end.min(end)]
                .map(|at| range.start + (at - offset));
            let from = from - from % geometry.cluster_bytes;
            let to = to.next_multiple_of(geometry.cluster_bytes).min(geometry.bytes);
            match outline.last_mut() {
                Some([_, last_end]) if *last_end >= from => *last_end = to,
                _ => outline.push([from, to]),
            }
        }
        began.elapsed() < OUTLINE_TIME
    })?;
    Ok(shorten(outline, limit, geometry.has_backing_file))
}

/// The parts of a file that are no holes.
fn stored_ranges(file: &File) -> io::Result<Vec<Range<u64>>> {
    let (mut ranges, mut at) = (Vec::new(), 0);
    loop {
        let start = match seek(file, SeekFrom::Data(at)) {
            Err(Errno::NXIO) => return Ok(ranges),
            // A device has no holes.
            Err(Errno::INVAL) => return Ok(std::iter::once(0..u64::MAX).collect()),
            start => start?,
        };
        at = seek(file, SeekFrom::Hole(start))?.max(start + 1);
        ranges.push(start..at);
    }
}

/// Closes the smallest gaps, as far as that adds little to the copy's length, and then drops the smallest ranges.
/// An overlay's gaps would have to be filled from its base, so none is closed.
fn shorten(mut outline: Outline, limit: usize, is_overlay: bool) -> Outline {
    let length = |[start, end]: &[u64; 2]| end - start;
    let mut gaps = Vec::from_iter(outline.windows(2).map(|pair| [pair[0][1], pair[1][0]]));
    gaps.sort_by_key(length);
    gaps.truncate(if is_overlay { 0 } else { outline.len().saturating_sub(limit) });
    let mut spare = Some(outline.iter().map(length).sum::<u64>() / DATA_PER_GAP);
    let fits = |gap: &&[u64; 2]| {
        spare = spare.and_then(|spare| spare.checked_sub(length(gap)));
        spare.is_some()
    };
    let closed = BTreeSet::from_iter(gaps.iter().take_while(fits).map(|[start, _]| *start));
    outline.dedup_by(|next, last| {
        let is_closed = closed.contains(&last[1]);
        last[1] = if is_closed { next[1] } else { last[1] };
        is_closed
    });
    outline.sort_by_key(|range| std::cmp::Reverse(length(range)));
    outline.truncate(limit);
    outline.sort();
    outline
}

/// On a destination: gives a blank image the clusters of an `outline`, if it is as `qemu-img create` makes
/// one, and if their tables fit in `space`. The image is sound at every moment.
pub(crate) fn lay_out(path: &Path, outline: &[[u64; 2]], space: u64) -> io::Result<()> {
    let file = File::options().read(true).write(true).custom_flags(libc::O_NOFOLLOW).open(path)?;
    let (metadata, file) = (file.metadata()?, DirectFile::new(file, false)?);
    let is_fit = |geometry: &Geometry| {
        let new_bytes =
            NEW_IMAGE_CLUSTERS * geometry.cluster_bytes + geometry.l1_entries * ENTRY_BYTES;
        let is_plain = geometry.is_version_3 && geometry.has_16_bit_refcounts;
        is_plain && !geometry.has_history && metadata.is_file() && metadata.len() <= new_bytes
    };
    let Some(geometry) = Geometry::read(&file)?.filter(is_fit) else { return Ok(()) };
    let (file, plan) = (&file.cached, Plan::new(geometry, outline, metadata.len()));
    if plan.clusters.is_empty() || (plan.data - plan.l1) * geometry.cluster_bytes > space {
        return Ok(());
    }
    let stamp = || {
        let stamp = write_stamp(path)?;
        io::Result::Ok(fsetxattr(file, STAMP_ATTRIBUTE, stamp.as_bytes(), XattrFlags::empty())?)
    };
    if let Err(error) = stamp().and_then(|()| plan.write_tables(file)) {
        tracing::info!(?path, %error, "a copy is not laid out, so its QEMU writes all of it");
        return file.set_len(metadata.len());
    }
    file.write_all_at(&plan.header_fields(), TABLES_AT).and_then(|()| stamp())
}

/// Whether the image was laid out for a copy that never began. Nothing else shows that of an overlay.
pub(crate) fn is_unused(path: &Path) -> bool {
    let mut stamp = [0; 256];
    let length = lgetxattr(path, STAMP_ATTRIBUTE, &mut stamp[..]);
    length.is_ok_and(|length| write_stamp(path).is_ok_and(|now| *now.as_bytes() == stamp[..length]))
}

/// Call it before anything is written to the copy.
pub(crate) fn begin_use(path: &Path) {
    _ = lremovexattr(path, STAMP_ATTRIBUTE);
}

/// The cluster at which each part of the file begins. All come after the image's old tables, which are freed.
struct Plan {
    geometry: Geometry,
    /// The guest's clusters that get a place, in order.
    clusters: Vec<Range<u64>>,
    l1: u64,
    refcount_table: u64,
    refcount_blocks: u64,
    l2_tables: u64,
    data: u64,
    end: u64,
}

impl Plan {
    /// The outline is a peer's. Only clusters that lie wholly within it count.
    fn new(geometry: Geometry, outline: &[[u64; 2]], file_bytes: u64) -> Self {
        let (size, per_table) = (geometry.cluster_bytes, geometry.entries_per_table());
        let all = geometry.bytes.div_ceil(size).min(geometry.l1_entries * per_table);
        let (mut clusters, mut tables) = (Vec::<Range<u64>>::new(), 0);
        for &[start, end] in outline {
            let last_end = clusters.last().map(|last| last.end);
            let end = if end >= geometry.bytes { all } else { all.min(end / size) };
            let range = start.div_ceil(size).max(last_end.unwrap_or(0))..end;
            if !range.is_empty() {
                let counted = last_end.map_or(0, |end| end.div_ceil(per_table));
                tables += range.end.div_ceil(per_table) - counted.max(range.start / per_table);
                clusters.push(range);
            }
        }
        let data_clusters: u64 = clusters.iter().map(|range| range.end - range.start).sum();
        let l1 = file_bytes.div_ceil(size);
        let refcount_table = l1 + geometry.l1_entries.div_ceil(per_table);
        // The refcounts count their own clusters too.
        let mut blocks = 0u64;
        loop {
            let refcount_blocks = refcount_table + blocks.div_ceil(per_table);
            let (l2_tables, data) = (refcount_blocks + blocks, refcount_blocks + blocks + tables);
            let end = data + data_clusters;
            let needed = end.div_ceil(size / REFCOUNT_BYTES);
            if needed == std::mem::replace(&mut blocks, needed) {
                return Self {
                    geometry,
                    clusters,
                    l1,
                    refcount_table,
                    refcount_blocks,
                    l2_tables,
                    data,
                    end,
                };
            }
        }
    }

    fn write_tables(&self, file: &File) -> io::Result<()> {
        let (size, per_table) = (self.geometry.cluster_bytes, self.geometry.entries_per_table());
        let write = |cluster: u64, bytes: &[u8]| file.write_all_at(bytes, cluster * size);
        let entry = |cluster: u64| ((cluster * size) | COPIED).to_be_bytes();
        file.set_len(self.end * size)?;

        let mut l1 = vec![[0; 8]; self.geometry.l1_entries as usize];
        let mut places = self.clusters.iter().cloned().flatten().zip(self.data..).peekable();
        let mut l2_tables = self.l2_tables..;
        while let Some(table) = places.peek().map(|(cluster, _)| cluster / per_table) {
            let mut l2 = vec![[0; 8]; per_table as usize];
            while let Some((cluster, place)) = places.next_if(|next| next.0 / per_table == table) {
                l2[(cluster % per_table) as usize] = entry(place);
            }
            let place = l2_tables.next().expect("the range has no end");
            write(place, l2.as_flattened())?;
            l1[table as usize] = entry(place);
        }
        write(self.l1, l1.as_flattened())?;

        let (blocks, per_block) = (self.refcount_blocks..self.l2_tables, size / REFCOUNT_BYTES);
        let table = Vec::from_iter(blocks.clone().flat_map(|block| (block * size).to_be_bytes()));
        write(self.refcount_table, &table)?;
        for (block, first) in blocks.zip((0..).step_by(per_block as usize)) {
            let is_used = |cluster| cluster == 0 || (self.l1..self.end).contains(&cluster);
            let counts = (first..first + per_block).map(|cluster| [0, is_used(cluster).into()]);
            write(block, Vec::from_iter(counts).as_flattened())?;
        }
        file.sync_data()
    }

    fn header_fields(&self) -> Vec<u8> {
        let [l1, refcount_table] = [self.l1, self.refcount_table]
            .map(|cluster| (cluster * self.geometry.cluster_bytes).to_be_bytes());
        let length = (self.refcount_blocks - self.refcount_table) as u32;
        [&l1[..], &refcount_table, &length.to_be_bytes()].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_outline_gains_only_small_gaps_and_then_loses_its_smallest_ranges() {
        let outline = vec![[0, 5], [6, 7], [20, 30], [33, 35]];
        assert_eq!(shorten(outline.clone(), 4, false), outline);
        assert_eq!(shorten(outline.clone(), 2, false), [[0, 7], [20, 35]]);
        assert_eq!(shorten(outline.clone(), 1, false), [[20, 35]]);
        assert_eq!(shorten(outline, 2, true), [[0, 5], [20, 30]]);
    }
}
