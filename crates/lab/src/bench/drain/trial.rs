//! One drain, measured in the same way whoever moves the domains.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, ensure};
use decant_api::{Migration, MigrationEngine, Milestone};
use serde::{Deserialize, Serialize};

use super::disks::Disks;
use super::report::{Figures, LINK_INTERVAL, Move, Run};
use super::scene::{SOURCE, Scene};
use super::virsh::Tuning;
use crate::bench::qemus::{Event, Printed, Qemus};
use crate::clock::{self, Seconds};
use crate::corpus;
use crate::libvirt::{MetalDomain, Rig};
use crate::operator::Drainer;
use crate::progress::progress;
use crate::qemu::metal::{Mailbox, replay, writer};
use crate::run::Reserve;
use crate::sandbox::DIRECTORY;
use crate::testbed::{Options, Tenants};
use crate::threads::side_by_side;
use crate::verdict::Ending;
use crate::workload::Vm;

/// What one run is to do.
#[derive(Debug, Serialize, Deserialize)]
pub struct Trial {
    pub(super) scene: Scene,
    pub(super) seed: u64,
    /// Without it, decant drains.
    pub(super) virsh: Option<Tuning>,
}

/// What a mover says of its drain.
struct Account {
    time: Range<Seconds>,
    /// When each `virsh` ran. decant's moves are in the history.
    commands: BTreeMap<String, Range<Seconds>>,
}

/// The source's counters at one moment of the drain.
struct Reading {
    at: Seconds,
    /// The bytes that its link has carried.
    sent: u64,
    /// For how long its cores have been idle on average, and those of the first destination.
    idle: [Seconds; 2],
    /// The bytes that the local disks' storage has read and written.
    stored: u64,
    /// Each guest's, until its QEMU there is gone.
    operations: Vec<Option<u64>>,
}

