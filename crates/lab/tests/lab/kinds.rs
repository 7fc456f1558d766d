//! The kinds of domain that real hosts have, moved while their guests use their devices.
//! `decant-lab libvirt kinds` runs every kind.

use std::process::Command;

use anyhow::{Result, ensure};
use decant_api::Milestone::Resumed;
use decant_api::VmOutcome::Stayed;
use decant_api::controller::MigrateVm;
use decant_api::{Migration, MigrationEngine, Parameters, Phase, Postcopy};
use decant_lab::libvirt::{Domain, Guest, Kind, Rig, kinds};
use decant_lab::progress::progress;
use decant_lab::testbed::{Options, Testbed};

use crate::qemu::in_sandbox;
use crate::support::text;

fn assert_moved_by_the_engine(kinds: &[Kind]) {
    in_sandbox(|options| {
        let report = kinds::run(kinds, options)?;
        assert!(report.ok && report.kinds.len() == kinds.len(), "{report}");
        for kind in &report.kinds {
            assert_eq!((kind.carrier, kind.moves), (Some(MigrationEngine::Decant), 2), "{report}");
        }
        Ok(())
    });
}

#[test]
fn a_desktop_and_a_tpm_move_while_in_use() {
    assert_moved_by_the_engine(&[Kind::Desktop, Kind::Tpm]);
}

#[test]
fn a_tuned_domain_and_a_switchs_port_move_while_in_use() {
    assert_moved_by_the_engine(&[Kind::Tuned, Kind::OpenVswitch]);
}

#[test]
fn rbd_and_an_iscsi_lun_move_while_in_use() {
    assert_moved_by_the_engine(&[Kind::Rbd, Kind::IscsiLun]);
}

#[test]
fn a_chain_of_block_devices_moves_while_in_use() {
    assert_moved_by_the_engine(&[Kind::BlockChain]);
}

/// The hosts have neither `trust_peers` nor `local_directories`, and the guests write without a break.
#[test]
fn local_disks_move_while_in_use() {
    assert_moved_by_the_engine(&[Kind::LocalDisk, Kind::LocalOverlay]);
}

/// The hosts have no `trust_peers`, as by default.
#[test]
fn a_host_of_virt_installs_domains_is_drained_by_the_engine() {
    in_sandbox(|options| {
        let kinds = [Kind::VirtInstallLinux, Kind::VirtInstallGeneric, Kind::VirtInstallWindows];
        let domains = Vec::from_iter((0..).zip(kinds).map(|(at, kind)| Domain::typical(at, kind)));
        let rig = Rig::start_for(2, 2.0, &domains, options)?;
        let mut guests = Guest::boot_all(&rig, "a", domains)?;
        rig.testbed.start_agents()?;
        guests.iter_mut().try_for_each(|guest| guest.expect_on("a"))?;
        for arguments in ["host drain a --dry-run", "host drain a"] {
            let output = rig.testbed.cli()?.args(arguments.split(' ')).output()?;
            ensure!(output.status.success(), "`decant {arguments}`: {output:?}");
        }
        let moves = rig.testbed.insist(async |api| api.migrations().await)?;
        let outcomes = Vec::from_iter(moves.iter().map(|it| (it.engine, it.phase)));
        assert_eq!(outcomes, [(MigrationEngine::Decant, Phase::Completed); 3], "{moves:?}");
        for mut guest in guests {
            guest.expect_on("b")?;
            assert_eq!(guest.finish()?.failures, [""; 0]);
        }
        Ok(())
    });
}

