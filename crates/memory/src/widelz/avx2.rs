//! WideLZ's operations in AVX2, as on Haswell, Zen and later.
//!
//! AVX2 cannot split or merge bytes by a mask, so that is done eight bytes at a time, with a shuffle
//! from a table.

use std::arch::x86_64::*;

use decant_protocol::compression::widelz::{Simd, Vector};
use zerocopy::transmute;

instruction_set!(Avx2: "avx2", "bmi1", "bmi2", "lzcnt", "popcnt");

/// The shuffles for each mask of eight bits.
#[repr(align(16))]
struct Shuffles {
    /// Gives the bytes for the set bits, and then those for the clear ones.
    split: [[[u8; 8]; 2]; 256],
    /// For a register that holds eight bytes for the set bits, and then eight for the clear ones.
    merge: [[u8; 8]; 256],
}

static SHUFFLES: Shuffles = {
    let (mut all, mut mask) = (Shuffles { split: [[[0; _]; _]; _], merge: [[0; _]; _] }, 0);
    while mask < 256 {
        let (mut lane, mut ones) = (0u8, 0u8);
        while lane < 8 {
            let is_set = mask >> lane & 1 == 1;
            all.split[mask][0][ones as usize] = lane;
            all.split[mask][1][(lane - ones) as usize] = lane;
            all.merge[mask][lane as usize] = if is_set { ones } else { 8 + lane - ones };
            (lane, ones) = (lane + 1, ones + is_set as u8);
        }
        mask += 1;
    }
    all
};

#[inline(always)]
fn halves(bytes: &Vector) -> [__m256i; 2] {
    transmute!(*bytes)
}

#[inline(always)]
fn word(bytes: &[u8], at: usize) -> i64 {
    i64::from_le_bytes(bytes[at..at + 8].try_into().expect("the range has that length"))
}

impl Avx2 {
    /// The mask of the bytes whose highest bit is set.
    #[inline(always)]
    fn signs(self, low: __m256i, high: __m256i) -> u64 {
        // SAFETY: `self` proves that the CPU has the instructions.
        let (low, high) = unsafe { (_mm256_movemask_epi8(low), _mm256_movemask_epi8(high)) };
        u64::from(low.cast_unsigned()) | u64::from(high.cast_unsigned()) << 32
    }

    #[inline(always)]
    fn shuffle(self, low: i64, high: i64, order: [[u8; 8]; 2]) -> [[u8; 8]; 2] {
        // SAFETY: `self` proves that the CPU has the instructions.
        let shuffled = unsafe { _mm_shuffle_epi8(_mm_set_epi64x(high, low), transmute!(order)) };
        transmute!(shuffled)
    }

    /// A shuffle looks up 16 entries, and gives zero for a negative index. So each row is looked up by
    /// the bytes that reach it, as its difference from the row before.
    #[inline(always)]
    fn look_up_half(self, mut indices: __m256i, rows: &[__m128i]) -> __m256i {
        // SAFETY: `self` proves that the CPU has the instructions.
        unsafe {
            let (mut entries, mut before) = (_mm256_setzero_si256(), _mm_setzero_si128());
            for &row in rows {
                let difference = _mm256_broadcastsi128_si256(_mm_xor_si128(row, before));
                entries = _mm256_xor_si256(entries, _mm256_shuffle_epi8(difference, indices));
                (indices, before) = (_mm256_sub_epi8(indices, _mm256_set1_epi8(16)), row);
            }
            entries
        }
    }
}

impl Simd for Avx2 {
    const NAME: &str = "avx2";

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        self.with_instructions(work)
    }

    #[inline(always)]
    fn equal(self, one: &Vector, other: &Vector) -> u64 {
        let (one, other) = (halves(one), halves(other));
        // SAFETY: `self` proves that the CPU has the instructions.
        unsafe {
            self.signs(_mm256_cmpeq_epi8(one[0], other[0]), _mm256_cmpeq_epi8(one[1], other[1]))
        }
    }

    #[inline(always)]
    fn plane(self, bytes: &Vector, bit: u8) -> u64 {
        let [low, high] = halves(bytes);
        // SAFETY: `self` proves that the CPU has the instructions.
        unsafe {
            let shift = _mm256_set1_epi32(7 - i32::from(bit));
            self.signs(_mm256_sllv_epi32(low, shift), _mm256_sllv_epi32(high, shift))
        }
    }

    #[inline(always)]
    fn push_plane(self, bytes: &Vector, plane: u64) -> Vector {
        const EACH: i64 = 0x0101_0101_0101_0101;
        let mut pushed = halves(bytes);
        for (half, first) in pushed.iter_mut().zip([0, 4 * EACH]) {
            // SAFETY: `self` proves that the CPU has the instructions.
            unsafe {
                let own_byte =
                    _mm256_setr_epi64x(first, first + EACH, first + 2 * EACH, first + 3 * EACH);
                let own_bit = _mm256_set1_epi64x(0x8040_2010_0804_0201_u64.cast_signed());
                let spread = _mm256_shuffle_epi8(_mm256_set1_epi64x(plane.cast_signed()), own_byte);
                let is_set = _mm256_cmpeq_epi8(_mm256_and_si256(spread, own_bit), own_bit);
                *half = _mm256_sub_epi8(_mm256_add_epi8(*half, *half), is_set);
            }
        }
        transmute!(pushed)
    }

    #[inline(always)]
    fn look_up(self, places: &Vector, table: &Vector, bits: u8) -> Vector {
        let ([low, high], rows): (_, [__m128i; 4]) = (halves(places), transmute!(*table));
        let rows = &rows[..1 << bits.saturating_sub(4)];
        transmute!([self.look_up_half(low, rows), self.look_up_half(high, rows)])
    }

    #[inline(always)]
    fn split(self, bytes: &Vector, mask: u64, ones: &mut Vector, zeros: &mut Vector) {
        let mut count = 0;
        for (index, mask) in mask.to_le_bytes().into_iter().map(usize::from).enumerate() {
            let [set, clear] = self.shuffle(word(bytes, 8 * index), 0, SHUFFLES.split[mask]);
            ones[count..][..8].copy_from_slice(&set);
            zeros[8 * index - count..][..8].copy_from_slice(&clear);
            count += mask.count_ones() as usize;
        }
    }

    #[inline(always)]
    fn merge(self, mask: u64, ones: &Vector, zeros: &Vector, merged: &mut Vector) {
        let mut count = 0;
        for (index, merged) in merged.as_chunks_mut().0.iter_mut().enumerate() {
            let mask = usize::from(mask.to_le_bytes()[index]);
            *merged = self.shuffle(
                word(ones, count),
                word(zeros, 8 * index - count),
                [SHUFFLES.merge[mask], [0; 8]],
            )[0];
            count += mask.count_ones() as usize;
        }
    }
}
