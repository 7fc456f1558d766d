//! Compresses the bodies of frames of pages. Each body stands alone: no dictionary outlives a frame,
//! so the length of one frame says nothing of another's contents.

mod wordlz;

use zstd_safe::{CCtx, CParameter, DCtx, ParamSwitch};

use crate::Buffer;
use crate::frame::{Kind, Malformed};
use crate::pages::MAX_BODY_BYTES;

/// Level 3 saves another 2% of real memory, in half as much time again.
const ZSTD_LEVEL: i32 = 1;

/// At this level Zstandard looks for next to no matches.
const HUFFMAN_ONLY_LEVEL: i32 = -10_000;

/// How many places of a body [`looks_compressible`] samples, and how many bytes at each.
const SAMPLES: usize = 16;
const SAMPLE_BYTES: usize = 64;

/// A random sample has 57 different bytes, give or take 2. One of text has about 20.
const MAX_DISTINCT_BYTES: u32 = 44;

/// A way to compress a body. Each is a feature in the handshake, and a kind of frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    /// Our own LZ77, for fast links.
    WordLz,
    /// The same, and then Zstandard's Huffman coder.
    WordLzZstd,
    /// One LZ4 block.
    Lz4,
    /// One Zstandard frame.
    Zstd,
}

impl Codec {
    /// Every codec, fastest first.
    pub const ALL: [Self; 4] = [Self::WordLz, Self::WordLzZstd, Self::Lz4, Self::Zstd];

    /// Its name in the handshake.
    pub const fn feature(self) -> &'static str {
        match self {
            Self::WordLz => "wordlz",
            Self::WordLzZstd => "wordlz-zstd",
            Self::Lz4 => "lz4",
            Self::Zstd => "zstd",
        }
    }

    /// The kind of its frames.
    pub const fn kind(self) -> Kind {
        match self {
            Self::WordLz => Kind::WordLzPages,
            Self::WordLzZstd => Kind::WordLzZstdPages,
            Self::Lz4 => Kind::Lz4Pages,
            Self::Zstd => Kind::ZstdPages,
        }
    }

    /// The codec of a kind of frame, if that is compressed.
    pub fn of(kind: Kind) -> Option<Self> {
        Self::ALL.into_iter().find(|codec| codec.kind() == kind)
    }
}

/// Whether `body` is worth a codec's time. Encrypted or compressed data uses all byte values evenly,
/// which a kilobyte of samples shows.
pub fn looks_compressible(body: &[u8]) -> bool {
    let is_redundant = |sample: &&[u8; SAMPLE_BYTES]| {
        let mut is_present = [false; 256];
        sample.iter().for_each(|&byte| is_present[usize::from(byte)] = true);
        is_present.into_iter().map(u32::from).sum::<u32>() <= MAX_DISTINCT_BYTES
    };
    let samples = body.as_chunks().0;
    let parts = samples.chunks(samples.len().div_ceil(SAMPLES).max(1));
    // Each part is sampled at another offset, so that the samples do not all land on pages' headers.
    let chosen = parts.enumerate().map(|(index, part)| &part[5 * index % part.len()]);
    chosen.filter(is_redundant).count() >= SAMPLES / 4
}

/// Compresses bodies, one after another, in the same buffers.
#[derive(Default)]
pub struct Compressor {
    output: Buffer,
    between_stages: Buffer,
    zstd: Option<CCtx<'static>>,
}

impl Compressor {
    /// The compressed `body`, unless that saves too little to be worth the destination's work.
    pub fn compress(&mut self, codec: Codec, body: &[u8]) -> Option<&mut Buffer> {
        let Self { output, between_stages, zstd } = self;
        match codec {
            Codec::WordLz => wordlz::compress(body, output),
            Codec::WordLzZstd => {
                wordlz::compress(body, between_stages);
                let stream = Some(between_stages).filter(|it| it.len() <= MAX_BODY_BYTES)?;
                compress_zstd(zstd.get_or_insert_default(), HUFFMAN_ONLY_LEVEL, stream, output)?;
            }
            Codec::Lz4 => {
                let room = output.refill(0, lz4_flex::block::get_maximum_output_size(body.len()));
                let len = lz4_flex::compress_into(body, room).ok()?;
                output.truncate(len);
            }
            Codec::Zstd => compress_zstd(zstd.get_or_insert_default(), ZSTD_LEVEL, body, output)?,
        }
        (output.len() <= body.len() / 16 * 15).then_some(output)
    }
}

