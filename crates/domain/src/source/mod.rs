//! The source's end of a domain's move.
//!
//! [The machine](crate::machine::source) decides each of its calls, and [`runner`] makes them. This is what
//! they keep between attempts, and how the engine asks for one.

mod begin;
mod monitor;
mod runner;
mod stream;

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Domain};
use decant_memory::WriteLog;
use decant_sabotage::Sabotage;
use decant_vmm::disks::Hashed;
use decant_vmm::qemu::{Disks, await_completions, await_reads, vcpu_threads};
use decant_vmm::storage::Stat;
use decant_vmm::{
    Attachment, DiskMirror, Error, Interruption, Invitation, MirrorFigures, MirrorLimits,
};
use decant_vmm::{Relay, Sent, StreamFigures, StreamSender, Throttle, Vmm, Whereabouts};
use parking_lot::Mutex;
use serde_json::{Value, json};

use self::runner::{Caller, Runner, Trouble};
use self::stream::Sending;
use crate::carrier::backends::{self, Backends, late_writes};
use crate::carrier::layout::find_all_blocks;
use crate::carrier::qemu;
use crate::carrier::qemu_log::QemuLog;
use crate::carrier::saver::Saver;
use crate::carrier::sockets::private_directory;
use crate::copy::DomainCopy;
use crate::guest_events::watch::Watch;
use crate::guest_events::{self, Reason, Verdict, reboot};
use crate::guest_state::state_copies;
use crate::inventory::open_images::ImageWatch;
use crate::job::Job;
use crate::ledger::Leaving;
use crate::machine::source::{Goal, Ledger, Refusal};
use crate::record::{Pause, Record, Side};
use crate::storage::error::DiskError;
use crate::storage::kept::parting::Parting;
use crate::storage::mirror::Mirror;
use crate::storage::network::samples::{self, Sampler};
use crate::storage::network::source::ServerWatch;
use crate::{End, Libvirt, Mover, find_qemu, suspension};

/// How often a paused source checks that it still has its job.
const GUARD_INTERVAL: Duration = Duration::from_millis(10);

const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// For a base that was touched to be read again. The engine waits longer for any disk, and then cannot name the base.
const REHASH_TIMEOUT: Duration = Duration::from_secs(8);

/// A domain that is leaving this host.
pub struct Departure {
    copy: DomainCopy,
    /// One whose connection is closed has ended.
    job: Mutex<Option<Job>>,
    /// That of the first job. `None` in a later agent.
    watch: Option<Arc<Watch>>,
    /// Whether the pause has found a reboot pending.
    carries_reboot: AtomicBool,
    /// Whether the destination of its stream takes [`late_writes`].
    sends_late_writes: AtomicBool,
    /// For calls during precopy, which may wait for a disk and must not hold up the job's.
    monitor: Mutex<Option<Connection>>,
    /// `None` once the move has ended, and in a later agent.
    saver: Mutex<Option<Saver>>,
    /// `None` unless it is to track the guest, and in a later agent.
    log: Option<Arc<QemuLog>>,
    /// Takes the saver's place if QEMU's own stream carries the domain. `None` in a later agent.
    sending: Option<Sending>,
    mirror: Mirror,
    /// The engine gives it as the move starts.
    relay: OnceLock<Arc<dyn Relay>>,
    disks: Disks,
    /// `None` in a later agent, which begins no handover.
    why_no_postcopy: Option<&'static str>,
    /// Empty in a later agent, for the same reason.
    backends: Backends,
    /// Empty in a later agent.
    servers: ServerWatch,
    /// Empty in a later agent too.
    sampler: Sampler,
    /// The files of which the destination has a copy, from their examination until the move ends.
    hashed: Mutex<Option<Vec<Hashed>>>,
    /// The definition that the destination was given. A later agent has no use for it.
    offered_definition: Option<String>,
    /// Whether its caller wants the guest paused on the destination. If the move fails, it runs on here.
    arrives_paused: bool,
    /// What its set-up has found for the ledger. A later agent reads that instead.
    leaving: Leaving,
    /// The disks that it may leave behind as seeds. A later agent knows of none.
    parting: Parting,
}

