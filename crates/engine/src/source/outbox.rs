//! The guest's pages on their way out: the backlog, and where its next batch comes from.
//!
//! In precopy the [scanner](super::scanner) queues batches. After the pause they are cut here.

use std::cmp::Reverse;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use decant_protocol::backlog::{Backlog, Batch};
use decant_protocol::{BatchId, PAGE_BYTES, Page, PageSet, Round, Span, StreamId};
use decant_sabotage::Sabotage;
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::dirty_log::DirtyLog;
use super::policy::Traffic;
use super::reader::Reader;
use crate::Error;
use crate::silence::TICK;

/// A long stretch is queued in pieces, so that the streams get the lock in between.
const CUTS_A_LOCK: usize = 16;

pub struct Outbox {
    pub reader: Reader,
    /// `None` if an earlier agent paused the guest.
    dirty_log: Option<DirtyLog>,
    /// The holes of the paused guest, which take seconds to find in a huge one.
    final_holes: OnceLock<PageSet>,
    /// Fetches read this, so as not to wait for the lock.
    is_paused: AtomicBool,
    state: Mutex<State>,
    /// For the dispatcher: there may be work.
    work: Condvar,
    /// For the scanner: the queue may need refilling.
    refill: Condvar,
    /// For everyone else.
    progress: Condvar,
}

struct State {
    backlog: Backlog,
    stage: Stage,
    /// Pages that were read and sent, and those of them that were acknowledged.
    sent: u64,
    delivered: u64,
    /// What was encoded in the first round, and what after it.
    first: Traffic,
    resent: Traffic,
    /// The value of `sent` that precopy waits for.
    due: u64,
    /// The scanner waits for the queue to fall to this many batches.
    low_water: usize,
    /// The chunks of a round that starts as soon as the scanner has finished this one.
    next_round: Option<Vec<Span>>,
    /// Scans that have begun, and have yet to queue their chunks.
    scans: u32,
    /// Why precopy cannot go on.
    failure: Option<Error>,
}

/// Where the next batch comes from.
enum Stage {
    /// These chunks, last first.
    Precopy(Vec<Span>),
    /// Nowhere, but for retransmissions: the guest is about to be paused.
    Held,
    /// Once there is a cursor: the last scan of these stretches, then what is owed from there on.
    Paused {
        unscanned: Vec<Span>,
        cursor: Option<Page>,
    },
    Closed,
}

/// What the streams can do next.
pub enum Work {
    /// Give [verdicts](Outbox::verdict).
    Scan,
    /// Send a batch, which may be one that was lost.
    Send { is_retransmission: bool },
}

pub struct Progress {
    pub sent: u64,
    pub round: Round,
    /// All that was planned has been sent.
    pub is_drained: bool,
}

/// How things stood a moment ago. It is only advice: nothing is called clean on its word.
pub struct Survey {
    /// Pages written since they were last protected.
    pub written: PageSet,
    /// Those, and the pages that are owed.
    pub stale: PageSet,
    /// How many pages would have to be read and sent after a pause.
    pub missing: u64,
    /// Those of them that were never sent.
    pub unsent: u64,
    /// Those of them that are queued.
    pub queued: u64,
    pub sent: u64,
    pub delivered: u64,
    pub first: Traffic,
    pub resent: Traffic,
}

impl Outbox {
    pub fn new(reader: Reader, dirty_log: DirtyLog) -> Self {
        Self::with_log(reader, Some(dirty_log))
    }

    /// The outbox of a guest that has been paused and committed already.
    pub fn paused(reader: Reader) -> Self {
        let this = Self::with_log(reader, None);
        this.pause();
        this.push_missing();
        this
    }

    fn with_log(reader: Reader, dirty_log: Option<DirtyLog>) -> Self {
        Self {
            state: State::new(reader.all().end).into(),
            reader,
            dirty_log,
            final_holes: OnceLock::new(),
            is_paused: false.into(),
            work: Condvar::new(),
            refill: Condvar::new(),
            progress: Condvar::new(),
        }
    }

