//! The package's units for systemd. `checks/findings/ops/stopped-in-postcopy.sh` runs them.

const AGENT: &str = include_str!("../../../../packaging/decant-agent.service");
const TARGET: &str = include_str!("../../../../packaging/decant-libvirt.target");
const STORAGE: &str = include_str!("../../../../packaging/decant-storage.service");
const LIBVIRTS: [&str; 3] = ["libvirtd.service", "virtqemud.service", "libvirt-guests.service"];

fn has(unit: &str, key: &str, other: &str) -> bool {
    unit.lines().filter_map(|it| it.strip_prefix(key)).any(|it| it.split(' ').any(|it| it == other))
}

/// systemd stops units in the reverse of their order, and libvirt puts each QEMU before its target.
#[test]
fn a_shutdown_stops_the_agent_before_libvirt_and_its_guests() {
    for other in LIBVIRTS {
        assert!(has(TARGET, "After=", other), "{other}");
    }
    // An order holds only against a unit that is active.
    for key in ["After=", "Wants="] {
        assert!(has(AGENT, key, "decant-libvirt.target"));
        assert!(has(TARGET, key, "virt-guest-shutdown.target"));
    }
}

/// An upgrade or `enroll` starts the agent, and so protects the storage too.
#[test]
fn the_storage_is_protected_before_libvirt_starts_a_domain_and_holds_up_no_agent() {
    assert!(has(AGENT, "Wants=", "decant-storage.service"));
    assert!(LIBVIRTS[..2].iter().all(|daemon| has(STORAGE, "Before=", daemon)));
    assert!(!has(AGENT, "After=", "decant-storage.service"));
    assert!(!has(STORAGE, "Before=", "decant-agent.service"));
}

/// systemd starts no unit while another that is ordered against it is stopping.
#[test]
fn libvirtd_can_restart_while_the_agent_stops() {
    for other in LIBVIRTS {
        assert!(!has(AGENT, "After=", other) && !has(AGENT, "Before=", other), "{other}");
    }
}
