//! Notices a stream that has stalled.

use std::time::{Duration, Instant};

use decant_protocol::BatchId;

/// Above TCP's shortest retransmission timeout, so that one lost packet retires nothing.
const LEAST_PATIENCE: Duration = Duration::from_millis(300);
const MOST_PATIENCE: Duration = Duration::from_secs(20);

/// Watches the oldest batch in flight.
pub struct Watchdog {
    oldest: Option<(BatchId, Instant)>,
    patience: Duration,
}

impl Watchdog {
    pub fn new() -> Self {
        Self { oldest: None, patience: LEAST_PATIENCE }
    }

    /// Whether `oldest` has been the oldest for too long.
    pub fn is_stalled(&mut self, oldest: Option<BatchId>, now: Instant) -> bool {
        let Some((_, since)) = self.oldest.filter(|&(watched, _)| Some(watched) == oldest) else {
            self.oldest = oldest.map(|batch| (batch, now));
            self.patience = self.patience.mul_f64(0.98).max(LEAST_PATIENCE);
            return false;
        };
        if now - since < self.patience {
            return false;
        }
        // If the whole link is slow, retiring streams at this pace would let nothing through.
        (self.oldest, self.patience) = (None, (2 * self.patience).min(MOST_PATIENCE));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn barks_at_a_stuck_batch_and_then_grows_more_patient() {
        let (mut watchdog, start) = (Watchdog::new(), Instant::now());
        let mut look = |batch, ms| {
            watchdog.is_stalled(Some(BatchId(batch)), start + Duration::from_millis(ms))
        };
        assert!(!look(1, 0) && !look(2, 400) && !look(2, 600));
        assert!(look(2, 700));
        assert!(!look(3, 700) && !look(3, 1100) && look(3, 1400));
    }
}
