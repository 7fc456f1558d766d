//! Y5. Hosts that run out of threads, under a real `RLIMIT_NPROC`.

use std::sync::Arc;

use decant_api::agent::Outgoing;
use decant_api::{Phase, Postcopy, VmOutcome};
use decant_engine::LocalState;
use decant_protocol::Round;
use decant_protocol::frame::Kind;
use decant_protocol::handshake::Lane;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, Uid, getrlimit, setrlimit};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities, set_thread_res_uid};

use crate::handover::is_commit;
use crate::pair::{Flag, Moves, Pair, SHORT_POSTCOPY_TIMEOUT_MS, loopback, until};
use crate::progress::{in_postcopy, with_every_page_missing};
use crate::wiretap::Fate;

const WHY: &str = "cannot start a thread";

/// The limit binds `work` and the threads that descend from it, and counts no others.
fn limited<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        let user = Uid::from_raw(3_000_000_000 + std::process::id());
        set_thread_res_uid(user, Uid::ROOT, Uid::ROOT).unwrap();
        let mut sets = capabilities(None).unwrap();
        sets.effective -= CapabilitySet::SYS_ADMIN | CapabilitySet::SYS_RESOURCE;
        set_capabilities(None, sets).unwrap();
        work()
    };
    std::thread::scope(|scope| scope.spawn(work).join().unwrap())
}

fn set_limit(threads: Option<u64>) {
    let maximum = getrlimit(Resource::Nproc).maximum;
    setrlimit(Resource::Nproc, Rlimit { current: threads.or(maximum), maximum }).unwrap();
}

fn pair() -> Pair {
    let pair = Pair::new(Postcopy::Force);
    // So that its disks need a thread too.
    *pair.old.on_protect.lock() = Some(Box::new(|_| Ok(())));
    pair
}

#[test]
fn a_source_with_too_few_threads_fails_only_its_move_and_says_why() {
    let mut pair = pair();
    let mut attempt = pair.attempt.clone();
    for limit in 0..=4 {
        (attempt.id.0, attempt.epoch) = (attempt.id.0 + 1, attempt.epoch + 1);
        let new = crate::guest::Puppet::new(&pair.new.path.with_extension(limit.to_string()));
        pair.destination.receive(attempt.clone(), new.guest()).unwrap();
        let address = loopback(pair.destination.port());
        let outgoing = Outgoing { attempt: attempt.clone(), address };
        // The thread that sends is one of them. No move can do with three more.
        set_limit(Some(limit));
        let why = match limited(|| pair.source.send(outgoing, pair.old.guest())) {
            Err(error) => error.to_string(),
            Ok(out) => {
                until("the guest is handed back", || out.local_state() == LocalState::Running);
                out.migration().failure.unwrap().message
            }
        };
        assert!(why.contains(WHY) && pair.old.is_running(), "{why}");
    }
    set_limit(None);
    pair.attempt.epoch = attempt.epoch + 1;
    pair.moved(&pair.start(|_| Fate::Pass));
}

#[test]
fn a_guest_runs_on_if_either_host_runs_out_in_the_pause() {
    for (is_source, does_load_fail) in [(true, true), (false, true), (false, false)] {
        set_limit(None);
        let pair = pair();
        *pair.old.on_pause.lock() = Some(Box::new(|_| {
            set_limit(Some(0));
            Ok(())
        }));
        let address = loopback(pair.destination.port());
        if does_load_fail {
            *pair.new.on_load.lock() = Some(Box::new(|_| Err(decant_vmm::Error::Exited)));
        }
        let moves = if is_source {
            Moves { into: pair.receive(), out: limited(|| pair.send(address)) }
        } else {
            Moves { into: limited(|| pair.receive()), out: pair.send(address) }
        };
        if does_load_fail {
            pair.stayed(&moves);
            until("the new copy is killed", || moves.into.local_state() != LocalState::Incoming);
        } else {
            pair.moved(&moves);
            pair.assert_differs_in(&[]);
        }
    }
}

