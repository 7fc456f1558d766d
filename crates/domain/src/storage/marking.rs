//! The source's part in the proof: it marks a domain's images, and says what the destination must find.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use decant_api::MigrationEngine;
use decant_api::disks::{Expected, Image, Volume};
use decant_libvirt::disks::{Disk, Source};
use decant_libvirt::{Connection, Domain, DomainXml};
use decant_vmm::disks::handover::{check_locks, check_locks_unclaimed, keep_claims};
use decant_vmm::disks::{Marks, find_image, place_id};
use decant_vmm::qemu::await_sleeping_requests;
use decant_vmm::storage::Storage;
use serde_json::{Value, json};

use super::network::source::check_not_own;
use super::text;
use crate::inventory::descriptors::{Named, OpenFile, readable_files};
use crate::inventory::open_images::check_not_swapped;
use crate::inventory::real_paths::read_header;
use crate::inventory::users::chain_below;
use crate::ledger::Place;
use crate::plan::facts::Facts;
use crate::plan::{Chooser, Defined, DiskPlan, Handling, Located, Purpose};
use crate::storage::copies::estimate::{allocation, check_whole_read, options_of, thin_bytes};
use crate::storage::filters::image_bytes;
use crate::storage::images::bitmap_storage::{DiskBitmaps, all_bitmaps, prepare_to_store};
use crate::storage::images::qcow2::Header;
use crate::storage::images::qemu_img::Alone;
use crate::storage::kept::lineage;
use crate::storage::mirror::jobs::is_drive_of;
use crate::storage::nbd_server::version;
use crate::{Libvirt, find_qemu};

/// As long as the engine waits for a disk.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// An image of this host's, and what the destination must find for it.
#[derive(Debug)]
pub(crate) struct Marked {
    pub image: Image,
    /// Its path here.
    pub path: PathBuf,
    pub handling: Handling,
}

impl Marked {
    fn new(path: PathBuf, there: Source, handling: Handling, expected: Expected) -> Self {
        let (named, volume) = match there {
            Source::File(path) | Source::Device(path) => (path, None),
            Source::Volume(pool, name) => (path.clone(), Some(Volume { pool, name })),
        };
        let image = Image { volume, ..Image::new(named, expected) };
        Self { image, path, handling }
    }
}

