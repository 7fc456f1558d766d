//! Gives a paused guest its disks, and so their locks. For any other guest, the resume does that.

use decant_libvirt::{Connection, Domain, Error};
use serde_json::json;

const COMMAND: &str = "blockdev-set-active";

/// Activates each of the domain's disks that is inactive. The resume blocker must be down.
pub fn activate(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    if has_command(connection, domain)? {
        return connection.qmp(domain, COMMAND, json!({ "active": true })).map(drop);
    }
    activate_each(connection, domain)
}

/// As [`activate`], for a QEMU that [may abort](may_abort).
pub fn activate_each(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let disks = connection.qmp(domain, "query-block", json!({}))?;
    let mut images = disks.as_array().into_iter().flatten().filter_map(|it| it.get("inserted"));
    images.try_for_each(|image| {
        let node = image["node-name"].as_str().unwrap_or_default();
        activate_by_export(connection, domain, node, image["ro"] == false)
    })
}

/// Whether QEMU is one before 10.0, which aborts if a call such as `virsh dump` or `blockresize` finds its
/// disks inactive.
pub fn may_abort(connection: &mut Connection, domain: &Domain) -> Result<bool, Error> {
    Ok(connection.qmp(domain, "query-version", json!({}))?["qemu"]["major"].as_u64() < Some(10))
}

/// Activates the disks of a QEMU that [may abort](may_abort), as far as that can be done: a call that has
/// been waiting runs before the resume. The resume says what is wrong with any other.
pub fn forestall_abort(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    match may_abort(connection, domain)?.then(|| activate_each(connection, domain)) {
        None | Some(Err(Error::Monitor(_))) => Ok(()),
        Some(outcome) => outcome,
    }
}

/// Whether QEMU says that every block node is active. One before 10.0 says that of none.
pub fn are_active(connection: &mut Connection, domain: &Domain) -> Result<bool, Error> {
    let nodes = connection.qmp(domain, "query-named-block-nodes", json!({ "flat": true }))?;
    Ok(nodes.as_array().is_some_and(|nodes| nodes.iter().all(|node| node["active"] == true)))
}

/// Activates one writable block node.
pub fn activate_node(
    connection: &mut Connection,
    domain: &Domain,
    node: &str,
) -> Result<(), Error> {
    if !has_command(connection, domain)? {
        return activate_by_export(connection, domain, node, true);
    }
    connection.qmp(domain, COMMAND, json!({ "node-name": node, "active": true })).map(drop)
}

fn has_command(connection: &mut Connection, domain: &Domain) -> Result<bool, Error> {
    let commands = connection.qmp(domain, "query-commands", json!({}))?;
    Ok(commands.as_array().into_iter().flatten().any(|it| it["name"] == COMMAND))
}

/// A QEMU before 10.0 activates a node that it is asked to export, and only then finds that it has no
/// NBD server. One that it could not activate is still read-only.
fn activate_by_export(
    connection: &mut Connection,
    domain: &Domain,
    node: &str,
    writable: bool,
) -> Result<(), Error> {
    let id = "decant-activation";
    let export = json!({ "type": "nbd", "id": id, "node-name": node, "writable": writable });
    match connection.qmp(domain, "block-export-add", export) {
        Ok(_) => connection.qmp(domain, "block-export-del", json!({ "id": id })).map(drop),
        Err(Error::Monitor(refusal)) if !refusal.contains("read-only") => Ok(()),
        Err(error) => Err(error),
    }
}
