//! One attempt as the rest of the agent sees it: its status, and the requests made of it.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use decant_api::agent::{Attempt, SourceLoss};
use decant_api::proxy::DiskProgress;
use decant_api::{Failure, FailureKind, Mark, Migration, MigrationId, Milestone};
use decant_api::{Parameters, Phase, Stats, Warning, WarningKind};
use decant_core::recovery::{Marker, Step};
use decant_core::{Carrier, Cause, LocalState, Status, TooLate};
use decant_protocol::cast::{micros, narrow};
use decant_protocol::delta::Delta;
use decant_protocol::frame::Label;
use decant_protocol::handover::{destination, source};
use decant_protocol::handshake::Lane;
use decant_protocol::message::Reason;
use decant_protocol::pages::Builder;
use parking_lot::Mutex;

use crate::record::{Files, Record};
use crate::{Error, Guest, marker};

/// The wait before a VMM that could not resume its guest is asked again.
const RESUME_RETRY: Duration = Duration::from_millis(200);

/// The state machine of either side, which alone can say whether it is too late to cancel.
pub trait Cancel: Send + Sync {
    fn cancel(&self) -> Result<(), TooLate>;

    /// Fails the attempt for `cause`, unless it is committed.
    fn abandon(&self, cause: Cause);

    /// See [`Move::stop_waiting`].
    fn stop_waiting(&self) {}

    /// See [`Move::on_source_lost`].
    fn on_source_lost(&self, _evidence: SourceLoss) {}

    /// See [`Move::on_source_agent_down`].
    fn on_source_agent_down(&self) {}
}

/// A handle on one attempt, in or out.
#[derive(Clone)]
pub struct Move(Arc<Shared>);

struct Shared {
    attempt: Attempt,
    files: Files,
    on_change: Arc<dyn Fn() + Send + Sync>,
    state: Mutex<State>,
    /// Keeps two saves from sharing a temporary file, without making `state` wait for file I/O.
    saving: Mutex<()>,
    released: AtomicBool,
}

/// Apart from the record, this is what was last published.
struct State {
    record: Record,
    step: Step,
    local: LocalState,
    is_committed: bool,
    is_held_copy_needed: bool,
    postcopy_requested: bool,
    /// See [`Vmm::why_no_postcopy`](decant_vmm::Vmm::why_no_postcopy).
    why_no_postcopy: Option<&'static str>,
    /// See [`Engine::send_supervised`](crate::Engine::send_supervised).
    is_supervised: bool,
    disk_progress: DiskProgress,
    /// Gone once the attempt has nothing more to do.
    machine: Option<Weak<dyn Cancel>>,
}

impl Move {
    /// The migration's ID.
    pub fn id(&self) -> MigrationId {
        self.0.attempt.id
    }

    /// The migration's status.
    pub fn migration(&self) -> Migration {
        self.0.state.lock().record.migration.clone()
    }

    /// The state of this host's copy.
    pub fn local_state(&self) -> LocalState {
        self.0.state.lock().local
    }

    /// See [`Status::is_held_copy_needed`].
    pub fn is_held_copy_needed(&self) -> bool {
        self.0.state.lock().is_held_copy_needed
    }

    /// Cancels the migration. If this succeeds, the VM will not be handed over.
    pub fn cancel(&self) -> Result<(), Error> {
        let machine = self.0.state.lock().machine.as_ref().and_then(Weak::upgrade);
        match machine {
            Some(machine) => Ok(machine.cancel()?),
            None if self.0.state.lock().is_committed => Err(TooLate.into()),
            None => Ok(()),
        }
    }

    /// Ends a migration that is not committed. Unlike one that is cancelled, a drain soon repeats it.
    pub fn abandon(&self, why: &str) {
        self.abandon_for(Cause::Host(why.into()));
    }

