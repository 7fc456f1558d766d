//! Whether a running QEMU can do what the engine asks of it. See `journal/older-qemus.md`.
//!
//! Distributions leave commands out and backport others, so QEMU is asked, and its version is not.
//! The one exception is what no command tells.

use decant_libvirt::{Connection, Domain, DomainXml, Error};
use serde_json::{Value, json};

/// The last major version whose way of reading disks is known.
pub const NEWEST_MAJOR: u64 = 11;

/// Why the engine cannot move a domain out of its QEMU, if it cannot.
pub fn refusal(
    connection: &mut Connection,
    domain: &Domain,
    xml: &DomainXml<'_>,
) -> Result<Option<String>, Error> {
    let commands = connection.qmp(domain, "query-commands", json!({}))?;
    if let Some(missing) = missing_command(&commands, xml) {
        return Ok(Some(format!(
            "its QEMU lacks `{missing}`, which decant's engine needs; QEMU 7.2 and later have it"
        )));
    }
    let version = connection.qmp(domain, "query-version", json!({}))?;
    Ok(check_disk_reads(version["qemu"]["major"].as_u64().unwrap_or(u64::MAX), xml).err())
}

/// Why the engine would not see a `virsh domjobabort`, if so. libvirt accepts that, and only
/// [QEMU's log](crate::guest_events::watch) shows it. QEMU's own stream heeds it.
pub fn why_aborts_are_unseen(
    connection: &mut Connection,
    domain: &Domain,
) -> Result<Option<String>, Error> {
    let question = json!({ "command-line": "help log" });
    let items = match connection.qmp(domain, "human-monitor-command", question) {
        Err(Error::Monitor(_)) => Value::Null,
        items => items?,
    };
    let can_log = items.as_str().is_some_and(|items| items.contains("trace:PATTERN"));
    Ok((!can_log).then(|| {
        "its QEMU was built without the trace backend `log`, so decant's engine would ignore \
         `virsh domjobabort`; to accept that, set `allow_unseen_aborts`"
            .into()
    }))
}

/// The engine waits for reads that write RAM untracked, in ways that QEMU does not promise. A QEMU that
/// broke them would corrupt its guest with no error. A destination refuses such a QEMU too, since
/// the guest could not leave it as it came.
pub fn check_disk_reads(major: u64, xml: &DomainXml<'_>) -> Result<(), String> {
    match major > NEWEST_MAJOR && xml.has_disks() {
        true => Err(format!("QEMU {major}'s disks are untested with decant's engine")),
        false => Ok(()),
    }
}

fn missing_command(commands: &Value, xml: &DomainXml<'_>) -> Option<&'static str> {
    let has = |name| commands.as_array().into_iter().flatten().any(|it| it["name"] == name);
    let needs = [
        ("xen-save-devices-state", true),
        ("x-query-ramblock", true),
        ("query-stats", xml.uses_kvm()),
        ("x-query-virtio-queue-status", xml.has_disks() || xml.has_backend()),
    ];
    needs.into_iter().find(|&(name, is_needed)| is_needed && !has(name)).map(|it| it.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISKLESS: &str = "<domain type='qemu'/>";
    const WITH_DISK: &str =
        "<domain type='qemu'><devices><disk><source file='/a'/></disk></devices></domain>";

    #[test]
    fn a_qemu_is_refused_only_for_a_command_that_its_domain_needs() {
        let commands =
            json!([{ "name": "xen-save-devices-state" }, { "name": "x-query-ramblock" }]);
        let missing = |xml| missing_command(&commands, &DomainXml::parse(xml).unwrap());
        assert_eq!(missing(DISKLESS), None);
        assert_eq!(missing("<domain type='kvm'/>"), Some("query-stats"));
        assert_eq!(missing(WITH_DISK), Some("x-query-virtio-queue-status"));
    }

    #[test]
    fn a_future_qemu_is_refused_only_with_disks() {
        let check = |major, xml| check_disk_reads(major, &DomainXml::parse(xml).unwrap()).is_ok();
        assert!(check(7, WITH_DISK) && check(11, WITH_DISK) && check(12, DISKLESS));
        assert!(!check(12, WITH_DISK));
    }
}
