//! The guest's own mapping of its RAM, controlled from outside its process through its userfaultfd.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, Span};
use rustix::io::Errno;

use crate::procfs::{self, FileId};
use crate::userfault::{Installed, Mode, Userfault, last_errno};
use crate::{Error, Ram};

/// How much memory one call releases or collapses: 64 MiB, which takes a few hundred microseconds.
const PIECE_PAGES: u32 = 32 * CHUNK_PAGES;

/// What the guest can see of its RAM.
///
/// Dropping it changes nothing for the guest, whose process holds the userfaultfd too. That is what
/// keeps its threads waiting, instead of reading stale pages, while no agent is there.
#[derive(Debug)]
pub struct GuestView {
    userfault: Userfault,
    process: OwnedFd,
    address: u64,
    all: Span,
    file: FileId,
}

impl GuestView {
    /// The view of a `process` (a pidfd) that maps `ram` at `address` and created `userfaultfd`.
    pub fn new(
        process: BorrowedFd,
        userfaultfd: BorrowedFd,
        address: u64,
        ram: &Ram,
    ) -> Result<Self, Error> {
        let attach = || {
            if address.checked_add(ram.all().bytes().end as u64).is_none() {
                return Err(io::Error::other("its address is out of range"));
            }
            let userfault = Userfault::new(userfaultfd.try_clone_to_owned()?)?;
            let process = process.try_clone_to_owned()?;
            Ok(Self { userfault, process, address, all: ram.all(), file: ram.id()? })
        };
        attach().map_err(Error::trying("attach to the guest's memory"))
    }

    /// Empties the RAM and registers it for missing and minor faults, so that the guest waits for
    /// every page until it is published.
    pub fn hide_all(&self, ram: &Ram) -> Result<(), Error> {
        self.register(Mode::HoldFaults)?;
        // Discard before registering: pages that the VMM had mapped would otherwise show staged
        // contents without a fault.
        ram.discard_all()
    }

    /// Maps pages into the guest (`UFFDIO_CONTINUE`), each atomically, and wakes the threads that
    /// wait for them. Holes are skipped.
    ///
    /// The kernel checks nothing: the caller must know that the pages are final.
    pub fn publish(&self, span: Span) -> Result<(), Error> {
        self.install(span, true)
    }

    /// Publishes several spans, with one `UFFDIO_WAKE` for those that lie close together. Every
    /// wakeup takes one spinlock, for which all publishing threads would queue. A thread that waits
    /// for a page in between faults again.
    pub fn publish_all(&self, spans: &[Span]) -> Result<(), Error> {
        let is_close = |a: &Span, b: &Span| (a.end..a.end + CHUNK_PAGES).contains(&b.start);
        spans.chunk_by(is_close).try_for_each(|close| {
            let [first, .., last] = close else { return self.publish(close[0]) };
            close.iter().try_for_each(|&span| self.install(span, false))?;
            let all = self.addresses(Span::new(first.start, last.end));
            self.userfault.wake(all).map_err(Error::trying("wake the guest"))
        })
    }

    fn install(&self, span: Span, wake: bool) -> Result<(), Error> {
        let mut rest = self.addresses(span);
        while !rest.is_empty() {
            rest.start += match self.userfault.install(rest.clone(), wake) {
                Ok(Installed::Bytes(bytes)) => bytes,
                // Whoever mapped it may not have woken its thread yet.
                Ok(Installed::Present) if wake => {
                    let page = rest.start..rest.start + PAGE_BYTES as u64;
                    self.userfault.wake(page).map_err(Error::trying("wake the guest"))?;
                    PAGE_BYTES as u64
                }
                Ok(Installed::Present | Installed::Hole) => PAGE_BYTES as u64,
                // Not registered any more: the guest sees everything.
                Err(Errno::NOENT) => break,
                Err(error) => return Err(Error::trying("publish pages")(error)),
            };
        }
        Ok(())
    }

    /// Reads the guest's new page faults from the userfaultfd. Waits up to `timeout` for the first.
    pub fn faults(&self, timeout: Duration) -> Result<Vec<Page>, Error> {
        if !timeout.is_zero() {
            self.userfault.await_fault(timeout);
        }
        let addresses =
            self.userfault.faults().map_err(Error::trying("read the guest's faults"))?;
        let ours =
            addresses.into_iter().filter(|address| self.addresses(self.all).contains(address));
        Ok(ours.map(|address| self.page_at(address)).collect())
    }

