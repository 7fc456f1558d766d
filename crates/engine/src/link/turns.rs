//! Whether one more thread may start to write a bulk frame. Time is an argument.

use std::time::{Duration, Instant};

use super::pacer::Clock;

/// One writer may always write, and so outrun the floor. That must not shut the others out for long.
const LEAD: Duration = Duration::from_millis(1);

/// The rule for the writers: one at a time, but up to `most` while they are under `floor`.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    pub most: usize,
    /// In bytes a second.
    pub floor: f64,
}

#[derive(Debug)]
pub struct Turns {
    pub quota: Quota,
    writing: usize,
    /// When the next frame must begin, to keep up with the floor.
    due: Clock,
}

impl Quota {
    /// Enough for 100 Gbit/s.
    pub const ALL_HANDS: Self = Self { most: 8, floor: f64::INFINITY };
}

impl Turns {
    pub fn new(now: Instant) -> Self {
        Self { quota: Quota::ALL_HANDS, writing: 0, due: Clock::new(now) }
    }

    pub fn has_room(&self, now: Instant) -> bool {
        self.writing == 0 || (self.writing < self.quota.most && self.due.next() <= now)
    }

    pub fn begin(&mut self, bytes: usize, now: Instant) {
        // However low the floor, one frame counts for no more than the lead.
        let rate = self.quota.floor.max(bytes.max(1) as f64 / LEAD.as_secs_f64());
        self.due.charge_after(bytes, rate, LEAD, now);
        self.writing += 1;
    }

    pub fn end(&mut self) {
        self.writing -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn others_join_in_only_when_the_first_is_late_and_only_so_many() {
        let start = Instant::now();
        let at = |us| start + Duration::from_micros(us);
        let mut turns = Turns { quota: Quota { most: 2, floor: 1e9 }, ..Turns::new(start) };
        turns.begin(100_000, start);
        assert!(!turns.has_room(at(99)) && turns.has_room(at(101)));
        turns.begin(100_000, at(101));
        assert!(!turns.has_room(at(900)));
    }

    #[test]
    fn outrunning_an_absurd_floor_leaves_no_debt() {
        let now = Instant::now();
        for floor in [0.0, 400.0] {
            let mut turns = Turns { quota: Quota { most: 2, floor }, ..Turns::new(now) };
            for bytes in [0, 1 << 19].repeat(100) {
                turns.begin(bytes, now);
                turns.end();
            }
            turns.begin(1 << 19, now);
            assert!(turns.has_room(now + LEAD));
        }
    }
}
