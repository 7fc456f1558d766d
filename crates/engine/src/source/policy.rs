//! When to stop precopy, from measured rates.

use std::time::Duration;

use decant_api::{Goals, Postcopy};
use decant_protocol::Round;

/// A postcopy this short is not worth another round.
const BRIEF: Duration = Duration::from_millis(5);

/// Rounds without a gain after which a guest is taken not to converge.
const FRUITLESS_ROUNDS: u32 = 8;

/// How things stand at the end of a round.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    /// Pages that the round delivered.
    pub sent: u64,
    /// How long that took.
    pub duration: Duration,
    /// Pages that would be missing after a pause now.
    pub missing: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    Continue,
    SwitchOver(String),
    GiveUp { pause: Duration },
}

pub struct Policy {
    goals: Goals,
    rounds: u8,
    shortest: Duration,
    fruitless: u32,
}

impl Policy {
    pub fn new(goals: Goals) -> Self {
        Self { goals, rounds: 0, shortest: Duration::MAX, fruitless: 0 }
    }

    pub fn decide(&mut self, outlook: Outlook) -> Decision {
        self.rounds += 1;
        let rest = outlook.duration.mul_f64(outlook.missing as f64 / outlook.sent.max(1) as f64);
        let last = self.rounds == Round::LAST.0;
        match self.goals.postcopy {
            Postcopy::Force => Decision::SwitchOver("postcopy was forced".into()),
            Postcopy::Auto if rest <= BRIEF => {
                Decision::SwitchOver(format!("the rest takes {rest:.1?}"))
            }
            Postcopy::Auto if last || 2 * outlook.missing > outlook.sent => Decision::SwitchOver(
                format!("another round would not pay; the rest takes {rest:.1?}"),
            ),
            Postcopy::Auto => Decision::Continue,
            Postcopy::Never => {
                let pause = rest;
                self.fruitless =
                    if pause.mul_f64(1.05) < self.shortest { 0 } else { self.fruitless + 1 };
                self.shortest = self.shortest.min(pause);
                if pause <= Duration::from_millis(self.goals.max_pause_ms) {
                    Decision::SwitchOver(format!("the rest fits in a pause of {pause:.1?}"))
                } else if last || self.fruitless >= FRUITLESS_ROUNDS {
                    Decision::GiveUp { pause: self.shortest }
                } else {
                    Decision::Continue
                }
            }
        }
    }
}
