//! Takes the source through the handover.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use decant_api::{BrownoutMiss, Milestone, Phase, Postcopy, StallCause, VmOutcome};
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handover::source::{Action, Event, Step};
use decant_protocol::handshake::Refusal;
use decant_protocol::message::{MAX_STATE_BYTES, ToDestination};

use super::dialer::{Dialer, Input};
use super::disk_barrier::{DiskBarrier, Waits};
use super::outbox::Outbox;
use super::throttle::Throttle;
use super::transfer_rate::TransferRate;
use super::{held, precopy, session};
use crate::silence::{self, Silence, TICK};
use crate::{Custody, Error, Guest, Host, Move, net, record};

/// A paused guest that is not committed resumes after this much silence, or the downtime goal if
/// that is longer.
const SILENT_PAUSE: Duration = Duration::from_secs(1);

/// It also resumes after this long, however well the destination answers.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// The move fails when one drain of the guest's disks has taken this long.
const DISK_TIMEOUT: Duration = Duration::from_secs(10);

/// The throttle is lifted when the move has been unable to send for this long, plus two RTTs.
const LIFT_THROTTLE_AFTER: Duration = Duration::from_millis(100);

/// The throttle outlasts the request to pause by this much, so that the vCPUs do not dirty pages at
/// full speed while the VMM reads it. No longer, since they have to run in order to pause.
const PAUSE_HEAD_START: Duration = Duration::from_millis(1);

/// How often a queued move asks whether its turn has come.
const QUEUE_POLL: Duration = Duration::from_millis(5);

pub struct Driver {
    this: Move,
    step: Step,
    guest: Option<Guest>,
    outbox: Option<Arc<Outbox>>,
    /// `None` if an earlier agent ran precopy.
    disks: Option<Arc<DiskBarrier>>,
    throttle: Arc<Throttle>,
    dialer: Arc<Dialer>,
    inputs: Receiver<Input>,
    silence: Silence,
    transfer_rate: TransferRate,
    control: Option<net::WeakSender>,
    precopy: Option<JoinHandle<()>>,
    is_queued: bool,
    is_copying: bool,
    precopied: bool,
    is_stalled: bool,
    /// Rises while another move keeps this one off the link, and falls while none does.
    held: Duration,
    checked_at: Instant,
    /// What the destination has told.
    loaded: bool,
    running: bool,
    paused_at: Option<Instant>,
    /// Whether this agent or an earlier one may have asked the VMM to pause.
    may_be_paused: bool,
    /// The outcome of a resume that the VMM has yet to answer.
    resuming: Option<Receiver<Result<(), Error>>>,
    /// Why the control connection was lost during the pause, until the downtime goal has run out.
    pause_trouble: Option<Error>,
    /// Why there is no session.
    last_trouble: Option<Error>,
    /// Why the attempt ended.
    cause: Error,
}

impl Driver {
    pub fn new(
        host: &Arc<Host>,
        this: Move,
        step: Step,
        guest: Option<Guest>,
        outbox: Option<Outbox>,
        disks: Option<Arc<DiskBarrier>>,
    ) -> Self {
        let (inbox, inputs) = crossbeam_channel::unbounded();
        let vmm = guest.as_ref().map(|guest| guest.vmm.clone());
        Self {
            throttle: Arc::new(Throttle::new(this.clone(), vmm)),
            dialer: Arc::new(Dialer::new(host.clone(), this.clone(), inbox)),
            this,
            step,
            guest,
            outbox: outbox.map(Arc::new),
            disks,
            inputs,
            silence: Silence::new(),
            transfer_rate: TransferRate::new(Instant::now()),
            control: None,
            precopy: None,
            is_queued: true,
            is_copying: false,
            precopied: false,
            is_stalled: false,
            held: Duration::ZERO,
            checked_at: Instant::now(),
            loaded: false,
            running: false,
            paused_at: None,
            may_be_paused: false,
            resuming: None,
            pause_trouble: None,
            last_trouble: None,
            cause: Error::Restarted,
        }
    }

    /// Carries on from a record.
    pub fn restart(mut self) {
        if self.step.is_over() && self.guest.is_none() {
            return self.conclude();
        }
        self.may_be_paused = true;
        crate::spawn("source", move || {
            self.apply(Event::Restarted { guest: self.guest.is_some() });
            self.run();
        });
    }

