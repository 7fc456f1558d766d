//! Notices an urgent connection that has stopped answering. Time is an argument.

use std::time::{Duration, Instant};

/// Above TCP's shortest retransmission timeout, so that one lost packet replaces nothing.
const TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct FetchTimer {
    unanswered: u32,
    /// The last answer, or the first fetch since there was none to wait for.
    since: Option<Instant>,
}

impl FetchTimer {
    pub fn on_fetch(&mut self, now: Instant) {
        self.unanswered += 1;
        self.since.get_or_insert(now);
    }

    pub fn on_answer(&mut self, pages: u32, now: Instant) {
        self.unanswered = self.unanswered.saturating_sub(pages);
        self.since = (self.unanswered > 0).then_some(now);
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        self.since.is_some_and(|since| now - since > TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expires_only_while_fetches_wait_and_none_is_answered() {
        let (mut timer, start) = (FetchTimer::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        (0..3).for_each(|fetch| timer.on_fetch(at(200 * fetch)));
        assert!(!timer.has_expired(at(499)) && timer.has_expired(at(501)));
        timer.on_answer(2, at(600));
        assert!(!timer.has_expired(at(1099)) && timer.has_expired(at(1101)));
        timer.on_answer(1, at(1200));
        assert!(!timer.has_expired(at(9000)));
    }
}
