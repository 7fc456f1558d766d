//! Where the paths in a domain's XML really lead, through links and the headers of images.
//!
//! Every host can write to the shared storage, and libvirt follows both as root.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::{Component, Path, PathBuf};

use decant_libvirt::DomainXml;
use decant_libvirt::files::{NamedFile, Role};
use decant_libvirt::vetting::lists_device;
use rustix::fs::{FileType, OFlags};

use crate::Libvirt;
use crate::storage::images::qcow2::{
    BACKING_FORMAT, DAMAGED, HEADER_BYTES, Header, bytes_in, number_in,
};
use crate::traits::has_operators_hook;
use decant_vmm::storage::{Handle, Stat, Storage, open_files};

/// Backing files count, and a header can name itself as one.
const MAX_FILES: usize = 600;

/// A domain's files, all of which are where the host allows them.
#[derive(Debug, Default)]
pub struct Resolved {
    /// Each file, with its path once links have been followed. Backing files are among them.
    pub files: Vec<(NamedFile, PathBuf)>,
    images: Vec<Stat>,
    /// The files below each image that the XML leaves open-ended.
    chains: BTreeMap<PathBuf, Vec<NamedFile>>,
    /// Those of the images whose whole chain is this host's own, so that no other can change a header.
    own_chains: Vec<PathBuf>,
}

impl Resolved {
    /// Of a domain that is to run now, so all its images must be there.
    pub fn live(files: Vec<NamedFile>, host: &Libvirt) -> Result<Self, String> {
        Self::new(files, host, true)
    }

    /// Of a definition, which may name images that are yet to be made.
    pub fn definition(files: Vec<NamedFile>, host: &Libvirt) -> Result<Self, String> {
        Self::new(files, host, false)
    }

    fn new(files: Vec<NamedFile>, host: &Libvirt, is_live: bool) -> Result<Self, String> {
        let (mut this, storage) = (Self::default(), Storage::spawn().map_err(|it| it.to_string())?);
        for file in files {
            let (top, mut chain) = (file.path.clone(), Vec::new());
            let mut next = this.add(&storage, file, host, is_live)?;
            while let Some(backing) = next {
                next = this.add(&storage, backing, host, is_live)?;
                chain.extend(this.files.last().map(|it| it.0.clone()));
            }
            if !chain.is_empty() {
                let is_own = chain
                    .iter()
                    .map(|it| &it.path)
                    .chain([&top])
                    .all(|it| is_local(it, &host.directories));
                this.own_chains.extend(is_own.then(|| top.clone()));
                this.chains.insert(top, chain);
            }
        }
        Ok(this)
    }

    /// Gives the backing file that libvirt would go on to.
    fn add(
        &mut self,
        storage: &Storage,
        mut file: NamedFile,
        host: &Libvirt,
        is_live: bool,
    ) -> Result<Option<NamedFile>, String> {
        let shown = file.path.display().to_string();
        let unusable = |error: io::Error| format!("cannot use {shown}: {error}");
        if self.files.len() == MAX_FILES {
            return Err(format!("it has too many files, such as {shown}"));
        }
        let (real, handle) = follow(storage, &file.path).map_err(unusable)?;
        let directories = &host.directories;
        if file.is_device && !host.trusts_sources() && !lists_device(&host.devices, &file.path) {
            return Err(format!("its block device {shown} is not among `devices`"));
        }
        let below =
            |root: &Path| Some(root.join(real.strip_prefix(follow(storage, root).ok()?.0).ok()?));
        let is_in = |path: &Path| file.roots(directories).any(|root| path.starts_with(root));
        // Vetting has judged where such a socket is, and no other host can put a link there.
        let is_local_socket = file.role == Role::Listener && !is_in(&file.path);
        // As they are written first, so that storage that hangs holds up only its own domains.
        // A device's links are this host's own, such as udev's.
        let inside = match is_in(&real) || is_local_socket || file.is_device {
            true => Some(real.clone()),
            false => file.roots(directories).find_map(below),
        };
        let inside = inside.ok_or_else(|| {
            format!("{shown} leads out of the shared storage that `directories` lists")
        })?;
        // Only a header can have given such a path, and vetting would refuse it.
        if file.path.components().any(|it| it == Component::ParentDir) {
            file.path = inside.clone();
        }
        self.files.push((file.clone(), inside));
        let is_image = matches!(file.role, Role::Image { .. });
        let Some(handle) = handle else {
            // A hook may activate it. The header of a qcow2 image must be vetted before libvirt reads it.
            let is_awaited = file.is_device && !file.is_qcow2 && has_operators_hook();
            // A dry run makes no file for a copy.
            return if is_image && is_live && !is_awaited && !is_local(&file.path, directories) {
                Err(format!("{shown} does not exist"))
            } else {
                Ok(None)
            };
        };
        let found = storage.cached_stat(handle).map_err(unusable)?;
        // Whoever can write to the storage can make a node there for any of this host's devices.
        let is_hosts_own = file.role == Role::Special && real.starts_with("/dev");
        if file.role == Role::Listener {
            return match found.kind {
                FileType::Socket => Ok(None),
                _ => Err(format!("{shown} is no socket, and libvirt would replace it with one")),
            };
        }
        if file.is_device && !found.is_device() {
            return Err(format!("{shown} is not a block device"));
        }
        if found.kind != FileType::RegularFile && !is_hosts_own && !file.is_device {
            return Err(format!("{shown} is not a regular file"));
        }
        self.images.extend(is_image.then_some(found));
        if !file.is_qcow2 {
            return Ok(None);
        }
        let header = read_header(storage, handle).map_err(unusable)?;
        let backing = backing_in(&header).map_err(|fault| format!("{shown} {fault}"))?;
        match (backing, file.role) {
            (None, _) | (_, Role::Image { is_open_ended: false }) => Ok(None),
            (Some((name, is_qcow2)), Role::Image { .. }) => {
                let path = file.path.with_file_name(name);
                let below = storage.find(&path).and_then(|it| storage.cached_stat(it));
                let is_device = below.is_ok_and(|it| it.is_device());
                Ok(Some(NamedFile { is_device, ..NamedFile::backing(path, is_qcow2) }))
            }
            _ => Err(format!("{shown} has a backing file")),
        }
    }

