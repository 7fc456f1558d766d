//! A VMM can truncate its RAM file, which turns the agent's next access into `SIGBUS`.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use decant_api::Postcopy;
use decant_engine::{LocalState, ZeroPages};
use decant_protocol::Round;
use decant_vmm::Vmm;

use crate::pair::{Pair, until};
use crate::wiretap::Fate;

fn truncate(path: &Path) {
    File::options().write(true).open(path).unwrap().set_len(0).unwrap();
}

#[test]
fn a_leaving_guest_that_truncates_its_ram_ends_only_its_own_move() {
    for zero_pages in [ZeroPages::Markers, ZeroPages::Literal] {
        let pair = Pair::with_settings(
            Postcopy::Never,
            |settings| settings.zero_pages = zero_pages,
            |settings| settings.zero_pages = zero_pages,
        );
        *pair.old.on_pause.lock() = Some(Box::new(|guest| {
            guest.write(7, 1);
            truncate(&guest.path);
            Ok(())
        }));
        let failure = pair.stayed(&pair.start(|_| Fate::Pass));
        assert!(failure.message.contains("truncated"), "{failure:?}");
    }
}

#[test]
fn an_arriving_guest_that_truncates_its_ram_ends_only_its_own_move() {
    let pair = Pair::new(Postcopy::Never);
    *pair.old.on_pause.lock() = Some(Box::new(|guest| {
        guest.write(7, 1);
        Ok(())
    }));
    let path = pair.new.path.clone();
    let moves = pair.start(move |frame| {
        // The page's chunk has been allocated, so only the store can find that it is gone.
        if frame.header.round == Round::FINAL && frame.copy_of(7) == Some(1) {
            truncate(&path);
        }
        Fate::Pass
    });
    let failure = pair.stayed(&moves);
    assert!(failure.message.contains("truncated"), "{failure:?}");
    until("its copy is killed", || {
        moves.into.local_state() == LocalState::Gone && !pair.new.is_alive()
    });
}

/// Filling them would fail on a full tmpfs, which is when a guest most needs to leave.
#[test]
fn sending_zero_pages_literally_fills_no_hole() {
    let literal = |settings: &mut decant_engine::Settings| settings.zero_pages = ZeroPages::Literal;
    let pair = Pair::with_settings(Postcopy::Auto, literal, literal);
    let blocks = || pair.old.path.metadata().unwrap().blocks();
    let before = blocks();
    pair.moved(&pair.start(|_| Fate::Pass));
    assert_eq!(blocks(), before);
    pair.assert_differs_in(&[]);
}
