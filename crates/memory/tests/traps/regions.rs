//! Memory that a VMM has allocated itself.

use std::fs::File;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use decant_memory::{BlockTracker, DirtyRun, Error, Mapping, PAGE_BYTES, Region};
use decant_memory::{GuestView, HUGE_PAGE_BYTES, Ram, Tracker, check_regions, create_userfaultfd};
use decant_nested::kernel::{self, Cgroup, Migrator};
use decant_protocol::{CHUNK_PAGES, Page, PageSet, Span};
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::process::{PidfdFlags, getpid, pidfd_open};

use crate::guest::{ALL, chunk};

fn this_process() -> OwnedFd {
    pidfd_open(getpid(), PidfdFlags::empty()).unwrap()
}

fn region(mapping: &Mapping) -> Region {
    Region { name: "ram".into(), address: mapping.address(), bytes: mapping.size() as u64 }
}

fn sized(file: File) -> File {
    file.set_len(4 * PAGE_BYTES as u64).unwrap();
    file
}

#[test]
fn small_blocks_are_read_whole_and_then_only_where_they_change() {
    let blocks = [1, 40, 3].map(|pages| Mapping::anonymous(pages * PAGE_BYTES).unwrap());
    blocks[1].write(0, &[1]);
    let (process, userfaultfd) = (this_process(), create_userfaultfd().unwrap());
    let regions = blocks.each_ref().map(region);
    // The second stands for an agent that takes over.
    let [_dead, mut tracker] = [(); 2]
        .map(|()| BlockTracker::new(process.as_fd(), userfaultfd.as_fd(), &regions).unwrap());
    let mut take = || -> Vec<_> {
        let summary = |it: DirtyRun| (it.block, it.offset, it.contents.len(), it.contents[0]);
        tracker.take_dirty().unwrap().into_iter().map(summary).collect()
    };
    assert_eq!(take(), [(0, 0, 4096, 0), (1, 0, 40 * 4096, 1), (2, 0, 3 * 4096, 0)]);
    assert_eq!(take(), []);

    blocks[1].discard(0..PAGE_BYTES).unwrap();
    blocks[1].write(39 * PAGE_BYTES, &[2]);
    blocks[2].write(0, &[3]);
    assert_eq!(take(), [(1, 0, 4096, 0), (1, 39 * 4096, 4096, 2), (2, 0, 4096, 3)]);
    assert_eq!(take(), []);
}

/// Unlike the test above, this holds where the blocks are not tracked.
#[test]
fn a_copy_of_small_blocks_follows_their_writes_and_discards() {
    let (block, userfaultfd) = (Mapping::anonymous(8 * PAGE_BYTES).unwrap(), create_userfaultfd());
    let (process, userfaultfd) = (this_process(), userfaultfd.unwrap());
    let tracker = BlockTracker::new(process.as_fd(), userfaultfd.as_fd(), &[region(&block)]);
    let (mut tracker, mut copy) = (tracker.unwrap(), [0; 8]);
    let mut follow = || {
        for run in tracker.take_dirty().unwrap() {
            let pages = copy[run.offset as usize / PAGE_BYTES..].iter_mut();
            pages.zip(run.contents.chunks(PAGE_BYTES)).for_each(|(byte, page)| *byte = page[0]);
        }
        copy
    };
    [1, 2, 3].into_iter().for_each(|page| block.write(page * PAGE_BYTES, &[1]));
    assert_eq!(follow(), [0, 1, 1, 1, 0, 0, 0, 0]);
    block.discard(PAGE_BYTES..2 * PAGE_BYTES).unwrap();
    [2, 7].into_iter().for_each(|page| block.write(page * PAGE_BYTES, &[2]));
    assert_eq!(follow(), [0, 0, 2, 1, 0, 0, 0, 2]);
}