    pub fn dirty_log(&self) -> &DirtyLog {
        self.dirty_log.as_ref().expect("a recovered outbox starts from the final pages, unscanned")
    }

    pub fn all(&self) -> Span {
        self.reader.all()
    }

    pub fn round(&self) -> Round {
        self.state.lock().backlog.round()
    }

    pub fn sent_pages(&self) -> u64 {
        self.state.lock().sent
    }

    pub fn owed_bytes(&self) -> u64 {
        u64::from(self.state.lock().backlog.owed().len()) * PAGE_BYTES as u64
    }

    pub fn is_settled(&self) -> bool {
        self.state.lock().backlog.is_settled()
    }

    pub fn has_unacknowledged(&self) -> bool {
        self.state.lock().backlog.has_unacknowledged()
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.state.lock().stage, Stage::Closed)
    }

    /// Changes the state, and wakes whoever waits on it.
    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.work.notify_all();
        self.refill.notify_all();
        self.progress.notify_all();
    }
}

/// For precopy.
impl Outbox {
    /// Starts tracking writes, and gives the stretches that hold data.
    pub fn arm(&self) -> Result<Vec<Span>, Error> {
        self.dirty_log().arm()?;
        // After arming, so that a hole that is filled from now on shows as dirty.
        let hollow = self.reader.holes()?;
        let data = hollow.gaps(self.all()).collect();
        self.state.lock().backlog = Backlog::new(hollow);
        Ok(data)
    }

    /// Starts `round`, which sends what is owed or written in `chunks`, in that order.
    pub fn plan(&self, round: Round, mut chunks: Vec<Span>) {
        chunks.reverse();
        self.change(|state| {
            if let Stage::Precopy(plan) = &mut state.stage {
                *plan = chunks;
                if round > state.backlog.round() {
                    state.backlog.next_round();
                }
            }
        });
    }

    /// Has a round of `chunks` follow the current one without a gap.
    pub fn plan_next(&self, mut chunks: Vec<Span>) {
        chunks.reverse();
        self.change(|state| state.next_round = Some(chunks));
    }

    /// Takes chunks off the plan of the first round, if another is planned. They stay owed.
    pub fn postpone(&self, is_postponed: impl Fn(Span) -> bool) {
        self.change(|state| {
            if state.backlog.round() == Round::FIRST
                && state.next_round.is_some()
                && let Some(plan) = state.plan()
            {
                plan.retain(|&chunk| !is_postponed(chunk));
            }
        });
    }

    /// Puts the rest of the round in order of `heat`, and gives the chunk that is now next.
    pub fn reorder(&self, heat: impl Fn(Span) -> u32) -> Option<Span> {
        let mut state = self.state.lock();
        let round = state.backlog.round();
        let mut chunks: Vec<_> = state.plan()?.iter().copied().enumerate().collect();
        drop(state);
        chunks.sort_by_cached_key(|&(_, chunk)| Reverse((heat(chunk), chunk.start)));
        let mut state = self.state.lock();
        if state.backlog.round() != round {
            return None;
        }
        let plan = state.plan()?;
        // The scanner may have taken chunks off the end meanwhile.
        chunks.retain(|&(place, _)| place < plan.len());
        *plan = chunks.into_iter().map(|(_, chunk)| chunk).collect();
        plan.last().copied()
    }

    pub fn survey(&self) -> Result<Survey, Error> {
        let state = self.state.lock();
        let (mut stale, hollow) = (state.backlog.owed().clone(), state.backlog.hollow().clone());
        let (sent, delivered, queued) =
            (state.sent, state.delivered, u64::from(state.backlog.queued_pages()));
        let (first, resent, round) = (state.first, state.resent, state.backlog.round());
        drop(state);

        let holes: u32 = hollow.runs(self.all()).map(|hole| stale.count(hole)).sum();
        // A page that was written is owed only for a moment, from its scan until it is queued.
        let unsent =
            u64::from(stale.len() - holes) + if round == Round::FIRST { queued } else { 0 };
        let spans = self.dirty_log().dirty()?;
        spans.iter().for_each(|&span| stale.insert(span));
        let missing = u64::from(stale.len() - holes) + queued;
        let written = PageSet::of(self.all().end, spans);
        Ok(Survey { written, stale, missing, unsent, queued, sent, delivered, first, resent })
    }

