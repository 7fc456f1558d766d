//! The source's record of the pages that the destination lacks: QEMU's migration bitmap, and the
//! frames in flight.
//!
//! A page is *pending* (dirty, or never sent), or in a batch that is *queued* or *in flight*, or
//! else the destination holds its latest copy. Only an acknowledgement removes a page from the
//! backlog.
//!
//! # The hazard
//!
//! Write-protecting a page again clears its dirty bit in the kernel. So every page that a clearing
//! scan finds must go to [`Backlog::mark_dirty`] before the next call on the backlog, and a page is
//! read only after its batch was taken. Then the copy with the highest round was read after the
//! page was last write-protected, and any later write is still there for the last scan to find. The
//! backlog is lost with its process, so a later attempt must not rely on an earlier one's scans.

use std::collections::{BTreeMap, VecDeque};

use decant_sabotage::Sabotage;

use crate::pages::{Fill, MAX_DATA_PAGES, MAX_LARGE_DATA_PAGES, MAX_PAGES, MAX_RUNS, Run};
use crate::{BatchId, Page, PageSet, Round, Span, StreamId};

/// Numbers a drain of the guest's disk I/O, which must end before pages are read. When a ticket has
/// passed, so has every earlier one. The default has always passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DiskTicket(pub u64);

/// The pages of one frame.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Batch {
    /// The round in which the pages were queued.
    pub round: Round,
    /// `Data` pages are to be read; `Zero` pages are holes, which reading would fill.
    pub runs: Vec<Run>,
    /// The batch was lost or refused before, so its pages must go whole and not as deltas.
    pub is_retransmission: bool,
    /// Until this ticket has passed, a disk read may still be writing to these pages by DMA.
    pub ticket: DiskTicket,
    /// The guest waits for these pages, so they go before all others.
    is_awaited: bool,
    pages: u32,
    data_pages: u32,
    /// The ids under which it was sent before. On a path that has turned slow every copy times out, so
    /// a late acknowledgement of any of them must count.
    earlier: Vec<BatchId>,
}

impl Batch {
    /// A batch of no pages.
    pub fn empty(round: Round) -> Self {
        Self {
            round,
            runs: Vec::new(),
            is_retransmission: false,
            ticket: DiskTicket::default(),
            is_awaited: false,
            pages: 0,
            data_pages: 0,
            earlier: Vec::new(),
        }
    }

    /// How many of the batch's pages must be read from RAM, which leaves out holes and clean pages.
    pub fn data_pages(&self) -> u32 {
        self.data_pages
    }

    /// Whether `next` fits in one large frame with this batch, and may be read as soon. A clean list
    /// goes alone, since the guest waits for it.
    fn can_join(&self, next: &Self) -> bool {
        (self.round == next.round && self.ticket >= next.ticket && !self.is_retransmission)
            && self.data_pages.min(next.data_pages) > 0
            && self.data_pages + next.data_pages <= MAX_LARGE_DATA_PAGES
            && self.pages + next.pages <= MAX_PAGES
            && self.runs.len() + next.runs.len() <= MAX_RUNS
    }

    /// Adds as much of `run` as fits in a batch of `limit` data pages, and returns the rest.
    fn add(&mut self, run: Run, limit: u32) -> Span {
        if self.runs.len() == MAX_RUNS {
            return run.span;
        }
        let mut len = run.span.len().min(MAX_PAGES - self.pages);
        if run.fill == Fill::Data {
            len = len.min(limit.saturating_sub(self.data_pages));
            self.data_pages += len;
        }
        self.pages += len;
        let middle = run.span.start + len;
        if len > 0 {
            self.runs.push(Run { span: Span::new(run.span.start, middle), ..run });
        }
        Span::new(middle, run.span.end)
    }
}

/// See the [module](self).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Backlog {
    round: Round,
    pending: PageSet,
    /// Holes in the RAM file when tracking began, and not seen written since.
    holes: PageSet,
    /// How many ranges the last dirty scan has yet to cover.
    unscanned_ranges: usize,
    /// Until it has covered all: the ranges that it has, as far as their pages are not yet queued.
    scanned: VecDeque<Span>,
    queued: VecDeque<Batch>,
    /// Batches that were lost in flight. They go again before any that is queued.
    retransmissions: VecDeque<Batch>,
    /// Pending pages that were sent in answer to a page fault. Such answers are not acknowledged,
    /// so the pages are sent again after all others.
    fetched: Vec<Span>,
    in_flight: BTreeMap<BatchId, (StreamId, Batch)>,
    last_batch: BatchId,
    batch_limit: u32,
    ticket: DiskTicket,
}

