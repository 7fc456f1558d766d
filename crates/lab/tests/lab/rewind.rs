//! An agent returns to older records while its guest lives on, as when a backup is restored.

use std::sync::Arc;

use decant_api::controller::MigrateVm;
use decant_api::{Phase, VmOutcome, VmState};
use decant_lab::testbed::{Records, Testbed};
use decant_lab::workload::Fleet;
use decant_lab::{clock, run, verdict};

use crate::support::{BUSY, PATIENCE, boot, eventually, fleet, migrate, sandboxed, two_hosts};

/// Precopy and postcopy each take over two seconds.
fn slow_testbed() -> Arc<Testbed> {
    boot(Fleet {
        postcopy_timeout_ms: 8000,
        ..fleet(&two_hosts(0.1, &format!("postcopy = 'force'\n{BUSY}")))
    })
}

/// Starts a move, and gives `host`'s records from its precopy once `host` has come to `phase`.
fn move_until(testbed: &Testbed, host: &str, phase: Phase) -> Records {
    testbed.insist(async |api| api.migrate_vm("vm", &MigrateVm::default()).await).unwrap();
    let records = testbed.host(host).records();
    eventually("the phase", || {
        let history = testbed.log.read();
        history.vms["vm"].lineage().count() == 2
            && history.reports[host].migrations.iter().any(|it| it.phase == phase)
    });
    records
}

fn rewind(testbed: &Testbed, host: &str, records: &Records) {
    let blow = testbed.host(host).kill_agent().unwrap();
    testbed.host(host).rewind(records).unwrap();
    eventually("the agent to be missed", || !testbed.log.read().reports.contains_key(host));
    (blow.heal)().unwrap();
    assert_eq!(run::settle(testbed, clock::now() + PATIENCE).unwrap(), []);
}

fn assert_runs_on_b(testbed: &Testbed) {
    testbed.check_pages();
    let history = testbed.log.read();
    assert_eq!(verdict::violations(&testbed.fleet, &history), []);
    assert_eq!(history.running("vm").map(|copy| &*copy.hello.host), Some("b"));
}

#[test]
fn a_source_that_is_put_back_to_precopy_goes_on_with_postcopy() {
    sandboxed(|| {
        let testbed = slow_testbed();
        rewind(&testbed, "a", &move_until(&testbed, "a", Phase::PostcopyActive));
        assert_runs_on_b(&testbed);
    });
}

#[test]
fn a_destination_that_is_put_back_to_precopy_keeps_the_vm_that_had_arrived() {
    sandboxed(|| {
        let testbed = slow_testbed();
        rewind(&testbed, "b", &move_until(&testbed, "b", Phase::Completed));
        assert_runs_on_b(&testbed);
    });
}

#[test]
fn a_source_that_is_put_back_to_before_the_move_holds_its_copy() {
    sandboxed(|| {
        let testbed = slow_testbed();
        let before = testbed.host("a").records();
        move_until(&testbed, "a", Phase::PostcopyActive);
        // Otherwise the destination's word would soon settle the copy.
        let _frozen = testbed.host("b").freeze().unwrap();
        rewind(&testbed, "a", &before);
        assert_eq!(testbed.log.read().reports["a"].vms[0].state, VmState::Held);
    });
}

#[test]
fn a_destination_that_is_put_back_to_postcopy_does_not_call_a_vm_dead_that_has_moved_on() {
    sandboxed(|| {
        let testbed = slow_testbed();
        move_until(&testbed, "b", Phase::PostcopyActive);
        let (in_postcopy, first) =
            (testbed.host("b").records(), testbed.log.read().vms["vm"].attempts[0].id());
        assert_eq!(run::settle(&testbed, clock::now() + PATIENCE).unwrap(), []);
        migrate(&testbed, &MigrateVm::default());
        eventually("b to free its copy", || testbed.host("b").used_bytes().unwrap() == 0);
        rewind(&testbed, "b", &in_postcopy);
        let report = testbed.log.read().reports["b"].clone();
        let account = report.migrations.into_iter().find(|it| it.id == first).unwrap();
        assert_eq!(account.failure.unwrap().vm_outcome, VmOutcome::InDoubt);
    });
}
