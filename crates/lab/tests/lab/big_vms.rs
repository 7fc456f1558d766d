//! The devices of big VMs, moved while they are in use, and what may befall a vhost-user backend meanwhile.
//! `make big-vms` also runs the tests that are ignored here.

use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use decant_api::VmOutcome::Stayed;
use decant_api::{Migration, MigrationEngine, MigrationId, Phase, Postcopy};
use decant_hold::Point;
use decant_lab::libvirt::{Domain, Guest, Kind, Rig, kinds};

use crate::qemu::in_sandbox;
use crate::support::text;

const PATIENCE: Duration = Duration::from_secs(180);

fn assert_moved_and_compared(kinds: &[Kind]) {
    in_sandbox(|options| {
        let report = kinds::run(kinds, options)?;
        assert!(report.ok && report.kinds.len() == kinds.len(), "{report}");
        for (outcome, kind) in report.kinds.iter().zip(kinds) {
            assert_eq!(outcome.carrier, Some(MigrationEngine::Decant), "{report}");
            assert_eq!(outcome.pages_compared > 0, kind.is_compared(), "{report}");
        }
        Ok(())
    });
}

#[test]
fn an_iommu_and_virtio_mem_move_while_in_use() {
    assert_moved_and_compared(&[Kind::IommuIntel, Kind::VirtioMem]);
}

#[test]
fn a_port_of_dpdk_and_virtiofs_move_while_in_use() {
    assert_moved_and_compared(&[Kind::VhostUserNet, Kind::Virtiofs]);
}

#[test]
#[ignore = "`make big-vms` runs it"]
fn the_other_kinds_move_while_in_use() {
    use Kind::*;
    assert_moved_and_compared(&[IommuVirtio, Discard, UserNetwork, VhostUserDisk, VirtiofsSocket]);
}

/// Each kind that has `only` in its name must arrive wrong if that bug is planted.
fn assert_caught(bug: &str, only: &str) {
    let mut lab = Command::new(crate::sabotage::armed("decant-lab"));
    lab.env(decant_sabotage::VARIABLE, bug).args(["libvirt", "kinds", "--json", "--only", only]);
    let output = lab.output().unwrap();
    println!("{}", text(&output));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    for kind in report["kinds"].as_array().unwrap() {
        // A guest waits for ever for a completion that was lost.
        let harms = ["the device stands still", "came back changed"];
        let is_harmed = harms.iter().any(|harm| kind["errors"].to_string().contains(harm));
        assert!(
            kind["wrong_pages"] != 0 || kind["guest_check_failures"] != 0 || is_harmed,
            "{kind}"
        );
    }
}

#[test]
#[ignore = "`make big-vms` runs it"]
fn no_backend_moves_right_without_qemus_log() {
    assert_caught("QemuLogUnused", "vhost-user");
    assert_caught("QemuLogUnused", "virtiofs");
}

#[test]
#[ignore = "`make big-vms` runs it"]
fn a_disk_whose_late_requests_are_ignored_arrives_wrong() {
    assert_caught("LateRequestsIgnored", "vhost-user-disk");
}

/// A guest on host `a`, whose moves to `b` a test disturbs.
struct Scene<'a> {
    rig: &'a Rig,
    guest: Guest<'a>,
}

fn with_scene(kind: Kind, test: fn(&mut Scene<'_>) -> Result<()>) {
    in_sandbox(|options| {
        let domain = Domain::typical(0, kind);
        let rig = Rig::start_for(2, 2.0, std::slice::from_ref(&domain), options)?;
        let mut scene = Scene { rig: &rig, guest: Guest::boot(&rig, "a", domain)? };
        rig.testbed.start_agents()?;
        scene.guest.expect_on("a")?;
        test(&mut scene)?;
        assert_eq!(scene.guest.finish()?.failures, [""; 0]);
        Ok(())
    });
}

impl Scene<'_> {
    /// Makes a move, and calls `strike` while that is held at `point`.
    fn move_with(
        &mut self,
        point: Point,
        strike: impl FnOnce(&Domain, MigrationId) -> Result<()>,
    ) -> Result<Migration> {
        let (holds, domain) = (self.rig.testbed.holds()?, &self.guest.domain);
        holds.hold(&domain.name, point)?;
        let id = self.rig.send(&domain.name, "b", Postcopy::Auto)?;
        holds.await_held(&domain.name, point, PATIENCE)?;
        strike(domain, id)?;
        holds.release(&domain.name, point)?;
        self.rig.await_end(id)
    }

    /// The backend on `host` dies at `point`, and is back only once the move has failed.
    fn lose_backend(&mut self, host: &str, point: Point) -> Result<()> {
        let rig = self.rig;
        let ended = self.move_with(point, |domain, _| domain.kill_backend(rig, host))?;
        assert_stayed(&ended, "is not connected");
        rig.retry("the dry run to name the cause", || {
            let output = rig.testbed.cli()?.args(["host", "drain", "a", "--dry-run"]).output()?;
            let is_seen = host == "a" || self.guest.domain.kind != Kind::VhostUserNet;
            ensure!(!is_seen || text(&output).contains("vhost-user backend"), "{}", text(&output));
            Ok(())
        })?;
        self.guest.domain.restart_backend(rig, host)?;
        self.guest.domain.await_use(rig, "a")?;
        self.guest.expect_on("a")
    }

    /// The source's backend stands still from the first pages on. The guest must not.
    fn hang_backend(&mut self) -> Result<()> {
        let rig = self.rig;
        let ended =
            self.move_with(Point::Precopy, |domain, _| domain.signal_backend(rig, "a", "STOP"))?;
        assert_stayed(&ended, "does not finish its requests");
        (0..3).try_for_each(|_| self.guest.await_progress())?;
        self.guest.domain.signal_backend(rig, "a", "CONT")?;
        self.guest.expect_on("a")
    }

    /// The source's backend is restarted in precopy, and an operator asks for postcopy.
    fn arrive_after_a_restart(&mut self) -> Result<()> {
        let rig = self.rig;
        let ended = self.move_with(Point::Precopy, |domain, id| {
            let refusal = rig.testbed.runtime.block_on(rig.testbed.api.postcopy(id)).unwrap_err();
            ensure!(refusal.to_string().contains("must finish in precopy"), "{refusal}");
            domain.kill_backend(rig, "a")?;
            domain.restart_backend(rig, "a")?;
            domain.await_use(rig, "a")
        })?;
        ensure!(
            ended.phase == Phase::Completed && ended.engine == MigrationEngine::Decant,
            "{ended:?}"
        );
        self.guest.expect_on("b")
    }

    /// From now on QEMU's stream carries the guest.
    fn ask_for_stream(&self) -> Result<()> {
        let (rig, name) = (self.rig, &self.guest.domain.name);
        let mark = "urn:decant:engine --live --key decant --set <engine>libvirt</engine>";
        rig.virsh("a", &format!("metadata {name} {mark}"))?;
        rig.retry("the agent to see the mark", || {
            let vms = rig.testbed.insist(async |api| api.vms().await)?;
            let engine = vms[0].spec.domain().and_then(|domain| domain.engine);
            ensure!(engine == Some(MigrationEngine::Libvirt));
            Ok(())
        })
    }

    fn outlive_its_backends_faults(&mut self) -> Result<()> {
        self.lose_backend("a", Point::BeforePause)?;
        self.lose_backend("b", Point::BeforeCommit)?;
        self.hang_backend()?;
        self.arrive_after_a_restart()
    }
}

