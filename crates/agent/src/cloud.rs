//! Whether a cloud places VMs on this host. It would not count the memory of one that a controller
//! put here, and may end a domain that it does not know.

use std::path::Path;

use decant_domain::{Found, Libvirt};

/// systemd keeps a link here for each unit that is running.
const UNITS: &str = "/run/systemd/units";

/// Each cloud's daemon on a host, by which one is known that has none of its domains just now.
const DAEMONS: [(&str, &str); 5] = [
    ("nova-compute", "OpenStack"),
    ("openstack-nova-compute", "OpenStack"),
    ("cloudstack-agent", "CloudStack"),
    ("vdsmd", "oVirt"),
    ("zstack-kvmagent", "ZStack"),
];

/// See [`Report::cloud`](decant_api::agent::Report::cloud). `domains` are those of the latest scan.
pub fn of_host(libvirt: &Libvirt, domains: &[Found]) -> Option<String> {
    let by_proxy = libvirt.proxy_socket.as_ref().map(|_| "it has `proxy_socket` set".to_owned());
    let by_domain = |it: &Found| Some(format!("{} runs `{}` there", it.cloud?, it.name));
    by_proxy.or_else(|| domains.iter().find_map(by_domain)).or_else(|| by_daemon(UNITS.as_ref()))
}

fn by_daemon(units: &Path) -> Option<String> {
    let runs = |unit: &str| units.join(format!("invocation:{unit}.service")).is_symlink();
    let (unit, cloud) = DAEMONS.iter().find(|(unit, _)| runs(unit))?;
    Some(format!("{cloud}'s `{unit}` runs there"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_host_with_no_domain_is_known_by_its_clouds_daemon() {
        let units = tempfile::tempdir().unwrap();
        let start = |unit: &str| {
            let link = units.path().join(format!("invocation:{unit}.service"));
            std::os::unix::fs::symlink("0123456789abcdef", link).unwrap();
            super::by_daemon(units.path())
        };
        assert_eq!(start("libvirtd"), None);
        assert_eq!(start("vdsmd").unwrap(), "oVirt's `vdsmd` runs there");
    }
}
