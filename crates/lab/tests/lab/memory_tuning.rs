//! A domain's RAM arrives on the NUMA nodes that it was given, and as resident as it was.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use decant_api::{MigrationEngine, Phase, Postcopy};
use decant_lab::libvirt::Rig;
use decant_lab::testbed::{Libvirtd, kib};

use crate::qemu::in_sandbox;

const MEMORY_MIB: u64 = 32;

/// Starts a domain that only its firmware runs in, has the engine move it to `b`, and returns its QEMU there.
fn move_to_b(rig: &Rig, name: &str, settings: &str) -> Result<u32> {
    let file = Libvirtd::shared_directory().join(name);
    let xml = format!(
        "<domain type='qemu'><name>{name}</name><memory unit='MiB'>{MEMORY_MIB}</memory>{settings}
         <os><type arch='x86_64' machine='pc'>hvm</type></os></domain>"
    );
    fs::write(&file, xml)?;
    rig.virsh("a", &format!("create {}", file.display()))?;
    rig.settle(name)?;
    let moved = rig.await_end(rig.send(name, "b", Postcopy::Auto)?)?;
    ensure!(
        (moved.engine, moved.phase) == (MigrationEngine::Decant, Phase::Completed),
        "{moved:?}"
    );
    rig.pid("b", name)
}

/// `key` is the figure of `smaps` that must cover all the RAM.
fn assert_resident(backing: &str, key: &str) {
    in_sandbox(|options| {
        let rig = Rig::start(2, 0.1, options)?;
        rig.testbed.start_agents()?;
        let pid = move_to_b(&rig, "web", &format!("<memoryBacking>{backing}</memoryBacking>"))?;
        rig.retry("its RAM to be resident", || {
            let smaps = fs::read_to_string(format!("/proc/{pid}/smaps"))?;
            let ram = smaps.split_once("qemu_back_mem.pc.ram").context("it has no RAM")?.1;
            ensure!(kib(ram, key) == Some(MEMORY_MIB << 10), "it has {:?} KiB", kib(ram, key));
            Ok(())
        })
    });
}

/// For two NUMA nodes, huge pages, and a libvirtd that may lift the limit on locked memory.
fn in_nested_machine(test: impl FnOnce()) {
    decant_nested::test("hugepages=128", || {
        let modules = ["-a", "veth", "bridge", "sch_tbf", "tun"];
        assert!(Command::new("modprobe").args(modules).status().unwrap().success());
        test();
    });
}

#[test]
fn preallocated_ram_is_all_resident_after_a_move() {
    assert_resident("<allocation mode='immediate'/>", "Rss");
}

#[test]
#[ignore = "it takes minutes; `make libvirt-soak` runs it"]
fn locked_ram_is_all_locked_after_a_move() {
    in_nested_machine(|| assert_resident("<locked/>", "Locked"));
}

/// The nodes that have any of the RAM of a QEMU.
fn nodes_of(pid: u32) -> Result<Vec<u32>> {
    let maps = fs::read_to_string(format!("/proc/{pid}/numa_maps"))?;
    let ram =
        maps.lines().find(|it| it.contains("qemu_back_mem.pc.ram")).context("it has no RAM")?;
    Ok((0..2).filter(|node| ram.contains(&format!(" N{node}="))).collect())
}

#[test]
#[ignore = "it takes minutes; `make libvirt-soak` runs it"]
fn ram_arrives_on_its_numa_node_though_the_agent_runs_on_the_other() {
    in_nested_machine(|| {
        in_sandbox(|options| {
            let rig = Rig::start(2, 0.1, options)?;
            rig.testbed.start_agents()?;
            for pid in rig.testbed.host("b").processes()? {
                _ = rig.run("b", &format!("taskset -apc 0-1 {pid}"));
            }
            let strict = "<numatune><memory mode='strict' nodeset='1'/></numatune>";
            let huge = format!("{strict}<memoryBacking><hugepages/></memoryBacking>");
            assert_eq!(nodes_of(move_to_b(&rig, "strict", strict)?)?, [1]);
            assert_eq!(nodes_of(move_to_b(&rig, "huge", &huge)?)?, [1]);

            // The lab's libvirt makes no cgroups, so its QEMU inherits the cpuset that it would be given.
            let cgroups = tempfile::tempdir()?.keep();
            rustix::mount::mount(
                "none",
                &cgroups,
                "cgroup2",
                rustix::mount::MountFlags::empty(),
                None,
            )?;
            fs::write(cgroups.join("cgroup.subtree_control"), "+cpuset")?;
            fs::create_dir(cgroups.join("second"))?;
            fs::write(cgroups.join("second/cpuset.mems"), "1")?;
            for pid in rig.testbed.host("b").processes()? {
                if fs::read_to_string(format!("/proc/{pid}/comm"))
                    .is_ok_and(|it| it == "libvirtd\n")
                {
                    fs::write(cgroups.join("second/cgroup.procs"), pid.to_string())?;
                }
            }
            let restrictive = strict.replace("strict", "restrictive");
            assert_eq!(nodes_of(move_to_b(&rig, "restrictive", &restrictive)?)?, [1]);
            Ok(())
        });
    });
}
