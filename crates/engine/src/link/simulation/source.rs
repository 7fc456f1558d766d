//! The threads of `source::streams`, `source::session` and `source::driver`, as events. They make
//! the same calls on the scheduler, in the same order.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use rand::RngExt;

use super::super::path::SocketQueues;
use super::super::scheduler::{FlowId, Scheduler, Turn, Writer as State};
use super::scenario::{Move, largest_segment};
use super::tcp::{MIN_RTO, Tcp};
use super::world::{self, BIN, Outcome, Owner, Sender, Socket, World};

const STREAMS: usize = 16;
const PAGE_BYTES: usize = 4096;
const MIN_FRAME_BYTES: usize = 32 << 10;
const MAX_FRAME_BYTES: usize = 512 << 10;
const HEADER_BYTES: usize = 100;

/// How often the sockets are read, and a queued move asks to start.
const POLL: f64 = 0.002;

/// What building or writing a frame costs, however small it is.
const SYSTEM_CALLS: f64 = 10e-6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriterId {
    pub migration: usize,
    stream: usize,
}

pub enum Event {
    Poll,
    Ping,
    Fault,
    /// A ping or an answer to a fault has left the host.
    Departed {
        sent_at: f64,
        answer_bytes: Option<usize>,
    },
    Pong {
        sent_at: f64,
    },
    Placed {
        bytes: usize,
    },
    /// A writer runs, unless it has been given another time since.
    Run {
        stream: usize,
        ticket: u64,
    },
}

pub struct Migration {
    /// `None` before and after its life, and with no scheduler.
    flow: Option<FlowId>,
    is_open: bool,
    in_postcopy: bool,
    writers: Vec<Writer>,
    wire_bytes_per_page: usize,
    urgent_bytes: usize,
    pub outcome: Outcome,
}

struct Writer {
    socket: usize,
    state: State,
    frame_bytes: usize,
    /// Half of `TCP_NOTSENT_LOWAT`: the socket is writable with less unsent than this.
    low_water: usize,
    ticket: u64,
    runs_at: f64,
    is_waking: bool,
}

impl World<'_> {
    pub fn add_migration(&mut self, plan: &Move) {
        let migration = self.migrations.len();
        let segment = largest_segment(self.scenario.rate(plan.route, 0.0));
        let writers = (0..STREAMS).map(|stream| {
            let tcp = Tcp::new(self.scenario.routes[plan.route].rtt, segment);
            self.sockets.push(Socket { tcp, owner: Owner::Writer(WriterId { migration, stream }) });
            Writer {
                socket: self.sockets.len() - 1,
                state: State::Idle,
                frame_bytes: 0,
                low_water: 0,
                ticket: 0,
                runs_at: f64::INFINITY,
                is_waking: false,
            }
        });
        let delivered = vec![0.0; (self.scenario.duration / BIN) as usize + 1];
        self.migrations.push(Migration {
            flow: None,
            is_open: false,
            in_postcopy: false,
            writers: writers.collect(),
            wire_bytes_per_page: PAGE_BYTES,
            urgent_bytes: 0,
            outcome: Outcome {
                waited: vec![false; delivered.len()],
                delivered,
                ..Outcome::default()
            },
        });
        // Moves that start together are opened in the order of their age.
        self.after(plan.life.start + 1e-6 * migration as f64, migration, Event::Poll);
    }

    pub fn on_source_event(&mut self, index: usize, event: Event) {
        if self.now >= self.scenario.moves[index].life.end {
            return self.close(index);
        }
        match event {
            Event::Poll => self.poll(index),
            Event::Ping => self.send_sparse(index, self.now, None),
            Event::Fault => self.answer_fault(index),
            Event::Departed { sent_at, answer_bytes } => {
                self.on_sparse(index, sent_at, answer_bytes)
            }
            Event::Pong { sent_at } => self.on_pong(index, self.now - sent_at),
            Event::Placed { bytes } => self.on_placed(index, bytes),
            Event::Run { stream, ticket } => {
                if self.migrations[index].writers[stream].ticket == ticket {
                    self.run_writer(WriterId { migration: index, stream });
                }
            }
        }
    }

    fn after(&mut self, delay: f64, index: usize, event: Event) {
        self.at(self.now + delay, world::Event::Source(index, event));
    }

    fn wake_up_time(&mut self) -> f64 {
        let (share, most) = self.scenario.host.late_wake_ups;
        let late =
            if self.random.random_bool(share) { most * self.random.random::<f64>() } else { 0.0 };
        late + self.exponential(self.scenario.host.wake_up)
    }

    /// As `Flow::change`.
    fn change<T>(
        &mut self,
        index: usize,
        change: impl FnOnce(&mut Scheduler, FlowId, Instant) -> T,
    ) -> Option<T> {
        let (flow, now) = (self.migrations[index].flow?, self.instant());
        let outcome = change(&mut self.turns.scheduler, flow, now);
        self.grant_turns();
        Some(outcome)
    }

    fn grant_turns(&mut self) {
        let mut woken = Vec::new();
        self.turns.grant(self.instant(), |&writer| woken.push(writer));
        woken.into_iter().for_each(|writer| self.wake(writer));
    }
}

