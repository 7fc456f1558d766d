//! Which file a domain's QEMU has opened as which of its images.
//!
//! QEMU does not tell which of its descriptors is whose, and the names in `/proc` follow a rename.
//! So where each path leads is recorded when the agent first sees that image in the domain.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io};

use decant_libvirt::{Connection, Domain, Uuid};
use serde::{Deserialize, Serialize};

use crate::storage::text;
use crate::{Libvirt, find_qemu, install};
use decant_vmm::disks::{Marks, SWAPPED, find_image, is_within};
use decant_vmm::storage::{Stat, Storage};

/// Has a file for each domain. It outlasts the agent, but not the host's QEMUs.
const DIRECTORY: &str = "/run/libvirt/decant-images";

/// Storage that hangs must not hide the host's other domains for long.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a move's guest runs on while its images are looked at, before it is paused regardless.
/// It is well below the wait for a disk that ends a move.
const LAST_LOOK_TIMEOUT: Duration = Duration::from_secs(5);

const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// The images of one QEMU.
#[derive(Clone, PartialEq)]
struct Images {
    pid: i32,
    qemu: String,
    /// By libvirt's number for each.
    paths: BTreeMap<u32, PathBuf>,
    /// The numbers of those that the guest writes to.
    written: BTreeSet<u32>,
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    qemu: String,
    /// The device and inode of each image, by libvirt's number for it.
    files: BTreeMap<u32, (u64, u64)>,
}

/// Keeps the records. It touches storage only when a domain has gained or lost an image, or
/// until storage that hung has answered.
#[derive(Default)]
pub struct Recorder(BTreeMap<Uuid, Recording>);

struct Recording {
    images: Images,
    /// Has a message once the recording has failed.
    failure: mpsc::Receiver<io::Error>,
}

impl Recorder {
    pub fn look_at(&mut self, libvirt: &mut Connection, domain: &Domain) -> Result<(), String> {
        let Some(images) = Images::of(libvirt, domain)? else { return Ok(()) };
        let is_in_hand = |it: &Recording| it.images == images && it.failure.try_recv().is_err();
        if self.0.get(&domain.uuid).is_some_and(is_in_hand) {
            return Ok(());
        }
        let (file, (sender, outcome)) = (file_of(domain.uuid), mpsc::channel());
        let (failed, failure) = mpsc::channel();
        self.0.insert(domain.uuid, Recording { images: images.clone(), failure });
        let record = move || {
            let recorded = images.record(&file);
            _ = sender.send(recorded.as_ref().map_err(text).copied());
            _ = recorded.map_err(|error| failed.send(error));
        };
        std::thread::Builder::new().name("record-images".into()).spawn(record).map_err(text)?;
        outcome.recv_timeout(STORAGE_TIMEOUT).map_err(text)?
    }

    pub fn forget_all_but(&mut self, active: &[Domain]) {
        let has_gone = |uuid: &Uuid, _: &mut Recording| active.iter().all(|it| it.uuid != *uuid);
        self.0.extract_if(.., has_gone).for_each(|(uuid, _)| _ = fs::remove_file(file_of(uuid)));
    }
}

/// Fails if the path of one of a domain's images has come to lead to another of them.
pub fn check_not_swapped(libvirt: &mut Connection, domain: &Domain) -> Result<(), String> {
    Images::of(libvirt, domain)?.map_or(Ok(()), |it| it.check(&file_of(domain.uuid)))
}

/// The device and inode that each of a domain's paths was seen to lead to. It touches no storage.
pub(crate) fn recorded_files(
    libvirt: &mut Connection,
    domain: &Domain,
) -> BTreeMap<PathBuf, (u64, u64)> {
    let Ok(Some(images)) = Images::of(libvirt, domain) else { return BTreeMap::new() };
    let files = images.load(&file_of(domain.uuid)).into_iter();
    files.map(|(index, file)| (images.paths[&index].clone(), file)).collect()
}

/// Whether one of a domain's images does not answer. Only the first call waits to find that out.
pub fn has_hung_image(libvirt: &mut Connection, domain: &Domain) -> bool {
    let Ok(Some(images)) = Images::of(libvirt, domain) else { return false };
    let Ok(storage) = Storage::spawn() else { return false };
    let mut errors = images.paths.values().filter_map(|it| find_image(&storage, it).err());
    errors.any(|it| it.kind() == io::ErrorKind::TimedOut)
}

