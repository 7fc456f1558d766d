//! The guests of these tests.

use decant_api::Postcopy;
use decant_protocol::{CHUNK_PAGES, Page, Span};

use crate::guest::Backing::{self, Anonymous, Hugetlb, Memfd, PrivateHugetlb};
use crate::guest::Puppet;
use crate::pair::Pair;

/// What backs each of three regions, on the source and on the destination.
#[derive(Clone, Copy, Debug)]
pub struct Kinds(pub [Backing; 3], pub [Backing; 3]);

pub const ANONYMOUS: Kinds = Kinds([Anonymous; 3], [Memfd; 3]);
pub const MIXED: Kinds = Kinds([Memfd, Anonymous, Memfd], [Memfd; 3]);
pub const HUGETLB: Kinds = Kinds([Hugetlb, PrivateHugetlb, Anonymous], [Hugetlb, Hugetlb, Memfd]);

/// The chunks of the first region: these two hold data, and the next two were never touched.
pub const FIRST: Span = Span::new(0, CHUNK_PAGES);
pub const SECOND: Span = Span::new(CHUNK_PAGES, 2 * CHUNK_PAGES);
pub const UNTOUCHED: Span = Span::new(2 * CHUNK_PAGES, 4 * CHUNK_PAGES);

impl Kinds {
    /// Unless huge pages forbid it, two regions meet in the middle of a chunk.
    pub fn layout(self, backings: [Backing; 3]) -> [(&'static str, Backing, u32); 3] {
        let middle = if self.0.contains(&Hugetlb) { 2 * CHUNK_PAGES } else { 1100 };
        let [a, b, c] = backings;
        [("dimm0", a, 5 * CHUNK_PAGES), ("node0", b, middle), ("node1", c, 700)]
    }

    /// The destination is preallocated, with contents that must not survive.
    pub fn pair(self, postcopy: Postcopy) -> Pair {
        let pair = Pair::with_regions(postcopy, &self.layout(self.0), &self.layout(self.1));
        touched(&pair.old).for_each(|page| pair.old.write_noise(page));
        (0..pair.new.pages).for_each(|page| pair.new.write(page, 0xee));
        pair
    }

    /// A move that leaves all of the guest's data to postcopy.
    pub fn with_every_page_missing(self) -> Pair {
        let pair = self.pair(Postcopy::Force);
        *pair.old.on_pause.lock() = Some(Box::new(|guest| {
            touched(guest).for_each(|page| guest.write_noise(page));
            Ok(())
        }));
        pair
    }
}

pub fn touched(guest: &Puppet) -> impl Iterator<Item = Page> + use<> {
    (0..guest.pages).filter(|page| !UNTOUCHED.pages().contains(page))
}

/// As a guest with `init_on_free` does. It relies on finding zeros there later.
pub fn free(guest: &Puppet, span: Span) {
    span.pages().for_each(|page| guest.write(page, 0));
    guest.discard(span);
}
