//! What a source does only if it [mirrors local disks](crate::storage::mirror) beside the engine.

use decant_vmm::{DiskMirror, Error, Invitation, MirrorFigures, MirrorLimits};

use super::Departure;

impl Departure {
    /// How many disks the engine's move copies.
    pub fn mirrored_disks(&self) -> usize {
        self.copy.record().mirrored_disks
    }

    /// Fails the copies' requests, so that neither the guest nor QEMU's monitor waits for them.
    pub(super) fn cut_mirror(&self) {
        self.relay.get().filter(|_| self.mirrored_disks() > 0).inspect(|relay| relay.close());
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
        self.cut_mirror();
        self.mirror.clear(&self.copy)
    }
}
