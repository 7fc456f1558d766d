//! The source's connections to the destination, one session after another.
//!
//! A session is a control connection, an urgent one and the bulk streams. A bulk stream is replaced
//! by itself. Losing either of the others ends the session, and the next begins only when all its
//! threads have stopped, so nothing that it heard can be mistaken for news.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use decant_protocol::frame::Malformed;
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handshake::{Hello, Lane};
use decant_protocol::message::{ToDestination, ToSource};
use decant_protocol::{PageSet, Round, StreamId, compression};

use super::driver::{Inbox, Input};
use super::outbox::Outbox;
use super::streams::Streams;
use super::urgent::Urgent;
use crate::link::{Flow, Ping};
use crate::net::{self, Connection, Receiver, Sender};
use crate::silence::{self, Ear};
use crate::{Error, Host, Move};

/// The wait between two tries to connect.
pub const REDIAL: Duration = Duration::from_millis(100);

struct Pong {
    heard: Instant,
    has_arrivals: bool,
}

/// Opens one attempt's connections.
pub struct Dialer {
    pub this: Move,
    pub flow: Flow,
    host: Arc<Host>,
    address: SocketAddr,
    inbox: Inbox,
    ear: Ear,
    session: AtomicU64,
    streams: AtomicU32,
}

impl Dialer {
    pub fn new(host: Arc<Host>, this: Move, inbox: Inbox, ear: Ear) -> Self {
        // It need only differ from the sessions of this attempt's earlier agents.
        let first = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let address = this.address().expect("a source has its destination's address");
        let flow = host.link.flow(address.ip(), this.attempt().goals.bandwidth);
        Self { this, flow, host, address, inbox, ear, session: first.into(), streams: 0.into() }
    }

    /// Runs sessions until the outbox is closed.
    pub fn keep_connected(&self, outbox: &Outbox) {
        while !outbox.is_closed() {
            if let Err(error) = self.run_session(outbox) {
                self.report(Input::Disconnected(error));
            }
            thread::sleep(REDIAL);
        }
    }

    /// Tells the destination the outcome, if it can be reached at the first try.
    pub fn part(&self, control: Option<Sender>, farewell: &ToDestination) {
        match control {
            // The destination closes the connection, so that nothing unread makes it a reset.
            Some(control) => control.tell(farewell),
            None => {
                if let Ok(mut control) = self.dial_control() {
                    control.sender.tell(farewell);
                    while control.receiver.message::<ToSource>().is_ok() {}
                }
            }
        }
    }

    /// Also says whether its frames may be compressed.
    pub fn dial_stream(&self) -> Result<(StreamId, Sender, bool), Error> {
        let stream = StreamId(self.streams.fetch_add(1, Ordering::Relaxed));
        let (connection, features) = self.dial(Lane::Bulk(stream))?;
        let sender = connection.with_patience(None).sender.through(self.host.porters.clone());
        Ok((stream, sender, features.contains(compression::FEATURE)))
    }

    fn dial_control(&self) -> Result<Connection, Error> {
        self.session.fetch_add(1, Ordering::Relaxed);
        Ok(self.dial(Lane::Control)?.0.with_patience(Some(silence::CONNECTION)))
    }

    /// Also gives the features agreed.
    fn dial(&self, lane: Lane) -> Result<(Connection, BTreeSet<String>), Error> {
        let (attempt, format) = (self.this.attempt(), &self.host.format);
        let session = self.session.load(Ordering::Relaxed);
        let hello = Hello {
            format: format.clone(),
            ticket: attempt.ticket.clone(),
            pages: self.this.pages(),
            session,
            lane,
        };
        let identity = self.host.settings.identity.as_ref();
        let (connection, reply) = Connection::dial(
            self.address,
            &attempt.destination,
            identity,
            self.this.label(),
            &hello,
        )?;
        self.host.close_if_revoked(&connection, &self.this);
        let features = format.agree(&reply?)?;
        let local = connection.sender.local_address().map_err(net::Error::from)?;
        self.this.add_connection(lane, local);
        Ok((connection, features))
    }

