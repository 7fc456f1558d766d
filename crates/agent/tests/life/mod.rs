//! Orderly stops, damaged records and shortages.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use decant_api::agent::boot_of;
use decant_api::{Migration, Milestone, Phase, Postcopy, VmState};
use rustix::fs::{XattrFlags, fgetxattr, getxattr, listxattr, removexattr, setxattr};
use rustix::process::{Resource, Rlimit, prlimit};
use serde_json::json;

use crate::support::{Host, until};
use crate::{hosts, plan, ram, spec, states};

fn refusal_to_start(host: &Host) -> String {
    let agent = host.agent_command();
    let mut limited = Command::new("timeout");
    limited.args(["-s", "KILL", "30"]).arg(agent.get_program()).args(agent.get_args());
    limited.envs(agent.get_envs().filter_map(|(name, value)| Some((name, value?))));
    String::from_utf8_lossy(&limited.output().unwrap().stdout).into()
}

pub const ENTRY_COPY: &str = "trusted.decant.entry";

fn damage_entry_and_copy(host: &Host, vm: &str) {
    let home = host.home(vm);
    ["entry", "listed"].iter().for_each(|file| fs::write(home.join(file), "{").unwrap());
}

#[tokio::test]
async fn a_stopping_agent_ends_a_precopy_and_finishes_a_postcopy() {
    let ([mut a, b], _certs) = hosts(["a", "b"]).await;
    a.reconfigure("bandwidth = '20mbit'").await;
    let mut vm = a.api.start_vm(&spec("vm", 16)).await.unwrap();
    // An agent hangs up on a client whose thread is too busy to answer its pings.
    let (ram, mut noise) = (ram(&a), vec![0u8; 16 << 20]);
    let fill = move || {
        rand::fill(&mut noise[..]);
        ram.write_all_at(&noise, 0).unwrap();
    };
    tokio::task::spawn_blocking(fill).await.unwrap();
    for (id, postcopy, end) in
        [(1, Postcopy::Never, Phase::Failed), (2, Postcopy::Force, Phase::Completed)]
    {
        let mut outgoing = plan(id, &vm, &a, &b);
        let parameters = &mut outgoing.attempt.parameters;
        (parameters.postcopy, parameters.max_downtime_ms) = (postcopy, 10_000);
        parameters.bandwidth = Some(100_000);
        b.api.incoming(&outgoing.attempt).await.unwrap();
        a.api.outgoing(&outgoing).await.unwrap();
        if postcopy == Postcopy::Force {
            a.api.postcopy(outgoing.attempt.id).await.unwrap();
            a.report_when(|report| {
                let mut marks = report.migrations.iter().flat_map(|it| &it.timeline);
                marks.any(|mark| mark.milestone == Milestone::Committed)
            })
            .await;
        }
        a.stop_agent().await;
        if end == Phase::Completed {
            b.report_when(|report| states(report) == [VmState::Running]).await;
        }
        let report = a.restart().await;
        let migration = report.migrations.iter().find(|it| it.id == outgoing.attempt.id);
        let Migration { phase, failure, .. } = migration.unwrap();
        assert_eq!(*phase, end);
        assert!(failure.as_ref().is_none_or(|it| it.message.contains("stopping")), "{failure:?}");
        if end == Phase::Failed {
            _ = b.api.cancel(outgoing.attempt.id).await;
            b.until_bare().await;
            vm.epoch += 1;
        }
    }
}

