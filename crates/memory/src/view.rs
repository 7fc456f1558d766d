//! The guest's own mapping of its RAM, controlled from outside its process through its userfaultfd.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_protocol::cast::narrow;
use decant_protocol::{CHUNK_PAGES, PAGE_BYTES, Page, Span};
use rustix::io::Errno;

use crate::numa::Placement;
use crate::procfs::{self, Origin};
use crate::region::{self, Layout, Piece};
use crate::userfault::{Installed, Mode, SYNCHRONOUS, Userfault, last_errno};
use crate::{Error, Kernel, Ram, Region, WriteFaults};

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
    layout: Layout<Mapped>,
    may_discard: bool,
    /// The pages that have memory to map: all but a test's [phantom](crate::phantom) ones.
    pub(crate) real: Span,
    kernel: Kernel,
}

/// One region in the VMM's process.
#[derive(Debug)]
pub(crate) struct Mapped {
    pub address: u64,
    pub origin: Origin,
    page_bytes: usize,
    name: String,
}

impl GuestView {
    /// The view of a `process` (a pidfd) that maps `ram` at `address` and created `userfaultfd`.
    pub fn new(
        process: BorrowedFd,
        userfaultfd: BorrowedFd,
        address: u64,
        ram: &Ram,
    ) -> Result<Self, Error> {
        let all = Region { name: "ram".into(), address, bytes: ram.all().bytes().len() as u64 };
        // decant's own VMs have no balloon.
        Ok(Self { may_discard: false, ..Self::of_regions(process, userfaultfd, &[all], ram)? })
    }

    /// Like [`Self::new`], for `ram` that [was made of](Ram::of_process) these `regions`.
    pub fn of_regions(
        process: BorrowedFd,
        userfaultfd: BorrowedFd,
        regions: &[Region],
        ram: &Ram,
    ) -> Result<Self, Error> {
        let kernel = Kernel::probe()?;
        let attach = || {
            let mut layout = Layout::new();
            for (Region { name, address, bytes }, piece) in regions.iter().zip(ram.regions()) {
                let (origin, page_bytes) = (piece.region.origin, piece.region.page_bytes);
                let mapped = Mapped { address: *address, origin, page_bytes, name: name.clone() };
                assert_eq!(layout.push(*bytes, mapped), Some(piece.span()));
                if address.checked_add(*bytes).is_none() {
                    return Err(io::Error::other("its address is out of range"));
                }
            }
            assert_eq!(layout.all(), ram.all());
            let userfault = Userfault::new(userfaultfd.try_clone_to_owned()?)?;
            Ok(Self {
                userfault,
                process: process.try_clone_to_owned()?,
                layout,
                may_discard: true,
                real: ram.real_pages(),
                kernel,
            })
        };
        attach().map_err(Error::trying("attach to the guest's memory"))
    }

    /// Empties the RAM and registers it for missing and minor faults, so that the guest waits for
    /// every page until it is published.
    pub fn hide_all(&self, ram: &Ram) -> Result<(), Error> {
        let mut regions = self.layout.regions().map(|piece| piece.region);
        let is_shared = |it: &Mapped| matches!(it.origin, Origin::File { is_shared: true, .. });
        if let Some(private) = regions.find(|region| !is_shared(region)) {
            let why = "is private to the destination's VMM, so no page can be put in it";
            return Err(Error::Unsupported { region: private.name.clone(), why });
        }
        self.register(Mode::HoldFaults)?;
        // Discard after registering: pages that the VMM had mapped would otherwise show staged
        // contents without a fault.
        ram.discard_all()
    }