    pub fn run(mut self) {
        if let Some(outbox) = self.outbox.clone().filter(|_| !self.step.is_over()) {
            self.dialer.flow.set_urgent(self.step == Step::Committed);
            let dialer = self.dialer.clone();
            crate::spawn("control", move || session::keep_connected(&dialer, &outbox));
        }
        while !self.step.is_over() {
            if let Ok(input) = self.inputs.recv_timeout(TICK) {
                self.receive(input);
            }
            self.check();
            self.advance();
        }
        self.finish();
    }

    fn receive(&mut self, input: Input) {
        match input {
            Input::Connected(control) => {
                (self.control, self.last_trouble) = (Some(control), None);
                self.tell();
            }
            Input::Dequeued => {
                self.is_queued = false;
                self.transfer_rate.restart(self.dialer.acknowledged_bytes(), Instant::now());
            }
            // The device state and the lists of clean pages went with the old session.
            Input::Accepted { .. } if self.step == Step::Pausing => {
                let cause = self.pause_trouble.take().unwrap_or(Refusal::Session.into());
                self.suffer(Event::Disconnected, cause);
            }
            Input::Accepted { control, has_deltas } => self.start_precopy(control, has_deltas),
            Input::Disconnected(error) => self.disconnected(error),
            Input::Heard(peer, reason) => {
                self.loaded |= peer == Peer::Loaded;
                self.running |= matches!(peer, Peer::Running | Peer::Completed);
                if let Some(paused_at) = self.paused_at.filter(|_| self.running) {
                    let pause = paused_at.elapsed().as_micros() as u64;
                    self.this.stats(|stats| *stats.downtime_us.get_or_insert(pause));
                }
                self.suffer(Event::Heard(peer), Error::from_peer(reason));
            }
            Input::Precopied(Ok(reason)) => {
                self.precopied = true;
                self.this.stats(|stats| stats.switchover_reason = Some(reason));
            }
            Input::Precopied(Err(error)) => self.fail(error),
            Input::Settled => {}
        }
    }

    fn disconnected(&mut self, error: Error) {
        if self.control.take().is_some() {
            tracing::warn!(%error, "lost the destination");
        }
        match error {
            Error::Refused(Refusal::Unknown) => self.suffer(Event::Heard(Peer::Unknown), error),
            Error::Refused(
                Refusal::Format { .. } | Refusal::Size { .. } | Refusal::Layout { .. },
            ) => self.suffer(Event::Abort, error),
            _ if self.step == Step::Pausing => _ = self.pause_trouble.get_or_insert(error),
            _ => self.last_trouble = Some(error),
        }
    }

    /// Looks for what no thread reports: requests, the guest's death, and the passing of time.
    fn check(&mut self) {
        let silence = self.silence.update(self.dialer.progress.take());
        let disk_wait = self.check_disks();
        self.is_stalled = match disk_wait > silence {
            true => self.this.show_stall(disk_wait, Some(self.disk_wait_cause())),
            false => self.this.show_silence(silence),
        };
        self.lift_throttle_if_blocked(silence.max(disk_wait));
        if let Some(rate) =
            self.transfer_rate.update(self.dialer.acknowledged_bytes(), Instant::now())
        {
            self.this.stats(|stats| stats.transfer_rate = rate);
        }
        let (flow, path_rate) = (&self.dialer.flow, self.dialer.flow.rate().unwrap_or(0.0) as u64);
        flow.set_remaining(self.this.stats(|stats| {
            stats.path_rate = path_rate;
            stats.remaining_bytes
        }));
        let downtime_goal = Duration::from_millis(self.this.attempt().parameters.max_downtime_ms);
        if self.paused_at.is_some_and(|at| at.elapsed() >= downtime_goal)
            && !(self.loaded && self.control.is_some())
            && let Some(error) = self.pause_trouble.take()
        {
            self.suffer(Event::Disconnected, error);
        }
        let limit = match self.step {
            Step::Pausing => Some(downtime_goal),
            step => silence::limit(&self.this.attempt().parameters, step == Step::Committed),
        };
        if limit.is_some_and(|limit| silence > limit.max(SILENT_PAUSE)) {
            let error = match self.dialer.was_heard_within(silence / 2) {
                true => Error::Stalled(silence),
                false => Error::Silent(silence, self.last_trouble.take().map(Box::new)),
            };
            self.suffer(Event::TimedOut, error);
        }
        if self.this.is_cancelled() {
            self.suffer(Event::Abort, Error::Cancelled);
        }
        if self.paused_at.is_some_and(|at| at.elapsed() > LONGEST_PAUSE) {
            self.suffer(Event::Abort, Error::PauseTooLong(LONGEST_PAUSE));
        }
        if let Some(Err(error)) = self.outbox.as_ref().map(|outbox| outbox.reader.check()) {
            self.suffer(Event::Abort, error);
        }
        if !self.is_guest_alive() {
            self.suffer(Event::GuestExited, decant_vmm::Error::Exited.into());
        }
    }

