//! The queues and delays between the host and its destinations.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::scenario::{Hop, Jitter, Route};
use super::tcp::{MSS, Segment};

/// A FIFO queue with tail drop, kept as the time at which it will be empty.
pub struct Queue<'a> {
    pub hop: &'a Hop,
    empty_at: f64,
}

impl<'a> Queue<'a> {
    pub fn new(hop: &'a Hop) -> Self {
        Self { hop, empty_at: f64::NEG_INFINITY }
    }

    /// How long a packet that came now would wait.
    pub fn delay(&self, now: f64) -> f64 {
        (self.empty_at - now).max(0.0)
    }

    /// Queues as many of `bytes` as fit, in whole packets. Gives how many, and when they have left.
    pub fn offer(&mut self, bytes: usize, now: f64) -> (usize, f64) {
        let room = (self.hop.buffer - self.delay(now) * self.hop.rate.at(now)) as usize;
        let bytes = if bytes <= room { bytes } else { room / MSS * MSS };
        (bytes, self.push(bytes, now))
    }

    /// Gives when `bytes` have left. A host's own sockets are held back, not dropped.
    pub fn push(&mut self, bytes: usize, now: f64) -> f64 {
        let rate = self.hop.rate.at(now);
        self.empty_at = self.empty_at.max(now - self.hop.burst / rate) + bytes as f64 / rate;
        self.empty_at.max(now)
    }
}

/// The segments that wait in a qdisc such as `fq`, which gives every socket equal bytes.
#[derive(Default)]
pub struct FairQueue {
    /// By start tag and socket.
    segments: BTreeMap<(usize, usize), Segment>,
    start_tag: usize,
    finish_tags: Vec<usize>,
    /// A segment is on the link.
    pub is_busy: bool,
}

impl FairQueue {
    pub fn push(&mut self, socket: usize, segment: Segment) {
        self.finish_tags.resize(self.finish_tags.len().max(socket + 1), 0);
        let start_tag = self.start_tag.max(self.finish_tags[socket]);
        self.finish_tags[socket] = start_tag + segment.bytes;
        self.segments.insert((start_tag, socket), segment);
    }

    pub fn pop(&mut self) -> Option<(usize, Segment)> {
        let ((start_tag, socket), segment) = self.segments.pop_first()?;
        self.start_tag = start_tag;
        Some((socket, segment))
    }
}

/// All of a round trip but its queues.
pub struct Wire<'a> {
    route: &'a Route,
    seed: u64,
    random: Xoshiro256PlusPlus,
    last_return: f64,
}

impl<'a> Wire<'a> {
    pub fn new(route: &'a Route, seed: u64) -> Self {
        Self { route, seed, random: Xoshiro256PlusPlus::seed_from_u64(seed), last_return: 0.0 }
    }

    /// How many of `bytes` are lost at random.
    pub fn lose(&mut self, bytes: usize, now: f64) -> usize {
        let expected = self.route.loss.at(now) * bytes.div_ceil(MSS) as f64;
        let packets = (expected + self.random.random::<f64>()) as usize;
        bytes.min(packets * MSS)
    }

    /// When the reply comes to a packet that leaves the bottleneck at `time`.
    pub fn reply_at(&mut self, time: f64) -> f64 {
        let reply = time + self.route.rtt + self.route.reverse_queue.at(time);
        match self.route.jitter {
            Jitter::None => self.in_order(reply),
            Jitter::PerPacket(most) => self.in_order(reply) + most * self.random.random::<f64>(),
            Jitter::Slots { slot, share, most } => {
                // A slot's delay depends on the time alone, so it is the same whatever was sent.
                let mut random =
                    Xoshiro256PlusPlus::seed_from_u64(self.seed ^ (time / slot) as u64);
                let most = if random.random_bool(share) { most } else { 0.0 };
                self.in_order(reply + most * random.random::<f64>())
            }
        }
    }

    fn in_order(&mut self, reply: f64) -> f64 {
        self.last_return = self.last_return.max(reply);
        self.last_return
    }
}
