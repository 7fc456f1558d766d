//! Why a seeding has failed. That costs only time: the guest runs on where it is.

use std::io;

use decant_vmm::blocks::FlowError;

use super::machine::Failure;
use crate::storage::nbd_server::ExportError;

#[derive(Debug, thiserror::Error)]
pub(crate) enum SeedError {
    #[error("the copying of its disks was ended")]
    Ended,
    #[error("its disks are being copied already")]
    Busy,
    /// As during a backup that is pulled from it.
    #[error("its QEMU cannot start an NBD server: {0}")]
    NoServer(String),
    #[error(
        "its disk {0} has an I/O thread, and a QEMU before {1} can abort or hang when such a disk is \
         read by NBD"
    )]
    IoThread(String, &'static str),
    #[error(transparent)]
    Export(#[from] ExportError),
    #[error("one of its disks has been resized")]
    Resized,
    #[error("a copy failed: {0}")]
    Flow(FlowError),
    #[error(transparent)]
    Machine(#[from] Failure),
    /// In the mirror's own words.
    #[error("{0}")]
    Mirror(String),
    #[error(transparent)]
    Libvirt(#[from] decant_libvirt::Error),
    #[error("a copy failed: {0}; check the source's disk")]
    Io(#[from] io::Error),
}

impl From<FlowError> for SeedError {
    fn from(error: FlowError) -> Self {
        match error {
            FlowError::Read(why) => io::Error::other(why).into(),
            error => Self::Flow(error),
        }
    }
}