#[tokio::test]
async fn an_agent_without_threads_refuses_commands_and_goes_on_reporting() {
    let ([mut host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    host.refuse_threads().await;
    let refused = host.api.start_vm(&spec("other", 2)).await.unwrap_err();
    assert!(refused.to_string().contains("cannot start a thread"), "{refused}");
    host.vmms()[0].kill();
    host.report_when(|report| states(report) == [VmState::Failed]).await;
    host.stop_agent().await;
    assert!(fs::read_to_string(host.path("log")).unwrap().contains("some work waits for a thread"));
}

#[tokio::test]
async fn an_old_entry_that_was_put_back_does_not_displace_a_running_vm() {
    let ([mut host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    host.kill_agent();
    let (vmm, entry) = (host.vmms().remove(0), host.home("vm").join("entry"));
    for id in ["0", "f"].map(|digit| digit.repeat(16)) {
        let stale = host.path("state/vms").join(id);
        fs::create_dir(&stale).and_then(|()| fs::copy(&entry, stale.join("entry"))).unwrap();
    }
    assert_eq!(states(&host.restart().await), [VmState::Running]);
    until(async || (host.files("state/vms").len() == 1).then_some(())).await;
    assert!(vmm.is_alive());
}

#[tokio::test]
async fn a_running_vm_whose_entry_is_lost_is_not_killed() {
    let ([mut host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    host.kill_agent();
    let home = host.home("vm");
    fs::remove_file(home.join("entry")).and_then(|()| fs::write(home.join("listed"), "")).unwrap();
    removexattr(&host.files("memory")[0], ENTRY_COPY).unwrap();
    assert!(refusal_to_start(&host).contains("Unrecorded"));
    assert!(host.vmms()[0].is_alive());
}

#[tokio::test]
async fn a_vm_outlives_the_damage_or_loss_of_the_hosts_own_records() {
    let ([mut host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    for file in ["state/epochs", "state/boot"] {
        fs::write(host.path(file), "[").unwrap();
        assert_eq!(states(&host.restart().await), [VmState::Running]);
    }
    fs::remove_file(host.path("state/boot")).unwrap();
    assert_eq!(states(&host.restart().await), [VmState::Running]);
}

#[tokio::test]
async fn an_entry_that_is_damaged_or_lost_is_named_and_restored() {
    let ([mut a, mut b], _certs) = hosts(["a", "b"]).await;
    let vm = a.api.start_vm(&spec("vm", 2)).await.unwrap();
    let entry = a.home("vm").join("entry");
    for damage in [Some("{"), None, Some("")] {
        a.kill_agent();
        damage.map_or_else(|| fs::remove_file(&entry), |text| fs::write(&entry, text)).unwrap();
        assert_eq!(a.restart().await.vms, std::slice::from_ref(&vm));
    }
    assert!(fs::read_to_string(a.path("log")).unwrap().contains("/entry is damaged"));
    let outgoing = plan(1, &vm, &a, &b);
    b.api.incoming(&outgoing.attempt).await.unwrap();
    a.api.outgoing(&outgoing).await.unwrap();
    let arrived = b.report_when(|report| states(report) == [VmState::Running]).await.vms;
    b.kill_agent();
    fs::write(b.home("vm").join("entry"), "{").unwrap();
    assert_eq!(b.restart().await.vms, arrived);
}

/// Enters a domain at `stage` of a migration that release 0.1 left to libvirt, with that `record`.
fn enter_with_a_former_move(host: &Host, stage: &serde_json::Value, record: &str) {
    let (home, id) = (host.path("state/vms/0123456789abcdef"), decant_api::MigrationId(7));
    fs::create_dir_all(&home).unwrap();
    fs::create_dir_all(host.path("state/fallback")).unwrap();
    fs::write(host.path("memory/0123456789abcdef.ram"), "").unwrap();
    fs::write(host.path(&format!("state/fallback/{id}.json")), record).unwrap();
    let entry = json!({
        "spec": { "name": "web", "memory_mib": 1, "vmm": "libvirt" },
        "kind": "libvirt", "epoch": 1, "attempt": id, "stage": stage,
    });
    fs::write(home.join("entry"), entry.to_string()).unwrap();
}

/// Only the record could say whether the domain may already run on the other host.
#[tokio::test]
async fn a_copy_whose_former_move_has_a_damaged_record_is_held_unless_that_move_had_ended() {
    let ([mut host], _certs) = hosts(["a"]).await;
    host.reconfigure("vmm.libvirt = { socket = '/nowhere' }").await;
    for (stage, state) in [
        (json!("leaving"), VmState::Held),
        (json!("incoming"), VmState::Held),
        (json!({ "held": "in doubt" }), VmState::Held),
        (json!("running"), VmState::Running),
    ] {
        host.kill_agent();
        enter_with_a_former_move(&host, &stage, "{");
        assert_eq!(states(&host.restart().await), [state], "{stage}");
    }
}

#[tokio::test]
async fn a_former_move_keeps_its_outcome_and_is_in_doubt_if_it_has_none() {
    use decant_api::VmOutcome::{InDoubt, Stayed};
    let ([mut host], _certs) = hosts(["a"]).await;
    host.reconfigure("vmm.libvirt = { socket = '/nowhere' }").await;
    let failed = |fate| json!({ "kind": "host", "fate": fate, "message": "why" });
    for (copy, phase, failure, expected) in [
        ("held", "failed", failed("in-doubt"), (VmState::Held, InDoubt)),
        ("leaving", "active", json!(null), (VmState::Held, InDoubt)),
        ("running", "failed", failed("stayed"), (VmState::Running, Stayed)),
    ] {
        let mut record: serde_json::Value =
            serde_json::from_str(include_str!("former-move.json")).unwrap();
        record["copy"] = copy.into();
        (record["migration"]["phase"], record["migration"]["failure"]) = (phase.into(), failure);
        host.kill_agent();
        enter_with_a_former_move(&host, &json!("leaving"), &record.to_string());
        let report = host.restart().await;
        let outcome = report.migrations[0].failure.as_ref().unwrap().vm_outcome;
        assert_eq!((states(&report)[0], outcome), expected, "{copy}");
    }
}

/// Its marker on the RAM file still says that the guest may run elsewhere.
#[tokio::test]
async fn a_committed_source_whose_record_cannot_be_true_is_held() {
    let ([mut a, b], _certs) = hosts(["a", "b"]).await;
    let vm = a.api.start_vm(&spec("vm", 2)).await.unwrap();
    let outgoing = plan(1, &vm, &a, &b);
    b.api.incoming(&outgoing.attempt).await.unwrap();
    let home = b.home("vm");
    fs::write(home.join("hold-resume"), "").unwrap();
    a.api.outgoing(&outgoing).await.unwrap();
    until(async || fs::read_to_string(home.join("call")).ok().filter(|it| it == "resume")).await;
    a.kill_agent();
    let path = a.path(&format!("state/engine/{}.json", outgoing.attempt.id));
    let mut record: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    record["address"].take();
    fs::write(path, record.to_string()).unwrap();
    assert_eq!(states(&a.restart().await), [VmState::Held]);
}

#[tokio::test]
async fn a_damaged_entry_is_named() {
    let ([mut host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    host.kill_agent();
    damage_entry_and_copy(&host, "vm");
    removexattr(&host.files("memory")[0], ENTRY_COPY).unwrap();
    assert!(refusal_to_start(&host).contains("/entry is damaged"));
    assert!(host.vmms()[0].is_alive());
}

#[tokio::test]
async fn a_running_vm_with_a_damaged_entry_and_no_ram_file_is_not_killed() {
    let ([mut host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    host.kill_agent();
    let vmm = host.vmms().remove(0);
    damage_entry_and_copy(&host, "vm");
    fs::remove_file(host.files("memory").remove(0)).unwrap();
    let said = refusal_to_start(&host);
    assert!(vmm.is_alive(), "recovery killed a running VM");
    assert!(said.contains("/entry is damaged"), "{said}");
}

#[tokio::test]
async fn an_entry_and_its_copy_that_are_both_damaged_or_lost_are_restored_from_the_ram_file() {
    let ([mut host], _certs) = hosts(["a"]).await;
    for name in ["damaged", "sound"] {
        host.api.start_vm(&spec(name, 2)).await.unwrap();
    }
    host.kill_agent();
    damage_entry_and_copy(&host, "damaged");
    assert_eq!(states(&host.restart().await), [VmState::Running; 2]);
    host.kill_agent();
    let home = host.home("damaged");
    ["entry", "listed"].iter().for_each(|file| fs::remove_file(home.join(file)).unwrap());
    assert_eq!(states(&host.restart().await), [VmState::Running; 2]);
}

#[tokio::test]
async fn a_vm_whose_whole_directory_is_gone_is_listed_and_keeps_no_other_from_moving() {
    let ([mut a, b], _certs) = hosts(["a", "b"]).await;
    let lost = a.api.start_vm(&spec("lost", 2)).await.unwrap();
    let sound = a.api.start_vm(&spec("sound", 2)).await.unwrap();
    a.kill_agent();
    let vmm = decant_vmm::Process::find(&a.home("lost")).unwrap().unwrap();
    fs::remove_dir_all(a.home("lost")).unwrap();
    if a.refuses_to_start("Unrecorded").await {
        vmm.kill();
        panic!("a VM with no directory stops the whole agent");
    }
    assert_eq!(states(&a.restart().await), [VmState::Running; 2]);

    let refusal = a.api.outgoing(&plan(1, &lost, &a, &b)).await.unwrap_err();
    assert!(refusal.to_string().contains("is gone") && vmm.is_alive(), "{refusal}");
    let outgoing = plan(2, &sound, &a, &b);
    b.api.incoming(&outgoing.attempt).await.unwrap();
    a.api.outgoing(&outgoing).await.unwrap();
    b.report_when(|report| states(report) == [VmState::Running]).await;
    a.api.destroy_vm("lost").await.unwrap();
    a.until_bare().await;
    assert!(!vmm.is_alive());
}

/// As on a tmpfs that has no extended attributes.
fn remove_attributes(file: &Path) {
    let mut names = [0; 1024];
    let length = listxattr(file, &mut names).unwrap();
    let names = names[..length].split(|&byte| byte == 0);
    names.filter(|it| it.starts_with(b"trusted.")).for_each(|it| removexattr(file, it).unwrap());
}

/// Gives the host two new directories. The tmpfs is the same.
fn change_directories(host: &Host) {
    let config = fs::read_to_string(host.path("config")).unwrap();
    let config = config.replace("/state\"", "/state2\"").replace("/memory\"", "/memory/2\"");
    fs::create_dir(host.path("memory/2")).unwrap();
    fs::write(host.path("config"), config).unwrap();
}

/// Whether the agent refuses to start after `harm`, which is given a running VM's directory and RAM file.
async fn refuses_after(harm: impl Fn(&Host, &Path, &Path)) -> bool {
    let ([mut host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    host.kill_agent();
    let vmm = host.vmms().remove(0);
    harm(&host, &host.home("vm"), &host.files("memory")[0]);
    let (has_refused, is_alive) = (host.refuses_to_start("Unrecorded").await, vmm.is_alive());
    vmm.kill();
    vmm.reap();
    assert!(is_alive, "recovery killed a running VM");
    assert_eq!(host.restart().await.vms, []);
    has_refused
}

#[tokio::test]
async fn h15_a_host_whose_directories_were_both_emptied_does_not_pass_for_empty() {
    for (is_unmarked, is_home_left) in [(false, false), (true, false), (false, true)] {
        let empty = |_: &Host, home: &Path, ram: &Path| {
            if is_unmarked {
                remove_attributes(ram);
            }
            fs::remove_dir_all(home).and_then(|()| fs::remove_file(ram)).unwrap();
            // `rm` cannot remove a QEMU's, which has mount points.
            if is_home_left {
                fs::create_dir(home).unwrap();
            }
        };
        assert!(refuses_after(empty).await, "{is_unmarked}, {is_home_left}");
    }
}

#[tokio::test]
async fn h15_a_host_whose_directories_were_both_changed_does_not_pass_for_empty() {
    assert!(refuses_after(|host, _, _| change_directories(host)).await);
}

#[tokio::test]
async fn h15_another_agents_vm_does_not_keep_an_agent_from_starting() {
    let (([mut host], _certs), ([mut namesake], _others)) =
        (hosts(["a"]).await, hosts(["a"]).await);
    namesake.api.start_vm(&spec("vm", 2)).await.unwrap();
    namesake.kill_agent();
    fs::remove_file(&namesake.files("memory")[0]).unwrap();
    assert!(!host.refuses_to_start("Unrecorded").await);
}

#[tokio::test]
async fn a_host_whose_name_was_changed_with_both_directories_does_not_pass_for_empty() {
    let rename = |host: &Host, _: &Path, ram: &Path| {
        let mut mark = [0; 1024];
        let length = getxattr(ram, "trusted.decant.listed", &mut mark).unwrap();
        let mark = [b"former-", &mark[..length]].concat();
        setxattr(ram, "trusted.decant.listed", &mark, XattrFlags::empty()).unwrap();
        change_directories(host);
    };
    assert!(refuses_after(rename).await, "the host passes for empty");
}

#[tokio::test]
async fn h16_a_running_vm_whose_directory_is_put_back_to_its_launch_is_not_killed() {
    let put_back = |_: &Host, home: &Path, ram: &Path| {
        ["entry", "listed"].iter().for_each(|file| fs::remove_file(home.join(file)).unwrap());
        removexattr(ram, ENTRY_COPY).unwrap();
    };
    assert!(refuses_after(put_back).await);
}

#[tokio::test]
async fn h16_a_running_vm_with_a_lost_entry_and_no_ram_file_is_not_killed() {
    let lose = |_: &Host, home: &Path, ram: &Path| {
        fs::remove_file(home.join("entry")).and_then(|()| fs::remove_file(ram)).unwrap();
        fs::write(home.join("listed"), "").unwrap();
    };
    assert!(refuses_after(lose).await);
}

/// Otherwise an agent that died while it removed a copy would keep the next from starting.
#[tokio::test]
async fn h16_a_ram_files_mark_goes_with_the_entry() {
    let ([host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    let ram = ram(&host);
    let is_marked = || fgetxattr(&ram, "trusted.decant.listed", &mut [0; 1024]).is_ok();
    assert!(is_marked());
    // With no descriptor to spare the agent cannot delete the file, which could otherwise come first.
    let none = Rlimit { current: Some(3), maximum: Some(3) };
    prlimit(Some(host.agent_pid()), Resource::Nofile, none).unwrap();
    host.api.destroy_vm("vm").await.unwrap();
    assert!(!is_marked());
}

#[tokio::test]
async fn h17_the_loss_of_the_hosts_records_is_told_and_does_not_pass_for_a_reboot() {
    let ([mut host], _certs) = hosts(["a"]).await;
    let harms: [fn(&Host) -> std::io::Result<()>; 3] = [
        |host| fs::write(host.path("state/boot"), ""),
        |host| fs::write(host.path("state/boot"), r#"["an earlier kernel", "an earlier boot"]"#),
        |host| {
            fs::remove_dir_all(host.path("state"))?;
            fs::remove_file(host.path("memory/memory.lock"))
        },
    ];
    for harm in harms {
        let before = host.api.report().await.unwrap().boot_id;
        host.kill_agent();
        harm(&host).unwrap();
        let after = host.restart().await.boot_id;
        assert_eq!(boot_of(&after), boot_of(&before), "it passes for a reboot");
        assert_ne!(after, before, "the records pass for kept");
        assert_eq!(host.restart().await.boot_id, after);
    }
}

#[tokio::test]
async fn a_change_of_both_directories_does_not_pass_for_a_reboot() {
    let ([mut host], _certs) = hosts(["a"]).await;
    let before = host.api.report().await.unwrap().boot_id;
    change_directories(&host);
    assert_eq!(boot_of(&host.restart().await.boot_id), boot_of(&before), "it passes for a reboot");
}

#[tokio::test]
async fn a_boot_id_that_was_drawn_at_random_lasts_until_the_host_reboots() {
    let ([mut host], _certs) = hosts(["a"]).await;
    let kernel = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    assert_eq!(boot_of(&host.api.report().await.unwrap().boot_id), kernel.trim());
    let store = |host: &Host, kernel: &str| {
        let record = serde_json::to_vec(&(kernel, "0123456789abcdef")).unwrap();
        setxattr(host.path("memory"), "trusted.decant.boot", &record, XattrFlags::empty()).unwrap();
        fs::write(host.path("state/boot"), record).unwrap();
    };
    store(&host, &kernel);
    assert_eq!(host.restart().await.boot_id, "0123456789abcdef");
    fs::remove_file(host.path("state/boot")).unwrap();
    assert_eq!(boot_of(&host.restart().await.boot_id), "0123456789abcdef");
    store(&host, "an earlier kernel");
    assert_eq!(boot_of(&host.restart().await.boot_id), kernel.trim());
}

#[tokio::test]
async fn a_copy_that_could_not_be_removed_for_lack_of_descriptors_is_removed_later() {
    let ([host], _certs) = hosts(["a"]).await;
    host.api.start_vm(&spec("vm", 2)).await.unwrap();
    let (agent, maximum) =
        (Some(host.agent_pid()), rustix::process::getrlimit(Resource::Nofile).maximum);
    // The client's connection is open already.
    let plenty = prlimit(agent, Resource::Nofile, Rlimit { current: Some(3), maximum }).unwrap();
    host.api.destroy_vm("vm").await.unwrap();
    let has_failed =
        || fs::read_to_string(host.path("log")).unwrap().contains("cannot remove a VM's files");
    until(async || has_failed().then_some(())).await;
    prlimit(agent, Resource::Nofile, plenty).unwrap();
    host.until_bare().await;
}

#[tokio::test]
async fn a_vms_own_brownout_goal_is_kept_where_the_first_release_does_not_refuse_it() {
    let ([mut host], _certs) = hosts(["a"]).await;
    let mut spec = spec("vm", 2);
    spec.parameters.max_brownout_ms = 7;
    host.api.start_vm(&spec).await.unwrap();
    let entry = fs::read(host.home("vm").join("entry")).unwrap();
    let entry: serde_json::Value = serde_json::from_slice(&entry).unwrap();
    let goals = entry["spec"]["goals"].as_object().unwrap();
    assert!(!goals.contains_key("max_brownout_ms"), "the first release refuses this entry");
    assert_eq!(host.restart().await.vms[0].spec, spec);
}
