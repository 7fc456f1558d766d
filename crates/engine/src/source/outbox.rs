//! The guest's pages on their way out: the backlog, and where its next batch comes from.
//!
//! Re-protecting pages and cutting them into batches happen together under one lock, which is what
//! [`Backlog`] needs to stay right. A chunk is re-protected just before it is sent, not when its
//! round begins, so that only later writes make it stale.

use std::cmp::Reverse;
use std::time::Duration;

use decant_protocol::backlog::{Backlog, Batch};
use decant_protocol::pages::MAX_DATA_PAGES;
use decant_protocol::{BatchId, PAGE_BYTES, Page, PageSet, Round, Span, StreamId};
use decant_sabotage::Sabotage;
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::reader::Reader;
use crate::Error;
use crate::silence::TICK;

/// Batches to cut at a time in precopy. Each time may mean a wait for the guest's devices.
const REFILL_BATCHES: u32 = 32;

pub struct Outbox {
    pub reader: Reader,
    state: Mutex<State>,
    /// For the dispatcher: there may be work.
    work: Condvar,
    /// For everyone else.
    progress: Condvar,
}

struct State {
    backlog: Backlog,
    stage: Stage,
    /// Pages that were read and sent, and those of them that were acknowledged.
    sent: u64,
    delivered: u64,
    /// The value of `sent` that precopy waits for.
    due: u64,
    /// Why precopy cannot go on.
    failure: Option<Error>,
}

/// Where the next batch comes from.
enum Stage {
    /// These chunks, last first.
    Precopy(Vec<Span>),
    /// Nowhere: the guest is about to be paused.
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
    /// Send a batch of about this many bytes.
    Send(usize),
}

pub struct Progress {
    pub sent: u64,
    pub round_over: bool,
}

/// How things stood a moment ago. It is only advice: nothing is called clean on its word.
pub struct Survey {
    /// Pages written since they were last protected.
    pub written: PageSet,
    /// Those, and the pages that are owed.
    pub stale: PageSet,
    /// How many pages would have to be read and sent after a pause.
    pub missing: u64,
    pub sent: u64,
    pub delivered: u64,
}

impl Outbox {
    pub fn new(reader: Reader) -> Self {
        let state = State::new(reader.all().end);
        Self { reader, state: state.into(), work: Condvar::new(), progress: Condvar::new() }
    }

    /// The outbox of a guest that an earlier agent paused and committed.
    pub fn paused(reader: Reader) -> Self {
        let this = Self::new(reader);
        this.pause();
        this.push_missing();
        this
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

    pub fn is_closed(&self) -> bool {
        matches!(self.state.lock().stage, Stage::Closed)
    }

    /// Changes the state, and wakes whoever waits on it.
    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.work.notify_all();
        self.progress.notify_all();
    }
}