impl Libvirt {
    /// Marks the images of a plan, and whatever other storage the domain's QEMU has open.
    pub(crate) fn mark(
        &self,
        (libvirt, domain): (&mut Connection, &Domain),
        facts: &Facts,
        (plan, carrier): (&DiskPlan, MigrationEngine),
    ) -> Result<(Marks, Vec<Marked>), String> {
        check_not_swapped(libvirt, domain)?;
        self.check_leaving_labels(libvirt, domain, plan)?;
        let qemu = find_qemu(domain).map_err(text)?.ok_or("it has no QEMU")?;
        let (marks, mut marked) = (Marks::new(qemu.pid()).map_err(text)?, Vec::new());
        self.mark_tpms(&marks.storage, libvirt, domain)?;
        let unlisted = self.unlisted_storage(&marks.storage, facts, qemu.pid())?;
        // libvirt's call for one disk's size asks QEMU about all of them.
        let drives = plan.copied().next().map(|_| libvirt.qmp(domain, "query-block", json!({})));
        let drives = drives.transpose().map_err(text)?.unwrap_or_default();
        let lineages = lineage::of_domain(&marks.storage, (libvirt, domain)).map_err(text)?;
        let mut mark = |path: PathBuf, there, handling: Handling| {
            if let Handling::Copied { disk, is_top_only, .. } = &handling
                && carrier == MigrationEngine::Libvirt
            {
                check_stream_copies((disk, &path), *is_top_only)?;
            }
            if let Handling::Copied { disk, .. } = &handling {
                check_mirror_can_read((libvirt, domain), (disk, &path))?;
            }
            let expected = match &handling {
                Handling::Shared | Handling::SharedOrCompared => marks.add(&path)?,
                Handling::Compared => marks.hash(&path)?,
                Handling::Copied { disk, format, is_top_only } => Expected::Vacant {
                    allocation: Some(allocation((disk, &path), format, carrier)),
                    format: format.clone(),
                    bytes: size_in(&drives, disk)?,
                    thin_bytes: thin_bytes(libvirt, (disk, &path), format, *is_top_only, carrier)
                        .map_err(text)?,
                    is_encrypted: disk.is_encrypted,
                    original: mark_original(&marks, &path)?.map(Box::new),
                    original_holds_data: find_image(&marks.storage, &path).is_ok_and(|(_, it)| {
                        it.is_device() && Alone::new(&path, &disk.format, true).shows_data()
                    }),
                    base: None,
                    is_flat: false,
                    below: None,
                    meets_own_definition: false,
                    can_seed: carrier == MigrationEngine::Decant,
                    lineage: lineages.get(&path).cloned().unwrap_or_default(),
                },
            };
            marked.push(Marked::new(path, there, handling, expected));
            Ok::<_, String>(())
        };
        for Located { path, there, handling, .. } in plan.images.iter().cloned() {
            mark(path, there, handling)?;
        }
        for OpenFile { path, stat, is_writable, .. } in unlisted {
            let source = if stat.is_device() { Source::Device } else { Source::File }(path.clone());
            let (handling, allowed) = self.handle(plan.chooser, (&source, &path), is_writable);
            let marked = allowed.and_then(|()| mark(path, source, handling));
            marked.map_err(|why| {
                format!(
                    "its QEMU has a file open that its XML does not name: {why}; or if that is no \
                     disk, list it in `vouched_servers`"
                )
            })?;
        }
        let copied = Vec::from_iter(plan.copied());
        for image in self.describe_network_disks(libvirt, (domain, qemu.pid()), &copied)? {
            marked.push(Marked { path: image.path.clone(), image, handling: Handling::Shared });
        }
        for disk in &plan.network.defined {
            let images = self.describe_defined(disk, qemu.pid());
            for image in images.map_err(|why| format!("in its definition, {why}"))? {
                marked.push(Marked { path: image.path.clone(), image, handling: Handling::Shared });
            }
        }
        for defined in &plan.defined {
            marked.extend(self.mark_defined(&marks, plan.chooser, defined)?);
        }
        for Marked { path, image, .. } in &mut marked {
            image.is_optional = is_optional_medium(&facts.live, path);
            if let Expected::Device { peers, .. } = &image.expected
                && peers.iter().all(|it| !self.fails_over(it.address))
            {
                check_not_own(&path.display(), peers)?;
            }
        }
        Ok((marks, marked))
    }

    /// The storage that the domain's QEMU has open, and that neither its XML nor an operator's word
    /// accounts for. Each file comes once.
    fn unlisted_storage(
        &self,
        storage: &Storage,
        facts: &Facts,
        pid: i32,
    ) -> Result<Vec<OpenFile>, String> {
        let xml = DomainXml::parse(&facts.xml).map_err(text)?;
        let mut named = Named::other_than_disks(storage, &xml).map_err(text)?;
        let sources = facts.live.iter().flat_map(Disk::sources);
        for path in sources.filter_map(|source| facts.path_of(source)) {
            named.add(storage, path).map_err(text)?;
        }
        let mut files = readable_files(storage, pid).map_err(text)?;
        files.retain(|it| it.is_storage && !named.has(it) && !self.is_vouched_file(&xml, &it.path));
        files.sort_by_key(|it| (it.path.clone(), !it.is_writable));
        files.dedup_by(|it, earlier| it.stat.is_same(&earlier.stat));
        Ok(files)
    }