/// Looks at the images of a domain that is leaving. QEMU opens their paths again as it lets go of
/// them, so it must not get that far once one leads to another file.
///
/// Only the sight of such a file ends a move. A look that fails or hangs does not.
pub struct ImageWatch {
    refusal: mpsc::Receiver<String>,
    /// Dropping it ends the looks.
    _wanted: mpsc::Sender<()>,
}

#[derive(Clone, Copy, PartialEq)]
enum Looks {
    Repeatedly,
    Once,
    /// Once, and only at the images that the guest writes to.
    AtWritten,
}

impl ImageWatch {
    /// Keeps looking, on a thread of its own.
    pub fn start(libvirt: &Libvirt, domain: &Domain) -> Self {
        Self::spawn(libvirt, domain, Looks::Repeatedly)
    }

    /// Why the move must end, if that has been seen. It does not block.
    pub fn refusal(&self) -> Option<String> {
        self.refusal.try_recv().ok()
    }

    /// Looks once. It waits only for the images that a pause would wait for too, since the guest
    /// meanwhile dirties pages that no forecast has counted.
    pub(crate) fn look(libvirt: &Libvirt, domain: &Domain) -> Option<String> {
        let [all, written] =
            [Looks::Once, Looks::AtWritten].map(|looks| Self::spawn(libvirt, domain, looks));
        written.refusal.recv_timeout(LAST_LOOK_TIMEOUT).ok().or_else(|| all.refusal())
    }

    fn spawn(libvirt: &Libvirt, domain: &Domain, looks: Looks) -> Self {
        let ((sender, refusal), (_wanted, wanted)) = (mpsc::channel(), mpsc::channel());
        let (libvirt, domain) = (libvirt.clone(), domain.clone());
        let goes_on = move || {
            looks == Looks::Repeatedly
                && wanted.recv_timeout(WATCH_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout)
        };
        let warn = |error| tracing::warn!(error, "cannot look at a leaving domain's images");
        let watch = move || {
            // The move's job keeps the domain from gaining or losing any.
            let images = Images::of(&mut libvirt.connect().map_err(text)?, &domain)?;
            let Some(mut images) = images else { return Ok(()) };
            let written = images.written.clone();
            let is_wanted = |index| looks != Looks::AtWritten || written.contains(&index);
            // A disk that is copied is read through QEMU's descriptor, wherever its path leads.
            images.written.retain(|it| {
                images.paths.get(it).is_some_and(|it| !is_within(it, &libvirt.local_directories))
            });
            loop {
                match images.find_replaced(&file_of(domain.uuid), is_wanted).map_err(text)? {
                    Some(path) => _ = sender.send(swapped(path)),
                    None if goes_on() => continue,
                    None => {}
                }
                return Ok(());
            }
        };
        let thread = std::thread::Builder::new().name("watch-images".into());
        _ = thread.spawn(move || watch().map_err(warn)).map_err(text).map_err(warn);
        Self { refusal, _wanted }
    }
}

impl Images {
    fn of(libvirt: &mut Connection, domain: &Domain) -> Result<Option<Self>, String> {
        let disks = libvirt.disks(domain, false).map_err(text)?;
        // A volume of a pool that is not active has no path.
        let sources = disks.iter().flat_map(|it| &it.numbered);
        let paths = sources.filter_map(|(index, it)| Some((*index, libvirt.path_of(it).ok()??)));
        let paths = BTreeMap::from_iter(paths);
        let Some(qemu) = find_qemu(domain).map_err(text)?.filter(|_| !paths.is_empty()) else {
            return Ok(None);
        };
        let written = disks.iter().flat_map(|disk| {
            disk.numbered.iter().filter(|it| disk.writes_to(&it.1)).map(|it| it.0)
        });
        let (pid, written) = (qemu.pid(), written.collect());
        Ok(Some(Self { pid, qemu: qemu.identity().map_err(text)?, paths, written }))
    }

    /// What was recorded of those that the QEMU still has.
    fn load(&self, file: &str) -> BTreeMap<u32, (u64, u64)> {
        let record = fs::read(file).ok().and_then(|it| serde_json::from_slice::<Record>(&it).ok());
        let mut files = record.filter(|it| it.qemu == self.qemu).unwrap_or_default().files;
        files.retain(|index, _| self.paths.contains_key(index));
        files
    }

