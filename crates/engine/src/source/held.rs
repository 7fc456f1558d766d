//! Serves the pages of a held copy, in case its guest is still alive on the destination.
//!
//! A source gives up after the grace, but a destination whose agent was down or frozen has not been
//! counting. Its guest still waits, and every page that it lacks is here, unchanged since the pause.

use std::sync::Arc;

use decant_protocol::handover::source::Step;
use decant_protocol::handshake::Refusal;
use decant_protocol::message::ToDestination;

use super::dialer::{Dialer, Input};
use super::outbox::Outbox;
use super::reader::Reader;
use super::session;
use crate::silence::TICK;
use crate::{Error, Guest, Host, Move, record};

/// Starts to serve. It ends when the destination has no use for pages, or the copy is released.
pub fn serve(host: &Arc<Host>, this: Move, guest: Guest) {
    // The RAM file's own record shows that this copy has not run since this attempt paused it.
    if !guest.is_at(this.attempt().epoch, record::Step::Source(Step::InDoubt)) {
        return;
    }
    let _span = this.span().entered();
    let outbox = match Reader::new(&guest, host.settings.zero_pages) {
        Ok(reader) => Arc::new(Outbox::paused(reader)),
        Err(error) => return tracing::warn!(%error, "cannot serve the held copy's pages"),
    };
    let (inbox, inputs) = crossbeam_channel::unbounded();
    let dialer = Arc::new(Dialer::new(host.clone(), this.clone(), inbox));
    let shared = (dialer.clone(), outbox.clone());
    crate::spawn("control", move || session::keep_connected(&shared.0, &shared.1));
    crate::spawn("held", move || {
        let mut control = None;
        while !this.is_released() && guest.vmm.is_alive() {
            match inputs.recv_timeout(TICK) {
                // A destination that says `Loaded` may be resuming the guest at this moment.
                Ok(Input::Heard(peer, _)) if peer.is_over() => break,
                Ok(Input::Disconnected(Error::Refused(refusal))) if refusal != Refusal::Session => {
                    break;
                }
                Ok(Input::Connected(connected)) => control = Some(connected),
                Ok(Input::Disconnected(_)) => control = None,
                Ok(_) | Err(_) => continue,
            }
            dialer.flow.set_urgent(control.is_some());
        }
        outbox.close();
        dialer.flow.set_urgent(false);
        // To a guest that still waits for pages, this copy is now lost.
        dialer.part(control, ToDestination::Step(Step::Lost, this.standing().1));
    });
}
