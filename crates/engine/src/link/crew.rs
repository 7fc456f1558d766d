//! How many threads may write bulk frames to the link at once: the fewest that fill it. Time is an argument.
//!
//! That frames wait for the writers does not show that they are too few, since a full link slows its
//! writers down too. So the crew tries another size now and then, and keeps it if the rate says so.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::turns::Quota;

/// One writer would cost less, but whenever it was late the link would idle.
const SIZES: [usize; 4] = [2, 3, 5, Quota::ALL_HANDS.most];

/// The time over which a rate is measured. Acknowledgements come in bursts, so it cannot be short.
const SHIFT: Duration = Duration::from_millis(20);

/// How many shifts are remembered, which is also the most between two trials.
const MEMORY: usize = 50;

/// What a larger crew must deliver to be kept, and a smaller one, against the present one.
const GAIN: f64 = 1.05;
const NO_LOSS: f64 = 0.98;

#[derive(Debug)]
pub struct Crew {
    /// Places in [`SIZES`].
    settled: usize,
    on_trial: Option<usize>,
    tries_larger: bool,
    /// Shifts until the next trial, and how many there were to be.
    rest: usize,
    interval: usize,
    /// When this shift began, and the bytes delivered in it.
    shift: (Instant, usize),
    /// Bytes a second in the last shifts, the latest first. Failed trials are left out.
    rates: VecDeque<f64>,
    /// How many of them the settled size has worked.
    tenure: usize,
}

impl Crew {
    pub fn new(now: Instant) -> Self {
        Self {
            settled: 0,
            on_trial: None,
            tries_larger: true,
            rest: 1,
            interval: 1,
            shift: (now, 0),
            rates: VecDeque::new(),
            tenure: 0,
        }
    }

    pub fn size(&self) -> usize {
        SIZES[self.on_trial.unwrap_or(self.settled)]
    }

    /// Bytes a second that the link has lately carried when nothing held it up.
    pub fn ceiling(&self) -> f64 {
        self.ranked(MEMORY, self.rates.len() / 4)
    }

    pub fn delivered(&mut self, bytes: usize, now: Instant) {
        let (since, sum) = (self.shift.0, self.shift.1 + bytes);
        self.shift = (since, sum);
        if now - since >= SHIFT {
            self.shift = (now, 0);
            let rate = sum as f64 / (now - since).as_secs_f64();
            match self.on_trial.take() {
                Some(tried) => self.judge(tried, rate),
                None => self.carry_on(rate),
            }
        }
    }

    fn judge(&mut self, tried: usize, rate: f64) {
        let is_larger = tried > self.settled;
        if rate >= self.usual() * if is_larger { GAIN } else { NO_LOSS } {
            (self.settled, self.tenure, self.interval, self.rest) = (tried, 0, 1, 0);
            self.carry_on(rate);
        } else {
            self.interval = (3 * self.interval).min(MEMORY);
            (self.tries_larger, self.rest) = (!is_larger, self.interval);
        }
    }

    fn carry_on(&mut self, rate: f64) {
        let was_keeping_up = self.is_keeping_up();
        self.rates.truncate(MEMORY - 1);
        self.rates.push_front(rate);
        self.tenure += 1;
        if was_keeping_up && !self.is_keeping_up() {
            (self.tries_larger, self.rest) = (true, 0);
        }
        if self.rest > 0 {
            self.rest -= 1;
            return;
        }
        let (smaller, larger) =
            (self.settled.checked_sub(1), Some(self.settled + 1).filter(|&it| it < SIZES.len()));
        self.on_trial = if self.tries_larger { larger.or(smaller) } else { smaller.or(larger) };
    }

    fn is_keeping_up(&self) -> bool {
        GAIN * self.usual() >= self.ceiling()
    }

    /// What the settled size delivers, one bad shift apart.
    fn usual(&self) -> f64 {
        self.ranked(self.tenure.min(3), usize::from(self.tenure >= 3))
    }

    /// Of the `latest` rates, the best but `rank`.
    fn ranked(&self, latest: usize, rank: usize) -> f64 {
        let mut rates: Vec<_> = self.rates.iter().copied().take(latest).collect();
        rates.sort_by(|a, b| b.total_cmp(a));
        rates.get(rank).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs writers that each manage `each` GB/s on a link that takes `link`, and gives the mean rate
    /// and the mean size.
    fn run(crew: &mut Crew, now: &mut Instant, each: f64, link: f64, ms: u32) -> (f64, f64) {
        let (mut rates, mut sizes) = (0.0, 0.0);
        for _ in 0..ms {
            *now += Duration::from_millis(1);
            let size = crew.size() as f64;
            let rate = link.min(size * each);
            crew.delivered((rate * 1e6) as usize, *now);
            (rates, sizes) = (rates + rate, sizes + size);
        }
        (rates / f64::from(ms), sizes / f64::from(ms))
    }

    #[test]
    fn settles_on_the_fewest_that_fill_the_link() {
        for (each, link, wanted) in [(3.0, 3.1, 2.0), (1.2, 3.1, 3.0), (1.6, 12.4, 8.0)] {
            let mut now = Instant::now();
            let mut crew = Crew::new(now);
            run(&mut crew, &mut now, each, link, 200);
            let (rate, size) = run(&mut crew, &mut now, each, link, 3000);
            assert!(rate > 0.98 * link && (size - wanted).abs() < 0.2, "{rate} GB/s from {size}");
        }
    }

    #[test]
    fn grows_at_once_when_its_writers_slow_down_and_shrinks_when_they_recover() {
        let mut now = Instant::now();
        let mut crew = Crew::new(now);
        run(&mut crew, &mut now, 3.0, 3.1, 2500);
        assert!(run(&mut crew, &mut now, 1.2, 3.1, 400).0 > 2.9);
        run(&mut crew, &mut now, 3.0, 3.1, 2500);
        assert!(run(&mut crew, &mut now, 3.0, 3.1, 2000).1 < 2.1);
    }
}