/// Without `UFFD_FEATURE_WP_UNPOPULATED`, the kernel protects no such page.
#[test]
fn untouched_anonymous_pages_take_no_memory_and_are_clean_until_written() {
    let guest = Anonymous::new();
    guest.discard(Span::new(7, 9));
    let tracker = Tracker::new(Arc::new(guest.view()), getpid().as_raw_pid()).unwrap();
    let before = guest.anonymous_kib();
    tracker.arm(ALL).unwrap();
    assert_eq!((tracker.dirty(ALL).unwrap(), guest.anonymous_kib()), (vec![], before));
    let written = [8, chunk(3).start + 5];
    written.into_iter().for_each(|page| guest.write(page, 2));
    assert_eq!(tracker.take_dirty(ALL).unwrap(), written.map(Span::page));
}

#[test]
fn a_region_that_cannot_be_read_safely_is_refused_by_name() {
    let memfd = sized(memfd_create("ram", MemfdFlags::CLOEXEC).unwrap().into());
    let (shared, private) = (Mapping::new(&memfd).unwrap(), Mapping::private(&memfd).unwrap());
    let whole = region(&shared);
    check_regions(this_process().as_fd(), std::slice::from_ref(&whole)).unwrap();

    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let library = maps.lines().find(|line| line.contains("/libc.so")).unwrap();
    let library = u64::from_str_radix(library.split('-').next().unwrap(), 16).unwrap();
    for (region, reason) in [
        (region(&private), "is a private mapping"),
        (Region { address: library, ..whole.clone() }, "is not a file on a tmpfs"),
        (Region { address: whole.address + 4096, bytes: 4096, ..whole.clone() }, "from its start"),
        (Region { bytes: whole.bytes + 4096, ..whole.clone() }, "is neither"),
        (Region { bytes: u64::MAX, ..whole.clone() }, "is neither"),
        (Region { address: 0, ..whole.clone() }, "is neither"),
        (Region { bytes: 100, ..whole.clone() }, "is not whole pages"),
    ] {
        let error = check_regions(this_process().as_fd(), &[region]).unwrap_err();
        assert!(matches!(error, Error::Unsupported { .. }), "{error}");
        assert!(
            error.to_string().contains(reason) && error.to_string().contains("`ram`"),
            "{error}"
        );
    }
}

/// Anonymous memory, aligned to huge pages, with data in all chunks but the last.
struct Anonymous {
    mapping: Mapping,
    region: Region,
    ram: Ram,
}

const DATA: Span = Span::new(0, ALL.end - CHUNK_PAGES);

impl Anonymous {
    fn new() -> Self {
        let mapping = Mapping::anonymous(ALL.bytes().len() + HUGE_PAGE_BYTES).unwrap();
        let address = mapping.address().next_multiple_of(HUGE_PAGE_BYTES as u64);
        let region = Region { address, bytes: ALL.bytes().len() as u64, ..region(&mapping) };
        let ram = Ram::of_process(this_process().as_fd(), std::slice::from_ref(&region)).unwrap();
        let this = Self { mapping, region, ram };
        DATA.pages().for_each(|page| this.write(page, 1));
        this
    }

    fn view(&self) -> GuestView {
        let (userfaultfd, regions) = (create_userfaultfd().unwrap(), [self.region.clone()]);
        GuestView::of_regions(this_process().as_fd(), userfaultfd.as_fd(), &regions, &self.ram)
            .unwrap()
    }

    fn bytes(&self, span: Span) -> std::ops::Range<usize> {
        let start = usize::try_from(self.region.address - self.mapping.address()).unwrap();
        start + span.bytes().start..start + span.bytes().end
    }

    fn write(&self, page: Page, byte: u8) {
        self.mapping.write(self.bytes(Span::page(page)).start, &[byte]);
    }

    fn discard(&self, span: Span) {
        self.mapping.discard(self.bytes(span)).unwrap();
    }

    fn read(&self, page: Page) -> u8 {
        let mut contents = [0; PAGE_BYTES];
        self.ram.read(Span::page(page), &mut contents).unwrap();
        self.ram.check().unwrap();
        contents[0]
    }

    /// The line of `smaps`, once tracking has given the region an area of its own.
    fn anonymous_kib(&self) -> String {
        let (maps, start) = (std::fs::read_to_string("/proc/self/smaps"), self.region.address);
        let (maps, start) = (maps.unwrap(), format!("{start:x}-"));
        let mut ours = maps.lines().skip_while(|line| !line.starts_with(&start));
        ours.find(|line| line.starts_with("Anonymous:")).unwrap().into()
    }

