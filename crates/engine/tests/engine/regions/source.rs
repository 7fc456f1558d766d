//! A source of anonymous memory in postcopy, when its agent is replaced or its VMM dies.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::UNIX_EPOCH;

use decant_api::{Phase, Postcopy, VmOutcome};
use decant_engine::LocalState;
use decant_protocol::Round;
use decant_protocol::cast::micros;
use decant_protocol::handshake::{self, Hello};
use decant_vmm::Vmm;

use super::helper::{self, Helper, Role};
use super::kinds::ANONYMOUS;
use crate::guest::{Handle, Puppet};
use crate::pair::{Flag, Moves, Pair, SHORT_POSTCOPY_TIMEOUT_MS, until};
use crate::progress::start_in_postcopy;
use crate::wiretap::{Fate, Frame};

/// What every page holds at the pause.
pub const LATEST: u8 = 5;

/// Cuts a source off in postcopy.
#[derive(Clone, Default)]
pub struct Cut {
    /// Sessions are numbered by the clock. Those from this one on get through.
    healed_us: Arc<AtomicU64>,
    pub has_seen_wrong_page: Flag,
}

impl Cut {
    /// Starts a move from a VMM in a process of its own, and returns once it is cut off.
    fn start(timeout_ms: Option<u64>) -> (Self, Pair, Moves, Helper) {
        let mut pair = ANONYMOUS.pair(Postcopy::Force);
        pair.attempt.parameters.postcopy_timeout_ms = timeout_ms;
        let (vmm, handle): (_, Handle) =
            Helper::start(&Role::Vmm { file: pair.old.path.with_extension("remote") });
        let memory = File::options().write(true).open(format!("/proc/{}/mem", handle.0)).unwrap();
        pair.old = Puppet::remote(handle);
        *pair.old.on_pause.lock() = Some(Box::new(move |guest| {
            for region in &guest.regions {
                let contents = vec![LATEST; region.bytes.try_into().unwrap()];
                memory.write_all_at(&contents, region.address).unwrap();
            }
            Ok(())
        }));
        let (this, moves) = Self::start_on(&pair);
        (this, pair, moves, vmm)
    }

    /// The same, for a guest that holds [`LATEST`] in every page at its pause.
    pub fn start_on(pair: &Pair) -> (Self, Moves) {
        let this = Self { healed_us: AtomicU64::new(u64::MAX).into(), ..Self::default() };
        let cut = this.clone();
        let moves = start_in_postcopy(pair, move |frame| cut.tap(frame));
        until("the guest runs", || pair.new.is_running());
        until("it is cut off", || moves.out.migration().phase == Phase::PostcopyPaused);
        (this, moves)
    }

    fn tap(&self, frame: &Frame) -> Fate {
        // The tap runs on a thread for each connection.
        thread_local!(static SESSION: Cell<u64> = const { Cell::new(0) });
        if frame.is_greeting() {
            SESSION.set(handshake::decode::<Hello>(&frame.body).unwrap().session);
        }
        if frame.header.round == Round::FINAL && frame.copies().iter().any(|it| it.1 != LATEST) {
            self.has_seen_wrong_page.raise();
        }
        if SESSION.get() < self.healed_us.load(SeqCst) { Fate::Reset } else { Fate::Pass }
    }

    pub fn heal_for_a_new_agent(&self) {
        self.healed_us.store(micros(UNIX_EPOCH.elapsed().unwrap()), SeqCst);
    }

    fn heal(&self) {
        self.healed_us.store(0, SeqCst);
    }
}

#[test]
fn a_new_agent_serves_the_pages_of_a_paused_vmm() {
    helper::play_role();
    let (cut, pair, moves, _vmm) = Cut::start(None);
    cut.heal_for_a_new_agent();
    pair.restarted_source().recover(|_| Some(pair.old.guest())).unwrap();
    until("the guest has arrived", || moves.into.local_state() == LocalState::Running);
    assert_eq!((0..pair.new.pages).find(|&page| pair.new.read(page) != LATEST), None);
}

/// The engine is not even told: its VMM claims to be alive.
#[test]
fn a_vmm_that_dies_in_postcopy_yields_no_wrong_page() {
    helper::play_role();
    let (cut, pair, moves, vmm) = Cut::start(Some(SHORT_POSTCOPY_TIMEOUT_MS));
    drop(vmm);
    cut.heal();
    until("the destination gives up", || moves.into.migration().phase.is_over());
    assert!(!cut.has_seen_wrong_page.is_raised());
    assert!(moves.into.local_state() == LocalState::Dead && !pair.new.is_alive());
}

/// With no postcopy timeout, only the source's word can end this move.
#[test]
fn a_source_whose_vmm_has_died_in_postcopy_says_so() {
    helper::play_role();
    let (cut, pair, moves, vmm) = Cut::start(None);
    drop(vmm);
    pair.old.kill();
    cut.heal();
    until("the destination gives up", || moves.into.migration().phase.is_over());
    until("the source gives up", || moves.out.migration().phase.is_over());
    assert!(moves.into.local_state() == LocalState::Dead && !pair.new.is_alive());
    let [ours, theirs] = [&moves.out, &moves.into].map(|side| side.migration().failure.unwrap());
    assert_eq!([ours.vm_outcome, theirs.vm_outcome], [VmOutcome::Lost; 2]);
    assert!(theirs.message.starts_with("the other host gave up"), "{theirs:?}");
}
