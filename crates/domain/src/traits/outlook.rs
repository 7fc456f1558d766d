//! What a newer QEMU or libvirt, installed or to come, means for this host's domains.

use std::collections::BTreeSet;
use std::fs;

use decant_libvirt::Error;
use decant_libvirt::capabilities::Emulator;

use crate::Libvirt;
use crate::carrier::abilities::NEWEST_MAJOR;
use crate::traits::Demands;

impl Libvirt {
    /// For the doctor: warnings about these running `domains`, by the QEMU that is installed now.
    pub fn outlook(&self, domains: &[(&str, &Demands)]) -> Result<Vec<String>, Error> {
        let mut libvirt = self.connect()?;
        let Some(emulator) = libvirt.emulator()? else { return Ok(Vec::new()) };
        let real = |path: &str| fs::canonicalize(path).ok();
        let own =
            domains.iter().filter(|(_, domain)| real(&domain.emulator) == real(&emulator.path));
        let machines = Vec::from_iter(own.map(|(name, domain)| (*name, &*domain.machine_type)));
        Ok(warnings(&emulator, libvirt.qemu_version()?[0], &machines))
    }
}

/// `machines` has each domain's name and machine type.
fn warnings(emulator: &Emulator, major: u16, machines: &[(&str, &str)]) -> Vec<String> {
    let listing = |harm: &str, is_affected: &dyn Fn(&str) -> bool| {
        let affected = machines.iter().filter(|(_, machine)| is_affected(machine));
        let named =
            BTreeSet::from_iter(affected.map(|(name, machine)| format!("{name} ({machine})")));
        let remedy = "restart each with a newer one before its fleet's QEMU is upgraded";
        (!named.is_empty())
            .then(|| format!("{harm}; {remedy}: {}", Vec::from_iter(named).join(", ")))
    };
    let gone = listing(
        "the QEMU that is installed lacks these domains' machine types, so no host like this one can take them",
        &|machine| !emulator.machine_types.contains(machine),
    );
    let going = listing(
        "QEMU has deprecated these domains' machine types, so a host with a later QEMU may be unable to take them",
        &|machine| emulator.deprecated.contains(machine),
    );
    let unknown = (u64::from(major) > NEWEST_MAJOR).then(|| {
        format!(
            "decant's engine knows QEMU only up to {NEWEST_MAJOR}, so QEMU's stream brings each domain \
             with a disk to this host's QEMU {major}, and takes it away; upgrade decant"
        )
    });
    Vec::from_iter([gone, going, unknown].into_iter().flatten())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_type_that_goes_away_and_an_unknown_qemu_are_foreseen() {
        let machine_types = ["old", "new"].map(String::from).into();
        let emulator =
            Emulator { path: "/qemu".into(), machine_types, deprecated: ["old".into()].into() };
        assert!(warnings(&emulator, 11, &[("web", "new")]).is_empty());
        let said = warnings(&emulator, 12, &[("web", "new"), ("db", "old"), ("mail", "oldest")]);
        let [gone, going, unknown] = &said[..] else { panic!("{said:?}") };
        assert!(gone.contains("lacks") && gone.ends_with(": mail (oldest)"), "{gone}");
        assert!(going.contains("deprecated") && going.ends_with(": db (old)"), "{going}");
        assert!(unknown.contains("QEMU's stream"), "{unknown}");
    }
}