    fn migrate(&self, migrator: &mut Migrator) -> u64 {
        let chunks =
            DATA.bytes().step_by(HUGE_PAGE_BYTES).map(|at| self.region.address + at as u64);
        chunks.map(|address| migrator.migrate(getpid().as_raw_pid(), address).unwrap()).sum()
    }

    /// Holes stay exact and no write is forgotten, whatever `disturb` has the kernel do.
    fn assert_survives(is_exact: bool, disturb: impl Fn(&Self)) {
        let guest = Self::new();
        disturb(&guest);
        assert_eq!(guest.ram.data().unwrap(), [DATA]);
        let view = Arc::new(guest.view());
        let tracker = Tracker::new(view.clone(), getpid().as_raw_pid()).unwrap();
        tracker.arm(DATA).unwrap();

        for (byte, written) in [(2, [Span::page(7), chunk(1)]), (3, [Span::page(9), chunk(2)])] {
            written.iter().flat_map(|span| span.pages()).for_each(|page| guest.write(page, byte));
            disturb(&guest);
            assert_eq!(guest.ram.data().unwrap(), [DATA]);
            let dirty = tracker.take_dirty(DATA).unwrap();
            assert!(
                written.iter().all(|span| span.without(dirty.clone()).count() == 0),
                "{dirty:?}"
            );
            assert_eq!((guest.read(written[0].start), guest.read(8)), (byte, 1));
            if is_exact {
                assert_eq!((dirty, tracker.dirty(DATA).unwrap()), (written.to_vec(), Vec::new()));
            }
        }
        view.release().unwrap();
    }
}

#[test]
pub fn swap_migration_and_ksm_hide_no_anonymous_page_and_no_write() {
    decant_nested::test("", || {
        let cgroup = Cgroup::create("test").unwrap();
        cgroup.add(getpid().as_raw_pid()).unwrap();
        let counter = |name: &str| kernel::vmstat().unwrap()[name];
        Anonymous::assert_survives(true, |_| {
            let due = counter("pswpout") + u64::from(CHUNK_PAGES);
            let swap_out = |_| cgroup.swap_out(64).is_ok() && counter("pswpout") >= due;
            assert!((0..100).any(swap_out), "the kernel does not swap the guest out");
        });
        Anonymous::assert_survives(true, |guest| {
            assert!(guest.migrate(&mut Migrator::start().unwrap()) >= CHUNK_PAGES.into());
        });

        let guest = Anonymous::new();
        std::thread::scope(|scope| {
            let migrator = scope.spawn(|| {
                let mut migrator = Migrator::start().unwrap();
                (0..100).map(|_| guest.migrate(&mut migrator)).sum::<u64>()
            });
            while !migrator.is_finished() {
                assert_eq!(guest.ram.data().unwrap(), [DATA]);
            }
            assert!(migrator.join().unwrap() >= 100 * u64::from(CHUNK_PAGES));
        });
        drop(guest);

        let ksm = |name: &str| -> u64 {
            let path = format!("/sys/kernel/mm/ksm/{name}");
            std::fs::read_to_string(path).unwrap().trim().parse().unwrap()
        };
        for (setting, value) in [("pages_to_scan", "5000"), ("smart_scan", "0"), ("run", "1")] {
            let path = format!("/sys/kernel/mm/ksm/{setting}");
            // Before Linux 6.7, every scan is thorough.
            if setting != "smart_scan" || std::fs::exists(&path).unwrap() {
                kernel::set(path, value).unwrap();
            }
        }
        let await_merge = || {
            let due = ksm("full_scans") + 4;
            while ksm("full_scans") < due || ksm("pages_sharing") < CHUNK_PAGES.into() {
                std::thread::yield_now();
            }
        };
        // A page that KSM merges loses its protection, and so counts as dirty.
        Anonymous::assert_survives(false, |_| await_merge());
        reading_and_collapsing_leave_pages_merged(await_merge);
    });
}

