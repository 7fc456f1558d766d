//! Nothing that one guest or its VMM does stops the agent or another guest. These run a real QEMU.

mod limits;
mod site;

use std::fs;
use std::process::Command;
use std::time::Duration;

use decant_api::{VmOutcome, VmState};
use decant_vmm::Monitor;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use self::site::{EVIL, Site};
use crate::states;
use crate::support::{Host, until};

/// Longer than the agent's interval between two trims of a log.
const TRIM_TIME: Duration = Duration::from_millis(1500);

#[tokio::test]
async fn an_escaped_guest_cannot_stall_a_write_to_hold_a_files_lock() {
    let mut site = Site::start("").await;
    let (victim, _) = (site.boot("victim").await, site.boot(EVIL).await);
    let result = site.escape("hold-log").await;
    tokio::time::sleep(TRIM_TIME).await;
    site.migrate(&victim).await;
    site.a.restart().await;
    assert_eq!(result, "Operation not permitted");
}

#[tokio::test]
async fn the_tmpfs_cannot_be_unmounted_under_a_running_guest() {
    let mut site = Site::start("").await;
    site.boot("vm").await;
    site.a.kill_agent();
    let unmounted = Command::new("umount").arg(site.a.path("memory")).status().unwrap();
    assert!(!unmounted.success());
}

#[tokio::test]
async fn the_agent_neither_waits_for_a_locked_log_nor_is_kept_from_exiting() {
    let mut site = Site::start("").await;
    let (victim, _) = (site.boot("victim").await, site.boot("stuck").await);
    site.a.kill_agent();
    let mut holders = Vec::new();
    for file in ["log", "console"].map(|name| site.a.home("stuck").join(name)) {
        fs::write(&file, vec![b'x'; 1 << 20]).unwrap();
        holders.push(site.hold(&file).await);
    }
    for _ in 0..2 {
        site.a.restart().await;
        tokio::time::sleep(TRIM_TIME).await;
    }
    site.migrate(&victim).await;
    site.a.api.destroy_vm("stuck").await.unwrap();
    site.a.until_bare().await;
}

#[tokio::test]
async fn a_destination_writes_to_no_file_that_its_qemu_can_lock() {
    let site = Site::start("").await;
    let vm = site.boot("vm").await;
    fs::write(site.a.home("vm").join("console"), "before the move").unwrap();
    let outgoing = site.offer(&vm).await;
    let (home, pid) = (site.b.home("vm"), site.b.pid_of("vm").as_raw_pid());
    let _console = site.hold(&home.join("console")).await;
    let _state = site.hold(format!("/proc/{pid}/root{}/state", home.display()).as_ref()).await;
    site.send(&outgoing).await;
    assert_eq!(site.b.api.console("vm", 0).await.unwrap().text, "before the move");
}

#[tokio::test]
async fn the_agent_starts_beside_a_vmm_that_has_closed_its_userfaultfd() {
    let mut site = Site::start("").await;
    let (victim, evil) = (site.boot("victim").await, site.boot(EVIL).await);
    assert_eq!(site.escape("close-userfaultfd").await, "done");
    let listed = site.a.restart().await.vms.remove(0);
    assert_eq!((&*listed.spec.name, listed.state), (EVIL, VmState::Running));
    assert!(listed.reason.unwrap().contains("it holds no userfaultfd"));

    let outgoing = crate::plan(rand::random(), &evil, &site.a, &site.b);
    let refusal = site.a.api.outgoing(&outgoing).await.unwrap_err().to_string();
    assert!(
        refusal.contains("no userfaultfd") && refusal.contains("decant vm destroy"),
        "{refusal}"
    );
    site.migrate(&victim).await;
    site.a.api.destroy_vm(EVIL).await.unwrap();
    site.a.until_bare().await;
}

#[tokio::test]
async fn a_move_is_abandoned_if_the_next_agent_finds_no_userfaultfd() {
    let mut site = Site::start("").await;
    let outgoing = site.offer(&site.boot(EVIL).await).await;
    assert_eq!(site.escape("close-userfaultfd").await, "done");
    // So that the move cannot end first. The agent still has its copy of the userfaultfd.
    kill_process(site.b.agent_pid(), Signal::STOP).unwrap();
    site.a.api.outgoing(&outgoing).await.unwrap();
    site.a.restart().await;
    let report = site.a.report_when(|report| states(report) == [VmState::Running]).await;
    assert_eq!(report.migrations[0].failure.as_ref().unwrap().vm_outcome, VmOutcome::Stayed);
    assert!(report.vms[0].reason.as_ref().unwrap().contains("it holds no userfaultfd"));
}

