//! The destination's end of one session: which connection carries what.
//!
//! Any connection may carry any frame, and losing one ends no other. Acknowledgements and steps go on
//! the connection that the source names as the control connection. Fetches go on the urgent connection
//! (QEMU's postcopy preempt channel), or on the control connection while no urgent one answers.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use decant_protocol::StreamId;
use decant_protocol::handshake::Lane;
use decant_protocol::message::Demand;
use decant_sabotage::Sabotage;

use super::action::ConnectionId;
use super::fetch_timer::FetchTimer;
use crate::MAX_CONNECTIONS;

/// Above TCP's minimum RTO, so that one lost packet replaces nothing.
const URGENT_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Session {
    pub id: u64,
    /// What the source wants of the link, if it has said.
    pub demand: Option<Demand>,
    /// A new urgent connection closes no older one, which may be the only one that carries pages.
    open: BTreeMap<ConnectionId, Member>,
    streams: u32,
    /// The session's first streams are numbered on from this. A replacement may join before one of them.
    lowest_stream: u32,
    has_had_urgent: bool,
    /// Counts the connections that have joined, and the frames that have come.
    events: u64,
    control: Option<ConnectionId>,
    urgent: Urgent,
}

struct Member {
    lane: Lane,
    /// No large frame of pages has come on it, and it is not the first control or urgent connection.
    is_unproven: bool,
    /// The session's `events` when it joined, or when a frame last came on it.
    heard: u64,
    /// The kernel's count of its bytes, unless a whole frame has come since that was read.
    bytes: Option<u64>,
    /// When that count last rose, with no whole frame since.
    trickled_at: Option<Instant>,
}

enum Urgent {
    Missing,
    Open(ConnectionId, FetchTimer),
    /// The source has been told. It is used again if a ping comes on it, or until it is replaced.
    Stalled(ConnectionId),
}

impl Session {
    pub fn new(id: u64, streams: u8) -> Self {
        Self {
            id,
            demand: None,
            open: BTreeMap::new(),
            streams: streams.into(),
            lowest_stream: u32::MAX,
            has_had_urgent: false,
            events: 0,
            control: None,
            urgent: Urgent::Missing,
        }
    }

    /// Gives the connection that must close to make room, if one must. A refusal would tell the source
    /// that the session is lost, and a new session closes the connection that may be the last that works.
    pub fn add(&mut self, id: ConnectionId, lane: Lane) -> Option<ConnectionId> {
        let evicted = (self.open.len() >= MAX_CONNECTIONS).then(|| self.least_useful()).flatten();
        evicted.inspect(|&evicted| _ = self.remove(evicted));
        let is_unproven = match lane {
            Lane::Control | Lane::Relay(_) => false,
            Lane::Urgent => std::mem::replace(&mut self.has_had_urgent, true),
            Lane::Bulk(stream) => {
                self.lowest_stream = self.lowest_stream.min(stream.0);
                true
            }
        };
        self.events += 1;
        let heard = self.events;
        self.open.insert(id, Member { lane, is_unproven, heard, bytes: None, trickled_at: None });
        evicted
    }

    /// Failed replacements pile up, since their FINs and `Retire`s are stuck too.
    fn least_useful(&self) -> Option<ConnectionId> {
        let others = self.open.iter().filter(|&(&id, _)| Some(id) != self.control);
        let is_kept = |it: &Member| {
            let is_first = |stream: StreamId| stream.0 - self.lowest_stream < self.streams;
            !it.is_unproven || matches!(it.lane, Lane::Bulk(stream) if is_first(stream))
        };
        let least = others.min_by_key(|(_, it)| (is_kept(it), it.trickled_at, it.heard));
        least.map(|(&id, _)| id)
    }

    /// A whole frame has come on a connection.
    pub fn on_frame(&mut self, id: ConnectionId, is_large: bool) {
        if let Some(member) = self.open.get_mut(&id) {
            self.events += 1;
            (member.heard, member.bytes, member.trickled_at) = (self.events, None, None);
            member.is_unproven &= !is_large;
        }
    }

