//! Moves between releases of QEMU, which promises only those to a newer one.

use decant_api::controller::Host;

/// The major and minor number of a version. Its micro releases take each other's guests.
fn release(version: &str) -> Option<(u16, u16)> {
    let mut numbers = version.split('.').map(str::parse);
    Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
}

/// The name and the QEMU's version of each of the `hosts` that has said it.
pub fn of_hosts(hosts: &[Host]) -> Vec<(&str, &str)> {
    hosts.iter().filter_map(|host| Some((&*host.name, host.qemu_version.as_deref()?))).collect()
}

/// Warns if any of the `others` has a newer QEMU than the host that guests leave.
pub fn no_way_back((name, version): (&str, &str), others: &[(&str, &str)]) -> Option<String> {
    let own = release(version)?;
    let mut newer = others.iter().filter(|(_, theirs)| release(theirs) > Some(own));
    let (first, theirs) = newer.next()?;
    let more = Some(newer.count()).filter(|count| *count > 0);
    let more =
        more.map(|count| format!(", and {count} more have a newer one too")).unwrap_or_default();
    Some(format!(
        "host {name} has QEMU {version}, and host {first} has {theirs}{more}; a guest that goes there \
         may be unable to come back until {name} is upgraded"
    ))
}

/// The same for a whole fleet, from the side of its oldest QEMU.
pub fn no_way_back_in(hosts: &[(&str, &str)]) -> Option<String> {
    no_way_back(*hosts.iter().min_by_key(|(_, version)| release(version))?, hosts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_newer_release_of_qemu_is_a_one_way_move() {
        let hosts = [("b", "10.0.13"), ("a", "7.2.22"), ("c", "11.1.0"), ("d", "10.0.2")];
        assert_eq!(no_way_back(hosts[3], &hosts[..2]), None);
        assert!(no_way_back(hosts[0], &hosts).unwrap().contains("host c has 11.1.0; a guest"));
        let said = no_way_back_in(&hosts).unwrap();
        assert!(said.starts_with("host a has QEMU 7.2.22, and host b has 10.0.13, and 2 more"));
    }
}
