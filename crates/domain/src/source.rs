//! The source's end of a domain's move.
//!
//! Begin opens a job in libvirt, which keeps others from changing, resuming or migrating the domain.
//! [The job](crate::job) is lost if libvirtd restarts. [The bar](crate::resume_blocker) then keeps the
//! guest from being resumed.

mod begin;
mod events;
mod mirror;
mod stream;
mod unaided;

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use decant_api::agent::Offer;
use decant_libvirt::PauseReason::{ApiError, Migration, User};
use decant_libvirt::disks::Disk;
use decant_libvirt::{Connection, DomainXml, State, XmlView, flags};
use parking_lot::Mutex;
use serde_json::{Value, json};

use self::stream::Sending;
use crate::carrier::qemu;
use crate::carrier::saver::Saver;
use crate::carrier::sockets::private_directory;
use crate::copy::DomainCopy;
use crate::definition::{self, Stamp};
use crate::guest_events::reboot;
use crate::guest_events::watch::Watch;
use crate::guest_state::state_copies;
use crate::inventory::open_images::ImageWatch;
use crate::job::{JOB, Job};
use crate::record::{Pause, Record, Side};
use crate::recovery::left_behind::{note_completion, note_handover};
use crate::steps::{RUN_AGAIN, SENT, STOP, Step};
use crate::storage::images::activation;
use crate::storage::images::bitmap_storage::{spares, store_again};
use crate::storage::images::unlocked::has_reloaded_bitmaps;
use crate::storage::mirror::Mirror;
use crate::storage::network::samples::{self, Sampler};
use crate::storage::network::snapshots;
use crate::storage::network::source::ServerWatch;
use crate::suspension::is_paused_for;
use crate::workarounds::interrupts;
use crate::{End, Libvirt, Mover, read_status};
use crate::{resume_blocker, start_blocker, suspension};
use decant_vmm::disks::Hashed;
use decant_vmm::qemu::{Disks, await_completions, await_reads, vcpu_threads};
use decant_vmm::{
    Attachment, DiskMirror, Error, Interruption, Relay, StreamSender, Throttle, Vmm, Whereabouts,
};

/// How often a paused source checks that it still has its job.
const GUARD_INTERVAL: Duration = Duration::from_millis(10);

const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// A domain that is leaving this host.
pub struct Departure {
    copy: DomainCopy,
    /// One whose connection is closed has ended.
    job: Mutex<Option<Job>>,
    /// That of the first job. `None` in a later agent.
    watch: Option<Arc<Watch>>,
    /// Whether the pause has found a reboot pending.
    carries_reboot: AtomicBool,
    /// For calls during precopy, which may wait for a disk and must not hold up the job's.
    monitor: Mutex<Option<Connection>>,
    /// `None` once the move has ended, and in a later agent.
    saver: Mutex<Option<Saver>>,
    /// Takes the saver's place if QEMU's own stream carries the domain. `None` in a later agent.
    sending: Option<Sending>,
    mirror: Mirror,
    /// The engine gives it as the move starts.
    relay: OnceLock<Arc<dyn Relay>>,
    disks: Disks,
    /// Empty in a later agent.
    servers: ServerWatch,
    /// Empty in a later agent too.
    sampler: Sampler,
    /// The files of which the destination has a copy, from their examination until the move ends.
    hashed: Mutex<Option<Vec<Hashed>>>,
    /// The definition that the destination was given. A later agent has no use for it.
    offered_definition: Option<String>,
    /// See [`Self::arrive_paused`]. Only the agent that saves the state needs it.
    arrives_paused: AtomicBool,
    /// Is told the stamp of that definition at the pause.
    on_stamp: OnceLock<Box<dyn Fn(Stamp) + Send + Sync>>,
}

impl Departure {
    /// Has `note` called, before the commit, with the stamp of the definition that the move may remove.
    /// It can differ from the one at Begin, since libvirt writes the same text again when it copies a disk.
    pub fn on_stamp(&self, note: impl Fn(Stamp) + Send + Sync + 'static) {
        _ = self.on_stamp.set(Box::new(note));
    }

