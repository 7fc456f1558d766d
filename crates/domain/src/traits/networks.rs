//! What this host has for a domain's NICs to be plugged into.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use decant_api::traits::TraitKind;

/// Unlike `/sys/class/net`, this lists the devices of the reader's own network namespace.
const DEVICES: &str = "/proc/self/net/dev";
/// libvirt keeps `NAME.xml` here for each network that is active.
const ACTIVE_NETWORKS: &str = "/run/libvirt/network";
const HOOKS: &str = "/etc/libvirt/hooks";
const OWN_HOOKS: [&str; 2] = ["decant", "decant-chains"];

type Networks = [(TraitKind, BTreeSet<String>); 2];

/// `None` if that cannot be told.
pub(super) fn of_host() -> Option<Networks> {
    list(&fs::read_to_string(DEVICES).ok()?, ACTIVE_NETWORKS.as_ref(), HOOKS.as_ref())
}

/// Whether libvirt runs a hook that is not decant's as a domain arrives, which may provide what it needs.
pub fn has_operators_hook() -> bool {
    has_foreign_hook(HOOKS.as_ref())
}

fn has_foreign_hook(hooks: &Path) -> bool {
    hooks.join("qemu").exists()
        || names_in(&hooks.join("qemu.d")).any(|it| !OWN_HOOKS.contains(&&*it))
}

fn list(devices: &str, active_networks: &Path, hooks: &Path) -> Option<Networks> {
    // An operator's hook may make a bridge as the domain arrives, or plug the domain into another.
    if has_foreign_hook(hooks) {
        return None;
    }
    let devices = devices.lines().filter_map(|line| Some(line.split_once(':')?.0.trim().into()));
    let active = names_in(active_networks).filter_map(|it| Some(it.strip_suffix(".xml")?.into()));
    let devices = devices.filter(|name: &String| !is_guest_port(name));
    Some([(TraitKind::NetworkDevice, devices.collect()), (TraitKind::Network, active.collect())])
}

/// Whether a device is named like a guest's own end of a NIC. A host has hundreds of those, so none
/// is reported, and none is asked for.
pub(super) fn is_guest_port(name: &str) -> bool {
    ["vnet", "tap", "macvtap", "veth"].iter().any(|prefix| name.starts_with(prefix))
}

fn names_in(directory: &Path) -> impl Iterator<Item = String> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.file_name().to_string_lossy().into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_lists_its_bridges_and_active_networks_unless_a_hook_may_make_more() {
        let root = tempfile::tempdir().unwrap();
        let touch = |name: &str| fs::write(root.path().join(name), "").unwrap();
        fs::create_dir(root.path().join("qemu.d")).unwrap();
        ["default.xml", "driver.pid", "qemu.d/decant"].into_iter().for_each(touch);
        let devices = "Inter-| Receive\n face |bytes\n   br0: 1 2\n vnet7: 3 4\n";
        let expected = [
            (TraitKind::NetworkDevice, ["br0".into()].into()),
            (TraitKind::Network, ["default".into()].into()),
        ];
        assert_eq!(list(devices, root.path(), root.path()).unwrap(), expected);
        touch("qemu.d/vlans");
        assert_eq!(list(devices, root.path(), root.path()), None);
    }
}
