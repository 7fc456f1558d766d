//! A block's sequences, as they are before the entropy coder.

use std::hint::select_unpredictable;

use zerocopy::FromZeros;

use super::simd::{LANES, array, array_mut};

/// What each block but the last stands for. It bounds the memory that either side needs.
pub const BLOCK_BYTES: usize = 256 << 10;

pub const MAX_SEQUENCES: usize = BLOCK_BYTES / 4;

/// The most literals of one sequence.
pub const MAX_LITERALS: usize = u8::MAX as usize;

/// A block's five streams, each with room for the vectors that reach past its end.
#[derive(FromZeros)]
pub struct Block {
    pub literals: [u8; BLOCK_BYTES + 4 * LANES],
    /// Of each sequence: how many literals it has, its match's length, and the two bytes of its distance.
    pub fields: [[u8; MAX_SEQUENCES + LANES]; 4],
}

/// What the decoder may write for one sequence, since it copies whole vectors.
pub const SEQUENCE_ROOM: usize = 5 * LANES;

impl Block {
    /// Writes what the sequences stand for, from `at` on. Gives how many literals they took, and
    /// where they ended.
    #[inline(always)]
    pub fn expand(
        &self,
        sequences: usize,
        room: &mut [u8],
        mut at: usize,
    ) -> Option<(usize, usize)> {
        let ([counts, lengths, lows, highs], mut taken, mut distance) = (&self.fields, 0, 0);
        let last = room.len().checked_sub(SEQUENCE_ROOM)?;
        for index in 0..sequences.min(MAX_SEQUENCES) {
            let (count, length) = (usize::from(counts[index]), usize::from(lengths[index]));
            let given = usize::from(u16::from_le_bytes([lows[index], highs[index]]));
            distance = select_unpredictable(given == 0, distance, given);
            // A match that overlapped itself would show what was in the buffer before.
            if at > last || distance > at + count || length > distance.min(LANES) {
                return None;
            }
            copy_literals(array(&self.literals, taken % BLOCK_BYTES), count, array_mut(room, at));
            (taken, at) = (taken + count, at + count);
            *array_mut::<_, LANES>(room, at) = *array(room, at - distance);
            at += length;
        }
        Some((taken, at))
    }
}

/// Copies at least `count` bytes.
#[inline(always)]
pub fn copy_literals(from: &[u8; 4 * LANES], count: usize, to: &mut [u8; 4 * LANES]) {
    to[..LANES].copy_from_slice(&from[..LANES]);
    if count > LANES {
        to[LANES..].copy_from_slice(&from[LANES..]);
    }
}