    /// Waits up to `patience` for `due` pages to have been sent in all, or for `round` to end.
    pub fn await_progress(
        &self,
        due: u64,
        round: Round,
        patience: Duration,
    ) -> Result<Progress, Error> {
        let mut state = self.state.lock();
        state.due = due;
        let waiting = |state: &mut State| {
            state.sent < due && state.has_plan() && state.backlog.round() == round
        };
        self.progress.wait_while_for(&mut state, waiting, patience);
        state.check_open()?;
        Ok(Progress {
            sent: state.sent,
            round: state.backlog.round(),
            is_drained: !state.has_plan(),
        })
    }

    /// Waits for what is in flight to be acknowledged, but not for stragglers. Says if none is left.
    pub fn await_placed(&self) -> bool {
        let mut state = self.state.lock();
        let (at_first, mut quiet) = (state.delivered, Duration::ZERO);
        while state.backlog.has_unacknowledged() && !matches!(state.stage, Stage::Closed) {
            let before = state.delivered;
            self.progress.wait_for(&mut state, TICK);
            quiet = if state.delivered == before { quiet + TICK } else { Duration::ZERO };
            // Before the first acknowledgement, quiet may only mean a long path.
            if quiet >= if state.delivered == at_first { 10 * TICK } else { TICK } {
                return false;
            }
        }
        true
    }

    /// Sends no more of precopy, and makes the scanner stop. Fails if a scan has failed.
    pub fn hold(&self) -> Result<(), Error> {
        let held = self.state.lock().hold();
        self.refill.notify_all();
        held
    }
}

/// For the scanner.
impl Outbox {
    /// Waits until the round has chunks left and the queue is low, and begins a scan, which must end
    /// in [`queue`](Self::queue). Gives the pages in a batch, or `None` if precopy is over.
    pub fn await_refill(&self, low_water: usize) -> Option<u32> {
        let mut state = self.state.lock();
        state.low_water = low_water;
        loop {
            let is_finished = state.plan()?.is_empty();
            if state.is_low() && !is_finished {
                state.scans += 1;
                return Some(state.backlog.batch_limit());
            }
            // A scan must end in the round in which it began, or that round might cut a page twice.
            let may_roll_over = state.is_low() && state.scans == 0;
            match state.next_round.take_if(|_| may_roll_over) {
                Some(plan) => {
                    state.stage = Stage::Precopy(plan);
                    state.backlog.next_round();
                    self.progress.notify_all();
                    self.refill.notify_all();
                }
                None => self.refill.wait(&mut state),
            }
        }
    }

    /// Takes up to `count` of the round's next chunks.
    pub fn next_chunks(&self, count: usize) -> Vec<Span> {
        let mut state = self.state.lock();
        std::iter::from_fn(|| state.plan()?.pop()).take(count).collect()
    }

    /// Records what a scan of `chunks` found, and says how many of their pages are now to be read.
    pub fn mark_dirty(&self, chunks: &[Span], dirty: &[Span]) -> u32 {
        let backlog = &mut self.state.lock().backlog;
        dirty.iter().for_each(|&span| backlog.written(span));
        let data =
            |&chunk| backlog.owed().count(chunk).saturating_sub(backlog.hollow().count(chunk));
        chunks.iter().map(data).sum()
    }

    /// Queues the pages of `chunks` that are owed, and ends a scan.
    pub fn queue(&self, chunks: &[Span]) {
        for group in chunks.chunks(CUTS_A_LOCK) {
            let backlog = &mut self.state.lock().backlog;
            group.iter().for_each(|&chunk| _ = backlog.cut(chunk));
        }
        self.change(|state| state.scans -= 1);
    }

    /// A scan failed, so the account of dirty pages is incomplete.
    pub fn fail(&self, error: Error) {
        self.change(|state| (state.failure, state.stage) = (Some(error), Stage::Closed));
    }
}

