//! Tracks the memory that a VMM has beside guest RAM: ROMs, video memory, flash and ACPI tables.
//!
//! These blocks travel with the device state, so they must be whole before the guest resumes. They
//! come to some 20 MiB, of which next to nothing changes: send them early, and in the pause only that.
//!
//! Where a write to a protected page would wait for the agent, they are not tracked, and the pause
//! reads all but their holes. Otherwise they would be protected before the move has a guard.

use std::os::fd::BorrowedFd;
use std::sync::Arc;

use decant_protocol::Span;

use crate::process::Process;
use crate::tracker::union;
use crate::{Error, GuestView, Ram, Region, Tracker};

/// Whole pages of one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirtyRun {
    /// The block's index.
    pub block: usize,
    /// Where they start in it, in bytes.
    pub offset: u64,
    /// The pages' contents.
    pub contents: Vec<u8>,
}

/// Write tracking of some blocks, until it is dropped.
#[derive(Debug)]
pub struct BlockTracker {
    ram: Ram,
    view: Arc<GuestView>,
    /// `None` on a kernel without `UFFD_FEATURE_WP_ASYNC`.
    tracker: Option<Tracker>,
    /// Without a tracker: the pages that have held data. One that is a hole now must go as zeros.
    once_data: Vec<Span>,
    /// False before the first call, and after one that failed: its scan has forgotten what it found.
    is_in_step: bool,
}

impl BlockTracker {
    /// Prepares to track `blocks` of `process` (a pidfd), which created `userfaultfd`.
    pub fn new(
        process: BorrowedFd,
        userfaultfd: BorrowedFd,
        blocks: &[Region],
    ) -> Result<Self, Error> {
        let pid = Process::new(process).map_err(Error::trying("find the VMM's process"))?.pid();
        let ram = Ram::of_process(process, blocks)?;
        let view = Arc::new(GuestView::of_regions(process, userfaultfd, blocks, &ram)?);
        let track = || Tracker::new(view.clone(), pid).inspect_err(|_| _ = view.release());
        let tracker = view.write_faults()?.is_none().then(track).transpose()?;
        Ok(Self { ram, view, tracker, once_data: Vec::new(), is_in_step: false })
    }

    /// At least what was written since the last call. The first call gives all that is not zero.
    pub fn take_dirty(&mut self) -> Result<Vec<DirtyRun>, Error> {
        let all = self.ram.all();
        let dirty = match (&self.tracker, std::mem::take(&mut self.is_in_step)) {
            (Some(tracker), true) => tracker.take_dirty(all)?,
            (Some(tracker), false) => tracker.arm(all).map(|()| vec![all])?,
            (None, _) => {
                self.once_data = union(self.ram.data()?, self.once_data.clone());
                self.once_data.clone()
            }
        };
        let mut runs = Vec::new();
        for (block, bounds) in self.ram.regions().map(|region| region.span()).enumerate() {
            for span in dirty.iter().map(|span| span.within(bounds)).filter(|it| !it.is_empty()) {
                let mut contents = vec![0; span.bytes().len()];
                self.ram.read_sparse(&[span], &mut contents)?;
                let offset = Span::new(bounds.start, span.start).bytes().len() as u64;
                runs.push(DirtyRun { block, offset, contents });
            }
        }
        self.ram.check()?;
        self.is_in_step = true;
        Ok(runs)
    }
}

impl Drop for BlockTracker {
    fn drop(&mut self) {
        // The VMM may have exited. If not, tracking that is left on costs one fault for each page.
        _ = self.view.release();
    }
}
