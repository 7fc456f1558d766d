//! Builds the library that is preloaded into an arriving QEMU. The crate embeds it.

use std::path::PathBuf;
use std::process::Command;

const SOURCES: &str = "src/carrier/preload";

fn main() {
    println!("cargo::rerun-if-changed={SOURCES}");
    let out = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let status = Command::new(std::env::var_os("CC").unwrap_or("cc".into()))
        .args(["-shared", "-fPIC", "-Os", "-s", "-Wall", "-pthread"])
        .args(
            ["ram.c", "trim.c", "pace.c", "devices.c", "monitor.c"]
                .map(|it| format!("{SOURCES}/{it}")),
        )
        .arg("-o")
        .arg(out.join("align.so"))
        .status();
    assert!(status.expect("a C compiler is needed").success(), "cannot build {SOURCES}");
}
