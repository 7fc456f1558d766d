//! What one seed leaves to chance, and the story of what has come of that.

use std::fmt::Debug;

use decant_libvirt::{PauseReason, State};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::machine::Fault;

/// What libvirt may call a domain whatever it is doing.
pub const IDLE_STATES: [State; 6] = [
    State::ShuttingDown,
    State::Unknown(0),
    State::Unknown(8),
    State::ShutOff { has_migrated: false },
    State::Paused(PauseReason::StartingUp),
    State::Paused(PauseReason::Other(0)),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Libvirtd {
    Up,
    Frozen,
    Dead,
}

/// What becomes of a call to libvirtd.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Answered,
    /// It has no effect.
    Fails(Fault),
    /// Its caller gives up, and it takes effect at some later time.
    Hangs,
    LosesReply,
}

pub struct Dice {
    rng: SmallRng,
    /// One call in this many goes wrong, while there are faults.
    pub call_odds: Option<u32>,
    pub has_had_fault: bool,
    /// `None` unless a seed is run to be read.
    pub story: Option<String>,
}

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(seed),
            call_odds: None,
            has_had_fault: false,
            story: None,
        }
    }

    pub fn below(&mut self, limit: usize) -> usize {
        self.rng.random_range(0..limit)
    }

    pub fn one_in(&mut self, odds: u32) -> bool {
        self.rng.random_ratio(1, odds)
    }

    pub fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.rng).unwrap()
    }

    /// Whether this call is one that goes wrong.
    pub fn strikes(&mut self) -> bool {
        let strikes = self.call_odds.is_some_and(|odds| self.one_in(odds));
        self.has_had_fault |= strikes;
        strikes
    }

    pub fn fate(&mut self, libvirtd: Libvirtd) -> Fate {
        use Fate::*;
        match libvirtd {
            Libvirtd::Dead => Fails(Fault::Lost),
            Libvirtd::Frozen => Hangs,
            Libvirtd::Up if !self.strikes() => Answered,
            Libvirtd::Up => self.pick(&[
                Fails(Fault::Lost),
                Fails(Fault::Refused),
                Fails(Fault::Busy),
                Hangs,
                LosesReply,
            ]),
        }
    }

    pub fn tell(&mut self, who: &str, what: impl Debug) {
        if let Some(story) = &mut self.story {
            *story += &format!("{who}: {what:?}\n");
        }
    }
}
