//! The operators' part: fills the fleet, patches it, lets it come to rest, and writes the dossier.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use decant_api::controller::AddHost;
use decant_api::{VmSpec, VmState};
use decant_memory::PAGE_BYTES;
use rand::RngExt;

use super::recorder::Recorder;
use super::rollouts::{Outcome, Patcher};
use super::{Access, DOSSIER, Dossier, Summary, judge, linux};
use crate::clock::{self, Seconds};
use crate::draw::generator;
use crate::inquest::guest::{Habits, PULSE};
use crate::inquest::operators::{HELD_PATIENCE, Operators};
use crate::inquest::script::{Script, THREADS};
use crate::inquest::{parameters, rest, spec};
use crate::run::progress;

const BEAT: Seconds = 0.02;
const NOTE_EVERY: Seconds = 1.0;
/// For the controllers and the hosts to come up.
const PATIENCE: Seconds = 120.0;

/// What `apart run` is told.
#[derive(clap::Args)]
pub struct Plan {
    /// Each machine's name and its `--listen`, with commas between
    #[arg(long, required = true, value_delimiter = ',', value_name = "NAME=ADDRESS", value_parser = host)]
    hosts: Vec<(String, SocketAddr)>,
    /// The sizes of each host's VMs, with commas between
    #[arg(long, required = true, value_delimiter = ',', value_parser = clap::value_parser!(u64).range(2..=65536))]
    vms_mib: Vec<u64>,
    /// Boot at most so many VMs: each host's first, then each host's second, and so on
    #[arg(long)]
    vms: Option<usize>,
    /// The pages that a VM visits in a second, give or take a half. It rewrites a quarter of them
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u32).range(200..))]
    rate: u32,
    /// Start one rollout after another, and abort the one that is under way after this long. The first is never aborted
    #[arg(long, default_value_t = 0)]
    seconds: u32,
    /// Start no rollout, and leave the moves to another program for `--seconds`
    #[arg(long)]
    no_rollouts: bool,
    /// Boot lost VMs afresh, and make handovers slow. Look at each VM every 5 s, and at this percentage of
    /// the looks move, hurry, cancel or stop it
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..=100))]
    restless: Option<u8>,
    /// Also run Linux on QEMU, from the hosts' `--images`
    #[arg(long, requires = "restless", value_name = "DIRECTORY")]
    images: Option<PathBuf>,
    /// How long a host waits for a silent peer after the commit
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(3..))]
    grace_s: u32,
    /// The seed of the VMs' rates and the operators' whims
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
    /// Needs a fleet that has no VMs yet, and hosts whose books are empty.
    pub fn run(self) -> Result<Summary> {
        fs::create_dir(&self.record)
            .with_context(|| format!("making {}", self.record.display()))?;
        let (api, runtime) = (self.access.connect()?, tokio::runtime::Runtime::new()?);
        let operators = &Operators::new(&api, &runtime);
        let recorder = &Recorder::new(&self.record, &operators.record, self.grace_s.into());
        let mut dossier = thread::scope(|scope| {
            let follow = |(name, at): &'_ (String, _)| {
                let (name, at) = (name.clone(), *at);
                scope.spawn(move || recorder.follow(&name, at))
            };
            let following: Vec<_> = self.hosts.iter().map(follow).collect();
            let dossier = self.fill(operators).map(|vms| self.try_out(&vms, operators, recorder));
            recorder.stop();
            following.into_iter().try_for_each(|it| it.join().expect("the recorder panicked"))?;
            dossier
        })?;
        (dossier.facts, dossier.clocks) =
            (operators.record.facts(), recorder.clocks.lock().clone());
        fs::write(self.record.join(DOSSIER), serde_json::to_vec(&dossier)?)?;
        judge(&self.record)
    }

    /// Adds the hosts and boots their VMs.
    fn fill(&self, operators: &Operators) -> Result<Vec<VmSpec>> {
        let deadline = clock::now() + PATIENCE;
        let fill = |index: usize| {
            let (name, add) =
                (&self.hosts[index].0, AddHost { address: self.hosts[index].1, rack: None });
            loop {
                match operators.ask(async |api| api.add_host(name, &add).await) {
                    Ok(host) if host.reachable => break,
                    other => ensure!(clock::now() < deadline, "cannot add {name}: {other:?}"),
                }
                rest(0.5);
            }
            let vms = self.vms_of(index);
            for vm in &vms {
                // No VM starts while some other host has yet to answer. One may start though no answer comes.
                while operators.start(vm, Some(name.clone())).is_none() && !is_listed(operators, vm)
                {
                    ensure!(clock::now() < deadline, "cannot start {}; is there room?", vm.name);
                    rest(0.5);
                }
            }
            Ok(vms)
        };
        thread::scope(|scope| {
            let hosts: Vec<_> =
                (0..self.hosts.len()).map(|it| scope.spawn(move || fill(it))).collect();
            let vms = hosts.into_iter().map(|it| it.join().expect("the filling panicked"));
            Ok(vms.collect::<Result<Vec<_>>>()?.concat())
        })
    }

    fn vms_of(&self, host: usize) -> Vec<VmSpec> {
        let mut random = generator([self.seed, host as u64]);
        let vm = |(index, &memory_mib)| {
            let steps = (self.steps_a_beat() * random.random_range(0.5..1.5)).ceil() as u64;
            let dawdle = if self.restless.is_some() { 0.2 } else { 0.0 };
            let habits = Habits { fills: true, steps, beat: BEAT, note_every: NOTE_EVERY, dawdle };
            let name = format!("{}-{index}", self.hosts[host].0);
            spec(name, memory_mib, habits, parameters(self.grace_s.into()))
        };
        let is_wanted = |index| self.vms.is_none_or(|most| index * self.hosts.len() + host < most);
        self.vms_mib.iter().enumerate().filter(|(index, _)| is_wanted(*index)).map(vm).collect()
    }

    fn try_out(&self, vms: &[VmSpec], operators: &Operators, recorder: &Recorder) -> Dossier {
        let (mut rollouts, mut consoles, mut problems) = (Vec::new(), Vec::new(), Vec::new());
        let linux = self.images.as_ref().map(|it| linux::spec(it, parameters(self.grace_s.into())));
        // A guest that has yet to fill its memory would be too easy to move.
        rest(self.time_for(|script| script.pages / THREADS as u64));
        thread::scope(|scope| {
            scope.spawn(|| operators.watch(self.hosts.len() as f64 * 0.005));
            if let Some(whims) = self.restless.map(|percent| f64::from(percent) / 100.0) {
                for (vm, index) in vms.iter().chain(&linux).zip(0..) {
                    scope.spawn(move || {
                        operators.tend(vm, 10.0, whims, generator([self.seed, index, 0]))
                    });
                }
            } else {
                scope.spawn(|| discard_held(operators));
            }
            scope.spawn(|| {
                while linux.is_some() && operators.is_on() {
                    linux::read_console(operators, &mut consoles);
                    rest(0.5);
                }
            });
            problems.extend(self.patch(&Patcher { operators, recorder }, &mut rollouts).err());
            operators.dismiss();
        });

        progress("checking every page");
        let at_rest = operators.await_rest(|host| recorder.is_gone(host));
        let (listed, rested) = (at_rest.map_err(|it| problems.push(it)), clock::now());
        rest(self.time_for(|script| script.sweep_from(0)) + 3.0 * NOTE_EVERY.max(PULSE));
        if linux.is_some() {
            linux::await_pass(operators, &mut consoles);
        }
        let (facts, clocks) = Default::default();
        let (seed, grace, listed) = (self.seed, self.grace_s.into(), listed.unwrap_or_default());
        let problems = problems.iter().map(ToString::to_string).collect();
        Dossier { seed, grace, facts, clocks, rollouts, consoles, listed, rested, problems }
    }

    fn patch(&self, patcher: &Patcher, outcomes: &mut Vec<Outcome>) -> Result<()> {
        let until = clock::now() + f64::from(self.seconds);
        if self.no_rollouts {
            progress("ready for moves");
            clock::sleep_until(until);
            return Ok(());
        }
        while outcomes.is_empty() || clock::now() < until {
            progress(format_args!("starting rollout {}", outcomes.len() + 1));
            let deadline = if outcomes.is_empty() { f64::INFINITY } else { until };
            outcomes.push(patcher.patch_all(deadline)?);
        }
        Ok(())
    }

    fn steps_a_beat(&self) -> f64 {
        f64::from(self.rate) / THREADS as f64 * BEAT
    }

    /// For the biggest VM to take so many steps, were it the slowest, with half as much again for a busy host.
    fn time_for(&self, steps: impl Fn(Script) -> u64) -> Seconds {
        let pages = (self.vms_mib.iter().max().unwrap_or(&0) << 20) / PAGE_BYTES as u64;
        steps(Script { seed: 0, pages, fills: true }) as f64 / (0.5 * self.steps_a_beat())
            * BEAT
            * 1.5
    }
}

fn is_listed(operators: &Operators, vm: &VmSpec) -> bool {
    let vms = operators.ask(async |api| api.vms().await).unwrap_or_default();
    vms.iter().any(|it| it.spec.name == vm.name && it.state == VmState::Running)
}

/// Gives up the held VMs that the controller cannot settle, since they keep their hosts from being patched.
fn discard_held(operators: &Operators) {
    let mut before = Vec::new();
    while operators.is_on() {
        let vms = operators.ask(async |api| api.vms().await).unwrap_or_default();
        let held: Vec<_> = vms.into_iter().filter(|vm| vm.state == VmState::Held).collect();
        held.iter().filter(|vm| before.contains(*vm)).for_each(|vm| operators.stop(&vm.spec.name));
        before = held;
        rest(HELD_PATIENCE);
    }
}
