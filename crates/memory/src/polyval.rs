//! POLYVAL (RFC 8452) of 256-byte blocks with `VPCLMULQDQ`, on AVX-512 or AVX2.
//!
//! The digests are exactly those of the `polyval` crate. This module is here, and not beside the deltas
//! that use it, because choosing instructions at run time is `unsafe`.
//!
//! POLYVAL multiplies in Montgomery form: `a * b = a b x^-128`. A block of 16 words hashes to the sum of
//! `word[i] * H^(16 - i)`, so with a table of those powers all 16 products are independent. For
//! `word = lo + hi x^64`, a product is `(lo (power x^-64) + hi power) x^-64`. The table holds
//! `power x^-64` too, which leaves one reduction a block.
//!
//! Each half of that product is `lo a + hi b`, for two halves `a` and `b` of the table. By Winograd's rule
//! that is `(lo + b)(hi + a) + lo hi + a b`. Both halves share `lo hi`, and `a b` depends on the key alone.
//! So a word takes three carry-less multiplications.

use std::arch::x86_64::*;

use decant_protocol::delta::{BLOCK_BYTES, Block, BlockHash, Digest, PolyvalKey, PortablePolyval};
use zerocopy::transmute;

const WORDS: usize = BLOCK_BYTES / size_of::<u128>();

/// `x^63 + x^62 + x^57`: the middle terms of POLYVAL's modulus, divided by `x^64`.
const MODULUS: i64 = 0xc2 << 56;

/// Multiplies the high half of each word by a low one.
const HI_BY_LO: i32 = 0x01;

/// Swaps the 64-bit halves of each word.
const SWAP_HALVES: i32 = 0b01_00_11_10;

/// Vector instructions that this CPU is known to have.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Supported(Width);

#[derive(Clone, Copy, Debug)]
enum Width {
    Avx512,
    Avx2,
}

impl Supported {
    /// The vector widths that this CPU supports, widest first.
    pub fn detect() -> impl Iterator<Item = Self> {
        let avx2 = is_x86_feature_detected!("vpclmulqdq") && is_x86_feature_detected!("avx2");
        let avx512 = avx2 && is_x86_feature_detected!("avx512f");
        [avx512.then_some(Width::Avx512), avx2.then_some(Width::Avx2)]
            .into_iter()
            .flatten()
            .map(Self)
    }

    /// The instruction set's name, as `/proc/cpuinfo` has it.
    pub fn name(self) -> &'static str {
        match self.0 {
            Width::Avx512 => "avx512f",
            Width::Avx2 => "avx2",
        }
    }
}

/// POLYVAL under one key.
pub(crate) struct WidePolyval {
    /// For each half of the product and each word, `b + a x^64`.
    masks: [[u128; WORDS]; 2],
    /// What all the `a b` add to a digest.
    offset: u128,
    width: Supported,
}

impl WidePolyval {
    pub fn new(key: &PolyvalKey, width: Supported) -> Self {
        // A block that is zero but for its last word hashes to that word times the key.
        let multiply = |key: u128, word: u128| {
            let (mut block, mut product) = ([0; WORDS], [Digest::default()]);
            block[WORDS - 1] = word;
            PortablePolyval::new(&key.to_le_bytes()).hash(&[transmute!(block)], &mut product);
            u128::from_le_bytes(product[0])
        };
        let mut powers = [u128::from_le_bytes(*key); WORDS];
        for index in (1..WORDS).rev() {
            powers[index - 1] = multiply(powers[WORDS - 1], powers[index]);
        }
        let halves = |value: u128| [value & u128::from(u64::MAX), value >> 64];
        let masks = [0, 1].map(|half| {
            powers.map(|power| halves(power)[half] | halves(multiply(power, 1 << 64))[half] << 64)
        });
        // A block of zeros hashes to zero, but for the offset.
        let mut offset = [Digest::default()];
        Self { masks, offset: 0, width }.hash(&[[0; _]], &mut offset);
        Self { masks, offset: u128::from_le_bytes(offset[0]), width }
    }

    #[target_feature(enable = "avx512f,vpclmulqdq")]
    fn hash_avx512(&self, blocks: &[Block], digests: &mut [Digest]) {
        let [low_masks, high_masks]: [[__m512i; 4]; 2] = transmute!(self.masks);
        let add_product =
            |sum, words| _mm512_xor_si512(sum, _mm512_clmulepi64_epi128::<HI_BY_LO>(words, words));
        for (block, digest) in blocks.iter().zip(digests) {
            let words: [__m512i; 4] = transmute!(*block);
            let shared = words.into_iter().fold(_mm512_setzero_si512(), add_product);
            let [mut low, mut high] = [shared; 2];
            for ((words, low_mask), high_mask) in words.into_iter().zip(low_masks).zip(high_masks) {
                low = add_product(low, _mm512_xor_si512(words, low_mask));
                high = add_product(high, _mm512_xor_si512(words, high_mask));
            }
            let [low, high] = [low, high].map(|sums| {
                _mm256_xor_si256(_mm512_castsi512_si256(sums), _mm512_extracti64x4_epi64::<1>(sums))
            });
            *digest = reduce(low, high, self.offset);
        }
    }

    #[target_feature(enable = "avx2,vpclmulqdq")]
    fn hash_avx2(&self, blocks: &[Block], digests: &mut [Digest]) {
        let [low_masks, high_masks]: [[__m256i; 8]; 2] = transmute!(self.masks);
        let add_product =
            |sum, words| _mm256_xor_si256(sum, _mm256_clmulepi64_epi128::<HI_BY_LO>(words, words));
        for (block, digest) in blocks.iter().zip(digests) {
            let words: [__m256i; 8] = transmute!(*block);
            let shared = words.into_iter().fold(_mm256_setzero_si256(), add_product);
            let [mut low, mut high] = [shared; 2];
            for ((words, low_mask), high_mask) in words.into_iter().zip(low_masks).zip(high_masks) {
                low = add_product(low, _mm256_xor_si256(words, low_mask));
                high = add_product(high, _mm256_xor_si256(words, high_mask));
            }
            *digest = reduce(low, high, self.offset);
        }
    }
}

/// Adds up the lanes, and gives `offset + high + low x^-64` by one step of Montgomery reduction.
#[inline]
#[target_feature(enable = "avx2,pclmulqdq")]
fn reduce(low: __m256i, high: __m256i, offset: u128) -> Digest {
    let [low, high] = [low, high].map(|sums| {
        _mm_xor_si128(_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums))
    });
    let high = _mm_xor_si128(high, transmute!(offset));
    let carry = _mm_clmulepi64_si128::<0x00>(low, _mm_set1_epi64x(MODULUS));
    transmute!(_mm_xor_si128(_mm_xor_si128(high, carry), _mm_shuffle_epi32::<SWAP_HALVES>(low)))
}

impl BlockHash for WidePolyval {
    fn hash(&self, blocks: &[Block], digests: &mut [Digest]) {
        assert_eq!(blocks.len(), digests.len());
        // SAFETY: only `Supported::detect` makes a width, after asking the CPU for its instructions.
        unsafe {
            match self.width.0 {
                Width::Avx512 => self.hash_avx512(blocks, digests),
                Width::Avx2 => self.hash_avx2(blocks, digests),
            }
        }
    }
}
