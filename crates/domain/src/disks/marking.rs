//! The source's part in the proof: it marks a domain's images, and says what the destination must find.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_api::disks::{Expected, Image, Volume};
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Domain, DomainXml, XmlView};
use decant_vmm::disks::handover::{check_locks, check_locks_unclaimed, keep_claims};
use decant_vmm::disks::{Marks, find_image, is_within, place_id};
use decant_vmm::qemu::await_sleeping_requests;
use decant_vmm::storage::Storage;

use crate::disks::copy_targets::can_be_made;
use crate::disks::descriptors::{Named, OpenFile, readable_files};
use crate::disks::left_behind::{Original, note_departure};
use crate::disks::open_images::check_not_swapped;
use crate::disks::plan::{Defined, DiskPlan, Located, is_device};
use crate::disks::qemu_img;
use crate::disks::users::chain_below;
use crate::{Libvirt, find_qemu};

/// As long as the engine waits for a disk.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a domain's disks are marked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A move follows.
    Move,
    /// Nothing follows, so nothing is recorded or locked for good.
    DryRun,
}

impl Libvirt {
    /// On the source: marks the shared images, and says what the destination must find.
    pub fn mark_disks(
        &self,
        domain: &Domain,
        purpose: Purpose,
    ) -> Result<(DiskPlan, Marks, Vec<Image>), String> {
        let mut libvirt = self.connect().map_err(text)?;
        let plan = self.plan_disks(&mut libvirt, domain).map_err(text)?;
        plan.refusal.clone().map_or(Ok(()), Err)?;
        plan.check_no_sharer(&mut libvirt, domain).map_err(text)??;
        check_not_swapped(&mut libvirt, domain)?;
        let qemu = find_qemu(domain).map_err(text)?.ok_or("it has no QEMU")?;
        let (marks, mut images) = (Marks::new(qemu.pid()).map_err(text)?, Vec::new());
        let (disks, mut originals) = (libvirt.disks(domain, false).map_err(text)?, Vec::new());
        for Located { target, source, path, copied_as, is_compared } in plan.images.iter().cloned()
        {
            let expected = match disks.iter().find(|it| it.target == target && copied_as.is_some())
            {
                None if is_compared => marks.hash(&path)?,
                None => marks.add(&path)?,
                Some(disk) => {
                    originals.extend(original(&marks, disk, &path).map_err(text)?);
                    let thin_bytes = thin_bytes(&mut libvirt, disk, &path).map_err(text)?;
                    vacant((&mut libvirt, domain), disk, thin_bytes).map_err(text)?
                }
            };
            images.push(image(path, source, expected));
        }
        for file in self.unlisted_storage(&marks.storage, &mut libvirt, (domain, qemu.pid()))? {
            let expected = self.mark_unlisted(&marks, &file);
            let expected = expected.map_err(|why| format!("beside the disks in its XML, {why}"))?;
            images.push(image(file.path.clone(), Source::File(file.path), expected));
        }
        for defined in &plan.defined {
            images.extend(self.mark_defined(&marks, defined)?);
        }
        check_fit_to_leave(qemu.pid(), purpose).map_err(text)?;
        if purpose == Purpose::Move {
            note_departure(domain, &originals);
        }
        // Last, since QEMU would wait for storage that hangs, and the guest with it.
        Ok((plan.measured(&mut libvirt, domain).map_err(text)?, marks, images))
    }

    /// The storage that the domain's QEMU has open, and that neither its XML nor an operator's word
    /// accounts for. Each file comes once.
    pub(crate) fn unlisted_storage(
        &self,
        storage: &Storage,
        libvirt: &mut Connection,
        (domain, pid): (&Domain, i32),
    ) -> Result<Vec<OpenFile>, String> {
        let xml = libvirt.xml(domain, XmlView::Live).map_err(text)?;
        let xml = DomainXml::parse(&xml).map_err(text)?;
        let mut named = Named::other_than_disks(storage, &xml).map_err(text)?;
        for source in libvirt.disks(domain, false).map_err(text)?.iter().flat_map(Disk::sources) {
            let path = libvirt.path_of(source).map_err(text)?;
            path.into_iter().try_for_each(|it| named.add(storage, it)).map_err(text)?;
        }
        let mut files = readable_files(storage, pid).map_err(text)?;
        files.retain(|it| {
            it.is_storage && !named.has(it) && !self.is_vouched_argument(&xml, &it.path)
        });
        files.sort_by_key(|it| (it.path.clone(), !it.is_writable));
        files.dedup_by(|it, earlier| it.stat.is_same(&earlier.stat));
        Ok(files)
    }

    /// No migration copies such a file.
    fn mark_unlisted(&self, marks: &Marks, file: &OpenFile) -> Result<Expected, String> {
        let OpenFile { path, stat, is_writable, .. } = file;
        if is_within(path, &self.local_directories) && !is_writable && !stat.is_device() {
            return marks.hash(path);
        }
        self.check_shared(path, stat.is_device()).and_then(|()| marks.add(path))
    }

