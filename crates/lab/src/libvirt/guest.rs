//! A Linux domain from its start by `virsh` until its verdict.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use decant_api::MigrationEngine;
use rustix::mount::{UnmountFlags, unmount};

use super::backlog::Backlog;
use super::domain::Devices;
use super::domain::{DIMM_MIB, Domain, Kind, LOCAL_DIRECTORY};
use super::inspection::{self, Invariants};
use super::rig::Rig;
use crate::qemu::BRIDGE;
use crate::qemu::linux::{self, Linux, Tally};
use crate::threads::side_by_side;

/// A running domain, whose guest checks its memory, its disk and a TCP connection.
pub struct Guest<'a> {
    rig: &'a Rig,
    /// What it is.
    pub domain: Domain,
    /// Where it was last found.
    pub host: &'static str,
    linux: Linux<'static>,
    backlogs: Vec<Backlog>,
    invariants: Invariants,
}

impl<'a> Guest<'a> {
    /// Defines and starts a domain, and returns once all its checks are running.
    pub fn boot(rig: &'a Rig, host: &'static str, domain: Domain) -> Result<Self> {
        let devices = Devices::of(domain.kind);
        let image = if devices.is_some() { "devices" } else { "linux" };
        for part in ["kernel", "initrd"] {
            fs::copy(rig.images.join(image).with_extension(part), domain.file(part))?;
        }
        make_disk(rig, host, &domain.file("qcow2"))?;
        let has_ring = devices.as_ref().is_some_and(|devices| devices.uses.contains(&"ring"));
        if has_ring || matches!(domain.kind, Kind::Streamed | Kind::I440fx | Kind::Assorted) {
            linux::make_disk(&domain.file("raw"))?;
        }
        if domain.kind == Kind::Assorted {
            let [raw, overlay] = ["raw", "overlay"].map(|it| domain.file(it).display().to_string());
            rig.run(host, &format!("qemu-img create -f qcow2 -F raw -b {raw} {overlay}"))?;
        }
        Devices::backend_of(domain.kind).map_or(Ok(()), |it| it.create(rig, host, &domain))?;
        rig.hosts().iter().try_for_each(|host| prepare_host(rig, host, &domain))?;
        make_local_disks(rig, host, &domain)?;
        if let Some(script) = devices.and_then(|it| it.virt_install(&domain)) {
            rig.script(host, &script)?;
        } else {
            fs::write(domain.file("xml"), domain.xml())?;
            rig.virsh(host, &format!("define {}", domain.file("xml").display()))?;
            rig.virsh(host, &format!("start {}", domain.name))?;
        }
        if domain.kind.has_vhost_net() {
            // Under the nested machine's two emulators, the boot outlasts the usual wait.
            let has_booted = || {
                ensure!(fs::read_to_string(domain.file("console"))?.contains("lab: ready"));
                Ok(())
            };
            _ = (0..3).any(|_| rig.retry("the guest to boot", has_booted).is_ok());
        }
        let console = linux::follow(File::open(domain.file("console"))?);
        let linux = Linux::watch(domain.address(), console)?;
        let queues = 0..domain.kind.checked_queues();
        let backlogs =
            queues.map(|it| Backlog::start(domain.address(), it)).collect::<Result<_>>()?;
        alter(rig, host, &domain)?;
        let invariants = Invariants::of(rig, host, &domain)?;
        Ok(Self { rig, domain, host, linux, backlogs, invariants })
    }

    /// Boots them side by side.
    pub fn boot_all(rig: &'a Rig, host: &'static str, domains: Vec<Domain>) -> Result<Vec<Self>> {
        side_by_side(domains, |domain| {
            let name = domain.name.clone();
            Self::boot(rig, host, domain).with_context(|| format!("booting {name}"))
        })
    }

