//! Makes sure that a paused domain's completed writes have reached its storage.
//!
//! Neither `stop` nor `xen-save-devices-state` tells whether its flush worked. A flush of our own
//! would not do: the kernel reports a lost write-back once, and only QEMU remembers it, as it must
//! for a later attempt. QEMU has no command to flush, but does so before a snapshot, and reports a
//! failure. So it is asked for a snapshot onto an overlay that does not exist, which changes nothing.

use decant_libvirt::{Connection, Domain, Error};
use serde_json::json;

const NO_OVERLAY: &str = "decant-no-such-overlay";

/// The block nodes of a domain's writable disks, each with its file's name.
pub struct WritableDisks(Vec<(String, String)>);

impl WritableDisks {
    /// `job` keeps them from changing.
    pub fn query(job: &mut Connection, domain: &Domain) -> Result<Self, Error> {
        let drives = job.qmp(domain, "query-block", json!({}))?;
        let media = drives.as_array().into_iter().flatten().map(|drive| &drive["inserted"]);
        let text = |value: &serde_json::Value| value.as_str().unwrap_or_default().to_owned();
        let writable = media.filter(|medium| medium["ro"] == false);
        Ok(Self(writable.map(|it| (text(&it["node-name"]), text(&it["file"]))).collect()))
    }

    pub fn flush(&self, job: &mut Connection, domain: &Domain) -> Result<(), Error> {
        self.0.iter().try_for_each(|(node, file)| flush_node(job, domain, node, file))
    }
}

/// Flushes one block node, which an error calls `file`.
pub fn flush_node(
    job: &mut Connection,
    domain: &Domain,
    node: &str,
    file: &str,
) -> Result<(), Error> {
    match job.qmp(domain, "blockdev-snapshot", json!({ "node": node, "overlay": NO_OVERLAY })) {
        Err(Error::Monitor(words)) if words.contains(NO_OVERLAY) => Ok(()),
        Err(Error::Monitor(words)) => Err(Error::Monitor(format!("cannot flush {file}: {words}"))),
        outcome => outcome.map(drop),
    }
}
