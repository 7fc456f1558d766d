//! Opens one attempt's connections, and holds what its sessions share.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use decant_core::{Carrier, timeout};
use decant_protocol::StreamId;
use decant_protocol::cast::micros;
use decant_protocol::frame::{Malformed, TLS_INTEGRITY};
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handshake::{Hello, Lane, Reply};
use decant_protocol::message::{self, Reason, ToDestination, ToSource};
use decant_vmm::Invitation;

use super::deltas::Encoder;
use super::write_back::Caches;
use crate::host::Host;
use crate::link::Flow;
use crate::net::{self, Connection, FarEnd};
use crate::relay::Streams;
use crate::{Error, Move};

/// libvirt's cookie is a few hundred bytes, and a certificate's name or two.
const MAX_INVITATION_BYTES: usize = 32 << 10;

/// As long as a mirror that has caught up may stand still.
const MAX_WRITE_SILENCE: Duration = Duration::from_secs(15);

pub struct Dialer {
    pub this: Move,
    pub flow: Flow,
    pub host: Arc<Host>,
    pub deltas: Encoder,
    pub relayed: Streams,
    pub caches: Caches,
    /// Whether the VMM copies disks beside the engine, so that its destination invites it too.
    pub has_mirror: AtomicBool,
    acknowledged_bytes: AtomicU64,
    pub address: SocketAddr,
    next_session: AtomicU64,
}

/// The control connection of a new session, and what the destination first said on it.
pub struct Opening {
    pub session: u64,
    pub control: Connection,
    pub features: BTreeSet<String>,
    pub peer: Peer,
    pub reason: Option<Reason>,
    /// From a destination that waits for QEMU's own stream, or for copies of disks.
    pub invitation: Option<Invitation>,
    /// How long the handshake took.
    pub setup: Duration,
}