    /// Ends the move if the guest's disks fail or hang. Gives the length of the drain under way.
    fn check_disks(&mut self) -> Duration {
        let Some(disks) = self.disks.as_ref().filter(|_| self.step == Step::Precopy) else {
            return Duration::ZERO;
        };
        let Waits { current, longest, total } = match disks.check() {
            Ok(waits) => waits,
            Err(error) => {
                self.fail(error);
                return Duration::ZERO;
            }
        };
        self.this.stats(|stats| {
            stats.disk_wait_us = total.as_micros() as u64;
            stats.longest_disk_wait_us = longest.as_micros() as u64;
        });
        if current > DISK_TIMEOUT {
            let hung = self.vmm_stop_reason().map(|reason| Error::VmmHung(current, reason));
            self.fail(hung.unwrap_or(Error::DiskHung(current)));
        }
        current
    }

    fn disk_wait_cause(&self) -> StallCause {
        if self.vmm_stop_reason().is_some() { StallCause::Vmm } else { StallCause::Disks }
    }

    fn vmm_stop_reason(&self) -> Option<String> {
        self.guest.as_ref()?.vmm.stop_reason()
    }

    /// Slowing the guest gains nothing while its pages cannot be sent.
    fn lift_throttle_if_blocked(&mut self, without_progress: Duration) {
        let flow = &self.dialer.flow;
        let limit = LIFT_THROTTLE_AFTER + 2 * flow.min_rtt();
        let since = std::mem::replace(&mut self.checked_at, Instant::now()).elapsed();
        // A short gap in the other move's traffic does not bring the throttle back.
        self.held = match flow.is_held() {
            true => (self.held + since).min(3 * limit),
            false => self.held.saturating_sub(since),
        };
        self.throttle.set_lifted(without_progress.max(self.held) > limit);
    }

    fn advance(&mut self) {
        match self.step {
            Step::Precopy if self.precopied && self.is_destination_answering() => {
                self.mark_copying();
                self.apply(Event::Switchover)
            }
            Step::Precopy if self.control.is_none() => {}
            Step::Precopy if self.is_queued => self.this.set_phase(Phase::Queued),
            Step::Precopy => self.mark_copying(),
            Step::Pausing if self.is_ready() && self.this.try_commit() => {
                self.apply(Event::Ready);
                self.dialer.flow.end_handover();
                self.this.mark(Milestone::Committed);
                self.this.set_phase(Phase::PostcopyActive);
                self.this.save();
            }
            Step::Committed if self.control.is_some() && !self.is_stalled => {
                self.this.set_phase(Phase::PostcopyActive)
            }
            Step::Committed => self.this.set_phase(Phase::PostcopyPaused),
            _ => {}
        }
        if let Some(outbox) = self.outbox.as_ref().filter(|_| self.step == Step::Committed) {
            // The last scan wakes every worker on both hosts, which would delay the handover's few
            // threads. So it waits until the guest runs, unless that is slow in coming.
            if self.running || self.paused_at.is_none_or(|at| at.elapsed() > TICK) {
                outbox.push_missing();
            }
            let remaining = outbox.pending_bytes();
            self.this.stats(|stats| stats.remaining_bytes = remaining);
        }
    }

    /// A pause that began during a silence would time out at once. One slow dial makes such a
    /// silence, since the first ping waits for it.
    fn is_destination_answering(&self) -> bool {
        self.control.is_some() && self.silence.length() < SILENT_PAUSE / 2
    }

    fn mark_copying(&mut self) {
        if !std::mem::replace(&mut self.is_copying, true) {
            self.this.set_phase(Phase::Active);
            self.this.mark(Milestone::Copying);
        }
    }

