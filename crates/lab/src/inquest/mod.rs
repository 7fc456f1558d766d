//! A second opinion on the promises. It shares the testbed with the rest of the lab, but neither
//! its guest, its history nor its verdict.
//!
//! One fleet lives through the whole inquest. [`operators`] move, cancel, stop, boot and drain without
//! a break, the [`nemesis`] strikes, each guest keeps a [`diary`], and the [`judge`] reads it all.

mod diary;
mod judge;
mod nemesis;
mod operators;
mod record;

use std::path::Path;
use std::{fmt, fs, thread};

use anyhow::{Result, bail};
use decant_api::{Phase, Vm, VmState};
use parking_lot::{Mutex, RwLock};
use rand::seq::IndexedRandom;
use serde::Serialize;

pub use self::diary::keep as keep_diary;
use self::diary::{Deed, Diary};
use self::judge::Evidence;
use self::record::{Fact, Record};
use crate::clock::{self, Seconds};
use crate::draw::{Generator, generator};
use crate::testbed::{Host, Options, Testbed};
use crate::workload::Fleet;

const VMS: u64 = 6;
const GRACE: Seconds = 5.0;
/// For the fleet to come to rest, once nothing is asked of it or done to it.
const SETTLING: Seconds = 40.0;
/// For every guest to read all its pages.
const SWEEP: Seconds = 5.0;

const FLEET: &str = "drain = ['a']
host = [
    { name = 'a', capacity_mib = 64, link_gbit = 0.3 },
    { name = 'b', capacity_mib = 64, link_gbit = 0.3 },
    { name = 'c', capacity_mib = 64, link_gbit = 0.2 },
    { name = 'd', capacity_mib = 64, link_gbit = 0.5 },
]";

/// What an inquest saw.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub seed: u64,
    pub breaches: Vec<String>,
    pub reads: usize,
    pub calls: usize,
    pub faults: usize,
    pub boots: usize,
    pub handovers: usize,
    pub failed_moves: usize,
    pub drains: usize,
}

struct Inquest<'a> {
    testbed: &'a Testbed,
    record: Record,
    until: Seconds,
    /// Shared by whoever counts on the store's contents, and held alone while it loses them.
    store: RwLock<()>,
    /// Held by the fault that has the controller.
    controller: Mutex<()>,
}

/// Tries a fleet for so long. Call it once, in a sandbox. The record goes beside the logs.
pub fn run(seed: u64, length: Seconds, options: Options) -> Result<Report> {
    fs::create_dir(diary::directory())?;
    let testbed = &*Testbed::start(Fleet::parse(FLEET, Path::new("."))?, options)?;
    let (record, store, controller) = Default::default();
    let inquest = Inquest { testbed, record, until: clock::now() + length, store, controller };
    thread::scope(|scope| {
        let inquest = &inquest;
        for index in 0..VMS {
            scope.spawn(move || inquest.tend(&format!("vm{index}"), generator([seed, index])));
        }
        scope.spawn(|| inquest.watch());
        let patching = scope.spawn(|| inquest.patch(generator([seed, VMS])));
        inquest.strike(generator([seed])).and(patching.join().expect("the patching panicked"))
    })?;
    let at_rest = inquest.await_rest();
    let rested = clock::now();
    rest(SWEEP);

    let (diaries, facts) = (Diary::read_all()?, inquest.record.into_facts());
    let listed = at_rest.as_deref().unwrap_or_default();
    let evidence = Evidence { diaries: &diaries, facts: &facts, listed, rested };
    let mut breaches = evidence.breaches();
    breaches.extend(at_rest.as_ref().err().map(ToString::to_string));
    breaches.extend(testbed.log.read().mishaps.iter().cloned());
    fs::write(testbed.options.logs.join("_record.txt"), story(&evidence))?;
    Ok(Report::new(seed, breaches, &evidence))
}

impl Inquest<'_> {
    fn is_on(&self) -> bool {
        clock::now() < self.until
    }

    fn any_host(&self, random: &mut Generator) -> &Host {
        self.testbed.hosts.choose(random).expect("there are hosts")
    }

    /// The VMs, once the controller has said for a second that every host answers and nothing moves.
    fn await_rest(&self) -> Result<Vec<Vm>> {
        let (deadline, mut stirred) = (clock::now() + SETTLING, clock::now());
        loop {
            let (hosts, vms, attempts) = self.testbed.insist(async |api| {
                Ok((api.hosts().await?, api.vms().await?, api.migrations().await?))
            })?;
            let is_still =
                |vm: &Vm| matches!(vm.state, VmState::Running | VmState::Held | VmState::Failed);
            let going: Vec<_> = attempts.iter().filter(|it| !it.phase.is_over()).collect();
            if !(hosts.iter().all(|it| it.reachable)
                && vms.iter().all(is_still)
                && going.is_empty())
            {
                stirred = clock::now();
            }
            if clock::now() > stirred + 1.0 {
                return Ok(vms);
            } else if clock::now() > deadline {
                bail!("the fleet never came to rest: {hosts:?} {vms:?} {going:?}");
            }
            rest(0.1);
        }
    }
}

fn rest(length: Seconds) {
    clock::sleep_until(clock::now() + length);
}

/// Everything but the reads and writes, in order.
fn story(evidence: &Evidence) -> String {
    let facts = evidence
        .facts
        .iter()
        .map(|(when, fact)| (when.start, format!("..{:.3} {fact:?}", when.end)));
    let deeds = evidence.diaries.iter().flat_map(|Diary { cover, deeds }| {
        let notable = deeds.iter().filter(|(_, deed)| !matches!(deed, Deed::Used(..)));
        notable.map(move |(at, deed)| {
            (*at, format!("{} on {} ({}) {deed:x?}", cover.vm, cover.host, cover.pid))
        })
    });
    let mut lines: Vec<_> = facts.chain(deeds).collect();
    lines.sort_by(|a, b| a.0.total_cmp(&b.0));
    lines.iter().map(|(at, line)| format!("{at:.3} {line}\n")).collect()
}

impl Report {
    fn new(seed: u64, breaches: Vec<String>, evidence: &Evidence) -> Self {
        let count =
            |is: fn(&Fact) -> bool| evidence.facts.iter().filter(|(_, fact)| is(fact)).count();
        let deeds = evidence.diaries.iter().flat_map(|diary| &diary.deeds);
        let lives = evidence.lives();
        let mut failed: Vec<_> = (evidence.facts.iter())
            .filter_map(|(_, fact)| match fact {
                Fact::Attempt { id, phase: Phase::Failed | Phase::Cancelled, .. } => Some(id),
                _ => None,
            })
            .collect();
        failed.sort();
        failed.dedup();
        Self {
            seed,
            breaches,
            reads: deeds.filter(|(_, deed)| matches!(deed, Deed::Used(..))).count(),
            calls: count(|fact| matches!(fact, Fact::Call(_))),
            faults: count(|fact| matches!(fact, Fact::Fault(_))),
            boots: lives.len(),
            handovers: lives.iter().map(|life| life.len() - 1).sum(),
            failed_moves: failed.len(),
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
