//! `decant-lab bench drain` and `bench disks`, and their guests.

use std::fs;
use std::path::Path;

use decant_lab::libvirt::{MetalDomain, Rig};
use decant_lab::qemu::metal::replay;

use crate::support::{lab, options, sandboxed, text, two_hosts};

const GUEST: &str = "memory_mib = 64, zero_share = 0.3, \
    group = [{ region = [0.1, 1], rate = 500, write = 0.5, zero = 0.1, write_bytes = 1024 }]";

#[test]
fn decant_and_virsh_each_drain_the_domains_with_every_page_right() {
    let workload = tempfile::NamedTempFile::new().unwrap();
    fs::write(&workload, two_hosts(1.0, &format!("count = 2\nguest = {{ {GUEST} }}"))).unwrap();
    let mut bench = lab(&["bench", "drain", "--json", "--repeats", "1", "--cores", "0"]);
    let output =
        bench.args(["--destinations", "1", "--workload"]).arg(workload.path()).output().unwrap();
    if !Path::new("/dev/kvm").exists() {
        return assert!(text(&output).contains("no KVM"), "{}", text(&output));
    }
    assert!(output.status.success(), "{}", text(&output));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["ok"] == true && report["moves_by_decant"] == 2, "{report}");
    for mover in [&report["decant"], &report["virsh"]] {
        for key in ["drain_s", "wire_ratio", "pause_ms", "cpu_s_per_gib"] {
            assert!(mover[key].as_f64().unwrap() > 0.0, "{key} of {mover}");
        }
        assert!(mover["lost_work_s"].is_f64() && mover["runs"][0]["wrong_pages"] == 0, "{mover}");
    }
}

#[test]
fn decant_and_virsh_each_drain_domains_with_local_disks_with_every_block_right() {
    let workload = tempfile::NamedTempFile::new().unwrap();
    fs::write(&workload, two_hosts(1.0, "guest = { memory_mib = 256, group = [{ rate = 500 }] }"))
        .unwrap();
    let mut bench = lab(&["bench", "drain", "--json", "--repeats=1", "--cores=0", "--shrink=8"]);
    bench.args(["--destinations=1", "--disks-gib=1", "--workload"]).arg(workload.path());
    let output = bench.output().unwrap();
    if !Path::new("/dev/kvm").exists() {
        return assert!(text(&output).contains("no KVM"), "{}", text(&output));
    }
    assert!(output.status.success(), "{}", text(&output));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["ok"] == true && report["moves_by_decant"] == 4, "{report}");
    for run in [&report["decant"]["runs"][0], &report["virsh"]["runs"][0]] {
        assert!(run["storage_s"].as_f64().unwrap() > 0.0 && run["wrong_pages"] == 0, "{run}");
        assert!(run["wire_gb"].as_f64().unwrap() > 0.134, "{run}");
    }
}

#[test]
fn decant_and_virsh_each_copy_a_disk_that_equals_the_replay_of_its_writes() {
    let mut bench =
        lab(&["bench", "disks", "--json", "--only=random,comparison", "--repeats=1", "--cores=0"]);
    let output = bench.args(["--size-gib=0.125", "--writes=200"]).output().unwrap();
    if !Path::new("/dev/kvm").exists() {
        return assert!(text(&output).contains("no KVM"), "{}", text(&output));
    }
    assert!(output.status.success(), "{}", text(&output));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["ok"], true, "{report}");
    let rows = [("random", "decant"), ("random", "virsh"), ("comparison", "decant")];
    for mover in rows.map(|(case, mover)| &report["cases"][case][mover]) {
        for key in ["drain_s", "storage_s", "wire_ratio", "wire_gb", "pause_ms", "cpu_s_per_gib"] {
            assert!(mover[key].as_f64().unwrap() > 0.0, "{key} of {mover}");
        }
        let run = &mover["runs"][0];
        assert!(run["replayed_writes"].as_u64() > Some(0) && run["wrong_blocks"] == 0, "{run}");
    }
}

#[test]
fn a_guest_that_no_script_can_stand_for_is_bad_input() {
    let workload = tempfile::NamedTempFile::new().unwrap();
    let unpaced = "guest = { memory_mib = 32, group = [{ rate = 0 }] }";
    fs::write(&workload, two_hosts(1.0, unpaced)).unwrap();
    let output = lab(&["bench", "drain", "--workload"]).arg(workload.path()).output().unwrap();
    assert!(text(&output).contains("VM `vm`: a guest under KVM needs"), "{}", text(&output));
    assert_eq!(output.status.code(), Some(2));
}

#[test]
fn the_guest_notices_a_changed_byte_and_a_whole_page_that_is_not_the_latest() {
    sandboxed(|| {
        let rig = Rig::start(1, 1.0, options()).unwrap();
        let domain = MetalDomain { name: "replay", vcpus: 1 };
        let mailbox = match domain.start_image(&rig, "a", 64, replay::IMAGE) {
            Err(error) => return assert!(error.to_string().contains("no KVM"), "{error:#}"),
            Ok(mailbox) => mailbox,
        };
        let fleet = crate::support::fleet(&two_hosts(1.0, &format!("guest = {{ {GUEST} }}")));
        mailbox.replay(&fleet.vms[0].guest, None).unwrap();
        assert_eq!(mailbox.sweep().unwrap(), 0);

        // The first run after the script always has data, and this guest leaves it alone.
        let cold = 10 << 20;
        mailbox.write_ram(cold + 2000, &[0; 8]).unwrap();
        assert_eq!(mailbox.sweep().unwrap(), 1);
        mailbox.write_ram(cold, &[0; 4096]).unwrap();
        assert_eq!(mailbox.sweep().unwrap(), 2);
    });
}

#[test]
fn a_guests_clients_outlive_a_drain_and_time_its_outage() {
    let mut bench = lab(&["bench", "outage", "--json", "--moves=1", "--guests=1"]);
    let output = bench.arg("--virsh-moves=0").output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["downtime_ms"]["count"], 1, "{report}");
    for client in ["ping_ms", "tcp_ms"] {
        let silences = &report["decant"][client];
        assert!(silences["count"] == 1 && silences["worst"].as_f64().unwrap() > 0.0, "{report}");
    }
}
