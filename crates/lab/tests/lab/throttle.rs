//! With postcopy forbidden, a guest that outruns its link is slowed, and only while its move lasts.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use decant_api::controller::MigrateVm;
use decant_api::{FailureKind, Migration, Milestone, Parameters, Phase, Postcopy, VmState};
use decant_lab::chaos::Summary;
use decant_lab::qemu::Rig;
use decant_lab::qemu::metal::{self, Mailbox, Work};
use decant_lab::testbed::Testbed;
use decant_lab::{clock, run, verdict};
use rustix::process::{Pid, Signal, kill_process};

use crate::qemu::{TWO_HOSTS, has_kvm, in_sandbox};
use crate::support::{PATIENCE, boot, eventually, fleet, lab, sandboxed, text, two_hosts};

/// It dirties pages twice as fast as its link of 1 Gbit/s sends them.
const OUTRUNNING: &str = "guest = { memory_mib = 128, group = [{ rate = 60000, write = 1 }] }";

fn never() -> Parameters {
    Parameters { postcopy: Postcopy::Never, ..Parameters::default() }
}

fn start(vm: &str, parameters: Parameters) -> Arc<Testbed> {
    let testbed = boot(fleet(&two_hosts(1.0, vm)));
    let order = MigrateVm { destination: None, parameters: Some(parameters) };
    testbed.insist(async |api| api.migrate_vm("vm", &order).await).unwrap();
    testbed
}

fn await_source(testbed: &Testbed, what: &str, holds: impl Fn(&Migration) -> bool) -> Migration {
    let view = || testbed.log.read().vms["vm"].attempts.first()?.source.clone();
    eventually(what, || view().is_some_and(|it| holds(&it)));
    view().unwrap()
}

fn outcome(testbed: &Testbed) -> Migration {
    let migration = await_source(testbed, "the move to end", |it| it.phase.is_over());
    assert_eq!(run::settle(testbed, clock::now() + PATIENCE).unwrap(), []);
    testbed.check_pages();
    assert_eq!(verdict::violations(&testbed.fleet, &testbed.log.read()), []);
    migration
}

/// Whether any thread of the source's copy is seen stopped in a hundred looks.
fn is_throttled(testbed: &Testbed) -> bool {
    let threads = format!("/proc/{}/task", testbed.log.read().vms["vm"].copies[0].hello.pid);
    (0..100).any(|_| {
        thread::sleep(Duration::from_millis(1));
        let stat = |thread: fs::DirEntry| fs::read_to_string(thread.path().join("stat")).ok();
        let mut stats = fs::read_dir(&threads).unwrap().flatten().filter_map(stat);
        stats.any(|stat| stat.contains(") T ") || stat.contains(") t "))
    })
}

fn assert_full_speed_a_second_after(strike: impl FnOnce(&Testbed, &Migration)) {
    let testbed = start(OUTRUNNING, never());
    let migration = await_source(&testbed, "a throttle", |it| it.stats.throttle_percent > 0);
    assert!(is_throttled(&testbed));
    strike(&testbed, &migration);
    thread::sleep(Duration::from_secs(1));
    assert!(!is_throttled(&testbed));
    assert_eq!(testbed.log.read().running("vm").unwrap().hello.host, "a");
    testbed.check_pages();
    assert_eq!(verdict::violations(&testbed.fleet, &testbed.log.read()), []);
}

#[test]
fn a_guest_that_outruns_the_link_is_slowed_until_it_moves_with_no_page_missing() {
    sandboxed(|| {
        let testbed = start(OUTRUNNING, never());
        let Migration { phase, stats: figures, failure, .. } = outcome(&testbed);
        assert_eq!(phase, Phase::Completed, "{failure:?}");
        assert!(figures.peak_throttle_percent > 0 && figures.throttle_percent == 0, "{figures:?}");
        assert_eq!(testbed.log.read().vms["vm"].attempts[0].at(Milestone::Postcopy), None);
        let shown = testbed.cli().unwrap().args(["migration", "show", "vm"]).output().unwrap();
        let line = format!("{}% at most, limit 99%", figures.peak_throttle_percent);
        assert!(text(&shown).contains(&line), "{}", text(&shown));
    });
}

