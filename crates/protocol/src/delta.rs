//! Deltas: a page that is sent again carries only the blocks that changed. They do the work of
//! QEMU's XBZRLE, with hashes in place of its cache of pages.
//!
//! The source keeps a [`Signature`] of the copy that it last sent, which has a short *tag* for each
//! block. Tags only choose what to send. What makes a delta safe is the page's [`Digest`]: the
//! destination patches a private copy of what it holds, and takes the result only if that has the
//! digest of the copy that the source read. Otherwise it refuses the delta, and the page goes whole.
//!
//! Both come from POLYVAL (RFC 8452) under a secret key. A block's hash is a polynomial of degree 16
//! in one half of the key, and the digest is a polynomial of those 16 hashes in the other half. So two
//! different pages, however the guest chose them, share a digest with a chance of at most 2^-123.

use std::slice;

use decant_sabotage::Sabotage;
use polyval::Polyval;
use polyval::universal_hash::{Reset, UniversalHash};
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::PAGE_BYTES;

/// The feature's name in the handshake.
pub const FEATURE: &str = "deltas";

/// Bytes in a block, the unit in which a page is compared and patched.
pub const BLOCK_BYTES: usize = 256;

/// Blocks in a page.
pub const BLOCKS: usize = PAGE_BYTES / BLOCK_BYTES;

// The hashes of a page's blocks make exactly one block, whose hash is the page's digest.
const _: () = assert!(BLOCKS * size_of::<Digest>() == BLOCK_BYTES);

/// Random bytes, which the source draws for each attempt and which no guest may learn.
pub type Key = [u8; 32];

/// The keyed hash of a block, or of a whole page.
pub type Digest = [u8; 16];

/// The contents of a block.
pub type Block = [u8; BLOCK_BYTES];

/// One half of a [`Key`].
pub type PolyvalKey = [u8; 16];

/// POLYVAL under one key. `decant-memory` has faster ones than [`PortablePolyval`], for some CPUs.
pub trait BlockHash: Send + Sync {
    /// Hashes each block on its own, into the digest with the same index.
    fn hash(&self, blocks: &[Block], digests: &mut [Digest]);
}

/// The `polyval` crate's POLYVAL, which runs on any CPU.
pub struct PortablePolyval(Polyval);

/// Hashes pages under one key.
pub struct Hasher {
    block: Box<dyn BlockHash>,
    page: Box<dyn BlockHash>,
}

/// The hashes of one copy of a page.
#[derive(Debug, PartialEq, Eq)]
pub struct Hashes {
    blocks: [Digest; BLOCKS],
    page: Digest,
}

/// What the source keeps of a page that it sent, to compute a delta later. At 36 bytes it is under
/// 1% of the page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Signature {
    /// Identifies the copy by a hash of its contents. Its round would not do, since a
    /// retransmission reads the page again.
    name: u32,
    tags: [u16; BLOCKS],
}

/// A delta apart from its blocks, as it is on the wire.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C)]
pub struct Delta {
    /// A bit for each block that is carried.
    changed: U16,
    /// The [`Signature`] name of the copy to patch.
    base: U32,
    /// The digest of the page after patching.
    digest: Digest,
}

/// Why a delta was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mismatch {
    /// The delta was computed against another copy than the one held.
    Base,
    /// The patched page is not the one that the source read: a changed block had kept its tag.
    Digest,
}

impl PortablePolyval {
    /// POLYVAL under `key`.
    pub fn new(key: &PolyvalKey) -> Self {
        Self(Polyval::new(key.into()))
    }
}

impl BlockHash for PortablePolyval {
    fn hash(&self, blocks: &[Block], digests: &mut [Digest]) {
        let mut polyval = self.0.clone();
        for (block, digest) in blocks.iter().zip(digests) {
            polyval.update_padded(block);
            *digest = polyval.clone().finalize().into();
            polyval.reset();
        }
    }
}

impl Hasher {
    /// A portable hasher for `key`. The engine uses `decant_memory::fastest_hasher`.
    pub fn new(key: &Key) -> Self {
        Self::with(key, PortablePolyval::new)
    }

    /// A hasher for `key` that uses another implementation of POLYVAL.
    pub fn with<P: BlockHash + 'static>(key: &Key, polyval: impl Fn(&PolyvalKey) -> P) -> Self {
        let half = |index: usize| Box::new(polyval(&key.as_chunks().0[index]));
        Self { block: half(0), page: half(1) }
    }

    /// Hashes a copy of a page. Pass the very bytes that are sent, and never the guest's live page.
    pub fn hash(&self, copy: &[u8; PAGE_BYTES]) -> Hashes {
        let mut blocks = [Digest::default(); BLOCKS];
        self.block.hash(copy.as_chunks().0, &mut blocks);
        Hashes { page: self.page_digest(&blocks), blocks }
    }

    /// Applies `delta` to `copy` in place, and checks the digest. After an error `copy` is garbage.
    pub fn patch(
        &self,
        copy: &mut [u8; PAGE_BYTES],
        delta: &Delta,
        blocks: &[u8],
    ) -> Result<(), Mismatch> {
        let mut hashes = self.hash(copy);
        let is_right_base = hashes.name() == delta.base.get();
        let is_trusted = Sabotage::RemnantTrusted.is_on() && blocks.is_empty();
        let is_checked = is_right_base || !(Sabotage::accepts_any_base() || is_trusted);
        if is_checked && !is_right_base {
            return Err(Mismatch::Base);
        }
        for (index, block) in delta.changed().zip(blocks.as_chunks::<BLOCK_BYTES>().0) {
            copy.as_chunks_mut().0[index] = *block;
            self.block.hash(slice::from_ref(block), &mut hashes.blocks[index..=index]);
        }
        if is_checked && self.page_digest(&hashes.blocks) != delta.digest {
            return Err(Mismatch::Digest);
        }
        Ok(())
    }

    fn page_digest(&self, blocks: &[Digest; BLOCKS]) -> Digest {
        let mut digest = Digest::default();
        self.page.hash(blocks.as_flattened().as_chunks().0, slice::from_mut(&mut digest));
        digest
    }
}

