//! What a guest counts. The counts are in a file of the lab's, so they outlive each copy.
//!
//! In words: a line for the whole guest, a line for each thread of a group, one for the heartbeat,
//! then a histogram of faults.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use decant_memory::Mapping;

use super::ledger::map_words;
use crate::clock::Seconds;
use crate::workload::Guest;

const LINE_WORDS: usize = 8;
const FAILED_CHECKS: usize = 0;
const LONGEST_FAULT_US: usize = 1;
const LAST_BEAT_NS: usize = 2;
const LONGEST_GAP_NS: usize = 3;

/// Each doubling of the time has this many buckets, so a quantile is at most 3% too high.
const SUBBUCKETS: u64 = 32;
const BUCKETS: usize = 28 * SUBBUCKETS as usize;

/// What each thread counts.
#[derive(Clone, Copy)]
pub(super) enum Counter {
    Done,
    Written,
    Lost,
    BusyNs,
    /// Rises before an operation's first load and again after it, so it is odd during a wait.
    LoadEdges,
}

/// A group's counts of operations since boot.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Work {
    /// Finished.
    pub done: f64,
    /// Finished, and stored to a page.
    pub written: f64,
    /// Dropped, or finished more than 10 ms after they were due.
    pub lost: f64,
    /// The time that the threads of a paced group spent in them, summed.
    pub busy: Seconds,
}

/// A guest's counts.
pub struct Meters {
    words: Mapping,
    /// The threads of each group.
    groups: Vec<Range<usize>>,
}

impl Meters {
    /// Opens the meters in a guest's directory.
    pub fn open(directory: &Path, guest: &Guest) -> io::Result<Self> {
        let mut threads = 0;
        let groups = guest.groups.iter().map(|group| {
            threads += group.threads;
            threads - group.threads..threads
        });
        let groups = groups.collect();
        let words = (2 + threads) * LINE_WORDS + BUCKETS;
        Ok(Self { words: map_words(&directory.join("meters"), words as u64)?, groups })
    }

    pub(super) fn prefault(&self) -> io::Result<()> {
        self.words.populate(0..self.words.size())
    }

    pub(super) fn count(&self, thread: usize, counter: Counter, by: u64) {
        // Only that thread writes the word, so it needs no locked instruction.
        let word = self.counter(thread, counter);
        word.store(word.load(Relaxed) + by, Relaxed);
    }

    /// Counts a failed check.
    pub(super) fn count_failed_check(&self) {
        self.words.words()[FAILED_CHECKS].fetch_add(1, Relaxed);
    }

    pub(super) fn count_fault(&self, us: u64) {
        self.histogram()[bucket(us)].fetch_add(1, Relaxed);
        self.words.words()[LONGEST_FAULT_US].fetch_max(us, Relaxed);
    }

    /// Notes that the heartbeat thread finished a read at `now`.
    pub(super) fn count_beat(&self, now: Seconds) {
        let (words, now_ns) = (self.words.words(), (now * 1e9) as u64);
        let last_ns = words[LAST_BEAT_NS].swap(now_ns, Relaxed);
        if last_ns > 0 {
            words[LONGEST_GAP_NS].fetch_max(now_ns.saturating_sub(last_ns), Relaxed);
        }
    }

    /// The heartbeat's longest gap since this was last asked, counting one that is open at `now`.
    /// A guest with no heartbeat has none.
    pub fn take_longest_gap(&self, now: Seconds) -> Option<Seconds> {
        let words = self.words.words();
        let last_ns = Some(words[LAST_BEAT_NS].load(Relaxed)).filter(|&ns| ns > 0)?;
        let closed = words[LONGEST_GAP_NS].swap(0, Relaxed) as f64 * 1e-9;
        Some(closed.max(now - last_ns as f64 * 1e-9))
    }

