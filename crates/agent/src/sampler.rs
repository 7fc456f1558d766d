//! Estimates each running guest's size and dirty rate, so that a drain can be planned before any
//! guest is tracked.
//!
//! A fixed sample of pages is hashed half a second apart, as in QEMU's `calc-dirty-rate`. The pages are
//! read from the RAM file, or from a domain's QEMU. The guest feels neither, and holes stay as they are.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{io, slice};

use decant_api::agent::MemoryStats;
use decant_libvirt::Domain;
use decant_memory::{PAGE_BYTES, Residence, ResidentPages, likely_ram};
use xxhash_rust::xxh3::xxh3_64;

const INTERVAL: Duration = Duration::from_millis(500);

/// One page is sampled in this many, which is one in every 8 MiB.
const SPACING: u64 = 2048;
/// The most pages sampled in a guest.
const MAX_SAMPLES: u64 = 512;
/// The most pages read in a second on a host, in the mean. It bounds the cost at a few percent of a core.
const MAX_READ_RATE: f64 = 8192.0;
/// The dirty rate is a mean over about this many intervals.
const SMOOTHING: u32 = 16;

type Contents = [u8; PAGE_BYTES];

/// Where a guest's pages are.
pub enum Memory {
    File(PathBuf),
    Domain {
        domain: Domain,
        bytes: u64,
    },
    /// Tracking makes its holes look swapped out, so its last estimate stands.
    LeavingDomain,
}

/// The samples of a host's guests.
#[derive(Default)]
pub struct Sampler {
    samples: BTreeMap<String, Sample>,
    /// Whether the last reading came one interval after another.
    has_compared: bool,
}

/// What a sample was drawn from.
#[derive(PartialEq)]
enum Origin {
    File(PathBuf),
    /// Its pid, and the size of its guest.
    Qemu(i32, u64),
}

struct Sample {
    origin: Origin,
    /// Each page's offset or address, and its hash unless it was zero.
    pages: Vec<(u64, Option<u64>)>,
    /// How much memory each sampled page stands for.
    bytes_each: u64,
    read_at: Option<Instant>,
    intervals: u32,
    stats: MemoryStats,
}

impl Sampler {
    /// Samples these guests, and forgets all others.
    pub fn sample(&mut self, guests: Vec<(String, Memory)>) -> BTreeMap<String, MemoryStats> {
        let mut earlier = std::mem::take(&mut self.samples);
        for (name, memory) in guests {
            // Memory that cannot be read belongs to a guest that has just gone.
            if let Ok(sample) = Sample::renew(earlier.remove(&name), memory) {
                self.samples.insert(name, sample);
            }
        }
        self.samples.iter().map(|(name, sample)| (name.clone(), sample.stats)).collect()
    }

    /// How long to wait before sampling again. A host with many guests rests after each comparison,
    /// since a longer interval would hide a page's repeated writes.
    pub fn next_wait(&mut self) -> Duration {
        let pages: usize = self.samples.values().map(|sample| sample.pages.len()).sum();
        let two_readings = Duration::from_secs_f64(2.0 * pages as f64 / MAX_READ_RATE);
        let rests = self.has_compared && two_readings > 2 * INTERVAL;
        self.has_compared = !rests;
        if !rests {
            return INTERVAL;
        }
        self.samples.values_mut().for_each(|sample| sample.read_at = None);
        two_readings - INTERVAL
    }
}

impl Sample {
    /// Reads a guest's sample again, or a new one if its memory is no longer the same.
    fn renew(earlier: Option<Self>, memory: Memory) -> io::Result<Self> {
        match memory {
            Memory::LeavingDomain => earlier.ok_or(io::ErrorKind::NotFound.into()),
            Memory::File(path) => {
                let (file, origin) = (File::open(&path)?, Origin::File(path));
                let mut sample = match earlier.filter(|it| it.origin == origin) {
                    Some(sample) => sample,
                    None => Self::draw(origin, slice::from_ref(&(0..file.metadata()?.len()))),
                };
                sample.read(from_file(&file), Instant::now()).and(Ok(sample))
            }
            Memory::Domain { domain, bytes } => {
                let qemu = decant_domain::find_qemu(&domain)?.ok_or(io::ErrorKind::NotFound)?;
                let origin = Origin::Qemu(qemu.pid(), bytes);
                let mut sample = match earlier.filter(|it| it.origin == origin) {
                    Some(sample) => sample,
                    None => Self::draw(origin, &likely_ram(qemu.as_fd(), bytes)?),
                };
                let pages = ResidentPages::open(qemu.as_fd()).map_err(io::Error::other)?;
                sample
                    .read(|address, into| pages.read(address, into), Instant::now())
                    .and(Ok(sample))
            }
        }
    }