/// For precopy.
impl Outbox {
    /// Starts tracking writes, and gives the stretches that hold data.
    pub fn arm(&self) -> Result<Vec<Span>, Error> {
        let hollow = self.reader.arm()?;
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

    /// Puts the rest of the round in order of `heat`, and gives the chunk that is now next.
    pub fn reorder(&self, heat: impl Fn(Span) -> u32) -> Option<Span> {
        let Stage::Precopy(plan) = &mut self.state.lock().stage else { return None };
        plan.sort_by_cached_key(|&chunk| Reverse((heat(chunk), chunk.start)));
        plan.last().copied()
    }

    pub fn survey(&self) -> Result<Survey, Error> {
        let state = self.state.lock();
        let (mut stale, sent, delivered) =
            (state.backlog.owed().clone(), state.sent, state.delivered);
        let holes: u32 =
            state.backlog.hollow().runs(self.all()).map(|hole| stale.count(hole)).sum();
        let queued = state.backlog.queued_pages();
        drop(state);

        let spans = self.reader.written()?;
        spans.iter().for_each(|&span| stale.insert(span));
        let missing = u64::from(stale.len() - holes) + u64::from(queued);
        Ok(Survey { written: PageSet::of(self.all().end, spans), stale, missing, sent, delivered })
    }

    /// Waits up to `patience` for `due` pages to have been sent in all, or for the round to end.
    pub fn await_progress(&self, due: u64, patience: Duration) -> Result<Progress, Error> {
        let mut state = self.state.lock();
        state.due = due;
        let waiting = |state: &mut State| state.sent < due && state.has_plan();
        self.progress.wait_while_for(&mut state, waiting, patience);
        state.check_open()?;
        Ok(Progress { sent: state.sent, round_over: !state.has_plan() })
    }

    /// Waits for what is in flight to be acknowledged, but not for stragglers. Says if none is left.
    pub fn await_placed(&self) -> bool {
        let mut state = self.state.lock();
        let (at_first, mut quiet) = (state.delivered, Duration::ZERO);
        while state.backlog.has_in_flight() && !matches!(state.stage, Stage::Closed) {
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

    /// Sends no more of precopy. If this succeeds, nothing but [`close`](Self::close) can close it.
    pub fn hold(&self) -> Result<(), Error> {
        self.state.lock().hold()
    }
}

/// For the handover.
impl Outbox {
    /// The guest is paused, so its pages can be fetched.
    pub fn pause(&self) {
        self.change(|state| {
            if matches!(state.stage, Stage::Precopy(_) | Stage::Held) {
                state.stage = Stage::Paused { unscanned: state.backlog.pause(), cursor: None };
            }
        });
    }

    /// Waits up to `patience` for the guest to be paused, and says if it is.
    pub fn await_pause(&self, patience: Duration) -> bool {
        let mut state = self.state.lock();
        let running = |state: &mut State| matches!(state.stage, Stage::Precopy(_) | Stage::Held);
        self.progress.wait_while_for(&mut state, running, patience);
        matches!(state.stage, Stage::Paused { .. })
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
    pub fn resume_from(&self, finals: &PageSet) -> Result<(), Error> {
        let backlog = Backlog::missing(finals, self.reader.holes()?);
        self.change(|state| {
            if let Stage::Paused { unscanned, .. } = &mut state.stage {
                unscanned.clear();
                state.backlog = backlog;
            }
        });
        Ok(())
    }

    /// The batch that answers faults on these pages of the paused guest, unless all is over.
    pub fn fetch(&self, pages: &[Page]) -> Option<Batch> {
        // Bulk traffic leaves them out and goes on from there, but that is not worth a fault's wait.
        if let Some(mut state) = self.state.try_lock() {
            let Stage::Paused { cursor, .. } = &mut state.stage else { return None };
            *cursor = cursor.and(pages.first().copied());
            pages.iter().for_each(|&page| state.backlog.fetched(Span::page(page)));
        }
        let mut batch = Batch::empty(Round::FINAL);
        batch.runs.extend(pages.iter().map(|&page| self.reader.run_of(page)));
        Some(batch)
    }

    /// Ends everything. No page is protected after this returns.
    pub fn close(&self) {
        self.change(|state| state.stage = Stage::Closed);
    }
}

/// For the streams.
impl Outbox {
    /// What there is to do, in frames of up to `frame_bytes`, after waiting up to `patience` for it.
    pub fn work(&self, frame_bytes: usize, patience: Duration) -> Option<Work> {
        let mut state = self.state.lock();
        state
            .backlog
            .limit_batches((frame_bytes / PAGE_BYTES).clamp(8, MAX_DATA_PAGES as usize) as u32);
        self.find_work(&mut state).or_else(|| {
            self.progress.notify_all();
            self.work.wait_for(&mut state, patience);
            self.find_work(&mut state)
        })
    }

    fn find_work(&self, state: &mut State) -> Option<Work> {
        let backlog = &mut state.backlog;
        match &mut state.stage {
            Stage::Held | Stage::Paused { cursor: None, .. } | Stage::Closed => return None,
            Stage::Paused { unscanned, .. } if !unscanned.is_empty() => return Some(Work::Scan),
            _ if backlog.peek().is_some() => {}
            Stage::Paused { cursor: Some(cursor), .. } if backlog.is_judged() => {
                backlog.cut_onward(cursor)
            }
            Stage::Paused { .. } => {}
            Stage::Precopy(plan) => {
                if let Err(error) = self.cut_planned(backlog, plan) {
                    (state.failure, state.stage) = (Some(error), Stage::Closed);
                    return None;
                }
            }
        }
        backlog.peek().map(|batch| Work::Send(batch.bytes()))
    }

    fn cut_planned(&self, backlog: &mut Backlog, plan: &mut Vec<Span>) -> Result<(), Error> {
        let (mut protected, mut queued) = (false, 0);
        while queued < REFILL_BATCHES * backlog.batch_limit()
            && let Some(chunk) = plan.pop()
        {
            for span in self.reader.tracker.take_written(chunk)? {
                backlog.written(span);
                protected = true;
            }
            // A chunk of holes costs a scan, if no bytes.
            queued += backlog.cut(chunk).max(1);
        }
        // A device that was writing to a page when it was protected will not mark it again.
        if protected {
            self.reader.vmm.await_device_writes()?;
        }
        match backlog.peek() {
            None if !plan.is_empty() => self.cut_planned(backlog, plan),
            _ => Ok(()),
        }
    }

    /// Takes the next batch, for `stream` to read and send.
    pub fn launch(&self, stream: StreamId) -> Option<(BatchId, Batch)> {
        let mut state = self.state.lock();
        let batch = state.backlog.take()?;
        state.sent += u64::from(batch.data_pages());
        if state.sent >= state.due {
            self.progress.notify_all();
        }
        Some((state.backlog.launch(stream, batch.clone()), batch))
    }

    /// Scans a stretch of the paused guest, if any is left, for `stream` to send the verdict.
    pub fn verdict(&self, stream: StreamId) -> Option<(BatchId, Batch)> {
        let mut state = self.state.lock();
        let Stage::Paused { unscanned, .. } = &mut state.stage else { return None };
        let stretch = unscanned.pop()?;
        let written = MutexGuard::unlocked(&mut state, || self.reader.tracker.written(stretch));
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

    /// The destination has placed a batch. Says whether that was the last of all.
    pub fn placed(&self, id: BatchId) -> bool {
        let mut state = self.state.lock();
        let Some(batch) = state.backlog.placed(id) else { return false };
        state.delivered += u64::from(batch.data_pages());
        if !state.backlog.has_in_flight() {
            self.progress.notify_all();
        }
        state.backlog.is_settled()
    }

    /// `stream` has stopped, and what it had in flight is owed again.
    pub fn write_off(&self, stream: StreamId) {
        self.change(|state| state.backlog.write_off(|other| other == stream));
    }
}

impl State {
    fn new(pages: u32) -> Self {
        let (backlog, stage) = (Backlog::new(PageSet::empty(pages)), Stage::Precopy(Vec::new()));
        Self { backlog, stage, sent: 0, delivered: 0, due: 0, failure: None }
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
        matches!(&self.stage, Stage::Precopy(plan) if !plan.is_empty() || self.backlog.peek().is_some())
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