impl Departure {
    /// How many disks the engine's move copies.
    fn mirrored_disks(&self) -> usize {
        self.copy.record().mirrored_disks
    }

    /// Takes over a paused copy whose move has lost its record, so that it can be [resolved](Mover::resolve).
    /// `file` gets the new record.
    pub fn adopt(libvirt: &Libvirt, domain: &Domain, file: &Path) -> Result<Arc<Self>, Error> {
        let qemu = find_qemu(domain).map_err(|error| Error::failed("be found", error))?;
        let record = Record::of_source(domain, &qemu.ok_or(Error::Exited)?, Pause::Broken)?;
        let this = Self::new(DomainCopy::open(libvirt, file, record)?);
        this.copy.change(|record| record).and_then(|()| this.guarded())
    }

    pub(crate) fn recover(
        libvirt: &Libvirt,
        file: &Path,
        record: Record,
    ) -> Result<Arc<Self>, Error> {
        let this = Self::new(DomainCopy::open(libvirt, file, record)?);
        this.attempt(Goal::Recover).and_then(|()| this.guarded())
    }

    /// As a later agent has it.
    fn new(copy: DomainCopy) -> Self {
        Self {
            servers: ServerWatch::new(&copy.libvirt, &[], copy.attachment().pid),
            copy,
            job: None.into(),
            watch: None,
            carries_reboot: false.into(),
            sends_late_writes: false.into(),
            monitor: None.into(),
            saver: None.into(),
            log: None,
            sending: None,
            mirror: Mirror::new(Vec::new(), Default::default()),
            relay: OnceLock::new(),
            disks: Disks::Drain,
            why_no_postcopy: None,
            backends: Backends::default(),
            sampler: Sampler::default(),
            hashed: None.into(),
            offered_definition: None,
            arrives_paused: false,
            leaving: Leaving::default(),
            parting: Parting::default(),
        }
    }

    /// Starts the thread that keeps a guest that may be running elsewhere from being resumed here.
    fn guarded(self) -> Result<Arc<Self>, Error> {
        let this = Arc::new(self);
        let guarded = Arc::downgrade(&this);
        let guard = move || {
            while let Some(this) = Weak::upgrade(&guarded).filter(|this| this.copy.is_alive()) {
                _ = this.attempt(Goal::Hold);
                drop(this);
                std::thread::sleep(GUARD_INTERVAL);
            }
        };
        let thread = std::thread::Builder::new().name("guard-domain".into());
        thread.spawn(guard).map_err(|error| Error::failed("be guarded", error))?;
        Ok(this)
    }

    fn attempt(&self, goal: Goal) -> Result<(), Error> {
        Runner::new(self).attempt(goal)
    }

    fn ledger(&self) -> Ledger {
        let record = self.copy.record();
        let Side::Source(pause) = record.side else { unreachable!("it is a source") };
        Ledger {
            pause,
            is_streamed: self.copy.is_streamed(),
            stays_paused: record.stays_paused,
            is_suspended: record.is_suspended,
            autostart: record.autostart,
            is_stamped: record.stamp.is_some(),
            keeps_definition: record.keeps_definition,
        }
    }

    /// The last look, at a guest that is paused and so can have no more events.
    fn look_at_guest(&self) -> Result<(), Trouble> {
        match self.watch.as_ref().ok_or(Refusal::JobEnded)?.look()? {
            Verdict::GoOn => {}
            Verdict::CarryReboot => self.carries_reboot.store(true, Ordering::Relaxed),
            Verdict::GiveWay(reason) => return Err(Error::failed("pause", reason).into()),
        }
        Ok(())
    }