impl Backlog {
    /// Starts the first round, with every page pending.
    pub fn new(holes: PageSet) -> Self {
        let all = holes.bounds();
        Self {
            round: Round::FIRST,
            pending: PageSet::of(all.end, [all]),
            holes,
            unscanned_ranges: 0,
            scanned: VecDeque::new(),
            queued: VecDeque::new(),
            retransmissions: VecDeque::new(),
            fetched: Vec::new(),
            in_flight: BTreeMap::new(),
            last_batch: BatchId::default(),
            batch_limit: MAX_DATA_PAGES,
            ticket: DiskTicket::default(),
        }
    }

    /// A backlog of every page of a paused guest that is not final on the destination. A source whose
    /// agent has restarted starts so, since it cannot know which pages are clean.
    pub fn missing(finals: &PageSet, holes: PageSet) -> Self {
        let all = finals.bounds();
        let pending = PageSet::of(all.end, finals.gaps(all));
        Self { round: Round::FINAL, pending, ..Self::new(holes) }
    }

    /// The round that newly queued batches belong to.
    pub fn round(&self) -> Round {
        self.round
    }

    /// The pages that are in no batch yet.
    pub fn pending(&self) -> &PageSet {
        &self.pending
    }

    /// The pages that are pending or queued.
    pub fn unsent(&self) -> PageSet {
        let mut unsent = self.pending.clone();
        self.queued.iter().flat_map(|batch| &batch.runs).for_each(|run| unsent.insert(run.span));
        unsent
    }

    /// The pages known to be holes.
    pub fn holes(&self) -> &PageSet {
        &self.holes
    }

    /// How many data pages the queued batches hold.
    pub fn queued_pages(&self) -> u32 {
        self.queued.iter().map(Batch::data_pages).sum()
    }

    /// How many batches are queued.
    pub fn queued_batches(&self) -> usize {
        self.queued.len()
    }

    /// The batch that the next `take` will give.
    pub fn peek(&self) -> Option<&Batch> {
        self.retransmission().or(self.queued.front())
    }

    /// The first batch that was lost and has yet to go again.
    pub fn retransmission(&self) -> Option<&Batch> {
        self.retransmissions.front()
    }

    /// Whether any batch was sent and has not been acknowledged.
    pub fn has_unacknowledged(&self) -> bool {
        !(self.in_flight.is_empty() && self.retransmissions.is_empty())
    }

    /// How many ranges of the last scan have not been [finalized](Self::finalize_range).
    pub fn unscanned_ranges(&self) -> usize {
        self.unscanned_ranges
    }

    /// Whether the last scan has covered every page.
    pub fn is_last_scan_done(&self) -> bool {
        self.round == Round::FINAL && self.unscanned_ranges == 0
    }

    /// Whether the destination has acknowledged a final copy of every page.
    pub fn is_settled(&self) -> bool {
        self.is_last_scan_done() && self.is_drained()
    }

    fn is_drained(&self) -> bool {
        self.pending.is_empty() && self.queued.is_empty() && !self.has_unacknowledged()
    }

    /// Records pages that a dirty scan found.
    pub fn mark_dirty(&mut self, span: Span) {
        self.pending.insert(span);
        self.holes.remove(span);
    }

    /// Sets the most data pages in each batch that is queued from now on.
    pub fn limit_batches(&mut self, pages: u32) {
        assert!((1..=MAX_DATA_PAGES).contains(&pages));
        self.batch_limit = pages;
    }

    /// The pages that are queued from now on must not be read until `ticket` has passed.
    pub fn hold_until(&mut self, ticket: DiskTicket) {
        self.ticket = self.ticket.max(ticket);
    }

    /// Moves the pending pages of `span` into queued batches, and returns how many are data pages.
    /// A page may be queued once in each round.
    pub fn cut(&mut self, span: Span) -> u32 {
        assert_eq!(
            self.unscanned_ranges, 0,
            "a clean list would take a page that was cut for a clean one"
        );
        self.queue(span)
    }

