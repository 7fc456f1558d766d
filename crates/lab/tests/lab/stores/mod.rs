//! The controller's promises, with real agents: one suite on both stores.

mod replicas;

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use decant_api::agent::FencingToken;
use decant_api::controller::{Drain, MigrateVm};
use decant_api::rollout::{Stage, StartRollout, State};
use decant_api::{MigrationId, Phase, VmState};
use decant_http::{AgentClient, ControllerClient, Error};
use decant_lab::history::Harm;
use decant_lab::sandbox::DIRECTORY;
use decant_lab::testbed::{Control, Daemon, Options, Store, Testbed};
use decant_lab::verdict::violations;
use decant_lab::{clock, run};
use decant_trust::Principal;
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{BUSY, PATIENCE, eventually, fleet, migrate, options, sandboxed, two_hosts};

macro_rules! on_both_stores {
    ($($test:ident),* $(,)?) => {
        mod embedded {
            $(#[test] fn $test() { super::sandboxed(|| super::$test(super::Store::Embedded)) })*
        }
        mod etcd {
            $(#[test] fn $test() { super::sandboxed(|| super::$test(super::Store::Etcd)) })*
        }
    };
}

on_both_stores!(
    an_acknowledged_drain_outlives_a_power_cut,
    a_vm_that_died_with_its_host_is_listed_by_every_leader_until_it_is_stopped,
    a_vm_is_unknown_while_it_is_out_of_sight_and_cleared_away_only_once_failed,
    the_next_leader_tells_the_same_outcome_though_the_source_has_forgotten_it,
    losing_the_leader_disturbs_no_migration,
    agents_refuse_an_earlier_leader,
    a_hook_runs_once_even_if_its_leader_dies,
    a_failing_hook_pauses_the_rollout,
    a_store_from_an_old_disk_pauses_the_rollout_and_regains_command,
    a_store_from_before_a_drain_sends_no_vm_to_the_drained_host,
    the_cli_forecasts_runs_and_aborts_a_rollout,
    labels_and_rules_from_the_cli_bind_the_next_leader,
);

/// Two hosts, and `vm` on `a`.
fn start(store: Store, link_gbit: f64, hook: &str) -> Arc<Testbed> {
    let patch_hook = ["sh", "-c", hook].map(String::from).into_iter().filter(|_| !hook.is_empty());
    let options = Options { store, patch_hook: patch_hook.collect(), ..options() };
    let testbed = Testbed::start(fleet(&two_hosts(link_gbit, BUSY)), options).unwrap();
    testbed.boot().unwrap();
    testbed
}

fn call<T>(testbed: &Testbed, call: impl AsyncFn(&ControllerClient) -> Result<T, Error>) -> T {
    testbed.insist(call).unwrap()
}

/// A lone controller is started again, and one of three stays dead.
fn kill_leader(testbed: &Testbed) {
    let leader = &testbed.control.controllers[testbed.leader().unwrap()];
    leader.kill().unwrap();
    if testbed.options.store == Store::Embedded {
        leader.start().unwrap();
    }
}

/// Kills the controllers and the store, does something to their disks, and starts them again.
fn power_cut(testbed: &Testbed, meanwhile: impl FnOnce()) {
    let daemons: Vec<_> = testbed.control.daemons().map(|(_, daemon)| daemon).collect();
    daemons.iter().for_each(|daemon| assert!(daemon.kill().unwrap()));
    meanwhile();
    daemons.iter().for_each(|daemon| daemon.start().unwrap());
}

fn copy(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

fn signal(daemon: &Daemon, signal: Signal) {
    kill_process(Pid::from_raw(daemon.pid().unwrap() as i32).unwrap(), signal).unwrap();
}

/// Returns once every thread has stopped, which is some time after the signal.
fn freeze(daemon: &Daemon) {
    signal(daemon, Signal::STOP);
    eventually("it to stop", || {
        let mut threads = fs::read_dir(format!("/proc/{}/task", daemon.pid().unwrap())).unwrap();
        threads.all(|it| {
            fs::read_to_string(it.unwrap().path().join("stat")).is_ok_and(|it| it.contains(") T "))
        })
    });
}

fn reboot(testbed: &Testbed, host: &str) {
    (testbed.host(host).power_off(Harm::SwitchedOff, None).unwrap().heal)().unwrap();
}

fn stage(testbed: &Testbed, host: &str) -> Stage {
    let hosts = call(testbed, async |api| api.rollout().await).hosts;
    hosts.into_iter().find(|member| member.name == host).unwrap().stage
}

/// Returns once the VM is being copied to `b`.
fn start_slow_move(testbed: &Testbed) -> MigrationId {
    let order = MigrateVm { destination: None, parameters: None };
    let id = call(testbed, async |api| api.migrate_vm("vm", &order).await).id;
    let phase = || call(testbed, async |api| api.migration(id).await).phase;
    eventually("precopy", || phase() == Phase::Active);
    id
}

fn await_drained(testbed: &Testbed) {
    eventually("the drain", || {
        call(testbed, async |api| api.host("a").await).drain == Some(Drain::Drained)
    });
}

/// Checks every page and promise, and returns how many attempts were made to move the VM.
fn attempts(testbed: &Testbed) -> usize {
    assert_eq!(run::settle(testbed, clock::now() + PATIENCE).unwrap(), []);
    testbed.check_pages();
    let history = testbed.log.read();
    assert_eq!(violations(&testbed.fleet, &history), []);
    history.vms["vm"].attempts.len()
}

fn an_acknowledged_drain_outlives_a_power_cut(store: Store) {
    let testbed = start(store, 5.0, "");
    call(&testbed, async |api| api.cordon("b").await);
    call(&testbed, async |api| api.drain("a").await);
    power_cut(&testbed, || ());
    assert!(call(&testbed, async |api| api.host("b").await).cordoned);
    call(&testbed, async |api| api.uncordon("b").await);
    await_drained(&testbed);
    assert_eq!(attempts(&testbed), 1);
}

fn a_vm_that_died_with_its_host_is_listed_by_every_leader_until_it_is_stopped(store: Store) {
    let testbed = start(store, 5.0, "");
    let states = || -> Vec<_> {
        call(&testbed, async |api| api.vms().await).iter().map(|vm| vm.state).collect()
    };
    power_cut(&testbed, || reboot(&testbed, "a"));
    eventually("the VM to be missed", || states() == [VmState::Failed]);
    call(&testbed, async |api| api.destroy_vm("vm").await);
    power_cut(&testbed, || ());
    assert_eq!(states(), []);
}

fn a_vm_is_unknown_while_it_is_out_of_sight_and_cleared_away_only_once_failed(store: Store) {
    let testbed = start(store, 0.05, "");
    let states = || -> Vec<_> {
        call(&testbed, async |api| api.vms().await).iter().map(|vm| vm.state).collect()
    };
    let stop = || testbed.runtime.block_on(testbed.api.destroy_vm_if_failed("vm"));
    start_slow_move(&testbed);
    power_cut(&testbed, || {
        eventually("the move to end", || testbed.log.read().reports["a"].vms.is_empty());
        freeze(&testbed.host("b").agent);
    });
    assert_eq!(states(), [VmState::Unknown]);
    assert!(stop().unwrap_err().to_string().contains("may be on host `b`"));

    signal(&testbed.host("b").agent, Signal::CONT);
    eventually("the VM to be found", || states() == [VmState::Running]);
    assert!(stop().unwrap_err().to_string().contains("is running on host `b`"));
    assert_eq!(attempts(&testbed), 1);

    reboot(&testbed, "b");
    eventually("the VM to be missed", || states() == [VmState::Failed]);
    stop().unwrap();
    assert_eq!(states(), []);
}

fn the_next_leader_tells_the_same_outcome_though_the_source_has_forgotten_it(store: Store) {
    let testbed = start(store, 0.05, "");
    let id = start_slow_move(&testbed);
    let failure = || call(&testbed, async |api| api.migration(id).await).failure;
    call(&testbed, async |api| api.cancel(id).await);
    eventually("the outcome", || failure().is_some());
    let told = failure();
    power_cut(&testbed, || reboot(&testbed, "a"));
    assert_eq!(failure(), told);
}

fn losing_the_leader_disturbs_no_migration(store: Store) {
    let testbed = start(store, 0.05, "");
    let phases = || -> Vec<_> {
        call(&testbed, async |api| api.migrations().await).iter().map(|it| it.phase).collect()
    };
    call(&testbed, async |api| api.drain("a").await);
    eventually("precopy", || phases() == [Phase::Active]);
    kill_leader(&testbed);
    await_drained(&testbed);
    assert_eq!((phases(), attempts(&testbed)), (vec![Phase::Completed], 1));
}

fn agents_refuse_an_earlier_leader(store: Store) {
    let testbed = start(store, 5.0, "");
    let identity = testbed.trust.identity(&Principal::controller()).unwrap();
    let agent = AgentClient::new("a", testbed.host("a").address, identity.as_ref());
    let report = testbed.runtime.block_on(agent.report()).unwrap();
    let fence = FencingToken {
        term: report.watermark.term,
        store_revision: 0,
        boot_id: report.boot_id,
        until_us: u64::MAX,
    };
    let stop = |vm| testbed.runtime.block_on(agent.fenced(&fence).destroy_vm(vm));
    stop("another").unwrap();

    kill_leader(&testbed);
    testbed.leader().unwrap();
    assert!(stop("vm").unwrap_err().to_string().contains("taken over"));
    assert_eq!(attempts(&testbed), 0);
}

fn a_hook_runs_once_even_if_its_leader_dies(store: Store) {
    let runs = || fs::read_to_string(format!("{DIRECTORY}/runs")).unwrap_or_default();
    // The empty host goes first, and its hook outlives its leader.
    let wait = format!("until [ -e {DIRECTORY}/go ]; do sleep 0.1; done");
    let hook = format!("echo $DECANT_HOST >> {DIRECTORY}/runs; {wait}");
    let testbed = start(store, 5.0, &hook);
    call(&testbed, async |api| api.start_rollout(&StartRollout::default()).await);
    eventually("b's hook", || runs() == "b\n");
    kill_leader(&testbed);
    assert!(call(&testbed, async |api| api.host("b").await).cordoned);
    fs::write(format!("{DIRECTORY}/go"), "").unwrap();
    for host in ["b", "a"] {
        eventually("the hook's end", || stage(&testbed, host) == Stage::Returning);
        // As with a hook that puts its reboot off for a moment.
        std::thread::sleep(Duration::from_secs(2));
        reboot(&testbed, host);
    }
    eventually("the end", || {
        call(&testbed, async |api| api.rollout().await).state == State::Finished
    });
    assert_eq!((&*runs(), attempts(&testbed)), ("b\na\n", 1));
}

fn a_failing_hook_pauses_the_rollout(store: Store) {
    let testbed = start(store, 5.0, "exit 7");
    call(&testbed, async |api| api.start_rollout(&StartRollout::default()).await);
    eventually("the pause", || {
        call(&testbed, async |api| api.rollout().await).state != State::Running
    });
    let reason = "the patch hook ended with exit status: 7".into();
    assert_eq!(stage(&testbed, "b"), Stage::Failed { reason });
    assert!(matches!(call(&testbed, async |api| api.rollout().await).state, State::Paused { .. }));
    assert_eq!(attempts(&testbed), 0);
}

fn a_store_from_an_old_disk_pauses_the_rollout_and_regains_command(store: Store) {
    let (testbed, backup) = (start(store, 5.0, ""), Path::new(DIRECTORY).join("backup"));
    call(&testbed, async |api| api.start_rollout(&StartRollout::default()).await);
    eventually("b's handover", || stage(&testbed, "b") == Stage::Patching);
    power_cut(&testbed, || copy(&Control::disks(), &backup));
    testbed.leader().unwrap();
    power_cut(&testbed, || copy(&backup, &Control::disks()));

    let rollout = call(&testbed, async |api| api.rollout().await);
    assert!(
        matches!(&rollout.state, State::Paused { reason } if reason.contains("older")),
        "{rollout:?}"
    );
    call(&testbed, async |api| api.patch_done("b").await);
    reboot(&testbed, "b");
    eventually("b's return", || stage(&testbed, "b") == Stage::Patched);
    // The store may have missed a drain of `b`, after its return.
    assert!(call(&testbed, async |api| api.host("b").await).cordoned);
    call(&testbed, async |api| api.uncordon("b").await);
    migrate(&testbed, &MigrateVm::default());
}

/// The copy is made under the last leader, so its term is the latest that any agent has seen.
fn a_store_from_before_a_drain_sends_no_vm_to_the_drained_host(store: Store) {
    let (testbed, backup) = (start(store, 5.0, ""), Path::new(DIRECTORY).join("backup"));
    let daemons = || testbed.control.daemons().map(|(_, daemon)| daemon);
    daemons().for_each(freeze);
    copy(&Control::disks(), &backup);
    daemons().for_each(|daemon| signal(daemon, Signal::CONT));
    call(&testbed, async |api| api.drain("a").await);
    await_drained(&testbed);
    assert_eq!(attempts(&testbed), 1);
    power_cut(&testbed, || copy(&backup, &Control::disks()));

    let hosts = call(&testbed, async |api| api.hosts().await);
    assert_eq!(hosts.iter().map(|host| host.cordoned).collect::<Vec<_>>(), [true, false]);
    call(&testbed, async |api| api.uncordon("a").await);
    migrate(&testbed, &MigrateVm::default());
}

fn expect_of_cli(testbed: &Testbed, line: &str, code: i32, words: &str) {
    let output = testbed.cli().unwrap().args(line.split(' ')).output().unwrap();
    let text = crate::support::text(&output);
    assert!(output.status.code() == Some(code) && text.contains(words), "{line}: {text}");
}

fn labels_and_rules_from_the_cli_bind_the_next_leader(store: Store) {
    let testbed = start(store, 5.0, "");
    let expect = |line, code, words| expect_of_cli(&testbed, line, code, words);
    expect("host label a pool=licensed disk=ssd", 0, "disk=ssd,pool=licensed");
    expect("host label a pool=", 2, "cannot be a label's value");
    expect("host label nowhere disk=ssd", 2, "nowhere");
    expect("vm pin nobody", 2, "nobody");
    expect("vm set vm", 2, "say what to set");
    expect("vm pin vm", 0, "yes");
    expect("vm set vm --host-selector disk=ssd --streams 2", 0, "streams=2");
    expect(
        "vm set vm --postcopy force --anti-affinity-group db",
        0,
        "force,postcopy_timeout_ms=30000,streams=2",
    );
    kill_leader(&testbed);
    eventually("the next leader to hear the hosts", || {
        call(&testbed, async |api| api.hosts().await).iter().all(|host| host.reachable)
    });

    expect("vm rules", 0, "force,postcopy_timeout_ms=30000,streams=2");
    expect("vm list --json", 0, "\"db\"");
    expect("vm migrate vm --to b", 3, "pinned");
    expect("vm unpin vm", 0, "no");
    expect("host drain a --dry-run", 3, "has no label `disk=ssd`");
    expect("host label b disk=ssd", 0, "disk=ssd");
    expect("host drain a", 3, "is in no pool, and the VM in pool `licensed`");
    assert_eq!(attempts(&testbed), 0);
    expect("host label a pool-", 0, "host a: disk=ssd");
    expect("host drain a --wait-blocked", 0, "drained");
    expect("host uncordon a", 0, "open");

    expect("vm start other --memory 8MiB --vmm lab --host a", 0, "runs on a");
    expect("vm pin other", 0, "yes");
    expect("host consolidate --dry-run", 0, "Hosts to empty: 1 (b). Moves: 1");
    expect("host consolidate", 0, "1 of 1 hosts emptied");
    expect("host consolidate", 0, "no further host");
    expect("vm unset vm --host-selector --parameters --anti-affinity-group", 0, "vm");
    expect("vm destroy other", 0, "");
    expect("vm rules --json", 0, "[]");
}

fn the_cli_forecasts_runs_and_aborts_a_rollout(store: Store) {
    let testbed = start(store, 5.0, "true");
    let expect = |line, code, words| expect_of_cli(&testbed, line, code, words);
    expect("rollout start nowhere --dry-run", 2, "nowhere");
    expect("rollout start --dry-run --patch-time 10m", 0, "about 20 min. Hosts: 2. Moves: 1.");
    expect("rollout status", 2, "no rollout");
    expect("rollout start --no-reboot", 0, "finished: 2 of 2 hosts patched");
    expect("host cordon a", 0, "cordoned");
    expect("rollout start b --timeout 1s", 124, "goes on");
    expect("rollout status", 0, "vm cannot leave: no other host is open");
    expect("rollout start", 3, "still at work");
    expect("rollout abort", 0, "aborted");
    assert_eq!(attempts(&testbed), 1);
}
