//! How many threads may write to the link at once: the fewest that fill it. Time is an argument.
//!
//! Frames that wait do not show that another writer would help, because a full link slows its writer
//! down too. So the crew finds out by trying. It grows while that raises the rate, which gives the
//! link's *ceiling*. Then it shrinks for as long as it still reaches the ceiling.

use std::time::{Duration, Instant};

pub const LARGEST: usize = 8;

/// How long one size is watched.
const SHIFT: Duration = Duration::from_millis(10);

/// Shifts for which a size is kept after a smaller one fell short.
const HOLD_SHIFTS: u32 = 4;

/// Shifts after which the ceiling is looked for again.
const CEILING_SHIFTS: u32 = 100;

/// A rate this near to another is no worse.
const AS_GOOD: f64 = 0.98;

#[derive(Debug)]
pub struct Crew {
    size: usize,
    mode: Mode,
    shift: Shift,
}

#[derive(Debug)]
enum Mode {
    /// Growing. The next smaller crew wrote this many bytes a second.
    Searching {
        smaller: f64,
    },
    Settled {
        ceiling: f64,
        age: u32,
        held: u32,
    },
}

#[derive(Debug)]
struct Shift {
    since: Instant,
    bytes: usize,
    /// Those that were written while other frames waited.
    behind: usize,
}

impl Crew {
    pub fn new(now: Instant) -> Self {
        Self { size: 1, mode: Mode::Searching { smaller: 0.0 }, shift: Shift::new(now) }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    /// A frame has been written. `is_behind` says that others are waiting.
    pub fn wrote(&mut self, bytes: usize, is_behind: bool, now: Instant) {
        self.shift.bytes += bytes;
        self.shift.behind += if is_behind { bytes } else { 0 };
        if now - self.shift.since >= SHIFT {
            let Shift { since, bytes, behind } =
                std::mem::replace(&mut self.shift, Shift::new(now));
            self.review(bytes as f64 / (now - since).as_secs_f64(), behind > bytes / 4 * 3);
        }
    }

    fn review(&mut self, rate: f64, is_behind: bool) {
        let (larger, smaller) = ((self.size + 1).min(LARGEST), (self.size - 1).max(1));
        self.size = match &mut self.mode {
            // Something else is the limit, and the rate says nothing about the link.
            Mode::Searching { .. } if !is_behind => {
                self.mode = Mode::Searching { smaller: 0.0 };
                smaller
            }
            Mode::Searching { smaller } if AS_GOOD * rate > *smaller => {
                *smaller = rate;
                larger
            }
            &mut Mode::Searching { smaller: before } => {
                self.mode = Mode::Settled { ceiling: rate.max(before), age: 0, held: 0 };
                smaller
            }
            Mode::Settled { age: CEILING_SHIFTS, .. } => {
                self.mode = Mode::Searching { smaller: 0.0 };
                self.size
            }
            Mode::Settled { ceiling, age, held } => {
                *age += 1;
                if is_behind && rate < AS_GOOD * *ceiling && *held == 0 {
                    *held = HOLD_SHIFTS;
                    larger
                } else {
                    *held = held.saturating_sub(1);
                    if *held == 0 { smaller } else { self.size }
                }
            }
        };
    }
}

impl Shift {
    fn new(since: Instant) -> Self {
        Self { since, bytes: 0, behind: 0 }
    }
}
