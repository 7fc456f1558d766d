//! Keeps a destination from starting a domain until it has a verdict on the move that brought it.
//!
//! Finish gives this host a definition, while the source may yet resume its own copy. So from Prepare on
//! the start blocker is up, with a note of the move inside it. Nothing lowers a
//! blocker that has a note. The note goes when the guest is seen to run here, when it is proven never to
//! have, or when the source or an operator says what became of the source's copy.
//!
//! A note is synced whenever what it guards can outlast a power cut: a definition, or the guest's UEFI
//! variables and TPM keys, which only a verdict may remove.
//! See `journal/bug-so7-resumed-source-leaves-a-copy.md`.

use std::io;
use std::net::IpAddr;
use std::os::unix::fs::symlink;

use decant_api::MigrationId;
use decant_api::agent::IncomingDomain;
use decant_libvirt::{Domain, DomainXml, State};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::definition::Stamp;
use crate::destination::fleeting::is_claimed;
use crate::guest_state::state_copies;
use crate::guest_state::state_copies::files_of;
use crate::recovery::aside_definition;
use crate::recovery::left_behind;
use crate::start_blocker::{self, forget_note, managed_save_of, note_of, sync};
use crate::{ArrivingDisks, Libvirt, with_room};

/// Keeps a verdict on one move from removing the note of the next.
static LOCK: Mutex<()> = Mutex::new(());

/// A move to this host whose guest may be here, or on its source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The move.
    pub id: MigrationId,
    /// The domain's name.
    pub name: String,
    /// The domain's UUID.
    pub uuid: String,
    /// The host that has the verdict.
    pub source: String,
    /// Where to ask that host, if no controller has ordered the move.
    pub address: Option<IpAddr>,
    /// Whether the host had a definition before, and the move brings no file for it. Such a definition
    /// stays whatever the verdict is.
    is_hosts_own: bool,
}

impl Doubt {
    /// Of a move that has yet to be prepared.
    pub fn of(
        domain: &Domain,
        incoming: &IncomingDomain,
        disks: &ArrivingDisks,
        address: Option<IpAddr>,
    ) -> io::Result<Self> {
        let xml = DomainXml::parse(&incoming.offer.xml).map_err(io::Error::other)?;
        let brings_files = !(files_of(&xml).is_empty() && disks.local.copied.is_empty());
        Ok(Self {
            id: incoming.attempt.id,
            name: domain.name.clone(),
            uuid: domain.uuid.to_string(),
            source: incoming.attempt.source.clone(),
            address,
            is_hosts_own: is_defined(domain)? && !brings_files,
        })
    }

    /// Raises the blocker, with this note. Call it after Prepare, which refuses a namesake's domain.
    pub fn raise(&self) -> io::Result<()> {
        let (_lock, domain) = (LOCK.lock(), self.domain()?);
        start_blocker::raise(&domain)?;
        // A name can be too long for a managed save image, and so for a blocker.
        if !managed_save_of(&domain).is_dir() {
            return Ok(());
        }
        let note = serde_json::to_string(self)?;
        forget_note(&domain);
        with_room(|| symlink(&note, note_of(&domain)))?;
        let is_lasting = is_defined(&domain)? || state_copies::has_arrived(domain.uuid);
        if is_lasting { sync(&domain) } else { Ok(()) }
    }

    /// Whether the domain has a QEMU here, as while its move is under way.
    pub fn has_qemu(&self) -> bool {
        self.domain().and_then(|domain| crate::find_qemu(&domain)).is_ok_and(|qemu| qemu.is_some())
    }

    fn domain(&self) -> io::Result<Domain> {
        Ok(Domain { name: self.name.clone(), uuid: self.uuid.parse().map_err(io::Error::other)? })
    }
}

/// The doubts of all moves to this host, those under way too.
pub fn all() -> Vec<Doubt> {
    start_blocker::notes().collect()
}

/// The doubts that their moves have left open.
pub fn open() -> Vec<Doubt> {
    let is_open = |doubt: &Doubt| doubt.domain().is_ok_and(|domain| !is_claimed(&domain));
    all().into_iter().filter(is_open).collect()
}

impl Libvirt {
    /// Acts on the verdict on a move that is [`open`]. It may be repeated.
    ///
    /// If the VM `is_elsewhere`, the definition is set aside. The disks keep their names until the domain
    /// next comes here. Otherwise the domain may be started.
    pub fn settle_doubt(&self, doubt: &Doubt, is_elsewhere: bool) -> io::Result<()> {
        let (lock, domain) = (LOCK.lock(), doubt.domain()?);
        if !all().contains(doubt) {
            return Ok(());
        }
        let mut connection = self.connect().map_err(io::Error::other)?;
        if !is_elsewhere {
            left_behind::forget_arrival(domain.uuid);
        } else if connection.is_active(&domain).map_err(io::Error::other)? {
            return Err(io::Error::other("the domain is active on this host; destroy it first"));
        } else if !doubt.is_hosts_own {
            let title = "Its guest runs on another host; see `decant doctor`";
            aside_definition::retire(&mut connection, &domain, title)?;
            state_copies::conclude_arrival(domain.uuid, false)?;
        }
        tracing::info!(vm = domain.name, is_elsewhere, "a move in doubt has its verdict");
        forget_note(&domain);
        drop(lock);
        // Something else may still need the blocker.
        self.tidy_disks();
        sync(&domain)
    }

    /// Drops the notes that need no verdict: the domain has no definition here, as after a power cut, and
    /// no state that may be its newest; or it runs here, or its move is among those that `never_ran`.
    pub fn drop_idle_doubts(&self, never_ran: impl Fn(MigrationId) -> bool) -> io::Result<()> {
        let _lock = LOCK.lock();
        for doubt in open() {
            let domain = doubt.domain()?;
            let state = self.connect().and_then(|mut connection| connection.state(&domain));
            let is_unknown = state.as_ref().is_err_and(decant_libvirt::Error::is_no_domain);
            if is_unknown && !is_defined(&domain)? && !state_copies::may_be_newest(domain.uuid)
                || matches!(state, Ok(State::Running))
                || never_ran(doubt.id)
            {
                forget_note(&domain);
            }
        }
        Ok(())
    }
}

fn is_defined(domain: &Domain) -> io::Result<bool> {
    Ok(Stamp::of(domain).map_err(io::Error::other)? != Stamp::Absent)
}
