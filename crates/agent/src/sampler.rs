//! Estimates each running guest's size and dirty rate, so that a drain can be planned before any
//! guest is tracked.
//!
//! A fixed sample of pages is hashed twice a second, as in QEMU's `calc-dirty-rate`. The pages are
//! read from the RAM file, which the guest does not feel and which leaves holes as they are.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use decant_api::agent::MemoryStats;
use decant_memory::PAGE_BYTES;
use xxhash_rust::xxh3::xxh3_64;

pub const INTERVAL: Duration = Duration::from_millis(500);

/// One page is sampled in this many, which is one in every 8 MiB.
const SPACING: u64 = 2048;
/// The most pages sampled in a guest, which bounds its cost at 4 MB read a second.
const MAX_SAMPLES: u64 = 512;
/// The dirty rate is a mean over about this many intervals.
const SMOOTHING: u32 = 16;

/// The samples of a host's guests, by their RAM files.
#[derive(Default)]
pub struct Sampler(BTreeMap<PathBuf, Sample>);

struct Sample {
    /// Each page's offset, and its hash unless it was zero.
    pages: Vec<(u64, Option<u64>)>,
    /// How much memory each sampled page stands for.
    bytes_each: u64,
    read_at: Option<Instant>,
    intervals: u32,
    dirty_rate: f64,
}

impl Sampler {
    /// Samples these guests, each a name and a RAM file, and forgets all others.
    pub fn sample(&mut self, guests: Vec<(String, PathBuf)>) -> BTreeMap<String, MemoryStats> {
        self.0.retain(|known, _| guests.iter().any(|(_, ram)| ram == known));
        // A file that cannot be read belongs to a guest that has just gone.
        let stats = |(name, ram): (String, PathBuf)| Some((name, self.read(&ram).ok()?));
        guests.into_iter().filter_map(stats).collect()
    }

    fn read(&mut self, ram: &Path) -> io::Result<MemoryStats> {
        let file = File::open(ram)?;
        let pages = file.metadata()?.len() / PAGE_BYTES as u64;
        self.0.entry(ram.into()).or_insert_with(|| Sample::draw(pages)).read(&file, Instant::now())
    }
}

impl Sample {
    /// A stratified sample: one random page from each of some equal ranges.
    fn draw(pages: u64) -> Self {
        let count = pages.div_ceil(SPACING).min(MAX_SAMPLES);
        let stratum = pages / count.max(1);
        let page = |index| index * stratum + rand::random_range(0..stratum);
        Self {
            pages: (0..count).map(|index| (page(index) * PAGE_BYTES as u64, None)).collect(),
            bytes_each: stratum * PAGE_BYTES as u64,
            read_at: None,
            intervals: 0,
            dirty_rate: 0.0,
        }
    }

    fn read(&mut self, file: &File, now: Instant) -> io::Result<MemoryStats> {
        let (mut page, mut nonzero_bytes, mut dirty_bytes) = ([0; PAGE_BYTES], 0, 0);
        for (offset, last_hash) in &mut self.pages {
            file.read_exact_at(&mut page, *offset)?;
            let hash = (page != [0; PAGE_BYTES]).then(|| xxh3_64(&page));
            nonzero_bytes += self.bytes_each * u64::from(hash.is_some());
            // Do not count a zero page's first write, or every booting guest would look hot.
            dirty_bytes += self.bytes_each * u64::from(last_hash.is_some() && *last_hash != hash);
            *last_hash = hash;
        }
        if let Some(before) = self.read_at.replace(now) {
            let rate = dirty_bytes as f64 / (now - before).max(INTERVAL).as_secs_f64();
            self.intervals = SMOOTHING.min(self.intervals + 1);
            self.dirty_rate += (rate - self.dirty_rate) / f64::from(self.intervals);
        }
        Ok(MemoryStats { nonzero_bytes, dirty_rate: self.dirty_rate as u64 })
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn rewritten_pages_are_dirty_new_ones_are_not_and_holes_stay_holes() {
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        file.set_len(64 * MIB).unwrap();
        let fill =
            |mib: u64, byte| file.write_all_at(&vec![byte; (mib * MIB) as usize], 0).unwrap();
        let (mut sample, start) = (Sample::draw(64 * MIB / PAGE_BYTES as u64), Instant::now());
        let mut read = |second| {
            let stats = sample.read(&file, start + Duration::from_secs(second)).unwrap();
            (stats.nonzero_bytes / MIB, stats.dirty_rate / MIB)
        };
        assert_eq!(read(0), (0, 0));
        fill(32, 1);
        assert_eq!(read(1), (32, 0));
        fill(16, 2);
        assert_eq!(read(2), (32, 8), "the mean of 0 and 16");
        assert_eq!(file.metadata().unwrap().blocks() * 512, 32 * MIB);
    }
}
