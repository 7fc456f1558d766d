//! A migration's downtime when its source could not measure it: the source's agent restarted during
//! the handover, or heard late or never that the guest runs. Only an upper bound is given then, since
//! an estimate would rest on two hosts' clocks.

use decant_api::{Migration, Milestone};

/// A measurement that is this much too long has timed a silence of the network. Less may be drift.
const LATE_US: u64 = 1_000_000;

/// Whether a source's measurement goes on long after the guest surely ran again.
pub(in crate::state) fn is_late(measured_us: u64, most_us: u64) -> bool {
    measured_us.saturating_sub(most_us) > LATE_US
}

/// The longest that the pause can have been, however the hosts' clocks differ: the destination
/// starts before the source.
pub(super) fn most_us(source: &Migration, destination: &Migration) -> Option<u64> {
    let until = |view, milestone| Some(at(view, milestone)? - at(view, Milestone::Started)?);
    u64::try_from(until(destination, Milestone::Resumed)? - until(source, Milestone::Paused)?).ok()
}

fn at(view: &Migration, milestone: Milestone) -> Option<i128> {
    view.timeline.iter().find(|it| it.milestone == milestone).map(|it| it.at_us.into())
}
