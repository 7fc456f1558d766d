//! The thread of one incoming connection: it places pages, answers pings, and passes all other messages
//! to the state machine.

use std::sync::{Arc, Weak};
use std::time::Instant;

use decant_core::destination::ConnectionId;
use decant_core::timeout;
use decant_protocol::cast::{floor, narrow};
use decant_protocol::compression::{Codec, Decompressor};
use decant_protocol::delta::Hasher;
use decant_protocol::frame::{Header, Kind, Malformed};
use decant_protocol::handover::destination::Step;
use decant_protocol::handshake::{Hello, Lane, Refusal};
use decant_protocol::message::{self, ToDestination, ToSource};
use decant_protocol::pages::Pages;
use decant_protocol::{BatchId, Round};
use decant_vmm::Invitation;

use super::arrival::Arrival;
use super::machine::Machine;
use super::relay::Relay;
use super::stage;
use crate::cpus::IdleMeter;
use crate::link::Link;
use crate::net::{Connection, Error, Receiver, Sender};
use crate::{Move, priority};

/// At ten bytes each, so many fit in a small frame.
const MAX_HELD_SPANS: usize = 100_000;

/// What a migration's connections deal with.
#[derive(Clone)]
pub struct Expected {
    pub this: Move,
    pub machine: Arc<Machine>,
    /// What takes the pages, unless QEMU's own stream carries them.
    pub arrival: Option<Arc<Arrival>>,
    /// Where that stream is to go.
    pub invitation: Option<Invitation>,
    /// What takes the VMM's own streams.
    pub relay: Option<Arc<Relay>>,
}

/// A connection that has joined a session.
pub struct Incoming {
    id: ConnectionId,
    lane: Lane,
    this: Move,
    link: Link,
    machine: Arc<Machine>,
    /// Gone once the attempt is over. The connection stays to tell the outcome, without the guest's RAM.
    arrival: Weak<Arrival>,
    invitation: Option<Invitation>,
    /// For deltas, if the source may send them.
    hasher: Option<Hasher>,
    /// Whether the source knows [`message::RESERVATIONS`].
    takes_grants: bool,
    /// Whether it knows [`message::IDLE_CORES`].
    takes_idle_cores: bool,
    /// Whether it knows [`message::REMNANTS`].
    uses_remnants: bool,
}

impl Incoming {
    pub fn join(
        Expected { this, machine, arrival, invitation, .. }: Expected,
        link: &Link,
        hello: &Hello,
        sender: &Sender,
    ) -> Result<Self, Refusal> {
        let id = machine.join(hello, sender);
        Ok(Self {
            id: id?,
            lane: hello.lane,
            this,
            link: link.clone(),
            machine,
            arrival: arrival.as_ref().map(Arc::downgrade).unwrap_or_default(),
            invitation,
            hasher: hello.delta_key.as_ref().map(decant_memory::fastest_hasher),
            uses_remnants: hello.format.features().contains(message::REMNANTS),
            takes_grants: hello.format.features().contains(message::RESERVATIONS),
            takes_idle_cores: hello.format.features().contains(message::IDLE_CORES),
        })
    }

    /// Serves the connection until it ends, or until the source releases it, and then gives it back.
    pub fn serve(self, connection: Connection) -> Option<Connection> {
        let connection = connection.with_timeout(Some(timeout::CONNECTION));
        let mut connection = match self.lane {
            Lane::Urgent => {
                priority::raise();
                connection.eager()
            }
            _ => connection.without_read_timeout(),
        };
        let Connection { sender, receiver, .. } = &mut connection;
        let greeting = (self.lane == Lane::Control).then(|| self.greet(sender, receiver));
        self.machine.with(|destination| destination.on_greeted(self.id, greeting.as_ref()));
        let Err(error) = self.receive(sender, receiver) else {
            self.machine.leave(self.id);
            return Some(connection);
        };
        sender.close();
        if self.machine.leave(self.id) {
            tracing::info!(lane = ?self.lane, %error, "a connection ended");
        }
        None
    }

    fn greet(&self, sender: &Sender, receiver: &mut Receiver) -> ToSource {
        receiver.allow_messages_of(usize::MAX);
        let (greeting, needs_finals) = self.machine.with(|destination| destination.greeting());
        sender.tell(&greeting);
        if let (ToSource::Step(Step::Receiving, _), Some(it)) = (&greeting, &self.invitation) {
            sender.tell(&ToSource::Invitation { cookie: it.cookie.clone(), port: None });
        }
        let arrival = self.arrival().filter(|_| self.uses_remnants && !needs_finals);
        let mut held = arrival.map(|it| it.stage.memory().inheritance.held()).unwrap_or_default();
        held.truncate(MAX_HELD_SPANS);
        if !held.is_empty() {
            sender.tell(&ToSource::Holds(held));
        }
        let arrival = self.arrival.upgrade().filter(|_| needs_finals);
        if let Some(finals) = arrival.map(|arrival| arrival.stage.memory().finals.words()) {
            sender.tell(&ToSource::Finals(finals));
        }
        greeting
    }

    fn arrival(&self) -> Option<Arc<Arrival>> {
        self.arrival.upgrade().filter(|arrival| !arrival.is_closed())
    }

