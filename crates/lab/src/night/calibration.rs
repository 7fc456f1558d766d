//! Holds the night's model against a real drain or rollout of KVM domains.
//!
//! The zone's VMs do not fit on one machine. So their sizes, their writes and the link are all divided
//! by one number, which leaves every time as it is in the zone: libvirt's calls weigh as much beside
//! the copying, and precopy takes as many rounds.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use decant_api::rollout::{Stage, StartRollout, State};
use serde::Serialize;

use super::draw::domain;
use super::model::{Costs, LINK_RATE, Load, Writer};
use super::predict::time_drains;
use super::scenario::Scenario;
use super::site::{Machine, stage};
use crate::clock::{self, Seconds};
use crate::draw::generator;
use crate::history::Harm;
use crate::libvirt::{HOSTS, MetalDomain, Rig, side_by_side};
use crate::progress::progress;
use crate::qemu::metal::Work;
use crate::testbed::Options;

/// The model may be off by this share of the real time.
const TOLERANCE: f64 = 0.1;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What to drain.
#[derive(Clone, Debug, clap::Args)]
pub struct Sample {
    /// The sizes that the domains have in the zone, in GB
    #[arg(long, value_name = "GB", value_delimiter = ',', default_value = "4,4,8,8,16,32,64,128")]
    #[arg(value_parser = clap::value_parser!(u64).range(4..=256))]
    sizes: Vec<u64>,
    /// What to divide the sizes, the writes and the link's rate by
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u64).range(1..=100))]
    scale: u64,
    /// The seed from which the guests' writes are drawn
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Time a rollout over so many hosts, each of which has those domains, in place of a drain
    #[arg(long, value_name = "HOSTS", value_parser = clap::value_parser!(u8).range(2..=HOSTS.len() as i64))]
    rollout: Option<u8>,
    /// The rollout's spare memory, in percent, scattered over all hosts
    #[arg(long, value_name = "PERCENT", default_value_t = 25, requires = "rollout")]
    #[arg(value_parser = clap::value_parser!(u64).range(4..=90))]
    spare: u64,
    /// How long each of its hosts is switched off
    #[arg(long, value_name = "TIME", default_value = "15s", requires = "rollout", value_parser = humantime::parse_duration)]
    away: Duration,
}

/// A real drain or rollout, beside the model's.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    /// No page was wrong, and the model is within 10%.
    pub ok: bool,
    /// How long it took.
    pub real_s: Seconds,
    /// How long it takes in the model.
    pub predicted_s: Seconds,
    /// The guests' checks that failed.
    pub wrong_pages: u64,
}

/// Call it once, in a sandbox.
pub fn compare(sample: Sample, options: Options) -> Result<Comparison> {
    let Sample { sizes, scale, seed, rollout, spare, away } = sample;
    let (mut random, costs) = (generator([seed]), Costs::plain(LINK_RATE / scale as f64));
    let (mut machines, mut guests) = (Vec::new(), Vec::new());
    for (index, &host) in HOSTS[..rollout.unwrap_or(2).into()].iter().enumerate() {
        let mut machine =
            Machine { name: host.into(), capacity_mib: 1 << 17, ..Machine::default() };
        for (number, &gb) in sizes.iter().enumerate().filter(|_| index == 0 || rollout.is_some()) {
            let (mut spec, load) = domain(&format!("{host}{number}"), gb, &mut random);
            spec.memory_mib = (spec.memory_mib / scale).next_multiple_of(2);
            let (work, load) = shrink(load, spec.memory_mib);
            guests.push(Guest { name: spec.name.clone(), host, work });
            machine.vms.push((spec, load));
        }
        if rollout.is_some() {
            machine.capacity_mib = machine.used_mib() * 100 / (100 - spare);
        }
        machines.push(machine);
    }
    let (hosts, capacity_mib) = (machines.len(), machines[0].capacity_mib);
    let predicted_s = match rollout {
        None => time_drains(stage(&machines, costs).0, &["a".into()])?,
        Some(_) => {
            let night = super::play(
                Scenario::plain(machines, costs, away.as_millis() as u64),
                random,
                seed,
            )?;
            ensure!(night.ok, "that rollout would be blocked; give it more `--spare`");
            progress(&night);
            night.minutes * 60.0
        }
    };

    let rig = Rig::start_sized(hosts, capacity_mib, costs.link_rate * 8e-9, options, |_| {})?;
    boot(&rig, &guests)?;
    let started = clock::now();
    match rollout {
        None => drain(&rig)?,
        Some(_) => roll_out(&rig, away)?,
    }
    let real_s = clock::now() - started;
    let sweep = |Guest { name, .. }: &Guest| {
        let host = rig.settle(name)?.context("a domain has died")?;
        MetalDomain { name, vcpus: 1 }.mailbox(&rig, host)?.sweep()
    };
    let wrong_pages = side_by_side(&guests, sweep)?.iter().sum();
    let ok = wrong_pages == 0 && (predicted_s / real_s - 1.0).abs() <= TOLERANCE;
    Ok(Comparison { ok, real_s, predicted_s, wrong_pages })
}