    fn queue(&mut self, span: Span) -> u32 {
        let mut runs = Vec::new();
        for pending in self.pending.runs(span) {
            runs.extend(self.holes.gaps(pending).map(|span| Run { span, fill: Fill::Data }));
            runs.extend(self.holes.runs(pending).map(|span| Run { span, fill: Fill::Zero }));
        }
        self.pending.remove(span);
        let data = runs.iter().filter(|run| run.fill == Fill::Data).map(|run| run.span.len()).sum();
        for mut run in runs {
            while !run.span.is_empty() {
                if let Some(last) = self.queued.back_mut().filter(|last| last.round == self.round) {
                    let rest = last.add(run, self.batch_limit);
                    if rest != run.span {
                        (run.span, last.ticket) = (rest, self.ticket);
                        continue;
                    }
                }
                self.queued.push_back(Batch::empty(self.round));
            }
        }
        data
    }

    /// Queues about one batch of pending pages, starting at `cursor` and wrapping at the end of
    /// RAM. This is the background push of postcopy.
    pub fn cut_from(&mut self, cursor: &mut Page) {
        let all = self.pending.bounds();
        let mut room = self.batch_limit;
        // To search an empty set takes a millisecond for each 256 GiB.
        while room > 0
            && !self.pending.is_empty()
            && self.queued.len() < 2
            && let Some(first) =
                self.pending.first(Span::new(*cursor, all.end)).or_else(|| self.pending.first(all))
        {
            let piece = Span::new(first, first.saturating_add(room)).within(all);
            room -= self.cut(piece);
            *cursor = piece.end;
        }
    }

    /// While the last scan goes on, queues about one batch of pending pages from the ranges that it has
    /// covered. Call it only while the queue is empty, so that no page joins a clean list.
    pub fn cut_scanned(&mut self) {
        let mut room = self.batch_limit;
        while room > 0
            && let Some(range) = self.scanned.pop_front()
        {
            if let Some(first) = self.pending.first(range) {
                let piece = Span::new(first, first.saturating_add(room)).within(range);
                room -= self.queue(piece);
                self.scanned.push_front(Span::new(piece.end, range.end));
            }
        }
    }

    /// Takes the next batch off the queue. Pass it to [`Self::on_sent`] at once.
    pub fn take(&mut self) -> Option<Batch> {
        self.retransmissions.pop_front().or_else(|| self.queued.pop_front())
    }

    /// Like [`Self::take`], but it joins the next two batches if they can share a large frame.
    pub fn take_large(&mut self) -> Option<Batch> {
        let mut batch = self.take()?;
        if let Some(next) = self.queued.pop_front_if(|next| batch.can_join(next)) {
            batch.runs.extend(next.runs);
            batch.pages += next.pages;
            batch.data_pages += next.data_pages;
        }
        Some(batch)
    }

    /// Records that `batch` is in flight on `stream`. Its pages are read after this call.
    pub fn on_sent(&mut self, stream: StreamId, batch: Batch) -> BatchId {
        // Batch 0 marks the answer to a fetch.
        self.last_batch.0 = self.last_batch.0.checked_add(1).unwrap_or(1);
        self.in_flight.insert(self.last_batch, (stream, batch));
        self.last_batch
    }

    /// Handles an acknowledgement. Returns the batch, unless another copy has settled it, or
    /// [`Self::pause`] has made its pages pending.
    pub fn on_ack(&mut self, id: BatchId) -> Option<Batch> {
        self.on_partial_ack(id, &[])
    }

    /// Like [`Self::on_ack`], but the destination `refused` the deltas of some pages. Those pages
    /// are retransmitted whole.
    pub fn on_partial_ack(&mut self, id: BatchId, refused: &[Page]) -> Option<Batch> {
        let batch = match self.in_flight.remove(&id) {
            Some((_, batch)) => batch,
            None if refused.is_empty() => self.take_later_copy(id)?,
            // The later copy has the refused pages whole.
            None => return None,
        };
        if !refused.is_empty() {
            let mut again = Batch { is_retransmission: true, ..Batch::empty(batch.round) };
            let data = batch.runs.iter().filter(|run| run.fill == Fill::Data);
            for page in data.flat_map(|run| run.span.pages()).filter(|it| refused.contains(it)) {
                again.add(Run { span: Span::page(page), fill: Fill::Data }, batch.data_pages);
            }
            self.retransmissions.push_back(again);
        }
        self.requeue_fetched_if_drained();
        Some(batch)
    }

    fn take_later_copy(&mut self, id: BatchId) -> Option<Batch> {
        let is_copy = |batch: &Batch| batch.earlier.contains(&id);
        match self.retransmissions.iter().position(is_copy) {
            Some(place) => self.retransmissions.remove(place),
            None => self.in_flight.extract_if(.., |_, (_, it)| is_copy(it)).next().map(|it| it.1.1),
        }
    }