    /// Fails if the session could not begin. The end of one that did is reported at once instead.
    fn run_session(&self, outbox: &Outbox) -> Result<(), Error> {
        let Connection { sender: control, mut receiver, .. } = self.dial_control()?;
        if !self.catch_up(&mut receiver, outbox)? {
            return Ok(());
        }
        self.report(Input::Accepted(control.clone()));
        let (urgent, features) = self.dial(Lane::Urgent)?;
        let urgent = Urgent::new(urgent, &features);
        let streams = Streams::new(self, outbox, control.clone());
        let connections = streams.dial_all()?;
        self.ear.hear();
        self.report(Input::Connected(control.clone()));

        thread::scope(|scope| {
            let (pong, pongs) = crossbeam_channel::bounded(1);
            let (urgent_sender, streams, control) = (urgent.sender(), &streams, &control);
            crate::spawn_scoped(scope, "ping", move || {
                // The first finds the round trip of a path that has none of this session's pages on it.
                self.ping(control, &pongs);
                crate::spawn_scoped(scope, "dispatch", || streams.dispatch());
                while !streams.is_over()
                    && let Some(took) = self.ping(control, &pongs)
                {
                    streams.retire_stalled();
                    thread::sleep(self.flow.ping_interval().saturating_sub(took));
                }
                self.flow.hang_up();
            });
            for connection in connections {
                crate::spawn_scoped(scope, "stream", move || streams.run(connection));
            }
            crate::spawn_scoped(scope, "urgent", move || {
                if let Err(error) = urgent.serve(self, outbox, streams) {
                    tracing::debug!(%error, "the urgent connection ended");
                    control.close();
                }
            });

            let Err(error) = self.listen(&mut receiver, outbox, streams, pong);
            self.report(Input::Disconnected(error.into()));
            control.close();
            urgent_sender.close();
            streams.close();
        });
        Ok(())
    }

    /// Measures the path's queue, and gives the round trip. `None` means that the session has ended.
    fn ping(
        &self,
        control: &Sender,
        pongs: &crossbeam_channel::Receiver<Pong>,
    ) -> Option<Duration> {
        let sent = Instant::now();
        control.tell(&ToDestination::Ping);
        let Pong { heard, has_arrivals } = pongs.recv().ok()?;
        let round_trip = heard.saturating_duration_since(sent);
        self.flow.pinged(Ping { round_trip, backlog: self.host.porters.backlog(), has_arrivals });
        self.host.porters.follow(self.host.link.quota());
        Some(round_trip)
    }

    /// Hears where the destination stands, and says whether there is anything left to send it.
    fn catch_up(&self, control: &mut Receiver, outbox: &Outbox) -> Result<bool, Error> {
        let unexpected =
            || net::Error::from(Malformed::Invalid("a session began with the wrong message"));
        let ToSource::Step(peer, reason) = control.message()? else {
            return Err(unexpected().into());
        };
        self.report(Input::Heard(peer, reason));
        let mut finals = PageSet::empty(self.this.pages());
        if matches!(peer, Peer::Loaded | Peer::Running) {
            let ToSource::Finals(words) = control.message()? else {
                return Err(unexpected().into());
            };
            finals = PageSet::from_words(self.this.pages(), words).ok_or_else(unexpected)?;
        }
        if outbox.round() == Round::FINAL {
            outbox.resume_from(&finals)?;
        }
        Ok(!peer.is_over())
    }

    fn listen(
        &self,
        control: &mut Receiver,
        outbox: &Outbox,
        streams: &Streams,
        pong: crossbeam_channel::Sender<Pong>,
    ) -> Result<Infallible, net::Error> {
        loop {
            let message = control.message()?;
            self.ear.hear();
            match message {
                ToSource::Pong { has_arrivals } => {
                    _ = pong.try_send(Pong { heard: Instant::now(), has_arrivals })
                }
                ToSource::Step(peer, reason) => self.report(Input::Heard(peer, reason)),
                ToSource::Placed(batch) => {
                    streams.placed(batch);
                    if outbox.placed(batch) {
                        self.report(Input::Settled);
                    }
                }
                ToSource::StreamLost(stream) => streams.retire(stream),
                ToSource::Finals(_) => {
                    return Err(Malformed::Invalid("final pages out of turn").into());
                }
            }
        }
    }

    pub fn report(&self, input: Input) {
        // The driver may have finished.
        _ = self.inbox.send(input);
    }
}