#[track_caller]
fn assert_stayed(ended: &Migration, cause: &str) {
    let failure = ended.failure.as_ref().filter(|failure| failure.vm_outcome == Stayed);
    assert!(failure.is_some_and(|failure| failure.message.contains(cause)), "{ended:?}");
}

#[test]
fn a_guest_outlives_the_faults_of_its_disks_backend() {
    with_scene(Kind::VhostUserDisk, |scene| scene.outlive_its_backends_faults());
}

/// The storage daemon is slowed until it nearly always has a request. A guest would wait for ever for one that was lost.
#[test]
fn qemus_stream_moves_a_disk_that_has_a_request_at_the_pause() {
    with_scene(Kind::VhostUserDisk, |scene| {
        let rig = scene.rig;
        scene.ask_for_stream()?;
        scene.guest.domain.slow_requests(rig, "a", 4)?;
        let ended = rig.await_end(rig.send(&scene.guest.domain.name, "b", Postcopy::Never)?)?;
        assert_eq!(
            (ended.phase, ended.engine),
            (Phase::Completed, MigrationEngine::Libvirt),
            "{ended:?}"
        );
        scene.guest.expect_on("b")
    });
}

#[test]
#[ignore = "`make big-vms` runs it"]
fn qemus_stream_moves_a_port_of_dpdk() {
    with_scene(Kind::VhostUserNet, |scene| {
        let rig = scene.rig;
        let cancel = |_: &Domain, id| {
            Ok(rig.testbed.runtime.block_on(rig.testbed.api.cancel(id)).map(drop)?)
        };
        let cancelled = scene.move_with(Point::BeforeCommit, cancel)?;
        ensure!(cancelled.phase == Phase::Cancelled, "{cancelled:?}");
        scene.ask_for_stream()?;
        let ended = rig.await_end(rig.send(&scene.guest.domain.name, "b", Postcopy::Never)?)?;
        assert_eq!(
            (ended.phase, ended.engine),
            (Phase::Completed, MigrationEngine::Libvirt),
            "{ended:?}"
        );
        scene.guest.expect_on("b")
    });
}

#[test]
#[ignore = "`make big-vms` runs it"]
fn a_guest_outlives_the_faults_of_its_cards_backend() {
    with_scene(Kind::VhostUserNet, |scene| scene.outlive_its_backends_faults());
}

/// QEMU waits for the switch before it answers libvirt.
#[test]
#[ignore = "`make big-vms` runs it"]
fn a_guest_stays_until_its_destination_has_its_port() {
    with_scene(Kind::VhostUserNet, |Scene { rig, guest }| {
        let name = guest.domain.name.clone();
        rig.run("b", &format!("ovs-vsctl del-port {name}"))?;
        let refusal = rig.send(&name, "b", Postcopy::Auto).and_then(|id| rig.await_end(id));
        ensure!(format!("{refusal:?}").contains("add its port"), "{refusal:?}");
        guest.expect_on("a")?;
        decant_lab::libvirt::prepare_host(rig, "b", &guest.domain)?;
        let ended = rig.await_end(rig.send(&name, "b", Postcopy::Auto)?)?;
        ensure!(ended.phase == Phase::Completed, "{ended:?}");
        guest.expect_on("b")
    });
}

/// Its state is lost with it, so the source's is not killed.
#[test]
#[ignore = "`make big-vms` runs it"]
fn a_guest_outlives_the_faults_of_its_virtiofsd() {
    with_scene(Kind::VirtiofsSocket, |scene| {
        scene.lose_backend("b", Point::BeforeCommit)?;
        scene.hang_backend()
    });
}
