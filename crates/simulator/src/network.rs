//! TCP connections between two hosts. Each direction delivers in order, so a packet that cannot pass
//! holds up all behind it, and is sent again with exponential backoff.

use std::collections::VecDeque;
use std::time::Duration;

use decant_protocol::handshake::Lane;

use crate::event::{Packet, Side, Socket, Time, ms};

const MIN_RTO: Duration = ms(200);

/// The engine sets `TCP_RTO_MAX_MS` to this.
const MAX_RTO: Duration = ms(1000);

/// Before Linux 6.15 it cannot.
const UNCAPPED_RTO: Duration = ms(120_000);

/// So many packets still arrive while their TCP acknowledgements are lost.
const WINDOW: u32 = 3;

/// Packets that some connections lose for a time.
#[derive(Clone, Debug)]
pub struct Loss {
    /// Which of the connections that exist already.
    pub sockets: Vec<Socket>,
    /// The first of those that are opened later, and which lanes of them.
    pub later: (Socket, Lanes),
    /// `None` is both directions.
    pub towards: Option<Side>,
    /// As on a path whose MTU is too small.
    pub only_large: bool,
    pub until: Time,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Lanes {
    pub control: bool,
    pub urgent: bool,
    pub bulk: bool,
}

impl Lanes {
    pub const ALL: Self = Self { control: true, urgent: true, bulk: true };

    pub fn has(self, lane: Lane) -> bool {
        match lane {
            Lane::Control => self.control,
            Lane::Urgent => self.urgent,
            Lane::Bulk(_) | Lane::Relay(_) => self.bulk,
        }
    }
}

struct Connection {
    lane: Lane,
    /// By the side at which each ends.
    pipes: [Pipe; 2],
    is_open: [bool; 2],
    /// An RST is on its way to both ends.
    is_reset: bool,
}

#[derive(Default)]
struct Pipe {
    /// Each packet, whether it is large, and the earliest time at which it can arrive.
    queue: VecDeque<(Packet, bool, Time)>,
    /// Whether a transmission is scheduled.
    is_busy: bool,
    rto: Duration,
    unacknowledged: u32,
    /// Rises while a frame is partly through.
    bytes: u64,
}

pub struct Network {
    pub latency: Duration,
    /// How long a large packet takes to send.
    pub frame_time: Duration,
    pub losses: Vec<Loss>,
    /// Until the time given, each page takes this long on any connection. Nothing is lost.
    pub slow: (Duration, Time),
    pub is_rto_capped: bool,
    /// Until then no SYN gets through.
    pub no_connect_until: Time,
    connections: Vec<Connection>,
    /// The transmissions that the caller must schedule.
    pub due: Vec<(Time, Socket, Side)>,
}

impl Network {
    pub fn new(latency: Duration, frame_time: Duration, is_rto_capped: bool) -> Self {
        let (losses, connections, due, slow, no_connect_until) = Default::default();
        Self {
            latency,
            frame_time,
            losses,
            slow,
            is_rto_capped,
            no_connect_until,
            connections,
            due,
        }
    }

    /// Opens a socket. If its SYN does not get through, nothing that is sent on it arrives.
    pub fn connect(&mut self, lane: Lane, now: Time) -> (Socket, bool) {
        let socket = self.next_socket();
        let is_connected = self.can_connect(lane, false, now);
        let is_open = [is_connected; 2];
        self.connections.push(Connection {
            lane,
            pipes: Default::default(),
            is_open,
            is_reset: false,
        });
        (socket, is_connected)
    }

    pub fn send(&mut self, socket: Socket, from: Side, packet: Packet, is_large: bool, now: Time) {
        if self.connections[socket.0].is_open[from as usize] {
            self.enqueue(socket, from.other(), packet, is_large, now);
        }
    }

    /// Closes one end. Its FIN follows whatever it has sent.
    pub fn close(&mut self, socket: Socket, side: Side, now: Time) {
        self.send(socket, side, Packet::Closed, false, now);
        self.connections[socket.0].is_open[side as usize] = false;
    }

    /// Closes all of one side's ends, as the death of its agent does. If its kernel dies too, nothing
    /// more is sent.
    pub fn close_all(&mut self, side: Side, has_kernel: bool, now: Time) {
        for socket in self.sockets() {
            self.close(socket, side, now);
            if !has_kernel {
                self.connections[socket.0].pipes[side.other() as usize].queue.clear();
            }
        }
    }

    /// Something on the path sends both ends an RST.
    pub fn reset(&mut self, socket: Socket, now: Time) {
        self.connections[socket.0].is_reset = true;
        for side in [Side::Source, Side::Destination] {
            self.connections[socket.0].pipes[side as usize].queue.clear();
            self.enqueue(socket, side, Packet::Closed, false, now);
        }
    }

    fn enqueue(&mut self, socket: Socket, to: Side, packet: Packet, is_large: bool, now: Time) {
        let pipe = &mut self.connections[socket.0].pipes[to as usize];
        let earliest = pipe.queue.back().map_or(now, |last| last.2).max(now + self.latency);
        let mut at = earliest + if is_large { self.frame_time } else { Duration::ZERO };
        if let Packet::Pages(frame) = &packet {
            let pages = frame.runs.iter().map(|(_, contents)| contents.len() as u32).sum::<u32>();
            at = at.max((at + pages * self.slow.0).min(self.slow.1));
        }
        pipe.queue.push_back((packet, is_large, at));
        if !std::mem::replace(&mut pipe.is_busy, true) {
            self.due.push((at, socket, to));
        }
    }

