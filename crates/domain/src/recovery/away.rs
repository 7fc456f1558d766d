//! Keeps a host from starting a guest that it has given up, for as long as that guest is away.
//!
//! The [start blocker](crate::start_blocker) covers a move, but cannot stay: it goes by the domain's name, and
//! libvirt neither undefines a domain that has one nor lets it come back. So recovery makes a *mark* before it
//! lowers the blocker. The mark is an empty file, named by the domain's UUID. libvirt's hook then refuses every
//! start of that UUID but an incoming migration, with or without an agent or a definition. A destination has
//! the same mark while it lacks some of the guest's files.
//!
//! Only the agent writes ledgers. So an operator [reclaims](Libvirt::reclaim) a guest by a second file beside the mark,
//! which recovery acts on. See `journal/one-owner.md`.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use decant_libvirt::{Domain, Uuid};

use super::claim::{Claim, PASSES};
use crate::definition::file_of;
use crate::durable::{self, PUBLIC, entries, unless_missing};
use crate::ledger::reserve::with_room;
use crate::ledger::{Blank, Entry};
use crate::{Libvirt, STATUS_DIR, find_qemu, ledger};

/// `packaging/libvirt-hook` has these three paths too.
const MARKS: &str = "/var/lib/libvirt/decant/away";
const HOOK: &str = "/etc/libvirt/hooks/qemu.d/decant";
const HOOK_HAS_RUN: &str = "/var/lib/libvirt/decant-hook-ran";

const RECLAIM_TIMEOUT: Duration = Duration::from_secs(60);
const RECLAIM_INTERVAL: Duration = Duration::from_millis(50);

/// Why a host gives up no guest.
#[derive(Debug, thiserror::Error)]
pub enum HookError {
    /// Or it is not executable.
    #[error(
        "this host lacks decant's hook for libvirt, so it could start a guest that has left; install \
         `libvirt-hook` as {HOOK}, executable, and reload libvirtd"
    )]
    Missing,
    /// It does not look for marks.
    #[error(
        "{HOOK} is not of this release, so this host could start a guest that has left; replace it with \
         this release's `libvirt-hook`"
    )]
    Outdated,
}

/// Why an operator's word has not given a guest back to this host.
#[derive(Debug, thiserror::Error)]
pub enum ReclaimError {
    /// Several domains of that name have left.
    #[error("several guests of that name have left this host; give one's UUID instead: {0}")]
    Ambiguous(String),
    /// The word could not be written.
    #[error("cannot write to {MARKS}: {0}; use sudo")]
    Unwritten(#[from] io::Error),
    /// The word has been withdrawn.
    #[error("the agent has not given the guest back; start the agent, or see its log")]
    Unheard,
}

impl Libvirt {
    /// Fails unless this host has the hook that heeds the marks.
    pub fn check_hook() -> Result<(), HookError> {
        let is_executable = |hook: fs::Metadata| hook.permissions().mode() & 0o111 != 0;
        match fs::read_to_string(HOOK) {
            Ok(_) if !fs::metadata(HOOK).is_ok_and(is_executable) => Err(HookError::Missing),
            Ok(text) if text.contains(MARKS) => Ok(()),
            Ok(_) => Err(HookError::Outdated),
            Err(_) => Err(HookError::Missing),
        }
    }

