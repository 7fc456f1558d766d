//! The source host. Its agent is a runner for the real [`Source`], as the engine's is.

use std::collections::BTreeMap;
use std::time::Duration;

use decant_core::recovery::Step;
use decant_core::source::{Action, Input, Opened, PageEvent, Readings, Source};
use decant_core::timeout::{CONNECTION, REJOIN, TICK};
use decant_core::{Carrier, Cause, LocalState};
use decant_protocol::handover::source::Step as SourceStep;
use decant_protocol::handshake::Lane;
use decant_protocol::message::{ToDestination, ToSource};
use decant_protocol::pages::{Fill, Run};
use decant_protocol::{BatchId, PageSet, Round, Span, StreamId};

use crate::environment::Environment;
use crate::event::{Call, Event, Frame, Packet, Side, Socket, Time, Wakeup, ms};
use crate::faults::FOR_EVER;
use crate::host::{Found, Host, Process};
use crate::network::{Lanes, Loss};
use crate::outbox::{self, Outbox};
use crate::scenario::KeptStream;

pub struct SourceHost {
    pub host: Host,
    /// The pages written since they were last protected. `None` once tracking has ended.
    pub dirty: Option<PageSet>,
    /// When the guest's disks hang, and when another migration has the link.
    pub disks_hung: (Time, Time),
    pub preempted_until: Time,
    pub agent: Option<Agent>,
}

pub struct Agent {
    machine: Source,
    outbox: Option<Outbox>,
    session: u64,
    next_session: u64,
    sockets: BTreeMap<StreamId, Socket>,
    dials: BTreeMap<Socket, Dial>,
    kept: Vec<(Socket, KeptStream)>,
    /// Where each large batch went, until it is acknowledged.
    large_batches: BTreeMap<BatchId, Socket>,
    has_workers: bool,
    /// The destination has said that it holds pages from a failed attempt.
    expects_copies: bool,
    has_converged: bool,
    is_postcopy_forced: bool,
    /// Whether the throttle may be slowing the guest.
    pub is_throttling: bool,
    has_throttle: bool,
    next_readings: Time,
}

/// A connection in its handshake.
enum Dial {
    /// With its number, and when it began.
    Session(u64, Time),
    Member(StreamId),
    Outcome(ToDestination),
}

impl SourceHost {
    pub fn new(env: &mut Environment) -> Self {
        let (pages, step) = (env.scenario.pages, Step::Source(env.scenario.carrier.first_record()));
        let mut this = Self {
            host: Host::new(Side::Source, step, Process::Running, env.scenario.first_ram()),
            dirty: Some(PageSet::empty(pages)),
            disks_hung: Default::default(),
            preempted_until: Time::ZERO,
            agent: None,
        };
        let machine = Source::new(env.scenario.parameters, pages, env.instant());
        this.start(env, machine, Some(Outbox::new(pages, env.scenario.batch_pages)));
        this
    }

    pub fn restart(&mut self, env: &mut Environment) {
        let (parameters, pages, now) = (env.scenario.parameters, env.scenario.pages, env.instant());
        let (machine, serves_pages) = match self.host.recover(env) {
            Found::Record(Step::Source(step), has_guest) => (
                Source::recover(parameters, pages, step, has_guest, now),
                has_guest && matches!(step, SourceStep::Committed | SourceStep::InDoubt),
            ),
            Found::Held => (Source::held(parameters, pages, now), true),
            _ => return,
        };
        // A new agent does not know what the earlier one's scans found.
        self.dirty = None;
        self.start(
            env,
            machine,
            serves_pages.then(|| Outbox::frozen(pages, env.scenario.batch_pages)),
        );
    }

    fn start(&mut self, env: &mut Environment, machine: Source, outbox: Option<Outbox>) {
        // The throttle dies with its agent.
        let has_pages = env.scenario.carrier == Carrier::Engine;
        let has_throttle = self.host.agent_number == 0 && has_pages;
        let machine = machine.carried_by(env.scenario.carrier, env.instant());
        let outbox = outbox.filter(|_| has_pages);
        self.agent = Some(Agent {
            machine,
            outbox,
            session: 0,
            next_session: env.now.as_micros() as u64,
            sockets: BTreeMap::new(),
            dials: BTreeMap::new(),
            kept: if self.host.agent_number == 0 { keep_streams(env) } else { Vec::new() },
            large_batches: BTreeMap::new(),
            has_workers: false,
            expects_copies: false,
            has_converged: !has_throttle,
            is_postcopy_forced: false,
            is_throttling: has_throttle,
            has_throttle,
            next_readings: env.now,
        });
        self.host.wake(env, Duration::ZERO, Wakeup::Timer);
    }

