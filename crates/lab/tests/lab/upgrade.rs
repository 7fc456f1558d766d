//! A fleet of the last release is upgraded in place, in the order that `docs/install.md` gives.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use decant_api::controller::{MigrateVm, StartVm};
use decant_api::rollout::{Rollout, Stage, State};
use decant_api::{Migration, MigrationId, Milestone, Parameters, Phase, VmState};
use decant_hold::Point;
use decant_lab::guest::wire::Event;
use decant_lab::history::Harm;
use decant_lab::libvirt::{Domain, Guest, Kind, Rig, prepare_host, side_by_side};
use decant_lab::qemu::{self, linux::Linux};
use decant_lab::sandbox::DIRECTORY;
use decant_lab::testbed::{Daemon, Heal, Options};
use decant_lab::workload::Fleet;

use crate::support::{BUSY, LAB, fleet, options, sandboxed, text, two_hosts};

const MEMORY_MIB: u64 = 384;
/// In a daemon's environment, names the program to run in place of the last release.
const PROGRAM: &str = "UPGRADED_DECANT";

#[test]
fn a_fleet_of_the_last_release_is_upgraded_and_loses_nothing() {
    sandboxed(|| upgrade().unwrap());
}

fn upgrade() -> Result<()> {
    let rig = &Rig::start_with(4, 10.0, released()?, |_| {})?;
    let testbed = &rig.testbed;
    testbed.start_agents()?;
    cli(rig, "rollout start c d --max-unavailable 1 --max-failures 0 --no-wait")?;
    await_handover(rig, "c")?;
    cli(rig, "rollout pause")?;

    // Host a has a VM of each sort that an agent launches, and the two domains that will be held.
    let small = fleet(&two_hosts(10.0, BUSY));
    let start = StartVm { spec: testbed.spec(&small.vms[0]), host: Some("a".into()) };
    testbed.insist(async |api| api.start_vm(&start).await)?;
    let launcher = qemu::Rig { testbed: testbed.clone(), images: rig.images.clone() };
    let kinds = [(1, Kind::Plain, "a"), (2, Kind::Streamed, "a"), (3, Kind::Plain, "d")];
    let (mut launched, mut guests) = std::thread::scope(|scope| {
        let launched = scope.spawn(|| Linux::boot(&launcher, MEMORY_MIB));
        let guests = side_by_side(kinds, |(number, kind, host)| {
            let mut guest = Guest::boot(rig, host, Domain::new(number, kind, MEMORY_MIB, 1))?;
            guest.expect_on(host).map(|()| guest)
        });
        anyhow::Ok((launched.join().unwrap()?, guests?))
    })?;
    let [by_engine, by_libvirt, running] = [0, 1, 2].map(|it| guests[it].domain.name.clone());

    let boot_b = hold_on_a(rig, &by_engine, &by_libvirt)?;

    let before = Listing::of(rig)?;
    assert!(matches!(before.rollout_state, State::Paused { .. }), "{before:?}");
    let assert_unchanged = || {
        rig.retry("the fleet to be as it was", || {
            let after = Listing::of(rig)?;
            ensure!(after == before, "it was {before:#?}, and is {after:#?}");
            check_held_on_a(rig, [&by_engine, &by_libvirt])
        })?;
        for name in [&by_engine, &by_libvirt] {
            assert_eq!(rig.virsh("a", &format!("domstate {name}"))?, "paused");
        }
        anyhow::Ok(())
    };
    let controller = &testbed.control.controllers[0];
    install(controller);
    controller.kill()?;
    controller.start()?;
    assert_unchanged()?;
    upgrade_agent(rig, "a")?;
    assert_unchanged()?;

    // Host b may still be able to say that a copy never ran there. If not, the operator does.
    install(&testbed.host("b").agent);
    boot_b()?;
    prepare(rig, "b", &guests)?;
    for name in [&by_engine, &by_libvirt] {
        rig.retry(&format!("{name} to run again"), || {
            let resolved = cli(rig, &format!("vm resolve {name} --resume"));
            ensure!(rig.virsh("a", &format!("domstate {name}"))? == "running", "{resolved:?}");
            Ok(())
        })?;
    }
    side_by_side(&mut guests[..2], |guest| guest.expect_on("a"))?;

    // Between the new agent of a and the old one of d, each way.
    for (name, host) in [("vm", "d"), ("qemu", "d"), ("vm", "a"), ("qemu", "a"), ("vm", "d")] {
        migrate(rig, name, host)?;
    }
    migrate(rig, &running, "a")?;
    migrate(rig, &by_engine, "d")?;
    migrate(rig, &by_libvirt, "d")?;
    migrate(rig, &by_libvirt, "a")?;
    guests[0].expect_on("d")?;
    guests[1].expect_on("a")?;
    guests[2].expect_on("a")?;
    launched.await_progress()?;

    upgrade_agent(rig, "c")?;
    upgrade_agent(rig, "d")?;
    migrate(rig, &by_libvirt, "d")?;
    cli(rig, "rollout resume")?;
    for host in ["c", "d"] {
        await_handover(rig, host)?;
        (testbed.host(host).power_off(Harm::SwitchedOff, None)?.heal)()?;
        prepare(rig, host, &guests)?;
        cli(rig, &format!("rollout done {host}"))?;
    }
    rig.retry("the rollout to finish", || {
        let Rollout { state, hosts, .. } = rollout(rig)?;
        let is_patched = hosts.iter().all(|host| host.stage == Stage::Patched);
        ensure!(state == State::Finished && is_patched, "{state:?}: {hosts:?}");
        Ok(())
    })?;

    let tallies = side_by_side(guests, |mut guest| {
        ensure!(guest.follow()?, "{} is dead: {}", guest.domain.name, guest.last_words());
        guest.finish()
    })?;
    for tally in tallies.into_iter().chain([launched.finish()?]) {
        assert_eq!(tally.failures, [""; 0]);
    }
    assert_has_every_page(rig, &small);
    Ok(())
}

