//! The local files and devices into which a migration may copy a disk.
//!
//! libvirt overwrites whatever is at the disk's path. So a target must be no other domain's, and be new
//! or blank, or be [a seed](crate::storage::kept) of that very disk. A file with data is set aside if an operator or the proxy's caller has chosen its place,
//! and a new one can be made there. Any other refuses the move.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use decant_api::MigrationId;
use decant_api::disks::{Allocation, Below, Expected};
use decant_libvirt::{Connection, Domain};
use decant_vmm::disks::thin_volume::ThinVolume;
use decant_vmm::disks::{Relation, find_image, relate_to_original};
use decant_vmm::storage::{Handle, Stat, Storage};

use super::estimate::in_units;
use super::long_reads::write_stamp;
use super::occupant::Occupant;
use super::space::{Copy, pin, thin_volume};
use crate::durable::rename;
use crate::inventory::real_paths::{follow, read_header};
use crate::inventory::users::users;
use crate::ledger::{self, Place as Known};
use crate::storage::files::own_files::OwnFiles;
use crate::storage::images::qcow2::Header;
use crate::storage::images::qemu_img::{self, Alone, Contents, Medium};
use crate::storage::seed::layout;

/// A disk that a source wants to copy here.
#[derive(Clone, Debug)]
pub(crate) struct Wanted {
    pub path: PathBuf,
    /// The pool that libvirt will look for it in.
    pub pool: Option<String>,
    pub format: String,
    /// Its size as the guest sees it.
    pub bytes: u64,
    /// The space that the copy will take.
    pub space: u64,
    pub allocation: Option<Allocation>,
    pub is_encrypted: bool,
    /// How to know the source's own file or device.
    pub original: Option<Box<Expected>>,
    /// Whether that is a device which was seen to hold data.
    pub original_holds_data: bool,
    /// Whether the source can seed the copy.
    pub can_seed: bool,
    /// The moves that have brought the disk to its source.
    pub lineage: Vec<MigrationId>,
    /// Whether it must not lie on a backing file that the caller has chosen.
    pub is_flat: bool,
    /// The only image that its header may name.
    pub below: Option<Below>,
    /// The proven backing file for a new overlay, and its format.
    pub backing: Option<(PathBuf, String)>,
}

/// What is at a target's path before the copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    /// Nothing, or an [`Obstacle`]. The agent makes the file.
    Missing,
    /// The same, but a seed takes the new file's place.
    Seeded,
    /// A file that reads as zeros. A failed copy removes it, as it does a new one.
    BlankFile,
    /// A device or file that the agent could not make anew, or what the proxy's caller has given the copy. It
    /// keeps its name, and is never removed.
    Given,
}

/// A file at a target's path that gives way to a new one.
#[derive(Clone, Copy, Debug)]
enum Obstacle {
    /// A copy of this domain's disk that a power cut has left, or that its definition here or the proxy's
    /// caller names. It is set aside.
    OldCopy,
    /// A blank image of another size or version, or whose backing file may not be the one that is wanted, or
    /// that was laid out for an earlier move. It is removed.
    UnfitBlank,
}

/// A seed that may be overwritten with the disk that is wanted.
#[derive(Clone, Debug)]
pub(crate) struct OlderCopy {
    pub file: PathBuf,
    /// Set if it provably has the disk's contents of that version, or later ones.
    pub version: Option<MigrationId>,
    /// Its [`write_stamp`] from before that was found.
    pub write_stamp: String,
    /// The backing file that its header names, and in what format.
    pub backing: Option<(PathBuf, String)>,
}

/// A place that has passed the checks.
#[derive(Clone, Debug)]
pub(crate) struct Target {
    pub wanted: Wanted,
    /// Its path with no link in it.
    pub real: PathBuf,
    pub place: Place,
    /// The file or device, once there is one.
    pub found: Option<Stat>,
    /// Its [`write_stamp`] when it was last known to be blank.
    blank_at: Option<String>,
    has_bitmaps: bool,
    obstacle: Option<Obstacle>,
    /// Whether it is an overlay that has nothing of its own.
    pub is_empty_overlay: bool,
    /// The backing file that its header names, and in what format, if it stays as it is.
    pub lies_on: Option<(PathBuf, String)>,
    /// Whether a definition of the domain's on this host names it.
    pub is_named: bool,
    /// Set if the copy starts from a seed.
    pub older: Option<OlderCopy>,
}

