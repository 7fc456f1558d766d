//! An arriving domain's autostart, which a tenant can turn off from before the guest runs, and which no boot
//! obeys until the move has completed.
//!
//! libvirt takes a domain for autostarted if its link leads to its definition. So for the time of the move
//! that link goes by way of `/run`. It then outlives libvirtd, and leads nowhere after a power cut.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

use decant_libvirt::{Connection, Domain};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::definition::{self, AUTOSTART_DIR, file_of};
use crate::durable::{entries, unless_missing};

const DIRECTORY: &str = "/run/libvirt/decant-autostart";

/// Where an arriving domain has its autostart from. Any later change is a tenant's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Origin {
    /// The host's own definition had it.
    Host,
    /// The move has [lent](lend) it, and takes it back unless it completes.
    Move,
}

/// Call it before [`lend`].
pub(super) fn origin(domain: &Domain) -> Origin {
    if link_of(domain).exists() { Origin::Host } else { Origin::Move }
}

/// Turns autostart on until the next boot. It syncs nothing, and may be repeated.
pub(super) fn lend(connection: &mut Connection, domain: &Domain) -> io::Result<()> {
    let detour = detour_of(domain);
    fs::create_dir_all(DIRECTORY)?;
    if !detour.is_symlink() {
        symlink(file_of(domain), &detour)?;
    }
    // libvirtd makes its link only on a change, and only where there is none.
    connection.set_autostart(domain, false).map_err(io::Error::other)?;
    unless_missing(fs::remove_file(link_of(domain)))?;
    connection.set_autostart(domain, true).map_err(io::Error::other)?;
    redirect(domain, &detour)
}

/// Makes what is left of [`lend`] outlast a boot. The caller syncs the directory.
pub(super) fn make_lasting(domain: &Domain) -> io::Result<()> {
    if is_lent(&link_of(domain)) {
        redirect(domain, &file_of(domain))?;
    }
    unless_missing(fs::remove_file(detour_of(domain)))
}

/// Undoes [`lend`], unless [`make_lasting`] has followed it.
pub(super) fn take_back(connection: &mut Connection, domain: &Domain) -> io::Result<()> {
    if detour_of(domain).is_symlink() {
        definition::set_autostart(connection, domain, false).map_err(io::Error::other)?;
        fs::remove_file(detour_of(domain))?;
    }
    Ok(())
}

/// Removes the links that a power cut has left dangling, on which `virsh autostart` would fail.
pub(super) fn remove_remains() {
    for link in entries(AUTOSTART_DIR).filter(|link| is_lent(link) && !link.exists()) {
        _ = fs::remove_file(link);
    }
}

/// Has the domain's link lead to `target`, unless a tenant has removed that link.
fn redirect(domain: &Domain, target: &Path) -> io::Result<()> {
    let (link, draft) =
        (link_of(domain), Path::new(AUTOSTART_DIR).join(format!("{}.draft", domain.uuid)));
    unless_missing(fs::remove_file(&draft))?;
    symlink(target, &draft)?;
    let swapped = match renameat_with(CWD, &draft, CWD, &link, RenameFlags::EXCHANGE) {
        // Some file systems take no flags.
        Err(Errno::INVAL) if link.is_symlink() => fs::rename(&draft, &link),
        Err(Errno::INVAL | Errno::NOENT) => Ok(()),
        swapped => Ok(swapped?),
    };
    swapped.and(unless_missing(fs::remove_file(draft)))
}

fn is_lent(link: &Path) -> bool {
    link.read_link().is_ok_and(|target| target.starts_with(DIRECTORY))
}

fn link_of(domain: &Domain) -> PathBuf {
    Path::new(AUTOSTART_DIR).join(format!("{}.xml", domain.name))
}

fn detour_of(domain: &Domain) -> PathBuf {
    Path::new(DIRECTORY).join(domain.uuid.to_string())
}
