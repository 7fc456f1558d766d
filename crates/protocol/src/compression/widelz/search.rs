//! Finds WideLZ's matches.
//!
//! LZ4 spends its time on branches that cannot be predicted: each lookup decides where the next one
//! is. This looks up one word in each *stride* of bytes, so no lookup waits for another. Memory is full
//! of aligned structures, and a string that is common soon turns up at every alignment. A second pass
//! grows each hit in both directions, and a third writes the sequences. Neither of the first two
//! branches on whether it found anything: a miss is written too, and then overwritten.

use std::hint::{cold_path, select_unpredictable};

use zerocopy::FromZeros;

use super::block::{BLOCK_BYTES, Block, MAX_LITERALS, MAX_SEQUENCES, copy_literals};
use super::simd::{LANES, Simd, array, array_mut};

/// Each pass handles this many lookups at a time, so that the next finds their bytes in the cache.
const LOOKUPS: usize = 512;

const TABLE_BITS: usize = 12;

/// This many bytes are hashed. A shorter match would hardly pay for its sequence.
const MIN_MATCH: usize = 5;

/// Two places are compared for one vector. The word that is looked up is this far into it.
const PROBE: usize = 16;

/// The bytes from one lookup to the next.
#[derive(Clone, Copy)]
pub enum Stride {
    Of8,
    Of16,
    Of32,
}

#[derive(FromZeros)]
pub struct Search {
    /// For each hash, the last place that had it, plus other bits of the hash. So the difference between
    /// two entries is a distance if their words are the same, and almost always too large if not.
    table: [u32; 1 << TABLE_BITS],
    found: [Match; LOOKUPS],
}

/// Counted from the start of the pass. Until it is measured, it starts at its vector.
#[derive(Clone, Copy, FromZeros)]
#[repr(align(8))]
struct Match {
    start: u16,
    end: u16,
    distance: u16,
}

impl Search {
    /// Makes ready for another body.
    pub fn forget(&mut self) {
        self.table.fill(0);
    }

    /// Fills `block` with what stands for `body` from `start` on. Counts its literals and sequences.
    pub fn parse(
        &mut self,
        simd: impl Simd,
        body: &[u8],
        start: usize,
        stride: Stride,
        block: &mut Block,
    ) -> (usize, usize) {
        let mut written = Written { end: start, literals: 0, sequences: 0, distance: 0 };
        match stride {
            Stride::Of8 => self.write_matches::<8>(simd, body, block, &mut written),
            Stride::Of16 => self.write_matches::<16>(simd, body, block, &mut written),
            Stride::Of32 => self.write_matches::<32>(simd, body, block, &mut written),
        }
        written.add_match(body, block, body.len(), 0, written.distance);
        (written.literals, written.sequences)
    }

    fn write_matches<const STRIDE: usize>(
        &mut self,
        simd: impl Simd,
        body: &[u8],
        block: &mut Block,
        written: &mut Written,
    ) {
        let last = body.len().saturating_sub(LANES);
        for base in (written.end..last).step_by(LOOKUPS * STRIDE) {
            let (lookups, covered) =
                (LOOKUPS.min((last - base) / STRIDE), written.end.saturating_sub(base));
            let hits = simd.enter(
                #[inline(always)]
                || self.look_up::<STRIDE>(body, base, lookups),
            );
            let matches = simd.enter(
                #[inline(always)]
                || measure(simd, body, base, covered, &mut self.found, hits),
            );
            *written = simd.enter(
                #[inline(always)]
                || written.with_matches(body, block, base, &self.found[..matches]),
            );
        }
    }