/// Call it once, in a sandbox.
pub fn run_one(trial: &Trial, options: Options) -> Result<Run> {
    let engine_only = |table: &mut toml::Table| {
        // The last release knows these settings too.
        table.retain(|key, _| ["inject", "directories"].contains(&key));
        table.extend(trial.scene.qemu_log.clone().map(|word| ("qemu_log".into(), word.into())));
    };
    let rig = Arc::new(Rig::start_fleet(trial.scene.fleet(trial.seed)?, options, engine_only)?);
    let (fleet, qemus) = (&rig.testbed.fleet, Qemus::watch(rig.clone())?);
    let listeners = side_by_side(rig.hosts(), |host| Printed::on(&rig, host))?;
    let make_disks = |mib| Disks::make(&rig, &trial.scene.directory, mib);
    let disks = trial.scene.disks_mib().map(make_disks).transpose()?;
    let disks = disks.as_ref();
    let mailboxes = boot(&rig, trial, disks)?;
    let reserve = Reserve::of(fleet.vms.iter().map(|vm| vm.guest.memory_mib << 20).sum(), 0)?;
    let tenants = Tenants::start(&rig.testbed)?;
    clock::sleep(fleet.warmup_s);

    let ram_bytes = mailboxes.iter().map(Mailbox::nonzero_bytes).sum::<Result<u64>>()?;
    let disk_bytes = disks.map_or(0, |disks| disks.data) as f64;
    let nonzero_bytes = ram_bytes as f64 + disk_bytes;
    let lags = side_by_side(fleet.vms.iter().zip(&mailboxes), |(vm, mailbox)| lag(vm, mailbox))?;
    reserve.into_iter().for_each(|reserve| qemus.clone().feed(reserve));
    let (cpu_before, work_before) = (qemus.movers_cpu(), tenants.work());
    let (account, readings) =
        watching(&rig, &mailboxes, disks, || drain(&rig, trial.virsh, disks))?;
    let (cpu_s, tenants_lost) = (qemus.movers_cpu() - cpu_before, tenants.losses(&work_before));
    drop((tenants, mailboxes));
    let sent_bytes = Vec::from_iter(readings.windows(2).map(|pair| pair[1].sent - pair[0].sent));

    clock::sleep_until(account.time.end + 1.0);
    let events = await_news(&rig, &listeners, trial.virsh.is_none())?;
    let follow = |(vm, lag_before)| follow(&rig, vm, lag_before, &account, &events);
    let (mut moves, mailboxes): (Vec<_>, Vec<_>) =
        side_by_side(fleet.vms.iter().zip(lags), follow)?.into_iter().unzip();
    for (place, (vm, record)) in fleet.vms.iter().zip(&mut moves).enumerate() {
        record.pace = pace(vm, place, &readings, account.time.start + record.paused_s);
    }

    let mut wrong_pages = side_by_side(fleet.vms.iter().zip(&mailboxes), sweep)?.iter().sum();
    if let Some(disks) = disks {
        for (record, mailbox) in moves.iter().zip(&mailboxes) {
            wrong_pages += disks.wrong_blocks(&record.vm, &record.destination, mailbox)?;
        }
    }
    let storage_s = disks.map(Disks::time_bare_copies).transpose()?;

    let (drain_s, link_rate) =
        (account.time.end - account.time.start, trial.scene.link_gbit() * 125e6);
    let worst = |figure: fn(&Move) -> f64| moves.iter().map(figure).fold(0.0, f64::max);
    Ok(Run {
        figures: Figures {
            drain_s,
            wire_ratio: drain_s * link_rate / nonzero_bytes,
            pause_ms: worst(|it| it.pause_ms),
            lost_work_s: worst(|it| it.lost_work_s),
            cpu_s_per_gib: cpu_s / nonzero_bytes * f64::from(1 << 30),
            wire_gb: sent_bytes.iter().sum::<u64>() as f64 / 1e9,
            link_idle_s: drain_s - sent_bytes.iter().sum::<u64>() as f64 / link_rate,
        },
        link_use: sent_bytes.iter().map(|&it| it as f64 / link_rate / LINK_INTERVAL).collect(),
        source_cores_use: cores_use(&readings, 0),
        destination_cores_use: cores_use(&readings, 1),
        storage_use: storage_s
            .map_or(Vec::new(), |it| storage_use(&readings, 2.0 * disk_bytes / it)),
        storage_s,
        agent_peak_mib: rig.testbed.hosts.iter().map(|it| it.agent.peak_mib()).fold(0.0, f64::max),
        tenants_lost,
        wrong_pages,
        moves,
        failed_moves: if trial.virsh.is_none() { failed_moves(&rig)? } else { Vec::new() },
    })
}

/// Why each move was started again. Only the controller knows of one that a host has refused.
fn failed_moves(rig: &Rig) -> Result<Vec<String>> {
    let describe = |Migration { vm, destination, stats, failure, .. }| {
        let (gb, gbit) = (stats.sent_bytes as f64 / 1e9, stats.path_rate as f64 / 125e6);
        Some(format!(
            "{vm} was started again, after {gb:.2} GB to {destination} on a path of {gbit:.1} Gbit/s: {}",
            failure?.message
        ))
    };
    let all = rig.testbed.insist(async |api| api.migrations().await)?;
    Ok(all.into_iter().filter_map(describe).collect())
}

/// Starts the domains with `virsh`, and only then the agents, if there are to be any.
fn boot(rig: &Rig, trial: &Trial, disks: Option<&Disks>) -> Result<Vec<Mailbox>> {
    let virsh = trial.virsh;
    let start = |vm: &Vm, image| {
        if trial.scene.huge_pages {
            return domain(vm).start_on_huge_pages(rig, SOURCE, vm.guest.memory_mib, image);
        }
        let disk = disks.map_or(String::new(), |disks| disks.xml(&vm.name));
        domain(vm).start_with(rig, SOURCE, vm.guest.memory_mib, image, &disk)
    };
    virsh.iter().try_for_each(|tuning| tuning.prepare_hosts(rig))?;
    // The first move would otherwise wait while its destination's libvirtd probes QEMU, once ever.
    side_by_side(rig.hosts(), |host| rig.virsh(host, "domcapabilities"))?;
    let vms = &rig.testbed.fleet.vms;
    let mailboxes = side_by_side(vms, |vm| {
        if let Some(writes) = disks.and_then(|disks| disks.writes(&vm.name)) {
            let mailbox = start(vm, writer::IMAGE)?;
            return mailbox.write_to_disk(writes).map(|()| mailbox);
        }
        let mailbox = start(vm, replay::IMAGE)?;
        let dump = corpus::open(DIRECTORY.as_ref(), &vm.guest.contents)?;
        mailbox.replay(&vm.guest, dump.as_ref()).map(|()| mailbox)
    })?;
    if let Some(tuning) = virsh {
        tuning.prepare_domains(rig)?;
        disks.map(Disks::make_blanks).transpose()?;
    } else {
        rig.testbed.start_agents()?;
        side_by_side(vms, |vm| rig.settle(&vm.name)?.context("a domain has died"))?;
    }
    Ok(mailboxes)
}

