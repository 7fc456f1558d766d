//! The agent's files. They are on tmpfs: they outlive the agent but not the VMs, and need no fsync.
//!
//! ```text
//! state_dir/   boot, epochs, proven, term, engine/, fallback/, proxy.sock
//!              vms/ID/   entry, and the VMM's identity, sockets, log and list of cgroups
//! memory_dir/  ID.ram (empty for a domain, whose RAM is libvirt's), ID.ram.final, ID.ram.domain
//! ```
//!
//! Every copy of a VM has a directory with a fresh ID. Its `entry` file is written last and removed
//! first, so a directory without one is half made or half removed, and recovery deletes it. But while
//! the file `listed` is there, so should `entry` be: then it has been lost. `listed` holds a copy of
//! the entry, or nothing. The RAM file has such a mark and such a copy too, which stay if
//! `state_dir` is put back.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use decant_api::agent::boot_of;
use decant_domain::BELONGINGS_EXTENSION;
use decant_vmm::{Kind, Process, cgroup, output};
use rustix::fs::{XattrFlags, removexattr, setxattr};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Error;
use crate::epochs::Epochs;
use crate::inventory::Entry;
use crate::owner::{LISTED_BY, Owner, attribute};

const RECORDS: [&str; 3] = ["vms", "engine", "fallback"];

/// An extended attribute of `memory_dir`: the copy of the file `boot` that 0.1.0 kept.
const DRAWN_BOOT_ID: &str = "trusted.decant.boot";

/// An extended attribute of a RAM file: a copy of its VM's entry, on another file system.
const ENTRY_COPY: &str = "trusted.decant.entry";

#[derive(Debug)]
pub struct Files {
    state_dir: PathBuf,
    memory_dir: PathBuf,
    owner: Owner,
    pub boot: String,
    _locks: [File; 2],
}

/// The directory of one copy of a VM, and the RAM file that goes with it.
#[derive(Clone, Debug)]
pub struct VmDir {
    pub path: PathBuf,
    pub ram: PathBuf,
    owner: String,
}

impl Files {
    /// Locks both directories against other agents. Records from before a reboot are dropped.
    pub fn open(state_dir: &Path, memory_dir: &Path, owner: Owner) -> Result<Self, Error> {
        let _locks = [
            lock(state_dir, "state.lock").map_err(unusable(state_dir))?,
            lock(memory_dir, "memory.lock").map_err(unusable(memory_dir))?,
        ];
        let boot = load_boot_id(state_dir, memory_dir).map_err(unusable(state_dir))?;
        Ok(Self { state_dir: state_dir.into(), memory_dir: memory_dir.into(), owner, boot, _locks })
    }

    pub fn engine_records(&self) -> PathBuf {
        self.state_dir.join("engine")
    }

    /// Only release 0.1 wrote there.
    pub fn former_moves(&self) -> PathBuf {
        self.state_dir.join("fallback")
    }

    pub fn epochs(&self) -> io::Result<Epochs> {
        Ok(read_unless_damaged(&self.state_dir.join("epochs"))?.unwrap_or_default())
    }

    pub fn save_epochs(&self, epochs: &Epochs) -> io::Result<()> {
        write(&self.state_dir.join("epochs"), epochs)
    }

    /// The paths for a new copy. Nothing is created yet.
    pub fn new_vm_dir(&self) -> VmDir {
        self.vm_dir(&random_name())
    }

    /// Every copy of which a directory or a RAM file is left.
    pub fn vm_dirs(&self) -> io::Result<Vec<VmDir>> {
        let mut ids = names_in(&self.state_dir.join("vms"))?;
        let files = names_in(&self.memory_dir)?;
        let of_ram = files.iter().filter_map(|file| file.strip_suffix(".ram"));
        ids.extend(of_ram.filter(|id| is_random_name(id)).map(String::from));
        ids.sort();
        ids.dedup();
        Ok(ids.iter().map(|id| self.vm_dir(id)).collect())
    }

    pub fn owner(&self) -> &Owner {
        &self.owner
    }

    /// What is free on the tmpfs now.
    pub fn free_mib(&self) -> io::Result<u64> {
        let tmpfs = rustix::fs::statvfs(&self.memory_dir)?;
        let is_unlimited = tmpfs.f_blocks == 0;
        Ok(if is_unlimited { u64::MAX } else { (tmpfs.f_bavail * tmpfs.f_frsize) >> 20 })
    }

    fn vm_dir(&self, id: &str) -> VmDir {
        let path = self.state_dir.join("vms").join(id);
        VmDir { path, ram: self.memory_dir.join(format!("{id}.ram")), owner: self.owner.mark() }
    }
}

