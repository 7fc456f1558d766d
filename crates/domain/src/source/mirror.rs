//! What a source does only if it [mirrors local disks](crate::disks::mirror) beside the engine.

use decant_vmm::{DiskMirror, Error, Invitation, MirrorFigures, MirrorLimits};

use super::Departure;

impl Departure {
    /// How many disks the engine's move copies.
    pub fn mirrored_disks(&self) -> usize {
        self.copy.record().mirrored_disks
    }
}

impl DiskMirror for Departure {
    fn start(&self, invitation: &Invitation, rate: Option<u64>) -> Result<(), Error> {
        self.mirror.start(&self.copy, (self.relay()?, rate), invitation)
    }

    fn poll(&self, limits: MirrorLimits) -> Result<MirrorFigures, Error> {
        self.mirror.poll(&self.copy, limits)
    }

    fn abandon(&self) -> Result<(), Error> {
        self.mirror.clear(&self.copy)
    }
}
