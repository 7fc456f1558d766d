//! The settings of libvirt's QEMU driver.

use std::fs;

pub(crate) fn qemu_conf() -> String {
    fs::read_to_string("/etc/libvirt/qemu.conf").unwrap_or_default()
}
