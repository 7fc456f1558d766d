//! Each VMM's cgroup. The tests run in a nested machine, whose cgroups are theirs to change.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use decant_api::{VmSpec, VmState};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde_json::json;

use super::site::{EVIL, Site};
use crate::support::{Host, until};

const LIMITS: &str = "cgroup = { parent = '/decant', overhead_mib = 128, max_tasks = 40 }";

fn nested(test: impl Future<Output = ()>) {
    decant_nested::test("", || tokio::runtime::Runtime::new().unwrap().block_on(test));
}

fn sh(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// The cgroups of VMMs in one hierarchy.
fn children(parent: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(parent).unwrap().map(|entry| entry.unwrap().path());
    entries.filter(|path| path.is_dir()).collect()
}

fn log(host: &Host) -> String {
    fs::read_to_string(host.path("log")).unwrap()
}

/// `parents` are the directories of the parent cgroup, for `cpu` first.
async fn an_escaped_guest_is_bounded(parents: &[&str], cpu_limits: [(&str, &str); 2]) {
    let mut site = Site::start(LIMITS).await;
    let (victim, _) = (site.boot("victim").await, site.boot(EVIL).await);
    let cgroups = children(parents[0].as_ref());
    assert_eq!(cgroups.len(), 2);
    for (name, value) in cpu_limits {
        assert_eq!(fs::read_to_string(cgroups[0].join(name)).unwrap().trim(), value);
    }

    // The limits need no agent.
    site.a.kill_agent();
    assert_eq!(site.escape("start-threads").await, "Resource temporarily unavailable");
    site.order("fill-memory");
    until(async || (site.a.vmms().iter().filter(|it| it.is_alive()).count() == 1).then_some(()))
        .await;
    let evil = site.a.restart().await.vms.remove(0);
    assert_eq!(evil.state, VmState::Failed);
    assert!(evil.reason.unwrap().contains("lack of memory"));

    site.migrate(&victim).await;
    site.b.api.destroy_vm("victim").await.unwrap();
    let is_clean = || parents.iter().all(|parent| children(parent.as_ref()).is_empty());
    until(async || is_clean().then_some(())).await;
    assert!(![&site.a, &site.b].map(log).concat().contains("WARN decant_vmm"));
}

/// Its RAM is more than the overhead, and swap is no help.
async fn an_honest_guest_may_touch_all_its_ram() {
    sh("swapoff -a");
    let ([mut host], _certs) = crate::hosts(["a"]).await;
    host.reconfigure("cgroup = { parent = 'decant', overhead_mib = 64 }").await;
    let spec = VmSpec { settings: json!("touch all RAM"), ..VmSpec::new("vm", 76, "idle") };
    host.api.start_vm(&spec).await.unwrap();
    let [cgroup] = &children("/sys/fs/cgroup/decant".as_ref())[..] else { panic!("not one") };
    let charged = fs::read_to_string(cgroup.join("memory.current")).unwrap();
    assert!(charged.trim().parse::<u64>().unwrap() >= 76 << 20, "{charged}");
    assert_eq!(crate::states(&host.api.report().await.unwrap()), [VmState::Running]);
}

async fn a_host_that_forbids_cgroups_says_so_and_runs_vms() {
    sh("mount -o remount,bind,ro /sys/fs/cgroup");
    let ([mut host], _certs) = crate::hosts(["a"]).await;
    host.reconfigure(LIMITS).await;
    host.api.start_vm(&VmSpec::new("vm", 2, "idle")).await.unwrap();
    let log = log(&host);
    assert!(log.contains("no `memory` limit: /sys/fs/cgroup/decant: Read-only"), "{log}");
    assert!(log.contains("a VMM runs without one of its limits"), "{log}");
}

#[test]
fn cgroup_v2_bounds_an_escaped_guest_and_spares_an_honest_one() {
    nested(async {
        let cpu_limits = [("cpu.max", "400000 100000"), ("cpu.weight", "100")];
        an_escaped_guest_is_bounded(&["/sys/fs/cgroup/decant"], cpu_limits).await;
        an_honest_guest_may_touch_all_its_ram().await;
        a_host_that_forbids_cgroups_says_so_and_runs_vms().await;
    });
}

/// Debian's kernel has the memory controller only for v2.
#[test]
fn a_mix_of_cgroup_v1_and_v2_bounds_an_escaped_guest() {
    nested(async {
        sh("for it in cpu,cpuacct pids; do
                mkdir /run/$it; mount -t cgroup -o $it cgroup /run/$it
            done");
        let parents = ["/run/cpu,cpuacct/decant", "/run/pids/decant", "/sys/fs/cgroup/decant"];
        let cpu_limits = [("cpu.cfs_quota_us", "400000"), ("cpu.shares", "1024")];
        an_escaped_guest_is_bounded(&parents, cpu_limits).await;
    });
}

/// The kernel's NFS server exports a tmpfs on loopback, and is told by hand what `rpc.mountd` would tell it.
const MOUNT_NFS: &str = r#"
    modprobe -a nfsd nfsv4; mkdir /run/export /run/nfsd /run/nfs
    mount -t tmpfs export /run/export; mount -t nfsd nfsd /run/nfsd; cd /run/nfsd
    echo -3 +4 >versions; echo 10 >nfsv4gracetime; echo tcp 2049 >portlist; echo 4 >threads
    cd /proc/net/rpc
    echo nfsd 127.0.0.1 2147483647 all >auth.unix.ip/channel
    echo all /run/export 2147483647 9218 65534 65534 0 >nfsd.export/channel
    printf '%s\n' 'all 1 \x00000000 2147483647 /run/export' >nfsd.fh/channel
    mount -i -t nfs4 -o vers=4.2,addr=127.0.0.1,clientaddr=127.0.0.1 127.0.0.1:/ /run/nfs
    touch /run/nfs/disk
    echo 0 >/proc/sys/vm/dirty_writeback_centisecs; swapoff -a"#;

/// Starts a VM, ends its agent, and returns its cgroup.
async fn start_in_cgroup() -> (Host, PathBuf) {
    let ([mut host], _certs) = crate::hosts(["a"]).await;
    host.reconfigure("cgroup = { parent = 'decant', overhead_mib = 64 }").await;
    host.api.start_vm(&VmSpec::new("vm", 2, "idle")).await.unwrap();
    let [cgroup] = &children("/sys/fs/cgroup/decant".as_ref())[..] else { panic!("not one") };
    host.kill_agent();
    (host, cgroup.clone())
}

/// The command `write` stands for the VMM, in its cgroup.
async fn assert_is_not_killed_by(write: &str) {
    let (_host, cgroup) = &start_in_cgroup().await;
    let write = format!("echo $$ >cgroup.procs; {write}");
    let ended = Command::new("sh").args(["-ec", &write]).current_dir(cgroup).status().unwrap();
    let events = fs::read_to_string(cgroup.join("memory.events")).unwrap_or_default();
    assert!(ended.success() && events.contains("oom_kill 0"), "{ended}: {events}");
}

#[test]
fn h1_a_vmm_is_not_killed_for_writing_to_nfs() {
    nested(async {
        sh(MOUNT_NFS);
        assert_is_not_killed_by("exec dd if=/dev/zero of=/run/nfs/disk bs=1M count=128").await;
    });
}

/// With `nosharecache` each mount has a backing device of its own.
#[test]
fn h1_a_vmm_is_not_killed_for_writing_to_many_nfs_mounts() {
    nested(async {
        sh(MOUNT_NFS);
        sh("for n in $(seq 12); do mkdir /run/nfs$n
            mount -i -t nfs4 -o nosharecache,vers=4.2,addr=127.0.0.1,clientaddr=127.0.0.1 127.0.0.1:/ /run/nfs$n
            done");
        let disks = (1..=12).map(|n| format!(" /run/nfs{n}/disk{n}")).collect::<String>();
        assert_is_not_killed_by(&format!("head -c 12M /dev/zero | tee {disks} >/dev/null")).await;
    });
}

#[test]
#[ignore = "the writer that the next one starts"]
fn writer_that_is_never_checked_against_the_hung_mount() {
    let [mut hung, mut sound] = ["/run/hung/a", "/run/nfs/b"].map(|it| File::create(it).unwrap());
    sh(
        "nft 'table cut { chain in { type filter hook input priority 0; ip daddr 127.0.0.2 drop; }; }'",
    );
    fs::write("cgroup.procs", "0").unwrap();
    let run_on = |cpu| {
        let mut cpus = CpuSet::new();
        cpus.set(cpu);
        sched_setaffinity(None, &cpus).unwrap();
    };
    // A new thread is first checked after its 32nd page. As it ends, it leaves its count to its CPU's next writer.
    let mut write = || {
        run_on(0);
        hung.write_all(&[1; 24 * 4096]).unwrap();
        sound.write_all(&[1; 8 * 4096]).unwrap();
        sound.write_all(&[1; 4096]).unwrap();
        run_on(1);
    };
    for _ in 0..2048 {
        std::thread::scope(|scope| _ = scope.spawn(&mut write));
    }
}

#[tokio::test]
#[ignore = "what the next one runs in the nested machine"]
async fn write_in_step_while_a_server_hangs() {
    assert!(decant_nested::is_inside());
    sh(MOUNT_NFS);
    // Another version gets a connection of its own.
    sh("modprobe nf_tables; mkdir /run/hung
        mount -i -t nfs4 -o vers=4.0,addr=127.0.0.2,clientaddr=127.0.0.1 127.0.0.2:/ /run/hung");
    let (_host, cgroup) = &start_in_cgroup().await;
    let mut writer = Command::new(std::env::current_exe().unwrap());
    writer.args(["--ignored", "limits::writer_"]);
    let mut writer = writer.current_dir(cgroup).spawn().unwrap();
    let events = || fs::read_to_string(cgroup.join("memory.events")).unwrap();
    let usage = || fs::read_to_string(cgroup.join("memory.current")).unwrap();
    // The limit for this VM would be 66 MiB.
    while events().contains("oom_kill 0") && usage().trim().parse::<u64>().unwrap() < 100 << 20 {
        assert!(writer.try_wait().unwrap().is_none() || !events().contains("oom_kill 0"));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    println!("\n{}", events());
    sh("nft delete table cut");
    writer.kill().and_then(|()| writer.wait()).unwrap();
}

#[test]
fn a_vmm_that_writes_to_two_mounts_in_step_outlives_a_hang_of_one() {
    let program = std::env::current_exe().unwrap();
    let script = format!("{program:?} --ignored --nocapture limits::write_in_step");
    let output = decant_nested::run("", &script).unwrap();
    let kills = output.lines().find_map(|line| line.strip_prefix("oom_kill ")).expect(&output);
    assert_eq!(kills, "0", "the kernel killed in the VMM's cgroup");
}
