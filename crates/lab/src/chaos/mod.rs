//! Many small runs with random workloads and faults, each in a sandbox of its own.

mod draw;

use std::num::NonZeroU64;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{env, fmt, fs, thread};

use anyhow::{Context, Result};
use rustix::process::{Signal, kill_process};
use serde::{Deserialize, Serialize};

use crate::clock::{self, Seconds};
use crate::progress::progress;
use crate::run::{self, Manner};
use crate::sandbox::{DIRECTORY, Sandbox};
use crate::testbed::Options;
use crate::verdict::{Report, Violation};
use crate::workload::Outcome;

/// Far beyond a run's own deadlines. Only a run in which the lab itself hangs takes so long.
const HANG: Seconds = 400.0;

/// What decides the fleets and faults of a set of runs.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Recipe {
    /// The seed of every draw
    #[arg(long)]
    pub seed: u64,
    /// Give every run, not one in five, a VM that has to be throttled, and faults that strike meanwhile
    // Tests the throttle in five times as many runs; bugs found for it were not counted. Off
    // because it crowds out the other kinds of run. Use it after changing the throttle. See
    // journal/chaos.md.
    #[arg(long)]
    pub throttled: bool,
    /// Give every run, not one in five, a long postcopy and faults of the network alone
    // Tests failover in five times as many runs; bugs found for it were not counted. Off because no
    // run then has a crash. Use it after changing the connections. See journal/chaos.md.
    #[arg(long, conflicts_with = "throttled")]
    pub network: bool,
}

impl Recipe {
    fn arguments(self) -> Vec<String> {
        let flags = [(self.throttled, "--throttled"), (self.network, "--network")];
        let flags = flags.into_iter().filter(|flag| flag.0).map(|flag| flag.1.into());
        ["--seed".into(), self.seed.to_string()].into_iter().chain(flags).collect()
    }
}

/// What a set of runs found.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// Whether no run failed.
    pub ok: bool,
    /// How many there were.
    pub runs: u64,
    /// The faults that fired and found something to act on.
    pub faults_fired: usize,
    /// How often a VM changed hosts.
    pub moves: usize,
    /// Pages that were sent as deltas.
    pub delta_pages: u64,
    /// Those of them that were refused.
    pub refused_deltas: u64,
    /// The VMs that were throttled.
    pub vms_throttled: usize,
    /// The VMs that did not survive, with or without an excuse.
    pub vms_lost: usize,
    /// Every run's broken promises.
    pub violations: Vec<Violation>,
    /// The runs that broke a promise, hung or left a VM unable to move.
    pub failures: Vec<Failure>,
}

/// A run that failed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Failure {
    /// What went wrong.
    pub reasons: Vec<String>,
    /// The command that draws the same workload and faults again.
    pub replay: String,
    /// Where its logs are kept.
    pub logs: PathBuf,
}

/// Carries out the runs of those numbers, `jobs` at a time.
pub fn chaos(recipe: Recipe, runs: Range<u64>, jobs: usize, options: &Options) -> Result<Summary> {
    progress(format_args!("runs {runs:?} of seed {}, {jobs} at a time", recipe.seed));
    let (next, summary) = (AtomicU64::new(runs.start), parking_lot::Mutex::new(Summary::default()));
    let work = || {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for run in numbers.take_while(|run| runs.contains(run)) {
            let logs = Path::new(DIRECTORY).join(format!("run-{run}"));
            fs::create_dir(&logs)?;
            let report = run_in_sandbox(recipe, run, options, &logs);
            summary.lock().add(recipe, run, report, &logs)?;
            fs::remove_dir_all(logs)?;
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(work)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a job does not panic"))
    })?;
    let summary = summary.into_inner();
    Ok(Summary { ok: summary.failures.is_empty(), ..summary })
}

