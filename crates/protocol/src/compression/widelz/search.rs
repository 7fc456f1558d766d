//! Finds WideLZ's matches.
//!
//! LZ4 spends its time on branches that cannot be predicted: each lookup decides where the next one
//! is. This looks up one word in each *stride* of bytes, so no lookup waits for another. Memory is full
//! of aligned structures, and a string that is common soon turns up at every alignment. A second pass
//! grows each hit in both directions, and a third writes the sequences. Neither of the first two
//! branches on whether it found anything.

use std::hint::{cold_path, select_unpredictable};

use zerocopy::FromZeros;

use super::block::{BLOCK_BYTES, Block, MAX_LITERALS, MAX_SEQUENCES, SEQUENCE_ROOM, copy_literals};
use super::simd::{LANES, Simd, array, array_mut};

/// Each pass handles this many lookups at a time, so that the next finds their bytes in the cache.
const LOOKUPS: usize = 256;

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
    /// Of every lookup, hit or miss. If a store's address depended on the last lookup, so would the next load
    /// from the table on a Zen 3 (journal/widelz.md).
    distances: [u32; LOOKUPS],
    found: [Match; LOOKUPS],
}

#[derive(Clone, Copy, FromZeros)]
struct Match {
    start: u32,
    distance: u16,
    length: u8,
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
        let rest = Match { start: body.len() as u32, distance: written.distance, length: 0 };
        let Written { literals, sequences, .. } =
            written.with_matches::<true>(body, block, &[rest]);
        (literals, sequences)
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
            let end = last.min(base + LOOKUPS * STRIDE);
            simd.enter(
                #[inline(always)]
                || self.look_up::<STRIDE>(&body[base + PROBE..end + PROBE], base),
            );
            let matches = simd.enter(
                #[inline(always)]
                || {
                    self.measure::<STRIDE>(
                        simd,
                        body,
                        base as u32,
                        (end - base) / LANES * LANES / STRIDE,
                        written.end,
                    )
                },
            );
            let (matches, is_near) = (&self.found[..matches], end + SEQUENCE_ROOM > body.len());
            *written = simd.enter(
                #[inline(always)]
                || match is_near {
                    true => written.with_matches::<true>(body, block, matches),
                    false => written.with_matches::<false>(body, block, matches),
                },
            );
        }
    }

    /// Notes how far back each word has occurred before. The first one's vector is at `base`.
    #[inline(always)]
    fn look_up<const STRIDE: usize>(&mut self, words: &[u8], base: usize) {
        const MULTIPLIER: u64 = 0x9e37_79b1_85eb_ca87 << (64 - 8 * MIN_MATCH);
        // An entry is the 32 bits below those that give its slot.
        const SHIFT: usize = 32 - TABLE_BITS;
        let mut vector = (base as u64) << SHIFT;
        let distances = self.distances.chunks_exact_mut(LANES / STRIDE);
        for (words, distances) in words.as_chunks::<LANES>().0.iter().zip(distances) {
            let mut entries = [(0, 0); LANES / 8];
            for (index, (distance, learnt)) in distances.iter_mut().zip(&mut entries).enumerate() {
                let hash =
                    u64::from_le_bytes(*array(words, index * STRIDE)).wrapping_mul(MULTIPLIER);
                let place = vector + ((index * STRIDE) << SHIFT) as u64;
                let entry = (hash.wrapping_add(place) >> SHIFT) as u32;
                let slot = (hash >> (64 - TABLE_BITS)) as usize;
                (*distance, *learnt) = (entry.wrapping_sub(self.table[slot]), (slot, entry));
            }
            // The table learns a vector's words only now, and keeps the first of equal ones. A run then
            // matches a whole vector back, and one sequence covers it.
            for &(slot, entry) in entries[..LANES / STRIDE].iter().rev() {
                self.table[slot] = entry;
            }
            vector += (LANES as u64) << SHIFT;
        }
    }

    /// Grows each hit into a match, and keeps those that add to the ones before. Counts them.
    #[inline(always)]
    fn measure<const STRIDE: usize>(
        &mut self,
        simd: impl Simd,
        body: &[u8],
        base: u32,
        lookups: usize,
        mut covered: usize,
    ) -> usize {
        // A body's length has 32 bits. Saying so spares the loop a check for overflow.
        let (mut count, len) = (0, body.len().min(u32::MAX as usize));
        let Some(last) = len.checked_sub(LANES) else { return 0 };
        self.distances[lookups..].fill(u32::MAX);
        for (group, distances) in self.distances.as_chunks::<LANES>().0.iter().enumerate() {
            let (first, mut hits) = (base as usize + group * LANES * STRIDE, simd.short(distances));
            while hits != 0 {
                let index = hits.trailing_zeros() as usize;
                hits &= hits - 1;
                let (at, distance) = (first + index * STRIDE, distances[index] as usize);
                let earlier = at.wrapping_sub(distance);
                if at > last || earlier > last {
                    cold_path();
                    continue;
                }
                let differ = !simd.equal(array(body, at), array(body, earlier));
                let start = at + 32 - u32::from(differ as u16).leading_zeros() as usize;
                let end = (at + (differ >> PROBE << PROBE).trailing_zeros() as usize)
                    .min(start + distance);
                let start = start.max(covered);
                self.found[count % LOOKUPS] = Match {
                    start: start as u32,
                    distance: distance as u16,
                    length: end.wrapping_sub(start) as u8,
                };
                // If the last match reaches past this word, the next hit will cover more.
                let is_usable = start + MIN_MATCH <= end.min(at + PROBE + 2 + MIN_MATCH);
                count += usize::from(is_usable);
                covered = select_unpredictable(is_usable, end, covered);
            }
        }
        count
    }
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
    /// Whole vectors of literals are copied, unless the body's end `IS_NEAR`.
    #[inline(always)]
    fn with_matches<const IS_NEAR: bool>(
        mut self,
        body: &[u8],
        block: &mut Block,
        matches: &[Match],
    ) -> Self {
        for &Match { start, distance, length } in matches {
            let mut count = start as usize - self.end;
            while count > MAX_LITERALS {
                cold_path();
                self.add_sequence::<IS_NEAR>(body, block, MAX_LITERALS, 0, self.distance);
                count -= MAX_LITERALS;
            }
            self.add_sequence::<IS_NEAR>(body, block, count, length, distance);
        }
        self
    }

    #[inline(always)]
    fn add_sequence<const IS_NEAR: bool>(
        &mut self,
        body: &[u8],
        block: &mut Block,
        count: usize,
        length: u8,
        distance: u16,
    ) {
        let to = array_mut(&mut block.literals, self.literals % BLOCK_BYTES);
        if IS_NEAR {
            to[..count].copy_from_slice(&body[self.end..][..count]);
        } else {
            copy_literals(array(body, self.end), count, to);
        }
        let [low, high] =
            select_unpredictable(distance == self.distance, 0, distance).to_le_bytes();
        for (field, byte) in block.fields.iter_mut().zip([count as u8, length, low, high]) {
            field[self.sequences % MAX_SEQUENCES] = byte;
        }
        let (end, literals) = (self.end + count + usize::from(length), self.literals + count);
        *self = Self { end, literals, sequences: self.sequences + 1, distance };
    }
}
