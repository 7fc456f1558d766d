//! Answers a mirror's NBD writes before its destination has, as a disk with a write-back cache does. QEMU
//! keeps 16 requests in flight, which at an RTT of 4 ms is less than a database writes.
//!
//! Each request goes on as soon as it may, under a cookie of ours. A change that has been answered
//! early is a *promise*, until its real answer comes. The client must not be able to tell:
//!
//! 1. A server keeps no order among its requests. So a request waits for every change that it overlaps.
//! 2. A flush covers only what its server has answered. So a [barrier](Command::Barrier) waits for every
//!    change, and is never answered early. An export that takes no flush gets no promises.
//! 3. A promise cannot be taken back. So if a change or a flush fails, or the stream ends with a promise open, the
//!    copy is [lost](WriteBack::is_broken), and nothing more is answered.
//!
//! It also keeps the server from a race of its own. QEMU widens a zero write to a whole qcow2 cluster, and may
//! free that under a write to another part of it. So a request that clears has its clusters to itself. See
//! `journal/bug-split-cluster-corrupts-qcow2.md`.
//!
//! A short change that has to wait is *parked*, unanswered, and others pass it. Otherwise one slow write of the
//! server's would stop the whole stream. See `journal/bug-busy-disk-is-outpaced.md`.
//!
//! The last flush falls in the guest's pause, and waits for the promises. So their bytes keep to a
//! *window*, which grows while changes wait for it and real answers are prompt, and shrinks when those are late.

pub mod nbd;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use decant_sabotage::Sabotage;

use self::nbd::{Command, Effect, FromServer, Reply, Request};
use crate::malformed::Malformed;

/// The window at first, and at most.
const FIRST_WINDOW: u64 = 256 << 10;
const MAX_WINDOW: u64 = 32 << 20;

/// A shorter change counts as this long.
const MIN_COST: u64 = 4 << 10;

/// A real answer is prompt if it takes no longer than this, and twice the quickest so far.
const PATIENCE: Duration = Duration::from_millis(10);

/// The most requests that the client may be waiting for. QEMU has 16.
const MAX_UNANSWERED: usize = 256;

/// The most changes that are parked, and the longest payload of one. Those are a mirror's limits.
const MAX_PARKED: usize = 16;
const MAX_PARKED_BYTES: usize = 1 << 20;

/// No image has larger clusters.
pub const MAX_CLUSTER_BYTES: u64 = 2 << 20;

/// Why a stream must end.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// A change or a barrier has failed, with this error number.
    #[error("{}", std::io::Error::from_raw_os_error(.0.cast_signed()))]
    Refused(u32),
    /// Either side has broken NBD's rules.
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

#[derive(Clone, Debug)]
struct Open {
    request: Request,
    sent_at: Duration,
    is_promised: bool,
}

/// One NBD stream. Times count from any fixed moment.
#[derive(Clone, Debug)]
pub struct WriteBack {
    /// What the server has yet to answer, by our cookies.
    open: BTreeMap<u64, Open>,
    /// The start and end of the [reach](Self::reach) of each of those that has an effect. None overlaps another.
    reaches: BTreeMap<u64, u64>,
    /// How many of those are [changes](Command::Change).
    changes: usize,
    cluster_bytes: u64,
    /// The changes that are yet to be admitted, in order, each with its whole message.
    parked: Vec<(Request, Vec<u8>)>,
    /// The changes that have come whole, and wait for room in the window.
    waiting: VecDeque<u64>,
    promises: usize,
    promised_bytes: u64,
    window: u64,
    quickest: Duration,
    /// When the server last answered, or was given a request while it had none.
    heard_at: Duration,
    last_cookie: u64,
    takes_flush: bool,
    has_failed: bool,
    /// What the client is to be sent.
    replies: Vec<u8>,
}

