//! POLYVAL (RFC 8452) of 256-byte blocks with `VPCLMULQDQ`, on AVX-512 or AVX2.
//!
//! The digests are exactly those of the `polyval` crate. This module is here, and not beside the deltas
//! that use it, because choosing instructions at run time is `unsafe`.
//!
//! POLYVAL multiplies in Montgomery form: `a * b = a b x^-128`. A block of 16 words hashes to the sum of
//! `word[i] * H^(16 - i)`, so with a table of those powers all 16 products are independent. For
//! `word = lo + hi x^64`, a product is `(lo (power x^-64) + hi power) x^-64`. The table holds
//! `power x^-64` too, which leaves four carry-less multiplications a word and one reduction a block.

use std::arch::x86_64::*;

use decant_protocol::delta::{BLOCK_BYTES, Block, BlockHash, Digest, PolyvalKey, PortablePolyval};
use zerocopy::transmute;

const WORDS: usize = BLOCK_BYTES / size_of::<u128>();

/// `x^63 + x^62 + x^57`: the middle terms of POLYVAL's modulus, divided by `x^64`.
const MODULUS: i64 = 0xc2 << 56;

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
    /// `H^16` down to `H`.
    powers: [u128; WORDS],
    /// Each of `powers` times `x^-64`.
    shifted: [u128; WORDS],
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
        Self { powers, shifted: powers.map(|power| multiply(power, 1 << 64)), width }
    }

    #[target_feature(enable = "avx512f,vpclmulqdq")]
    fn hash_avx512(&self, blocks: &[Block], digests: &mut [Digest]) {
        let [powers, shifted]: [[__m512i; 4]; 2] = transmute!([self.powers, self.shifted]);
        for (block, digest) in blocks.iter().zip(digests) {
            let words: [__m512i; 4] = transmute!(*block);
            let [mut low, mut high] = [_mm512_setzero_si512(); 2];
            for ((words, power), shifted) in words.into_iter().zip(powers).zip(shifted) {
                low = _mm512_xor_si512(low, _mm512_clmulepi64_epi128::<0x00>(words, shifted));
                low = _mm512_xor_si512(low, _mm512_clmulepi64_epi128::<0x01>(words, power));
                high = _mm512_xor_si512(high, _mm512_clmulepi64_epi128::<0x10>(words, shifted));
                high = _mm512_xor_si512(high, _mm512_clmulepi64_epi128::<0x11>(words, power));
            }
            let [low, high] = [low, high].map(|sums| {
                _mm256_xor_si256(_mm512_castsi512_si256(sums), _mm512_extracti64x4_epi64::<1>(sums))
            });
            *digest = reduce(low, high);
        }
    }

    #[target_feature(enable = "avx2,vpclmulqdq")]
    fn hash_avx2(&self, blocks: &[Block], digests: &mut [Digest]) {
        let [powers, shifted]: [[__m256i; 8]; 2] = transmute!([self.powers, self.shifted]);
        for (block, digest) in blocks.iter().zip(digests) {
            let words: [__m256i; 8] = transmute!(*block);
            let [mut low, mut high] = [_mm256_setzero_si256(); 2];
            for ((words, power), shifted) in words.into_iter().zip(powers).zip(shifted) {
                low = _mm256_xor_si256(low, _mm256_clmulepi64_epi128::<0x00>(words, shifted));
                low = _mm256_xor_si256(low, _mm256_clmulepi64_epi128::<0x01>(words, power));
                high = _mm256_xor_si256(high, _mm256_clmulepi64_epi128::<0x10>(words, shifted));
                high = _mm256_xor_si256(high, _mm256_clmulepi64_epi128::<0x11>(words, power));
            }
            *digest = reduce(low, high);
        }
    }
}

/// Adds up the lanes, and gives `high + low x^-64` by one step of Montgomery reduction.
#[inline]
#[target_feature(enable = "avx2,pclmulqdq")]
fn reduce(low: __m256i, high: __m256i) -> Digest {
    let [low, high] = [low, high].map(|sums| {
        _mm_xor_si128(_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums))
    });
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