    /// The XML with every backing chain written out. A header that changes now has no say.
    ///
    /// A local chain stays open, since every later destination would need the files that the XML lists.
    pub fn close_chains(&self, xml: &DomainXml<'_>) -> String {
        xml.with_closed_chains(|path| {
            let chain = self.chains.get(path).map_or(&[][..], Vec::as_slice);
            self.own_chains.iter().all(|it| it != path).then_some(chain)
        })
    }

    /// Whether the process has the very images open that were checked, and none in their place.
    pub fn is_open_in(&self, pid: i32) -> io::Result<bool> {
        let (storage, mut open) = (Storage::spawn()?, Vec::new());
        for (descriptor, _) in open_files(pid)? {
            let file = storage.find_open(pid, descriptor)?;
            open.extend(file.map(|it| storage.cached_stat(it)).transpose()?);
        }
        // QEMU opens an image once for each disk that has it.
        Ok(self.images.iter().all(|image| {
            open.iter().position(|it| it.is_same(image)).map(|at| open.swap_remove(at)).is_some()
        }))
    }
}

/// A [local file](super::local_files) is listed by itself, among the shared directories.
fn is_local(path: &Path, directories: &[PathBuf]) -> bool {
    directories.iter().any(|it| it == path)
}

/// The real path, and the file if it exists.
pub(crate) fn follow(storage: &Storage, path: &Path) -> io::Result<(PathBuf, Option<Handle>)> {
    match (storage.find(path), path.parent().zip(path.file_name())) {
        (Ok(file), _) => Ok((storage.real_path(file)?, Some(file))),
        // libvirt would make the file that a dangling link names.
        (Err(error), Some((parent, name)))
            if error.kind() == io::ErrorKind::NotFound && !storage.has_entry(path)? =>
        {
            Ok((follow(storage, parent)?.0.join(name), None))
        }
        (Err(error), _) => Err(error),
    }
}

pub(crate) fn read_header(storage: &Storage, file: Handle) -> io::Result<Vec<u8>> {
    let mut header = Vec::new();
    let mut copy = storage.copy(storage.open(file, OFlags::RDONLY)?, HEADER_BYTES)?;
    copy.read_to_end(&mut header).map(|_| header)
}

