//! WideLZ's operations in AVX-512 with VBMI2, as on Ice Lake, Zen 4 and later.

use std::arch::x86_64::*;

use decant_protocol::compression::widelz::{LANES, Simd, Vector};
use zerocopy::transmute;

instruction_set!(Avx512: "avx512f", "avx512bw", "avx512vl", "avx512vbmi", "avx512vbmi2", "bmi1", "bmi2", "lzcnt", "popcnt");

#[inline(always)]
fn load(bytes: &Vector) -> __m512i {
    transmute!(*bytes)
}

impl Simd for Avx512 {
    const NAME: &str = "avx512vbmi2";

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        self.with_instructions(work)
    }

    #[inline(always)]
    fn equal(self, one: &Vector, other: &Vector) -> u64 {
        // SAFETY: `self` proves that the CPU has the instructions.
        unsafe { _mm512_cmpeq_epi8_mask(load(one), load(other)) }
    }

    #[inline(always)]
    fn short(self, numbers: &[u32; LANES]) -> u64 {
        let (parts, mut mask): ([__m512i; 4], _) = (transmute!(*numbers), 0);
        for part in parts.into_iter().rev() {
            // SAFETY: `self` proves that the CPU has the instructions.
            let sixteen = unsafe { _mm512_testn_epi32_mask(part, _mm512_set1_epi32(-1 << 16)) };
            mask = mask << 16 | u64::from(sixteen);
        }
        mask
    }

    #[inline(always)]
    fn plane(self, bytes: &Vector, bit: u8) -> u64 {
        // SAFETY: `self` proves that the CPU has the instructions.
        unsafe { _mm512_test_epi8_mask(load(bytes), _mm512_set1_epi8(1 << bit)) }
    }

    #[inline(always)]
    fn push_plane(self, bytes: &Vector, plane: u64) -> Vector {
        // SAFETY: `self` proves that the CPU has the instructions.
        let pushed = unsafe {
            let doubled = _mm512_add_epi8(load(bytes), load(bytes));
            _mm512_mask_add_epi8(doubled, plane, doubled, _mm512_set1_epi8(1))
        };
        transmute!(pushed)
    }

    #[inline(always)]
    fn low_bits(self, bytes: &Vector, bits: u8) -> Vector {
        // SAFETY: `self` proves that the CPU has the instructions.
        let kept = unsafe { _mm512_and_si512(load(bytes), _mm512_set1_epi8(!(-1 << bits))) };
        transmute!(kept)
    }

    #[inline(always)]
    fn look_up(self, places: &Vector, table: &Vector, _: u8) -> Vector {
        // SAFETY: `self` proves that the CPU has the instructions.
        let entries = unsafe { _mm512_permutexvar_epi8(load(places), load(table)) };
        transmute!(entries)
    }

    #[inline(always)]
    fn split(self, bytes: &Vector, mask: &[u8; 8], ones: &mut Vector, zeros: &mut Vector) {
        let (bytes, mask) = (load(bytes), u64::from_le_bytes(*mask));
        // SAFETY: `self` proves that the CPU has the instructions.
        let both = unsafe {
            [
                _mm512_mask_compress_epi8(bytes, mask, bytes),
                _mm512_mask_compress_epi8(bytes, !mask, bytes),
            ]
        };
        (*ones, *zeros) = (transmute!(both[0]), transmute!(both[1]));
    }

    #[inline(always)]
    fn merge(self, mask: u64, ones: &Vector, zeros: &Vector, merged: &mut Vector) {
        // SAFETY: `self` proves that the CPU has the instructions.
        let both = unsafe {
            let spread = _mm512_mask_expand_epi8(load(zeros), !mask, load(zeros));
            _mm512_mask_expand_epi8(spread, mask, load(ones))
        };
        *merged = transmute!(both);
    }
}
