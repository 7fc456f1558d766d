//! While Linux migrates a page, `lseek` reports it as a hole. That window is too short to hit on
//! demand, so these tests hold it open with a seccomp filter.

use decant_api::Postcopy;
use decant_protocol::handshake::Lane;
use decant_protocol::{Page, Span};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use crate::pair::{Flag, Pair, until};
use crate::wiretap::Fate;

/// Runs `test` where `lseek`, asked for data from `page` on, answers that there is none.
fn with_false_hole_at(page: Page, test: fn()) {
    let is = |argument, value| {
        SeccompCondition::new(argument, SeccompCmpArgLen::Qword, SeccompCmpOp::Eq, value).unwrap()
    };
    let offset = Span::page(page).bytes().start as u64;
    let rule = SeccompRule::new(vec![is(1, offset), is(2, libc::SEEK_DATA as u64)]).unwrap();
    let filter = SeccompFilter::new(
        [(libc::SYS_lseek, vec![rule])].into(),
        SeccompAction::Allow,
        SeccompAction::Errno(libc::ENXIO as u32),
        std::env::consts::ARCH.try_into().unwrap(),
    );
    let filter = BpfProgram::try_from(filter.unwrap()).unwrap();
    // The engines' threads inherit the filter, and other tests do not.
    let filtered = std::thread::spawn(move || {
        seccompiler::apply_filter(&filter).unwrap();
        test();
    });
    filtered.join().unwrap();
}

#[test]
fn precopy_sends_pages_that_lseek_calls_a_hole() {
    with_false_hole_at(0, || {
        let pair = Pair::new(Postcopy::Never);
        pair.moved(&pair.start(|_| Fate::Pass));
        pair.assert_differs_in(&[]);
    });
}

#[test]
fn a_fetch_brings_a_page_that_lseek_calls_a_hole() {
    const PAGE: Page = 700;
    with_false_hole_at(PAGE, || {
        let pair = Pair::new(Postcopy::Force);
        *pair.old.on_pause.lock() = Some(Box::new(|guest| {
            guest.write(PAGE, 1);
            Ok(())
        }));
        let read = Flag::default();
        let was_read = read.clone();
        let moves = pair.start(move |frame| {
            if matches!(frame.lane, Lane::Bulk(_)) && frame.copy_of(PAGE) == Some(1) {
                was_read.wait("the guest has read the page");
            }
            Fate::Pass
        });
        until("the guest runs", || pair.new.is_running());
        let fetched = pair.new.read(PAGE);
        read.raise();
        pair.moved(&moves);
        assert_eq!(fetched, 1);
        pair.assert_differs_in(&[]);
    });
}