/// The driver and the dispatcher.
impl World<'_> {
    fn open(&mut self, index: usize) {
        let (plan, now) = (&self.scenario.moves[index], self.instant());
        let to = IpAddr::from([192, 0, 2, plan.route as u8]);
        let migration = &mut self.migrations[index];
        migration.is_open = true;
        migration.flow =
            (self.sender != Sender::PlainTcp).then(|| self.turns.open(to, plan.cap, now));
        if migration.flow.is_some() {
            self.after(0.0, index, Event::Ping);
        }
        (0..plan.faults.vcpus).for_each(|_| self.after(0.0, index, Event::Fault));
    }

    fn close(&mut self, index: usize) {
        if let Some(flow) = self.migrations[index].flow.take() {
            self.turns.close(flow, self.instant());
            self.grant_turns();
        }
    }

    fn poll(&mut self, index: usize) {
        if !self.migrations[index].is_open {
            self.open(index);
        }
        let plan = &self.scenario.moves[index];
        let in_postcopy = plan.in_postcopy.at(self.now);
        if self.migrations[index].outcome.started_at.is_none()
            && (in_postcopy || self.change(index, Scheduler::try_start) != Some(false))
        {
            self.change(index, |scheduler, flow, _| scheduler.dequeue(flow));
            self.migrations[index].outcome.started_at = Some(self.now);
            (0..STREAMS).for_each(|stream| self.wake(WriterId { migration: index, stream }));
        }
        if std::mem::replace(&mut self.migrations[index].in_postcopy, in_postcopy) != in_postcopy {
            self.change(index, |scheduler, flow, now| scheduler.set_urgent(flow, in_postcopy, now));
        }
        let remaining = (plan.life.end - self.now) * self.scenario.rate(plan.route, self.now);
        let mut queues = SocketQueues::default();
        for writer in &self.migrations[index].writers {
            let tcp = &self.sockets[writer.socket].tcp;
            queues.qdisc += tcp.in_qdisc;
            queues.unacknowledged += tcp.unsent + tcp.in_flight;
        }
        let is_held = self.change(index, |scheduler, flow, now| {
            scheduler.set_remaining(flow, remaining as u64);
            scheduler.on_socket_queues(flow, queues, now);
            scheduler.is_held(flow, now)
        });
        let Outcome { waited, started_at, .. } = &mut self.migrations[index].outcome;
        waited[(self.now / BIN) as usize] |= started_at.is_none() || is_held == Some(true);
        self.after(POLL, index, Event::Poll);
    }

    fn frame_bytes(&self, index: usize) -> usize {
        let bytes = match self.migrations[index].flow {
            Some(flow) => self.turns.scheduler.frame_bytes(flow),
            None => {
                (1e-3 * self.scenario.rate(self.scenario.moves[index].route, self.now)) as usize
            }
        };
        bytes.clamp(MIN_FRAME_BYTES, MAX_FRAME_BYTES)
    }
}

