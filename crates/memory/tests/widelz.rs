//! WideLZ, in each variant that this CPU can run.

use decant_memory::widelz_variants;
use decant_protocol::Buffer;
use decant_protocol::compression::widelz::{Effort, Portable, Scratch, Variant};
use proptest::prelude::*;

const BLOCK_BYTES: usize = 256 << 10;

/// Every variant, each with the memory that its last body has left.
struct Variants(Vec<(&'static dyn Variant, Box<Scratch>, Buffer)>);

impl Variants {
    fn new() -> Self {
        let dirty = |(index, it)| (it, Box::default(), vec![0xe0 + index as u8; 1 << 16].into());
        Self(widelz_variants().enumerate().map(dirty).collect())
    }

    /// What all of them make of `input`.
    fn read(&mut self, input: &[u8]) -> Option<Vec<u8>> {
        let mut out = Buffer::default();
        let expected = Portable.decompress(input, 1 << 22, &mut Box::default(), &mut out);
        for (variant, scratch, out) in &mut self.0 {
            assert!(
                variant.decompress(input, 1 << 22, scratch, out) == expected,
                "{}",
                variant.name()
            );
        }
        expected.map(Vec::from)
    }

    fn assert_round_trip(&mut self, body: &[u8], effort: Effort) -> Vec<u8> {
        let mut expected = Buffer::default();
        Portable.compress(body, effort, &mut Box::default(), &mut expected);
        for (variant, scratch, out) in &mut self.0 {
            variant.compress(body, effort, scratch, out);
            assert!(**out == *expected, "{} at {effort:?}", variant.name());
        }
        assert!(
            self.read(&expected).as_deref() == Some(body),
            "{} bytes at {effort:?}",
            body.len()
        );
        expected.to_vec()
    }
}

#[derive(Clone, Copy, Debug)]
enum Piece {
    /// Random bytes of so many bits.
    Even(u32),
    /// Random bytes, of which some are far commoner than others.
    Skewed,
    /// A copy from so far back.
    Copy(usize),
}

fn body_of(pieces: impl IntoIterator<Item = (usize, Piece)>) -> Vec<u8> {
    let (mut body, mut state) = (vec![0], 1u64);
    for (len, piece) in pieces {
        for _ in 0..len {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
            let of_bits = |bits: u32| ((state >> 56 >> (8 - bits)) as u8).wrapping_mul(73);
            body.push(match piece {
                Piece::Even(bits) => of_bits(bits),
                Piece::Skewed => of_bits(((state >> 32) as u8).trailing_zeros()),
                Piece::Copy(distance) => body[body.len().saturating_sub(distance)],
            });
        }
    }
    body
}

fn bodies(longest_piece: usize) -> impl Strategy<Value = Vec<(usize, Piece)>> {
    let distance = prop_oneof![1..80usize, (1..9000usize).prop_map(|it| 8 * it)];
    let piece = prop_oneof![
        (0..=8u32).prop_map(Piece::Even),
        Just(Piece::Skewed),
        distance.prop_map(Piece::Copy)
    ];
    prop::collection::vec((prop_oneof![20 => 0..100usize, 1 => 0..longest_piece], piece), 0..400)
}

fn efforts() -> impl Strategy<Value = Effort> {
    prop::sample::select(&Effort::ALL)
}

proptest! {
    #[test]
    fn every_variant_writes_the_same_bytes_and_reads_them_back(pieces in bodies(60_000), effort in efforts()) {
        let (body, mut variants) = (body_of(pieces), Variants::new());
        variants.assert_round_trip(&body, effort);
        variants.assert_round_trip(&body[body.len() / 3..], effort);
    }

    #[test]
    fn damaged_bytes_give_every_variant_the_same_and_show_nothing_of_the_body_before(
        pieces in bodies(1000),
        effort in efforts(),
        flips in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 30),
    ) {
        let mut variants = Variants::new();
        let good = variants.assert_round_trip(&body_of(pieces), effort);
        for (place, bits) in flips {
            let mut damaged = good.clone();
            *place.get_mut(&mut damaged) ^= bits;
            variants.read(&damaged);
            assert_eq!(variants.read(&good[..place.index(good.len())]), None);
        }
    }
}

#[test]
fn every_length_near_the_edge_of_a_part_or_a_block_comes_back() {
    let mut variants = Variants::new();
    let with_matches = body_of([(9, Piece::Skewed), (40, Piece::Copy(64))].repeat(6000));
    for body in [with_matches, body_of([(BLOCK_BYTES + 200, Piece::Even(6))])] {
        for len in
            [0, 140, (64 << 10) - 70, BLOCK_BYTES - 70].into_iter().flat_map(|it| it..it + 140)
        {
            variants.assert_round_trip(&body[..len], Effort::ALL[1 + len % 3]);
        }
    }
}

#[test]
fn bytes_of_each_width_take_about_one_bit_more() {
    for bits in 0..=6 {
        let body = body_of([(100_000, Piece::Even(bits))]);
        let coded = Variants::new().assert_round_trip(&body, Effort::Low);
        assert!(
            8.0 * coded.len() as f64 <= (f64::from(bits) + 1.7) * body.len() as f64,
            "{bits} bits"
        );
    }
}

#[test]
fn a_body_that_is_wrong_in_any_way_is_refused() {
    let with_literals = |size: u8, literals: &[u8], [count, length, distance]: [u8; 3]| {
        let (head, fields) =
            ([size, 0, 0, 0, 8, 0, 0, 0, 1, 0, 0, 0], [count, length, distance, 0]);
        [&head, literals, fields.map(|it| [0xff, it]).as_flattened(), &[0; 8]].concat()
    };
    let stream = |size, sequence| with_literals(size, b"\xff01234567", sequence);
    let with_classes = |count| {
        with_literals(8, &[&b"\0x\0".repeat(count), &b"\xff01234567"[..]].concat(), [8, 0, 0])
    };
    let (mut variants, good) = (Variants::new(), stream(13, [8, 5, 7]));
    assert_eq!(variants.read(&good).unwrap(), b"0123456712345");
    assert_eq!(variants.read(&with_classes(4)).unwrap(), b"01234567");
    for (wrong, how) in [
        (stream(12, [8, 5, 7]), "longer than stated"),
        (stream(14, [8, 5, 7]), "shorter than stated"),
        (stream(13, [8, 5, 9]), "a match before the start"),
        (stream(13, [8, 5, 4]), "a match that overlaps itself"),
        (stream(13, [8, 5, 0]), "a repeat of no distance"),
        (stream(13, [9, 4, 7]), "missing literals"),
        (stream(13, [7, 6, 7]), "literals left over"),
        (with_classes(5), "too many classes"),
        (
            with_literals(8, &[&[7][..], &[0; 129], b"\xff01234567"].concat(), [8, 0, 0]),
            "too wide a class",
        ),
        ([&good[..], &[0]].concat(), "bytes after the end"),
    ] {
        assert_eq!(variants.read(&wrong), None, "{how}");
    }
}