fn domain(vm: &Vm) -> MetalDomain<'_> {
    MetalDomain { name: &vm.name, vcpus: replay::vcpus(&vm.guest) }
}

/// The lab's clock, less the seconds of work that the guest has done. It grows as work is lost.
fn lag(vm: &Vm, mailbox: &Mailbox) -> Result<Seconds> {
    // A guest that is behind may yet catch up, so the least of several readings counts.
    (0..20).try_fold(f64::INFINITY, |least, _| {
        clock::sleep(1e-3);
        let worked = mailbox.operations()? as f64 / replay::rate(&vm.guest);
        Ok(least.min(clock::now() - worked))
    })
}

/// Has a guest check every page, and returns how many of its checks have ever failed.
fn sweep((vm, mailbox): (&Vm, &Mailbox)) -> Result<u64> {
    let wrong_pages = mailbox.sweep()?;
    if wrong_pages > 0 {
        progress(format_args!("{} found a wrong page {wrong_pages} times", vm.name));
    }
    Ok(wrong_pages)
}

/// Returns once the source has no QEMU left. Under decant its power is cut when it is called drained.
fn drain(rig: &Rig, virsh: Option<Tuning>, disks: Option<&Disks>) -> Result<Account> {
    if let Some(tuning) = virsh {
        let (started, commands) = (clock::now(), tuning.drain(rig, disks)?);
        return Ok(Account { time: started..clock::now(), commands });
    }
    let ending = Drainer::new(&rig.testbed)?.drive(|| Ok(false))?;
    let history = rig.testbed.log.read();
    ensure!(matches!(ending, Ending::Drained), "{ending:?} {}", history.mishaps.join("; "));
    let started = history.drain_started.context("the drain never started")?;
    Ok(Account { time: started..history.drained[SOURCE], commands: BTreeMap::new() })
}

/// Also returns a reading from before the work, and one for each [`LINK_INTERVAL`] of it.
fn watching<T: Send>(
    rig: &Rig,
    mailboxes: &[Mailbox],
    disks: Option<&Disks>,
    work: impl FnOnce() -> Result<T> + Send,
) -> Result<(T, Vec<Reading>)> {
    let read = || {
        let sent = rig.testbed.host(SOURCE).with_link(|link| link.sent_bytes())?;
        let operations = mailboxes.iter().map(|mailbox| mailbox.operations().ok()).collect();
        let idle =
            [0, 1].map(|at| rig.testbed.hosts[at].idle_time().unwrap_or_default().as_secs_f64());
        let stored = disks.map_or(Ok(0), Disks::traffic)?;
        anyhow::Ok(Reading { at: clock::now(), sent, idle, stored, operations })
    };
    let mut readings = vec![read()?];
    thread::scope(|scope| {
        let worker = scope.spawn(work);
        loop {
            clock::sleep_until(readings[0].at + LINK_INTERVAL * readings.len() as f64);
            let has_ended = worker.is_finished();
            readings.push(read()?);
            if has_ended {
                return Ok((worker.join().expect("it does not panic")?, readings));
            }
        }
    })
}

/// The share of a host's cores that was busy between each two readings.
fn cores_use(readings: &[Reading], host: usize) -> Vec<f64> {
    let idle =
        |pair: &[Reading]| (pair[1].idle[host] - pair[0].idle[host]) / (pair[1].at - pair[0].at);
    readings.windows(2).map(|pair| (1.0 - idle(pair)).max(0.0)).collect()
}