impl WriteBack {
    /// For an export whose clusters are no larger than that.
    pub fn new(cluster_bytes: u64) -> Self {
        Self {
            open: BTreeMap::new(),
            reaches: BTreeMap::new(),
            changes: 0,
            cluster_bytes: cluster_bytes.clamp(1, MAX_CLUSTER_BYTES).next_power_of_two(),
            parked: Vec::new(),
            waiting: VecDeque::new(),
            promises: 0,
            promised_bytes: 0,
            window: FIRST_WINDOW,
            quickest: Duration::MAX,
            heard_at: Duration::ZERO,
            last_cookie: 0,
            takes_flush: false,
            has_failed: false,
            replies: Vec::new(),
        }
    }
}

fn is_planted(bug: Sabotage) -> bool {
    #[cfg(test)]
    if tests::PLANTED.get() == Some(bug as usize) {
        return true;
    }
    bug.is_on()
}

fn is_change(request: &Request) -> bool {
    request.command == Command::Change && !request.range.is_empty()
}

fn cost(request: &Request) -> u64 {
    MIN_COST.max(request.range.end - request.range.start)
}

impl WriteBack {
    /// Takes a request's header, and gives the cookie under which it goes on. `None` if it has to wait for a
    /// real answer, and so do all that follow it, unless it is [parked](Self::park).
    pub fn admit(&mut self, request: &Request, now: Duration) -> Option<u64> {
        self.admit_behind(self.parked.len(), request, now)
    }

    /// Whether a request that was not admitted can be parked, if its payload has that length.
    pub fn can_park(&self, request: &Request, payload_bytes: usize) -> bool {
        is_change(request) && payload_bytes <= MAX_PARKED_BYTES && self.parked.len() < MAX_PARKED
    }

    /// Keeps such a request, with its whole `message`, for [`Self::unpark`].
    pub fn park(&mut self, request: Request, message: Vec<u8>) {
        self.parked.push((request, message));
    }

    /// Admits a parked request that may now go on. Gives its message, under our cookie.
    pub fn unpark(&mut self, now: Duration) -> Option<Vec<u8>> {
        let (place, cookie) = (0..self.parked.len()).find_map(|place| {
            Some((place, self.admit_behind(place, &self.parked[place].0.clone(), now)?))
        })?;
        let (_, mut message) = self.parked.remove(place);
        nbd::set_cookie(&mut message, cookie);
        self.on_whole(cookie);
        Some(message)
    }

    /// Whether a message of the server's may let a parked request go on.
    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    /// For a request that came after the first `parked` ones. It passes none that it could starve.
    fn admit_behind(&mut self, parked: usize, request: &Request, now: Duration) -> Option<u64> {
        let reach = self.reach(request);
        let is_behind_parked = self.parked[..parked].iter().any(|(earlier, _)| {
            let other = self.reach(earlier);
            request.command == Command::Barrier
                || other.start < reach.end && reach.start < other.end
        });
        let last = self.reaches.range(..reach.end).next_back();
        let overlaps = last.is_some_and(|(_, &end)| end > reach.start);
        let is_behind_changes = request.command == Command::Barrier && self.changes > 0;
        let must_wait = is_behind_parked
            || overlaps && !is_planted(Sabotage::OverlapsUnordered)
            || is_behind_changes && !is_planted(Sabotage::FlushPassesWrites);
        if must_wait || self.has_failed || self.open.len() - self.promises >= MAX_UNANSWERED {
            return None;
        }
        if request.effect != Effect::None {
            self.reaches.insert(reach.start, reach.end);
        }
        self.changes += usize::from(is_change(request));
        if self.open.is_empty() {
            self.heard_at = now;
        }
        self.last_cookie += 1;
        let open = Open { request: request.clone(), sent_at: now, is_promised: false };
        self.open.insert(self.last_cookie, open);
        Some(self.last_cookie)
    }

    /// Call this once that request's payload has been read. Until then the client needs its buffer.
    pub fn on_whole(&mut self, cookie: u64) {
        let is_early = |request: &Request| {
            is_change(request)
                || request.command == Command::Barrier && is_planted(Sabotage::FlushAnsweredEarly)
        };
        if self.takes_flush && self.open.get(&cookie).is_some_and(|open| is_early(&open.request)) {
            self.waiting.push_back(cookie);
            self.promise();
        }
    }

