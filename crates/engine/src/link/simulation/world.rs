//! Runs a scenario, event by event. This file has the clock and the packets.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::super::turns::Turns;
use super::network::{FairQueue, Queue, Wire};
use super::scenario::{Scenario, Steps, Traffic, largest_segment};
use super::source::{self, Migration, WriterId};
use super::tcp::{MIN_RTO, Segment, Tcp};

/// Deliveries are counted in bins of this length.
pub const BIN: f64 = 0.05;

/// How often traffic that is off looks whether it is on again.
const TRAFFIC_POLL: f64 = 0.005;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    Decant,
    /// The same writers and sockets, with no scheduler.
    PlainTcp,
    /// A deliberate bug: acknowledgements are ignored while a guest waits, so nothing is measured.
    NeverMeasuresAgain,
}

/// What became of one move.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcome {
    /// Bytes in each [`BIN`].
    pub delivered: Vec<f64>,
    /// Whether it was queued, or held behind another move, at some time in each.
    pub waited: Vec<bool>,
    /// When each answer to a fault was sent, and how long it waited in queues.
    pub fault_queues: Vec<(f64, f64)>,
    /// When it left the queue.
    pub started_at: Option<f64>,
}

pub enum Event {
    /// A segment has left the host.
    Departed {
        socket: usize,
        segment: Segment,
    },
    Feedback {
        socket: usize,
        segment: Segment,
        lost: usize,
    },
    /// Someone else's socket has more to send, if its traffic is on.
    Refill {
        socket: usize,
    },
    Unresponsive {
        hop: Option<usize>,
        traffic: usize,
    },
    Source(usize, source::Event),
}

pub struct Socket<'a> {
    pub tcp: Tcp,
    pub owner: Owner<'a>,
}

#[derive(Clone, Copy)]
pub enum Owner<'a> {
    Writer(WriterId),
    /// Its traffic crosses only this route's bottleneck, or only the host's link.
    Other {
        hop: Option<usize>,
        is_on: &'a Steps<bool>,
    },
}

pub struct World<'a> {
    pub scenario: &'a Scenario,
    pub sender: Sender,
    pub now: f64,
    pub epoch: Instant,
    pub random: Xoshiro256PlusPlus,
    pub turns: Turns<WriterId>,
    pub migrations: Vec<Migration>,
    pub sockets: Vec<Socket<'a>>,
    pub qdisc: Queue<'a>,
    /// If the host has one, it feeds `qdisc` a segment at a time.
    fair_queue: FairQueue,
    pub paths: Vec<(Queue<'a>, Wire<'a>)>,
    events: BinaryHeap<Timed>,
}

pub fn run(scenario: &Scenario, sender: Sender) -> Vec<Outcome> {
    let mut world = World::new(scenario, sender);
    while let Some(Timed(time, event)) = world.events.pop().filter(|it| it.0 < scenario.duration) {
        world.now = time;
        match event {
            Event::Departed { socket, segment } => world.on_departed(socket, segment),
            Event::Feedback { socket, segment, lost } => world.on_feedback(socket, segment, lost),
            Event::Refill { socket } => world.refill(socket),
            Event::Unresponsive { hop, traffic } => world.send_unresponsive(hop, traffic),
            Event::Source(migration, event) => world.on_source_event(migration, event),
        }
    }
    world.migrations.into_iter().map(|it| it.outcome).collect()
}

impl<'a> World<'a> {
    fn new(scenario: &'a Scenario, sender: Sender) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(!scenario.seed);
        let paths = scenario.routes.iter();
        let paths = paths.map(|it| (Queue::new(&it.bottleneck), Wire::new(it, random.random())));
        let epoch = Instant::now();
        let mut this = Self {
            scenario,
            sender,
            now: 0.0,
            epoch,
            paths: paths.collect(),
            random,
            turns: Turns::new(scenario.host.cap, epoch),
            migrations: Vec::new(),
            sockets: Vec::new(),
            qdisc: Queue::new(&scenario.host.link),
            fair_queue: FairQueue::default(),
            events: BinaryHeap::new(),
        };
        scenario.moves.iter().for_each(|it| this.add_migration(it));
        this.add_other_traffic(None);
        (0..scenario.routes.len()).for_each(|route| this.add_other_traffic(Some(route)));
        this
    }

    pub fn at(&mut self, time: f64, event: Event) {
        self.events.push(Timed(time, event));
    }

    pub fn instant(&self) -> Instant {
        self.epoch + Duration::from_nanos((self.now * 1e9) as u64)
    }

    /// A time between events that come at random.
    pub fn exponential(&mut self, mean: f64) -> f64 {
        -mean * (1.0 - self.random.random::<f64>()).ln()
    }

