//! The processes that serve a domain's devices by vhost-user.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::{Devices, Domain, Kind};
use crate::libvirt::rig::Rig;

/// Where each host has their sockets.
pub const SOCKET_DIRECTORY: &str = "/run/vhost";

/// The build with DPDK serves ordinary ports too, and a host can run only one.
pub const START_SWITCH: &str = "PATH=/usr/lib/openvswitch-switch-dpdk:/usr/lib/openvswitch-switch:$PATH
    $(command -v ovs-vswitchd-dpdk || echo ovs-vswitchd) --detach --pidfile=/run/openvswitch/pid --log-file=/run/openvswitch/log";

/// Holds Open vSwitch's own threads to a few percent of a core while no packet comes.
const START_DPDK: &str = "ovs-vsctl set Open_vSwitch . other_config:dpdk-init=true other_config:pmd-sleep-max=1000 \
    other_config:dpdk-extra='--no-pci --legacy-mem --no-huge -m 256 --no-shconf --no-telemetry'";

/// The storage daemon's limit, which its guest would exceed.
const REQUESTS_A_SECOND: u64 = 50;

/// What `guests/devices/ring.c` reads at a time.
const REQUEST_BYTES: u64 = 64 << 10;

/// A kind of backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Server {
    /// qemu-storage-daemon, slow enough for a pause to find a request in flight.
    StorageDaemon,
    /// Open vSwitch with DPDK, which connects to QEMU's socket.
    Dpdk,
    /// A virtiofsd that libvirt starts.
    Virtiofsd,
    /// A virtiofsd that the operator runs.
    OwnVirtiofsd,
}

impl Server {
    /// Gives a host the backend of `domain`. Like a service, it is started again whenever it ends.
    pub fn prepare_host(self, rig: &Rig, host: &str, domain: &Domain) -> Result<()> {
        let (name, socket) = (&domain.name, domain.backend_socket());
        let [raw, directory] = ["raw", "fs"].map(|part| domain.file(part).display().to_string());
        let keep = |command: String| {
            format!(
                "while :; do
                   while [ -e {socket}.down ]; do sleep 0.1; done
                   rm -f {socket}; {command} & echo $! >{socket}.own
                   until chmod 666 {socket}; do sleep 0.02; done
                   wait $! || :
                 done >>{socket}.log 2>&1 &
                 {}",
                await_socket(domain)
            )
        };
        let script = match self {
            Self::StorageDaemon => keep(format!(
                "qemu-storage-daemon --object throttle-group,id=slow,x-iops-total={REQUESTS_A_SECOND} \
                 --chardev socket,id=monitor,path={socket}.qmp,server=on,wait=off --monitor monitor \
                 --blockdev throttle,node-name=disk,throttle-group=slow,file.driver=file,file.filename={raw},file.locking=off \
                 --export vhost-user-blk,id=disk,node-name=disk,addr.type=unix,addr.path={socket},writable=on"
            )),
            Self::Dpdk => format!(
                "{START_DPDK}
                 ovs-vsctl add-port br-int {name} -- \
                   set Interface {name} type=dpdkvhostuserclient options:vhost-server-path={socket}"
            ),
            Self::Virtiofsd => String::new(),
            Self::OwnVirtiofsd => keep(format!(
                "/usr/libexec/virtiofsd --socket-path {socket} --shared-dir {directory} --sandbox chroot --thread-pool-size 2"
            )),
        };
        fs::create_dir_all(directory)?;
        rig.script(host, &format!("mkdir -pm 777 {SOCKET_DIRECTORY}\n{script}")).map(drop)
    }
}

/// A command that ends once QEMU can connect to the backend.
fn await_socket(domain: &Domain) -> String {
    format!("until [ \"$(stat -c %a {})\" = 666 ]; do sleep 0.1; done", domain.backend_socket())
}

impl Domain {
    /// Where each host serves its vhost-user device.
    pub fn backend_socket(&self) -> String {
        format!("{SOCKET_DIRECTORY}/{}", self.name)
    }

    /// Waits until a host's QEMU is connected to that backend, and its guest has used the device.
    pub fn await_use(&self, rig: &Rig, host: &str) -> Result<()> {
        rig.retry("its backend to be connected", || {
            let sockets =
                rig.virsh(host, &format!("qemu-monitor-command {} --hmp info chardev", self.name))?;
            let is_it = |line: &&str| line.starts_with("chr-vu-") || line.starts_with("charnet");
            ensure!(
                sockets.lines().filter(is_it).all(|line| !line.contains("disconnected")),
                "{sockets}"
            );
            Ok(())
        })?;
        Devices::of(self.kind).map_or(Ok(()), |devices| devices.await_use(rig, host, self))
    }

    /// Has its storage daemon serve only so many requests a second.
    pub fn slow_requests(&self, rig: &Rig, host: &str, a_second: u64) -> Result<()> {
        let limits = json!({ "bps-total": REQUEST_BYTES * a_second });
        let arguments = json!({ "path": "slow", "property": "limits", "value": limits });
        let connect = || Ok(UnixStream::connect(format!("{}.qmp", self.backend_socket()))?);
        let mut monitor = rig.testbed.host(host).enter(connect)?;
        writeln!(monitor, "{}", json!({ "execute": "qmp_capabilities" }))?;
        writeln!(monitor, "{}", json!({ "execute": "qom-set", "arguments": arguments }))?;
        // After its greeting, and its answer to the first.
        let answer =
            BufReader::new(monitor).lines().nth(2).context("its monitor has hung up")??;
        ensure!(answer.contains("return"), "{answer}");
        Ok(())
    }

    /// Sends a signal, such as `STOP`, to the backend that a host keeps running for it.
    pub fn signal_backend(&self, rig: &Rig, host: &str, signal: &str) -> Result<()> {
        rig.script(host, &format!("kill -{signal} $(cat {})", self.backend_pid_file())).map(drop)
    }

    fn backend_pid_file(&self) -> String {
        match self.kind {
            Kind::VhostUserNet => "/run/openvswitch/pid".into(),
            _ => format!("{}.own", self.backend_socket()),
        }
    }

    /// Kills that backend, and keeps it down until [`Self::restart_backend`].
    pub fn kill_backend(&self, rig: &Rig, host: &str) -> Result<()> {
        rig.run(host, &format!("touch {}.down", self.backend_socket()))?;
        // Its socket stays open until its last thread has exited.
        let kill = format!(
            "pid=$(cat {}); kill -KILL $pid
             while grep -qs '^State:.[^ZX]' /proc/$pid/task/*/status; do sleep 0.02; done",
            self.backend_pid_file()
        );
        rig.script(host, &kill)?;
        match self.kind {
            Kind::VhostUserNet => Ok(()),
            _ => rig.run(host, &format!("rm {}", self.backend_socket())).map(drop),
        }
    }

    /// Starts it again.
    pub fn restart_backend(&self, rig: &Rig, host: &str) -> Result<()> {
        let script = match self.kind {
            Kind::VhostUserNet => START_SWITCH.into(),
            _ => format!("rm {}.down\n{}", self.backend_socket(), await_socket(self)),
        };
        // The switch does not start until the old one has gone.
        rig.retry("its backend to start", || rig.script(host, &script).map(drop))
    }
}
