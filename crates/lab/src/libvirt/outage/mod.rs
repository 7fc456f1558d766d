//! `decant-lab bench outage`: for how long a guest's clients hear nothing, while its host is drained.
//!
//! Linux guests go to and fro between hosts `a` and `b`. Now and then they are first sent to `c`,
//! which loses its power under them.

mod client;

use std::fmt;
use std::ops::Range;

use anyhow::{Result, ensure};
use decant_api::Phase;
use decant_api::controller::Drain;
use serde::Serialize;

use self::client::{Client, Outage};
use super::domain::Domain;
use super::guest::Guest;
use super::rig::Rig;
use crate::clock::{self, Seconds};
use crate::history::Harm;
use crate::progress::progress;
use crate::testbed::Options;
use crate::threads::side_by_side;

const DOOMED: &str = "c";
/// No guest can have arrived on the doomed host by the time that it dies.
const DOOMED_GBIT: f64 = 0.05;
/// The guests are watched for this long after each drain, as part of it.
const AFTERMATH: Seconds = 0.3;

/// The flags of `bench outage`.
#[derive(clap::Args)]
pub struct Settings {
    /// How many moves to complete, at least
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    moves: u32,
    /// How many guests each drain moves
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u8).range(1..=32))]
    guests: u8,
    /// A destination dies in every so many drains
    #[arg(long, default_value_t = 10, value_name = "DRAINS", value_parser = clap::value_parser!(u32).range(1..))]
    death_every: u32,
    /// How many moves `virsh migrate` makes afterwards, for comparison
    #[arg(long, default_value_t = 60)]
    virsh_moves: u32,
}

/// Each figure is of the longest silence that one guest's client met in one drain.
#[derive(Default, Serialize)]
pub struct Report {
    /// Whether every guest found its memory, its disk and its echoes right.
    pub ok: bool,
    /// With no move under way: the emulator's and the machine's own noise.
    at_rest: Silences,
    /// Drains by decant, with no fault.
    decant: Silences,
    /// Those in which the first destination died.
    decant_with_a_death: Silences,
    /// All guests at once, by libvirt's own migration.
    virsh: Silences,
    /// What decant gave as the downtime of each completed move.
    downtime_ms: Spread,
    /// What the guests found wrong.
    failures: Vec<String>,
}

#[derive(Default, Serialize)]
struct Silences {
    ping_ms: Spread,
    tcp_ms: Spread,
}

#[derive(Default, Serialize)]
struct Spread {
    count: usize,
    median: f64,
    p99: f64,
    worst: f64,
}

/// Call it in a sandbox.
pub fn measure(settings: &Settings, options: Options) -> Result<Report> {
    let rig = &Rig::start(3, 25.0, options)?;
    progress(format_args!("starting {} domains with virsh", settings.guests));
    let domains = Vec::from_iter((0..settings.guests).map(Domain::idle));
    let mut guests = Guest::boot_all(rig, "a", domains.clone())?;
    let clients =
        side_by_side(&domains, |it| rig.retry("its server", || Client::start(it.address())))?;
    rig.testbed.start_agents()?;
    side_by_side(&mut guests, |guest| guest.expect_on("a"))?;
    rig.testbed.insist(async |api| api.cordon(DOOMED).await)?;
    let watch = |work: &dyn Fn() -> Result<()>| {
        let began = clock::now();
        work()?;
        let span: Range<_> = began..clock::now() + AFTERMATH;
        clients.iter().map(|it| it.outage(&span)).collect::<Result<Vec<_>>>()
    };

    let [mut at_rest, mut calm, mut struck, mut by_virsh] = [const { Vec::new() }; 4];
    let (mut from, mut to) = ("a", "b");
    let drains = settings.moves.div_ceil(settings.guests.into());
    for number in 1..=drains {
        if number % settings.death_every == 0 {
            progress(format_args!("drain {number} of {drains}, in which a destination dies"));
            at_rest.extend(watch(&rest)?);
            struck.extend(watch(&|| drain_past_a_death(rig, from, to))?);
        } else {
            calm.extend(watch(&|| drain(rig, from))?);
        }
        rig.testbed.insist(async |api| api.uncordon(from).await)?;
        (from, to) = (to, from);
    }
    side_by_side(&mut guests, |guest| guest.expect_on(from))?;
    for _ in 0..settings.virsh_moves.div_ceil(settings.guests.into()) {
        let migrate = |domain: &Domain| rig.migrate_natively(&domain.name, from, to);
        by_virsh.extend(watch(&|| side_by_side(&domains, migrate).map(drop))?);
        (from, to) = (to, from);
    }
    side_by_side(&mut guests, |guest| guest.expect_on(from))?;

    clients.into_iter().try_for_each(Client::finish)?;
    let tallies = side_by_side(guests, Guest::finish)?;
    let failures: Vec<_> = tallies.into_iter().flat_map(|it| it.failures).collect();
    let [at_rest, decant, decant_with_a_death, virsh] =
        [at_rest, calm, struck, by_virsh].map(|it| Silences::of(&it));
    let (ok, downtime_ms) = (failures.is_empty(), Spread::of(downtimes(rig).into_iter()));
    Ok(Report { ok, at_rest, decant, decant_with_a_death, virsh, downtime_ms, failures })
}