    /// Marks an image of the definition's, and the backing files that libvirt would find below it.
    fn mark_defined(&self, marks: &Marks, top: &Defined) -> Result<Vec<Image>, String> {
        let mut all = vec![(top.source.clone(), top.path.clone(), top.is_compared)];
        let chain = top.is_open_ended.then(|| chain_below(&marks.storage, &top.path));
        for path in chain.transpose().map_err(text)?.into_iter().flatten() {
            let source = Source::File(path.clone());
            let is_device = is_device(&source, &path);
            let is_compared = is_within(&path, &self.local_directories) && !is_device;
            if !is_compared {
                self.check_shared(&path, is_device)
                    .map_err(|it| format!("in its definition, {it}"))?;
            }
            all.push((source, path, is_compared));
        }
        let mut images = Vec::new();
        for (source, path, is_compared) in all {
            let Some(expected) = marks.add_unopened(&path, is_compared)? else { continue };
            images.push(Image { only_defined: true, ..image(path, source, expected) });
        }
        Ok(images)
    }
}

/// Fails if a disk hangs or is locked by another. With QEMU's stream there is no later step at which
/// to look, since QEMU decides when to pause.
pub(crate) fn check_fit_to_leave(pid: i32, purpose: Purpose) -> io::Result<()> {
    await_sleeping_requests(pid, REQUEST_TIMEOUT)?;
    match purpose {
        Purpose::Move => keep_claims(pid).and_then(|()| check_locks(pid)),
        Purpose::DryRun => check_locks_unclaimed(pid),
    }
}

/// The file to set aside once the disk has left: one that QEMU has open, and that an agent can make
/// anew when the domain comes back.
fn original(marks: &Marks, disk: &Disk, path: &Path) -> io::Result<Option<Original>> {
    let (file, stat) = find_image(&marks.storage, path)?;
    let is_open = marks.find_open(&marks.storage.real_path(file)?, &stat)?.is_some();
    if !is_open || stat.is_device() || !can_be_made(path, &disk.format, disk.is_encrypted) {
        return Ok(None);
    }
    Ok(Some(Original { path: path.into(), place: place_id(&stat)? }))
}

/// The space that a copy of the disk will take, if it stays thin.
///
/// Unless libvirt has QEMU detect zeros, an image with preallocated metadata arrives in full. So does
/// a raw one before QEMU 10.1, unless holes may be punched in it.
fn thin_bytes(
    libvirt: &mut Connection,
    disk: &Disk,
    path: &Path,
) -> Result<Option<u64>, decant_libvirt::Error> {
    let (detects_zeroes, is_qcow2) = (libvirt.can_detect_zeroes()?, disk.format == "qcow2");
    let data = || qemu_img::measure(path, &disk.format).ok();
    Ok(match detects_zeroes {
        true if is_qcow2 || disk.format == "raw" && disk.discards => data(),
        false if is_qcow2 => data().zip(path.metadata().ok()).map(|(it, file)| it.max(file.len())),
        _ => None,
    })
}

/// What the destination must have for a disk that is copied.
pub(crate) fn vacant(
    (libvirt, domain): (&mut Connection, &Domain),
    Disk { target, format, is_encrypted, .. }: &Disk,
    thin_bytes: Option<u64>,
) -> Result<Expected, decant_libvirt::Error> {
    let (format, bytes) = (format.clone(), libvirt.capacity(domain, target)?);
    Ok(Expected::Vacant { format, bytes, thin_bytes, is_encrypted: *is_encrypted })
}

pub(crate) fn image(path: PathBuf, source: Source, expected: Expected) -> Image {
    let volume = match source {
        Source::Volume(pool, name) => Some(Volume { pool, name }),
        _ => None,
    };
    Image { path, volume, only_defined: false, expected }
}

pub(crate) fn text(error: impl ToString) -> String {
    error.to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host() -> Libvirt {
        Libvirt { directories: vec!["/shared".into()], ..Libvirt::default() }
    }

    #[test]
    fn a_backing_file_that_only_a_header_names_counts_too() {
        let home = tempfile::tempdir().unwrap();
        let [top, base] = ["top", "base"].map(|it| home.path().join(it));
        let header = [b"QFI\xfb\0\0\0\x03", &20u64.to_be_bytes()[..], b"\0\0\0\x04base"].concat();
        std::fs::write(&top, header).and_then(|()| std::fs::write(&base, "")).unwrap();
        let source = Source::File(top.clone());
        let top = Defined { source, path: top, is_compared: false, is_open_ended: true };
        let marks = Marks::new(std::process::id().cast_signed()).unwrap();
        assert!(host().mark_defined(&marks, &top).unwrap_err().contains("base is in neither"));
        let host = Libvirt { local_directories: vec![base], ..host() };
        let images = host.mark_defined(&marks, &top).unwrap();
        assert!(matches!(images[1].expected, Expected::Identical { .. }));
    }
}
