//! One machine of the cloud: its files, its networks, and the programs that run on it.

use std::fs;
use std::io::Write;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::libvirt::Rig;
use crate::qemu::BRIDGE;
use crate::testbed::{Daemon, Host, Libvirtd, tool, unpacked};

/// What `scripts/install-openstack` installs, as a suite of the lab's.
pub const SUITE: &str = "openstack";

/// The hosts that run servers.
pub const COMPUTES: [&str; 2] = ["a", "b"];

/// The host that runs everything else.
pub const CONTROLLER: &str = "c";

/// The controller's address on the management network.
pub const CONTROLLER_ADDRESS: Ipv4Addr = management_address(2);

const FILES: [(&str, &str); 7] = [
    ("glance/glance-api.conf", include_str!("etc/glance.conf")),
    ("keystone/keystone.conf", include_str!("etc/keystone.conf")),
    ("neutron/neutron.conf", include_str!("etc/neutron.conf")),
    ("nova/nova.conf", include_str!("etc/nova.conf")),
    ("openstack/clouds.yaml", include_str!("etc/clouds.yaml")),
    ("placement/placement.conf", include_str!("etc/placement.conf")),
    ("rabbitmq/rabbitmq.conf", "loopback_users = none\n"),
];

/// One of a rig's hosts. Only migrations use its throttled link: OpenStack's own traffic and the
/// servers' tunnels go by the rig's bridge.
#[derive(Clone, Copy)]
pub struct Node<'a> {
    rig: &'a Rig,
    pub host: &'a Host,
    index: u8,
}

impl<'a> Node<'a> {
    pub fn new(rig: &'a Rig, name: &str) -> Self {
        let (_, index) = rig.hosts().iter().zip(0..).find(|it| *it.0 == name).expect("a host");
        Self { rig, host: rig.testbed.host(name), index }
    }

    /// Gives it what Debian's packages put in `/etc` and `/var`, and the cloud's configuration.
    pub fn install(&self) -> Result<()> {
        let (root, disk) = (unpacked(SUITE)?, self.disk());
        let copy = |what: &str, to: &str| {
            let (from, to) = (root.join(what), disk.join(to));
            tool("cp", &format!("-a {} {}", from.display(), to.display()), "").map(drop)
        };
        self.sh("mkdir -p /var/lib /var/log && mkdir -pm 1777 /var/tmp")?;
        for entry in fs::read_dir(root.join("etc"))? {
            let name = entry?.file_name().display().to_string();
            if !matches!(&*name, "hosts" | "libvirt" | "nsswitch.conf" | "resolv.conf") {
                copy(&format!("etc/{name}"), "etc")?;
            }
        }
        let homes: &[&str] = match &*self.host.name {
            CONTROLLER => &["glance", "keystone", "mysql", "neutron", "nova", "rabbitmq"],
            _ => &["neutron", "nova"],
        };
        homes.iter().try_for_each(|it| copy(&format!("var/lib/{it}"), "var/lib"))?;

        for (path, template) in FILES {
            let text = (template.replace("{common}", include_str!("etc/common.conf")))
                .replace("{login}", include_str!("etc/login.conf"))
                .replace("{address}", &self.host.address.ip().to_string())
                .replace("{tunnel_address}", &self.tunnel_address().to_string())
                .replace("{instances}", &instances().display().to_string());
            self.write(path, &text)?;
        }
        self.append("hosts", &format!("{CONTROLLER_ADDRESS} controller\n"))?;
        let access = "unix_sock_group = 'nova'\nunix_sock_rw_perms = '0770'\n";
        self.append("libvirt/libvirtd.conf", access)?;
        self.restart_libvirtd()?;
        self.restart_proxy()?;
        self.sh(&format!(
            "install -d -o nova -g nova {} /var/lib/nova/instances
             ip address add {}/24 dev {BRIDGE}",
            instances().display(),
            management_address(self.index)
        ))
        .map(drop)
    }

    /// Starts Open vSwitch, with a bridge for the tunnels.
    pub fn start_switch(&self) -> Result<()> {
        self.sh("mkdir /run/openvswitch && ovsdb-tool create /run/openvswitch/db")?;
        let listen = "--remote=punix:/run/openvswitch/db.sock --remote=ptcp:6640:127.0.0.1";
        self.start("ovsdb", &format!("ovsdb-server /run/openvswitch/db {listen}"))?;
        self.until("ovs-vsctl --no-wait init")?;
        self.start("vswitchd", "ovs-vswitchd")?;
        self.sh(&format!(
            "sysctl -qw net.ipv4.conf.all.arp_ignore=1
             ip link add tunnels-peer up master {BRIDGE} type veth peer name tunnels
             ip link set tunnels up
             ovs-vsctl add-br br-phy -- set bridge br-phy datapath_type=netdev -- add-port br-phy tunnels
             ip address add {}/24 dev br-phy
             ip link set br-phy up",
            self.tunnel_address()
        ))
        .map(drop)
    }