    /// Wakes every waiting thread (`UFFDIO_WAKE`), so that it faults again. The kernel reports a
    /// fault only once, so this recovers those that were lost with an agent or a connection.
    pub fn repeat_faults(&self) -> Result<(), Error> {
        self.userfault.wake(self.addresses(self.all)).map_err(Error::trying("wake the guest"))
    }

    /// Undoes [`hide_all`](Self::hide_all): from now on the guest sees whatever the file holds.
    /// The kernel walks no page tables for that, so it is quick at any size.
    pub fn reveal_all(&self) -> Result<(), Error> {
        self.unregister(self.all)?;
        self.repeat_faults()
    }

    /// Unregisters the guest's RAM from the userfaultfd, which ends dirty tracking or postcopy. It
    /// also finishes an interrupted call.
    ///
    /// To stop tracking, the kernel clears every page table entry under the mmap write lock, and
    /// all the guest's page faults wait. So this goes in pieces, and leaves the lock free for at
    /// least half the time.
    pub fn release(&self) -> Result<(), Error> {
        for piece in self.all.split(PIECE_PAGES) {
            let began = Instant::now();
            self.unregister(piece)?;
            std::thread::sleep(began.elapsed());
        }
        self.repeat_faults()
    }

    /// Restores a guest's huge page mappings, by `process_madvise(MADV_COLLAPSE)`, after it is
    /// released or revealed. Holes stay holes.
    pub fn collapse(&self, ram: &Ram) -> Result<(), Error> {
        let mut outcome = Ok(());
        for piece in ram.data()?.into_iter().flat_map(|extent| extent.split(PIECE_PAGES)) {
            // Every call waits for a job on each core, so first try for the whole piece.
            if piece.len() > CHUNK_PAGES && self.collapse_span(piece).is_ok() {
                continue;
            }
            // The kernel may have stopped at the first chunk that it could not do.
            for chunk in piece.split(CHUNK_PAGES).filter(|chunk| chunk.len() == CHUNK_PAGES) {
                // It asks for another try when it finds a page busy.
                let mut tries = std::iter::repeat_with(|| self.collapse_span(chunk)).take(4);
                let result = tries.find(|result| *result != Err(Errno::AGAIN));
                outcome = outcome.and(result.unwrap_or(Err(Errno::AGAIN)));
            }
        }
        outcome.map_err(Error::trying("restore the guest's huge mappings"))
    }

    fn collapse_span(&self, span: Span) -> Result<(), Errno> {
        let start = self.addresses(span).start;
        let range = libc::iovec { iov_base: start as *mut _, iov_len: span.bytes().len() };
        let process = self.process.as_fd().as_raw_fd();
        // SAFETY: the kernel reads one `iovec`, and this advice changes no contents.
        let result = unsafe {
            libc::syscall(
                libc::SYS_process_madvise,
                process,
                &raw const range,
                1,
                libc::MADV_COLLAPSE,
                0,
            )
        };
        if result < 0 { Err(last_errno()) } else { Ok(()) }
    }

    pub(crate) fn register(&self, mode: Mode) -> Result<(), Error> {
        // Verify the mapping: the kernel would track a private one, or another file's, just as
        // well, and the agent would then send pages that the guest never wrote.
        let maps = procfs::maps(self.process.as_fd());
        let maps = maps.map_err(Error::trying("list the VMM's mappings"))?;
        if !procfs::is_shared_mapping(&maps, self.addresses(self.all), self.file) {
            return Err(Error::WrongMapping);
        }
        self.userfault.register(self.addresses(self.all), mode)
    }

    fn unregister(&self, span: Span) -> Result<(), Error> {
        let unregistered = self.userfault.unregister(self.addresses(span));
        unregistered.map_err(Error::trying("release the guest's memory"))
    }

    pub(crate) fn write_protect(&self, span: Span) -> Result<(), Error> {
        self.userfault.write_protect(self.addresses(span)).map_err(Error::trying("protect pages"))
    }

    pub(crate) fn addresses(&self, span: Span) -> Range<u64> {
        assert!(span.end <= self.all.end, "{span:?} is outside the guest");
        let bytes = span.bytes();
        self.address + bytes.start as u64..self.address + bytes.end as u64
    }

    pub(crate) fn page_at(&self, address: u64) -> Page {
        ((address - self.address) / PAGE_BYTES as u64) as Page
    }
}
