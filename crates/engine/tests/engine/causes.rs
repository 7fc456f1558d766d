//! The status gives true figures, and a failure its true cause.

use std::process::{self, Command};
use std::thread;
use std::time::{Duration, Instant};

use decant_api::Postcopy;
use decant_protocol::message::{self, ToDestination, ToSource};
use decant_protocol::pages::{Builder, Fill, Run};
use decant_protocol::{BatchId, Page, Round, Span};

use crate::pair::{Flag, Pair, SHORT_POSTCOPY_TIMEOUT_MS, until};
use crate::peer::{POISON, Peer, hand_over, poison};
use crate::wiretap::Fate;

const PAGE: Page = 7;

/// The guest's fetch is never answered, and `push` makes its page final. Other pages stay missing.
fn a_wait_ends_with(push: impl FnOnce(&mut Peer)) {
    let mut pair = Pair::new(Postcopy::Force);
    pair.attempt.parameters.postcopy_timeout_ms = Some(SHORT_POSTCOPY_TIMEOUT_MS);
    let (into, mut control, mut urgent) = hand_over(&pair);
    let (guest, began) = (pair.new.clone(), Instant::now());
    let read = thread::spawn(move || guest.read(PAGE));
    assert_eq!(urgent.listen().unwrap().1, message::encode(&ToSource::Fetch(PAGE)));
    push(&mut control);
    assert_eq!(read.join().unwrap(), POISON);
    let latency = || into.migration().stats.fault_latency;
    until("the wait is counted", || latency().is_some() || into.migration().phase.is_over());
    let latency = latency().expect("the wait was still open when the move ended");
    // The histogram rounds up by as much as 1%.
    assert!(u128::from(latency.max_us) <= began.elapsed().mul_f64(1.01).as_micros());
}

#[test]
fn a_fault_counts_only_until_a_verdict_ends_it() {
    a_wait_ends_with(|source| {
        source.send_batch(BatchId(1), Round::FIRST, &poison(PAGE));
        let mut verdict = Builder::default();
        verdict.mark(Run { span: Span::page(PAGE), fill: Fill::Keep });
        source.send_batch(BatchId(2), Round::FINAL, verdict.finish());
    });
}

#[test]
fn a_fault_counts_only_until_a_pushed_page_ends_it() {
    a_wait_ends_with(|source| source.send_batch(BatchId(1), Round::FINAL, &poison(PAGE)));
}

/// The whole process is stopped in the pause, with a ping on its way.
#[test]
fn a_source_that_was_frozen_does_not_blame_its_peer() {
    let pair = Pair::new(Postcopy::Force);
    let [loading, frozen, thawed] = std::array::from_fn(|_| Flag::default());
    *pair.new.on_load.lock() = Some(Box::new({
        let (loading, thawed) = (loading.clone(), thawed.clone());
        move |_| {
            loading.raise();
            thawed.wait("the freeze is over");
            Ok(())
        }
    }));
    pair.moved(&pair.start(move |frame| {
        if frame.message() == Some(ToDestination::Ping) && loading.is_raised() && frozen.raise() {
            let script = format!("kill -STOP {0}; sleep 2; kill -CONT {0}", process::id());
            assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
            // The source wakes before the pong comes.
            thread::sleep(Duration::from_millis(50));
            thawed.raise();
        }
        Fate::Pass
    }));
    pair.assert_differs_in(&[]);
}
