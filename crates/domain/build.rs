//! Builds the two libraries that go into QEMU. The crate embeds them.

use std::hash::{DefaultHasher, Hasher};
use std::path::PathBuf;
use std::process::Command;

/// Of the library that is preloaded into an arriving QEMU.
const PRELOAD: &str = "src/carrier/preload";

/// Of the one that lends a running QEMU's dirty log.
const LOG: &str = "src/carrier/qemu_log/log.c";
const DRAIN: &str = "src/carrier/qemu_log/drain.h";

fn main() {
    println!("cargo::rerun-if-changed={PRELOAD}");
    let sources = ["ram.c", "trim.c", "pace.c", "devices.c", "monitor.c"];
    build("align.so", &sources.map(|name| format!("{PRELOAD}/{name}")));

    let mut hasher = DefaultHasher::new();
    for source in [LOG, DRAIN] {
        println!("cargo::rerun-if-changed={source}");
        hasher.write(&std::fs::read(source).expect("the library has its source"));
    }
    // A thread's name has room for no more.
    let version = format!("{:04x}", hasher.finish() & 0xffff);
    println!("cargo::rustc-env=LOG_VERSION={version}");
    build("log.so", &[format!("-DVERSION=\"{version}\""), LOG.into()]);
}

fn build(library: &str, arguments: &[String]) {
    let out = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let status = Command::new(std::env::var_os("CC").unwrap_or("cc".into()))
        .args(["-shared", "-fPIC", "-Os", "-s", "-Wall", "-pthread"])
        .args(arguments)
        .arg("-o")
        .arg(out.join(library))
        .status();
    assert!(status.expect("a C compiler is needed").success(), "cannot build {library}");
}
