//! Measures the guest's dirty rate, and how much of each page it changes, on a sample of its pages.
//!
//! The dirty log can tell neither: it misses writes to pages that are dirty already. So the sampler
//! keeps copies of a few pages and compares them, much as QEMU's `calc-dirty-rate` does. That
//! causes the guest no faults.

use std::time::{Duration, Instant};

use decant_protocol::cast::narrow;
use decant_protocol::{PAGE_BYTES, Page, Span};

use super::policy::Writes;

/// How many pages are sampled. A guest of any size that writes as fast as the link changes about
/// this many of them in the first round, which gives the rate to a few percent.
const SAMPLES: u64 = 1024;

/// A guest with under 1 GiB of data gets fewer in proportion, down to half. A dozen of those may leave at
/// once, and each sample is a page of the agent's memory.
const SMALL_GUEST_STRIDE: u64 = 256;

/// In a tiny guest, at most one page in this many is sampled.
const MIN_STRIDE: u64 = 16;

/// Pages are compared no more often than this, since it takes up to a millisecond.
const INTERVAL: Duration = Duration::from_millis(10);

/// A chunk's dirty share is the mean over three windows of this many samples around it. While few
/// samples have changed, the wide windows rank the chunks that are far from any write as the
/// coldest.
const HEAT_WINDOWS: [usize; 3] = [5, 21, 85];

/// [`Sampler::is_nursery`] looks at this many samples around a chunk.
const NEIGHBOURS: usize = 5;

/// Pages that are read at once. A domain's take two system calls, however many they are.
const READ_PAGES: usize = 16;

type Contents = [u8; PAGE_BYTES];

struct Sample {
    copy: Contents,
    /// How often the page was found changed; `bytes` is the total size of its changed blocks.
    changes: u64,
    bytes: u64,
}

pub struct Sampler {
    /// In address order.
    samples: Vec<Sample>,
    /// Their pages. A search of the samples themselves would miss the cache at each step.
    pages: Vec<Page>,
    /// Prefix sums: entry `i` counts the samples before `i` that have ever changed.
    changed_before: Vec<u32>,
    /// How many pages each sample stands for.
    stride: u64,
    /// The unit in which a changed page is sent again.
    block_bytes: usize,
    began: Instant,
    compared: Instant,
}

impl Sample {
    fn is_rewritten(&self) -> bool {
        4 * self.bytes > 3 * self.changes * PAGE_BYTES as u64
    }
}

impl Sampler {
    /// Picks and copies the sample from `data`, the ranges that are not holes.
    pub fn new(
        data: &[Span],
        block_bytes: usize,
        now: Instant,
        read: impl Fn(&[Page], &mut [Contents]),
    ) -> Self {
        let pages: u64 = data.iter().map(|span| u64::from(span.len())).sum();
        let count = (pages / SMALL_GUEST_STRIDE).clamp(SAMPLES / 2, SAMPLES);
        // An odd stride does not fall in step with the guest's own power-of-two alignments.
        let stride = pages.div_ceil(count).max(MIN_STRIDE) | 1;
        let pages = Vec::from_iter(data.iter().flat_map(|it| it.pages()).step_by(narrow(stride)));
        let mut samples = Vec::with_capacity(pages.len());
        read_each(&pages, read, |_, &copy| samples.push(Sample { copy, changes: 0, bytes: 0 }));
        Self {
            changed_before: vec![0; samples.len() + 1],
            pages,
            samples,
            stride,
            block_bytes,
            began: now,
            compared: now,
        }
    }

    /// Compares the pages with their copies, if that is due.
    pub fn update(&mut self, now: Instant, read: impl Fn(&[Page], &mut [Contents])) {
        if now < self.compared + INTERVAL {
            return;
        }
        self.compared = now;
        read_each(&self.pages, read, |index, live| {
            let Sample { copy, changes, bytes } = &mut self.samples[index];
            if live != copy {
                let blocks = live.chunks(self.block_bytes).zip(copy.chunks(self.block_bytes));
                *bytes +=
                    (blocks.filter(|(live, copy)| live != copy).count() * self.block_bytes) as u64;
                *changes += 1;
                *copy = *live;
            }
        });
        for (index, sample) in self.samples.iter().enumerate() {
            self.changed_before[index + 1] =
                self.changed_before[index] + u32::from(sample.changes > 0);
        }
    }

    /// The share of the pages around `chunk` that the guest has dirtied since sampling began.
    pub fn dirty_share(&self, chunk: Span) -> f64 {
        let (middle, count) = (self.nearest(chunk), self.samples.len());
        let share = |window: usize| {
            let (start, end) =
                (middle.saturating_sub(window / 2), count.min(middle + window / 2 + 1));
            f64::from(self.changed_before[end] - self.changed_before[start])
                / (end - start).max(1) as f64
        };
        HEAT_WINDOWS.map(share).iter().sum::<f64>() / HEAT_WINDOWS.len() as f64
    }

