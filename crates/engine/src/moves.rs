//! One attempt as the rest of the agent sees it: its story, and the requests made of it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use decant_api::agent::Attempt;
use decant_api::{
    Failure, FailureKind, Mark, Migration, MigrationId, Milestone, Phase, StallCause, Stats,
    VmOutcome,
};
use decant_protocol::delta::Delta;
use decant_protocol::frame::Label;
use decant_protocol::handshake::Lane;
use decant_protocol::message::Reason;
use decant_protocol::pages::Builder;
use parking_lot::Mutex;

use crate::record::{Files, Record, Step};
use crate::{Error, Guest, silence};

/// Who has this host's copy of the VM, and in what state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Custody {
    /// The engine, which is moving it away.
    Leaving,
    /// The engine. It has not run here.
    Incoming,
    /// The engine. It runs here, and is being completed or tidied.
    Arriving,
    /// The agent again. It runs.
    Running,
    /// The agent again. It is paused, because it may have run elsewhere.
    Held,
    /// Nobody: the VM lives elsewhere.
    Gone,
    /// Nobody: the VM died here.
    Dead,
}

/// A handle on one attempt, in or out.
#[derive(Clone)]
pub struct Move(Arc<Shared>);

struct Shared {
    attempt: Attempt,
    files: Files,
    on_change: Arc<dyn Fn() + Send + Sync>,
    state: Mutex<State>,
    /// Keeps two saves from sharing a draft, without making `state` wait for files.
    saving: Mutex<()>,
    released: AtomicBool,
}

struct State {
    record: Record,
    /// The last step that has been both recorded and acted on, which is what peers may be told.
    step: Step,
    custody: Custody,
    decision: Option<Decision>,
    postcopy_requested: bool,
}

/// Cancelling and committing exclude each other, and the first wins.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Decision {
    Cancel,
    Commit,
}

impl Move {
    /// Its name.
    pub fn id(&self) -> MigrationId {
        self.0.attempt.id
    }

    /// Its story so far.
    pub fn migration(&self) -> Migration {
        self.0.state.lock().record.migration.clone()
    }

    /// Who has this host's copy.
    pub fn custody(&self) -> Custody {
        self.0.state.lock().custody
    }

    /// Asks it to stop. If this succeeds, the VM will not be handed over.
    pub fn cancel(&self) -> Result<(), Error> {
        match self.0.state.lock().decision.get_or_insert(Decision::Cancel) {
            Decision::Cancel => Ok(()),
            Decision::Commit => Err(Error::TooLate("been committed, and can only go forward")),
        }
    }

    /// Asks the source to switch over now, even if postcopy was forbidden.
    pub fn start_postcopy(&self) -> Result<(), Error> {
        let mut state = self.0.state.lock();
        match state.step {
            Step::Destination(_) => return Err(Error::NotSource),
            Step::Source(step) if step.is_over() => return Err(Error::TooLate("ended")),
            Step::Source(_) => state.postcopy_requested = true,
        }
        Ok(())
    }

    /// Stops serving the pages of a [held](Custody::Held) copy. Call it before that copy is resumed:
    /// no page that is read after this returns is sent.
    pub fn release(&self) {
        self.0.released.store(true, Ordering::SeqCst);
    }

    pub(crate) fn is_released(&self) -> bool {
        // The caller has just read pages, and those loads must not move past this one.
        std::sync::atomic::fence(Ordering::Acquire);
        self.0.released.load(Ordering::SeqCst)
    }

    pub(crate) fn new(
        record: Record,
        step: Step,
        files: Files,
        on_change: Arc<dyn Fn() + Send + Sync>,
    ) -> Self {
        let custody = match step {
            Step::Source(_) => Custody::Leaving,
            Step::Destination(_) => Custody::Incoming,
        };
        let attempt = record.attempt.clone();
        let state = State { record, step, custody, decision: None, postcopy_requested: false };
        Self(Arc::new(Shared {
            attempt,
            files,
            on_change,
            state: state.into(),
            saving: ().into(),
            released: false.into(),
        }))
    }

    pub(crate) fn attempt(&self) -> &Attempt {
        &self.0.attempt
    }

