//! With postcopy forbidden, a move reserves the link for its pause.

use decant_api::{MigrationId, Postcopy};
use decant_protocol::message::{Claim, RESERVATIONS, ToDestination};

use crate::pair::{Flag, Pair};
use crate::wiretap::{self, Fate};

#[test]
fn another_sources_precopy_stops_for_the_pause_and_goes_on_after_it() {
    let (pair, mut other) = (Pair::new(Postcopy::Never), Pair::new(Postcopy::Auto));
    (0..other.old.pages).for_each(|page| other.old.write_noise(page));
    other.attempt.id = MigrationId(2);
    other.attempt.vm.name = "other".parse().unwrap();
    other.attempt.source = "c".into();
    other.attempt.parameters.bandwidth = Some(125_000);
    let [has_begun, has_stopped, has_gone_on] = [(); 3].map(|()| Flag::default());
    let flags = [&has_begun, &has_stopped, &has_gone_on].map(Flag::clone);
    pair.destination.receive(other.attempt.clone(), other.new.guest()).unwrap();
    other.send(pair.tapped(move |frame| {
        let [has_begun, has_stopped, has_gone_on] = &flags;
        if frame.message() == Some(ToDestination::Claim(Claim::Stopped)) {
            has_stopped.raise();
        } else if frame.has_data() && has_stopped.is_raised() {
            has_gone_on.raise();
        } else if frame.has_data() {
            has_begun.raise();
        }
        Fate::Pass
    }));
    has_begun.wait("the other move sends");

    *pair.old.on_pause.lock() = Some(Box::new(move |_| {
        has_stopped.wait("the other move has stopped");
        Ok(())
    }));
    pair.moved(&pair.start(wiretap::pass));
    pair.assert_differs_in(&[]);
    has_gone_on.wait("the other move sends again");
}

#[test]
fn a_destination_that_knows_no_reservations_is_told_no_claim_and_takes_the_guest() {
    let (pair, has_claimed) = (Pair::new(Postcopy::Never), Flag::default());
    let flag = has_claimed.clone();
    let address = pair.tapped(move |frame| {
        if matches!(frame.message(), Some(ToDestination::Claim(_))) {
            flag.raise();
        }
        Fate::Pass
    });
    let into = pair.receive();
    let out = pair.send(wiretap::without(RESERVATIONS, address));
    pair.moved(&crate::pair::Moves { out, into });
    assert!(!has_claimed.is_raised());
}
