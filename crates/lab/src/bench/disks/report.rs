//! What `bench disks` measures, and how it is shown. `docs/bench.md` defines each figure.

use std::collections::BTreeMap;
use std::fmt;

use decant_api::Milestone;
use serde::{Deserialize, Serialize};

use super::case::Case;
use super::mover::Mover;
use super::name;
use crate::bench::drain::report::{percentages, table};
use crate::bench::results::median_and_highest;
use crate::clock::Seconds;

/// The whole benchmark.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Every run ended with a right copy, and decant's engine made every move but virsh's.
    pub ok: bool,
    cases: BTreeMap<Case, BTreeMap<Mover, Runs>>,
}

/// One mover's runs of one case.
#[derive(Debug, Default, Serialize)]
struct Runs {
    #[serde(flatten)]
    medians: Option<Figures>,
    worst: Option<Figures>,
    /// How many runs broke off.
    failures: usize,
    runs: Vec<Run>,
}

/// One drain.
#[derive(Debug, Serialize, Deserialize)]
pub struct Run {
    #[serde(flatten)]
    pub(super) figures: Figures,
    /// The share of the source's link that was used, in each tenth of a second.
    pub(super) link_use: Vec<f64>,
    /// When the agents say that they took each step, from the drain's start.
    pub(super) steps: Vec<(Milestone, Seconds)>,
    pub(super) attempts: usize,
    pub(super) by_decant: bool,
    pub(super) replayed_writes: u64,
    pub(super) wrong_blocks: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Figures {
    pub drain_s: Seconds,
    /// The storage's own time: for a bare copy of the image, or for a comparison to read both.
    pub storage_s: Seconds,
    pub storage_ratio: f64,
    pub wire_ratio: f64,
    pub wire_gb: f64,
    /// The disk's own blocks that are not zero.
    pub data_gb: f64,
    /// `wire_gb` over `data_gb`.
    pub sent_share: f64,
    /// What the destination's link carried back.
    pub return_gb: f64,
    pub pause_ms: f64,
    pub cpu_s_per_gib: f64,
    /// What the guest achieved in the drain, if it writes.
    pub writes_per_s: Option<f64>,
    /// The same, over its pace.
    pub write_share: Option<f64>,
}

impl Report {
    pub(super) fn new() -> Self {
        Self { ok: true, cases: BTreeMap::new() }
    }

    /// `None` is a run that broke off.
    pub(super) fn add(&mut self, case: Case, mover: Mover, run: Option<Run>) {
        let is_ok = |run: &Run| run.wrong_blocks == 0 && (run.by_decant || mover == Mover::Virsh);
        self.ok &= run.as_ref().is_some_and(is_ok);
        let runs = self.cases.entry(case).or_default().entry(mover).or_default();
        runs.failures += usize::from(run.is_none());
        runs.runs.extend(run);
        runs.medians = runs.summary(|(median, _)| median);
        runs.worst = runs.summary(|(_, highest)| highest);
    }
}

impl Runs {
    /// `pick` chooses between a figure's median and its highest.
    fn summary(&self, pick: fn((f64, f64)) -> f64) -> Option<Figures> {
        let of = |figure: fn(&Figures) -> Option<f64>| {
            median_and_highest(self.runs.iter().filter_map(|run| figure(&run.figures))).map(pick)
        };
        Some(Figures {
            drain_s: of(|run| Some(run.drain_s))?,
            storage_s: of(|run| Some(run.storage_s))?,
            storage_ratio: of(|run| Some(run.storage_ratio))?,
            wire_ratio: of(|run| Some(run.wire_ratio))?,
            wire_gb: of(|run| Some(run.wire_gb))?,
            data_gb: of(|run| Some(run.data_gb))?,
            sent_share: of(|run| Some(run.sent_share))?,
            return_gb: of(|run| Some(run.return_gb))?,
            pause_ms: of(|run| Some(run.pause_ms))?,
            cpu_s_per_gib: of(|run| Some(run.cpu_s_per_gib))?,
            // Of these two, the lowest is the worst.
            writes_per_s: of(|run| Some(-run.writes_per_s?)).map(f64::abs),
            write_share: of(|run| Some(-run.write_share?)).map(f64::abs),
        })
    }

    fn cells(&self) -> [String; 10] {
        let show = |figure: fn(&Figures) -> Option<f64>, digits: usize| {
            let [median, worst] = [self.medians, self.worst].map(|of| figure(&of?));
            match median.zip(worst) {
                Some((median, _)) if self.runs.len() == 1 => format!("{median:.digits$}"),
                Some((median, worst)) => format!("{median:.digits$} ({worst:.digits$})"),
                None => String::new(),
            }
        };
        let wrong_blocks: u64 = self.runs.iter().map(|run| run.wrong_blocks).sum();
        [
            show(|run| Some(run.drain_s), 2),
            show(|run| Some(run.storage_s), 2),
            show(|run| Some(run.storage_ratio), 3),
            show(|run| Some(run.wire_ratio), 3),
            show(|run| Some(run.wire_gb), 2),
            show(|run| Some(run.sent_share), 3),
            show(|run| Some(run.pause_ms), 0),
            show(|run| Some(run.cpu_s_per_gib), 2),
            show(|run| run.write_share, 3),
            match self.failures {
                0 => wrong_blocks.to_string(),
                failures => format!("{wrong_blocks}; {failures} broke off"),
            },
        ]
    }
}

impl Run {
    /// The agents' steps, and the link's use in a line a second.
    pub(super) fn timeline(&self) -> String {
        let mut steps = self.steps.clone();
        steps.sort_by(|one, other| one.1.total_cmp(&other.1));
        let steps =
            String::from_iter(steps.iter().map(|(step, at)| format!("{at:7.3} {step:?}\n")));
        format!(
            "{steps}Percent of the link in each tenth of a second:{}",
            percentages(&[&self.link_use])
        )
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { figures, attempts, wrong_blocks, .. } = self;
        let Figures { drain_s, storage_s, wire_gb, .. } = figures;
        write!(
            f,
            "took {drain_s:.2} s and {wire_gb:.2} GB, where the storage needs {storage_s:.2} s"
        )?;
        if *attempts > 1 {
            write!(f, ", at attempt {attempts}")?;
        }
        write!(f, ", with {wrong_blocks} wrong blocks")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let head = "case,mover,time s,storage s,over that,over wire limit,wire GB,of the data,\
                    pause ms,CPU-s a GiB,writes kept,wrong blocks";
        let rows = self.cases.iter().flat_map(|(case, movers)| {
            let row = |(mover, runs): (_, &Runs)| {
                Vec::from_iter([name(case), name(mover)].into_iter().chain(runs.cells()))
            };
            movers.iter().map(row)
        });
        writeln!(
            f,
            "{}\n\nOf several runs: medians, with the worst in brackets.",
            table(head, rows)
        )?;
        write!(f, "{}", if self.ok { "ok" } else { "NOT OK" })
    }
}