/// Each would keep a waiting agent for 30 s, and a test waits 60 s at most.
#[tokio::test]
async fn the_agent_starts_beside_frozen_vmms_that_it_has_to_resume() {
    const NAMES: [&str; 3] = ["one", "two", "three"];
    let mut site = Site::start("").await;
    for name in NAMES {
        site.boot(name).await;
    }
    site.a.kill_agent();
    for name in NAMES {
        let path = site.a.home(name).join("entry");
        let entry = fs::read_to_string(&path).unwrap();
        fs::write(path, entry.replace(r#""stage":"running""#, r#""stage":"resuming""#)).unwrap();
        kill_process(site.a.pid_of(name), Signal::STOP).unwrap();
    }
    assert_eq!(states(&site.a.restart().await), [VmState::Held; 3]);
    site.a.api.destroy_vm("one").await.unwrap();
    for name in &NAMES[1..] {
        kill_process(site.a.pid_of(name), Signal::CONT).unwrap();
    }
    site.a.report_when(|report| states(report) == [VmState::Running; 2]).await;
}

#[tokio::test]
async fn an_escaped_guest_cannot_lock_others_out_of_the_images_that_they_share() {
    let site = Site::start("").await;
    site.run("truncate -s 1M base shared");
    let boot = async |name| {
        site.run(&format!("qemu-img create -u -f qcow2 -F raw -b base {name} 1M"));
        let (backing, cache) = (json!([{ "path": site.path("base") }]), "writeback");
        let disks = json!([
            { "path": site.path(name), "format": "qcow2", "cache": cache, "backing": backing },
            { "path": site.path("shared"), "cache": cache, "read_only": true },
        ]);
        site.boot_with(name, disks).await
    };
    let (victim, _) = (boot("victim").await, boot(EVIL).await);
    assert_eq!(site.escape("lock-images").await, "done");
    site.migrate(&victim).await;
    boot("latecomer").await;

    // The victim's locks alone still keep a writer out.
    for name in [EVIL, "latecomer"] {
        site.a.api.destroy_vm(name).await.unwrap();
    }
    site.a.until_bare().await;
    for image in ["base", "shared"].map(|name| site.path(name)) {
        let mut resize = Command::new("qemu-img");
        let output = resize.args(["resize", "-f", "raw"]).arg(image).arg("2M").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("Failed to get"), "{output:?}");
    }
}

#[tokio::test]
async fn qemu_inherits_no_keyring_and_no_stray_descriptor() {
    let mut site = Site::start("").await;
    site.a.wrapper = vec![site.path("escape"), "endow".into()];
    site.a.restart().await;
    site.boot(EVIL).await;
    let mut results = Vec::new();
    for order in ["find-key", "use-stray-descriptor"] {
        results.push(site.escape(order).await);
    }
    assert_eq!(results, ["Operation not permitted", "Bad file descriptor"]);
}

#[tokio::test]
async fn an_escaped_guest_stays_in_its_process_its_namespaces_and_its_scratch_space() {
    let site = Site::start("").await;
    site.boot(EVIL).await;
    for order in ["exec", "allow-core-dump"] {
        assert_eq!(site.escape(order).await, "Operation not permitted", "{order}");
    }
    assert_eq!(site.escape("unshare").await, "killed");
    assert_eq!(site.escape("take-81-mib-of-scratch").await, "No space left on device");
    for kind in ["mnt", "net", "ipc"] {
        let of = |pid: Pid| fs::read_link(format!("/proc/{}/ns/{kind}", pid.as_raw_pid())).unwrap();
        assert_ne!(of(site.a.pid_of(EVIL)), of(site.a.agent_pid()));
    }
}

#[tokio::test]
#[should_panic(expected = "the image has grown")]
async fn known_issue_k41_an_escaped_guest_cannot_grow_its_disk() {
    let site = Site::start("").await;
    site.boot(EVIL).await;
    site.escape("grow-images").await;
    assert_eq!(site.path(EVIL).metadata().unwrap().len(), 1 << 20, "the image has grown");
}

/// Has QEMU carry out a command. The agent is killed first, since it has QEMU's only monitor.
fn ask_qemu(host: &mut Host, vm: &str, command: &str) -> serde_json::Value {
    host.kill_agent();
    let monitor = Monitor::connect(&host.home(vm).join("qmp"), Duration::from_secs(60));
    monitor.unwrap().call(command, json!({})).unwrap()
}

#[tokio::test]
async fn a_guest_that_has_suspended_itself_is_moved_asleep_and_can_wake_there() {
    let mut site = Site::start("").await;
    // mov dx, 0x604; mov ax, 0x2400; out dx, ax; hlt: ACPI's S3, as `systemctl suspend` asks for.
    let mut sector = vec![0xba, 0x04, 0x06, 0xb8, 0x00, 0x24, 0xef, 0xf4];
    sector.resize(510, 0);
    fs::write(site.path("sleeper"), [sector, vec![0x55, 0xaa]].concat()).unwrap();
    let vm = site.boot("sleeper").await;
    let is_asleep =
        |host: &mut Host| ask_qemu(host, "sleeper", "query-status")["status"] == "suspended";
    let a = std::cell::RefCell::new(&mut site.a);
    until(async || is_asleep(&mut a.borrow_mut()).then_some(())).await;
    site.a.restart().await;
    site.migrate(&vm).await;

    assert!(is_asleep(&mut site.b));
    // QEMU refuses this for a guest that is not suspended, or that cannot wake.
    ask_qemu(&mut site.b, "sleeper", "system_wakeup");
}
