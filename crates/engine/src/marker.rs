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

/// What else must outlive the agent, and die with the copy.
#[derive(Clone, Copy, Debug)]
pub enum Note {
    /// The attempt's epoch, and the [footprint](decant_memory::Ram::footprint) of the paused guest.
    Footprint,
    /// The [files](decant_memory::Ram::file_ids) of an arriving guest's regions.
    Files,
}

impl Note {
    pub fn write(self, ram: &Path, numbers: &[u64]) {
        let value: Vec<_> = numbers.iter().flat_map(|it| it.to_le_bytes()).collect();
        if let Err(error) = setxattr(ram, self.attribute(), &value, XattrFlags::empty()) {
            tracing::warn!(%error, note = ?self, "cannot leave a note on the RAM file");
        }
    }

    /// `None` if an older release began the attempt.
    pub fn read(self, ram: &Path) -> Option<Vec<u64>> {
        let mut value = vec![0; 64 << 10];
        let len = getxattr(ram, self.attribute(), &mut value[..]).ok()?;
        Some(value[..len].as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }

    fn attribute(self) -> &'static str {
        match self {
            Self::Footprint => "trusted.decant.footprint",
            Self::Files => "trusted.decant.files",
        }
    }
}
