//! The package's units for systemd.

/// systemd stops units in the reverse of their order, and libvirt puts each QEMU before that target.
#[test]
fn a_shutdown_stops_the_agent_before_libvirt_and_its_guests() {
    let unit = include_str!("../../../../packaging/decant-agent.service");
    let has = |key: &str, other: &str| {
        unit.lines()
            .filter_map(|it| it.strip_prefix(key))
            .any(|it| it.split(' ').any(|it| it == other))
    };
    for other in ["libvirtd.service", "virtqemud.service", "libvirt-guests.service"] {
        assert!(has("After=", other), "{other}");
    }
    // An order holds only against a unit that is active.
    assert!(["After=", "Wants="].iter().all(|key| has(key, "virt-guest-shutdown.target")));
}
