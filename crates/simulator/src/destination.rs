//! The destination host. Its agent is a runner for the real [`Destination`], as the engine's is.

use std::collections::BTreeMap;
use std::time::Duration;

use decant_core::destination::{Action, ConnectionId, Destination, Input};
use decant_core::recovery::Step;
use decant_core::timeout::TICK;
use decant_core::{Carrier, Cause, MAX_CONNECTIONS};
use decant_protocol::frame::Label;
use decant_protocol::handover::destination::{Found as Probed, Step as DestinationStep};
use decant_protocol::handshake::{Lane, Refusal};
use decant_protocol::message::{ToDestination, ToSource};
use decant_protocol::page_versions::{Base, Claim, PageVersions};
use decant_protocol::pages::Fill;
use decant_protocol::{BatchId, Page, PageSet, Round, Span};
use rand::RngExt;

use crate::environment::Environment;
use crate::event::{Call, Frame, Packet, Side, Socket, Wakeup};
use crate::host::{Found, Host, Process};

/// The labels of the run's move, and of the one that left its kept streams.
const OWN: Label = Label { migration: 2, epoch: 1 };
const EARLIER: Label = Label { migration: 1, epoch: 1 };

pub struct DestinationHost {
    pub host: Host,
    /// It outlives the agent, beside the RAM.
    pub finals: PageSet,
    /// The page that the guest, or the VMM that loads it, waits for.
    pub waiting: Option<Page>,
    is_loading: bool,
    pub is_up: bool,
    /// `None` if the agent knows no attempt.
    pub agent: Option<Agent>,
}

pub struct Agent {
    machine: Destination,
    /// `None` if it takes no pages.
    versions: Option<PageVersions>,
    sockets: BTreeMap<Socket, ConnectionId>,
    /// The latest connection joined a session, and did not begin one.
    has_joined: bool,
}

impl DestinationHost {
    pub fn new(env: &mut Environment) -> Self {
        let (pages, step) = (env.scenario.pages, Step::Destination(DestinationStep::Receiving));
        let mut this = Self {
            host: Host::new(
                Side::Destination,
                step,
                Process::Paused,
                env.scenario.remnant.clone().unwrap_or(vec![u32::MAX; pages as usize]),
            ),
            finals: PageSet::empty(pages),
            waiting: None,
            is_loading: false,
            is_up: true,
            agent: None,
        };
        let machine = Destination::new(env.scenario.parameters, env.instant());
        let mut versions = PageVersions::fresh();
        if env.scenario.remnant.is_some() {
            versions.adopt_remnant(this.finals.bounds());
        }
        this.start(env, machine, Some(versions));
        this
    }

    pub fn restart(&mut self, env: &mut Environment) {
        (self.is_up, self.is_loading) = (true, false);
        env.checker.on_destination_restart();
        let Found::Record(Step::Destination(step), has_guest) = self.host.recover(env) else {
            return;
        };
        let is_dead = !self.host.is_alive();
        let has_guest =
            has_guest || (is_dead && self.host.is_migrating() && self.can_prove_never_ran(env));
        let takes_over = has_guest && step == DestinationStep::Running;
        let failure = (takes_over && is_dead).then_some(Cause::GuestExited);
        let versions = (takes_over && !is_dead)
            .then(|| PageVersions::recovered(self.finals.runs(self.finals.bounds())));
        let machine =
            Destination::recover(env.scenario.parameters, step, has_guest, failure, env.instant());
        self.start(env, machine, versions);
    }

    fn start(
        &mut self,
        env: &mut Environment,
        machine: Destination,
        versions: Option<PageVersions>,
    ) {
        let machine = machine.timed_by_controller(env.scenario.is_timed_by_controller);
        let machine = machine.carried_by(env.scenario.carrier);
        let versions = versions.filter(|_| env.scenario.carrier == Carrier::Engine);
        self.agent = Some(Agent { machine, versions, sockets: BTreeMap::new(), has_joined: false });
        self.host.wake(env, Duration::ZERO, Wakeup::Timer);
    }

    pub fn is_finished(&self) -> bool {
        self.agent.as_ref().is_none_or(|agent| agent.machine.is_finished())
    }

