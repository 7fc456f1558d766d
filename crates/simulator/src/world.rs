//! One run: two hosts, a guest, a controller and the faults, checked after every event.

use std::time::Duration;

use decant_api::agent::SourceLoss;
use decant_api::{Phase, VmOutcome};
use decant_core::LocalState;
use decant_core::timeout::{BEFORE_COMMIT, STALL, SourceState};
use decant_protocol::handshake::Lane;
use decant_protocol::{Span, StreamId};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::checker::RECOVERY;
use crate::controller::{self, Controller};
use crate::destination::DestinationHost;
use crate::environment::Environment;
use crate::event::{Event, Packet, Side, Socket, Time, Wakeup, ms};
use crate::faults::{FOR_EVER, Kind, Records, Targets, Trigger};
use crate::host::{Host, Process};
use crate::network::{Lanes, Loss};
use crate::source::SourceHost;

const WATCH_INTERVAL: Duration = ms(100);

/// A guest whose source is silent may outlive the postcopy timeout by this much.
const KILLING: Duration = ms(5500);

/// With a way for its pages and no new fault, a move must end within this.
const COMPLETION: Duration = ms(20_000);

pub struct World {
    pub env: Environment,
    source: SourceHost,
    pub(crate) destination: DestinationHost,
    controller: Controller,
    pub faults_fired: u32,
    /// Until when each side's agent is down or frozen.
    away_until: [Time; 2],
    /// When the last fault that ends does so.
    faults_end: Time,
    /// Since when the guest has waited for its page.
    waiting_since: Time,
    /// When the controller last lacked the evidence that the source has rebooted, or could not pass it on.
    lacked_evidence_at: Time,
    /// When part of a frame was last on its way to the destination.
    trickled_at: Time,
    is_over: bool,
}

