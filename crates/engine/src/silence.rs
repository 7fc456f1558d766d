//! How long a migration may go without progress. Lack of progress counts as silence, since pings
//! can pass on a path that drops pages.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use decant_api::Parameters;

/// How often a driver looks at its clocks, its guest and the requests made of it.
pub const TICK: Duration = Duration::from_millis(20);

/// After this the status shows a migration as stalled.
pub const STALL: Duration = Duration::from_secs(2);

/// The timeout of a handshake, and of a whole session when a new one can be dialled.
pub const CONNECTION: Duration = Duration::from_secs(3);

/// After this an attempt that has not been committed is given up.
pub const BEFORE_COMMIT: Duration = Duration::from_secs(10);

/// The longest silence that an attempt bears. `None` is for ever.
pub fn limit(parameters: &Parameters, committed: bool) -> Option<Duration> {
    let postcopy_timeout = parameters.postcopy_timeout_ms.map(Duration::from_millis);
    if committed {
        postcopy_timeout
    } else {
        Some(postcopy_timeout.unwrap_or(BEFORE_COMMIT).clamp(CONNECTION, BEFORE_COMMIT))
    }
}

/// A flag that any thread sets when it hears from the peer, and that the driver takes at each tick.
#[derive(Clone, Default)]
pub struct Activity(Arc<AtomicBool>);

impl Activity {
    pub fn touch(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Whether the peer was heard from since the last call.
    pub fn take(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}

/// The time for which this host has waited in vain for progress.
pub struct Silence {
    checked: Instant,
    length: Duration,
}

impl Silence {
    pub fn new() -> Self {
        Self { checked: Instant::now(), length: Duration::ZERO }
    }

    pub fn length(&self) -> Duration {
        self.length
    }

    /// Gives its length, given whether there was `progress` since the last call.
    pub fn update(&mut self, progress: bool) -> Duration {
        let since = std::mem::replace(&mut self.checked, Instant::now()).elapsed();
        self.length = match progress {
            true => Duration::ZERO,
            // A host that was frozen was not listening, so that time is not the peer's fault.
            false => self.length + since.min(10 * TICK),
        };
        self.length
    }
}
