//! What both ends of a domain's move have in common.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use decant_libvirt::{CleanEnd, Connection, Domain, PauseReason, State};
use parking_lot::Mutex;
use serde_json::json;

use crate::record::{Record, Side};
use crate::shutdown::ShutdownWatch;
use crate::storage::files::owners::{DiskOwner, KeptOwners};
use crate::storage::images::activation;
use crate::{Libvirt, definition, leases};
use decant_vmm::{Attachment, Error, Process, RamLayout, Region};

/// How long libvirt is given to notice that a QEMU has ended, and a QEMU to end, but for freeing its RAM.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(5);

/// One host's QEMU for a moving domain.
pub struct DomainCopy {
    pub libvirt: Libvirt,
    pub domain: Domain,
    pub autostart: bool,
    /// `None` if it had ended before this agent started.
    process: Option<Process>,
    /// [`CLEANUP_TIMEOUT`], and the time to free that process's memory.
    exit_timeout: Duration,
    /// Without a process, `/dev/null`, so that every use fails.
    userfaultfd: OwnedFd,
    regions: Vec<Region>,
    file: PathBuf,
    record: Mutex<Record>,
    /// Whether libvirtd may have died in the middle of pausing or resuming the guest.
    was_interrupted: AtomicBool,
    shutdown: ShutdownWatch,
}

impl DomainCopy {
    /// Records a move's start, and puts a userfaultfd into QEMU unless one is there.
    pub fn create(libvirt: &Libvirt, file: &Path, record: Record) -> Result<Self, Error> {
        KeptOwners::keep(&record.process, &record.disk_owners)
            .and_then(|()| record.save(file))
            .map_err(|error| Error::failed("be recorded", error))?;
        let this = Self::open(libvirt, file, record)?;
        this.follow_events();
        if this.is_streamed() {
            return Ok(Self { was_interrupted: false.into(), ..this });
        }
        let userfaultfd = decant_memory::injector::inject(
            this.process()?.as_fd(),
            decant_vmm::cgroup::detach_tracer,
        )
        .map_err(|error| this.blame("be given a userfaultfd", error))?;
        Ok(Self { userfaultfd, was_interrupted: false.into(), ..this })
    }

    /// Finds what an earlier agent recorded. It stops no thread of QEMU, and needs no libvirtd.
    pub fn open(libvirt: &Libvirt, file: &Path, record: Record) -> Result<Self, Error> {
        let failed = |error: &dyn ToString| Error::failed("be found", error.to_string());
        let uuid = record.uuid.parse().map_err(|error| failed(&error))?;
        let process = Process::with_identity(&record.process).map_err(|error| failed(&error))?;
        let tracked = process.as_ref().filter(|_| !record.regions.is_empty());
        let found = tracked.map(|it| (it, decant_memory::find_userfaultfd(it.as_fd())));
        let userfaultfd = match found {
            Some((_, Ok(Some(userfaultfd)))) => userfaultfd,
            Some((process, Err(error))) if process.is_alive() => return Err(failed(&error)),
            _ => File::open("/dev/null").map_err(|error| failed(&error))?.into(),
        };
        Ok(Self {
            libvirt: libvirt.clone(),
            domain: Domain { name: record.name.clone(), uuid },
            autostart: record.autostart,
            exit_timeout: CLEANUP_TIMEOUT
                + process.as_ref().map_or(Duration::ZERO, Process::time_to_exit),
            process,
            userfaultfd,
            regions: record.regions.clone(),
            file: file.into(),
            record: record.into(),
            was_interrupted: true.into(),
            shutdown: ShutdownWatch::default(),
        })
    }

    /// Whether QEMU's own stream carries the RAM. The record then lists no region.
    pub fn is_streamed(&self) -> bool {
        self.regions.is_empty()
    }

    /// Whether a guest in that state is paused as it was before the move.
    pub fn is_paused_as_before(&self, state: State) -> bool {
        self.stays_paused() && state == State::Paused(PauseReason::User)
    }