    /// What each group has done so far.
    pub fn work(&self) -> Vec<Work> {
        let sum = |threads: &Range<usize>, counter| {
            threads.clone().map(|thread| self.counter(thread, counter).load(Relaxed) as f64).sum()
        };
        let work = |threads| Work {
            done: sum(threads, Counter::Done),
            written: sum(threads, Counter::Written),
            lost: sum(threads, Counter::Lost),
            busy: sum(threads, Counter::BusyNs) * 1e-9,
        };
        self.groups.iter().map(work).collect()
    }

    /// The number by which the heartbeat thread counts, after those of the groups' threads.
    pub(super) fn heartbeat(&self) -> usize {
        self.groups.last().map_or(0, |threads| threads.end)
    }

    /// For each thread that is in an operation's first load, a number that is that load's alone.
    pub fn loads(&self) -> impl Iterator<Item = Option<u64>> {
        let edges = |thread| self.counter(thread, Counter::LoadEdges).load(Relaxed);
        (0..=self.heartbeat()).map(edges).map(|edges| (edges % 2 == 1).then_some(edges))
    }

    /// How many checks of a page have failed.
    pub fn failed_checks(&self) -> u64 {
        self.words.words()[FAILED_CHECKS].load(Relaxed)
    }

    /// The time within which that share of faults was served, if there were any.
    pub fn fault_us(&self, share: f64) -> Option<u64> {
        let counts: Vec<u64> = self.histogram().iter().map(|count| count.load(Relaxed)).collect();
        let rank = ((counts.iter().sum::<u64>() as f64 * share).ceil() as u64).max(1);
        let mut seen = 0;
        let bucket = counts.iter().position(|count| {
            seen += count;
            seen >= rank
        })?;
        Some(upper_edge(bucket).min(self.words.words()[LONGEST_FAULT_US].load(Relaxed)))
    }

    fn counter(&self, thread: usize, counter: Counter) -> &AtomicU64 {
        &self.words.words()[(1 + thread) * LINE_WORDS + counter as usize]
    }

    fn histogram(&self) -> &[AtomicU64; BUCKETS] {
        self.words.words().last_chunk().expect("the file was sized for it")
    }
}

fn bucket(us: u64) -> usize {
    let shift = (us / SUBBUCKETS).max(1).ilog2();
    ((u64::from(shift) * SUBBUCKETS + (us >> shift)) as usize).min(BUCKETS - 1)
}

fn upper_edge(bucket: usize) -> u64 {
    let shift = (bucket as u64 / SUBBUCKETS).saturating_sub(1);
    ((bucket as u64 - shift * SUBBUCKETS + 1) << shift) - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_never_low_and_at_most_a_thirty_second_high() {
        for us in (0..5000).chain([1 << 20, 30_000_000]) {
            assert!((us..=us + us / 32).contains(&upper_edge(bucket(us))), "{us}");
        }
        let directory = tempfile::tempdir().unwrap();
        let meters = Meters::open(directory.path(), &Guest::idle(1)).unwrap();
        assert_eq!(meters.fault_us(0.5), None);
        (1..=1000).for_each(|us| meters.count_fault(us));
        let quantiles = [0.5, 0.99, 1.0].map(|share| meters.fault_us(share).unwrap());
        assert_eq!(quantiles, [503, 991, 1000]);
    }

    #[test]
    fn a_gap_in_the_heartbeat_shows_while_it_lasts_and_once_more_when_it_has_closed() {
        let directory = tempfile::tempdir().unwrap();
        let meters = Meters::open(directory.path(), &Guest::idle(1)).unwrap();
        let gap = |now| meters.take_longest_gap(now).map(f64::round);
        assert_eq!(gap(99.0), None);
        [100.0, 103.0, 104.0].into_iter().for_each(|now| meters.count_beat(now));
        assert_eq!([gap(105.0), gap(106.0)], [Some(3.0), Some(2.0)]);
        meters.count_beat(109.0);
        assert_eq!([gap(109.0), gap(109.0)], [Some(5.0), Some(0.0)]);
    }
}
