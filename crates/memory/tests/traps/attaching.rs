//! A VMM whose mapping or userfaultfd is not what the attach protocol asks for.
#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::Duration;

use decant_memory::{Error, GuestView, Mapping, Tracker, create_userfaultfd};
use linux_raw_sys::{general as sys, ioctl::UFFDIO_API};
use rustix::mm::{self, MapFlags, ProtFlags};
use rustix::process::{PidfdFlags, getpid, pidfd_open};

use crate::guest::{ALL, Guest, chunk};

/// What comes of sending a guest that is attached like this, and of receiving one.
fn attach(guest: &Guest, userfaultfd: impl AsFd, address: u64) -> [Result<(), Error>; 2] {
    let process = pidfd_open(getpid(), PidfdFlags::empty()).unwrap();
    let view = GuestView::new(process.as_fd(), userfaultfd.as_fd(), address, &guest.ram).unwrap();
    let view = Arc::new(view);
    let tracked = Tracker::new(view.clone(), getpid().as_raw_pid());
    [tracked.and_then(|_| view.release()), view.hide_all(&guest.ram)]
}

/// Maps `len` bytes of `file` for the rest of the process's life.
fn map(file: &File, flags: MapFlags, offset: usize, len: usize) -> u64 {
    let (anywhere, access) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the kernel chooses the address, and nothing is accessed through it.
    unsafe { mm::mmap(anywhere, len, access, flags, file, offset as u64) }.unwrap() as u64
}

/// The kernel tracks each of these without complaint, and the agent would copy the wrong bytes.
#[test]
fn a_mapping_that_is_not_the_whole_ram_file_shared_is_refused() {
    let (guest, len) = (Guest::new(), ALL.bytes().len());
    let other = File::create_new(guest.tmpfs.path().join("other")).unwrap();
    other.set_len(len as u64).unwrap();
    let other = Mapping::new(&other).unwrap();
    for (what, address) in [
        ("private", map(&guest.file(), MapFlags::PRIVATE, 0, len)),
        ("at an offset", map(&guest.file(), MapFlags::SHARED, chunk(1).bytes().start, len)),
        ("of another file", other.address()),
    ] {
        for outcome in attach(&guest, create_userfaultfd().unwrap(), address) {
            assert!(matches!(outcome, Err(Error::WrongMapping)), "{what}: {outcome:?}");
        }
    }
}

/// `mbind` or `madvise` on a part of a mapping splits it in the kernel's list.
#[test]
fn a_mapping_in_several_pieces_is_accepted() {
    let guest = Guest::new();
    let address = map(&guest.file(), MapFlags::SHARED, 0, ALL.bytes().len());
    let part = chunk(1).bytes();
    let start = (address as usize + part.start) as *mut _;
    // SAFETY: the range was just mapped, and this advice changes no contents.
    unsafe { mm::madvise(start, part.len(), mm::Advice::LinuxDontDump) }.unwrap();
    attach(&guest, create_userfaultfd().unwrap(), address).into_iter().for_each(Result::unwrap);
}

/// Without asynchronous write protection, the guest would hang at its first tracked write. With
/// `SIGBUS`, it would die at its first missing page.
#[test]
fn a_userfaultfd_whose_features_the_vmm_chose_is_refused() {
    let guest = Guest::new();
    for features in [0, sys::UFFD_FEATURE_SIGBUS] {
        let userfaultfd = create_userfaultfd().unwrap();
        let mut api = sys::uffdio_api { api: 0xaa, features: features.into(), ioctls: 0 };
        // SAFETY: the request takes this structure.
        let enabled = unsafe { libc::ioctl(userfaultfd.as_raw_fd(), UFFDIO_API as _, &mut api) };
        assert_eq!(enabled, 0);
        for outcome in attach(&guest, userfaultfd, guest.address()) {
            assert!(matches!(outcome, Err(Error::WrongFeatures)), "{outcome:?}");
        }
    }
}

/// `O_NONBLOCK` belongs to the open file, which the VMM shares.
#[test]
fn a_vmm_cannot_make_the_agent_wait_on_its_userfaultfd() {
    let (guest, userfaultfd) = (Guest::new(), create_userfaultfd().unwrap());
    let process = pidfd_open(getpid(), PidfdFlags::empty()).unwrap();
    let view = GuestView::new(process.as_fd(), userfaultfd.as_fd(), guest.address(), &guest.ram);
    let view = view.unwrap();
    view.hide_all(&guest.ram).unwrap();
    rustix::io::ioctl_fionbio(&userfaultfd, false).unwrap();
    let (sender, faults) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(view.faults(Duration::from_millis(1)).unwrap()));
    assert_eq!(faults.recv_timeout(Duration::from_secs(60)), Ok(Vec::new()));
}