/// For the handover.
impl Outbox {
    /// The guest is paused, so its pages can be fetched.
    pub fn pause(&self) {
        self.change(|state| {
            if matches!(state.stage, Stage::Precopy(_) | Stage::Held) {
                state.stage = Stage::Paused { unscanned: state.backlog.pause(), cursor: None };
                self.is_paused.store(true, Ordering::Release);
            }
        });
    }

    /// Starts the streams on the last scan, and then on the pages that it leaves missing.
    pub fn push_missing(&self) {
        self.change(|state| {
            if let Stage::Paused { cursor, .. } = &mut state.stage {
                cursor.get_or_insert(0);
            }
        });
    }

    /// Starts afresh from what the destination has made final. No stream may be running.
    pub fn resume_from(&self, finals: &PageSet) {
        let holes = self.final_holes.get_or_init(|| {
            self.reader.holes().unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot find the guest's holes, so every page will be read");
                PageSet::empty(self.all().end)
            })
        });
        let backlog = Backlog::missing(finals, holes.clone());
        self.change(|state| {
            if let Stage::Paused { unscanned, .. } = &mut state.stage {
                unscanned.clear();
                state.backlog = backlog;
            }
        });
    }

    /// The batch that answers faults on these pages. Only a paused guest's pages are final, so
    /// there is none before the pause. If the guest is ever resumed here, no commit will follow.
    pub fn fetch(&self, pages: &[Page]) -> Option<Batch> {
        if !self.is_paused.load(Ordering::Acquire) {
            return None;
        }
        // Bulk traffic leaves them for last and goes on from there, but that is not worth a fault's wait.
        if let Some(mut state) = self.state.try_lock() {
            let Stage::Paused { cursor, .. } = &mut state.stage else { return None };
            *cursor = cursor.and(pages.first().copied());
            pages.iter().for_each(|&page| state.backlog.fetched(Span::page(page)));
        }
        let mut batch = Batch::empty(Round::FINAL);
        batch.runs.extend(pages.iter().map(|&page| self.reader.run_of(page)));
        Some(batch)
    }

    /// Ends everything.
    pub fn close(&self) {
        self.change(|state| state.stage = Stage::Closed);
    }
}

/// For the streams.
impl Outbox {
    /// What there is to do, in batches of up to `pages`, after waiting up to `patience` for it.
    pub fn work(&self, pages: u32, patience: Duration) -> Option<Work> {
        let mut state = self.state.lock();
        state.backlog.limit_batches(pages);
        state.find_work().or_else(|| {
            self.progress.notify_all();
            self.work.wait_for(&mut state, patience);
            state.find_work()
        })
    }

    /// Takes the next batch, for `stream` to read and send.
    pub fn launch(&self, stream: StreamId) -> Option<(BatchId, Batch)> {
        let mut state = self.state.lock();
        let batch = state.backlog.take()?;
        state.sent += u64::from(batch.data_pages());
        if state.sent >= state.due {
            self.progress.notify_all();
        }
        if state.is_low() {
            self.refill.notify_one();
        }
        Some((state.backlog.launch(stream, batch.clone()), batch))
    }

    /// A batch that was launched came to `bytes` on the wire.
    pub fn encoded(&self, batch: &Batch, bytes: usize) {
        let state = &mut *self.state.lock();
        let total = if batch.round == Round::FIRST { &mut state.first } else { &mut state.resent };
        *total = *total + Traffic { pages: batch.data_pages().into(), bytes: bytes as u64 };
    }

    /// Scans a stretch of the paused guest, if any is left, for `stream` to send the verdict.
    pub fn verdict(&self, stream: StreamId) -> Option<(BatchId, Batch)> {
        let mut state = self.state.lock();
        let Stage::Paused { unscanned, .. } = &mut state.stage else { return None };
        let stretch = unscanned.pop()?;
        let written =
            MutexGuard::unlocked(&mut state, || self.dirty_log().tracker.written(stretch));
        let written = written.unwrap_or_else(|error| {
            tracing::warn!(%error, "the last scan failed, so no page of this stretch is clean");
            vec![stretch]
        });
        let written = if Sabotage::LastScanSkipped.is_on() { Vec::new() } else { written };
        let verdict = state.backlog.judge(stretch, &written);
        if state.backlog.is_judged() {
            self.work.notify_all();
        }
        Some((state.backlog.launch(stream, verdict.clone()), verdict))
    }