/// Writers.
impl World<'_> {
    pub fn on_socket_drained(&mut self, id: WriterId) {
        if self.writer(id).state == State::SocketFull && self.has_room(id) {
            self.wake(id);
        }
    }

    fn run_writer(&mut self, id: WriterId) {
        let writer = self.writer(id);
        (writer.runs_at, writer.is_waking) = (f64::INFINITY, false);
        match self.writer(id).state {
            State::Idle => self.build(id),
            State::Building => self.request_turn(id),
            State::Ready => self.await_turn(id),
            State::Writing => self.finish_write(id),
            State::SocketFull => self.rest(id),
        }
    }

    fn build(&mut self, id: WriterId) {
        let Some(wire_share) = self.scenario.moves[id.migration].wire_share.at(self.now) else {
            return self.run_in(POLL, id);
        };
        let frame_bytes = self.frame_bytes(id.migration);
        let per_page = &mut self.migrations[id.migration].wire_bytes_per_page;
        let pages = (frame_bytes / *per_page).clamp(1, MAX_FRAME_BYTES / PAGE_BYTES);
        let bytes = HEADER_BYTES + (wire_share * (pages * PAGE_BYTES) as f64) as usize;
        *per_page = ((7 * *per_page + bytes / pages) / 8).clamp(1, PAGE_BYTES);
        let writer = self.writer(id);
        writer.frame_bytes = bytes;
        writer.low_water = (frame_bytes + 1).next_multiple_of(MIN_FRAME_BYTES);
        self.enter(id, State::Building);
        self.run_in(SYSTEM_CALLS + (pages * PAGE_BYTES) as f64 / self.scenario.host.build_rate, id);
    }

    fn request_turn(&mut self, id: WriterId) {
        let (bytes, now) = (self.writer(id).frame_bytes, self.instant());
        let flow = self.migrations[id.migration].flow;
        if flow.is_none_or(|flow| self.turns.request(flow, State::Building, || id, bytes, now)) {
            return self.start_write(id);
        }
        self.writer(id).state = State::Ready;
        self.await_turn(id);
    }

    fn await_turn(&mut self, id: WriterId) {
        let flow = self.migrations[id.migration].flow.expect("only a scheduler makes writers wait");
        // It is awake, so to wake it has no effect.
        self.writer(id).is_waking = true;
        self.grant_turns();
        self.writer(id).is_waking = false;
        match self.turns.poll(flow, |&it| it == id) {
            Turn::Now => self.start_write(id),
            Turn::At(time) => {
                let sleep = (time - self.instant()).as_secs_f64() + 2e-9 + self.wake_up_time();
                self.run_in(sleep, id);
            }
            Turn::Blocked => {}
        }
    }

    fn start_write(&mut self, id: WriterId) {
        self.writer(id).state = State::Writing;
        let copying = self.writer(id).frame_bytes as f64 / self.scenario.host.write_rate;
        self.run_in(SYSTEM_CALLS + copying, id);
    }

    fn finish_write(&mut self, id: WriterId) {
        let Writer { socket, frame_bytes, .. } = *self.writer(id);
        self.sockets[socket].tcp.write(frame_bytes);
        self.transmit(socket);
        if self.has_room(id) { self.rest(id) } else { self.enter(id, State::SocketFull) }
    }

    /// Waits for the dispatcher's next batch.
    fn rest(&mut self, id: WriterId) {
        self.enter(id, State::Idle);
        self.wake(id);
    }

    fn enter(&mut self, id: WriterId, to: State) {
        let from = std::mem::replace(&mut self.writer(id).state, to);
        self.change(id.migration, |scheduler, flow, now| scheduler.on_writer(flow, from, to, now));
    }

    /// A thread that is already waking, or whose timer is about to fire, wakes no sooner for this.
    fn wake(&mut self, id: WriterId) {
        let (delay, now) = (self.wake_up_time(), self.now);
        let writer = self.writer(id);
        if !std::mem::replace(&mut writer.is_waking, true) && now + delay < writer.runs_at {
            self.run_in(delay, id);
            self.writer(id).is_waking = true;
        }
    }

    fn run_in(&mut self, delay: f64, id: WriterId) {
        let runs_at = self.now + delay;
        let writer = self.writer(id);
        (writer.runs_at, writer.is_waking) = (runs_at, false);
        writer.ticket += 1;
        let ticket = writer.ticket;
        self.after(delay, id.migration, Event::Run { stream: id.stream, ticket });
    }

    fn has_room(&self, id: WriterId) -> bool {
        let writer = &self.migrations[id.migration].writers[id.stream];
        self.sockets[writer.socket].tcp.unsent < writer.low_water
    }

    fn writer(&mut self, id: WriterId) -> &mut Writer {
        &mut self.migrations[id.migration].writers[id.stream]
    }
}

