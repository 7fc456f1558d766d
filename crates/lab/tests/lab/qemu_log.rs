//! Domains that QEMU's own dirty log tracks. `make qemu-log` runs those that take minutes.

use std::process::Command;

use anyhow::ensure;
use decant_api::{MigrationEngine, Milestone, Phase, Postcopy, VmOutcome};
use decant_lab::libvirt::strikes::Trial;
use decant_lab::libvirt::{Domain, Guest, Kind, Rig, faults};
use decant_lab::qemu::reached;
use decant_lab::testbed::Options;
use decant_sabotage::VARIABLE;
use serde_json::Value;

use crate::kinds::report_of;
use crate::qemu::in_sandbox;
use crate::sabotage::armed;
use crate::support::{LAB, text};

fn assert_survive(kinds: &[Kind], seed: u64, moves: u64) {
    in_sandbox(|options| {
        let (domains, logs) = (Vec::from_iter(Domain::series(kinds, 384, 2)), options.logs.clone());
        let rig = Rig::start_with(3, Domain::gbit(&domains), options, |table| {
            table.insert("qemu_log".into(), "always".into());
        })?;
        let summary = faults::run(&rig, &Trial::draw_many(seed, moves), domains);
        assert!(summary.ok, "{summary}");
        let tracked =
            Command::new("grep").args(["-rq", "own dirty log tracks"]).arg(logs).status()?;
        ensure!(tracked.success(), "no move was tracked by the log");
        Ok(())
    });
}

#[test]
#[ignore = "it takes minutes; `make qemu-log` runs it"]
fn domains_that_the_log_tracks_survive_the_labs_faults() {
    assert_survive(&[Kind::Plain, Kind::Ballooned, Kind::HotAdded, Kind::Memfd], 66, 24);
}

#[test]
fn a_planted_miss_in_the_log_is_caught_and_the_domain_then_goes_by_qemus_stream() {
    in_sandbox(|options| {
        let domains = [Domain::typical(0, Kind::VhostUserDisk)];
        let rig =
            Rig::start_for(2, 10.0, &domains, Options { decant: armed("decant"), ..options })?;
        rig.testbed.host("a").agent.set_variable(VARIABLE, "LogMissesPages");
        let [domain] = domains;
        let (name, mut guest) = (domain.name.clone(), Guest::boot(&rig, "a", domain)?);
        rig.testbed.start_agents()?;
        guest.expect_on("a")?;

        let caught = rig.await_end(rig.send(&name, "b", Postcopy::Never)?)?;
        let failure = caught.failure.as_ref().expect("the move has completed");
        assert!(failure.message.contains("dirty log has missed writes"), "{caught:?}");
        assert_eq!(
            (failure.vm_outcome, reached(&caught, Milestone::Committed)),
            (VmOutcome::Stayed, None)
        );
        guest.expect_on("a")?;

        let has_cause = |said: String| {
            ensure!(
                said.contains("libvirt, because") && said.contains("dirty log has missed writes"),
                "{said}"
            );
            Ok(())
        };
        let dry_run = ["host", "drain", "a", "--dry-run"];
        rig.retry("the dry run to say why", || {
            has_cause(text(&rig.testbed.cli()?.args(dry_run).output()?))
        })?;
        let (host, mut doctor) = (rig.testbed.host("a"), rig.testbed.cli()?);
        doctor.env_remove("DECANT_CONTROLLER").args(["doctor", "--agent-config"]);
        doctor.arg(host.state_dir.with_file_name("agent.toml"));
        has_cause(text(&host.enter(|| Ok(doctor.output()?))?))?;

        let moved = rig.await_end(rig.send(&name, "b", Postcopy::Never)?)?;
        assert_eq!(
            (moved.phase, moved.engine),
            (Phase::Completed, MigrationEngine::Libvirt),
            "{moved:?}"
        );
        guest.expect_on("b")?;
        assert_eq!(guest.finish()?.failures, [""; 0]);
        Ok(())
    });
}

fn assert_moves(kind: &str) {
    let report = report_of(Command::new(LAB), kind);
    let outcome = &report["kinds"][0];
    assert!(report["ok"] == true && outcome["moves"] == 3 && outcome["carrier"] == "decant");
    assert!(outcome["pages_compared"].as_u64() >= Some(16_384) && outcome["wrong_pages"] == 0);
}

fn error_without_the_log(kind: &str) -> String {
    let mut lab = Command::new(armed("decant-lab"));
    lab.env(VARIABLE, "QemuLogUnused");
    let report: Value = report_of(lab, kind);
    assert!(report["ok"] == false && report["kinds"][0]["moves"] == 0);
    report["kinds"][0]["errors"].to_string()
}

#[test]
#[ignore = "it takes minutes; `make qemu-log` runs it"]
fn pages_of_1_gib_move_on_debians_kernel() {
    assert_moves("1g");
}

#[test]
#[ignore = "it takes minutes; `make qemu-log` runs it"]
fn pages_of_1_gib_cannot_be_tracked_without_the_log_on_debians_kernel() {
    let error = error_without_the_log("1g");
    assert!(error.contains("could not protect pages"), "{error}");
}

#[test]
#[ignore = "it takes minutes; `make qemu-log` runs it"]
fn a_nested_guest_moves_on_debians_kernel() {
    assert_moves("nested");
}

/// The emulator has only AMD's nesting, whose writes page tables do see. So it is the look in the pause that fails.
#[test]
#[ignore = "it takes minutes; `make qemu-log` runs it"]
fn a_nested_guest_stays_without_the_log_on_debians_kernel() {
    let error = error_without_the_log("nested");
    assert!(error.contains("it has run guests of its own"), "{error}");
}
