//! Bugs that are still open. Each test is expected to fail.

use std::process::{Command, exit};
use std::{env, panic, thread};

use decant_api::Postcopy;

use crate::pair::{Flag, until};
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
