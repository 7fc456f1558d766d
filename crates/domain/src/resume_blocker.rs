//! A bar inside QEMU: while it is up, the guest runs on, but nothing can resume it once it is paused.
//!
//! `cont` must activate every block node. The bar is two nodes that belong to no device, of which one
//! is inactive, and which each need sole use of one child. They have no file and take no lock, so
//! they need nothing of AppArmor or SELinux. They outlive libvirtd and the agent, and do not migrate.
//!
//! A refused `cont` has activated the guest's own disks first, and so has taken their locks if they
//! were free.
//!
//! A copy that is saved, as at a host's shutdown, or migrated would run again without the bar. So the
//! engine adds a third node, of a format with which QEMU refuses to migrate. libvirt's own migration
//! needs none: QEMU does not migrate a guest that it has sent already.

use std::io;

use decant_libvirt::{Connection, Domain, Error};
use serde_json::{Value, json};

/// QEMU names both nodes when it refuses to resume the guest.
const ACTIVE: &str = "decant-bar-1";
const INACTIVE: &str = "decant-bar-2";
const CHILD: &str = "decant-guest-may-run-elsewhere";
const ANCHOR: &str = "decant-bar-3";
const ANCHOR_IMAGE: &str = "/var/lib/libvirt/decant/anchor.qcow";

/// The first QEMU that can add a node without activating it.
const FIRST_MAJOR: u64 = 10;

/// Why the domain's QEMU cannot take the bar, if it cannot. It changes nothing.
pub fn why_not(connection: &mut Connection, domain: &Domain) -> Result<Option<String>, Error> {
    let version = connection.qmp(domain, "query-version", json!({}))?;
    let major = version["qemu"]["major"].as_u64().unwrap_or(0);
    Ok((major < FIRST_MAJOR).then(|| {
        format!(
            "QEMU {major} cannot be kept from resuming a guest that has left; {FIRST_MAJOR}.0 can"
        )
    }))
}

/// Raises the bar, or what is missing of it. After an error, [`lower`] it.
///
/// [`Error::Monitor`] means that this QEMU cannot take it: see [`why_not`]. Like any change to its
/// block graph, it waits for the guest's disk requests.
pub fn raise(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let (empty, driver) = (json!({ "driver": "null-co" }), "blklogwrites");
    let child = json!({ "driver": "null-co", "node-name": CHILD });
    let nodes = [
        json!({ "driver": driver, "node-name": ACTIVE, "file": empty, "log": child }),
        json!({ "driver": driver, "node-name": INACTIVE, "file": empty, "log": CHILD, "active": false }),
    ];
    let present = node_names(connection, domain)?;
    for node in nodes.into_iter().filter(|node| !present.contains(&node["node-name"])) {
        connection.qmp(domain, "blockdev-add", node)?;
    }
    Ok(())
}

/// Writes the image that [`anchor`] needs: an empty disk in the first qcow format.
pub(crate) fn install_anchor() -> io::Result<()> {
    const SECTOR: u64 = 512;
    let mut image = [0; 2 * SECTOR as usize];
    image[..8].copy_from_slice(b"QFI\xfb\0\0\0\x01");
    // Its size; the bits of a cluster and of a table; and where its one, empty, table is.
    image[24..32].copy_from_slice(&SECTOR.to_be_bytes());
    image[32..34].copy_from_slice(&[12, 9]);
    image[40..48].copy_from_slice(&SECTOR.to_be_bytes());
    crate::install(ANCHOR_IMAGE, &image)
}

/// Keeps QEMU from saving or migrating the guest, until [`lower`]. Its devices can still be saved.
pub(crate) fn anchor(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let file = json!({ "driver": "file", "filename": ANCHOR_IMAGE, "locking": "off" });
    let node = json!({ "driver": "qcow", "node-name": ANCHOR, "read-only": true, "file": file });
    connection.qmp(domain, "blockdev-add", node).map(drop)
}

/// Removes whatever is there of the bar, on any QEMU. It does not resume the guest.
pub fn lower(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let present = node_names(connection, domain)?;
    for name in [ANCHOR, INACTIVE, ACTIVE].into_iter().filter(|name| present.contains(&json!(name)))
    {
        connection.qmp(domain, "blockdev-del", json!({ "node-name": name }))?;
    }
    Ok(())
}

/// `query-named-block-nodes` would read the guest's disks, and fail or hang with them.
fn node_names(connection: &mut Connection, domain: &Domain) -> Result<Vec<Value>, Error> {
    let nodes = connection.qmp(domain, "query-blockstats", json!({ "query-nodes": true }))?;
    Ok(nodes.as_array().into_iter().flatten().map(|node| node["node-name"].clone()).collect())
}
