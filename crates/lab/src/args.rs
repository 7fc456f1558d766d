//! The command line of `decant-lab`.

use std::env;
use std::ffi::OsString;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Parser, Subcommand};
use decant_lab::soak::{local, multi_host};
use decant_lab::testbed::Options;
use decant_lab::{bench, chaos, libvirt, night, openstack, qemu};

/// Runs real agents, a controller and page-checking guests on one machine. Needs root.
#[derive(Parser)]
#[command(name = "decant-lab", version)]
pub enum Command {
    /// Drain the fleet that a file describes, check every page, and report
    Run {
        /// A fleet file; see docs/workloads.md
        file: PathBuf,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        /// Add this to every guest's seed, for other draws of the same workload
        #[arg(long, default_value_t = 0)]
        seed: i64,
        /// Keep no reserve of warm memory, even where free memory goes back to a hypervisor
        // Saves the reserve's memory; wire ratios were 1.10 to 1.13 cold, and 1.11 to 1.13 warm.
        // Off because memory that has lain free can be slow to touch. Use it when memory is short.
        // See journal/lab-links.md.
        #[arg(long)]
        cold: bool,
        /// Drain with the `decant` command, and show its progress bars
        // Shows what an operator sees. Gain not measured. Off because it is for people, not
        // scripts. Use it for a demonstration. No journal entry.
        #[arg(long, conflicts_with = "json")]
        show_cli: bool,
        /// Run nothing, and print the `drain_s` that the model of `night` expects
        // Checks the model, which overstated hot guests by 24 to 42%. Off because nothing runs. Use
        // it after changing the model or the engine. See journal/planning-the-night.md.
        #[arg(long)]
        predict: bool,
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
        #[command(flatten)]
        recipe: chaos::Recipe,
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
    /// Keep one fleet moving for a long time under faults, and check the promises
    #[command(subcommand)]
    Soak(Soak),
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
    /// Start Linux domains with virsh, and move them to and fro while they check themselves; see docs/lab.md
    #[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
    Libvirt {
        #[command(subcommand)]
        other: Option<Libvirt>,
        /// How many moves
        #[arg(long, required = true)]
        moves: Option<NonZeroU64>,
        #[command(flatten)]
        domains: Domains,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Start a real OpenStack, and have its client live-migrate a server to and fro; see docs/openstack-lab.md
    #[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
    Openstack {
        #[command(subcommand)]
        other: Option<Openstack>,
        /// How many moves
        #[arg(long, required = true)]
        moves: Option<NonZeroU64>,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Compare decant with QEMU's own migration; see docs/bench.md
    #[command(args_conflicts_with_subcommands = true)]
    Bench {
        #[command(subcommand)]
        other: Option<Bench>,
        /// Runs of each row
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
        repeats: u32,
        /// The guest's RAM; a run needs a little over three times as much
        #[arg(long, default_value_t = 8192, value_parser = clap::value_parser!(u64).range(512..=65536))]
        memory_mib: u64,
        #[command(flatten)]
        selection: bench::Selection,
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
        testbed: Testbed,
    },
    /// One run of `bench drain`
    #[command(hide = true)]
    DrainRun {
        trial: String,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// One run of `bench disks`
    #[command(hide = true)]
    DisksRun {
        trial: String,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Run the engine's state machines through seeded faults, without root; see docs/simulator.md
    Simulate {
        /// The seed of the first run. Each further run takes the next
        #[arg(long)]
        seed: u64,
        /// How many runs
        #[arg(long)]
        runs: NonZeroU64,
        /// Stop after about this many violations
        #[arg(long, default_value = "20")]
        max_violations: NonZeroU64,
        /// Print all that happens in each run, to standard error
        // Explains a violation. Gain not measured. Off because it prints every packet. Use it to
        // replay one seed, as journal/independent-check.md does.
        #[arg(long)]
        trace: bool,
        /// Print the summary as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Simulate a full-size patch night, with the real controller and modelled migrations
    Night {
        #[command(flatten)]
        settings: night::Settings,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Roll out over thousands of stand-ins for agents, and measure the real controllers
    Scale {
        #[command(flatten)]
        settings: decant_lab::scale::Settings,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        /// The program to test [default: the `decant` beside this one]
        #[arg(long, value_name = "FILE")]
        decant: Option<PathBuf>,
        /// Keep the daemons' logs in this directory
        #[arg(long, value_name = "DIRECTORY")]
        logs: Option<PathBuf>,
    },
    /// One run of `chaos`
    #[command(hide = true)]
    ChaosRun {
        run: u64,
        #[command(flatten)]
        recipe: chaos::Recipe,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// The VMM that the lab's agents launch
    #[command(hide = true)]
    Guest {
        #[arg(long)]
        host: String,
    },
    /// The VMM of soak tests
    #[command(hide = true)]
    TraceGuest {
        #[arg(long)]
        host: String,
        #[arg(long, default_value_os_t = local::trace_file())]
        trace: PathBuf,
    },
    /// Process 1 of a sandbox
    #[command(hide = true)]
    Init { caller: u32, command: Vec<OsString> },
}

#[derive(Subcommand)]
pub enum Soak {
    /// On this machine, with a second guest and checker; see docs/promises.md
    Local {
        /// The seed of the faults and requests
        #[arg(long)]
        seed: u64,
        /// For how long they go on
        #[arg(long, default_value_t = 150)]
        seconds: u32,
        /// Give the guests pages that compress
        // Brings the codecs under test. Gain not measured. Off so that the default soak stays as it
        // was. Use it after changing a codec. See journal/independent-check.md.
        #[arg(long)]
        compressible: bool,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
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
    /// The checks of `local`, on separate machines that each run `host`; see docs/multi-host.md
    MultiHost {
        #[command(flatten)]
        plan: multi_host::Plan,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Be one host of `multi-host`: run an agent, serve its guests' traces, and reboot when a rollout says so
    Host(multi_host::Machine),
    /// Check the records of a `multi-host` run again
    Check {
        /// That run's `--record` directory
        record: PathBuf,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
    },
}

#[derive(Subcommand)]
pub enum Libvirt {
    /// Drain a host of unlike domains with one command, then patch three hosts with a rollout
    Drain {
        /// How many domains
        #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u8).range(1..=100))]
        count: u8,
        /// The suite of Debian that a host has once it is patched
        // Tests moves to a newer QEMU. Gain not measured. Off because it unpacks another suite. Use
        // it before a patch night changes QEMU. No journal entry on the flag; see
        // journal/newer-qemu.md.
        #[arg(long, value_name = "SUITE")]
        upgrade: Option<String>,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Move each kind of domain there in precopy and back in postcopy, while its guest uses its devices
    Kinds {
        /// Only the kinds that have this in their name
        #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
        only: String,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Move domains while agents and libvirtd are killed, links are cut, and virsh interferes
    Faults {
        /// The seed of the faults
        #[arg(long)]
        seed: u64,
        /// How many moves
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
        moves: u16,
        /// The kinds of domain, which take turns [default: all that decant's engine moves]
        #[arg(long, value_name = "KINDS", value_enum, value_delimiter = ',')]
        domains: Vec<libvirt::Kind>,
        /// Print the summary as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Start hosts with libvirt and domains, and leave them for use by hand
    Up {
        /// How many hosts
        #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=4))]
        hosts: u8,
        #[command(flatten)]
        domains: Domains,
        /// Start no agent, to start and add them by hand
        // Lets the set-up be tried by hand. Gain not measured. Off because nothing moves without
        // agents. Use it to follow docs/libvirt.md. No journal entry.
        #[arg(long)]
        no_agents: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
}

#[derive(Subcommand)]
pub enum Openstack {
    /// Have decant drain a compute host and roll through both, and kill its controller in each
    Drains {
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Abort and force moves, and kill agents, the proxy, libvirtd and nova-compute in mid-move
    Faults {
        /// Which parts to run
        #[arg(long, value_enum, value_delimiter = ',', default_value = "steering,kills,block")]
        parts: Vec<openstack::faults::Part>,
        /// What to kill, once in precopy and once in postcopy
        #[arg(long, value_enum, value_delimiter = ',')]
        #[arg(default_value = "source-agent,destination-agent,proxy,nova-compute")]
        victims: Vec<openstack::faults::Victim>,
        /// What strikes the block migrations of the part `losses`
        #[arg(long, value_enum, value_delimiter = ',')]
        #[arg(
            default_value = "cut,guest-off,source-qemu,destination-qemu,source-agent,destination-agent,destination-host,source-host"
        )]
        faults: Vec<openstack::losses::Fault>,
        /// Print the summary as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
}

#[derive(Args)]
pub struct Domains {
    /// The kind of each domain
    #[arg(
        long,
        value_name = "KINDS",
        value_enum,
        value_delimiter = ',',
        default_value = "plain,numa"
    )]
    domains: Vec<libvirt::Kind>,
    /// Each domain's RAM
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u64).range(384..=65536))]
    memory_mib: u64,
}

#[derive(Subcommand)]
pub enum Bench {
    /// Drain a host of twelve KVM domains, with decant and with a tuned virsh in turn
    Drain {
        #[command(flatten)]
        settings: bench::drain::Settings,
        /// Print the medians and every run, as one JSON object
        #[arg(long)]
        json: bool,
        /// The program to test [default: the `decant` beside this one]
        #[arg(long, value_name = "FILE")]
        decant: Option<PathBuf>,
        /// Keep the daemons' logs of the last run in this directory
        #[arg(long, value_name = "DIRECTORY")]
        logs: Option<PathBuf>,
    },
    /// Drain a domain that has a local disk, with decant and with a tuned virsh in turn
    Disks {
        #[command(flatten)]
        settings: bench::disks::Settings,
        /// Print the medians and every run, as one JSON object
        #[arg(long)]
        json: bool,
        /// The program to test [default: the `decant` beside this one]
        #[arg(long, value_name = "FILE")]
        decant: Option<PathBuf>,
        /// Keep the daemons' logs of the last run in this directory
        #[arg(long, value_name = "DIRECTORY")]
        logs: Option<PathBuf>,
    },
    /// Copy memory from one host to another over TLS, with no engine: the floor of a move
    Copy {
        #[command(flatten)]
        settings: bench::copy::Settings,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Move a guest that reads as wholly used, and may be larger than this machine
    Full {
        #[command(flatten)]
        settings: bench::full::Settings,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        /// The program to test, which must be a debug build [default: target/debug/decant]
        #[arg(long, value_name = "FILE")]
        decant: Option<PathBuf>,
        /// Keep the daemons' logs in this directory
        #[arg(long, value_name = "DIRECTORY")]
        logs: Option<PathBuf>,
    },
    /// Drain real KVM domains, or roll out over their hosts, and compare the time with the model of `night`
    Model {
        #[command(flatten)]
        sample: night::calibration::Sample,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Measure how long the clients of Linux guests hear nothing, while their hosts are drained
    Outage {
        #[command(flatten)]
        settings: libvirt::outage::Settings,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
    /// Measure how long a huge, sparse KVM guest stalls as tracking starts, and after a cancel
    Stalls {
        /// The VM's RAM, of which the guest uses 256 MiB
        #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u64).range(1..=1024))]
        memory_gib: u64,
        /// How many moves to start and cancel
        #[arg(long, default_value = "3")]
        repeats: NonZeroU64,
        /// Print the report as one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        testbed: Testbed,
    },
}

/// Commands that were renamed. Their old names still work.
const RENAMED: [(&[&str], [&str; 2]); 7] = [
    (&["inquest"], ["soak", "local"]),
    (&["rollout"], ["soak", "rollout"]),
    (&["apart", "run"], ["soak", "multi-host"]),
    (&["apart", "host"], ["soak", "host"]),
    (&["apart", "judge"], ["soak", "check"]),
    (&["stalls"], ["bench", "stalls"]),
    (&["predict"], ["run", "--predict"]),
];

impl Command {
    /// Parses this process's arguments, or exits with 2.
    pub fn from_args() -> Self {
        let mut words: Vec<_> = env::args_os().collect();
        let is_used = |old: &[&str]| words.get(1..=old.len()).is_some_and(|given| given == old);
        if let Some((old, new)) = RENAMED.into_iter().find(|(old, _)| is_used(old)) {
            words.splice(1..=old.len(), new.map(OsString::from));
        }
        Self::parse_from(words)
    }
}

#[derive(Args)]
pub struct Subject {
    /// Use plain TCP in place of mutual TLS
    // Shows what TLS costs: `quiet` took 1.89 CPU-s a GiB against 2.22 on the Xeon. Off because
    // fleets use TLS. Use it to compare with a mover that has none. See journal/cpu.md.
    #[arg(long)]
    pub plaintext: bool,
    /// The program to test [default: the `decant` beside this one]
    #[arg(long, value_name = "FILE")]
    pub decant: Option<PathBuf>,
}

#[derive(Args)]
pub struct Testbed {
    #[command(flatten)]
    subject: Subject,
    /// Put no limit on the links' rates
    // Shows the engine's own limit: `make bench`'s quiet guest took 1.03 s with none, and 2.99 at
    // 25 Gbit/s (journal/past-results.md). Off because real links have a rate. Use it to find what the CPUs
    // allow. No journal entry.
    #[arg(long)]
    unthrottled: bool,
    /// Forbid the agents to compress
    // Shows what compression gains: see `compression` in crates/agent/src/config.rs. Off because
    // agents compress by default. Use it after changing a codec. See journal/compression.md.
    #[arg(long)]
    no_compression: bool,
    /// Have the agents keep a failed attempt's pages for its retry, however few they are
    // Lets small guests test resumed attempts; `chaos` always does. Off because agents keep only 512 MiB
    // or more by default. See journal/resuming-a-failed-attempt.md.
    #[arg(long)]
    small_remnants: bool,
    /// Leave receive packet steering off, so that the links reorder packets
    // Keeps the receive path in the CPU figures; by how much was not measured. Off because
    // reordering then had 3 to 4% of a drain's bytes resent. Use it to compare with figures from
    // before RPS. See journal/fair-comparisons.md.
    #[arg(long)]
    no_rps: bool,
    /// Give each host in turn the QEMU of a suite of Debian, such as `trixie,trixie-backports`
    // Tests other QEMUs with no install. Gain not measured. Off because a suite takes 260 MB and
    // half a minute. Use it for a new QEMU. See journal/newer-qemu.md.
    #[arg(long, value_name = "SUITES", value_delimiter = ',')]
    debian: Vec<String>,
    /// Keep the daemons' logs in this directory
    #[arg(long, value_name = "DIRECTORY")]
    logs: Option<PathBuf>,
}

impl Domains {
    pub fn list(&self) -> Vec<libvirt::Domain> {
        libvirt::Domain::series(&self.domains, self.memory_mib, 2)
            .take(self.domains.len())
            .collect()
    }
}

impl Subject {
    pub fn options(self) -> Result<Options> {
        let defaults = Options::new(&env::current_exe()?);
        let decant = std::path::absolute(self.decant.unwrap_or(defaults.decant.clone()))?;
        Ok(Options { decant, plaintext: self.plaintext, ..defaults })
    }
}

impl Testbed {
    pub fn options(self) -> Result<Options> {
        let options = self.subject.options()?;
        let logs = self.logs.unwrap_or(options.logs.clone());
        Ok(Options {
            logs,
            unthrottled: self.unthrottled,
            rps: !self.no_rps,
            compression: !self.no_compression,
            keeps_small_remnants: self.small_remnants,
            debian: self.debian,
            ..options
        })
    }
}