    /// Waits until it has come to rest, and returns whether it lives. If so, it must be as it was.
    pub fn follow(&mut self) -> Result<bool> {
        let Self { rig, domain, invariants, .. } = self;
        let Some(host) = rig.settle(&domain.name)? else { return Ok(false) };
        self.host = host;
        self.linux.await_progress()?;
        Devices::of(domain.kind).map_or(Ok(()), |it| it.await_use(rig, host, domain))?;
        rig.retry(&format!("{} to be an ordinary domain on {host}", domain.name), || {
            inspection::check_definitions(rig, host, &domain.name)?;
            let now = Invariants::of(rig, host, domain)?;
            ensure!(now == *invariants, "it was {invariants:?}, and is {now:?}");
            Ok(true)
        })
    }

    /// Waits until its guest has checked another file, whatever its other devices do.
    pub fn await_progress(&mut self) -> Result<()> {
        self.linux.await_progress()
    }

    /// As [`Self::follow`], for a domain that must be on `host`.
    pub fn expect_on(&mut self, host: &str) -> Result<()> {
        ensure!(self.follow()?, "{} is dead: {}", self.domain.name, self.last_words());
        ensure!(self.host == host, "{} is on {}, not on {host}", self.domain.name, self.host);
        Ok(())
    }

    /// The end of its console, and of its QEMU's log on each host.
    pub fn last_words(&self) -> String {
        let log = format!("/var/log/libvirt/qemu/{}.log", self.domain.name);
        let logs = self.rig.hosts().iter().map(|host| self.rig.read(host, &log).ok());
        let texts = [fs::read_to_string(self.domain.file("console")).ok()].into_iter().chain(logs);
        let end = |text: String| {
            let lines: Vec<_> = text.lines().collect();
            lines[lines.len().saturating_sub(3)..].join(" / ")
        };
        texts.flatten().map(end).collect::<Vec<_>>().join("\n")
    }

    /// What its guest has found wrong, for when it cannot give its verdict.
    pub fn failures_so_far(&self) -> Result<Vec<String>> {
        let console = fs::read(self.domain.file("console"))?;
        let console = String::from_utf8_lossy(&console);
        let failures = console.lines().filter(|it| it.contains("lab: FAIL"));
        let failures = failures.chain(linux::complaints(&console)).map(String::from);
        Ok(failures.chain(self.backlogs.iter().filter_map(Backlog::failure)).collect())
    }

    /// For a domain that has just been moved. What libvirt's own migration moves stays as it was.
    pub fn expect_huge_mappings(&self) -> Result<()> {
        let Self { rig, domain, host, .. } = self;
        if domain.kind.engine() == MigrationEngine::Libvirt {
            return Ok(());
        }
        rig.retry(&format!("{} to have huge mappings", domain.name), || {
            inspection::check_huge_mappings(rig, host, domain)
        })
    }

    /// Has it check all its memory once more, tries its console, and removes the domain.
    pub fn finish(self) -> Result<Tally> {
        let Self { rig, domain, host, linux, backlogs, .. } = self;
        let name = &domain.name;
        let backlogs = backlogs.into_iter().map(Backlog::finish).collect::<Result<Vec<_>>>()?;
        let mut tally = linux.finish().with_context(|| format!("asking {name} for its verdict"))?;
        for (checks, failure) in backlogs {
            tally.checks += checks;
            tally.failures.extend(failure);
        }
        tally.checks += Devices::count_checks(&domain)?;
        tally.failures.iter_mut().for_each(|failure| *failure = format!("{name}: {failure}"));
        inspection::check_console(rig, host, name)?;
        rig.virsh(host, &format!("destroy {name}"))?;
        ensure!(rig.settle(name)?.is_none(), "{name} outlives `virsh destroy`");
        clear_away(rig, &domain).map(|()| tally)
    }

    /// Removes it with no verdict, in whatever state it is.
    pub fn bury(self) -> Result<()> {
        for host in self.rig.hosts() {
            let _ = self.rig.virsh(host, &format!("destroy {}", self.domain.name));
        }
        clear_away(self.rig, &self.domain)
    }
}

fn clear_away(rig: &Rig, domain: &Domain) -> Result<()> {
    for host in rig.hosts() {
        // Most hosts do not know it.
        let _ = rig.virsh(host, &format!("undefine --nvram {}", domain.name));
    }
    Ok(unmount(domain.file("qcow2"), UnmountFlags::DETACH)?)
}

