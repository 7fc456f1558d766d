//! How a move enters itself in its domain's ledger.

use std::io;
use std::net::IpAddr;

use decant_api::agent::Attempt;
use decant_libvirt::{Domain, DomainXml};

use super::away;
use super::claim::{Claim, PASSES};
use crate::definition::Stamp;
use crate::guest_state::state_copies::{self, files_of};
use crate::ledger::{self, Arriving, Entry, Leaving, Standing, outcomes};
use crate::{Libvirt, start_blocker};

/// Call it before the destination gets any of the guest's state.
pub(crate) fn enter_departure(domain: &Domain, mut leaving: Leaving) -> io::Result<()> {
    leaving.disks.iter_mut().for_each(|disk| disk.left_by = leaving.id);
    append_between_passes(domain, Entry::Departing(leaving.into()))?;
    away::unmark(domain.uuid)
}

/// Keeps the source from starting the domain, from its pause on.
pub(crate) fn enter_pause(domain: &Domain) -> io::Result<()> {
    start_blocker::raise_synced(domain)?;
    // A managed save image may be in the blocker's place.
    if !start_blocker::is_up(domain) {
        away::mark(domain.uuid)?;
    }
    ledger::append(domain, Entry::Pausing)
}

/// For an entry that could otherwise drop a departure whose disks a pass is renaming.
pub(crate) fn append_between_passes(domain: &Domain, entry: Entry) -> io::Result<()> {
    let _pass = PASSES.lock(domain.uuid);
    ledger::append(domain, entry)
}

/// An arrival that is in its ledger, and that recovery leaves alone.
pub(crate) struct Entered {
    _claim: Claim,
    /// Whether its blocker guards anything that can outlast a power cut.
    is_lasting: bool,
}

impl Entered {
    /// Call it before Prepare. The source is asked at `address`, if no controller has ordered the move.
    pub fn new(
        libvirt: &Libvirt,
        (domain, xml): (&Domain, &DomainXml<'_>),
        (attempt, address): (&Attempt, Option<IpAddr>),
        copies_disks: bool,
    ) -> io::Result<Self> {
        let _pass = PASSES.lock(domain.uuid);
        let is_defined = Stamp::of(domain).map_err(io::Error::other)? != Stamp::Absent;
        let brings_files = copies_disks || !files_of(xml).is_empty();
        let state = state_copies::yet_to_be_made(libvirt, xml)?;
        let this = Self { _claim: Claim::new(domain.uuid), is_lasting: is_defined || brings_files };
        if is_defined {
            forget_old_checkpoints(libvirt, domain).map_err(io::Error::other)?;
        }
        outcomes::forget(attempt.id)?;
        let arriving = Arriving {
            id: attempt.id,
            source: attempt.source.clone(),
            address,
            stage: if brings_files { Standing::Prepared } else { Standing::InDoubt },
            brings_files,
            is_hosts_own: is_defined && !brings_files,
            state,
            may_have_run: false,
            is_stranded: false,
        };
        ledger::append(domain, Entry::Arriving(arriving)).map(|()| this)
    }

    /// Finish gives this host a definition, while the source may yet resume its own copy. Call it after
    /// Prepare, which refuses a namesake's domain. See `journal/bug-so7-resumed-source-leaves-a-copy.md`.
    pub fn block_starts(&self, domain: &Domain) -> io::Result<()> {
        start_blocker::raise(domain)?;
        if self.is_lasting { start_blocker::sync() } else { Ok(()) }
    }
}

/// A definition from an earlier stay may list checkpoints that have been deleted since. The guest brings its own.
fn forget_old_checkpoints(libvirt: &Libvirt, domain: &Domain) -> Result<(), decant_libvirt::Error> {
    let mut connection = libvirt.connect()?;
    // Prepare refuses a namesake's definition, and a domain that is active.
    if connection.is_persistent(domain)? && !connection.is_active(domain)? {
        connection.forget_checkpoints(domain)?;
    }
    Ok(())
}