    fn can_prove_never_ran(&self, env: &Environment) -> bool {
        env.scenario.is_domain && !self.host.has_run && self.host.has_marker()
    }

    pub fn is_whole(&self) -> bool {
        self.finals.len() == self.finals.bounds().len()
    }

    pub fn is_final(&self, page: Page) -> bool {
        self.finals.count(Span::page(page)) == 1
    }

    pub fn on_wakeup(&mut self, env: &mut Environment, wakeup: Wakeup) {
        let (is_whole, now) = (self.is_whole(), env.instant());
        let Some(agent) = &mut self.agent else {
            if let Wakeup::Packet(socket, Packet::Hello { .. }) = wakeup {
                refuse(env, socket, Refusal::Unknown);
            }
            return;
        };
        match wakeup {
            Wakeup::Timer => {
                if is_whole && agent.versions.is_some() {
                    agent.machine.handle(Input::Whole, now);
                }
                if !self.host.is_alive() {
                    agent.machine.handle(Input::Failed(Cause::GuestExited), now);
                }
                if agent.machine.is_waiting() {
                    for (&socket, &id) in &agent.sockets {
                        agent.machine.on_bytes(id, env.network.read_bytes(socket, env.now), now);
                    }
                }
                agent.machine.on_tick(now);
                if !agent.machine.is_finished() {
                    self.host.wake(env, TICK, Wakeup::Timer);
                }
            }
            Wakeup::Packet(socket, packet) => self.on_packet(env, socket, packet),
            Wakeup::Done(call) => self.on_done(env, call),
            Wakeup::PageFault => {
                env.checker.faulted_at = env.now;
                self.fetch(env, self.waiting)
            }
            Wakeup::Cancel => env.checker.on_cancel(agent.machine.cancel().is_ok()),
            Wakeup::SourceLost(evidence) => agent.machine.on_source_lost(evidence, now),
            Wakeup::DialTimeout(_)
            | Wakeup::StopWaiting
            | Wakeup::Dequeued
            | Wakeup::Streamed(_)
            | Wakeup::ForcePostcopy => {}
        }
        let agent = self.agent.as_mut().expect("it is awake");
        for id in agent.machine.take_closed() {
            if let Some(socket) = agent.socket(id) {
                // A destination that has told its outcome need not keep connections for ever.
                if self.host.status.as_ref().is_some_and(|status| status.phase.is_over()) {
                    env.checker.usable.remove(&socket);
                } else if agent.sockets.len() > MAX_CONNECTIONS && agent.has_joined {
                    let session = Vec::from_iter(agent.sockets.keys().copied());
                    env.checker.on_closed(Side::Destination, socket, &session);
                }
                agent.close(env, socket);
            }
        }
        if agent.sockets.len() > MAX_CONNECTIONS {
            env.checker.violate(8, "the destination keeps too many connections");
        }
    }

    fn on_done(&mut self, env: &mut Environment, call: Call) {
        let input = match (call, self.host.is_alive()) {
            (Call::Kill, _) => Input::Killed { never_ran: self.can_prove_never_ran(env) },
            (Call::Restore, _) => Input::Restored,
            (Call::Probe, false) if self.can_prove_never_ran(env) => Input::Probed(Probed::Waiting),
            (Call::Probe, false) => Input::Probed(Probed::Nothing),
            (Call::Probe, true) if self.host.has_run => Input::Probed(Probed::Started),
            (Call::Probe, true) => Input::Probed(Probed::Waiting),
            (_, false) => Input::Failed(Cause::GuestExited),
            (Call::Load, true) => {
                let page = env.rng.random_range(0..env.scenario.pages);
                if env.scenario.load_faults && !self.is_final(page) {
                    (self.waiting, self.is_loading) = (Some(page), true);
                    return self.fetch(env, self.waiting);
                }
                Input::Loaded
            }
            (Call::Resume, true) if !self.host.has_run => {
                Input::Refused(Cause::Host("its disk is locked".into()))
            }
            (Call::Resume | Call::Pause, true) => Input::Resumed,
        };
        self.agent.as_mut().expect("it is awake").machine.handle(input, env.instant());
    }

