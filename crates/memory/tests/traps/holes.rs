//! Telling holes from data.

use std::fs::File;

use decant_memory::{Ram, check_kernel};
use decant_protocol::Span;
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;

use crate::guest::{ALL, Guest, Tmpfs, chunk};
use crate::older_kernels::in_own_process;
use crate::refusal::with_refusal;

fn sparse_file(tmpfs: &Tmpfs, all: Span) -> (File, Ram) {
    let path = tmpfs.path().join("ram");
    let file = File::create_new(&path).unwrap();
    file.set_len(all.bytes().end as u64).unwrap();
    (file, Ram::open(&path).unwrap())
}

/// A page in mid-migration is in the page cache but not up to date, and `lseek` calls that a hole.
/// `fallocate` leaves a page in the same state, and for good.
#[test]
fn a_page_that_is_cached_but_not_up_to_date_is_no_hole() {
    let tmpfs = Tmpfs::mount("huge=always");
    let (file, ram) = sparse_file(&tmpfs, ALL);
    let bytes = chunk(1).bytes();
    fallocate(&file, FallocateFlags::empty(), bytes.start as u64, bytes.len() as u64).unwrap();
    assert_eq!(seek(&file, SeekFrom::Data(0)), Err(Errno::NXIO), "not forced");

    assert_eq!(ram.data().unwrap(), [chunk(1)]);
    assert!(!ram.is_hole(Span::page(chunk(1).start + 7)).unwrap());
    assert!(ram.is_hole(chunk(0)).unwrap() && ram.is_hole(chunk(2)).unwrap());
}

#[test]
fn small_pages_are_found_exactly_in_a_file_of_256_gib() {
    small_pages_are_found_exactly_among(1 << 26);
}

#[test]
fn small_pages_are_found_exactly_in_a_file_of_a_gib() {
    small_pages_are_found_exactly_among((1 << 18) + 512);
}

fn small_pages_are_found_exactly_among(pages: u32) {
    let tmpfs = Tmpfs::mount("huge=never");
    let all = Span::new(0, pages + 5);
    let (_, ram) = sparse_file(&tmpfs, all);
    let data = [(0, 1), (2, 3), (500, 1700), ((1 << 18) - 1, (1 << 18) + 1), (pages, all.end)];
    let data = data.map(|(start, end)| Span::new(start, end));
    data.iter().for_each(|&span| ram.allocate(span).unwrap());
    assert_eq!(ram.data().unwrap(), data);
    assert!(all.without(data).all(|hole| ram.is_hole(hole).unwrap()));
    assert!(ram.is_hole(Span::new(1, 1)).unwrap());
}

/// The kernel's features are probed once, so this needs a process of its own.
#[test]
fn a_host_whose_filter_forbids_cachestat_finds_holes_all_the_same() {
    in_own_process(|| {
        with_refusal(linux_raw_sys::general::__NR_cachestat.into(), Errno::PERM, || {
            assert!(!check_kernel().unwrap().cachestat);
            let guest = Guest::new();
            guest.write(chunk(1).start, 1);
            assert_eq!((guest.ram.data().unwrap(), guest.allocated_chunks()), (vec![chunk(1)], 1));
        })
    });
}

#[test]
fn mapping_a_file_of_huge_pages_fills_no_hole_though_memory_is_locked_on_debians_kernel() {
    decant_nested::test("hugepages=8", || {
        decant_memory::lock_own_memory().unwrap();
        let huge = rustix::fs::memfd_create("ram", rustix::fs::MemfdFlags::HUGETLB).unwrap();
        let file = std::fs::File::from(huge);
        file.set_len(8 << 20).unwrap();
        let _mapping = decant_memory::Mapping::new(&file).unwrap();
        assert_eq!(rustix::fs::fstat(&file).unwrap().st_blocks, 0);
    });
}
