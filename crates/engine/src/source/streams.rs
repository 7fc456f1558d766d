//! The threads that move one session's pages.
//!
//! One dispatcher gives each batch to a connection whose socket has room. That connection's writer
//! reads, compresses and encrypts it, and writes it when the link says so. Its reader takes
//! acknowledgements, and answers fetches itself.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver as Jobs;
use decant_protocol::backlog::Batch;
use decant_protocol::compression::{self, Codec};
use decant_protocol::frame::{Header, Kind, Malformed};
use decant_protocol::handshake::Lane;
use decant_protocol::message::{FAILOVER, Fetch, JOINT_ANSWERS, ToDestination, ToSource};
use decant_protocol::pages::{Builder, MAX_DATA_PAGES};
use decant_protocol::{BatchId, PAGE_BYTES, Page, PageSet, Round, StreamId, delta};
use parking_lot::{Condvar, Mutex};

use super::dialer::{Control, Dialer, Input, Job};
use super::outbox::{Outbox, Work};
use super::pool::Pool;
use crate::haste;
use crate::link::SocketQueues;
use crate::net::{Connection, Error, Receiver, Sender};
use crate::silence::TICK;

/// More fetches in one answer would keep the first of them waiting.
const FETCHES_PER_ANSWER: usize = 8;

/// Shorter frames would cost more in system calls than they save a fault.
const MIN_FRAME_BYTES: usize = 32 << 10;

/// How often the link is told what the sockets hold.
const SOCKET_POLL: Duration = Duration::from_millis(2);

/// The pool, and the socket and the writer of each of its connections.
pub struct Connections {
    pub pool: Pool,
    /// Why the control connection broke.
    pub control_error: Option<Error>,
    handles: BTreeMap<StreamId, Handle>,
    /// Those whose sockets have no room.
    full: BTreeSet<StreamId>,
    is_closed: bool,
}

/// Dropping it closes the connection, which stops both its threads.
struct Handle {
    sender: Sender,
    jobs: crossbeam_channel::Sender<Job>,
    /// Its writer has no batch, and its socket has room for one.
    is_idle: bool,
    last_batch: BatchId,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.sender.close();
        _ = self.jobs.send(Job::Stop);
    }
}

impl Connections {
    pub fn new(pool: Pool) -> Self {
        Self {
            pool,
            control_error: None,
            handles: BTreeMap::new(),
            full: BTreeSet::new(),
            is_closed: false,
        }
    }

    /// Gives the jobs for its writer.
    pub fn add(&mut self, id: StreamId, sender: Sender) -> Jobs<Job> {
        let (give, jobs) = crossbeam_channel::unbounded();
        let handle = Handle { sender, jobs: give, is_idle: true, last_batch: BatchId::default() };
        if !self.is_closed {
            self.handles.insert(id, handle);
        }
        jobs
    }

    pub fn remove(&mut self, id: StreamId) {
        self.handles.remove(&id);
    }

    pub fn close(&mut self) {
        self.is_closed = true;
        self.handles.clear();
    }

    pub fn control(&self) -> Option<Control> {
        self.handles.get(&self.pool.control()).map(|handle| Control(handle.jobs.clone()))
    }

    pub fn control_address(&self) -> Option<SocketAddr> {
        self.handles.get(&self.pool.control())?.sender.local_address().ok()
    }

    pub fn tell(&self, id: StreamId, message: ToDestination) {
        self.give(id, Job::Tell(message));
    }

    fn give(&self, id: StreamId, job: Job) {
        if let Some(handle) = self.handles.get(&id) {
            _ = handle.jobs.send(job);
        }
    }

    /// The connection that should take the next batch, if one can now.
    fn idle(&mut self, is_retransmission: bool) -> Option<(StreamId, &mut Handle)> {
        let carriers = self.pool.carriers(is_retransmission, Instant::now());
        let idle = self.handles.iter_mut().filter(|(id, it)| it.is_idle && carriers.contains(id));
        idle.min_by_key(|(_, handle)| handle.last_batch).map(|(&id, handle)| (id, handle))
    }

