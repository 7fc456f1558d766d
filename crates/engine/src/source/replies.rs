//! What the destination sends back on a connection: acknowledgements, pongs, steps and fetches.

use std::time::Instant;

use decant_protocol::frame::{Header, Kind, Malformed};
use decant_protocol::handshake::Lane;
use decant_protocol::message::{Advice, FAILOVER, Fetch, JOINT_ANSWERS, ToSource};
use decant_protocol::pages::Builder;
use decant_protocol::{BatchId, Page, PageSet, Round, StreamId};

use super::dialer::Input;
use super::worker::Workers;
use crate::net::{Connection, Error};

/// The most page requests answered by one frame. More would delay the first of them.
const FETCHES_PER_ANSWER: usize = 8;

/// Page requests are dropped while this many bytes of earlier answers wait for the socket. Their
/// pages stay pending, so the background push sends them.
const MAX_UNSENT_ANSWERS: usize = 1 << 20;

/// The receiving end of one connection.
pub struct Replies<'a> {
    workers: &'a Workers<'a>,
    finals: &'a crossbeam_channel::Sender<PageSet>,
    id: StreamId,
    connection: Connection,
    /// Without failover, the urgent connection carries bare fetches and nothing else.
    has_only_fetches: bool,
    fetches_per_answer: usize,
    fetches: Vec<Page>,
    answer: Builder,
}

impl<'a> Replies<'a> {
    pub fn new(
        workers: &'a Workers<'a>,
        finals: &'a crossbeam_channel::Sender<PageSet>,
        (id, lane): (StreamId, Lane),
        connection: Connection,
    ) -> Self {
        let has = |feature| workers.features.contains(feature);
        Self {
            workers,
            finals,
            id,
            connection,
            has_only_fetches: lane == Lane::Urgent && !has(FAILOVER),
            fetches_per_answer: if has(JOINT_ANSWERS) { FETCHES_PER_ANSWER } else { 1 },
            fetches: Vec::new(),
            answer: Builder::default(),
        }
    }

    /// Reads one message, and acts on it.
    pub fn receive(&mut self) -> Result<(), Error> {
        let receiver = &mut self.connection.receiver;
        let message = match self.has_only_fetches {
            true => receiver.message().map(|Fetch(page)| ToSource::Fetch(page)),
            false => receiver.message(),
        };
        let has_more = message.is_ok() && receiver.has_more();
        let outcome = message.and_then(|message| self.handle(message));
        // Batch the waiting page requests: one frame for all costs little more than a frame for
        // one.
        if self.fetches.len() == self.fetches_per_answer || !(self.fetches.is_empty() || has_more) {
            self.answer_fetches();
        }
        outcome
    }

    fn handle(&mut self, message: ToSource) -> Result<(), Error> {
        let Workers { dialer, outbox, connections, .. } = self.workers;
        let invalid = |why| Err(Malformed::Invalid(why).into());
        match message {
            ToSource::Fetch(page) if page < outbox.all().end => self.fetches.push(page),
            ToSource::Fetch(_) => return invalid("it asks for a page outside the guest"),
            ToSource::Ack(batch) => self.on_ack(batch, &[]),
            ToSource::PartialAck(batch, pages) => self.on_ack(batch, &pages),
            ToSource::Pong { has_arrivals } => self.on_pong(Advice::of_pong(has_arrivals)),
            ToSource::PongWith(advice) => self.on_pong(advice),
            ToSource::Step(..) if dialer.is_inbox_full() => {
                return invalid("it repeats its step without end");
            }
            ToSource::Step(peer, reason) => dialer.report(Input::Heard(peer, reason)),
            ToSource::StreamLost(stream) => connections.lock().pool.close(stream, Instant::now()),
            ToSource::UrgentStalled => connections.lock().pool.on_urgent_stalled(),
            ToSource::Finals(words) => match PageSet::from_words(outbox.all().end, words) {
                Some(finals) => _ = self.finals.try_send(finals),
                None => return invalid("its final pages are of another guest"),
            },
        }
        Ok(())
    }

    fn on_ack(&self, batch: BatchId, refused: &[Page]) {
        let Workers { dialer, outbox, connections, .. } = self.workers;
        let bytes = connections.lock().pool.on_ack(batch, Instant::now());
        if let Some(bytes) = bytes {
            dialer.on_acknowledged(bytes);
        }
        if outbox.on_ack(batch, refused) {
            dialer.report(Input::Settled);
        }
    }

    fn on_pong(&self, advice: Advice) {
        let (Workers { dialer, outbox, connections, .. }, now) = (self.workers, Instant::now());
        let mut connections = connections.lock();
        let rtt = connections.pool.on_pong(self.id, now);
        // With no connection that could carry pages, none is ever unacknowledged.
        let has_carrier = !connections.pool.carriers(false, now).is_empty();
        drop(connections);
        if let Some(rtt) = rtt {
            dialer.flow.on_pong(rtt, advice);
        }
        dialer.on_heard();
        if has_carrier && (!outbox.has_unacknowledged() || dialer.flow.is_held()) {
            dialer.progress.touch();
        }
    }

    fn answer_fetches(&mut self) {
        let (Workers { dialer, outbox, .. }, sender) = (self.workers, &self.connection.sender);
        if sender.unsent_bytes() < MAX_UNSENT_ANSWERS
            && let Some(batch) = outbox.fetch(&self.fetches)
            && self.workers.read_pages(&batch, &mut self.answer)
        {
            let label = dialer.this.label();
            let header = Header { round: Round::FINAL, ..Header::plain(Kind::Pages, label) };
            // A failed write closes the connection, which the next read then sees.
            let sent = sender.frame(header, self.answer.finish()).unwrap_or(0);
            dialer.flow.on_sent_urgently(sent);
            dialer.this.count_sent(sent);
        }
        self.fetches.clear();
    }
}
