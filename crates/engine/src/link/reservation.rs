//! One outgoing migration's part in reservations: its own, and stopping for another's. It reads no clock.
//!
//! A pause that must send every last page can be forecast only on a link that nobody else uses. So with
//! postcopy forbidden, a migration first reserves the links of both its hosts from their
//! [arbiters](super::arbiter), and keeps them until its commit. Every other precopy there stops, and says
//! when its sockets are empty. See journal/reserving-the-link.md.

use std::time::{Duration, Instant};

use decant_protocol::message::{Claim, Grant};

use super::share::TOLERANCE;

/// The longest wait for other migrations' sockets to empty.
const MAX_CLEARING: Duration = Duration::from_secs(5);

/// The most of that in which pings may meet no queue. Sockets that hold pages and leave the link idle are
/// stuck, once TCP has had this long to retransmit.
const MAX_IDLE_CLEARING: Duration = Duration::from_secs(1);

/// The last rounds may keep the cleared link for this long.
const MAX_USE: Duration = Duration::from_secs(2);

/// A switchover is decided at least this long before the reservation would end.
const TIME_TO_PAUSE: Duration = Duration::from_millis(250);

/// An order to stop lasts this long after the pong that brought it. A full queue may drop the next ping.
const STOP_LEASE: Duration = Duration::from_secs(2);

/// No peer stops a migration for longer at a time, or for more than half of all its time that way.
pub const MAX_STOP: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    #[default]
    Unwanted,
    Wanted,
    /// The others are stopping. Pings have met no queue for `idle` of the time `since`.
    Clearing {
        since: Instant,
        idle: Duration,
    },
    Clear {
        until: Instant,
    },
}

#[derive(Debug, Default)]
pub struct Reservation {
    stage: Stage,
    /// The switchover came on a cleared link, so only the arbiters end the reservation before the commit.
    is_pausing: bool,
    /// When the latest pong came, and the queueing delay that its ping met.
    pong: Option<(Instant, Duration)>,
    /// Every pong has said to stop since this time.
    stopped_since: Option<Instant>,
}

impl Reservation {
    pub fn request(&mut self) {
        if matches!(self.stage, Stage::Unwanted) {
            self.stage = Stage::Wanted;
        }
    }

    /// Keeps a cleared link for the pause, and gives up any other claim.
    pub fn on_switchover(&mut self) {
        match self.stage {
            Stage::Clear { .. } => self.is_pausing = true,
            _ => self.release(),
        }
    }

    pub fn release(&mut self) {
        (self.stage, self.is_pausing) = (Stage::Unwanted, false);
    }

    /// Takes the answers of both hosts' arbiters to a ping that met a `queue`.
    pub fn on_pong(&mut self, grants: [Option<Grant>; 2], queue: Duration, now: Instant) {
        let gap = self.pong.replace((now, queue)).map_or(Duration::ZERO, |(at, _)| now - at);
        let must_stop = grants.contains(&Some(Grant::Stop));
        let stopped_since = self.stopped_since.filter(|&it| now < it + 2 * MAX_STOP);
        self.stopped_since = must_stop.then(|| stopped_since.unwrap_or(now));
        self.stage = match self.stage {
            Stage::Wanted if grants == [Some(Grant::Offered); 2] => {
                Stage::Clearing { since: now, idle: Duration::ZERO }
            }
            Stage::Unwanted | Stage::Wanted => self.stage,
            // One host has given its link to another migration, so the other's is given back.
            _ if must_stop || grants.contains(&None) => Stage::Wanted,
            Stage::Clearing { since, idle } => {
                let idle = idle + if queue <= TOLERANCE { gap } else { Duration::ZERO };
                let is_over = grants == [Some(Grant::Clear); 2]
                    || idle >= MAX_IDLE_CLEARING
                    || now >= since + MAX_CLEARING;
                match is_over {
                    true => Stage::Clear { until: now + MAX_USE },
                    false => Stage::Clearing { since, idle },
                }
            }
            Stage::Clear { until } if now >= until && !self.is_pausing => Stage::Unwanted,
            Stage::Clear { .. } => self.stage,
        };
    }

    /// What to tell the arbiters. A migration `is_silent` if its sockets are empty and no guest waits for it.
    pub fn claim(&self, is_silent: bool, now: Instant) -> Claim {
        let has_stopped = self.must_stop(now) && is_silent;
        match self.stage {
            _ if self.stopped_since.is_some() && !has_stopped => Claim::Sending,
            Stage::Unwanted if has_stopped => Claim::Stopped,
            Stage::Unwanted => Claim::Sending,
            Stage::Wanted => Claim::Wanted,
            Stage::Clearing { .. } | Stage::Clear { .. } => Claim::Reserved,
        }
    }

    /// Whether another migration has reserved one of its links.
    pub fn must_stop(&self, now: Instant) -> bool {
        self.stopped_since.is_some_and(|since| now < since + MAX_STOP)
            && self.pong.is_some_and(|(at, _)| now < at + STOP_LEASE)
    }

    /// Whether it has asked for the links, and has yet to get them cleared.
    pub fn is_pending(&self) -> bool {
        matches!(self.stage, Stage::Wanted | Stage::Clearing { .. })
    }

    /// Whether the other migrations have been told to stop for this one.
    pub fn is_granted(&self) -> bool {
        matches!(self.stage, Stage::Clearing { .. } | Stage::Clear { .. })
    }

    /// Whether they have, and a pause may begin.
    pub fn is_cleared(&self, now: Instant) -> bool {
        matches!(self.stage, Stage::Clear { until } if self.is_pausing || now + TIME_TO_PAUSE < until)
    }

    pub fn queue(&self) -> Duration {
        self.pong.map_or(Duration::ZERO, |(_, queue)| queue)
    }
}
