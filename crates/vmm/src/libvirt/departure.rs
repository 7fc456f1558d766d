//! The source's end of a domain's move.
//!
//! Begin opens a job in libvirt, which keeps others from changing, resuming or migrating the domain.
//! With no Perform, libvirt never resumes it either. The job ends with its connection, so it is
//! opened again whenever libvirtd or the agent has been away during the pause.

use std::fs;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use decant_api::agent::Offer;
use decant_libvirt::PauseReason::{ApiError, Migration, User};
use decant_libvirt::{Connection, Domain, DomainXml, State, XmlView, flags};
use parking_lot::{Mutex, MutexGuard};
use serde_json::{Value, json};

use super::copy::DomainCopy;
use super::disk_owners::DiskOwner;
use super::job::{JOB, Job};
use super::layout::Layout;
use super::record::{Pause, Record, Side};
use super::saver::Saver;
use super::{End, Libvirt, Mover, find_qemu, read_status};
use crate::qemu::{Disks, await_reads, vcpu_threads};
use crate::{Attachment, Error, Throttle, Vmm};

/// Has a link to the definition of each domain that starts when the host boots.
const AUTOSTART_DIR: &str = "/etc/libvirt/qemu/autostart";

/// How often a paused source checks that it still has its job.
const GUARD_INTERVAL: Duration = Duration::from_millis(10);

const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// How long `kill` waits for another call to finish with the job.
const KILL_PATIENCE: Duration = Duration::from_millis(100);

/// A domain that is leaving this host.
pub struct Departure {
    copy: DomainCopy,
    /// One whose connection is closed has ended.
    job: Mutex<Option<Job>>,
    /// For calls during precopy, which may wait for a disk and must not hold up the job's.
    monitor: Mutex<Option<Connection>>,
    /// `None` once the move has ended, and in a later agent.
    saver: Mutex<Option<Saver>>,
    disks: Disks,
}

impl Departure {
    /// What a destination needs in order to prepare for the domain. Nothing here changes.
    pub fn offer(libvirt: &Libvirt, domain: &Domain) -> Result<Offer, Error> {
        let ask = || {
            let mut connection = libvirt.connect()?;
            let begun = connection.begin(domain, flags::LIVE)?;
            let is_persistent = connection.is_persistent(domain)?;
            let definition = is_persistent.then(|| connection.xml(domain, XmlView::Definition));
            let Layout { regions, sizes, .. } = Layout::query(&mut connection, domain)?;
            Ok::<_, decant_libvirt::Error>(Offer {
                xml: begun.xml,
                cookie: begun.cookie,
                definition: definition.transpose()?,
                autostart: is_persistent && connection.autostart(domain)?,
                regions: regions.into_iter().map(|region| region.name).collect(),
                small_blocks: sizes,
            })
        };
        ask().map_err(|error| Error::failed("begin its migration", error))
    }