    /// Reads frames until the source releases the connection.
    fn receive(&self, sender: &Sender, receiver: &mut Receiver) -> Result<(), Error> {
        loop {
            let is_large = receiver.is_next_large_message(Kind::IN_SESSION)?;
            if is_large && !self.machine.begin_large_message(self.id) {
                return Err(Malformed::Invalid("another large message is on its way").into());
            }
            let (header, body) = receiver.frame(Kind::IN_SESSION)?;
            self.link.on_received(body.len());
            if header.kind == Kind::Pages || Codec::of(header.kind).is_some() {
                self.machine.with(|destination| destination.on_delivered(self.id, body.len()));
            }
            match Codec::of(header.kind) {
                Some(codec) => self.decompress_and_place(header, codec, body)?,
                None if header.kind == Kind::Pages => self.place(header, body)?,
                // Only a hostile source sends a large `Allocate`, which would grow fourfold when decoded.
                None if is_large && !message::is_state(body) => {}
                None => {
                    let message = message::decode(body)?;
                    match (&message, self.lane) {
                        (ToDestination::MoveControl, _) => receiver.allow_messages_of(usize::MAX),
                        (ToDestination::Release, Lane::Bulk(_)) => return Ok(()),
                        (ToDestination::Release, _) => {
                            return Err(Malformed::Invalid("it releases no bulk stream").into());
                        }
                        _ => {}
                    }
                    self.handle(message, sender);
                }
            }
            if is_large {
                receiver.free_buffer();
                self.machine.end_large_message(self.id);
            }
        }
    }

    fn handle(&self, message: ToDestination, sender: &Sender) {
        match (&message, self.arrival()) {
            (ToDestination::Allocate(_), _) if message == ToDestination::padding() => {}
            (ToDestination::Allocate(spans), Some(arrival)) => arrival.allocate_ahead(spans),
            (ToDestination::Sample(pages), Some(arrival)) => match arrival.checksums(pages) {
                Ok(checksums) => sender.tell(&ToSource::Checksums(checksums)),
                Err(error) => arrival.fail(error),
            },
            // A source that gives up must not kill a guest whose last page has just been placed.
            (ToDestination::Step(..), Some(arrival)) => arrival.report_if_whole(),
            (&ToDestination::Claim(claim), _) => self.link.on_claim(
                self.this.id(),
                claim,
                self.this.attempt().parameters.max_downtime_ms,
            ),
            _ => {}
        }
        let is_ping = message == ToDestination::Ping;
        let demand = self.machine.with(|destination| {
            destination.on_message(self.id, message, Instant::now());
            destination.demand()
        });
        if is_ping {
            let advice = demand.map(|it| self.link.advise(&self.this.attempt().source, it));
            let grant = self.link.grant(self.this.id()).filter(|_| self.takes_grants);
            sender.tell(&match (advice, grant) {
                (Some(advice), Some(grant)) => ToSource::PongWithGrant(advice, grant),
                (Some(advice), None) => ToSource::PongWith(advice),
                (None, _) => ToSource::Pong { has_arrivals: self.link.has_arrivals() },
            });
            self.tell_idle_cores(sender);
        }
    }

    fn tell_idle_cores(&self, sender: &Sender) {
        let arrival = self.arrival().filter(|_| self.takes_idle_cores);
        if let Some(idle) = arrival.and_then(|arrival| arrival.idle_meter.get()?.lock().read()) {
            sender.tell(&ToSource::IdleCores(narrow(floor(idle.cores * 100.0))));
        }
    }

    fn decompress_and_place(
        &self,
        header: Header,
        codec: Codec,
        body: &[u8],
    ) -> Result<(), Malformed> {
        let Some(arrival) = self.arrival() else { return Ok(()) };
        if codec == Codec::Zstd {
            arrival.idle_meter.get_or_init(|| IdleMeter::new().into());
        }
        let idle = arrival.decompressors.lock().pop();
        let mut decompressor =
            idle.unwrap_or_else(|| Decompressor::new(decant_memory::fastest_widelz()));
        self.place(header, decompressor.decompress(codec, body)?)?;
        arrival.decompressors.lock().push(decompressor);
        Ok(())
    }

    /// A failure of this host's memory ends the attempt, but not the connection, which may be the
    /// one that has to tell the source why.
    fn place(&self, header: Header, body: &[u8]) -> Result<(), Malformed> {
        let Some(arrival) = self.arrival() else { return Ok(()) };
        match self.place_in(&arrival, header, body) {
            Ok(()) => {}
            Err(stage::Error::Frame(malformed)) => return Err(malformed),
            // The wait for room has ended with the connection, or with the attempt.
            Err(stage::Error::Memory(decant_memory::Error::Full)) => {}
            Err(stage::Error::Memory(error)) => arrival.fail(error),
        }
        Ok(())
    }

    fn place_in(&self, arrival: &Arrival, header: Header, body: &[u8]) -> Result<(), stage::Error> {
        let pages = Pages::parse(body, header.round, arrival.stage.all().end)?;
        if header.batch != BatchId::default() {
            let ack = match arrival.place(self.id, &pages, self.hasher.as_ref())? {
                refused if refused.is_empty() => ToSource::Ack(header.batch),
                refused => ToSource::PartialAck(header.batch, refused),
            };
            self.machine.acknowledge(self.id, &ack);
            return Ok(());
        }
        if header.round != Round::FINAL {
            return Err(Malformed::Invalid("the answer to a fetch is not final").into());
        }
        let (mut to_fetch, mut answered) = (Vec::new(), 0);
        arrival.place(self.id, &pages, self.hasher.as_ref())?;
        // A page may have been final already, as a clean one, or be a hole. Its thread still waits.
        for page in pages.runs().flat_map(|(run, _)| run.span.pages()) {
            to_fetch.extend(arrival.on_fetched(self.id, page)?);
            answered += 1;
        }
        self.machine.with(|destination| destination.on_answer(self.id, answered));
        to_fetch.into_iter().for_each(|page| _ = self.machine.fetch(page));
        Ok(())
    }
}
