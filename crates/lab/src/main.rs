//! `decant-lab`. Exits with 0 if all is well, 1 if not, and 2 for bad input.

use std::ffi::OsString;
use std::fmt::Display;
use std::num::{NonZeroU64, NonZeroUsize};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ExitCode, ExitStatus};
use std::{env, thread};

use anyhow::Result;
use clap::{Args, Parser, Subcommand};
use decant_lab::inquest::apart;
use decant_lab::run::{Manner, progress, run};
use decant_lab::sandbox::{self, Sandbox};
use decant_lab::testbed::Options;
use decant_lab::workload::{Fleet, Invalid};
use decant_lab::{bench, chaos, guest, inquest, night, qemu, rollout, up};
use nix::sys::signal::{SigSet, Signal};
use serde::Serialize;

/// Runs real agents, a controller and page-checking guests on one machine. Needs root.
#[derive(Parser)]
#[command(name = "decant-lab", version)]
enum Command {
    /// Drain the fleet that a file describes, check every page, and report
    Run {
        /// A fleet file; see docs/workloads.md
        file: PathBuf,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        /// Keep no reserve of warm memory, even where free memory goes back to a hypervisor
        #[arg(long)]
        cold: bool,
        /// Drain with the `decant` command, and show its progress bars
        #[arg(long, conflicts_with = "json")]
        show_cli: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Start the fleet that a file describes, and leave it for use by hand
    Up {
        /// A fleet file; see docs/workloads.md
        file: PathBuf,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Drain many small random fleets while random faults strike
    Chaos {
        /// The seed of every draw
        #[arg(long)]
        seed: u64,
        /// How many runs
        #[arg(long)]
        runs: NonZeroU64,
        /// The number of the first run, to replay one that failed
        #[arg(long, default_value_t = 0)]
        first: u32,
        /// How many runs at a time [default: half the cores]
        #[arg(long)]
        jobs: Option<NonZeroUsize>,
        /// Print the summary as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        subject: Subject,
    },
    /// Check the promises on one long-lived fleet, with a guest and a judge of its own; see docs/promises.md
    Inquest {
        /// The seed of the faults and requests
        #[arg(long)]
        seed: u64,
        /// For how long they go on
        #[arg(long, default_value_t = 150)]
        seconds: u32,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Check the promises on separate machines; see docs/apart.md
    #[command(subcommand)]
    Apart(Apart),
    /// Move a stock QEMU to and fro while its guest checks itself; see docs/qemu.md
    Qemu {
        /// How many moves
        #[arg(long)]
        moves: NonZeroU64,
        /// What runs in the VM
        #[arg(long, value_enum, default_value_t = qemu::Guest::Linux)]
        guest: qemu::Guest,
        /// The VM's RAM
        #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u64).range(512..=65536))]
        memory_mib: u64,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Compare decant with QEMU's own migration; see docs/bench.md
    Bench {
        /// Runs of each row
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
        repeats: u32,
        /// The guest's RAM; a run needs a little over three times as much
        #[arg(long, default_value_t = 8192, value_parser = clap::value_parser!(u64).range(512..=65536))]
        memory_mib: u64,
        /// Only the cases whose names begin so, such as `hot` or `hot, 25`
        #[arg(long, value_name = "CASE")]
        only: Option<String>,
        /// Also draw the results in this SVG file
        #[arg(long, value_name = "FILE")]
        plot: Option<PathBuf>,
        /// Print every run, as one JSON object
        #[arg(long)]
        json: bool,
        /// The program to test [default: the `decant` beside this one]
        #[arg(long, value_name = "FILE")]
        decant: Option<PathBuf>,
    },
    /// One run of `bench`
    #[command(hide = true)]
    BenchRun {
        trial: String,
        #[command(flatten)]
        subject: Subject,
    },
    /// Simulate a full-size patch night, with the real controller and modelled migrations
    Night {
        /// The size of the fleet
        #[arg(long, value_parser = clap::value_parser!(u32).range(20..=100_000))]
        hosts: u32,
        /// The share of each 25 Gbit link that migrations get
        #[arg(long, default_value_t = 1.0)]
        link_share: f64,
        /// The seed of every draw
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Patch many small hosts with a real rollout, while the leader, etcd and agents are killed
    Rollout {
        /// How many hosts, of twelve guests each
        #[arg(long, value_parser = clap::value_parser!(u32).range(20..=1000))]
        hosts: u32,
        /// The seed of every draw
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Print the `drain_s` that the night's model expects of a fleet file, to compare with `run`
    Predict {
        /// A fleet file with links of one rate, and no faults or `patch_s`
        file: PathBuf,
    },
    /// One run of `chaos`
    #[command(hide = true)]
    ChaosRun {
        seed: u64,
        run: u64,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// The VMM that the lab's agents launch
    #[command(hide = true)]
    Guest {
        #[arg(long)]
        host: String,
    },
    /// The VMM of `inquest`
    #[command(hide = true)]
    Diary {
        #[arg(long)]
        host: String,
        #[arg(long)]
        book: PathBuf,
    },
    /// Process 1 of a sandbox
    #[command(hide = true)]
    Init { caller: u32, command: Vec<OsString> },
}

#[derive(Subcommand)]
enum Apart {
    /// Be one of the hosts: run an agent, keep its guests' diaries, and reboot when a rollout says so
    Host(apart::Machine),
    /// Fill the hosts with VMs, patch them, record what happens, and judge it
    Run {
        #[command(flatten)]
        plan: apart::Plan,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Judge a run's records again
    Judge {
        /// Its `--record`
        record: PathBuf,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
    },
}

#[derive(Args)]
struct Subject {
    /// Use plain TCP in place of mutual TLS
    #[arg(long)]
    plaintext: bool,
    /// The program to test [default: the `decant` beside this one]
    #[arg(long, value_name = "FILE")]
    decant: Option<PathBuf>,
}

#[derive(Args)]
struct Testbed {
    #[command(flatten)]
    subject: Subject,
    /// Put no limit on the links' rates
    #[arg(long)]
    unthrottled: bool,
    /// Keep the daemons' logs in this directory
    #[arg(long, value_name = "DIRECTORY")]
    logs: Option<PathBuf>,
}

impl Subject {
    fn options(self) -> Result<Options> {
        let defaults = Options::new(&env::current_exe()?);
        let decant = std::path::absolute(self.decant.unwrap_or(defaults.decant.clone()))?;
        Ok(Options { decant, plaintext: self.plaintext, ..defaults })
    }
}

impl Testbed {
    fn options(self) -> Result<Options> {
        let options = self.subject.options()?;
        let logs = self.logs.unwrap_or(options.logs.clone());
        Ok(Options { logs, unthrottled: self.unthrottled, ..options })
    }
}

fn main() -> ExitCode {
    execute(Command::parse()).unwrap_or_else(|error| {
        eprintln!("decant-lab: {error:#}");
        ExitCode::from(if error.is::<Invalid>() { 2 } else { 1 })
    })
}

fn execute(command: Command) -> Result<ExitCode> {
    match command {
        Command::Guest { host } => match guest::main(Path::new(sandbox::DIRECTORY), host)? {},
        Command::Diary { host, book } => match inquest::keep_diary(host, &book)? {},
        Command::Apart(Apart::Host(machine)) => machine.run().map(|()| ExitCode::SUCCESS),
        Command::Apart(Apart::Run { plan, json }) => {
            let summary = plan.run()?;
            print(&summary, summary.report.is_ok(), json)
        }
        Command::Apart(Apart::Judge { record, json }) => {
            let summary = apart::judge(&record)?;
            print(&summary, summary.report.is_ok(), json)
        }
        Command::Init { caller, command } => sandbox::init(caller, &command).map(exit_code),
        Command::Night { hosts, link_share, seed, json } => {
            let report = night::simulate(hosts as usize, link_share, seed)?;
            print(&report, report.ok, json)
        }
        Command::Predict { file } => print(&night::predict(&Fleet::read(&file)?)?, true, false),
        _ if !sandbox::is_inside() => start_again_in_sandbox(&command),
        Command::Run { file, json, cold, show_cli, testbed } => {
            let manner = Manner { cold, show_cli, attend: false };
            let report = run(Fleet::read(&file)?, testbed.options()?, manner)?;
            print(&report, report.ok, json)
        }
        Command::Rollout { hosts, seed, json, testbed } => {
            let report = rollout::run(hosts as usize, seed, testbed.options()?)?;
            print(&report, report.ok, json)
        }
        Command::Inquest { seed, seconds, testbed } => {
            let report = inquest::run(seed, seconds.into(), testbed.options()?)?;
            print(&report, report.is_ok(), false)
        }
        Command::Up { file, testbed } => match up::up(Fleet::read(&file)?, testbed.options()?)? {},
        Command::Chaos { seed, runs, first, jobs, json, subject } => {
            let jobs = jobs.map_or(thread::available_parallelism()?.get().div_ceil(2), usize::from);
            let runs = first.into()..runs.get().saturating_add(first.into());
            let summary = chaos::chaos(seed, runs, jobs, &subject.options()?)?;
            print(&summary, summary.ok, json)
        }
        Command::Qemu { moves, guest, memory_mib, json, testbed } => {
            let rig =
                qemu::Rig::start(&[("a", &[]), ("b", &[])], guest.gbit(), testbed.options()?)?;
            let report = qemu::to_and_fro(&rig, guest, memory_mib, moves.get());
            print(&report, report.ok, json)
        }
        Command::Bench { repeats, memory_mib, only, plot, json, decant } => {
            let options = Subject { plaintext: false, decant }.options()?;
            let results = bench::bench(memory_mib, repeats, &only.unwrap_or_default(), &options)?;
            let code = print(&results, results.ok, json)?;
            plot.map(|path| std::fs::write(path, bench::plot(&results))).transpose()?;
            Ok(code)
        }
        Command::BenchRun { trial, subject } => {
            let sample = bench::run_one(&serde_json::from_str(&trial)?, subject.options()?)?;
            println!("{}", serde_json::to_string(&sample)?);
            Ok(ExitCode::SUCCESS)
        }
        Command::ChaosRun { seed, run, testbed } => {
            let report = chaos::run_one(seed, run, testbed.options()?)?;
            progress(&report);
            print(&report, report.ok, true)
        }
    }
}

/// Passes on the sandbox's exit code. On Ctrl-C and the like, returns only once it has been cleared away.
fn start_again_in_sandbox(command: &Command) -> Result<ExitCode> {
    if !rustix::process::geteuid().is_root() {
        eprintln!(
            "decant-lab: it makes namespaces and mounts, so run it as root, for instance with sudo"
        );
        return Ok(ExitCode::from(2));
    }
    let stops = SigSet::from_iter([Signal::SIGINT, Signal::SIGTERM, Signal::SIGHUP]);
    stops.thread_block()?;
    let mut again = Sandbox::command(&env::current_exe()?);
    again.arg(env::current_exe()?).args(env::args_os().skip(1));
    let sandbox = Sandbox::start(again)?;
    let init = sandbox.init();
    thread::spawn(move || {
        stops.wait().map(|_| rustix::process::kill_process(init, rustix::process::Signal::KILL))
    });
    let status = sandbox.wait()?.status;
    // That is the only way in which `up` ends well.
    let stopped = status.signal().is_some() || status.code() == Some(128 + Signal::SIGINT as i32);
    Ok(match command {
        Command::Up { .. } if stopped => ExitCode::SUCCESS,
        _ if stopped => ExitCode::from(128 + Signal::SIGINT as u8),
        _ => exit_code(status),
    })
}

fn exit_code(status: ExitStatus) -> ExitCode {
    ExitCode::from(status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8)
}

fn print(report: &(impl Display + Serialize), ok: bool, json: bool) -> Result<ExitCode> {
    println!("{}", if json { serde_json::to_string(report)? } else { report.to_string() });
    Ok(ExitCode::from(u8::from(!ok)))
}
