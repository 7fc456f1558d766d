//! `decant-lab`. Exits with 0 if all is well, 1 if not, and 2 for bad input.

mod args;

use std::fmt::Display;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{ExitCode, ExitStatus};
use std::{env, thread};

use anyhow::Result;
use decant_lab::progress::progress;
use decant_lab::run::{Manner, run};
use decant_lab::sandbox::{self, Sandbox};
use decant_lab::soak::{self, multi_host};
use decant_lab::workload::{Fleet, Invalid};
use decant_lab::{bench, chaos, guest, libvirt, night, openstack, qemu, rollout, up};
use nix::sys::signal::{SigSet, Signal};
use serde::Serialize;

use args::{Bench, Command, Libvirt, Openstack, Soak, Subject};

fn main() -> ExitCode {
    execute(Command::from_args()).unwrap_or_else(|error| {
        eprintln!("decant-lab: {error:#}");
        ExitCode::from(if error.is::<Invalid>() { 2 } else { 1 })
    })
}

fn execute(command: Command) -> Result<ExitCode> {
    match command {
        Command::Guest { host } => match guest::main(Path::new(sandbox::DIRECTORY), host)? {},
        Command::TraceGuest { host, trace } => match soak::trace_guest(host, &trace)? {},
        Command::Soak(Soak::Host(machine)) => machine.run().map(|()| ExitCode::SUCCESS),
        Command::Soak(Soak::MultiHost { plan, json }) => {
            let summary = plan.run()?;
            print(&summary, summary.report.is_ok(), json)
        }
        Command::Soak(Soak::Check { record, json }) => {
            let summary = multi_host::check(&record)?;
            print(&summary, summary.report.is_ok(), json)
        }
        Command::Init { caller, command } => sandbox::init(caller, &command).map(exit_code),
        Command::Simulate { seed, runs, max_violations, trace, json } => {
            let seeds = seed..seed.saturating_add(runs.get());
            if trace {
                seeds
                    .clone()
                    .flat_map(decant_simulator::trace)
                    .for_each(|line| eprintln!("{line}"));
            }
            let threads = thread::available_parallelism()?.get();
            let summary = decant_simulator::simulate(seeds, threads, max_violations.get());
            print(&summary, summary.ok, json)
        }
        Command::Night { settings, json } => {
            let report = night::simulate(&settings)?;
            print(&report, report.ok, json)
        }
        Command::Run { file, predict: true, .. } => {
            print(&night::predict(&Fleet::read(&file)?)?, true, false)
        }
        _ if !sandbox::is_inside() => start_again_in_sandbox(&command),
        Command::Run { file, json, seed, cold, show_cli, predict: false, testbed } => {
            let manner = Manner { cold, show_cli, attend: false };
            let mut fleet = Fleet::read(&file)?;
            fleet.vms.iter_mut().for_each(|vm| vm.guest.seed = vm.guest.seed.wrapping_add(seed));
            let report = run(fleet, testbed.options()?, manner)?;
            print(&report, report.ok, json)
        }
        Command::Soak(Soak::Rollout { hosts, seed, json, testbed }) => {
            let report = rollout::run(hosts as usize, seed, testbed.options()?)?;
            print(&report, report.ok, json)
        }
        Command::Scale { settings, json, decant, logs } => {
            let mut options = Subject { plaintext: false, decant }.options()?;
            options.logs = logs.unwrap_or(options.logs);
            let report = decant_lab::scale::run(settings, options)?;
            print(&report, report.ok, json)
        }
        Command::Soak(Soak::Local { seed, seconds, compressible, json, testbed }) => {
            let report = soak::local::run(seed, seconds.into(), compressible, testbed.options()?)?;
            print(&report, report.is_ok(), json)
        }
        Command::Up { file, testbed } => match up::up(Fleet::read(&file)?, testbed.options()?)? {},
        Command::Chaos { recipe, runs, first, jobs, json, subject } => {
            let jobs = jobs.map_or(thread::available_parallelism()?.get().div_ceil(2), usize::from);
            let runs = first.into()..runs.get().saturating_add(first.into());
            let summary = chaos::chaos(recipe, runs, jobs, &subject.options()?)?;
            print(&summary, summary.ok, json)
        }
        Command::Qemu { moves, guest, memory_mib, json, testbed } => {
            let rig =
                qemu::Rig::start(&[("a", &[]), ("b", &[])], guest.gbit(), testbed.options()?)?;
            let report = qemu::to_and_fro(&rig, guest, memory_mib, moves.get());
            print(&report, report.ok, json)
        }
        Command::Libvirt { other: Some(command), .. } => execute_libvirt(command),
        Command::Libvirt { other: None, moves, domains, json, testbed } => {
            let domains = domains.list();
            let rig = libvirt::Rig::start_for(
                2,
                libvirt::Domain::gbit(&domains),
                &domains,
                testbed.options()?,
            )?;
            let report = libvirt::to_and_fro(&rig, domains, moves.map_or(0, u64::from));
            print(&report, report.ok, json)
        }
        Command::Openstack { other: Some(Openstack::Drains { json, testbed }), .. } => {
            let report = openstack::drains::run(testbed.options()?)?;
            print(&report, report.ok, json)
        }
        Command::Openstack { other: None, moves, json, testbed } => {
            let report = openstack::to_and_fro(moves.map_or(0, u64::from), testbed.options()?)?;
            print(&report, report.moves.ok, json)
        }
        Command::Openstack {
            other: Some(Openstack::Faults { parts, victims, faults, json, testbed }),
            ..
        } => {
            let summary = openstack::faults::run(&parts, (&victims, &faults), testbed.options()?)?;
            print(&summary, summary.ok, json)
        }
        Command::Bench { other: Some(Bench::Copy { settings, json, testbed }), .. } => {
            let report = bench::copy::measure(&settings, testbed.options()?)?;
            print(&report, report.ok, json)
        }
        Command::Bench { other: Some(Bench::Full { settings, json, decant, logs }), .. } => {
            let decant = Some(bench::full::debug_build(decant, &env::current_exe()?)?);
            let mut options = Subject { plaintext: false, decant }.options()?;
            options.logs = logs.unwrap_or(options.logs);
            let report = bench::full::measure(&settings, options)?;
            print(&report, report.is_ok(), json)
        }
        Command::Bench { other: Some(Bench::Model { sample, json, testbed }), .. } => {
            let comparison = night::calibration::compare(sample, testbed.options()?)?;
            print(&comparison, comparison.ok, json)
        }
        Command::Bench { other: Some(Bench::Outage { settings, json, testbed }), .. } => {
            let report = libvirt::outage::measure(&settings, testbed.options()?)?;
            print(&report, report.ok, json)
        }
        Command::Bench {
            other: Some(Bench::Stalls { memory_gib, repeats, json, testbed }),
            ..
        } => {
            let report = qemu::stalls::measure(memory_gib, repeats.get(), testbed.options()?)?;
            print(&report, report.wrong_pages == 0, json)
        }
        Command::Bench { other: None, repeats, memory_mib, selection, plot, json, decant } => {
            let options = Subject { plaintext: false, decant }.options()?;
            let results = bench::bench(memory_mib, repeats, &selection, &options)?;
            let code = print(&results, results.ok, json)?;
            plot.map(|path| std::fs::write(path, bench::plot(&results))).transpose()?;
            Ok(code)
        }
        Command::BenchRun { trial, testbed } => {
            let sample = bench::run_one(&serde_json::from_str(&trial)?, testbed.options()?)?;
            println!("{}", serde_json::to_string(&sample)?);
            Ok(ExitCode::SUCCESS)
        }
        Command::Bench { other: Some(Bench::Drain { settings, json, decant, logs }), .. } => {
            let mut options = Subject { plaintext: false, decant }.options()?;
            options.logs = logs.unwrap_or(options.logs);
            let report = bench::drain::bench(&settings, &options)?;
            print(&report, report.ok, json)
        }
        Command::DrainRun { trial, testbed } => {
            let run = bench::drain::run_one(&serde_json::from_str(&trial)?, testbed.options()?)?;
            println!("{}", serde_json::to_string(&run)?);
            Ok(ExitCode::SUCCESS)
        }
        Command::Bench { other: Some(Bench::Disks { settings, json, decant, logs }), .. } => {
            let mut options = Subject { plaintext: false, decant }.options()?;
            options.logs = logs.unwrap_or(options.logs);
            let report = bench::disks::bench(&settings, &options)?;
            print(&report, report.ok, json)
        }
        Command::DisksRun { trial, testbed } => {
            let run = bench::disks::run_one(&serde_json::from_str(&trial)?, testbed.options()?)?;
            println!("{}", serde_json::to_string(&run)?);
            Ok(ExitCode::SUCCESS)
        }
        Command::ChaosRun { recipe, run, testbed } => {
            let report = chaos::run_one(recipe, run, testbed.options()?)?;
            progress(&report);
            print(&report, report.ok, true)
        }
    }
}