/// A host that relies on KSM may have no room for a copy of every page.
fn reading_and_collapsing_leave_pages_merged(await_merge: impl Fn()) {
    let mut guest = Anonymous::new();
    await_merge();
    guest.ram = Ram::of_process(this_process().as_fd(), &[guest.region.clone()]).unwrap();
    kernel::set("/sys/kernel/mm/ksm/run", "0").unwrap();
    let merged_kib = || -> u64 {
        // Only since Linux 6.6 does `smaps` count them.
        const KPF_KSM: u64 = 1 << 21;
        let word = |path, index: u64| {
            let mut word = [0; 8];
            File::open(path).unwrap().read_exact_at(&mut word, index * 8).unwrap();
            u64::from_ne_bytes(word)
        };
        let first = guest.region.address / PAGE_BYTES as u64;
        let frame = |page| word("/proc/self/pagemap", first + u64::from(page)) & ((1 << 55) - 1);
        let is_merged = |&page: &Page| word("/proc/kpageflags", frame(page)) & KPF_KSM != 0;
        4 * DATA.pages().filter(is_merged).count() as u64
    };
    let before = merged_kib();
    assert!(DATA.pages().all(|page| guest.read(page) == 1));
    guest.view().collapse(&guest.ram).unwrap();
    // All but the first page, which shows that the process lives.
    assert!(before >= 2048 && merged_kib() + 4 >= before, "{} of {before} KiB", merged_kib());
}

#[test]
fn y4_regions_that_no_greeting_could_list_are_refused() {
    let mappings = [(); 64].map(|()| Mapping::anonymous(PAGE_BYTES).unwrap());
    let named = |len| mappings.each_ref().map(|it| Region { name: "n".repeat(len), ..region(it) });
    check_regions(this_process().as_fd(), &named(40)).unwrap();
    let refusal = check_regions(this_process().as_fd(), &named(255));
    assert!(matches!(refusal, Err(Error::TooManyRegions)));
}

/// From Linux 6.14 on that frees the chunks' page tables, and some kernels scan such a range as clean.
#[test]
fn k13_whole_chunks_of_anonymous_memory_that_are_discarded_are_dirty() {
    for (is_written, is_read) in [(false, false), (true, false), (false, true), (true, true)] {
        let (guest, freed) = (Anonymous::new(), Span::new(0, 2 * CHUNK_PAGES));
        // Small pages, so that there are page tables to free.
        freed.split(CHUNK_PAGES).for_each(|it| guest.discard(Span::page(it.start)));
        let tracker = Tracker::new(Arc::new(guest.view()), getpid().as_raw_pid()).unwrap();
        tracker.arm(DATA).unwrap();
        freed.pages().filter(|_| is_written).for_each(|page| guest.write(page, 2));
        guest.discard(freed);
        assert!(!is_read || guest.read(7) == 0);
        let clean = |dirty| PageSet::of(ALL.end, dirty).gaps(DATA).collect::<Vec<_>>();
        assert_eq!(clean(tracker.dirty(DATA).unwrap()), [chunk(2)]);
        assert_eq!(clean(tracker.take_dirty(DATA).unwrap()), [chunk(2)]);
        assert_eq!(tracker.dirty(DATA).unwrap(), []);
        guest.write(7, 3);
        assert_eq!(tracker.dirty(DATA).unwrap(), [Span::page(7)]);
    }
}

