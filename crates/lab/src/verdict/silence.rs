//! When faults left a migration's two hosts with no connection that could carry pages.
//!
//! Only faults count. A connection that an agent chose to close is no excuse for that agent.

use std::ops::Range;

use crate::clock::Seconds;
use crate::history::{Harm, History, Outage};

/// Two silences count as one if they are closer than this, which is TCP's capped RTO: no packet need
/// have been sent in between.
pub const GAP: Seconds = 1.0;

/// The silences between a source and a destination, in order. Those that nearly touch are one.
///
/// A fault that spares a connection is no silence, and nor is the loss of large packets to the
/// source. A block on new connections is one only while there are no old ones: after a reset of a
/// host, the death of an agent, or a silence that outlasted the postcopy timeout.
pub fn silences(
    history: &History,
    [source, destination]: [&str; 2],
    postcopy_timeout: Seconds,
) -> Vec<Range<Seconds>> {
    let outages = history.outages.iter().filter(|it| it.host == source || it.host == destination);
    let spans = |wanted: &dyn Fn(&Outage) -> bool| -> Vec<_> {
        outages.clone().filter(|it| wanted(it)).map(|it| it.from..it.until).collect()
    };
    let passes_nothing =
        |it: &Outage| matches!(it.harm, Harm::AgentDown | Harm::Frozen | Harm::Cut);
    let silent = merge(spans(&|it| {
        passes_nothing(it) || (it.harm == Harm::DropLarge && it.host == destination)
    }));
    let undialable = merge(spans(&|it| passes_nothing(it) || it.harm == Harm::NoConnect));

    let past_the_grace = silent.iter().filter(|it| it.end - it.start >= postcopy_timeout);
    let mut closings = spans(&|it| matches!(it.harm, Harm::AgentDown | Harm::Reset));
    closings.extend(past_the_grace.cloned());
    let disconnected = closings.iter().filter_map(|closed| {
        let is_next = |it: &&Range<_>| it.start < closed.end + GAP && it.end > closed.end;
        undialable.iter().find(is_next).map(|block| closed.start..block.end)
    });
    merge(disconnected.chain(silent).collect())
}

/// When TCP may have been waiting to retransmit after those `silences`. Before Linux 6.15 that takes up to
/// as long again, if no new connection can be made. It explains a wait, and never a loss.
pub fn backoffs(
    history: &History,
    hosts: &[&str],
    silences: &[Range<Seconds>],
) -> Vec<Range<Seconds>> {
    let blocks = outages(history, hosts, &[Harm::NoConnect]);
    let backoffs = silences.iter().filter(|_| history.is_rto_uncapped).filter_map(|silence| {
        let block = blocks.iter().find(|it| it.contains(&silence.end))?;
        Some(silence.end..block.end.min(2.0 * silence.end - silence.start))
    });
    backoffs.collect()
}

/// Sorts spans, and joins those that overlap or nearly touch.
pub fn merge(mut spans: Vec<Range<Seconds>>) -> Vec<Range<Seconds>> {
    spans.sort_by(|a, b| a.start.total_cmp(&b.start));
    let mut merged: Vec<Range<Seconds>> = Vec::new();
    for span in spans {
        match merged.last_mut() {
            Some(last) if span.start < last.end + GAP => last.end = last.end.max(span.end),
            _ => merged.push(span),
        }
    }
    merged
}

/// When those hosts suffered any of those harms.
pub fn outages(history: &History, hosts: &[&str], harms: &[Harm]) -> Vec<Range<Seconds>> {
    let outages = history.outages.iter();
    let matching = outages.filter(|it| hosts.contains(&&*it.host) && harms.contains(&it.harm));
    matching.map(|outage| outage.from..outage.until).collect()
}

/// The lengths of the parts of `span` that lie outside all of `covered`.
pub fn gaps(span: Range<Seconds>, mut covered: Vec<Range<Seconds>>) -> Vec<Seconds> {
    covered.sort_by(|a, b| a.start.total_cmp(&b.start));
    let (mut since, mut gaps) = (span.start, Vec::new());
    for cover in covered {
        gaps.push(cover.start.min(span.end) - since);
        since = since.max(cover.end);
    }
    gaps.push(span.end - since);
    gaps.retain(|&gap| gap > 0.0);
    gaps
}