impl World {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        Self::in_environment(Environment::new(seed, is_traced))
    }

    pub fn in_environment(mut env: Environment) -> Self {
        let (source, destination) = (SourceHost::new(&mut env), DestinationHost::new(&mut env));
        env.after(Time::ZERO, Event::Access);
        env.after(WATCH_INTERVAL, Event::Watch);
        for index in 0..env.scenario.faults.len() {
            if env.scenario.faults[index].trigger == Trigger::Start {
                env.arm(index);
            }
        }
        let (away_until, faults_end, waiting_since) = Default::default();
        Self {
            env,
            source,
            destination,
            faults_fired: 0,
            away_until,
            faults_end,
            waiting_since,
            controller: Controller::default(),
            lacked_evidence_at: Time::ZERO,
            trickled_at: Time::ZERO,
            is_over: false,
        }
    }

    pub fn run(&mut self) {
        while !self.is_over && self.env.checker.broken.is_none() {
            self.strike_imminent();
            let event = self.env.next_event();
            self.on_event(event);
            self.check_safety();
        }
    }

    /// What became of the VM.
    pub fn has_moved(&self) -> bool {
        self.destination.host.process == Process::Running && self.destination.is_whole()
    }

    pub fn has_stayed(&self) -> bool {
        self.source.host.process == Process::Running
    }

    fn host(&mut self, side: Side) -> &mut Host {
        if side == Side::Source { &mut self.source.host } else { &mut self.destination.host }
    }

    fn on_event(&mut self, event: Event) {
        match event {
            Event::Transmit(socket, to) => {
                match self.env.network.transmit(socket, to, self.env.now) {
                    // Nothing listens on the port.
                    Some(Packet::Hello { .. }) if !self.destination.is_up => {
                        self.env.close(socket, to)
                    }
                    Some(packet) => self.wake(to, Wakeup::Packet(socket, packet)),
                    None => {}
                }
            }
            Event::Agent(side, number, wakeup) => {
                if number == self.host(side).agent_number {
                    self.wake(side, wakeup);
                }
            }
            Event::Vmm(side, number, call) => {
                self.env.log(format_args!("{side:?}'s VMM does {call:?}"));
                self.host(side).carry_out(call);
                self.on_event(Event::Agent(side, number, Wakeup::Done(call)));
            }
            Event::StreamEnds => self.end_stream(),
            Event::Access => self.access(),
            Event::Fault(index) => self.strike(index),
            Event::Restart(side) if self.env.now == self.away_until[side as usize] => {
                self.env.log(format_args!("{side:?}'s agent starts"));
                match side {
                    Side::Source => self.source.restart(&mut self.env),
                    Side::Destination => self.destination.restart(&mut self.env),
                }
            }
            Event::Thaw(side) if self.env.now == self.away_until[side as usize] => {
                self.env.log(format_args!("{side:?}'s agent thaws"));
                self.host(side).is_frozen = false;
                self.act(side);
                let (number, deferred) =
                    (self.host(side).agent_number, std::mem::take(&mut self.host(side).deferred));
                deferred.into_iter().for_each(|it| self.on_event(Event::Agent(side, number, it)));
            }
            Event::Restart(_) | Event::Thaw(_) => {}
            Event::Watch => self.watch(),
        }
    }

    fn wake(&mut self, side: Side, wakeup: Wakeup) {
        if self.host(side).is_frozen {
            return self.host(side).deferred.push(wakeup);
        }
        if let Wakeup::Packet(socket, packet) = &wakeup {
            self.env.log(format_args!("{side:?} gets on {}: {packet:?}", socket.0));
            // The end of a connection says nothing of the peer's agent.
            if !matches!(packet, Packet::Closed) {
                self.env.checker.got_bytes_at[side as usize] = self.env.now;
            }
        }
        match side {
            Side::Source => self.source.on_wakeup(&mut self.env, wakeup),
            Side::Destination => self.destination.on_wakeup(&mut self.env, wakeup),
        }
        self.act(side);
    }

    /// Lets an agent carry out its actions. A fault may come between any two.
    fn act(&mut self, side: Side) {
        while !self.host(side).is_frozen
            && match side {
                Side::Source => self.source.act(&mut self.env),
                Side::Destination => self.destination.act(&mut self.env),
            }
        {
            self.check_safety();
            self.strike_imminent();
        }
    }

    /// QEMU pauses the guest by itself, and only the agent that began the stream hears of that.
    fn end_stream(&mut self) {
        let (here, there) = (&mut self.source.host, &mut self.destination);
        let has_arrived =
            std::mem::take(&mut here.is_streaming) && here.is_alive() && there.host.is_alive();
        if has_arrived {
            here.process = Process::Paused;
            there.host.ram.clone_from(&here.ram);
            there.finals.insert(there.finals.bounds());
        }
        self.env.log(format_args!("QEMU's stream ends; the guest has arrived: {has_arrived}"));
        self.on_event(Event::Agent(Side::Source, 0, Wakeup::Streamed(has_arrived)));
    }

    /// The guest reads a page and then writes it, wherever it runs.
    fn access(&mut self) {
        let Self { env, source, destination, .. } = self;
        let page = env.rng.random_range(0..env.scenario.pages);
        let gap = env.up_to(env.scenario.access_gap);
        env.after(gap, Event::Access);
        let ram = if source.host.process == Process::Running {
            source.dirty.iter_mut().for_each(|dirty| dirty.insert(Span::page(page)));
            &mut source.host.ram
        } else if destination.host.process != Process::Running
            || destination.waiting.is_some()
            || !env.scenario.is_busy
        {
            return;
        } else if destination.is_final(page) {
            &mut destination.host.ram
        } else {
            (destination.waiting, self.waiting_since) = (Some(page), env.now);
            return self.wake(Side::Destination, Wakeup::PageFault);
        };
        let (seen, truth) = (&mut ram[page as usize], &mut env.checker.truth[page as usize]);
        let is_stale = seen != truth;
        *truth += 1;
        *seen = *truth;
        if is_stale {
            env.checker.violate(2, format!("the guest read a stale copy of page {page}"));
        }
    }
}

/// The faults.
impl World {
    fn strike_imminent(&mut self) {
        while let Some(index) = self.env.imminent.pop() {
            self.strike(index);
        }
    }