    fn on_packet(&mut self, env: &mut Environment, socket: Socket, packet: Packet) {
        let (agent, now) = (self.agent.as_mut().expect("it is awake"), env.instant());
        match (packet, agent.sockets.get(&socket).copied()) {
            (Packet::Hello { session, lane }, _) => self.on_hello(env, socket, session, lane),
            (Packet::ToDestination(ToDestination::Release), Some(id)) => {
                agent.sockets.remove(&socket);
                agent.machine.on_broken(id);
            }
            (Packet::Foreign(frame), Some(id)) if OWN.admit(EARLIER).is_ok() => {
                self.place(env, id, &frame)
            }
            (Packet::Foreign(_), _) => {
                env.checker.usable.remove(&socket);
                agent.close(env, socket);
            }
            (Packet::ToDestination(message), Some(id)) => {
                let is_ping = message == ToDestination::Ping;
                agent.machine.on_message(id, message, now);
                if is_ping {
                    reply(env, socket, ToSource::Pong { has_arrivals: false });
                }
            }
            (Packet::Pages(frame), Some(id)) => {
                if frame.is_large() {
                    env.checker.on_proven(Side::Destination, socket);
                }
                self.place(env, id, &frame)
            }
            // A connection that only asked for the outcome ends with its first message.
            _ => agent.close(env, socket),
        }
    }

    fn on_hello(&mut self, env: &mut Environment, socket: Socket, session: u64, lane: Lane) {
        let agent = self.agent.as_mut().expect("it is awake");
        if !env.scenario.formats_match {
            return refuse(env, socket, Refusal::Format { ours: "".into(), theirs: "".into() });
        }
        let has_ended = self.host.status.as_ref().is_some_and(|status| status.phase.is_over());
        let joined = match agent.machine.on_hello(session, lane) {
            Ok(id) => Some(id),
            Err(_) if has_ended && lane == Lane::Control => None,
            Err(refusal) => return refuse(env, socket, refusal),
        };
        env.send(socket, Side::Destination, Packet::Reply(Ok(())));
        let greeting = (lane == Lane::Control).then(|| {
            let (greeting, needs_finals) = agent.machine.greeting();
            reply(env, socket, greeting.clone());
            if needs_finals {
                reply(env, socket, ToSource::Finals(words(&self.finals)));
            } else if env.scenario.remnant.is_some() {
                reply(env, socket, ToSource::Holds(vec![self.finals.bounds()]));
            }
            greeting
        });
        if let Some(id) = joined {
            agent.sockets.insert(socket, id);
            agent.has_joined = lane != Lane::Control;
            agent.machine.on_greeted(id, greeting.as_ref());
        }
    }

    fn place(&mut self, env: &mut Environment, id: ConnectionId, frame: &Frame) {
        let agent = self.agent.as_mut().expect("it is awake");
        let Some(versions) = &mut agent.versions else { return };
        agent.machine.on_delivered(id, frame.bytes());
        let missing_before = self.finals.bounds().len() - self.finals.len();
        let mut refused = Vec::new();
        for (run, contents) in &frame.runs {
            // A delta is of one page, whose contents stand for its digest.
            if let (Fill::Delta, page) = (run.fill, run.span.start) {
                match versions.base(page, frame.round) {
                    Base::Staged if self.host.ram[page as usize] == contents[0] => {}
                    Base::Superseded => continue,
                    Base::Staged | Base::Missing => {
                        refused.push(page);
                        continue;
                    }
                }
            }
            let claims = versions.claim(*run, frame.round).expect("the source is honest");
            for Claim { span, blank } in claims {
                // With a remnant, RAM that is called blank must really hold zeros.
                let is_written = run.fill == Fill::Data
                    || run.fill == Fill::Zero && !(blank && env.scenario.remnant.is_some());
                for page in span.pages().filter(|_| is_written) {
                    let offset = (page - run.span.start) as usize;
                    self.host.ram[page as usize] = contents.get(offset).copied().unwrap_or(0);
                }
                if frame.round == Round::FINAL {
                    self.finals.insert(span);
                }
            }
        }
        let missing = self.finals.bounds().len() - self.finals.len();
        if missing < missing_before {
            env.checker.on_page_placed(env.now);
        }
        agent.machine.on_pages(frame.runs[0].0.span.start, missing, env.instant());
        if frame.batch == BatchId::default() {
            agent.machine.on_answer(id, 1);
        } else if let Some(control) = agent.machine.route_ack(id).and_then(|id| agent.socket(id)) {
            let ack = match refused.is_empty() {
                true => ToSource::Ack(frame.batch),
                false => ToSource::PartialAck(frame.batch, refused),
            };
            reply(env, control, ack);
        }
        let finals = &self.finals;
        if self.waiting.is_some() && !self.is_loading {
            env.checker.longest_wait =
                env.checker.longest_wait.max(env.now - env.checker.faulted_at);
        }
        if self.waiting.take_if(|page| finals.count(Span::page(*page)) == 1).is_some()
            && std::mem::take(&mut self.is_loading)
        {
            agent.machine.handle(Input::Loaded, env.instant());
        }
    }