#[test]
fn a_committed_move_completes_with_no_new_thread_on_either_host() {
    let pair = pair();
    let address = pair.tapped(|frame| {
        if is_commit(frame) {
            set_limit(Some(0));
        }
        Fate::Pass
    });
    let moves = limited(|| Moves { into: pair.receive(), out: pair.send(address) });
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

#[test]
fn a_committed_source_that_loses_its_connections_dials_with_no_new_thread() {
    let pair = pair();
    let (cut, is_mended, greetings) = (Flag::default(), Flag::default(), Arc::new(Mutex::new(0)));
    let (mended, count) = (is_mended.clone(), greetings.clone());
    let address = pair.tapped(move |frame| {
        if mended.is_raised() {
            return Fate::Pass;
        }
        if (is_commit(frame) || frame.header.round == Round::FINAL) && cut.raise() {
            set_limit(Some(0));
        }
        *count.lock() += u32::from(cut.is_raised() && frame.header.kind == Kind::Handshake);
        if cut.is_raised() { Fate::Reset } else { Fate::Pass }
    });
    let moves = Moves { into: pair.receive(), out: limited(|| pair.send(address)) };
    until("it dials without threads", || *greetings.lock() > 5);
    until("it is cut off", || moves.out.migration().phase == Phase::PostcopyPaused);
    is_mended.raise();
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

/// Its guest asks for no page, so only the new session's worker can end its postcopy.
#[test]
fn y5_a_committed_source_sends_pages_in_a_new_session_with_no_new_thread() {
    let (pair, has_new_session) = (with_every_page_missing(), Flag::default());
    let new = Mutex::new(Vec::new());
    let address = pair.tapped(in_postcopy(&pair, move |frame| {
        set_limit(Some(0));
        if frame.is_greeting() && frame.lane == Lane::Control {
            has_new_session.raise();
        }
        // The old session's workers are not to send anything more.
        let is_new = frame.is_greeting() && has_new_session.is_raised();
        let mut new = new.lock();
        new.extend(is_new.then_some(frame.connection));
        if new.contains(&frame.connection) { Fate::Pass } else { Fate::Reset }
    }));
    let moves = Moves { into: pair.receive(), out: limited(|| pair.send(address)) };
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

/// The network is whole again at once, but each new connection needs a thread on its destination.
#[test]
fn a_committed_move_that_loses_its_connections_needs_no_new_thread() {
    let mut pair = pair();
    pair.attempt.parameters.postcopy_timeout_ms = Some(3000);
    pair.destination = Pair::engine_on(pair.new.path.with_file_name("limited"));
    limited(|| pair.destination.open()).unwrap();
    let (is_cut, old) = (Flag::default(), Mutex::new(Vec::new()));
    let address = pair.tapped(move |frame| {
        let mut old = old.lock();
        if is_commit(frame) && is_cut.raise() {
            set_limit(Some(0));
        }
        old.extend((!is_cut.is_raised()).then_some(frame.connection));
        if is_cut.is_raised() && old.contains(&frame.connection) { Fate::Reset } else { Fate::Pass }
    });
    let moves = Moves { into: pair.receive(), out: pair.send(address) };
    until("the move ends", || moves.out.migration().phase.is_over());
    let outcome = moves.out.migration().failure.map(|it| it.vm_outcome);
    assert_ne!(outcome, Some(VmOutcome::InDoubt), "a shortage of threads has cost the move");
}

/// The replacements take every standby thread, and are then cut off in their turn, with no word to either end.
#[test]
fn connections_that_have_gone_silent_give_up_the_standby_threads() {
    let mut pair = with_every_page_missing();
    pair.attempt.parameters.postcopy_timeout_ms = None;
    pair.destination = Pair::engine_on(pair.new.path.with_file_name("limited"));
    limited(|| pair.destination.open()).unwrap();
    let (greeted, joined) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    let address = pair.tapped(in_postcopy(&pair, move |frame| {
        set_limit(Some(0));
        let (mut greeted, mut joined) = (greeted.lock(), joined.lock());
        if frame.is_greeting() {
            greeted.push(frame.connection);
            return Fate::Pass;
        }
        if greeted.contains(&frame.connection) && !joined.contains(&frame.connection) {
            joined.push(frame.connection);
        }
        let is_late = joined.iter().skip(8).any(|&it| it == frame.connection);
        if is_late { Fate::Pass } else { Fate::BlackHole }
    }));
    let moves = Moves { into: pair.receive(), out: pair.send(address) };
    pair.moved(&moves);
    pair.assert_differs_in(&[]);
}

/// Strangers that say nothing hold every standby thread, so the source may be among those that are dropped.
#[test]
fn y5_a_guest_outlives_a_shortage_of_threads_that_outlasts_the_postcopy_timeout() {
    let mut pair = with_every_page_missing();
    pair.attempt.parameters.postcopy_timeout_ms = Some(SHORT_POSTCOPY_TIMEOUT_MS);
    pair.destination = Pair::engine_on(pair.new.path.with_file_name("limited"));
    limited(|| pair.destination.open()).unwrap();
    let [resumed, is_cut, is_mended] = std::array::from_fn(|_| Flag::default());
    let (resuming, mended) = (resumed.clone(), is_mended.clone());
    *pair.new.on_resume.lock() = Some(Box::new(move |_| {
        resuming.raise();
        Ok(())
    }));
    let address = pair.tapped(move |frame| {
        if frame.header.round == Round::FINAL && frame.has_data() {
            resumed.wait("the destination has the commit");
            if is_cut.raise() {
                set_limit(Some(0));
            }
        }
        if is_cut.is_raised() && !mended.is_raised() { Fate::Reset } else { Fate::Pass }
    });
    let moves = Moves { into: pair.receive(), out: pair.send(address) };
    let mut strangers = Vec::new();
    let mut crowd = || {
        strangers.push(std::net::TcpStream::connect(loopback(pair.destination.port())).unwrap());
        std::thread::sleep(std::time::Duration::from_millis(100));
    };
    until("the guest runs", || moves.into.local_state() == LocalState::Postcopy);
    until("the source gives up", || {
        crowd();
        moves.out.local_state() == LocalState::Held
    });
    // Ample time for the destination's timeout too.
    (0..20).for_each(|_| crowd());
    is_mended.raise();
    set_limit(None);
    until("the destination is done", || moves.into.migration().phase.is_over());
    assert_eq!(moves.into.migration().failure, None);
    pair.assert_differs_in(&[]);
}

/// It takes a thread to learn that a caller is not the source.
#[test]
fn a_lost_source_is_reported_though_strangers_find_no_thread() {
    let mut pair = with_every_page_missing();
    pair.attempt.parameters.postcopy_timeout_ms = Some(3000);
    pair.destination = Pair::engine_on(pair.new.path.with_file_name("limited"));
    limited(|| pair.destination.open()).unwrap();
    let address = pair.tapped(in_postcopy(&pair, |_| {
        set_limit(Some(0));
        Fate::Reset
    }));
    let moves = Moves { into: pair.receive(), out: pair.send(address) };
    until("the guest runs", || moves.into.local_state() == LocalState::Postcopy);
    until("the move ends, or is long overdue", || {
        _ = std::net::TcpStream::connect(loopback(pair.destination.port())).unwrap();
        std::thread::sleep(decant_core::timeout::TICK);
        let migration = moves.into.migration();
        migration.phase.is_over() || migration.stalled_s >= Some(10)
    });
    let is_over = moves.into.migration().phase.is_over();
    assert!(is_over, "strangers keep a guest waiting for a source that is lost");
}

#[test]
fn a_destination_without_threads_refuses_a_move_and_keeps_no_record_of_it() {
    let pair = pair();
    set_limit(Some(0));
    let refused = limited(|| pair.destination.receive(pair.attempt.clone(), pair.new.guest()));
    assert!(refused.err().unwrap().to_string().contains(WHY));
    pair.moved(&pair.start(|_| Fate::Pass));
}

#[test]
fn queued_work_is_done_once_there_are_threads_again() {
    let (queue, done) = (decant_threads::Queue::default(), Flag::default());
    let is_done = done.clone();
    set_limit(Some(0));
    limited(|| {
        queue.run("work", move || _ = done.raise());
        queue.retry();
        assert!(!is_done.is_raised());
        set_limit(None);
        queue.retry();
    });
    is_done.wait("the work is done");
}

/// A move that loses its connections in postcopy, with no threads to spare, while silent strangers keep
/// calling from another address. Its source can dial again if it `is_alive`. Gives the destination's outcome.
fn among_silent_strangers(is_alive: bool) -> Option<VmOutcome> {
    let mut pair = with_every_page_missing();
    pair.attempt.parameters.postcopy_timeout_ms = (!is_alive).then_some(SHORT_POSTCOPY_TIMEOUT_MS);
    pair.destination = Pair::engine_on(pair.new.path.with_file_name("limited"));
    limited(|| pair.destination.open()).unwrap();
    let is_mended = Flag::default();
    let mended = is_mended.clone();
    let address = pair.tapped(in_postcopy(&pair, move |_| {
        set_limit(Some(0));
        if mended.is_raised() { Fate::Pass } else { Fate::Reset }
    }));
    let moves = Moves { into: pair.receive(), out: pair.send(address) };
    until("it is cut off", || moves.into.migration().phase == Phase::PostcopyPaused);
    let mut strangers = Vec::new();
    until("the move ends", || {
        strangers.push(crate::crowds::stranger(pair.destination.port(), 0));
        if is_alive && strangers.len() > 20 {
            is_mended.raise();
        }
        std::thread::sleep(decant_core::timeout::TICK * 4);
        moves.into.migration().phase.is_over()
    });
    moves.into.migration().failure.map(|it| it.vm_outcome)
}

#[test]
fn silent_strangers_keep_no_source_from_the_standby_threads() {
    assert_eq!(among_silent_strangers(true), None);
}

#[test]
fn silent_strangers_do_not_keep_the_postcopy_timeout_from_running() {
    assert_eq!(among_silent_strangers(false), Some(VmOutcome::Lost));
}
