//! Where a domain's XML has the guest's state that is on no disk: its UEFI variables, and its TPM's.

use std::path::PathBuf;

use roxmltree::Node;

use crate::DomainXml;
use crate::xml::{child, text_of};

/// A flash chip that the guest may write, as it does its UEFI variables.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flash {
    /// QEMU's name for the device, and for the block of RAM that has its contents.
    pub name: &'static str,
    /// The file or device that keeps them, unless that is on the network.
    pub path: Option<PathBuf>,
}

impl DomainXml<'_> {
    /// Its flash chips that the guest may write.
    pub fn writable_flash(&self) -> Vec<Flash> {
        let Some(loader) = self.all("os/loader").find(|it| it.attribute("type") == Some("pflash"))
        else {
            return Vec::new();
        };
        let chip = |name, element: Node<'_, '_>| {
            let source = child(element, "source");
            let named = source.and_then(|it| it.attribute("file").or(it.attribute("dev")));
            let path = named.map_or_else(|| text_of(element).into(), PathBuf::from);
            Flash { name, path: Some(path).filter(|it| it.is_absolute()) }
        };
        let code = Some(loader).filter(|it| it.attribute("readonly") != Some("yes"));
        let variables = self.all("os/nvram").map(|it| chip("system.flash1", it));
        code.map(|it| chip("system.flash0", it)).into_iter().chain(variables).collect()
    }

    /// The file in which QEMU itself keeps the guest's UEFI variables, in place of flash. It writes that as
    /// it loads the devices' state, and ignores an error.
    pub fn variable_store(&self) -> Option<PathBuf> {
        self.all("os/varstore").find_map(|it| it.attribute("path")).map(PathBuf::from)
    }

    /// The file with an emulated TPM's permanent state, whether swtpm has a directory or that one file.
    pub fn tpm_state(&self) -> Option<PathBuf> {
        let single = || self.all("devices/tpm/backend/source").find_map(|it| it.attribute("path"));
        self.tpm_file().or_else(|| single().map(PathBuf::from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flash_is_found_however_its_file_is_named() {
        let found = |os: &str| {
            let xml = format!("<domain><os>{os}</os></domain>");
            let chips = DomainXml::parse(&xml).unwrap().writable_flash().into_iter();
            Vec::from_iter(chips.map(|it| (it.name, it.path)))
        };
        let code = "<loader readonly='yes' type='pflash'>/code</loader>";
        for nvram in ["<nvram>/vars</nvram>", "<nvram type='file'> <source file='/vars'/> </nvram>"]
        {
            assert_eq!(found(&format!("{code}{nvram}")), [("system.flash1", Some("/vars".into()))]);
        }
        let served = "<nvram type='network'><source protocol='iscsi'/></nvram>";
        assert_eq!(found(&format!("{code}{served}")), [("system.flash1", None)]);
        let both = "<loader type='pflash'>/both</loader>";
        assert_eq!(found(both), [("system.flash0", Some("/both".into()))]);
        assert_eq!(found(code), []);
    }

    #[test]
    fn a_migration_replaces_a_variable_store_and_not_its_template() {
        for (attribute, path) in
            [("path='/vars'", "/vars"), ("", "/var/lib/libvirt/qemu/varstore/web.json")]
        {
            let os = format!("<os firmware='efi'><varstore template='/blank' {attribute}/></os>");
            let xml = format!("<domain><name>web</name>{os}</domain>");
            let xml = DomainXml::parse(&xml).unwrap();
            let written = xml.files().into_iter().filter(|it| it.is_written).map(|it| it.path);
            for files in [xml.overwritten_files(), xml.replaced_files(), written.collect()] {
                assert_eq!(files, [PathBuf::from(path)]);
            }
        }
    }
}