    pub(crate) fn label(&self) -> Label {
        Label { migration: self.id().0, epoch: self.0.attempt.epoch }
    }

    pub(crate) fn address(&self) -> Option<SocketAddr> {
        self.0.state.lock().record.address
    }

    pub(crate) fn pages(&self) -> u32 {
        let bytes = self.0.state.lock().record.migration.stats.total_bytes;
        (bytes / decant_protocol::PAGE_BYTES as u64) as u32
    }

    pub(crate) fn regions(&self) -> Vec<decant_protocol::handshake::RegionSize> {
        self.0.state.lock().record.regions.clone()
    }

    /// What its threads log under, at whatever level.
    pub(crate) fn span(&self) -> tracing::Span {
        tracing::error_span!("migration", id = %self.id(), vm = self.0.attempt.vm.name)
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.0.state.lock().decision == Some(Decision::Cancel)
    }

    /// Rules out cancelling, unless it is too late for that.
    pub(crate) fn try_commit(&self) -> bool {
        *self.0.state.lock().decision.get_or_insert(Decision::Commit) == Decision::Commit
    }

    pub(crate) fn is_postcopy_requested(&self) -> bool {
        self.0.state.lock().postcopy_requested
    }

    /// Records a step, which must come before acting on it.
    pub(crate) fn record(&self, step: Step, guest: Option<&Guest>) {
        guest.inspect(|guest| guest.witness(self.0.attempt.epoch, step));
        // Going on without the record could run two copies. The next agent starts from the last one.
        self.0.files.write_step(step).expect("the handover's record cannot be written");
    }

    /// Makes a step known, once it has been acted on.
    pub(crate) fn publish(&self, step: Step) {
        self.0.state.lock().step = step;
    }

    /// What to tell the peer.
    pub(crate) fn standing(&self) -> (Step, Option<Reason>) {
        let state = self.0.state.lock();
        let reason = state.record.migration.failure.as_ref().map(|failure| Reason {
            cancelled: failure.kind == FailureKind::Cancelled,
            text: failure.message.clone(),
        });
        (state.step, reason)
    }

    pub(crate) fn stats<T>(&self, update: impl FnOnce(&mut Stats) -> T) -> T {
        update(&mut self.0.state.lock().record.migration.stats)
    }

    /// Counts a frame. The figures of a migration that has ended are final.
    pub(crate) fn count_sent(&self, bytes: usize) {
        let Migration { phase, stats, .. } = &mut self.0.state.lock().record.migration;
        if !phase.is_over() {
            stats.sent_bytes += bytes as u64;
        }
    }

    /// Counts the pages of a frame that were not sent whole.
    pub(crate) fn count_pages(&self, body: &Builder) {
        let saved_bytes: usize = body.deltas().iter().map(Delta::saved_bytes).sum();
        let Migration { phase, stats, .. } = &mut self.0.state.lock().record.migration;
        if !phase.is_over() {
            stats.zero_pages += u64::from(body.zero_pages());
            stats.delta_pages += body.deltas().len() as u64;
            stats.delta_saved_bytes += saved_bytes as u64;
        }
    }

    /// Lists the source's end of a new connection in the migration's status.
    pub(crate) fn add_connection(&self, lane: Lane, local: SocketAddr) {
        const MOST_LISTED: usize = 1024;
        match lane {
            Lane::Control => self.change(|it| it.record.migration.channels.control = Some(local)),
            Lane::Urgent => self.change(|it| it.record.migration.channels.urgent = Some(local)),
            Lane::Bulk(_) => {
                let streams = &mut self.0.state.lock().record.migration.stream_addresses;
                streams.extend((streams.len() < MOST_LISTED).then_some(local));
            }
        }
    }

    /// Notes a milestone, the first time that it is reached.
    pub(crate) fn mark(&self, milestone: Milestone) {
        self.change(|state| mark(&mut state.record.migration, milestone));
    }

    pub(crate) fn set_phase(&self, phase: Phase) {
        if self.0.state.lock().record.migration.phase != phase {
            self.change(|state| state.record.migration.phase = phase);
        }
    }

