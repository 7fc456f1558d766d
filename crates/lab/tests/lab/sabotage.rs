//! The checker catches each deliberate bug, on a workload that is `ok` without it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use decant_lab::verdict::Report;
use decant_sabotage::{Sabotage, VARIABLE};

use crate::support::{LAB, text};

/// Where `make sabotage` puts a program.
pub fn armed(program: &str) -> PathBuf {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("../sabotage/debug").join(program);
    assert!(path.exists(), "{} is missing: run `make sabotage`", path.display());
    path
}

fn run(lab: &Path, sabotage: Sabotage, workload: &str) -> Report {
    let workloads = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/lab/sabotage");
    let mut command = Command::new(lab);
    command.args(["run", "--json", "--cold", "--small-remnants"]).arg(workloads.join(workload));
    if matches!(sabotage, Sabotage::ProtectedBeyondScan) {
        command.env(decant_memory::PRETEND_KERNEL, "6.1");
    }
    let output = command.env(VARIABLE, format!("{sabotage:?}")).output().unwrap();
    let report: Report =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{}", text(&output)));
    assert_eq!(output.status.success(), report.ok);
    report
}

/// The ordinary programs are asked for the bug too, and must not have it.
#[track_caller]
fn assert_caught(sabotage: Sabotage, workload: &str, promise: u8, detail: &str) {
    let sound = run(Path::new(LAB), sabotage, workload);
    assert!(sound.ok, "{sound}");
    let broken = run(&armed("decant-lab"), sabotage, workload);
    let caught =
        broken.violations.iter().any(|it| it.promise == promise && it.detail.contains(detail));
    assert!(caught && !broken.ok, "{broken}");
}

#[test]
fn without_the_fence_a_stragglers_copy_wins() {
    assert_caught(Sabotage::FenceRemoved, "stragglers.toml", 1, "is stale");
}

/// Whether a later round overtakes a slow stream is a race, so no bug is planted here.
#[test]
fn slow_streams_leave_no_page_stale() {
    let report = run(Path::new(LAB), Sabotage::FenceRemoved, "slow-streams.toml");
    assert!(report.ok, "{report}");
}

#[test]
fn a_page_that_is_published_before_it_is_whole_is_seen() {
    assert_caught(Sabotage::PublishedEarly, "faults.toml", 2, "not version");
}

#[test]
fn bulk_over_a_final_page_undoes_a_write() {
    assert_caught(Sabotage::BulkOverFinal, "faults.toml", 2, "is stale");
}

#[test]
fn without_the_last_scan_the_last_writes_are_lost() {
    assert_caught(Sabotage::LastScanSkipped, "writes.toml", 1, "is stale");
}

#[test]
fn an_older_kernels_scan_that_protects_more_than_it_found_loses_a_write() {
    assert_caught(Sabotage::ProtectedBeyondScan, "rounds.toml", 1, "is stale");
}

#[test]
fn an_unarmed_chunk_that_passes_for_clean_loses_the_holes_that_were_filled() {
    assert_caught(Sabotage::UnarmedChunkTrusted, "holes.toml", 1, "is all zeros");
}

/// The run without the bug also shows that arming a chunk late misses no write on that kernel.
#[test]
fn an_unarmed_chunk_that_passes_for_clean_is_caught_on_debians_kernel() {
    decant_nested::test(
        "",
        an_unarmed_chunk_that_passes_for_clean_loses_the_holes_that_were_filled,
    );
}

#[test]
fn a_dropped_zero_marker_leaves_old_data() {
    assert_caught(Sabotage::ZeroMarkerDropped, "writes.toml", 1, ", zero");
}

#[test]
fn a_delta_on_the_wrong_base_loses_its_page() {
    assert_caught(Sabotage::DeltaOnWrongBase, "lost-batches.toml", 1, "is all zeros");
}

#[test]
fn tags_from_the_live_page_hide_a_write() {
    assert_caught(Sabotage::TagFromLivePage, "small-writes.toml", 1, "not version");
}