    /// Queues again, in their original rounds, the batches in flight on the `lost` streams. Both
    /// copies of a page are read after that round write-protected it, so either may win.
    pub fn retransmit(&mut self, lost: impl Fn(StreamId) -> bool) {
        for (id, (_, mut batch)) in self.in_flight.extract_if(.., |_, (stream, _)| lost(*stream)) {
            batch.earlier.push(id);
            batch.is_retransmission = true;
            match batch.is_awaited {
                true => self.retransmissions.push_front(batch),
                false => self.retransmissions.push_back(batch),
            }
        }
    }

    /// Starts the next round of precopy.
    pub fn next_round(&mut self) {
        assert!(self.round < Round::LAST);
        self.round = self.round.next();
    }

    /// Ends precopy: every page that is not acknowledged becomes pending. Returns the ranges for
    /// the last dirty scan. Pass each to [`Self::finalize_range`] once, in any order.
    pub fn pause(&mut self) -> Vec<Span> {
        assert!(self.round.is_precopy());
        self.round = Round::FINAL;
        self.retransmit(|_| true);
        let unacknowledged = self.retransmissions.drain(..).chain(self.queued.drain(..));
        for run in unacknowledged.flat_map(|batch| batch.runs) {
            self.pending.insert(run.span);
        }
        let ranges: Vec<_> = self.pending.bounds().split(MAX_PAGES).collect();
        self.unscanned_ranges = ranges.len();
        ranges
    }

    /// Records the last scan's result for `range`, and queues its *clean list*: a batch that tells
    /// the destination which staged pages are current. It is the inverse of QEMU's postcopy discard
    /// list.
    pub fn finalize_range(&mut self, range: Span, written: &[Span]) {
        self.unscanned_ranges -= 1;
        written.iter().for_each(|&span| self.mark_dirty(span));
        let mut clean_list = Batch::empty(Round::FINAL);
        for span in self.pending.gaps(range) {
            assert!(
                clean_list.add(Run { span, fill: Fill::Keep }, 0).is_empty(),
                "a clean list fits a frame"
            );
        }
        self.queued.extend((!clean_list.runs.is_empty()).then_some(clean_list));
        match self.unscanned_ranges {
            0 => self.scanned.clear(),
            _ => self.scanned.push_back(range),
        }
    }

    /// Records pages that were sent in answer to a page fault. They go to the back of the queue: if
    /// the answer arrives, the migration completes before they are sent again.
    pub fn fetched(&mut self, span: Span) {
        // Before its range's last scan, a page that is not pending would be listed as clean.
        if self.is_last_scan_done() {
            self.fetched.extend(self.pending.runs(span));
            self.pending.remove(span);
            self.requeue_fetched_if_drained();
        }
    }

    /// Records pages whose answer may well be stuck, as may an earlier one. They go again at once, as a
    /// retransmission: a new batch would wait behind those, and then be used to try a new connection.
    pub fn fetched_in_doubt(&mut self, span: Span) {
        if !self.is_last_scan_done() {
            return;
        }
        // A batch that has been sent takes no more, since the acknowledgement of that copy would settle them.
        if !self.retransmission().is_some_and(|it| it.is_awaited && it.earlier.is_empty()) {
            let batch = Batch::empty(self.round);
            self.retransmissions.push_front(Batch {
                is_retransmission: true,
                is_awaited: true,
                ..batch
            });
        }
        for span in span.pages().map(Span::page) {
            let fill = if self.holes.count(span) > 0 { Fill::Zero } else { Fill::Data };
            self.pending.remove(span);
            self.pending.insert(self.retransmissions[0].add(Run { span, fill }, self.batch_limit));
        }
    }