/// What an operator sees of the fleet.
#[derive(Debug, PartialEq)]
struct Listing {
    /// Each VM's host and state, by its name.
    vms: BTreeMap<String, (String, VmState)>,
    /// Each host's name, and whether it answers.
    hosts: Vec<(String, bool)>,
    rollout_state: State,
    stages: Vec<(String, Stage)>,
}

impl Listing {
    fn of(rig: &Rig) -> Result<Self> {
        let vms = rig.testbed.insist(async |api| api.vms().await)?.into_iter();
        let hosts = rig.testbed.insist(async |api| api.hosts().await)?.into_iter();
        let rollout = rollout(rig)?;
        Ok(Self {
            vms: vms.map(|vm| (vm.spec.name, (vm.host, vm.state))).collect(),
            hosts: hosts.map(|host| (host.name, host.reachable)).collect(),
            rollout_state: rollout.state,
            stages: rollout.hosts.into_iter().map(|host| (host.name, host.stage)).collect(),
        })
    }
}

/// Options under which every daemon is the last release's until [`install`], and the CLI for good.
fn released() -> Result<Options> {
    let target = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target").canonicalize()?;
    let released = target.join("released/decant");
    ensure!(released.exists(), "{} is missing: run `make released`", released.display());
    let decant = Path::new(DIRECTORY).join("decant");
    // As the package does, an upgrade mends the agent's file first.
    let mend = target.join("../packaging/upgrade-config");
    let script = format!(
        "#!/bin/sh\n[ -z \"${PROGRAM}\" ] || [ \"$1\" != agent ] || {} \"$3\" >&2\n\
         exec \"${{{PROGRAM}:-{}}}\" \"$@\"\n",
        mend.display(),
        released.display()
    );
    fs::write(&decant, script)?;
    fs::set_permissions(&decant, fs::Permissions::from_mode(0o755))?;
    let launcher = qemu::table(&target.join("guests"), &[]);
    let qemu = ["a", "b", "c", "d"].map(|host| (host.into(), launcher.clone())).into();
    Ok(Options { decant, qemu, ..options() })
}

fn upgraded() -> PathBuf {
    Path::new(LAB).with_file_name("decant")
}

/// Has a daemon run this checkout's program, from its next start.
fn install(daemon: &Daemon) {
    daemon.set_variable(PROGRAM, upgraded().to_str().unwrap());
}

/// Returns once the controller has heard from the new agent.
fn upgrade_agent(rig: &Rig, name: &str) -> Result<()> {
    let host = rig.testbed.host(name);
    let await_reachable = |expected| {
        rig.retry("the controller to notice", || {
            let hosts = rig.testbed.insist(async |api| api.hosts().await)?;
            ensure!(
                hosts.iter().any(|it| it.name == name && it.reachable == expected),
                "{hosts:?}"
            );
            Ok(())
        })
    };
    install(&host.agent);
    let restart = host.kill_agent()?.heal;
    await_reachable(false)?;
    restart()?;
    await_reachable(true)?;
    assert_eq!(fs::read_link(format!("/proc/{}/exe", host.agent.pid().unwrap()))?, upgraded());
    Ok(())
}