    pub fn transmit(&mut self, socket: usize) {
        while let Some(segment) = self.sockets[socket].tcp.transmit(self.now) {
            if let Owner::Other { hop: Some(_), .. } = self.sockets[socket].owner {
                self.forward(socket, segment);
            } else if self.fair_queue.is_busy {
                self.fair_queue.push(socket, segment);
            } else {
                self.send_on_link(socket, segment);
            }
        }
        if let Owner::Writer(writer) = self.sockets[socket].owner {
            self.on_socket_drained(writer);
        }
    }

    fn send_on_link(&mut self, socket: usize, segment: Segment) {
        self.fair_queue.is_busy = self.scenario.host.has_fair_queueing;
        let time = self.qdisc.push(segment.bytes, self.now);
        self.at(time, Event::Departed { socket, segment });
    }

    fn on_departed(&mut self, socket: usize, segment: Segment) {
        match self.fair_queue.pop() {
            Some((socket, segment)) => self.send_on_link(socket, segment),
            None => self.fair_queue.is_busy = false,
        }
        self.forward(socket, segment);
        self.transmit(socket);
    }

    /// Takes a segment from the host to its destination, and word of it back.
    fn forward(&mut self, socket: usize, segment: Segment) {
        self.sockets[socket].tcp.in_qdisc -= segment.bytes;
        let route = match self.sockets[socket].owner {
            Owner::Writer(writer) => self.scenario.moves[writer.migration].route,
            Owner::Other { hop: Some(route), .. } => route,
            Owner::Other { hop: None, .. } => {
                let time = self.now + self.scenario.routes[0].rtt;
                return self.at(time, Event::Feedback { socket, segment, lost: 0 });
            }
        };
        let (bottleneck, wire) = &mut self.paths[route];
        let (queued, left_at) = bottleneck.offer(segment.bytes, self.now);
        let lost = segment.bytes - queued + wire.lose(queued, self.now);
        // With nothing else in flight, no SACK can tell of the loss.
        let is_timeout = lost == self.sockets[socket].tcp.in_flight;
        let time = wire.reply_at(left_at) + if is_timeout { MIN_RTO } else { 0.0 };
        self.at(time, Event::Feedback { socket, segment, lost });
    }

    fn on_feedback(&mut self, socket: usize, segment: Segment, lost: usize) {
        self.sockets[socket].tcp.on_feedback(segment, lost, self.now);
        match self.sockets[socket].owner {
            Owner::Writer(writer) => self.on_delivered(writer, segment.bytes - lost),
            Owner::Other { .. } => {
                while self.sockets[socket].tcp.take_delivered().is_some() {}
                self.top_up(socket);
            }
        }
        self.transmit(socket);
    }
}

/// Other people's traffic.
impl<'a> World<'a> {
    fn queue(&mut self, hop: Option<usize>) -> &mut Queue<'a> {
        hop.map_or(&mut self.qdisc, |route| &mut self.paths[route].0)
    }

    fn add_other_traffic(&mut self, hop: Option<usize>) {
        let (link, rtt) = (self.queue(hop).hop, self.scenario.routes[hop.unwrap_or(0)].rtt);
        for (traffic, (kind, is_on)) in link.other_traffic.iter().enumerate() {
            let Traffic::Tcp { streams } = *kind else {
                self.at(0.0, Event::Unresponsive { hop, traffic });
                continue;
            };
            for _ in 0..streams {
                self.at(0.0, Event::Refill { socket: self.sockets.len() });
                let tcp = Tcp::new(rtt, largest_segment(link.rate.at(0.0)));
                self.sockets.push(Socket { tcp, owner: Owner::Other { hop, is_on } });
            }
        }
    }

    fn refill(&mut self, socket: usize) {
        self.top_up(socket);
        self.transmit(socket);
        self.at(self.now + TRAFFIC_POLL, Event::Refill { socket });
    }

    fn top_up(&mut self, socket: usize) {
        let Socket { tcp, owner: Owner::Other { hop, is_on } } = &mut self.sockets[socket] else {
            return;
        };
        let link = hop.map_or(self.qdisc.hop, |route| self.paths[route].0.hop);
        let write = 2 * largest_segment(link.rate.at(0.0)) as usize;
        while tcp.unsent < write && is_on.at(self.now) {
            tcp.write(write);
        }
    }

    fn send_unresponsive(&mut self, hop: Option<usize>, traffic: usize) {
        let (now, link) = (self.now, self.queue(hop).hop);
        let (Traffic::Unresponsive { share }, is_on) = &link.other_traffic[traffic] else { return };
        let rate = share * link.rate.at(now);
        let bytes = (rate * 200e-6).min(largest_segment(rate));
        let gap = if is_on.at(now) {
            self.queue(hop).offer(bytes as usize, now);
            self.exponential(bytes / rate)
        } else {
            TRAFFIC_POLL
        };
        self.at(now + gap, Event::Unresponsive { hop, traffic });
    }
}

/// The earliest is the greatest.
struct Timed(f64, Event);

impl Ord for Timed {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.total_cmp(&self.0)
    }
}

impl PartialOrd for Timed {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Timed {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Timed {}