    /// Waits up to `patience` for the last scan to finish.
    pub fn await_scan(&self, patience: Duration) {
        self.work.wait_while_for(
            &mut self.state.lock(),
            |state| !state.backlog.is_judged(),
            patience,
        );
    }

    /// The destination has placed a batch, but for the deltas that it `refused`. Says whether that
    /// was the last of all.
    pub fn placed(&self, id: BatchId, refused: &[Page]) -> bool {
        let mut state = self.state.lock();
        let Some(batch) = state.backlog.placed_except(id, refused) else { return false };
        state.delivered += u64::from(batch.data_pages());
        if !(refused.is_empty() && state.backlog.has_unacknowledged()) {
            self.work.notify_all();
            self.progress.notify_all();
        }
        state.backlog.is_settled()
    }

    /// What is in flight on the streams that are `lost` goes again.
    pub fn retransmit(&self, lost: impl Fn(StreamId) -> bool) {
        self.change(|state| state.backlog.retransmit(lost));
    }
}

impl State {
    fn new(pages: u32) -> Self {
        let (backlog, stage) = (Backlog::new(PageSet::empty(pages)), Stage::Precopy(Vec::new()));
        Self {
            backlog,
            stage,
            sent: 0,
            delivered: 0,
            first: Traffic::default(),
            resent: Traffic::default(),
            due: 0,
            low_water: 0,
            next_round: None,
            scans: 0,
            failure: None,
        }
    }

    fn plan(&mut self) -> Option<&mut Vec<Span>> {
        match &mut self.stage {
            Stage::Precopy(plan) => Some(plan),
            _ => None,
        }
    }

    fn find_work(&mut self) -> Option<Work> {
        let backlog = &mut self.backlog;
        match &mut self.stage {
            Stage::Closed => return None,
            _ if backlog.retransmission().is_some() => {}
            Stage::Held | Stage::Paused { cursor: None, .. } => return None,
            Stage::Paused { unscanned, .. } if !unscanned.is_empty() => return Some(Work::Scan),
            Stage::Paused { cursor: Some(cursor), .. }
                if backlog.is_judged() && backlog.peek().is_none() =>
            {
                backlog.cut_onward(cursor)
            }
            Stage::Paused { .. } | Stage::Precopy(_) => {}
        }
        backlog.peek().map(|_| Work::Send { is_retransmission: backlog.retransmission().is_some() })
    }

    /// Whether another scan should begin. Each that is under way halves the low water mark.
    fn is_low(&self) -> bool {
        self.backlog.queued_batches() <= self.low_water >> self.scans
    }

    fn check_open(&mut self) -> Result<(), Error> {
        match self.stage {
            Stage::Closed => Err(self.failure.take().unwrap_or(Error::Cancelled)),
            _ => Ok(()),
        }
    }

    fn hold(&mut self) -> Result<(), Error> {
        // A scan may have failed since precopy last looked. A commit would then lose the guest.
        self.check_open()?;
        self.stage = Stage::Held;
        Ok(())
    }

    /// Whether a round of precopy has more to send.
    fn has_plan(&self) -> bool {
        let is_sending =
            self.scans > 0 || self.next_round.is_some() || self.backlog.peek().is_some();
        matches!(&self.stage, Stage::Precopy(plan) if is_sending || !plan.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_that_fails_as_precopy_ends_prevents_the_switchover() {
        assert!(State::new(1).hold().is_ok());
        let failure = Some(decant_vmm::Error::Exited.into());
        let mut state = State { failure, stage: Stage::Closed, ..State::new(1) };
        assert!(matches!(state.hold(), Err(Error::Vmm(_))));
    }
}
