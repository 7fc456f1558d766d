//! The memory of a process that is dying looks like holes, and must never pass for zeros.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_memory::{Error, GuestView, PAGE_BYTES, Ram, Region, Tracker, inject_userfaultfd};
use decant_protocol::Span;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::victims::Victim;

#[test]
fn a_process_that_is_being_reaped_or_has_gone_has_no_holes_and_no_clean_pages() {
    let mut parent = Victim::build("reaped", include_str!("reaped.c"));
    let line = parent.read_line();
    let (pid, address) = line.split_once(' ').unwrap();
    let (pid, address) = (pid.parse().unwrap(), address.parse().unwrap());
    let process = pidfd_open(Pid::from_raw(pid).unwrap(), PidfdFlags::empty()).unwrap();
    let regions = [Region { name: "pc.ram".into(), address, bytes: 8 << 20 }];
    let open = || Ram::of_process(process.as_fd(), &regions);

    let (rams, page) = ([(); 2].map(|()| open().unwrap()), Span::page(700));
    let (all, userfaultfd) = (rams[0].all(), inject_userfaultfd(process.as_fd()).unwrap());
    let view = GuestView::of_regions(process.as_fd(), userfaultfd.as_fd(), &regions, &rams[0]);
    let tracker = Tracker::new(Arc::new(view.unwrap()), pid).unwrap();
    tracker.arm(all).unwrap();
    let mut contents = [0; PAGE_BYTES];
    rams[0].read(page, &mut contents).unwrap();
    assert_eq!((rams[0].data().unwrap(), contents[0]), (vec![all], 1));
    assert_eq!(tracker.dirty(all).unwrap(), []);

    for (ram, stage) in rams.iter().zip(["reaped", "gone"]) {
        assert_eq!(parent.ask(""), stage);
        assert!(matches!(ram.data(), Err(Error::Exited)), "{stage}");
        assert!(matches!(ram.is_hole(page), Err(Error::Exited)), "{stage}");
        assert!(tracker.dirty(all).ok().is_none_or(|dirty| dirty == [all]), "{stage}");
        ram.check().unwrap();
        assert!(matches!(ram.read(page, &mut contents), Err(Error::Exited)), "{stage}");
        assert!(matches!(ram.check(), Err(Error::Exited)), "{stage}");
    }
    assert!(open().is_err());
}

#[test]
fn e27_showing_pages_to_a_process_that_has_gone_says_that_it_has_exited() {
    let mut parent = Victim::build("reaped", include_str!("reaped.c"));
    let line = parent.read_line();
    let (pid, address) = line.split_once(' ').unwrap();
    let (pid, address) = (pid.parse().unwrap(), address.parse().unwrap());
    let process = pidfd_open(Pid::from_raw(pid).unwrap(), PidfdFlags::empty()).unwrap();
    let regions = [Region { name: "pc.ram".into(), address, bytes: 8 << 20 }];
    let ram = Ram::of_process(process.as_fd(), &regions).unwrap();
    let userfaultfd = inject_userfaultfd(process.as_fd()).unwrap();
    let view = GuestView::of_regions(process.as_fd(), userfaultfd.as_fd(), &regions, &ram).unwrap();

    assert_eq!([parent.ask(""), parent.ask("")], ["reaped", "gone"]);
    // Whoever reads its files in /proc keeps its memory for a moment longer.
    let deadline = Instant::now() + Duration::from_secs(10);
    while view.publish(Span::page(700)).is_ok() && Instant::now() < deadline {
        std::thread::yield_now();
    }
    for shown in [view.publish(Span::page(700)), view.reveal_all()] {
        assert!(matches!(shown, Err(Error::Exited)), "{shown:?}");
    }
}
