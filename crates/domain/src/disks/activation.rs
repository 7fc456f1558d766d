//! Gives a paused guest its disks, and so their locks. For any other guest, the resume does that.

use decant_libvirt::{Connection, Domain, Error};
use serde_json::json;

/// Activates each of the domain's disks that is inactive. The resume blocker must be down.
pub fn activate(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    const COMMAND: &str = "blockdev-set-active";
    let commands = connection.qmp(domain, "query-commands", json!({}))?;
    if commands.as_array().into_iter().flatten().any(|it| it["name"] == COMMAND) {
        return connection.qmp(domain, COMMAND, json!({ "active": true })).map(drop);
    }
    // A QEMU before 10.0 activates a node that it is asked to export, and only then finds that it
    // has no NBD server. One that it could not activate is still read-only.
    let disks = connection.qmp(domain, "query-block", json!({}))?;
    let images = disks.as_array().into_iter().flatten().filter_map(|it| it.get("inserted"));
    for image in images {
        let (id, node, writable) = ("decant-activation", &image["node-name"], image["ro"] == false);
        let export = json!({ "type": "nbd", "id": id, "node-name": node, "writable": writable });
        match connection.qmp(domain, "block-export-add", export) {
            Ok(_) => _ = connection.qmp(domain, "block-export-del", json!({ "id": id }))?,
            Err(Error::Monitor(refusal)) if !refusal.contains("read-only") => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
