//! The thread that runs a `Source`: it polls the sockets, passes events and the time in, and carries
//! out the actions. It never waits for the VMM or for a dial, which get threads of their own.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use decant_api::{Milestone, Phase, Postcopy, VmOutcome, WarningKind};
use decant_core::recovery::Step;
use decant_core::source::{Action, Input, Opened, Readings};
use decant_core::timeout::TICK;
use decant_core::{Carrier, Cause};
use decant_hold::Point;
use decant_protocol::handover::source::Step as Source;
use decant_protocol::handshake::Lane;
use decant_protocol::message::PAGE_SAMPLE;
use decant_protocol::{StreamId, delta};
use decant_threads::{NoThread, Queue, Reserved};
use decant_vmm::Invitation;

use super::connections::Machine;
use super::dialer::{Dialer, Opening};
use super::mirror::Mirror;
use super::outbox::Outbox;
use super::precopy;
use super::precopy::Suspension;
use super::relay::Relay;
use super::session::{Job, Session};
use super::stats::Publisher;
use super::stream;
use super::throttle::Throttle;
use crate::guard::{Guard, HEARTBEAT_INTERVAL};
use crate::moves::Cancel;
use crate::net::Connection;
use crate::worker_pool::Claim;
use crate::{Error, Guest, marker, priority};

/// How often a queued move asks whether its turn has come.
const QUEUE_POLL: Duration = Duration::from_millis(5);

/// A pause that takes longer than this waits for something other than a core.
const MAX_CLAIM: Duration = Duration::from_millis(250);

/// What a background thread reports.
enum Event {
    Input(Input),
    Opened(Result<Opening, Error>),
    Dialed(StreamId, Lane, Result<Connection, Error>),
    Dequeued,
    Converged,
    Streamed(Duration),
}

/// What a move must have before it begins. After its commit it can do without any other thread.
pub struct Threads {
    runner: Reserved,
    queue: Queue,
    workers: Queue,
}

impl Threads {
    pub fn reserve() -> Result<Self, NoThread> {
        let runner = Reserved::new("source")?;
        Ok(Self { runner, queue: Queue::with_spare()?, workers: Queue::with_spare()? })
    }
}

pub struct Runner {
    queue: Queue,
    /// For each session's first worker, which would keep the other spare thread from its dials.
    workers: Queue,
    /// Started early: a busy agent can take 20 ms to start a thread, and the downtime has begun by then.
    pause_thread: Option<Reserved>,
    machine: Arc<Machine>,
    dialer: Arc<Dialer>,
    guest: Option<Guest>,
    /// `None` if QEMU's own stream carries the pages, or a recovered attempt has none to serve.
    outbox: Option<Arc<Outbox>>,
    /// `None` in a later agent, whose guest is committed or is resumed at once.
    guard: Option<Guard>,
    last_heartbeat: Instant,
    /// Whether this agent has paused the guest, and has yet to commit. No later commit may be refused.
    is_before_commit: bool,
    /// From the request to pause until the guest runs again.
    claim: Option<Claim>,
    throttle: Arc<Throttle>,
    publisher: Publisher,
    session: Option<Session>,
    /// The jobs of earlier sessions, which must end before the next session's workers start.
    stopping: Vec<Job>,
    /// Kept streams that stand in for dials. One thread greets on all of them.
    rejoining: Vec<(StreamId, Connection)>,
    precopy: Option<JoinHandle<()>>,
    /// For QEMU's own stream: where it is to go, and how it fares.
    invitation: Option<Invitation>,
    progress: Arc<stream::Progress>,
    events: (Sender<Event>, Receiver<Event>),
}