    fn socket_queues(&self) -> SocketQueues {
        let queues = self.handles.values().map(|handle| handle.sender.queues());
        queues.fold(SocketQueues::default(), |sum, it| SocketQueues {
            qdisc: sum.qdisc + it.qdisc,
            unacknowledged: sum.unacknowledged + it.unacknowledged,
        })
    }
}

pub struct Streams<'a> {
    pub dialer: &'a Dialer,
    pub outbox: &'a Outbox,
    pub connections: Mutex<Connections>,
    /// For the dispatcher: a connection of the pool may be idle.
    pub idle: Condvar,
    /// Of the pages read lately, after zero pages were left out and the rest compressed.
    pub wire_bytes_per_page: AtomicUsize,
    pub features: BTreeSet<String>,
    /// For the session: the pool may have actions.
    pub wake: crossbeam_channel::Sender<()>,
    pub finals: crossbeam_channel::Sender<PageSet>,
}

/// What a connection's writer keeps from frame to frame.
struct Writer<'a> {
    stream: StreamId,
    sender: &'a Sender,
    builder: Builder,
    codec: Option<Codec>,
}

impl Streams<'_> {
    pub fn is_over(&self) -> bool {
        self.outbox.is_closed() || self.connections.lock().is_closed
    }

    /// Hands out work for as long as the session lasts.
    pub fn dispatch(&self) {
        let (flow, mut polled_at) = (&self.dialer.flow, Instant::now());
        while !self.is_over() {
            if polled_at.elapsed() >= SOCKET_POLL {
                let queues = self.connections.lock().socket_queues();
                flow.on_socket_queues(queues);
                polled_at = Instant::now();
            }
            match self.outbox.work(self.batch_pages(), TICK) {
                Some(Work::Send { is_retransmission }) => self.launch(is_retransmission),
                Some(Work::Scan) => {
                    let connections = self.connections.lock();
                    for stream in connections.pool.carriers(true, Instant::now()) {
                        connections.give(stream, Job::Scan);
                    }
                    drop(connections);
                    self.outbox.await_scan(TICK);
                }
                None => {}
            }
        }
    }

    fn frame_bytes(&self) -> usize {
        self.dialer.flow.frame_bytes().clamp(MIN_FRAME_BYTES, MAX_DATA_PAGES as usize * PAGE_BYTES)
    }

    /// How many pages make a frame, going by how much the last ones shrank.
    fn batch_pages(&self) -> u32 {
        let pages = self.frame_bytes() / self.wire_bytes_per_page.load(Ordering::Relaxed);
        pages.clamp(1, MAX_DATA_PAGES as usize) as u32
    }

    fn on_sealed(&self, batch: &Batch, bytes: usize) {
        if let Some(per_page) = bytes.checked_div(batch.data_pages() as usize) {
            // A race between two writers only loses a sample.
            let smoothed = (7 * self.wire_bytes_per_page.load(Ordering::Relaxed) + per_page) / 8;
            self.wire_bytes_per_page.store(smoothed.clamp(1, PAGE_BYTES), Ordering::Relaxed);
        }
    }

    fn launch(&self, is_retransmission: bool) {
        let mut connections = self.connections.lock();
        let Some((stream, handle)) = connections.idle(is_retransmission) else {
            self.idle.wait_for(&mut connections, TICK);
            return;
        };
        if let Some((id, batch)) = self.outbox.launch(stream) {
            (handle.is_idle, handle.last_batch) = (false, id);
            _ = handle.jobs.send(Job::Send(id, batch));
        }
    }

    /// Runs a connection of the pool until it fails or is closed. Silence alone never closes it.
    pub fn run(&self, id: StreamId, lane: Lane, connection: Connection, jobs: &Jobs<Job>) {
        let connection = connection.with_patience(None);
        let Connection { sender, mut receiver, .. } =
            if lane == Lane::Urgent { connection.eager() } else { connection };
        thread::scope(|scope| {
            crate::spawn_scoped(
                scope,
                if lane == Lane::Urgent { "urgent" } else { "acks" },
                || {
                    let Err(error) = self.read(id, lane, &mut receiver, &sender);
                    tracing::debug!(?lane, %error, "a connection ended");
                    let mut connections = self.connections.lock();
                    if id == connections.pool.control() {
                        connections.control_error = Some(error);
                    }
                    connections.pool.close(id, Instant::now());
                    connections.remove(id);
                    _ = self.wake.try_send(());
                },
            );
            // A write that fails closes the connection, and the reader reports that.
            _ = self.write(id, &sender, jobs);
        });
        self.outbox.retransmit(|stream| stream == id);
    }

    fn write(&self, stream: StreamId, sender: &Sender, jobs: &Jobs<Job>) -> Result<(), Error> {
        let mut writer = Writer {
            stream,
            sender,
            builder: Builder::default(),
            codec: self.features.contains(compression::FEATURE).then(Codec::default),
        };
        while let Ok(job) = jobs.recv() {
            match job {
                Job::Send(id, batch) => {
                    self.send(&mut writer, id, &batch)?;
                    if let Some(handle) = self.connections.lock().handles.get_mut(&stream) {
                        handle.is_idle = true;
                    }
                    self.idle.notify_one();
                }
                Job::Scan => {
                    while let Some((id, verdict)) = self.outbox.verdict(stream) {
                        self.send(&mut writer, id, &verdict)?;
                    }
                }
                Job::Tell(message) => sender.tell(&message),
                Job::Stop => break,
            }
        }
        Ok(())
    }

    /// Returns when the socket has room for another frame, so that pages are read as late as they
    /// can be, and a slow stream gets few.
    fn send(&self, writer: &mut Writer, id: BatchId, batch: &Batch) -> Result<(), Error> {
        if !self.read_pages(batch, &mut writer.builder) {
            return Ok(());
        }
        self.dialer.this.count_pages(&writer.builder);
        let plain = writer.builder.finish();
        let codec = writer.codec.as_mut().filter(|_| self.dialer.flow.is_link_bound());
        let (kind, body) = match codec.and_then(|codec| codec.pack(plain)) {
            Some(packed) => (Kind::PackedPages, packed),
            None => (Kind::Pages, plain),
        };
        self.outbox.encoded(batch, body.len());
        let header = Header { kind, label: writer.sender.label(), round: batch.round, batch: id };
        let mut frame = writer.sender.seal(header, body)?;
        self.on_sealed(batch, frame.bytes());
        writer.sender.limit_unsent((self.frame_bytes() + 1).next_multiple_of(MIN_FRAME_BYTES));
        // Verdicts are small and the guest waits for them. Pings must not wait behind a frame.
        if batch.data_pages() > 0 && writer.stream != self.connections.lock().pool.control() {
            self.dialer.flow.await_turn(frame.bytes());
        }
        self.connections.lock().pool.on_sent(writer.stream, id, frame.bytes(), Instant::now());
        frame.start();
        let is_full = !writer.sender.has_room();
        if is_full {
            self.set_full(writer.stream, true);
        }
        let sent = frame.finish().map(|bytes| self.dialer.this.count_sent(bytes));
        if is_full {
            writer.sender.await_room();
            self.set_full(writer.stream, false);
        }
        sent
    }

    fn set_full(&self, stream: StreamId, is_full: bool) {
        let mut connections = self.connections.lock();
        _ = if is_full {
            connections.full.insert(stream)
        } else {
            connections.full.remove(&stream)
        };
        let streams = usize::from(self.dialer.this.attempt().goals.streams);
        self.dialer.flow.set_sockets_full(2 * connections.full.len() >= streams);
    }

    /// Says whether the pages may be sent. While they were read, the guest may have been resumed,
    /// or the RAM file truncated.
    fn read_pages(&self, batch: &Batch, body: &mut Builder) -> bool {
        let Dialer { deltas, flow, .. } = self.dialer;
        let is_encoded = self.features.contains(delta::FEATURE)
            && deltas.is_wanted(batch, || flow.is_link_bound());
        self.outbox.reader.read(batch, body, is_encoded.then_some(deltas));
        !(self.dialer.this.is_released() || self.outbox.is_closed())
            && self.outbox.reader.check().is_ok()
    }

    fn read(
        &self,
        id: StreamId,
        lane: Lane,
        receiver: &mut Receiver,
        sender: &Sender,
    ) -> Result<Infallible, Error> {
        if lane == Lane::Urgent {
            haste::take_precedence();
        }
        let has_only_fetches = lane == Lane::Urgent && !self.features.contains(FAILOVER);
        let most = if self.features.contains(JOINT_ANSWERS) { FETCHES_PER_ANSWER } else { 1 };
        let (mut fetches, mut body) = (Vec::new(), Builder::default());
        loop {
            let message = match has_only_fetches {
                true => receiver.message().map(|Fetch(page)| ToSource::Fetch(page))?,
                false => receiver.message()?,
            };
            match message {
                ToSource::Fetch(page) if page < self.outbox.all().end => fetches.push(page),
                message => self.handle(id, message)?,
            }
            // One answer to all the fetches that are waiting costs little more than an answer to one.
            if fetches.len() == most || !(fetches.is_empty() || receiver.has_more()) {
                self.answer(&fetches, &mut body, sender)?;
                fetches.clear();
            }
        }
    }

    fn handle(&self, from: StreamId, message: ToSource) -> Result<(), Error> {
        let (pool, now) = (&mut self.connections.lock().pool, Instant::now());
        match message {
            ToSource::Pong { has_arrivals } => {
                match pool.on_pong(from, now) {
                    Some(rtt) => self.dialer.flow.on_pong(rtt, has_arrivals),
                    None => _ = self.wake.try_send(()),
                }
                self.dialer.on_heard();
                // With no connection that could carry pages, none is ever unacknowledged.
                let is_ack_due = self.outbox.has_unacknowledged() && !self.dialer.flow.is_held();
                if !is_ack_due && !pool.carriers(false, now).is_empty() {
                    self.dialer.progress.hear();
                }
            }
            ToSource::Placed(batch) => self.on_placed(pool, batch, &[]),
            ToSource::Refused(batch, pages) => self.on_placed(pool, batch, &pages),
            ToSource::Step(..) if self.dialer.is_inbox_full() => {
                return Err(Malformed::Invalid("it repeats its step without end").into());
            }
            ToSource::Step(peer, reason) => self.dialer.report(Input::Heard(peer, reason)),
            ToSource::StreamLost(stream) => pool.close(stream, now),
            ToSource::UrgentStalled => pool.on_urgent_stalled(now),
            ToSource::Finals(words) => {
                let finals = PageSet::from_words(self.outbox.all().end, words);
                _ = self.finals.try_send(
                    finals.ok_or(Malformed::Invalid("its final pages are of another guest"))?,
                );
            }
            ToSource::Fetch(_) => {
                return Err(Malformed::Invalid("it asks for a page outside the guest").into());
            }
        }
        Ok(())
    }

    fn on_placed(&self, pool: &mut Pool, batch: BatchId, refused: &[Page]) {
        if let Some(bytes) = pool.on_ack(batch, Instant::now()) {
            self.idle.notify_one();
            self.dialer.on_acknowledged(bytes);
        }
        if self.outbox.placed(batch, refused) {
            self.dialer.report(Input::Settled);
        }
    }

    fn answer(&self, pages: &[Page], body: &mut Builder, sender: &Sender) -> Result<(), Error> {
        let Dialer { this, flow, .. } = self.dialer;
        if self.outbox.fetch(pages).is_some_and(|batch| self.read_pages(&batch, body)) {
            let header = Header { round: Round::FINAL, ..Header::plain(Kind::Pages, this.label()) };
            let sent = sender.frame(header, body.finish())?;
            flow.on_sent_urgently(sent);
            this.count_pages(body);
            this.count_sent(sent);
        }
        Ok(())
    }
}
