//! Answers the destination's fetches, on a connection that carries nothing else.

use std::collections::BTreeSet;

use decant_protocol::frame::{Header, Kind, Malformed};
use decant_protocol::message::{Fetch, JOINT_ANSWERS};
use decant_protocol::pages::Builder;
use decant_protocol::{Page, Round, Span};

use super::outbox::Outbox;
use super::session::Dialer;
use super::streams::Streams;
use crate::haste;
use crate::net::{Connection, Error, Sender};
use crate::silence::TICK;

/// More would keep the first of them waiting.
const FETCHES_AN_ANSWER: usize = 8;

pub struct Urgent {
    connection: Connection,
    fetches_an_answer: usize,
}

impl Urgent {
    pub fn new(connection: Connection, features: &BTreeSet<String>) -> Self {
        let fetches_an_answer =
            if features.contains(JOINT_ANSWERS) { FETCHES_AN_ANSWER } else { 1 };
        Self { connection: connection.with_patience(None).eager(), fetches_an_answer }
    }

    pub fn sender(&self) -> Sender {
        self.connection.sender.clone()
    }

    pub fn serve(
        mut self,
        dialer: &Dialer,
        outbox: &Outbox,
        streams: &Streams,
    ) -> Result<(), Error> {
        let Dialer { this, flow, .. } = dialer;
        haste::take_precedence();
        let mut pages = self.next_fetches(outbox.all())?;
        // Only a paused guest's pages are final. If it is ever resumed, no commit will follow.
        while !outbox.await_pause(TICK) {
            if streams.is_over() {
                return Ok(());
            }
        }
        let header = Header { round: Round::FINAL, ..Header::plain(Kind::Pages, this.label()) };
        let mut body = Builder::default();
        while let Some(batch) = outbox.fetch(&pages) {
            outbox.reader.read(&batch, &mut body);
            let sent = self.connection.sender.frame(header, body.finish())?;
            flow.sent_urgently(sent);
            this.figures(|figures| figures.sent_bytes += sent as u64);
            pages = self.next_fetches(outbox.all())?;
        }
        Ok(())
    }

    /// One answer to all the fetches that are waiting costs little more than an answer to one.
    fn next_fetches(&mut self, all: Span) -> Result<Vec<Page>, Error> {
        let (receiver, mut pages) = (&mut self.connection.receiver, Vec::new());
        while pages.is_empty() || (receiver.has_more() && pages.len() < self.fetches_an_answer) {
            let Fetch(page) = receiver.message()?;
            if page >= all.end {
                return Err(Malformed::Invalid("it asks for a page outside the guest").into());
            }
            pages.push(page);
        }
        Ok(pages)
    }
}