    /// An operator's word that a guest which has left this host runs nowhere else, and is this host's again. It
    /// returns once the agent has put its files back. `false` if no such guest has that name or UUID, or if it
    /// has a QEMU here or an arrival in doubt, or if another domain has taken its name.
    pub fn reclaim(name: &str) -> Result<bool, ReclaimError> {
        let is_meant = |domain: &Domain| domain.name == name || domain.uuid.to_string() == name;
        let away = ledger::all().filter(|(domain, ledger)| {
            is_meant(domain)
                && ledger.needs_mark()
                && ledger.doubt().is_none()
                && !has_namesake(domain)
                && find_qemu(domain).is_ok_and(|qemu| qemu.is_none())
        });
        let uuid = match Vec::from_iter(away.map(|(domain, _)| domain.uuid))[..] {
            [] => return Ok(false),
            [uuid] => uuid,
            ref all => {
                let all = Vec::from_iter(all.iter().map(Uuid::to_string));
                return Err(ReclaimError::Ambiguous(all.join(", ")));
            }
        };
        durable::replace(&word_of(uuid), b"", PUBLIC)?;
        let deadline = Instant::now() + RECLAIM_TIMEOUT;
        while (is_reclaimed(uuid) || !ledger::read(uuid)?.needs_mark() && is_marked(uuid))
            && Instant::now() < deadline
        {
            std::thread::sleep(RECLAIM_INTERVAL);
        }
        unless_missing(fs::remove_file(word_of(uuid)))?;
        match ledger::read(uuid)?.needs_mark() || is_marked(uuid) {
            true => Err(ReclaimError::Unheard),
            false => Ok(true),
        }
    }
}

/// Call it before an arrival makes these files, which recovery removes once the claim is dropped. If one
/// `is_named` by a definition here, the domain is marked: a start blocker would bar Prepare too.
pub(crate) fn enter_blanks(
    domain: &Domain,
    blanks: Vec<Blank>,
    is_named: bool,
) -> io::Result<Claim> {
    let _pass = PASSES.lock(domain.uuid);
    let claim = Claim::new(domain.uuid);
    ledger::append(domain, Entry::Making(blanks))?;
    is_named.then(|| mark(domain.uuid)).transpose().map(|_| claim)
}

/// Whether libvirtd is known to run the hook. One that was started before the hook was installed may not.
pub(super) fn is_hook_in_force() -> bool {
    Path::new(HOOK_HAS_RUN).exists() && Libvirt::check_hook().is_ok()
}

pub(super) fn is_marked(uuid: Uuid) -> bool {
    mark_of(uuid).exists()
}

/// Every domain that has a mark, or an operator's word.
pub(super) fn uuids() -> impl Iterator<Item = Uuid> {
    entries(MARKS).filter_map(|path| path.file_stem()?.to_str()?.parse().ok())
}

pub(crate) fn mark(uuid: Uuid) -> io::Result<()> {
    with_room(|| durable::replace(&mark_of(uuid), b"", PUBLIC))
}

/// The words beside the mark go too, or they would count for the guest's next departure.
pub(super) fn unmark(uuid: Uuid) -> io::Result<()> {
    let remove = |path: PathBuf| fs::remove_file(&path).and_then(|()| durable::sync_parent(&path));
    unless_missing(remove(word_of(uuid)))?;
    unless_missing(remove(return_of(uuid)))?;
    unless_missing(remove(mark_of(uuid)))
}

/// Whether the hook has seen a migration bring the guest back, and the guest run and stop.
pub(super) fn has_returned(uuid: Uuid) -> bool {
    return_of(uuid).exists()
}

/// Whether the hook has seen a migration start the QEMU that the domain has now.
pub(super) fn was_brought(uuid: Uuid) -> bool {
    Path::new(&format!("/run/libvirt/decant-brought-{uuid}")).exists()
}

pub(super) fn is_reclaimed(uuid: Uuid) -> bool {
    word_of(uuid).exists()
}

fn mark_of(uuid: Uuid) -> PathBuf {
    Path::new(MARKS).join(uuid.to_string())
}

fn return_of(uuid: Uuid) -> PathBuf {
    mark_of(uuid).with_extension("returned")
}

/// Whether libvirt has another domain of that name, or a move of one is in doubt here.
fn has_namesake(domain: &Domain) -> bool {
    let status = Path::new(STATUS_DIR).join(format!("{}.xml", domain.name));
    let is_others = |xml: String| !xml.contains(&format!("<uuid>{}</uuid>", domain.uuid));
    [status, file_of(domain)].iter().any(|file| fs::read_to_string(file).is_ok_and(is_others))
        || ledger::all()
            .any(|(other, ledger)| other.name == domain.name && ledger.doubt().is_some())
}

fn word_of(uuid: Uuid) -> PathBuf {
    mark_of(uuid).with_extension("reclaimed")
}
