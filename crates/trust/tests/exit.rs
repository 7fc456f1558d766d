//! A process may exit while its other threads begin handshakes.

use std::fs;
use std::process::Command;
use std::thread;

use decant_trust::{Authority, Identity, Principal};
use rustls::crypto::aws_lc_rs::default_provider;

/// A library's destructor runs after the program's. This one holds the process there, where `exit` is brief.
const SLOW_EXIT: &str = "#include <unistd.h>
    __attribute__((destructor)) static void linger(void) { usleep(500000); }";

#[test]
#[ignore = "the process that the test starts"]
fn exits_while_new_threads_draw_random_numbers() {
    let draw = || default_provider().secure_random.fill(&mut [0; 32]).unwrap();
    let (dir, me) = (tempfile::tempdir().unwrap(), Principal::controller());
    Authority::open_or_create(&dir).unwrap().issue(&me, dir.path().join("me")).unwrap();
    Identity::load(dir.path().join("me")).unwrap();
    thread::spawn(move || {
        loop {
            thread::spawn(draw);
            thread::sleep(std::time::Duration::from_millis(10));
        }
    });
}

#[test]
fn e24_a_handshake_that_begins_during_exit_does_not_abort_the_process() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("slow.c"), SLOW_EXIT).unwrap();
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o", "slow.so", "slow.c"]).current_dir(&dir);
    assert!(cc.status().unwrap().success());

    let mut process = Command::new(std::env::current_exe().unwrap());
    process.arg("--ignored").env("LD_PRELOAD", dir.path().join("slow.so"));
    let ended = process.output().unwrap();
    assert!(String::from_utf8_lossy(&ended.stdout).contains("ok. 1 passed"), "{ended:?}");
    assert!(ended.status.success(), "{}", ended.status);
}
