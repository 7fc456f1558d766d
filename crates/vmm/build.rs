//! Builds the libraries that are preloaded into QEMU, the throttle's tracer and the storage helper.
//! The crate embeds them, so nothing is installed.

use std::path::PathBuf;
use std::process::Command;

fn main() {
    compile("src/qemu/preload.c", &["-shared", "-fPIC"], "preload.so");
    compile("src/throttle/tracer.c", &[], "tracer");
    compile("src/storage/helper.c", &[], "storage-helper");
}

fn compile(source: &str, flags: &[&str], output: &str) {
    println!("cargo::rerun-if-changed={source}");
    let out = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let status = Command::new(std::env::var_os("CC").unwrap_or("cc".into()))
        .args(flags)
        .args(["-Os", "-s", "-Wall", source, "-o"])
        .arg(out.join(output))
        .status();
    assert!(status.expect("a C compiler is needed").success(), "cannot build {source}");
}