impl Runner {
    pub fn spawn(
        threads: Threads,
        machine: Arc<Machine>,
        dialer: Dialer,
        guest: Option<Guest>,
        outbox: Option<Outbox>,
        guard: Option<Guard>,
    ) {
        let _span = dialer.this.span().entered();
        let (dialer, vmm) = (Arc::new(dialer), guest.as_ref().map(|guest| guest.vmm.clone()));
        if let Some(vmm) = &vmm {
            let (dialer, vmm_pid) = (Arc::downgrade(&dialer), vmm.attachment().pid);
            vmm.use_relay(Arc::new(Relay { dialer, vmm_pid }));
        }
        let has_mirror = vmm.as_ref().is_some_and(|vmm| vmm.disk_mirror().is_some());
        dialer.has_mirror.store(has_mirror, Ordering::Relaxed);
        let runner = Self {
            queue: threads.queue,
            workers: threads.workers,
            pause_thread: None,
            machine,
            throttle: Throttle::new(dialer.this.clone(), vmm).into(),
            publisher: Publisher::new(dialer.clone()),
            dialer,
            guest,
            outbox: outbox.map(Arc::new),
            guard,
            last_heartbeat: Instant::now(),
            is_before_commit: false,
            claim: None,
            session: None,
            stopping: Vec::new(),
            rejoining: Vec::new(),
            precopy: None,
            invitation: None,
            progress: Arc::default(),
            events: crossbeam_channel::unbounded(),
        };
        threads.runner.run(move || runner.run());
    }

    fn run(mut self) {
        // The handover's messages pass through this thread.
        priority::raise();
        if !self.dialer.this.has_begun_handover() {
            self.pause_thread = Reserved::new("pause").ok();
        }
        let mut next_readings = Instant::now();
        loop {
            self.mind_guard();
            while let Ok(event) = self.events.1.try_recv() {
                self.on_event(event);
            }
            if Instant::now() >= next_readings {
                self.take_readings();
                self.mind_postcopy_hold();
                self.queue.retry();
                next_readings = Instant::now() + TICK;
            }
            let ping_interval = self.dialer.flow.ping_interval();
            let timeout = self.machine.lock().source.on_timer(ping_interval, Instant::now());
            if self.act() {
                return self.dialer.relayed.close();
            }
            match &mut self.session {
                Some(session) => session.poll(timeout),
                None => _ = self.machine.poller.wait(timeout),
            }
        }
    }

    /// Sends the guard a heartbeat when one is due, and finds out if it has stepped in or gone.
    fn mind_guard(&mut self) {
        let is_due = self.last_heartbeat.elapsed() >= HEARTBEAT_INTERVAL;
        let Some((guard, guest)) = self.guard.as_ref().zip(self.guest.as_ref()).filter(|_| is_due)
        else {
            return;
        };
        self.last_heartbeat = Instant::now();
        let cause = if !guard.heartbeat() {
            Cause::Host("the process that guards the guest's pause has exited".into())
        } else if marker::has_stayed(&guest.ram, self.dialer.this.attempt().epoch) {
            guard.end_if_stopped();
            Cause::AgentStalled
        } else {
            return;
        };
        self.machine.lock().source.handle(Input::Failed(cause), Instant::now());
    }

    fn mind_postcopy_hold(&self) {
        let Some(outbox) = self.outbox.as_ref().filter(|_| decant_hold::is_in_use()) else {
            return;
        };
        let vm = &self.dialer.this.attempt().vm.name;
        let is_held = match self.machine.lock().source.status().phase {
            Phase::PostcopyActive => Point::Postcopy.stops(vm),
            _ => Point::Postcopy.is_set(vm),
        };
        outbox.withhold(|pages| pages.postcopy = is_held);
    }

    /// Postcopy cannot bring a poisoned page, and to look for one would lengthen the pause.
    fn check_memory(&self) -> Result<(), Cause> {
        let this = &self.dialer.this;
        let is_allowed =
            this.parameters().postcopy != Postcopy::Never || this.is_postcopy_requested();
        if is_allowed && self.outbox.as_ref().is_some_and(|it| it.reader.may_be_poisoned()) {
            let message = "the source has just had a memory error, which could lose the VM in \
                           postcopy: try again, or forbid postcopy";
            return Err(Cause::Host(message.into()));
        }
        Ok(())
    }

    /// Only the marker can say whether the guard has resumed the guest, at whatever moment this thread
    /// stood still.
    fn commit(&mut self) -> Result<(), Cause> {
        if std::mem::take(&mut self.is_before_commit) {
            self.guest.as_ref().and_then(Guest::interruption).map_or(Ok(()), Err)?;
            self.check_memory()?;
        }
        let (Some(_), Some(guest)) = (&self.guard, &self.guest) else { return Ok(()) };
        match marker::commit(&guest.ram, self.dialer.this.attempt().epoch) {
            Ok(true) => Ok(()),
            Ok(false) => Err(Cause::AgentStalled),
            Err(error) => {
                Err(Cause::Host(format!("cannot mark the commit on its RAM file: {error}")))
            }
        }
    }

