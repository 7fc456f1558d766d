//! When to stop precopy, from measured rates.
//!
//! Precopy pays while what it sends stays sent. Once the guest makes pages stale at a third of the
//! rate at which they are sent, each second saved from postcopy costs half a second of the link, and
//! it only gets worse. That can be in the middle of a round.

mod never;

use std::time::Duration;

use decant_api::{Goals, Postcopy};

use self::never::Never;

/// A postcopy this short is not worth another round.
const BRIEF: Duration = Duration::from_millis(3);

/// The shortest time over which a rate is believed.
const SAMPLE: Duration = Duration::from_millis(20);

/// Rounds after which postcopy starts whatever the rates say, if it may.
const PATIENT_ROUNDS: u8 = 30;

/// How things stand. Pages that are holes count for nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlook {
    /// Since precopy began.
    pub elapsed: Duration,
    /// Pages sent since then.
    pub sent: u64,
    /// Those of them that were acknowledged.
    pub delivered: u64,
    /// Pages that would be missing after a pause now.
    pub missing: u64,
    /// The round has sent all that it will.
    pub round_over: bool,
    /// Pages are left that were never sent and are seldom written.
    pub cold_left: bool,
    /// It has had to make way on the link since the last outlook, or has hardly been able to send.
    pub yielded: bool,
    /// A stream has stopped with pages in flight, so the length of a pause cannot be told.
    pub straggling: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Decision {
    Continue,
    SwitchOver(String),
    GiveUp { pause: Duration },
}

/// Pages a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rates {
    pub transfer: f64,
    /// Counting only pages that had been sent.
    pub dirty: f64,
    /// Whether they show what the migration can do with the link to itself.
    fair: bool,
}

pub struct Policy {
    goals: Goals,
    pub rates: Rates,
    /// Where the next sample of the rates starts.
    base: Outlook,
    rounds: u8,
    never: Never,
}

impl Policy {
    pub fn new(goals: Goals, missing: u64) -> Self {
        let base = Outlook { missing, ..Outlook::default() };
        Self {
            goals,
            rates: Rates::default(),
            base,
            rounds: 0,
            never: Never::new(Duration::from_millis(goals.max_pause_ms)),
        }
    }

    pub fn decide(&mut self, outlook: Outlook) -> Decision {
        self.measure(outlook);
        self.rounds += u8::from(outlook.round_over);
        let rest = match outlook.missing {
            0 => Duration::ZERO,
            missing => Duration::from_secs_f64(missing as f64 / self.rates.transfer.max(1.0)),
        };
        let wasteful =
            self.rates.fair && !outlook.cold_left && 3.0 * self.rates.dirty > self.rates.transfer;
        let switch =
            |why: &str| Decision::SwitchOver(format!("{why}, with {rest:.1?} of sending left"));
        match self.goals.postcopy {
            Postcopy::Force if outlook.round_over || wasteful => switch("postcopy was forced"),
            Postcopy::Auto if outlook.round_over && rest <= BRIEF => switch("it converged"),
            Postcopy::Auto if wasteful => switch("the guest rewrote too much of what was sent"),
            Postcopy::Auto if self.rounds >= PATIENT_ROUNDS => switch("the rounds ran out"),
            Postcopy::Never => self.never.decide(&outlook, rest),
            _ => Decision::Continue,
        }
    }

    fn measure(&mut self, now: Outlook) {
        let base = &mut self.base;
        base.yielded |= now.yielded;
        let time = now.elapsed - base.elapsed;
        let believable = time >= SAMPLE;
        // A small guest may be done before then, so a rough rate is better than none.
        if believable || base.elapsed.is_zero() {
            let stale = (now.sent - base.sent + now.missing).saturating_sub(base.missing);
            self.rates = Rates {
                transfer: (now.delivered - base.delivered) as f64 / time.as_secs_f64(),
                dirty: stale as f64 / time.as_secs_f64(),
                fair: believable && !base.yielded,
            };
        }
        if believable {
            *base = Outlook { yielded: false, ..now };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks at a migration that sends 1,000 pages a second, once a second.
    fn decisions(postcopy: Postcopy, template: Outlook, missing: &[u64]) -> Vec<Decision> {
        let mut policy = Policy::new(Goals { postcopy, ..Goals::default() }, 10_000);
        let look = |(&missing, second): (&u64, u64)| {
            let (elapsed, sent) = (Duration::from_secs(second), 1000 * second);
            policy.decide(Outlook { elapsed, sent, delivered: sent, missing, ..template })
        };
        missing.iter().zip(1..).map(look).collect()
    }

    fn first_stop(postcopy: Postcopy, template: Outlook, missing: &[u64]) -> Option<usize> {
        decisions(postcopy, template, missing).iter().position(|it| *it != Decision::Continue)
    }

    #[test]
    fn stops_in_mid_round_when_much_of_what_it_sends_goes_stale() {
        let slowing = [9000, 8100, 7400, 6800];
        assert_eq!(first_stop(Postcopy::Auto, Outlook::default(), &slowing), Some(3));
        assert_eq!(first_stop(Postcopy::Never, Outlook::default(), &slowing), None);
    }

    #[test]
    fn does_not_blame_the_guest_for_waiting_its_turn_or_leave_cold_memory_to_postcopy() {
        let stuck = [10_000; 4];
        assert_eq!(
            first_stop(Postcopy::Auto, Outlook { yielded: true, ..Outlook::default() }, &stuck),
            None
        );
        assert_eq!(
            first_stop(Postcopy::Auto, Outlook { cold_left: true, ..Outlook::default() }, &stuck),
            None
        );
    }
}
