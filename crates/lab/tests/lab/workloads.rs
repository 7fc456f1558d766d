//! Every file in `workloads/` and `workloads/more` gives `ok`.

use std::io::Write;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::{fs, thread};

use decant_lab::verdict::Report;
use decant_lab::workload::{Fleet, Outcome};

use crate::support::{Cores, lab, text};

const SMALL_MIB: u64 = 1024;
const MEDIUM_MIB: u64 = 5 << 10;

#[test]
fn small_workloads_are_ok() {
    run_side_by_side(0..=SMALL_MIB, 4);
}

#[test]
fn medium_workloads_are_ok() {
    run_side_by_side(SMALL_MIB + 1..=MEDIUM_MIB, 8);
}

#[test]
fn large_workloads_are_ok() {
    for file in files().filter(|file| memory_mib(file) > MEDIUM_MIB) {
        let _cores = Cores::take(16);
        check(&file, &run(&file));
    }
}

/// These take too much memory or time to be run here.
#[test]
fn the_workloads_that_are_run_by_hand_are_valid() {
    let fleets: Result<Vec<_>, _> =
        files_in("large").chain(files_in("real")).map(|file| Fleet::read(&file)).collect();
    assert!(!fleets.unwrap().is_empty());
}

fn run_side_by_side(mib: RangeInclusive<u64>, cores_each: usize) {
    thread::scope(|scope| {
        for file in files().filter(|file| mib.contains(&memory_mib(file))) {
            scope.spawn(move || {
                let _cores = Cores::take(cores_each);
                check(&file, &run(&file));
            });
        }
    });
}

fn files() -> impl Iterator<Item = PathBuf> {
    files_in("").chain(files_in("more"))
}

fn files_in(directory: &str) -> impl Iterator<Item = PathBuf> + use<> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(directory);
    fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.is_file())
}

fn memory_mib(file: &Path) -> u64 {
    Fleet::read(file).unwrap().vms.iter().map(|vm| vm.guest.memory_mib).sum()
}

/// A VM is on two hosts while it moves. A machine with too little memory for that gets smaller VMs.
fn shrunk_to_fit(file: &Path) -> tempfile::NamedTempFile {
    let meminfo = fs::read_to_string("/proc/meminfo").unwrap();
    let available_mib = decant_lab::testbed::kib(&meminfo, "MemAvailable").unwrap() >> 10;
    let divisor = (memory_mib(file) * 3).div_ceil(available_mib);
    let mut table: toml::Table = fs::read_to_string(file).unwrap().parse().unwrap();
    if divisor > 1 {
        // Written past the test harness, which would hide it.
        let note = format!("{}: too little memory, so at 1/{divisor} size\n", file.display());
        std::io::stderr().write_all(note.as_bytes()).unwrap();
        for vm in table["vm"].as_array_mut().unwrap() {
            let size = &mut vm["guest"]["memory_mib"];
            *size = (size.as_integer().unwrap() / divisor as i64).into();
        }
    }
    let shrunk = tempfile::NamedTempFile::new().unwrap();
    fs::write(&shrunk, table.to_string()).unwrap();
    shrunk
}

fn run(file: &Path) -> Report {
    let shrunk = shrunk_to_fit(file);
    let output = lab(&["run", "--json", "--cold"]).arg(shrunk.path()).output().unwrap();
    assert!(output.status.success(), "{}: {}", file.display(), text(&output));
    let report: Report = serde_json::from_slice(&output.stdout).unwrap();
    for (spec, vm) in Fleet::read(shrunk.path()).unwrap().vms.iter().zip(&report.vms) {
        let pages = if vm.outcome == Outcome::Failed { 0 } else { spec.guest.pages() };
        assert_eq!((vm.pages_checked, vm.wrong_pages), (pages, 0), "{report}");
    }
    report
}

/// Beyond `ok`: that each run reached what its file is about.
fn check(file: &Path, report: &Report) {
    assert!(report.ok, "{report}");
    for vm in report.vms.iter().filter(|vm| vm.outcome == Outcome::Moved) {
        assert!(vm.pause_ms.is_some() && vm.stall_ms.is_some(), "{vm:?}");
    }
    let vm = &report.vms[0];
    let all_acted = report.faults.iter().all(|fault| fault.acted);
    let reached = match file.file_stem().unwrap().to_str().unwrap() {
        "fault-mismatch" => vm.error.is_some() && report.wire_bytes < 256 << 10,
        "fault-corrupt" => vm.streams_replaced > Some(0),
        "fault-drop-large" => vm.host.as_deref() == Some("c"),
        "fault-straggler" => vm.rounds > Some(1),
        "fault-postcopy-blip" => vm.fault_max_us > Some(7_000_000),
        "fault-cut-within-grace" => all_acted && vm.postcopy_s > Some(22.6),
        // The cut fell within postcopy, and held the move up for over 3 s.
        "fault-mtu-and-cut" => {
            let idle_s = report.drain_s.zip(report.wire_limit_s).map(|(took, least)| took - least);
            all_acted && vm.postcopy_s > Some(8.0) && idle_s > Some(3.0)
        }
        "fault-mtu-on-channels" | "fault-mtu-on-streams" => vm.streams_replaced > Some(0),
        "fault-urgent-alone" => vm.postcopy_s > Some(3.6) && vm.streams_replaced > Some(0),
        "fault-storm" => vm.remote_faults > Some(0) && vm.fault_p99_us.is_some(),
        _ => true,
    };
    assert!(reached, "{}: {report:?}", file.display());
}