    /// Carries out every action, then shows the status. Says whether the attempt is finished.
    fn act(&mut self) -> bool {
        loop {
            let mut locked = self.machine.lock();
            let Some(action) = locked.source.poll_action(Instant::now()) else {
                let (status, is_finished) = (locked.source.status(), locked.source.is_finished());
                drop(locked);
                self.claim.take_if(|_| status.downtime.is_some() || status.phase.is_over());
                self.rejoin();
                self.publisher.publish(status, self.outbox.as_deref());
                return is_finished;
            };
            drop(locked);
            self.carry_out(action);
        }
    }

    fn carry_out(&mut self, action: Action) {
        let (this, flow) = (&self.dialer.this, &self.dialer.flow);
        match action {
            Action::Record(step) => match (step == Source::Committed).then(|| self.commit()) {
                Some(Err(cause)) => {
                    self.machine.lock().source.handle(Input::CommitRefused(cause), Instant::now())
                }
                _ => self.dialer.this.record(Step::Source(step), self.guest.as_ref()),
            },
            Action::Mark(milestone) => {
                if milestone == Milestone::Committed {
                    flow.end_handover();
                }
                this.mark(milestone);
            }
            Action::Publish => {
                let mut status = self.machine.lock().source.status();
                // Whatever failed first, it only followed from that. And nothing is lost.
                if !status.is_committed
                    && let (Some(failure), Some(guest)) = (&mut status.failure, &self.guest)
                    && guest.vmm.has_shut_down()
                {
                    *failure = (VmOutcome::Stayed, this.note_shutdown(guest));
                }
                self.publisher.publish(status, self.outbox.as_deref());
            }
            Action::Save => this.save(),

            Action::PauseGuest => self.pause_guest(),
            Action::ResumeGuest => {
                let (guest, this) = (self.guest(), this.clone());
                self.background("resume", move |report| {
                    report(Event::Input(Input::Resumed(this.resume(&guest).map_err(Cause::from))))
                });
            }
            Action::RestoreGuest => self.restore_guest(),
            Action::KeepDefinition(why) => {
                this.warn(WarningKind::NotDefined, &why);
                if let Some(Err(error)) = self.guest.as_ref().map(|it| it.vmm.keep_definition()) {
                    tracing::error!(%error, "only the destination's file will have its definition");
                }
            }
            Action::KillGuest => {
                let (guest, guard) = (self.guest(), self.guard.take());
                self.background("kill", move |_| {
                    guest.vmm.kill();
                    drop(guard);
                });
            }
            Action::LiftThrottle(is_lifted) => self.throttle.set_lifted(is_lifted),
            Action::EndThrottle => self.throttle.end(),

            Action::StartPrecopy if self.is_streamed() => self.start_stream(),
            Action::StartPrecopy => self.start_precopy(),
            Action::FreezePages => self.outbox.iter().for_each(|outbox| outbox.pause()),
            Action::PushMissing => self.outbox.iter().for_each(|outbox| outbox.push_missing()),
            Action::ClosePages => {
                self.dialer.relayed.close();
                self.outbox.iter().for_each(|outbox| outbox.close());
                flow.set_urgent(false);
            }
            Action::SetUrgent(is_urgent) => flow.set_urgent(is_urgent),

            Action::OpenSession => self.open_session(),
            Action::StartWorkers(_) if self.is_streamed() => {}
            Action::StartWorkers(finals) => {
                let stopping = std::mem::take(&mut self.stopping);
                let session = self.session.as_mut().expect("the machine has a session");
                session.start_workers(&self.workers, stopping, finals);
            }
            Action::CloseSession => self.close_session(),
            Action::Dial(id, lane) => match self.session().take_kept(id, lane) {
                Some(stream) => self.rejoining.push((id, stream)),
                None => self.dial_member(id, lane),
            },
            Action::Release(id) => self.session().release(id),
            Action::Send(id, message) => self.session().send(id, &message),
            Action::Retransmit(id) => {
                self.outbox.iter().for_each(|outbox| outbox.retransmit(|stream| stream == id))
            }
            Action::Close(id) => self.session().close(id),
            Action::SendOutcome(outcome) => {
                let dialer = self.dialer.clone();
                self.background("outcome", move |_| _ = dialer.send_outcome(&outcome));
            }
        }
    }

