//! Telling holes from data.

use std::fs::File;

use decant_memory::{Error, Ram, check_host};
use decant_protocol::Span;
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;

use crate::guest::{ALL, Guest, Tmpfs, chunk};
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
    let tmpfs = Tmpfs::mount("huge=never");
    let all = Span::new(0, (1 << 26) + 5);
    let (_, ram) = sparse_file(&tmpfs, all);
    let data = [(0, 1), (2, 3), (500, 1700), ((1 << 18) - 1, (1 << 18) + 1), (1 << 26, all.end)];
    let data = data.map(|(start, end)| Span::new(start, end));
    data.iter().for_each(|&span| ram.allocate(span).unwrap());
    assert_eq!(ram.data().unwrap(), data);
    assert!(all.without(data).all(|hole| ram.is_hole(hole).unwrap()));
    assert!(ram.is_hole(Span::new(1, 1)).unwrap());
}

#[test]
fn a_host_without_cachestat_is_refused_and_finds_no_hole() {
    let guest = Guest::new();
    for errno in [Errno::NOSYS, Errno::PERM] {
        with_refusal(linux_raw_sys::general::__NR_cachestat.into(), errno, || {
            assert!(matches!(check_host(guest.tmpfs.path()), Err(Error::NoCachestat(_))));
            assert!(guest.ram.is_hole(ALL).is_err() && guest.ram.data().is_err());
        });
    }
}

#[test]
fn mapping_a_file_of_huge_pages_fills_no_hole_though_memory_is_locked() {
    decant_nested::test("hugepages=8", || {
        decant_memory::lock_own_memory().unwrap();
        let huge = rustix::fs::memfd_create("ram", rustix::fs::MemfdFlags::HUGETLB).unwrap();
        let file = std::fs::File::from(huge);
        file.set_len(8 << 20).unwrap();
        let _mapping = decant_memory::Mapping::new(&file).unwrap();
        assert_eq!(rustix::fs::fstat(&file).unwrap().st_blocks, 0);
    });
}
