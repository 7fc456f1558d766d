//! The destination's end of [the flow of disk blocks](decant_protocol::blocks). Each connection has a
//! thread, which writes or hashes what comes on it, so a disk has as many requests as there are streams.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::{MigrationId, Parameters};
use decant_core::timeout;
use decant_protocol::blocks::{self, Change, Origin, Pong, ToReader, ToWriter};
use decant_protocol::cast::{floor, narrow};
use decant_protocol::compression::{Codec, Decompressor};
use decant_protocol::delta::Hasher;
use decant_protocol::frame::{Header, Kind, Malformed};
use decant_protocol::handshake::{Hello, Lane, Refusal, RegionSize, Reply};
use decant_protocol::message::{self, Demand};
use decant_protocol::{BatchId, Buffer, Span};
use decant_vmm::blocks::{self as api, DiskReader, DiskWriter, FlowError, MAX_DISKS, Ticket};
use parking_lot::Mutex;

use super::gate::{Gate, Shut};
use crate::cpus::IdleMeter;
use crate::link::Link;
use crate::net::{Connection, Error, Receiver, Sender};
use crate::secret;
use crate::spares::{Shared, Spares};

/// The most threads of one flow. Those of a broken session stay while a disk holds them.
const MAX_CONNECTIONS: usize = 3 * (Parameters::MAX_STREAMS as usize + 1);

static TOOLS: Shared<Spares<Tools>> = Shared::new();

/// What a thread needs for one frame or request.
struct Tools {
    decompressor: Decompressor,
    blocks: Buffer,
}

pub struct Intake {
    ticket: Ticket,
    source: String,
    pub regions: Vec<RegionSize>,
    /// Each disk's size.
    sizes: Vec<u64>,
    gate: Gate,
    link: Link,
    tools: Arc<Spares<Tools>>,
    connections: Mutex<Connections>,
}

struct Connections {
    session: u64,
    /// Those of that session. `None` once the flow is closed.
    senders: Option<BTreeMap<Lane, Sender>>,
    threads: usize,
    heard_at: Instant,
    /// As the latest ping has said. Blocks can overtake the first ping, and count as a copy ahead's until it comes.
    is_background: bool,
}

/// The caller's hold on an [`Intake`], which its connections' threads would otherwise keep open.
pub struct Handle(pub Arc<Intake>);

/// Each disk as the handshake lists it, so that hosts whose disks differ refuse each other.
pub fn regions(sizes: &[u64]) -> Result<Vec<RegionSize>, FlowError> {
    if sizes.len() > MAX_DISKS {
        return Err(FlowError::Host(format!("a copy has at most {MAX_DISKS} disks")));
    }
    let region = |(index, &bytes)| RegionSize { name: format!("disk{index}"), bytes };
    Ok(sizes.iter().enumerate().map(region).collect())
}

/// Fills `room` with the blocks of the `spans`. Past the disk's end they are zeros.
pub fn read_spans(
    disk: &dyn DiskReader,
    origin: Origin,
    spans: &[Span],
    mut room: &mut [u8],
) -> std::io::Result<()> {
    let mut parts = Vec::from_iter(spans.iter().map(|&span| {
        let range = origin.bytes(span, disk.bytes());
        let own = room.split_off_mut(..span.bytes().len()).expect("there is room for each block");
        let (inside, beyond) = own.split_at_mut(blocks::length(&range));
        beyond.fill(0);
        (range.start, inside)
    }));
    disk.read_parts(&mut parts)
}

impl Intake {
    /// `source` is its source's name.
    pub fn open(
        link: &Link,
        source: &str,
        ticket: Ticket,
        disks: Vec<Arc<dyn DiskWriter>>,
    ) -> Result<Handle, FlowError> {
        let sizes = Vec::from_iter(disks.iter().map(|disk| disk.bytes()));
        let connections = Connections {
            session: 0,
            senders: Some(BTreeMap::new()),
            threads: 0,
            heard_at: Instant::now(),
            is_background: true,
        };
        Ok(Handle(Arc::new(Self {
            ticket,
            source: source.into(),
            regions: regions(&sizes)?,
            sizes,
            gate: Gate::new(disks),
            link: link.clone(),
            tools: TOOLS.get(),
            connections: connections.into(),
        })))
    }

    /// Answers a greeting with `accept`, and serves its connection to the end. It must have [joined](Self::join).
    pub fn serve(
        &self,
        connection: Connection,
        hello: &Hello,
        accept: &Reply,
    ) -> Result<(), Error> {
        // A source pings all the time, but a bulk stream is silent for as long as it yields the link.
        let Connection { sender, mut receiver, .. } = match hello.lane {
            Lane::Control => connection.with_timeout(Some(timeout::SLOW_START)),
            _ => connection.with_timeout(Some(timeout::CONNECTION)).without_read_timeout(),
        };
        let ended = sender.greet(accept).and_then(|()| match hello.lane {
            Lane::Control => self.answer_pings(&sender, &mut receiver),
            _ => self.serve_stream(hello, &mut receiver),
        });
        self.leave(hello.session);
        ended
    }

    /// A higher session than the latest ends that one.
    pub fn join(&self, hello: &Hello, sender: &Sender) -> Result<(), Refusal> {
        let Connections { session, senders, threads, .. } = &mut *self.connections.lock();
        let senders = senders.as_mut().ok_or(Refusal::Unknown)?;
        if hello.session > *session {
            *session = hello.session;
            std::mem::take(senders).values().for_each(Sender::close);
        }
        let has_place = hello.session == *session
            && *threads < MAX_CONNECTIONS
            && matches!(hello.lane, Lane::Control | Lane::Bulk(_))
            && !senders.contains_key(&hello.lane);
        has_place.then_some(()).ok_or(Refusal::Session)?;
        senders.insert(hello.lane, sender.clone());
        *threads += 1;
        Ok(())
    }

