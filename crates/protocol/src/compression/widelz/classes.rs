//! Chooses the entropy coder's classes, from a sample of a part.

use super::simd::{LANES, Vector};

/// A class's values fit in one vector.
pub const MAX_CLASS_BITS: u8 = 6;

/// A sample is up to this many runs of bytes, and up to a tenth of the part.
const RUNS: usize = 256;
const RUN_BYTES: usize = 4;

/// The cost of a bit. One in a mask counts for more, since each class takes both hosts' time.
const BIT: usize = 16;
const MASK_BIT: usize = 20;

/// A byte that a class leaves is taken to cost this much less than 8 bits for each class that may follow.
const LATER_SAVING: usize = BIT / 2;

pub struct Class {
    pub bits: u8,
    pub values: Vector,
}

/// The sampled bytes that no class has taken.
pub struct Histogram {
    /// Each value's count, above the value itself, so that the greatest key is the commonest value's.
    keys: [u32; 256],
    left: usize,
    /// The cost of a value in a class's table, to the scale of the sample.
    table_byte: usize,
}

impl Histogram {
    pub fn of(part: &[u8]) -> Self {
        let (mut keys, runs) =
            (std::array::from_fn(|value| value as u32), part.as_chunks::<RUN_BYTES>().0);
        // An odd step meets every field of an array of aligned structures.
        let sample = runs.iter().step_by((runs.len() / RUNS).max(10) | 1);
        let left = sample.len() * RUN_BYTES;
        sample.flatten().for_each(|&value| keys[usize::from(value)] += 1 << 8);
        // It is a little more than a byte, since a sample flatters the values that are chosen from it.
        Self { keys, left, table_byte: 8 * BIT * left / part.len().max(1) + BIT / 2 }
    }

    /// The best next class, if one pays and there may be `room` more.
    #[inline(always)]
    pub fn take_class(&mut self, room: usize) -> Option<Class> {
        // From `1 << bits` on are the commonest values for each pattern of that many low bits.
        let mut winners = [0; 512];
        winners[256..].copy_from_slice(&self.keys);
        let mut taken = [0; 8];
        for bits in (0..8).rev() {
            let (narrow, wide) = winners[1 << bits..4 << bits].split_at_mut(1 << bits);
            let mut sum = 0;
            for ((winner, &one), &other) in narrow.iter_mut().zip(&*wide).zip(&wide[1 << bits..]) {
                *winner = one.max(other);
                sum += *winner >> 8;
            }
            taken[bits] = sum as usize;
        }
        let cost = |bits: usize, later_byte: usize| {
            MASK_BIT * self.left
                + BIT * bits * taken[bits]
                + (self.table_byte << bits)
                + later_byte * (self.left - taken[bits])
        };
        let paying =
            (0..=MAX_CLASS_BITS.into()).filter(|&bits| cost(bits, 8 * BIT) < 8 * BIT * self.left);
        let bits = paying.min_by_key(|&bits| cost(bits, 8 * BIT - LATER_SAVING * (room - 1)))?;
        let mut values = [0; LANES];
        for (value, &key) in values.iter_mut().zip(&winners[1 << bits..2 << bits]) {
            *value = key as u8;
            self.keys[usize::from(*value)] = (*value).into();
        }
        self.left -= taken[bits];
        Some(Class { bits: bits as u8, values })
    }
}
