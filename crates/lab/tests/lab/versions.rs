//! Linux guests by the engine, under each QEMU and libvirt that Debian has, and from older to newer.

use anyhow::{Result, ensure};
use decant_api::{MigrationEngine, Phase};
use decant_lab::libvirt::{Domain, Guest, Kind, Rig, to_and_fro};
use decant_lab::testbed::Options;

use crate::qemu::in_sandbox;

/// Each goes there and back by the engine, and then by `virsh migrate`.
fn assert_move_under(suite: &str, kinds: [Kind; 2]) {
    in_sandbox(|options| {
        let domains = Vec::from_iter(Domain::series(&kinds, 384, 1).take(2));
        let options = Options { debian: vec![suite.into()], ..options };
        let report = to_and_fro(&Rig::start(2, Domain::gbit(&domains), options)?, domains, 4);
        assert!(report.ok, "{report}");
        Ok(())
    });
}

#[test]
fn domains_move_under_debian_12() {
    assert_move_under("bookworm", [Kind::HotAdded, Kind::Uefi]);
}

#[test]
fn domains_move_under_debian_testing() {
    assert_move_under("forky", [Kind::HotAdded, Kind::Memfd]);
}

fn move_in_postcopy(rig: &Rig, guest: &mut Guest, to: &'static str) -> Result<()> {
    let moved = rig.await_end(rig.send_in_postcopy(&guest.domain.name, to)?)?;
    ensure!(
        (moved.phase, moved.engine) == (Phase::Completed, MigrationEngine::Decant),
        "{moved:?}"
    );
    guest.expect_on(to)
}

#[test]
fn a_domain_moves_from_debian_12_to_13_and_on_to_testing() {
    in_sandbox(|options| {
        let debian = ["bookworm", "trixie", "forky"].map(String::from).into();
        let rig = Rig::start(3, 0.5, Options { debian, ..options })?;
        let mut guest = Guest::boot(&rig, "a", Domain::typical(0, Kind::Plain))?;
        rig.testbed.start_agents()?;
        guest.expect_on("a")?;
        move_in_postcopy(&rig, &mut guest, "b")?;
        move_in_postcopy(&rig, &mut guest, "c")?;
        assert_eq!(guest.finish()?.failures, [""; 0]);
        Ok(())
    });
}

/// Debian builds no virtqemud, which speaks libvirtd's protocol. So libvirtd stands in for it.
#[test]
fn a_host_that_has_only_virtqemuds_socket_needs_no_setting() {
    in_sandbox(|options| {
        let rig = Rig::start(2, 0.5, options)?;
        for host in rig.hosts() {
            let uri = "qemu+unix:///system?socket=/run/libvirt/virtqemud-sock";
            rig.run(host, "mv /run/libvirt/libvirt-sock /run/libvirt/virtqemud-sock")?;
            rig.script(
                host,
                &format!("echo 'uri_default = \"{uri}\"' >/etc/libvirt/libvirt.conf"),
            )?;
        }
        let mut guest = Guest::boot(&rig, "a", Domain::typical(0, Kind::Plain))?;
        rig.testbed.start_agents()?;
        guest.expect_on("a")?;
        move_in_postcopy(&rig, &mut guest, "b")?;
        assert_eq!(guest.finish()?.failures, [""; 0]);
        Ok(())
    });
}