    fn on_event(&mut self, event: Event) {
        let now = Instant::now();
        match event {
            Event::Input(input) => self.machine.lock().source.handle(input, now),
            Event::Opened(Ok(opening)) => self.on_opened(opening),
            Event::Opened(Err(error)) => {
                self.machine.lock().source.on_session(Err(error.into()), now);
            }
            Event::Dialed(id, lane, Ok(connection)) => {
                if self.machine.lock().source.on_dialed(id, Ok(()), now) {
                    self.session().add(id, lane, connection);
                }
            }
            Event::Dialed(id, _, Err(error)) => {
                self.machine.lock().source.on_dialed(id, Err(error.into()), now);
            }
            Event::Dequeued => {
                self.publisher.restart_transfer_rate();
                self.machine.lock().source.on_dequeued(now);
            }
            Event::Converged => self.machine.lock().source.on_converged(now),
            Event::Streamed(paused_for) => self.machine.lock().source.on_streamed(paused_for, now),
        }
    }

    fn open_session(&self) {
        let (dialer, has_pages) = (self.dialer.clone(), !self.lacks_pages());
        let open = move || if has_pages { dialer.open_session() } else { Err(Error::NoPages) };
        self.dial(open, Event::Opened);
    }

    fn dial_member(&mut self, id: StreamId, lane: Lane) {
        let (dialer, session) = (self.dialer.clone(), self.session().number);
        self.dial(
            move || dialer.dial(session, lane).map(|it| it.0),
            move |result| Event::Dialed(id, lane, result),
        );
    }

    fn rejoin(&mut self) {
        let streams = std::mem::take(&mut self.rejoining);
        let Some(session) = self.session.as_ref().filter(|_| !streams.is_empty()) else { return };
        let (number, deadline) = (session.number, Instant::now() + session.rejoin_timeout);
        let (dialer, ids) = (self.dialer.clone(), Vec::from_iter(streams.iter().map(|it| it.0)));
        let rejoin = self.reporting(move |report: &dyn Fn(Event)| {
            for (id, stream) in dialer.rejoin(number, streams, deadline) {
                report(Event::Dialed(id, Lane::Bulk(id), stream));
            }
        });
        if decant_threads::spawn("dial", rejoin).is_err() {
            ids.into_iter().for_each(|id| self.dial_member(id, Lane::Bulk(id)));
        }
    }

    /// Before the commit a dial never takes the spare thread, where it could hold up a resume.
    fn dial<T>(
        &self,
        dial: impl FnOnce() -> Result<T, Error> + Send + 'static,
        event: impl FnOnce(Result<T, Error>) -> Event + Copy + Send + 'static,
    ) {
        let work = move |report: &dyn Fn(Event)| report(event(dial()));
        if self.machine.lock().source.status().is_committed {
            self.background("dial", work);
        } else if let Err(error) = self.spawn_or_fail("dial", work) {
            _ = self.events.0.send(event(Err(error.into())));
            self.machine.poller.wake();
        }
    }

    fn on_opened(&mut self, mut opening: Opening) {
        self.invitation = opening.invitation.take().or(self.invitation.take());
        let opened =
            Opened { peer: opening.peer, reason: opening.reason.clone(), setup: opening.setup };
        let control = self.machine.lock().source.on_session(Ok(opened), Instant::now());
        if let Some(id) = control {
            self.close_session();
            let (machine, dialer) = (self.machine.clone(), self.dialer.clone());
            self.session = Some(Session::open(machine, dialer, self.outbox.clone(), id, opening));
        }
    }

    fn close_session(&mut self) {
        self.stopping.retain(|job| !job.is_finished());
        self.stopping.extend(self.session.take().into_iter().flat_map(Session::stop));
    }

