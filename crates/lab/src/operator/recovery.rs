//! What a person would do when a drain does not end by itself.

use anyhow::Result;
use decant_api::controller::{MigrateVm, ResolveVm};
use decant_api::{FailureKind, Parameters, Postcopy, VmState};

use crate::clock::{self, Seconds};
use crate::history::{History, VmHistory};
use crate::progress::progress;
use crate::testbed::Testbed;
use crate::verdict::{self, Violation};

/// Clears what blocks the drain, and returns whether there was anything to clear.
///
/// A held copy that never ran elsewhere is resumed, and a dead VM is stopped. Each is judged
/// first, since that destroys the evidence.
pub fn attend(testbed: &Testbed, violations: &mut Vec<Violation>) -> Result<bool> {
    let listed = testbed.insist(async |api| api.vms().await)?;
    let history = testbed.log.read().clone();
    let mut attended = false;
    for vm in listed.iter().filter(|vm| history.is_reachable(&vm.host)) {
        let (name, record) = (&vm.spec.name, &history.vms[&vm.spec.name]);
        let last = record.lineage().next_back();
        match (vm.state, record.running()) {
            (VmState::Running, _)
                if testbed.fleet.drains(&vm.host) && needs_retry_request(record) =>
            {
                progress(format_args!("repeating the drain of {}", vm.host));
                testbed.insist(async |api| api.drain(&vm.host).await)?;
            }
            (VmState::Held, None) if last.is_some_and(|copy| copy.exited.is_none()) => {
                progress(format_args!("releasing {name}"));
                violations.extend(verdict::loss(&testbed.fleet, &history, name));
                let resume = ResolveVm { resume: true };
                testbed.insist(async |api| api.resolve_vm(name, &resume).await)?;
            }
            (VmState::Held | VmState::Failed, None) => {
                progress(format_args!("stopping {name}"));
                testbed.log.write(|history| history.stopped.insert(name.clone()));
                testbed.insist(async |api| api.destroy_vm(name).await)?;
            }
            _ => continue,
        }
        attended = true;
    }
    Ok(attended)
}

/// Whether the last migration failed in a way that the controller retries only after a long
/// backoff, or when the drain is repeated.
fn needs_retry_request(vm: &VmHistory) -> bool {
    let views = vm.attempts.last().into_iter().flat_map(|attempt| attempt.views());
    let mut failures = views.filter_map(|view| view.failure.as_ref());
    failures.any(|it| matches!(it.kind, FailureKind::Cancelled | FailureKind::NotConverging))
}

/// Moves each VM that has somewhere to go once more, to show that the faults left it able to move.
pub fn move_again(testbed: &Testbed, deadline: Seconds) -> Result<()> {
    let Testbed { fleet, log, .. } = testbed;
    for vm in &fleet.vms {
        let Some(from) = log.read().running(&vm.name).map(|copy| copy.hello.host.clone()) else {
            continue;
        };
        let mut others = fleet.destinations().filter(|host| host.name != from && !host.mismatched);
        let Some(to) = others.next() else { continue };
        let parameters = Parameters { postcopy: Postcopy::Auto, ..testbed.spec(vm).parameters };
        let order = MigrateVm { destination: Some(to.name.clone()), parameters: Some(parameters) };
        progress(format_args!("moving {} again, to {}", vm.name, to.name));
        // The controller may not yet have noticed that a fault has healed.
        let id = loop {
            match testbed.runtime.block_on(testbed.api.migrate_vm(&vm.name, &order)) {
                Err(_) if clock::now() < deadline => clock::sleep(0.05),
                answer => break answer?.id,
            }
        };
        let failure = testbed.expect(deadline, "another move", |history: &History| {
            let attempt = history.vms[&vm.name].attempts.iter().find(|it| it.id() == id)?;
            let view = attempt.source.as_ref().filter(|view| view.phase.is_over())?;
            Some(view.failure.clone())
        })?;
        if let Some(failure) = failure {
            anyhow::bail!("{} could not be moved again: {}", vm.name, failure.message);
        }
    }
    Ok(())
}

/// Calls off a drain that is late, so that its VMs can be checked at rest.
pub fn call_off(testbed: &Testbed) -> Result<()> {
    if testbed.fleet.is_rollout() {
        testbed.insist(async |api| api.abort_rollout().await)?;
    } else {
        for host in &testbed.fleet.drain {
            testbed.insist(async |api| api.uncordon(host).await)?;
        }
    }
    for migration in testbed.insist(async |api| api.migrations().await)? {
        // One that is committed or over cannot be cancelled, and ends by itself.
        testbed.runtime.block_on(testbed.api.cancel(migration.id)).ok();
    }
    Ok(())
}