    pub fn is_finished(&self) -> bool {
        self.agent.as_ref().is_none_or(|it| it.machine.is_finished() && it.dials.is_empty())
    }

    /// The controller has learnt that the guest never ran on the destination, and resumes this copy.
    pub fn release(&mut self, env: &mut Environment) {
        env.checker.released_at = Some(env.now);
        if let Some(agent) = &mut self.agent {
            agent.outbox.iter_mut().for_each(Outbox::close);
            agent.machine.handle(Input::Released, env.instant());
        }
        self.host.set_entry(LocalState::Running);
        self.host.carry_out(Call::Resume);
    }

    pub fn on_wakeup(&mut self, env: &mut Environment, wakeup: Wakeup) {
        let (Some(agent), now) = (&mut self.agent, env.instant()) else { return };
        let is_timer = matches!(wakeup, Wakeup::Timer);
        match wakeup {
            Wakeup::Timer if env.now >= agent.next_readings => self.take_readings(env),
            Wakeup::Packet(socket, packet) => agent.on_packet(env, &self.host, socket, packet),
            Wakeup::DialTimeout(socket) => {
                agent.fail_dial(env, socket, Cause::Connection("timed out".into()))
            }
            Wakeup::Done(call) => {
                let result = if self.host.is_alive() { Ok(()) } else { Err(Cause::GuestExited) };
                match call {
                    Call::Pause => {
                        agent.machine.handle(Input::Paused(result.map(|()| vec![])), now)
                    }
                    Call::Resume => agent.machine.handle(Input::Resumed(result), now),
                    Call::Restore => agent.machine.handle(Input::Restored, now),
                    _ => {}
                }
            }
            Wakeup::Dequeued => {
                agent.outbox.iter_mut().for_each(|outbox| outbox.start(env.scenario.rounds));
                agent.machine.on_dequeued(now);
            }
            Wakeup::Streamed(true) => agent.machine.on_streamed(Duration::ZERO, now),
            Wakeup::Streamed(false) => {
                agent.machine.handle(Input::Failed(Cause::Host("the stream broke".into())), now)
            }
            Wakeup::ForcePostcopy if env.scenario.carrier == Carrier::Qemu => {}
            Wakeup::Cancel => env.checker.on_cancel(agent.machine.cancel(now).is_ok()),
            Wakeup::ForcePostcopy => {
                agent.is_postcopy_forced = true;
                env.checker.allows_postcopy = true;
                agent.machine.handle(Input::AllowPostcopy, now);
            }
            Wakeup::StopWaiting => agent.machine.stop_waiting(now),
            Wakeup::Timer | Wakeup::PageFault | Wakeup::SourceLost(_) => {}
        }
        let machine = &mut self.agent.as_mut().expect("it is awake").machine;
        let timeout = machine.on_timer(env.scenario.ping_interval, now);
        if is_timer && !machine.is_finished() {
            self.host.wake(env, timeout, Wakeup::Timer);
        }
    }

    fn take_readings(&mut self, env: &mut Environment) {
        let agent = self.agent.as_mut().expect("it is awake");
        agent.next_readings = env.now + TICK;
        if !self.host.is_alive() {
            agent.machine.handle(Input::Failed(Cause::GuestExited), env.instant());
        }
        let outbox = agent.outbox.as_ref().filter(|outbox| !outbox.is_closed());
        if outbox.is_some() && !can_read(env, &self.host) {
            agent.machine.handle(Input::PagesLost(Cause::GuestExited), env.instant());
        }
        let awaits_disks = env.now < self.disks_hung.1 && outbox.is_some_and(Outbox::is_scanning);
        let readings = Readings {
            has_unacknowledged: outbox.is_some_and(|outbox| outbox.backlog.has_unacknowledged()),
            is_preempted: env.now < self.preempted_until && !agent.has_converged,
            min_rtt: 2 * env.scenario.latency,
            disk_wait: if awaits_disks { env.now - self.disks_hung.0 } else { Duration::ZERO },
            stream_setup: Duration::ZERO,
            stream_idle: Duration::ZERO,
            max_downtime_ms: None,
            stop_reason: None,
        };
        for (&id, &socket) in agent.sockets.iter().filter(|_| env.now < env.network.slow.1) {
            if agent.machine.is_watched(id) && env.network.is_trickling(socket, env.now) {
                agent.machine.on_draining(id, env.instant());
            }
        }
        for (&id, &socket) in &agent.sockets {
            let bytes = if env.network.holds_pages(socket) { usize::MAX } else { 0 };
            agent.machine.on_undelivered(id, bytes);
        }
        agent.machine.on_readings(&readings, env.instant());
    }

