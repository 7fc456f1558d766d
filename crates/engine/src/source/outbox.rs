//! The guest's pages on their way out: the backlog, the tracker and the RAM, under one lock.
//!
//! Re-protecting pages and cutting them into batches happen together under that lock, which is what
//! [`Backlog`] needs to stay right. Reading and sending happen outside it, on every stream at once.

use std::sync::Arc;
use std::time::Duration;

use decant_memory::{Ram, Tracker};
use decant_protocol::backlog::{Backlog, Batch};
use decant_protocol::frame::Kind;
use decant_protocol::handshake::ZeroPages;
use decant_protocol::pages::{Builder, Fill, MAX_DATA_PAGES, Run};
use decant_protocol::{BatchId, CHUNK_PAGES, PAGE_BYTES, Page, PageSet, Round, Span, StreamId};
use decant_vmm::Vmm;
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::streams::Stream;
use crate::{Error, Guest};

/// Pages to cut at a time: enough to keep the streams busy, few enough to be freshly scanned.
const REFILL_PAGES: u32 = 8 * CHUNK_PAGES;

/// One frame to send.
pub struct Job {
    pub kind: Kind,
    pub id: BatchId,
    pub batch: Batch,
}

pub struct Outbox {
    ram: Ram,
    tracker: Tracker,
    vmm: Arc<dyn Vmm>,
    elide_zeros: bool,
    state: Mutex<State>,
    /// For streams: there may be a job.
    work: Condvar,
    /// For everyone else: a round has been cut, the last batch placed, or the guest paused.
    progress: Condvar,
}

struct State {
    backlog: Backlog,
    stage: Stage,
    /// Pages that the destination has placed, not counting markers.
    delivered: u64,
    /// Why precopy cannot go on.
    failure: Option<Error>,
}

/// Where the next batch comes from.
enum Stage {
    /// These chunks, last first.
    Precopy(Vec<Span>),
    /// The last scan of these stretches; then, once there is a cursor, what is owed from there on.
    Paused {
        unscanned: Vec<Span>,
        cursor: Option<Page>,
    },
    Closed,
}

impl Outbox {
    pub fn new(guest: &Guest, zero_pages: ZeroPages) -> Result<Self, Error> {
        let (ram, view) = guest.memory()?;
        let backlog = Backlog::new(PageSet::empty(ram.all().end));
        let state =
            State { backlog, stage: Stage::Precopy(Vec::new()), delivered: 0, failure: None };
        Ok(Self {
            tracker: Tracker::new(Arc::new(view), guest.vmm.attachment().pid)?,
            ram,
            vmm: guest.vmm.clone(),
            elide_zeros: zero_pages == ZeroPages::Markers,
            state: state.into(),
            work: Condvar::new(),
            progress: Condvar::new(),
        })
    }

    /// The outbox of a guest that an earlier agent paused and committed.
    pub fn paused(guest: &Guest, zero_pages: ZeroPages) -> Result<Self, Error> {
        let this = Self::new(guest, zero_pages)?;
        this.pause();
        this.push_missing();
        Ok(this)
    }

    pub fn all(&self) -> Span {
        self.ram.all()
    }

    pub fn round(&self) -> Round {
        self.state.lock().backlog.round()
    }

