//! Ends the pause of libvirt's own migration if its destination is lost.
//!
//! QEMU would wait in its write until TCP gives up, after 15 minutes, and takes no abort meanwhile.
//! So TCP is told to give up sooner. To QEMU and libvirt that is a broken connection like any other.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use decant_libvirt::Domain;
use decant_vmm::disks::peers::links;

use super::Record;
use crate::{DomainQemu, find_qemu, suspension};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// As long as libvirt's keepalive takes.
const SILENCE: Duration = Duration::from_secs(30);

/// The far ends of the domain's connections, for [`Record::earlier_peers`].
pub fn peers_of(domain: &Domain) -> Option<BTreeSet<SocketAddr>> {
    let qemu = find_qemu(domain).ok()??;
    Some(links(qemu.pid()).ok()?.iter().map(|it| it.address).collect())
}

/// Keeps the limit on while the guest is paused, until the passage `is_over`. It asks nothing of
/// libvirtd, whose calls wait for QEMU.
pub fn watch_pause(record: &Record, is_over: impl Fn() -> bool) {
    let (Ok(domain), Some(spared)) = (record.domain(), &record.earlier_peers) else { return };
    let mut was_paused = false;
    loop {
        let is_over = is_over();
        let is_paused = !is_over && suspension::is_paused_under_job(&domain);
        let silence = if is_paused { SILENCE } else { Duration::ZERO };
        if (is_paused || was_paused)
            && let Err(error) = limit(&domain, &record.qemu, spared, silence)
        {
            tracing::debug!(vm = domain.name, %error, "has not limited QEMU's connections");
        }
        if is_over {
            return;
        }
        was_paused = is_paused;
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn limit(
    domain: &Domain,
    identity: &str,
    spared: &BTreeSet<SocketAddr>,
    silence: Duration,
) -> io::Result<()> {
    let Some(qemu) = DomainQemu::find(domain)?.filter(|it| it.identity == identity) else {
        return Ok(());
    };
    let all = links(qemu.process.pid())?;
    all.iter()
        .filter(|it| !spared.contains(&it.address))
        .try_for_each(|it| it.give_up_after(silence))
}