/// Starts what a domain needs on a host, after each of that host's boots.
pub fn prepare_host(rig: &Rig, host: &str, domain: &Domain) -> Result<()> {
    Devices::of(domain.kind).map_or(Ok(()), |it| it.prepare_host(rig, host, domain))?;
    if domain.kind == Kind::Streamed {
        let (disk, socket) = (domain.file("raw"), domain.streamed_disks_socket());
        let serve = format!(
            "qemu-storage-daemon --daemonize --blockdev file,node-name=disk,filename={},locking=off \
             --export vhost-user-blk,id=disk,node-name=disk,addr.type=unix,addr.path={socket},writable=on",
            disk.display()
        );
        rig.run(host, &serve)?;
        rig.run(host, &format!("chmod 666 {socket}"))?;
    }
    if domain.kind == Kind::Nova {
        rig.run(host, &format!("ip tuntap add {} mode tap vnet_hdr", domain.name))?;
        rig.run(host, &format!("ip link set {} master {BRIDGE} up", domain.name))?;
    }
    rig.run(host, &format!("mkdir -p {LOCAL_DIRECTORY}"))?;
    if domain.kind == Kind::Unshared {
        rig.run(host, &format!("truncate -s 16M {}", domain.local_disk()))?;
    }
    if domain.kind == Kind::LocalOverlay {
        let (base, bytes) = (domain.local_disk(), linux::DISK_BYTES);
        rig.script(host, &format!("seq 2000000 >{base}; truncate -s {bytes} {base}"))?;
    }
    Ok(())
}

/// Makes the disks that only the domain's first host has.
fn make_local_disks(rig: &Rig, host: &str, domain: &Domain) -> Result<()> {
    let (disk, raw, bytes) = (domain.checked_disk(), domain.local_disk(), linux::DISK_BYTES);
    let create = format!("qemu-img create -f qcow2 {} {bytes}", disk.display());
    let script = match domain.kind {
        // As `virt-install` does.
        Kind::LocalDisk => format!("{create} -o preallocation=metadata; truncate -s 16M {raw}"),
        Kind::LocalOverlay => format!("{create} -F raw -b {raw}"),
        _ => return Ok(()),
    };
    rig.script(host, &script).map(drop)
}

fn make_disk(rig: &Rig, host: &str, path: &Path) -> Result<()> {
    linux::make_disk(path)?;
    rig.run(host, &format!("qemu-img create -f qcow2 {} {}", path.display(), linux::DISK_BYTES))
        .map(drop)
}

/// Makes the changes that a domain of its kind has had since it booted.
fn alter(rig: &Rig, host: &str, domain: &Domain) -> Result<()> {
    let name = &domain.name;
    match domain.kind {
        Kind::HotAdded => {
            let (dimm, disk) = (domain.file("dimm"), domain.file("added"));
            let target =
                format!("<target><size unit='MiB'>{DIMM_MIB}</size><node>0</node></target>");
            fs::write(&dimm, format!("<memory model='dimm'>{target}</memory>"))?;
            rig.virsh(host, &format!("attach-device {name} {} --live", dimm.display()))?;
            make_disk(rig, host, &disk)?;
            let how = "--live --subdriver qcow2 --cache none";
            rig.virsh(host, &format!("attach-disk {name} {} vdb {how}", disk.display()))?;
        }
        Kind::Ballooned => {
            rig.virsh(host, &format!("setmem {name} {}M --live", domain.memory_mib - 32))?;
        }
        Kind::Tuned => {
            for state in ["down", "up"] {
                rig.virsh(host, &format!("domif-setlink {name} {} {state}", domain.mac()))?;
            }
            rig.virsh(host, &format!("setvcpus {name} {} --live", domain.vcpus))?;
        }
        Kind::Assorted => drop(rig.virsh(host, &format!("autostart {name}"))?),
        _ => {}
    }
    Ok(())
}
