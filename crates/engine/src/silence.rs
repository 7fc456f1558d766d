//! How long the other host may say nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use decant_api::Goals;

/// How often a driver looks at its clocks, its guest and the requests made of it.
pub const TICK: Duration = Duration::from_millis(20);

/// After this a connection is given up, and another is tried.
pub const CONNECTION: Duration = Duration::from_secs(3);

/// After this an attempt that has not been committed is given up.
const BEFORE_COMMIT: Duration = Duration::from_secs(10);

/// The longest silence that an attempt bears. `None` is for ever.
pub fn limit(goals: &Goals, committed: bool) -> Option<Duration> {
    let grace = goals.grace_ms.map(Duration::from_millis);
    if committed {
        grace
    } else {
        Some(grace.unwrap_or(BEFORE_COMMIT).clamp(CONNECTION, BEFORE_COMMIT))
    }
}

/// Lets any thread say that the peer was heard from.
#[derive(Clone, Default)]
pub struct Ear(Arc<AtomicBool>);

impl Ear {
    pub fn hear(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// The time for which this host has listened in vain.
pub struct Silence {
    ear: Ear,
    checked: Instant,
    length: Duration,
}

impl Silence {
    pub fn new(ear: Ear) -> Self {
        Self { ear, checked: Instant::now(), length: Duration::ZERO }
    }

    pub fn length(&mut self) -> Duration {
        let since = std::mem::replace(&mut self.checked, Instant::now()).elapsed();
        self.length = match self.ear.0.swap(false, Ordering::Relaxed) {
            true => Duration::ZERO,
            // A host that was frozen was not listening, so that time is not the peer's fault.
            false => self.length + since.min(10 * TICK),
        };
        self.length
    }
}
