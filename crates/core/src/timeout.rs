//! How long a migration may go without progress, or without hearing its peer.
//!
//! Before the commit giving up is safe, so a lack of progress ends an attempt. Pings alone are not progress
//! while pages are due, since small packets can pass on a path that drops large ones.
//!
//! After the commit giving up kills the guest, so a lack of progress only pauses the attempt. The postcopy
//! timeout counts nothing but silence, and under a controller only while that hears nothing either
//! ([`SourceWatch`]).

use std::time::{Duration, Instant};

use decant_api::Parameters;
use decant_api::agent::SourceLoss;

/// How often a runner lets its machine check the timeouts.
pub const TICK: Duration = Duration::from_millis(20);

/// A longer gap between two ticks means that this host was frozen, which is not the peer's fault.
pub(crate) const MAX_TICK_GAP: Duration = Duration::from_millis(200);

/// After this long without progress the status shows a migration as stalled.
pub const STALL: Duration = Duration::from_secs(2);

/// The timeout of a handshake, and of a write that must not be lost.
pub const CONNECTION: Duration = Duration::from_secs(3);

/// How long a source keeps a finished move's bulk streams for its next move to that host. In a drain
/// that comes within a second.
pub const KEPT_STREAM: Duration = Duration::from_secs(3);

/// How long a kept stream has to join a move, unless four new handshakes would take longer. It may have
/// died unseen, and is then replaced like a dial that failed.
pub const REJOIN: Duration = Duration::from_millis(250);

/// The idle timeout before the commit, unless the postcopy timeout is shorter.
pub const BEFORE_COMMIT: Duration = Duration::from_secs(10);

/// How long a destination waits for the first word of a source that may be slow to take its order.
pub const SLOW_START: Duration = Duration::from_secs(120);

/// When a silence ends, a live peer is heard within this: a stuck handshake times out, and another is
/// dialled. So a silence is waited out for this much past the postcopy timeout.
pub const TIME_TO_BE_HEARD: Duration = Duration::from_secs(5);

/// The idle timeout before the commit.
pub(crate) fn before_commit(parameters: &Parameters) -> Duration {
    let postcopy = parameters.postcopy_timeout_ms.map(Duration::from_millis);
    postcopy.unwrap_or(BEFORE_COMMIT).clamp(CONNECTION, BEFORE_COMMIT)
}

/// Measures for how long this host has been awake without seeing progress.
pub struct IdleTimer {
    ticked_at: Instant,
    idle: Duration,
    /// The part of `idle` since the peer was last heard.
    silence: Duration,
    has_progress: bool,
    heard_at: Option<Instant>,
}

impl IdleTimer {
    /// It starts at zero.
    pub fn new(now: Instant) -> Self {
        let (idle, silence, has_progress) = Default::default();
        Self { ticked_at: now, idle, silence, has_progress, heard_at: None }
    }

    /// Sets the timer back at its next tick.
    pub fn on_progress(&mut self) {
        self.has_progress = true;
    }

    /// The peer is alive, which need not be progress.
    pub fn on_heard(&mut self, now: Instant) {
        (self.heard_at, self.silence) = (Some(now), Duration::ZERO);
    }

    /// Gives the time since the previous tick.
    pub fn on_tick(&mut self, now: Instant) -> Duration {
        let gap = now - std::mem::replace(&mut self.ticked_at, now);
        self.idle = match std::mem::take(&mut self.has_progress) {
            true => Duration::ZERO,
            false => self.idle + gap.min(MAX_TICK_GAP),
        };
        self.silence = self.idle.min(self.silence + gap.min(MAX_TICK_GAP));
        gap
    }

    /// Whether the peer has been silent for longer than the postcopy timeout allows.
    pub fn has_outlasted(&self, parameters: &Parameters) -> bool {
        let timeout = parameters.postcopy_timeout_ms.map(Duration::from_millis);
        timeout.is_some_and(|timeout| self.silence > timeout + TIME_TO_BE_HEARD)
    }

    /// The time without progress, as of the last tick.
    pub fn idle(&self) -> Duration {
        self.idle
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

/// What a controller knows of the source of a paused postcopy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceState {
    /// Its machine answers, if only to refuse a connection, and may have the pages.
    Heard,
    /// Nothing answers at its address.
    Unheard,
    /// Its pages are known to be gone.
    Lost(SourceLoss),
}

/// The controller's half of the postcopy timeout, for one paused postcopy.
///
/// The other half is the destination's, which ends no guest whose source it has heard itself
/// ([`on_source_lost`](crate::destination::Destination::on_source_lost)).
#[derive(Clone, Copy, Debug, Default)]
pub struct SourceWatch {
    unheard: Duration,
}

impl SourceWatch {
    /// A longer gap between two readings means that the controller was frozen, and so in no position to
    /// hear the source.
    const MAX_GAP: Duration = Duration::from_secs(2);

    /// A machine that is back is heard within this: a lost SYN is sent again after a second.
    const TIME_TO_BE_HEARD: Duration = Duration::from_secs(2);

    /// Goes on from an earlier leader's count. The source still gets its time to be heard by this one.
    pub fn resume(unheard: Duration, parameters: &Parameters) -> Self {
        let timeout = parameters.postcopy_timeout_ms.map_or(unheard, Duration::from_millis);
        Self { unheard: unheard.min(timeout) }
    }

    /// For how long the source has not been heard. It stops counting just past the timeout.
    pub fn unheard(&self) -> Duration {
        self.unheard
    }

    /// Takes a reading, `gap` after the last. Leave out of the gap any time in which the destination
    /// did not answer either. Gives what to tell the destination, if anything.
    pub fn on_reading(
        &mut self,
        source: SourceState,
        gap: Duration,
        parameters: &Parameters,
    ) -> Option<SourceLoss> {
        let timeout = parameters.postcopy_timeout_ms.map(Duration::from_millis);
        let limit = timeout.map(|timeout| timeout + Self::TIME_TO_BE_HEARD);
        match source {
            SourceState::Lost(loss) => return Some(loss),
            SourceState::Heard => self.unheard = Duration::ZERO,
            SourceState::Unheard if self.unheard > limit? => {}
            SourceState::Unheard => self.unheard += gap.min(Self::MAX_GAP),
        }
        (self.unheard > limit?).then_some(SourceLoss::Silent)
    }
}