    /// Takes a [whole message](nbd::length_from_server) of the server's.
    pub fn on_message(&mut self, message: &mut [u8], now: Duration) -> Result<(), Failure> {
        match nbd::from_server(message) {
            FromServer::Negotiation => {}
            FromServer::Export { takes_flush } => self.takes_flush = takes_flush,
            FromServer::Reply(reply) => {
                let awaited = self.on_reply(reply, now).inspect_err(|_| self.has_failed = true)?;
                self.promise();
                let Some(cookie) = awaited else { return Ok(()) };
                nbd::set_cookie(message, cookie);
            }
        }
        self.replies.extend_from_slice(message);
        Ok(())
    }

    /// Takes the bytes that are due to the client.
    pub fn take_replies(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.replies)
    }

    /// Whether the move must fail if the stream ends now. A client that connected again would flush with
    /// success, and never learn what was lost.
    pub fn is_broken(&self) -> bool {
        (self.has_failed || self.promises > 0) && !is_planted(Sabotage::FailedWriteForgotten)
    }

    /// For how long a promise has waited while the server has answered nothing. `None` if all are kept.
    pub fn silence(&self, now: Duration) -> Option<Duration> {
        (self.promises > 0).then(|| now.saturating_sub(self.heard_at))
    }

    /// What the server may touch for a request.
    fn reach(&self, Request { range, effect, .. }: &Request) -> Range<u64> {
        let unit = if *effect == Effect::Clears { self.cluster_bytes } else { 1 };
        let end = range.end.checked_next_multiple_of(unit).unwrap_or(u64::MAX);
        range.start - range.start % unit..end
    }

    /// Gives the client's cookie, if the client is to get the reply.
    fn on_reply(&mut self, reply: Reply, now: Duration) -> Result<Option<u64>, Failure> {
        let Reply { cookie, is_last, error } = reply;
        let open = self.open.get(&cookie).filter(|_| !self.has_failed);
        let Open { request, sent_at, is_promised } =
            open.ok_or(Malformed::Invalid("it answers no NBD request"))?.clone();
        self.heard_at = now;
        let may_fail =
            request.command == Command::Other || is_planted(Sabotage::FailedWriteForgotten);
        if let Some(error) = error.filter(|_| !may_fail) {
            return Err(Failure::Refused(error));
        }
        if is_change(&request) {
            if !is_last {
                return Err(Malformed::Invalid("it answers an NBD write in parts").into());
            }
            self.changes -= 1;
            self.adjust_window(cost(&request), now.saturating_sub(sent_at));
        }
        if is_last && request.effect != Effect::None {
            self.reaches.remove(&self.reach(&request).start);
        }
        if is_last {
            self.open.remove(&cookie);
            self.waiting.retain(|&waiting| waiting != cookie);
        }
        if is_last && is_promised {
            (self.promises, self.promised_bytes) =
                (self.promises - 1, self.promised_bytes - cost(&request));
        }
        Ok((!is_promised).then_some(request.cookie))
    }

    fn adjust_window(&mut self, cost: u64, latency: Duration) {
        self.quickest = self.quickest.min(latency);
        if latency > PATIENCE + 2 * self.quickest {
            // Late answers to a whole window halve it.
            self.window = self.window.saturating_sub(cost / 2);
        } else if !self.waiting.is_empty() {
            self.window = MAX_WINDOW.min(self.window.saturating_add(cost));
        }
    }

    /// Answers the waiting changes in their order, as far as the window has room.
    fn promise(&mut self) {
        while let Some(open) = self.waiting.front().and_then(|cookie| self.open.get_mut(cookie))
            && cost(&open.request) <= self.window.saturating_sub(self.promised_bytes)
            && !self.has_failed
        {
            open.is_promised = true;
            open.request.answer(&mut self.replies);
            self.promises += 1;
            self.promised_bytes += cost(&open.request);
            self.waiting.pop_front();
        }
    }
}
