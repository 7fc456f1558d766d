//! Guests whose data comes from a dump of real memory.

use std::fs;
use std::path::Path;
use std::process::Output;

use decant_lab::verdict::Report;
use decant_lab::workload::Outcome;

use crate::support::{LAB, lab, text, two_hosts};

/// Whole pages and parts of pages are rewritten, over a link so slow that compression pays.
fn run(directory: &Path, contents: &str, postcopy: &str) -> Output {
    let vm = format!(
        "postcopy = '{postcopy}'
         [vm.guest]
         memory_mib = 64
         contents = '{contents}'
         group = [{{ rate = 300, write = 0.9, zero = 0.1 }}, {{ rate = 300, write = 1, write_bytes = 256 }}]"
    );
    let file = directory.join("fleet.toml");
    fs::write(&file, two_hosts(0.2, &vm)).unwrap();
    lab(&["run", "--json", "--cold"]).arg(file).output().unwrap()
}

fn moved(output: &Output) -> Report {
    assert!(output.status.success(), "{}", text(output));
    let report: Report = serde_json::from_slice(&output.stdout).unwrap();
    let vm = &report.vms[0];
    assert_eq!((vm.outcome, vm.pages_checked, vm.wrong_pages), (Outcome::Moved, 64 * 256, 0));
    report
}

#[test]
fn a_guest_that_holds_a_program_moves_in_fewer_bytes_than_it_has() {
    for postcopy in ["never", "force"] {
        let report = moved(&run(tempfile::tempdir().unwrap().path(), LAB, postcopy));
        assert!(report.wire_bytes < 64 << 20, "{report}");
    }
}

/// The quickest dump to build, which the lab does if this machine's cache lacks it.
#[test]
fn a_guest_that_holds_a_dump_from_the_corpus_moves() {
    moved(&run(tempfile::tempdir().unwrap().path(), "nginx", "auto"));
}

#[test]
fn a_dump_with_less_than_a_run_of_data_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let bytes = [vec![1; 510 * 4096], vec![0; 1 << 20], vec![1]].concat();
    fs::write(directory.path().join("small"), bytes).unwrap();
    let output = run(directory.path(), "small", "auto");
    assert_eq!(output.status.code(), Some(2), "{}", text(&output));
    assert!(text(&output).contains("511 non-zero pages"), "{}", text(&output));
}
