//! The images that a destination may lack when a move begins.

use std::io;
use std::path::Path;

use decant_api::disks::{Expected, Image};
use decant_vmm::storage::Storage;

use crate::traits::has_operators_hook;

/// Why an image that is missing does not end the move.
pub(crate) enum Absence {
    /// It is a device, and the operator's hook may activate it in Prepare, as with `lvchange -asy`.
    UntilHook,
    /// It is an optional medium, so the guest arrives with an empty drive.
    Ejected,
}

impl Absence {
    /// `None` if the image must pass its proof now, at `path`.
    pub fn of(storage: &Storage, path: &Path, image: &Image) -> Option<Self> {
        let absence = match image.expected {
            _ if image.only_defined => return None,
            Expected::Device { .. } => has_operators_hook().then_some(Self::UntilHook)?,
            Expected::Vacant { .. } | Expected::Served(_) => return None,
            _ => image.is_optional.then_some(Self::Ejected)?,
        };
        storage
            .find(path)
            .is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
            .then_some(absence)
    }
}
