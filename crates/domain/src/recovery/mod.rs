//! Sees to what a move, a crash or a power cut has left of a domain. [The machine](crate::machine::recovery)
//! decides, from the domain's [ledger], and [`runner`] takes its steps.

pub(crate) mod aside_definition;
pub(crate) mod away;
pub(crate) mod claim;
pub(crate) mod notes;
mod runner;
pub(crate) mod stale_disks;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use decant_api::MigrationId;
use decant_libvirt::Domain;

use self::claim::{PASSES, is_claimed};
use crate::destination::fleeting;
use crate::ledger::{self, Asked, Entry, Ledger, Standing, reserve};
use crate::storage::copies::space::Booking;
use crate::storage::files::own_files::OwnFiles;
use crate::storage::images::bitmap_storage::spares;
use crate::storage::kept::{recordings, upkeep};
use crate::storage::network::snapshots;
use crate::{Libvirt, start_blocker};

/// A move whose end on this host depends on what its other host knows.
#[derive(Clone, Debug)]
pub struct Unsettled {
    /// The move.
    pub id: MigrationId,
    /// Its domain.
    pub domain: Domain,
    /// This host's part in it.
    pub role: Role,
}

/// One end of a move that is [`Unsettled`].
#[derive(Clone, Debug)]
pub enum Role {
    /// The definition stays, with its autostart off, until the destination says whether the guest has left.
    Source(Option<Asked>),
    /// The domain cannot start until the `source` says what became of its own copy.
    Destination {
        /// That host's name.
        source: String,
        /// Where to ask it, if no controller has ordered the move.
        address: Option<IpAddr>,
    },
}

impl Unsettled {
    /// Whether this host has yet to set aside the files that the guest has left.
    pub fn has_stale_files(&self) -> bool {
        ledger::read(self.domain.uuid).is_ok_and(|ledger| ledger.has_stale_files())
    }

    /// Whether the proxy's caller has deleted all that a departure has left here, as a cloud does once it has
    /// recorded a lost guest on the destination. The host then has no more of it than after a completed move.
    pub fn is_cleared_by_caller(&self) -> bool {
        let is_gone = |path: &PathBuf| path.try_exists().is_ok_and(|exists| !exists);
        let leaving = ledger::read(self.domain.uuid).ok().and_then(|ledger| ledger.departure);
        leaving.is_some_and(|leaving| {
            (leaving.id == Some(self.id) && leaving.is_callers && leaving.has_left.is_none())
                && (leaving.saved.is_none() && leaving.state.is_empty())
                && !leaving.disks.is_empty()
                && is_gone(&crate::definition::file_of(&self.domain))
                && leaving.disks.iter().all(|disk| is_gone(&disk.aside) && is_gone(&disk.at.path))
        })
    }
}

/// Departures that are under way are among them, and arrivals that another process has in hand.
pub fn unsettled() -> Vec<Unsettled> {
    let mut all = Vec::new();
    for (domain, ledger) in ledger::all() {
        if let Some(leaving) = &ledger.departure {
            let role = Role::Source(leaving.asked.clone());
            all.extend(leaving.id.map(|id| Unsettled { id, domain: domain.clone(), role }));
        }
        // Without either, its Prepare has failed.
        if let Some(doubt) = ledger.doubt().filter(|_| !is_claimed(domain.uuid))
            && (start_blocker::is_up(&domain) || doubt.brings_files)
        {
            let role = Role::Destination { source: doubt.source.clone(), address: doubt.address };
            all.push(Unsettled { id: doubt.id, domain, role });
        }
    }
    all
}

/// What has been set aside for guests that are not known to have arrived elsewhere.
pub fn files_in_doubt() -> Vec<PathBuf> {
    let mut files = Vec::new();
    for leaving in ledger::all().filter_map(|(_, ledger)| ledger.departure) {
        if leaving.has_left != Some(true) {
            files.extend(leaving.disks.into_iter().map(|disk| disk.aside));
        }
        files.extend(leaving.state.into_iter().map(|file| file.aside));
        if let Some((definition, checkpoints)) = leaving.saved {
            files.extend(checkpoints.into_iter().chain([definition]));
        }
    }
    files
}

/// Whether an arrival keeps the domain from starting.
pub(crate) fn are_starts_blocked(domain: &Domain) -> bool {
    let is_open = |ledger: Ledger| ledger.arrival.is_some_and(|to| to.stage != Standing::Unused);
    start_blocker::is_up(domain) && ledger::read(domain.uuid).is_ok_and(is_open)
}