/// A domain, the host that it starts on, and what it does.
struct Guest {
    name: String,
    host: &'static str,
    work: Work,
}

/// The orders that make a guest of `memory_mib` a small likeness of a zone's, and the load of those.
fn shrink(load: Load, memory_mib: u64) -> (Work, Load) {
    let Writer { set_bytes, bytes_per_second } = load.writers[0];
    let filled_mib = Work::new(memory_mib, 0, 0.0).pages() / 256;
    let bytes = (filled_mib << 20) as f64;
    let hot_mib = (filled_mib as f64 * set_bytes / load.bytes).ceil() as u64;
    let writer = Writer {
        set_bytes: (hot_mib << 20) as f64,
        bytes_per_second: bytes_per_second * bytes / load.bytes,
    };
    let work = Work::new(memory_mib, hot_mib, writer.bytes_per_second / 1e9);
    (work, Load { bytes, writers: vec![writer], ..load })
}

fn boot(rig: &Rig, guests: &[Guest]) -> Result<()> {
    progress(format_args!("starting {} domains with virsh", guests.len()));
    // The first move would otherwise wait while libvirtd probes QEMU, once ever.
    side_by_side(rig.hosts(), |host| rig.virsh(host, "domcapabilities"))?;
    side_by_side(guests, |Guest { name, host, work }| {
        MetalDomain { name, vcpus: 1 }.start(rig, host, work.memory_mib)?.set_to(*work)
    })?;
    rig.testbed.start_agents()?;
    side_by_side(guests, |guest| rig.settle(&guest.name)?.context("a domain has died")).map(drop)
}

fn drain(rig: &Rig) -> Result<()> {
    let status =
        rig.testbed.cli()?.args(["host", "drain", "a"]).stdout(std::io::stderr()).status()?;
    ensure!(status.success(), "the drain ended with {status}");
    Ok(())
}

/// Switches each host that is handed over off, for the time `away`.
fn roll_out(rig: &Rig, away: Duration) -> Result<()> {
    let testbed = &*rig.testbed;
    let patch = |host: String| {
        let back = clock::now() + away.as_secs_f64();
        progress(format_args!("switching {host} off"));
        let outage = testbed.host(&host).power_off(Harm::SwitchedOff, None)?;
        std::thread::sleep(clock::until(back));
        (outage.heal)()?;
        testbed.insist(async |api| api.patch_done(&host).await)
    };
    testbed.insist(async |api| api.start_rollout(&StartRollout::default()).await)?;
    std::thread::scope(|scope| {
        let (mut handed_over, mut patches) = (BTreeSet::new(), Vec::new());
        loop {
            let rollout = testbed.insist(async |api| api.rollout().await)?;
            for host in rollout.hosts.iter().filter(|host| host.stage == Stage::Patching) {
                if handed_over.insert(host.name.clone()) {
                    let name = host.name.clone();
                    patches.push(scope.spawn(|| patch(name)));
                }
            }
            for ended in patches.extract_if(.., |patch| patch.is_finished()) {
                ended.join().expect("a patch does not panic")?;
            }
            if rollout.state != State::Running {
                ensure!(
                    rollout.hosts.iter().all(|host| host.stage == Stage::Patched),
                    "{rollout:?}"
                );
                return Ok(());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    })
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { ok, real_s, predicted_s, wrong_pages } = self;
        writeln!(f, "real         {real_s:.1} s, with {wrong_pages} wrong pages")?;
        writeln!(
            f,
            "model        {predicted_s:.1} s ({:+.0}%)",
            (predicted_s / real_s - 1.0) * 1e2
        )?;
        write!(f, "{}", if *ok { "ok" } else { "NOT OK" })
    }
}
