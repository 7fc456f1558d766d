//! Synchronous write-protection: does what the kernel does under `UFFD_FEATURE_WP_ASYNC`.
//!
//! A write to a protected page waits until a [`WriteFaultServer`] has lifted that page's protection.
//! The server records nothing: as with `WP_ASYNC`, **a page is clean only while its page table entry
//! is protected.** So any process may lift any protection at any time, and at worst a page is sent
//! again. That lets another process stand in for an agent that is frozen or dead.

use std::collections::BTreeSet;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use decant_sabotage::Sabotage;
use rustix::io::Errno;

use crate::userfault::{Fault, Userfault};
use crate::{Error, HUGE_PAGE_BYTES, Kernel, PAGE_BYTES, procfs, region};

/// How often waiting threads are made to fault again. The kernel reports a fault once, and another
/// process may have read it and then stopped.
const REPEAT_INTERVAL: Duration = Duration::from_millis(100);

/// How much one call lifts, since the VMM can map nothing meanwhile: 64 MiB.
const PIECE_BYTES: u64 = 32 * HUGE_PAGE_BYTES as u64;

/// The write faults of one guest.
#[derive(Debug)]
pub struct WriteFaults {
    userfault: Userfault,
    process: OwnedFd,
    addresses: Vec<Range<u64>>,
}

/// A thread that answers write faults. It ends soon after this is dropped.
#[derive(Debug)]
pub struct WriteFaultServer {
    must_end: Arc<AtomicBool>,
}

impl WriteFaults {
    /// Those of `process` (a pidfd), which created `userfaultfd` and has its RAM at `addresses`.
    pub fn new(
        process: BorrowedFd,
        userfaultfd: BorrowedFd,
        addresses: Vec<Range<u64>>,
    ) -> Result<Arc<Self>, Error> {
        let attach = || {
            let userfault = Userfault::new(userfaultfd.try_clone_to_owned()?)?;
            let process = process.try_clone_to_owned()?;
            std::io::Result::Ok(Arc::new(Self { userfault, process, addresses }))
        };
        attach().map_err(Error::trying("attach to the guest's memory"))
    }

    /// Where the guest's RAM is in its process.
    pub fn addresses(&self) -> &[Range<u64>] {
        &self.addresses
    }

    /// Starts to answer them, also those that are waiting already.
    pub fn serve(self: &Arc<Self>) -> Result<WriteFaultServer, Error> {
        let (this, kernel) = (self.clone(), Kernel::probe()?);
        let server = WriteFaultServer { must_end: Arc::default() };
        let must_end = server.must_end.clone();
        let thread = decant_threads::spawn("write-faults", move || {
            // vCPUs wait for this thread. Without `CAP_SYS_NICE` they merely wait longer.
            _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -15);
            while !must_end.load(Relaxed) {
                this.repeat();
                let began = Instant::now();
                while let Some(left) = REPEAT_INTERVAL.checked_sub(began.elapsed())
                    && !must_end.load(Relaxed)
                {
                    match this.userfault.faults(left, kernel.nowait_reads) {
                        Ok(faults) => faults.into_iter().for_each(|fault| this.answer(fault)),
                        Err(_) => std::thread::sleep(left),
                    }
                }
            }
        });
        thread.map(|_| server).map_err(Error::trying("start answering the guest's write faults"))
    }

    /// Lifts all protection, so that no write waits any more. Every page then counts as dirty.
    pub fn lift_all(&self) -> Result<(), Error> {
        let maps = match procfs::maps(self.process.as_fd()) {
            Err(error) if procfs::is_exit(&error) => return Ok(()),
            maps => maps.map_err(Error::trying("list the VMM's mappings"))?,
        };
        let areas = self.addresses.iter().flat_map(|it| procfs::cut_by_area(&maps, it.clone()));
        for piece in areas.flat_map(|area| region::cut(area, PIECE_BYTES)) {
            match self.userfault.lift_protection(piece) {
                // The piece is not tracked, or the process has exited.
                Ok(()) | Err(Errno::NOENT | Errno::SRCH) => {}
                Err(error) => return Err(Error::trying("release the guest's writes")(error)),
            }
        }
        self.repeat();
        Ok(())
    }

    fn repeat(&self) {
        self.addresses.iter().for_each(|it| _ = self.userfault.wake(it.clone()));
    }

    /// A fault that cannot be answered now is repeated later.
    fn answer(&self, fault: Fault) {
        let around = |bytes: usize| {
            let start = fault.address - fault.address % bytes as u64;
            start..start + bytes as u64
        };
        // hugetlbfs takes only whole huge pages.
        if self.userfault.lift_protection(around(PAGE_BYTES)) == Err(Errno::INVAL) {
            _ = self.userfault.lift_protection(around(HUGE_PAGE_BYTES));
        }
        if Sabotage::VhostWritesIgnored.is_on() && is_vhosts_first_there(fault) {
            // Long enough for the write to land.
            std::thread::sleep(Duration::from_millis(2));
            _ = self.userfault.write_protect(around(PAGE_BYTES));
        }
    }
}

/// For a deliberate bug, which so loses packets, and spares the rings that the card would hang without.
fn is_vhosts_first_there(fault: Fault) -> bool {
    static WRITTEN: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
    let name = std::fs::read(format!("/proc/{}/comm", fault.thread)).unwrap_or_default();
    name.starts_with(b"vhost-") && WRITTEN.lock().is_ok_and(|mut it| it.insert(fault.address))
}

impl Drop for WriteFaultServer {
    fn drop(&mut self) {
        self.must_end.store(true, Relaxed);
    }
}