    /// The guest's state, with the notes that its destination needs.
    fn save_devices(&self, job: &mut Connection) -> Result<Vec<u8>, Trouble> {
        const ACTION: &str = "hand its disks over";
        let (domain, qemu, is_streamed) =
            (&self.copy.domain, self.copy.process()?, self.copy.is_streamed());
        let stream = match self.saver.lock().as_mut() {
            Some(saver) => saver.save(job, &self.copy, qemu, || self.mirror.bitmaps())?,
            None => self.sending()?.state.lock().take().ok_or(Refusal::JobEnded)?,
        };
        // One that was paused before its move has no request that the stream could miss.
        let late = (is_streamed && !self.copy.record().stays_paused)
            .then(|| self.collect_late_writes(job, qemu.pid()));
        let late = late.transpose().map_err(|error| self.copy.blame(ACTION, error))?.flatten();
        let note = (!self.sampler.is_empty()).then(|| self.sampler.take(job, (domain, qemu)));
        let note = note.transpose().map_err(|error| self.copy.blame(ACTION, error))?;
        // The job cannot keep anyone from writing to a file of which the destination has a copy.
        let hashed = self.hashed.lock();
        let hashed = hashed.as_ref().ok_or_else(|| Error::failed(ACTION, DiskError::Unproven))?;
        hashed.iter().try_for_each(Hashed::check).map_err(|why| Error::failed(ACTION, why))?;
        state_copies::stamp(domain.uuid, is_streamed);
        self.parting.note_pause(domain.uuid);

        let is_suspended = self.ledger().is_suspended || self.arrives_paused;
        let state = if is_suspended { suspension::mark(&stream, is_streamed) } else { stream };
        let reboot = self.carries_reboot.load(Ordering::Relaxed).then_some(reboot::NOTE);
        let notes = String::from_iter(reboot.into_iter().chain(note.as_deref()));
        let state =
            if notes.is_empty() { state } else { samples::with_note(&state, &notes, is_streamed) };
        Ok(match late {
            Some(late) => [late, state].concat(),
            None => state,
        })
    }