    fn strike(&mut self, index: usize) {
        let (fault, now) = (self.env.scenario.faults[index].clone(), self.env.now);
        let until = now + fault.length;
        self.env.log(format_args!("FAULT {:?} for {:?}", fault.kind, fault.length));
        self.faults_fired += 1;
        self.env.checker.disturbed_at = now;
        self.faults_end = self.faults_end.max(if fault.length == FOR_EVER { now } else { until });
        match fault.kind {
            Kind::Lose { targets, later, towards, only_large } => {
                let (sockets, later) =
                    (self.choose(targets), (self.env.network.next_socket(), later));
                self.env.network.losses.push(Loss { sockets, later, towards, only_large, until });
            }
            Kind::Reset(targets) => {
                for socket in self.choose(targets) {
                    self.env.checker.usable.remove(&socket);
                    self.env.network.reset(socket, now);
                }
            }
            Kind::Slow(page_time) => {
                let slow = &mut self.env.network.slow;
                *slow = (page_time.max(slow.0), until.max(slow.1));
            }
            Kind::NoConnect => {
                self.env.network.no_connect_until = until.max(self.env.network.no_connect_until)
            }
            Kind::Isolate(side) => self.take_link_down(side, until),
            Kind::KillController => {
                self.controller.fail(until);
                self.env.checker.source_unheard_for = Duration::ZERO;
            }
            // Not at the instant of a restart, which it would cancel.
            Kind::FreezeAgent(side)
                if now > self.away_until[side as usize]
                    || now.is_zero() && self.away_until[side as usize].is_zero() =>
            {
                self.host(side).is_frozen = true;
                self.away_until[side as usize] = until;
                self.env.at(until, Event::Thaw(side));
            }
            Kind::FreezeAgent(_) => {}
            Kind::KillAgent(side, records) => self.kill_agent(side, records, true, until),
            Kind::Reboot(side, records) => {
                self.host(side).discard();
                self.env.checker.has_lost_data[side as usize] = true;
                self.env.checker.has_lost_guest[side as usize] = true;
                self.controller.has_source_rebooted |= side == Side::Source;
                self.take_link_down(side, until);
                self.kill_agent(side, records, false, until);
            }
            Kind::HangVmm(side) => {
                let host = self.host(side);
                host.vmm_busy_until = host.vmm_busy_until.max(until);
            }
            Kind::KillVmm(side) => {
                self.host(side).process = Process::Dead;
                self.env.checker.has_lost_data[side as usize] = true;
                self.env.checker.has_lost_guest[side as usize] = true;
            }
            Kind::HangDisks => self.source.disks_hung = (now, until),
            Kind::Preempt => self.source.preempted_until = until,
            Kind::Cancel(side) => self.wake(side, Wakeup::Cancel),
            Kind::ForcePostcopy => self.wake(Side::Source, Wakeup::ForcePostcopy),
        }
        if self.env.scenario.faults.get(index + 1).is_some_and(|it| it.trigger == Trigger::Previous)
        {
            self.env.arm(index + 1);
        }
    }

    fn take_link_down(&mut self, side: Side, until: Time) {
        let (sockets, later) = (Vec::new(), (Socket(0), Lanes::ALL));
        self.env.network.losses.push(Loss {
            sockets,
            later,
            towards: None,
            only_large: false,
            until,
        });
        let unheard_until = &mut self.controller.unheard_until[side as usize];
        *unheard_until = until.max(*unheard_until);
    }

    fn kill_agent(&mut self, side: Side, records: Records, has_kernel: bool, until: Time) {
        let Self { env, source, destination, .. } = self;
        env.network.close_all(side, has_kernel, env.now);
        env.checker.usable.clear();
        env.checker.may_stay = true;
        env.checker.was_restarted[side as usize] = true;
        env.checker.was_rolled_back[side as usize] |= records == Records::RolledBack;
        env.checker.has_lost_data[side as usize] |= records == Records::Lost;
        if side == Side::Source {
            source.agent = None;
            source.host.on_agent_died(env, records);
        } else {
            (destination.agent, destination.is_up) = (None, false);
            destination.host.on_agent_died(env, records);
            if env.scenario.is_domain && !destination.host.has_run {
                destination.host.process = Process::Dead;
            }
        }
        self.away_until[side as usize] = until;
        env.at(until, Event::Restart(side));
    }

    fn choose(&mut self, targets: Targets) -> Vec<Socket> {
        let Environment { network, rng, .. } = &mut self.env;
        let mut open = Vec::from_iter(network.sockets().filter(|&socket| network.is_open(socket)));
        open.shuffle(rng);
        match targets {
            Targets::Lanes(lanes) => open.retain(|&socket| lanes.has(network.lane(socket))),
            Targets::One => open.truncate(1),
            Targets::AllButOne => _ = open.pop(),
            Targets::Half => open.truncate(open.len().div_ceil(2)),
        }
        self.env.log(format_args!("  on {open:?}"));
        open
    }
}