    /// Tries to deliver the first packet on its way `to` a side.
    pub fn transmit(&mut self, socket: Socket, to: Side, now: Time) -> Option<Packet> {
        let (passes, is_acknowledged) =
            (self.head_passes(socket, to, now), self.passes(socket, to.other(), false, now));
        let Connection { pipes, is_open, .. } = &mut self.connections[socket.0];
        let pipe = &mut pipes[to as usize];
        if *is_open == [false; 2] {
            pipe.queue.clear();
        }
        if is_acknowledged {
            pipe.unacknowledged = 0;
        }
        if !pipe.queue.is_empty() && (!passes || pipe.unacknowledged >= WINDOW) {
            let most = if self.is_rto_capped { MAX_RTO } else { UNCAPPED_RTO };
            pipe.rto = (2 * pipe.rto).clamp(MIN_RTO, most);
            self.due.push((now + pipe.rto, socket, to));
            return None;
        }
        (pipe.rto, pipe.unacknowledged) = (Duration::ZERO, pipe.unacknowledged + 1);
        let packet = pipe.queue.pop_front().map(|(packet, ..)| packet);
        pipe.is_busy = !pipe.queue.is_empty();
        self.due.extend(pipe.queue.front().map(|next| (next.2.max(now), socket, to)));
        if is_open[to as usize] {
            is_open[to as usize] = !matches!(packet, Some(Packet::Closed));
            return packet;
        }
        // The kernel answers with an RST, which does not wait for what it had queued.
        if packet.is_some_and(|packet| !matches!(packet, Packet::Closed)) {
            pipes[to.other() as usize].queue.clear();
            self.enqueue(socket, to.other(), Packet::Closed, false, now);
        }
        None
    }

    fn passes(&self, socket: Socket, to: Side, is_large: bool, now: Time) -> bool {
        self.lane_passes(socket, self.lane(socket), to, is_large, now)
    }

    fn lane_passes(&self, socket: Socket, lane: Lane, to: Side, is_large: bool, now: Time) -> bool {
        !self.losses.iter().any(|loss| {
            now < loss.until
                && loss.towards.is_none_or(|side| side == to)
                && (is_large || !loss.only_large)
                && (loss.sockets.contains(&socket)
                    || (socket >= loss.later.0 && loss.later.1.has(lane)))
        })
    }

    fn head_passes(&self, socket: Socket, to: Side, now: Time) -> bool {
        let head = self.connections[socket.0].pipes[to as usize].queue.front();
        self.passes(socket, to, head.is_some_and(|head| head.1), now)
    }

    /// Whether a new connection could be made now, and then carry large packets if `for_pages`.
    pub fn can_connect(&self, lane: Lane, for_pages: bool, now: Time) -> bool {
        now >= self.no_connect_until
            && self.lane_passes(self.next_socket(), lane, Side::Destination, for_pages, now)
            && self.lane_passes(self.next_socket(), lane, Side::Source, false, now)
    }

    /// Whether the path lets a connection carry pages, and their acknowledgements back.
    pub fn could_carry_pages(&self, socket: Socket, now: Time) -> bool {
        self.passes(socket, Side::Destination, true, now)
            && self.head_passes(socket, Side::Source, now)
    }

    /// Whether TCP is delivering a frame of pages, which a slow path has yet to finish.
    pub fn is_trickling(&self, socket: Socket, now: Time) -> bool {
        let head = self.connections[socket.0].pipes[Side::Destination as usize].queue.front();
        now < self.slow.1
            && head.is_some_and(|&(_, is_large, at)| is_large && now < at)
            && self.passes(socket, Side::Destination, true, now)
            && self.passes(socket, Side::Source, false, now)
    }

    /// A count that rises as the destination's kernel gets the bytes of such a frame.
    pub fn read_bytes(&mut self, socket: Socket, now: Time) -> u64 {
        let more = u64::from(self.is_trickling(socket, now));
        let bytes = &mut self.connections[socket.0].pipes[Side::Destination as usize].bytes;
        *bytes += more;
        *bytes
    }

    /// Whether a packet waits for a longer RTO than the engine's cap allows.
    pub fn is_backed_off(&self) -> bool {
        let open = self.connections.iter().filter(|it| it.is_open != [false; 2]);
        !self.is_rto_capped && open.flat_map(|it| &it.pipes).any(|pipe| pipe.rto > MAX_RTO)
    }

    /// Whether the source's socket holds a frame of pages that TCP has yet to deliver.
    pub fn holds_pages(&self, socket: Socket) -> bool {
        self.connections[socket.0].pipes[Side::Destination as usize].queue.iter().any(|it| it.1)
    }

    /// Whether the source's socket would take another frame.
    pub fn has_room(&self, socket: Socket) -> bool {
        let queue = &self.connections[socket.0].pipes[Side::Destination as usize].queue;
        queue.iter().filter(|packet| packet.1).count() < 2
    }

    pub fn is_open(&self, socket: Socket) -> bool {
        matches!(
            self.connections[socket.0],
            Connection { is_open: [true, true], is_reset: false, .. }
        )
    }

    pub fn lane(&self, socket: Socket) -> Lane {
        self.connections[socket.0].lane
    }

    pub fn sockets(&self) -> impl Iterator<Item = Socket> + use<> {
        (0..self.connections.len()).map(Socket)
    }

    pub fn next_socket(&self) -> Socket {
        Socket(self.connections.len())
    }
}
