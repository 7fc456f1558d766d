//! Which chunks precopy scans next, and how far ahead of the sends. No I/O.

use decant_protocol::Span;
use decant_protocol::backlog::DiskTicket;

/// The fewest batches that are kept queued, so that workers seldom wait for a scan.
const MIN_LOOKAHEAD: u64 = 16;

/// Scanning a chunk costs about as much as sending this many pages, however few are dirty.
const SCAN_COST_PAGES: u32 = 32;

/// Sparse chunks are spread among the others if there are no more than this many for each.
const MAX_SPREAD: usize = 16;

/// The most dirty scans at once. Each holds an MMU notifier open, and KVM retries vCPU faults until
/// none is.
const MAX_SCANS: u32 = 4;

/// A chunk of a round, and how many of its pages are expected to be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Planned {
    pub chunk: Span,
    pub pages: u32,
}

impl Planned {
    /// Whether its scan takes longer than its pages take to send.
    pub fn is_sparse(&self) -> bool {
        self.pages < SCAN_COST_PAGES
    }
}

pub struct Rounds {
    /// The chunks that this round has yet to scan, in reverse order.
    plan: Vec<Planned>,
    /// Likewise its sparse chunks, if they are spread among the others. Together they would idle the link,
    /// and stall the guest.
    spread: Vec<Planned>,
    next: Option<Vec<Planned>>,
    /// A scan starts when no more than this many batches are queued, and adds about as many.
    lookahead: u64,
    /// The disk drain that is being timed, and how many pages had been sent when it began.
    timed: Option<(DiskTicket, u64)>,
}

impl Default for Rounds {
    fn default() -> Self {
        Self {
            plan: Vec::new(),
            spread: Vec::new(),
            next: None,
            lookahead: MIN_LOOKAHEAD,
            timed: None,
        }
    }
}

impl Rounds {
    pub fn start(&mut self, mut plan: Vec<Planned>) {
        plan.reverse();
        self.plan = plan;
    }

    pub fn plan(&mut self) -> &mut Vec<Planned> {
        &mut self.plan
    }

    pub fn plan_next(&mut self, plan: Vec<Planned>) {
        self.next = Some(plan);
    }

    /// Takes chunks off this round's plan, if another round is planned.
    pub fn postpone(&mut self, is_postponed: impl Fn(Span) -> bool) {
        if self.next.is_some() {
            self.plan.retain(|planned| !is_postponed(planned.chunk));
        }
    }

    pub fn is_finished(&self) -> bool {
        self.plan.is_empty() && self.next.is_none()
    }

    /// Starts the next round if its first scan is due, and says whether it did.
    pub fn roll_over(&mut self, queued_batches: usize) -> bool {
        let is_due = self.plan.is_empty() && queued_batches as u64 <= self.lookahead;
        let Some(next) = self.next.take_if(|_| is_due) else { return false };
        self.start(next);
        let sparse = self.plan.iter().filter(|planned| planned.is_sparse()).count();
        if sparse <= MAX_SPREAD * (self.plan.len() - sparse) {
            self.spread.extend(self.plan.extract_if(.., |planned| planned.is_sparse()));
        }
        true
    }

    /// The chunks to scan now, in address order, given how many `scans` are under way.
    pub fn next_scan(
        &mut self,
        queued_batches: usize,
        scans: u32,
        batch_pages: u32,
    ) -> Option<Vec<Span>> {
        if self.plan.is_empty()
            || scans >= MAX_SCANS
            || queued_batches as u64 > self.lookahead >> (2 * scans)
        {
            return None;
        }
        let (mut chunks, mut pages) = (Vec::new(), 0);
        while pages < self.lookahead * u64::from(batch_pages)
            && let Some(planned) = self.plan.pop()
        {
            chunks.push(planned.chunk);
            pages += u64::from(planned.pages.max(SCAN_COST_PAGES));
        }
        let kept = self.spread.len() * self.plan.len() / (self.plan.len() + chunks.len()).max(1);
        chunks.extend(self.spread.drain(kept..).map(|planned| planned.chunk));
        chunks.sort_unstable_by_key(|chunk| chunk.start);
        Some(chunks)
    }