fn execute_libvirt(command: Libvirt) -> Result<ExitCode> {
    use libvirt::{Domain, Kind, Rig};
    match command {
        Libvirt::Drain { count, upgrade, json, testbed } => {
            let domains: Vec<_> =
                Domain::series(&Kind::available(), 384, 1).take(count.into()).collect();
            let rig = Rig::start_for(3, Domain::gbit(&domains), &domains, testbed.options()?)?;
            let report = libvirt::drain_and_patch(&rig, domains, upgrade.as_deref());
            print(&report, report.ok, json)
        }
        Libvirt::Kinds { only, json, testbed } => {
            let mut kinds = Kind::available_with_nesting();
            kinds.retain(|kind| kind.name().contains(&only));
            if kinds.is_empty() {
                eprintln!("decant-lab: this machine can run no kind that has `{only}` in its name");
                return Ok(ExitCode::from(2));
            }
            let report = libvirt::kinds::run(&kinds, testbed.options()?)?;
            print(&report, report.ok, json)
        }
        Libvirt::Faults { seed, moves, domains, json, testbed } => {
            let by_decant = |kind: &Kind| kind.engine() == decant_api::MigrationEngine::Decant;
            let kinds = if domains.is_empty() {
                Kind::available().into_iter().filter(by_decant).collect()
            } else {
                domains
            };
            let domains: Vec<_> = Domain::series(&kinds, 384, 2).collect();
            let trials = libvirt::strikes::Trial::draw_many(seed, moves.into());
            let rig = Rig::start_for(3, Domain::gbit(&domains), &domains, testbed.options()?)?;
            let summary = libvirt::faults::run(&rig, &trials, domains);
            print(&summary, summary.ok, json)
        }
        Libvirt::Up { hosts, domains, no_agents, testbed } => {
            match libvirt::up(hosts.into(), domains.list(), !no_agents, testbed.options()?)? {}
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
        Command::Up { .. } | Command::Libvirt { other: Some(Libvirt::Up { .. }), .. }
            if stopped =>
        {
            ExitCode::SUCCESS
        }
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