    /// Opens the job for the domain that was offered, unless it has changed since.
    pub fn begin(libvirt: &Libvirt, offer: &Offer, file: &Path) -> Result<Arc<Self>, Error> {
        let failed = |error: &dyn ToString| Error::failed("begin its migration", error.to_string());
        let xml = DomainXml::parse(&offer.xml).map_err(|error| failed(&error))?;
        let domain = xml.domain().map_err(|error| failed(&error))?;
        let process = find_qemu(&domain).map_err(|error| failed(&error))?.ok_or(Error::Exited)?;
        let process = Arc::new(process);
        let open = || {
            let (mut job, now) = Job::begin(libvirt, &domain, process.clone())?;
            let is_persistent = job.is_persistent(&domain)?;
            let definition = is_persistent.then(|| job.xml(&domain, XmlView::Definition));
            let is_same = xml.is_same_machine(&DomainXml::parse(&now.xml)?)
                && definition.transpose()? == offer.definition;
            let refusal = match is_same {
                true => libvirt.refusal(&mut job, &domain, &process)?,
                false => Some("it was changed while its destination was being prepared".into()),
            };
            let layout = Layout::query(&mut job, &domain)?;
            Ok::<_, decant_libvirt::Error>((job, refusal, layout))
        };
        let (mut job, refusal, layout) = open().map_err(|error| failed(&error))?;
        if let Some(reason) = refusal {
            return Err(failed(&reason));
        }
        let record = Record {
            name: domain.name,
            uuid: domain.uuid.to_string(),
            process: process.identity().map_err(|_| Error::Exited)?,
            regions: layout.regions,
            autostart: offer.autostart,
            disk_owners: DiskOwner::of_all(&xml).map_err(|error| failed(&error))?,
            keeps_definition: false,
            side: Side::Source(Pause::None),
        };
        let copy = DomainCopy::create(libvirt, file, record)?;
        let saver = Saver::track(&copy, &mut job, layout.small_blocks, offer)
            .map_err(|error| copy.blame("be tracked", error))?;
        let disks = if !xml.has_disks() {
            Disks::None
        } else if xml.reads_disks_by_threads() {
            let vcpus =
                job.qmp(&copy.domain, "query-cpus-fast", json!({})).map_err(|it| failed(&it))?;
            Disks::Threads { vcpus: vcpu_threads(&vcpus) }
        } else {
            Disks::Drain
        };
        Self::start(copy, Some(job), Some(saver), disks)
    }

    /// Leaves the domain's definition on this host, as `virsh migrate` does by default.
    pub fn keep_definition(&self) -> Result<(), Error> {
        self.copy.change(|record| Record { keeps_definition: true, ..record })
    }

    pub(super) fn recover(
        libvirt: &Libvirt,
        file: &Path,
        record: Record,
    ) -> Result<Arc<Self>, Error> {
        let copy = DomainCopy::open(libvirt, file, record)?;
        // The engine is about to serve pages, and libvirtd may be away. Its status file can tell.
        let is_still_paused = match read_status(&copy.domain) {
            Ok(status) => status.contains("<domstatus state='paused' reason='migration'"),
            Err(_) if !copy.is_alive() => true,
            Err(error) => return Err(copy.blame("be found", error)),
        };
        if copy.side() == Side::Source(Pause::Saved) && !is_still_paused {
            copy.set_side(Side::Source(Pause::Broken))?;
        }
        Self::start(copy, None, None, Disks::Drain)
    }

    fn start(
        copy: DomainCopy,
        job: Option<Job>,
        saver: Option<Saver>,
        disks: Disks,
    ) -> Result<Arc<Self>, Error> {
        let (job, monitor, saver) = (job.into(), None.into(), saver.into());
        let this = Arc::new(Self { copy, job, monitor, saver, disks });
        let guarded = Arc::downgrade(&this);
        let thread = std::thread::Builder::new().name("guard-domain".into());
        thread
            .spawn(move || Self::guard(&guarded))
            .map_err(|it| Error::failed("be guarded", it))?;
        Ok(this)
    }

    /// Keeps a guest that may be running elsewhere from being resumed here.
    fn guard(this: &Weak<Self>) {
        while let Some(this) = this.upgrade().filter(|this| this.copy.is_alive()) {
            // Whoever has the lock either has the job, or is ending it.
            if let Some(mut job) = this.job.try_lock()
                && this.may_run_elsewhere()
                && job.as_ref().is_none_or(|job| job.is_closed())
                && this.stop_again(&mut job).is_err()
            {
                *job = None;
            }
            drop(this);
            std::thread::sleep(GUARD_INTERVAL);
        }
    }

    /// Takes the job back, and pauses a guest that someone has resumed meanwhile.
    fn stop_again(&self, job: &mut Option<Job>) -> Result<(), Error> {
        let failed = |error| Error::failed("stay paused", error);
        let job = self.ensure_job(job)?;
        if job.state(&self.copy.domain).map_err(failed)? != State::Paused(Migration) {
            tracing::error!(
                vm = self.copy.domain.name,
                "someone resumed a guest that was handed over"
            );
            self.set_pause(Pause::Broken)?;
            self.copy.watch(job.suspend(&self.copy.domain)).map_err(failed)?;
        }
        Ok(())
    }