/// Carries out one run, in the caller's sandbox.
pub fn run_one(recipe: Recipe, run: u64, options: Options) -> Result<Report> {
    let draw = match recipe {
        Recipe { throttled: true, .. } => draw::throttled_fleet,
        Recipe { network: true, .. } => draw::network_fleet,
        _ => draw::fleet,
    };
    let fleet = draw(recipe.seed, run);
    fs::write(options.logs.join("_fleet.txt"), format!("{fleet:#?}"))?;
    // Nothing is timed here, and many guests share the cores.
    let heartbeat_us = NonZeroU64::new(5000);
    let manner = Manner { cold: true, attend: true, show_cli: false };
    run::run(fleet, Options { heartbeat_us, keeps_small_remnants: true, ..options }, manner)
}

fn run_in_sandbox(recipe: Recipe, run: u64, options: &Options, logs: &Path) -> Result<Report> {
    let mut command = Sandbox::command(&options.lab);
    command.arg(&options.lab).args(["chaos-run", &run.to_string()]).args(recipe.arguments());
    // The run mounts a directory of its own over ours, so it is given ours as its working
    // directory.
    command.arg("--decant").arg(&options.decant).args(["--logs", "."]).current_dir(logs);
    command.args(options.plaintext.then_some("--plaintext"));
    command.stdout(Stdio::piped()).stderr(fs::File::create(logs.join("_lab.log"))?);
    let (sandbox, deadline) = (Sandbox::start(command)?, clock::now() + HANG);
    while !sandbox.has_ended() {
        if clock::now() > deadline {
            kill_process(sandbox.init(), Signal::KILL).ok();
        }
        thread::sleep(Duration::from_millis(20));
    }
    let output = sandbox.wait()?;
    serde_json::from_slice(&output.stdout).ok().with_context(|| {
        let log = fs::read_to_string(logs.join("_lab.log")).unwrap_or_default();
        format!("the run broke off ({}): {}", output.status, log.lines().last().unwrap_or_default())
    })
}

impl Summary {
    fn add(&mut self, recipe: Recipe, run: u64, report: Result<Report>, logs: &Path) -> Result<()> {
        self.runs += 1;
        let reasons = match report {
            Ok(report) => {
                self.faults_fired += report.faults.iter().filter(|fault| fault.acted).count();
                self.moves += report.vms.iter().map(|vm| vm.moves).sum::<usize>();
                self.delta_pages += report.vms.iter().map(|vm| vm.delta_pages).sum::<u64>();
                self.refused_deltas += report.vms.iter().map(|vm| vm.refused_deltas).sum::<u64>();
                self.vms_throttled +=
                    report.vms.iter().filter(|vm| vm.peak_throttle_percent > 0).count();
                self.vms_lost +=
                    report.vms.iter().filter(|vm| vm.outcome == Outcome::Failed).count();
                self.violations.extend_from_slice(&report.violations);
                // Every fault heals and every dead VM is cleared away, so nothing may block.
                let blocked = report.blocked.iter().map(|reason| format!("blocked: {reason}"));
                let broken = report.violations.iter().map(Violation::to_string);
                broken.chain(report.problems).chain(blocked).collect()
            }
            Err(error) => vec![format!("{error:#}")],
        };
        if !reasons.is_empty() {
            let kept = env::temp_dir().join(format!("decant-chaos-{}-{run}", recipe.seed));
            fs::create_dir_all(&kept)?;
            for file in fs::read_dir(logs)?.flatten() {
                fs::copy(file.path(), kept.join(file.file_name()))?;
            }
            let recipe = recipe.arguments().join(" ");
            let replay = format!("decant-lab chaos {recipe} --first {run} --runs 1");
            let failure = Failure { reasons, replay, logs: kept };
            progress(format_args!("run {run} failed\n{failure}"));
            self.failures.push(failure);
        } else if self.runs.is_multiple_of(50) {
            progress(&*self);
        }
        Ok(())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { runs, faults_fired, moves, vms_lost, violations, failures, .. } = self;
        write!(
            f,
            "{runs} runs, {faults_fired} faults, {moves} moves, {vms_lost} VMs lost, {} throttled, {} deltas ({} refused); {} violations, {} failed runs",
            self.vms_throttled,
            self.delta_pages,
            self.refused_deltas,
            violations.len(),
            failures.len()
        )
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.reasons.iter().try_for_each(|reason| writeln!(f, "    {reason}"))?;
        write!(f, "    replay: {}\n    logs:   {}", self.replay, self.logs.display())
    }
}