    pub fn stays_paused(&self) -> bool {
        self.record.lock().stays_paused
    }

    pub fn side(&self) -> Side {
        self.record.lock().side
    }

    pub fn record(&self) -> Record {
        self.record.lock().clone()
    }

    /// Takes in what another process has recorded.
    pub fn reload(&self) -> Result<(), Error> {
        let mut record = self.record.lock();
        let loaded = Record::load(&self.file).map_err(|error| Error::failed("be found", error))?;
        *record = loaded.unwrap_or_else(|| record.clone());
        Ok(())
    }

    /// The side that a move's guard has recorded behind this agent's back, if any.
    pub fn side_by_guard(&self) -> Option<Side> {
        let record = self.record.lock();
        Some(Record::load(&self.file).ok()??.side).filter(|it| *it != record.side)
    }

    /// Whether a move's guard is stepping in, for which it locks the file.
    pub fn is_locked_by_guard(&self) -> bool {
        let Ok(file) = File::open(&self.file) else { return false };
        let is_locked = matches!(file.try_lock_shared(), Err(std::fs::TryLockError::WouldBlock));
        // Closing would not do while a child that another thread is starting has a copy.
        _ = file.unlock();
        is_locked
    }

    /// Nothing changes unless the record could be saved.
    pub fn change(&self, change: impl FnOnce(Record) -> Record) -> Result<(), Error> {
        let mut record = self.record.lock();
        let changed = change(record.clone());
        changed.save(&self.file).map_err(|error| Error::failed("be recorded", error))?;
        *record = changed;
        Ok(())
    }

