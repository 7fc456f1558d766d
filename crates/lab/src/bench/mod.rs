//! `decant-lab bench`: decant against QEMU's own migration, in alternating runs.
//!
//! Both move the same KVM guest in the same QEMU over the same links, and are measured alike, from
//! outside. `docs/bench.md` says what each figure means, and what favours each side gets.

mod native;
mod plot;
mod table;
mod trial;

use std::process::Stdio;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub use plot::plot;
pub use trial::run_one;

use crate::qemu::metal::Work;
use crate::run::progress;
use crate::sandbox::Sandbox;
use crate::testbed::Options;
use crate::workload::{CORPUS, Contents};

/// How fast the quiet guest writes.
const QUIET_GB_S: f64 = 0.006;

/// Who moves the guest, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mover {
    /// decant with its defaults.
    Decant,
    /// QEMU's precopy over 16 channels, with that limit on its pause in milliseconds.
    Multifd(u64),
    /// The same with auto-converge, which slows the guest's vCPUs.
    AutoConverge(u64),
    /// QEMU's precopy with zstd at level 1.
    Zstd {
        /// Each has a thread at either end.
        channels: u8,
    },
    /// QEMU's precopy with XBZRLE, which allows one channel only, and with that limit on its pause.
    Xbzrle(u64),
    /// One pass of QEMU's precopy, then its postcopy with the urgent socket.
    Postcopy,
}

/// One row of the table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trial {
    /// The name of the workload and link.
    pub case: String,
    /// What the guest does.
    pub work: Work,
    /// What its pages hold.
    pub contents: Contents,
    /// How many cores each host has for all but the vCPUs, or 0 for no limit.
    pub cores: usize,
    /// The links' rate, if they have one.
    pub gbit: Option<f64>,
    /// Who moves it.
    pub mover: Mover,
    /// Mutual TLS, or else plain TCP.
    pub tls: bool,
    /// QEMU's destination allocates all its RAM as it starts. decant never does.
    pub prealloc: bool,
    /// Whether decant may use postcopy. It may not against auto-converge, which does without.
    pub postcopy: decant_api::Postcopy,
}

/// What one run measured.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// From the request until the source may be switched off.
    pub total_s: f64,
    /// The part of that before copying could begin, in which the destination's QEMU starts.
    pub start_s: f64,
    /// From the source QEMU's `STOP` event to the destination's `RESUME`.
    pub pause_ms: f64,
    /// The longest that a vCPU stood still before that.
    pub stall_ms: f64,
    /// The guest's shortfall until 1 s after the end, in seconds of its pace.
    pub lost_work_s: f64,
    /// How fast the guest wrote until its pause.
    pub dirty_gb_s: f64,
    /// What the source's link carried.
    pub wire_gb: f64,
    /// Used at both ends for each GiB that the guest has filled, vCPUs left out.
    pub cpu_s_per_gib: f64,
    /// Checks that the guest failed, in a sweep of every page afterwards or on the way.
    pub wrong_pages: u64,
}

/// A trial and its runs.
#[derive(Debug, Serialize)]
pub struct Row {
    /// What was tried.
    pub trial: Trial,
    /// The runs that ended. QEMU's precopy may not.
    pub samples: Vec<Sample>,
    /// The runs that were given up.
    pub unfinished: u32,
}

/// The whole benchmark.
#[derive(Debug, Serialize)]
pub struct Results {
    /// Whether every page was right.
    pub ok: bool,
    /// The table.
    pub rows: Vec<Row>,
}

/// Which rows to run, and how.
#[derive(Debug, clap::Args)]
pub struct Selection {
    /// Only the cases whose names begin so, such as `hot` or `hot, 25`; may be repeated
    #[arg(long, value_name = "CASE")]
    only: Vec<String>,
    /// Only the movers whose names contain this, such as `multifd` or `TLS`; may be repeated
    #[arg(long, value_name = "TEXT")]
    mover: Vec<String>,
    /// Have QEMU's destination allocate its RAM as it starts, so that `start s` shows both
    #[arg(long)]
    prealloc: bool,
    /// The dump that the guest of the `real` cases holds
    #[arg(long, default_value = "pgshop", value_parser = CORPUS)]
    contents: String,
    /// In the `real` cases, each host's cores for all but the vCPUs; 0 for no limit
    #[arg(long, default_value_t = 4)]
    cores: usize,
}

impl Selection {
    fn has(&self, trial: &Trial) -> bool {
        (self.only.is_empty() || self.only.iter().any(|case| trial.case.starts_with(case)))
            && (self.mover.is_empty() || self.mover.iter().any(|it| trial.label().contains(it)))
    }
}

/// Runs the selected trials, `repeats` times over.
pub fn bench(
    memory_mib: u64,
    repeats: u32,
    selection: &Selection,
    options: &Options,
) -> Result<Results> {
    let trials = trials(memory_mib, selection.prealloc).chain(real_trials(memory_mib, selection));
    let trials = trials.filter(|trial| selection.has(trial));
    let mut rows: Vec<_> =
        trials.map(|trial| Row { trial, samples: Vec::new(), unfinished: 0 }).collect();
    anyhow::ensure!(
        !rows.is_empty(),
        "no row matches: cases begin with quiet, hot, reading, overrun, small or real, and movers are \
         named as in `decant, TLS` or `QEMU postcopy, plain`"
    );
    let cores = std::thread::available_parallelism()?.get();
    anyhow::ensure!(
        rows.iter().all(|row| 2 * row.trial.cores < cores),
        "of this machine's {cores} cores, the `real` cases would leave the guest none: lower --cores"
    );
    for repeat in 1..=repeats {
        for row in &mut rows {
            progress(format_args!("{repeat}/{repeats}  {}: {}", row.trial.case, row.trial.label()));
            match run_apart(&row.trial, options)? {
                Some(sample) => row.samples.push(sample),
                None => row.unfinished += 1,
            }
        }
    }
    let ok = rows.iter().flat_map(|row| &row.samples).all(|sample| sample.wrong_pages == 0);
    Ok(Results { ok, rows })
}

