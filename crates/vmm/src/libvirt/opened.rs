//! Which file a domain's QEMU has opened as which of its images.
//!
//! QEMU does not tell which of its descriptors is whose, and the names in `/proc` follow a rename.
//! So where each path leads is recorded when the agent first sees that image in the domain.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io};

use decant_libvirt::{Connection, Domain, Uuid};
use serde::{Deserialize, Serialize};

use super::{find_qemu, install};
use crate::disks::{Marks, SWAPPED, find_image};
use crate::storage::{Stat, Storage};

/// Has a file for each domain. It outlasts the agent, but not the host's QEMUs.
const DIRECTORY: &str = "/run/libvirt/decant-images";

/// Storage that hangs must not hide the host's other domains for long.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// The images of one QEMU.
#[derive(Clone, PartialEq)]
struct Images {
    pid: i32,
    qemu: String,
    /// By libvirt's number for each.
    paths: BTreeMap<u32, PathBuf>,
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    qemu: String,
    /// The device and inode of each image, by libvirt's number for it.
    files: BTreeMap<u32, (u64, u64)>,
}

/// Keeps the records. It touches storage only when a domain has gained or lost an image.
#[derive(Default)]
pub struct Recorder(BTreeMap<Uuid, Images>);

impl Recorder {
    pub fn look_at(&mut self, libvirt: &mut Connection, domain: &Domain) -> Result<(), String> {
        let Some(images) = Images::of(libvirt, domain)? else { return Ok(()) };
        if self.0.insert(domain.uuid, images.clone()).as_ref() == Some(&images) {
            return Ok(());
        }
        let (file, (sender, outcome)) = (file_of(domain.uuid), mpsc::channel());
        let record = move || _ = sender.send(images.record(&file));
        std::thread::Builder::new().name("record-images".into()).spawn(record).map_err(text)?;
        outcome.recv_timeout(STORAGE_TIMEOUT).map_err(text)?.map_err(text)
    }

    pub fn forget_all_but(&mut self, active: &[Domain]) {
        let has_gone = |uuid: &Uuid, _: &mut Images| active.iter().all(|it| it.uuid != *uuid);
        self.0.extract_if(.., has_gone).for_each(|(uuid, _)| _ = fs::remove_file(file_of(uuid)));
    }
}

/// Fails if the path of one of a domain's images has come to lead to another of them.
pub fn check_not_swapped(libvirt: &mut Connection, domain: &Domain) -> Result<(), String> {
    Images::of(libvirt, domain)?.map_or(Ok(()), |it| it.check(&file_of(domain.uuid)))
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
        Ok(Some(Self { pid: qemu.pid(), qemu: qemu.identity().map_err(text)?, paths }))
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
            let (handle, image) = find_image(&marks.storage, path).ok()?;
            let is_open = marks.find_open(&marks.storage.real_path(handle).ok()?, &image).ok()?;
            is_open.map(|_| id_of(&image))
        };
        for (index, path) in &self.paths {
            if !files.contains_key(index) {
                files.extend(find(path).map(|id| (*index, id)));
            }
        }
        install(file, &serde_json::to_vec(&Record { qemu: self.qemu.clone(), files })?)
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
                return Err(format!("`{}` {SWAPPED}", path.display()));
            }
        }
        Ok(())
    }
}

/// As [`Stat::is_same`] compares them.
fn id_of(image: &Stat) -> (u64, u64) {
    if image.is_device() { (image.rdev, 0) } else { (image.device, image.inode) }
}

fn file_of(uuid: Uuid) -> String {
    format!("{DIRECTORY}/{uuid}.json")
}

fn text(error: impl ToString) -> String {
    error.to_string()
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::symlink;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn l26_a_path_that_comes_to_lead_to_another_image_is_refused() {
        let home = tempfile::tempdir().unwrap();
        let [one, two, link, file] = ["1", "2", "link", "record"].map(|it| home.path().join(it));
        let [first, second] = [&one, &two].map(|it| File::create(it).unwrap());
        let mut qemu = Command::new("cat");
        let mut qemu = qemu.stdin(Stdio::piped()).stdout(first).stderr(second).spawn().unwrap();
        let (file, pid) = (file.to_str().unwrap(), qemu.id().cast_signed());
        let images = |index, qemu: &str| {
            let paths = [(1, one.clone()), (index, link.clone())].into();
            Images { pid, qemu: qemu.into(), paths }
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
        qemu.wait().unwrap();
    }
}