    fn is_ready(&self) -> bool {
        self.loaded
            && self.control.is_some()
            && (self.is_postcopy_allowed() || self.outbox().is_settled())
    }

    fn is_postcopy_allowed(&self) -> bool {
        self.this.attempt().parameters.postcopy != Postcopy::Never
            || self.this.is_postcopy_requested()
    }

    fn start_precopy(&mut self, control: net::WeakSender, has_deltas: bool) {
        if self.step == Step::Precopy && self.precopy.is_none() {
            let throttle = self.throttle.clone();
            let (dialer, outbox) = (self.dialer.clone(), self.outbox().clone());
            self.precopy = Some(crate::spawn("precopy", move || {
                if !await_link(&dialer, &outbox) {
                    return;
                }
                dialer.report(Input::Dequeued);
                let deltas = has_deltas.then_some(&dialer.deltas);
                let outcome =
                    precopy::run(&dialer.this, &outbox, &dialer.flow, &control, &throttle, deltas);
                dialer.report(Input::Precopied(outcome));
            }));
        }
    }

    /// Something failed here. If the guest is dead, that is the cause.
    fn fail(&mut self, error: Error) {
        if matches!(error, Error::Vmm(decant_vmm::Error::Exited)) || !self.is_guest_alive() {
            self.suffer(Event::GuestExited, decant_vmm::Error::Exited.into());
        } else {
            self.suffer(Event::Abort, error);
        }
    }

    /// Applies an event which, if it ends the attempt, does so for `cause`.
    fn suffer(&mut self, event: Event, cause: Error) {
        if self.step.on(event).0 != self.step {
            self.cause = cause;
            self.apply(event);
        }
    }

    /// Records, acts, and tells, in that order.
    fn apply(&mut self, event: Event) {
        let (step, action) = self.step.on(event);
        self.step = step;
        if step.is_over() {
            // First, since whatever follows may wait for the VMM.
            self.throttle.end();
        }
        self.this.record(record::Step::Source(step), self.guest.as_ref());
        if let Some(outbox) = self.outbox.as_ref().filter(|_| action == Some(Action::Resume)) {
            // No page that the resumed guest writes may reach the destination as final.
            outbox.close();
        }
        let acted = match (action, self.guest.clone()) {
            (Some(Action::Pause), Some(guest)) => self.pause(&guest),
            (Some(Action::Resume), Some(guest)) => self.resume(guest),
            // This waits for `finish`, to let the outcome be known first.
            (Some(Action::Kill), _) | (None, _) | (_, None) => Ok(()),
        };
        match acted {
            Ok(()) if !step.is_over() => self.tell(),
            Ok(()) => {}
            Err(error) => self.fail(error),
        }
    }

    fn pause(&mut self, guest: &Guest) -> Result<(), Error> {
        self.this.set_phase(Phase::Handover);
        self.this.mark(Milestone::Paused);
        let _watch = watch_pause(self.this.clone(), self.throttle.clone());
        (self.paused_at, self.may_be_paused) = (Some(Instant::now()), true);
        guest.vmm.pause()?;
        self.throttle.end();
        let state = guest.vmm.save()?;
        if state.len() > MAX_STATE_BYTES {
            return Err(Error::StateTooBig(state.len()));
        }
        self.outbox().pause();
        self.control.as_ref().expect("checked before pausing").tell(&ToDestination::State(state));
        if !self.is_postcopy_allowed() {
            self.outbox().push_missing();
        }
        Ok(())
    }

    /// A VMM that does not answer cannot keep the move from ending: the outcome is then told first.
    fn resume(&mut self, guest: Guest) -> Result<(), Error> {
        if !self.may_be_paused {
            return if guest.vmm.is_alive() {
                Ok(())
            } else {
                Err(decant_vmm::Error::Exited.into())
            };
        }
        let (this, (done, resuming)) = (self.this.clone(), crossbeam_channel::bounded(1));
        crate::spawn("resume", move || _ = done.send(guest.resume(&this)));
        resuming.recv_timeout(silence::STALL).unwrap_or_else(|_| {
            self.resuming = Some(resuming);
            Ok(())
        })
    }

    fn tell(&self) {
        if let Some(control) = &self.control {
            control.tell(&ToDestination::Step(self.step, None));
        }
    }