#[test]
fn a_retry_that_trusts_what_its_failed_attempt_left_loses_the_writes_since() {
    assert_caught(Sabotage::RemnantTrusted, "retry.toml", 1, "is stale");
}

#[test]
fn a_source_that_resumes_after_the_commit_is_a_second_copy() {
    assert_caught(Sabotage::SourceResumed, "faults.toml", 6, "both on");
}

#[test]
fn a_guest_without_its_own_userfaultfd_sees_stale_pages_when_its_agent_dies() {
    assert_caught(Sabotage::UserfaultfdClosed, "agent-crash.toml", 2, "not version");
}

#[test]
fn the_soak_test_notices_a_stale_page_and_a_second_copy() {
    for (sabotage, violation) in
        [(Sabotage::LastScanSkipped, "promises 1 or 2"), (Sabotage::SourceResumed, "promise 6")]
    {
        let mut soak = Command::new(armed("decant-lab"));
        soak.args(["soak", "local", "--seed", "1", "--seconds", "10"]);
        let output = soak.env(VARIABLE, format!("{sabotage:?}")).output().unwrap();
        assert!(!output.status.success() && text(&output).contains(violation), "{}", text(&output));
    }
}

/// `make page-soak` makes the same run without a bug. Each run ends at its first wrong page.
#[test]
#[ignore = "it can take minutes; `make page-soak` runs it"]
fn hostile_guests_catch_each_bug_of_compared_chunks() {
    for sabotage in [
        Sabotage::ComparedBeforeProtected,
        Sabotage::ComparedBeforeDisks,
        Sabotage::DigestFromLivePage,
        Sabotage::DigestOutlivesItsCopy,
        Sabotage::UnmappedChunkTrusted,
    ] {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let mut soak = Command::new(root.join("checks/findings/pages/soak.sh"));
        soak.args(["400", "1"]).envs([("REGIONS", "1"), ("COMPARED", "1")]);
        soak.env("DECANT_BIN", armed("decant").parent().unwrap());
        let output = soak.env(VARIABLE, format!("{sabotage:?}")).output().unwrap();
        let is_caught = !output.status.success() && text(&output).contains("WRONG page");
        assert!(is_caught, "{sabotage:?}: {}", text(&output));
    }
}

/// `kinds::local_disks_move_while_in_use` is the same run without the bug.
#[test]
fn a_guest_finds_the_writes_that_a_mirror_misses_if_it_ends_before_the_pause() {
    let mut kinds = Command::new(armed("decant-lab"));
    kinds.args(["libvirt", "kinds", "--only", "local-disk", "--json"]);
    let output = kinds.env(VARIABLE, format!("{:?}", Sabotage::MirrorEndsEarly)).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let is_caught = report["kinds"][0]["guest_check_failures"].as_u64() > Some(0);
    assert!(is_caught && report["ok"] == false && !output.status.success(), "{}", text(&output));
}

#[test]
fn only_the_armed_build_has_any_of_it() {
    let is_armed = |program: &Path| {
        let bytes = fs::read(program).unwrap();
        bytes.windows(VARIABLE.len()).any(|window| window == VARIABLE.as_bytes())
    };
    assert!(is_armed(&armed("decant")) && !is_armed(&Path::new(LAB).with_file_name("decant")));
}

#[test]
fn a_release_build_cannot_be_armed() {
    let (cargo, target) = (Path::new(env!("CARGO")), tempfile::tempdir().unwrap());
    let mut build = Command::new(cargo);
    build.args(["build", "--release", "--frozen", "-p", "decant-sabotage", "--features", "armed"]);
    // Under sudo, rustup's programs are not on the path.
    build.env("RUSTC", cargo.with_file_name("rustc")).env("CARGO_TARGET_DIR", target.path());
    let output = build.output().unwrap();
    let refused = text(&output).contains("a release build cannot have it");
    assert!(refused && !output.status.success(), "{}", text(&output));
}
