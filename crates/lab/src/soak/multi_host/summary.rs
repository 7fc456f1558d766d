//! Checks the records of a multi-host run, and sums them up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result};
use decant_api::{Phase, Vm};
use serde::{Deserialize, Serialize};

use super::clocks::Clocks;
use super::linux;
use super::requests::{self, Request, Takeover};
use super::trace_server::TRACE_EXTENSION;
use crate::clock::Seconds;
use crate::operator::record::Fact;
use crate::operator::rollouts::Outcome;
use crate::rollout::quantile;
use crate::soak::checker::{Evidence, Incarnation};
use crate::soak::report::{Report, timeline};
use crate::soak::trace::Trace;

/// The checker's input, apart from the trace files. Times are on the recorder's clock.
#[derive(Serialize, Deserialize)]
pub(super) struct RunRecord {
    pub seed: u64,
    pub postcopy_timeout: Seconds,
    pub facts: Vec<(Range<Seconds>, Fact)>,
    pub clocks: Clocks,
    pub rollouts: Vec<Outcome>,
    #[serde(default)]
    pub requests: Vec<Request>,
    pub consoles: Vec<linux::Boot>,
    pub listed: Vec<Vm>,
    pub idle_at: Seconds,
    /// What went wrong with the run itself.
    pub problems: Vec<String>,
}

pub(super) const RUN_FILE: &str = "run.json";

/// Checks the records that a run left in a directory, and writes `timeline.txt` there.
pub fn check(record: &Path) -> Result<Summary> {
    let run = fs::read(record.join(RUN_FILE));
    let run = run.with_context(|| format!("{} holds no whole run", record.display()))?;
    let run: RunRecord = serde_json::from_slice(&run)?;
    let mut traces = Vec::new();
    for file in fs::read_dir(record)? {
        let path = file?.path();
        if path.extension() == Some(TRACE_EXTENSION.as_ref()) {
            traces.extend(Trace::read(&path)?);
        }
    }
    traces.iter_mut().try_for_each(|trace| run.clocks.translate(trace))?;
    Summary::new(&run, &traces, &record.join("timeline.txt"))
}

/// `docs/multi-host.md` explains each key.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct Summary {
    #[serde(flatten)]
    pub report: Report,
    pub rollouts_s: Vec<Seconds>,
    pub patched: usize,
    pub unpatched: Vec<String>,
    pub relapsed: Vec<String>,
    pub running: usize,
    pub pages_swept: u64,
    pub lost: Vec<String>,
    pub moves_hit: BTreeMap<String, usize>,
    pub pause_ms: Spread,
    pub status_ms: Spread,
    pub requests_ms: BTreeMap<String, Spread>,
    pub takeovers: Vec<Takeover>,
    pub false_unreachable: BTreeSet<String>,
    pub clock_error_ms: Spread,
    pub linux_moves: usize,
    pub linux_passes: usize,
}

/// The least, the median, the 90th and 99th percentiles, and the most.
#[derive(Debug, Serialize)]
pub struct Spread([f64; 5]);