    fn finish(mut self) {
        self.conclude();
        // Once precopy's threads have stopped, no scan can hide a write from the next attempt.
        if let Some(outbox) = &self.outbox {
            outbox.close();
        }
        self.disks.iter().for_each(|disks| disks.close());
        if let Some(precopy) = self.precopy.take() {
            precopy.join().expect("precopy panicked");
        }
        self.dialer.flow.set_urgent(false);
        // A held copy goes on serving its pages. Without a copy there are none to wait for.
        if (self.step, self.guest.is_some()) != (Step::InDoubt, true) {
            let step = if self.step == Step::InDoubt { Step::Lost } else { self.step };
            let farewell = ToDestination::Step(step, self.this.standing().1);
            let (dialer, control) = (self.dialer.clone(), self.control.take());
            crate::spawn("farewell", move || dialer.part(control, farewell));
        }

        match (self.step, &self.guest) {
            (Step::Completed | Step::Lost, Some(guest)) => guest.vmm.kill(),
            (Step::Stayed, Some(guest)) => {
                // Resuming fails only if the VMM exits, which the agent finds out by itself.
                _ = self.resuming.take().map(|resuming| resuming.recv());
                guest.restore();
                self.this.set_custody(Custody::Running);
            }
            (Step::InDoubt, Some(guest)) => {
                guest.restore();
                held::serve(&self.dialer.host, self.this.clone(), guest.clone());
                self.this.set_custody(Custody::Held);
            }
            _ => {}
        }
    }

    /// Makes the outcome known.
    fn conclude(&self) {
        let ours = if self.guest.is_some() { Custody::Leaving } else { Custody::Dead };
        let (vm_outcome, custody) = match self.step {
            Step::Completed => (None, Custody::Gone),
            Step::Stayed => (Some(VmOutcome::Stayed), ours),
            Step::InDoubt => (Some(VmOutcome::InDoubt), ours),
            Step::Lost => (Some(VmOutcome::Lost), Custody::Dead),
            Step::Precopy | Step::Pausing | Step::Committed => unreachable!("it is over"),
        };
        self.judge_brownout();
        self.this.publish(record::Step::Source(self.step));
        self.this.end(vm_outcome.map(|vm_outcome| (vm_outcome, &self.cause)), custody);
        self.this.save();
    }

    /// Measures the brownout, and keeps a cause for missing its goal only if it did.
    fn judge_brownout(&self) {
        let Some(paused_at) = self.paused_at.filter(|_| self.step == Step::Completed) else {
            return;
        };
        let goal_ms = Some(self.this.attempt().parameters.max_brownout_ms)
            .filter(|&ms| ms > 0 && self.is_postcopy_allowed());
        self.this.stats(|stats| {
            let since_pause = paused_at.elapsed().as_micros() as u64;
            let brownout = since_pause.saturating_sub(stats.downtime_us.unwrap_or(0));
            let cause = stats.brownout_miss.unwrap_or(BrownoutMiss::SlowPostcopy);
            stats.postcopy_us = Some(brownout);
            stats.brownout_miss = goal_ms.filter(|&goal| brownout / 1000 > goal).map(|_| cause);
        });
    }

    fn is_guest_alive(&self) -> bool {
        self.guest.as_ref().is_some_and(|guest| guest.vmm.is_alive())
    }

    fn outbox(&self) -> &Arc<Outbox> {
        self.outbox.as_ref().expect("an attempt that has not been committed has its outbox")
    }
}

/// Acts for a driver that waits for the VMM to pause, until the result is dropped: ends the
/// throttle, and shows a stall if the wait is long.
fn watch_pause(this: Move, throttle: Arc<Throttle>) -> Sender<()> {
    let (began, (watch, dropped)) = (Instant::now(), crossbeam_channel::bounded(0));
    crate::spawn("pause", move || {
        _ = dropped.recv_timeout(PAUSE_HEAD_START);
        throttle.end();
        while dropped.recv_timeout(10 * TICK) == Err(RecvTimeoutError::Timeout) {
            this.show_stall(began.elapsed(), Some(StallCause::Vmm));
        }
    });
    watch
}

/// Waits for the move's turn on the link, with its guest untracked. Says if it is still wanted.
fn await_link(dialer: &Dialer, outbox: &Outbox) -> bool {
    while !(outbox.is_closed() || dialer.this.is_postcopy_requested() || dialer.flow.try_start()) {
        std::thread::sleep(QUEUE_POLL);
    }
    dialer.flow.dequeue();
    !outbox.is_closed()
}
