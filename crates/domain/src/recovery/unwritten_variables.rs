//! Keeps a destination that had a definition of a domain from starting it without its UEFI variables.
//!
//! Their file is written only after Finish. A [fleeting](crate::destination::fleeting) definition goes if
//! the move ends before that, but one that the host had already would stay. So it is set aside, unless
//! the guest is known to be its source's again. The record outlasts a reboot, and keeps the
//! [blocker](crate::start_blocker) up.

use std::{fs, io};

use decant_libvirt::{Connection, Domain, Uuid};

use super::aside_definition;
use crate::destination::fleeting::is_claimed;
use crate::guest_state::GuestState;
use crate::ledger::records::{all_records, find, read, record, write};
use crate::{Libvirt, start_blocker};

const UNWRITTEN: &str = "unwritten";

/// Call it before Finish replaces the host's own definition.
pub(crate) fn note(domain: &Domain, state: &GuestState) -> io::Result<()> {
    if !state.has_own_variables() {
        return Ok(());
    }
    write(&record(domain.uuid, UNWRITTEN), &[state])?;
    start_blocker::raise_synced(domain)
}

pub(crate) fn is_noted(uuid: Uuid) -> bool {
    find(uuid, UNWRITTEN).is_some()
}

/// The host has its own definition back, as before the move.
pub(crate) fn forget(uuid: Uuid) {
    _ = fs::remove_file(record(uuid, UNWRITTEN));
}

/// Call it at the end of a move whose guest may be here, or nowhere. It may be repeated.
pub(crate) fn settle(libvirt: &mut Connection, domain: &Domain) -> io::Result<()> {
    let Some(record) = find(domain.uuid, UNWRITTEN) else { return Ok(()) };
    if read::<GuestState>(&record)?.first().map_or(Ok(false), GuestState::lacks_variables)? {
        // That QEMU may yet write them.
        if libvirt.is_active(domain).map_err(io::Error::other)? {
            return Ok(());
        }
        aside_definition::retire(
            libvirt,
            domain,
            "Its UEFI variables are not here; see `decant doctor`",
        )?;
    }
    fs::remove_file(record)
}

/// As [`settle`], for the moves that a power cut has ended.
pub(crate) fn settle_all(libvirt: &Libvirt) -> io::Result<()> {
    all_records(UNWRITTEN).try_for_each(|(uuid, _)| {
        if is_claimed(&Domain { name: String::new(), uuid }) {
            return Ok(());
        }
        let mut connection = libvirt.connect().map_err(io::Error::other)?;
        let domains = connection.all_domains().map_err(io::Error::other)?;
        match domains.iter().find(|it| it.uuid == uuid) {
            Some(domain) => settle(&mut connection, domain),
            None => fs::remove_file(record(uuid, UNWRITTEN)),
        }
    })
}
