//! What both hosts share: the clock, the queue of events, the network, and what the guest has written.

use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Rng;

use crate::checker::Checker;
use crate::event::{Event, Packet, Side, Socket, Time};
use crate::faults::Trigger;
use crate::network::Network;
use crate::scenario::Scenario;

pub struct Environment {
    pub scenario: Scenario,
    pub rng: Rng,
    pub network: Network,
    pub checker: Checker,
    pub now: Time,
    /// The machines take an `Instant`, and only ever subtract one from another.
    start: Instant,
    /// By time, and then by the order in which they were scheduled.
    queue: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
    handover_actions: u32,
    /// Faults that must strike before an agent's next action.
    pub imminent: Vec<usize>,
    pub trace: Option<Vec<String>>,
}

impl Environment {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let mut rng = Rng::seed_from_u64(seed);
        let scenario = Scenario::draw(&mut rng);
        let scenario = if seed % 10 == 4 { scenario.streamed() } else { scenario };
        let scenario = if seed % 3 == 1 { scenario.with_kept_streams(&mut rng) } else { scenario };
        let scenario = if seed % 4 == 3 { scenario.with_remnant(&mut rng) } else { scenario };
        Self::with(scenario, rng, is_traced)
    }

    pub fn with(scenario: Scenario, rng: Rng, is_traced: bool) -> Self {
        Self {
            network: Network::new(scenario.latency, scenario.frame_time, scenario.is_rto_capped),
            checker: Checker::new(&scenario),
            trace: is_traced.then(|| vec![format!("{scenario:#?}")]),
            scenario,
            rng,
            now: Time::ZERO,
            start: Instant::now(),
            queue: BTreeMap::new(),
            scheduled: 0,
            handover_actions: 0,
            imminent: Vec::new(),
        }
    }

    pub fn instant(&self) -> Instant {
        self.start + self.now
    }

    pub fn at(&mut self, time: Time, event: Event) {
        self.scheduled += 1;
        self.queue.insert((time, self.scheduled), event);
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    /// A random time of up to `longest`.
    pub fn up_to(&mut self, longest: Duration) -> Duration {
        longest.mul_f64(self.rng.random())
    }

    /// Moves the clock on to the next event.
    pub fn next_event(&mut self) -> Event {
        while let Some((time, socket, to)) = self.network.due.pop() {
            self.at(time, Event::Transmit(socket, to));
        }
        let ((time, _), event) = self.queue.pop_first().expect("the checker always comes again");
        self.now = time;
        event
    }

    pub fn send(&mut self, socket: Socket, from: Side, packet: Packet) {
        use decant_protocol::message::{ToDestination, ToSource};
        let is_large = match &packet {
            Packet::Pages(frame) => frame.is_large(),
            Packet::ToDestination(ToDestination::State(_)) => self.scenario.is_state_large,
            Packet::ToDestination(ToDestination::Allocate(_)) => true,
            Packet::ToSource(ToSource::Finals(_)) => self.scenario.is_bitmap_large,
            _ => false,
        };
        if matches!(packet, Packet::Pages(_)) && !self.scenario.formats_match {
            self.checker.violate(5, "a page was sent between hosts whose formats differ");
        }
        self.network.send(socket, from, packet, is_large, self.now);
    }

    pub fn close(&mut self, socket: Socket, side: Side) {
        self.network.close(socket, side, self.now);
    }

    /// An agent has taken one more action of the handover.
    pub fn count_handover_action(&mut self) {
        self.handover_actions += 1;
        let trigger = Trigger::Action(self.handover_actions);
        for index in 0..self.scenario.faults.len() {
            if self.scenario.faults[index].trigger == trigger {
                self.arm(index);
            }
        }
    }

    /// The trigger of a fault has come.
    pub fn arm(&mut self, index: usize) {
        match self.scenario.faults[index].delay {
            Duration::ZERO => self.imminent.push(index),
            delay => self.after(delay, Event::Fault(index)),
        }
    }

    pub fn log(&mut self, line: Arguments) {
        if let Some(trace) = &mut self.trace {
            trace.push(format!("{:10.6} {line}", self.now.as_secs_f64()));
        }
    }
}