impl Libvirt {
    /// Acts on the word that a move's guest `is_elsewhere`, or is this host's. It may be repeated.
    pub fn hear(&self, unsettled: &Unsettled, is_elsewhere: bool) -> io::Result<()> {
        let Unsettled { id, domain, role } = unsettled;
        let _pass = PASSES.lock(domain.uuid);
        if is_elsewhere
            && matches!(role, Role::Destination { .. })
            && self.connect().and_then(|mut to| to.is_active(domain)).map_err(io::Error::other)?
        {
            return Err(io::Error::other("the domain is active on this host; destroy it first"));
        }
        tracing::info!(vm = domain.name, is_elsewhere, "a move in doubt has its verdict");
        ledger::append(domain, Entry::Word { id: *id, is_elsewhere })?;
        runner::pass(self, domain).map_err(io::Error::other)
    }

    /// Does what is left to do for a domain. What fails is left to [`Self::tidy_all`].
    pub(crate) fn tidy(&self, domain: &Domain) {
        let _pass = PASSES.lock(domain.uuid);
        if let Err(error) = runner::pass(self, domain) {
            tracing::warn!(vm = domain.name, %error, "cannot clear up after a move; trying again");
        }
    }

    /// Call it before a domain comes back. What it has left here would otherwise be set aside once its
    /// new QEMU has ended, and its definition with that.
    pub(crate) fn finish_last_departure(&self, domain: &Domain) -> io::Result<()> {
        self.tidy(domain);
        match ledger::read(domain.uuid)?.has_stale_files() {
            true => Err(io::Error::other("the copy that last left this host has yet to end")),
            false => Ok(()),
        }
    }

    /// Clears up after every domain, but leaves nearly all to a move that `is_in_hand` by that name. With
    /// nothing to do, it asks nothing of libvirt.
    pub fn tidy_all(&self, is_in_hand: impl Fn(&str) -> bool) {
        if !ledger::migration::retry() {
            return;
        }
        let unnamed = ledger::uuids().chain(fleeting::expected()).chain(away::uuids());
        let mut names = BTreeMap::from_iter(unnamed.map(|uuid| (uuid, String::new())));
        let mut blocked = start_blocker::names();
        blocked.retain(|name| !is_in_hand(name));
        let mut needed = Vec::new();
        for (domain, ledger) in ledger::all() {
            needed.extend(
                (ledger.blocks_starts() || ledger.needs_mark()).then(|| domain.name.clone()),
            );
            names.insert(domain.uuid, domain.name);
        }
        // A power cut can bring a blocker back after its ledger has gone.
        blocked.retain(|name| !needed.contains(name));
        let known = (!blocked.is_empty()).then(|| self.connect()?.all_domains());
        for (known, name) in
            known.iter().flatten().flat_map(|known| blocked.iter().map(move |name| (known, name)))
        {
            match known.iter().find(|domain| domain.name == *name) {
                Some(domain) => _ = names.insert(domain.uuid, name.clone()),
                None => _ = start_blocker::lower(name),
            }
        }
        for (uuid, name) in names {
            let domain = Domain { name, uuid };
            if !is_in_hand(&domain.name) {
                self.tidy(&domain);
                continue;
            }
            let _pass = PASSES.lock(uuid);
            if let Err(error) = runner::set_disks_aside_early(self, &domain) {
                tracing::warn!(vm = domain.name, %error, "cannot set its disks aside; trying again");
            }
        }
        fleeting::remove_remains();
        // A seed is in its register before it is listed as a partial copy, or while its move writes it.
        let seeds = LazyCell::new(upkeep::seed_files);
        let is_wanted = |file: &Path| Booking::is_written(file) || seeds.contains(file);
        let tidied = (self.tidy_seeds())
            .and(OwnFiles::of_host().remove_partial_copies(is_wanted))
            .and(recordings::tidy(self).map_err(io::Error::other))
            .and(spares::use_up_stored(self))
            .and(snapshots::sweep(self))
            .and(stale_disks::convert_old_claims(self));
        if let Err(error) = tidied {
            tracing::warn!(%error, "cannot clear up after copies of disks; trying again");
        }
        _ = reserve::refill();
    }
}