    /// Carries out one action. If there is none, shows the status and lets the workers send.
    pub fn act(&mut self, env: &mut Environment) -> bool {
        let Some(agent) = &mut self.agent else { return false };
        let Some(action) = agent.machine.poll_action(env.instant()) else {
            self.host.publish(env, agent.machine.status());
            let is_preempted = env.now < self.preempted_until && !agent.has_converged;
            if agent.has_workers && !is_preempted && can_read(env, &self.host) {
                agent.send_pages(
                    env,
                    &self.host.ram,
                    &mut self.dirty,
                    env.now >= self.disks_hung.1,
                );
            }
            return agent.machine.has_action();
        };
        if !matches!(action, Action::Send(_, ToDestination::Ping)) {
            env.log(format_args!("Source does {action:?}"));
        }
        if matches!(
            action,
            Action::Record(_)
                | Action::PauseGuest
                | Action::PushMissing
                | Action::Send(_, ToDestination::State(_) | ToDestination::Step(..))
        ) {
            env.count_handover_action();
        }
        self.carry_out(env, action);
        true
    }

    fn carry_out(&mut self, env: &mut Environment, action: Action) {
        let (host, agent) = (&mut self.host, self.agent.as_mut().expect("it is awake"));
        match (action, &mut agent.outbox) {
            (Action::Record(step), _) => {
                env.checker.on_source_step(step, agent.is_throttling);
                host.record(env, Step::Source(step));
            }
            (Action::Publish, _) => host.publish(env, agent.machine.status()),
            (Action::Mark(_) | Action::Save | Action::SetUrgent(_), _) => {}

            (Action::PauseGuest, _) => host.call(env, Call::Pause),
            (Action::ResumeGuest, _) => host.call(env, Call::Resume),
            (Action::KeepDefinition(_), _) => unreachable!("no definition is refused here"),
            (Action::KillGuest, _) => host.call(env, Call::Kill),
            (Action::RestoreGuest, _) => {
                self.dirty = None;
                host.call(env, Call::Restore);
            }
            (Action::LiftThrottle(is_lifted), _) => {
                agent.is_throttling = agent.has_throttle && !is_lifted
            }
            (Action::EndThrottle, _) => (agent.has_throttle, agent.is_throttling) = (false, false),

            (Action::StartPrecopy, _) => {
                let queued = env.up_to(ms(50));
                host.wake(env, queued, Wakeup::Dequeued);
                if env.scenario.carrier == Carrier::Qemu {
                    host.is_streaming = true;
                    let length = env.up_to(env.scenario.frame_time * env.scenario.pages);
                    env.after(queued + length, Event::StreamEnds);
                }
            }
            (Action::FreezePages, outbox) => outbox.iter_mut().for_each(Outbox::freeze),
            (Action::PushMissing, outbox) => outbox.iter_mut().for_each(Outbox::push_missing),
            (Action::ClosePages, outbox) => outbox.iter_mut().for_each(Outbox::close),

            (Action::OpenSession, _) => {
                let dial = Dial::Session(agent.next_session, env.now);
                agent.dial(env, host, Lane::Control, dial)
            }
            (Action::SendOutcome(outcome), _) => {
                agent.dial(env, host, Lane::Control, Dial::Outcome(outcome))
            }
            (Action::Dial(id, lane), _) => agent.join(env, host, id, lane),
            (Action::Release(id), _) => {
                if env.checker.outcomes[Side::Destination as usize].is_some_and(|it| it.is_some()) {
                    env.checker.violate(8, "a stream of a move that failed was kept for another");
                }
                if let Some(socket) = agent.sockets.remove(&id) {
                    env.send(socket, Side::Source, Packet::ToDestination(ToDestination::Release));
                }
            }
            (Action::StartWorkers(_), None) => {}
            (Action::StartWorkers(finals), outbox) => {
                let outbox = outbox.as_mut().expect("no session opens without an outbox");
                outbox.backlog.retransmit(|_| true);
                finals.iter().for_each(|finals| {
                    outbox.resume_from(finals, env.scenario.has_late_clean_lists())
                });
                agent.has_workers = true;
            }
            (Action::CloseSession, _) => agent.close_session(env),
            (Action::Send(id, message), _) => {
                if let Some(&socket) = agent.sockets.get(&id) {
                    env.send(socket, Side::Source, Packet::ToDestination(message));
                }
            }
            (Action::Retransmit(id), outbox) => {
                outbox.iter_mut().for_each(|it| it.backlog.retransmit(|stream| stream == id))
            }
            (Action::Close(id), _) => {
                let session = Vec::from_iter(agent.sockets.values().copied());
                if let Some(socket) = agent.sockets.remove(&id) {
                    if env.network.is_open(socket) {
                        env.checker.on_closed(Side::Source, socket, &session);
                    }
                    env.close(socket, Side::Source);
                }
            }
        }
    }
}

