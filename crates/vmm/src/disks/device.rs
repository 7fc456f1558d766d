//! Names a block device so that two hosts agree on the name only if they share the device.
//!
//! Its path, its number and its locks are each host's own, and no marker fits on it. The names of
//! logical volumes and partitions will not do alone, since hosts that were installed from one image
//! have the same. So the name goes down to the hardware.
//!
//! Software makes up some of those names. Every `tgt` server gives its first LUN the same one, and every
//! QEMU its first disk. So a name from iSCSI counts only with its target and portal, and one that no
//! registered vendor has made unique does not count at all.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::{fs, io};

use decant_api::disks::Peer;

use super::peers::{canonical, describe};

/// Where a driver shows the name that its device has everywhere: SCSI, NVMe, virtio and RBD.
const NAMES: [&[&str]; 4] = [
    &["device/wwid"],
    &["wwid"],
    &["serial"],
    &["device/cluster_fsid", "device/pool_id", "device/image_id", "device/snap_id"],
];

/// In the name of a device that has none of its own, this stands before the kernel's boot ID.
const OF_KERNEL: &str = "of kernel";

/// For each name that does not tell a device from all others: the iSCSI targets and portals that serve it.
pub type Servers = BTreeMap<String, BTreeSet<String>>;

/// The sessions by which a host reaches a device.
#[derive(Default)]
struct Sessions {
    servers: Servers,
    addresses: BTreeSet<SocketAddr>,
}

/// The name of the device with that number, who serves the doubtful names in it, and the machines that
/// this host reaches at their addresses.
pub fn id(rdev: u64) -> io::Result<(String, Servers, Vec<Peer>)> {
    let (major, minor) = (rustix::fs::major(rdev), rustix::fs::minor(rdev));
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let (device, mut sessions) = (format!("/sys/dev/block/{major}:{minor}"), Sessions::default());
    let name = id_in(device.as_ref(), boot.trim(), &mut sessions);
    let peers = sessions.addresses.into_iter().map(describe).collect::<io::Result<_>>()?;
    Ok((name, sessions.servers, peers))
}

/// Whether another host that has this device would know it by the same [`id`].
pub fn is_named(id: &str) -> bool {
    !id.contains(OF_KERNEL)
}

/// Why a portal that both hosts have leads to another machine on each.
pub fn split_portal(ours: &[Peer], theirs: &[Peer]) -> Option<String> {
    ours.iter().find_map(|own| {
        let difference = own.difference(theirs.iter().find(|it| it.address == own.address)?)?;
        Some(format!("is served from {}, {difference}", own.address))
    })
}

/// A name that two hosts both have, and that may stand for another device on each.
pub fn doubtful_name<'a>(ours: &'a Servers, theirs: &'a Servers) -> Option<&'a str> {
    let has_common_server = |name: &String| {
        ours.get(name).zip(theirs.get(name)).is_some_and(|(one, other)| !one.is_disjoint(other))
    };
    ours.keys().chain(theirs.keys()).find(|it| !has_common_server(it)).map(String::as_str)
}

/// `device` is its directory in sysfs.
fn id_in(device: &Path, boot: &str, sessions: &mut Sessions) -> String {
    let read = |name: &str| read(&device.join(name));
    if let Some(start) = read("start") {
        return format!("{start} of {}", id_in(&device.join(".."), boot, sessions));
    }
    if let Some(name) = read("dm/uuid").or_else(|| read("md/uuid")) {
        let below = fs::read_dir(device.join("slaves")).into_iter().flatten().flatten();
        // A set, since hosts have different numbers of paths to one LUN.
        let below = BTreeSet::from_iter(below.map(|it| id_in(&it.path(), boot, sessions)));
        if !below.is_empty() {
            return format!("{name} on ({})", Vec::from_iter(below).join(", "));
        }
    }
    if let Some((file, offset)) = read("loop/backing_file").zip(read("loop/offset")) {
        return format!("{file} from {offset} {OF_KERNEL} {boot}");
    }
    let parts = NAMES.iter().find_map(|files| files.iter().map(|it| read(it)).collect());
    let Some(name) = parts.map(|parts: Vec<_>| parts.join("/")) else {
        let number = read("dev").unwrap_or_else(|| device.display().to_string());
        return format!("{number} {OF_KERNEL} {boot}");
    };
    let portals = iscsi_portals(device, boot);
    // Whoever runs a VM gives its virtio disks their serials, and the kernel makes up `nvme.` names.
    let is_made_up = ["t10.", "nvme."].iter().any(|it| name.starts_with(it))
        || read("serial").is_some_and(|it| it == name);
    if portals.is_some() || is_made_up {
        let servers = sessions.servers.entry(name.clone()).or_default();
        for (portal, address) in portals.into_iter().flatten() {
            servers.insert(portal);
            sessions.addresses.insert(address);
        }
    }
    name
}