    fn record(&self, file: &str) -> io::Result<()> {
        let (mut files, marks) = (self.load(file), Marks::new(self.pid)?);
        let find = |path| {
            let (handle, image) = find_image(&marks.storage, path)?;
            let is_open = marks.find_open(&marks.storage.real_path(handle)?, &image)?;
            io::Result::Ok(is_open.map(|_| id_of(&image)))
        };
        let mut outcome = Ok(());
        for (index, path) in &self.paths {
            if !files.contains_key(index) {
                match find(path) {
                    Err(error) if error.kind() == io::ErrorKind::TimedOut => outcome = Err(error),
                    found => files.extend(found.ok().flatten().map(|id| (*index, id))),
                }
            }
        }
        install(file, &serde_json::to_vec(&Record { qemu: self.qemu.clone(), files })?).and(outcome)
    }

    fn check(&self, file: &str) -> Result<(), String> {
        let files = self.load(file);
        if files.len() < 2 {
            return Ok(());
        }
        let storage = Storage::spawn().map_err(text)?;
        for (index, path) in &self.paths {
            // The proof refuses a file that is missing or none of the domain's, where that matters.
            let Ok(id) = find_image(&storage, path).map(|it| id_of(&it.1)) else { continue };
            if files.get(index) != Some(&id) && files.values().any(|it| *it == id) {
                return Err(swapped(path));
            }
        }
        Ok(())
    }

    /// A path that has come to lead to another of them, or, if the guest writes to it, to a file
    /// that QEMU does not have. The start of a move refuses both.
    fn find_replaced(
        &self,
        file: &str,
        is_wanted: impl Fn(u32) -> bool,
    ) -> io::Result<Option<&Path>> {
        let files = self.load(file);
        if files.len() < 2 && self.written.is_empty() {
            return Ok(None);
        }
        let marks = Marks::new(self.pid)?;
        for (index, path) in self.paths.iter().filter(|it| is_wanted(*it.0)) {
            let Ok((handle, image)) = find_image(&marks.storage, path) else { continue };
            let id = id_of(&image);
            if files.get(index).is_some_and(|it| *it != id)
                && (files.values().any(|it| *it == id)
                    || self.written.contains(index)
                        && marks.find_open(&marks.storage.real_path(handle)?, &image)?.is_none())
            {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }
}

fn swapped(path: &Path) -> String {
    format!("`{}` {SWAPPED}", path.display())
}

/// As [`Stat::is_same`] compares them.
pub(crate) fn id_of(image: &Stat) -> (u64, u64) {
    if image.is_device() { (image.rdev, 0) } else { (image.device, image.inode) }
}

fn file_of(uuid: Uuid) -> String {
    format!("{DIRECTORY}/{uuid}.json")
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::symlink;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_path_that_comes_to_lead_to_another_image_is_refused() {
        let home = tempfile::tempdir().unwrap();
        let [one, two, link, file] = ["1", "2", "link", "record"].map(|it| home.path().join(it));
        let [first, second] = [&one, &two].map(|it| File::create(it).unwrap());
        let mut qemu = Command::new("cat");
        let mut qemu = qemu.stdin(Stdio::piped()).stdout(first).stderr(second).spawn().unwrap();
        let (file, pid) = (file.to_str().unwrap(), qemu.id().cast_signed());
        let images = |index, qemu: &str| {
            let paths = [(1, one.clone()), (index, link.clone())].into();
            Images { pid, qemu: qemu.into(), paths, written: [1].into() }
        };
        symlink(&two, &link).and_then(|()| images(2, "a").record(file)).unwrap();
        images(2, "a").check(file).unwrap();

        fs::remove_file(&link).and_then(|()| symlink(&one, &link)).unwrap();
        // As an agent that has restarted does.
        images(2, "a").record(file).unwrap();
        assert!(images(2, "a").check(file).unwrap_err().contains("has been replaced"));
        // Another QEMU, or a disk that was attached anew, has opened what is there now.
        for images in [images(3, "a"), images(2, "b")] {
            images.record(file).unwrap();
            images.check(file).unwrap();
        }

        // During a move, a new file matters only where QEMU will open the path again.
        let (images, new) = (images(2, "c"), home.path().join("new"));
        fs::remove_file(&link).and_then(|()| symlink(&two, &link)).unwrap();
        images.record(file).unwrap();
        for (path, replaced) in [(&two, None), (&one, Some(&*one))] {
            assert_eq!(images.find_replaced(file, |_| true).unwrap(), None);
            fs::write(&new, "").and_then(|()| fs::rename(&new, path)).unwrap();
            assert_eq!(images.find_replaced(file, |_| true).unwrap(), replaced);
        }
        qemu.wait().unwrap();
    }
}