    fn start_precopy(&mut self) {
        let session = self.session();
        let (control, has_deltas) = (session.control(), session.has_feature(delta::FEATURE));
        let can_audit = session.has_feature(PAGE_SAMPLE);
        let (dialer, outbox) = (self.dialer.clone(), self.outbox().clone());
        let (machine, throttle, guest) =
            (self.machine.clone(), self.throttle.clone(), self.guest());
        let invitation = self.invitation.take();
        let precopy = self.spawn_or_fail("precopy", move |report| {
            let Dialer { this, flow, deltas, .. } = &*dialer;
            if let Err(error) = outbox.reader.look_for_poison(|| outbox.is_closed()) {
                return report(Event::Input(Input::Failed(guest.cause_of(error))));
            }

            let mut suspension = Suspension::new(&*guest.vmm, flow);
            // The guest is not tracked while its move waits for a turn on the link.
            while !(outbox.is_closed()
                || this.is_postcopy_requested()
                || suspension.has_come()
                || flow.try_start())
            {
                std::thread::sleep(QUEUE_POLL);
            }
            flow.dequeue();
            if outbox.is_closed() {
                return;
            }
            report(Event::Dequeued);
            let deltas = has_deltas.then_some(deltas);
            let control = control.as_ref();
            let run = |mirror: Option<Mirror>| {
                let guest = (suspension, mirror.as_ref());
                precopy::run(&dialer, &outbox, &machine, control, &throttle, deltas, guest)
            };
            let chosen = outbox.dirty_log().choose_tracker(can_audit);
            match chosen
                .and_then(|()| Mirror::start(&dialer, &guest.vmm, &throttle, invitation))
                .and_then(run)
            {
                Ok(reason) => {
                    this.stats(|stats| stats.switchover_reason = Some(reason));
                    report(Event::Converged);
                }
                Err(error) => report(Event::Input(Input::Failed(guest.cause_of(error)))),
            }
            // Precopy may have claimed the link for a handover just after the move ended.
            if outbox.is_closed() {
                flow.set_urgent(false);
            }
        });
        self.precopy = precopy.ok();
    }

    fn start_stream(&mut self) {
        let (dialer, guest, progress) = (self.dialer.clone(), self.guest(), self.progress.clone());
        let invitation =
            self.invitation.take().expect("a destination that is receiving has invited");
        let stream = self.spawn_or_fail("stream", move |report| {
            let Dialer { flow, relayed, .. } = &*dialer;
            while !(relayed.is_closed() || guest.vmm.is_suspended() || flow.try_start()) {
                std::thread::sleep(QUEUE_POLL);
            }
            flow.dequeue();
            if relayed.is_closed() {
                return;
            }
            report(Event::Dequeued);
            report(match stream::run(&dialer, &guest, invitation, &progress) {
                Ok(paused_for) => Event::Streamed(paused_for),
                Err(error) => Event::Input(Input::Failed(guest.cause_of(error))),
            });
        });
        self.precopy = stream.ok();
    }

    fn pause_guest(&mut self) {
        self.is_before_commit = true;
        self.claim = Some(self.dialer.host.workers.claim(MAX_CLAIM));
        let (guest, throttle) = (self.guest(), self.throttle.clone());
        let (outbox, epoch) = (self.outbox.clone(), self.dialer.this.attempt().epoch);
        let pause = self.reporting(move |report: &dyn Fn(Event)| {
            priority::raise();
            let paused = guest.vmm.pause();
            throttle.end();
            let save = || Ok(guest.vmm.save()?);
            let state = paused.map_err(Error::from).and_then(|()| match outbox {
                Some(outbox) => (outbox.reader.freeze(epoch, save))
                    .and_then(|state| outbox.audit.check(outbox.dirty_log()).map(|()| state)),
                None => save(),
            });
            report(Event::Input(Input::Paused(state.map_err(|error| guest.cause_of(error)))))
        });
        let thread = Reserved::or_new(self.pause_thread.take(), "pause");
        if let Err(error) = thread.map(|thread| thread.run(pause)) {
            self.machine.abandon(Cause::Host(error.to_string()));
            let refused = Input::Paused(Err(Error::from(error).into()));
            self.machine.lock().source.handle(refused, Instant::now());
        }
    }

    fn restore_guest(&mut self) {
        let (guest, precopy, guard) = (self.guest(), self.precopy.take(), self.guard.take());
        self.outbox.iter().for_each(|outbox| outbox.distrust_dirty_log());
        self.background("restore", move |report| {
            // Once precopy has stopped, no scan can hide a write from the next attempt, or protect a
            // page that no guard would release.
            precopy.map(JoinHandle::join).transpose().expect("precopy panicked");
            drop(guard);
            guest.restore();
            report(Event::Input(Input::Restored));
        });
    }

