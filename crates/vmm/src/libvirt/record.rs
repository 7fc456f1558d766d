//! What the next agent needs to know of a domain's move, and what both ends of one have in common.
//!
//! The record is an extended attribute of the file that stands in for the copy's RAM file. So it
//! changes atomically, and cannot be put back to an older one with `state_dir`.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

use decant_libvirt::{Connection, Domain};
use parking_lot::Mutex;
use rustix::fs::{XattrFlags, getxattr, setxattr};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::Libvirt;
use crate::{Attachment, Error, Process, RamLayout, Region};

const ATTRIBUTE: &str = "trusted.decant.domain";
/// The kernel's limit.
const MAX_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub name: String,
    pub uuid: String,
    /// See [`Process::identity`].
    pub process: String,
    /// Kept here since QEMU does not answer while it waits for a page.
    pub regions: Vec<Region>,
    /// Whether the domain starts when its host boots.
    pub autostart: bool,
    pub side: Side,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Side {
    Source(Pause),
    Destination {
        /// Whether the move adds the domain's definition to this host.
        adds_definition: bool,
        /// Set before libvirt is asked to resume the guest.
        may_have_run: bool,
    },
}

/// How far the source's pause has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pause {
    /// If the guest is paused, that is someone else's doing.
    None,
    /// decant may have paused it, and no other host can run it.
    Asked,
    /// Its devices are saved, so it may be running elsewhere.
    Saved,
    /// And then it ran here, so its pages no longer go with that state.
    Broken,
}

impl Record {
    pub fn load(file: &Path) -> io::Result<Option<Self>> {
        let mut json = vec![0; MAX_BYTES];
        match getxattr(file, ATTRIBUTE, &mut json) {
            Ok(length) => Ok(Some(serde_json::from_slice(&json[..length])?)),
            Err(Errno::NODATA | Errno::NOENT) => Ok(None),
            Err(errno) => Err(errno.into()),
        }
    }

    fn save(&self, file: &Path) -> io::Result<()> {
        Ok(setxattr(file, ATTRIBUTE, &serde_json::to_vec(self)?, XattrFlags::empty())?)
    }
}

/// One host's QEMU for a moving domain.
pub struct Copy {
    pub libvirt: Libvirt,
    pub domain: Domain,
    pub autostart: bool,
    /// `None` if it had ended before this agent started.
    process: Option<Process>,
    /// Without a process, `/dev/null`, so that every use fails.
    userfaultfd: OwnedFd,
    regions: Vec<Region>,
    file: PathBuf,
    record: Mutex<Record>,
}

impl Copy {
    /// Records a move's start, and puts a userfaultfd into QEMU unless one is there.
    pub fn create(libvirt: &Libvirt, file: &Path, record: Record) -> Result<Self, Error> {
        record.save(file).map_err(|error| Error::failed("be recorded", error))?;
        let this = Self::open(libvirt, file, record)?;
        let userfaultfd = decant_memory::inject_userfaultfd(this.process()?.as_fd())
            .map_err(|error| this.blame("be given a userfaultfd", error))?;
        Ok(Self { userfaultfd, ..this })
    }

    /// Finds what an earlier agent recorded. It stops no thread of QEMU, and needs no libvirtd.
    pub fn open(libvirt: &Libvirt, file: &Path, record: Record) -> Result<Self, Error> {
        let failed = |error: &dyn ToString| Error::failed("be found", error.to_string());
        let uuid = record.uuid.parse().map_err(|error| failed(&error))?;
        let process = Process::with_identity(&record.process).map_err(|error| failed(&error))?;
        let found = process.as_ref().map(|it| (it, decant_memory::find_userfaultfd(it.as_fd())));
        let userfaultfd = match found {
            Some((_, Ok(Some(userfaultfd)))) => userfaultfd,
            Some((process, Err(error))) if process.is_alive() => return Err(failed(&error)),
            _ => File::open("/dev/null").map_err(|error| failed(&error))?.into(),
        };
        Ok(Self {
            libvirt: libvirt.clone(),
            domain: Domain { name: record.name.clone(), uuid },
            autostart: record.autostart,
            process,
            userfaultfd,
            regions: record.regions.clone(),
            file: file.into(),
            record: record.into(),
        })
    }

    pub fn side(&self) -> Side {
        self.record.lock().side
    }

    /// Nothing changes unless the record could be saved.
    pub fn set_side(&self, side: Side) -> Result<(), Error> {
        let mut record = self.record.lock();
        let changed = Record { side, ..record.clone() };
        changed.save(&self.file).map_err(|error| Error::failed("be recorded", error))?;
        *record = changed;
        Ok(())
    }

    pub fn attachment(&self) -> Attachment<'_> {
        let userfaultfd = self.userfaultfd.as_fd();
        let (pid, process) =
            self.process.as_ref().map_or((0, userfaultfd), |it| (it.pid(), it.as_fd()));
        Attachment { pid, process, userfaultfd, ram: RamLayout::Regions(&self.regions) }
    }

    /// Ask before each call that changes the domain: its handle may mean a later QEMU by now.
    pub fn process(&self) -> Result<&Process, Error> {
        self.process.as_ref().filter(|process| process.is_alive()).ok_or(Error::Exited)
    }

    pub fn is_alive(&self) -> bool {
        self.process().is_ok()
    }

    pub fn kill(&self) {
        self.process.iter().for_each(Process::kill);
    }

    /// Makes some calls on a connection of their own, whether or not QEMU lives.
    pub fn ask<T>(
        &self,
        action: &'static str,
        calls: impl FnOnce(&mut Connection, &Domain) -> Result<T, decant_libvirt::Error>,
    ) -> Result<T, Error> {
        let outcome = self.libvirt.connect().and_then(|mut it| calls(&mut it, &self.domain));
        outcome.map_err(|error| Error::failed(action, error))
    }

    /// Removes the domain's definition, if it has one.
    pub fn undefine(&self) -> Result<(), Error> {
        self.ask("be undefined", |connection, domain| match connection.is_persistent(domain) {
            Ok(true) => connection.undefine(domain),
            Err(error) if !error.is_no_domain() => Err(error),
            _ => Ok(()),
        })
    }

    /// Tells the switches where the guest's addresses are now. Times are in milliseconds.
    pub fn announce(&self, connection: &mut Connection) {
        let schedule = serde_json::json!({ "initial": 50, "step": 100, "max": 550, "rounds": 5 });
        if let Err(error) = connection.qmp(&self.domain, "announce-self", schedule) {
            tracing::warn!(%error, "cannot announce the guest's addresses");
        }
    }

    /// [`Error::Exited`] if that is why `action` failed.
    pub fn blame(&self, action: &'static str, error: impl ToString) -> Error {
        let error = io::Error::other(error.to_string());
        self.process().map_or_else(|exited| exited, |process| process.blame(action, error))
    }
}
