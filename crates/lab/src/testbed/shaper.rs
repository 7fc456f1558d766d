//! The `tc` commands that limit a link's rate, for one port or for a bond of several.

/// Which end of a link sends. A host and its switch hash a connection independently.
#[derive(Clone, Copy)]
pub(super) enum End {
    Host,
    Switch,
}

/// Gives `device` a queue for each port, chosen by the TCP ports as a bond's `layer3+4` does. The
/// bonding driver itself is missing from many of the kernels that the lab runs on.
pub(super) fn bond(device: &str, ports: u16, end: End) -> String {
    // Linux dials from even ports, so their lowest bit says nothing.
    let shift = match end {
        End::Host => 1,
        End::Switch => 3,
    };
    let mask = (ports - 1) << shift;
    let mut commands = format!("qdisc add dev {device} root handle 1: htb default 1\n");
    for port in 0..ports {
        let class = class(port);
        commands += &format!(
            "class add dev {device} parent 1: classid {class} htb rate 1tbit burst 1gb cburst 1gb quantum 65536\n"
        );
        for from in 0..ports {
            let (from, to) = (from << shift, (from ^ port) << shift);
            commands += &format!(
                "filter add dev {device} parent 1: prio 1 protocol ip u32 \
                 match ip sport {from} {mask:#x} match ip dport {to} {mask:#x} flowid {class}\n"
            );
        }
    }
    commands
}

/// Shares `bits` a second evenly among the ports. `None` lifts the limit.
pub(super) fn limit(device: &str, ports: u16, bits: Option<u64>) -> String {
    let command = |port| {
        let place = if ports == 1 { "root".into() } else { format!("parent {}", class(port)) };
        match bits.map(|bits| (bits / u64::from(ports)).max(8)) {
            Some(rate) => {
                format!(
                    "qdisc replace dev {device} {place} tbf rate {rate} burst 1mb latency 10ms\n"
                )
            }
            None => format!("qdisc delete dev {device} {place}\n"),
        }
    };
    (0..ports).map(command).collect()
}

fn class(port: u16) -> String {
    format!("1:{}", port + 1)
}
