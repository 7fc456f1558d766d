//! With postcopy forbidden: rounds go on until the rest fits in the pause, or stop gaining.

use std::time::Duration;

use decant_protocol::Round;

use super::{Decision, Outlook};

/// A pause is more than its sending: the guest stops and starts, and the link has to fill.
const PAUSE_MARGIN: f64 = 1.25;

/// Rounds without a gain after which a guest is taken not to converge.
const FRUITLESS_ROUNDS: u32 = 8;

pub struct Never {
    max_pause: Duration,
    rounds: u8,
    shortest: Duration,
    fruitless: u32,
}

impl Never {
    pub fn new(max_pause: Duration) -> Self {
        Self { max_pause, rounds: 0, shortest: Duration::MAX, fruitless: 0 }
    }

    /// `rest` is how long the missing pages would take to send.
    pub fn decide(&mut self, outlook: &Outlook, rest: Duration) -> Decision {
        if !outlook.round_over {
            return Decision::Continue;
        }
        self.rounds += 1;
        let pause = rest.mul_f64(PAUSE_MARGIN);
        if pause <= self.max_pause && !outlook.straggling {
            let why = format!("the rest fitted in the pause, with {rest:.1?} of sending left");
            return Decision::SwitchOver(why);
        }
        let gained = pause.mul_f64(1.05) < self.shortest;
        let excused = outlook.yielded || outlook.straggling;
        self.fruitless = if gained { 0 } else { self.fruitless + u32::from(!excused) };
        self.shortest = self.shortest.min(pause);
        if self.fruitless >= FRUITLESS_ROUNDS || self.rounds == Round::LAST.0 {
            return Decision::GiveUp { pause: self.shortest };
        }
        Decision::Continue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The decision after each round, given the milliseconds of sending that it left.
    fn decisions(rests: &[u64]) -> Vec<Decision> {
        let mut policy = Never::new(Duration::from_millis(50));
        let outlook = Outlook { round_over: true, ..Outlook::default() };
        rests.iter().map(|&rest| policy.decide(&outlook, Duration::from_millis(rest))).collect()
    }

    #[test]
    fn it_waits_for_the_pause_to_fit_or_gives_up() {
        let stop = decisions(&[900, 400, 41, 40]).iter().position(|it| *it != Decision::Continue);
        assert_eq!(stop, Some(3));
        let last = decisions(&[2000; 9]).pop();
        assert_eq!(last, Some(Decision::GiveUp { pause: Duration::from_millis(2500) }));
    }
}
