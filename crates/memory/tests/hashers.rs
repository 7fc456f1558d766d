//! Agents on different CPUs must agree on every hash, or each delta would be refused.

use decant_memory::{PAGE_BYTES, hashers};
use decant_protocol::delta::{Hasher, Key};
use proptest::prelude::*;

/// Words with one bit, no bit or every bit set try the carries and the reduction.
fn bytes<const N: usize>() -> impl Strategy<Value = [u8; N]> {
    let bit = (0..128).prop_map(|bit| 1_u128 << bit);
    let word = prop_oneof![any::<u128>(), bit, Just(0), Just(u128::MAX)];
    let words = prop::collection::vec(word.prop_map(u128::to_le_bytes), N / 16);
    words.prop_map(|words| words.as_flattened().try_into().unwrap())
}

proptest! {
    #[test]
    fn every_hasher_agrees_with_the_polyval_crate(key in bytes(), page in bytes::<PAGE_BYTES>()) {
        let expected = Hasher::new(&key).hash(&page);
        for (name, hasher) in hashers(&key) {
            prop_assert_eq!(&hasher.hash(&page), &expected, "{}", name);
        }
    }
}

/// Otherwise the test above could compare the crate with itself alone.
#[test]
fn every_width_that_the_kernel_lists_is_offered() {
    let cpu = std::fs::read_to_string("/proc/cpuinfo").unwrap();
    let has = |flag| cpu.split_whitespace().any(|word| word == flag);
    let widths = ["avx512f", "avx2"].into_iter().filter(|&flag| has(flag) && has("vpclmulqdq"));
    let offered: Vec<_> = hashers(&Key::default()).map(|(name, _)| name).collect();
    assert_eq!(offered, widths.chain(["portable"]).collect::<Vec<_>>());
}