    /// Marks an image of the definition's, and the backing files that libvirt would find below it.
    fn mark_defined(
        &self,
        marks: &Marks,
        chooser: Chooser,
        top: &Defined,
    ) -> Result<Vec<Marked>, String> {
        let mut all = vec![(top.path.clone(), top.source.clone(), top.handling.clone())];
        let chain = top.is_open_ended.then(|| chain_below(&marks.storage, &top.path));
        for path in chain.transpose().map_err(text)?.into_iter().flatten() {
            let source = Source::File(path.clone());
            let (handling, allowed) = self.handle(chooser, (&source, &path), false);
            allowed.map_err(|why| format!("in its definition, {why}"))?;
            all.push((path, source, handling));
        }
        let mut images = Vec::new();
        for (path, source, handling) in all {
            if let Some(expected) = marks.add_unopened(&path, handling == Handling::Compared)? {
                let mut marked = Marked::new(path, source, handling, expected);
                marked.image.only_defined = true;
                images.push(marked);
            }
        }
        Ok(images)
    }
}

/// Whether the file at `path` is all of a medium that may be ejected, and no other disk has it.
fn is_optional_medium(disks: &[Disk], path: &Path) -> bool {
    let file = Source::File(path.into());
    let mut users = disks.iter().filter(|disk| disk.sources().any(|it| *it == file)).peekable();
    users.peek().is_some() && users.all(|disk| disk.is_optional && disk.below.is_empty())
}

/// Says which bitmaps each shared image will have. For a move, it also sees to it that QEMU will store them.
pub(crate) fn list_bitmaps(
    libvirt: &mut Connection,
    domain: &Domain,
    marked: &mut [Marked],
    purpose: Purpose,
) -> Result<(), decant_libvirt::Error> {
    let disks = all_bitmaps(libvirt, domain)?;
    if purpose == Purpose::Move && disks.iter().any(|it| !it.sound.is_empty()) {
        prepare_to_store(libvirt, domain)?;
    }
    for DiskBitmaps { disk, sound, broken } in disks {
        let path = disk.image.as_ref().map(|it| libvirt.path_of(it)).transpose()?.flatten();
        let is_it = |it: &&mut Marked| match &it.image.expected {
            Expected::Served(served) => served.is_top && served.target == disk.target,
            _ => it.handling == Handling::Shared && Some(&it.path) == path.as_ref(),
        };
        if let Some(own) = marked.iter_mut().find(is_it) {
            (own.image.bitmaps, own.image.broken_bitmaps) = (sound, broken);
        }
    }
    Ok(())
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

/// A disk's size, in the reply to `query-block`.
fn size_in(drives: &Value, disk: &Disk) -> Result<u64, String> {
    let drive =
        drives.as_array().into_iter().flatten().find(|drive| is_drive_of(drive, &disk.alias));
    let bytes = drive.and_then(image_bytes);
    bytes.ok_or_else(|| format!("its QEMU shows no size for {}", disk.target))
}

/// A disk is copied from QEMU's descriptor, so its path may since have come to mean another file, or none.
fn mark_original(marks: &Marks, path: &Path) -> Result<Option<Expected>, String> {
    marks.add(path).map(Some).or_else(|why| marks.add_unopened(path, false).map_err(|_| why))
}

/// A copy has only what the guest sees, and the old file is one that operators are told to remove.
pub(crate) fn check_no_snapshot(
    marks: &Marks,
    Marked { path, handling, .. }: &Marked,
) -> io::Result<()> {
    if !matches!(handling, Handling::Copied { disk, .. } if disk.format == "qcow2" && disk.image.is_some())
    {
        return Ok(());
    }
    let header = read_header(&marks.storage, find_image(&marks.storage, path)?.0)?;
    match Header(&header).has_snapshots() {
        false => Ok(()),
        true => Err(io::Error::other(format!(
            "`{}` has internal snapshots, which no copy takes along; list them with \
             `qemu-img snapshot -U -l`, and if nobody needs them, delete each with \
             `virsh qemu-monitor-command NAME --hmp delvm TAG`",
            path.display()
        ))),
    }
}

/// Fails for a disk that QEMU may be unable to write once it has probed its file again, as a move makes it.
/// See `journal/bug-os1-odd-size-aborts-qemu.md`.
pub(crate) fn check_ends_on_a_block(marks: &Marks, facts: &Facts, disk: &Disk) -> io::Result<()> {
    let is_exposed = disk.format == "raw" && disk.is_writable && disk.bypasses_cache;
    let path = disk.image.as_ref().filter(|_| is_exposed).and_then(|image| facts.path_of(image));
    // A path that leads nowhere any more says nothing of QEMU's file.
    let Some((path, Ok((_, file)))) =
        path.as_ref().map(|path| (path, find_image(&marks.storage, path)))
    else {
        return Ok(());
    };
    // QEMU rounds a file's size up to whole sectors, and takes any alignment on NFS.
    if file.is_device()
        || file.bytes.next_multiple_of(512).is_multiple_of(4096)
        || marks.storage.file_system(&file)?.is_some_and(|kind| kind.starts_with("nfs"))
    {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "`{}` is raw, bypasses the page cache and has {} bytes, so a move can abort its QEMU or \
         leave it paused; round the size of {} up to a multiple of 4 KiB with `virsh blockresize`",
        path.display(),
        file.bytes,
        disk.target
    )))
}