/// The name of a qcow2 image's backing file, and whether that is qcow2 too.
fn backing_in(header: &[u8]) -> Result<Option<(&str, bool)>, &'static str> {
    const DATA_FILE_NAME: usize = 0x4441_5441;
    let format = Header(header).extension(BACKING_FORMAT)?;
    let (name_at, name_length) = (number_in(header, 8, 8)?, number_in(header, 16, 4)?);
    if Header(header).has_data_file() || Header(header).extension(DATA_FILE_NAME)?.is_some() {
        return Err("has an external data file, which is untested with decant's engine");
    }
    if name_at == 0 || name_length == 0 {
        return Ok(None);
    }
    let name = str::from_utf8(bytes_in(header, name_at, name_length)?).or(Err(DAMAGED))?;
    if name.split('/').next().is_some_and(|start| start.contains(':')) {
        return Err("has a backing image that is no file");
    }
    match format {
        Some(b"qcow2") => Ok(Some((name, true))),
        Some(b"raw") => Ok(Some((name, false))),
        _ => Err("does not name raw or qcow2 as its backing file's format; see `qemu-img rebase`"),
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::fs::symlink;

    use super::*;

    /// `shared` is the storage, and `secret` is beside it.
    struct Host(tempfile::TempDir);

    impl Host {
        fn new() -> Self {
            let host = Self(tempfile::tempdir().unwrap());
            fs::create_dir_all(host.path("shared/vm")).unwrap();
            fs::write(host.path("secret"), "").unwrap();
            host
        }

        fn path(&self, name: &str) -> PathBuf {
            self.0.path().canonicalize().unwrap().join(name)
        }

        fn image(&self, name: &str, backing: &str, extensions: &[(u32, &str)]) {
            let mut header = b"QFI\xfb\0\0\0\x03".to_vec();
            header.extend(if backing.is_empty() { 0u64 } else { 512 }.to_be_bytes());
            header.extend(u32::try_from(backing.len()).unwrap().to_be_bytes());
            header.resize(103, 0);
            header.push(104);
            for (kind, text) in extensions {
                header
                    .extend([*kind, text.len().try_into().unwrap()].map(u32::to_be_bytes).concat());
                header.extend(text.bytes());
                header.resize(header.len().next_multiple_of(8), 0);
            }
            header.resize(512, 0);
            fs::write(self.path(name), [&header, backing.as_bytes()].concat()).unwrap();
        }

        fn xml(&self, device: &str) -> String {
            let device = device.replace('@', self.path("shared").to_str().unwrap());
            format!("<domain><devices>{device}</devices></domain>")
        }

        fn resolve(&self, device: &str) -> Result<Resolved, String> {
            let files = DomainXml::parse(&self.xml(device)).unwrap().files();
            Resolved::live(
                files,
                &Libvirt { directories: vec![self.path("shared")], ..Libvirt::default() },
            )
        }
    }

    const FORMAT: u32 = 0xe279_2aca;
    const DISK: &str = "<disk><driver type='qcow2'/><source file='@/vm/top'/></disk>";

    #[test]
    fn no_link_leads_out_of_the_shared_storage() {
        let host = Host::new();
        symlink("../secret", host.path("shared/link")).unwrap();
        symlink("../new", host.path("shared/dangling")).unwrap();
        symlink("..", host.path("shared/up")).unwrap();
        symlink("vm", host.path("shared/alias")).unwrap();
        for device in [
            "<disk><source file='@/link'/></disk>",
            "<disk><source file='@/vm'/></disk>",
            "<disk><source file='@/missing'/></disk>",
            "<kernel>@/up/secret</kernel>",
            "<nvram template='@/link'/>",
            "<serial><log file='@/dangling'/></serial>",
            "<serial><source path='@/up/new/log'/></serial>",
        ] {
            host.resolve(device).expect_err(device);
        }
        host.resolve("<serial><log file='@/alias/new'/></serial>").unwrap();
    }

    #[test]
    fn no_header_leads_out_of_the_shared_storage() {
        let host = Host::new();
        for (backing, extension, fault) in [
            ("../../secret", (FORMAT, "raw"), "leads out"),
            ("", (0x4441_5441, "/etc/shadow"), "data file"),
            ("nbd://localhost/x", (FORMAT, "raw"), "no file"),
            ("base", (FORMAT, "vmdk"), "format"),
            ("top", (FORMAT, "qcow2"), "too many"),
        ] {
            host.image("shared/vm/top", backing, &[extension]);
            let reason = host.resolve(DISK).expect_err(fault);
            assert!(reason.contains(fault), "{reason}");
        }
    }

    #[test]
    fn a_chain_is_written_out_to_its_end_and_must_be_what_qemu_opens() {
        let host = Host::new();
        host.image("shared/vm/top", "../middle", &[(7, "other"), (FORMAT, "qcow2")]);
        host.image("shared/middle", "it's", &[(FORMAT, "raw")]);
        host.image("shared/it's", "/etc/shadow", &[(FORMAT, "raw")]);
        let resolved = host.resolve(DISK).unwrap();
        let chain = "<backingStore type='file'><format type='qcow2'/><source file='@/middle'/>\
                     <backingStore type='file'><format type='raw'/><source file='@/it&apos;s'/>\
                     <backingStore/></backingStore></backingStore></disk>";
        assert_eq!(
            resolved.close_chains(&DomainXml::parse(&host.xml(DISK)).unwrap()),
            host.xml(&DISK.replace("</disk>", chain))
        );
        let open = |name| File::open(host.path(name)).unwrap();
        let is_open = || resolved.is_open_in(std::process::id().try_into().unwrap()).unwrap();
        let _swapped = ["shared/vm/top", "shared/middle", "secret"].map(open);
        assert!(!is_open());
        let _base = open("shared/it's");
        assert!(is_open());
    }
}
