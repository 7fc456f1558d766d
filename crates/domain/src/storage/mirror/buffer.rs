//! The size of a mirror job's buffer, and of its chunks. See `journal/bug-small-writes-on-a-slow-path.md`.
//!
//! QEMU crashes if a job ends while one of its requests waits for room in the buffer. None ever waits if the
//! buffer holds all of them, or only one chunk. With any size in between, some do. On a slow path both have a cost:
//!
//! | buffer | cost |
//! | --- | --- |
//! | full | A drain, and a write of a guest that is slowed, wait for all that is in flight. That is little if the guest's writes are short. |
//! | one chunk | A short write costs a whole chunk. A small chunk would not do, since the job reads only one at a time. |

use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;

/// The chunk of a job that copies a whole disk, or has only one.
const LARGE_CHUNK_BYTES: u64 = 64 << 10;

/// What a job can have in flight.
const REQUESTS: usize = 16;
const MAX_REQUEST_BYTES: u64 = 1 << 20;
const FULL_BYTES: u64 = REQUESTS as u64 * MAX_REQUEST_BYTES;

/// How long a guest may have to wait for what is in flight.
const MAX_WAIT: Duration = Duration::from_millis(500);

/// Large chunks may waste this share of a path. A longer time of writing counts as [`MAX_WRITING`], since the
/// guest will have written to some blocks again.
const MAX_WASTED_SHARE: f64 = 0.25;
const MAX_WRITING: Duration = Duration::from_secs(5);

/// Where a guest has written to a disk `during` the time up to now.
pub struct Written {
    pub ranges: Vec<Range<u64>>,
    pub during: Duration,
}

/// What a job is started with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Buffer {
    pub bytes: u64,
    /// The unit in which the job tracks and copies its disk, and lends out its buffer.
    pub chunk_bytes: u64,
}

impl Buffer {
    const ONE_CHUNK: Self = Self { bytes: LARGE_CHUNK_BYTES, chunk_bytes: LARGE_CHUNK_BYTES };

    /// For a job that copies a whole disk. `rate` is what the link gives it, in bytes a second, if that is known.
    pub fn for_whole_disk(rate: Option<u64>) -> Self {
        if is_slow(rate) { Self::ONE_CHUNK } else { Self::full(LARGE_CHUNK_BYTES) }
    }

    /// For a job that copies only later writes, to a disk whose bitmaps have chunks of that size. Only on a slow path
    /// does it ask what the guest has `written` lately.
    pub fn for_later_writes<E>(
        rate: Option<u64>,
        chunk_bytes: u64,
        written: impl FnOnce() -> Result<Written, E>,
    ) -> Result<Self, E> {
        let Some(rate) = rate.filter(|_| is_slow(rate)) else { return Ok(Self::full(chunk_bytes)) };
        let Written { ranges, during } = written()?;
        let time_for = |bytes: u64| bytes as f64 / rate as f64;
        let is_wasteful = time_for(wasted_bytes(&ranges))
            > MAX_WASTED_SHARE * during.min(MAX_WRITING).as_secs_f64();
        let is_harmless = time_for(most_in_flight(&ranges)) <= MAX_WAIT.as_secs_f64();
        Ok(if is_wasteful && is_harmless { Self::full(chunk_bytes) } else { Self::ONE_CHUNK })
    }

    fn full(chunk_bytes: u64) -> Self {
        Self { bytes: FULL_BYTES, chunk_bytes }
    }
}

fn is_slow(rate: Option<u64>) -> bool {
    rate.is_some_and(|rate| rate as f64 * MAX_WAIT.as_secs_f64() < FULL_BYTES as f64)
}

/// What large chunks would copy besides those `ranges`, which are in order.
fn wasted_bytes(ranges: &[Range<u64>]) -> u64 {
    let (mut copied, mut copied_to) = (0, 0);
    for range in ranges {
        let start = (range.start - range.start % LARGE_CHUNK_BYTES).max(copied_to);
        copied_to = range.end.next_multiple_of(LARGE_CHUNK_BYTES).max(start);
        copied += copied_to - start;
    }
    copied.saturating_sub(ranges.iter().map(|range| range.end - range.start).sum())
}

/// The bytes of the longest requests that a full buffer could have in flight for those `ranges`.
fn most_in_flight(ranges: &[Range<u64>]) -> u64 {
    let mut lengths = BinaryHeap::from_iter(ranges.iter().map(|range| range.end - range.start));
    let longest_request = || {
        let length = lengths.pop()?;
        lengths.push(length.saturating_sub(MAX_REQUEST_BYTES));
        Some(length.min(MAX_REQUEST_BYTES))
    };
    std::iter::from_fn(longest_request).take(REQUESTS).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIB: u64 = 1 << 10;

    /// For 100 Mbit/s, and a guest that has made so many writes of so many KiB in two seconds, 32 MiB apart.
    fn choose(writes: &[(usize, u64)]) -> Buffer {
        let lengths = writes.iter().flat_map(|&(count, kib)| vec![kib * KIB; count]);
        let ranges = (0..).zip(lengths).map(|(index, bytes)| index << 25..(index << 25) + bytes);
        let written = Written { ranges: ranges.collect(), during: Duration::from_secs(2) };
        Buffer::for_later_writes(Some(12_500_000), 4 * KIB, || Ok::<_, ()>(written)).unwrap()
    }

    #[test]
    fn many_short_writes_get_small_chunks_on_a_slow_path() {
        assert_eq!(choose(&[(600, 4)]), Buffer::full(4 * KIB));
        assert_eq!(choose(&[(600, 8), (2, 1024)]), Buffer::full(4 * KIB));
    }

    #[test]
    fn a_guest_with_long_writes_or_few_never_waits_for_a_full_buffer() {
        for writes in [&[][..], &[(20, 4)], &[(600, 64)], &[(600, 4), (1, 20_000)]] {
            assert_eq!(choose(writes), Buffer::ONE_CHUNK, "{writes:?}");
        }
    }

    #[test]
    fn writes_to_one_chunk_waste_it_once() {
        assert_eq!(wasted_bytes(&[0..4 * KIB, 8 * KIB..12 * KIB, 60 * KIB..68 * KIB]), 112 * KIB);
    }

    #[test]
    fn no_writes_are_listed_unless_the_path_is_slow() {
        for rate in [None, Some(125_000_000)] {
            assert_eq!(
                Buffer::for_later_writes(rate, 4 * KIB, || Err(())),
                Ok(Buffer::full(4 * KIB))
            );
        }
    }
}
