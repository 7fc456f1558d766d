//! The version of each page that the destination holds: the round in which the source read it.
//!
//! One rule: **a page's round only rises, and final is the highest.** So a late copy cannot replace
//! a newer one, and nothing from the network can touch a page once the guest may see it.
//!
//! This is the fence between rounds. Streams overtake each other, so round 6's copy of a page can
//! arrive before round 5's. QEMU's multifd makes all channels wait at a sync point between rounds.
//! Here no stream waits: each page's version is compared, and the late copy is dropped.

use decant_sabotage::Sabotage;

use crate::cast::narrow;
use crate::frame::Malformed;
use crate::pages::{Fill, Run};
use crate::{CHUNK_PAGES, Page, Round, Span};

/// Nothing was ever staged, so the fresh file holds zeros.
const BLANK: Round = Round(0);

/// An earlier agent may have staged anything here, or half of it. Only a final copy replaces it.
///
/// A clean list may still keep it. The source calls a page clean only if that agent acknowledged its latest
/// copy, which was then whole in the file. What it wrote there afterwards was that page again, as final.
const UNKNOWN: Round = Round(Round::FINAL.0 - 1);

/// The versions of one 2 MiB chunk's pages. The caller keeps the chunk locked while it copies pages
/// in.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PageVersions {
    rounds: [Round; CHUNK_PAGES as usize],
    /// Its blank pages hold whatever a failed attempt left, in place of zeros.
    has_remnant: bool,
}

/// Pages that a frame may overwrite.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The pages.
    pub span: Span,
    /// Whether the pages were never written, and so hold zeros already.
    pub blank: bool,
}

/// What the destination has for a delta to patch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Base {
    /// An older copy that this agent staged, or a failed attempt left. The delta itself tells whether it
    /// is the right one.
    Staged,
    /// Nothing, or whatever an earlier agent left. The delta is refused.
    Missing,
    /// A copy that is at least as new. The delta is dropped, like any late copy.
    Superseded,
}

impl PageVersions {
    /// The versions of a chunk of a newly made RAM file.
    pub fn fresh() -> Self {
        Self { rounds: [BLANK; _], has_remnant: false }
    }

    /// The versions of a chunk after an agent's restart, when only the final pages are known.
    pub fn recovered(finals: impl IntoIterator<Item = Span>) -> Self {
        let mut versions = Self { rounds: [UNKNOWN; _], has_remnant: false };
        finals.into_iter().for_each(|span| versions.rounds(span).fill(Round::FINAL));
        versions
    }

    /// Gives the pages of `chunk` that were never staged, into which the caller may then copy what a failed
    /// attempt left. Nothing vouches for those copies, so they serve only as bases for deltas, whose digests
    /// do. None can be kept as clean, and a zero marker has to overwrite them.
    pub fn adopt_remnant(&mut self, chunk: Span) -> Vec<Span> {
        self.has_remnant = true;
        let mut next = chunk.start;
        let runs = self.rounds(chunk).chunk_by(|a, b| a == b).map(|alike| {
            let start = next;
            next += narrow::<u32, _>(alike.len());
            (alike[0] == BLANK).then_some(Span::new(start, next))
        });
        runs.flatten().collect()
    }

    /// Whether any page was staged, or left by a failed attempt.
    pub fn holds_pages(&self) -> bool {
        self.has_remnant || self.rounds.iter().any(|&round| round != BLANK)
    }

    /// Raises to `round` the version of each page of `run` that is older, and returns those pages,
    /// which the caller must then write. `run` lies in this chunk.
    pub fn claim(&mut self, run: Run, round: Round) -> Result<Vec<Claim>, Malformed> {
        let holds_zeros = !self.has_remnant || Sabotage::RemnantPassesForZeros.is_on();
        let rounds = self.rounds(run.span);
        // This is quick, and settles nearly every run of a clean list, of which a large guest has 100,000s.
        let bounds = |(low, high): (u8, u8), held: &Round| (low.min(held.0), high.max(held.0));
        let (oldest, newest) = rounds.iter().fold((u8::MAX, 0), bounds);
        if run.fill == Fill::Keep && oldest == BLANK.0 {
            return Err(Malformed::Invalid("it calls a page clean that was never staged"));
        }
        if newest < round.0 && (oldest != BLANK.0 || oldest == newest) && !rounds.is_empty() {
            rounds.fill(round);
            return Ok(vec![Claim { span: run.span, blank: oldest == BLANK.0 && holds_zeros }]);
        }
        let mut claims: Vec<Claim> = Vec::new();
        let mut next: Page = run.span.start;
        for alike in rounds.chunk_by_mut(|a, b| a == b) {
            let span = Span::new(next, next + narrow::<u32, _>(alike.len()));
            next = span.end;
            if alike[0] < round || Sabotage::FenceRemoved.is_on() && alike[0].is_precopy() {
                let blank = alike[0] == BLANK && holds_zeros;
                // Merge neighbours, or a hot chunk's clean list would give a claim for nearly every
                // page.
                match claims.last_mut() {
                    Some(last) if (last.span.end, last.blank) == (span.start, blank) => {
                        last.span.end = span.end
                    }
                    _ => claims.push(Claim { span, blank }),
                }
                alike.fill(round);
            }
        }
        Ok(claims)
    }