/// A RAM file outlives its VMM, and a domain's anonymous memory does not.
fn can_read(env: &Environment, host: &Host) -> bool {
    host.is_alive() || !env.scenario.is_domain
}

/// Opens the streams that an earlier move has left.
fn keep_streams(env: &mut Environment) -> Vec<(Socket, KeptStream)> {
    let open = |kept| {
        let (socket, _) = env.network.connect(Lane::Bulk(StreamId(0)), env.now);
        if kept == KeptStream::Dead {
            let (sockets, later) = (vec![socket], (socket, Lanes::default()));
            let loss = Loss { sockets, later, towards: None, only_large: false, until: FOR_EVER };
            env.network.losses.push(loss);
        }
        (socket, kept)
    };
    env.scenario.kept_streams.clone().into_iter().map(open).collect()
}

impl Agent {
    /// Gives the session another connection: a kept stream, if that may stand in for the dial.
    fn join(&mut self, env: &mut Environment, host: &Host, id: StreamId, lane: Lane) {
        let is_first = self.machine.pool().is_some_and(|pool| !pool.is_replacement(id));
        let Some((socket, kept)) = self.kept.pop_if(|_| is_first && lane == Lane::Bulk(id)) else {
            return self.dial(env, host, lane, Dial::Member(id));
        };
        env.send(socket, Side::Source, Packet::Hello { session: self.session, lane });
        if kept == KeptStream::Haunted {
            let run = Run { span: Span::page(0), fill: Fill::Data };
            let (round, batch, runs) =
                (Round::LAST, BatchId(u32::MAX), vec![(run, vec![u32::MAX])]);
            env.send(socket, Side::Source, Packet::Foreign(Frame { round, batch, runs }));
        }
        host.wake(env, REJOIN, Wakeup::DialTimeout(socket));
        self.dials.insert(socket, Dial::Member(id));
    }

    fn dial(&mut self, env: &mut Environment, host: &Host, lane: Lane, dial: Dial) {
        let session = match dial {
            Dial::Session(..) | Dial::Outcome(_) => self.next_session,
            Dial::Member(_) => self.session,
        };
        self.next_session += u64::from(lane == Lane::Control);
        let (socket, is_connected) = env.network.connect(lane, env.now);
        env.send(socket, Side::Source, Packet::Hello { session, lane });
        let timeout = if is_connected { CONNECTION } else { CONNECTION / 3 };
        host.wake(env, timeout, Wakeup::DialTimeout(socket));
        self.dials.insert(socket, dial);
    }

    fn fail_dial(&mut self, env: &mut Environment, socket: Socket, cause: Cause) {
        match self.dials.remove(&socket) {
            None => return,
            Some(Dial::Session(..)) => _ = self.machine.on_session(Err(cause), env.instant()),
            Some(Dial::Member(id)) => _ = self.machine.on_dialed(id, Err(cause), env.instant()),
            Some(Dial::Outcome(_)) => {}
        }
        env.close(socket, Side::Source);
    }

