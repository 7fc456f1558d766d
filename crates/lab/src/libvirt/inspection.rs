//! Whether a domain that has moved is still an ordinary one, as libvirt and the kernel see it.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};

use anyhow::{Context, Result, ensure};
use rustix::fs::OFlags;

use super::domain::Devices;
use super::domain::{Domain, Kind};
use super::rig::Rig;
use crate::cgroups;
use crate::qemu::BRIDGE;
use crate::testbed::{QEMU_UID, kib};

/// What no move may change.
#[derive(Debug, PartialEq)]
pub struct Invariants {
    /// Its persistent XML.
    definition: String,
    /// Its disks, its memory with whatever was added to it, and whether it starts with its host.
    hardware: String,
    /// Its QEMU's user, capabilities and sandbox.
    confinement: Vec<String>,
    /// Its QEMU's cgroups, without the domain's id.
    cgroups: Vec<String>,
}

impl Invariants {
    /// Also checks all that must hold of any domain in the lab.
    pub fn of(rig: &Rig, host: &str, domain: &Domain) -> Result<Self> {
        let (name, pid) = (&domain.name, rig.pid(host, &domain.name)?);
        let virsh = |command| rig.virsh(host, &format!("{command} {name}"));
        let bridge = Devices::of(domain.kind).map_or(Some(BRIDGE), |it| it.bridge());
        bridge.map_or(Ok(()), |bridge| check_network(rig, host, name, bridge))?;
        if Devices::backend_of(domain.kind).is_none() {
            check_disk_locks(rig, host, domain)?;
        }
        ensure!(virsh("dommemstat")?.contains("actual"), "its balloon gives no statistics");

        let mut opened = fs::read_dir(format!("/proc/{pid}/fd"))?
            .flatten()
            .flat_map(|it| fs::read_link(it.path()));
        let has_vhost = opened.any(|file| file.ends_with("vhost-net"));
        ensure!(has_vhost == domain.kind.has_vhost_net(), "it has vhost-net: {has_vhost}");

        let status = rig.read(host, &format!("/proc/{pid}/status"))?;
        let keys = ["Uid:", "Gid:", "CapEff:", "NoNewPrivs:", "Seccomp:", "TracerPid:"];
        let confinement = lines(&status, |line| keys.iter().any(|key| line.starts_with(key)));
        for expected in [&format!("Uid:\t{QEMU_UID}"), "CapEff:\t0000000000000000", "Seccomp:\t2"] {
            ensure!(status.contains(expected), "its QEMU is not confined: {confinement:?}");
        }
        let cgroups = rig.read(host, &format!("/proc/{pid}/cgroup"))?;
        let cgroups = cgroups.replace(&format!("qemu-{}-", virsh("domid")?), "");
        let cgroups = lines(&cgroups, |line| line.contains(name.as_str()));
        ensure!(cgroups.is_empty() != cgroups::are_available(), "it has cgroups {cgroups:?}");

        let is_kept = |line: &str| line.starts_with("Max memory") || line.starts_with("Autostart:");
        let hardware = lines(&virsh("dominfo")?, is_kept).concat() + &virsh("domblklist")?;
        let starts_at_boot =
            rig.read(host, &format!("/etc/libvirt/qemu/autostart/{name}.xml")).is_ok();
        ensure!(starts_at_boot == (domain.kind == Kind::Assorted), "autostart is {starts_at_boot}");
        // libvirt leaves i440FX's own controllers out of any migration, and puts them back in other places.
        let definition = match Devices::of(domain.kind) {
            Some(_) => virsh("dumpxml --inactive --migratable")?,
            None => virsh("dumpxml --inactive")?,
        };
        // Every q35 has this watchdog, which libvirt 9.0 does not show.
        let definition = match rig.has_debian_12() {
            true => definition.replace("    <watchdog model='itco' action='reset'/>\n", ""),
            false => definition,
        };
        Ok(Self { definition, hardware, confinement, cgroups })
    }
}

fn lines(text: &str, is_wanted: impl Fn(&str) -> bool) -> Vec<String> {
    text.lines().filter(|line| is_wanted(line)).map(String::from).collect()
}

fn check_network(rig: &Rig, host: &str, name: &str, bridge: &str) -> Result<()> {
    let interfaces = rig.virsh(host, &format!("domiflist {name}"))?;
    let tap = interfaces.split_whitespace().next().context("it has no interface")?;
    rig.read(host, &format!("/sys/class/net/{bridge}/brif/{tap}/state")).map(drop)
}

/// QEMU's own lock keeps `qemu-img` out, and the host's virtlockd holds a lease.
fn check_disk_locks(rig: &Rig, host: &str, domain: &Domain) -> Result<()> {
    let disk = domain.checked_disk();
    let refusal = rig.run(host, &format!("qemu-img info {}", disk.display())).err();
    ensure!(
        refusal.is_some_and(|it| it.to_string().contains("lock")),
        "QEMU does not lock its disk"
    );

    let libvirtd = rig.testbed.host(host).libvirtd.as_ref().context("it has no libvirtd")?;
    let metadata = rig.testbed.host(host).enter(|| Ok(fs::metadata(&disk)?))?;
    ensure!(libvirtd.holds_lease(metadata.ino())?, "its disk is not leased");
    ensure!(metadata.uid() == QEMU_UID, "its disk belongs to user {}", metadata.uid());
    Ok(())
}

/// No other host may keep a definition, from which a second copy could be started.
pub fn check_definitions(rig: &Rig, host: &str, name: &str) -> Result<()> {
    for &each in rig.hosts() {
        let defined = rig.virsh(each, "list --all --persistent --name")?;
        let is_defined = defined.lines().any(|it| it == name);
        ensure!(is_defined == (each == host), "it runs on {host}, and {each} defines [{defined}]");
    }
    Ok(())
}

/// Checks that the RAM which decant's engine has filled is mapped in 2 MiB pages.
pub fn check_huge_mappings(rig: &Rig, host: &str, domain: &Domain) -> Result<()> {
    let pid = rig.pid(host, &domain.name)?;
    let smaps = fs::read_to_string(format!("/proc/{pid}/smaps_rollup"))?;
    let sum = |keys: &[&str]| keys.iter().filter_map(|key| kib(&smaps, key)).sum::<u64>();
    let hugetlb = sum(&["Shared_Hugetlb", "Private_Hugetlb"]);
    let (huge, all) = (sum(&["ShmemPmdMapped"]) + hugetlb, sum(&["Pss_Shmem"]) + hugetlb);
    // A balloon takes single pages, and so splits what they lie in.
    let percent = if domain.kind == Kind::Ballooned { 50 } else { 90 };
    ensure!(all > 0 && huge * 100 >= all * percent, "{huge} of its {all} KiB are in huge pages");
    Ok(())
}

/// Types on its serial console, and expects the guest's terminal to echo that.
pub fn check_console(rig: &Rig, host: &str, name: &str) -> Result<()> {
    let (path, flags) =
        (rig.virsh(host, &format!("ttyconsole {name}"))?, OFlags::NONBLOCK | OFlags::NOCTTY);
    let mut options = File::options();
    let mut terminal =
        options.read(true).write(true).custom_flags(flags.bits() as i32).open(path)?;
    let mut echo = Vec::new();
    rig.retry("the console to echo", || {
        terminal.write_all(b"knock ")?;
        // It ends with `WouldBlock`, and keeps what it has read.
        let _ = terminal.read_to_end(&mut echo);
        ensure!(String::from_utf8_lossy(&echo).contains("knock"), "it has said {echo:?}");
        Ok(())
    })
}
