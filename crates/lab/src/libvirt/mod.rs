//! Hosts with a libvirt of their own, and domains that `virsh` started before any agent ran.

mod domain;
mod up;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Result, ensure};

pub use domain::{Domain, Kind};
pub use up::up;

use crate::qemu::linux::{self, Linux};
use crate::qemu::{build_images, lay_network, poll};
use crate::testbed::{Libvirtd, Options, Testbed};
use crate::workload::Fleet;

/// The release of Debian whose libvirt and QEMU the hosts run, unless they are told otherwise.
pub const STABLE: &str = "trixie";

/// The hosts' names, as far as there are hosts.
pub const HOSTS: [&str; 4] = ["a", "b", "c", "d"];

/// Hosts that run libvirt.
pub struct Rig {
    /// The hosts. Their agents start with [`Testbed::start_agents`].
    pub testbed: Arc<Testbed>,
    images: PathBuf,
}

impl Rig {
    /// Starts that many hosts, with links of `gbit`, and no agent yet.
    pub fn start(hosts: usize, gbit: f64, mut options: Options) -> Result<Self> {
        let (images, mut fleet) = (build_images()?, String::from("drain = []\n"));
        for name in &HOSTS[..hosts] {
            fleet +=
                &format!("[[host]]\nname = '{name}'\ncapacity_mib = 65536\nlink_gbit = {gbit}\n");
        }
        if options.debian.is_empty() {
            options.debian.push(STABLE.into());
        }
        options.libvirt.get_or_insert_with(|| {
            toml::toml! {
                [libvirt]
                inject = true
                directories = [(Libvirtd::shared_directory().display().to_string())]
                fallback_uri = "qemu+tcp://{host}/system"
            }
        });
        let testbed = Testbed::without_agents(Fleet::parse(&fleet, Path::new(""))?, options)?;
        lay_network(&testbed)?;
        let names = testbed.hosts.iter().map(|it| format!("{} {}\n", it.address.ip(), it.name));
        let names = format!("127.0.0.1 localhost\n{}", String::from_iter(names));
        let rig = Self { testbed, images };
        for host in &rig.testbed.hosts {
            host.enter(|| Ok(fs::write("/etc/hosts", &names)?))?;
            rig.await_libvirtd(&host.name)?;
        }
        Ok(rig)
    }

    /// Defines and starts a domain, and returns once all its checks are running.
    pub fn boot(&self, host: &str, domain: &Domain) -> Result<Linux<'static>> {
        let Domain { name, .. } = domain;
        for part in ["kernel", "initrd"] {
            fs::copy(self.images.join("linux").with_extension(part), domain.file(part))?;
        }
        self.make_disk(host, &domain.file("qcow2"))?;
        self.prepare_hosts(domain)?;
        fs::write(domain.file("xml"), domain.xml())?;
        self.virsh(host, &format!("define {}", domain.file("xml").display()))?;
        self.virsh(host, &format!("start {name}"))?;
        let guest =
            Linux::watch(domain.address(), linux::follow(fs::File::open(domain.file("console"))?))?;
        self.alter(host, domain)?;
        Ok(guest)
    }

    /// Runs `virsh` on a host, and returns what it printed.
    pub fn virsh(&self, host: &str, arguments: &str) -> Result<String> {
        self.run(host, &format!("virsh --quiet {arguments}"))
    }

    /// Runs a command, whose words have no spaces, on a host. Returns what it printed.
    pub fn run(&self, host: &str, command: &str) -> Result<String> {
        let mut limited = Command::new("timeout");
        limited.arg("300").args(command.split_whitespace()).stdin(Stdio::null());
        let output =
            self.testbed.host(host).enter(|| Ok(limited.env("LC_ALL", "C").output()?))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{command}` failed on {host}: {}", complaint.trim());
        Ok(String::from_utf8_lossy(&output.stdout).trim().into())
    }

    /// Waits until a host's libvirtd answers.
    pub fn await_libvirtd(&self, host: &str) -> Result<()> {
        poll("libvirtd to answer", || {
            let mishap = self.testbed.log.read().mishaps.first().cloned();
            mishap.map_or(Ok(()), |mishap| Err(anyhow::anyhow!(mishap)))?;
            Ok(self.virsh(host, "list").ok().map(drop))
        })
    }

    /// Moves a domain by libvirt's own live migration.
    pub fn migrate_natively(&self, name: &str, from: &str, to: &str) -> Result<()> {
        let manner = "--live --p2p --persistent --undefinesource --timeout 3 --timeout-suspend";
        self.virsh(from, &format!("migrate {manner} {name} qemu+tcp://{to}/system")).map(drop)
    }

    fn make_disk(&self, host: &str, path: &Path) -> Result<()> {
        linux::make_disk(path)?;
        let bytes = linux::DISK_BYTES;
        self.run(host, &format!("qemu-img create -f qcow2 {} {bytes}", path.display())).map(drop)
    }

    /// Sets up what a domain needs on every host that it may run on.
    fn prepare_hosts(&self, domain: &Domain) -> Result<()> {
        if domain.kind == Kind::VhostUser {
            let (disk, socket) = (domain.file("raw"), domain.vhost_user_socket());
            linux::make_disk(&disk)?;
            let serve = format!(
                "qemu-storage-daemon --daemonize \
                 --blockdev file,node-name=disk,filename={},locking=off \
                 --export vhost-user-blk,id=disk,node-name=disk,addr.type=unix,addr.path={socket},writable=on",
                disk.display()
            );
            for host in &self.testbed.hosts {
                self.run(&host.name, &serve)?;
                self.run(&host.name, &format!("chmod 666 {socket}"))?;
            }
        }
        Ok(())
    }

    /// Makes the changes that a domain of its kind has had since it booted.
    fn alter(&self, host: &str, domain: &Domain) -> Result<()> {
        let name = &domain.name;
        match domain.kind {
            Kind::HotAdded => {
                let (dimm, disk) = (domain.file("dimm"), domain.file("added"));
                let size = format!("<size unit='MiB'>{}</size>", domain::DIMM_MIB);
                fs::write(
                    &dimm,
                    format!("<memory model='dimm'><target>{size}<node>0</node></target></memory>"),
                )?;
                self.virsh(host, &format!("attach-device {name} {} --live", dimm.display()))?;
                self.make_disk(host, &disk)?;
                let how = "--live --subdriver qcow2 --cache none";
                self.virsh(host, &format!("attach-disk {name} {} vdb {how}", disk.display()))?;
            }
            Kind::Ballooned => {
                self.virsh(host, &format!("setmem {name} {}M --live", domain.memory_mib - 32))?;
            }
            _ => {}
        }
        Ok(())
    }
}
