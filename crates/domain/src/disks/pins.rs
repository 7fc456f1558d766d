//! The lists of proven images that an earlier release has made for the calls that it passed on.

use std::fs;

use decant_libvirt::Connection;

pub(crate) struct Pins;

impl Pins {
    /// Removes each list, and the link to it.
    pub fn clear_up(_: &mut Connection) {
        for entry in fs::read_dir("/run/libvirt").into_iter().flatten().flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(b"decant-proven-") {
                _ = fs::remove_dir_all(entry.path());
            }
        }
    }
}