    /// Looks for what no thread reports.
    fn take_readings(&mut self) {
        let Dialer { this, flow, .. } = &*self.dialer;
        let outbox = self.outbox.as_deref().filter(|outbox| !outbox.is_closed());
        // QEMU pauses its guest at a moment of its own choice, and the rest must then not wait.
        if self.is_streamed() && flow.is_held() && self.guest().vmm.is_suspended() {
            flow.begin_handover(true);
        }
        self.progress.on_relayed(self.dialer.acknowledged_bytes());
        let readings = Readings {
            has_unacknowledged: outbox.is_some_and(Outbox::has_unacknowledged),
            is_preempted: flow.is_held(),
            min_rtt: flow.min_rtt(),
            disk_wait: outbox.and_then(Outbox::disk_waits).unwrap_or_default().current,
            stream_setup: self.progress.setup(),
            stream_idle: self.progress.idle(),
            max_downtime_ms: Some(this.parameters().max_downtime_ms),
            stop_reason: self.guest.as_ref().and_then(|guest| guest.vmm.stop_reason()),
        };
        let failure = outbox.and_then(|outbox| outbox.check().err());
        let pages_lost = outbox.and_then(|outbox| outbox.reader.check().err());
        let is_alive = self.guest.as_ref().is_some_and(|guest| guest.vmm.is_alive());
        let inputs = [
            (!is_alive).then_some(Input::Failed(Cause::GuestExited)),
            failure.map(|error| Input::Failed(error.into())),
            pages_lost.map(|error| Input::PagesLost(error.into())),
            this.is_postcopy_requested().then_some(Input::AllowPostcopy),
            // A held copy has no timeout, and only a new agent tries again to open its RAM.
            (this.is_released() || self.lacks_pages()).then_some(Input::Released),
        ];
        let (mut locked, now) = (self.machine.lock(), Instant::now());
        inputs.into_iter().flatten().for_each(|input| locked.source.handle(input, now));
        if !locked.source.status().is_committed
            && let Some(cause) = self.guest.as_ref().and_then(Guest::interruption)
        {
            locked.source.handle(Input::Failed(cause), now);
        }
        locked.read_traffic(now);
        locked.source.on_readings(&readings, now);
        let doubts_answers = locked.source.pool().is_some_and(|pool| pool.doubts_answers(now));
        self.machine.doubts_answers.store(doubts_answers, Ordering::Relaxed);
        drop(locked);
        self.publisher.update(self.outbox.as_deref());
    }

    /// Does `work` on a thread of its own, or else on the spare one.
    fn background(&self, name: &str, work: impl FnOnce(&dyn Fn(Event)) + Send + 'static) {
        self.queue.run(name, self.reporting(work));
    }

    /// For work before the commit. Without a thread the attempt fails, and the guest stays.
    fn spawn_or_fail(
        &self,
        name: &str,
        work: impl FnOnce(&dyn Fn(Event)) + Send + 'static,
    ) -> Result<JoinHandle<()>, NoThread> {
        decant_threads::spawn(name, self.reporting(work))
            .inspect_err(|error| self.machine.abandon(Cause::Host(error.to_string())))
    }

    /// Gives `work` a function to report events.
    fn reporting<W: FnOnce(&dyn Fn(Event))>(&self, work: W) -> impl FnOnce() + use<W> {
        let (events, machine) = (self.events.0.clone(), Arc::downgrade(&self.machine));
        move || {
            priority::reset();
            work(&|event| {
                // The runner may have finished.
                _ = events.send(event);
                if let Some(machine) = machine.upgrade() {
                    machine.poller.wake();
                }
            })
        }
    }

    fn is_streamed(&self) -> bool {
        self.dialer.this.carrier() == Carrier::Qemu
    }

    /// Whether the destination may need pages that this agent cannot serve.
    fn lacks_pages(&self) -> bool {
        self.outbox.is_none() && !self.is_streamed()
    }

    fn guest(&self) -> Guest {
        self.guest.clone().expect("the machine asks nothing of a guest that is absent")
    }

    fn outbox(&self) -> &Arc<Outbox> {
        self.outbox.as_ref().expect("the engine's precopy has an outbox")
    }

    fn session(&mut self) -> &mut Session {
        self.session.as_mut().expect("the machine has a session")
    }
}