    pub(crate) fn abandon_for(&self, cause: Cause) {
        let machine = self.0.state.lock().machine.as_ref().and_then(Weak::upgrade);
        machine.inspect(|machine| machine.abandon(cause));
    }

    /// Has a committed source hold its copy now, as it does at the postcopy timeout.
    pub fn stop_waiting(&self) {
        let machine = self.0.state.lock().machine.as_ref().and_then(Weak::upgrade);
        machine.inspect(|machine| machine.stop_waiting());
    }

    /// Has a destination end a guest that waits for its pages, unless it hears the source itself.
    pub fn on_source_lost(&self, evidence: SourceLoss) {
        let machine = self.0.state.lock().machine.as_ref().and_then(Weak::upgrade);
        machine.inspect(|machine| machine.on_source_lost(evidence));
    }

    /// The address of the source that this host waits for in a paused postcopy, unless a controller
    /// listens for it.
    pub fn source_to_probe(&self) -> Option<std::net::IpAddr> {
        let record = &self.0.state.lock().record;
        let is_paused = record.migration.phase == decant_api::Phase::PostcopyPaused;
        record.source_address.filter(|_| is_paused && !record.attempt.timed_by_controller)
    }

    /// See [`decant_core::destination::Destination::on_source_agent_down`].
    pub fn on_source_agent_down(&self) {
        let machine = self.0.state.lock().machine.as_ref().and_then(Weak::upgrade);
        machine.inspect(|machine| machine.on_source_agent_down());
    }

    /// The part of a source's figures that is of the disks which the engine copies.
    pub fn disk_progress(&self) -> DiskProgress {
        self.0.state.lock().disk_progress
    }

    /// Asks the source to switch over now, even if postcopy was forbidden.
    pub fn start_postcopy(&self) -> Result<(), Error> {
        if self.carrier() == Carrier::Qemu {
            return Err(Error::NoPostcopy);
        }
        let mut state = self.0.state.lock();
        match state.step {
            Step::Destination(_) => return Err(Error::NotSource),
            Step::Source(step) if step.is_over() => return Err(Error::Ended),
            Step::Source(_) => {}
        }
        state.postcopy_requested = state.why_no_postcopy.is_none();
        state.why_no_postcopy.map_or(Ok(()), |why| Err(Error::PostcopyBarred(why)))
    }

    /// Changes the limit on the downtime and on the brownout, for the rest of precopy.
    pub fn set_max_downtime(&self, ms: u64) {
        self.change(|state| {
            let parameters = &mut state.record.migration.parameters;
            (parameters.max_downtime_ms, parameters.max_brownout_ms) = (ms, ms);
        });
    }

    /// Changes the limit on the bytes a second, for the rest of precopy.
    pub fn set_bandwidth(&self, bandwidth: Option<u64>) {
        self.change(|state| state.record.migration.parameters.bandwidth = bandwidth);
    }

    /// Stops serving the pages of a [held](LocalState::Held) copy. Call it before that copy is resumed:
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
        let local = match step {
            Step::Source(_) => LocalState::Leaving,
            Step::Destination(destination::Step::Running | destination::Step::Completed) => {
                LocalState::Postcopy
            }
            Step::Destination(_) => LocalState::Incoming,
        };
        let attempt = record.attempt.clone();
        let state = State {
            record,
            step,
            local,
            is_committed: false,
            is_held_copy_needed: false,
            postcopy_requested: false,
            why_no_postcopy: None,
            is_supervised: false,
            disk_progress: DiskProgress::default(),
            machine: None,
        };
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

    pub(crate) fn carrier(&self) -> Carrier {
        self.0.state.lock().record.migration.engine.into()
    }

    pub(crate) fn label(&self) -> Label {
        Label { migration: self.id().0, epoch: self.0.attempt.epoch }
    }

    /// Where a source reaches its destination's streams.
    pub fn address(&self) -> Option<SocketAddr> {
        self.0.state.lock().record.address
    }