/// The checks that need both hosts.
impl World {
    /// What must hold at every moment.
    fn check_safety(&mut self) {
        let (here, there, is_whole) =
            (&self.source.host, &self.destination.host, self.destination.is_whole());
        let checker = &mut self.env.checker;
        let said = |outcome| checker.outcomes.contains(&Some(outcome));
        let broken = if there.has_run && here.process == Process::Running {
            Some((6, "the source's copy runs, though the destination's has"))
        } else if there.has_run && (said(Some(VmOutcome::Stayed)) || checker.is_cancelled) {
            Some((7, "the guest ran on the destination, though it was said to stay"))
        } else if there.has_run && !checker.is_committed {
            Some((3, "the guest ran on the destination with no commit"))
        } else if said(None) && !(there.has_run && is_whole) {
            Some((7, "the move was said to be complete too soon"))
        } else if said(None) && there.is_alive() && there.ram != checker.truth {
            Some((1, "a page is wrong after the move"))
        } else if checker.is_committed && !checker.allows_postcopy && !is_whole {
            Some((3, "pages were missing at the commit, though postcopy was forbidden"))
        } else if checker.outcomes[Side::Destination as usize] == Some(Some(VmOutcome::Lost))
            && there.is_alive()
        {
            Some((4, "the destination reported a guest lost that still lives"))
        } else {
            None
        };
        if let Some((promise, detail)) = broken {
            checker.violate(promise, detail);
        }
    }

    /// Whether pages could get through now, if the agents did everything right.
    fn has_way(&self) -> bool {
        let (Environment { network, scenario, now, .. }, source) = (&self.env, &self.source);
        let slack = scenario.vmm_time;
        let are_hosts_well = self.away_until.iter().all(|until| now >= until)
            && [&source.host, &self.destination.host]
                .iter()
                .all(|it| *now + slack >= it.vmm_busy_until)
            && *now >= source.disks_hung.1.max(source.preempted_until);
        // A slow path, and TCP's backoff, excuse slowness. Neither excuses the loss of a guest.
        let is_quick = *now >= network.slow.1 && !network.is_backed_off();
        are_hosts_well && is_quick && !self.is_silent()
    }

    /// Whether new connections can be made, and then carry large packets if `for_pages`. A real path cannot
    /// tell lanes apart, so one that lets only some be dialled is no way.
    fn can_start_afresh(&self, for_pages: bool) -> bool {
        let lanes = [Lane::Control, Lane::Bulk(StreamId(0))];
        lanes.into_iter().all(|lane| self.env.network.can_connect(lane, for_pages, self.env.now))
    }

    /// Whether an agent is away, or no connection could carry pages.
    fn is_silent(&self) -> bool {
        let Environment { network, checker, now, .. } = &self.env;
        self.away_until.iter().any(|until| now < until)
            || !(self.can_start_afresh(true)
                || checker.usable.iter().any(|&it| network.could_carry_pages(it, *now)))
    }