    fn on_handshake(&mut self, env: &mut Environment, socket: Socket, packet: Packet) {
        match (packet, &self.dials[&socket]) {
            (Packet::Reply(Err(refusal)), _) => self.fail_dial(env, socket, refusal.into()),
            (Packet::Closed, _) => self.fail_dial(env, socket, Cause::Connection("closed".into())),
            (Packet::Reply(Ok(())), &Dial::Member(id)) => {
                self.dials.remove(&socket);
                if self.machine.on_dialed(id, Ok(()), env.instant()) {
                    let is_replacement =
                        self.machine.pool().is_some_and(|it| it.is_replacement(id));
                    env.checker.on_joined(socket, env.network.is_open(socket), is_replacement);
                    self.sockets.insert(id, socket);
                } else {
                    env.close(socket, Side::Source);
                }
            }
            (Packet::ToSource(ToSource::Step(..)), Dial::Outcome(outcome)) => {
                env.send(socket, Side::Source, Packet::ToDestination(outcome.clone()));
            }
            (Packet::ToSource(ToSource::Step(peer, reason)), &Dial::Session(session, began)) => {
                self.dials.remove(&socket);
                let setup = env.now - began;
                let opened = Opened { peer, reason, setup };
                let Some(id) = self.machine.on_session(Ok(opened), env.instant()) else {
                    return env.close(socket, Side::Source);
                };
                self.close_session(env);
                self.session = session;
                env.checker.on_joined(socket, env.network.is_open(socket), false);
                self.sockets.insert(id, socket);
            }
            _ => {}
        }
    }

    fn close_session(&mut self, env: &mut Environment) {
        self.has_workers = false;
        self.large_batches.clear();
        std::mem::take(&mut self.sockets).into_values().for_each(|it| env.close(it, Side::Source));
    }

    fn on_packet(&mut self, env: &mut Environment, host: &Host, socket: Socket, packet: Packet) {
        if self.dials.contains_key(&socket) {
            return self.on_handshake(env, socket, packet);
        }
        let Some((&id, _)) = self.sockets.iter().find(|(_, it)| **it == socket) else { return };
        let Packet::ToSource(message) = packet else {
            return self.machine.on_broken(id, Cause::Connection("closed".into()), env.instant());
        };
        env.checker.source_heard_at = env.now;
        let event = self.machine.on_message(id, message, env.instant());
        let Some(outbox) = &mut self.outbox else { return };
        match event.expect("the destination is honest") {
            Some(PageEvent::Ack { batch, refused, .. }) => {
                if let Some(socket) = self.large_batches.remove(&batch) {
                    env.checker.on_proven(Side::Source, socket);
                }
                if outbox.backlog.on_partial_ack(batch, &refused).is_some()
                    && outbox.backlog.is_settled()
                {
                    self.machine.handle(Input::Settled, env.instant());
                }
            }
            Some(PageEvent::Holds(_)) => self.expects_copies = true,
            Some(PageEvent::Fetch(page)) => {
                let is_in_doubt = env.network.lane(socket) != Lane::Urgent
                    || self.machine.pool().is_some_and(|it| it.doubts_answers(env.instant()));
                if let Some(answer) =
                    outbox.fetch(page, is_in_doubt, &host.ram).filter(|_| can_read(env, host))
                {
                    env.send(socket, Side::Source, Packet::Pages(answer));
                }
            }
            Some(PageEvent::Rtt(..) | PageEvent::IdleCores(_) | PageEvent::Checksums(_)) | None => {
            }
        }
    }

    /// Does what the workers and precopy would, until every usable socket is full.
    fn send_pages(
        &mut self,
        env: &mut Environment,
        ram: &[u32],
        dirty: &mut Option<PageSet>,
        may_scan: bool,
    ) {
        let (Some(outbox), now) = (&mut self.outbox, env.instant()) else { return };
        if self.is_postcopy_forced {
            outbox.cut_short();
        }
        while let Some(next) = outbox.prepare(dirty, may_scan)
            && let Some(pool) = self.machine.pool()
        {
            let has_room =
                |id: &_| self.sockets.get(id).is_some_and(|&it| env.network.has_room(it));
            let carriers = pool.carriers(next.is_retransmission, now);
            let free = pool
                .within_window(carriers, next.is_retransmission, 0)
                .into_iter()
                .filter(has_room);
            let Some(stream) = pool.least_queued(free, now) else { break };
            let batch = outbox.backlog.take().expect("one is ready");
            let id = outbox.backlog.on_sent(stream, batch.clone());
            let mut frame = outbox::read(&batch, id, ram);
            if self.expects_copies && batch.round == Round::FIRST && !batch.is_retransmission {
                frame = outbox::as_digests(frame);
            }
            self.machine.on_sent(stream, id, frame.bytes(), now);
            if frame.is_large() {
                self.large_batches.insert(id, self.sockets[&stream]);
            }
            env.send(self.sockets[&stream], Side::Source, Packet::Pages(frame));
        }
        if outbox.is_converged() && !std::mem::replace(&mut self.has_converged, true) {
            self.machine.on_converged(now);
        }
    }
}