impl VmDir {
    /// Makes the directory, and an empty RAM file that only its owner can open.
    pub fn create(&self, memory_mib: u64) -> io::Result<()> {
        fs::create_dir(&self.path)?;
        let ram = File::options().write(true).create_new(true).mode(0o600).open(&self.ram)?;
        ram.set_len(memory_mib << 20)
    }

    pub fn entry(&self) -> io::Result<Option<Entry>> {
        read(&self.path.join("entry"))
    }

    pub fn save(&self, entry: &Entry) -> io::Result<()> {
        write(&self.path.join("entry"), entry).inspect(|()| self.mark_listed(entry))
    }

    /// Notes that the copy has this entry. A failure only loses a safeguard, and leaves no older entry.
    pub fn mark_listed(&self, entry: &Entry) {
        _ = setxattr(&self.ram, LISTED_BY, self.owner.as_bytes(), XattrFlags::empty());
        let json = serde_json::to_vec(entry).unwrap_or_default();
        if setxattr(&self.ram, ENTRY_COPY, &json, XattrFlags::empty()).is_err() {
            _ = removexattr(&self.ram, ENTRY_COPY);
        }
        let path = self.path.join("listed");
        match File::create(&path) {
            Ok(mut file) => _ = file.write_all(&json),
            Err(_) => _ = fs::remove_file(path),
        }
    }

    /// Puts back an entry that is damaged or lost, if one of its copies is whole.
    pub fn restore_entry(&self) -> io::Result<()> {
        let path = self.path.join("entry");
        let why = match self.entry() {
            Ok(None) => format!("{} is lost", path.display()),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => error.to_string(),
            other => return other.map(drop),
        };
        let listed = read::<Entry>(&self.path.join("listed")).ok().flatten();
        let Some(entry) = listed.or_else(|| self.restorable_entry()) else { return Ok(()) };
        tracing::error!(vm = entry.spec.name, why, "restoring a VM's entry from its copy");
        write(&path, &entry)
    }

    /// `None` if an agent has removed the entry.
    pub fn entry_on_ram_file(&self) -> Option<Entry> {
        attribute(&self.ram, LISTED_BY)?;
        serde_json::from_slice(&attribute(&self.ram, ENTRY_COPY)?).ok()
    }

    /// That entry, unless the VMM's identity is lost too: recovery would take
    /// the VMM for dead, and delete the RAM file of a guest that runs.
    fn restorable_entry(&self) -> Option<Entry> {
        let entry = self.entry_on_ram_file()?;
        let can_find_vmm = match entry.kind {
            Kind::Libvirt => self.path.exists(),
            _ => Process::find(&self.path).is_ok_and(|it| it.is_some()),
        };
        can_find_vmm.then_some(entry)
    }

    /// Whether the copy had an entry that no agent has removed.
    pub fn has_lost_entry(&self) -> bool {
        let was_listed =
            self.path.join("listed").exists() || attribute(&self.ram, LISTED_BY).is_some();
        was_listed && !self.path.join("entry").exists()
    }

    /// Removes the `entry` file, after which recovery treats the rest as garbage.
    pub fn remove_entry(&self) -> io::Result<()> {
        if attribute(&self.ram, LISTED_BY).is_some() {
            unless_absent(removexattr(&self.ram, LISTED_BY).map_err(io::Error::from))?;
        }
        unless_absent(fs::remove_file(self.path.join("listed")))?;
        unless_absent(fs::remove_file(self.path.join("entry")))
    }

    /// Whether the engine had yet to finish bringing the guest's pages here.
    pub fn is_incomplete(&self) -> bool {
        self.ram.with_added_extension("final").exists()
    }

    /// How much of the tmpfs the copy's sparse files take so far.
    pub fn allocated_mib(&self) -> u64 {
        let files = self.memory_files().into_iter().filter_map(|file| fs::metadata(file).ok());
        files.map(|file| file.blocks() * 512).sum::<u64>() >> 20
    }

    /// Kills the VMM and deletes the guest's RAM, which is slow.
    pub fn free_memory(&self) -> io::Result<()> {
        if let Some(process) = Process::find(&self.path)? {
            process.kill();
            process.reap();
        }
        self.memory_files()
            .into_iter()
            .try_for_each(|file| unless_absent(fs::remove_file(file)))?;
        cgroup::remove(&self.path);
        Ok(())
    }

    pub fn remove_directory(&self) -> io::Result<()> {
        output::release(&self.path);
        unless_absent(fs::remove_dir_all(&self.path))
    }

