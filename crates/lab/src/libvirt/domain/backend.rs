//! What holds the disk that a guest checks, where that is no plain file.

use std::fs;

use anyhow::Result;

use super::Domain;
use crate::libvirt::rig::Rig;
use crate::libvirt::storage_server::Protocol;
use crate::qemu::linux::DISK_BYTES;

/// Has each host's links to the block devices, as `/dev/vg0` would. The hosts have one `/dev`.
pub const DEVICE_DIRECTORY: &str = "/run/vg0";

const LUKS_SECRET: &str = "00000000-0000-4000-8000-000000000105";

/// A kind of storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backend {
    /// The rig's storage server.
    Network(Protocol),
    /// A loop device.
    Device,
    /// qcow2 on a loop device, whose header names another as its backing file.
    DeviceChain,
    /// LUKS on a loop device.
    Luks,
    /// A qcow2 volume in a pool.
    Volume,
}

impl Backend {
    /// Whether a host takes such a disk only from one that it trusts.
    pub fn needs_trust(self) -> bool {
        matches!(self, Self::Luks | Self::Volume)
    }

    /// Makes the disk of `domain` from `host`, and leaves its `<source>` for [`Self::disk`].
    pub fn create(self, rig: &Rig, host: &str, domain: &Domain) -> Result<()> {
        let name = &domain.name;
        let [file, loops, pool] =
            ["qcow2", "loops", "pool"].map(|it| domain.file(it).display().to_string());
        // A device that is detached while it is open goes when the sandbox's processes do.
        let attach = format!(
            "attach() {{
               truncate -s 0 $2; truncate -s {DISK_BYTES} $2; device=$(losetup --find --show $2)
               exec 8<$device; losetup -d $device; sleep infinity >/dev/null 2>&1 &
               echo $1 $(stat -c '%Hr %Lr' $device) >>{loops}
             }}"
        );
        let device = format!("<source dev='{DEVICE_DIRECTORY}/{name}'/>");
        let (script, source) = match self {
            Self::Network(protocol) => {
                (String::new(), rig.storage()?.serve(protocol, name, DISK_BYTES >> 20)?)
            }
            Self::Device => (format!("attach {name} {file}"), device),
            Self::DeviceChain => {
                let script = format!(
                    "attach {name}-base {loops}.base; attach {name} {file}
                     qemu-img create -f qcow2 -u -F raw -b {name}-base $device {}",
                    DISK_BYTES * 3 / 4
                );
                (script, device)
            }
            Self::Luks => {
                let script = format!(
                    "attach {name} {file}
                     qemu-img create --object secret,id=key,data=lab -f luks -o key-secret=key,iter-time=10 $device {}",
                    DISK_BYTES * 3 / 4
                );
                let secret = format!("<secret type='passphrase' uuid='{LUKS_SECRET}'/>");
                (script, format!("{device}<encryption format='luks'>{secret}</encryption>"))
            }
            Self::Volume => (
                format!("mkdir {pool}; qemu-img create -f qcow2 {pool}/disk {DISK_BYTES}"),
                format!("<source pool='{name}' volume='disk'/>"),
            ),
        };
        rig.script(host, &format!("{attach}\n{script}"))?;
        Ok(fs::write(domain.file("source"), source)?)
    }

    /// Gives a host what it needs to open that disk, after each of its boots.
    pub fn prepare_host(self, rig: &Rig, host: &str, domain: &Domain) -> Result<()> {
        let [loops, pool] = ["loops", "pool"].map(|it| domain.file(it).display().to_string());
        let nodes = format!(
            "mkdir -p {DEVICE_DIRECTORY}
             while read -r name major minor; do
               [ -e /run/dm-$minor ] || mknod /run/dm-$minor b $major $minor
               ln -sf ../dm-$minor {DEVICE_DIRECTORY}/$name
             done <{loops}"
        );
        let script = match self {
            Self::Network(_) => return rig.connect_to_storage(host),
            Self::Device | Self::DeviceChain => nodes,
            Self::Luks => format!(
                "{nodes}
                 echo '<secret><uuid>{LUKS_SECRET}</uuid></secret>' | virsh secret-define /dev/stdin
                 printf lab | virsh secret-set-value {LUKS_SECRET} --plain --file /dev/stdin"
            ),
            Self::Volume => format!("virsh pool-create-as {} dir --target {pool}", domain.name),
        };
        rig.script(host, &script).map(drop)
    }

    /// The `type` of its `<disk>`, its format, and its `<source>`.
    pub fn disk(self, domain: &Domain) -> (&'static str, &'static str, String) {
        let source = fs::read_to_string(domain.file("source")).expect("the disk has been created");
        match self {
            Self::Network(_) => ("network", "raw", source),
            Self::Device | Self::Luks => ("block", "raw", source),
            Self::DeviceChain => ("block", "qcow2", source),
            Self::Volume => ("volume", "qcow2", source),
        }
    }
}
