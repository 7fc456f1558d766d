//! The threads that move one session's pages.
//!
//! One dispatcher waits for room on the link, and gives each batch to the idlest connection. That
//! connection's writer reads, compresses and encrypts it. Its reader takes acknowledgements, and
//! answers fetches itself.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::thread;
use std::time::Duration;

use crossbeam_channel::Receiver as Jobs;
use decant_protocol::backlog::Batch;
use decant_protocol::compression::{self, Codec};
use decant_protocol::frame::{Header, Kind, Malformed};
use decant_protocol::handshake::Lane;
use decant_protocol::message::{FAILOVER, Fetch, JOINT_ANSWERS, ToSource};
use decant_protocol::pages::Builder;
use decant_protocol::{BatchId, Page, Round, StreamId, delta};
use parking_lot::Mutex;

use super::dialer::{Dialer, Input};
use super::outbox::{Outbox, Work};
use super::pool::{Job, Pool};
use crate::haste;
use crate::link::Permit;
use crate::net::{Connection, Error, Receiver, Sender};
use crate::silence::TICK;

/// More fetches in one answer would keep the first of them waiting.
const FETCHES_PER_ANSWER: usize = 8;

/// What a connection's threads tell the session.
pub enum Event {
    Pong { from: StreamId, rtt: Duration, has_arrivals: bool },
    Closed(StreamId, Error),
}

pub struct Streams<'a> {
    pub dialer: &'a Dialer,
    pub outbox: &'a Outbox,
    pub pool: Mutex<Pool>,
    pub features: BTreeSet<String>,
    pub events: crossbeam_channel::Sender<Event>,
}

/// What a connection's writer keeps from frame to frame.
struct Writer {
    sender: Sender,
    builder: Builder,
    codec: Option<Codec>,
}

impl Streams<'_> {
    pub fn is_over(&self) -> bool {
        self.outbox.is_closed() || self.pool.lock().is_closed()
    }

    /// Hands out work for as long as the session lasts.
    pub fn dispatch(&self) {
        // By default a sleep may run 50 µs over, which is most of the gap between two paced frames.
        _ = rustix::thread::set_current_timer_slack(std::num::NonZero::new(1000));
        let flow = &self.dialer.flow;
        while !self.is_over() {
            let work = self.outbox.work(flow.frame_bytes(), Duration::ZERO).or_else(|| {
                flow.rest();
                self.outbox.work(flow.frame_bytes(), TICK)
            });
            match work {
                Some(Work::Send(bytes)) => {
                    if let Some(permit) = flow.admit(bytes, TICK) {
                        self.launch(permit, false);
                    }
                }
                Some(Work::Retransmit(bytes)) => self.launch(flow.charge(bytes), true),
                Some(Work::Scan) => {
                    self.pool.lock().start_scan();
                    self.outbox.await_scan(TICK);
                }
                None => {}
            }
        }
        flow.rest();
    }

    fn launch(&self, permit: Permit, is_retransmission: bool) {
        let mut pool = self.pool.lock();
        let Some(stream) = pool.idlest(is_retransmission) else {
            drop((pool, permit));
            return thread::sleep(TICK);
        };
        if let Some((id, batch)) = self.outbox.launch(stream) {
            pool.send(stream, id, batch, permit);
        }
    }

    /// Sends again whatever is in flight on the connections that are `lost`.
    pub fn retransmit(&self, lost: impl Fn(StreamId) -> bool) {
        let mut pool = self.pool.lock();
        pool.forget_batches(&lost);
        self.outbox.retransmit(&lost);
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
                    self.pool.lock().remove(id);
                    _ = self.events.send(Event::Closed(id, error));
                },
            );
            // A write that fails closes the connection, and the reader reports that.
            _ = self.write(id, &sender, jobs);
        });
        self.retransmit(|stream| stream == id);
    }

    fn write(&self, stream: StreamId, sender: &Sender, jobs: &Jobs<Job>) -> Result<(), Error> {
        let mut writer = Writer {
            sender: sender.clone().through(self.dialer.host.porters.clone()),
            builder: Builder::default(),
            codec: self.features.contains(compression::FEATURE).then(Codec::default),
        };
        while let Ok(job) = jobs.recv() {
            match job {
                Job::Send(id, batch) => self.send(&mut writer, id, &batch)?,
                Job::Scan => {
                    while let Some((id, verdict)) = self.outbox.verdict(stream) {
                        let permit = self.dialer.flow.charge(verdict.bytes());
                        self.pool.lock().on_launched(stream, id, permit);
                        self.send(&mut writer, id, &verdict)?;
                    }
                }
                Job::Tell(message) => sender.tell(&message),
                Job::Stop => break,
            }
        }
        Ok(())
    }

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
        if body.len() < batch.bytes()
            && let Some(permit) = self.pool.lock().permit(id)
        {
            permit.shrink_to(body.len());
        }
        let header = Header { kind, label: writer.sender.label(), round: batch.round, batch: id };
        let sent = writer.sender.frame(header, body)?;
        self.dialer.this.count_sent(sent);
        Ok(())
    }

    /// Says whether the pages may be sent. While they were read, a held copy may have been resumed,
    /// or the RAM file truncated.
    fn read_pages(&self, batch: &Batch, body: &mut Builder) -> bool {
        let encoder = self.features.contains(delta::FEATURE).then_some(&self.dialer.deltas);
        self.outbox.reader.read(batch, body, encoder);
        !self.dialer.this.is_released() && self.outbox.reader.check().is_ok()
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
        let mut pool = self.pool.lock();
        if from == pool.control_id() {
            pool.control_heard_at = std::time::Instant::now();
        }
        match message {
            ToSource::Pong { has_arrivals } => {
                if let Some(rtt) = pool.on_pong(from) {
                    _ = self.events.send(Event::Pong { from, rtt, has_arrivals });
                }
                self.dialer.on_pong();
                // With no connection that could carry pages, none is ever unacknowledged.
                if pool.idlest(false).is_some() && !self.outbox.has_unacknowledged() {
                    self.dialer.progress.hear();
                }
            }
            ToSource::Placed(batch) => self.on_placed(&mut pool, batch, &[]),
            ToSource::Refused(batch, pages) => self.on_placed(&mut pool, batch, &pages),
            ToSource::Step(..) if self.dialer.is_inbox_full() => {
                return Err(Malformed::Invalid("it repeats its step without end").into());
            }
            ToSource::Step(peer, reason) => self.dialer.report(Input::Heard(peer, reason)),
            ToSource::StreamLost(stream) => pool.remove(stream),
            ToSource::UrgentStalled => pool.remove_urgent(),
            ToSource::Finals(_) => return Err(Malformed::Invalid("final pages out of turn").into()),
            ToSource::Fetch(_) => {
                return Err(Malformed::Invalid("it asks for a page outside the guest").into());
            }
        }
        Ok(())
    }

    fn on_placed(&self, pool: &mut Pool, batch: BatchId, refused: &[Page]) {
        if let Some(bytes) = pool.on_placed(batch) {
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
            this.count_pages(body);
            flow.sent_urgently(sent);
            this.count_sent(sent);
        }
        Ok(())
    }
}