impl Hashes {
    /// The digest of the whole page.
    pub fn digest(&self) -> Digest {
        self.page
    }

    /// The signature to keep, for a later delta against this copy.
    pub fn signature(&self) -> Signature {
        let tags = self.blocks.map(|[low, high, ..]| u16::from_le_bytes([low, high]));
        Signature { name: self.name(), tags }
    }

    /// The delta that carries no block, and fits only a page that is this copy already.
    pub fn as_is(&self) -> Delta {
        Delta { changed: U16::ZERO, base: self.name().into(), digest: self.page }
    }

    /// The delta that turns `base` into this copy.
    pub fn delta_on(&self, base: &Signature) -> Delta {
        let tags = self.signature().tags;
        let changed = (0..BLOCKS).map(|index| u16::from(tags[index] != base.tags[index]) << index);
        Delta { changed: changed.sum::<u16>().into(), base: base.name.into(), digest: self.page }
    }

    fn name(&self) -> u32 {
        u32::from_le_bytes(*self.page.first_chunk().expect("a digest is longer"))
    }
}

impl Delta {
    /// The indices of the blocks that the delta carries, in order.
    pub fn changed(&self) -> impl Iterator<Item = usize> + use<> {
        let changed = self.changed.get();
        (0..BLOCKS).filter(move |index| changed >> index & 1 == 1)
    }

    /// The total size of the blocks that the delta carries.
    pub fn block_bytes(&self) -> usize {
        self.changed.get().count_ones() as usize * BLOCK_BYTES
    }

    /// How many bytes shorter the delta is than the whole page.
    pub fn saved_bytes(&self) -> usize {
        PAGE_BYTES.saturating_sub(self.block_bytes() + size_of::<Self>())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Copy = [u8; PAGE_BYTES];

    fn hasher() -> Hasher {
        Hasher::new(&std::array::from_fn(|index| (37 * index + 11) as u8))
    }

    fn page_with(changes: &[(usize, u8)]) -> Copy {
        let mut page = std::array::from_fn(|index| (index % 251) as u8);
        changes.iter().for_each(|&(index, byte)| page[index] = byte);
        page
    }

    fn send(base: &Signature, copy: &Copy, mut held: Copy) -> Result<Copy, Mismatch> {
        let delta = hasher().hash(copy).delta_on(base);
        let blocks: Vec<[u8; BLOCK_BYTES]> =
            delta.changed().map(|index| copy.as_chunks().0[index]).collect();
        hasher().patch(&mut held, &delta, blocks.as_flattened()).map(|()| held)
    }

    #[test]
    fn a_change_to_any_byte_sends_its_block_alone() {
        let old = page_with(&[]);
        let base = hasher().hash(&old).signature();
        for index in 0..PAGE_BYTES {
            let new = page_with(&[(index, 255)]);
            let changed: Vec<_> = hasher().hash(&new).delta_on(&base).changed().collect();
            assert_eq!(changed, [index / BLOCK_BYTES]);
            assert_eq!(send(&base, &new, old), Ok(new));
        }
    }

    #[test]
    fn a_delta_is_refused_on_any_other_base() {
        let (old, other) = (page_with(&[]), page_with(&[(4000, 255)]));
        let (base, new) = (hasher().hash(&old).signature(), page_with(&[(0, 255)]));
        assert_eq!(send(&base, &new, other), Err(Mismatch::Base));
    }

    #[test]
    fn a_changed_block_that_keeps_its_tag_fails_the_digest() {
        let old = page_with(&[]);
        let base = hasher().hash(&old).signature();
        let candidates = (1..u32::MAX).map(|count| {
            let mut new = old;
            new.iter_mut().zip(count.to_le_bytes()).for_each(|(byte, flips)| *byte ^= flips);
            new
        });
        let mut collisions =
            candidates.filter(|new| hasher().hash(new).signature().tags == base.tags);
        assert_eq!(send(&base, &collisions.next().unwrap(), old), Err(Mismatch::Digest));
    }

    #[test]
    fn blocks_that_change_places_change_the_digest() {
        let mut swapped = page_with(&[]);
        swapped.as_chunks_mut::<BLOCK_BYTES>().0.swap(3, 4);
        assert_ne!(hasher().hash(&swapped).page, hasher().hash(&page_with(&[])).page);
    }
}
