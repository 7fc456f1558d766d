//! `soak multi-host`: boots the VMs, runs rollouts, waits until the fleet is idle, and saves the
//! records.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use decant_api::VmSpec;
use decant_api::controller::AddHost;
use decant_http::ControllerClient;
use decant_memory::PAGE_BYTES;
use rand::RngExt;

use super::access::Access;
use super::linux;
use super::recorder::Recorder;
use super::requests;
use super::summary::{RUN_FILE, RunRecord, Summary, check};
use crate::clock::{self, Seconds, sleep};
use crate::draw::generator;
use crate::operator::Operator;
use crate::operator::rollouts::{Outcome, Rollouts};
use crate::progress::progress;
use crate::soak::guest::{HEARTBEAT_INTERVAL, Settings, parameters, spec};
use crate::soak::script::{Script, THREADS};
use crate::threads::side_by_side;

const MIN_STEP_INTERVAL: Seconds = 0.02;
/// A slow guest sleeps longer and takes this many steps at a time, since a wake-up costs more than they do.
const MIN_STEPS: f64 = 20.0;
const TRACE_EVERY: Seconds = 1.0;
/// Enough time for the controllers and the hosts to come up.
const TIMEOUT: Seconds = 120.0;
/// How many hosts are added, or filled, at once.
const FILLERS: usize = 64;
/// The longest wait between two readings of the lists of VMs and moves.
const MAX_WATCH_INTERVAL: Seconds = 2.0;

/// The flags of `soak multi-host`.
#[derive(clap::Args)]
pub struct Plan {
    /// Each host's name and address, with commas between. Those of one IP address are a rack
    #[arg(long, required = true, value_delimiter = ',', value_name = "NAME=ADDRESS", value_parser = host)]
    hosts: Vec<(String, SocketAddr)>,
    /// The sizes of each host's VMs, with commas between
    #[arg(long, required = true, value_delimiter = ',', value_parser = clap::value_parser!(u64).range(2..=65536))]
    vms_mib: Vec<u64>,
    /// Boot at most this many VMs: each host's first, then each host's second, and so on
    #[arg(long)]
    vms: Option<usize>,
    /// The pages that a VM visits in a second, give or take a half. It rewrites a quarter of them
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u32).range(200..))]
    rate: u32,
    /// Start one rollout after another, and abort the one that is under way after this long. The first is never aborted
    #[arg(long, default_value_t = 0)]
    seconds: u32,
    /// Start no rollout, and leave the moves to another program for `--seconds`
    // Lets another program choose the moves. Gain not measured. Off because nothing moves by itself
    // then. Use it with such a program. No journal entry.
    #[arg(long)]
    no_rollouts: bool,
    /// Reboot lost VMs, and slow handovers down. Poll each VM every 5 s, and at this percentage of
    /// the polls migrate or stop it
    // Adds races with operators. Gain not measured. Off because it adds up to 0.6 s to a pause
    // (docs/multi-host.md). Use it to hunt bugs, not to time moves. No journal entry is about it.
    #[arg(long, alias = "restless", value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..=100))]
    churn: Option<u8>,
    /// Slow handovers down, as `--churn` does
    // Lets a fault meet more handovers. Gain not measured. Off because it adds up to 0.6 s to a
    // pause. Use it when VMs are tiny. See journal/four-thousand-agents.md.
    #[arg(long)]
    slow_handovers: bool,
    /// Also run Linux on QEMU, from the hosts' `--images`
    // Tests a real kernel too. Gain not measured. Off because each host needs QEMU and the images.
    // Use it after changing QEMU's adapter. No journal entry.
    #[arg(long, requires = "churn", value_name = "DIRECTORY")]
    images: Option<PathBuf>,
    /// How long a host waits for a silent peer after the commit
    #[arg(long, alias = "grace-s", default_value_t = 30, value_parser = clap::value_parser!(u32).range(3..))]
    postcopy_timeout_s: u32,
    /// The seed of the VMs' rates and the operator's requests
    #[arg(long)]
    seed: u64,
    /// A new directory, for the records
    #[arg(long, value_name = "DIRECTORY")]
    record: PathBuf,
    #[command(flatten)]
    access: Access,
}

