//! What the destination sends back on a connection: acknowledgements, pongs, steps and fetches.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use decant_core::source::{Input, PageEvent};
use decant_protocol::frame::{Header, Kind, Malformed};
use decant_protocol::handshake::Lane;
use decant_protocol::message::{RESERVATIONS, ToSource};
use decant_protocol::pages::Builder;
use decant_protocol::{PAGE_BYTES, Page, Round, StreamId};

use super::worker::Workers;
use crate::net::{Connection, Error};

/// The most page requests answered by one frame. More would delay the first of them.
const FETCHES_PER_ANSWER: usize = 8;

/// Page requests are dropped while this many bytes of earlier answers wait for the socket. Their
/// pages stay pending, so the background push sends them.
const MAX_UNSENT_ANSWERS: usize = 1 << 20;

/// The receiving end of one connection.
pub struct Replies {
    workers: Arc<Workers>,
    id: StreamId,
    connection: Connection,
    /// Fetches come on it only once the urgent connection has failed, and it may fare no better.
    is_stand_in: bool,
    fetches: Vec<Page>,
    answer: Builder,
    /// A message has left the runner something to do.
    has_action: bool,
}

impl Replies {
    pub fn new(workers: Arc<Workers>, id: StreamId, lane: Lane, connection: Connection) -> Self {
        Self {
            id,
            connection,
            is_stand_in: lane != Lane::Urgent,
            fetches: Vec::new(),
            answer: Builder::default(),
            has_action: false,
            workers,
        }
    }

    pub fn into_connection(self) -> Connection {
        self.connection
    }

    /// Reads messages until the connection ends, on a thread that is not the runner.
    pub fn receive_all(&mut self) -> Result<Infallible, Error> {
        loop {
            self.receive().inspect_err(|_| self.connection.sender.close())?;
            if std::mem::take(&mut self.has_action) {
                self.workers.machine.poller.wake();
            }
        }
    }

    /// Reads one message, and acts on it.
    pub fn receive(&mut self) -> Result<(), Error> {
        let receiver = &mut self.connection.receiver;
        let message = receiver.message();
        let has_more = message.is_ok() && receiver.has_more();
        let outcome = message.and_then(|message| self.handle(message));
        // Batch the waiting page requests: one frame for all costs little more than a frame for
        // one.
        if self.fetches.len() == FETCHES_PER_ANSWER || !(self.fetches.is_empty() || has_more) {
            self.answer_fetches();
        }
        outcome
    }

    fn handle(&mut self, message: ToSource) -> Result<(), Error> {
        let Workers { machine, dialer, outbox, features, .. } = &*self.workers;
        let event = match message {
            // A fault does not wait for the lock.
            ToSource::Fetch(page) => Some(PageEvent::Fetch(page)),
            message => {
                let source = &mut machine.lock().source;
                let event = source.on_message(self.id, message, Instant::now())?;
                self.has_action = source.has_action();
                event
            }
        };
        match event {
            Some(PageEvent::Fetch(page))
                if outbox.as_ref().is_some_and(|it| page < it.all().end) =>
            {
                self.fetches.push(page)
            }
            Some(PageEvent::Fetch(_)) => {
                return Err(Malformed::Invalid("it asks for a page outside the guest").into());
            }
            Some(PageEvent::Ack { batch, refused, bytes }) => {
                bytes.into_iter().for_each(|bytes| dialer.on_acknowledged(bytes));
                if outbox.as_ref().is_some_and(|it| it.on_ack(batch, &refused)) {
                    machine.lock().source.handle(Input::Settled, Instant::now());
                    self.has_action = true;
                }
            }
            Some(PageEvent::Holds(spans)) => {
                let pages = dialer.deltas.expect_copies(&spans);
                dialer.this.stats(|stats| stats.resumed_bytes = pages * PAGE_BYTES as u64);
            }
            Some(PageEvent::Checksums(checksums)) => {
                if let Some(outbox) = outbox {
                    outbox.audit.on_answer(checksums);
                }
            }
            Some(PageEvent::Rtt(rtt, advice, grant)) => {
                dialer.flow.on_pong(rtt, advice, grant, features.contains(RESERVATIONS))
            }
            Some(PageEvent::IdleCores(hundredths)) => {
                self.workers.on_idle_cores_there(f64::from(hundredths) / 100.0)
            }
            None => {}
        }
        Ok(())
    }

    fn answer_fetches(&mut self) {
        let (dialer, outbox) = (&self.workers.dialer, self.workers.outbox());
        let sender = &self.connection.sender;
        let is_in_doubt = self.is_stand_in || self.workers.machine.doubts_answers.load(Relaxed);
        if sender.unsent_bytes() < MAX_UNSENT_ANSWERS
            && let Some(batch) = outbox.fetch(&self.fetches, is_in_doubt)
            && self.workers.read_pages(&batch, &mut self.answer).unwrap_or(false)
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