    /// Has the pages that `ram` allocates come from the NUMA nodes that the VMM's own would.
    pub fn keep_numa_placement(&self, ram: &Ram) -> Result<(), Error> {
        let keep = || {
            let pid = procfs::fdinfo(self.process.as_fd(), "Pid")?;
            let Some(placement) = Placement::of(&pid)? else { return Ok(()) };
            self.layout.regions().zip(ram.regions()).try_for_each(|(mapped, part)| {
                let policy = placement.policy_at(mapped.region.address);
                policy.zip(part.region.shared_file()).map_or(Ok(()), |(it, file)| file.bind(&it))
            })
        };
        keep().map_err(Error::trying("put the guest's memory on its NUMA nodes"))
    }

    /// Whether any region is on hugetlbfs.
    pub fn has_hugetlb(&self) -> bool {
        self.layout.regions().any(|piece| piece.region.is_hugetlb())
    }

    /// The pages that the guest gets at once if it gets `page`: all of a hugetlbfs page.
    pub fn granule(&self, page: Page) -> Span {
        let piece = self.split(Span::page(page)).next().expect("each page is in a region");
        piece.global(Span::around(piece.local.start, piece.region.granule_pages()))
    }

    /// Maps pages into the guest (`UFFDIO_CONTINUE`), each atomically, and wakes the threads that
    /// wait for them. Holes are skipped.
    ///
    /// The kernel checks nothing: the caller must know that the pages are final, and give whole
    /// [granules](Self::granule).
    pub fn publish(&self, span: Span) -> Result<(), Error> {
        self.install(span, true).map(drop)
    }

    /// The same for pages that a thread waits for. A hole among them, which the guest's balloon has
    /// punched, gets memory that holds zeros.
    pub fn publish_or_zero(&self, span: Span, ram: &Ram) -> Result<(), Error> {
        if self.install(span, true)? == Outcome::SkippedHoles {
            ram.allocate(span)?;
            // Punched again, perhaps. The thread then faults again.
            if self.install(span, true)? == Outcome::SkippedHoles {
                self.wake(span)?;
            }
        }
        Ok(())
    }

    /// Publishes several spans, with one `UFFDIO_WAKE` for those that lie close together. Every
    /// wakeup takes one spinlock, for which all publishing threads would queue. A thread that waits
    /// for a page in between faults again.
    pub fn publish_all(&self, spans: &[Span]) -> Result<(), Error> {
        let is_close = |a: &Span, b: &Span| (a.end..a.end + CHUNK_PAGES).contains(&b.start);
        spans.chunk_by(is_close).try_for_each(|close| {
            let [first, .., last] = close else { return self.publish(close[0]) };
            close.iter().try_for_each(|&span| self.install(span, false).map(drop))?;
            self.wake(Span::new(first.start, last.end))
        })
    }

    fn install(&self, span: Span, wake: bool) -> Result<Outcome, Error> {
        let mut outcome = Outcome::Mapped;
        for piece in self.split(span.within(self.real)) {
            let (mut rest, page_bytes) = (piece.addresses(), piece.region.page_bytes as u64);
            while !rest.is_empty() {
                rest.start += match self.userfault.install(rest.clone(), wake) {
                    Ok(Installed::Bytes(bytes)) => bytes,
                    // The thread that mapped this page may not have woken its waiter yet.
                    Ok(Installed::Present) if wake => {
                        let page = rest.start..rest.start + page_bytes;
                        self.userfault.wake(page).map_err(Error::trying("wake the guest"))?;
                        page_bytes
                    }
                    Ok(Installed::Present) => page_bytes,
                    Ok(Installed::Hole) => {
                        outcome = Outcome::SkippedHoles;
                        page_bytes
                    }
                    // Not registered any more: the guest sees everything.
                    Err(Errno::NOENT) => break,
                    Err(Errno::SRCH) => return Err(Error::Exited),
                    Err(error) => return Err(Error::trying("publish pages")(error)),
                };
            }
        }
        Ok(outcome)
    }

    fn wake(&self, span: Span) -> Result<(), Error> {
        let woken = self.split(span).try_for_each(|it| self.userfault.wake(it.addresses()));
        woken.map_err(Error::trying("wake the guest"))
    }