/// `decant-lab libvirt kinds --only TEXT`, by that program.
pub fn report_of(mut lab: Command, only: &str) -> serde_json::Value {
    let output = lab.args(["libvirt", "kinds", "--json", "--only", only]).output().unwrap();
    println!("{}", text(&output));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
#[ignore = "it takes minutes; `make vhost-net` runs it"]
fn vhost_net_moves_in_precopy_and_in_postcopy_with_one_queue_and_with_two() {
    assert_moved_by_the_engine(&[Kind::VhostNet, Kind::VhostQueues]);
}

/// Only an agent that answers write faults itself can tell whose they are.
#[test]
#[ignore = "it takes minutes; `make vhost-net` runs it"]
fn vhost_net_whose_writes_are_ignored_fails_the_guests_check() {
    let mut lab = Command::new(crate::sabotage::armed("decant-lab"));
    lab.env(decant_sabotage::VARIABLE, "VhostWritesIgnored");
    lab.env(decant_memory::PRETEND_KERNEL, "6.1");
    let report = report_of(lab, "vhost-net");
    assert!(report["ok"] == false && report.to_string().contains("came back changed"));
}

#[test]
#[ignore = "it takes minutes; `make vhost-net` runs it"]
fn vhost_net_outlives_either_agent_in_precopy_and_in_postcopy() {
    decant_nested::test("", vhost_net_outlives_agents);
}

#[test]
#[ignore = "it takes minutes; `make vhost-net` runs it"]
fn vhost_net_outlives_either_agent_in_precopy_and_in_postcopy_on_linux_6_1() {
    decant_nested::test_on(decant_nested::OLDEST_KERNEL, "", vhost_net_outlives_agents);
}

fn vhost_net_outlives_agents() {
    in_sandbox(|options| {
        ensure!(Command::new("sh").args(["-c", kinds::PREPARE_NESTED]).status()?.success());
        outlives_agents(Kind::VhostNet, options, |_| ())
    });
}

/// Kills the source's agent and then the destination's, each in a precopy and in a postcopy.
pub fn outlives_agents(kind: Kind, options: Options, prepare: fn(&Testbed)) -> Result<()> {
    let domains = [Domain::typical(0, kind)];
    let rig = Rig::start_for(2, 0.05, &domains, options)?;
    prepare(&rig.testbed);
    let [domain] = domains;
    let mut guest = Guest::boot(&rig, "a", domain)?;
    rig.testbed.start_agents()?;
    guest.expect_on("a")?;
    // Host `a` is the source of the first two moves, and the destination of the others.
    for (from, to) in [("a", "b"), ("b", "a")] {
        let killed = move_and_kill_on_a(&rig, &guest.domain.name, to, false)?;
        ensure!(killed.failure.as_ref().is_some_and(|it| it.vm_outcome == Stayed), "{killed:?}");
        guest.expect_on(from)?;
        let killed = move_and_kill_on_a(&rig, &guest.domain.name, to, true)?;
        ensure!(killed.phase == Phase::Completed, "{killed:?}");
        guest.expect_on(to)?;
    }
    let tally = guest.finish()?;
    println!("{tally:?}");
    ensure!(tally.failures.is_empty());
    Ok(())
}

fn move_and_kill_on_a(rig: &Rig, name: &str, to: &str, in_postcopy: bool) -> Result<Migration> {
    let (postcopy, bandwidth) = (Postcopy::Force, Some(1 << 20));
    let parameters = Some(Parameters { postcopy, bandwidth, ..Parameters::default() });
    let order = MigrateVm { destination: Some(to.into()), parameters };
    let id = rig.testbed.order_move(name, &order)?;
    let reach = |what: &str, holds: fn(&Migration) -> bool| {
        let migration = rig.retry(what, || {
            let migration = rig.testbed.insist(async |api| api.migration(id).await)?;
            ensure!(holds(&migration) || migration.phase.is_over(), "{migration:?}");
            Ok(migration)
        })?;
        ensure!(!migration.phase.is_over(), "it ended before {what}: {migration:?}");
        progress(format_args!("{name} to {to}: {what}"));
        Ok(())
    };
    reach("a precopy of 4 MiB", |it| it.stats.sent_bytes > 4 << 20)?;
    if in_postcopy {
        rig.testbed.insist(async |api| api.postcopy(id).await)?;
        reach("a fetch", |it| it.stats.remote_faults > 0)?;
        // Loading the devices fetches pages too, before the commit.
        reach("the resume", |it| it.timeline.iter().any(|it| it.milestone == Resumed))?;
    }
    let killed = rig.testbed.host("a").kill_agent()?;
    if in_postcopy {
        reach("a paused postcopy", |it| it.phase == Phase::PostcopyPaused)?;
    }
    (killed.heal)()?;
    rig.await_end(id)
}
