//! What the link promises. Times are in seconds, and rates in Gbit/s.

mod drawn;
mod extremes;
mod limits;
mod model;
mod order;
mod pacing;
mod reservations;
mod sharing;

use std::ops::Range;

use self::model::{BIN, GBIT, Host, Move, Outcome, Scenario, Steps};

/// A queue that a fault hardly feels.
const SHORT: f64 = 400e-6;

/// The least share of the link that pacing may use. It leaves some free on purpose.
const PACED: f64 = 0.93;

/// Hosts with links of these rates.
fn fleet(gbit: &[f64], duration: f64, moves: Vec<Move>) -> Scenario {
    let hosts = gbit.iter().copied().map(Host::new).collect();
    Scenario { hosts, moves, duration, is_plain_tcp: false }
}

fn run<const MOVES: usize>(scenario: &Scenario) -> [Outcome; MOVES] {
    scenario.run().try_into().unwrap()
}

impl Outcome {
    fn gbit(&self, during: Range<f64>) -> f64 {
        let bins = (during.start / BIN).round() as usize..(during.end / BIN).round() as usize;
        self.delivered[bins].iter().sum::<f64>() / (during.end - during.start) / GBIT
    }

    fn fault_queue(&self, during: Range<f64>, percent: usize) -> f64 {
        let readings = self.readings.iter().filter(|it| during.contains(&it.0));
        let mut queues = Vec::from_iter(readings.map(|it| it.1));
        queues.sort_by(f64::total_cmp);
        queues[(queues.len() - 1) * percent / 100]
    }

    /// The least and the most that it reported of its path's rate. It must have reported throughout.
    fn path_rates(&self, during: Range<f64>) -> (f64, f64) {
        let readings = self.readings.iter().filter(|it| during.contains(&it.0));
        let rates = readings.map(|it| it.2.unwrap_or_else(|| panic!("no rate at {} s", it.0)));
        rates.fold((f64::INFINITY, 0.0), |(least, most), it| (it.min(least), it.max(most)))
    }
}

#[track_caller]
fn assert_above(value: f64, limit: f64) {
    assert!(value > limit, "{value} is not above {limit}");
}

#[track_caller]
fn assert_below(value: f64, limit: f64) {
    assert!(value < limit, "{value} is not below {limit}");
}
