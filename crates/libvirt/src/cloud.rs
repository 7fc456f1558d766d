//! Tells the domains of a cloud, which keeps its own record of where each is, by the marks that it leaves.

use crate::DomainXml;

/// What is in the namespace of each cloud's `<metadata>`, and the cloud's name.
const NAMESPACES: [(&str, &str); 6] = [
    ("openstack.org", "OpenStack"),
    ("ovirt.org", "oVirt"),
    ("kubevirt.io", "KubeVirt"),
    ("opennebula.org", "OpenNebula"),
    ("cloudstack.apache.org", "CloudStack"),
    ("zstack.org", "ZStack"),
];

/// How an SMBIOS string begins, for the clouds that may write no metadata. OpenStack's is left out:
/// Nova always writes metadata, and plain domains take its name to steer cloud-init.
const SMBIOS: [(&str, &str); 4] = [
    ("CloudStack", "CloudStack"),
    ("oVirt", "oVirt"),
    ("RHEV Hypervisor", "oVirt"),
    ("KubeVirt", "KubeVirt"),
];

/// Where OpenNebula keeps its disks. Its older releases leave no other mark.
const OPENNEBULA_DISKS: &str = "/var/lib/one/";

/// The namespace of the operator's word that a domain has left its cloud. Unlike an SMBIOS string,
/// metadata can be changed while the guest runs.
const NO_CLOUD: &str = "urn:decant:no-cloud";

impl DomainXml<'_> {
    /// The cloud that runs the domain, if one has left its mark.
    pub fn cloud(&self) -> Option<&'static str> {
        let namespaces = || {
            let marks = self.all("metadata").flat_map(|metadata| metadata.children());
            marks.filter_map(|mark| mark.tag_name().namespace())
        };
        let by_metadata =
            || namespaces().find_map(|it| NAMESPACES.iter().find(|(site, _)| it.contains(site)));
        let by_smbios = || {
            let entries = self.all("sysinfo/system/entry").filter(|entry| {
                matches!(entry.attribute("name"), Some("manufacturer" | "product" | "family"))
            });
            let mut texts = entries.filter_map(|entry| entry.text());
            texts.find_map(|it| SMBIOS.iter().find(|(start, _)| it.trim().starts_with(start)))
        };
        let by_disks = || {
            let sources = self.all("devices/disk/source");
            let mut paths = sources.filter_map(|it| it.attribute("file").or(it.attribute("dev")));
            paths.any(|path| path.starts_with(OPENNEBULA_DISKS)).then_some("OpenNebula")
        };
        let cloud = by_metadata().or_else(by_smbios).map(|&(_, cloud)| cloud).or_else(by_disks);
        cloud.filter(|_| namespaces().all(|it| it != NO_CLOUD))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn metadata(namespace: &str) -> String {
        format!("<metadata><x:y xmlns:x='{namespace}'/></metadata>")
    }

    fn smbios(name: &str, text: &str) -> String {
        format!(
            "<sysinfo type='smbios'><system><entry name='{name}'>{text}</entry></system></sysinfo>"
        )
    }

    fn disk(file: &str) -> String {
        format!("<devices><disk type='file'><source file='{file}'/></disk></devices>")
    }

    #[test]
    fn a_clouds_marks_are_told_from_a_plain_domains() {
        let cloudstack = smbios("product", "CloudStack KVM Hypervisor");
        for (marks, cloud) in [
            (metadata("http://openstack.org/xmlns/libvirt/nova/1.1"), Some("OpenStack")),
            (metadata("http://zstack.org"), Some("ZStack")),
            (metadata("http://libosinfo.org/xmlns/libvirt/domain/1.0"), None),
            (cloudstack.clone(), Some("CloudStack")),
            (cloudstack + &metadata(NO_CLOUD), None),
            (smbios("manufacturer", "oVirt"), Some("oVirt")),
            (smbios("product", "RHEV Hypervisor"), Some("oVirt")),
            (smbios("family", "KubeVirt"), Some("KubeVirt")),
            (smbios("product", "OpenStack Nova"), None),
            (smbios("serial", "CloudStack"), None),
            (disk("/var/lib/one//datastores/0/7/disk.0"), Some("OpenNebula")),
            (disk("/var/lib/oneiric.img"), None),
        ] {
            let xml = format!("<domain type='kvm'><name>x</name>{marks}</domain>");
            assert_eq!(DomainXml::parse(&xml).unwrap().cloud(), cloud, "{marks}");
        }
    }
}
