//! The body of a frame of pages: whatever is accepted lies inside the guest, with all its contents.

use decant_protocol::delta::Hasher;
use decant_protocol::pages::{Builder, Fill, MAX_PAGES, Pages, Run};
use decant_protocol::{PAGE_BYTES, Round, Span};

/// An input is a round, the guest's size, and the body.
pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |round: Round, fill, data_pages| {
        let mut body = Builder::default();
        for page in 0..data_pages {
            body.page(Span::page(page), true, |contents| contents.fill(7));
        }
        let (hasher, mut old) = (Hasher::new(&[3; _]), [7; PAGE_BYTES]);
        old[1000] = 8;
        let base = hasher.hash(&old).signature();
        for page in [5, 6].map(Span::page) {
            let fill = |contents: &mut [u8]| contents.fill(7);
            body.page_or_delta(page, true, fill, |copy| Some(hasher.hash(copy?).delta_on(&base)));
        }
        body.mark(Run { span: Span::new(10, 900), fill });
        [&[round.0], &1000u32.to_le_bytes()[..], body.finish()].concat()
    };
    vec![seed(Round::FIRST, Fill::Zero, 2), seed(Round::FINAL, Fill::Keep, 0)]
}

pub fn feed(input: &[u8]) -> Option<()> {
    let (&[round, ref size @ ..], body) = input.split_first_chunk::<5>()?;
    let (round, size) = (Round(round), u32::from_le_bytes(*size));
    let pages = Pages::parse(body, round, size).ok()?;
    assert!(round.is_precopy() || round == Round::FINAL);
    let mut deltas = pages.deltas();
    for (Run { span, fill }, contents) in pages.runs() {
        assert!(span.start < span.end && span.end <= size);
        let block_bytes = |page| {
            let (delta_page, delta, blocks) = deltas.next().expect("each page has its delta");
            assert_eq!((delta_page, delta.block_bytes()), (page, blocks.len()));
            blocks.len()
        };
        let bytes = match fill {
            Fill::Data => span.bytes().len(),
            Fill::Delta => span.pages().map(block_bytes).sum(),
            Fill::Zero | Fill::Keep => 0,
        };
        assert_eq!(contents.len(), bytes);
        assert!(fill != Fill::Keep || round == Round::FINAL);
    }
    assert!(deltas.next().is_none());
    assert!(pages.runs().map(|(run, _)| run.span.len()).sum::<u32>() <= MAX_PAGES);
    Some(())
}