fn host(text: &str) -> Result<(String, SocketAddr)> {
    let (name, address) = text.split_once('=').context("it has no `=`")?;
    Ok((name.into(), address.parse()?))
}

impl Plan {
    /// Needs a fleet that has no VMs yet, and hosts whose trace files are empty.
    pub fn run(self) -> Result<Summary> {
        fs::create_dir(&self.record)
            .with_context(|| format!("making {}", self.record.display()))?;
        let (api, runtime) = (self.access.connect()?, tokio::runtime::Runtime::new()?);
        let operator = &Operator::new(&api, &runtime);
        // A connection of its own keeps the timed requests from waiting behind the operator's lists.
        let timed = self.access.connect()?;
        let timeout = self.postcopy_timeout_s.into();
        let recorder = &Recorder::new(&self.record, &operator.record, timeout, self.hosts.len());
        let mut run = thread::scope(|scope| {
            let follow = |(name, at): &'_ (String, _)| {
                let (name, at) = (name.clone(), *at);
                scope.spawn(move || recorder.follow(&name, at))
            };
            let following: Vec<_> = self.hosts.iter().map(follow).collect();
            let run =
                self.fill(operator).map(|vms| self.exercise(&vms, operator, recorder, &timed));
            recorder.stop();
            following.into_iter().try_for_each(|it| it.join().expect("the recorder panicked"))?;
            run
        })?;
        (run.facts, run.clocks) = (operator.record.facts(), recorder.clocks.lock().clone());
        fs::write(self.record.join(RUN_FILE), serde_json::to_vec(&run)?)?;
        check(&self.record)
    }

    /// Adds the hosts and boots their VMs.
    fn fill(&self, operator: &Operator) -> Result<Vec<VmSpec>> {
        progress("adding the hosts");
        self.for_each_host(|host| self.add(host, operator))?;
        progress("booting the VMs");
        self.for_each_host(|host| self.boot(host, operator))?;
        progress("every VM has booted");
        Ok((0..self.hosts.len()).flat_map(|host| self.vms_of(host)).collect())
    }

    fn for_each_host(&self, work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
        // Neighbours may share a machine, so they take turns.
        let hosts = Vec::from_iter(0..self.hosts.len());
        let shares = hosts.chunks(hosts.len().div_ceil(FILLERS));
        side_by_side(shares, |share| share.iter().copied().try_for_each(&work)).map(drop)
    }

    fn add(&self, host: usize, operator: &Operator) -> Result<()> {
        let ((name, address), deadline) = (&self.hosts[host], clock::now() + TIMEOUT);
        // A rack is named after its first host.
        let first = self.hosts.iter().find(|(_, other)| other.ip() == address.ip());
        let add = AddHost { rack: first.map(|(name, _)| name.clone()), ..AddHost::at(*address) };
        loop {
            match operator.ask(async |api| api.add_host(name, &add).await) {
                Ok(host) if host.reachable => return Ok(()),
                other => ensure!(clock::now() < deadline, "cannot add {name}: {other:?}"),
            }
            sleep(0.5);
        }
    }

    fn boot(&self, host: usize, operator: &Operator) -> Result<()> {
        let (name, deadline) = (&self.hosts[host].0, clock::now() + TIMEOUT);
        for vm in &self.vms_of(host) {
            // A start is refused while another host has yet to answer. It may also succeed
            // unanswered.
            while operator.start(vm, Some(name.clone())).is_none() && !operator.is_listed(vm) {
                ensure!(clock::now() < deadline, "cannot start {}; is there room?", vm.name);
                sleep(0.5);
            }
        }
        Ok(())
    }

    fn vms_of(&self, host: usize) -> Vec<VmSpec> {
        let mut random = generator([self.seed, host as u64]);
        let vm = |(index, &memory_mib)| {
            let steps = (self.steps_per_interval() * random.random_range(0.5..1.5)).ceil() as u64;
            let handover_delay =
                if self.slow_handovers || self.churn.is_some() { 0.2 } else { 0.0 };
            let settings = Settings {
                fills: true,
                compressible: false,
                steps,
                interval: self.step_interval(),
                trace_every: TRACE_EVERY,
                handover_delay,
            };
            let name = format!("{}-{index}", self.hosts[host].0);
            spec(name, memory_mib, settings, parameters(self.postcopy_timeout_s.into()))
        };
        let is_wanted = |index| self.vms.is_none_or(|most| index * self.hosts.len() + host < most);
        self.vms_mib.iter().enumerate().filter(|(index, _)| is_wanted(*index)).map(vm).collect()
    }

    fn exercise(
        &self,
        vms: &[VmSpec],
        operator: &Operator,
        recorder: &Recorder,
        timed: &ControllerClient,
    ) -> RunRecord {
        let (mut rollouts, mut consoles, mut problems) = (Vec::new(), Vec::new(), Vec::new());
        let linux = self
            .images
            .as_ref()
            .map(|it| linux::spec(it, parameters(self.postcopy_timeout_s.into())));
        // A guest that has yet to fill its memory would be too easy to move.
        sleep(self.time_for(|script| script.pages / THREADS as u64));
        let mut requests = Vec::new();
        thread::scope(|scope| {
            scope.spawn(|| operator.watch(MAX_WATCH_INTERVAL.min(self.hosts.len() as f64 * 0.005)));
            scope.spawn(|| requests = requests::keep_asking(operator, timed));
            if let Some(share) = self.churn.map(|percent| f64::from(percent) / 100.0) {
                for (vm, index) in vms.iter().chain(&linux).zip(0..) {
                    scope.spawn(move || {
                        operator.churn(vm, 10.0, share, generator([self.seed, index, 0]))
                    });
                }
            } else {
                scope.spawn(|| operator.discard_held());
            }
            scope.spawn(|| {
                while linux.is_some() && operator.is_running() {
                    linux::read_console(operator, &mut consoles);
                    sleep(0.5);
                }
            });
            let is_gone = &|host: &str| recorder.is_gone(host);
            problems.extend(self.patch(&Rollouts { operator, is_gone }, &mut rollouts).err());
            operator.finish();
        });

        progress("checking every page");
        recorder.wait_for_silent_hosts();
        let idle = operator.await_idle(|host| recorder.is_gone(host));
        let (listed, idle_at) = (idle.map_err(|it| problems.push(it)), clock::now());
        sleep(
            self.time_for(|script| script.sweep_from(0))
                + 3.0 * TRACE_EVERY.max(HEARTBEAT_INTERVAL),
        );
        if linux.is_some() {
            linux::await_pass(operator, &mut consoles);
        }
        let (facts, clocks) = Default::default();
        let (seed, postcopy_timeout, listed) =
            (self.seed, self.postcopy_timeout_s.into(), listed.unwrap_or_default());
        let problems = problems.iter().map(ToString::to_string).collect();
        RunRecord {
            seed,
            postcopy_timeout,
            facts,
            clocks,
            rollouts,
            requests,
            consoles,
            listed,
            idle_at,
            problems,
        }
    }

    fn patch(&self, rollouts: &Rollouts, outcomes: &mut Vec<Outcome>) -> Result<()> {
        let until = clock::now() + f64::from(self.seconds);
        if self.no_rollouts {
            progress("ready for moves");
            clock::sleep_until(until);
            return Ok(());
        }
        while outcomes.is_empty() || clock::now() < until {
            progress(format_args!("starting rollout {}", outcomes.len() + 1));
            let deadline = if outcomes.is_empty() { f64::INFINITY } else { until };
            outcomes.push(rollouts.patch_all(deadline)?);
        }
        Ok(())
    }

    fn step_interval(&self) -> Seconds {
        MIN_STEP_INTERVAL.max(MIN_STEPS * THREADS as f64 / f64::from(self.rate))
    }

    fn steps_per_interval(&self) -> f64 {
        f64::from(self.rate) / THREADS as f64 * self.step_interval()
    }

    /// The time that the biggest VM needs for `steps` at the slowest rate, plus half for a busy
    /// host.
    fn time_for(&self, steps: impl Fn(Script) -> u64) -> Seconds {
        let pages = (self.vms_mib.iter().max().unwrap_or(&0) << 20) / PAGE_BYTES as u64;
        steps(Script { seed: 0, pages, fills: true }) as f64 / (0.5 * self.steps_per_interval())
            * self.step_interval()
            * 1.5
    }
}
