//! Newer libvirts activate every block node of QEMU's in Begin, even in an offline migration's. On a source
//! that has handed its disks over, that would take them back from the host that runs the guest.
//!
//! 11.3 does not, and 12.8 does. No call tells, and distributions backport. So a libvirtd is trusted only if
//! its version is old enough, and the driver that it has loaded lacks the function that does it.

use std::{fs, io};

use crate::STATUS_DIR;

/// As the name of libvirt's library has 11.3.
const LAST_HARMLESS_VERSION: u32 = 11_003;
const FUNCTION: &[u8] = b"qemuBlockNodesEnsureActive";

/// Whether the running libvirtd's Begin is known to leave inactive disks alone.
pub(crate) fn is_ruled_out() -> bool {
    let look = || {
        let pid = fs::read_to_string(format!("{STATUS_DIR}/driver.pid"))?;
        let maps = fs::read_to_string(format!("/proc/{}/maps", pid.trim()))?;
        let Some(range) = driver_of_old_version(&maps) else { return Ok(false) };
        // A package's upgrade may have replaced the file at its path.
        let driver = fs::read(format!("/proc/{}/map_files/{range}", pid.trim()))?;
        io::Result::Ok(!driver.windows(FUNCTION.len()).any(|bytes| bytes == FUNCTION))
    };
    look().unwrap_or(false)
}

/// The addresses of a mapping of the QEMU driver, unless libvirt is too new.
fn driver_of_old_version(maps: &str) -> Option<&str> {
    let (_, version) = maps.split_once("/libvirt.so.0.")?;
    let version: u32 = version.split_once('.')?.0.parse().ok()?;
    let driver = maps.lines().find(|line| line.contains("/libvirt_driver_qemu.so"))?;
    driver.split(' ').next().filter(|_| version <= LAST_HARMLESS_VERSION)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_known_old_version_is_looked_into() {
        let driver =
            "10-20 r--p 0 00:ac 7 /usr/lib/libvirt/connection-driver/libvirt_driver_qemu.so\n";
        for (version, range) in
            [("9000.0", Some("10-20")), ("11003.0", Some("10-20")), ("11004.0", None)]
        {
            let maps = format!("30-40 r--p 0 00:ac 8 /usr/lib/libvirt.so.0.{version}\n{driver}");
            assert_eq!(driver_of_old_version(&maps), range);
        }
        assert_eq!(driver_of_old_version(driver), None);
    }
}
