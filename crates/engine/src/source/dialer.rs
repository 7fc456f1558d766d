//! Opens one attempt's connections, and holds what its sessions share.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use decant_protocol::frame::{Malformed, TLS_INTEGRITY};
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handshake::{Hello, Lane};
use decant_protocol::message::{Reason, ToDestination, ToSource};
use parking_lot::Mutex;

use super::deltas::Encoder;
use crate::link::Flow;
use crate::net::{self, Connection, WeakSender};
use crate::silence::{self, Activity};
use crate::{Error, Host, Move};

/// What the source's other threads tell the driver.
pub enum Input {
    /// The destination has accepted this host, and the other connections are being opened.
    Accepted { control: WeakSender, has_deltas: bool },
    /// This control connection works.
    Connected(WeakSender),
    /// No control connection does.
    Disconnected(Error),
    /// The destination told its step.
    Heard(Peer, Option<Reason>),
    /// The move has its turn on the link, so precopy has begun.
    Dequeued,
    /// Precopy is over, for the reason given, or has failed.
    Precopied(Result<String, Error>),
    /// The destination has a final copy of every page.
    Settled,
}

pub struct Dialer {
    pub this: Move,
    pub flow: Flow,
    pub host: Arc<Host>,
    pub deltas: Encoder,
    /// Touched by acknowledgements, and by other messages only while none is due.
    pub progress: Activity,
    heard_at: Mutex<Option<Instant>>,
    acknowledged_bytes: AtomicU64,
    address: SocketAddr,
    inbox: crossbeam_channel::Sender<Input>,
    next_session: AtomicU64,
}

/// The control connection of a new session, and what the destination first said on it.
pub struct Opening {
    pub session: u64,
    pub control: Connection,
    pub features: BTreeSet<String>,
    pub peer: Peer,
    pub reason: Option<Reason>,
    /// How long the handshake took.
    pub setup: Duration,
}

impl Dialer {
    pub fn new(host: Arc<Host>, this: Move, inbox: crossbeam_channel::Sender<Input>) -> Self {
        // It need only differ from the sessions of this attempt's earlier dialers.
        let first = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let address = this.address().expect("a source has its destination's address");
        Self {
            flow: host.link.flow(address.ip(), this.attempt().parameters.bandwidth),
            deltas: Encoder::new(this.pages()),
            this,
            host,
            progress: Activity::default(),
            heard_at: None.into(),
            acknowledged_bytes: 0.into(),
            address,
            inbox,
            next_session: first.into(),
        }
    }

    pub fn report(&self, input: Input) {
        // The driver may have finished.
        _ = self.inbox.send(input);
    }

    pub fn is_inbox_full(&self) -> bool {
        self.inbox.len() >= crate::MAX_INBOX
    }

    pub fn on_heard(&self) {
        *self.heard_at.lock() = Some(Instant::now());
    }

    /// Whether the destination has answered a ping or a handshake that recently.
    pub fn was_heard_within(&self, time: Duration) -> bool {
        self.heard_at.lock().is_some_and(|at| at.elapsed() < time)
    }

    pub fn on_acknowledged(&self, bytes: usize) {
        self.acknowledged_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        self.flow.on_ack(bytes);
        self.progress.touch();
    }

    pub fn acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes.load(Ordering::Relaxed)
    }

    /// Opens a session. Once the destination has accepted it, the one before is over.
    pub fn open_session(&self) -> Result<Opening, Error> {
        let session = self.next_session.fetch_add(1, Ordering::Relaxed);
        let began = Instant::now();
        let (control, features) = self.dial(session, Lane::Control)?;
        let mut control = control.with_timeout(Some(silence::CONNECTION));
        control.receiver.allow_large_messages();
        let unexpected =
            || net::Error::from(Malformed::Invalid("a session began with the wrong message"));
        let ToSource::Step(peer, reason) = control.receiver.message()? else {
            return Err(unexpected().into());
        };
        Ok(Opening { session, control, features, peer, reason, setup: began.elapsed() })
    }

    /// Tells the destination the outcome, if it can be reached at the first try.
    pub fn part(&self, control: Option<WeakSender>, farewell: ToDestination) {
        match control {
            // The destination closes the connection, so that nothing unread makes it a reset.
            Some(control) => control.tell(&farewell),
            None => {
                if let Ok(Opening { mut control, .. }) = self.open_session() {
                    control.sender.tell(&farewell);
                    while control.receiver.message::<ToSource>().is_ok() {}
                }
            }
        }
    }

    /// Also gives the features agreed.
    pub fn dial(&self, session: u64, lane: Lane) -> Result<(Connection, BTreeSet<String>), Error> {
        let (attempt, format) = (self.this.attempt(), &self.host.format);
        let hello = Hello {
            format: format.clone(),
            ticket: attempt.ticket.clone(),
            pages: self.this.pages(),
            session,
            lane,
            delta_key: Some(self.deltas.key),
            regions: self.this.regions(),
        };
        let identity = self.host.settings.identity.as_ref();
        let (mut connection, reply) = Connection::dial(
            self.address,
            &attempt.destination,
            identity,
            self.this.label(),
            &hello,
        )?;
        self.host.close_if_revoked(&connection, &self.this);
        let features = format.agree(&reply?)?;
        self.on_heard();
        if features.contains(TLS_INTEGRITY) {
            connection.rely_on_tls();
        }
        let local = connection.sender.local_address().map_err(net::Error::from)?;
        self.this.add_connection(lane, local);
        Ok((connection, features))
    }
}
