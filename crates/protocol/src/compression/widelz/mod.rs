//! WideLZ: an LZ77 codec for links that are too fast for LZ4. docs/wire-format.md has the format, and
//! `journal/widelz.md` the figures.
//!
//! A *sequence* is up to 255 literals, and then a match of up to 64 bytes that does not overlap itself,
//! so that one vector copies it. A block's literals, and each field of its sequences, are streams of
//! their own under an entropy coder.
//!
//! It is all safe code, written once in the operations of [`Simd`], and compiled for each instruction set.

#![expect(
    clippy::cast_possible_truncation,
    reason = "fields are cut to the width that they have on the wire"
)]

mod block;
mod classes;
mod cursors;
mod entropy;
mod search;
mod simd;

use zerocopy::FromZeros;

use self::block::{BLOCK_BYTES, Block, MAX_SEQUENCES, SEQUENCE_ROOM};
use self::cursors::{Input, Output};
use self::search::{Search, Stride};
pub use self::simd::{LANES, Portable, Simd, Vector};
use crate::Buffer;

/// Zeros at the end of the compressed bytes, so that the decoder can read masks a word at a time.
const PADDING: [u8; 8] = [0; 8];

/// How hard the encoder tries. The format is the same for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effort {
    /// Leaves about 0.72 of real memory.
    Least,
    /// About 0.59, in 1.5 times that time.
    Low,
    /// About 0.49, in 2.4 times.
    Medium,
    /// About 0.43, in 3.5 times.
    High,
}

impl Effort {
    /// Every effort, fastest first.
    pub const ALL: [Self; 4] = [Self::Least, Self::Low, Self::Medium, Self::High];

    /// The search's stride, and the most classes of the entropy coder.
    fn settings(self) -> (Stride, usize) {
        match self {
            Self::Least => (Stride::Of32, 0),
            Self::Low => (Stride::Of32, 1),
            Self::Medium => (Stride::Of16, 3),
            Self::High => (Stride::Of8, entropy::MAX_CLASSES),
        }
    }
}

/// WideLZ in one instruction set. All write the same bytes.
pub trait Variant: Sync {
    /// The instruction set's name.
    fn name(&self) -> &'static str;

    /// Replaces `out` with the compressed `body`.
    fn compress(&self, body: &[u8], effort: Effort, scratch: &mut Scratch, out: &mut Buffer);

    /// What `input` stands for, if that has the stated size, and at most `limit` bytes.
    fn decompress<'a>(
        &self,
        input: &[u8],
        limit: usize,
        scratch: &mut Scratch,
        out: &'a mut Buffer,
    ) -> Option<&'a [u8]>;
}

/// Working memory. Nothing that one body leaves in it has any effect on the next.
#[derive(FromZeros)]
pub struct Scratch {
    block: Block,
    search: Search,
    entropy: entropy::Scratch,
}

impl Default for Box<Scratch> {
    fn default() -> Self {
        Scratch::new_box_zeroed().expect("there is memory")
    }
}

impl<S: Simd> Variant for S {
    fn name(&self) -> &'static str {
        S::NAME
    }

    fn compress(&self, body: &[u8], effort: Effort, scratch: &mut Scratch, out: &mut Buffer) {
        let (Scratch { block, search, entropy }, (stride, classes)) = (scratch, effort.settings());
        out.refill(0, 4).copy_from_slice(&(body.len() as u32).to_le_bytes());
        search.forget();
        for start in (0..body.len()).step_by(BLOCK_BYTES) {
            let so_far = &body[..body.len().min(start + BLOCK_BYTES)];
            let (literals, sequences) = search.parse(*self, so_far, start, stride, block);
            let most = entropy::max_coded_bytes(literals) + 4 * entropy::max_coded_bytes(sequences);
            let before = out.len();
            let mut output = Output { room: out.refill(before, 8 + most + LANES), len: 0 };
            output.put([literals, sequences].map(|it| (it as u32).to_le_bytes()).as_flattened());
            entropy::encode(*self, &block.literals, literals, classes, entropy, &mut output);
            for field in &block.fields {
                entropy::encode(*self, field, sequences, classes, entropy, &mut output);
            }
            let len = before + output.len;
            out.truncate(len);
        }
        out.append(&PADDING);
    }

    fn decompress<'a>(
        &self,
        input: &[u8],
        limit: usize,
        scratch: &mut Scratch,
        out: &'a mut Buffer,
    ) -> Option<&'a [u8]> {
        let (Scratch { block, entropy, .. }, mut input) = (scratch, Input(input));
        let size = input.count(limit)?;
        let (room, mut at) = (out.refill(0, size + SEQUENCE_ROOM), 0);
        while at < size {
            let end = size.min(at + BLOCK_BYTES);
            let (literals, sequences) = (input.count(end - at)?, input.count(MAX_SEQUENCES)?);
            entropy::decode(*self, &mut input, literals, entropy, &mut block.literals)?;
            for field in &mut block.fields {
                entropy::decode(*self, &mut input, sequences, entropy, field)?;
            }
            let room = &mut room[..end + SEQUENCE_ROOM];
            let reached = self.enter(
                #[inline(always)]
                || block.expand(sequences, room, at),
            )?;
            at = (reached == (literals, end)).then_some(end)?;
        }
        (input.0 == PADDING).then(|| &room[..size])
    }
}