impl Summary {
    fn new(run: &RunRecord, traces: &[Trace], timeline_file: &Path) -> Result<Self> {
        let RunRecord { seed, postcopy_timeout, rollouts, consoles, idle_at, .. } = run;
        let (about_linux, facts): (Vec<_>, Vec<_>) =
            run.facts.iter().cloned().partition(|(_, fact)| linux::is_subject(fact));
        let mut listed = run.listed.clone();
        listed.retain(|vm| vm.spec.name != linux::VM);
        let (facts, listed, idle_at, postcopy_timeout) =
            (&facts[..], &listed[..], *idle_at, *postcopy_timeout);
        let evidence = Evidence { traces, facts, listed, idle_at, postcopy_timeout };
        fs::write(timeline_file, timeline(&Evidence { facts: &run.facts, ..evidence }))?;

        let mut report = Report::new(*seed, &evidence);
        report.violations.extend(linux::violations(
            consoles,
            &run.facts,
            idle_at,
            evidence.slack(),
        ));
        report.violations.extend(run.problems.iter().cloned());
        let incarnations = evidence.incarnations();
        let (running, ended): (Vec<_>, Vec<_>) =
            incarnations.iter().partition(|incarnation| incarnation.last().ran_after(idle_at));
        let swept = running.iter().filter(|incarnation| evidence.has_swept(incarnation.last()));
        let fate = |incarnation: &Incarnation| {
            format!("{}: {:?}", incarnation.vm(), evidence.excuse_for_loss(incarnation))
        };
        let is_move = |fact: &Fact| matches!(fact, Fact::Attempt { phase: Phase::Completed, .. });
        let receivers = traces.iter().filter(|it| it.attempt().is_some());
        let arrivals: Vec<_> = receivers.map(|it| it.born).collect();
        Ok(Self {
            report,
            rollouts_s: rollouts.iter().map(|it| it.took_s).collect(),
            patched: rollouts.iter().map(|it| it.patched).sum(),
            unpatched: rollouts.iter().flat_map(|it| it.unpatched.clone()).collect(),
            relapsed: rollouts.iter().flat_map(|it| it.relapsed.clone()).collect(),
            running: running.len(),
            pages_swept: swept.map(|incarnation| incarnation.script.pages).sum(),
            lost: ended.into_iter().map(fate).collect(),
            moves_hit: moves_hit(run),
            pause_ms: Spread::of(
                incarnations.iter().flat_map(Incarnation::pauses).map(|pause| pause * 1e3),
            ),
            status_ms: Spread::of(
                rollouts.iter().flat_map(|it| &it.status_ms).map(|&it| it.into()),
            ),
            requests_ms: (requests::latencies(&run.requests).into_iter())
                .map(|(what, took)| (what.into(), Spread::of(took.iter().map(|it| it * 1e3))))
                .collect(),
            takeovers: requests::takeovers(&run.requests, &arrivals),
            false_unreachable: requests::false_alarms(&run.requests, facts),
            clock_error_ms: Spread::of(traces.iter().map(|it| it.clock_error * 1e3)),
            linux_moves: about_linux.iter().filter(|(_, fact)| is_move(fact)).count(),
            linux_passes: consoles.iter().map(linux::Boot::passes).sum(),
        })
    }
}

/// How many migrations were in each phase, as the controller last reported, when a fault hit one of
/// their hosts.
///
/// A migration counts once, and only if it is reported again afterwards: a new leader may never
/// hear of one that the old leader began.
fn moves_hit(run: &RunRecord) -> BTreeMap<String, usize> {
    let (mut under_way, mut first_faults) = (BTreeMap::new(), BTreeMap::new());
    let mut counted = BTreeMap::new();
    for (_, fact) in &run.facts {
        match fact {
            Fact::Attempt { id, phase, hosts, .. } => {
                counted.extend(first_faults.get(id).cloned().map(|fault| (id, fault)));
                under_way.insert(id, (phase, hosts));
                under_way.retain(|_, (phase, _)| !phase.is_over());
            }
            Fact::Fault(fault) => {
                let (kind, host) = fault.split_once(' ').unwrap_or_default();
                for (&id, (phase, hosts)) in &under_way {
                    if hosts.iter().any(|it| it == host) {
                        first_faults.entry(id).or_insert_with(|| format!("{kind} in {phase:?}"));
                    }
                }
            }
            _ => {}
        }
    }
    let mut counts = BTreeMap::new();
    counted.into_values().for_each(|fault: String| *counts.entry(fault).or_default() += 1);
    counts
}

impl Spread {
    fn of(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_by(f64::total_cmp);
        Self([0.0, 0.5, 0.9, 0.99, 1.0].map(|share| quantile(&values, share)))
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [least, p50, p90, p99, most] = self.0;
        write!(f, "least {least:.1}, p50 {p50:.1}, p90 {p90:.1}, p99 {p99:.1}, most {most:.1} ms")
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rollouts_s, patched, unpatched, running, pages_swept, .. } = self;
        self.lost.iter().try_for_each(|fate| writeln!(f, "lost      {fate}"))?;
        self.moves_hit
            .iter()
            .try_for_each(|(how, moves)| writeln!(f, "hit       {how}: {moves}"))?;
        writeln!(
            f,
            "rollouts  {rollouts_s:.0?} s; {patched} hosts patched, and not {unpatched:?}"
        )?;
        writeln!(f, "running   {running} VMs, which read all their {pages_swept} pages at rest")?;
        writeln!(f, "pauses    {}", self.pause_ms)?;
        writeln!(f, "status    {}", self.status_ms)?;
        for (what, took) in &self.requests_ms {
            writeln!(f, "request   {what}: {took}")?;
        }
        self.takeovers.iter().try_for_each(|it| writeln!(f, "takeover  {it}"))?;
        writeln!(f, "alarms    {} healthy hosts called unreachable", self.false_unreachable.len())?;
        writeln!(f, "clocks    {}", self.clock_error_ms)?;
        writeln!(f, "linux     {} moves, {} passes", self.linux_moves, self.linux_passes)?;
        write!(f, "{}", self.report)
    }
}
