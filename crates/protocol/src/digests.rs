//! The source's record of what the destination has of a *compared* chunk: the keyed [`Digest`] of each
//! page's copy. A page that still has that digest is clean, so its writes need not be tracked.
//!
//! # The hazard
//!
//! A guest may change a page and change it back. So a digest must be that of the copy which the
//! destination ends up with, and not merely of one that was sent. A retransmission reads its pages
//! again, and either copy of a round may win. Hence one rule: **every read of a page forgets its digest
//! before it begins, and only the sole read of the page's latest round gives it a new one.**

use decant_sabotage::Sabotage;

use crate::delta::Digest;
use crate::{CHUNK_PAGES, Page, Round, Span};

/// The digest of a page of zeros, under any key.
pub const ZEROS: Digest = [0; _];

/// A digest but for its last byte, so that a chunk's record is 8 KiB, which the allocator does not round up.
/// Two different pages share that with a chance of at most 2^-115.
type Kept = [u8; 15];

const _: () = assert!(size_of::<Latest>() == 16);

/// The copy of a page that the destination ends up with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Latest {
    /// It is queued in this round.
    Due(Round),
    /// That round's first read is under way.
    Reading(Round),
    Known(Kept),
    Unknown,
}

impl Latest {
    fn known([kept @ .., _]: Digest) -> Self {
        Self::Known(kept)
    }
}

/// The digests of one 2 MiB chunk. Each page that a method takes lies in that chunk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ChunkDigests(Box<[Latest]>);

impl ChunkDigests {
    /// For a chunk at its first scan. No page of it has been read, so the destination has at most zeros.
    pub fn new(chunk: Span) -> Self {
        Self(vec![Latest::known(ZEROS); chunk.len() as usize].into())
    }

    /// Records that a scan in `round` has found these pages dirty.
    pub fn on_queued(&mut self, span: Span, round: Round) {
        span.pages().for_each(|page| self.0[place(page)] = Latest::Due(round));
    }

    /// Call this before `page` is read for a batch of `round`.
    pub fn begin_read(&mut self, page: Page, round: Round) {
        let latest = &mut self.0[place(page)];
        *latest = match *latest {
            Latest::Due(due) if due == round => Latest::Reading(round),
            // This copy will lose to the later round's.
            Latest::Due(later) | Latest::Reading(later) if later > round => *latest,
            Latest::Known(_) if Sabotage::DigestOutlivesItsCopy.is_on() => *latest,
            _ => Latest::Unknown,
        };
    }

    /// Call this after that read, with the digest of the very bytes that are sent.
    pub fn end_read(&mut self, page: Page, round: Round, digest: Digest) {
        if self.0[place(page)] == Latest::Reading(round) {
            self.0[place(page)] = Latest::known(digest);
        }
    }

    /// Whether a page that has the `live` digest is clean.
    pub fn is_clean(&self, page: Page, live: Digest) -> bool {
        self.0[place(page)] == Latest::known(live)
    }

    /// Whether the page has been queued, and is yet to be read.
    pub fn is_queued(&self, page: Page) -> bool {
        matches!(self.0[place(page)], Latest::Due(_) | Latest::Reading(_))
    }
}

fn place(page: Page) -> usize {
    (page % CHUNK_PAGES) as usize
}
