//! Compressed bodies: bounded, and showing nothing of the body that was in the buffer before.
//! The first byte names the codec. The rest is decompressed, and is also a body to compress.

use std::sync::LazyLock;

use decant_protocol::PAGE_BYTES;
use decant_protocol::compression::{Codec, Compressor, Decompressor};
use decant_protocol::pages::MAX_BODY_BYTES;

static EARLIER: LazyLock<[Vec<u8>; Codec::ALL.len()]> =
    LazyLock::new(|| Codec::ALL.map(|codec| compress(codec, &[0xee; 4 * PAGE_BYTES])));

pub fn seeds() -> Vec<Vec<u8>> {
    let bodies = [b"so much of the same".repeat(500), vec![0; MAX_BODY_BYTES]];
    let of_codec = |(index, codec): (usize, Codec)| {
        bodies.each_ref().map(|body| [vec![index as u8], compress(codec, body)].concat())
    };
    Codec::ALL.into_iter().enumerate().flat_map(of_codec).collect()
}

pub fn feed(input: &[u8]) -> Option<()> {
    let (&index, input) = input.split_first()?;
    let index = usize::from(index) % Codec::ALL.len();
    let (codec, [mut fresh, mut used]) = (Codec::ALL[index], <[Decompressor; 2]>::default());
    used.decompress(codec, &EARLIER[index]).unwrap();
    let body = fresh.decompress(codec, input).ok();
    assert!(body == used.decompress(codec, input).ok());
    assert!(body.is_none_or(|body| body.len() <= MAX_BODY_BYTES));
    for body in body.into_iter().chain(Some(input).filter(|it| it.len() <= MAX_BODY_BYTES)) {
        if let Some(compressed) = Compressor::default().compress(codec, body) {
            assert!(
                compressed.len() < body.len() && used.decompress(codec, compressed) == Ok(body)
            );
        }
    }
    body.map(drop)
}

fn compress(codec: Codec, body: &[u8]) -> Vec<u8> {
    Compressor::default().compress(codec, body).expect("it is repetitive").to_vec()
}