    /// Has the guest stay paused on its destination. If the move fails, the guest runs on here.
    pub fn arrive_paused(&self) {
        self.arrives_paused.store(true, Ordering::Relaxed);
    }

    pub(crate) fn recover(
        libvirt: &Libvirt,
        file: &Path,
        record: Record,
    ) -> Result<Arc<Self>, Error> {
        let copy = DomainCopy::open(libvirt, file, record)?;
        // The engine is about to serve pages, and libvirtd may be away. Its status file can tell.
        let is_still_paused = match read_status(&copy.domain) {
            Ok(status) => {
                is_paused_for(&status, "migration")
                    || is_paused_for(&status, "api error")
                    || copy.stays_paused() && is_paused_for(&status, "user")
            }
            Err(_) if !copy.is_alive() => true,
            Err(error) => return Err(copy.blame("be found", error)),
        };
        if copy.side() == Side::Source(Pause::Saved) && !is_still_paused {
            copy.set_side(Side::Source(Pause::Broken))?;
        }
        Self::start(
            copy,
            None,
            None,
            (Disks::Drain, Mirror::new(Vec::new()), Sampler::default()),
            None,
        )
    }

    fn start(
        copy: DomainCopy,
        job: Option<Job>,
        saver: Option<Saver>,
        (disks, mirror, sampler): (Disks, Mirror, Sampler),
        offer: Option<&Offer>,
    ) -> Result<Arc<Self>, Error> {
        let offered_definition = offer.and_then(|offer| offer.definition.clone());
        let watched = offer.map(|it| Disk::all_in(&it.xml));
        let watched = watched.transpose().map_err(|it| Error::failed("be guarded", it))?;
        let servers =
            ServerWatch::new(&copy.libvirt, &watched.unwrap_or_default(), copy.attachment().pid);
        let xml = offer.map(|it| DomainXml::parse(&it.xml)).transpose();
        let xml = xml.map_err(|it| Error::failed("be guarded", it))?;
        let sending = offer.and_then(|offer| offer.stream.clone()).zip(xml);
        let sending = sending.map(|(stream, xml)| Sending::new(stream, xml.writable_flash()));
        let watch = job.as_ref().and_then(Job::watch).cloned();
        let (job, monitor, saver) = (job.into(), None.into(), saver.into());
        let (on_stamp, relay) = Default::default();
        let this = Self {
            copy,
            job,
            watch,
            carries_reboot: false.into(),
            monitor,
            saver,
            sending,
            mirror,
            relay,
            disks,
            servers,
            sampler,
            hashed: None.into(),
            offered_definition,
            arrives_paused: false.into(),
            on_stamp,
        };
        let this = Arc::new(this);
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
                && !job.as_ref().is_some_and(Job::is_open)
                && (this.stop_again(&mut job).is_err() || !this.may_run_elsewhere())
            {
                *job = None;
            }
            drop(this);
            std::thread::sleep(GUARD_INTERVAL);
        }
    }

    /// With no job of its own, pauses a guest that someone has resumed, having removed the
    /// bar. `ApiError` is what libvirt says once the bar has refused its own attempt.
    fn stop_again(&self, job: &mut Option<Job>) -> Result<(), Error> {
        let failed = |error| Error::failed("stay paused", error);
        let job = self.ensure_job(job)?;
        let state = job.state(&self.copy.domain).map_err(failed)?;
        // The move's guard resumes the guest if this agent stands still, and records that first.
        self.copy.reload()?;
        let is_as_left = match state {
            State::Paused(Migration | ApiError) => true,
            _ if self.copy.is_paused_as_before(state) => true,
            State::Paused(_) => self.pause_reached() == Pause::Broken,
            _ => false,
        };
        if self.may_run_elsewhere() && !is_as_left {
            tracing::error!(
                vm = self.copy.domain.name,
                "someone resumed a guest that was handed over"
            );
            self.set_pause(Pause::Broken)?;
            self.copy.watch(job.suspend(&self.copy.domain)).map_err(failed)?;
        }
        Ok(())
    }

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
    ///
    /// It removes the definition within the job, or a `virsh start` that waits for that would boot
    /// the domain again.
    fn confirm(&self, undefines: bool) -> Result<(), Error> {
        let (mut job, domain) = (self.job.lock(), &self.copy.domain);
        let confirmed = self.ensure_job(&mut job).and_then(|job| {
            let failed = |error| self.copy.blame("be ended", error);
            if self.may_run_elsewhere() && has_reloaded_bitmaps(job, domain).map_err(failed)? {
                crate::job::kill_copy(job, domain).map_err(failed)?;
                return Err(Error::failed("be ended", "its QEMU has outlived a kill"));
            }
            let undefines =
                undefines && definition::lock_unchanged(domain, self.copy.record().stamp)?;
            let flags = if undefines { JOB | flags::UNDEFINE_SOURCE } else { JOB };
            job.confirm(domain, flags, false).map_err(failed)
        });
        *job = None;
        confirmed.or_else(|error| if self.copy.is_alive() { Err(error) } else { Ok(()) })
    }

    /// After Confirm libvirt says that the last job completed, but only to the first who asks.
    fn forget_job(&self) -> Result<(), Error> {
        self.copy.ask("be ended", |connection, domain| match connection.job(domain, true) {
            Err(decant_libvirt::Error::Refused { .. }) => Ok(()),
            outcome => outcome.map(drop),
        })
    }

    /// `virsh define` and `virsh edit` take no job, so the job does not keep them out.
    fn stamp_definition(&self, job: &mut Job) -> Result<(), Error> {
        let stamp = Stamp::of(&self.copy.domain)?;
        let now = job.definition(&self.copy.domain).map_err(|it| self.copy.blame("pause", it))?;
        if now != self.offered_definition && !self.copy.record().keeps_definition {
            return Err(Error::failed("pause", "its definition was changed during the move"));
        }
        self.on_stamp.get().inspect(|note| note(stamp));
        self.copy.change(|record| Record { stamp: Some(stamp), ..record })
    }

    fn has_same_definition(&self) -> Result<bool, Error> {
        definition::is_unchanged(&self.copy.domain, self.copy.record().stamp)
    }

    fn take_steps(&self, action: &'static str, job: &mut Job, steps: &[Step]) -> Result<(), Error> {
        let (domain, failed) = (&self.copy.domain, |error| self.copy.blame(action, error));
        steps.iter().try_for_each(|step| match *step {
            Step::Record(pause) => self.set_pause(pause),
            Step::RemoveAutostart => definition::put_aside_autostart_once(domain).and_then(|()| {
                if self.copy.autostart { definition::remove_autostart_link(domain) } else { Ok(()) }
            }),
            Step::BlockStart => {
                start_blocker::raise_synced(domain).map_err(|it| self.copy.blame(action, it))
            }
            Step::RaiseBar => resume_blocker::raise(job, domain)
                .and_then(|()| match self.copy.is_streamed() {
                    true => Ok(()),
                    false => resume_blocker::anchor(job, domain),
                })
                .map_err(failed),
            Step::RaiseLateBar => resume_blocker::raise_after_stream(job, domain).map_err(failed),
            Step::CheckSent => resume_blocker::check_sent(job, domain).map_err(failed),
            Step::Suspend => self.copy.watch(job.suspend(domain)).map_err(failed),
            Step::AbortStream => self.abort_stream(job),
            Step::LowerBar => self.allow_resume(job),
            Step::RemoveAnchor => resume_blocker::lower(job, domain).map_err(failed),
            Step::Resume => self.cancel_and_resume(job).map_err(failed),
            Step::RestoreAutostart => self.restore_autostart(|| self.copy.set_autostart(true)),
        })
    }

    /// Only a pause removes the link, and that has recorded a stamp first. Once the link is back, any
    /// change to it is an operator's.
    fn restore_autostart(&self, link: impl FnOnce() -> Result<(), Error>) -> Result<(), Error> {
        if self.copy.record().stamp.is_none() {
            return Ok(());
        }
        definition::put_back_autostart_once(&self.copy.domain).and_then(|()| link())?;
        self.copy.change(|record| Record { stamp: None, ..record })
    }

    /// Puts right, within the job, what a call that waits for that job must not find.
    fn prepare_for_waiting_calls(&self, job: &mut Job) -> Result<(), decant_libvirt::Error> {
        let domain = &self.copy.domain;
        // A libvirtd that has restarted knows that the link is gone, and is asked for a new one later.
        if self.copy.autostart && job.autostart(domain)? {
            _ = self.restore_autostart(|| definition::put_back_autostart_link(domain));
        }
        match job.state(domain)? {
            State::Running => Ok(()),
            _ => activation::forestall_abort(job, domain),
        }
    }

    /// A QEMU that has sent a sleeping guest refuses to wake it, and aborts at `cont`. But a PC wakes by a
    /// reset, after which its firmware finds in the CMOS that the guest was asleep.
    fn wake_if_sent(&self, job: &mut Job) -> Result<(), decant_libvirt::Error> {
        let domain = &self.copy.domain;
        if job.qmp(domain, "query-status", json!({}))?["status"] == "postmigrate" {
            // With `<on_reboot>destroy</on_reboot>`, the reset would end QEMU.
            job.qmp(domain, "set-action", json!({ "reboot": "reset" }))?;
            job.qmp(domain, "system_reset", json!({}))?;
        }
        // An earlier agent may have died before it could put that action back.
        if DomainXml::parse(&job.xml(domain, XmlView::Live)?)?.ends_on_reboot() {
            job.qmp(domain, "set-action", json!({ "reboot": "shutdown" }))?;
        }
        // QEMU makes the reset before it takes another command.
        if job.qmp(domain, "query-status", json!({}))?["status"] == "prelaunch" {
            job.qmp(domain, "cont", json!({}))?;
        }
        Ok(())
    }

    fn cancel_and_resume(&self, job: &mut Job) -> Result<(), decant_libvirt::Error> {
        let domain = &self.copy.domain;
        self.prepare_for_waiting_calls(job)?;
        match self.has_stopped_itself() {
            true => self.leave_to_libvirt(job),
            false => self.confirm_and_resume(job),
        }?;
        if let Some(limit) = self.copy.record().max_downtime_ms {
            job.qmp(domain, "migrate-set-parameters", json!({ "downtime-limit": limit }))?;
        }
        interrupts::repeat(job, domain)?;
        spares::use_up(job, domain)?;
        start_blocker::clear_flag(job, domain);
        match self.copy.is_streamed() {
            true => qemu::reset_throttling(job, domain).and_then(|()| store_again(job, domain)),
            false => Ok(()),
        }
    }

    fn confirm_and_resume(&self, job: &mut Job) -> Result<(), decant_libvirt::Error> {
        let domain = &self.copy.domain;
        self.prepare_to_renew_leases(job)?;
        self.copy.watch(job.confirm(domain, JOB, true))?;
        // That resumes only a guest that ran when the job began, and keeps quiet if it cannot.
        // A libvirtd that died during Suspend leaves its successor to blame a user for the pause.
        let is_suspended = self.copy.record().is_suspended;
        if self.copy.stays_paused() || is_suspended && job.state(domain)? == State::Paused(User) {
            self.copy.activate(job)?;
        } else if let State::Paused(Migration | ApiError | User) = job.state(domain)? {
            self.copy.resume(job)?;
        } else if job.state(domain)? == State::Asleep {
            self.wake_if_sent(job)?;
        }
        // Only a resume makes libvirt forget that it has blamed the pause on the move.
        if is_suspended {
            self.copy.watch(job.suspend(domain))?;
        }
        Ok(())
    }

    fn qmp(&self, action: &'static str, command: &str, arguments: Value) -> Result<Value, Error> {
        let reply = self.with_monitor(|it| it.qmp(&self.copy.domain, command, arguments));
        reply.map_err(|error| self.copy.blame(action, error))
    }

    fn with_monitor<T>(
        &self,
        call: impl FnOnce(&mut Connection) -> Result<T, decant_libvirt::Error>,
    ) -> Result<T, decant_libvirt::Error> {
        let mut kept = self.monitor.lock();
        let mut monitor = kept.take().map_or_else(|| self.copy.libvirt.connect(), Ok)?;
        let reply = call(&mut monitor)?;
        *kept = Some(monitor);
        Ok(reply)
    }

    fn stop_sampling(&self) -> Result<(), Error> {
        let qemu = (&self.copy.domain, self.copy.process()?);
        if self.sampler.is_empty() && !samples::has_server(qemu.1) {
            return Ok(());
        }
        let mut connection = self.copy.connect("resume")?;
        self.sampler.stop(&mut connection, qemu.0);
        samples::stop_leftover_server(&mut connection, qemu);
        Ok(())
    }

    fn relay(&self) -> Result<&dyn Relay, Error> {
        let relay = self.relay.get().map(Arc::as_ref);
        relay.ok_or_else(|| Error::failed("reach its destination", "its move has not started"))
    }

    /// Someone has suspended the guest under the move's job.
    fn note_suspend(&self) -> Result<(), Error> {
        if self.copy.record().is_suspended
            || self.has_stopped_itself()
            || suspension::is_forced(&self.copy.domain)
        {
            return Ok(());
        }
        tracing::info!(
            vm = self.copy.domain.name,
            "someone has suspended the guest; it stays paused"
        );
        self.copy.change(|record| Record { is_suspended: true, ..record })
    }

    fn pause_reached(&self) -> Pause {
        let Side::Source(pause) = self.copy.side() else { unreachable!("it is a source") };
        pause
    }

    fn may_run_elsewhere(&self) -> bool {
        matches!(self.pause_reached(), Pause::Saved | Pause::Broken)
    }

    fn set_pause(&self, pause: Pause) -> Result<(), Error> {
        let noted = note_handover(&self.copy.domain, matches!(pause, Pause::Saved | Pause::Broken));
        // Only a handover may fail for that. A guest that stays must run again.
        if pause == Pause::Saved {
            noted.map_err(|error| Error::failed("hand its disks over", error))?;
        }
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
        let is_paused_for_us = |state| {
            // QEMU's stream has sent a guest that fell asleep all the same.
            let is_sent = state == State::Asleep && self.copy.is_streamed();
            is_sent || state == State::Paused(Migration) || self.copy.is_paused_as_before(state)
        };
        let before = job.state(domain).map_err(|it| failed(&it))?;
        if before != State::Running && !is_paused_for_us(before) {
            return Err(stopped());
        }
        if before == State::Paused(Migration) && !self.copy.is_streamed() {
            self.note_suspend()?;
        }
        self.stamp_definition(job)?;
        // The job outlives this agent from here on, so a later one must know to end it.
        if self.pause_reached() == Pause::None {
            self.set_pause(Pause::Asked)?;
        }
        job.keep_paused();
        self.take_steps("pause", job, if self.copy.is_streamed() { &SENT } else { &STOP })?;
        self.carries_reboot.store(self.check_events()?, Ordering::Relaxed);
        let after = job.state(domain).map_err(|it| failed(&it))?;
        if is_paused_for_us(after) { Ok(()) } else { Err(stopped()) }
    }

    fn save(&self) -> Result<Vec<u8>, Error> {
        const ACTION: &str = "save its devices";
        self.mirror.finish(&self.copy)?;
        let (mut job, mut saver) = (self.job.lock(), self.saver.lock());
        let ended = || Error::failed(ACTION, "its move has ended");
        let job = job.as_mut().ok_or_else(ended)?;
        let stream = match (saver.as_mut(), &self.sending) {
            (Some(saver), _) => saver
                .save(job, &self.copy, self.copy.process()?, || self.mirror.bitmaps())
                .map_err(|error| self.copy.blame(ACTION, error))?,
            (None, sending) => sending.as_ref().and_then(Sending::take_state).ok_or_else(ended)?,
        };
        let qemu = (&self.copy.domain, self.copy.process()?);
        let note = (!self.sampler.is_empty()).then(|| self.sampler.take(job, qemu)).transpose();
        let note = note.map_err(|error| self.copy.blame("hand its disks over", error))?;
        self.check_hashed()?;
        state_copies::stamp(&self.copy.domain, self.copy.is_streamed());
        self.set_pause(Pause::Saved)?;
        // The move's guard ends the job before it reads the record. If it has, the guest may be running
        // here, and this state goes nowhere.
        if job.is_closed() {
            self.set_pause(Pause::Asked)?;
            return Err(self.copy.blame(ACTION, "its job in libvirt has ended"));
        }
        let is_suspended =
            self.copy.record().is_suspended || self.arrives_paused.load(Ordering::Relaxed);
        let is_streamed = self.copy.is_streamed();
        let state = if is_suspended { suspension::mark(&stream, is_streamed) } else { stream };
        let reboot = self.carries_reboot.load(Ordering::Relaxed).then_some(reboot::NOTE);
        let notes = String::from_iter(reboot.into_iter().chain(note.as_deref()));
        Ok(if notes.is_empty() { state } else { samples::with_note(&state, &notes, is_streamed) })
    }

    fn load(&self, _: &[u8]) -> Result<(), Error> {
        Err(Error::failed("load a state", "it is a source"))
    }

    fn resume(&self) -> Result<(), Error> {
        self.cut_mirror();
        let mut job = self.interrupt_perform()?;
        if self.pause_reached() == Pause::None {
            if self.is_suspended() {
                self.note_suspend()?;
            }
            *job = None;
            self.copy.process()?;
            // Someone may have paused it to force the move through, under a job that was then lost.
            if !self.is_suspended() && !self.copy.record().is_suspended {
                self.mirror.clear(&self.copy)?;
                return match spares::may_exist(&self.copy.domain) {
                    true => self.copy.ask("drop its spare bitmaps", spares::use_up),
                    false => Ok(()),
                };
            }
        }
        if let Err(error) = self.ensure_job(&mut job) {
            if let Err(error) = self.resume_without_libvirtd() {
                tracing::debug!(%error, "the guest waits for libvirtd");
            }
            return Err(error);
        }
        // The lock is kept, so that the guard takes no new job meanwhile.
        let mut job = job.take().expect("it was just opened");
        let mut steps = RUN_AGAIN.to_vec();
        // The move's guard has given the guest back, so any pause or resume since is an operator's.
        if self.copy.side_by_guard() == Some(Side::Source(Pause::None)) {
            steps.retain(|it| !matches!(it, Step::Resume));
        }
        self.take_steps("resume", &mut job, &steps)?;
        self.copy.change(|record| Record { is_suspended: false, ..record })?;
        // The destination announced the guest's addresses as soon as it had loaded the state.
        self.copy.announce(&mut job);
        self.mirror.clear(&self.copy)
    }

    fn disk_mirror(&self) -> Option<&dyn DiskMirror> {
        (self.mirrored_disks() > 0).then_some(self)
    }

    fn stream_sender(&self) -> Option<&dyn StreamSender> {
        self.copy.is_streamed().then_some(self)
    }

    fn stream_connections(&self) -> u8 {
        self.sending.as_ref().map_or(1, Sending::connections)
    }

    fn use_relay(&self, relay: Arc<dyn Relay>) {
        _ = self.relay.set(relay);
    }

    fn whereabouts(&self) -> Option<Whereabouts> {
        let (socket, uuid) = (self.copy.libvirt.socket.clone(), self.copy.domain.uuid.to_string());
        let directory = self.copy.process().ok().and_then(|it| private_directory(it).ok());
        Some(Whereabouts::Domain { socket, uuid, directory })
    }

    /// A guest that was never asked to pause needs no job, as a rule.
    fn await_turn(&self) -> Result<(), Error> {
        match self.pause_reached() {
            Pause::None => Ok(()),
            _ => self.ensure_job(&mut self.job.lock()).map(drop),
        }
    }

    fn prepare_resume(&self) -> Result<(), Error> {
        match self.copy.libvirt.connect() {
            _ if self.pause_reached() == Pause::None => Ok(()),
            Ok(mut connection) => self.take_disks_back(&mut connection),
            Err(_) => self.resume_without_libvirtd(),
        }
    }

    fn has_run(&self) -> Result<bool, Error> {
        Ok(true)
    }

    /// A suspend at libvirtd's own socket passes neither the proxy nor the agent.
    fn is_suspended(&self) -> bool {
        suspension::is_paused_under_job(&self.copy.domain) && !self.is_left_to_libvirt()
    }

    fn interruption(&self) -> Option<Interruption> {
        // Under Perform, `StreamSender::poll` gives way.
        let is_performing = self.sending.as_ref().is_some_and(Sending::is_performing);
        self.reason_to_give_way().filter(|_| !is_performing).map(Self::as_interruption)
    }

    fn keep_definition(&self) -> Result<(), Error> {
        self.copy.change(|record| Record { keeps_definition: true, ..record })
    }

    /// A guest's `on_crash` may end it.
    fn has_shut_down(&self) -> bool {
        self.copy.has_shut_down() || self.is_left_to_libvirt() && !self.copy.is_alive()
    }

    fn awaits_its_manager(&self) -> Result<bool, Error> {
        self.ask_whether_stopped()
    }

    fn was_destroyed(&self) -> bool {
        self.copy.was_destroyed()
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
            Disks::Drain => {
                await_completions(|command, with| self.qmp(ACTION, command, with), READ_TIMEOUT)?;
                // QEMU has no command to drain its disks, but does so before any transaction.
                self.qmp(ACTION, "transaction", json!({ "actions": [] })).map(drop)
            }
        }
    }

    fn check_before_pause(&self) -> Result<(), Error> {
        const ACTION: &str = "hand its disks over";
        if let Some(refusal) = ImageWatch::look(&self.copy.libvirt, &self.copy.domain) {
            return Err(Error::failed(ACTION, refusal));
        }
        self.servers.check(self.copy.process()?.pid()).map_err(|it| self.copy.blame(ACTION, it))?;
        // `/proc` shows no request to a network disk.
        if matches!(self.disks, Disks::Drain) || !self.servers.is_empty() {
            await_completions(|command, with| self.qmp(ACTION, command, with), READ_TIMEOUT)?;
        }
        let checked = self.disks.check_before_pause(self.copy.process()?.pid(), READ_TIMEOUT);
        checked.map_err(|error| self.copy.blame(ACTION, error))
    }

    fn has_untracked_writes(&self) -> bool {
        !matches!(self.disks, Disks::None)
    }

    fn throttle(&self, percent: u8) -> Result<Throttle, Error> {
        let vcpus = self.qmp("be throttled", "query-cpus-fast", json!({}))?;
        Throttle::start(self.copy.process()?, vcpu_threads(&vcpus), percent)
    }

    /// A guest that was handed over stays paused until [`Mover::conclude`], which knows whether its
    /// definition goes with it.
    fn kill(&self) {
        if !self.may_run_elsewhere() {
            self.copy.kill();
        }
    }

    fn is_alive(&self) -> bool {
        self.copy.is_alive()
    }
}

