//! One run of a fleet file: boot, warm up, drain while faults fire, settle, check, report.

mod reserve;
mod sampler;

use std::path::Path;

use anyhow::Result;
use rustix::process::Signal;

pub(crate) use reserve::Reserve;

use crate::clock::{self, Seconds};
use crate::corpus;
use crate::faults::Faults;
use crate::guest::{self, Ledger};
use crate::history::Harm;
use crate::operator::{Drainer, recovery};
use crate::progress::progress;
use crate::sandbox::DIRECTORY;
use crate::testbed::{Options, Tenants, Testbed};
use crate::verdict::{self, Accounts, Ending, Evidence, Report, Violation};
use crate::workload::Fleet;
use sampler::Sampler;

/// How long the API may lag behind the truth once nothing moves.
const AGREEMENT: Seconds = 15.0;
/// How long migrations may go on after the drain, on top of the postcopy timeout.
const WINDING_UP: Seconds = 60.0;

/// How to carry out a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Manner {
    /// Keep no reserve of warm memory.
    pub cold: bool,
    /// Let the `decant` command show the drain's progress.
    pub show_cli: bool,
    /// Deal with lost and held VMs as an operator would, so that the drain has to finish, and
    /// then move every VM once more.
    pub attend: bool,
}

/// Runs a fleet. Call it once, in a sandbox.
pub fn run(fleet: Fleet, options: Options, manner: Manner) -> Result<Report> {
    progress(format_args!("starting {} hosts and {} VMs", fleet.hosts.len(), fleet.vms.len()));
    // Before the reserve, which takes what memory is left.
    corpus::load(DIRECTORY.as_ref(), fleet.contents())?;
    let reserve = if manner.cold { None } else { Reserve::warm(&fleet)? };
    let testbed = Testbed::start(fleet, options)?;
    let (fleet, booted) = (&testbed.fleet, testbed.boot()?);
    let (sampler, faults) = (Sampler::start(fleet, testbed.log.clone())?, Faults::arm(&testbed));
    let tenants = Tenants::start(&testbed)?;
    clock::sleep_until(booted + fleet.warmup_s);

    let stamped_pages = stamped_pages(fleet)?;
    progress(format_args!("draining {}", fleet.drain.join(", ")));
    if let Some(reserve) = reserve {
        reserve.release(testbed.clone());
    }
    let (before, work_before) = (accounts(&testbed)?, tenants.work());
    let mut violations = Vec::new();
    let ending = drain(&testbed, manner, &mut violations)?;
    let (accounts, tenants_lost) =
        (accounts(&testbed)?.since(&before), tenants.losses(&work_before));
    drop(tenants);

    clock::sleep_until(clock::now() + fleet.settle_s);
    faults.disarm();
    if let Err(error) = wind_up(&testbed, manner, &ending, &mut violations) {
        testbed.log.write(|history| history.mishaps.push(format!("{error:#}")));
        let mut overdue = verdict::overdue(fleet, &testbed.log.read(), clock::now());
        overdue.retain(|violation| !violations.contains(violation));
        violations.extend(overdue);
    }
    let readings = sampler.finish();
    check_pages(&testbed)?;
    let agent_peak_mib = testbed.hosts.iter().map(|host| host.agent.peak_mib()).fold(0.0, f64::max);
    let history = testbed.log.read().clone();
    std::fs::write(testbed.options.logs.join("_history.txt"), format!("{history:#?}"))?;
    let unthrottled = testbed.options.unthrottled;
    let evidence = Evidence {
        history,
        ending,
        stamped_pages,
        accounts,
        tenants_lost,
        agent_peak_mib,
        readings,
        unthrottled,
        violations,
    };
    Ok(Report::new(fleet, evidence))
}

fn drain(testbed: &Testbed, manner: Manner, violations: &mut Vec<Violation>) -> Result<Ending> {
    let mut drainer = Drainer::new(testbed)?;
    if manner.show_cli && !testbed.fleet.is_rollout() {
        let timeout = format!("{}s", testbed.fleet.deadline_s.ceil());
        for host in &testbed.fleet.drain {
            testbed.cli()?.args(["host", "drain", host, "--timeout", &timeout]).status()?;
        }
    }
    drainer.drive(|| Ok(manner.attend && recovery::attend(testbed, violations)?))
}

/// Brings the fleet to rest after the drain, and holds what the controller says against the truth.
fn wind_up(
    testbed: &Testbed,
    manner: Manner,
    ending: &Ending,
    violations: &mut Vec<Violation>,
) -> Result<()> {
    let deadline = clock::now() + testbed.fleet.postcopy_timeout() + WINDING_UP;
    if *ending == Ending::Unfinished {
        // Calling the drain off would end its migrations for it.
        violations.extend(verdict::overdue(&testbed.fleet, &testbed.log.read(), clock::now()));
        recovery::call_off(testbed)?;
    }
    violations.extend(settle(testbed, deadline)?);
    if manner.attend && *ending == Ending::Drained && violations.is_empty() {
        recovery::move_again(testbed, deadline)?;
        violations.extend(settle(testbed, deadline)?);
    }
    Ok(())
}

/// Waits until nothing moves and the controller tells the truth. Returns what it still has wrong.
pub fn settle(testbed: &Testbed, deadline: Seconds) -> Result<Vec<Violation>> {
    let Testbed { fleet, log, .. } = testbed;
    testbed
        .expect(deadline, "migrations to end", |history| history.is_settled(fleet).then_some(()))?;
    let deadline = clock::now() + AGREEMENT;
    loop {
        let listed = testbed.insist(async |api| api.vms().await)?;
        let untruths = verdict::untruths(fleet, &log.read(), &listed);
        if untruths.is_empty() || clock::now() > deadline {
            return Ok(untruths);
        }
        clock::sleep_until(clock::now() + 0.02);
    }
}

/// The final check. No drained host is left to help, and no controller starts another move.
fn check_pages(testbed: &Testbed) -> Result<()> {
    progress("checking every page");
    testbed.control.kill_controllers()?;
    let history = testbed.log.read().clone();
    for host in &testbed.hosts {
        if !testbed.fleet.is_rollout() && history.drained.contains_key(&host.name) {
            host.power_off(Harm::SwitchedOff, None).map(drop)?;
        }
    }
    // The guests of a host that is frozen for good can be checked, unless they still need its
    // agent.
    for vm in history.vms.values() {
        if let Some(copy) = vm.running()
            && history.harms(&copy.hello.host).any(|harm| *harm == Harm::Frozen)
        {
            let whole = vm.arrival(copy).is_none_or(|attempt| attempt.completed.is_some());
            copy.hello.signal(if whole { Signal::CONT } else { Signal::KILL });
        }
    }
    testbed.check_pages();
    Ok(())
}

fn stamped_pages(fleet: &Fleet) -> Result<u64> {
    let leaving = fleet.vms.iter().filter(|vm| fleet.drains(&vm.host));
    let counts = leaving.map(|vm| {
        let directory = guest::directory(Path::new(DIRECTORY), &vm.name);
        Ok(Ledger::open(&directory, vm.guest.pages())?.stamped_pages() + vm.guest.phantom_pages())
    });
    counts.sum()
}

fn accounts(testbed: &Testbed) -> Result<Accounts> {
    let sent = testbed.hosts.iter().map(|host| host.with_link(|link| link.sent_bytes()));
    let agents_cpu = testbed.hosts.iter().map(|host| host.agent.cpu()).sum();
    Ok(Accounts { sent_bytes: sent.collect::<Result<_>>()?, agents_cpu })
}
