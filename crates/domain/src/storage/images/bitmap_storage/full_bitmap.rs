//! Sets every bit of a bitmap, for which QEMU has no command.
//!
//! A full backup that fails leaves in its bitmap all that it has yet to copy. This one is of an empty node,
//! to a node that takes no write.

use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Domain, Error};
use serde_json::{Value, json};

/// Names the empty node, its bitmap and the job.
const FULL: &str = "decant-full";
const SINK: &str = "decant-full-sink";
const JOB_TIMEOUT: Duration = Duration::from_secs(10);

/// Fills the bitmap `name` of a block node that has that many `bytes`.
pub(super) fn fill(
    libvirt: &mut Connection,
    domain: &Domain,
    (node, name): (&Value, &str),
    bytes: &Value,
) -> Result<(), Error> {
    let mut qmp = |command, arguments| libvirt.qmp(domain, command, arguments);
    let mut fill = || {
        qmp("blockdev-add", json!({ "driver": "null-co", "node-name": FULL, "size": bytes }))?;
        let sink = json!({
            "driver": "blkdebug", "node-name": SINK, "image": { "driver": "null-co", "size": bytes },
            "inject-error": [{ "event": "none", "iotype": "write" }],
        });
        qmp("blockdev-add", sink)?;
        qmp("block-dirty-bitmap-add", json!({ "node": FULL, "name": FULL }))?;
        let backup = json!({
            "job-id": FULL, "device": FULL, "target": SINK,
            "sync": "full", "bitmap": FULL, "bitmap-mode": "always",
        });
        qmp("blockdev-backup", backup)?;
        let deadline = Instant::now() + JOB_TIMEOUT;
        while qmp("query-jobs", json!({}))?
            .as_array()
            .into_iter()
            .flatten()
            .any(|it| it["id"] == FULL)
        {
            if Instant::now() > deadline {
                return Err(Error::Monitor(format!("the job {FULL} does not end")));
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        let merge =
            json!({ "node": node, "target": name, "bitmaps": [{ "node": FULL, "name": FULL }] });
        qmp("block-dirty-bitmap-merge", merge).map(drop)
    };
    let filled = fill();
    for node in [FULL, SINK] {
        _ = qmp("blockdev-del", json!({ "node-name": node }));
    }
    filled
}