impl Target {
    /// Changes nothing. `is_ordered` is for the proxy's caller, who has chosen this host and path.
    pub fn check(
        storage: &Storage,
        (libvirt, domain): (&mut Connection, &Domain),
        wanted: Wanted,
        is_ordered: bool,
    ) -> io::Result<Self> {
        let (real, found) = follow(storage, &wanted.path)?;
        let found = found.map(|_| find_image(storage, &wanted.path)).transpose()?;
        let users = users(libvirt, &wanted.path, found.as_ref().map(|it| &it.1), false)?;
        if let Some(Domain { name, .. }) = users.iter().find(|it| it.uuid != domain.uuid) {
            let why = format!("the domain `{name}` uses it; give one of them another path");
            return Err(io::Error::other(why));
        }
        let is_named = !users.is_empty();
        let may_be_slice = wanted.allocation.is_none_or(|allocation| allocation.is_slice);
        let may_be_larger = wanted.format == "raw"
            && (may_be_slice
                || !wanted.is_encrypted
                    && libvirt.can_slice_devices().map_err(io::Error::other)?);
        let target = Self::judge(
            storage,
            domain,
            wanted,
            (real, found),
            (is_ordered, is_named, may_be_larger),
        );
        target.map(|target| Self { is_named, ..target })
    }

    /// The rest of [`Self::check`], for what it has `found` at the `real` path, which no other domain names.
    fn judge(
        storage: &Storage,
        domain: &Domain,
        wanted: Wanted,
        (real, found): (PathBuf, Option<(Handle, Stat)>),
        (is_ordered, is_named, may_be_larger): (bool, bool, bool),
    ) -> io::Result<Self> {
        let refuse = |reason: String| Err(io::Error::other(reason));
        let Wanted { path, format, bytes, .. } = &wanted;
        let Some((file, stat)) = found else {
            if !wanted.can_be_made() && !is_ordered {
                let kind = if wanted.is_encrypted { "encrypted" } else { format };
                return refuse(format!("it does not exist; make it, {kind}, with {bytes} bytes"));
            }
            storage.find(path.parent().unwrap_or(path))?;
            let place = if is_ordered { Place::Given } else { Place::Missing };
            return Ok(Self::vacant(wanted, real, place, None));
        };
        // A controller of 39a7c91 drops it.
        let Some(original) = &wanted.original else {
            return refuse(
                "it exists, and nothing tells it from the source's own; upgrade the controller"
                    .into(),
            );
        };
        let relation = relate_to_original(storage, (file, &stat), original)?;
        if relation == Relation::Same {
            return refuse(
                "it seems to be the source's own file or device, which a copy would erase; list \
                 shared storage in `directories`, and not in `local_directories`"
                    .into(),
            );
        }
        let blank_at = Some(write_stamp(&real)?);
        let (start, is_device) = (&read_header(storage, file)?, stat.is_device());
        let occupant = Occupant {
            medium: Medium::local(path, is_device),
            format,
            is_encrypted: wanted.is_encrypted,
            may_be_open: is_ordered,
            start,
        };
        let header = occupant.header();
        // A definition of this very domain that names the place is an operator's word for it.
        let is_vouched = is_ordered || is_named;
        if !is_vouched && wanted.can_be_made() && is_stranded(domain, &real, &stat)? {
            return Ok(Self::vacant(wanted, real, Place::Missing, Some(Obstacle::OldCopy)));
        }
        // A file that is mounted by itself cannot be renamed.
        let directory = storage.cached_stat(storage.find(real.parent().unwrap_or(&real))?)?;
        let is_replaceable = !is_device && directory.mount == stat.mount && wanted.can_be_made();
        // The caller's copy may leave out what the overlay that it has chosen lies on.
        let keeps_backing = is_ordered && !wanted.is_flat;
        let backing = occupant.backing().filter(|_| keeps_backing);
        if relation == Relation::Unknown {
            check_contents_differ(&wanted, &occupant)?;
        } else if is_replaceable && layout::is_unused(&real) {
            let wanted = Wanted { backing, ..wanted };
            return Ok(Self::vacant(wanted, real, Place::Missing, Some(Obstacle::UnfitBlank)));
        } else if !is_replaceable {
            let advice = match is_device && format == "raw" && !wanted.is_encrypted {
                true => "if nobody needs it, zero it",
                false => {
                    "if nobody needs it, zero it, and make a new image there with `qemu-img create`"
                }
            };
            check_blank(&occupant, advice)?;
        } else if !is_vouched {
            let advice = "if nobody needs it, remove the file, or define this domain here to have it set aside";
            check_blank(&occupant, advice)?;
        } else if !occupant.is_plainly_blank() {
            let wanted = Wanted { backing, ..wanted };
            return Ok(Self::vacant(wanted, real, Place::Missing, Some(Obstacle::OldCopy)));
        }
        let has_bitmaps = !is_ordered && header.has_removable_bitmaps()?;
        let place = if is_replaceable && !is_ordered { Place::BlankFile } else { Place::Given };
        let is_empty_overlay = header.has_backing_file();
        // A raw disk may be a slice of its file or device.
        let size = occupant.bytes()?;
        let fits = size == *bytes
            || size > *bytes && (format == "raw" && is_ordered || may_be_larger && !is_replaceable);
        // It cannot tell zeros from what was never written, so a backing file could later show through.
        let loses_zeros = format == "qcow2" && !header.is_version_3() && !keeps_backing;
        if is_replaceable && (!fits || loses_zeros || is_empty_overlay && !keeps_backing) {
            return Ok(Self::vacant(
                Wanted { backing, ..wanted },
                real,
                Place::Missing,
                Some(Obstacle::UnfitBlank),
            ));
        } else if !fits {
            return refuse(format!("it has {size} bytes; make it anew, with {bytes}"));
        } else if loses_zeros {
            return refuse(
                "it is no qcow2 image of version 3; make it anew, with `compat=1.1`".into(),
            );
        }
        let lies_on = occupant.backing().map(|it| (path.with_file_name(it.0), it.1));
        if !is_ordered && format == "qcow2" && header.is_encrypted() != wanted.is_encrypted {
            let kind = if wanted.is_encrypted { "an encrypted" } else { "a plain" };
            return refuse(format!("the disk needs {kind} image; make it anew"));
        }
        // A space of the disk's full size stands for one that could not be measured.
        if is_device && format == "qcow2" && wanted.space != *bytes {
            let (room, needed) = (occupant.medium.image("raw").bytes()?, wanted.space);
            if room < needed {
                return refuse(format!(
                    "it has {room} bytes, and the image needs {needed}; extend it"
                ));
            }
        }
        let space = wanted.space_in(header.options().map_or(0, |own| own.unit_bytes()));
        Ok(Self {
            wanted: Wanted { space, ..wanted },
            real,
            place,
            found: Some(stat),
            blank_at,
            has_bitmaps,
            obstacle: None,
            is_empty_overlay,
            lies_on,
            is_named,
            older: None,
        })
    }