    /// Reads the guest's new page faults from the userfaultfd. Waits up to `timeout` for the first.
    pub fn faults(&self, timeout: Duration) -> Result<Vec<Page>, Error> {
        let faults = self.userfault.faults(timeout, self.kernel.nowait_reads);
        let faults = faults.map_err(Error::trying("read the guest's faults"))?;
        Ok(faults.into_iter().filter_map(|fault| self.page_at(fault.address)).collect())
    }

    /// Wakes every waiting thread (`UFFDIO_WAKE`), so that it faults again. The kernel reports a
    /// fault only once, so this recovers those that were lost with an agent or a connection.
    pub fn repeat_faults(&self) -> Result<(), Error> {
        self.wake(self.layout.all())
    }

    /// Undoes [`hide_all`](Self::hide_all): from now on the guest sees whatever the file holds.
    /// The kernel walks no page tables for that, so it is quick at any size.
    pub fn reveal_all(&self) -> Result<(), Error> {
        self.unregister(self.layout.all())?;
        self.repeat_faults()
    }

    /// Unregisters the guest's RAM from the userfaultfd, which ends dirty tracking or postcopy. It
    /// also finishes an interrupted call.
    ///
    /// To stop tracking, the kernel clears every page table entry under the mmap write lock, and
    /// all the guest's page faults wait. So this goes in pieces, and leaves the lock free for at
    /// least half the time.
    pub fn release(&self) -> Result<(), Error> {
        for region in self.layout.regions() {
            for piece in region.local.split(PIECE_PAGES.max(region.region.granule_pages())) {
                let began = Instant::now();
                self.unregister(region.global(piece))?;
                std::thread::sleep(began.elapsed());
            }
        }
        self.repeat_faults()
    }

    /// Restores a guest's huge page mappings, by `process_madvise(MADV_COLLAPSE)`, after it is
    /// released or revealed. Holes stay holes.
    pub fn collapse(&self, ram: &Ram) -> Result<(), Error> {
        let mut outcome = Ok(());
        for region in ram.regions().filter(|it| it.region.is_collapsible()) {
            let data = ram.likely_data_in(region.span().within(self.real))?;
            for extent in data.into_iter().flat_map(|extent| self.split(extent)) {
                for piece in extent.local.split(PIECE_PAGES) {
                    outcome = outcome.and(self.collapse_piece(extent.region.address, piece));
                }
            }
        }
        outcome.map_err(Error::trying("restore the guest's huge mappings"))
    }

    /// `piece` is counted from the start of a region, which is at `address`.
    fn collapse_piece(&self, address: u64, piece: Span) -> Result<(), Errno> {
        let collapse = |span| self.collapse_range(region::addresses(address, span));
        // Every call waits for a work item on each core, so first try the whole piece in one call.
        if piece.len() < CHUNK_PAGES || collapse(piece).is_ok() {
            return Ok(());
        }
        // The kernel may have stopped at the first chunk that it could not do.
        let chunks = piece.split(CHUNK_PAGES).filter(|chunk| chunk.len() == CHUNK_PAGES);
        let results = chunks.map(|chunk| {
            // Retry on `EAGAIN`, which the kernel returns when a page is busy.
            let mut tries = std::iter::repeat_with(|| collapse(chunk)).take(4);
            tries.find(|result| *result != Err(Errno::AGAIN)).unwrap_or(Err(Errno::AGAIN))
        });
        results.fold(Ok(()), Result::and)
    }

    fn collapse_range(&self, addresses: Range<u64>) -> Result<(), Errno> {
        let iov_len = narrow(addresses.end - addresses.start);
        let range = libc::iovec { iov_base: addresses.start as *mut _, iov_len };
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
        for piece in self.layout.regions() {
            let area = procfs::mapping_of(&maps, piece.addresses());
            if area.is_none_or(|area| area.origin != piece.region.origin) {
                return Err(Error::WrongMapping);
            }
        }
        self.features()?;
        self.layout.regions().try_for_each(|it| self.userfault.register(it.addresses(), mode))
    }

