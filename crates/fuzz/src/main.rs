//! Runs the target that `DECANT_FUZZ` names, with its seeds added to the directory `DECANT_CORPUS`.

#![no_main]

use std::env;
use std::path::PathBuf;
use std::sync::LazyLock;

use decant_fuzz::{MAX_INPUT_BYTES, TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("DECANT_FUZZ").expect("DECANT_FUZZ names a target");
    TARGETS.iter().find(|target| target.name == name).expect("no such target")
});

fn sow() {
    let Some(corpus) = env::var_os("DECANT_CORPUS").map(PathBuf::from) else { return };
    for (number, seed) in (TARGET.seeds)().into_iter().enumerate() {
        std::fs::write(corpus.join(format!("seed-{number}")), seed).expect("writing a seed");
    }
}

libfuzzer_sys::fuzz_target!(init: sow(), |input: &[u8]| {
    TARGET.run(&input[..input.len().min(MAX_INPUT_BYTES)]);
});