    /// A stratified sample: one random page from each of some equal parts of `ranges`, laid end to end.
    fn draw(origin: Origin, ranges: &[Range<u64>]) -> Self {
        let pages = ranges.iter().map(|it| it.end - it.start).sum::<u64>() / PAGE_BYTES as u64;
        let count = pages.div_ceil(SPACING).min(MAX_SAMPLES);
        let stratum = pages / count.max(1);
        let place = |index: u64| {
            let mut offset = (index * stratum + rand::random_range(0..stratum)) * PAGE_BYTES as u64;
            ranges.iter().find_map(|range| {
                let place = range.start + offset;
                offset = place.saturating_sub(range.end);
                range.contains(&place).then_some((place, None))
            })
        };
        Self {
            origin,
            pages: (0..count).filter_map(place).collect(),
            bytes_each: stratum * PAGE_BYTES as u64,
            read_at: None,
            intervals: 0,
            stats: MemoryStats::default(),
        }
    }

    fn read(
        &mut self,
        read: impl Fn(u64, &mut Contents) -> io::Result<Residence>,
        now: Instant,
    ) -> io::Result<MemoryStats> {
        let (mut page, mut nonzero_bytes, mut dirty_bytes) = ([0; PAGE_BYTES], 0, 0);
        for (place, last_hash) in &mut self.pages {
            let residence = read(*place, &mut page)?;
            let has_data = residence == Residence::Present && page != [0; PAGE_BYTES];
            let hash = has_data.then(|| xxh3_64(&page));
            let is_swapped = residence == Residence::Swapped;
            nonzero_bytes += self.bytes_each * u64::from(has_data || is_swapped);
            // Do not count a zero page's first write, or every booting guest would look hot.
            let is_dirty = last_hash.is_some() && *last_hash != hash && !is_swapped;
            dirty_bytes += self.bytes_each * u64::from(is_dirty);
            *last_hash = hash;
        }
        let mut dirty_rate = self.stats.dirty_rate as f64;
        if let Some(before) = self.read_at.replace(now) {
            let rate = dirty_bytes as f64 / (now - before).max(INTERVAL).as_secs_f64();
            self.intervals = SMOOTHING.min(self.intervals + 1);
            dirty_rate += (rate - dirty_rate) / f64::from(self.intervals);
        }
        self.stats = MemoryStats { nonzero_bytes, dirty_rate: dirty_rate as u64 };
        Ok(self.stats)
    }
}

fn from_file(file: &File) -> impl Fn(u64, &mut Contents) -> io::Result<Residence> {
    |offset, into| file.read_exact_at(into, offset).and(Ok(Residence::Present))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    const MIB: u64 = 1 << 20;

    fn draw(mib: u64) -> Sample {
        Sample::draw(Origin::File(PathBuf::new()), slice::from_ref(&(0..mib * MIB)))
    }

    #[test]
    fn a_sample_covers_each_range_by_its_size_and_a_swapped_page_is_idle_data() {
        let ranges = [100 * MIB..164 * MIB, 8 * MIB..24 * MIB];
        let (mut sample, start) = (Sample::draw(Origin::Qemu(1, 0), &ranges), Instant::now());
        let read = |address, _: &mut Contents| {
            assert!(ranges.iter().any(|range| range.contains(&address)));
            Ok(if ranges[1].contains(&address) { Residence::Swapped } else { Residence::Absent })
        };
        sample.read(read, start).unwrap();
        let stats = sample.read(read, start + INTERVAL).unwrap();
        assert_eq!((stats.nonzero_bytes, stats.dirty_rate), (16 * MIB, 0));
    }

    #[test]
    fn a_full_host_rests_between_pairs_of_readings_and_a_small_one_never() {
        for (guests, expected) in [(2, [0.5; 4]), (40, [0.5, 4.5, 0.5, 4.5])] {
            let mut sampler = Sampler::default();
            sampler.samples.extend((0..guests).map(|it| (it.to_string(), draw(8192))));
            assert_eq!([(); 4].map(|()| sampler.next_wait().as_secs_f64()), expected);
        }
    }

    #[test]
    fn rewritten_pages_are_dirty_new_ones_are_not_and_holes_stay_holes() {
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        file.set_len(64 * MIB).unwrap();
        let fill =
            |mib: u64, byte| file.write_all_at(&vec![byte; (mib * MIB) as usize], 0).unwrap();
        let (mut sample, start) = (draw(64), Instant::now());
        let mut read = |second| {
            let stats = sample.read(from_file(&file), start + Duration::from_secs(second)).unwrap();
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
