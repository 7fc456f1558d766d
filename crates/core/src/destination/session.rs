//! The destination's end of one session: which connection carries what.
//!
//! Any connection may carry any frame, and losing one ends no other, unless the source lacks the
//! `failover` feature. Acknowledgements and steps go on the connection that the source names as the
//! control connection. Fetches go on the urgent connection (QEMU's postcopy preempt channel), or on the
//! control connection while no urgent one answers.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use decant_protocol::StreamId;
use decant_protocol::handshake::Lane;
use decant_protocol::message::Demand;
use decant_sabotage::Sabotage;

use super::action::ConnectionId;
use super::fetch_timer::FetchTimer;
use crate::timeout;

/// Above TCP's minimum RTO, so that one lost packet replaces nothing.
const URGENT_TIMEOUT: Duration = Duration::from_millis(500);

/// Twice the most streams, since a replacement may come before the connection that it replaces has
/// gone, and the control and urgent connections.
const MAX_CONNECTIONS: usize = 2 + 2 * decant_api::Parameters::MAX_STREAMS as usize;

pub struct Session {
    pub id: u64,
    pub can_fail_over: bool,
    /// What the source wants of the link, if it has said.
    pub demand: Option<Demand>,
    /// A new urgent connection closes no older one, which may be the only one that carries pages.
    open: BTreeMap<ConnectionId, Lane>,
    control: Option<ConnectionId>,
    urgent: Urgent,
}

enum Urgent {
    Missing,
    Open(ConnectionId, FetchTimer),
    /// The source has been told. It is used again if a ping comes on it, or until it is replaced.
    Stalled(ConnectionId),
}

impl Session {
    pub fn new(id: u64, can_fail_over: bool) -> Self {
        Self {
            id,
            can_fail_over,
            demand: None,
            open: BTreeMap::new(),
            control: None,
            urgent: Urgent::Missing,
        }
    }

    /// Says whether there was room for the connection.
    pub fn add(&mut self, id: ConnectionId, lane: Lane) -> bool {
        self.open.len() < MAX_CONNECTIONS && self.open.insert(id, lane).is_none()
    }

    /// A connection has been through its greetings, and may carry messages.
    pub fn on_greeted(&mut self, id: ConnectionId) {
        match self.open.get(&id) {
            // If the greeting got stuck, the source has named another control connection by now.
            Some(Lane::Control) => _ = self.control.get_or_insert(id),
            Some(Lane::Urgent) => self.urgent = Urgent::Open(id, FetchTimer::default()),
            Some(Lane::Bulk(_)) | None => {}
        }
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<Lane> {
        self.control.take_if(|control| *control == id);
        if matches!(self.urgent, Urgent::Open(urgent, _) | Urgent::Stalled(urgent) if urgent == id)
        {
            self.urgent = Urgent::Missing;
        }
        self.open.remove(&id)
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
            _ => self.control.filter(|_| self.can_fail_over),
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
        // Without failover the whole session goes with the connection, which is worth a longer wait.
        let timeout = if self.can_fail_over { URGENT_TIMEOUT } else { timeout::CONNECTION };
        match &self.urgent {
            Urgent::Open(id, timer)
                if timer.waited(now) > timeout && !Sabotage::FetchesTrusted.is_on() =>
            {
                self.urgent = Urgent::Stalled(*id);
                true
            }
            _ => false,
        }
    }

    pub fn is_urgent_stalled(&self) -> bool {
        matches!(self.urgent, Urgent::Stalled(_))
    }

    pub fn control(&self) -> Option<ConnectionId> {
        self.control
    }

    pub fn lane(&self, id: ConnectionId) -> Option<Lane> {
        self.open.get(&id).copied()
    }

    pub fn connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.open.keys().copied()
    }

    pub fn connections_of(&self, stream: StreamId) -> impl Iterator<Item = ConnectionId> {
        self.connections().filter(move |id| self.open[id] == Lane::Bulk(stream))
    }
}