impl Dialer {
    pub fn new(host: Arc<Host>, this: Move) -> Self {
        // It need only differ from the sessions of this attempt's earlier dialers.
        let first = micros(std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
        let address = this.address().expect("a source has its destination's address");
        Self {
            flow: host.link.flow(this.id(), address.ip(), this.attempt().parameters.bandwidth),
            deltas: Encoder::new(this.pages()),
            relayed: Streams::default(),
            caches: Caches::default(),
            this,
            host,
            has_mirror: false.into(),
            acknowledged_bytes: 0.into(),
            address,
            next_session: first.into(),
        }
    }

    pub fn on_acknowledged(&self, bytes: usize) {
        self.count_acknowledged(bytes);
        self.flow.on_ack(bytes);
    }

    pub fn count_acknowledged(&self, bytes: usize) {
        self.acknowledged_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    pub fn acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes.load(Ordering::Relaxed)
    }

    /// For how long a write that was answered early has waited while the destination has answered nothing, if
    /// one waits. It fails once that is too long.
    pub fn unanswered_writes(&self) -> Result<Option<Duration>, Error> {
        match self.caches.silence() {
            Some(silence) if silence > MAX_WRITE_SILENCE => {
                Err(Error::CopyFailed(format!("nothing was copied for {MAX_WRITE_SILENCE:?}")))
            }
            silence => Ok(silence),
        }
    }

    /// Opens a session. Once the destination has accepted it, the one before is over.
    pub fn open_session(&self) -> Result<Opening, Error> {
        let session = self.next_session.fetch_add(1, Ordering::Relaxed);
        let began = Instant::now();
        let (control, features) = self.dial(session, Lane::Control)?;
        let mut control = control.with_deadline(Instant::now() + timeout::CONNECTION);
        let unexpected =
            || net::Error::from(Malformed::Invalid("a session began with the wrong message"));
        let ToSource::Step(peer, reason) = control.receiver.message()? else {
            return Err(unexpected().into());
        };
        let mut invitation = None;
        let is_invited =
            self.this.carrier() == Carrier::Qemu || self.has_mirror.load(Ordering::Relaxed);
        if is_invited && peer == Peer::Receiving {
            control.receiver.allow_messages_of(MAX_INVITATION_BYTES);
            let ToSource::Invitation { cookie, .. } = control.receiver.message()? else {
                return Err(unexpected().into());
            };
            invitation = Some(Invitation { cookie });
        }
        control.receiver.allow_messages_of(message::max_finals_bytes(self.this.pages()));
        Ok(Opening { session, control, features, peer, reason, invitation, setup: began.elapsed() })
    }

    /// Tells the destination the outcome, if it can be reached at the first try. Gives the step
    /// that it had reached before.
    pub fn send_outcome(&self, outcome: &ToDestination) -> Result<Peer, Error> {
        let Opening { control, peer, .. } = self.open_session()?;
        let deadline = Instant::now() + timeout::CONNECTION;
        let mut control = control.with_deadline(deadline);
        control.sender.tell(outcome);
        // The destination closes the connection, so that nothing unread makes it a reset.
        while Instant::now() < deadline && control.receiver.message::<ToSource>().is_ok() {}
        Ok(peer)
    }

    /// Also gives the features agreed.
    pub fn dial(&self, session: u64, lane: Lane) -> Result<(Connection, BTreeSet<String>), Error> {
        let hello = self.hello(session, lane);
        let identity = self.host.settings.identity.as_ref();
        let (connection, reply) = Connection::dial(
            self.address,
            &self.this.attempt().destination,
            identity,
            self.this.label(),
            &hello,
            self.this.has_begun_handover(),
        )?;
        self.host.close_if_revoked(&connection, &self.this);
        self.accept(connection, &hello, reply)
    }

    /// Where a session's control connection leads.
    pub fn far_end(&self, control: &Connection) -> FarEnd {
        control.far_end(self.address)
    }

    /// Gives a stream that this move has done with to the host, for its next move.
    pub fn release(&self, stream: Connection) {
        self.host.kept_streams.release(self.address, stream);
    }

    /// A stream that an earlier move left, for [`Self::rejoin`].
    pub fn take_kept(&self, far_end: &FarEnd) -> Option<Connection> {
        self.host.kept_streams.take(far_end, self.this.label())
    }

    /// Has kept streams join a session by `deadline`, all in one round trip. One that does not is a dial that
    /// failed. A new connection must not take its number, since the destination may yet report it lost.
    pub fn rejoin(
        &self,
        session: u64,
        streams: Vec<(StreamId, Connection)>,
        deadline: Instant,
    ) -> Vec<(StreamId, Result<Connection, Error>)> {
        let greet = |id, stream: Connection| {
            let (stream, hello) =
                (stream.with_deadline(deadline), self.hello(session, Lane::Bulk(id)));
            // In this order, so that no revocation falls between the two.
            self.host.close_if_revoked(&stream, &self.this);
            if stream.is_revoked(self.host.settings.identity.as_ref()) {
                return Err(net::revoked());
            }
            stream.sender.greet(&hello).map(|()| (stream, hello))
        };
        let join = |greeted: Result<(Connection, Hello), net::Error>| {
            let (mut stream, hello) = greeted?;
            let far_end = self.far_end(&stream);
            let reply =
                stream.read_reply().inspect_err(|_| self.host.kept_streams.forget(&far_end));
            let (stream, _) = self.accept(stream, &hello, reply?)?;
            self.this.stats(|stats| stats.kept_streams += 1);
            Ok(stream)
        };
        let greeted =
            Vec::from_iter(streams.into_iter().map(|(id, stream)| (id, greet(id, stream))));
        greeted.into_iter().map(|(id, greeted)| (id, join(greeted))).collect()
    }

    fn hello(&self, session: u64, lane: Lane) -> Hello {
        Hello {
            format: self.host.format_for(&self.this),
            ticket: self.this.attempt().ticket.clone(),
            pages: self.this.pages(),
            session,
            lane,
            delta_key: Some(self.deltas.key),
            regions: self.this.regions(),
        }
    }

    fn accept(
        &self,
        mut connection: Connection,
        &Hello { ref format, lane, .. }: &Hello,
        reply: Reply,
    ) -> Result<(Connection, BTreeSet<String>), Error> {
        let features = format.agree(&reply?)?;
        if features.contains(TLS_INTEGRITY) {
            connection.rely_on_tls();
        }
        let local = connection.sender.local_address().map_err(net::Error::from)?;
        self.this.add_connection(lane, local);
        Ok((connection, features))
    }
}
