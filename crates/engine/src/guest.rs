//! A VM as the engine sees it: a process, and a file.

use std::path::PathBuf;
use std::sync::Arc;

use decant_core::{Carrier, Cause, LocalState, recovery};
use decant_memory::{GuestView, Ram};
use decant_protocol::handshake::RegionSize;
use decant_vmm::{RamLayout, Vmm};

use crate::{Error, marker, stand_in};

/// One copy of a VM.
#[derive(Clone)]
pub struct Guest {
    /// The VMM process.
    pub vmm: Arc<dyn Vmm>,
    /// The guest's RAM file. For a VMM with [regions](RamLayout::Regions) of its own, an empty file
    /// on a tmpfs stands in, which must exist for as long as the copy does: it carries the latest
    /// step.
    pub ram: PathBuf,
}

impl Guest {
    pub(crate) fn carrier(&self) -> Carrier {
        if self.vmm.attachment().ram == RamLayout::Streamed {
            Carrier::Qemu
        } else {
            Carrier::Engine
        }
    }

    pub(crate) fn memory(&self) -> Result<(Ram, GuestView), Error> {
        self.with_view(self.open_ram()?)
    }

    /// The memory of an arriving guest that has run, and so may have given up a DIMM.
    pub(crate) fn arrived_memory(&self) -> Result<(Ram, GuestView), Error> {
        let vmm = self.vmm.attachment();
        let RamLayout::Regions(regions) = vmm.ram else { return self.memory() };
        let files = marker::Note::Files.read(&self.ram);
        self.with_view(Ram::of_running_process(vmm.process, regions, files.as_deref())?)
    }

    fn with_view(&self, ram: Ram) -> Result<(Ram, GuestView), Error> {
        let vmm = self.vmm.attachment();
        let view = match vmm.ram {
            RamLayout::File { address } => {
                GuestView::new(vmm.process, vmm.userfaultfd, address, &ram)?
            }
            RamLayout::Regions(regions) => {
                GuestView::of_regions(vmm.process, vmm.userfaultfd, regions, &ram)?
            }
            RamLayout::Streamed => return Err(Error::NoPages),
        };
        Ok((ram, view))
    }

    pub(crate) fn open_ram(&self) -> Result<Ram, Error> {
        let vmm = self.vmm.attachment();
        Ok(match vmm.ram {
            RamLayout::File { .. } => Ram::open(&self.ram)?,
            RamLayout::Regions(regions) => Ram::of_process(vmm.process, regions)?,
            RamLayout::Streamed => return Err(Error::NoPages),
        })
    }

    /// The RAM regions that the other host's copy must match. Empty for a RAM file.
    pub(crate) fn regions(&self) -> Vec<RegionSize> {
        let RamLayout::Regions(regions) = self.vmm.attachment().ram else { return Vec::new() };
        regions.iter().map(|it| RegionSize { name: it.name.clone(), bytes: it.bytes }).collect()
    }

    /// The epoch of the latest attempt that began on this copy, whatever any record says.
    pub fn latest_epoch(&self) -> Option<u64> {
        marker::read(&self.ram).map(|marker| marker.epoch)
    }

    /// Ends that attempt when its record is lost, and the peer's address with it. A guest that this
    /// leaves [`LocalState::Running`] may be paused, and is for the caller to resume.
    pub fn salvage(&self) -> LocalState {
        let state = recovery::without_record(marker::read(&self.ram).map(|marker| marker.step));
        match state {
            LocalState::Running | LocalState::Held => self.restore(),
            _ => self.vmm.kill(),
        }
        state
    }

    /// Whether the step of the attempt `epoch` proves that no other host has run, or may run, this guest.
    pub fn is_only_copy(&self, epoch: u64) -> bool {
        let marker = marker::read(&self.ram).filter(|marker| marker.epoch == epoch);
        recovery::without_record(marker.map(|marker| marker.step)) == LocalState::Running
    }

    /// The cause to report for an error. If the guest is dead, that is the cause.
    pub(crate) fn cause_of(&self, error: Error) -> Cause {
        match self.vmm.is_alive() {
            true => self.interruption().unwrap_or_else(|| error.into()),
            false => self.cause_of_exit(),
        }
    }

    /// The cause of [`Vmm::interruption`].
    pub(crate) fn interruption(&self) -> Option<Cause> {
        self.vmm.interruption().map(|interruption| match interruption {
            decant_vmm::Interruption::Abort => Cause::Cancelled,
            decant_vmm::Interruption::Guest(how) => Cause::Host(how),
        })
    }

    /// The cause to report once the VMM has exited.
    pub(crate) fn cause_of_exit(&self) -> Cause {
        self.vmm.why_ended().map_or(Cause::GuestExited, Cause::GuestEnded)
    }

    /// Unregisters the guest's RAM from the userfaultfd, and restores its huge page mappings, as if
    /// it had never moved.
    pub(crate) fn restore(&self) {
        self.tidy_up(self.memory(), |ram, view| {
            view.release()?;
            stand_in::remove_note(&self.ram);
            view.collapse(ram)
        });
    }

    /// Restores the huge page mappings (`MADV_COLLAPSE`) of a guest whose pages have all been
    /// published, and fills the holes of one that is to have none.
    pub(crate) fn collapse(&self) {
        self.tidy_up(self.arrived_memory(), |ram, view| {
            if self.vmm.is_preallocated() {
                view.keep_numa_placement(ram)?;
                ram.all()
                    .split(decant_protocol::CHUNK_PAGES)
                    .try_for_each(|it| ram.allocate(it))?;
            }
            view.collapse(ram)
        });
    }

    fn tidy_up(
        &self,
        memory: Result<(Ram, GuestView), Error>,
        work: impl FnOnce(&Ram, &GuestView) -> Result<(), decant_memory::Error>,
    ) {
        let restored = memory.and_then(|(ram, view)| Ok(work(&ram, &view)?));
        if let Some(error) =
            restored.err().filter(|_| self.vmm.is_alive() && self.carrier() == Carrier::Engine)
        {
            tracing::warn!(%error, "the guest may run slower than before");
        }
    }
}
