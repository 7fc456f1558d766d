//! The side that a guest arrives on.
//!
//! ```text
//! listener ── session ── bulk, urgent ──> stage <── faults, jobs
//!                └────── control ───────> driver
//! ```
//!
//! The [`driver`] alone changes the handover's step and touches the VMM, and the [`stage`] alone
//! writes and publishes pages.

mod arrival;
mod driver;
mod fetch_timer;
mod latency;
mod listener;
mod memory;
mod prealloc;
mod session;
pub mod stage;

use std::sync::Arc;

use decant_api::Milestone;
use decant_api::agent::Attempt;
use decant_protocol::handover::destination::Step;

pub use self::arrival::Arrival;
use self::driver::Driver;
pub use self::listener::listen;
use self::memory::GuestMemory;
use self::stage::Stage;
use crate::record::{self, Record};
use crate::{Error, Guest, Host, Move};

pub fn start(host: &Arc<Host>, attempt: Attempt, guest: Guest) -> Result<Move, Error> {
    let stage = Stage::fresh(GuestMemory::create(&guest)?);
    let record = Record::new(attempt, None, stage.all().bytes().len() as u64);
    let this = host.admit(record, record::Step::Destination(Step::Receiving), &guest)?;
    this.mark(Milestone::Started);
    this.span().in_scope(|| {
        let driver = Driver::new(host, this.clone(), Step::Receiving, Some(guest), Some(stage));
        crate::spawn("destination", move || driver.run());
    });
    Ok(this)
}

pub fn recover(host: &Arc<Host>, this: Move, step: Step, guest: Option<Guest>) {
    // As at the source, only its guest can vouch for a record from before the commit.
    let is_uncommitted = matches!(step, Step::Receiving | Step::Loaded) && guest.is_some();
    if !(is_uncommitted || step == Step::Renounced) {
        this.try_commit();
    }
    this.span().in_scope(|| {
        let running = guest.as_ref().filter(|_| step == Step::Running);
        let (stage, failure) = match running.map(GuestMemory::reopen).transpose() {
            Ok(memory) => (memory.map(Stage::recovered), None),
            Err(error) => (None, Some(error)),
        };
        Driver::new(host, this.clone(), step, guest, stage).restart(failure);
    });
}
