//! When a night's hosts passed each step, and what their turns were spent on.

use std::collections::HashMap;
use std::fmt;

use decant_api::rollout::{Member, Turn};
use serde::Serialize;

/// When half of the hosts had passed a step, nine in ten, and the last, in minutes.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Quantiles {
    /// The median.
    pub half: f64,
    /// The 90th percentile.
    pub most: f64,
    /// The maximum.
    pub last: f64,
}

/// The parts of a turn, in seconds.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct TurnParts {
    /// The host's link carried its VMs.
    pub sending_s: f64,
    /// The rest of the drain: it waited for orders, room, an uplink or a destination's link.
    pub waiting_s: f64,
    /// From the end of the drain until the host was back in service.
    pub away_s: f64,
}

/// The turns of the hosts that came back, but for the canaries.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Phases {
    /// When they were taken out.
    pub out: Quantiles,
    /// When they were empty.
    pub drained: Quantiles,
    /// When they were back in service.
    pub back: Quantiles,
    /// The mean turn of the first nine in ten to be back.
    pub first_turns: TurnParts,
    /// The mean turn of the others.
    pub last_turns: TurnParts,
}

impl Phases {
    /// Times count from `start_ms`. `sending_s` is by the host's name.
    pub(super) fn of(hosts: &[Member], start_ms: u64, sending_s: &HashMap<String, f64>) -> Self {
        let turn = |host: &Member| {
            let Turn { out_ms, drained_ms, back_ms, is_canary, .. } = host.turn;
            let times =
                [out_ms?, drained_ms?, back_ms?].map(|ms| ms.saturating_sub(start_ms) as f64 / 1e3);
            (!is_canary).then(|| (times, sending_s.get(&host.name).copied().unwrap_or(0.0)))
        };
        let mut turns = Vec::from_iter(hosts.iter().filter_map(turn));
        turns.sort_by(|([.., one], _), ([.., other], _)| one.total_cmp(other));
        let [out, drained, back] = [0, 1, 2]
            .map(|step| Quantiles::of(turns.iter().map(|(times, _)| times[step] / 60.0).collect()));
        let (first, last) = turns.split_at(turns.len() * 9 / 10);
        Self {
            out,
            drained,
            back,
            first_turns: TurnParts::mean(first),
            last_turns: TurnParts::mean(last),
        }
    }
}

impl Quantiles {
    fn of(mut values: Vec<f64>) -> Self {
        values.sort_by(f64::total_cmp);
        let at =
            |percent: usize| values.get((values.len() * percent).div_ceil(100).wrapping_sub(1));
        let [half, most, last] = [50, 90, 100].map(|percent| at(percent).copied().unwrap_or(0.0));
        Self { half, most, last }
    }
}

impl TurnParts {
    fn mean(turns: &[([f64; 3], f64)]) -> Self {
        let (mut mean, count) = (Self::default(), turns.len() as f64);
        for &([out, drained, back], sending_s) in turns {
            // A move that made room for another host's, or that failed, is no part of the turn.
            let sending_s = sending_s.min(drained - out);
            mean.sending_s += sending_s / count;
            mean.waiting_s += (drained - out - sending_s) / count;
            mean.away_s += (back - drained) / count;
        }
        mean
    }
}

impl fmt::Display for Phases {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (step, Quantiles { half, most, last }) in
            [("taken out", self.out), ("drained", self.drained), ("back", self.back)]
        {
            writeln!(f, "{step:14}half by {half:.1} min, 90% by {most:.1}, the last at {last:.1}")?;
        }
        write!(f, "a turn        {}\nthe last 10%  {}", self.first_turns, self.last_turns)
    }
}

impl fmt::Display for TurnParts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sending_s, waiting_s, away_s } = self;
        write!(f, "{sending_s:.0} s sending, {waiting_s:.0} waiting, {away_s:.0} away")
    }
}