#[test]
fn the_operators_limit_holds_though_the_guest_then_stays() {
    sandboxed(|| {
        let small = OUTRUNNING.replace("128", "32");
        let testbed = start(&small, Parameters { max_throttle_percent: 20, ..never() });
        let Migration { stats: figures, failure, .. } = outcome(&testbed);
        assert_eq!(failure.unwrap().kind, FailureKind::NotConverging);
        assert_eq!((figures.peak_throttle_percent, figures.throttle_percent), (20, 0));
        assert!(!is_throttled(&testbed));
    });
}

#[test]
fn a_cancel_ends_the_throttle() {
    sandboxed(|| {
        assert_full_speed_a_second_after(|testbed, migration| {
            testbed.insist(async |api| api.cancel(migration.id).await).unwrap();
        });
    });
}

#[test]
fn the_agents_death_ends_the_throttle() {
    sandboxed(|| {
        assert_full_speed_a_second_after(|testbed, _| {
            drop(testbed.host("a").kill_agent().unwrap())
        });
    });
}

#[test]
fn a_frozen_agent_does_not_hold_its_guest() {
    sandboxed(|| {
        assert_full_speed_a_second_after(|testbed, _| {
            let agent = Pid::from_raw(testbed.host("a").agent.pid().unwrap() as i32).unwrap();
            kill_process(agent, Signal::STOP).unwrap();
        });
    });
}

#[test]
fn the_throttle_is_lifted_while_the_link_is_cut() {
    sandboxed(|| {
        let testbed = start(OUTRUNNING, never());
        await_source(&testbed, "a throttle", |it| it.stats.throttle_percent > 0);
        assert!(is_throttled(&testbed));
        let heal = testbed.host("b").with_link(|link| link.cut()).unwrap();
        thread::sleep(Duration::from_secs(1));
        assert!(!is_throttled(&testbed));
        heal().unwrap();
        eventually("the throttle to return", || is_throttled(&testbed));
        assert_eq!(outcome(&testbed).phase, Phase::Completed);
    });
}

#[test]
fn the_throttle_is_lifted_while_another_move_has_the_link() {
    sandboxed(|| {
        let other = "[[vm]] \n name = 'other' \n host = 'a' \n guest = { memory_mib = 128 }";
        let testbed =
            boot(fleet(&two_hosts(0.2, &(OUTRUNNING.replace("128", "32") + "\n" + other))));
        let migrate = |vm, parameters| {
            let order = MigrateVm { destination: None, parameters: Some(parameters) };
            testbed.insist(async |api| api.migrate_vm(vm, &order).await).unwrap().id
        };
        migrate("vm", never());
        let other = migrate("other", Parameters::default());
        let phase = || testbed.insist(async |api| api.migration(other).await).unwrap().phase;
        await_source(&testbed, "a throttle", |it| it.stats.throttle_percent > 0);
        assert!(is_throttled(&testbed));

        // Its postcopy takes the link for five seconds.
        testbed.insist(async |api| api.postcopy(other).await).unwrap();
        eventually("the other move's postcopy", || phase() == Phase::PostcopyActive);
        thread::sleep(Duration::from_secs(1));
        assert!(!is_throttled(&testbed));
        assert_eq!(phase(), Phase::PostcopyActive, "the test was too slow to prove anything");
        eventually("the throttle to return", || is_throttled(&testbed));
    });
}

#[test]
fn a_kvm_guest_that_outruns_the_link_is_slowed_until_it_moves() {
    in_sandbox(|options| {
        let rig = Rig::start(TWO_HOSTS, 2.0, options)?;
        if has_kvm(&rig) {
            metal::boot(&rig, Work::new(512, 128, 0.5))?;
            let id = rig.send_with("b", never())?;
            let migration = rig.until(id, |it| it.phase == Phase::Completed)?;
            assert!(migration.stats.peak_throttle_percent > 0, "{migration:?}");
            assert_eq!(rig.settle()?, (VmState::Running, "b".into()));
            assert_eq!(Mailbox::on(&rig, "b")?.sweep()?, 0);
        }
        Ok(())
    });
}

#[test]
fn chaos_keeps_every_promise_to_throttled_guests() {
    let arguments = ["chaos", "--throttled", "--seed", "1", "--runs", "12", "--json"];
    let output = lab(&arguments).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    let summary: Summary = serde_json::from_slice(&output.stdout).unwrap();
    assert!(summary.ok && summary.vms_throttled >= 6, "{summary}");
}