/// The files and devices that the copied disks will leave: those that QEMU has open.
pub(crate) fn find_originals(marks: &Marks, marked: &[Marked]) -> io::Result<Vec<Place>> {
    let mut originals = Vec::new();
    for Marked { path, image, .. } in marked {
        if matches!(image.expected, Expected::Vacant { original: Some(_), .. }) {
            let (file, stat) = find_image(&marks.storage, path)?;
            if marks.find_open(&marks.storage.real_path(file)?, &stat)?.is_some() {
                originals.push(Place { path: path.into(), place: place_id(&stat)? });
            }
        }
    }
    Ok(originals)
}

/// Fails if QEMU could abort as any mirror reads a disk through its filter.
fn check_mirror_can_read(
    (libvirt, domain): (&mut Connection, &Domain),
    (disk, path): (&Disk, &Path),
) -> Result<(), String> {
    let has_subclusters =
        || options_of((disk, path)).is_some_and(|options| options.has_subclusters);
    if disk.copies_on_read
        && has_subclusters()
        && version(libvirt, domain).map_err(text)? < (8, 2, 0)
    {
        return Err(format!(
            "its disk {} has subclusters and `copy_on_read`, so a QEMU before 8.2 can abort in its \
             copy; restart it without `copy_on_read`",
            disk.target
        ));
    }
    Ok(())
}

/// Fails if libvirt's own mirror of a disk could harm its source.
fn check_stream_copies((disk, path): (&Disk, &Path), is_top_only: bool) -> Result<(), String> {
    // See `journal/bug-failing-mirror-aborts-a-pause.md`.
    if disk.io_thread.is_some() {
        return Err(format!(
            "its disk {} has an I/O thread, so QEMU can abort if libvirt's copy of it fails in a \
             pause; let the engine carry the domain, or restart it without that thread",
            disk.target
        ));
    }
    if is_top_only { Ok(()) } else { check_whole_read((disk, path)) }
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
        let top = Defined { source, path: top, handling: Handling::Shared, is_open_ended: true };
        let marks = Marks::new(std::process::id().cast_signed()).unwrap();
        assert!(
            host()
                .mark_defined(&marks, Chooser::Decant, &top)
                .unwrap_err()
                .contains("base is in neither")
        );
        let host = Libvirt { local_directories: vec![base], ..host() };
        let images = host.mark_defined(&marks, Chooser::Decant, &top).unwrap();
        assert!(matches!(images[1].image.expected, Expected::Identical { .. }));
    }
}
