//! Whether the streams between two hosts can use every port of this machine's bonds.

use std::fs;
use std::path::Path;

use super::{Finding, Outcome, ok, warning};

/// Checks each bond among `devices`, which is `/sys/class/net`. Any of them may be on the route to
/// some destination.
pub fn check(devices: &Path) -> Vec<Finding> {
    let names = fs::read_to_string(devices.join("bonding_masters")).unwrap_or_default();
    let finding =
        |name| Some(bond(&devices.join(name).join("bonding"))?.of(format!("bond {name}")));
    names.split_whitespace().filter_map(finding).collect()
}

/// `None` for a bond that has no choice of port.
fn bond(settings: &Path) -> Option<Outcome> {
    let words = |file| {
        let text = fs::read_to_string(settings.join(file)).unwrap_or_default();
        Vec::from_iter(text.split_whitespace().map(String::from))
    };
    let ports = Some(words("slaves").len()).filter(|&ports| ports > 1)?;
    let (mode, policy) = (words("mode"), words("xmit_hash_policy"));
    Some(match (mode.first()?.as_str(), policy.first()?.as_str()) {
        ("802.3ad" | "balance-xor", policy @ ("layer3+4" | "encap3+4")) => ok(format!(
            "{policy} spreads a move over its {ports} ports, if the switch hashes by TCP port too"
        )),
        ("802.3ad" | "balance-xor", policy) => warning(format!(
            "{policy} keeps a move to one of its {ports} ports; set its `xmit_hash_policy` to \
             `layer3+4`, and have the switch hash by TCP port too"
        )),
        (mode @ ("balance-tlb" | "balance-alb"), _) => warning(format!(
            "{mode} receives a move on one of its {ports} ports; use 802.3ad with `layer3+4`"
        )),
        ("balance-rr", _) => {
            warning("balance-rr reorders packets, which slows TCP; use 802.3ad with `layer3+4`")
        }
        // Whoever chose such a mode wants a spare port, and not a faster link.
        (mode, _) => ok(format!("{mode} gives a move the rate of one port")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::doctor::Severity;

    fn check_bond(mode: &str, policy: &str, ports: &str) -> Option<Finding> {
        let devices = tempfile::tempdir().unwrap();
        let settings = devices.path().join("bond0/bonding");
        fs::create_dir_all(&settings).unwrap();
        fs::write(devices.path().join("bonding_masters"), "gone bond0\n").unwrap();
        for (file, value) in [("mode", mode), ("xmit_hash_policy", policy), ("slaves", ports)] {
            fs::write(settings.join(file), format!("{value}\n")).unwrap();
        }
        check(devices.path()).pop()
    }

    #[test]
    fn a_bond_that_keeps_a_move_to_one_port_gets_a_warning_with_the_remedy() {
        for (mode, policy, is_warned) in [
            ("802.3ad 4", "layer2 0", true),
            ("802.3ad 4", "layer2+3 2", true),
            ("802.3ad 4", "layer3+4 1", false),
            ("balance-xor 2", "vlan+srcmac 5", true),
            ("balance-xor 2", "encap3+4 4", false),
            ("balance-alb 6", "layer3+4 1", true),
            ("balance-rr 0", "layer2 0", true),
            ("active-backup 1", "layer2 0", false),
        ] {
            let Finding { check, outcome, .. } = check_bond(mode, policy, "eth0 eth1").unwrap();
            assert_eq!(check, "bond bond0");
            assert_eq!(outcome.severity == Severity::Warning, is_warned, "{mode}, {policy}");
            assert_eq!(outcome.detail.contains("`layer3+4`"), is_warned, "{}", outcome.detail);
        }
    }

    #[test]
    fn nothing_is_said_without_a_bond_of_several_ports() {
        assert!(check_bond("802.3ad 4", "layer2 0", "eth0").is_none());
        assert!(check(tempfile::tempdir().unwrap().path()).is_empty());
    }
}
