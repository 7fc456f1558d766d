//! The side that a guest leaves.
//!
//! ```text
//! precopy ── plans rounds ──> outbox <── scan, send ── workers ──> connections ──> destination
//!    │                          ^                                      │ one session after another
//!    └─ switchover ─> driver ───┘ pause      acks, fetches <── replies ┘
//! ```
//!
//! The [`driver`] alone changes the handover's step, and pauses or resumes the VMM.
//!
//! A move's threads are the driver; precopy, which surveys and decides; the session, which polls the
//! sockets; the urgent connection's reader; the disk barrier; and up to eight workers, of which as
//! many run as the link needs.
//!
//! The session's [`connections`] may be locked before the link, and the [`outbox`] before the disk
//! barrier or the [`parking`]. Neither is held over a scan, a call to the VMM or a write to a socket.

mod connections;
mod deltas;
mod dialer;
mod dirty_log;
mod disk_barrier;
mod driver;
pub mod held;
mod outbox;
mod parking;
mod policy;
mod pool;
mod precopy;
mod reader;
mod replies;
mod rounds;
mod sampler;
mod session;
#[cfg(test)]
mod tests;
mod throttle;
mod transfer_rate;
mod worker;

use std::sync::Arc;

use decant_api::Milestone;
use decant_api::agent::Outgoing;
use decant_protocol::handover::source::Step;

use self::dirty_log::DirtyLog;
use self::disk_barrier::DiskBarrier;
use self::driver::Driver;
use self::outbox::Outbox;
use self::reader::Reader;
use crate::record::{self, Record};
use crate::{Error, Guest, Host, Move};

pub fn start(host: &Arc<Host>, outgoing: Outgoing, guest: Guest) -> Result<Move, Error> {
    // First, so that a successor undoes the tracking even if there is no record yet.
    let step = record::Step::Source(Step::Precopy);
    guest.witness(outgoing.attempt.epoch, step);
    let disks = Arc::new(DiskBarrier::new(guest.vmm.clone()));
    let reader = Reader::new(&guest, host.settings.zero_pages)?;
    let outbox = Outbox::new(reader, DirtyLog::new(&guest, disks.clone())?);
    let record =
        Record::new(outgoing.attempt, Some(outgoing.address), outbox.all().bytes().len() as u64);
    let this = host.admit(record, step, &guest).inspect_err(|_| guest.restore())?;
    this.mark(Milestone::Started);
    let driver =
        Driver::new(host, this.clone(), Step::Precopy, Some(guest), Some(outbox), Some(disks));
    this.span().in_scope(|| crate::spawn("source", move || driver.run()));
    Ok(this)
}

pub fn recover(host: &Arc<Host>, this: Move, step: Step, guest: Option<Guest>) {
    // Only its guest can vouch for a record from before the commit, which may be an old one.
    let is_uncommitted = matches!(step, Step::Precopy | Step::Pausing) && guest.is_some();
    if !(is_uncommitted || step == Step::Stayed) {
        this.try_commit();
    }
    let serving = guest.as_ref().filter(|_| step == Step::Committed);
    let outbox = serving.and_then(|guest| {
        let outbox = Reader::new(guest, host.settings.zero_pages).map(Outbox::paused);
        outbox.inspect_err(|error| tracing::error!(%error, "cannot serve the guest's pages")).ok()
    });
    let driver = Driver::new(host, this.clone(), step, guest, outbox, None);
    this.span().in_scope(|| driver.restart());
}