    fn vacant(wanted: Wanted, real: PathBuf, place: Place, obstacle: Option<Obstacle>) -> Self {
        Self {
            wanted,
            real,
            place,
            found: None,
            blank_at: None,
            has_bitmaps: false,
            obstacle,
            is_empty_overlay: false,
            lies_on: None,
            is_named: false,
            older: None,
        }
    }

    /// Has a seed take the place of the new file.
    pub fn take_older(&mut self, older: OlderCopy) {
        (self.place, self.older) = (Place::Seeded, Some(older));
    }

    /// Fails unless the header that the copy will have leads to the image on which it is made.
    pub fn check_header(&self, storage: &Storage) -> io::Result<()> {
        let Wanted { path, backing, below: Some(below), .. } = &self.wanted else { return Ok(()) };
        let named = match self.lies_on.as_ref().or(backing.as_ref()) {
            Some((base, format)) => {
                let base = path.with_file_name(base);
                // The check of QEMU's connections sees to an image on the network.
                let right = below.path.as_ref().map(|it| find_image(storage, it)).transpose()?;
                let is_right = |right: (_, Stat)| {
                    find_image(storage, &base).is_ok_and(|it| it.1.is_same(&right.1))
                };
                if *format == below.format && right.is_none_or(is_right) {
                    return Ok(());
                }
                format!("`{}`, as {format}", base.display())
            }
            None if below.is_needed => "no backing file".into(),
            None => return Ok(()),
        };
        let base = below.path.as_ref().map_or("BASE".into(), |it| it.display().to_string());
        Err(io::Error::other(format!(
            "the guest would follow its header, which names {named}; make it anew, with \
             `qemu-img create -f qcow2 -F {} -b {base}`",
            below.format
        )))
    }

    /// What to book for it. A device takes nobody's space, unless it is a thin volume.
    pub fn copy(&self) -> io::Result<Option<Copy>> {
        let mut bytes = self.wanted.space;
        let counted = match self.found {
            Some(stat) if stat.is_device() => {
                let Some(volume) = thin_volume(&pin(&self.real)?)? else { return Ok(None) };
                bytes = self.wanted.space_on(&volume);
                &self.real
            }
            Some(_) => &self.real,
            None if let Some(older) = &self.older => &older.file,
            None => self.real.parent().unwrap_or(&self.real),
        };
        Ok(Some(Copy { path: self.real.clone(), partial: None, file: pin(counted)?, bytes }))
    }