    /// Finds the words that have occurred before, and counts them.
    #[inline(always)]
    fn look_up<const STRIDE: usize>(&mut self, body: &[u8], base: usize, lookups: usize) -> usize {
        const MULTIPLIER: u64 = 0x9e37_79b1_85eb_ca87 << (64 - 8 * MIN_MATCH);
        let mut count = 0;
        for first in (0..lookups * STRIDE / LANES).map(|it| it * LANES) {
            let words: &[u8; LANES + 8] = array(body, base + first + PROBE);
            let mut entries = [(0, 0); LANES / 8];
            for (index, learnt) in entries[..LANES / STRIDE].iter_mut().enumerate() {
                let place = first + index * STRIDE;
                let hash =
                    u64::from_le_bytes(*array(words, index * STRIDE)).wrapping_mul(MULTIPLIER);
                let (slot, entry) = (
                    (hash >> (64 - TABLE_BITS)) as usize,
                    ((hash >> 20) as u32).wrapping_add((base + place) as u32),
                );
                let (hit, distance) =
                    (&mut self.found[count % LOOKUPS], entry.wrapping_sub(self.table[slot]));
                (hit.start, hit.distance, *learnt) = (place as u16, distance as u16, (slot, entry));
                count += usize::from(distance <= u16::MAX.into());
            }
            // The table learns a vector's words only now, and keeps the first of equal ones. A run then
            // matches a whole vector back, and one sequence covers it.
            for &(slot, entry) in entries[..LANES / STRIDE].iter().rev() {
                self.table[slot] = entry;
            }
        }
        count
    }
}

/// Grows each hit into a match, and keeps those that add to the ones before. Counts them.
#[inline(always)]
fn measure(
    simd: impl Simd,
    body: &[u8],
    base: usize,
    mut covered: usize,
    found: &mut [Match; LOOKUPS],
    hits: usize,
) -> usize {
    let (mut count, Some(last)) = (0, body.len().checked_sub(LANES)) else { return 0 };
    for index in 0..hits.min(LOOKUPS) {
        let (place, distance) =
            (usize::from(found[index].start), usize::from(found[index].distance));
        let at = base + place;
        let earlier = at.wrapping_sub(distance);
        if at > last || earlier > last {
            cold_path();
            continue;
        }
        let same = simd.equal(array(body, at), array(body, earlier));
        let start = place + PROBE - (same as u16).leading_ones() as usize;
        let end = (place + PROBE + (same >> PROBE).trailing_ones() as usize).min(start + distance);
        let start = start.max(covered);
        found[count % LOOKUPS] =
            Match { start: start as u16, end: end as u16, distance: distance as u16 };
        // If the last match reaches past this word, the next hit will cover more.
        let is_usable = (end >= start + MIN_MATCH) & (place + PROBE + 2 >= covered);
        count += usize::from(is_usable);
        covered = select_unpredictable(is_usable, end, covered);
    }
    count
}

/// What a block holds so far.
#[derive(Clone, Copy)]
struct Written {
    /// The sequences stand for the body up to here.
    end: usize,
    literals: usize,
    sequences: usize,
    /// The last sequence's.
    distance: u16,
}

impl Written {
    #[inline(always)]
    fn with_matches(
        mut self,
        body: &[u8],
        block: &mut Block,
        base: usize,
        matches: &[Match],
    ) -> Self {
        for &Match { start, end, distance } in matches {
            self.add_match(body, block, base + usize::from(start), (end - start).into(), distance);
        }
        self
    }

    #[inline(always)]
    fn add_match(
        &mut self,
        body: &[u8],
        block: &mut Block,
        start: usize,
        length: usize,
        distance: u16,
    ) {
        while start - self.end > MAX_LITERALS {
            cold_path();
            self.add_sequence(body, block, MAX_LITERALS, 0, self.distance);
        }
        self.add_sequence(body, block, start - self.end, length, distance);
    }

    #[inline(always)]
    fn add_sequence(
        &mut self,
        body: &[u8],
        block: &mut Block,
        count: usize,
        length: usize,
        distance: u16,
    ) {
        let (from, to) =
            (&body[self.end..], array_mut(&mut block.literals, self.literals % BLOCK_BYTES));
        if let Some(from) = from.first_chunk() {
            copy_literals(from, count, to);
        } else {
            cold_path();
            to[..count].copy_from_slice(&from[..count]);
        }
        let [low, high] =
            select_unpredictable(distance == self.distance, 0, distance).to_le_bytes();
        for (field, byte) in block.fields.iter_mut().zip([count as u8, length as u8, low, high]) {
            field[self.sequences % MAX_SEQUENCES] = byte;
        }
        let (end, literals) = (self.end + count + length, self.literals + count);
        *self = Self { end, literals, sequences: self.sequences + 1, distance };
    }
}
