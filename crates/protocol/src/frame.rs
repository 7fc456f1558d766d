//! The framing of every connection: a fixed header, then a body.
//!
//! ```text
//!  0  magic "DCNT"        8  migration  u64    28  body length    u32
//!  4  kind          u8   16  epoch      u64    32  body CRC-32C   u32
//!  5  round         u8   24  batch      u32    36  header CRC-32C u32
//!  6  flags         u16
//! ```
//!
//! Integers are little-endian. The header has a checksum of its own, so that a length is trusted
//! before anything is allocated for it.

use decant_sabotage::Sabotage;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::cast::narrow;
pub use crate::malformed::Malformed;
use crate::{BatchId, Round, pages, relay};

/// Bytes in a header.
pub const HEADER_BYTES: usize = 40;

/// The feature that omits a body's CRC on a connection where TLS authenticates the bytes.
pub const TLS_INTEGRITY: &str = "tls-integrity";

/// The one flag: the body has no checksum.
const UNCHECKED: u16 = 1;

const MAGIC: [u8; 4] = *b"DCNT";

/// The attempt that a frame belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// The migration's id.
    pub migration: u64,
    /// The VM's epoch.
    pub epoch: u64,
}

impl Label {
    /// Checks the label of a `frame` that came on a connection of this attempt, which may have served
    /// others before.
    pub fn admit(self, frame: Self) -> Result<(), Malformed> {
        let is_own = frame == self || Sabotage::ForeignFrameTaken.is_on();
        if is_own { Ok(()) } else { Err(Malformed::Foreign) }
    }
}

/// What a body holds. Kinds 4, 6 and 7 are retired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A [`Hello`](crate::handshake::Hello) or its reply.
    Handshake = 1,
    /// A [`message`](crate::message).
    Message = 2,
    /// A batch of [`pages`].
    Pages = 3,
    /// The same, [compressed](crate::compression) with Zstandard.
    ZstdPages = 5,
    /// The next bytes of a stream that the [`relay`] carries.
    Relayed = 8,
    /// A batch of pages, compressed with WideLZ.
    WideLzPages = 9,
}

impl Kind {
    /// Every kind.
    pub const ALL: [Kind; 6] = [
        Kind::Handshake,
        Kind::Message,
        Kind::Pages,
        Kind::ZstdPages,
        Kind::WideLzPages,
        Kind::Relayed,
    ];

    /// Those that may follow the handshake on a session's connections.
    pub const IN_SESSION: &[Kind] = {
        let [_handshake, kinds @ .., _relayed] = &Self::ALL;
        kinds
    };

    /// The longest body of this kind.
    pub const fn max_bytes(self) -> usize {
        match self {
            Kind::Handshake => 16 << 10,
            Kind::Message => 256 << 20,
            Kind::Pages => pages::MAX_LARGE_BODY_BYTES,
            Kind::ZstdPages | Kind::WideLzPages => pages::MAX_BODY_BYTES,
            Kind::Relayed => relay::MAX_BODY_BYTES,
        }
    }
}

/// What a header says about its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// What the body holds.
    pub kind: Kind,
    /// The migration that the frame belongs to.
    pub label: Label,
    /// The round in which the frame's pages were read.
    pub round: Round,
    /// On a bulk stream, the ID that the destination acknowledges.
    pub batch: BatchId,
}

/// A header that has passed its checks, and waits for its body.
#[derive(Clone, Copy, Debug)]
pub struct Expected {
    /// The header's fields.
    pub header: Header,
    /// How long the body is.
    pub body_bytes: usize,
    body_checksum: Option<u32>,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Wire {
    magic: [u8; 4],
    kind: u8,
    round: u8,
    flags: U16,
    migration: U64,
    epoch: U64,
    batch: U32,
    body_bytes: U32,
    body_checksum: U32,
    checksum: U32,
}

impl Wire {
    fn own_checksum(&self) -> u32 {
        checksum(&self.as_bytes()[..HEADER_BYTES - size_of::<U32>()])
    }
}

impl Header {
    /// The header of a frame that has no round or batch.
    pub fn plain(kind: Kind, label: Label) -> Self {
        Self { kind, label, round: Round(0), batch: BatchId(0) }
    }

    /// The bytes to send before `body`.
    pub fn seal(self, body: &[u8]) -> [u8; HEADER_BYTES] {
        self.encode(body.len(), Some(checksum(body)))
    }

    /// Like [`Self::seal`], without the body's CRC. It needs [`TLS_INTEGRITY`], and a TLS
    /// connection.
    pub fn seal_unchecked(self, body_bytes: usize) -> [u8; HEADER_BYTES] {
        self.encode(body_bytes, None)
    }