    pub(crate) fn pages(&self) -> u32 {
        let bytes = self.0.state.lock().record.migration.stats.total_bytes;
        narrow(bytes / decant_protocol::PAGE_BYTES as u64)
    }

    pub(crate) fn regions(&self) -> Vec<decant_protocol::handshake::RegionSize> {
        self.0.state.lock().record.regions.clone()
    }

    /// The tracing span that the migration's threads log under, at any log level.
    pub(crate) fn span(&self) -> tracing::Span {
        tracing::error_span!("migration", id = %self.id(), vm = self.0.attempt.vm.name)
    }

    pub(crate) fn attach(&self, machine: Weak<dyn Cancel>) {
        self.0.state.lock().machine = Some(machine);
    }

    pub(crate) fn has_begun_handover(&self) -> bool {
        let state = self.0.state.lock();
        let is_first_step = matches!(
            state.step,
            Step::Source(source::Step::Precopy) | Step::Destination(destination::Step::Receiving)
        );
        !(is_first_step
            && matches!(state.record.migration.phase, Phase::Setup | Phase::Queued | Phase::Active))
    }

    pub(crate) fn has_stayed(&self) -> bool {
        self.0.state.lock().step == Step::Source(source::Step::Stayed)
    }

    /// The attempt's parameters, with the limits that have been changed since.
    pub(crate) fn parameters(&self) -> Parameters {
        self.0.state.lock().record.migration.parameters
    }

    pub(crate) fn is_supervised(&self) -> bool {
        self.0.state.lock().is_supervised
    }

    pub(crate) fn set_supervised(&self, is_supervised: bool) {
        self.0.state.lock().is_supervised = is_supervised;
    }

    /// Refuses every request for postcopy, and takes back one that has come since the move was admitted.
    pub(crate) fn bar_postcopy(&self, why: &'static str) {
        let mut state = self.0.state.lock();
        (state.why_no_postcopy, state.postcopy_requested) = (Some(why), false);
    }

    pub(crate) fn is_postcopy_requested(&self) -> bool {
        self.0.state.lock().postcopy_requested
    }

    /// Records a step, which must come before acting on it.
    pub(crate) fn record(&self, step: Step, guest: Option<&Guest>) {
        if let Some(guest) = guest {
            marker::write(&guest.ram, Marker { epoch: self.0.attempt.epoch, step });
        }
        // Going on without the record could run two copies. The next agent starts from the last one.
        self.0.files.write_step(step).expect("the handover's record cannot be written");
    }

    /// The step that was last published, and why the attempt failed or left the VM undefined.
    pub(crate) fn step(&self) -> (Step, Option<Reason>) {
        let state = self.0.state.lock();
        let reason = state.record.migration.failure.as_ref().map(|failure| Reason {
            cancelled: failure.kind == FailureKind::Cancelled,
            text: failure.message.clone(),
        });
        let warning = state.record.migration.warning.clone();
        let refusal = warning.filter(|it| it.kind == WarningKind::NotDefined);
        let refusal =
            refusal.filter(|_| state.step == Step::Destination(destination::Step::Completed));
        (state.step, reason.or(refusal.map(|it| Reason { cancelled: false, text: it.message })))
    }

    pub(crate) fn stats<T>(&self, update: impl FnOnce(&mut Stats) -> T) -> T {
        update(&mut self.0.state.lock().record.migration.stats)
    }

    /// Counts a frame. The statistics of a migration that has ended are final.
    pub(crate) fn count_sent(&self, bytes: usize) {
        let Migration { phase, stats, .. } = &mut self.0.state.lock().record.migration;
        if !phase.is_over() {
            stats.sent_bytes += bytes as u64;
        }
    }

    pub(crate) fn count_disk_bytes(&self, bytes: usize) {
        let mut state = self.0.state.lock();
        state.record.migration.stats.sent_bytes += bytes as u64;
        state.disk_progress.sent_bytes += bytes as u64;
    }

