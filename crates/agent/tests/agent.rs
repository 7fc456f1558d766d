//! The agent through its API, as a process that can be killed.

mod committed;
mod guard;
mod hostile;
mod life;
mod neighbours;
mod support;

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::time::Duration;

use decant_api::agent::{Attempt, Outgoing, Report};
use decant_api::{MigrationId, Parameters, Phase, ProblemKind, Vm, VmSpec, VmState};
use decant_http::Error;
use decant_trust::Principal;
use support::{Host, until};
use tempfile::TempDir;

async fn hosts<const N: usize>(names: [&'static str; N]) -> ([Host; N], TempDir) {
    let (mut hosts, certs) = (Vec::new(), tempfile::tempdir().unwrap());
    for name in names {
        hosts.push(Host::start(name, certs.path()).await);
    }
    (hosts.try_into().ok().unwrap(), certs)
}

fn spec(name: &str, memory_mib: u64) -> VmSpec {
    VmSpec::new(name, memory_mib, "idle")
}

fn plan(id: u64, vm: &Vm, from: &Host, to: &Host) -> Outgoing {
    let attempt = Attempt {
        id: MigrationId(id),
        ticket: format!("{id:032x}"),
        vm: vm.spec.clone(),
        epoch: vm.epoch + 1,
        source: from.name.into(),
        destination: to.name.into(),
        parameters: Parameters { streams: 2, ..Parameters::default() },
        timed_by_controller: false,
    };
    Outgoing { attempt, address: to.streams() }
}

#[track_caller]
fn refusal<T: std::fmt::Debug>(outcome: Result<T, Error>) -> ProblemKind {
    match outcome {
        Err(Error::Refused(problem)) => problem.kind,
        other => panic!("not refused: {other:?}"),
    }
}

fn states(report: &Report) -> Vec<VmState> {
    report.vms.iter().map(|vm| vm.state).collect()
}

fn ram(host: &Host) -> File {
    let [path] = &host.files("memory")[..] else { panic!("not one file") };
    File::options().read(true).write(true).open(path).unwrap()
}

#[tokio::test]
async fn a_vm_moves_and_every_command_can_be_repeated() {
    let ([mut a, b], _certs) = hosts(["a", "b"]).await;
    let spec = spec("vm", 8);
    let (vm, again) = tokio::join!(a.api.start_vm(&spec), a.api.start_vm(&spec));
    let vm = vm.unwrap();
    assert_eq!((&vm, a.vmms().len()), (&again.unwrap(), 1));
    assert_eq!(ram(&a).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    ram(&a).write_all_at(b"cargo", 5 << 20).unwrap();

    let (outgoing, mut watch) = (plan(1, &vm, &a, &b), a.api.watch().await.unwrap());
    for _ in 0..2 {
        b.api.incoming(&outgoing.attempt).await.unwrap();
        a.api.outgoing(&outgoing).await.unwrap();
    }
    loop {
        let report = watch.next().await.unwrap();
        if report.migrations.iter().any(|migration| migration.phase.is_over()) {
            assert_eq!((report.migrations[0].phase, report.vms), (Phase::Completed, vec![]));
            break;
        }
    }
    b.report_when(|report| states(report) == [VmState::Running]).await;
    let mut cargo = [0; 5];
    ram(&b).read_exact_at(&mut cargo, 5 << 20).unwrap();
    assert_eq!(&cargo, b"cargo");
    a.until_bare().await;

    a.restart().await;
    assert_eq!(a.api.outgoing(&outgoing).await.unwrap().phase, Phase::Completed);
    assert_eq!(a.api.report().await.unwrap().highest_epoch, outgoing.attempt.epoch);
    let stale = Attempt { epoch: vm.epoch, ..plan(2, &vm, &b, &a).attempt };
    assert_eq!(refusal(a.api.incoming(&stale).await), ProblemKind::Conflict);
    for _ in 0..2 {
        b.api.destroy_vm("vm").await.unwrap();
    }
    b.until_bare().await;
}

#[tokio::test]
async fn only_what_fits_and_is_allowed_is_admitted() {
    let ([host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("sparse", 40)).await.unwrap();
    // Its file is still empty, but may yet take half of the tmpfs.
    assert_eq!(refusal(host.api.start_vm(&spec("more", 40)).await), ProblemKind::NoRoom);
    let shell = VmSpec { vmm: "/bin/sh".into(), ..spec("more", 2) };
    assert_eq!(refusal(host.api.start_vm(&shell).await), ProblemKind::Invalid);

    let operator = host.api_as(&Principal::Operator("o".into()));
    assert_eq!(refusal(operator.destroy_vm("sparse").await), ProblemKind::Forbidden);
    assert_eq!(states(&operator.report().await.unwrap()), [VmState::Running]);

    ram(&host).write_all_at(&vec![1; 40 << 20], 0).unwrap();
    host.api.destroy_vm("sparse").await.unwrap();
    host.api.start_vm(&spec("more", 70)).await.unwrap();
}

#[tokio::test]
async fn every_guest_that_was_admitted_can_fill_all_its_holes() {
    let ([a, b], _certs) = hosts(["a", "b"]).await;
    let outgoing = plan(1, &a.api.start_vm(&spec("moved", 21)).await.unwrap(), &a, &b);
    b.api.incoming(&outgoing.attempt).await.unwrap();
    let mut admitted = 1;
    while b.api.start_vm(&spec(&format!("vm{admitted}"), 3)).await.is_ok() {
        admitted += 1;
    }
    assert_eq!(admitted, 10, "of 80 MiB, the first takes 24 and each other 6");
    a.api.outgoing(&outgoing).await.unwrap();
    b.report_when(|report| states(report) == [VmState::Running; 10]).await;

    for path in b.files("memory") {
        let ram = File::options().write(true).open(path).unwrap();
        ram.write_all_at(&vec![1; ram.metadata().unwrap().len() as usize], 0).unwrap();
    }
}

/// A tmpfs reserves nothing for a hole. A guest that made this write would get `SIGBUS`.
#[tokio::test]
#[should_panic(expected = "No space left on device")]
async fn known_issue_k19_another_file_cannot_take_the_room_of_a_guests_holes() {
    let ([a], _certs) = hosts(["a"]).await;
    a.api.start_vm(&spec("vm", 32)).await.unwrap();
    let path =
        a.files("memory").into_iter().find(|it| it.extension().is_some_and(|it| it == "ram"));
    let path = path.unwrap();
    _ = fs::write(path.with_file_name("other"), vec![1; 80 << 20]);
    let ram = File::options().write(true).open(path).unwrap();
    ram.write_all_at(&vec![1; 32 << 20], 0).unwrap();
}

#[tokio::test]
async fn a_vmm_is_told_its_migration_and_epoch() {
    let ([a, b], _certs) = hosts(["a", "b"]).await;
    let vm = a.api.start_vm(&spec("vm", 2)).await.unwrap();
    let attempt = plan(7, &vm, &a, &b).attempt;
    b.api.incoming(&attempt).await.unwrap();
    let told = |host: &Host| {
        let pid = host.pid_of("vm").as_raw_pid();
        let variables = fs::read_to_string(format!("/proc/{pid}/environ")).unwrap();
        let launch = variables.split('\0').find_map(|it| it.strip_prefix("DECANT_LAUNCH="));
        let launch: serde_json::Value = serde_json::from_str(launch.unwrap()).unwrap();
        (launch["migration"].as_str().map(String::from), launch["epoch"].as_u64())
    };
    assert_eq!(told(&a), (None, Some(vm.epoch)));
    assert_eq!(told(&b), (Some(attempt.id.to_string()), Some(attempt.epoch)));
}

#[tokio::test]
async fn an_agent_that_may_not_lock_its_memory_warns_and_takes_a_vm() {
    let ([a, mut b], _certs) = hosts(["a", "b"]).await;
    b.restart_under(&["prlimit", "--memlock=65536", "setpriv", "--bounding-set=-ipc_lock"]).await;
    let has_warned = |host: &Host| {
        fs::read_to_string(host.path("log")).unwrap().contains("cannot lock the agent's memory")
    };
    assert_eq!([&a, &b].map(has_warned), [false, true]);

    let outgoing = plan(1, &a.api.start_vm(&spec("vm", 8)).await.unwrap(), &a, &b);
    b.api.incoming(&outgoing.attempt).await.unwrap();
    a.api.outgoing(&outgoing).await.unwrap();
    b.report_when(|report| states(report) == [VmState::Running]).await;
}

#[tokio::test]
async fn an_agent_under_a_filter_that_refuses_mlock_and_munlock_takes_a_vm() {
    let ([a, mut b], scratch) = hosts(["a", "b"]).await;
    let filter = scratch.path().join("filter");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/no_mlock.c");
    let built = std::process::Command::new("cc").arg(source).arg("-o").arg(&filter).status();
    assert!(built.unwrap().success());
    b.restart_under(&[filter.to_str().unwrap()]).await;

    let outgoing = plan(1, &a.api.start_vm(&spec("vm", 8)).await.unwrap(), &a, &b);
    b.api.incoming(&outgoing.attempt).await.unwrap();
    a.api.outgoing(&outgoing).await.unwrap();
    b.report_when(|report| states(report) == [VmState::Running]).await;
}

#[tokio::test]
async fn a_host_with_a_domain_that_its_agent_does_not_list_is_not_idle() {
    let ([mut host], _certs) = hosts(["a"]).await;
    let script = "mount -t tmpfs run /run; mkdir -p /run/libvirt/qemu
        echo 1 >/run/libvirt/qemu/web.pid; exec \"$@\"";
    host.restart_under(&["unshare", "--mount", "sh", "-ec", script, "sh"]).await;
    let report = host.api.report().await.unwrap();
    assert!(report.watermark.busy > 0 && report.unlisted.unwrap().contains("`web`"));
}

#[tokio::test]
async fn only_the_end_of_a_vmms_log_is_kept() {
    let ([host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    let log = host.files("state/vms")[0].join("log");
    fs::write(&log, vec![b'x'; 16 << 20]).unwrap();
    until(async || (log.metadata().unwrap().blocks() * 512 <= 4 << 20).then_some(())).await;
}

#[tokio::test]
async fn a_guest_that_exits_is_shown_as_failed_whether_or_not_the_agent_was_there() {
    let ([mut host], _certs) = hosts(["a"]).await;
    for name in ["one", "two"] {
        host.api.start_vm(&spec(name, 2)).await.unwrap();
    }
    let vmms = host.vmms();
    vmms[0].kill();
    host.report_when(|report| states(report).contains(&VmState::Failed)).await;
    host.kill_agent();
    vmms[1].kill();
    vmms[1].reap();
    assert_eq!(states(&host.restart().await), [VmState::Failed; 2]);
    until(async || host.files("memory").is_empty().then_some(())).await;
}

#[tokio::test]
async fn a_restart_keeps_running_vms_and_clears_away_half_made_ones() {
    let ([mut host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    let before = host.api.report().await.unwrap();
    let (api, mute) = (host.api.clone(), VmSpec { vmm: "mute".into(), ..spec("half", 2) });
    tokio::spawn(async move { api.start_vm(&mute).await });
    let vmms = until(async || Some(host.vmms()).filter(|vmms| vmms.len() == 2)).await;

    let after = host.restart().await;
    assert_eq!((after.boot_id, after.vms), (before.boot_id, before.vms));
    until(async || (host.files("state/vms").len() == 1).then_some(())).await;
    assert_eq!(vmms.iter().filter(|vmm| vmm.is_alive()).count(), 1);
    assert_eq!(host.files("memory").len(), 1);
}

#[tokio::test]
async fn a_host_passes_for_empty_only_if_it_is() {
    let ([mut host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    let (before, vmm) = (host.api.report().await.unwrap(), host.vmms().remove(0));
    host.kill_agent();
    let claim_reboot = |host: &Host| {
        fs::write(host.path("state/boot"), r#"["another kernel", "another boot"]"#).unwrap()
    };
    claim_reboot(&host);
    assert_eq!(states(&host.restart().await), [VmState::Running]);

    host.kill_agent();
    claim_reboot(&host);
    rustix::fs::removexattr(&host.files("memory")[0], life::ENTRY_COPY).unwrap();
    let refusal = host.agent_command().output();
    vmm.kill();
    vmm.reap();
    assert!(String::from_utf8_lossy(&refusal.unwrap().stdout).contains("Unrecorded"));

    let after = host.restart().await;
    assert!(after.vms.is_empty() && after.boot_id != before.boot_id);
    host.until_bare().await;
}

#[tokio::test]
async fn killing_an_agent_at_any_instant_of_a_move_leaves_one_copy() {
    let (mut hosts, _certs) = hosts(["a", "b"]).await;
    let (mut vm, mut here) = (hosts[0].api.start_vm(&spec("vm", 8)).await.unwrap(), 0);
    for id in 0..60 {
        let outgoing = plan(id, &vm, &hosts[here], &hosts[1 - here]);
        let [from, to] = [here, 1 - here].map(|index| hosts[index].api.clone());
        let commands = tokio::spawn(async move {
            to.incoming(&outgoing.attempt).await?;
            from.outgoing(&outgoing).await
        });
        tokio::time::sleep(Duration::from_millis(id / 2)).await;
        hosts[id as usize % 2].restart().await;
        if commands.await.unwrap().is_err() {
            // As a controller would. It is refused if there is no such attempt, or it is committed.
            let _ = hosts[1 - here].api.cancel(MigrationId(id)).await;
        }
        vm = until(async || {
            let [a, b] = [hosts[0].api.report().await.ok()?, hosts[1].api.report().await.ok()?];
            let [copy] = <[Vm; 1]>::try_from([a.vms, b.vms].concat()).ok()?;
            (copy.state == VmState::Running).then_some(copy)
        })
        .await;
        here = usize::from(vm.host == "b");
        hosts[1 - here].until_bare().await;
    }
}

#[tokio::test]
async fn an_impossible_epoch_is_forgotten_at_a_restart_and_refused_from_then_on() {
    let ([mut a, b], _certs) = hosts(["a", "b"]).await;
    let newest = format!(r#"{{"epoch":{},"attempts":[],"seen_as":1}}"#, u64::MAX);
    let poisoned = format!(r#"{{"vms":{{"vm":{newest}}},"attempts_seen":1}}"#);
    fs::write(a.path("state/epochs"), poisoned).unwrap();
    assert_eq!(a.restart().await.highest_epoch, 0);

    let vm = b.api.start_vm(&spec("vm", 2)).await.unwrap();
    let honest = plan(2, &vm, &b, &a).attempt;
    let impossible = Attempt { id: MigrationId(1), epoch: u64::MAX, ..honest.clone() };
    assert_eq!(refusal(a.api.incoming(&impossible).await), ProblemKind::Conflict);
    a.api.incoming(&honest).await.unwrap();
}

#[tokio::test]
async fn a_cancel_at_the_destination_is_not_blamed_on_an_operator() {
    let ([a, b], _certs) = hosts(["a", "b"]).await;
    let attempt = plan(1, &a.api.start_vm(&spec("vm", 2)).await.unwrap(), &a, &b).attempt;
    b.api.incoming(&attempt).await.unwrap();
    b.api.cancel(attempt.id).await.unwrap();
    let report = b.report_when(|report| report.migrations[0].phase.is_over()).await;
    let message = &report.migrations[0].failure.as_ref().unwrap().message;
    assert!(message.starts_with("cancelled by the controller"), "{message}");
}

#[tokio::test]
async fn a_refusal_for_lack_of_space_names_the_directory() {
    let ([mut host], _certs) = hosts(["a"]).await;
    let state = host.path("state");
    let run = |program, flags: &[&str]| {
        assert!(
            std::process::Command::new(program).args(flags).arg(&state).status().unwrap().success()
        )
    };
    host.kill_agent();
    run("mount", &["-t", "tmpfs", "-o", "size=64K", "tmpfs"]);
    host.restart().await;
    fs::write(state.join("filler"), [1; 1 << 16]).unwrap_err();
    let answer = host.api.start_vm(&spec("vm", 2)).await;
    run("umount", &["--lazy"]);
    let message = answer.unwrap_err().to_string();
    assert!(message.contains(&format!("`state_dir` ({}) is full", state.display())), "{message}");
}
