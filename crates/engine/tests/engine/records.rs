//! The records of moves, as a later agent finds them.

use std::fs;
use std::net::TcpListener;

use decant_api::agent::Outgoing;
use decant_api::{MigrationId, Postcopy};
use decant_core::recovery::Step;
use decant_engine::{Engine, LocalState, Move};
use decant_protocol::handover::source;
use serde_json::{Value, json};

use crate::pair::{Pair, loopback, until};

fn cancelled_move(engine: &Engine, pair: &Pair) -> Move {
    let silent = TcpListener::bind(loopback(0)).unwrap();
    let outgoing =
        Outgoing { attempt: pair.attempt.clone(), address: silent.local_addr().unwrap() };
    let out = engine.send(outgoing, pair.old.guest()).unwrap();
    out.cancel().unwrap();
    until("the guest is handed back", || out.local_state() == LocalState::Running);
    out
}

/// K35.
#[test]
fn the_oldest_moves_are_forgotten_though_the_clock_was_set_back() {
    let mut pair = Pair::new(Postcopy::Never);
    let first = cancelled_move(&pair.source, &pair).id();
    let [own, records] = ["a", "earlier"].map(|name| pair.old.path.with_file_name(name));
    let read = |extension| fs::read(own.join(format!("{first}.{extension}"))).unwrap();
    let mut record: Value = serde_json::from_slice(&read("json")).unwrap();

    // A full history, from when the clock was a day ahead.
    let tomorrow_us = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400) * 1_000_000;
    record["migration"]["timeline"] = json!([{ "milestone": "started", "at_us": tomorrow_us }]);
    record["ram"] = Value::Null;
    fs::create_dir(&records).unwrap();
    for id in (1..=64).map(MigrationId) {
        (record["attempt"]["id"], record["migration"]["id"]) = (json!(id), json!(id));
        fs::write(records.join(format!("{id}.json")), record.to_string()).unwrap();
        fs::write(records.join(format!("{id}.step")), read("step")).unwrap();
    }
    let engine = Pair::engine_on(records);
    let earlier = engine.recover(|_| None).unwrap();
    until("they have ended", || earlier.iter().all(|it| it.local_state() != LocalState::Leaving));

    (pair.attempt.id, pair.attempt.epoch) = (MigrationId(65), 8);
    let newest = cancelled_move(&engine, &pair).id();
    engine.forget_old(|_| false);
    assert_eq!(engine.moves().len(), 64);
    assert!(engine.moves().iter().any(|it| it.id() == newest), "the newest move was forgotten");
}

#[test]
fn a_record_that_parses_but_cannot_be_true_is_ignored() {
    let pair = Pair::new(Postcopy::Never);
    let id = cancelled_move(&pair.source, &pair).id();
    let json = fs::read(pair.old.path.with_file_name("a").join(format!("{id}.json"))).unwrap();
    let sound: Value = serde_json::from_slice(&json).unwrap();
    let damages = [
        ("/address", Value::Null),
        ("/migration/figures/total_bytes", json!(u64::MAX)),
        ("/attempt/goals/streams", json!(0)),
        ("/attempt/id", json!(MigrationId(9))),
    ];
    for (number, (key, value)) in damages.into_iter().enumerate() {
        let (mut record, records) =
            (sound.clone(), pair.old.path.with_file_name(number.to_string()));
        record["ram"] = Value::Null;
        *record.pointer_mut(key).unwrap() = value;
        fs::create_dir(&records).unwrap();
        fs::write(records.join(format!("{id}.json")), record.to_string()).unwrap();
        let step = Step::Source(source::Step::Committed).byte();
        fs::write(records.join(format!("{id}.step")), [step]).unwrap();
        assert!(Pair::engine_on(records).recover(|_| None).unwrap().is_empty(), "{key}");
    }
}
