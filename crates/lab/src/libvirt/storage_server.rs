//! A storage server with Debian's Ceph, `tgt` and `qemu-nbd`. `serve-disk` starts each at its first use.

use std::process::{Command, Stdio};

use anyhow::{Result, ensure};

use crate::qemu::BRIDGE;
use crate::testbed::{Machine, Testbed, ip};

const SERVE_DISK: &str = include_str!("../../../../checks/findings/libvirt/lib/serve-disk");

/// How QEMU reaches a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// Ceph's, with cephx.
    Rbd,
    /// With CHAP.
    Iscsi,
    /// With no authentication.
    Nbd,
}

/// One server.
pub struct StorageServer {
    /// What it runs on.
    pub machine: Machine,
    /// Its address on the storage network.
    pub address: &'static str,
}

impl StorageServer {
    /// The addresses that servers may have. The hosts' `storage_servers` lists them.
    pub const ADDRESSES: [&str; 2] = ["10.233.0.201", "10.233.0.202"];

    /// Starts a server on the guests' network, or else on a cable of its own to the host `wired_to`.
    pub fn start(
        testbed: &Testbed,
        (name, address): (&str, &'static str),
        wired_to: Option<&str>,
    ) -> Result<Self> {
        let machine = Machine::start(name, "trixie+storage", &testbed.options)?;
        let cable = format!("type veth peer name eth0 netns {}", machine.namespace());
        match wired_to {
            None => ip(&format!("link add {name} up master {BRIDGE} {cable}"))?,
            Some(host) => testbed.host(host).enter(|| {
                ip(&format!(
                    "link add {name} up {cable}\naddress add 10.233.0.100 peer {address} dev {name}"
                ))
            })?,
        }
        machine.enter(|| {
            ip(&format!("link set lo up\nlink set eth0 up\naddress add {address}/24 dev eth0"))
        })?;
        Ok(Self { machine, address })
    }

    /// Serves a blank disk of that name, and returns its `<source>`.
    pub fn serve(&self, protocol: Protocol, name: &str, mib: u64) -> Result<String> {
        let protocol = format!("{protocol:?}").to_lowercase();
        self.serve_disk(&[&protocol, name, &mib.to_string()])
    }

    /// A script that gives the `number`th host an address on the storage network, and the secrets.
    pub fn client_script(&self, number: usize) -> Result<String> {
        let secrets = self.serve_disk(&["secrets"])?;
        Ok(format!("ip address replace 10.233.0.{}/24 dev {BRIDGE}\n{secrets}", number + 1))
    }

    /// Runs a shell script on it, and returns what that printed.
    pub fn script(&self, script: &str) -> Result<String> {
        self.shell(script, &[])
    }

    fn serve_disk(&self, arguments: &[&str]) -> Result<String> {
        self.shell(SERVE_DISK, &[&["serve-disk", self.address], arguments].concat())
    }

    fn shell(&self, script: &str, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new("timeout");
        command.args(["300", "sh", "-ec", script]).args(arguments).stdin(Stdio::null());
        command.env_clear().env("PATH", "/usr/sbin:/usr/bin");
        let output = self.machine.enter(|| Ok(command.output()?))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{arguments:?} failed on the storage server: {complaint}");
        Ok(String::from_utf8_lossy(&output.stdout).trim().into())
    }
}