    pub(crate) fn set_remaining_disk_bytes(&self, bytes: u64) {
        self.0.state.lock().disk_progress.remaining_bytes = bytes;
    }

    pub(crate) fn source_address(&self) -> Option<std::net::IpAddr> {
        self.0.state.lock().record.source_address
    }

    pub(crate) fn set_source_address(&self, address: std::net::IpAddr) {
        self.0.state.lock().record.source_address = Some(address);
    }

    pub(crate) fn count_compressed(&self, saved_bytes: usize) {
        let Migration { phase, stats, .. } = &mut self.0.state.lock().record.migration;
        if !phase.is_over() {
            stats.compression_saved_bytes += saved_bytes as u64;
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
            Lane::Bulk(_) | Lane::Relay(_) => {
                let streams = &mut self.0.state.lock().record.migration.stream_addresses;
                streams.extend((streams.len() < MOST_LISTED).then_some(local));
            }
        }
    }

    /// Notes a milestone, the first time that it is reached.
    pub(crate) fn mark(&self, milestone: Milestone) {
        self.mark_earlier(milestone, Duration::ZERO);
    }

    /// The same for a milestone that was reached some time `ago`.
    pub(crate) fn mark_earlier(&self, milestone: Milestone, ago: Duration) {
        self.change(|state| mark(&mut state.record.migration, milestone, ago));
    }

    /// Lets the guest run. A VMM that is merely slow, or waiting for a page, is asked until it answers.
    pub(crate) fn resume(&self, guest: &Guest) -> Result<(), Error> {
        loop {
            match guest.vmm.resume() {
                Err(error @ decant_vmm::Error::Failed { .. }) => {
                    self.set_resume_error(Some(error.to_string()))
                }
                outcome => {
                    self.set_resume_error(None);
                    return Ok(outcome?);
                }
            }
            std::thread::sleep(RESUME_RETRY);
        }
    }