impl Mover for Departure {
    fn conclude(&self, end: End) -> Result<(), Error> {
        self.saver.lock().take();
        self.hashed.lock().take();
        if end == End::Runs {
            self.resume()
                .and_then(|()| suspension::undo_force(&self.copy))
                .and_then(|()| self.stop_sampling())
                .or_else(|it| if self.is_alive() { Err(it) } else { Ok(()) })?;
        }
        suspension::end(&self.copy.domain);
        snapshots::remove_all(&self.copy.libvirt, &self.copy.domain);
        if end == End::Runs {
            return Ok(());
        }
        let undefines = end == End::Gone && !self.copy.record().keeps_definition;
        if end == End::Gone {
            note_completion(&self.copy.domain);
        }
        self.confirm(undefines)?;
        if self.may_run_elsewhere() {
            self.copy.await_cleanup()?;
            if end == End::Dead {
                self.forget_job()?;
            }
        }
        // QEMU may have ended without Confirm, or libvirtd in the middle of it.
        if undefines && self.copy.undefine()? {
            self.copy.libvirt.set_aside_disks(&self.copy.domain);
            return Ok(());
        }
        self.copy.libvirt.tidy_disks();
        definition::unlock(&self.copy.domain)?;
        match self.may_run_elsewhere() && self.has_same_definition()? {
            true => self.copy.set_autostart(false),
            false => Ok(()),
        }
    }
}

fn is_migrating_out(status: &str) -> bool {
    status.contains(" async='migration out'")
}