    /// Takes the kernel's count of a connection's bytes, and says whether part of a frame has come.
    pub fn on_bytes(&mut self, id: ConnectionId, total: u64, now: Instant) -> bool {
        let Some(member) = self.open.get_mut(&id) else { return false };
        let has_risen = member.bytes.replace(total).is_some_and(|before| before != total);
        member.trickled_at = has_risen.then_some(now).or(member.trickled_at);
        has_risen
    }

    /// A connection has been through its greetings, and may carry messages.
    pub fn on_greeted(&mut self, id: ConnectionId) {
        match self.lane(id) {
            // If the greeting got stuck, the source has named another control connection by now.
            Some(Lane::Control) => _ = self.control.get_or_insert(id),
            Some(Lane::Urgent) => self.urgent = Urgent::Open(id, FetchTimer::default()),
            Some(Lane::Bulk(_) | Lane::Relay(_)) | None => {}
        }
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<Lane> {
        self.control.take_if(|control| *control == id);
        if matches!(self.urgent, Urgent::Open(urgent, _) | Urgent::Stalled(urgent) if urgent == id)
        {
            self.urgent = Urgent::Missing;
        }
        self.open.remove(&id).map(|member| member.lane)
    }

    /// Says whether that is a change. The source repeats itself at each stall.
    pub fn move_control(&mut self, id: ConnectionId) -> bool {
        self.control.replace(id) != Some(id)
    }

    /// A ping that arrives on the urgent connection was queued behind its answers, so they passed.
    pub fn on_ping(&mut self, id: ConnectionId) {
        if matches!(self.urgent, Urgent::Stalled(stalled) if stalled == id) {
            self.urgent = Urgent::Open(id, FetchTimer::default());
        }
    }

    /// The connection on which to ask for a page now.
    pub fn route_fetch(&mut self, now: Instant) -> Option<ConnectionId> {
        match &mut self.urgent {
            Urgent::Open(id, timer) => {
                timer.on_fetch(now);
                Some(*id)
            }
            _ => self.control,
        }
    }

    pub fn on_answer(&mut self, id: ConnectionId, pages: usize) {
        if let Urgent::Open(urgent, timer) = &mut self.urgent
            && *urgent == id
        {
            timer.on_answer(pages);
        }
    }

    /// Stops using an urgent connection that does not answer, and says whether it did.
    pub fn check_urgent(&mut self, now: Instant) -> bool {
        match &self.urgent {
            Urgent::Open(id, timer)
                if timer.waited(now) > URGENT_TIMEOUT && !Sabotage::FetchesTrusted.is_on() =>
            {
                self.urgent = Urgent::Stalled(*id);
                true
            }
            _ => false,
        }
    }

    pub fn has_urgent(&self) -> bool {
        matches!(self.urgent, Urgent::Open(..))
    }

    pub fn is_urgent_stalled(&self) -> bool {
        matches!(self.urgent, Urgent::Stalled(_))
    }

    pub fn control(&self) -> Option<ConnectionId> {
        self.control
    }

    pub fn lane(&self, id: ConnectionId) -> Option<Lane> {
        self.open.get(&id).map(|member| member.lane)
    }

    pub fn connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.open.keys().copied()
    }

    /// The connections that have carried more than batches, and so can serve no other move.
    pub fn all_but_streams(&self) -> impl Iterator<Item = ConnectionId> {
        let is_stream =
            |id| matches!(self.lane(id), Some(Lane::Bulk(_))) && Some(id) != self.control;
        self.connections().filter(move |&id| !is_stream(id))
    }

    pub fn connections_of(&self, stream: StreamId) -> impl Iterator<Item = ConnectionId> {
        self.connections().filter(move |id| self.open[id].lane == Lane::Bulk(stream))
    }
}