    fn fetch(&mut self, env: &mut Environment, page: Option<Page>) {
        let agent = self.agent.as_mut().filter(|agent| agent.versions.is_some());
        if let Some((page, agent)) = page.zip(agent)
            && let Some(id) = agent.machine.route_fetch(env.instant())
            && let Some(socket) = agent.socket(id)
        {
            reply(env, socket, ToSource::Fetch(page));
        }
    }

    /// Carries out one action. If there is none, shows the status.
    pub fn act(&mut self, env: &mut Environment) -> bool {
        let is_whole = self.is_whole();
        let (Some(agent), host) = (&mut self.agent, &mut self.host) else { return false };
        let Some(action) = agent.machine.poll_action() else {
            host.publish(env, agent.machine.status());
            return false;
        };
        env.log(format_args!("Destination does {action:?}"));
        if matches!(
            action,
            Action::Record(_)
                | Action::LoadGuest(_)
                | Action::ResumeGuest
                | Action::Send(_, ToSource::Step(..))
        ) {
            env.count_handover_action();
        }
        match action {
            Action::Record(step) => host.record(env, Step::Destination(step)),
            Action::Publish => host.publish(env, agent.machine.status()),
            Action::Mark(_) | Action::Save | Action::Acknowledge => {}
            Action::ProbeGuest => host.call(env, Call::Probe),
            Action::LoadGuest(_) => host.call(env, Call::Load),
            Action::ResumeGuest => host.call(env, Call::Resume),
            Action::KillGuest => {
                if host.process == Process::Running && is_whole {
                    env.checker.violate(4, "a running guest that had all its pages was killed");
                }
                env.checker.on_end(Side::Destination, env.now);
                env.checker.killed_at.get_or_insert(env.now);
                host.call(env, Call::Kill);
            }
            Action::DefineGuest => agent.machine.handle(Input::Defined(None), env.instant()),
            Action::RestoreGuest => host.call(env, Call::Restore),
            Action::RevealPages => {
                agent.machine.handle(Input::Revealed, env.instant());
                if !self.is_whole() {
                    env.checker.violate(2, "the guest was shown pages that had not arrived");
                }
            }
            Action::RepeatFaults => self.fetch(env, self.waiting),
            Action::ClosePages => agent.versions = None,
            Action::Send(id, message) => {
                if let Some(socket) = agent.socket(id) {
                    reply(env, socket, message);
                }
            }
        }
        true
    }
}

impl Agent {
    fn socket(&self, id: ConnectionId) -> Option<Socket> {
        self.sockets.iter().find(|(_, it)| **it == id).map(|(&socket, _)| socket)
    }

    fn close(&mut self, env: &mut Environment, socket: Socket) {
        env.close(socket, Side::Destination);
        if let Some(id) = self.sockets.remove(&socket) {
            self.machine.on_broken(id);
        }
    }
}

fn words(finals: &PageSet) -> Vec<u64> {
    let mut words = vec![0; finals.bounds().len().div_ceil(64) as usize];
    let masks = finals.runs(finals.bounds()).flat_map(PageSet::masks);
    masks.for_each(|(word, mask)| words[word] |= mask);
    words
}

fn reply(env: &mut Environment, socket: Socket, message: ToSource) {
    env.send(socket, Side::Destination, Packet::ToSource(message));
}

fn refuse(env: &mut Environment, socket: Socket, refusal: Refusal) {
    env.send(socket, Side::Destination, Packet::Reply(Err(refusal)));
    env.close(socket, Side::Destination);
}
