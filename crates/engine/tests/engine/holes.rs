//! While Linux migrates a page, `lseek` reports it as a hole. That window is too short to hit on
//! demand, so these tests hold it open with a seccomp filter.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use decant_api::{Phase, Postcopy};
use decant_protocol::frame::Kind;
use decant_protocol::handshake::{self, Hello, Lane};
use decant_protocol::message::ToDestination;
use decant_protocol::{Page, Round, Span};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use crate::handover::is_commit;
use crate::pair::{Flag, Pair, until};
use crate::wiretap::Fate;

/// Runs `test` where `lseek`, asked for data from `page` on, answers that there is none.
fn with_false_hole_at(page: Page, test: fn()) {
    let is = |argument, value| {
        SeccompCondition::new(argument, SeccompCmpArgLen::Qword, SeccompCmpOp::Eq, value).unwrap()
    };
    let offset = Span::page(page).bytes().start as u64;
    let rule = SeccompRule::new(vec![is(1, offset), is(2, libc::SEEK_DATA as u64)]).unwrap();
    with_filter([(libc::SYS_lseek, vec![rule])], SeccompAction::Errno(libc::ENXIO as u32), test);
}

/// Runs `work` on a thread where those system calls meet `action`. An engine that it starts
/// inherits the filter, and other tests do not.
pub fn with_filter<const N: usize>(
    calls: [(i64, Vec<SeccompRule>); N],
    action: SeccompAction,
    work: impl FnOnce() + Send,
) {
    let arch = std::env::consts::ARCH.try_into().unwrap();
    let filter = SeccompFilter::new(calls.into(), SeccompAction::Allow, action, arch);
    let filter = BpfProgram::try_from(filter.unwrap()).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            seccompiler::apply_filter(&filter).unwrap();
            work();
        });
    });
}

/// Finding the holes of a huge guest takes seconds. Here it never ends.
#[test]
fn a_new_session_pings_without_waiting_for_the_holes_to_be_found() {
    const SYS_CACHESTAT: i64 = 451;
    // The tap runs on a thread for each connection.
    thread_local!(static SESSION: Cell<u64> = const { Cell::new(0) });
    let pair = Pair::new(Postcopy::Force);
    let (restarted_us, pings) = (Arc::new(AtomicU64::new(u64::MAX)), Arc::new(AtomicU64::new(0)));
    let (cut, since, count) = (Flag::default(), restarted_us.clone(), pings.clone());
    let moves = pair.start(move |frame| {
        // Verdicts that overtook the commit would leave the second agent nothing to do.
        if is_commit(frame) || frame.header.round == Round::FINAL {
            cut.raise();
        }
        // Sessions are numbered by the clock, so only the second agent's get through.
        if frame.header.kind == Kind::Handshake {
            SESSION.set(handshake::decode::<Hello>(&frame.body).unwrap().session);
        }
        if cut.is_raised() && SESSION.get() < since.load(SeqCst) {
            return Fate::Reset;
        }
        count.fetch_add(u64::from(frame.message() == Some(ToDestination::Ping)), SeqCst);
        Fate::Pass
    });
    until("it is cut off", || moves.out.migration().phase == Phase::PostcopyPaused);
    pings.store(0, SeqCst);
    restarted_us.store(std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64, SeqCst);
    let seek_data = (SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, libc::SEEK_DATA as u64);
    let seek_data = SeccompCondition::new(2, seek_data.0, seek_data.1, seek_data.2).unwrap();
    let calls = [
        (libc::SYS_lseek, vec![SeccompRule::new(vec![seek_data]).unwrap()]),
        (SYS_CACHESTAT, Vec::new()),
    ];
    with_filter(calls, SeccompAction::KillThread, || {
        pair.restarted_source().recover(|_| Some(pair.old.guest())).unwrap();
    });
    until("the new agent pings", || pings.load(SeqCst) > 20);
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

/// A balloon can take every other page, and a list of those would outgrow a message at 258 GiB.
#[test]
fn w7_scattered_holes_do_not_lengthen_the_list_to_allocate() {
    use decant_protocol::message::ToDestination;

    let [from, to] = [[("pc.ram", crate::guest::Backing::Memfd, 4096)]; 2];
    let pair = Pair::with_regions(Postcopy::Never, &from, &to);
    (0..2048).step_by(2).for_each(|page| pair.old.write(page, 1));
    (1..2048).step_by(2).for_each(|page| pair.old.discard(decant_protocol::Span::page(page)));
    let (told, lists) = crossbeam_channel::unbounded();
    pair.moved(&pair.start(move |frame| {
        if let Some(ToDestination::Allocate(spans)) = frame.message() {
            told.send(spans.len()).unwrap();
        }
        Fate::Pass
    }));
    assert_eq!(Vec::from_iter(lists.try_iter()), [1]);
    pair.assert_differs_in(&[]);
}
