//! A committed attempt whose guest has ended while no agent ran. The destination may have every page,
//! so only it can say whether the VM lives.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use decant_core::{Cause, TooLate, recovery, timeout};
use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handover::source::Step;
use decant_protocol::handshake::Refusal;
use decant_protocol::message::ToDestination;

use super::dialer::Dialer;
use crate::Error;
use crate::moves::Cancel;

const REDIAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Committed {
    must_stop: AtomicBool,
}

impl Cancel for Committed {
    fn cancel(&self) -> Result<(), TooLate> {
        Err(TooLate)
    }

    fn abandon(&self, _: Cause) {}

    fn stop_waiting(&self) {
        self.must_stop.store(true, Relaxed);
    }
}

/// Asks in the background, and has `conclude` go on from the step that the answer leaves.
pub fn ask(dialer: Dialer, conclude: impl FnOnce(Step) + Send + 'static) -> Result<(), Error> {
    let (_span, committed) = (dialer.this.span().entered(), Arc::new(Committed::default()));
    dialer.this.attach(Arc::<Committed>::downgrade(&committed));
    decant_threads::spawn("outcome", move || {
        let step = recovery::without_guest(await_end(&dialer, &committed));
        dialer.this.record(recovery::Step::Source(step), None);
        conclude(step);
        drop(committed);
    })?;
    Ok(())
}

/// Says that no more pages will come, until the destination has ended or the postcopy timeout is over.
fn await_end(dialer: &Dialer, committed: &Committed) -> Option<Peer> {
    let limit = dialer.this.attempt().parameters.postcopy_timeout_ms;
    let (limit, began) =
        (limit.map_or(timeout::BEFORE_COMMIT, Duration::from_millis), Instant::now());
    let news = ToDestination::Step(Step::Lost, Some(Cause::GuestExited.reason()));
    loop {
        match dialer.send_outcome(&news) {
            Ok(peer) if peer.is_over() => return Some(peer),
            Err(Error::Refused(refusal)) if refusal != Refusal::Session => return None,
            _ if began.elapsed() > limit || committed.must_stop.load(Relaxed) => return None,
            _ => std::thread::sleep(REDIAL),
        }
    }
}