/// Sends two domains to b, whose power is cut when a has let go of both and b has resumed neither.
/// Returns what boots b again.
fn hold_on_a<'a>(rig: &'a Rig, by_engine: &str, by_libvirt: &str) -> Result<Heal<'a>> {
    let (testbed, b) = (&rig.testbed, rig.testbed.host("b"));
    let send = |name: &str, mib_per_s: u64| {
        let parameters = Parameters {
            bandwidth: Some(mib_per_s << 20),
            max_downtime_ms: 8000,
            postcopy_timeout_ms: Some(5000),
            ..Parameters::default()
        };
        let order = MigrateVm { destination: Some("b".into()), parameters: Some(parameters) };
        let id = testbed.insist(async |api| api.migrate_vm(name, &order).await)?.id;
        rig.retry("precopy to begin", || {
            let migration = testbed.insist(async |api| api.migration(id).await)?;
            ensure!(migration.stats.sent_bytes > 0, "{migration:?}");
            Ok(id)
        })
    };
    let (holds, names) = (testbed.holds()?, [by_engine, by_libvirt]);
    names.iter().try_for_each(|name| holds.hold(name, Point::BeforeResume))?;
    // The engine's move ends when it is told to. The stream has no postcopy, and takes some 20 s.
    let (engines_move, streams_move) = (send(by_engine, 1)?, send(by_libvirt, 24)?);
    cli(rig, &format!("migration postcopy {by_engine}"))?;
    await_commit(rig, by_engine, engines_move)?;
    await_commit(rig, by_libvirt, streams_move)?;
    let boot = b.power_off(Harm::Crashed, None)?.heal;
    names.iter().try_for_each(|name| holds.release(name, Point::BeforeResume))?;

    rig.retry("both copies to be held", || {
        let hosts = Listing::of(rig)?.hosts;
        check_held_on_a(rig, [by_engine, by_libvirt])?;
        ensure!(hosts.contains(&("b".into(), false)), "{hosts:?}");
        Ok(())
    })?;
    rig.retry("both ends to be stored", || {
        let events = testbed.insist(async |api| api.events().await)?;
        let ends = Vec::from_iter(events.iter().filter_map(|it| it.kind.as_end()));
        let has_ended = |id| ends.iter().any(|it| it.migration == id);
        ensure!(has_ended(engines_move) && has_ended(streams_move), "{ends:?}");
        Ok(())
    })?;
    Ok(boot)
}

fn check_held_on_a(rig: &Rig, names: [&str; 2]) -> Result<()> {
    let vms = &rig.testbed.log.read().reports["a"].vms;
    let is_held = |name| vms.iter().any(|vm| vm.spec.name == name && vm.state == VmState::Held);
    ensure!(names.into_iter().all(is_held), "{vms:?}");
    Ok(())
}

fn await_commit(rig: &Rig, name: &str, id: MigrationId) -> Result<()> {
    rig.retry(&format!("the commit of {name}"), || {
        let history = rig.testbed.log.read();
        let attempt = history.vms[name].attempts.iter().find(|it| it.id() == id);
        attempt.and_then(|it| it.at(Milestone::Committed)).map(drop).context("there is none")
    })
}

/// One move, as soon as both hosts have cleared up after the last.
fn migrate(rig: &Rig, name: &str, to: &str) -> Result<()> {
    let order = MigrateVm { destination: Some(to.into()), parameters: None };
    let id = rig.retry("the move to be accepted", || {
        Ok(rig.testbed.insist(async |api| api.migrate_vm(name, &order).await)?.id)
    })?;
    let Migration { phase, failure, .. } = rig.await_end(id)?;
    ensure!(phase == Phase::Completed, "{name} did not move to {to}: {failure:?}");
    Ok(())
}

/// Gets a host that has just booted ready for the domains.
fn prepare(rig: &Rig, host: &str, guests: &[Guest]) -> Result<()> {
    rig.await_libvirtd(host)?;
    guests.iter().try_for_each(|guest| prepare_host(rig, host, &guest.domain))
}

fn rollout(rig: &Rig) -> Result<Rollout> {
    rig.testbed.insist(async |api| api.rollout().await)
}

fn await_handover(rig: &Rig, host: &str) -> Result<()> {
    rig.retry(&format!("{host} to be handed over"), || {
        let rollout = rollout(rig)?;
        let is_patching =
            rollout.hosts.iter().any(|it| it.name == host && it.stage == Stage::Patching);
        ensure!(is_patching, "{rollout:?}");
        Ok(())
    })
}

/// Runs the last release's CLI, as an operator's scripts would.
fn cli(rig: &Rig, arguments: &str) -> Result<()> {
    let output = rig.testbed.cli()?.args(arguments.split(' ')).output()?;
    ensure!(output.status.success(), "`decant {arguments}`: {}", text(&output));
    Ok(())
}

fn assert_has_every_page(rig: &Rig, fleet: &Fleet) {
    rig.testbed.check_pages();
    let history = rig.testbed.log.read();
    for (_, event) in history.vms["vm"].events() {
        assert!(!matches!(event, Event::SawWrongPage(_) | Event::HoldsWrongPage(_)), "{event:?}");
    }
    let checked = history.running("vm").and_then(|copy| copy.pages_checked());
    assert_eq!(checked, Some(fleet.vms[0].guest.pages()));
}
