//! The handover's step, kept in an extended attribute of the guest's RAM file. See
//! [`decant_core::recovery`] for why the record is not enough.

use std::path::Path;

use decant_core::recovery::{Marker, Ram, Step};
use rustix::fs::{XattrFlags, getxattr, setxattr};

const ATTRIBUTE: &str = "trusted.decant.step";

/// Sets the xattr, which takes no room on the tmpfs. If that fails, the record still stands.
pub fn write(ram: &Path, Marker { epoch, step }: Marker) {
    let value = [&epoch.to_le_bytes()[..], &[step.byte()]].concat();
    if let Err(error) = setxattr(ram, ATTRIBUTE, &value, XattrFlags::empty()) {
        tracing::warn!(%error, "cannot note the handover's step on the RAM file");
    }
}

pub fn read(ram: &Path) -> Option<Marker> {
    let mut value = [0; 9];
    getxattr(ram, ATTRIBUTE, &mut value).ok()?;
    let [epoch @ .., step] = value;
    Some(Marker { epoch: u64::from_le_bytes(epoch), step: Step::from_byte(step)? })
}

pub fn inspect(ram: &Path) -> Ram {
    match read(ram) {
        Some(marker) => Ram::Marked(marker),
        None if ram.exists() => Ram::Unmarked,
        None => Ram::Gone,
    }
}