/// The last scan runs while fetches read the paused guest, and a read gives a page an entry again.
/// Linux 6.12 scans a discarded huge page as unwritten, as others do a range without a page table.
#[test]
fn k13_a_read_during_a_scan_hides_no_discarded_page_on_debians_kernel() {
    decant_nested::test("hugepages=128", || {
        let all = Span::new(0, 64 * CHUNK_PAGES);
        let file = File::from(memfd_create("ram", MemfdFlags::HUGETLB).unwrap());
        file.set_len(all.bytes().len() as u64).unwrap();
        let mapping = Mapping::private(&file).unwrap();
        let (process, userfaultfd) = (this_process(), create_userfaultfd().unwrap());
        let regions = [region(&mapping)];
        let ram = Ram::of_process(process.as_fd(), &regions).unwrap();
        let view = GuestView::of_regions(process.as_fd(), userfaultfd.as_fd(), &regions, &ram);
        let tracker = Tracker::new(Arc::new(view.unwrap()), getpid().as_raw_pid()).unwrap();
        for _ in 0..10 {
            tracker.arm(all).unwrap();
            all.split(CHUNK_PAGES).for_each(|it| mapping.write(it.bytes().start, &[1]));
            mapping.discard(all.bytes()).unwrap();
            std::thread::scope(|scope| {
                let read = |it: Span| mapping.read(it.bytes().start, &mut [0]);
                let reader = scope.spawn(move || all.split(CHUNK_PAGES).for_each(read));
                while !reader.is_finished() {
                    assert_eq!(PageSet::of(all.end, tracker.dirty(all).unwrap()).len(), all.len());
                }
            });
        }
    });
}

/// A punch of many small pages takes a while, and changes the file's size in blocks only at its end.
#[test]
fn w2_no_read_during_a_punch_of_a_frozen_file_passes_its_check() {
    let (all, file) =
        (Span::new(0, 1 << 15), File::from(memfd_create("ram", MemfdFlags::CLOEXEC).unwrap()));
    file.set_len(all.bytes().len() as u64).unwrap();
    let mapping = Mapping::new(&file).unwrap();
    all.split(1).for_each(|page| mapping.write(page.bytes().start, &[1]));
    let ram = Ram::of_process(this_process().as_fd(), &[region(&mapping)]).unwrap();
    ram.freeze(&ram.footprint().unwrap()).unwrap();
    std::thread::scope(|scope| {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let file = &file;
        scope.spawn(move || fallocate(file, punch, 0, all.bytes().len() as u64).unwrap());
        let mut contents = [1; PAGE_BYTES];
        while contents[0] == 1 {
            ram.read(Span::page(100), &mut contents).unwrap();
        }
        assert!(matches!(ram.check(), Err(Error::Emptied)));
    });
}

/// The kernel's reclaim of a page that was never written looks like a punch that leaves the mtime.
#[test]
fn w2_a_page_that_is_reclaimed_during_the_save_is_not_taken_for_a_discard() {
    for is_reclaimed in [true, false] {
        let file = File::from(memfd_create("ram", MemfdFlags::CLOEXEC).unwrap());
        file.set_len(4 << 20).unwrap();
        let mapping = Mapping::new(&file).unwrap();
        mapping.write(0, &[0]);
        let ram = Ram::of_process(this_process().as_fd(), &[region(&mapping)]).unwrap();
        let footprint = ram.footprint().unwrap();
        let mtime = file.metadata().unwrap().modified().unwrap();
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&file, punch, 0, 2 << 20).unwrap();
        if is_reclaimed {
            file.set_modified(mtime).unwrap();
        }
        assert_eq!(ram.freeze(&footprint).and_then(|()| ram.check()).is_ok(), is_reclaimed);
    }
}

/// Any advice, or the end of tracking, splits a mapping or joins it again.
#[test]
#[allow(unsafe_code)]
fn a_region_is_opened_while_its_mapping_is_split_and_joined() {
    let memfd = sized(memfd_create("ram", MemfdFlags::CLOEXEC).unwrap().into());
    let mapping = Mapping::new(&memfd).unwrap();
    let region = &region(&mapping);
    let open = || {
        (0..500)
            .try_for_each(|_| check_regions(this_process().as_fd(), std::slice::from_ref(region)))
    };
    std::thread::scope(|scope| {
        let opener = scope.spawn(open);
        for advice in [libc::MADV_DONTDUMP, libc::MADV_DODUMP].into_iter().cycle() {
            if opener.is_finished() {
                break;
            }
            // SAFETY: the page is mapped, and neither advice changes its contents.
            assert_eq!(unsafe { libc::madvise(region.address as *mut _, PAGE_BYTES, advice) }, 0);
            std::thread::sleep(std::time::Duration::from_micros(100));
        }
        opener.join().unwrap().unwrap();
    });
}
