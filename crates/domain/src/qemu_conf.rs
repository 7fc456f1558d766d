//! The settings of libvirt's QEMU driver.

use std::fs;

pub(crate) fn qemu_conf() -> String {
    fs::read_to_string("/etc/libvirt/qemu.conf").unwrap_or_default()
}

/// The value of a setting that is one number or one string.
pub(crate) fn setting<'a>(settings: &'a str, name: &str) -> Option<&'a str> {
    let value_in = |line: &'a str| line.trim().strip_prefix(name)?.trim_start().strip_prefix('=');
    let value = settings.lines().find_map(value_in)?.trim_start();
    match value.strip_prefix(['"', '\'']) {
        Some(quoted) => quoted.split(&value[..1]).next(),
        None => value.split('#').next().map(str::trim),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_setting_is_read_as_people_write_it() {
        let settings =
            "#force = 0\r\nforce_more = 2\r\n force=1 # why\r\ndir = \"/a#'b\" # 'c'\r\n";
        assert_eq!(setting(settings, "force"), Some("1"));
        assert_eq!(setting(settings, "dir"), Some("/a#'b"));
        assert_eq!(setting(settings, "other"), None);
    }
}
