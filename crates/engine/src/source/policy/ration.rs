//! Makes the rounds of a supervised migration last until its caller steps in.
//!
//! There are only [`Round::LAST`] of them, which a small, busy guest uses up in seconds. Nova raises its
//! limit after minutes, and forces the move after half an hour. So once half the rounds are spent,
//! precopy *rests*, with tracking on. It gets a few more rounds whenever a limit changes, and after
//! ever longer rests, in case the guest has calmed down.

use std::time::Duration;

use decant_api::Parameters;
use decant_protocol::Round;

/// The rounds that are kept for a guest that its caller suspends.
const RESERVE: u8 = 8;

/// A grant is this share of the rounds that are left.
const GRANTS: u8 = 8;

/// Each later rest is twice as long.
const FIRST_REST: Duration = Duration::from_secs(10);

pub struct Ration {
    /// The last round that may be sent without a new grant.
    last: u8,
    limits: (u64, Option<u64>),
    rest: Duration,
}

impl Ration {
    pub fn new(parameters: Parameters) -> Self {
        Self { last: Round::LAST.0 / 2, limits: limits(parameters), rest: FIRST_REST }
    }

    /// Whether another round may follow `round`, after which precopy has `rested`.
    pub fn allows_next(&mut self, round: Round, parameters: Parameters, rested: Duration) -> bool {
        let has_changed = std::mem::replace(&mut self.limits, limits(parameters)) != self.limits;
        let has_rested = rested >= self.rest;
        if has_changed || has_rested {
            let left = (Round::LAST.0 - RESERVE).saturating_sub(round.0);
            self.last = self.last.max(round.0 + left.div_ceil(GRANTS));
        }
        if has_rested {
            self.rest = self.rest.saturating_mul(2);
        }
        round.0 < self.last
    }
}

fn limits(parameters: Parameters) -> (u64, Option<u64>) {
    (parameters.max_downtime_ms, parameters.bandwidth)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nova raises the limit ten times, 75 s apart for each GB. A round takes 100 ms.
    #[test]
    fn x11_rounds_are_left_for_each_of_novas_steps_and_for_a_suspended_guest() {
        let step_ms = 600_000;
        let limits =
            |step: u64| Parameters { max_downtime_ms: 50 + 45 * step, ..Parameters::default() };
        let (mut ration, mut round, mut rested) =
            (Ration::new(limits(0)), Round::FIRST, Duration::ZERO);
        let mut rounds_at = [0; 11];
        for now_ms in (0..144 * step_ms).step_by(100) {
            let step = (now_ms / step_ms).min(10);
            if ration.allows_next(round, limits(step), rested) {
                (round, rested) = (round.next(), Duration::ZERO);
                rounds_at[usize::try_from(step).unwrap()] += 1;
            } else {
                rested += Duration::from_millis(100);
            }
        }
        assert!(rounds_at.iter().all(|rounds| *rounds > 0), "{rounds_at:?}");
        assert!(round.0 <= Round::LAST.0 - RESERVE);
    }
}
