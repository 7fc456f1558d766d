//! A guest's RAM may be several regions. Laid end to end, they make one flat space of pages.

use std::ops::Range;

use decant_protocol::cast::narrow;
use decant_protocol::{PAGE_BYTES, Page, Span};
use serde::{Deserialize, Serialize};

/// One of a VMM's blocks of memory: a NUMA cell or a DIMM, say.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    /// What the VMM calls it, on any host.
    pub name: String,
    /// The region's address in the VMM's process.
    pub address: u64,
    /// The region's length.
    pub bytes: u64,
}

/// Something for each region, found by page.
#[derive(Debug)]
pub(crate) struct Layout<T>(Vec<(Span, T)>);

/// The part of a span that lies in one region.
pub(crate) struct Piece<'a, T> {
    pub region: &'a T,
    /// Counted from the region's start.
    pub local: Span,
    /// The region's first page.
    base: Page,
}

impl<T> Layout<T> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    /// Appends a region. `None` unless it is whole pages, and all come to less than 16 TiB.
    pub fn push(&mut self, bytes: u64, region: T) -> Option<Span> {
        let pages = Page::try_from(bytes / PAGE_BYTES as u64).ok()?;
        let span = Span::new(self.all().end, self.all().end.checked_add(pages)?);
        (pages > 0 && bytes.is_multiple_of(PAGE_BYTES as u64)).then(|| {
            self.0.push((span, region));
            span
        })
    }

    pub fn all(&self) -> Span {
        Span::new(0, self.0.last().map_or(0, |(span, _)| span.end))
    }

    /// Each region, whole.
    pub fn regions(&self) -> impl Iterator<Item = Piece<'_, T>> {
        self.split(self.all())
    }

    /// Cuts `span` where regions meet.
    pub fn split(&self, span: Span) -> impl Iterator<Item = Piece<'_, T>> {
        assert!(span.end <= self.all().end, "{span:?} is outside the guest");
        self.0.iter().filter_map(move |(bounds, region)| {
            let (part, base) = (span.within(*bounds), bounds.start);
            let local = Span::new(part.start - base, part.end - base);
            (!local.is_empty()).then_some(Piece { region, local, base })
        })
    }
}

impl<T> Piece<'_, T> {
    /// The piece's place among all the guest's pages.
    pub fn span(&self) -> Span {
        self.global(self.local)
    }

    /// Converts pages of the piece's region to their place among all the guest's pages.
    pub fn global(&self, local: Span) -> Span {
        Span::new(self.base + local.start, self.base + local.end)
    }

    /// The inverse of [`global`](Self::global).
    pub fn to_local(&self, span: Span) -> Span {
        Span::new(span.start - self.base, span.end - self.base)
    }

    /// The piece's place in a buffer that holds `whole`.
    pub fn bytes_in(&self, whole: Span) -> Range<usize> {
        Span::new(self.span().start - whole.start, self.span().end - whole.start).bytes()
    }
}

/// The addresses of the `local` pages of a region that starts at `address`.
pub(crate) fn addresses(address: u64, local: Span) -> Range<u64> {
    address + local.bytes().start as u64..address + local.bytes().end as u64
}

/// The inverse of [`addresses`].
pub(crate) fn pages(address: u64, addresses: Range<u64>) -> Span {
    let page = |at: u64| narrow((at - address) / PAGE_BYTES as u64);
    Span::new(page(addresses.start), page(addresses.end))
}

/// Cuts `addresses` at each multiple of `bytes`.
pub(crate) fn cut(addresses: Range<u64>, bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let Range { start, end } = addresses;
    (start / bytes..end.div_ceil(bytes))
        .map(move |n| start.max(n * bytes)..end.min((n + 1) * bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_is_cut_where_regions_meet() {
        let mut layout = Layout::new();
        for (name, pages) in [('a', 4), ('b', 1), ('c', 6)] {
            layout.push(pages * PAGE_BYTES as u64, name).unwrap();
        }
        let whole = Span::new(3, 7);
        let describe = |it: Piece<char>| (*it.region, it.local.pages(), it.bytes_in(whole).start);
        let pieces: Vec<_> = layout.split(whole).map(describe).collect();
        assert_eq!(pieces, [('a', 3..4, 0), ('b', 0..1, 4096), ('c', 0..2, 8192)]);
    }

    #[test]
    fn a_region_is_whole_pages_and_all_fit_a_page_number() {
        let mut layout = Layout::new();
        assert_eq!([0, 4097, 16 << 40].map(|bytes| layout.push(bytes, ())), [None; 3]);
        assert!(layout.push(8 << 40, ()).is_some() && layout.push(8 << 40, ()).is_none());
    }
}
