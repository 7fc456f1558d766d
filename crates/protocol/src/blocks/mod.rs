//! The flow of disk blocks, which seeds a disk's copy.
//!
//! A block is a page, so a frame's body is one of [`pages`](crate::pages), followed by the [`Origin`]
//! from which its pages count. A *session* is one set of connections, and serves one pass, or what is
//! left of it. Frames and [`ToWriter`]'s requests go on its bulk streams; pings and every answer go on its
//! control connection. [`backlog`] is the source's account of a pass.

pub mod backlog;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::malformed::Malformed;
use crate::message::{Advice, Claim, Demand, Grant};
use crate::pages::{Fill, MAX_DATA_PAGES, Pages};
use crate::{BatchId, Buffer, PAGE_BYTES, Round, Span};

/// The feature's name in the handshake.
pub const FEATURE: &str = "disk-blocks";

/// Bytes in a block.
pub const BLOCK_BYTES: u64 = PAGE_BYTES as u64;

/// The block that is page 0 of a frame or of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The disk's place in the flow's list.
    pub disk: u16,
    /// The block's index in that disk.
    pub block: u64,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct WireOrigin {
    block: U64,
    disk: U16,
}

/// From the source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToWriter {
    /// Asks for a [`ToReader::Pong`], and renews the flow's part in the destination's link.
    Ping {
        /// As [`message::ToDestination::Demand`](crate::message::ToDestination::Demand), if it is due.
        demand: Option<Demand>,
        /// As [`message::ToDestination::Claim`](crate::message::ToDestination::Claim), if it is due.
        claim: Option<Claim>,
        /// Whether the flow is a copy ahead.
        is_background: bool,
    },
    /// Asks for the [`ToReader::Digests`] of what the copy holds in these blocks.
    Hash(BatchId, Origin, Vec<Span>),
    /// Every batch has been acknowledged. It asks for [`ToReader::Flushed`], and ends the session's writes.
    Flush,
}

/// From the destination.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToReader {
    /// Answers a ping.
    Pong(Pong),
    /// The batch has been written, and is not yet durable.
    Written(BatchId),
    /// A [digest](crate::delta::Digest) for each block of the request, in order.
    Digests(BatchId, #[serde(with = "serde_bytes")] Vec<u8>),
    /// All that was written is durable.
    Flushed,
    /// A disk has failed, and the flow takes nothing more.
    Failed(Failure),
}

/// What a destination says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pong {
    /// How to use its link.
    pub advice: Advice,
    /// Its arbiter's answer.
    pub grant: Option<Grant>,
    /// How many of its cores have been idle, in hundredths, if they were counted since the last pong.
    pub idle_cores: Option<u32>,
    /// Whether a disk of this flow is being read, written or flushed.
    pub is_busy: bool,
    /// Whether a move has delivered anything since the last pong.
    pub has_moves: bool,
}

/// Why a destination takes no more blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// Whether it has run out of space.
    pub is_full: bool,
    /// The cause, as text for operators.
    #[serde(deserialize_with = "crate::text::deserialize")]
    pub text: String,
}

/// One change to a copy.
#[derive(Debug, PartialEq, Eq)]
pub enum Change<'a> {
    /// These bytes, at this offset.
    Write(u64, &'a [u8]),
    /// Zeros.
    Zero(Range<u64>),
}

impl Origin {
    /// Makes a finished body of pages one of blocks.
    pub fn append_to(self, body: &mut Buffer) {
        body.append(WireOrigin { block: self.block.into(), disk: self.disk.into() }.as_bytes());
    }

    /// The offsets of `span`'s blocks, which stop at the end of a disk of `disk_bytes`.
    pub fn bytes(self, span: Span, disk_bytes: u64) -> Range<u64> {
        let offset = |page| (self.block + u64::from(page)).saturating_mul(BLOCK_BYTES);
        offset(span.start)..offset(span.end).min(disk_bytes)
    }

    /// The size of its disk, and how many pages there are from here to that disk's end.
    fn bounds(self, disks: &[u64]) -> Result<(u64, u32), Malformed> {
        let outside = || Malformed::Invalid("its blocks are outside the disks");
        let &bytes = disks.get(usize::from(self.disk)).ok_or_else(outside)?;
        let pages = bytes.div_ceil(BLOCK_BYTES).checked_sub(self.block).ok_or_else(outside)?;
        Ok((bytes, pages.try_into().unwrap_or(u32::MAX)))
    }

    /// Checks a [`ToWriter::Hash`] against the sizes of the `disks`.
    pub fn check(self, spans: &[Span], disks: &[u64]) -> Result<(), Malformed> {
        let (_, pages) = self.bounds(disks)?;
        let asked: u64 = spans.iter().map(|span| u64::from(span.len())).sum();
        let is_valid = spans.iter().all(|span| !span.is_empty() && span.end <= pages)
            && asked <= u64::from(MAX_DATA_PAGES);
        is_valid.then_some(()).ok_or(Malformed::Invalid("it asks for too many digests, or no such"))
    }
}

/// Checks a whole frame's body against the sizes of the `disks`. Gives its disk, and its changes.
pub fn parse<'a>(body: &'a [u8], disks: &[u64]) -> Result<(usize, Vec<Change<'a>>), Malformed> {
    let (body, origin) =
        WireOrigin::read_from_suffix(body).map_err(|_| Malformed::Invalid("it is too short"))?;
    let origin = Origin { disk: origin.disk.get(), block: origin.block.get() };
    let (disk_bytes, pages) = origin.bounds(disks)?;
    let pages = Pages::parse(body, Round::FIRST, pages)?;
    let changes = pages.runs().map(|(run, data)| {
        let range = origin.bytes(run.span, disk_bytes);
        match run.fill {
            Fill::Data => Ok(Change::Write(range.start, &data[..length(&range)])),
            Fill::Zero => Ok(Change::Zero(range)),
            Fill::Keep | Fill::Delta => Err(Malformed::Invalid("a run has no such fill")),
        }
    });
    Ok((origin.disk.into(), changes.collect::<Result<_, _>>()?))
}

/// The length of a range that fits in a buffer.
pub fn length(range: &Range<u64>) -> usize {
    crate::cast::narrow(range.end - range.start)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pages::{Builder, Run};

    const ORIGIN: Origin = Origin { disk: 1, block: 1 << 33 };
    const START: u64 = ORIGIN.block * BLOCK_BYTES;

    fn body() -> Vec<u8> {
        let mut builder = Builder::default();
        builder.mark(Run { span: Span::new(0, 2), fill: Fill::Zero });
        builder.page(Span::page(3), true, |block| block.fill(7));
        let body = builder.finish();
        ORIGIN.append_to(body);
        body.to_vec()
    }

    #[test]
    fn a_frames_last_block_stops_at_the_disks_end() {
        let body = body();
        let changes =
            [Change::Zero(START..START + 8192), Change::Write(START + 3 * 4096, &[7; 512])];
        assert_eq!(parse(&body, &[0, START + 3 * 4096 + 512]), Ok((1, changes.into())));
    }

    #[test]
    fn blocks_outside_the_disks_are_refused() {
        for disks in [&[u64::MAX][..], &[0, START + 3 * 4096], &[0, 4096]] {
            assert!(parse(&body(), disks).is_err());
            assert!(ORIGIN.check(&[Span::page(3)], disks).is_err());
        }
        let check = |span| ORIGIN.check(&[span], &[0, u64::MAX]).is_ok();
        let spans = [Span::new(0, 128), Span::new(0, 129), Span::new(5, 4)];
        assert_eq!(spans.map(check), [true, false, false]);
    }
}
