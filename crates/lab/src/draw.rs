//! Seeded draws: the same seed gives the same workload.

use rand::SeedableRng;

/// The generator behind every draw.
pub type Generator = rand_xoshiro::Xoshiro256PlusPlus;

/// Hashes a few numbers into one.
pub fn hash<const N: usize>(numbers: [u64; N]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(numbers.map(u64::to_le_bytes).as_flattened())
}

/// A generator of its own for each list of numbers.
pub fn generator<const N: usize>(numbers: [u64; N]) -> Generator {
    Generator::seed_from_u64(hash(numbers))
}
