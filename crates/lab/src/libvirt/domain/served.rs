//! The processes that serve a domain's devices by vhost-user.

use std::fs;

use anyhow::Result;

use super::Domain;
use crate::libvirt::rig::Rig;

/// Where each host has their sockets.
pub const SOCKET_DIRECTORY: &str = "/run/vhost";

/// Holds Open vSwitch's own threads to a few percent of a core while no packet comes.
const START_DPDK: &str = "ovs-vsctl set Open_vSwitch . other_config:dpdk-init=true other_config:pmd-sleep-max=1000 \
    other_config:dpdk-extra='--no-pci --legacy-mem --no-huge -m 256 --no-shconf --no-telemetry'";

/// A kind of backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Server {
    /// qemu-storage-daemon, so slow that a pause nearly always finds a request in flight.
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
                "(umask 0; while :; do {command} & echo $! >{socket}.own; wait $! || sleep 0.1; done) \
                   >>{socket}.log 2>&1 &
                 until [ -S {socket} ] && chmod 666 {socket}; do sleep 0.1; done"
            )
        };
        let script = match self {
            Self::StorageDaemon => keep(format!(
                "qemu-storage-daemon --object throttle-group,id=slow,x-iops-total=50 \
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
                "/usr/libexec/virtiofsd --socket-path {socket} --shared-dir {directory} --thread-pool-size 2"
            )),
        };
        fs::create_dir_all(directory)?;
        rig.script(host, &format!("mkdir -pm 777 {SOCKET_DIRECTORY}\n{script}")).map(drop)
    }
}

impl Domain {
    /// Where each host serves its vhost-user device.
    pub fn backend_socket(&self) -> String {
        format!("{SOCKET_DIRECTORY}/{}", self.name)
    }

    /// The process of the backend that a host keeps running for it.
    pub fn backend_pid(&self, rig: &Rig, host: &str) -> Result<i32> {
        Ok(rig.read(host, &format!("{}.own", self.backend_socket()))?.trim().parse()?)
    }
}
