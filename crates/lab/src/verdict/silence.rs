//! When faults kept a migration's two hosts from hearing each other, or pages from passing.

use std::ops::Range;

use crate::clock::Seconds;
use crate::history::{Harm, History, Outage};

/// How much shorter than the grace a silence may be and still seem as long to a host: it had last
/// heard from its peer a little before, and takes a little while to reach it again.
pub const SILENCE_SLACK: Seconds = 1.0;

/// The silences between a source and a destination, in order. Those that nearly touch are one.
///
/// A fault on one connection is no silence. Nor is a block on new connections by itself, but it
/// prolongs a fault that closed the old ones.
pub fn silences(history: &History, [source, destination]: [&str; 2]) -> Vec<Range<Seconds>> {
    let outages = history.outages.iter().filter(|it| it.host == source || it.host == destination);
    let is_silence = |outage: &&Outage| match outage.harm {
        Harm::AgentDown | Harm::Frozen | Harm::Cut | Harm::Reset => true,
        Harm::DropLarge => outage.host == destination,
        _ => false,
    };
    // What a source is sent is small, except when a session begins.
    let blocks = outages.clone().filter(|it| matches!(it.harm, Harm::NoConnect | Harm::DropLarge));
    let span = |outage: &Outage| {
        let blocks = blocks.clone().filter(|_| outage.closes_connections());
        let prolong = |until: Seconds, block: &Outage| {
            if block.from < until + SILENCE_SLACK { until.max(block.until) } else { until }
        };
        outage.from..blocks.fold(outage.until, prolong)
    };
    // A reset that is mended at once must not bridge the gap between two silences.
    let spans = outages.clone().filter(is_silence).filter_map(|outage| {
        Some(span(outage)).filter(|span| outage.harm != Harm::Reset || span.end > outage.until)
    });
    let mut stretches: Vec<Range<Seconds>> = Vec::new();
    for span in spans {
        match stretches.last_mut() {
            Some(last) if span.start < last.end + SILENCE_SLACK => {
                last.end = last.end.max(span.end)
            }
            _ => stretches.push(span),
        }
    }
    stretches
}
