//! Notices a stream that is slow, or has stalled.

use std::time::{Duration, Instant};

use decant_protocol::BatchId;
use decant_sabotage::Sabotage;

/// Above TCP's shortest retransmission timeout, so that one lost packet retires nothing.
const LEAST_PATIENCE: Duration = Duration::from_millis(300);
const MOST_PATIENCE: Duration = Duration::from_secs(20);

/// No batch that takes less than this is slow.
const PROMPT: Duration = Duration::from_millis(20);

/// Watches how long batches take.
pub struct Watchdog {
    oldest: Option<(BatchId, Instant)>,
    patience: Duration,
    /// What a batch usually takes.
    usual: Duration,
}

impl Watchdog {
    pub fn new() -> Self {
        Self { oldest: None, patience: LEAST_PATIENCE, usual: PROMPT / 4 }
    }

    /// A batch that takes longer than this is slow.
    pub fn slow_after(&self) -> Duration {
        PROMPT.max(4 * self.usual)
    }

    /// How long to spare a stream whose batch `took` this long. A slow stream that kept getting
    /// work would hold up the end of every round.
    pub fn rest_after(&mut self, took: Duration) -> Duration {
        // A prompt acknowledgement shows that the last stall was one stream's, not the link's.
        self.patience = self.patience.min(LEAST_PATIENCE.max(4 * took));
        let is_slow = took > self.slow_after();
        // Steps of one size up and down find the median, whatever the stragglers take.
        self.usual = self.usual.mul_f64(if took > self.usual { 1.1 } else { 1.0 / 1.1 });
        if is_slow && !Sabotage::FenceRemoved.is_on() { 20 * took } else { Duration::ZERO }
    }

    /// Whether two streams in a row have stalled, with no prompt acknowledgement since.
    pub fn has_backed_off(&self) -> bool {
        self.patience > 3 * LEAST_PATIENCE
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
    fn rests_a_stream_that_is_slower_than_the_rest_but_not_all_on_a_slow_path() {
        let (mut watchdog, slow) = (Watchdog::new(), Duration::from_millis(100));
        assert_eq!(watchdog.rest_after(Duration::from_millis(3)), Duration::ZERO);
        assert!(watchdog.rest_after(slow) > slow);
        assert_eq!((0..30).map(|_| watchdog.rest_after(slow)).last(), Some(Duration::ZERO));
    }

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