    pub(crate) fn set_resume_error(&self, resume_error: Option<String>) {
        if self.0.state.lock().record.migration.resume_error != resume_error {
            resume_error.iter().for_each(|cause| tracing::warn!(cause, "trying again"));
            self.change(|state| state.record.migration.resume_error = resume_error);
        }
    }

    /// Shows in the status for how long there has been no progress, and says if that is a stall.
    pub(crate) fn show_silence(&self, silence: Duration) -> bool {
        self.show_stall(silence, None)
    }

    /// The same, for a wait whose `cause` may be on this host.
    pub(crate) fn show_stall(&self, length: Duration, cause: Option<StallCause>) -> bool {
        let stalled_s = (length >= silence::STALL).then_some(length.as_secs());
        if self.0.state.lock().record.migration.stalled_s != stalled_s {
            self.change(|state| {
                let migration = &mut state.record.migration;
                if migration.phase.is_over() {
                    return;
                }
                migration.stall_cause = stalled_s.and(cause);
                if std::mem::replace(&mut migration.stalled_s, stalled_s).is_none() {
                    tracing::warn!(
                        cause = cause.map(decant_api::word),
                        "the migration has stalled"
                    );
                    migration.stats.stalls += 1;
                }
            });
        }
        stalled_s.is_some()
    }

    pub(crate) fn set_custody(&self, custody: Custody) {
        self.change(|state| state.custody = custody);
    }

    /// Ends the story, unless an earlier agent has. `None` is success.
    pub(crate) fn end(&self, failure: Option<(VmOutcome, &Error)>, custody: Custody) {
        self.0.files.seal();
        self.change(|state| {
            state.custody = custody;
            let migration = &mut state.record.migration;
            if migration.phase.is_over() {
                return;
            }
            (migration.stalled_s, migration.stall_cause) = (None, None);
            migration.phase = match failure {
                None => Phase::Completed,
                Some((VmOutcome::Stayed, error)) if error.kind() == FailureKind::Cancelled => {
                    Phase::Cancelled
                }
                Some(_) => Phase::Failed,
            };
            migration.failure = failure.map(|(vm_outcome, error)| Failure {
                kind: error.kind(),
                vm_outcome,
                message: error.to_string(),
            });
            mark(migration, Milestone::Ended);
            match failure {
                None => {
                    migration.stats.remaining_bytes = 0;
                    let Stats { downtime_us, postcopy_us, ref switchover_reason, .. } =
                        migration.stats;
                    tracing::info!(
                        downtime_us,
                        postcopy_us,
                        switchover_reason,
                        "the migration completed"
                    );
                }
                Some((vm_outcome, error)) => {
                    tracing::warn!(?vm_outcome, %error, "the migration failed")
                }
            }
        });
    }

    /// Saves the story. It is only for people, so a failure stops nothing.
    pub(crate) fn save(&self) {
        let _turn = self.0.saving.lock();
        let record = self.0.state.lock().record.clone();
        if let Err(error) = self.0.files.write_status(&record) {
            tracing::warn!(%error, "could not save the migration's story");
        }
    }

    /// The source knows the outcome.
    pub(crate) fn acknowledge(&self) {
        if !std::mem::replace(&mut self.0.state.lock().record.acknowledged, true) {
            self.save();
        }
    }

    /// Whether a source may yet ask for the outcome.
    pub(crate) fn is_awaited(&self) -> bool {
        let state = self.0.state.lock();
        matches!(state.step, Step::Destination(_)) && !state.record.acknowledged
    }

    /// Whether the engine has nothing more to do.
    pub(crate) fn is_finished(&self) -> bool {
        !matches!(self.custody(), Custody::Leaving | Custody::Incoming | Custody::Arriving)
    }

    pub(crate) fn started_us(&self) -> Option<u64> {
        self.0.state.lock().record.migration.timeline.first().map(|mark| mark.at_us)
    }

    pub(crate) fn forget(&self) {
        self.0.files.remove();
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.0.state.lock());
        (self.0.on_change)();
    }
}

fn mark(migration: &mut Migration, milestone: Milestone) {
    if migration.timeline.iter().all(|mark| mark.milestone != milestone) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        migration.timeline.push(Mark { milestone, at_us: now.as_micros() as u64 });
    }
}
