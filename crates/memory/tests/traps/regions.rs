//! Memory that a VMM has allocated itself.

use std::fs::File;
use std::os::fd::{AsFd, OwnedFd};

use decant_memory::{BlockTracker, DirtyRun, Error, Mapping, PAGE_BYTES, Region};
use decant_memory::{check_regions, create_userfaultfd};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{PidfdFlags, getpid, pidfd_open};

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