/// The cases are like `workloads/`, and QEMU's modes are those that suit each best.
fn trials(memory_mib: u64, prealloc: bool) -> impl Iterator<Item = Trial> {
    use Mover::{AutoConverge, Decant, Multifd, Postcopy, Xbzrle};
    let hot = Work::new(memory_mib, memory_mib / 4, 2.0);
    let quiet = Work { gb_s: QUIET_GB_S, ..hot };
    let small = Work { write_bytes: 128, ..hot };
    let reading = Work { reads: 10, ..hot };
    let cases: [(_, _, _, &[Mover]); 10] = [
        ("quiet, 25 Gbit", quiet, Some(25.0), &[Multifd(10)]),
        ("hot, 25 Gbit", hot, Some(25.0), &[Multifd(30), Postcopy]),
        ("reading, 25 Gbit", reading, Some(25.0), &[Multifd(30), Postcopy]),
        ("overrun, 10 Gbit", hot, Some(10.0), &[Postcopy]),
        ("overrun, no postcopy", hot, Some(10.0), &[AutoConverge(50)]),
        ("small writes, 10 Gbit", small, Some(10.0), &[Xbzrle(300), Postcopy]),
        ("quiet, 100 Gbit", quiet, Some(100.0), &[Multifd(10)]),
        ("hot, 100 Gbit", hot, Some(100.0), &[Multifd(30), Postcopy]),
        ("quiet, unthrottled", quiet, None, &[Multifd(10)]),
        ("hot, unthrottled", hot, None, &[Multifd(30), Postcopy]),
    ];
    cases.into_iter().flat_map(move |(case, work, gbit, peers)| {
        let movers = [Decant].into_iter().chain(peers.iter().copied());
        let postcopy = match peers {
            [AutoConverge(_)] => decant_api::Postcopy::Never,
            _ => decant_api::Postcopy::Auto,
        };
        let trial = move |mover, tls| Trial {
            case: case.into(),
            work,
            contents: Contents::Random,
            cores: 0,
            gbit,
            mover,
            tls,
            prealloc,
            postcopy,
        };
        [true, false].into_iter().flat_map(move |tls| movers.clone().map(move |it| trial(it, tls)))
    })
}

/// The quiet guest holding real memory, as in `workloads/real`. Compression is bound by the cores,
/// so every mover gets the same few.
fn real_trials(memory_mib: u64, selection: &Selection) -> Vec<Trial> {
    use Mover::{Decant, Multifd, Zstd};
    let mut trials = Vec::new();
    for (gbit, tls) in [(25.0, true), (25.0, false), (10.0, true), (10.0, false)] {
        let movers = [Decant, Zstd { channels: 4 }, Zstd { channels: 16 }, Multifd(10)];
        trials.extend(movers.map(|mover| Trial {
            case: format!("real, {gbit} Gbit"),
            work: Work::new(memory_mib, memory_mib / 4, QUIET_GB_S),
            contents: selection.contents.clone().into(),
            cores: selection.cores,
            gbit: Some(gbit),
            mover,
            tls,
            prealloc: selection.prealloc,
            postcopy: decant_api::Postcopy::Auto,
        }));
    }
    trials
}

/// Each run has fresh hosts, in a sandbox of its own.
fn run_apart(trial: &Trial, options: &Options) -> Result<Option<Sample>> {
    let mut command = Sandbox::command(&options.lab);
    command.arg(&options.lab).args(["bench-run", &serde_json::to_string(trial)?, "--decant"]);
    command.arg(&options.decant).stdout(Stdio::piped());
    let output = Sandbox::start(command)?.wait()?;
    serde_json::from_slice(&output.stdout).ok().context("the run broke off")
}

impl Row {
    /// The median of a figure, and its highest.
    fn summary(&self, figure: impl Fn(&Sample) -> f64) -> Option<(f64, f64)> {
        let mut values: Vec<_> = self.samples.iter().map(figure).collect();
        values.sort_by(f64::total_cmp);
        Some((*values.get(values.len() / 2)?, *values.last()?))
    }
}

impl Trial {
    /// Names its mover and its transport.
    fn label(&self) -> String {
        let mover = match self.mover {
            Mover::Decant => "decant".into(),
            Mover::Multifd(limit) => format!("QEMU multifd, {limit} ms"),
            Mover::AutoConverge(_) => "QEMU auto-converge".into(),
            Mover::Zstd { channels } => format!("QEMU zstd, {channels} channels"),
            Mover::Xbzrle(limit) => format!("QEMU XBZRLE, {limit} ms"),
            Mover::Postcopy => "QEMU postcopy".into(),
        };
        format!("{mover}, {}", if self.tls { "TLS" } else { "plain" })
    }
}
