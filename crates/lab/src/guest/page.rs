//! What a page holds: all zeros, or 64 lines of which one is a stamp.
//!
//! The stamp is the page's number, its version and a checksum, each 8 bytes, then zeros. The
//! checksum covers the whole page with its own 8 bytes taken as zero, and is never 0.

use std::ops::Range;

use decant_memory::PAGE_BYTES;
use rand::Rng;

use super::ledger::Entry;
use crate::draw::{self, Generator};

pub const LINE_BYTES: usize = 64;
pub const LINES: usize = PAGE_BYTES / LINE_BYTES;

/// A private copy of one page.
#[repr(align(64))]
pub struct Page {
    pub bytes: [u8; PAGE_BYTES],
}

/// How a page differs from its entry in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("is all zeros")]
    Blank,
    #[error("is stale, at version {0}")]
    Stale(u64),
    #[error("is torn or damaged")]
    Damaged,
}

/// Where one page of one guest keeps its stamp.
#[derive(Clone, Copy)]
pub struct Stamp {
    number: u64,
    offset: usize,
}

impl Stamp {
    pub fn of(seed: u64, number: u64) -> Self {
        Self { number, offset: draw::hash([seed, number]) as usize % LINES * LINE_BYTES }
    }

    pub fn bytes(self) -> Range<usize> {
        self.offset..self.offset + LINE_BYTES
    }
}

impl Page {
    pub fn zeroed() -> Self {
        Self { bytes: [0; PAGE_BYTES] }
    }

    /// Fills whole lines with `random_words` random words each, then zeros.
    pub fn scribble(&mut self, bytes: Range<usize>, random_words: usize, random: &mut Generator) {
        for line in self.bytes[bytes].as_chunks_mut::<LINE_BYTES>().0 {
            for (index, word) in line.as_chunks_mut().0.iter_mut().enumerate() {
                *word = if index < random_words { random.next_u64().to_le_bytes() } else { [0; 8] };
            }
        }
    }

    /// Inverts the first `words` words of whole lines.
    pub fn invert(&mut self, bytes: Range<usize>, words: usize) {
        for line in self.bytes[bytes].as_chunks_mut::<LINE_BYTES>().0 {
            line[..words * 8].iter_mut().for_each(|byte| *byte = !*byte);
        }
    }

    /// Stamps the page and returns its checksum.
    pub fn stamp(&mut self, stamp: Stamp, version: u32) -> u64 {
        self.bytes[stamp.bytes()].fill(0);
        let [number_field, version_field, _] = self.fields(stamp);
        *number_field = stamp.number.to_le_bytes();
        *version_field = u64::from(version).to_le_bytes();
        let checksum = self.checksum(stamp);
        self.fields(stamp)[2] = checksum.to_le_bytes();
        checksum
    }

    /// Checks every byte against what the ledger says.
    pub fn verify(&mut self, stamp: Stamp, expected: Entry) -> Result<(), Flaw> {
        if expected.is_zero() && self.is_zero() {
            return Ok(());
        }
        let [number, version, checksum] = self.fields(stamp).map(u64::from_le_bytes);
        if number != stamp.number || checksum != self.checksum(stamp) {
            Err(if self.is_zero() { Flaw::Blank } else { Flaw::Damaged })
        } else if version != u64::from(expected.version) {
            Err(Flaw::Stale(version))
        } else if checksum != expected.checksum {
            Err(Flaw::Damaged)
        } else {
            Ok(())
        }
    }

    fn is_zero(&self) -> bool {
        self.bytes == [0; PAGE_BYTES]
    }

    fn checksum(&mut self, stamp: Stamp) -> u64 {
        let stored = std::mem::take(&mut self.fields(stamp)[2]);
        let checksum = xxhash_rust::xxh3::xxh3_64(&self.bytes).max(1);
        self.fields(stamp)[2] = stored;
        checksum
    }

    fn fields(&mut self, stamp: Stamp) -> &mut [[u8; 8]; 3] {
        self.bytes[stamp.bytes()].as_chunks_mut().0.first_chunk_mut().expect("a line holds 8 words")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ZERO: Entry = Entry { version: 2, checksum: 0, written_ms: 0 };

    fn written(stamp: Stamp, version: u32) -> (Page, Entry) {
        let mut page = Page::zeroed();
        page.scribble(0..PAGE_BYTES, 8, &mut draw::generator([version.into()]));
        let checksum = page.stamp(stamp, version);
        (page, Entry { version, checksum, written_ms: 0 })
    }

    #[test]
    fn every_flipped_bit_is_caught() {
        let stamp = Stamp::of(1, 7);
        for (mut page, entry) in [written(stamp, 1), (Page::zeroed(), ZERO)] {
            assert_eq!(page.verify(stamp, entry), Ok(()));
            for bit in 0..PAGE_BYTES * 8 {
                page.bytes[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(page.verify(stamp, entry), Err(Flaw::Damaged), "bit {bit}");
                page.bytes[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }

    #[test]
    fn stale_blank_torn_and_misplaced_pages_are_caught() {
        let stamp = Stamp::of(1, 7);
        let (mut old, _) = written(stamp, 1);
        let (mut new, entry) = written(stamp, 2);
        assert_eq!(old.verify(stamp, entry), Err(Flaw::Stale(1)));
        assert_eq!(old.verify(stamp, ZERO), Err(Flaw::Stale(1)));
        assert_eq!(Page::zeroed().verify(stamp, entry), Err(Flaw::Blank));
        assert_eq!(new.verify(Stamp { number: 8, ..stamp }, entry), Err(Flaw::Damaged));
        new.bytes[2048..].copy_from_slice(&old.bytes[2048..]);
        assert_eq!(new.verify(stamp, entry), Err(Flaw::Damaged));
    }
}