    /// Those of the userfaultfd, which gets them now if it has none.
    fn features(&self) -> Result<u32, Error> {
        self.userfault.set_up(self.kernel.userfault_features())
    }

    /// `None` if the kernel resolves write faults by itself.
    pub(crate) fn write_faults(&self) -> Result<Option<Arc<WriteFaults>>, Error> {
        let addresses = self.layout.regions().map(|piece| piece.addresses()).collect();
        let faults = || WriteFaults::new(self.process.as_fd(), self.userfault.as_fd(), addresses);
        (self.features()? == SYNCHRONOUS).then(faults).transpose()
    }

    pub(crate) fn all(&self) -> Span {
        self.layout.all()
    }

    pub(crate) fn process(&self) -> BorrowedFd<'_> {
        self.process.as_fd()
    }

    fn unregister(&self, span: Span) -> Result<(), Error> {
        let done = self.split(span).try_for_each(|piece| {
            match self.userfault.unregister(piece.addresses()) {
                Err(Errno::INVAL) if self.is_unplugged(&piece) => Ok(()),
                done => done,
            }
        });
        // The kernel says this of a process that has exited, too.
        if done == Err(Errno::NOMEM) && procfs::are_gone(procfs::maps(self.process.as_fd())) {
            return Err(Error::Exited);
        }
        done.map_err(Error::trying("release the guest's memory"))
    }

    /// Whether the VMM has unmapped the piece's region, as it does with a DIMM that is unplugged.
    fn is_unplugged(&self, piece: &Piece<'_, Mapped>) -> bool {
        let region = region::addresses(piece.region.address, Span::new(0, piece.local.end));
        procfs::maps(self.process.as_fd()).is_ok_and(|maps| {
            let area = procfs::mapping_of(&maps, region);
            !maps.is_empty() && area.is_none_or(|area| area.origin != piece.region.origin)
        })
    }

    pub(crate) fn write_protect(&self, span: Span) -> Result<(), Error> {
        let protect = |addresses| self.userfault.write_protect(addresses);
        let done = self.split(span).try_for_each(|piece| match protect(piece.addresses()) {
            Err(Errno::NOENT) => {
                let maps = procfs::maps(self.process.as_fd())?;
                let areas = Vec::from_iter(procfs::cut_by_area(&maps, piece.addresses()));
                match areas.len() {
                    0 => Err(Errno::NOENT.into()),
                    _ => Ok(areas.into_iter().try_for_each(protect)?),
                }
            }
            done => io::Result::Ok(done?),
        });
        done.map_err(Error::trying("protect pages"))
    }

    /// Whether the VMM may free the guest's pages, for its balloon.
    pub(crate) fn may_discard(&self) -> bool {
        self.may_discard
    }

    pub(crate) fn split(&self, span: Span) -> impl Iterator<Item = Piece<'_, Mapped>> {
        self.layout.split(span)
    }

    fn page_at(&self, address: u64) -> Option<Page> {
        let piece = self.layout.regions().find(|it| it.addresses().contains(&address))?;
        Some(piece.global(region::pages(piece.region.address, address..address)).start)
    }
}

/// What came of mapping pages.
#[derive(PartialEq, Eq)]
enum Outcome {
    Mapped,
    SkippedHoles,
}

impl Mapped {
    pub fn is_hugetlb(&self) -> bool {
        self.page_bytes > PAGE_BYTES
    }

    fn granule_pages(&self) -> u32 {
        narrow(self.page_bytes / PAGE_BYTES)
    }
}

impl Piece<'_, Mapped> {
    pub(crate) fn addresses(&self) -> Range<u64> {
        region::addresses(self.region.address, self.local)
    }
}
