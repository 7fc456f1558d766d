//! A `/dev/userfaultfd` for a QEMU that SELinux confines.
//!
//! No policy lets such a QEMU have the host's node. Each lets it have the devices that bear its own
//! categories, which is how libvirt gives it any other.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{CWD, FileType, Mode, XattrFlags, mknodat, setxattr};

use crate::process::Process;

/// `device` itself, or the same device by a node that only this QEMU and root may use.
pub(super) fn label_for(process: &Process, device: File) -> io::Result<File> {
    // A kernel with no security module fails the read.
    let label = fs::read_to_string(format!("/proc/{}/attr/current", process.pid()));
    let Some(label) = image_label(&label.unwrap_or_default()) else { return Ok(device) };
    let path = format!("/dev/.decant-userfaultfd-{}", process.pid());
    _ = fs::remove_file(&path);
    mknodat(CWD, &path, FileType::CharacterDevice, Mode::RUSR, device.metadata()?.rdev())?;
    let labelled = setxattr(&path, "security.selinux", label.as_bytes(), XattrFlags::empty());
    let opened = labelled.map_err(io::Error::from).and_then(|()| File::open(&path));
    fs::remove_file(&path).and(opened)
}

fn image_label(process_label: &str) -> Option<String> {
    let mut fields = process_label.trim_end_matches(['\0', '\n']).splitn(4, ':').skip(2);
    let (kind, level) = (fields.next()?, fields.next()?);
    kind.starts_with("svirt_").then(|| format!("system_u:object_r:svirt_image_t:{level}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_qemu_under_svirt_gets_a_label_and_that_has_its_categories() {
        let label = image_label("system_u:system_r:svirt_tcg_t:s0:c1,c22\0");
        assert_eq!(label.unwrap(), "system_u:object_r:svirt_image_t:s0:c1,c22");
        for other in
            ["", "unconfined\n", ":a:libvirt-1 (enforce)\n", "system_u:system_r:virtd_t:s0"]
        {
            assert_eq!(image_label(other), None);
        }
    }
}