    /// After QEMU's stream: what the backends have written since, if anything.
    fn collect_late_writes(&self, job: &mut Connection, pid: i32) -> io::Result<Option<Vec<u8>>> {
        let (domain, can_send) =
            (&self.copy.domain, self.sends_late_writes.load(Ordering::Relaxed));
        let written =
            self.backends.settle_streamed(&mut backends::monitor(job, domain), pid, can_send)?;
        if written.is_empty() || Sabotage::LateRequestsIgnored.is_on() {
            return Ok(None);
        }
        let blocks = find_all_blocks(job, domain).map_err(io::Error::other)?;
        late_writes::pack(&File::open(format!("/proc/{pid}/mem"))?, &blocks, &written).map(Some)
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

    /// Calls `act` with QEMU's monitor and its process, if the domain has a backend.
    fn with_backends<T: Default>(
        &self,
        action: &'static str,
        act: impl FnOnce(&Backends, &mut backends::Qmp<'_>, i32) -> io::Result<T>,
    ) -> Result<T, Error> {
        if self.backends.is_empty() {
            return Ok(T::default());
        }
        let (domain, pid) = (&self.copy.domain, self.copy.process()?.pid());
        let outcome = self
            .with_monitor(|it| Ok(act(&self.backends, &mut backends::monitor(it, domain), pid)));
        let outcome = outcome.map_err(|error| self.copy.blame(action, error))?;
        outcome.map_err(|error| self.copy.blame(action, error))
    }

    fn relay(&self) -> Result<&Arc<dyn Relay>, Error> {
        let relay = self.relay.get();
        relay.ok_or_else(|| Error::failed("reach its destination", "its move has not started"))
    }

    fn sending(&self) -> Result<&Sending, Error> {
        self.sending.as_ref().ok_or_else(|| Error::failed("be sent", "its move has ended"))
    }

    fn hashed_files(&self) -> Vec<Stat> {
        self.hashed.lock().iter().flatten().map(|file| *file.stat()).collect()
    }

    fn cut_mirror(&self) {
        self.relay.get().filter(|_| self.mirrored_disks() > 0).inspect(|relay| relay.close());
    }

    /// It never blocks, and nor do the next two.
    fn is_performing(&self) -> bool {
        let is_watched =
            |sending: &Sending| sending.watches.try_lock().is_none_or(|watches| watches.is_some());
        self.sending.as_ref().is_some_and(is_watched)
    }

    fn reason_to_give_way(&self) -> Option<Reason> {
        self.watch.as_ref()?.reason()
    }

    fn is_left_to_libvirt(&self) -> bool {
        self.reason_to_give_way().is_some_and(Reason::is_guests)
    }
}

impl Drop for Departure {
    fn drop(&mut self) {
        if self.job.get_mut().is_some() {
            _ = self.attempt(Goal::Abandon);
        }
    }
}

impl Vmm for Departure {
    fn attachment(&self) -> Attachment<'_> {
        self.copy.attachment()
    }

    fn pause(&self) -> Result<(), Error> {
        self.attempt(Goal::Pause)?;
        if !self.copy.is_streamed() {
            let written = self.with_backends("pause", Backends::settle)?;
            if let Some(log) = self.log.as_ref().filter(|_| !Sabotage::LateRequestsIgnored.is_on())
            {
                written.into_iter().for_each(|addresses| log.mark_dirty(addresses));
            }
        }
        Ok(())
    }

    fn save(&self) -> Result<Vec<u8>, Error> {
        let mut runner = Runner::new(self);
        runner.attempt(Goal::Save).map(|()| runner.state)
    }

    fn load(&self, _: &[u8]) -> Result<(), Error> {
        Err(Error::failed("load a state", "it is a source"))
    }

    fn resume(&self) -> Result<(), Error> {
        self.attempt(Goal::Stay)
    }

    fn settle_resume(&self) -> Result<bool, Error> {
        match Runner::new(self).run(&self.copy.domain.name, Goal::Settle) {
            Err(Trouble::Refused(Refusal::Paused)) => Ok(false),
            settled => settled.map(|()| true).map_err(|why| Error::failed("be asked", why)),
        }
    }

    fn disk_mirror(&self) -> Option<&dyn DiskMirror> {
        (self.mirrored_disks() > 0).then_some(self)
    }

    fn stream_sender(&self) -> Option<&dyn StreamSender> {
        self.copy.is_streamed().then_some(self)
    }

    fn stream_connections(&self) -> u8 {
        self.sending.as_ref().map_or(1, |sending| qemu::connections(&sending.options))
    }

    fn use_relay(&self, relay: Arc<dyn Relay>) {
        _ = self.relay.set(relay);
    }

    fn whereabouts(&self) -> Option<Whereabouts> {
        let (socket, uuid) = (self.copy.libvirt.socket.clone(), self.copy.domain.uuid.to_string());
        let directory = self.copy.process().ok().and_then(|it| private_directory(it).ok());
        Some(Whereabouts::Domain { socket, uuid, directory })
    }

    fn await_turn(&self) -> Result<(), Error> {
        self.attempt(Goal::AwaitTurn)
    }

    fn prepare_resume(&self) -> Result<(), Error> {
        self.attempt(Goal::PrepareStay)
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
        self.reason_to_give_way().filter(|_| !self.is_performing()).map(|reason| match reason {
            Reason::Abort => Interruption::Abort,
            _ => Interruption::Guest(reason.to_string()),
        })
    }

    fn keep_definition(&self) -> Result<(), Error> {
        self.copy.change(|record| Record { keeps_definition: true, ..record })
    }

    /// A guest's `on_crash` may end it.
    fn has_shut_down(&self) -> bool {
        self.copy.has_shut_down() || self.is_left_to_libvirt() && !self.copy.is_alive()
    }

    fn awaits_its_manager(&self) -> Result<bool, Error> {
        Ok(matches!(self.copy.ask("be asked", guest_events::ask)?, Verdict::GiveWay(_)))
    }

    fn why_ended(&self) -> Option<String> {
        self.copy.was_saved().then(|| "someone saved the guest during the move".into())
    }

    fn was_destroyed(&self) -> bool {
        self.copy.was_destroyed()
    }

    fn has_run_since_pause(&self) -> bool {
        self.copy.side() == Side::Source(Pause::Broken)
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
        let deadline = Instant::now() + REHASH_TIMEOUT;
        let hashed = self.hashed.lock().iter().flatten().try_for_each(|it| it.check_by(deadline));
        hashed.map_err(|why| Error::failed(ACTION, why))?;
        self.servers.check(self.copy.process()?.pid()).map_err(|it| self.copy.blame(ACTION, it))?;
        self.with_backends(ACTION, Backends::check_working)?;
        // `/proc` shows no request to a network disk.
        if matches!(self.disks, Disks::Drain) || !self.servers.is_empty() {
            await_completions(|command, with| self.qmp(ACTION, command, with), READ_TIMEOUT)?;
        }
        let checked = self.disks.check_before_pause(self.copy.process()?.pid(), READ_TIMEOUT);
        checked.map_err(|error| self.copy.blame(ACTION, error))
    }

    fn has_untracked_writes(&self) -> bool {
        !matches!(self.disks, Disks::None) || !self.backends.is_empty()
    }

    fn why_no_postcopy(&self) -> Option<&'static str> {
        self.why_no_postcopy
    }