    /// Gets the place ready for QEMU.
    pub fn claim(&mut self, storage: &Storage, libvirt: &mut Connection) -> io::Result<()> {
        let Wanted { path, pool, format, backing, .. } = &self.wanted;
        let old = self.obstacle.map(|_| fs::metadata(&self.real)).transpose()?;
        match self.obstacle {
            Some(Obstacle::OldCopy) => {
                let name = OwnFiles::of_host().set_aside(&self.real)?;
                tracing::warn!(path = ?name, "set aside an earlier copy of an arriving disk");
            }
            Some(Obstacle::UnfitBlank) => fs::remove_file(&self.real)?,
            None => {}
        }
        if matches!(self.place, Place::Missing | Place::Seeded) {
            let new = match &self.older {
                Some(older) => {
                    rename(&older.file, &self.real).and_then(|()| File::open(&self.real))?
                }
                None => {
                    let new = File::options()
                        .write(true)
                        .create_new(true)
                        .mode(0o600)
                        .open(&self.real)?;
                    let made = self.wanted.make(&self.real);
                    made.inspect_err(|_| _ = fs::remove_file(&self.real)).map(|()| new)?
                }
            };
            // A cloud goes on reading the images that it has made.
            if let Some(old) = old {
                fchown(&new, Some(old.uid()), Some(old.gid()))?;
                new.set_permissions(fs::Permissions::from_mode(old.mode() & 0o666))?;
            }
            self.blank_at = Some(write_stamp(&self.real)?);
            self.is_empty_overlay = backing.is_some();
            self.found = Some(find_image(storage, path)?.1);
            pool.iter().try_for_each(|it| libvirt.refresh_pool(it)).map_err(io::Error::other)?;
        }
        if let Some(stat) = self.found.filter(|_| self.has_bitmaps) {
            let failed = |error| io::Error::other(format!("its old bitmaps stay: {error}"));
            Alone::new(path, format, stat.is_device()).remove_bitmaps().map_err(failed)?;
        }
        Ok(())
    }

    /// Gives a blank qcow2 file the clusters of the source's `outline`. Call it just before Prepare.
    pub fn lay_out(&mut self, outline: &[[u64; 2]]) -> io::Result<()> {
        let is_file = self.found.is_some_and(|found| !found.is_device());
        let is_blank =
            is_file && self.older.is_none() && self.blank_at == Some(write_stamp(&self.real)?);
        if is_blank && self.wanted.format == "qcow2" && self.wanted.can_be_made() {
            layout::lay_out(&self.real, outline, self.wanted.space)?;
            self.blank_at = Some(write_stamp(&self.real)?);
        }
        Ok(())
    }

    /// Fails if someone has put data there since it was found blank: the copy would overwrite that, or let
    /// it show through. Call it after Prepare, when QEMU's locks keep others out, and before the copy.
    pub fn check_still_blank(&self, storage: &Storage) -> io::Result<()> {
        let Wanted { path, format, is_encrypted, .. } = &self.wanted;
        let (file, stat) = find_image(storage, path)?;
        let is_untouched = match &self.blank_at {
            Some(then) => *then == write_stamp(&self.real)?,
            // libvirt has just made it, and a new volume has whatever its extents last held.
            None => stat.is_device(),
        };
        if is_untouched {
            return Ok(());
        }
        let (medium, start) = (Medium::local(path, stat.is_device()), &read_header(storage, file)?);
        let occupant =
            Occupant { medium, format, is_encrypted: *is_encrypted, may_be_open: true, start };
        match occupant.is_plainly_blank() {
            true => Ok(()),
            false => Err(io::Error::other("someone wrote to it while the move was being set up")),
        }
    }

    /// Adds that many bytes to a raw file, if [`Self::claim`] has made it.
    pub fn lengthen(&self, bytes: u64) -> io::Result<()> {
        if self.place != Place::Missing || self.wanted.format != "raw" {
            return Ok(());
        }
        let file = File::options().write(true).custom_flags(libc::O_NOFOLLOW).open(&self.real)?;
        file.set_len(self.wanted.bytes.saturating_add(bytes))
    }
}

impl OlderCopy {
    /// Fails if it has been written to since it was examined.
    pub fn check_unwritten(&self) -> io::Result<()> {
        match write_stamp(&self.file)? == self.write_stamp {
            true => Ok(()),
            false => Err(io::Error::other("someone wrote to its seed just now")),
        }
    }
}

