//! How many threads may write bulk frames to the link at once. Time is an argument.
//!
//! One is best, if it can fill the link. That frames wait for it does not show that it cannot, since
//! a full link slows its writer down too. So now and then there is a *sprint*, in which several may
//! write, and in between they do so only while they fall short of what the link has been seen to take.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::turns::Quota;

/// With fewer, one slow thread could starve the link.
const FEWEST: usize = 2;

/// The time over which a rate is measured. Acknowledgements come in bursts, so it cannot be short.
const SHIFT: Duration = Duration::from_millis(40);

/// How many shifts are remembered.
const MEMORY: usize = 32;

/// The most shifts between two sprints.
const RESPITE: usize = 10;

/// How long a crew that falls short is tried before it grows.
const TRIAL: Duration = Duration::from_millis(20);

/// How much of a measured rate the link is sure to take.
const SURE: f64 = 0.99;

/// Rates that differ by less than this factor may differ by chance.
const CLEARLY: f64 = 1.03;

#[derive(Debug)]
pub struct Crew {
    most: usize,
    grows_at: Instant,
    gait: Gait,
    /// When this shift began, and the bytes delivered in it.
    shift: (Instant, usize),
    /// Bytes a second in the last shifts, the latest first.
    rates: VecDeque<f64>,
}

#[derive(Clone, Copy, Debug)]
enum Gait {
    Sprint,
    Steady { floor: f64, shifts_left: usize },
}

impl Crew {
    pub fn new(now: Instant) -> Self {
        let (most, rates) = (Quota::ALL_HANDS.most, VecDeque::new());
        Self { most, grows_at: now, gait: Gait::Sprint, shift: (now, 0), rates }
    }

    pub fn quota(&self) -> Quota {
        match self.gait {
            Gait::Sprint => Quota { most: self.most, floor: f64::INFINITY },
            Gait::Steady { floor, .. } => Quota { most: self.most, floor },
        }
    }

    pub fn delivered(&mut self, bytes: usize, now: Instant) {
        let (since, sum) = (self.shift.0, self.shift.1 + bytes);
        self.shift = (since, sum);
        if now - since >= SHIFT {
            self.shift = (now, 0);
            self.end_shift(sum as f64 / (now - since).as_secs_f64());
        }
    }

    fn end_shift(&mut self, rate: f64) {
        let found_more = rate > CLEARLY * self.ceiling();
        self.rates.truncate(MEMORY - 1);
        self.rates.push_front(rate);
        let shifts_left = match self.gait {
            _ if found_more => 0,
            // The less that is known, the sooner the next.
            Gait::Sprint => RESPITE.min(self.rates.len() - 1),
            Gait::Steady { shifts_left, .. } => shifts_left - 1,
        };
        let steady = Gait::Steady { floor: SURE * self.ceiling(), shifts_left };
        self.gait = if shifts_left == 0 { Gait::Sprint } else { steady };
    }

    /// What the link has lately been seen to take. The very best rate may have been a burst.
    fn ceiling(&self) -> f64 {
        let mut rates = Vec::from(self.rates.clone());
        rates.sort_by(|a, b| b.total_cmp(a));
        rates.get(1).copied().unwrap_or_default()
    }

    /// The network has a queue, so more writers would only get in each other's way.
    pub fn overfilled(&mut self, now: Instant) {
        self.resize(self.most - 1, now);
    }

    /// Frames wait for the writers, and the network has no queue.
    pub fn fell_behind(&mut self, now: Instant) {
        let latest = self.rates.front().copied().unwrap_or_default();
        if CLEARLY * latest >= self.quota().floor {
            self.resize(self.most, now);
        } else if now >= self.grows_at {
            self.resize(self.most + 1, now);
        }
    }

    fn resize(&mut self, most: usize, now: Instant) {
        (self.most, self.grows_at) = (most.clamp(FEWEST, Quota::ALL_HANDS.most), now + TRIAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writers that each manage `each` GB/s, on a link that takes `link`. Gives the mean rate, and the
    /// share of the time for which more than one wrote.
    fn run(crew: &mut Crew, now: &mut Instant, each: f64, link: f64, ms: u32) -> (f64, f64) {
        let (mut sum, mut crowded) = (0.0, 0);
        for _ in 0..ms {
            *now += Duration::from_millis(1);
            let Quota { most, floor } = crew.quota();
            let offered = (floor / 1e9).clamp(each, most as f64 * each);
            (sum, crowded) = (sum + offered.min(link), crowded + u32::from(offered > each));
            crew.delivered((offered.min(link) * 1e6) as usize, *now);
            if offered > link + each { crew.overfilled(*now) } else { crew.fell_behind(*now) }
        }
        (sum / f64::from(ms), f64::from(crowded) / f64::from(ms))
    }

    #[test]
    fn one_writes_alone_if_that_fills_the_link() {
        let mut now = Instant::now();
        let (rate, crowded) = run(&mut Crew::new(now), &mut now, 3.2, 3.1, 10_000);
        assert!(rate > 3.09 && crowded < 0.12, "{rate} GB/s, crowded for {crowded}");
    }

    #[test]
    fn as_many_write_as_the_link_needs_and_a_bad_start_is_soon_forgotten() {
        for (each, link) in [(1.6, 3.1), (1.0, 3.1), (3.0, 12.4)] {
            let mut now = Instant::now();
            let mut crew = Crew::new(now);
            run(&mut crew, &mut now, each, link / 3.0, 200);
            run(&mut crew, &mut now, each, link, 400);
            let (rate, _) = run(&mut crew, &mut now, each, link, 2000);
            assert!(rate > 0.98 * link, "{rate} of {link} GB/s at {each} each");
        }
    }
}