    pub fn delivered_pages(&self) -> u64 {
        self.state.lock().delivered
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

    pub fn oldest_in_flight(&self) -> Option<(BatchId, StreamId)> {
        self.state.lock().backlog.oldest_in_flight()
    }

    /// Starts tracking writes, and gives the stretches that hold data.
    pub fn arm(&self) -> Result<Vec<Span>, Error> {
        self.tracker.arm(self.all())?;
        self.vmm.await_device_writes()?;
        // After arming, so that a hole that is filled from now on shows as written.
        let hollow = self.holes()?;
        let data = hollow.gaps(self.all()).collect();
        self.state.lock().backlog = Backlog::new(hollow);
        Ok(data)
    }

    fn holes(&self) -> Result<PageSet, Error> {
        let data = if self.elide_zeros { self.ram.data()? } else { vec![self.all()] };
        Ok(PageSet::of(self.all().end, self.all().without(data)))
    }

    /// The pages that would be missing if the guest paused now. It protects nothing, so it is only
    /// advice, and needs no lock.
    pub fn survey(&self) -> Result<PageSet, Error> {
        let mut missing = self.state.lock().backlog.owed().clone();
        self.tracker.written(self.all())?.into_iter().for_each(|span| missing.insert(span));
        Ok(missing)
    }

    /// Sends what is owed or written in `chunks`, in that order, as the first round or the next.
    pub fn start_round(&self, first: bool, mut chunks: Vec<Span>) {
        chunks.reverse();
        let mut state = self.state.lock();
        if matches!(state.stage, Stage::Precopy(_)) {
            if !first {
                state.backlog.next_round();
            }
            state.stage = Stage::Precopy(chunks);
            self.work.notify_all();
        }
    }

    /// Waits up to `patience` for the streams to take the round's last batch, and says if they have.
    pub fn await_round(&self, patience: Duration) -> Result<bool, Error> {
        self.wait_until(patience, |state| {
            state.backlog.peek().is_none()
                && matches!(&state.stage, Stage::Precopy(plan) if plan.is_empty())
        })
    }

    /// Waits up to `patience` for every batch to be acknowledged, and says if it is.
    pub fn await_placed(&self, patience: Duration) -> Result<bool, Error> {
        self.wait_until(patience, |state| state.backlog.oldest_in_flight().is_none())
    }

    /// Waits up to `patience` for the guest to be paused, and says if it is.
    pub fn await_pause(&self, patience: Duration) -> bool {
        let mut state = self.state.lock();
        self.progress.wait_while_for(
            &mut state,
            |state| matches!(state.stage, Stage::Precopy(_)),
            patience,
        );
        matches!(state.stage, Stage::Paused { .. })
    }

    fn wait_until(&self, patience: Duration, done: impl Fn(&State) -> bool) -> Result<bool, Error> {
        let mut state = self.state.lock();
        let waiting = |state: &mut State| !done(state) && !matches!(state.stage, Stage::Closed);
        self.progress.wait_while_for(&mut state, waiting, patience);
        match state.stage {
            Stage::Closed => Err(state.failure.take().unwrap_or(Error::Cancelled)),
            _ => Ok(done(&state)),
        }
    }

    /// The guest is paused: the streams start on the last scan.
    pub fn pause(&self) {
        let mut state = self.state.lock();
        if matches!(state.stage, Stage::Precopy(_)) {
            state.stage = Stage::Paused { unscanned: state.backlog.pause(), cursor: None };
            self.work.notify_all();
            self.progress.notify_all();
        }
    }

    /// Lets the streams send the pages that the last scan leaves missing.
    pub fn push_missing(&self) {
        if let Stage::Paused { cursor, .. } = &mut self.state.lock().stage {
            cursor.get_or_insert(0);
            self.work.notify_all();
        }
    }

    /// Starts afresh from what the destination has made final. No stream may be running.
    pub fn resume_from(&self, finals: &PageSet) -> Result<(), Error> {
        let backlog = Backlog::missing(finals, self.holes()?);
        let state = &mut *self.state.lock();
        if let Stage::Paused { unscanned, .. } = &mut state.stage {
            unscanned.clear();
            state.backlog = backlog;
        }
        Ok(())
    }

    /// Ends everything. No page is protected after this returns.
    pub fn close(&self) {
        self.state.lock().stage = Stage::Closed;
        self.work.notify_all();
        self.progress.notify_all();
    }

    /// Waits for `stream`'s next frame. `None` means that it is to stop.
    pub fn next(&self, stream: &Stream, fenced: &mut Round) -> Option<Job> {
        let mut state = self.state.lock();
        let (kind, batch) = loop {
            let round = state.backlog.round();
            if stream.is_retired() || matches!(state.stage, Stage::Closed) {
                return None;
            } else if round.is_precopy() && *fenced < round {
                *fenced = round;
                break (Kind::Fence, Batch::empty(Round(round.0 - 1)));
            } else if !state.backlog.is_behind(stream.id)
                && let Some(batch) = self.verdict(&mut state).or_else(|| self.batch(&mut state))
            {
                break (Kind::Pages, batch);
            }
            self.progress.notify_all();
            self.work.wait(&mut state);
        };
        Some(Job { kind, id: state.backlog.launch(stream.id, batch.clone()), batch })
    }

    /// Scans a stretch of the paused guest, if any is left.
    fn verdict(&self, state: &mut MutexGuard<State>) -> Option<Batch> {
        let Stage::Paused { unscanned, .. } = &mut state.stage else { return None };
        let stretch = unscanned.pop()?;
        let written = MutexGuard::unlocked(state, || self.tracker.written(stretch));
        let written = written.unwrap_or_else(|error| {
            tracing::warn!(%error, "the last scan failed, so no page of this stretch is clean");
            vec![stretch]
        });
        let verdict = state.backlog.judge(stretch, &written);
        if state.backlog.is_judged() {
            self.work.notify_all();
        }
        Some(verdict)
    }

    fn batch(&self, state: &mut State) -> Option<Batch> {
        let backlog = &mut state.backlog;
        match &mut state.stage {
            _ if backlog.peek().is_some() => {}
            Stage::Precopy(plan) => {
                if let Err(error) = self.cut_planned(backlog, plan) {
                    (state.failure, state.stage) = (Some(error), Stage::Closed);
                    return None;
                }
            }
            Stage::Paused { cursor: Some(cursor), .. } if backlog.is_judged() => {
                cut_onward(backlog, cursor)
            }
            _ => {}
        }
        backlog.take()
    }

    fn cut_planned(&self, backlog: &mut Backlog, plan: &mut Vec<Span>) -> Result<(), Error> {
        let mut protected = false;
        while backlog.queued_pages() < REFILL_PAGES
            && let Some(chunk) = plan.pop()
        {
            for span in self.tracker.take_written(chunk)? {
                backlog.written(span);
                protected = true;
            }
            backlog.cut(chunk);
        }
        // A device that was writing to a page when it was protected will not mark it again.
        if protected {
            self.vmm.await_device_writes()?;
        }
        Ok(())
    }

    /// The batch that answers a fault on `page` of the paused guest.
    pub fn fetch(&self, page: Page) -> Batch {
        let span = Span::page(page);
        let hollow = {
            let state = &mut *self.state.lock();
            state.backlog.fetched(span);
            if let Stage::Paused { cursor: Some(cursor), .. } = &mut state.stage {
                *cursor = page;
            }
            state.backlog.hollow().count(span) > 0
        };
        // The last scan may not have come this far, so only the kernel can say that it is still a hole.
        let hole = hollow && self.ram.is_hole(span).unwrap_or(false);
        let mut batch = Batch::empty(Round::FINAL);
        batch.runs.push(Run { span, fill: if hole { Fill::Zero } else { Fill::Data } });
        batch
    }

    /// Reads a batch into a frame's body.
    pub fn read(&self, batch: &Batch, body: &mut Builder) {
        body.clear();
        for &run in &batch.runs {
            if run.fill == Fill::Data {
                for page in run.span.split(1) {
                    body.page(page, self.elide_zeros, |into| self.ram.read(page, into));
                }
            } else {
                body.mark(run);
            }
        }
    }

    /// The destination has placed a batch. Says whether that was the last of all.
    pub fn placed(&self, id: BatchId) -> bool {
        let mut state = self.state.lock();
        let Some(batch) = state.backlog.placed(id) else { return false };
        state.delivered += u64::from(batch.data_pages());
        if batch.round < state.backlog.round() {
            self.work.notify_all();
        }
        if state.backlog.oldest_in_flight().is_none() {
            self.progress.notify_all();
        }
        state.backlog.is_settled()
    }

    /// Wakes the streams, so that one that has been retired notices.
    pub fn nudge(&self) {
        let _state = self.state.lock();
        self.work.notify_all();
    }

    /// `stream` has stopped, and what it had in flight is owed again.
    pub fn write_off(&self, stream: StreamId) {
        self.state.lock().backlog.write_off(|other| other == stream);
        self.work.notify_all();
        self.progress.notify_all();
    }
}

/// Cuts about a frame of owed pages, from `cursor` on and round the end of memory.
fn cut_onward(backlog: &mut Backlog, cursor: &mut Page) {
    let all = backlog.owed().bounds();
    while backlog.queued_pages() < MAX_DATA_PAGES / 2 {
        let owed = backlog.owed();
        let Some(first) = owed.first(Span::new(*cursor, all.end)).or_else(|| owed.first(all))
        else {
            break;
        };
        let piece = Span::around(first, MAX_DATA_PAGES).within(all);
        backlog.cut(piece);
        *cursor = piece.end;
    }
}