/// Acknowledgements, pings and faults.
impl World<'_> {
    pub fn on_delivered(&mut self, id: WriterId, bytes: usize) {
        self.migrations[id.migration].outcome.delivered[(self.now / BIN) as usize] += bytes as f64;
        let socket = self.writer(id).socket;
        while let Some(bytes) = self.sockets[socket].tcp.take_delivered() {
            if self.migrations[id.migration].flow.is_some() {
                // A thread wakes at each end.
                let delay = self.wake_up_time() + self.wake_up_time();
                self.after(delay, id.migration, Event::Placed { bytes });
            }
        }
    }

    fn on_placed(&mut self, index: usize, bytes: usize) {
        let migration = &mut self.migrations[index];
        if self.sender == Sender::NeverMeasuresAgain && migration.in_postcopy {
            return;
        }
        let urgent_bytes = std::mem::take(&mut migration.urgent_bytes);
        self.change(index, |scheduler, flow, now| {
            scheduler.on_sent_urgently(flow, urgent_bytes, now);
            scheduler.on_ack(flow, bytes, now);
        });
    }

    fn answer_fault(&mut self, index: usize) {
        let Migration { in_postcopy: true, urgent_bytes, .. } = &mut self.migrations[index] else {
            let gap = self.exponential(POLL);
            return self.after(gap, index, Event::Fault);
        };
        let bytes = self.scenario.moves[index].faults.answer_bytes;
        *urgent_bytes += bytes;
        self.send_sparse(index, self.now, Some(bytes));
    }

    /// Sends a ping or an answer, on a connection that has no backlog of its own.
    fn send_sparse(&mut self, index: usize, sent_at: f64, answer_bytes: Option<usize>) {
        let queue = self.qdisc.delay(self.now);
        self.qdisc.push(answer_bytes.unwrap_or(HEADER_BYTES), self.now);
        self.after(queue, index, Event::Departed { sent_at, answer_bytes });
    }

    fn on_sparse(&mut self, index: usize, sent_at: f64, answer_bytes: Option<usize>) {
        let plan = &self.scenario.moves[index];
        let (bottleneck, wire) = &mut self.paths[plan.route];
        let (bytes, queue) = (answer_bytes.unwrap_or(HEADER_BYTES), bottleneck.delay(self.now));
        let (queued, left_at) = bottleneck.offer(bytes, self.now);
        if queued < bytes || wire.lose(bytes, self.now) > 0 {
            return self.after(MIN_RTO, index, Event::Departed { sent_at, answer_bytes });
        }
        // A thread wakes to send it, one at the destination, and one for the reply.
        let delay = wire.reply_at(left_at) - self.now;
        let delay = delay + (0..3).map(|_| self.wake_up_time()).sum::<f64>();
        if answer_bytes.is_none() {
            return self.after(delay, index, Event::Pong { sent_at });
        }
        let outcome = &mut self.migrations[index].outcome;
        outcome.fault_queues.push((sent_at, self.now - sent_at + queue));
        outcome.delivered[(self.now / BIN) as usize] += bytes as f64;
        let run_time = self.exponential(plan.faults.run_time);
        self.after(delay + run_time, index, Event::Fault);
    }

    fn on_pong(&mut self, index: usize, rtt: f64) {
        let route = &self.scenario.routes[self.scenario.moves[index].route];
        let has_arrivals = route.has_arrivals.at(self.now);
        let interval = self.change(index, |scheduler, flow, now| {
            scheduler.on_pong(flow, Duration::from_secs_f64(rtt), has_arrivals, now);
            scheduler.ping_interval(flow).as_secs_f64()
        });
        let sleep =
            (interval.expect("only a scheduler pings") - rtt).max(0.0) + self.wake_up_time();
        self.after(sleep, index, Event::Ping);
    }
}