    /// Has the host remember an arrived VM, and gives the reason if that is refused. It waits while
    /// the VMM cannot be asked, for as long as the definition `is_wanted`.
    pub(crate) fn define(
        &self,
        guest: &Guest,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Option<String>, Error> {
        let mut logged = None;
        loop {
            match guest.vmm.define() {
                Ok(refusal) => {
                    refusal.iter().for_each(|why| self.warn(WarningKind::NotDefined, why));
                    return Ok(refusal);
                }
                Err(error) if !is_wanted() => return Err(error.into()),
                Err(error) if logged.replace(error.to_string()) != logged => {
                    tracing::warn!(%error, "trying again");
                }
                Err(_) => {}
            }
            std::thread::sleep(RESUME_RETRY);
        }
    }

    /// Notes that the guest has shut down, or that its owner has ended it, and gives that as a cause.
    pub(crate) fn note_shutdown(&self, guest: &Guest) -> Cause {
        let words = guest.vmm.why_ended().unwrap_or_else(|| match guest.vmm.was_destroyed() {
            true => "someone destroyed the domain during the move".into(),
            false => "the guest shut down during the move".into(),
        });
        self.warn(WarningKind::GuestShutDown, &words);
        Cause::GuestEnded(words)
    }

    pub(crate) fn warn(&self, kind: WarningKind, message: &str) {
        tracing::warn!(id = %self.id(), vm = self.0.attempt.vm.name, "{message}");
        let warning = Warning { kind, message: message.into() };
        self.change(|state| state.record.migration.warning = Some(warning));
    }

    fn set_resume_error(&self, resume_error: Option<String>) {
        if self.0.state.lock().record.migration.resume_error != resume_error {
            resume_error.iter().for_each(|cause| tracing::warn!(cause, "trying again"));
            self.change(|state| state.record.migration.resume_error = resume_error);
        }
    }

    /// Shows the state machine's status. An outcome that an earlier agent showed stays as it is.
    pub(crate) fn publish(&self, status: &Status) {
        if status.phase.is_over() {
            self.0.files.seal();
        }
        let mut state = self.0.state.lock();
        let (before, had_resumed) = (state.summary(), state.record.migration.has_resumed());
        (state.step, state.local) = (status.step, status.local);
        state.is_committed = status.is_committed;
        state.is_held_copy_needed = status.is_held_copy_needed;
        if !state.record.migration.phase.is_over() {
            apply(status, &mut state.record.migration);
        }
        let has_changed = state.summary() != before;
        let has_just_resumed = !had_resumed && state.record.migration.has_resumed();
        drop(state);
        if has_just_resumed {
            // A later agent must know that the source's copy is stale.
            self.save();
        }
        if has_changed {
            (self.0.on_change)();
        }
    }

    /// Saves the status. A later agent can do without it, so a failure stops nothing.
    pub(crate) fn save(&self) {
        let _turn = self.0.saving.lock();
        let record = self.0.state.lock().record.clone();
        if let Err(error) = self.0.files.write_status(&record) {
            tracing::warn!(%error, "could not save the migration's status");
        }
    }

    /// Records that the source knows the outcome.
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

    /// The port that its source dials, unless that has heard the outcome.
    pub(crate) fn awaited_port(&self) -> Option<u16> {
        let record = &self.0.state.lock().record;
        record.port.filter(|_| !record.acknowledged)
    }

    /// Whether the engine has nothing more to do.
    pub(crate) fn is_finished(&self) -> bool {
        !matches!(
            self.local_state(),
            LocalState::Leaving | LocalState::Incoming | LocalState::Postcopy
        )
    }

    /// Orders attempts by when they began. Those of earlier releases have only their time of day.
    pub(crate) fn order(&self) -> (u64, Option<u64>) {
        let record = &self.0.state.lock().record;
        (record.sequence, record.migration.timeline.first().map(|mark| mark.at_us))
    }

    pub(crate) fn forget(&self) {
        self.0.files.remove();
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.0.state.lock());
        (self.0.on_change)();
    }
}

impl State {
    /// The part of a status whose changes the agent is told of at once.
    fn summary(&self) -> (Phase, LocalState, Option<u64>) {
        (self.record.migration.phase, self.local, self.record.migration.stalled_s)
    }
}

fn apply(status: &Status, migration: &mut Migration) {
    migration.phase = status.phase;
    migration.stats.downtime_us = status.downtime.map(micros).or(migration.stats.downtime_us);
    migration.stats.postcopy_us = status.postcopy.map(micros);
    migration.stall_cause = status.stall.and_then(|stall| stall.cause);
    if status.stall.is_some() && migration.stalled_s.is_none() {
        let cause = migration.stall_cause.map(decant_api::word);
        tracing::warn!(cause, "the migration has stalled");
        migration.stats.stalls += 1;
    }
    migration.stalled_s = status.stall.map(|stall| stall.seconds);
    if !status.phase.is_over() {
        return;
    }
    mark(migration, Milestone::Ended, Duration::ZERO);
    if let Some((vm_outcome, error)) = &status.failure {
        tracing::warn!(?vm_outcome, %error, "the migration failed");
        let (kind, message) = (error.kind(), error.to_string());
        migration.failure = Some(Failure { kind, vm_outcome: *vm_outcome, message });
    } else {
        migration.stats.remaining_bytes = 0;
        let Stats { downtime_us, postcopy_us, ref switchover_reason, .. } = migration.stats;
        tracing::info!(downtime_us, postcopy_us, switchover_reason, "the migration completed");
    }
}

fn mark(migration: &mut Migration, milestone: Milestone, ago: Duration) {
    if migration.timeline.iter().all(|mark| mark.milestone != milestone) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        migration.timeline.push(Mark { milestone, at_us: micros(now.saturating_sub(ago)) });
    }
}