    /// Checks that the move makes progress, plays the controller, and ends the run.
    fn watch(&mut self) {
        let now = self.env.now;
        self.env.after(WATCH_INTERVAL, Event::Watch);
        if !self.has_way() {
            self.env.checker.disturbed_at = now;
        }
        // With only old connections, a silence lasts until TCP next tries.
        if self.is_silent() || self.env.network.is_backed_off() && !self.can_start_afresh(false) {
            self.env.checker.on_silence(now);
        }
        let are_awake = self.away_until.iter().all(|&until| now > until + WATCH_INTERVAL);
        let are_reached = [Side::Source, Side::Destination].map(|side| self.is_reached(side));
        if are_reached == [true; 2] {
            self.resolve_held_copy();
        }
        if self.env.scenario.is_timed_by_controller {
            self.end_waits(are_reached);
        }
        self.check_lingering();
        let (env, is_running) = (&mut self.env, self.destination.host.process == Process::Running);
        let undisturbed = now - env.checker.disturbed_at;
        let has_source = !env.checker.has_lost_data[Side::Source as usize];
        if is_running
            && has_source
            && self.destination.waiting.is_some()
            && undisturbed.min(now - self.waiting_since) > RECOVERY
        {
            env.checker.violate(8, "the guest waits for a page that could get through");
        }
        // An agent that outlives its guest's RAM must say so, even if there is no timeout.
        let has_source = has_source
            || !(env.checker.was_restarted[Side::Source as usize] || self.source.is_finished());
        let silence =
            now - env.checker.source_heard_at.max(self.away_until[Side::Source as usize].min(now));
        if silence > ms(1000) && self.source.agent.as_ref().is_some_and(|agent| agent.is_throttling)
        {
            env.checker.violate(3, "the guest is throttled while its pages cannot be sent");
        }
        // Even with no way for pages, every timeout has run out by then. Faults that come after a move
        // has ended get their turn too.
        let timeout = env.scenario.parameters.postcopy_timeout_ms.map(ms);
        // On a slow path, every page may go four times over on a single connection, in each round.
        let crawl = 16 * env.scenario.pages * env.network.slow.0;
        let deadline = self.faults_end
            + 4 * timeout.unwrap_or_default()
            + BEFORE_COMMIT
            + 2 * COMPLETION
            + crawl
            + if env.scenario.is_rto_capped { Duration::ZERO } else { ms(120_000) };
        let has_ended = self.source.is_finished() && self.destination.is_finished();
        let is_calm = are_awake
            && now
                > self
                    .faults_end
                    .max(self.source.host.vmm_busy_until)
                    .max(self.destination.host.vmm_busy_until)
                    + WATCH_INTERVAL;
        if has_ended && is_calm {
            self.check_end();
        } else if now > deadline
            || (undisturbed > COMPLETION && has_source && now > self.faults_end + COMPLETION)
        {
            let shows_end = |host: &Host| host.status.as_ref().is_none_or(|it| it.phase.is_over());
            if shows_end(&self.source.host) && shows_end(&self.destination.host) {
                // A held copy waits for its destination, or for an operator.
                self.check_end();
            } else if (undisturbed > COMPLETION && has_source) || !self.may_go_on_waiting() {
                self.env.checker.violate(8, "the move has not ended");
            }
            self.is_over = true;
        }
    }

    /// With no way for its pages, a committed move must say that it is paused. A source that hears
    /// nothing must hold its copy in time.
    fn may_go_on_waiting(&self) -> bool {
        let Environment { checker, scenario, now, .. } = &self.env;
        let shows = |host: &Host, is_right: fn(Phase) -> bool| {
            host.status.as_ref().is_none_or(|status| is_right(status.phase))
        };
        let is_paused_or_over = |phase: Phase| phase == Phase::PostcopyPaused || phase.is_over();
        let silence = *now - checker.got_bytes_at[Side::Source as usize];
        let timeout = scenario.parameters.postcopy_timeout_ms.map(ms);
        checker.is_committed
            && (shows(&self.source.host, is_paused_or_over)
                || shows(&self.destination.host, is_paused_or_over))
            && (shows(&self.source.host, Phase::is_over)
                || timeout.is_none_or(|it| silence < it + KILLING))
    }

    /// A guest must not wait for long once its source is known to have rebooted, or has been unheard for
    /// the postcopy timeout.
    fn check_lingering(&mut self) {
        let Environment { network, checker, scenario, now, .. } = &mut self.env;
        let side = Side::Destination as usize;
        if *now < network.slow.1 && network.sockets().any(|it| network.is_trickling(it, *now)) {
            self.trickled_at = *now;
        }
        if self.destination.host.process != Process::Running || self.destination.is_whole() {
            self.lacked_evidence_at = *now;
            return;
        }
        let heard_at = checker.got_bytes_at[side].max(self.trickled_at);
        let mut unheard = now.saturating_sub(heard_at.max(self.away_until[side]));
        if scenario.is_timed_by_controller {
            if unheard.min(*now - self.lacked_evidence_at) > STALL + ms(500) {
                checker.violate(4, "the guest waits for a source that has rebooted");
            }
            unheard = unheard.min(checker.source_unheard_for);
        }
        if scenario.parameters.postcopy_timeout_ms.is_some_and(|it| unheard > ms(it) + KILLING) {
            checker.violate(4, "the guest has outlived its postcopy timeout");
        }
    }

