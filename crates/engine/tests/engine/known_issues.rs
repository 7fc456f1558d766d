//! Bugs that are still open. Each test is expected to fail.

use std::net::TcpListener;
use std::process::{Command, exit};
use std::{env, fs, panic, thread};

use decant_api::agent::Outgoing;
use decant_api::{MigrationId, Postcopy};
use decant_engine::{Engine, LocalState, Move};
use serde_json::{Value, json};

use crate::pair::{Flag, Pair, loopback, until};
use crate::revocation::{Hosts, start};

/// Gives the test a process of its own, as `test_fork` does, but fails with that process's message.
fn alone(test: fn()) {
    if env::var_os("IS_ALONE").is_some() {
        exit(panic::catch_unwind(test).is_err().into());
    }
    let mut child = Command::new(env::current_exe().unwrap());
    child.args(["--nocapture", "--exact", thread::current().name().unwrap()]).env("IS_ALONE", "1");
    let output = child.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn cancelled_move(engine: &Engine, pair: &Pair) -> Move {
    let silent = TcpListener::bind(loopback(0)).unwrap();
    let outgoing =
        Outgoing { attempt: pair.attempt.clone(), address: silent.local_addr().unwrap() };
    let out = engine.send(outgoing, pair.old.guest()).unwrap();
    out.cancel().unwrap();
    until("the guest is handed back", || out.local_state() == LocalState::Running);
    out
}

#[std::prelude::v1::test]
#[should_panic(expected = "the newest move was forgotten")]
fn known_issue_k35_the_oldest_moves_are_forgotten_though_the_clock_was_set_back() {
    alone(|| {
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
        until("they have ended", || {
            earlier.iter().all(|it| it.local_state() != LocalState::Leaving)
        });

        (pair.attempt.id, pair.attempt.epoch) = (MigrationId(65), 8);
        let newest = cancelled_move(&engine, &pair).id();
        engine.forget_old(|_| false);
        assert_eq!(engine.moves().len(), 64);
        assert!(engine.moves().iter().any(|it| it.id() == newest), "the newest move was forgotten");
    });
}

/// So the guest is lost if its connections break while it lacks pages.
#[std::prelude::v1::test]
#[should_panic(expected = "the committed move cannot reconnect")]
fn known_issue_e24_a_committed_move_can_reconnect_though_its_source_is_revoked() {
    alone(|| {
        let (hosts, resuming) = (Hosts::new(), Flag::default());
        let (pair, is_resuming) = (hosts.pair(Postcopy::Force, None), resuming.clone());
        // The guest never resumes, so the move cannot end before the test does.
        *pair.new.on_resume.lock() = Some(Box::new(move |_| {
            is_resuming.raise();
            loop {
                thread::park();
            }
        }));
        let moves = start(&pair);
        resuming.wait("the destination has the commit");
        let can_connect = || pair.source.ask_destination(&moves.out).is_some();
        until("a new connection is accepted", can_connect);
        hosts.revoke("a");
        assert!(can_connect(), "the committed move cannot reconnect");
    });
}
