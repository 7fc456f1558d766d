//! The disks that guests have left behind, and their removal once a controller knows them to be outgrown.

use std::io;
use std::path::Path;

use decant_api::cleaning::{OldDisk, RemoveOldDisk, SetAsideFile};
use decant_libvirt::Domain;
use decant_vmm::storage::Storage;

use super::register::{self, Left, Register};
use super::upkeep::refresh_stock;
use super::{files, now_ms};
use crate::Libvirt;
use crate::inventory::users::users;
use crate::ledger::LeftDisk;
use crate::recovery::files_in_doubt;
use crate::storage::copies::long_reads::write_stamp;
use crate::storage::files::own_files::{OwnFiles, SetAside, set_aside_files};

/// Why a file that was set aside is not removed.
#[derive(Debug, thiserror::Error)]
pub enum KeptAside {
    /// See [`files_in_doubt`].
    #[error("it is from a move that did not complete, and may be the guest's only copy")]
    InDoubt,
    /// No record has it, or has it from that move.
    #[error("it is not the disk that this move has left")]
    Unknown,
    /// It holds what no other copy does.
    #[error("it has been written to or replaced since its guest left")]
    Changed,
    /// Someone has put it to use.
    #[error("the domain `{0}` names it")]
    Named(String),
    /// A program reads or writes it.
    #[error("a process has it open")]
    Open,
    /// The storage or libvirt has failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Call it once a disk is set aside, and is as its guest has left it. A repeat keeps the first note.
pub(super) fn note(domain: &Domain, disk: &LeftDisk) -> io::Result<()> {
    let (Some(left_by), Ok(write_stamp)) = (disk.left_by, write_stamp(&disk.aside)) else {
        return Ok(());
    };
    let (file, path, place) = (disk.aside.clone(), disk.at.path.clone(), disk.at.place.clone());
    register::update(domain, |register| {
        if register.left.iter().all(|left| left.file != file) {
            register.left.push(Left { file, path, place, write_stamp, left_by, left_ms: now_ms() });
        }
    })
}

/// Every disk that has been left, with its domain.
fn all() -> impl Iterator<Item = (Domain, Left)> {
    register::all().flat_map(|(domain, Register { left, .. })| {
        left.into_iter().map(move |left| (domain.clone(), left))
    })
}

impl Libvirt {
    /// The files that are set aside on this host.
    pub fn list_set_aside(&self) -> io::Result<Vec<SetAsideFile>> {
        let (all, in_doubt) = (Vec::from_iter(all()), files_in_doubt());
        let describe = |SetAside { path, bytes, .. }| {
            let known = all.iter().find(|(_, left)| left.file == path);
            let why_kept = match known {
                _ if in_doubt.contains(&path) => Some(KeptAside::InDoubt),
                known => known.and_then(|(_, left)| self.check_removable(left).err()),
            };
            let disk = known.map(|(domain, left)| OldDisk {
                vm: domain.name.clone(),
                uuid: domain.uuid.to_string(),
                path: left.path.display().to_string(),
                left_by: left.left_by,
                age_ms: now_ms().saturating_sub(left.left_ms),
            });
            let why_kept = why_kept.map(|why| why.to_string());
            SetAsideFile { path: path.display().to_string(), bytes, disk, why_kept }
        };
        Ok(set_aside_files()?.into_iter().map(describe).collect())
    }

    /// Removes an old disk for good. One that is gone already is no error.
    pub fn remove_old_disk(&self, order: &RemoveOldDisk) -> Result<(), KeptAside> {
        let file = Path::new(&order.path);
        let is_meant =
            |(_, left): &(Domain, Left)| left.file == file && left.left_by == order.left_by;
        let Some((domain, left)) = all().find(is_meant) else {
            return if file.try_exists()? { Err(KeptAside::Unknown) } else { Ok(()) };
        };
        if files_in_doubt().contains(&left.file) {
            return Err(KeptAside::InDoubt);
        } else if file.try_exists()? {
            self.check_removable(&left)?;
            OwnFiles::of_host().remove(file)?;
            tracing::info!(vm = domain.name, ?file, "removed an old disk");
        }
        register::update(&domain, |register| register.left.retain(|left| left.file != file))?;
        refresh_stock();
        Ok(())
    }

    fn check_removable(&self, left: &Left) -> Result<(), KeptAside> {
        let storage = Storage::spawn()?;
        let (handle, stat) =
            files::find(&storage, &left.file, &left.place).ok_or(KeptAside::Changed)?;
        let mut connection = self.connect().map_err(io::Error::other)?;
        if let Some(user) = users(&mut connection, &left.file, Some(&stat), false)?.pop() {
            Err(KeptAside::Named(user.name))
        } else if files::is_open(&storage, handle)? {
            Err(KeptAside::Open)
        } else if write_stamp(&left.file)? != left.write_stamp {
            Err(KeptAside::Changed)
        } else {
            Ok(())
        }
    }
}