    pub fn attachment(&self) -> Attachment<'_> {
        let userfaultfd = self.userfaultfd.as_fd();
        let (pid, process) =
            self.process.as_ref().map_or((0, userfaultfd), |it| (it.pid(), it.as_fd()));
        let ram = if self.is_streamed() {
            RamLayout::Streamed
        } else {
            RamLayout::Regions(&self.regions)
        };
        Attachment { pid, process, userfaultfd, ram }
    }

    /// Ask before each call that changes the domain: its handle may mean a later QEMU by now.
    pub fn process(&self) -> Result<&Process, Error> {
        self.process.as_ref().filter(|process| process.is_alive()).ok_or(Error::Exited)
    }

    pub fn is_alive(&self) -> bool {
        self.process().is_ok()
    }

    /// Subscribes to the domain's events, unless that still holds. A new agent or libvirtd needs it.
    pub fn follow_events(&self) {
        self.shutdown.start(&self.libvirt, &self.domain);
    }

    /// Whether those events show that anyone has resumed the guest. `None` if some may be lost.
    pub fn was_resumed(&self) -> Option<bool> {
        self.shutdown.has_seen_resume(&self.domain)
    }

    /// Once it [has shut down](Self::has_shut_down): whether that was by `virsh destroy`.
    pub fn was_destroyed(&self) -> bool {
        self.shutdown.end() == Some(CleanEnd::Destroyed)
    }

    /// The same for a save.
    pub fn was_saved(&self) -> bool {
        self.shutdown.end() == Some(CleanEnd::Saved)
    }

    /// Whether the guest has powered itself off, or someone has destroyed or saved it.
    pub fn has_shut_down(&self) -> bool {
        // The engine finds a QEMU's memory gone before the process is.
        let is_alive = self.process.as_ref().is_some_and(|process| !process.is_ending());
        self.shutdown.has_seen(&self.libvirt, &self.domain, is_alive)
    }

    /// Also waits for QEMU's files to close, so that the other host finds the disks unlocked.
    pub fn kill(&self) {
        if let Some(process) = &self.process {
            process.kill();
            process.exits_within(self.exit_timeout);
        }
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

    /// Passes on the outcome of a call that pauses or resumes the guest.
    pub fn watch<T>(
        &self,
        outcome: Result<T, decant_libvirt::Error>,
    ) -> Result<T, decant_libvirt::Error> {
        if let Err(decant_libvirt::Error::Disconnected(_)) = outcome {
            self.was_interrupted.store(true, Ordering::Relaxed);
        }
        outcome
    }

    /// A libvirtd that dies half way leaves a paused QEMU holding its own [leases], which the
    /// next then fails to take. sanlock gives all or none, and says so, and then `cont` is enough.
    pub fn resume(&self, connection: &mut Connection) -> Result<(), decant_libvirt::Error> {
        let outcome = match &self.process {
            Some(qemu) => leases::resume(connection, &self.domain, qemu.pid()),
            None => connection.resume(&self.domain),
        };
        match self.watch(outcome) {
            Err(error)
                if error.holds_sanlock_lease() && self.was_interrupted.load(Ordering::Relaxed) =>
            {
                connection.qmp(&self.domain, "cont", json!({})).map(drop)
            }
            outcome => outcome.inspect_err(|_| self.restore_disk_owners()),
        }
    }

    /// Has the QEMU of a guest that stays paused open its disks again.
    pub fn activate(&self, connection: &mut Connection) -> Result<(), decant_libvirt::Error> {
        activation::activate(connection, &self.domain).or_else(|_| {
            self.restore_disk_owners();
            activation::activate(connection, &self.domain)
        })
    }

    /// As [`activation::forestall_abort`], on a source whose move has failed. The other host's QEMU may be
    /// ending, and its libvirt giving the disks to root, which this waits out.
    pub fn take_disks_back(
        &self,
        connection: &mut Connection,
    ) -> Result<(), decant_libvirt::Error> {
        let deadline = Instant::now() + CLEANUP_TIMEOUT;
        let is_needed = activation::may_abort(connection, &self.domain)?;
        while is_needed && Instant::now() < deadline {
            match activation::activate_each(connection, &self.domain) {
                Err(decant_libvirt::Error::Monitor(why)) => {
                    tracing::debug!(why, "cannot activate its disks")
                }
                outcome => return outcome,
            }
            self.restore_disk_owners();
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    /// Undoes what the end of either host's QEMU does to the [disks](crate::storage::files::owners).
    fn restore_disk_owners(&self) {
        let owners = self.record.lock().disk_owners.clone();
        DiskOwner::restore_all(&owners);
    }

    /// Once QEMU has ended: waits for libvirt to clean up, since it would refuse the next attempt until
    /// then, and undoes what that does to the [disks](crate::storage::files::owners).
    pub fn await_cleanup(&self) -> Result<(), Error> {
        let deadline = Instant::now() + self.exit_timeout;
        self.ask("be ended", |connection, domain| {
            while connection.is_active(domain)? && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(10));
            }
            Ok(())
        })?;
        self.restore_disk_owners();
        Ok(())
    }

    /// A connection of its own, whether or not QEMU lives.
    pub fn connect(&self, action: &'static str) -> Result<Connection, Error> {
        self.libvirt.connect().map_err(|error| Error::failed(action, error))
    }

    /// Removes the definition that the move was to remove, and says whether none is left.
    pub fn undefine(&self) -> Result<bool, Error> {
        let mut connection = self.connect("be undefined")?;
        definition::undefine_inactive(&mut connection, &self.domain, self.record().stamp)
    }

    /// Does nothing unless the domain started with its source, and has a definition here.
    pub fn set_autostart(&self, is_on: bool) -> Result<(), Error> {
        if !self.autostart {
            return Ok(());
        }
        definition::set_autostart(&mut self.connect("have its autostart set")?, &self.domain, is_on)
    }

    /// Tells the switches where the guest's addresses are now. Times are in milliseconds.
    pub fn announce(&self, connection: &mut Connection) {
        let schedule = json!({ "initial": 50, "step": 100, "max": 550, "rounds": 5 });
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