    fn write_log(&self) -> Option<Arc<dyn WriteLog>> {
        self.log.clone().map(|log| log as _)
    }

    fn throttle(&self, percent: u8) -> Result<Throttle, Error> {
        let vcpus = self.qmp("be throttled", "query-cpus-fast", json!({}))?;
        Throttle::start(self.copy.process()?, vcpu_threads(&vcpus), percent)
    }

    /// A guest that was handed over stays paused until [`Mover::conclude`], which knows whether its
    /// definition goes with it.
    fn kill(&self) {
        if matches!(self.ledger().pause, Pause::None | Pause::Asked) {
            self.copy.kill();
        }
    }

    fn is_alive(&self) -> bool {
        self.copy.is_alive()
    }
}

impl Mover for Departure {
    fn knows_its_end(&self) -> bool {
        matches!(self.copy.side(), Side::Source(Pause::None | Pause::Asked))
            && self.copy.has_shut_down()
    }

    fn conclude(&self, end: End) -> Result<(), Error> {
        self.saver.lock().take();
        self.log.iter().for_each(|log| log.stop());
        self.hashed.lock().take();
        self.mirror.close_images();
        self.sending.iter().for_each(|sending| *sending.other_writers.lock() = None);
        self.attempt(Goal::Conclude(end))
    }

    fn resolve(&self, resumes: bool) -> Result<(), Error> {
        self.saver.lock().take();
        self.attempt(if resumes { Goal::Resolve } else { Goal::Conclude(End::Dead) })
    }
}

impl StreamSender for Departure {
    fn send(&self, invitation: &Invitation) -> Result<Sent, Error> {
        self.sends_late_writes
            .store(late_writes::is_welcome(&invitation.cookie), Ordering::Relaxed);
        let mut runner = Runner::new(self);
        runner.invitation = Some(invitation);
        runner.attempt(Goal::Send).map(|()| runner.sent.expect("the machine collects it last"))
    }

    fn poll(&self) -> Result<Option<StreamFigures>, Error> {
        // Read first, so that the machine has seen it before the move ends for it.
        let reason = self.reason_to_give_way();
        self.attempt(Goal::Mind)?;
        reason.map_or(Ok(()), |reason| Err(Error::failed("be sent", reason)))?;
        if let Some((images, servers)) = &*self.sending()?.watches.lock()
            && let Some(refusal) = images.refusal().or_else(|| servers.refusal())
        {
            return Err(Error::failed("hand its disks over", refusal));
        }
        self.sending()?.check_other_writers(&self.copy)?;
        // A query can fail while QEMU is busy. Perform's own answer says if the stream has.
        let job = self.with_monitor(|monitor| monitor.job(&self.copy.domain, false));
        Ok(job.ok().flatten().as_ref().map(stream::figures))
    }
}

impl DiskMirror for Departure {
    fn start(&self, invitation: &Invitation) -> Result<(), Error> {
        self.mirror.start(&self.copy, self.relay()?, invitation, &self.hashed_files())
    }

    fn poll(&self, limits: MirrorLimits) -> Result<MirrorFigures, Error> {
        self.mirror.poll(&self.copy, limits)
    }

    fn abandon(&self) -> Result<(), Error> {
        self.cut_mirror();
        self.mirror.clear(&self.copy)
    }
}