    /// Whether a leader has a report of this side's agent.
    fn is_reached(&self, side: Side) -> bool {
        let Controller { down_until, unheard_until, .. } = self.controller;
        let since = self.away_until[side as usize].max(unheard_until[side as usize]);
        self.env.now > since.max(down_until) + WATCH_INTERVAL
    }

    /// The controller tells either side when it waits in vain.
    fn end_waits(&mut self, [has_source, has_destination]: [bool; 2]) {
        let (now, here) = (self.env.now, &self.source.host);
        let has_no_pages = self.source.agent.is_none()
            || !here.is_alive() && here.status.as_ref().is_some_and(|it| it.phase.is_over());
        let source = match has_source {
            true if self.controller.has_source_rebooted => SourceState::Lost(SourceLoss::Rebooted),
            true if has_no_pages => SourceState::Lost(SourceLoss::PagesGone),
            _ if now < self.controller.unheard_until[Side::Source as usize] => SourceState::Unheard,
            _ => SourceState::Heard,
        };
        if !(has_destination && source == SourceState::Lost(SourceLoss::Rebooted)) {
            self.lacked_evidence_at = now;
        }
        let unheard_for = &mut self.env.checker.source_unheard_for;
        match source {
            SourceState::Unheard if has_destination => *unheard_for += WATCH_INTERVAL,
            SourceState::Unheard => {}
            _ => {
                *unheard_for = Duration::ZERO;
                self.controller.on_source_heard();
            }
        }
        let Some(there) = self.destination.host.status.as_ref().filter(|_| has_destination) else {
            return;
        };
        let parameters = &self.env.scenario.parameters;
        let must_stop = here.status.as_ref().is_some_and(|it| controller::waits_in_vain(it, there));
        if let Some(loss) = self.controller.watch_source(there, source, WATCH_INTERVAL, parameters)
        {
            self.wake(Side::Destination, Wakeup::SourceLost(loss));
        }
        if has_source && must_stop {
            self.wake(Side::Source, Wakeup::StopWaiting);
        }
    }

    /// The controller hears from both agents, even if they cannot reach each other.
    fn resolve_held_copy(&mut self) {
        let there = self.destination.host.status.as_ref().filter(|status| status.phase.is_over());
        let Some(there) = there.filter(|_| self.source.host.entry() == Some(LocalState::Held))
        else {
            return;
        };
        match there.failure.as_ref().map(|failure| failure.0) {
            Some(VmOutcome::Stayed) => self.source.release(&mut self.env),
            Some(VmOutcome::Lost) | None => {
                self.source.host.discard();
                self.source.host.set_entry(LocalState::Gone);
            }
            Some(VmOutcome::InDoubt) => {}
        }
    }

    fn check_end(&mut self) {
        self.is_over = true;
        let (is_somewhere, is_whole) =
            (self.has_moved() || self.has_stayed(), self.destination.is_whole());
        let (there, checker) = (&self.destination.host, &mut self.env.checker);
        let was_lost = checker.outcomes.contains(&Some(Some(VmOutcome::Lost)));
        // A destination whose records were rolled back cannot vouch, so an operator must decide.
        let is_in_doubt = self.source.host.is_alive()
            && checker.was_rolled_back[Side::Destination as usize]
            && !there.has_run;
        if !checker.is_committed && !checker.has_lost_guest[Side::Source as usize] && !is_somewhere
        {
            checker.violate(3, "the guest does not run on the source, though there was no commit");
        } else if !checker.is_committed && self.source.host.process == Process::Paused {
            checker.violate(3, "the guest was left paused, though there was no commit");
        } else if there.is_alive() && !is_whole {
            checker.violate(4, "a copy with missing pages outlived its move");
        } else if checker.outcomes.contains(&Some(None))
            && !checker.has_lost_guest[Side::Destination as usize]
            && !is_somewhere
        {
            checker.violate(7, "the move was said to be complete, and the VM does not run");
        } else if was_lost && is_somewhere {
            checker.violate(7, "the VM was reported lost, and runs");
        } else if !(is_somewhere
            || was_lost
            || is_in_doubt
            || checker.has_lost_data.contains(&true))
        {
            checker.violate(8, "the VM runs nowhere, and was not reported lost");
        }
    }
}
