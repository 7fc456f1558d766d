//! A link, a clock and senders that never run out of frames, for the scheduler's tests.
//!
//! Whatever is sent queues for the host's link and then for its destination's, and is answered a
//! round trip later.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use decant_protocol::PAGE_BYTES;
use decant_protocol::pages::MAX_DATA_PAGES;

use super::{FlowId, Ping, Scheduler, Turn};

/// In bytes a second.
pub const GBIT: f64 = 1.25e8;

const STEP: Duration = Duration::from_micros(10);

pub struct Network {
    pub scheduler: Scheduler,
    now: Instant,
    round_trip: Duration,
    uplink: Wire,
    downlinks: BTreeMap<IpAddr, Wire>,
    senders: BTreeMap<FlowId, Sender>,
    /// Frames in flight: when each is answered and when it left, where it goes and its size.
    frames: Vec<(Instant, Instant, IpAddr, usize)>,
}

/// What one flow got in a while.
#[derive(Debug)]
pub struct Share {
    pub gbit: f64,
    /// The mean wait in queues of its pings, which is what a fault would meet.
    pub queue: Duration,
}

struct Wire {
    gbit: f64,
    free_at: Instant,
}

struct Sender {
    to: IpAddr,
    next_ping: Instant,
    /// When the ping in flight left, and when it is answered.
    ping: Option<(Instant, Instant)>,
    is_started: bool,
    bytes: usize,
    queues: Vec<Duration>,
}

impl Wire {
    /// Gives the time at which the last byte has crossed.
    fn carry(&mut self, bytes: usize, at: Instant) -> Instant {
        self.free_at =
            self.free_at.max(at) + Duration::from_secs_f64(bytes as f64 / (self.gbit * GBIT));
        self.free_at
    }
}

impl Network {
    pub fn new(gbit: f64, round_trip: Duration) -> Self {
        let now = Instant::now();
        Self {
            scheduler: Scheduler::new(None, now),
            now,
            round_trip,
            uplink: Wire { gbit, free_at: now },
            downlinks: BTreeMap::new(),
            senders: BTreeMap::new(),
            frames: Vec::new(),
        }
    }

    pub fn capped(mut self, gbit: f64) -> Self {
        self.scheduler = Scheduler::new(Some((gbit * GBIT) as u64), self.now);
        self
    }

    /// Starts a flow to a host whose link has that rate. Each rate stands for one host.
    pub fn open(&mut self, gbit: u8) -> FlowId {
        let to = IpAddr::from([192, 0, 2, gbit]);
        self.downlinks.entry(to).or_insert(Wire { gbit: gbit.into(), free_at: self.now });
        let id = self.scheduler.open(to, None, self.now);
        let sender = Sender {
            to,
            next_ping: self.now,
            ping: None,
            is_started: false,
            bytes: 0,
            queues: Vec::new(),
        };
        self.senders.insert(id, sender);
        id
    }

    pub fn close(&mut self, id: FlowId) {
        self.senders.remove(&id);
        self.scheduler.close(id);
    }

    pub fn set_rate(&mut self, gbit: f64) {
        self.uplink.gbit = gbit;
    }

    /// Lets that many milliseconds pass.
    pub fn run(&mut self, ms: u64) -> BTreeMap<FlowId, Share> {
        let time = Duration::from_millis(ms);
        let (end, ids) = (self.now + time, Vec::from_iter(self.senders.keys().copied()));
        while self.now < end {
            self.now += STEP;
            for (_, left, to, bytes) in self.frames.extract_if(.., |frame| frame.0 <= self.now) {
                self.scheduler.landed(to, bytes, Some(left), self.now);
            }
            for &id in &ids {
                self.ping(id);
                self.scheduler.review(self.now);
                self.send(id);
            }
        }
        self.senders.iter_mut().map(|(&id, sender)| (id, sender.take_share(time))).collect()
    }

    fn ping(&mut self, id: FlowId) {
        let (now, sender) = (self.now, self.sender(id));
        if let Some((left, answered)) = sender.ping.take_if(|ping| ping.1 <= now) {
            self.scheduler.pinged(id, Ping { round_trip: answered - left, ..Ping::default() }, now);
            let (next, queue) =
                (left + self.scheduler.ping_interval(id), answered - left - self.round_trip);
            let sender = self.sender(id);
            (sender.next_ping, sender.is_started) = (next, true);
            sender.queues.push(queue);
        } else if sender.ping.is_none() && sender.next_ping <= now {
            self.sender(id).ping = Some((now, self.carry(id, 0)));
        }
    }

    fn send(&mut self, id: FlowId) {
        while self.sender(id).is_started && self.scheduler.ask(id, self.now) == Turn::Now {
            let pages =
                (self.scheduler.frame_bytes(id) / PAGE_BYTES).clamp(8, MAX_DATA_PAGES as usize);
            let bytes = pages * PAGE_BYTES;
            let (to, answered) = (self.scheduler.sent(id, bytes, self.now), self.carry(id, bytes));
            self.frames.push((answered, self.now, to, bytes));
            self.sender(id).bytes += bytes;
        }
    }

    /// Gives the time of the answer.
    fn carry(&mut self, id: FlowId, bytes: usize) -> Instant {
        let (to, began) = (self.sender(id).to, self.uplink.free_at.max(self.now));
        let left = self.uplink.carry(bytes, self.now);
        let downlink = self.downlinks.get_mut(&to).expect("the host is known");
        // A frame is many packets, so it is on both links at once.
        downlink.carry(bytes, began).max(left) + self.round_trip
    }

    fn sender(&mut self, id: FlowId) -> &mut Sender {
        self.senders.get_mut(&id).expect("the flow is open")
    }
}

impl Sender {
    fn take_share(&mut self, time: Duration) -> Share {
        let pings = self.queues.len().max(1) as u32;
        Share {
            gbit: std::mem::take(&mut self.bytes) as f64 / time.as_secs_f64() / GBIT,
            queue: self.queues.drain(..).sum::<Duration>() / pings,
        }
    }
}
