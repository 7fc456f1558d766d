//! A bitmap of a guest's pages.

use crate::{CHUNK_PAGES, Page, Span};

/// A subset of one guest's pages.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PageSet {
    words: Vec<u64>,
    pages: u32,
    len: u32,
}

impl PageSet {
    /// Pages in a word of the bitmap.
    pub const WORD_PAGES: u32 = u64::BITS;

    /// The empty set, for a guest of `pages` pages.
    pub fn empty(pages: u32) -> Self {
        Self { words: vec![0; pages.div_ceil(Self::WORD_PAGES) as usize], pages, len: 0 }
    }

    /// The set of `spans`, for a guest of `pages` pages.
    pub fn of(pages: u32, spans: impl IntoIterator<Item = Span>) -> Self {
        let mut set = Self::empty(pages);
        spans.into_iter().for_each(|span| set.insert(span));
        set
    }

    /// The set with this bitmap, or `None` if the bitmap does not fit a guest of `pages` pages.
    pub fn from_words(pages: u32, words: Vec<u64>) -> Option<Self> {
        let spare = pages % Self::WORD_PAGES;
        let fits = words.len() == pages.div_ceil(Self::WORD_PAGES) as usize
            && (spare == 0 || words.last().is_some_and(|last| last >> spare == 0));
        fits.then(|| Self { len: words.iter().map(|word| word.count_ones()).sum(), words, pages })
    }

    /// The index and mask of each word that `span` covers.
    pub fn masks(span: Span) -> impl Iterator<Item = (usize, u64)> {
        span.split(Self::WORD_PAGES).map(|piece| {
            let ones = u64::MAX >> (Self::WORD_PAGES - piece.len());
            ((piece.start / Self::WORD_PAGES) as usize, ones << (piece.start % Self::WORD_PAGES))
        })
    }

    /// Every page of the guest, in the set or not.
    pub fn bounds(&self) -> Span {
        Span::new(0, self.pages)
    }

    /// How many pages are in the set.
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Whether the set is empty.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// How many pages of `span` are in the set.
    pub fn count(&self, span: Span) -> u32 {
        Self::masks(span).map(|(word, mask)| (self.words[word] & mask).count_ones()).sum()
    }

    /// For each chunk, how many of its pages in the set are outside `other`, and how many inside.
    pub fn count_by_chunk(&self, other: &Self) -> Vec<(u32, u32)> {
        const CHUNK_WORDS: usize = (CHUNK_PAGES / PageSet::WORD_PAGES) as usize;
        assert_eq!(self.pages, other.pages);
        if self.is_empty() {
            return vec![(0, 0); self.words.len().div_ceil(CHUNK_WORDS)];
        }
        let count = |(own, other): (&[u64], &[u64])| {
            let all: u32 = own.iter().map(|word| word.count_ones()).sum();
            let inside = own.iter().zip(other).map(|(own, other)| (own & other).count_ones()).sum();
            (all - inside, inside)
        };
        self.words.chunks(CHUNK_WORDS).zip(other.words.chunks(CHUNK_WORDS)).map(count).collect()
    }

    /// Adds pages.
    pub fn insert(&mut self, span: Span) {
        assert!(span.end <= self.pages, "{span:?} is outside the guest");
        for (word, mask) in Self::masks(span) {
            self.len += (mask & !self.words[word]).count_ones();
            self.words[word] |= mask;
        }
    }

    /// Removes pages.
    pub fn remove(&mut self, span: Span) {
        for (word, mask) in Self::masks(span) {
            self.len -= (mask & self.words[word]).count_ones();
            self.words[word] &= !mask;
        }
    }

    /// The ranges of `span` that are in the set, in order.
    pub fn runs(&self, span: Span) -> impl Iterator<Item = Span> {
        let run_from = move |from| {
            let start = self.seek(true, Span::new(from, span.end));
            (start < span.end)
                .then(|| Span::new(start, self.seek(false, Span::new(start, span.end))))
        };
        let mut next = span.start;
        std::iter::from_fn(move || run_from(next).inspect(|run| next = run.end))
    }

    /// The ranges of `span` that are not in the set, in order.
    pub fn gaps(&self, span: Span) -> impl Iterator<Item = Span> {
        span.without(self.runs(span))
    }

    /// The first page of `span` that is in the set.
    pub fn first(&self, span: Span) -> Option<Page> {
        Some(self.seek(true, span)).filter(|&page| page < span.end)
    }

    /// The first page of `span` whose membership is `member`, or else the span's end.
    fn seek(&self, member: bool, span: Span) -> Page {
        let flip = if member { 0 } else { u64::MAX };
        let mut page = span.start;
        while page < span.end {
            let word = self.words[(page / Self::WORD_PAGES) as usize] ^ flip;
            match word >> (page % Self::WORD_PAGES) {
                0 => page = Span::around(page, Self::WORD_PAGES).end,
                ahead => return (page + ahead.trailing_zeros()).min(span.end),
            }
        }
        span.end
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    const PAGES: u32 = 300;

    fn span() -> impl Strategy<Value = Span> {
        (0..=PAGES, 0..=PAGES).prop_map(|(a, b)| Span::new(a.min(b), a.max(b)))
    }

    proptest! {
        #[test]
        fn behaves_like_a_set(edits: Vec<bool>, spans in prop::collection::vec(span(), 8), view in span()) {
            let mut set = PageSet::empty(PAGES);
            let mut model = BTreeSet::new();
            for (insert, span) in edits.into_iter().zip(spans) {
                if insert {
                    set.insert(span);
                    model.extend(span.pages());
                } else {
                    set.remove(span);
                    model.retain(|page| !span.pages().contains(page));
                }
            }
            let (inside, outside): (Vec<_>, Vec<_>) = view.pages().partition(|p| model.contains(p));
            prop_assert_eq!(set.len() as usize, model.len());
            prop_assert_eq!(set.count(view) as usize, inside.len());
            prop_assert_eq!(set.first(view), inside.first().copied());
            prop_assert_eq!(set.runs(view).flat_map(Span::pages).collect::<Vec<_>>(), inside);
            prop_assert_eq!(set.gaps(view).flat_map(Span::pages).collect::<Vec<_>>(), outside);
        }
    }

    #[test]
    fn counts_each_chunks_pages_outside_and_inside_another_set() {
        let [set, other] =
            [Span::new(500, 1030), Span::new(0, 600)].map(|span| PageSet::of(1030, [span]));
        assert_eq!(set.count_by_chunk(&other), [(0, 12), (424, 88), (6, 0)]);
        assert_eq!(PageSet::empty(1030).count_by_chunk(&other), [(0, 0); 3]);
    }

    #[test]
    fn refuses_a_bitmap_of_another_size() {
        assert_eq!(PageSet::from_words(65, vec![1, 1]).map(|set| set.len()), Some(2));
        assert_eq!(PageSet::from_words(65, vec![1]), None);
        assert_eq!(PageSet::from_words(65, vec![1, 2]), None);
    }
}
