//! A migration's downtime when its source did not measure it: the source's agent restarted during
//! the handover, or has not heard that the guest runs.

use decant_api::{Migration, Milestone};

/// From the pause on the source to the resume on the destination, by the two hosts' timelines.
///
/// The hosts' clocks are taken to agree, unless that would put an effect before its cause: the
/// destination starts before the source, and commits after it. Then the least skew that restores
/// the order is assumed.
pub(super) fn estimate_us(source: &Migration, destination: &Migration) -> Option<u64> {
    let at = |view: &Migration, milestone| {
        view.timeline.iter().find(|it| it.milestone == milestone).map(|it| i128::from(it.at_us))
    };
    let gap = |milestone| Some(at(destination, milestone)? - at(source, milestone)?);
    let skew = gap(Milestone::Started).unwrap_or(0).max(0);
    let skew = gap(Milestone::Committed).map_or(skew, |most| skew.min(most));
    u64::try_from(at(destination, Milestone::Resumed)? - skew - at(source, Milestone::Paused)?).ok()
}
