//! The tmpfs.

use decant_memory::{Error, FinalBits, check_host};
use decant_protocol::Span;

use crate::guest::{Guest, Tmpfs, chunk};

/// A store would raise `SIGBUS` instead.
#[test]
fn a_full_tmpfs_is_an_error() {
    let guest = Guest::with_room_for(1);
    guest.ram.allocate(chunk(0)).unwrap();
    assert!(matches!(guest.ram.allocate(chunk(1)), Err(Error::Full)));
    assert!(matches!(FinalBits::create(&guest.tmpfs.path().join("final"), 100), Err(Error::Full)));
}

#[test]
fn final_bits_outlive_their_agent_but_fit_no_other_guest_or_attempt() {
    let tmpfs = Tmpfs::mount("huge=always");
    let (path, all) = (tmpfs.path().join("final"), Span::new(0, 200));
    FinalBits::create(&path, all.end).unwrap().set(Span::new(60, 130));
    let bits = FinalBits::open(&path, all.end).unwrap();
    assert_eq!(bits.runs(all), [Span::new(60, 130)]);
    assert_eq!(bits.runs(Span::new(70, 190)), [Span::new(70, 130)]);
    drop(bits);

    assert!(FinalBits::open(&path, 300).is_err());
    assert_eq!(FinalBits::create(&path, all.end).unwrap().runs(all), []);
}

#[test]
fn only_a_huge_page_tmpfs_will_do() {
    let small = Tmpfs::mount("huge=never");
    assert!(matches!(check_host(small.path()), Err(Error::NotHugeTmpfs(_))));
    check_host(Tmpfs::mount("huge=always").path()).unwrap();
}