    /// A session ends with the first of its connections, which also frees the threads of a source that has
    /// gone silent.
    fn leave(&self, session: u64) {
        let connections = &mut *self.connections.lock();
        connections.threads -= 1;
        if let Some(senders) =
            connections.senders.as_mut().filter(|_| connections.session == session)
        {
            std::mem::take(senders).values().for_each(Sender::close);
            connections.session = session.saturating_add(1);
        }
    }

    fn answer_pings(&self, sender: &Sender, receiver: &mut Receiver) -> Result<(), Error> {
        // Each session is a member of its own, so that no reservation waits for one that has ended.
        let id = MigrationId(u64::from_le_bytes(secret::draw()));
        let (_membership, mut idle_meter) = (self.link.join(id), IdleMeter::new());
        let (mut wanted, mut of_moves) = (Demand::Idle, self.link.frames_of_moves());
        loop {
            let ToWriter::Ping { demand, claim, is_background } = receiver.message()? else {
                return Err(Malformed::Invalid("it belongs on a bulk stream").into());
            };
            {
                let connections = &mut *self.connections.lock();
                (connections.heard_at, connections.is_background) = (Instant::now(), is_background);
            }
            claim.inspect(|&claim| self.link.on_claim(id, claim, 0));
            wanted = demand.unwrap_or(wanted);
            let earlier = std::mem::replace(&mut of_moves, self.link.frames_of_moves());
            sender.tell(&ToReader::Pong(Pong {
                advice: self.link.advise(&self.source, wanted),
                grant: self.link.grant(id),
                idle_cores: idle_meter.read().map(|idle| narrow(floor(idle.cores * 100.0))),
                is_busy: self.gate.is_busy(),
                has_moves: of_moves != earlier,
            }));
        }
    }

    fn serve_stream(&self, hello: &Hello, receiver: &mut Receiver) -> Result<(), Error> {
        let (session, key) = (hello.session, hello.delta_key.unwrap_or_default());
        let hasher = decant_memory::fastest_hasher(&key);
        loop {
            let (header, body) = receiver.frame(Kind::IN_SESSION)?;
            match self.connections.lock().is_background {
                true => self.link.on_received_ahead(body.len()),
                false => self.link.on_received(body.len()),
            }
            let mut tools = self.tools.take().unwrap_or_else(|| Tools {
                decompressor: Decompressor::new(decant_memory::fastest_widelz()),
                blocks: Buffer::default(),
            });
            let answer = match header.kind {
                Kind::Message => match message::decode(body)? {
                    ToWriter::Hash(id, origin, spans) => {
                        origin.check(&spans, &self.sizes)?;
                        self.hash(session, id, origin, &spans, &hasher, &mut tools.blocks)
                    }
                    ToWriter::Flush => self.gate.flush(session).map(|()| ToReader::Flushed),
                    ToWriter::Ping { .. } => {
                        return Err(Malformed::Invalid("it is no bulk stream's").into());
                    }
                },
                _ => self.write(session, header, body, &mut tools.decompressor)?,
            };
            self.tools.give_back(tools);
            let answer = match answer {
                Ok(answer) => answer,
                // The session stays, so that the source is sure to hear why.
                Err(Shut::Failed(failure)) => ToReader::Failed(failure),
                Err(Shut::Stale) => return Ok(()),
            };
            self.control(session).ok_or(Malformed::Invalid("its session is over"))?.tell(&answer);
        }
    }

    fn control(&self, session: u64) -> Option<Sender> {
        let connections = self.connections.lock();
        let senders = connections.senders.as_ref().filter(|_| connections.session == session)?;
        senders.get(&Lane::Control).cloned()
    }

    fn write(
        &self,
        session: u64,
        header: Header,
        body: &[u8],
        decompressor: &mut Decompressor,
    ) -> Result<Result<ToReader, Shut>, Malformed> {
        let body = match Codec::of(header.kind) {
            Some(codec) => decompressor.decompress(codec, body)?,
            None => body,
        };
        let (disk, changes) = blocks::parse(body, &self.sizes)?;
        Ok(self.gate.enter(session, |disks| {
            changes.into_iter().try_for_each(|change| match change {
                Change::Write(offset, data) => disks[disk].write(offset, data),
                Change::Zero(range) => disks[disk].zero(range),
            })?;
            Ok(ToReader::Written(header.batch))
        }))
    }

    fn hash(
        &self,
        session: u64,
        id: BatchId,
        origin: Origin,
        spans: &[Span],
        hasher: &Hasher,
        blocks: &mut Buffer,
    ) -> Result<ToReader, Shut> {
        self.gate.enter(session, |disks| {
            let room = blocks.refill(0, spans.iter().map(|span| span.bytes().len()).sum());
            read_spans(&*disks[usize::from(origin.disk)], origin, spans, room)?;
            let digests = room.as_chunks().0.iter().flat_map(|it| hasher.hash(it).digest());
            Ok(ToReader::Digests(id, digests.collect()))
        })
    }
}

impl api::Intake for Handle {
    fn ticket(&self) -> Ticket {
        self.0.ticket.clone()
    }

    fn silence(&self) -> Duration {
        self.0.connections.lock().heard_at.elapsed()
    }

    fn close(&self) {
        let senders = self.0.connections.lock().senders.take();
        senders.iter().flat_map(BTreeMap::values).for_each(Sender::close);
        self.0.gate.close();
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        api::Intake::close(self);
    }
}
