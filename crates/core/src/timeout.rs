//! The idle timeout: how long a migration may go without progress. Pings alone are not progress while
//! pages are due, since small packets can pass on a path that drops large ones.

use std::time::{Duration, Instant};

use decant_api::Parameters;

/// How often a runner lets its machine check the timeouts.
pub const TICK: Duration = Duration::from_millis(20);

/// A longer gap between two ticks means that this host was frozen, which is not the peer's fault.
pub(crate) const MAX_TICK_GAP: Duration = Duration::from_millis(200);

/// After this long without progress the status shows a migration as stalled.
pub const STALL: Duration = Duration::from_secs(2);

/// The timeout of a handshake, and of a write that must not be lost.
pub const CONNECTION: Duration = Duration::from_secs(3);

/// The idle timeout before the commit, unless the postcopy timeout is shorter.
pub const BEFORE_COMMIT: Duration = Duration::from_secs(10);

/// The idle timeout of a migration. `None` is for ever.
pub(crate) fn idle_timeout(parameters: &Parameters, is_committed: bool) -> Option<Duration> {
    let postcopy = parameters.postcopy_timeout_ms.map(Duration::from_millis);
    match is_committed {
        true => postcopy,
        false => Some(postcopy.unwrap_or(BEFORE_COMMIT).clamp(CONNECTION, BEFORE_COMMIT)),
    }
}

/// Measures for how long this host has been awake without seeing progress.
pub(crate) struct IdleTimer {
    ticked_at: Instant,
    idle: Duration,
    has_progress: bool,
    heard_at: Option<Instant>,
}

impl IdleTimer {
    pub fn new(now: Instant) -> Self {
        Self { ticked_at: now, idle: Duration::ZERO, has_progress: false, heard_at: None }
    }

    pub fn on_progress(&mut self) {
        self.has_progress = true;
    }

    /// The peer is alive, which need not be progress.
    pub fn on_heard(&mut self, now: Instant) {
        self.heard_at = Some(now);
    }

    /// Gives the time since the previous tick.
    pub fn on_tick(&mut self, now: Instant) -> Duration {
        let gap = now - std::mem::replace(&mut self.ticked_at, now);
        self.idle = match std::mem::take(&mut self.has_progress) {
            true => Duration::ZERO,
            false => self.idle + gap.min(MAX_TICK_GAP),
        };
        gap
    }

    /// The time without progress, as of the last tick.
    pub fn idle(&self) -> Duration {
        self.idle
    }

    /// Whether the peer was heard in the latter half of that time. It is then stalled, not silent.
    pub fn is_peer_alive(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|at| now - at < self.idle / 2)
    }
}
