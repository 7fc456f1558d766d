//! What an inquest came to.

use std::collections::BTreeSet;
use std::fmt;

use decant_api::Phase;
use serde::Serialize;

use super::diary::Deed;
use super::judge::{Evidence, Life};
use super::record::Fact;

/// What an inquest saw.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub seed: u64,
    pub breaches: Vec<String>,
    pub reads: u64,
    pub calls: usize,
    pub faults: usize,
    pub boots: usize,
    pub handovers: usize,
    pub failed_moves: usize,
    pub drains: usize,
}

impl Report {
    pub(super) fn new(seed: u64, evidence: &Evidence) -> Self {
        let count =
            |is: fn(&Fact) -> bool| evidence.facts.iter().filter(|(_, fact)| is(fact)).count();
        let lives = evidence.lives();
        let failed = evidence.facts.iter().filter_map(|(_, fact)| match fact {
            Fact::Attempt { id, phase: Phase::Failed | Phase::Cancelled, .. } => Some(id),
            _ => None,
        });
        Self {
            seed,
            breaches: evidence.breaches(),
            reads: lives.iter().map(Life::reads).sum(),
            calls: count(|fact| matches!(fact, Fact::Call(_))),
            faults: count(|fact| matches!(fact, Fact::Fault(_))),
            boots: lives.len(),
            handovers: lives.iter().map(|life| life.copies.len() - 1).sum(),
            failed_moves: failed.collect::<BTreeSet<_>>().len(),
            drains: count(|fact| matches!(fact, Fact::Drained(_))),
        }
    }

    /// Whether the promises were put to the test, and held.
    pub fn is_ok(&self) -> bool {
        self.breaches.is_empty() && self.handovers > 0 && self.faults > 0
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, breaches, reads, calls, faults, boots, handovers, failed_moves, drains } =
            self;
        breaches.iter().try_for_each(|breach| writeln!(f, "seed {seed}: {breach}"))?;
        write!(
            f,
            "{}: seed {seed}, {faults} faults, {calls} requests, {boots} boots, {handovers} handovers, \
             {failed_moves} moves given up, {drains} drains, {reads} reads checked",
            if self.is_ok() { "ok" } else { "NOT OK" }
        )
    }
}

/// Everything but the reads and writes, in order.
pub fn story(evidence: &Evidence) -> String {
    let facts = evidence
        .facts
        .iter()
        .map(|(when, fact)| (when.start, format!("..{:.3} {fact:x?}", when.end)));
    let deeds = evidence.diaries.iter().flat_map(|diary| {
        let notable = diary.deeds.iter().filter(|(_, deed)| !matches!(deed, Deed::Worked(..)));
        notable.map(move |(at, deed)| (*at, format!("{diary} {deed:x?}")))
    });
    let mut lines: Vec<_> = facts.chain(deeds).collect();
    lines.sort_by(|a, b| a.0.total_cmp(&b.0));
    lines.iter().map(|(at, line)| format!("{at:.3} {line}\n")).collect()
}
