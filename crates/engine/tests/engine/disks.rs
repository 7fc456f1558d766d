//! Moves whose guest has a slow or hung disk, or whose VMM stops answering.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::time::Duration;

use decant_api::{FailureKind, Phase, Postcopy, StallCause};
use decant_engine::LocalState;
use decant_protocol::PAGE_BYTES;
use decant_vmm::Error;

use crate::pair::{FILLED, Flag, Pair, until};
use crate::wiretap::Fate;

/// The disk works while memory is armed, and hangs in the first round, until the flag is raised.
fn hang_the_disk(pair: &Pair) -> (Flag, Flag) {
    let [armed, hung, repaired] = std::array::from_fn(|_| Flag::default());
    let flags = (hung.clone(), repaired.clone());
    *pair.old.on_protect.lock() = Some(Box::new(move |guest| {
        if armed.raise() {
            guest.write(0, 1);
        } else {
            hung.raise();
            repaired.wait("the disk is repaired");
        }
        Ok(())
    }));
    *pair.old.on_resume.lock() = Some(Box::new(|_| panic!("the guest was never paused")));
    flags
}

#[test]
fn a_hung_disk_is_shown_as_the_stall_and_ends_the_move_with_no_call_to_resume() {
    let pair = Pair::new(Postcopy::Auto);
    let (_, repaired) = hang_the_disk(&pair);
    let moves = pair.start(|_| Fate::Pass);
    until("the status shows it", || moves.out.migration().stalled_s.is_some());
    assert_eq!(moves.out.migration().stall_cause, Some(StallCause::Disks));
    let failure = pair.stayed(&moves);
    assert!(failure.kind == FailureKind::Host && failure.message.contains("disk"), "{failure:?}");
    assert!(moves.out.migration().stats.longest_disk_wait_us >= 10_000_000);
    assert!(pair.old.on_resume.lock().is_some());
    repaired.raise();
}

#[test]
fn a_move_that_waits_for_a_disk_can_be_cancelled() {
    let pair = Pair::new(Postcopy::Auto);
    let (hung, repaired) = hang_the_disk(&pair);
    let moves = pair.start(|_| Fate::Pass);
    hung.wait("the disk hangs");
    moves.out.cancel().unwrap();
    assert_eq!(pair.stayed(&moves).kind, FailureKind::Cancelled);
    repaired.raise();
}

/// Each drain stands for a direct read that was submitted during the drain before, and lands at
/// the last moment. Writing to the file is as invisible to tracking as DMA.
#[test]
fn a_page_is_read_only_after_a_drain_that_began_after_it_was_protected() {
    const PAGE: u32 = 700;
    const READS: u8 = 4;
    let mut pair = Pair::new(Postcopy::Never);
    pair.attempt.parameters.max_downtime_ms = 0;
    let drains = Arc::new(AtomicU8::new(0));
    let count = drains.clone();
    *pair.old.on_protect.lock() = Some(Box::new(move |guest| {
        let drain = count.fetch_add(1, SeqCst);
        std::thread::sleep(Duration::from_millis(100));
        if (1..=READS).contains(&drain) {
            let ram = std::fs::File::options().write(true).open(&guest.path).unwrap();
            ram.write_all_at(&[drain; PAGE_BYTES], u64::from(PAGE) * PAGE_BYTES as u64).unwrap();
        }
        if drain < READS {
            guest.write(PAGE, 0xff);
        }
        Ok(())
    }));
    let (out, _) = pair.moved(&pair.start(|_| Fate::Pass));
    assert_eq!(pair.new.read(PAGE), READS);
    pair.assert_differs_in(&[]);
    assert!(out.stats.longest_disk_wait_us >= 100_000, "{:?}", out.stats);
    assert!(out.stats.disk_wait_us >= u64::from(READS) * 100_000, "{:?}", out.stats);
}

#[test]
fn a_vmm_that_stops_answering_at_the_pause_is_shown_as_the_stall_and_the_move_ends() {
    let (pair, timed_out) = (Pair::new(Postcopy::Auto), Flag::default());
    let has_timed_out = timed_out.clone();
    *pair.old.on_pause.lock() = Some(Box::new(move |guest| {
        guest.disk_locked.store(true, SeqCst);
        has_timed_out.wait("the call times out");
        Err(Error::Failed { action: "pause", reason: "timed out".into() })
    }));
    let moves = pair.start(|_| Fate::Pass);
    until("the status shows it", || moves.out.migration().stalled_s.is_some());
    assert_eq!(moves.out.migration().stall_cause, Some(StallCause::Vmm));
    timed_out.raise();
    until("the move ends", || moves.out.migration().phase == Phase::Failed);

    // The pause may yet take effect, so the guest is the engine's until it has been resumed.
    assert_eq!(moves.out.local_state(), LocalState::Leaving);
    let resumed = Flag::default();
    let resume = resumed.clone();
    *pair.old.on_resume.lock() = Some(Box::new(move |_| Ok(_ = resume.raise())));
    pair.old.disk_locked.store(false, SeqCst);
    assert!(pair.stayed(&moves).message.contains("could not pause"));
    assert!(resumed.is_raised());
}

#[test]
fn a_guest_that_cannot_be_throttled_stays_and_the_status_says_why() {
    let mut pair = Pair::new(Postcopy::Never);
    pair.attempt.parameters.max_downtime_ms = 50;
    *pair.old.on_protect.lock() = Some(Box::new(|guest| {
        std::thread::sleep(Duration::from_millis(200));
        (0..FILLED).for_each(|page| guest.write(page, 1));
        Ok(())
    }));
    let moves = pair.start(|_| Fate::Pass);
    assert_eq!(pair.stayed(&moves).kind, FailureKind::NotConverging);
    let stats = moves.out.migration().stats;
    assert_eq!(stats.peak_throttle_percent, 0);
    assert!(stats.throttle_refusal.unwrap().contains("it is the test's own process"));
}
