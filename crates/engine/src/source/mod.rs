//! The side that a guest leaves.
//!
//! ```text
//! precopy ── plans rounds ──> outbox <── scan, send ── workers ──> connections ──> destination
//!    │                          ^                                      │ one session after another
//!    └─ converged ──> runner ───┘ freeze     acks, fetches <── replies ┘
//! ```
//!
//! [`decant_core::source::Source`] decides, and the [`runner`] carries out what it decides.
//! ARCHITECTURE.md lists the threads, and the order of the locks.

mod audit;
pub mod blocks;
mod buffer_pool;
mod codec_choice;
mod comparer;
#[cfg(test)]
mod comparer_tests;
mod compression;
mod connections;
mod deltas;
mod dialer;
mod dirty_log;
mod disk_barrier;
mod mirror;
mod orphan;
mod outbox;
mod policy;
mod precopy;
mod reader;
mod relay;
mod replies;
mod rounds;
mod runner;
mod sampler;
mod session;
mod stats;
mod stream;
#[cfg(test)]
mod tests;
mod throttle;
mod transfer_rate;
mod worker;
mod write_back;

use std::sync::Arc;
use std::time::Instant;

use decant_api::Milestone;
use decant_api::agent::Outgoing;
use decant_core::Carrier;
use decant_core::recovery::{self, Marker};
use decant_core::source::Source;
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handover::source::Step;
use decant_protocol::handshake::RegionSize;

use self::connections::Machine;
use self::dialer::Dialer;
use self::dirty_log::DirtyLog;
use self::disk_barrier::DiskBarrier;
use self::outbox::Outbox;
use self::reader::Reader;
use self::runner::{Runner, Threads};
use crate::guard::Guard;
use crate::host::Host;
use crate::record::Record;
use crate::{Error, Guest, Move, marker};

/// Which of the engine's ways to send a guest it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    Plain,
    Supervised,
}

pub fn start(
    host: &Arc<Host>,
    outgoing: Outgoing,
    guest: Guest,
    manner: Manner,
) -> Result<Move, Error> {
    let Outgoing { mut attempt, address } = outgoing;
    let why_no_postcopy = guest.vmm.why_no_postcopy();
    if why_no_postcopy.is_some() {
        // The last scan takes up to 1 ms for each GiB.
        attempt.parameters = attempt.parameters.without_postcopy(attempt.vm.memory_mib >> 10);
    }
    if !RegionSize::fit_a_greeting(&guest.regions()) {
        return Err(decant_memory::Error::TooManyRegions.into());
    }
    let threads = Threads::reserve()?;
    let guard = host.guard_arguments.get().zip(guest.vmm.whereabouts()).map(|(arguments, it)| {
        let has_mirror = guest.vmm.disk_mirror().is_some();
        Guard::spawn(arguments, (&attempt.vm.name, attempt.epoch), &guest.ram, it, has_mirror)
    });
    let guard = guard.transpose().map_err(Error::Guard)?;
    // Before tracking starts, so that a successor undoes it even if there is no record yet.
    let (carrier, now) = (guest.carrier(), Instant::now());
    let step = recovery::Step::Source(carrier.first_record());
    marker::write(&guest.ram, Marker { epoch: attempt.epoch, step });
    let (outbox, record) = match carrier {
        Carrier::Engine => {
            let reader = Reader::new(&guest, host.settings.zero_pages)?;
            let dirty_log = DirtyLog::new(&guest, DiskBarrier::new(guest.vmm.clone()))?;
            let outbox = Outbox::new(reader, dirty_log, host.workers.seat());
            let bytes = outbox.all().bytes().len() as u64;
            (Some(outbox), Record::new(attempt, Some(address), bytes))
        }
        Carrier::Qemu => {
            (None, Record::of_stream(attempt, Some(address), guest.vmm.stream_connections()))
        }
    };
    let pages = outbox.as_ref().map_or(0, |outbox| outbox.all().end);
    let source = Source::new(record.migration.parameters, pages, now).carried_by(carrier, now);
    let machine = Machine::new(source).inspect_err(|_| guest.restore())?;
    let this = host.admit(record, step, &guest, Arc::<Machine>::downgrade(&machine));
    let this = this.inspect_err(|_| guest.restore())?;
    this.set_supervised(manner == Manner::Supervised);
    why_no_postcopy.inspect(|why| this.bar_postcopy(why));
    this.mark(Milestone::Started);
    let dialer = Dialer::new(host.clone(), this.clone());
    Runner::spawn(threads, machine, dialer, Some(guest), outbox, guard);
    Ok(this)
}

/// Carries on with an attempt that an earlier agent left at `step`.
pub fn recover(
    host: &Arc<Host>,
    this: &Move,
    step: Step,
    guest: Option<Guest>,
) -> Result<(), Error> {
    if step == Step::Committed && guest.is_none() {
        let (host, this) = (host.clone(), this.clone());
        return orphan::ask(Dialer::new(host.clone(), this.clone()), move |step| {
            if let Err(error) = start_from(&host, &this, step, None) {
                tracing::error!(%error, "cannot conclude a migration");
            }
        });
    }
    start_from(host, this, step, guest)
}

pub fn ask_destination(host: &Arc<Host>, this: &Move) -> Option<Peer> {
    this.address()?;
    Dialer::new(host.clone(), this.clone()).open_session().ok().map(|opening| opening.peer)
}

fn start_from(
    host: &Arc<Host>,
    this: &Move,
    step: Step,
    guest: Option<Guest>,
) -> Result<(), Error> {
    let parameters = this.attempt().parameters;
    let source = Source::recover(parameters, this.pages(), step, guest.is_some(), Instant::now());
    if source.is_finished() {
        this.publish(&source.status());
        this.save();
        return Ok(());
    }
    run(host, this, source, guest, matches!(step, Step::Committed | Step::InDoubt))
}

/// Serves the pages of a copy that an earlier agent left held.
pub fn serve_held(host: &Arc<Host>, this: &Move, guest: Guest) -> Result<(), Error> {
    // Only the marker shows that no later attempt has begun on this copy.
    let held = Marker { epoch: this.attempt().epoch, step: recovery::Step::Source(Step::InDoubt) };
    if marker::read(&guest.ram) != Some(held) {
        return Ok(());
    }
    let source = Source::held(this.attempt().parameters, this.pages(), Instant::now());
    run(host, this, source, Some(guest), true)
}

fn run(
    host: &Arc<Host>,
    this: &Move,
    source: Source,
    guest: Option<Guest>,
    serves_pages: bool,
) -> Result<(), Error> {
    let source = source.carried_by(this.carrier(), Instant::now());
    let serves_pages = serves_pages && this.carrier() == Carrier::Engine;
    let open = |guest| Reader::of_paused(guest, host.settings.zero_pages, this.attempt().epoch);
    let outbox = match guest.as_ref().filter(|_| serves_pages).map(open).transpose() {
        Ok(reader) => reader.map(|reader| Outbox::paused(reader, host.workers.seat())),
        Err(error) if error.is_shortage() => return Err(error),
        Err(error) => {
            tracing::error!(%error, "cannot serve the guest's pages");
            None
        }
    };
    let (threads, machine) = (Threads::reserve()?, Machine::new(source)?);
    this.attach(Arc::<Machine>::downgrade(&machine));
    Runner::spawn(threads, machine, Dialer::new(host.clone(), this.clone()), guest, outbox, None);
    Ok(())
}
