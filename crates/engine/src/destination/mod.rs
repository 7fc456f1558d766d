//! The side that a guest arrives on.
//!
//! ```text
//! listener ── connections ── pages ─────> stage <── faults, jobs
//!                  └──────── messages ──> machine <── runner
//! ```
//!
//! [`decant_core::destination::Destination`] decides, and the [`runner`] carries out what it decides.
//! The [`stage`] alone writes and publishes pages.

mod arrival;
mod connection;
mod fetches;
mod latency;
mod listener;
mod load;
mod machine;
mod memory;
mod prealloc;
mod relay;
mod runner;
pub mod stage;
#[cfg(test)]
mod stage_tests;
mod standby;

use std::sync::Arc;
use std::time::Instant;

use decant_api::Milestone;
use decant_api::agent::Attempt;
use decant_core::destination::Destination;
use decant_core::{Carrier, recovery};
use decant_protocol::handover::destination::Step;

pub use self::listener::{Arrivals, listen, standby_threads};
use self::machine::Machine;
use self::memory::GuestMemory;
use self::runner::{Runner, Threads};
use self::stage::Stage;
use crate::host::Host;
use crate::record::Record;
use crate::{Error, Guest, Move};

pub fn start(
    host: &Host,
    arrivals: &Arrivals,
    attempt: Attempt,
    guest: Guest,
) -> Result<Move, Error> {
    let threads = Threads::reserve()?;
    // A domain's source has libvirt's Begin and its QEMU to wait for, and is ordered only after this.
    let destination = Destination::new(attempt.parameters, Instant::now())
        .awaiting_slow_start(attempt.timed_by_controller && attempt.vm.domain().is_some())
        .timed_by_controller(attempt.timed_by_controller);
    let machine = Arc::new(Machine::new(destination.carried_by(guest.carrier())));
    let (stage, record) = match guest.carrier() {
        Carrier::Qemu => {
            // The stream takes no remnant over, which would lie in the VM's room beside its new RAM.
            host.remnants.forget(&attempt.vm.name);
            (None, Record::of_stream(attempt, None, guest.vmm.stream_connections()))
        }
        Carrier::Engine => {
            let mut memory = GuestMemory::create(&guest)?;
            memory.inheritance = host.remnants.inherit(&attempt, guest.regions(), &memory.ram);
            let stage = Stage::fresh(memory);
            let bytes = stage.all().bytes().len() as u64;
            (Some(stage), Record::new(attempt, None, bytes))
        }
    };
    let record = Record { port: Some(host.port()), ..record };
    let step = recovery::Step::Destination(Step::Receiving);
    let this = host.admit(record, step, &guest, Arc::<Machine>::downgrade(&machine))?;
    this.mark(Milestone::Started);
    Runner::spawn(threads, host, arrivals, this.clone(), machine, Some(guest), stage);
    Ok(this)
}

/// Carries on with an attempt that an earlier agent left at `step`.
pub fn recover(
    host: &Host,
    arrivals: &Arrivals,
    this: &Move,
    step: Step,
    guest: Option<Guest>,
) -> Result<(), Error> {
    let running =
        guest.as_ref().filter(|_| step == Step::Running && this.carrier() == Carrier::Engine);
    let (stage, failure) = match running.map(GuestMemory::reopen).transpose() {
        Ok(memory) => (memory.map(Stage::recovered), None),
        Err(error) if error.is_shortage() => return Err(error),
        Err(error) => (None, Some(error.into())),
    };
    let (parameters, now) = (this.attempt().parameters, Instant::now());
    let destination = Destination::recover(parameters, step, guest.is_some(), failure, now)
        .carried_by(this.carrier())
        .timed_by_controller(this.attempt().timed_by_controller);
    if destination.is_finished() {
        this.publish(&destination.status());
        this.save();
        return Ok(());
    }
    let (threads, machine) = (Threads::reserve()?, Arc::new(Machine::new(destination)));
    this.attach(Arc::<Machine>::downgrade(&machine));
    Runner::spawn(threads, host, arrivals, this.clone(), machine, guest, stage);
    Ok(())
}