    fn encode(self, body_bytes: usize, body_checksum: Option<u32>) -> [u8; HEADER_BYTES] {
        assert!(body_bytes <= self.kind.max_bytes(), "an oversized {:?} frame", self.kind);
        let mut wire = Wire {
            magic: MAGIC,
            kind: self.kind as u8,
            round: self.round.0,
            flags: if body_checksum.is_some() { 0 } else { UNCHECKED }.into(),
            migration: self.label.migration.into(),
            epoch: self.label.epoch.into(),
            batch: self.batch.0.into(),
            body_bytes: U32::new(narrow(body_bytes)),
            body_checksum: body_checksum.unwrap_or(0).into(),
            checksum: U32::ZERO,
        };
        wire.checksum = wire.own_checksum().into();
        zerocopy::transmute!(wire)
    }

    /// Checks a header that must be of one of `kinds`.
    pub fn open(bytes: [u8; HEADER_BYTES], kinds: &[Kind]) -> Result<Expected, Malformed> {
        let wire: Wire = zerocopy::transmute!(bytes);
        if wire.magic != MAGIC {
            return Err(Malformed::Magic);
        }
        if wire.checksum != wire.own_checksum() {
            return Err(Malformed::Checksum);
        }
        // Refuse unknown flags, so that a later release can give them a meaning.
        if wire.flags.get() & !UNCHECKED != 0 {
            return Err(Malformed::Invalid("a reserved field is set"));
        }
        let kind = Kind::ALL.into_iter().find(|&kind| kind as u8 == wire.kind);
        let kind = kind
            .filter(|kind| kinds.contains(kind))
            .ok_or(Malformed::Invalid("its kind does not belong here"))?;
        let body_bytes = wire.body_bytes.get() as usize;
        if body_bytes > kind.max_bytes() {
            return Err(Malformed::Invalid("it is too long"));
        }
        let label = Label { migration: wire.migration.get(), epoch: wire.epoch.get() };
        let (round, batch) = (Round(wire.round), BatchId(wire.batch.get()));
        let header = Header { kind, label, round, batch };
        let body_checksum = (wire.flags != UNCHECKED).then_some(wire.body_checksum.get());
        Ok(Expected { header, body_bytes, body_checksum })
    }
}

impl Expected {
    /// Checks the body. It may lack a checksum only if TLS has authenticated it.
    pub fn verify(&self, body: &[u8], is_authenticated: bool) -> Result<(), Malformed> {
        let intact = body.len() == self.body_bytes
            && self.body_checksum.map_or(is_authenticated, |expected| checksum(body) == expected);
        if intact { Ok(()) } else { Err(Malformed::Checksum) }
    }
}

/// The checksum of a frame, or of a sampled page.
pub fn checksum(bytes: &[u8]) -> u32 {
    narrow(crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: Header = Header {
        kind: Kind::Pages,
        label: Label { migration: 0x1122_3344_5566_7788, epoch: 3 },
        round: Round(5),
        batch: BatchId(9),
    };

    fn open(frame: &[u8]) -> Result<Header, Malformed> {
        let (header, body) = frame.split_first_chunk().unwrap();
        let expected = Header::open(*header, &[Kind::Pages])?;
        expected.verify(body, false).map(|()| expected.header)
    }

    #[test]
    fn every_flipped_bit_is_caught() {
        let frame = [&HEADER.seal(b"a body")[..], b"a body"].concat();
        assert_eq!(open(&frame), Ok(HEADER));
        for bit in 0..frame.len() * 8 {
            let mut damaged = frame.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(open(&damaged).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn a_body_without_a_checksum_is_taken_only_from_tls() {
        let expected = Header::open(HEADER.seal_unchecked(6), &[Kind::Pages]).unwrap();
        assert_eq!(expected.verify(b"a body", true), Ok(()));
        assert_eq!(expected.verify(b"a body", false), Err(Malformed::Checksum));
    }

    #[test]
    fn a_length_is_bounded_by_the_kinds_expected() {
        let long = vec![0; Kind::Handshake.max_bytes() + 1];
        let sealed = Header { kind: Kind::Message, ..HEADER }.seal(&long);
        assert!(Header::open(sealed, &[Kind::Handshake]).is_err());

        let mut wire: Wire = zerocopy::transmute!(sealed);
        wire.kind = Kind::Handshake as u8;
        wire.checksum = wire.own_checksum().into();
        let refusal = Header::open(zerocopy::transmute!(wire), &[Kind::Handshake]).unwrap_err();
        assert_eq!(refusal, Malformed::Invalid("it is too long"));
    }
}
