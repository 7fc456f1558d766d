//! A suspend that comes during a move.
//!
//! libvirt takes any such suspend for a way to force the move through, and resumes the guest afterwards.
//! That is right only if it comes from whoever has ordered the move, as Nova's force-complete and
//! `virsh migrate --timeout` do. Any other guest stays paused, which its state tells the destination.

use std::fs;

use decant_api::proxy::{FORCED_BY_CALLER, forced_marker};
use decant_libvirt::{Domain, DomainXml, PauseReason, State};
use decant_vmm::Error;

use crate::copy::DomainCopy;
use crate::read_status;

/// Begins the state of QEMU's stream, which is Perform's cookie.
const COMMENT: &[u8] = b"<!--decant:suspended-->";
/// The engine's state ends with a description that QEMU skips, after its length.
const DESCRIPTIONS: [&[u8]; 2] = [b"\0\0\0\x02{}", b"\0\0\0\x12{\"suspended\":true}"];

/// Call it as a move begins. A cloud lets nobody else suspend a guest that it moves.
pub(crate) fn begin(domain: &Domain, xml: &DomainXml<'_>) -> std::io::Result<()> {
    end(domain);
    xml.cloud().map_or(Ok(()), |_| fs::write(forced_marker(domain.uuid), ""))
}

/// For a guest that stays: undoes a suspend by which its caller meant to force the move through. If the
/// move's job had gone with its agent by then, libvirt has taken that for any user's.
pub(crate) fn undo_force(copy: &DomainCopy) -> Result<(), Error> {
    let marker = fs::read_to_string(forced_marker(copy.domain.uuid));
    if copy.stays_paused() || !marker.is_ok_and(|text| text == FORCED_BY_CALLER) {
        return Ok(());
    }
    copy.ask("resume", |connection, domain| match connection.state(domain)? {
        State::Paused(PauseReason::User) => connection.resume(domain),
        _ => Ok(()),
    })
}

pub(crate) fn end(domain: &Domain) {
    _ = fs::remove_file(forced_marker(domain.uuid));
}

/// Whether the guest is suspended under a migration's job, or is in that migration's own pause.
pub(crate) fn is_paused_under_job(domain: &Domain) -> bool {
    read_status(domain).is_ok_and(|status| is_paused_for(&status, "migration"))
}

/// Reads libvirtd's status file, which is there while libvirtd is not.
pub(crate) fn is_paused_for(status: &str, reason: &str) -> bool {
    status.contains(&format!("<domstatus state='paused' reason='{reason}'"))
}

/// Whether a suspend in this move only forces it through.
pub(crate) fn is_forced(domain: &Domain) -> bool {
    forced_marker(domain.uuid).exists()
}

/// Marks the state of a guest that is to stay paused, in a way that QEMU and libvirt ignore.
pub(crate) fn mark(state: &[u8], is_streamed: bool) -> Vec<u8> {
    match state.strip_suffix(DESCRIPTIONS[0]).filter(|_| !is_streamed) {
        Some(devices) => [devices, DESCRIPTIONS[1]].concat(),
        None => [COMMENT, state].concat(),
    }
}

pub(crate) fn is_marked(state: &[u8], is_streamed: bool) -> bool {
    if is_streamed { state.starts_with(COMMENT) } else { state.ends_with(DESCRIPTIONS[1]) }
}