/// The target and portals of a SCSI disk's session, if it has one.
///
/// The disk is `sessionN/targetH:B:T/H:B:T:L`, and the session has `iscsi_session/sessionN` and
/// `connectionN:0/iscsi_connection/connectionN:0`.
fn iscsi_portals(device: &Path, boot: &str) -> Option<Vec<(String, SocketAddr)>> {
    let session = device.join("device").canonicalize().ok()?.parent()?.parent()?.to_owned();
    let class = session.join("iscsi_session").join(session.file_name()?);
    let target = class.exists().then(|| read(&class.join("targetname")))?;
    let portal = |entry: fs::DirEntry| {
        let connection = entry.path().join("iscsi_connection").join(entry.file_name());
        // A portal that was given by name counts by the address that this host has found for it.
        let ip = |name| read(&connection.join(name))?.parse::<IpAddr>().ok();
        let address = ip("persistent_address").or_else(|| ip("address"))?;
        let port = read(&connection.join("persistent_port"))?.parse().ok()?;
        let target = target.as_ref()?;
        let portal = match address.is_loopback() {
            true => format!("{target} at port {port} of kernel {boot}"),
            false => format!("{target} at {address}:{port}"),
        };
        Some((portal, canonical(SocketAddr::new(address, port))))
    };
    Some(fs::read_dir(&session).into_iter().flatten().flatten().filter_map(portal).collect())
}

fn read(file: &Path) -> Option<String> {
    Some(fs::read_to_string(file).ok()?.trim().to_owned()).filter(|it| !it.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The name of a device with these files in sysfs, on the host that has booted as `boot`.
    fn id_of(boot: &str, files: &[(&str, &str)]) -> String {
        let device = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = device.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        }
        id_in(device.path(), boot, &mut Sessions::default())
    }

    /// The servers of a multipath device over one LUN, with a session to each of these portals.
    fn servers_of(boot: &str, wwid: &str, portals: &[Option<&str>]) -> Servers {
        let home = tempfile::tempdir().unwrap();
        let write = |path: String, text: &str| {
            let path = home.path().join(path);
            fs::create_dir_all(path.parent().unwrap())
                .and_then(|()| fs::write(path, text))
                .unwrap();
        };
        write("map/dm/uuid".into(), "mpath-36");
        for (n, portal) in portals.iter().enumerate() {
            let (session, disk) = (format!("session{n}"), format!("session{n}/target{n}:0:0/lun"));
            write(format!("{disk}/wwid"), wwid);
            write(format!("map/slaves/sd{n}/dev"), "8:0");
            let link = home.path().join(format!("map/slaves/sd{n}/device"));
            std::os::unix::fs::symlink(home.path().join(disk), link).unwrap();
            let Some(address) = portal else { continue };
            write(format!("{session}/iscsi_session/{session}/targetname"), "iqn.2000-01.example:a");
            let connection = format!("{session}/connection{n}:0/iscsi_connection/connection{n}:0");
            let (given, found) = address.split_once('=').unwrap_or((address, address));
            write(format!("{connection}/persistent_address"), given);
            write(format!("{connection}/address"), found);
            write(format!("{connection}/persistent_port"), "3260");
        }
        let mut sessions = Sessions::default();
        id_in(&home.path().join("map"), boot, &mut sessions);
        sessions.servers
    }

    #[test]
    fn a_name_from_iscsi_counts_only_with_a_common_portal() {
        let is_proven = |wwid, ours: &[_], theirs: &[_]| {
            doubtful_name(&servers_of("a", wwid, ours), &servers_of("b", wwid, theirs)).is_none()
        };
        let [one, two, own] = ["10.0.0.1", "10.0.0.2", "127.0.0.1"].map(Some);
        let (tgt, qemu) = ("naa.60000000000000000e00000000010001", "t10.ATA QEMU HARDDISK QM00001");
        assert!(
            is_proven(tgt, &[one, two], &[two]) && is_proven("t10.IET 00010001", &[one], &[one])
        );
        assert!(!is_proven(tgt, &[one], &[two]), "two servers give their disks one name");
        assert!(!is_proven(tgt, &[own], &[own]), "each host serves its own");
        let [named, renamed] = ["san=10.0.0.1", "san=10.0.0.2"].map(Some);
        assert!(!is_proven(tgt, &[named], &[renamed]), "a name leads to two servers");
        assert!(is_proven(tgt, &[named], &[one]));
        assert!(!is_proven("nvme.1b36-31-51454d55-00000001", &[None], &[None]));
        assert!(!is_proven(tgt, &[one], &[None]) && !is_proven(tgt, &[None], &[one]));
        assert!(is_proven("naa.600a0980", &[None], &[None]) && !is_proven(qemu, &[None], &[None]));
    }

    #[test]
    fn a_lun_has_one_name_however_many_paths_lead_to_it() {
        let [map, sdb, sdc] = [
            ("dm/uuid", "mpath-36"),
            ("slaves/sdb/device/wwid", "naa.6"),
            ("slaves/sdc/device/wwid", "naa.6"),
        ];
        assert_eq!(id_of("a", &[map, sdb, sdc]), id_of("b", &[map, sdc]));
    }

    #[test]
    fn a_volume_is_named_only_if_every_device_below_it_is() {
        let [volume, disk, drbd] =
            [("dm/uuid", "LVM-x"), ("slaves/sda/wwid", "eui.1"), ("slaves/drbd0/dev", "147:0")];
        assert!(is_named(&id_of("a", &[volume, disk])));
        assert!(!is_named(&id_of("a", &[volume, disk, drbd])));
        assert!(!is_named(&id_of("a", &[("loop/backing_file", "/nfs/a"), ("loop/offset", "0")])));
    }

    #[test]
    fn cloned_volumes_and_devices_with_no_name_differ() {
        let volume = |disk| [("dm/uuid", "LVM-x"), ("slaves/sda/wwid", disk)];
        assert_ne!(id_of("a", &volume("eui.1")), id_of("b", &volume("eui.2")));
        assert_ne!(id_of("a", &[("dev", "7:0")]), id_of("b", &[("dev", "7:0")]));
    }
}