    /// Records that a scan's pages must wait for the disk drain `ticket`.
    pub fn on_ticket(&mut self, ticket: DiskTicket, sent_pages: u64) {
        self.timed.get_or_insert((ticket, sent_pages));
    }

    /// Sizes the lookahead so that the queue outlasts two disk drains. If the queue ran dry, all of
    /// it was sent during the drain, so the lookahead doubles.
    pub fn time_disks(
        &mut self,
        has_passed: impl Fn(DiskTicket) -> bool,
        sent_pages: u64,
        batch_pages: u32,
    ) {
        if let Some((_, before)) = self.timed.take_if(|&mut (ticket, _)| has_passed(ticket)) {
            let sent_while_waiting = (sent_pages - before) / u64::from(batch_pages);
            self.lookahead =
                (2 * sent_while_waiting).max(self.lookahead * 3 / 4).max(MIN_LOOKAHEAD);
        }
    }
}

#[cfg(test)]
mod tests {
    use decant_protocol::CHUNK_PAGES;

    use super::*;

    fn plan(pages: &[u32]) -> Vec<Planned> {
        let chunks = Span::new(0, u32::MAX).split(CHUNK_PAGES);
        chunks.zip(pages).map(|(chunk, &pages)| Planned { chunk, pages }).collect()
    }

    #[test]
    fn a_scan_takes_many_sparse_chunks_but_few_hot_ones_and_only_when_the_queue_is_low() {
        let mut rounds = Rounds::default();
        rounds.start(plan(&[[1; 64], [512; 64]].concat()));
        assert_eq!(rounds.next_scan(17, 0, 128), None);
        assert_eq!(rounds.next_scan(16, 1, 128), None);
        assert_eq!([0; 2].map(|_| rounds.next_scan(16, 0, 128).unwrap().len()), [64, 4]);
    }

    #[test]
    fn the_next_round_starts_only_once_this_one_has_been_scanned() {
        let mut rounds = Rounds::default();
        rounds.start(plan(&[1]));
        rounds.plan_next(plan(&[1, 1]));
        assert!(!rounds.roll_over(0));
        rounds.next_scan(0, 0, 128);
        assert!(!rounds.roll_over(17) && rounds.roll_over(16));
        assert_eq!(rounds.next_scan(0, 0, 128).unwrap().len(), 2);
        assert!(rounds.is_finished());
    }

    #[test]
    fn a_later_round_scans_a_few_sparse_chunks_with_each_of_the_others_and_misses_none() {
        let mut rounds = Rounds::default();
        rounds.plan_next(plan(&[&[1; 50][..], &[512; 16]].concat()));
        assert!(rounds.roll_over(0));
        let scans = Vec::from_iter(std::iter::from_fn(|| rounds.next_scan(0, 0, 128)));
        assert_eq!(Vec::from_iter(scans.iter().map(Vec::len)), [17, 17, 16, 16]);
        let mut chunks = Vec::from_iter(scans.concat().into_iter().map(|chunk| chunk.chunk()));
        chunks.sort_unstable();
        assert!(chunks.into_iter().eq(0..66) && rounds.is_finished());
    }

    #[test]
    fn the_lookahead_grows_until_a_slow_disk_no_longer_idles_the_link_and_shrinks_again() {
        let mut rounds = Rounds::default();
        let mut after_waits = |link_could_send: u64| {
            for _ in 0..16 {
                rounds.on_ticket(DiskTicket(1), 0);
                rounds.time_disks(|_| true, 128 * link_could_send.min(rounds.lookahead), 128);
            }
            rounds.lookahead
        };
        assert_eq!([300, 1].map(&mut after_waits), [600, MIN_LOOKAHEAD]);
    }

    #[test]
    fn pages_that_were_sent_before_a_wait_never_lengthen_the_lookahead() {
        let mut rounds = Rounds::default();
        rounds.on_ticket(DiskTicket::default(), 1_000_000);
        rounds.time_disks(|_| true, 1_000_008, 8);
        assert_eq!(rounds.lookahead, MIN_LOOKAHEAD);
    }
}
