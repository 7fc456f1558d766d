//! The report of a soak test.

use std::collections::BTreeSet;
use std::fmt;

use decant_api::Phase;
use serde::Serialize;

use super::checker::{Evidence, Incarnation};
use super::trace::Event;
use crate::operator::record::Fact;

/// The violations, and counts of what was exercised.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub seed: u64,
    pub violations: Vec<String>,
    pub reads: u64,
    pub calls: usize,
    pub faults: usize,
    pub boots: usize,
    pub handovers: usize,
    pub failed_moves: usize,
    /// Counted only on one machine.
    pub compressed_moves: usize,
    pub drains: usize,
}

impl Report {
    pub(super) fn new(seed: u64, evidence: &Evidence) -> Self {
        let count =
            |is: fn(&Fact) -> bool| evidence.facts.iter().filter(|(_, fact)| is(fact)).count();
        let incarnations = evidence.incarnations();
        let failed = evidence.facts.iter().filter_map(|(_, fact)| match fact {
            Fact::Attempt { id, phase: Phase::Failed | Phase::Cancelled, .. } => Some(id),
            _ => None,
        });
        Self {
            seed,
            violations: evidence.violations(),
            reads: incarnations.iter().map(Incarnation::reads).sum(),
            calls: count(|fact| matches!(fact, Fact::Call(_))),
            faults: count(|fact| matches!(fact, Fact::Fault(_))),
            boots: incarnations.len(),
            handovers: incarnations.iter().map(|incarnation| incarnation.copies.len() - 1).sum(),
            failed_moves: failed.collect::<BTreeSet<_>>().len(),
            compressed_moves: 0,
            drains: count(|fact| matches!(fact, Fact::Drained(_))),
        }
    }

    /// Whether there were handovers and faults, and no violation.
    pub fn is_ok(&self) -> bool {
        self.violations.is_empty() && self.handovers > 0 && self.faults > 0
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            seed,
            violations,
            reads,
            calls,
            faults,
            boots,
            handovers,
            failed_moves,
            drains,
            ..
        } = self;
        violations.iter().try_for_each(|violation| writeln!(f, "seed {seed}: {violation}"))?;
        write!(
            f,
            "{}: seed {seed}, {faults} faults, {calls} requests, {boots} boots, {handovers} handovers, \
             {failed_moves} moves given up, {drains} drains, {reads} reads checked",
            if self.is_ok() { "ok" } else { "NOT OK" }
        )?;
        match self.compressed_moves {
            0 => Ok(()),
            moves => write!(f, ", {moves} moves compressed"),
        }
    }
}

/// Every fact and event in order of time, without the guests' progress reports.
pub fn timeline(evidence: &Evidence) -> String {
    let facts = evidence
        .facts
        .iter()
        .map(|(when, fact)| (when.start, format!("..{:.3} {fact:x?}", when.end)));
    let events = evidence.traces.iter().flat_map(|trace| {
        let notable = trace.events.iter().filter(|(_, event)| !matches!(event, Event::Worked(..)));
        notable.map(move |(at, event)| (*at, format!("{trace} {event:x?}")))
    });
    let mut lines: Vec<_> = facts.chain(events).collect();
    lines.sort_by(|a, b| a.0.total_cmp(&b.0));
    lines.iter().map(|(at, line)| format!("{at:.3} {line}\n")).collect()
}
