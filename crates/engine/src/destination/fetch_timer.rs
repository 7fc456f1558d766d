//! Notices an urgent connection that has stopped answering. Time is an argument.

use std::time::{Duration, Instant};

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

    /// For how long fetches have waited with no answer to any.
    pub fn waited(&self, now: Instant) -> Duration {
        self.since.map_or(Duration::ZERO, |since| now - since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_only_while_fetches_wait_and_none_is_answered() {
        let (mut timer, start) = (FetchTimer::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        (0..3).for_each(|fetch| timer.on_fetch(at(200 * fetch)));
        assert_eq!(timer.waited(at(500)).as_millis(), 500);
        timer.on_answer(2, at(600));
        assert_eq!(timer.waited(at(1100)).as_millis(), 500);
        timer.on_answer(1, at(1200));
        assert_eq!(timer.waited(at(9000)), Duration::ZERO);
    }
}
