//! Compresses the bodies of frames of pages. Each body stands alone: no dictionary outlives a frame,
//! so the length of one frame says nothing of another's contents.

pub mod widelz;

use std::collections::BTreeSet;

use zstd_safe::{CCtx, CParameter, DCtx};

use self::widelz::{Effort, Scratch, Variant};
use crate::Buffer;
use crate::frame::{Kind, Malformed};
use crate::pages::MAX_BODY_BYTES;

/// Zstandard's level 1 looks for no match under seven bytes. Memory has many, and these leave 2% less.
const ZSTD_MIN_MATCH: u32 = 5;

/// The feature that lets WideLZ use its entropy coder. A host does not offer it if its CPU would decode
/// that more slowly than Zstandard.
pub const WIDELZ_CLASSES: &str = "widelz-classes";

/// How many places of a body [`looks_compressible`] samples, and how many bytes at each.
const SAMPLES: usize = 16;
const SAMPLE_BYTES: usize = 64;

/// A random sample has 57 different bytes, give or take 2. One of text has about 20.
const MAX_DISTINCT_BYTES: u32 = 44;

/// A way to compress a body. Each is a feature in the handshake, and a kind of frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    /// Our own LZ77, for fast links.
    WideLz,
    /// One Zstandard frame.
    Zstd,
}

impl Codec {
    /// Every codec, fastest first.
    pub const ALL: [Self; 2] = [Self::WideLz, Self::Zstd];

    /// Its name in the handshake.
    pub const fn feature(self) -> &'static str {
        match self {
            Self::WideLz => "widelz",
            Self::Zstd => "zstd",
        }
    }

    /// The kind of its frames.
    pub const fn kind(self) -> Kind {
        match self {
            Self::WideLz => Kind::WideLzPages,
            Self::Zstd => Kind::ZstdPages,
        }
    }

    /// The codec of a kind of frame, if that is compressed.
    pub fn of(kind: Kind) -> Option<Self> {
        Self::ALL.into_iter().find(|codec| codec.kind() == kind)
    }
}

/// A codec, and how hard it tries. The stronger is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    /// See [`Codec::WideLz`].
    WideLz(Effort),
    /// That level of [`Codec::Zstd`].
    Zstd(u8),
}

impl Level {
    /// Every level, fastest first.
    pub fn all() -> impl Iterator<Item = Self> {
        Effort::ALL.into_iter().map(Self::WideLz).chain([1, 3].map(Self::Zstd))
    }

    /// The codec that reads what it writes.
    pub const fn codec(self) -> Codec {
        match self {
            Self::WideLz(_) => Codec::WideLz,
            Self::Zstd(_) => Codec::Zstd,
        }
    }

    /// Whether a session with these features may use it.
    pub fn is_agreed(self, features: &BTreeSet<String>) -> bool {
        let has_classes = matches!(self, Self::WideLz(effort) if effort != Effort::Least);
        features.contains(self.codec().feature())
            && (!has_classes || features.contains(WIDELZ_CLASSES))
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
pub struct Compressor {
    output: Buffer,
    widelz: &'static dyn Variant,
    scratch: Option<Box<Scratch>>,
    zstd: Option<CCtx<'static>>,
}

impl Compressor {
    /// It allocates nothing until it is used.
    pub fn new(widelz: &'static dyn Variant) -> Self {
        Self { output: Buffer::default(), widelz, scratch: None, zstd: None }
    }

    /// The compressed `body`, unless that saves too little to be worth the destination's work.
    pub fn compress(&mut self, level: Level, body: &[u8]) -> Option<&mut Buffer> {
        let Self { output, widelz, scratch, zstd } = self;
        match level {
            Level::WideLz(effort) => {
                widelz.compress(body, effort, scratch.get_or_insert_default(), output)
            }
            Level::Zstd(level) => {
                let zstd = zstd.get_or_insert_default();
                zstd.set_parameter(CParameter::CompressionLevel(level.into())).ok()?;
                zstd.set_parameter(CParameter::MinMatch(ZSTD_MIN_MATCH)).ok()?;
                let room = output.refill(0, zstd_safe::compress_bound(body.len()));
                let len = zstd.compress2(room, body).ok()?;
                output.truncate(len);
            }
        }
        (output.len() <= body.len() / 16 * 15).then_some(output)
    }
}

/// Decompresses bodies, one after another, in the same buffers.
pub struct Decompressor {
    output: Buffer,
    widelz: &'static dyn Variant,
    scratch: Option<Box<Scratch>>,
    zstd: Option<DCtx<'static>>,
}

impl Decompressor {
    /// It allocates nothing until it is used.
    pub fn new(widelz: &'static dyn Variant) -> Self {
        Self { output: Buffer::default(), widelz, scratch: None, zstd: None }
    }

    /// The body that was compressed. It must have the size that it states, and fit in a frame.
    pub fn decompress(&mut self, codec: Codec, input: &[u8]) -> Result<&[u8], Malformed> {
        let Self { output, widelz, scratch, zstd } = self;
        let body = match codec {
            Codec::WideLz => {
                widelz.decompress(input, MAX_BODY_BYTES, scratch.get_or_insert_default(), output)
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

    use super::widelz::Portable;
    use super::*;
    use crate::PAGE_BYTES;

    fn noise(len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        Xoshiro256PlusPlus::seed_from_u64(len as u64).fill_bytes(&mut bytes);
        bytes
    }

    fn compress(level: Level, body: &[u8]) -> Option<Vec<u8>> {
        Compressor::new(&Portable).compress(level, body).map(|it| it.to_vec())
    }

    fn decompress(codec: Codec, compressed: &[u8]) -> Result<Vec<u8>, Malformed> {
        Decompressor::new(&Portable).decompress(codec, compressed).map(Vec::from)
    }

    #[test]
    fn only_what_shrinks_is_compressed() {
        let body = noise(96).repeat(PAGE_BYTES);
        for (level, codec) in Level::all().map(|it| (it, it.codec())) {
            assert_eq!(decompress(codec, &compress(level, &body).unwrap()).as_ref(), Ok(&body));
            assert_eq!(compress(level, &noise(body.len())), None);
        }
    }

    #[test]
    fn a_body_that_expands_past_the_limit_is_refused() {
        for (level, codec) in Level::all().map(|it| (it, it.codec())) {
            let [largest, bomb] =
                [0, 1].map(|more| compress(level, &vec![0; MAX_BODY_BYTES + more]));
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