    /// Begin waits for any earlier call on the domain, so one that timed out cannot take effect later.
    fn ensure_job<'a>(&self, job: &'a mut Option<Job>) -> Result<&'a mut Job, Error> {
        self.copy.process()?;
        if job.as_ref().is_none_or(|job| job.is_closed()) {
            let begun = Job::begin_again(&self.copy.libvirt, &self.copy.domain);
            let begun = begun.map_err(|error| self.copy.blame("be locked", error))?;
            self.copy.process()?;
            *job = Some(begun);
        }
        Ok(job.as_mut().expect("it was just opened"))
    }

    /// Confirm, unlike `virsh destroy` or a signal, does not hand the shared disks back to root.
    fn confirm(&self, mut job: MutexGuard<'_, Option<Job>>) -> Result<(), Error> {
        let confirmed = self.ensure_job(&mut job).and_then(|job| {
            job.confirm(&self.copy.domain, JOB, false).map_err(|it| self.copy.blame("be ended", it))
        });
        *job = None;
        confirmed.or_else(|error| if self.copy.is_alive() { Err(error) } else { Ok(()) })
    }

    fn qmp(&self, action: &'static str, command: &str, arguments: Value) -> Result<Value, Error> {
        let mut kept = self.monitor.lock();
        let call = || {
            let mut monitor = kept.take().map_or_else(|| self.copy.libvirt.connect(), Ok)?;
            let reply = monitor.qmp(&self.copy.domain, command, arguments)?;
            *kept = Some(monitor);
            Ok::<_, decant_libvirt::Error>(reply)
        };
        call().map_err(|error| self.copy.blame(action, error))
    }

    fn pause_reached(&self) -> Pause {
        let Side::Source(pause) = self.copy.side() else { unreachable!("it is a source") };
        pause
    }

    fn may_run_elsewhere(&self) -> bool {
        matches!(self.pause_reached(), Pause::Saved | Pause::Broken)
    }

    fn set_pause(&self, pause: Pause) -> Result<(), Error> {
        self.copy.set_side(Side::Source(pause))
    }
}