    /// Whether the guest has changed one of the `reach` samples on each side of `chunk`. So memory beside
    /// a hot region does not count. RAM's two ends are taken to meet.
    pub fn is_amid_changes(&self, chunk: Span, reach: usize) -> bool {
        let (middle, count) = (self.nearest(chunk), self.samples.len());
        let before = |index: usize| {
            index / count * self.changed_before[count] as usize
                + self.changed_before[index % count] as usize
        };
        let (middle, reach) = (middle + count, reach.min(count / 2));
        reach > 0
            && before(middle - reach) < before(middle)
            && before(middle) < before(middle + reach)
    }

    fn nearest(&self, chunk: Span) -> usize {
        self.pages.partition_point(|&page| page < chunk.start + chunk.len() / 2)
    }

    /// Whether most pages around `chunk` have been rewritten nearly whole, as in a garbage collector's
    /// nursery. A copy of such a page is soon stale, and is no base for a delta.
    pub fn is_nursery(&self, chunk: Span) -> bool {
        let middle = self.nearest(chunk);
        let around =
            self.samples.iter().skip(middle.saturating_sub(NEIGHBOURS / 2)).take(NEIGHBOURS);
        around.filter(|it| it.is_rewritten()).count() > NEIGHBOURS / 2
    }

    /// An upper estimate of how many of the guest's pages have been changed only in part. It adds
    /// two to the samples seen, since an early count of zero proves little.
    pub fn partly_changed_pages(&self) -> u64 {
        let samples = self.samples.iter().filter(|it| it.changes > 0 && !it.is_rewritten());
        (samples.count() as u64 + 2) * self.stride
    }

    pub fn writes(&self) -> Writes {
        let pages: f64 = self.samples.iter().map(|it| it.changes as f64).sum();
        if pages == 0.0 {
            return Writes::default();
        }
        let seconds = (self.compared - self.began).as_secs_f64();
        let bytes: f64 = self.samples.iter().map(|it| it.bytes as f64).sum();
        Writes {
            pages_per_second: pages * self.stride as f64 / seconds,
            resent_share: bytes / pages / PAGE_BYTES as f64,
        }
    }
}

/// Gives `take` the place and the contents of each of `pages`, in order.
fn read_each(
    pages: &[Page],
    read: impl Fn(&[Page], &mut [Contents]),
    mut take: impl FnMut(usize, &Contents),
) {
    let mut buffer = vec![[0; PAGE_BYTES]; READ_PAGES];
    for (first, pages) in (0..).step_by(READ_PAGES).zip(pages.chunks(READ_PAGES)) {
        let copies = &mut buffer[..pages.len()];
        read(pages, copies);
        (first..).zip(copies).for_each(|(index, copy)| take(index, copy));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_rate_of_writes_and_the_share_changed_without_reading_a_hole() {
        let (data, hot) = ([Span::new(0, 100_000), Span::new(500_000, 900_000)], 600_000..700_000);
        let began = Instant::now();
        let guest_at = |second: u8| {
            let hot = hot.clone();
            move |pages: &[Page], copies: &mut [Contents]| {
                for (page, into) in pages.iter().zip(copies) {
                    assert!(data.iter().any(|span| span.pages().contains(page)));
                    into[250..260].fill(if hot.contains(page) { second } else { 0 });
                }
            }
        };
        for (block_bytes, share) in [(256, 0.125), (PAGE_BYTES, 1.0)] {
            let mut sampler = Sampler::new(&data, block_bytes, began, guest_at(0));
            for second in 1..4 {
                sampler.update(began + Duration::from_secs(second.into()), guest_at(second));
            }
            let writes = sampler.writes();
            assert!((99_000.0..101_000.0).contains(&writes.pages_per_second), "{writes:?}");
            assert_eq!(writes.resent_share, share);
            let partly_changed = sampler.partly_changed_pages();
            assert_eq!((partly_changed + 5000) / 10_000, if share < 1.0 { 10 } else { 0 });
            let shares = [0, 595_000, 650_000].map(|page| sampler.dirty_share(Span::page(page)));
            assert!(
                shares[0] == 0.0 && (0.01..0.25).contains(&shares[1]) && shares[2] == 1.0,
                "{shares:?}"
            );
            let is_nursery =
                [0, 650_000].map(|page| sampler.is_nursery(Span::new(page, page + 512)));
            assert_eq!(is_nursery, [false, share == 1.0]);
        }
    }
}
