//! Takes packets out of the kernel and puts them back: later, with a bit flipped, or not at all.
//!
//! The kernel need not have `netem`. Packets keep their offloads, so up to 64 KiB go at once, and
//! TCP's checksum is still to be computed: a flipped bit passes it and reaches the application.
//!
//! Jitter and loss are drawn for each packet as it would be on the wire, and all of a host's packets
//! stay in order. So a link with either has one queue, and the kernel segments its packets first.

use std::sync::{Arc, OnceLock, mpsc};
use std::thread;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::RngExt;
use tun_rs::{DeviceBuilder, SyncDevice, VIRTIO_NET_HDR_LEN};

use super::netns::ip;
use crate::clock::{self, Seconds};
use crate::draw::{self, Generator};

const MAX_PACKET_BYTES: usize = VIRTIO_NET_HDR_LEN + (64 << 10);
const BYTES_BEFORE_FLIP: usize = 32 << 10;
/// The kernel keeps each connection to one queue, and so its packets in order.
const QUEUES: usize = 4;
const TCP: u8 = 6;

/// What a path does to every packet.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Impairment {
    pub delay: Seconds,
    /// The most that is added to `delay`.
    pub jitter: Seconds,
    /// The share that is dropped.
    pub loss: f64,
}

impl Impairment {
    fn is_random(&self) -> bool {
        self.jitter > 0.0 || self.loss > 0.0
    }

    /// The delay of one packet, unless it is lost.
    fn draw(&self, random: &mut Generator) -> Option<Seconds> {
        (!random.random_bool(self.loss)).then(|| self.delay + self.jitter * random.random::<f64>())
    }
}

/// A TUN device whose packets come straight back. Its threads last as long as the lab.
pub(super) struct Detour {
    flips: Mutex<Vec<Arc<Flip>>>,
}

/// One bit to flip.
pub struct Flip {
    /// The port whose bytes count, or all.
    stream: Option<u16>,
    passed: Mutex<usize>,
    /// The connection and sequence number of the byte, once it has come.
    victim: OnceLock<(Connection, u32)>,
}

/// Both addresses and both ports.
type Connection = ([u8; 8], [u16; 2]);

struct Segment<'a> {
    connection: Connection,
    sequence: u32,
    payload: &'a mut [u8],
}

impl Detour {
    pub fn start(name: &str, impairment: Impairment) -> Result<Arc<Self>> {
        let builder = DeviceBuilder::new().name(name).mtu(9000).with(|linux| {
            linux.offload(true).multi_queue(true).tx_queue_len(10_000);
        });
        let device = builder.build_sync().context("making a TUN device")?;
        let detour = Arc::new(Self { flips: Mutex::default() });
        let random = draw::generator([xxhash_rust::xxh3::xxh3_64(name.as_bytes())]);
        if impairment.is_random() {
            ip(&format!("link set {name} gso_max_segs 1"))?;
        } else {
            for _ in 1..QUEUES {
                detour.pump(device.try_clone()?, impairment, random.clone());
            }
        }
        detour.pump(device, impairment, random);
        Ok(detour)
    }

    /// A packet that is due before the one ahead of it waits for that one.
    fn pump(self: &Arc<Self>, queue: SyncDevice, impairment: Impairment, mut random: Generator) {
        let ((hold, held), (recycle, spares)) = (mpsc::channel(), mpsc::channel());
        let (detour, reader) = (self.clone(), Arc::new(queue));
        let writer = reader.clone();
        thread::spawn(move || {
            loop {
                let mut buffer = spares.try_recv().unwrap_or_else(|_| vec![0; MAX_PACKET_BYTES]);
                let size = reader.recv(&mut buffer).expect("the device lasts as long as the lab");
                let Some(delay) = impairment.draw(&mut random) else { continue };
                detour.flips.lock().iter().for_each(|flip| flip.apply(&mut buffer[..size]));
                hold.send((clock::now() + delay, buffer, size)).expect("the writer never ends");
            }
        });
        thread::spawn(move || {
            clock::sharpen();
            for (due, buffer, size) in held {
                clock::sleep_until(due);
                // A packet that the kernel turns down is lost, as on any link.
                writer.send(&buffer[..size]).ok();
                recycle.send(buffer).expect("the reader never ends");
            }
        });
    }

    pub fn flip(&self, stream: Option<u16>) -> Arc<Flip> {
        let flip = Arc::new(Flip { stream, passed: 0.into(), victim: OnceLock::new() });
        self.flips.lock().push(flip.clone());
        flip
    }
}

impl Flip {
    /// Whether the bit has been flipped.
    pub fn is_done(&self) -> bool {
        self.victim.get().is_some()
    }

    /// Flips the bit in every packet that carries it, so that a retransmission does not mend it.
    fn apply(&self, packet: &mut [u8]) {
        let Some(segment) = Segment::parse(packet) else { return };
        let mut passed = self.passed.lock();
        if !self.is_done() && self.stream.is_none_or(|port| port == segment.connection.1[0]) {
            let offset = BYTES_BEFORE_FLIP - *passed;
            *passed += segment.payload.len();
            if offset < segment.payload.len() {
                let sequence = segment.sequence.wrapping_add(offset as u32);
                self.victim.get_or_init(|| (segment.connection, sequence));
            }
        }
        // Sequence numbers come round again after 4 GiB, and a retransmission comes far sooner.
        if let Some(&(connection, sequence)) = self.victim.get()
            && connection == segment.connection
            && *passed < 1 << 30
        {
            *passed += segment.payload.len();
            let offset = sequence.wrapping_sub(segment.sequence) as usize;
            segment.payload.get_mut(offset).into_iter().for_each(|byte| *byte ^= 0x10);
        }
    }
}

impl<'a> Segment<'a> {
    fn parse(packet: &'a mut [u8]) -> Option<Self> {
        let packet = packet.get_mut(VIRTIO_NET_HDR_LEN..)?;
        let (ip, tcp) = packet.split_at_mut_checked(usize::from(packet.first()? & 15) * 4)?;
        let (tcp, payload) = tcp.split_at_mut_checked(usize::from(tcp.get(12)? >> 4) * 4)?;
        let port = |at: usize| Some(u16::from_be_bytes(*tcp.get(at..)?.first_chunk()?));
        let connection = (*ip.get(12..)?.first_chunk()?, [port(0)?, port(2)?]);
        let sequence = u32::from_be_bytes(*tcp.get(4..)?.first_chunk()?);
        (ip[9] == TCP).then_some(Self { connection, sequence, payload })
    }
}