impl Vmm for Departure {
    fn attachment(&self) -> Attachment<'_> {
        self.copy.attachment()
    }

    /// Only the first job will do: without it, anything may have changed in the domain.
    fn pause(&self) -> Result<(), Error> {
        let failed = |error: &dyn ToString| self.copy.blame("pause", error.to_string());
        let mut job = self.job.lock();
        let job = job.as_mut().filter(|job| !job.is_closed());
        let job = job.ok_or_else(|| failed(&"libvirtd was restarted during the move"))?;
        self.copy.process()?;
        let domain = &self.copy.domain;
        let stopped = || failed(&"its guest has stopped; `virsh domstate --reason` says why");
        // `virsh suspend` during the job asks for the switchover, as it does in libvirt's own migration.
        let is_paused_for_us = |state| state == State::Paused(Migration);
        let before = job.state(domain).map_err(|it| failed(&it))?;
        if before != State::Running && !is_paused_for_us(before) {
            return Err(stopped());
        }
        self.set_pause(Pause::Asked)?;
        job.keep_paused();
        let after = self
            .copy
            .watch(job.suspend(domain))
            .and_then(|()| job.state(domain))
            .map_err(|it| failed(&it))?;
        if is_paused_for_us(after) { Ok(()) } else { Err(stopped()) }
    }

    fn save(&self) -> Result<Vec<u8>, Error> {
        const ACTION: &str = "save its devices";
        let (mut job, mut saver) = (self.job.lock(), self.saver.lock());
        let (Some(job), Some(saver)) = (job.as_mut(), saver.as_mut()) else {
            return Err(Error::failed(ACTION, "its move has ended"));
        };
        let stream = saver.save(job, &self.copy, self.copy.process()?);
        let stream = stream.map_err(|error| self.copy.blame(ACTION, error))?;
        if self.copy.autostart {
            // Or a reboot of this host would start a second copy. The job bars libvirt's own call.
            let link = Path::new(AUTOSTART_DIR).join(format!("{}.xml", self.copy.domain.name));
            fs::remove_file(link)
                .map_err(|error| Error::failed("be kept from autostart", error))?;
        }
        self.set_pause(Pause::Saved)?;
        Ok(stream)
    }

    fn load(&self, _: &[u8]) -> Result<(), Error> {
        Err(Error::failed("load a state", "it is a source"))
    }

    fn resume(&self) -> Result<(), Error> {
        let mut job = self.job.lock();
        if self.pause_reached() == Pause::None {
            *job = None;
            return self.copy.process().map(drop);
        }
        self.ensure_job(&mut job)?;
        self.set_pause(Pause::Asked)?;
        let (mut job, domain) = (job.take().expect("it was just opened"), &self.copy.domain);
        let mut resume = || {
            self.copy.watch(job.confirm(domain, JOB, true))?;
            // That resumes only a guest that ran when the job began, and keeps quiet if it cannot.
            // A libvirtd that died during Suspend leaves its successor to blame a user for the pause.
            if let State::Paused(Migration | ApiError | User) = job.state(domain)? {
                self.copy.resume(&mut job)?;
            }
            self.copy.set_autostart(&mut job, true)
        };
        resume().map_err(|error| self.copy.blame("resume", error))?;
        // The destination announced the guest's addresses as soon as it had loaded the state.
        self.copy.announce(&mut job);
        self.set_pause(Pause::None)
    }

    fn has_run(&self) -> Result<bool, Error> {
        Ok(true)
    }

    fn has_run_since_pause(&self) -> bool {
        self.pause_reached() == Pause::Broken
    }

    fn await_device_writes(&self) -> Result<(), Error> {
        const ACTION: &str = "wait for its disks";
        match &self.disks {
            Disks::None => Ok(()),
            Disks::Threads { vcpus } => {
                await_reads(self.copy.process()?.pid(), vcpus, READ_TIMEOUT)
                    .map_err(|error| self.copy.blame(ACTION, error))
            }
            // QEMU has no command to drain its disks, but does so before any transaction.
            Disks::Drain => self.qmp(ACTION, "transaction", json!({ "actions": [] })).map(drop),
        }
    }

    fn has_untracked_writes(&self) -> bool {
        !matches!(self.disks, Disks::None)
    }

    fn throttle(&self, percent: u8) -> Result<Throttle, Error> {
        let vcpus = self.qmp("be throttled", "query-cpus-fast", json!({}))?;
        Throttle::start(self.copy.process()?, vcpu_threads(&vcpus), percent)
    }

    /// While libvirtd is away, a guest that was handed over stays paused until [`Mover::conclude`].
    fn kill(&self) {
        match self.may_run_elsewhere() {
            true => drop(self.job.try_lock_for(KILL_PATIENCE).map(|job| self.confirm(job))),
            false => self.copy.kill(),
        }
    }

    fn is_alive(&self) -> bool {
        self.copy.is_alive()
    }
}

impl Mover for Departure {
    fn conclude(&self, end: End) -> Result<(), Error> {
        self.saver.lock().take();
        if end == End::Runs {
            return self.resume().or_else(|it| if self.is_alive() { Err(it) } else { Ok(()) });
        }
        self.confirm(self.job.lock())?;
        if self.may_run_elsewhere() {
            self.copy.await_cleanup()?;
        }
        match end {
            End::Gone if !self.copy.keeps_definition() => self.copy.undefine(),
            _ if self.may_run_elsewhere() => self
                .copy
                .ask("be ended", |connection, _| self.copy.set_autostart(connection, false)),
            _ => Ok(()),
        }
    }
}
