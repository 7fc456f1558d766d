//! Names a block device so that two hosts agree on the name only if they share the device.
//!
//! Its path, its number and its locks are each host's own, and no marker fits on it. The names of
//! logical volumes and partitions will not do alone, since hosts that were installed from one image
//! have the same. So the name goes down to the hardware.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

/// Where a driver shows the name that its device has everywhere: SCSI, NVMe, virtio and RBD.
const NAMES: [&[&str]; 4] = [
    &["device/wwid"],
    &["wwid"],
    &["serial"],
    &["device/cluster_fsid", "device/pool_id", "device/image_id", "device/snap_id"],
];

/// The name of the device with that number.
pub fn id(rdev: u64) -> io::Result<String> {
    let (major, minor) = (rustix::fs::major(rdev), rustix::fs::minor(rdev));
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    Ok(id_in(Path::new(&format!("/sys/dev/block/{major}:{minor}")), boot.trim()))
}

/// `device` is its directory in sysfs.
fn id_in(device: &Path, boot: &str) -> String {
    let read = |name: &str| {
        let text = fs::read_to_string(device.join(name)).ok()?;
        Some(text.trim().to_owned()).filter(|it| !it.is_empty())
    };
    if let Some(start) = read("start") {
        return format!("{start} of {}", id_in(&device.join(".."), boot));
    }
    if let Some(name) = read("dm/uuid").or_else(|| read("md/uuid")) {
        let below = fs::read_dir(device.join("slaves")).into_iter().flatten().flatten();
        // A set, since hosts have different numbers of paths to one LUN.
        let below = BTreeSet::from_iter(below.map(|it| id_in(&it.path(), boot)));
        if !below.is_empty() {
            return format!("{name} on ({})", Vec::from_iter(below).join(", "));
        }
    }
    if let Some((file, offset)) = read("loop/backing_file").zip(read("loop/offset")) {
        return format!("{file} from {offset} of kernel {boot}");
    }
    let name = NAMES.iter().find_map(|files| files.iter().map(|it| read(it)).collect());
    name.map_or_else(
        || {
            let number = read("dev").unwrap_or_else(|| device.display().to_string());
            format!("{number} of kernel {boot}")
        },
        |parts: Vec<_>| parts.join("/"),
    )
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
        id_in(device.path(), boot)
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
    fn cloned_volumes_and_devices_with_no_name_differ() {
        let volume = |disk| [("dm/uuid", "LVM-x"), ("slaves/sda/wwid", disk)];
        assert_ne!(id_of("a", &volume("eui.1")), id_of("b", &volume("eui.2")));
        assert_ne!(id_of("a", &[("dev", "7:0")]), id_of("b", &[("dev", "7:0")]));
    }
}