fn compress_zstd(context: &mut CCtx, level: i32, input: &[u8], output: &mut Buffer) -> Option<()> {
    context.set_parameter(CParameter::CompressionLevel(level)).ok()?;
    context.set_parameter(CParameter::LiteralCompressionMode(ParamSwitch::Enable)).ok()?;
    let room = output.refill(0, zstd_safe::compress_bound(input.len()));
    let len = context.compress2(room, input).ok()?;
    output.truncate(len);
    Some(())
}

/// Decompresses bodies, one after another, in the same buffers.
#[derive(Default)]
pub struct Decompressor {
    output: Buffer,
    between_stages: Buffer,
    zstd: Option<DCtx<'static>>,
}

impl Decompressor {
    /// The body that was compressed. It must have the size that it states, and fit in a frame.
    pub fn decompress(&mut self, codec: Codec, input: &[u8]) -> Result<&[u8], Malformed> {
        let Self { output, between_stages, zstd } = self;
        let body = match codec {
            Codec::WordLz => wordlz::decompress(input, MAX_BODY_BYTES, output),
            Codec::WordLzZstd => {
                decompress_zstd(zstd.get_or_insert_default(), input, between_stages)
                    .and_then(|stream| wordlz::decompress(stream, MAX_BODY_BYTES, output))
            }
            // An LZ4 block states no size, so the limit alone bounds it.
            Codec::Lz4 => {
                let room = output.refill(0, MAX_BODY_BYTES);
                lz4_flex::decompress_into(input, room).ok().map(|len| &room[..len])
            }
            Codec::Zstd => decompress_zstd(zstd.get_or_insert_default(), input, output),
        };
        body.ok_or(Malformed::Invalid("it does not decompress to its stated size"))
    }
}

fn decompress_zstd<'a>(
    context: &mut DCtx,
    input: &[u8],
    output: &'a mut Buffer,
) -> Option<&'a [u8]> {
    let size = usize::try_from(zstd_safe::get_frame_content_size(input).ok()??).ok()?;
    let room = (size <= MAX_BODY_BYTES).then(|| output.refill(0, size))?;
    (context.decompress(room, input) == Ok(room.len())).then_some(room)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;
    use crate::PAGE_BYTES;

    fn noise(len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        Xoshiro256PlusPlus::seed_from_u64(len as u64).fill_bytes(&mut bytes);
        bytes
    }

    fn compress(codec: Codec, body: &[u8]) -> Option<Vec<u8>> {
        Compressor::default().compress(codec, body).map(|it| it.to_vec())
    }

    fn decompress(codec: Codec, compressed: &[u8]) -> Result<Vec<u8>, Malformed> {
        Decompressor::default().decompress(codec, compressed).map(Vec::from)
    }

    #[test]
    fn only_what_shrinks_is_compressed() {
        let body = noise(96).repeat(PAGE_BYTES);
        for codec in Codec::ALL {
            assert_eq!(decompress(codec, &compress(codec, &body).unwrap()).as_ref(), Ok(&body));
            assert_eq!(compress(codec, &noise(body.len())), None);
        }
    }

    #[test]
    fn a_body_that_expands_past_the_limit_is_refused() {
        for codec in Codec::ALL {
            let [largest, bomb] =
                [0, 1].map(|more| compress(codec, &vec![0; MAX_BODY_BYTES + more]));
            assert!(decompress(codec, &largest.unwrap()).is_ok());
            assert!(decompress(codec, &bomb.unwrap()).is_err());
        }
    }

    #[test]
    fn a_zstd_frame_must_have_the_size_that_it_states() {
        // A header that states `size`, and one block of 200 times the same byte.
        let frame = |size| [0x28, 0xb5, 0x2f, 0xfd, 0x20, size, 0x43, 0x06, 0x00, 0xab];
        assert_eq!(decompress(Codec::Zstd, &frame(200)), Ok(vec![0xab; 200]));
        for wrong in [&frame(199)[..], &frame(201), &frame(200).repeat(2)] {
            assert!(decompress(Codec::Zstd, wrong).is_err());
        }
    }

    #[test]
    fn noise_looks_incompressible_even_with_a_header_on_each_page() {
        for pages in 1..=128 {
            let mut body = noise(pages * PAGE_BYTES);
            body.chunks_mut(PAGE_BYTES).for_each(|page| page[..SAMPLE_BYTES].fill(0));
            assert!(!looks_compressible(&body), "{pages} pages");
            let half = body.len() / 2;
            body[half..].iter_mut().for_each(|byte| *byte = b'a' + *byte % 26);
            assert!(looks_compressible(&body), "{pages} pages");
        }
    }
}