impl Wanted {
    pub fn can_be_made(&self) -> bool {
        can_be_made(&self.path, &self.format, self.is_encrypted)
    }

    /// Makes `file` a blank image for it, with its source's options.
    pub fn make(&self, file: &Path) -> io::Result<()> {
        let options = self.allocation.and_then(|allocation| allocation.qcow2);
        qemu_img::format(file, (&self.format, options), self.bytes, self.backing.as_ref())
    }

    /// The most that it takes in a place that is allocated in such units.
    fn space_in(&self, unit_bytes: u64) -> u64 {
        let counted = self.allocation.map_or(unit_bytes, |allocation| allocation.unit_bytes);
        in_units(self.space, (counted, unit_bytes)).min(self.bytes.max(self.space))
    }

    /// A thin volume cannot make zeros without taking their space. Only a seeding leaves them out, and only if
    /// the pool zeroes each chunk that it gives out.
    fn space_on(&self, volume: &ThinVolume) -> u64 {
        match &*self.format {
            "raw" if self.can_seed && volume.zeroes_chunks => self.space_in(volume.chunk_bytes),
            "raw" => self.bytes,
            _ => self.space,
        }
    }
}

/// Whether an agent can make a blank image for such a disk.
pub(crate) fn can_be_made(path: &Path, format: &str, is_encrypted: bool) -> bool {
    !path.starts_with("/dev") && ["raw", "qcow2"].contains(&format) && !is_encrypted
}

/// Fails unless the place is blank and the source's is not. No definition vouches for it, since those of
/// a domain on a shared device name the same path too.
fn check_contents_differ(wanted: &Wanted, occupant: &Occupant<'_>) -> io::Result<()> {
    let doubt =
        "with no world-wide name it may be the source's own device, which a copy would erase";
    check_blank(
        occupant,
        &format!(
            "{doubt}; only if no other host has it, zero it, and then make any image on it anew"
        ),
    )?;
    match wanted.original_holds_data {
        true => Ok(()),
        false => Err(io::Error::other(format!(
            "the source's disk shows no data either, so {doubt}; have the guest write to it, or detach it"
        ))),
    }
}

/// Fails unless all of the place has been read, and holds nothing.
fn check_blank(occupant: &Occupant<'_>, advice: &str) -> io::Result<()> {
    let obstacle = match occupant.contents() {
        Ok(Contents::Zeros) => return Ok(()),
        Ok(Contents::TooBigToTell) => {
            return Err(io::Error::other(
                "it is still being read, to see that all of it is blank; try again later",
            ));
        }
        Ok(Contents::Data) => "it holds other data".into(),
        Err(error) => error.to_string(),
    };
    Err(io::Error::other(format!("{obstacle}; {advice}")))
}

impl Header<'_> {
    /// Fails if it has bitmaps that must stay: QEMU would fail the migration at its end, once the copy had
    /// brought one of the same name. `qemu-img` would need the key, or follow a data file's name as root.
    fn has_removable_bitmaps(&self) -> io::Result<bool> {
        match self.has_bitmaps() {
            true if self.is_encrypted() || self.has_data_file() => Err(io::Error::other(
                "it has old bitmaps, which decant cannot remove from an image that is encrypted or \
                 has a data file; remove them with `qemu-img bitmap --remove`",
            )),
            has_bitmaps => Ok(has_bitmaps),
        }
    }
}

/// Whether a move of the domain that was never concluded has copied a disk into this very file.
fn is_stranded(domain: &Domain, real: &Path, file: &Stat) -> io::Result<bool> {
    let is_it = |Known { path, place }: &Known| {
        path == real && decant_vmm::disks::place_id(file).is_ok_and(|id| id == *place)
    };
    Ok(ledger::read(domain.uuid)?.copies.iter().any(is_it))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn header(features: &[(usize, u8)]) -> Vec<u8> {
        let mut header = [&b"QFI\xfb\0\0\0\x03"[..], &[0; 96]].concat();
        features.iter().for_each(|(at, byte)| header[*at] = *byte);
        header
    }

    #[test]
    fn an_encrypted_image_with_old_bitmaps_is_refused_before_the_copy() {
        let (bitmaps, encrypted, data_file) = ((95, 1), (35, 2), (79, 4));
        let check = |features: &[_]| Header(&header(features)).has_removable_bitmaps().ok();
        assert_eq!([check(&[bitmaps]), check(&[encrypted])], [Some(true), Some(false)]);
        assert_eq!([check(&[bitmaps, encrypted]), check(&[bitmaps, data_file])], [None, None]);
    }
}
