//! Runs the real schedulers and inflows of several hosts on a model of the network: a FIFO queue at
//! each host's link, and TCP as a window. Times are in seconds, and rates in Gbit/s.

use std::collections::VecDeque;
use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::super::*;

pub const GBIT: f64 = 1.25e8;
/// Deliveries are counted in bins of this length.
pub const BIN: f64 = 0.01;
pub const NEVER: f64 = f64::INFINITY;
const TICK: f64 = 25e-6;
/// How often sockets are read, a queued move asks to start, and a fault's queue is noted.
const READING: f64 = 0.002;
/// What TCP Small Queues lets a move keep in the qdisc: so much time, and at least these bytes.
const QDISC: (f64, f64) = (0.0025, 2e6);

/// Bytes in a packet, and TCP's least retransmission timeout.
const PACKET: f64 = 9000.0;
const RTO: f64 = 0.2;
/// What CUBIC takes off one stream's window for a loss.
const BACKOFF: f64 = 0.3;

/// A value that changes at given times.
#[derive(Clone, Debug)]
pub struct Steps<T>(pub Vec<(f64, T)>);

impl<T: Copy> Steps<T> {
    pub fn new(first: T) -> Self {
        Self(vec![(0.0, first)])
    }

    pub fn then(mut self, time: f64, value: T) -> Self {
        self.0.push((time, value));
        self
    }

    pub fn at(&self, time: f64) -> T {
        self.0[self.0[1..].partition_point(|&(from, _)| from <= time)].1
    }
}

#[derive(Clone, Debug)]
pub struct Host {
    /// A destination with a rate of 0 is cut off.
    pub gbit: Steps<f64>,
    /// Bytes that its shaper lets through at once.
    pub burst: f64,
    /// As a source: the operator's limit, and whether pings and faults pass the qdisc's queue.
    pub cap: Option<f64>,
    pub has_fair_queueing: bool,
    /// As a destination: the RTT, a random extra of up to `jitter`, and someone else's queue.
    pub rtt: f64,
    pub jitter: f64,
    pub other_queue: Steps<f64>,
    /// The queue that one move's TCP makes there, and how long its window takes to get so far.
    pub buffer: f64,
    pub ramp: f64,
    /// A guest from a host outside the model is in a long postcopy there.
    pub has_arrivals: Steps<bool>,
    /// The share of the packets to it that are lost.
    pub loss: f64,
    /// The share of its link that traffic with no congestion control takes.
    pub cross_traffic: Steps<f64>,
    /// As a source: how often a worker that waits for its turn wakes late, and by how much at most.
    pub late_wakeups: (f64, f64),
}

