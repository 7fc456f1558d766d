//! Builds the library that is preloaded into an arriving QEMU. The crate embeds it.

use std::path::PathBuf;
use std::process::Command;

const SOURCE: &str = "src/carrier/align.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let out = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let status = Command::new(std::env::var_os("CC").unwrap_or("cc".into()))
        .args(["-shared", "-fPIC", "-Os", "-s", "-Wall", SOURCE, "-o"])
        .arg(out.join("align.so"))
        .status();
    assert!(status.expect("a C compiler is needed").success(), "cannot build {SOURCE}");
}