/// The storage's traffic between each two readings, as a share of `rate`.
fn storage_use(readings: &[Reading], rate: f64) -> Vec<f64> {
    let share = |pair: &[Reading]| (pair[1].stored - pair[0].stored) as f64 / rate / LINK_INTERVAL;
    readings.windows(2).map(share).collect()
}

/// The share of its pace that the guest at `place` kept between each two readings before its pause.
fn pace(vm: &Vm, place: usize, readings: &[Reading], paused: Seconds) -> Vec<f64> {
    let share = |pair: &[Reading]| {
        let done = pair[1].operations[place]?.checked_sub(pair[0].operations[place]?)?;
        Some(done as f64 / replay::rate(&vm.guest) / (pair[1].at - pair[0].at))
    };
    readings.windows(2).take_while(|pair| pair[1].at < paused).map_while(share).collect()
}

/// Returns each host's events, once the lab has heard of every move's end.
fn await_news(rig: &Rig, listeners: &[Printed], has_agents: bool) -> Result<Vec<Vec<Event>>> {
    let mut events = Vec::from_iter(listeners.iter().map(|_| Vec::new()));
    for Vm { name, .. } in &rig.testbed.fleet.vms {
        rig.retry(&format!("word of {name}'s move"), || {
            events.iter_mut().zip(listeners).for_each(|(events, it)| events.extend(it.take()));
            let has =
                |kind| events.iter().flatten().any(|it| it.domain == *name && it.name == kind);
            ensure!(has("STOP") && has("RESUME"), "its QEMUs have told of no pause");
            let history = rig.testbed.log.read();
            let mut attempts = history.vms.get(name).into_iter().flat_map(|it| &it.attempts);
            ensure!(!has_agents || attempts.any(|it| it.completed.is_some()), "no agent has told");
            Ok(())
        })?;
    }
    Ok(events)
}

/// Finds where a domain runs now, and how it came there. `events` has each host's.
fn follow(
    rig: &Rig,
    vm: &Vm,
    lag_before: Seconds,
    account: &Account,
    events: &[Vec<Event>],
) -> Result<(Move, Mailbox)> {
    let last = |host: usize, name: &str, details: &str| {
        let is_it =
            |it: &&Event| it.domain == vm.name && it.name == name && it.details.contains(details);
        events[host].iter().rfind(is_it).map(|event| event.at)
    };
    let missing = |what| format!("{} has no {what}", vm.name);
    let paused = last(0, "STOP", "").with_context(|| missing("pause"))?;
    let arrival = (1..events.len()).find_map(|it| Some((rig.hosts()[it], last(it, "RESUME", "")?)));
    let (destination, resumed) = arrival.with_context(|| missing("running copy"))?;
    let mailbox = domain(vm).mailbox(rig, destination)?;
    let lost_work_s = (lag(vm, &mailbox)? - lag_before).max(0.0);

    let history = rig.testbed.log.read();
    let attempts = history.vms.get(&vm.name).map_or(&[][..], |it| &it.attempts);
    let completed = attempts.iter().find(|it| it.completed.is_some());
    let steps = match completed {
        Some(it) => [it.at(Milestone::Started), it.at(Milestone::Copying), it.completed],
        None => {
            let command = account.commands.get(&vm.name);
            let copying = last(0, "MIGRATION", "\"active\"");
            [command.map(|it| it.start), copying, command.map(|it| it.end)]
        }
    };
    let [started_s, copying_s, ended_s] = steps.map(|at| {
        Ok::<_, anyhow::Error>(at.with_context(|| missing("whole move"))? - account.time.start)
    });
    let source = completed.and_then(|it| it.source.as_ref());
    let record = Move {
        vm: vm.name.clone(),
        destination: destination.into(),
        by_decant: source.is_some_and(|it| it.engine == MigrationEngine::Decant),
        attempts: attempts.len().max(1),
        started_s: started_s?,
        copying_s: copying_s?,
        paused_s: paused - account.time.start,
        ended_s: ended_s?,
        pause_ms: (resumed - paused) * 1e3,
        lost_work_s,
        pace: Vec::new(),
        stats: source.map(|it| it.stats.clone()),
    };
    Ok((record, mailbox))
}
