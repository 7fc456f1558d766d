//! Finds out that an arrived guest was used while no agent followed libvirt's events.

use decant_libvirt::{Connection, Domain, Error, State};
use serde_json::json;

use crate::read_status;
use crate::survey::is_incoming;

/// A migration does not carry these counters, and only a running guest's requests raise them.
const REQUESTS: [&str; 4] =
    ["rd_operations", "wr_operations", "flush_operations", "unmap_operations"];

/// Whether the guest is paused, and has used a disk here or is being migrated on.
pub(super) fn is_paused_after_use(
    connection: &mut Connection,
    domain: &Domain,
) -> Result<bool, Error> {
    // A command for the monitor would wait for an incoming migration's job.
    if !matches!(connection.state(domain)?, State::Paused(_)) || is_incoming(domain) {
        return Ok(false);
    }
    if read_status(domain).is_ok_and(|status| status.contains(" async='migration out' ")) {
        return Ok(true);
    }
    let disks = connection.qmp(domain, "query-blockstats", json!({}))?;
    let mut disks = disks.as_array().into_iter().flatten();
    Ok(disks.any(|disk| REQUESTS.iter().any(|it| disk["stats"][it].as_u64() > Some(0))))
}