    /// What a delta of `round` would find at `page`, which lies in this chunk.
    pub fn base(&self, page: Page, round: Round) -> Base {
        match self.rounds[(page % CHUNK_PAGES) as usize] {
            held if held >= round && held != UNKNOWN => Base::Superseded,
            BLANK if self.has_remnant || Sabotage::accepts_any_base() => Base::Staged,
            BLANK | UNKNOWN => Base::Missing,
            _ => Base::Staged,
        }
    }

    fn rounds(&mut self, span: Span) -> &mut [Round] {
        &mut self.rounds[(span.start % CHUNK_PAGES) as usize..][..span.len() as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(claims: &mut PageVersions, span: Span, fill: Fill, round: Round) -> Option<Vec<Page>> {
        let claimed = claims.claim(Run { span, fill }, round).ok()?;
        Some(claimed.iter().flat_map(|claim| claim.span.pages()).collect())
    }

    #[test]
    fn an_older_copy_gets_only_the_pages_that_no_newer_one_has() {
        let mut claims = PageVersions::fresh();
        claim(&mut claims, Span::page(513), Fill::Zero, Round(6));
        let late = claim(&mut claims, Span::new(512, 515), Fill::Data, Round(5));
        assert_eq!(late, Some(vec![512, 514]));
    }

    #[test]
    fn neighbours_from_different_rounds_make_one_claim_unless_one_is_blank() {
        let mut claims = PageVersions::fresh();
        for page in 0..3 {
            claim(&mut claims, Span::page(page), Fill::Data, Round(1 + page as u8));
        }
        let claimed = claims.claim(Run { span: Span::new(0, 5), fill: Fill::Zero }, Round::FINAL);
        let expected = [(Span::new(0, 3), false), (Span::new(3, 5), true)];
        assert_eq!(claimed.unwrap(), expected.map(|(span, blank)| Claim { span, blank }));
    }

    #[test]
    fn a_remnant_is_a_base_for_deltas_and_neither_clean_nor_zeros_nor_newer_than_a_marker() {
        let mut claims = PageVersions::fresh();
        claim(&mut claims, Span::page(1), Fill::Zero, Round::FIRST);
        assert_eq!(claims.base(0, Round::FIRST), Base::Missing);
        assert_eq!(claims.adopt_remnant(Span::new(0, 4)), [Span::page(0), Span::new(2, 4)]);
        assert_eq!(claims.base(0, Round::FIRST), Base::Staged);
        assert_eq!(claim(&mut claims, Span::page(0), Fill::Keep, Round::FINAL), None);
        let zeroed = claims.claim(Run { span: Span::page(2), fill: Fill::Zero }, Round::FIRST);
        assert_eq!(zeroed.unwrap(), [Claim { span: Span::page(2), blank: false }]);
    }

    #[test]
    fn a_final_page_is_claimed_once() {
        let mut claims = PageVersions::fresh();
        assert_eq!(claim(&mut claims, Span::page(3), Fill::Data, Round::FINAL), Some(vec![3]));
        assert_eq!(claim(&mut claims, Span::page(3), Fill::Data, Round::FINAL), Some(vec![]));
    }

    #[test]
    fn a_page_that_no_agent_can_have_staged_is_never_kept() {
        let mut claims = PageVersions::fresh();
        claim(&mut claims, Span::page(0), Fill::Data, Round::FIRST);
        assert_eq!(claim(&mut claims, Span::new(0, 2), Fill::Keep, Round::FINAL), None);
        assert_eq!(claim(&mut claims, Span::page(0), Fill::Keep, Round::FINAL), Some(vec![0]));

        let mut claims = PageVersions::recovered([Span::page(0)]);
        assert_eq!(claim(&mut claims, Span::page(2), Fill::Keep, Round::FINAL), Some(vec![2]));
        assert_eq!(claim(&mut claims, Span::new(0, 2), Fill::Data, Round::LAST), Some(vec![]));
        assert_eq!(claim(&mut claims, Span::new(0, 2), Fill::Data, Round::FINAL), Some(vec![1]));
    }
}