    /// The RAM file comes last, since it is how [`Files::vm_dirs`] finds the others.
    fn memory_files(&self) -> [PathBuf; 5] {
        let beside = |extension| self.ram.with_added_extension(extension);
        let [finals, belongings, lists, draft] =
            ["final", BELONGINGS_EXTENSION, "lists", "lists-draft"].map(beside);
        [finals, belongings, lists, draft, self.ram.clone()]
    }
}

/// Whether a file system lacks room for a VM's few records. A failed command has given back what it
/// wrote, so a little may be free.
pub fn is_full(directory: &Path) -> bool {
    const FEW: u64 = 16;
    let lacks = |free, total| total > 0 && free < FEW;
    rustix::fs::statvfs(directory)
        .is_ok_and(|it| lacks(it.f_bavail, it.f_blocks) || lacks(it.f_favail, it.f_files))
}

/// The size of a tmpfs.
pub fn size_mib(directory: &Path) -> io::Result<u64> {
    let tmpfs = rustix::fs::statvfs(directory)?;
    let is_unlimited = tmpfs.f_blocks == 0;
    Ok(if is_unlimited { u64::MAX } else { (tmpfs.f_blocks * tmpfs.f_frsize) >> 20 })
}

pub fn unusable(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Directory { path: path.into(), cause }
}

fn lock(directory: &Path, name: &str) -> io::Result<File> {
    create_private(directory)?;
    let file = File::create(directory.join(name))?;
    // Wait for the lock: an agent that was just killed holds it until it has unmapped its guests'
    // memory.
    let deadline = Instant::now() + Duration::from_secs(5);
    while file.try_lock().is_err() {
        if Instant::now() > deadline {
            return Err(io::Error::other("another agent is using it"));
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(file)
}

/// The boot ID that the agent reports: the kernel's, a `.`, and a name for this set of records. Those of
/// an earlier boot are wiped. A lost ID proves no reboot, so it leaves them for recovery to judge.
///
/// An ID that 0.1.0 drew at random keeps its [first part](boot_of) until the host reboots, since a rollout
/// would take a change for that reboot.
fn load_boot_id(state_dir: &Path, memory_dir: &Path) -> io::Result<String> {
    let kernel = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let path = state_dir.join("boot");
    match read_unless_damaged::<(String, String)>(&path)? {
        Some((by, boot)) if by == kernel => return Ok(boot),
        Some(_) => wipe(state_dir)?,
        None => {}
    }
    let drawn = attribute(memory_dir, DRAWN_BOOT_ID).unwrap_or_default();
    let drawn = serde_json::from_slice::<(String, String)>(&drawn).ok();
    let drawn = drawn.filter(|(by, _)| *by == kernel).map(|(_, id)| id);
    let boot = format!("{}.{}", boot_of(drawn.as_deref().unwrap_or(kernel.trim())), random_name());
    RECORDS.iter().try_for_each(|name| create_private(&state_dir.join(name)))?;
    write(&path, &(&kernel, &boot)).map(|()| boot)
}

fn wipe(state_dir: &Path) -> io::Result<()> {
    unless_absent(fs::remove_file(state_dir.join("epochs")))?;
    let vm_dirs = unless_absent(names_in(&state_dir.join("vms")))?;
    vm_dirs.iter().for_each(|id| output::release(&state_dir.join("vms").join(id)));
    RECORDS.iter().try_for_each(|name| unless_absent(fs::remove_dir_all(state_dir.join(name))))
}

fn create_private(directory: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)
}

/// Whether a line of a process's memory map is of a RAM file that some agent made.
pub fn names_ram_file(line: &str) -> bool {
    let file = line.rsplit_once('/').and_then(|(_, file)| file.split_once(".ram"));
    file.is_some_and(|(id, _)| is_random_name(id))
}

fn random_name() -> String {
    format!("{:016x}", rand::random::<u64>())
}

fn is_random_name(name: &str) -> bool {
    name.len() == 16 && name.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn names_in(directory: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(directory)?.map(|file| Ok(file?.file_name().to_string_lossy().into())).collect()
}

fn read<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let Some(json) = unless_absent(fs::read(path).map(Some))? else { return Ok(None) };
    serde_json::from_slice(&json).map(Some).map_err(|error| {
        io::Error::new(
            io::ErrorKind::InvalidData,
            format!("{} is damaged: {error}", path.display()),
        )
    })
}

/// For a file that the agent can do without.
pub fn read_unless_damaged<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match read(path) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::error!(%error, "starting without a record");
            Ok(None)
        }
        read => read,
    }
}

/// Replaces a file atomically, by `rename(2)`.
pub fn write(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    fs::write(&draft, serde_json::to_vec(value)?)?;
    fs::rename(draft, path)
}

fn unless_absent<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}