impl Host {
    pub fn new(gbit: f64) -> Self {
        Self {
            gbit: Steps::new(gbit),
            burst: 0.0,
            cap: None,
            has_fair_queueing: false,
            rtt: 100e-6,
            jitter: 0.0,
            other_queue: Steps::new(0.0),
            buffer: 0.005,
            ramp: 0.001,
            has_arrivals: Steps::new(false),
            loss: 0.0,
            cross_traffic: Steps::new(0.0),
            late_wakeups: (0.0, 0.0),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Move {
    pub from: usize,
    pub to: usize,
    /// It has pages for all of this time, so that runs can be compared moment by moment.
    pub life: Range<f64>,
    pub cap: Option<f64>,
    pub streams: f64,
    /// The most that its workers can build. 0 is a gap.
    pub sender_gbit: Steps<f64>,
    /// What is left of a frame on the wire.
    pub wire_share: Steps<f64>,
    pub converges_at: f64,
    pub handover_at: f64,
    /// From the drained link to the commit.
    pub pause: f64,
    pub is_brief: bool,
    /// From `handover_at` it waits for a reservation, and it sends nothing after its pause.
    pub forbids_postcopy: bool,
    /// How many of its vCPUs fault all the time in postcopy. Each waits for its answer.
    pub vcpus: usize,
    /// It is someone else's TCP, which no scheduler or destination knows of.
    pub is_foreign: bool,
    /// It is a copy ahead.
    pub is_background: bool,
}

impl Move {
    /// From the first host.
    pub fn to(to: usize) -> Self {
        Self {
            from: 0,
            to,
            life: 0.0..NEVER,
            cap: None,
            streams: 16.0,
            sender_gbit: Steps::new(200.0),
            wire_share: Steps::new(1.0),
            converges_at: NEVER,
            handover_at: NEVER,
            pause: 0.003,
            is_brief: false,
            forbids_postcopy: false,
            vcpus: 0,
            is_foreign: false,
            is_background: false,
        }
    }

    pub fn postcopy_from(self, handover_at: f64) -> Self {
        Self { handover_at, ..self }
    }
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub hosts: Vec<Host>,
    /// The oldest first.
    pub moves: Vec<Move>,
    pub duration: f64,
    /// Every move sends at once, with no scheduler.
    pub is_plain_tcp: bool,
}

/// What became of one move.
#[derive(Debug, Default)]
pub struct Outcome {
    /// Bytes in each [`BIN`].
    pub delivered: Vec<f64>,
    /// At each reading: the time, the queue that a fault would meet, and the path's reported rate.
    pub readings: Vec<(f64, f64, Option<f64>)>,
    pub started_at: Option<f64>,
    /// At the last reading, for how long it could have compressed a frame.
    pub slack: Duration,
    /// When its guest was paused, and the longest queue from then to the commit.
    pub pause: Option<(f64, f64)>,
}

/// A link's queue, as the time at which it will be empty.
#[derive(Clone, Default)]
struct Queue(f64);

impl Queue {
    fn push(&mut self, bytes: usize, host: &Host, time: f64) -> f64 {
        let rate = host.gbit.at(time) * GBIT * (1.0 - host.cross_traffic.at(time));
        self.0 = self.0.max(time - host.burst / rate) + bytes as f64 / rate;
        self.0.max(time)
    }
}

struct Node {
    scheduler: Scheduler,
    inflow: Inflow,
    arbiter: Arbiter,
    received: usize,
    outbound: Queue,
    inbound: Queue,
}

/// Frames, each with the time at which it moves on.
#[derive(Default)]
struct Frames {
    frames: VecDeque<(f64, usize)>,
    bytes: usize,
}

impl Frames {
    fn push(&mut self, time: f64, bytes: usize) {
        self.frames.push_back((time, bytes));
        self.bytes += bytes;
    }

    fn pop(&mut self, time: f64) -> Option<usize> {
        let (_, bytes) = self.frames.pop_front_if(|it| it.0 <= time)?;
        self.bytes -= bytes;
        Some(bytes)
    }
}

#[derive(Default)]
struct Run {
    migration: u64,
    flow: Option<FlowId>,
    unsent: Frames,
    in_qdisc: Frames,
    in_flight: Frames,
    /// For how long TCP's window has been the limit.
    window_age: f64,
    /// The size of the frame that waits for its turn, and when to ask again.
    waiting: Option<(usize, f64)>,
    built_at: f64,
    read_at: f64,
    ping: Ping,
    /// When the vCPUs have the answers to their faults.
    answered_at: f64,
    has_begun_handover: bool,
    clearing_since: Option<Instant>,
    /// When its destination began to count it as an arrival.
    arrived_at: Option<Instant>,
    outcome: Outcome,
}

impl Run {
    fn unacknowledged(&self) -> usize {
        self.unsent.bytes + self.in_qdisc.bytes + self.in_flight.bytes
    }
}

#[derive(Default)]
struct Ping {
    claim: Claim,
    sent_at: f64,
    pong_at: Option<f64>,
}

struct World<'a> {
    scenario: &'a Scenario,
    nodes: Vec<Node>,
    random: Xoshiro256PlusPlus,
    time: f64,
    now: Instant,
}

impl Scenario {
    pub fn run(&self) -> Vec<Outcome> {
        let epoch = Instant::now();
        let node = |host: &Host| Node {
            scheduler: Scheduler::new(host.cap.map(|it| (it * GBIT) as u64), epoch),
            inflow: Inflow::new(epoch),
            arbiter: Arbiter::default(),
            received: 0,
            outbound: Queue::default(),
            inbound: Queue::default(),
        };
        let (nodes, random) =
            (self.hosts.iter().map(node).collect(), SeedableRng::seed_from_u64(0));
        let mut world = World { scenario: self, nodes, random, time: 0.0, now: epoch };
        let mut runs = Vec::from_iter(
            (0..self.moves.len() as u64).map(|migration| Run { migration, ..Run::default() }),
        );
        runs.iter_mut().for_each(|it| it.outcome.delivered = vec![0.0; self.bins() + 1]);
        for tick in 0..(self.duration / TICK) as u32 {
            world.time = f64::from(tick) * TICK;
            world.now = epoch + Duration::from_secs_f64(world.time);
            self.moves.iter().zip(&mut runs).for_each(|(plan, run)| world.step(plan, run));
        }
        runs.into_iter().map(|run| run.outcome).collect()
    }

    pub fn plain_tcp(&self) -> Vec<Outcome> {
        Self { is_plain_tcp: true, ..self.clone() }.run()
    }

    pub fn bins(&self) -> usize {
        (self.duration / BIN).round() as usize
    }
}

impl World<'_> {
    fn step(&mut self, plan: &Move, run: &mut Run) {
        let (scheduler, now) = (&mut self.nodes[plan.from].scheduler, self.now);
        if !plan.life.contains(&self.time) {
            if let Some(id) = run.flow.take() {
                scheduler.close(id, now);
                run.arrived_at
                    .into_iter()
                    .for_each(|at| self.nodes[plan.to].inflow.end_arrival(at));
                for host in [plan.from, plan.to] {
                    self.nodes[host].arbiter.leave(MigrationId(run.migration));
                }
            }
            return;
        }
        if plan.is_foreign {
            while run.unsent.bytes < 1 << 20 {
                run.unsent.push(self.time, (self.rate(plan) * 200e-6).max(PACKET) as usize);
            }
            return self.transmit(None, plan, run);
        }
        let (to, cap) = ([192, 0, 2, plan.to as u8], plan.cap.map(|it| (it * GBIT) as u64));
        let id = *run.flow.get_or_insert_with(|| scheduler.open(to.into(), cap, now));
        if plan.is_background {
            scheduler.set_background(id);
        }
        self.transmit(Some(id), plan, run);
        self.ping(id, plan, run);
        self.answer_faults(id, plan, run);
        if self.time >= run.read_at {
            run.read_at = self.time + READING;
            self.read(id, plan, run);
        }
        let is_paused = self.hand_over(id, plan, run);
        if run.outcome.started_at.is_some() {
            self.send(id, plan, run, is_paused);
        }
    }

    fn read(&mut self, id: FlowId, plan: &Move, run: &mut Run) {
        let (queue, rate) = (self.queue(plan), self.rate(plan));
        let (scheduler, now) = (&mut self.nodes[plan.from].scheduler, self.now);
        let must_start = self.scenario.is_plain_tcp || self.time >= plan.handover_at;
        if run.outcome.started_at.is_none() && (must_start || scheduler.try_start(id, now)) {
            scheduler.dequeue(id);
            run.outcome.started_at = Some(self.time);
        }
        if (plan.converges_at..plan.handover_at).contains(&self.time) {
            scheduler.set_converging(id, true);
        }
        scheduler.set_remaining(id, ((plan.life.end - self.time) * rate) as u64);
        let queues =
            SocketQueues { qdisc: run.in_qdisc.bytes, unacknowledged: run.unacknowledged() };
        scheduler.on_socket_queues(id, queues, now);
        let reported = scheduler.rate(id).map(|it| it / GBIT);
        run.outcome.slack = scheduler.slack(id, 0, now);
        run.outcome.readings.push((self.time, queue, reported));
    }

    /// Does as `source::precopy` and `source::runner`. Says whether no new frame is to be built.
    fn hand_over(&mut self, id: FlowId, plan: &Move, run: &mut Run) -> bool {
        if self.time < plan.handover_at || self.scenario.is_plain_tcp {
            return false;
        }
        let queue = self.queue(plan);
        let (scheduler, now) = (&mut self.nodes[plan.from].scheduler, self.now);
        let is_delivered = run.unacknowledged() == 0;
        if plan.forbids_postcopy && !run.has_begun_handover {
            if is_delivered && run.waiting.is_none() {
                scheduler.reserve(id);
            }
            if !(scheduler.is_cleared(id, now) && scheduler.queue(id).is_zero()) {
                return true;
            }
        }
        if !std::mem::replace(&mut run.has_begun_handover, true) {
            scheduler.begin_handover(id, plan.is_brief || plan.forbids_postcopy, now);
        }
        match &mut run.outcome.pause {
            Some((at, _)) if self.time > *at + plan.pause => {
                run.clearing_since.take().inspect(|_| scheduler.end_handover(id, now));
                return plan.forbids_postcopy;
            }
            Some((_, longest)) => *longest = queue.max(*longest),
            None if !is_delivered => {}
            None if scheduler.clear_link(id, *run.clearing_since.get_or_insert(now), now) => {
                run.outcome.pause = Some((self.time, queue));
                if !plan.forbids_postcopy {
                    self.nodes[plan.to].inflow.begin_arrival(*run.arrived_at.insert(now));
                }
            }
            None => {}
        }
        true
    }

    /// Does as the workers.
    fn send(&mut self, id: FlowId, plan: &Move, run: &mut Run, is_paused: bool) {
        let (time, now, is_plain) = (self.time, self.now, self.scenario.is_plain_tcp);
        let plain_bytes = (self.rate(plan) * 200e-6) as usize;
        let scheduler = &mut self.nodes[plan.from].scheduler;
        let most = if is_plain { plain_bytes } else { scheduler.path_of(id).frame_bytes() };
        let most = most.clamp(32 << 10, 512 << 10);
        let sender_rate = if is_paused { 0.0 } else { plan.sender_gbit.at(time) * GBIT };
        loop {
            let is_full = run.unsent.bytes as f64 >= plan.streams * most as f64;
            scheduler.set_sockets_full(id, is_full && sender_rate > 0.0, now);
            let bytes = match run.waiting {
                Some((_, ask_at)) if time < ask_at => return,
                Some((bytes, _)) => {
                    let wait = scheduler.next_turn(id, now) - now;
                    if !wait.is_zero() {
                        let (chance, most) = self.scenario.hosts[plan.from].late_wakeups;
                        let is_late = chance > 0.0 && self.random.random_bool(chance);
                        let late = if is_late { most * self.random.random::<f64>() } else { 0.0 };
                        let ask_at = time + wait.min(POLL).as_secs_f64() + late;
                        return run.waiting = Some((bytes, ask_at));
                    }
                    scheduler.on_turn(id, bytes, now);
                    run.waiting = None;
                    bytes
                }
                None if is_full || sender_rate == 0.0 || time < run.built_at => return,
                None => {
                    let bytes =
                        most.min((plan.wire_share.at(time) * f64::from(512 << 10)) as usize);
                    run.built_at = run.built_at.max(time - TICK) + bytes as f64 / sender_rate;
                    if !(is_plain || scheduler.on_ready(id, bytes, now)) {
                        return run.waiting = Some((bytes, time));
                    }
                    bytes
                }
            };
            run.unsent.push(time, bytes);
        }
    }

    /// Does as TCP and the network.
    fn transmit(&mut self, id: Option<FlowId>, plan: &Move, run: &mut Run) {
        let (time, [from, to]) =
            (self.time, [plan.from, plan.to].map(|it| &self.scenario.hosts[it]));
        let share = plan.streams / 16.0 * (0.1 + run.window_age / to.ramp).min(1.0);
        let window = share * self.rate(plan) * (to.rtt + to.jitter + to.buffer);
        while (run.in_qdisc.bytes as f64) < QDISC.1.max(QDISC.0 * from.gbit.at(time) * GBIT) {
            if (run.in_qdisc.bytes + run.in_flight.bytes) as f64 >= window {
                run.window_age += TICK;
                break;
            }
            let Some(bytes) = run.unsent.pop(time) else { break };
            run.in_qdisc.push(self.nodes[plan.from].outbound.push(bytes, from, time), bytes);
        }
        while let Some(bytes) = run.in_qdisc.pop(time) {
            let is_cut = to.gbit.at(time) == 0.0;
            let left_at =
                if is_cut { time } else { self.nodes[plan.to].inbound.push(bytes, to, time) };
            let mut acked_at = left_at + self.rtt(plan);
            if self.chance(to.loss * bytes as f64 / PACKET) {
                // SACK repairs it in an RTT, and one of the streams backs off.
                acked_at += to.rtt;
                run.window_age = run.window_age.min(to.ramp) * (1.0 - BACKOFF / plan.streams);
            }
            run.in_flight.push(acked_at, bytes);
        }
        while let Some(bytes) = (to.gbit.at(time) > 0.0).then(|| run.in_flight.pop(time)).flatten()
        {
            run.outcome.delivered[(time / BIN) as usize] += bytes as f64;
            if let Some(id) = id {
                self.nodes[plan.to].received += bytes;
                self.nodes[plan.from].scheduler.on_ack(id, bytes, self.now);
            }
        }
    }

    fn ping(&mut self, id: FlowId, plan: &Move, run: &mut Run) {
        let (time, now, to) = (self.time, self.now, &self.scenario.hosts[plan.to]);
        let elapsed = Duration::from_secs_f64(time - run.ping.sent_at);
        let migration = MigrationId(run.migration);
        match run.ping.pong_at {
            None if elapsed >= self.nodes[plan.from].scheduler.ping_interval(id, now)
                || time == 0.0 =>
            {
                let pong_at = Some(time + self.round_trip(plan));
                let claim = self.nodes[plan.from].scheduler.claim(id, now);
                self.nodes[plan.from].arbiter.on_claim(migration, claim);
                run.ping = Ping { claim, sent_at: time, pong_at };
            }
            Some(at) if time >= at && to.gbit.at(time) > 0.0 => {
                let demand = self.nodes[plan.from].scheduler.demand(id, now);
                let Node { inflow, received, .. } = &mut self.nodes[plan.to];
                inflow.on_received(std::mem::take(received), now);
                let mut advice = inflow.on_ping(&plan.from.to_string(), demand, now);
                advice.needs_short_queues |= to.has_arrivals.at(time);
                self.nodes[plan.from].scheduler.on_pong(id, elapsed, advice, now);
                let grants = [plan.from, plan.to].map(|host| {
                    let arbiter = &mut self.nodes[host].arbiter;
                    arbiter.join(migration);
                    arbiter.on_claim(migration, run.ping.claim);
                    arbiter.on_ping(migration, now)
                });
                self.nodes[plan.from].scheduler.on_grants(id, grants, now);
                run.ping.pong_at = None;
            }
            _ => {}
        }
    }

    /// Answers pass the scheduler by, and count as delivered.
    fn answer_faults(&mut self, id: FlowId, plan: &Move, run: &mut Run) {
        let (time, [from, to]) =
            (self.time, [plan.from, plan.to].map(|it| &self.scenario.hosts[it]));
        if plan.vcpus == 0
            || time < plan.handover_at.max(run.answered_at)
            || to.gbit.at(time) == 0.0
        {
            return;
        }
        let bytes = plan.vcpus * 4096;
        run.answered_at = time + self.round_trip(plan);
        self.nodes[plan.from].outbound.push(bytes, from, time);
        self.nodes[plan.to].inbound.push(bytes, to, time);
        self.nodes[plan.to].received += bytes;
        self.nodes[plan.from].scheduler.on_sent_urgently(id, bytes, self.now);
        run.outcome.delivered[(time / BIN) as usize] += bytes as f64;
    }

    /// How long one small packet and its answer take. Only a timeout shows that it was lost.
    fn round_trip(&mut self, plan: &Move) -> f64 {
        let is_lost = self.chance(self.scenario.hosts[plan.to].loss);
        self.queue(plan) + self.rtt(plan) + if is_lost { RTO } else { 0.0 }
    }

    fn chance(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.random.random::<f64>() < chance
    }

    /// Bytes a second.
    fn rate(&self, plan: &Move) -> f64 {
        let [from, to] = [plan.from, plan.to].map(|it| self.scenario.hosts[it].gbit.at(self.time));
        from.min(to) * GBIT
    }

    fn rtt(&mut self, plan: &Move) -> f64 {
        let to = &self.scenario.hosts[plan.to];
        to.rtt + to.other_queue.at(self.time) + to.jitter * self.random.random::<f64>()
    }

    /// How long a small packet would wait on the way.
    fn queue(&self, plan: &Move) -> f64 {
        let is_fair = self.scenario.hosts[plan.from].has_fair_queueing;
        let outbound = if is_fair { 0.0 } else { self.nodes[plan.from].outbound.0 };
        (outbound - self.time).max(0.0) + (self.nodes[plan.to].inbound.0 - self.time).max(0.0)
    }
}
