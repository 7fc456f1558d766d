//! The idle timeout: how long a migration may go without progress. Pings alone are not progress while
//! pages are due, since small packets can pass on a path that drops large ones.
//!
//! After the commit, giving up cannot be undone and waiting harms nobody. So the postcopy timeout is the
//! silence that is *survived*, and the time that it takes to recover comes on top of it.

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

/// When a silence ends, a live peer is heard within this: after an RTO, or after a ping has timed out
/// and a connection has been dialled. So a silence is waited out for this much past the postcopy timeout.
pub const TIME_TO_BE_HEARD: Duration = Duration::from_millis(2200);

/// A shorter timeout counts as this, which still ends a guest within 3 s of it.
const MIN_POSTCOPY_TIMEOUT: Duration = Duration::from_millis(500);

/// A source that is heard has this much past the postcopy timeout to find a connection that carries pages.
pub const SEARCH: Duration = Duration::from_secs(20);

/// Frames that keep trickling in have this much past the postcopy timeout. On a link that has turned slow,
/// the large frames of 64 streams can take minutes.
pub const TRICKLE: Duration = Duration::from_secs(300);

/// The idle timeout before the commit.
pub(crate) fn before_commit(parameters: &Parameters) -> Duration {
    let postcopy = parameters.postcopy_timeout_ms.map(Duration::from_millis);
    postcopy.unwrap_or(BEFORE_COMMIT).clamp(CONNECTION, BEFORE_COMMIT)
}

/// The postcopy timeout, with what TCP's backoff adds to it. `None` is for ever.
///
/// Unless both kernels cap the RTO, a connection may stay silent after a cut for as long again as the cut.
pub(crate) fn after_commit(parameters: &Parameters, is_rto_capped: bool) -> Option<Duration> {
    let timeout = Duration::from_millis(parameters.postcopy_timeout_ms?);
    Some(MIN_POSTCOPY_TIMEOUT.max(if is_rto_capped { timeout } else { 2 * timeout }))
}

/// Measures for how long this host has been awake without seeing progress.
pub(crate) struct IdleTimer {
    ticked_at: Instant,
    idle: Duration,
    /// The part of `idle` since the peer was last heard.
    silence: Duration,
    /// `idle`, and what came before it if the timeout was restarted.
    stall: Duration,
    has_progress: bool,
    is_restarted: bool,
    heard_at: Option<Instant>,
}

impl IdleTimer {
    pub fn new(now: Instant) -> Self {
        let (idle, silence, stall, has_progress, is_restarted) = Default::default();
        Self { ticked_at: now, idle, silence, stall, has_progress, is_restarted, heard_at: None }
    }

    pub fn on_progress(&mut self) {
        self.has_progress = true;
    }

    /// Begins the timeout afresh, though there has been no progress.
    pub fn restart(&mut self) {
        self.is_restarted = true;
    }

    /// The peer is alive, which need not be progress.
    pub fn on_heard(&mut self, now: Instant) {
        (self.heard_at, self.silence) = (Some(now), Duration::ZERO);
    }

    /// Gives the time since the previous tick.
    pub fn on_tick(&mut self, now: Instant) -> Duration {
        let gap = now - std::mem::replace(&mut self.ticked_at, now);
        self.stall = match std::mem::take(&mut self.has_progress) {
            true => Duration::ZERO,
            false => self.stall + gap.min(MAX_TICK_GAP),
        };
        self.idle = match std::mem::take(&mut self.is_restarted) {
            true => Duration::ZERO,
            false => self.stall.min(self.idle + gap.min(MAX_TICK_GAP)),
        };
        self.silence = self.idle.min(self.silence + gap.min(MAX_TICK_GAP));
        gap
    }

    /// Whether the peer has been silent, or without progress, for too long after the commit.
    pub fn has_outlasted(&self, timeout: Duration) -> bool {
        self.silence > timeout + TIME_TO_BE_HEARD || self.idle > timeout + TRICKLE
    }

    /// The time without progress, as of the last tick.
    pub fn idle(&self) -> Duration {
        self.idle
    }

    /// The same, whatever has restarted the timeout.
    pub fn stall(&self) -> Duration {
        self.stall
    }

    /// The part of the idle time in which nothing was heard.
    pub fn silence(&self) -> Duration {
        self.silence
    }

    /// Whether the peer was heard in the latter half of that time. It is then stalled, not silent.
    pub fn is_peer_alive(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|at| now - at < self.idle / 2)
    }
}