fn rest() -> Result<()> {
    clock::sleep(1.0);
    Ok(())
}

fn drain(rig: &Rig, host: &str) -> Result<()> {
    rig.testbed.insist(async |api| api.drain(host).await)?;
    rig.retry("the drain", || {
        let host = rig.testbed.insist(async |api| api.host(host).await)?;
        ensure!(host.drain == Some(Drain::Drained), "{:?}", host.drain);
        Ok(())
    })
}

fn drain_past_a_death(rig: &Rig, from: &str, to: &str) -> Result<()> {
    let (testbed, doomed) = (&rig.testbed, rig.testbed.host(DOOMED));
    let speed_up = doomed.with_link(|link| link.slow(None, DOOMED_GBIT))?;
    testbed.insist(async |api| api.cordon(to).await)?;
    testbed.insist(async |api| api.uncordon(DOOMED).await)?;
    testbed.insist(async |api| api.drain(from).await)?;
    rig.retry("pages to flow", || {
        let moves = testbed.insist(async |api| api.migrations().await)?;
        ensure!(moves.iter().any(|it| it.phase == Phase::Active && it.stats.sent_bytes > 0));
        Ok(())
    })?;
    let power_on = doomed.power_off(Harm::SwitchedOff, None)?.heal;
    testbed.insist(async |api| api.cordon(DOOMED).await)?;
    testbed.insist(async |api| api.uncordon(to).await)?;
    power_on()?;
    speed_up()?;
    drain(rig, from)?;
    rig.await_libvirtd(DOOMED)
}

fn downtimes(rig: &Rig) -> Vec<Seconds> {
    let log = rig.testbed.log.read();
    let attempts = log.vms.values().flat_map(|vm| &vm.attempts);
    let downtimes = attempts.filter_map(|it| it.views().find_map(|view| view.stats.downtime_us));
    downtimes.map(|us| us as f64 / 1e6).collect()
}

impl Silences {
    fn of(outages: &[Outage]) -> Self {
        Self {
            ping_ms: Spread::of(outages.iter().map(|it| it.ping)),
            tcp_ms: Spread::of(outages.iter().map(|it| it.tcp)),
        }
    }
}

impl Spread {
    fn of(times: impl Iterator<Item = Seconds>) -> Self {
        let mut ms: Vec<_> = times.map(|it| it * 1e3).collect();
        ms.sort_by(f64::total_cmp);
        let at = |percent| ms.get(ms.len().saturating_sub(1) * percent / 100).copied();
        let [median, p99, worst] = [50, 99, 100].map(|it| at(it).unwrap_or(f64::NAN));
        Self { count: ms.len(), median, p99, worst }
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:6.0} {:6.0} {:6.0}", self.median, self.p99, self.worst)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "The longest silence, in ms        ping                   TCP")?;
        writeln!(f, "{:22} count   median    p99  worst   median    p99  worst", "")?;
        for (name, Silences { ping_ms, tcp_ms }) in [
            ("at rest", &self.at_rest),
            ("decant", &self.decant),
            ("decant, with a death", &self.decant_with_a_death),
            ("virsh", &self.virsh),
        ] {
            writeln!(f, "{name:22} {:5}   {ping_ms}   {tcp_ms}", ping_ms.count)?;
        }
        write!(
            f,
            "{:22} {:5}   {}",
            "decant's own downtime", self.downtime_ms.count, self.downtime_ms
        )?;
        self.failures.iter().try_for_each(|failure| write!(f, "\n{failure}"))
    }
}
