//! The places that keep their names while a move copies into them. A failed move leaves a stale disk there,
//! so the domain's ledger bars its starts, whether or not it has a definition yet.

use std::io;

use decant_vmm::disks::{find_image, place_id};
use decant_vmm::storage::Storage;

use super::copy_targets::{self, Target};
use crate::ledger::{HalfCopy, Place};

impl HalfCopy {
    /// Those of the `targets`. Call it after Prepare, which may have made some.
    pub(crate) fn all_in(storage: &Storage, targets: &[Target], is_callers: bool) -> Vec<Self> {
        let given = targets.iter().filter(|target| target.place == copy_targets::Place::Given);
        let of = |Target { wanted, .. }: &Target| {
            let place = find_image(storage, &wanted.path).and_then(|(_, found)| place_id(&found));
            let at = Place { path: wanted.path.clone(), place: place.unwrap_or_default() };
            Self { at, is_callers }
        };
        given.map(of).collect()
    }

    /// Only a caller's can be known to have gone. An operator's volume may just not be active.
    pub(crate) fn may_be_there(&self) -> bool {
        let Place { path, place } = &self.at;
        let look = || -> io::Result<bool> {
            let (_, found) = find_image(&Storage::spawn()?, path)?;
            // Not every device keeps its identity over a boot.
            Ok(found.is_device() || place_id(&found)? == *place)
        };
        !self.is_callers || look().unwrap_or_else(|error| error.kind() != io::ErrorKind::NotFound)
    }
}