    /// A failed move leaves its port behind, and Open vSwitch in user space would never read a new
    /// tap of that name. That is so whoever moves the server.
    pub fn remove_stale_ports(&self) -> Result<()> {
        self.sh("for port in $(ovs-vsctl --timeout 5 list-ports br-int | grep ^tap); do
                     [ -e /sys/class/net/$port ] || ovs-vsctl del-port $port
                 done")
            .map(drop)
    }

    pub fn restart_libvirtd(&self) -> Result<()> {
        (self.host.kill_libvirtd()?.heal)()?;
        self.rig.await_libvirtd(&self.host.name)
    }

    pub fn restart_proxy(&self) -> Result<()> {
        let proxy = self.host.libvirtd.as_ref().and_then(|it| it.proxy.as_ref());
        self.restart(proxy.context("the host has no proxy")?)?;
        self.until(&format!("virsh --connect {} list", proxy_uri()))
    }

    /// Kills a daemon if it runs, and starts it.
    pub fn restart(&self, daemon: &Daemon) -> Result<()> {
        daemon.kill()?;
        self.host.enter(|| daemon.start())
    }

    /// Writes a file below `/etc`.
    pub fn write(&self, path: &str, text: &str) -> Result<()> {
        let path = self.disk().join("etc").join(path);
        path.parent().map(fs::create_dir_all).transpose()?;
        Ok(fs::write(path, text)?)
    }

    pub fn append(&self, path: &str, text: &str) -> Result<()> {
        let mut file = fs::File::options().append(true).open(self.disk().join("etc").join(path))?;
        Ok(file.write_all(text.as_bytes())?)
    }

    /// Runs a shell script, and returns what it printed.
    pub fn sh(&self, script: &str) -> Result<String> {
        let mut command = shell(script);
        let output = self.host.enter(|| Ok(command.stdin(Stdio::null()).output()?))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        let end = &complaint[complaint.ceil_char_boundary(complaint.len().saturating_sub(1000))..];
        ensure!(output.status.success(), "`{script}` failed on {}: {}", self.host.name, end.trim());
        Ok(String::from_utf8_lossy(&output.stdout).trim().into())
    }

    /// Repeats a shell script until it succeeds.
    pub fn until(&self, script: &str) -> Result<()> {
        self.rig.retry("a service", || self.sh(script).map(drop))
    }

    /// A daemon that is not started yet. `name` names its log.
    pub fn daemon(&self, name: &str, command: &str) -> Result<Daemon> {
        let command = shell(&format!("exec {command} >&2"));
        Daemon::of(command, "run scripts/install-openstack", self.log_file(name))
    }

    /// Starts a daemon that runs until the sandbox ends.
    pub fn start(&self, name: &str, command: &str) -> Result<()> {
        self.restart(&self.daemon(name, command)?)
    }

    /// All that a daemon has written.
    pub fn log(&self, name: &str) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(self.log_file(name))?).into())
    }

    fn log_file(&self, name: &str) -> PathBuf {
        self.rig.testbed.options.log_file(&format!("{}-{name}", self.host.name))
    }

    /// Holds its `/etc` and `/var`.
    fn disk(&self) -> &Path {
        self.host.state_dir.parent().expect("it is in the host's directory")
    }

    fn tunnel_address(&self) -> Ipv4Addr {
        Ipv4Addr::new(10, 233, 0, 1 + self.index)
    }
}

/// The one setting that sends Nova's migrations to decant.
pub fn proxy_uri() -> String {
    format!("qemu+unix:///system?socket={}", Libvirtd::PROXY_SOCKET)
}

/// A command that runs one of OpenStack's programs. Debian ships those only in the packages that
/// would also start them.
pub fn python_program(name: &str, module: &str) -> String {
    format!(
        "python3 -c 'import sys, {module}; sys.argv[0] = \"{name}\"; sys.exit({module}.main())'"
    )
}

fn instances() -> PathBuf {
    Libvirtd::shared_directory().join("instances")
}

const fn management_address(index: u8) -> Ipv4Addr {
    Ipv4Addr::new(10, 232, 0, 101 + index)
}

/// Nothing of this machine's environment gets in, and caches stay on the host.
fn shell(script: &str) -> Command {
    let mut command = Command::new("/bin/sh");
    command.args(["-ec", script]).current_dir("/").env_clear().envs([
        ("PATH", "/usr/sbin:/usr/bin"),
        ("HOME", "/var/tmp"),
        ("TMPDIR", "/var/tmp"),
        ("LANG", "C.UTF-8"),
        ("OS_CLOUD", "lab"),
    ]);
    command
}
