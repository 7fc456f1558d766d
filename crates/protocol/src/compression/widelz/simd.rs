//! The few operations on 64 bytes at a time that WideLZ is written in.
//!
//! [`Portable`] defines them. `decant-memory` has the same in AVX2 and AVX-512, since choosing
//! instructions at run time is `unsafe`.

use wide::u8x16;

/// Bytes in a [`Vector`], and bits in a mask. Bit `n` of a mask stands for byte `n`.
pub const LANES: usize = 64;

/// What each operation works on.
pub type Vector = [u8; LANES];

/// An instruction set. Every method must be inlined, so that it is compiled inside [`Self::enter`].
pub trait Simd: Copy + Sync {
    /// The instruction set's name.
    const NAME: &str;

    /// Runs `work` in a function that is compiled for these instructions.
    fn enter<T>(self, work: impl FnOnce() -> T) -> T;

    /// The mask of the bytes that are the same in both.
    fn equal(self, one: &Vector, other: &Vector) -> u64;

    /// The mask of the numbers that fit in 16 bits.
    fn short(self, numbers: &[u32; LANES]) -> u64;

    /// The mask of the bytes that have bit number `bit` set.
    fn plane(self, bytes: &Vector, bit: u8) -> u64;

    /// Doubles each byte, and adds its bit of `plane`.
    fn push_plane(self, bytes: &Vector, plane: u64) -> Vector;

    /// The lowest `bits` of each byte.
    fn low_bits(self, bytes: &Vector, bits: u8) -> Vector;

    /// The byte of `table` at each place. Every place must be less than `1 << bits`.
    fn look_up(self, places: &Vector, table: &Vector, bits: u8) -> Vector;

    /// Writes the bytes whose bit of `mask` is set to the start of `ones`, and the others to the start of
    /// `zeros`. Anything may follow them.
    fn split(self, bytes: &Vector, mask: &[u8; 8], ones: &mut Vector, zeros: &mut Vector);

    /// Takes the next byte of `ones` for each set bit of `mask`, and of `zeros` for each clear one.
    fn merge(self, mask: u64, ones: &Vector, zeros: &Vector, merged: &mut Vector);
}

/// The instructions that every CPU has.
#[derive(Clone, Copy)]
pub struct Portable;

/// The lowest bit of each byte of a word.
const LOW_BITS: u64 = u64::from_le_bytes([1; 8]);

impl Simd for Portable {
    const NAME: &str = "portable";

    #[inline(never)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline(always)]
    fn equal(self, one: &Vector, other: &Vector) -> u64 {
        let parts = one.as_chunks().0.iter().zip(other.as_chunks().0).rev();
        parts.fold(0, |mask, (&one, &other)| {
            mask << 16
                | u64::from(u8x16::from_array(one).simd_eq(u8x16::from_array(other)).to_bitmask())
        })
    }

    #[inline(always)]
    fn short(self, numbers: &[u32; LANES]) -> u64 {
        self.equal(&vector_of(|lane| u8::from(numbers[lane] >> 16 != 0)), &[0; LANES])
    }

    #[inline(always)]
    fn plane(self, bytes: &Vector, bit: u8) -> u64 {
        !self.equal(&vector_of(|lane| bytes[lane] & 1 << bit), &[0; LANES])
    }

    #[inline(always)]
    fn push_plane(self, bytes: &Vector, plane: u64) -> Vector {
        let mut pushed = *bytes;
        for (word, bits) in pushed.as_chunks_mut().0.iter_mut().zip(plane.to_le_bytes()) {
            let own_bits = (u64::from(bits) * LOW_BITS) & 0x8040_2010_0804_0201;
            let added = (own_bits + 0x7f * LOW_BITS) >> 7 & LOW_BITS;
            *word = (u64::from_le_bytes(*word) << 1 & !LOW_BITS | added).to_le_bytes();
        }
        pushed
    }

    #[inline(always)]
    fn low_bits(self, bytes: &Vector, bits: u8) -> Vector {
        vector_of(|lane| bytes[lane] & !(u8::MAX << bits))
    }

    #[inline(always)]
    fn look_up(self, places: &Vector, table: &Vector, _: u8) -> Vector {
        vector_of(|lane| table[usize::from(places[lane]) % LANES])
    }

    #[inline(always)]
    fn split(self, bytes: &Vector, mask: &[u8; 8], ones: &mut Vector, zeros: &mut Vector) {
        let (mask, mut count) = (u64::from_le_bytes(*mask), 0);
        for (lane, &byte) in bytes.iter().enumerate() {
            (ones[count % LANES], zeros[(lane - count) % LANES]) = (byte, byte);
            count += usize::from(mask >> lane & 1 == 1);
        }
    }

    #[inline(always)]
    fn merge(self, mask: u64, ones: &Vector, zeros: &Vector, merged: &mut Vector) {
        let mut count = 0;
        for (lane, byte) in merged.iter_mut().enumerate() {
            let (one, zero) = (ones[count % LANES], zeros[(lane - count) % LANES]);
            let is_set = mask >> lane & 1 == 1;
            *byte = std::hint::select_unpredictable(is_set, one, zero);
            count += usize::from(is_set);
        }
    }
}

/// Like `array::from_fn`, but sure to be inlined, so that the compiler can vectorise it.
#[inline(always)]
fn vector_of(byte: impl Fn(usize) -> u8) -> Vector {
    let mut vector = [0; LANES];
    for (lane, place) in vector.iter_mut().enumerate() {
        *place = byte(lane);
    }
    vector
}

/// The `N` items from `at` on.
#[inline(always)]
pub(super) fn array<T, const N: usize>(items: &[T], at: usize) -> &[T; N] {
    items[at..at + N].try_into().expect("the range has that length")
}

/// The same, to be written.
#[inline(always)]
pub(super) fn array_mut<T, const N: usize>(items: &mut [T], at: usize) -> &mut [T; N] {
    (&mut items[at..at + N]).try_into().expect("the range has that length")
}
