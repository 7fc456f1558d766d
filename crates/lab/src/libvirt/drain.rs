//! `decant-lab libvirt drain`: one command drains a host of unlike domains, and a rollout then
//! reboots every host under them.

use anyhow::{Result, ensure};
use decant_api::rollout::{Policy, Stage, StartRollout, State};
use decant_api::{Failure, FailureKind, Migration, Phase, VmOutcome};

use super::domain::Domain;
use super::guest::{Guest, prepare_host};
use super::rig::Rig;
use crate::history::Harm;
use crate::progress::progress;
use crate::qemu::Report;
use crate::threads::side_by_side;

/// Boots the domains on host `a`. In the rollout, each host gets the suite `upgrade`, if there is one.
pub fn drain_and_patch(rig: &Rig, domains: Vec<Domain>, upgrade: Option<&str>) -> Report {
    let mut report = Report::default();
    let outcome = (|| {
        progress(format_args!("starting {} domains with virsh", domains.len()));
        let mut guests = Guest::boot_all(rig, "a", domains)?;
        rig.testbed.start_agents()?;
        side_by_side(&mut guests, |guest| guest.expect_on("a"))?;
        drain(rig, &mut guests)?;
        patch(rig, &mut guests, upgrade)?;
        count_moves(rig, &guests, &mut report)?;
        side_by_side(guests, Guest::finish)?.into_iter().for_each(|tally| report.add(tally));
        Ok(())
    })();
    report.conclude(outcome, &rig.testbed)
}

fn drain(rig: &Rig, guests: &mut [Guest]) -> Result<()> {
    for arguments in ["host drain a --dry-run", "host drain a"] {
        progress(format_args!("decant {arguments}"));
        let mut cli = rig.testbed.cli()?;
        let status = cli.args(arguments.split(' ')).stdout(std::io::stderr()).status()?;
        ensure!(status.success(), "`decant {arguments}` ended with {status}");
    }
    reboot(rig, "a", guests)?;
    rig.testbed.insist(async |api| api.uncordon("a").await)?;
    check(guests)?;
    ensure!(guests.iter().all(|guest| guest.host != "a"), "a domain came back to host a");
    Ok(())
}

fn patch(rig: &Rig, guests: &mut [Guest], upgrade: Option<&str>) -> Result<()> {
    let testbed = &rig.testbed;
    let policy = Policy { max_unavailable: Some(1), max_failures: Some(0), ..Policy::default() };
    let request = StartRollout { hosts: Vec::new(), policy };
    testbed.insist(async |api| api.start_rollout(&request).await)?;
    for _ in rig.hosts() {
        let host = rig.retry("a host to be handed over", || {
            let rollout = testbed.insist(async |api| api.rollout().await)?;
            let drained = rollout.hosts.iter().find(|host| host.stage == Stage::Patching);
            drained.map(|host| host.name.clone()).ok_or_else(|| anyhow::anyhow!("{rollout:?}"))
        })?;
        progress(format_args!("the rollout has drained host {host}, which reboots"));
        if let Some((debian, suite)) = testbed.host(&host).debian.as_ref().zip(upgrade) {
            debian.upgrade(suite);
        }
        reboot(rig, &host, guests)?;
        testbed.insist(async |api| api.patch_done(&host).await)?;
    }
    rig.retry("the rollout to finish", || {
        let rollout = testbed.insist(async |api| api.rollout().await)?;
        let is_patched = rollout.hosts.iter().all(|host| host.stage == Stage::Patched);
        ensure!(rollout.state == State::Finished && is_patched, "{rollout:?}");
        Ok(())
    })?;
    check(guests)
}

/// Takes "drained" at its word, and cuts the power at once.
fn reboot(rig: &Rig, host: &str, guests: &[Guest]) -> Result<()> {
    (rig.testbed.host(host).power_off(Harm::SwitchedOff, None)?.heal)()?;
    rig.await_libvirtd(host)?;
    guests.iter().try_for_each(|guest| prepare_host(rig, host, &guest.domain))
}

fn check(guests: &mut [Guest]) -> Result<()> {
    let check = |guest: &mut Guest| {
        ensure!(guest.follow()?, "{} is dead: {}", guest.domain.name, guest.last_words());
        guest.expect_huge_mappings()
    };
    side_by_side(guests, check).map(drop)
}

/// Every move that the planner did not take back must have completed, and by libvirt's own
/// migration only where it had to.
fn count_moves(rig: &Rig, guests: &[Guest], report: &mut Report) -> Result<()> {
    for Domain { name, kind, .. } in guests.iter().map(|guest| &guest.domain) {
        // A copy, since a call to the controller may need the history's lock.
        let attempts = rig.testbed.log.read().vms.get(name).map(|vm| vm.attempts.clone());
        for attempt in attempts.iter().flatten() {
            let migration = attempt.view();
            let has_completed = attempt.views().any(|view| view.phase == Phase::Completed);
            ensure!(migration.engine == kind.engine(), "{name} went by {:?}", migration.engine);
            if !has_completed {
                let is_excused = was_redirected(rig, migration)?;
                ensure!(is_excused, "a move of {name} failed: {:?}", migration.failure);
                progress(format_args!(
                    "{name} was sent down another path than to {}",
                    migration.destination
                ));
                continue;
            }
            // Only the destination knows of faults and of postcopy.
            let mut migration = migration.clone();
            if let Some(destination) = &attempt.destination {
                migration.stats.remote_faults = destination.stats.remote_faults;
                migration.timeline.extend(&destination.timeline);
            }
            report.count(&migration);
        }
    }
    Ok(())
}

/// A drain may cancel a move whose path is slow. Only the controller knows that it was the one.
fn was_redirected(rig: &Rig, at_agent: &Migration) -> Result<bool> {
    let at_controller = rig.testbed.insist(async |api| api.migration(at_agent.id).await)?;
    let (Some(agents), Some(controllers)) = (&at_agent.failure, &at_controller.failure) else {
        return Ok(false);
    };
    let is_cancel =
        |it: &Failure| (it.kind, it.vm_outcome) == (FailureKind::Cancelled, VmOutcome::Stayed);
    Ok(is_cancel(agents) && is_cancel(controllers) && controllers.message.contains("faster path"))
}
