//! Compressed bodies: bounded, showing nothing of the body that was in the buffer before, and the same
//! in each of WideLZ's variants. The first byte names the level. The rest is decompressed, and is also a
//! body to compress.

use std::sync::LazyLock;

use decant_memory::widelz_variants;
use decant_protocol::compression::widelz::Portable;
use decant_protocol::compression::{Codec, Compressor, Decompressor, Level};
use decant_protocol::pages::MAX_BODY_BYTES;

/// Each level, with a body that leaves something in a decompressor's buffers.
static LEVELS: LazyLock<Vec<(Level, Vec<u8>)>> =
    LazyLock::new(|| Level::all().map(|level| (level, compress(level, &squares(1000)))).collect());

pub fn seeds() -> Vec<Vec<u8>> {
    let bodies = [b"so much of the same".repeat(500), squares(400), vec![0; MAX_BODY_BYTES]];
    let of_level = |(index, level): (usize, Level)| {
        bodies.each_ref().map(|body| [vec![index as u8], compress(level, body)].concat())
    };
    Level::all().enumerate().flat_map(of_level).collect()
}

pub fn feed(input: &[u8]) -> Option<()> {
    let (&index, input) = input.split_first()?;
    let (level, earlier) = &LEVELS[usize::from(index) % LEVELS.len()];
    let codec = level.codec();
    // One codec's buffers at a time, and checksums in place of bodies, keep this within the limit on memory.
    let expected = Decompressor::new(&Portable).decompress(codec, input).ok().map(checksum);
    assert!(expected.is_none_or(|(len, _)| len <= MAX_BODY_BYTES));
    let variants = widelz_variants().take(if codec == Codec::WideLz { usize::MAX } else { 1 });
    // Once repeated, any input shrinks enough to be kept.
    let bodies = [1, 5].map(|times| input[..input.len().min(MAX_BODY_BYTES / 20)].repeat(times));
    let mut outputs = Vec::from_iter(variants.map(|variant| {
        let compress =
            |body: &Vec<u8>| Some(Compressor::new(variant).compress(*level, body)?.to_vec());
        let (outputs, mut used) = (bodies.each_ref().map(compress), Decompressor::new(variant));
        used.decompress(codec, earlier).unwrap();
        assert_eq!(used.decompress(codec, input).ok().map(checksum), expected);
        for (body, output) in bodies.iter().zip(&outputs) {
            assert!(
                output
                    .iter()
                    .all(|it| it.len() < body.len() && used.decompress(codec, it) == Ok(body))
            );
        }
        outputs
    }));
    outputs.dedup();
    assert!(outputs.len() == 1);
    expected.map(drop)
}

fn checksum(body: &[u8]) -> (usize, u64) {
    (body.len(), crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, body))
}

/// Text that has both matches and literals.
fn squares(count: u32) -> Vec<u8> {
    (0..count)
        .flat_map(|it| format!("the square of {it:8} is {:21}\n", it * it).into_bytes())
        .collect()
}

fn compress(level: Level, body: &[u8]) -> Vec<u8> {
    Compressor::new(&Portable).compress(level, body).expect("it is repetitive").to_vec()
}
