//! Notices an urgent connection that has stopped answering. Time is an argument.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// When each unanswered fetch was sent. The source answers in order.
#[derive(Default)]
pub struct FetchTimer(VecDeque<Instant>);

impl FetchTimer {
    pub fn on_fetch(&mut self, now: Instant) {
        self.0.push_back(now);
    }

    pub fn on_answer(&mut self, pages: usize) {
        self.0.drain(..pages.min(self.0.len()));
    }

    /// How long the oldest fetch has waited. A trickle of answers does not hide a long queue.
    pub fn waited(&self, now: Instant) -> Duration {
        self.0.front().map_or(Duration::ZERO, |&since| now - since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_the_oldest_unanswered_fetch() {
        let (mut timer, start) = (FetchTimer::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        (0..3).for_each(|fetch| timer.on_fetch(at(200 * fetch)));
        assert_eq!(timer.waited(at(500)).as_millis(), 500);
        timer.on_answer(2);
        assert_eq!(timer.waited(at(1100)).as_millis(), 700);
        timer.on_answer(2);
        assert_eq!(timer.waited(at(9000)), Duration::ZERO);
    }
}
