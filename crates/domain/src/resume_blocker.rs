//! Keeps a QEMU that has given up its guest from ever running it again.
//!
//! QEMU makes every block node inactive as it hands its disks over, at the end of its own migration
//! or as it saves the devices. `cont` must activate them all again. The blocker is a node that belongs
//! to no device, and that cannot be activated: it is told to check that its file has left the page
//! cache, and that file is QEMU's own running program. So `cont` fails with "page cache still in use!".
//!
//! Until that handover the node is active, and hinders nothing. That matters, since newer libvirts
//! activate every node in Begin. It takes no lock, needs only the `file` driver, outlives libvirtd
//! and the agent, and does not migrate. See `journal/resume-blocker.md`.
//!
//! A refused `cont` has activated the guest's own disks first, and so has taken their locks if they
//! were free.
//!
//! A copy that is saved, as at a host's shutdown, or migrated would run again without the blocker. So
//! the engine adds an *anchor*: a node of a format with which QEMU refuses to migrate. QEMU's stream
//! needs none, since QEMU does not migrate a guest that it has sent already.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use decant_libvirt::{Connection, Domain, Error};
use serde_json::{Value, json};

use crate::carrier::sockets::private_directory;
use crate::find_qemu;

/// The names are those of release 0.1, so that either release lowers what the other has raised.
pub(crate) const BLOCKER: &str = "decant-bar-2";
const ANCHOR: &str = "decant-bar-3";
/// Release 0.1's blocker had this second node.
const FORMER_PARTNER: &str = "decant-bar-1";

/// Raises the blocker, unless it is up. That must come before QEMU hands its disks over.
///
/// Like any change to QEMU's block graph, it waits for the guest's disk requests.
pub fn raise(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    if node_names(connection, domain)?.contains(&json!(BLOCKER)) {
        return Ok(());
    }
    if connection.qmp(domain, "query-status", json!({}))?["status"] == "postmigrate" {
        return Err(Error::Monitor("it has sent or saved its guest already".into()));
    }
    connection.qmp(domain, "blockdev-add", blocker()).map(drop)
}

/// Whether the blocker must wait for the end of QEMU's own stream. A QEMU after 10.0 that cannot
/// activate its nodes after a failure in the pause stays in `finish-migrate`, which no `cont` ends. See
/// `journal/bug-l38-blocker-freezes-a-failed-stream.md`.
pub(crate) fn follows_stream(connection: &mut Connection, domain: &Domain) -> Result<bool, Error> {
    let version = connection.qmp(domain, "query-version", json!({}))?;
    let number = |name: &str| version["qemu"][name].as_u64();
    Ok((number("major"), number("minor")) > (Some(10), Some(0)))
}

/// Raises the blocker in a QEMU that has sent its guest. Someone may have resumed it just before.
pub(crate) fn raise_after_stream(
    connection: &mut Connection,
    domain: &Domain,
) -> Result<(), Error> {
    let mut node = blocker();
    node["active"] = false.into();
    connection.qmp(domain, "blockdev-add", node).map(drop)
}

fn blocker() -> Value {
    json!({
        "driver": "file",
        "node-name": BLOCKER,
        "filename": "/proc/self/exe",
        "read-only": true,
        "locking": "off",
        "x-check-cache-dropped": true,
    })
}

/// Keeps QEMU from saving or migrating the guest, until [`lower`]. Its devices can still be saved.
pub(crate) fn anchor(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    let image = write_anchor_image(domain)?;
    let file = json!({ "driver": "file", "filename": image, "locking": "off" });
    let node = json!({ "driver": "vdi", "node-name": ANCHOR, "read-only": true, "file": file });
    connection.qmp(domain, "blockdev-add", node).map(drop)
}

/// Removes whatever is there of the blocker and the anchor. It does not resume the guest.
pub fn lower(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    remove_nodes(connection, domain, &[ANCHOR, BLOCKER, FORMER_PARTNER])
}

/// Removes the blocker alone. The anchor must stay until the disks are active again, since a QEMU
/// before 10.0 aborts if a migration or a save finds them inactive.
pub(crate) fn allow_resume(connection: &mut Connection, domain: &Domain) -> Result<(), Error> {
    remove_nodes(connection, domain, &[BLOCKER, FORMER_PARTNER])
}

fn remove_nodes(connection: &mut Connection, domain: &Domain, names: &[&str]) -> Result<(), Error> {
    let present = node_names(connection, domain)?;
    for name in names {
        if present.contains(&json!(name)) {
            connection.qmp(domain, "blockdev-del", json!({ "node-name": name }))?;
        }
    }
    Ok(())
}

/// Writes a VDI image of no size.
fn write_anchor_image(domain: &Domain) -> Result<PathBuf, Error> {
    const SECTOR_BYTES: u32 = 512;
    let fields = [
        (0x40, 0xbeda_107f),   // signature
        (0x44, 0x0001_0001),   // version
        (0x154, SECTOR_BYTES), // offset of the block map
        (0x168, SECTOR_BYTES), // sector size
        (0x178, 1 << 20),      // block size
    ];
    let mut header = [0; SECTOR_BYTES as usize];
    for (offset, value) in fields {
        header[offset..offset + 4].copy_from_slice(&value.to_le_bytes());
    }
    give_file(domain, "decant-anchor.vdi", &header)
}

/// Writes a file into QEMU's own directory. AppArmor and SELinux let QEMU read it there, and libvirt
/// removes it with the domain.
pub(crate) fn give_file(domain: &Domain, name: &str, bytes: &[u8]) -> Result<PathBuf, Error> {
    let write = || {
        let qemu = find_qemu(domain)?.ok_or(io::ErrorKind::NotFound)?;
        let path = private_directory(&qemu)?.join(name);
        // QEMU may write in that directory, so only a new file is sure to be no link.
        _ = fs::remove_file(&path);
        let mut file = File::create_new(&path)?;
        file.set_permissions(Permissions::from_mode(0o644))?;
        file.write_all(bytes).map(|()| path)
    };
    crate::with_room(write)
        .map_err(|error| Error::Monitor(format!("cannot write `{name}` for it: {error}")))
}

/// `query-named-block-nodes` would read the guest's disks, and fail or hang with them.
fn node_names(connection: &mut Connection, domain: &Domain) -> Result<Vec<Value>, Error> {
    let nodes = connection.qmp(domain, "query-blockstats", json!({ "query-nodes": true }))?;
    Ok(nodes.as_array().into_iter().flatten().map(|node| node["node-name"].clone()).collect())
}