    fn requeue_fetched_if_drained(&mut self) {
        if self.is_drained() && !Sabotage::FetchesTrusted.is_on() {
            self.fetched.drain(..).for_each(|span| self.pending.insert(span));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: Span = Span::new(0, 200);
    const STREAM: StreamId = StreamId(0);

    fn send_all(backlog: &mut Backlog) -> Vec<BatchId> {
        backlog.limit_batches(64);
        backlog.cut(ALL);
        std::iter::from_fn(|| backlog.take().map(|batch| backlog.on_sent(STREAM, batch))).collect()
    }

    fn finalize_range(backlog: &mut Backlog, range: Span, written: &[Span]) -> Batch {
        backlog.finalize_range(range, written);
        backlog.take().unwrap()
    }

    fn kept(clean_list: &Batch) -> Vec<Span> {
        clean_list.runs.iter().map(|run| run.span).collect()
    }

    #[test]
    fn a_page_whose_answer_is_in_doubt_goes_before_other_retransmissions_until_it_is_acknowledged()
    {
        let mut backlog = Backlog::missing(&PageSet::empty(200), PageSet::empty(200));
        let send_next = |backlog: &mut Backlog| {
            let batch = backlog.take().unwrap();
            assert!(batch.is_retransmission);
            (kept(&batch), backlog.on_sent(STREAM, batch))
        };
        send_all(&mut backlog);
        backlog.retransmit(|_| true);
        backlog.fetched_in_doubt(Span::page(150));
        let (pages, first_copy) = send_next(&mut backlog);
        assert_eq!(pages, [Span::page(150)]);
        backlog.retransmit(|_| true);
        assert_eq!(kept(backlog.peek().unwrap()), [Span::page(150)]);

        backlog.fetched_in_doubt(Span::page(170));
        backlog.on_ack(first_copy);
        assert_eq!(send_next(&mut backlog).0, [Span::page(170)]);
        assert_eq!(send_next(&mut backlog).0, [Span::new(0, 64)]);
    }

    #[test]
    fn a_large_batch_has_no_page_of_another_round_nor_one_that_waits_longer_for_the_disks() {
        let mut backlog = Backlog::new(PageSet::empty(1000));
        backlog.cut(Span::new(0, 384));
        backlog.hold_until(DiskTicket(1));
        backlog.cut(Span::new(384, 512));
        backlog.next_round();
        backlog.cut(Span::new(512, 700));
        let sizes = std::iter::from_fn(|| backlog.take_large()).map(|it| it.data_pages());
        assert_eq!(Vec::from_iter(sizes), [256, 128, 128, 188]);
    }

    #[test]
    fn every_refused_page_of_a_large_batch_goes_again() {
        let mut backlog = Backlog::new(PageSet::empty(1000));
        backlog.cut(Span::new(0, 1000));
        let batch = backlog.take_large().unwrap();
        let id = backlog.on_sent(STREAM, batch);
        backlog.on_partial_ack(id, &Vec::from_iter(0..256));
        let again = backlog.take_large().unwrap();
        assert_eq!((again.is_retransmission, again.data_pages()), (true, 256));
    }

    #[test]
    fn holes_take_no_room_in_a_batch_until_they_are_written() {
        let mut backlog = Backlog::new(PageSet::of(200, [Span::new(63, 200)]));
        backlog.limit_batches(64);
        backlog.mark_dirty(Span::page(100));
        backlog.cut(ALL);
        let batch = backlog.take().unwrap();
        assert_eq!((batch.pages, batch.data_pages, backlog.take()), (200, 64, None));
        assert!(batch.runs.contains(&Run { span: Span::page(100), fill: Fill::Data }));
    }

    #[test]
    fn only_pages_that_were_acknowledged_and_not_written_are_kept() {
        let mut backlog = Backlog::new(PageSet::empty(200));
        let sent = send_all(&mut backlog);
        for id in [sent[0], sent[2], sent[3]] {
            backlog.on_ack(id);
        }
        assert_eq!(backlog.pause(), [ALL]);
        assert_eq!(backlog.on_ack(sent[1]), None, "too late: it may have been dropped");
        backlog.fetched(Span::page(70));
        let clean_list = finalize_range(&mut backlog, ALL, &[Span::page(199)]);
        assert_eq!(kept(&clean_list), [Span::new(0, 64), Span::new(128, 199)]);
        assert_eq!(backlog.pending().len(), 65);
    }

    #[test]
    fn pages_go_during_the_last_scan_but_only_from_ranges_that_it_has_covered() {
        let mut backlog = Backlog::new(PageSet::empty(2 * MAX_PAGES));
        let [first, second] = backlog.pause()[..] else { panic!("it has two ranges") };
        backlog.cut_scanned();
        assert_eq!(backlog.peek(), None);
        backlog.finalize_range(first, &[]);
        let mut next = || (backlog.cut_scanned(), backlog.take()).1;
        let sent = std::iter::from_fn(&mut next).flat_map(|batch| kept(&batch));
        assert!(sent.flat_map(Span::pages).eq(first.pages()));
        backlog.finalize_range(second, &[]);
        assert_eq!((backlog.peek(), backlog.pending().len()), (None, MAX_PAGES), "none is clean");
    }

    #[test]
    fn a_batch_waits_for_the_disks_of_its_latest_page_and_no_later() {
        let mut backlog = Backlog::new(PageSet::empty(200));
        backlog.limit_batches(64);
        for (ticket, span) in [(1, Span::new(0, 70)), (3, Span::new(70, 128)), (2, Span::page(128))]
        {
            backlog.hold_until(DiskTicket(ticket));
            backlog.cut(span);
        }
        let tickets: Vec<_> = std::iter::from_fn(|| backlog.take()).map(|it| it.ticket.0).collect();
        assert_eq!(tickets, [1, 3, 3]);
    }

    #[test]
    fn a_verdict_on_every_other_page_fits_one_frame() {
        let all = Span::new(0, MAX_PAGES);
        let mut backlog = Backlog::new(PageSet::of(all.end, [all]));
        backlog.cut(all);
        let holes = backlog.take().unwrap();
        let id = backlog.on_sent(STREAM, holes);
        backlog.on_ack(id);
        backlog.pause();
        let written: Vec<_> = all.split(1).step_by(2).collect();
        assert_eq!(finalize_range(&mut backlog, all, &written).runs.len(), MAX_RUNS);
    }

    #[test]
    fn a_lost_batch_goes_again_as_it_was_and_nothing_is_settled_until_then() {
        let mut backlog = Backlog::new(PageSet::empty(200));
        send_all(&mut backlog).into_iter().for_each(|id| drop(backlog.on_ack(id)));
        backlog.pause();
        let clean_list = finalize_range(&mut backlog, ALL, &[]);
        let lost = backlog.on_sent(STREAM, clean_list.clone());
        backlog.retransmit(|stream| stream == STREAM);
        let again = Batch { is_retransmission: true, earlier: vec![lost], ..clean_list };
        assert_eq!(backlog.peek(), Some(&again));
        assert!(!backlog.is_settled());

        let resent = send_all(&mut backlog);
        assert!(!backlog.is_settled());
        resent.into_iter().for_each(|id| drop(backlog.on_ack(id)));
        assert!(backlog.is_settled());
    }

    #[test]
    fn a_late_acknowledgement_settles_a_batch_once_unless_it_refuses_pages() {
        let mut backlog = Backlog::missing(&PageSet::empty(200), PageSet::empty(200));
        let first = send_all(&mut backlog);
        backlog.retransmit(|_| true);
        assert!(backlog.on_ack(first[0]).is_some(), "its next copy is queued");
        let second = send_all(&mut backlog);
        assert!(backlog.on_ack(first[1]).is_some(), "its next copy is in flight");
        assert_eq!((second.len(), backlog.on_ack(second[0])), (3, None));
        backlog.retransmit(|_| true);
        assert!(backlog.on_ack(first[2]).is_some(), "it has timed out twice");
        assert_eq!(backlog.on_partial_ack(first[3], &[199]), None);
        assert!(!backlog.is_settled());
        assert!(backlog.on_ack(second[2]).is_some() && backlog.is_settled());
    }

    #[test]
    fn a_refused_page_goes_again_whole_in_its_round_and_is_not_kept_until_that_is_placed() {
        let mut backlog = Backlog::new(PageSet::empty(200));
        let sent = send_all(&mut backlog);
        backlog.next_round();
        backlog.on_partial_ack(sent[0], &[7, 199]);
        sent[1..].iter().for_each(|&id| drop(backlog.on_ack(id)));
        let again = backlog.peek().unwrap();
        assert_eq!((again.round, again.is_retransmission), (Round::FIRST, true));
        assert_eq!(again.runs, [Run { span: Span::page(7), fill: Fill::Data }]);
        backlog.pause();
        assert_eq!(
            kept(&finalize_range(&mut backlog, ALL, &[])),
            [Span::new(0, 7), Span::new(8, 200)]
        );
    }

    #[test]
    fn a_fetched_page_goes_last_and_is_owed_until_it_is_acknowledged() {
        let mut backlog = Backlog::missing(&PageSet::empty(200), PageSet::empty(200));
        backlog.fetched(Span::page(70));
        let on_ack = send_all(&mut backlog).into_iter().flat_map(|id| backlog.on_ack(id));
        assert_eq!(on_ack.map(|batch| batch.pages).sum::<u32>(), 199);
        assert_eq!(backlog.pending().runs(ALL).collect::<Vec<_>>(), [Span::page(70)]);
        backlog.fetched(Span::page(70));
        assert!(!backlog.is_settled());
    }
}
