//! WideLZ's operations in AVX2, as on Haswell, Zen and later.
//!
//! AVX2 cannot split or merge bytes by a mask. A split takes eight bytes at a time, with shuffles from a
//! table. A merge works out its shuffles by counting the mask's bits.

use std::arch::x86_64::*;

use decant_protocol::compression::widelz::{LANES, Simd, Vector};
use zerocopy::transmute;

instruction_set!(Avx2: "avx2", "bmi1", "bmi2", "lzcnt", "popcnt");

/// For each mask of eight bits, the shuffle that gives the bytes of its clear bits, and that of its set ones.
/// One more follows the last, since a shuffle reads 16 bytes.
static SHUFFLES: [[u8; 8 * 257]; 2] = {
    let (mut all, mut mask) = ([[0; _]; _], 0);
    while mask < 256 {
        let (mut lane, mut counts) = (0u8, [0; 2]);
        while lane < 8 {
            let bit = mask >> lane & 1;
            all[bit][8 * mask + counts[bit]] = lane;
            (lane, counts[bit]) = (lane + 1, counts[bit] + 1);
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
fn quarter(bytes: &[u8], at: usize) -> __m128i {
    let bytes: [u8; 16] = bytes[at..at + 16].try_into().expect("the range has that length");
    transmute!(bytes)
}

#[inline(always)]
fn ones_below(mask: u64, lane: usize) -> usize {
    (mask & !(u64::MAX << lane)).count_ones() as usize
}

impl Avx2 {
    /// The mask of the bytes whose highest bit is set.
    #[inline(always)]
    fn signs(self, low: __m256i, high: __m256i) -> u64 {
        // SAFETY: `self` proves that the CPU has the instructions.
        let (low, high) = unsafe { (_mm256_movemask_epi8(low), _mm256_movemask_epi8(high)) };
        u64::from(low.cast_unsigned()) | u64::from(high.cast_unsigned()) << 32
    }

    /// -1 in each byte whose bit is set in that `half` of `mask`, and 0 in the others.
    #[inline(always)]
    fn spread(self, mask: u64, half: usize) -> __m256i {
        const EACH: i64 = 0x0101_0101_0101_0101;
        let first = [0, 4 * EACH][half];
        // SAFETY: `self` proves that the CPU has the instructions.
        unsafe {
            let own_byte =
                _mm256_setr_epi64x(first, first + EACH, first + 2 * EACH, first + 3 * EACH);
            let own_bit = _mm256_set1_epi64x(0x8040_2010_0804_0201_u64.cast_signed());
            let bytes = _mm256_shuffle_epi8(_mm256_set1_epi64x(mask.cast_signed()), own_byte);
            _mm256_cmpeq_epi8(_mm256_and_si256(bytes, own_bit), own_bit)
        }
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
    fn short(self, numbers: &[u32; LANES]) -> u64 {
        let (parts, mut mask): ([__m256i; 8], _) = (transmute!(*numbers), 0);
        for part in parts.into_iter().rev() {
            // SAFETY: `self` proves that the CPU has the instructions.
            let eight = unsafe {
                let fits = _mm256_cmpeq_epi32(_mm256_srli_epi32(part, 16), _mm256_setzero_si256());
                _mm256_movemask_ps(_mm256_castsi256_ps(fits))
            };
            mask = mask << 8 | u64::from(eight.cast_unsigned());
        }
        mask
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
        let mut pushed = halves(bytes);
        for (index, half) in pushed.iter_mut().enumerate() {
            let is_set = self.spread(plane, index);
            // SAFETY: `self` proves that the CPU has the instructions.
            *half = unsafe { _mm256_sub_epi8(_mm256_add_epi8(*half, *half), is_set) };
        }
        transmute!(pushed)
    }

    #[inline(always)]
    fn low_bits(self, bytes: &Vector, bits: u8) -> Vector {
        let [low, high] = halves(bytes);
        // SAFETY: `self` proves that the CPU has the instructions.
        let kept = unsafe {
            let mask = _mm256_set1_epi8(!(-1 << bits));
            [_mm256_and_si256(low, mask), _mm256_and_si256(high, mask)]
        };
        transmute!(kept)
    }

    #[inline(always)]
    fn look_up(self, places: &Vector, table: &Vector, bits: u8) -> Vector {
        let ([low, high], rows): (_, [__m128i; 4]) = (halves(places), transmute!(*table));
        let rows = &rows[..1 << bits.saturating_sub(4)];
        transmute!([self.look_up_half(low, rows), self.look_up_half(high, rows)])
    }

    #[inline(always)]
    fn split(self, bytes: &Vector, mask: &[u8; 8], ones: &mut Vector, zeros: &mut Vector) {
        let mut count = 0;
        for (index, (&mask, &word)) in mask.iter().zip(bytes.as_chunks().0).enumerate() {
            let rooms = [&mut zeros[8 * index - count..], &mut ones[count..]];
            for (room, shuffles) in rooms.into_iter().zip(&SHUFFLES) {
                let order = quarter(shuffles, 8 * usize::from(mask));
                // SAFETY: `self` proves that the CPU has the instructions.
                let picked = unsafe {
                    let word = _mm_cvtsi64_si128(i64::from_le_bytes(word));
                    _mm_cvtsi128_si64(_mm_shuffle_epi8(word, order))
                };
                room[..8].copy_from_slice(&picked.to_le_bytes());
            }
            count += usize::from(mask).count_ones() as usize;
        }
    }

    #[inline(always)]
    fn merge(self, mask: u64, ones: &Vector, zeros: &Vector, merged: &mut Vector) {
        let mut both = halves(&[0; _]);
        for (index, half) in both.iter_mut().enumerate() {
            let (low, high, is_set) = (32 * index, 32 * index + 16, self.spread(mask, index));
            let (low_ones, high_ones) = (ones_below(mask, low), ones_below(mask, high));
            // SAFETY: `self` proves that the CPU has the instructions.
            unsafe {
                let ones = _mm256_setr_m128i(quarter(ones, low_ones), quarter(ones, high_ones));
                let zeros = _mm256_setr_m128i(
                    quarter(zeros, low - low_ones),
                    quarter(zeros, high - high_ones),
                );
                // In each byte, minus the number of bits that are set in its quarter, up to its own.
                let mut sums = _mm256_add_epi8(is_set, _mm256_bslli_epi128(is_set, 1));
                sums = _mm256_add_epi8(sums, _mm256_bslli_epi128(sums, 2));
                sums = _mm256_add_epi8(sums, _mm256_bslli_epi128(sums, 4));
                sums = _mm256_add_epi8(sums, _mm256_bslli_epi128(sums, 8));
                let places = _mm256_broadcastsi128_si256(_mm_setr_epi8(
                    0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15,
                ));
                let ones = _mm256_shuffle_epi8(ones, _mm256_sub_epi8(is_set, sums));
                let zeros = _mm256_shuffle_epi8(zeros, _mm256_add_epi8(places, sums));
                *half = _mm256_blendv_epi8(zeros, ones, is_set);
            }
        }
        *merged = transmute!(both);
    }
}
