//! Fuzz targets for everything that reads a peer's bytes.
//!
//! `make fuzz` runs them under libFuzzer. `cargo test` runs each on some thousands of random
//! changes to its seeds, so that none can rot. A target fails by panicking.

mod targets;

pub use targets::TARGETS;

/// The longest input: room for the longest greeting, or a few pages.
pub const MAX_INPUT_BYTES: usize = 20 << 10;

/// No input may make a target hold more than this, whatever lengths it claims.
const MAX_HEAP_BYTES: u64 = 2 << 20;

/// One thing to fuzz.
pub struct Target {
    /// The name of its module.
    pub name: &'static str,
    /// Inputs that are accepted, made by the real encoders so that they follow the format.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// `None` means that the input was refused, or did not get to the end.
    feed: fn(&[u8]) -> Option<()>,
}

impl Target {
    /// Runs one input, and says whether it was accepted.
    pub fn run(&self, input: &[u8]) -> bool {
        let mut accepted = false;
        let heap = allocation_counter::measure(|| accepted = (self.feed)(input).is_some());
        assert!(heap.bytes_max <= MAX_HEAP_BYTES, "{} bytes were allocated", heap.bytes_max);
        accepted
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn mutate(input: &mut Vec<u8>, random: &mut SmallRng) {
        for _ in 0..random.random_range(1..4) {
            let at = random.random_range(0..=input.len());
            let cut = at..input.len().min(at + random.random_range(0..3));
            let patch: Vec<u8> = match random.random_range(0..4) {
                0 => vec![0xff; cut.len()],
                1 => (0..random.random_range(0..64)).map(|_| random.random()).collect(),
                _ => cut.clone().map(|_| random.random()).collect(),
            };
            input.splice(cut, patch);
        }
    }

    #[test]
    fn every_target_accepts_its_seeds_and_survives_changes_to_them() {
        for target in TARGETS {
            let (seeds, mut random) = ((target.seeds)(), SmallRng::seed_from_u64(1));
            assert!(seeds.iter().all(|seed| target.run(seed)), "{} refuses a seed", target.name);
            let outcomes = std::iter::repeat_with(|| {
                let mut input = seeds.choose(&mut random).unwrap().clone();
                mutate(&mut input, &mut random);
                target.run(&input)
            });
            let accepted = outcomes.take(20_000).filter(|&accepted| accepted).count();
            assert!((1..20_000).contains(&accepted), "{} accepted {accepted}", target.name);
        }
    }
}
