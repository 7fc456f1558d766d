//! Every file in `workloads/` and `workloads/more` gives `ok`. Each is a test, named by its size.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};

use decant_lab::verdict::Report;
use decant_lab::workload::{Fleet, Outcome};
use libtest_mimic::{Arguments, Trial};

fn main() -> ExitCode {
    let by_hand = Trial::test("the_workloads_that_are_run_by_hand_are_valid", || {
        let fleets: Result<Vec<_>, _> =
            files_in("large").chain(files_in("real")).map(|file| Fleet::read(&file)).collect();
        assert!(!fleets?.is_empty());
        Ok(())
    });
    let trials = files_in("").chain(files_in("more")).map(trial).chain([by_hand]).collect();
    // Only the queue of `scripts/test` knows how many fit side by side.
    let arguments = Arguments { test_threads: Some(1), ..Arguments::from_args() };
    libtest_mimic::run(&arguments, trials).exit_code()
}

/// `.config/nextest.toml` weighs a test by the size in its name.
fn trial(file: PathBuf) -> Trial {
    let size = match memory_mib(&file) {
        ..=1024 => "small",
        1025..=5120 => "medium",
        _ => "large",
    };
    Trial::test(format!("{size}::{}", file.file_stem().unwrap().display()), move || {
        check(&file, &run(&file));
        Ok(())
    })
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
        println!("NOT TESTED: its full size. This machine has memory for 1/{divisor} of it.");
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
    let mut lab = Command::new(env!("CARGO_BIN_EXE_decant-lab"));
    lab.args(["run", "--json", "--cold"]).arg(shrunk.path()).stderr(Stdio::inherit());
    let output = lab.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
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
