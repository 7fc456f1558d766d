//! The destination's end of a domain's move, whichever carrier brings its RAM.
//!
//! Until Finish, libvirt destroys the waiting QEMU if the agent or libvirtd dies. That must not cost
//! the VM, even after the commit. So Finish leaves the guest paused, and only then is it recorded that
//! the guest may run: a QEMU that has ended with no such record has [never run](Vmm::never_ran), unless
//! someone else has resumed it since Finish. If no agent was there to see that, the move is in doubt.
//!
//! The domain is defined only after it has run here, so a move that gives it back has nothing to undo.
//! The source removes its own definition on hearing `Completed`, which waits for this one's sync.

pub(crate) mod admission;
mod define;
mod ending;
mod prepare;
mod unseen_use;

use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use decant_libvirt::Error::{Disconnected, Unreachable};
use decant_libvirt::{Connection, Domain, DomainXml, PauseReason, State, flags, perform_cookie};
use decant_vmm::disks::handover::load_with_fresh_sizes;
use decant_vmm::storage::Storage;
use decant_vmm::{Attachment, Error, Invitation, Service, Throttle, Vmm};
use parking_lot::Mutex;

use self::define::Definer;
use self::ending::Ending;
use crate::carrier::flash;
use crate::carrier::loader::Loader;
use crate::carrier::protection::Protection;
use crate::carrier::sockets::Sockets;
use crate::copy::DomainCopy;
use crate::definition::{self, Stamp};
use crate::disks::activation;
use crate::disks::arriving::ArrivingDisks;
use crate::disks::network::destination::while_probing;
use crate::metadata::Belongings;
use crate::record::{Record, Side};
use crate::workarounds::{interrupts, taps, tpm_placeholder};
use crate::{DomainQemu, End, Libvirt, Mover};

/// How long a guest that has never run here waits for libvirt to let it.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);

/// A domain that is coming to this host.
pub struct Arrival {
    copy: Arc<DomainCopy>,
    definer: Arc<Definer>,
    /// How the source's QEMU can reach this one. Only QEMU's stream and mirrored disks have it.
    invitation: Option<Invitation>,
    /// `None` from Finish on, and in a later agent.
    waiting: Mutex<Option<Waiting>>,
    /// Held until the move is concluded, and lost if the agent restarts.
    disks: Mutex<Option<ArrivingDisks>>,
    protection: Arc<Mutex<Protection>>,
    refused_since: OnceLock<Instant>,
    why_given_back: OnceLock<String>,
    /// A QEMU that refuses the state exits. It counts as alive until `load` or Finish has said why.
    is_loading: AtomicBool,
}

/// A QEMU between Prepare and Finish.
struct Waiting {
    /// The connection that made the Prepare call.
    job: Connection,
    carrier: Carrier,
    /// Where it takes the streams that the relay brings.
    sockets: Sockets,
    taps: Vec<String>,
}

/// What brings a waiting QEMU its devices.
enum Carrier {
    Engine(Loader),
    /// QEMU's stream has them. The handover's state is Perform's cookie, for Finish, and any [flash].
    Stream {
        flags: u32,
        connections: u8,
        cookie: Option<Vec<u8>>,
        flash: Vec<u8>,
    },
}

impl Arrival {
    pub(crate) fn recover(
        libvirt: &Libvirt,
        file: &Path,
        record: Record,
    ) -> Result<Arc<Self>, Error> {
        let this =
            Self::start(DomainCopy::open(libvirt, file, record)?, Belongings::load(file)?, None)?;
        if let Some(ending) = this.ending().filter(|it| *it != Ending::Aborted)
            && !this.may_have_run()
        {
            this.set_may_have_run(true)?;
            // With no stand-in, as after a power cut, the handover says that it cannot tell what has
            // happened. The source then keeps its copy, and does not resume it.
            if ending == Ending::Other {
                std::fs::remove_file(file).map_err(|it| Error::failed("be found", it))?;
            }
        }
        Ok(this)
    }

    fn start(
        copy: DomainCopy,
        belongings: Belongings,
        invitation: Option<Invitation>,
    ) -> Result<Arc<Self>, Error> {
        let copy = Arc::new(copy);
        let definer = Arc::new(Definer::new(copy.clone(), belongings));
        let (early, watched) = (Arc::downgrade(&definer), Arc::downgrade(&copy));
        let after_gap = move || {
            watched.upgrade().inspect(|it| it.follow_events());
            early.upgrade().inspect(|it| it.write_early());
        };
        let protection = match copy.is_streamed() {
            // It has all its pages before it runs.
            true => Arc::default(),
            false => {
                Protection::start(&copy, after_gap).map_err(|it| Error::failed("be guarded", it))?
            }
        };
        Ok(Arc::new(Self {
            copy,
            definer,
            invitation,
            waiting: None.into(),
            disks: None.into(),
            protection,
            refused_since: OnceLock::new(),
            why_given_back: OnceLock::new(),
            is_loading: false.into(),
        }))
    }

    /// Makes the loaded QEMU an ordinary, paused domain, and checks that its guest may run here.
    fn finish(&self, waiting: Option<Waiting>) -> Result<Connection, Box<dyn std::error::Error>> {
        let (domain, proven) = (&self.copy.domain, self.copy.record().proven);
        // It takes a millisecond to start, and the guest is paused.
        let helper = std::thread::Builder::new().name("start-helper".into()).spawn(Storage::spawn);
        let mut sent_flash = Vec::new();
        let mut connection = match waiting {
            Some(Waiting { mut job, carrier, .. }) => {
                proven.iter().try_for_each(|it| it.before_finish())?;
                let (flags, cookie) = match carrier {
                    // Only with a cookie does Finish end the exports of mirrored disks.
                    Carrier::Engine(_) => {
                        let cookie =
                            |_| perform_cookie(&domain.name, &domain.uuid.to_string(), None).into();
                        (flags::LIVE, self.invitation.as_ref().map(cookie))
                    }
                    Carrier::Stream { flags, cookie, flash, .. } => {
                        sent_flash = flash;
                        (flags, cookie)
                    }
                };
                // If this agent dies, libvirt must not end the QEMU as `virsh destroy` would.
                _ = job.keep_open(domain, &[]);
                let log_at_finish = Some(ending::log_offset(domain));
                self.copy.change(|record| Record { log_at_finish, ..record })?;
                let finished =
                    job.finish_with(domain, flags | flags::PAUSED, &cookie.unwrap_or_default());
                job.hang_up();
                match finished {
                    // Perhaps only the reply is lost. To give the guest back now would spoil its bitmaps.
                    Ok(()) | Err(Disconnected(_)) => self.copy.libvirt.connect()?,
                    Err(error) => return Err(error.into()),
                }
            }
            None => {
                let mut connection = self.copy.libvirt.connect()?;
                if unseen_use::is_paused_after_use(&mut connection, domain)? {
                    self.set_may_have_run(true)?;
                    self.copy.change(|record| Record { has_resumed: true, ..record })?;
                }
                connection
            }
        };
        let has_run = match connection.state(domain)? {
            _ if self.copy.record().has_resumed => true,
            State::Paused(PauseReason::User) => false,
            State::Running
            | State::Asleep
            | State::Halted
            | State::Paused(PauseReason::IoError) => true,
            _ => return Err("libvirt did not finish the migration".into()),
        };
        // Root has resumed it. It must not be given back now.
        if has_run {
            if self.copy.record().lacks_flash
                && let Err(error) = self.store_flash(&mut connection, &sent_flash)
            {
                tracing::error!(vm = domain.name, %error, "it runs with old UEFI variables");
            }
            return Ok(connection);
        }
        tpm_placeholder::withdraw(&mut connection, domain)
            .map_err(|it| it as Box<dyn std::error::Error>)?;
        if self.copy.is_streamed() {
            let qemu = DomainQemu::find(domain)?.ok_or(Error::Exited)?;
            qemu.refresh_disk_sizes(&mut connection, domain)?;
        }
        let pid = self.copy.process()?.pid();
        if let Some(proven) = proven {
            let started = helper.ok().filter(JoinHandle::is_finished).and_then(|it| it.join().ok());
            proven.before_resume(started.unwrap_or_else(Storage::spawn)?, pid)?;
            proven.check_nodes(&mut connection, domain, pid)?;
        }
        if self.copy.stays_paused {
            self.copy.activate(&mut connection)?;
        } else {
            activation::forestall_abort(&mut connection, domain)?;
        }
        self.store_flash(&mut connection, &sent_flash)?;
        Ok(connection)
    }

    fn store_flash(
        &self,
        connection: &mut Connection,
        sent: &[u8],
    ) -> Result<(), Box<dyn std::error::Error>> {
        if self.copy.record().lacks_flash && sent.is_empty() {
            return Err("its newest UEFI variables were lost with the destination's agent".into());
        }
        let Some(xml) = &self.definer.belongings.prepared_xml else { return Ok(()) };
        flash::store(connection, &self.copy, &DomainXml::parse(xml)?.writable_flash(), sent)?;
        if !sent.is_empty() {
            self.copy.change(|record| Record { lacks_flash: false, ..record })?;
        }
        Ok(())
    }

    /// Ends a QEMU that has never run the guest, so that the source can resume it.
    fn give_back(&self, why: impl ToString) -> Error {
        let why = self.why_given_back.get_or_init(|| why.to_string());
        tracing::warn!(vm = self.copy.domain.name, why, "giving the VM back to its source");
        self.kill();
        Error::Exited
    }

    fn on_running(&self, connection: &mut Connection) -> Result<(), Error> {
        // libvirt takes a guest that has arrived asleep for running. QEMU refuses this for any other.
        if self.copy.is_streamed() {
            _ = connection.qmp(&self.copy.domain, "system_wakeup", serde_json::json!({}));
        }
        interrupts::repeat(connection, &self.copy.domain)
            .map_err(|it| self.copy.blame("resume", it))?;
        self.copy.change(|record| Record { has_resumed: true, ..record })
    }

    /// `None` while QEMU lives, and if it has ended before Finish or was given back.
    fn ending(&self) -> Option<Ending> {
        let offset = self.copy.record().log_at_finish.filter(|_| !self.copy.is_alive())?;
        Some(ending::since(&self.copy.domain, offset))
    }

    /// Whether someone has saved or migrated the guest, which takes all its pages.
    fn was_taken_whole(&self) -> bool {
        matches!(self.ending(), Some(Ending::Saved | Ending::Migrated))
    }

    /// Settles whether a guest that decant has not resumed can be given back. Call it before the kill.
    fn note_others_use(&self) -> Result<(), Error> {
        match self.copy.was_resumed() || self.was_taken_whole() {
            true => self.set_may_have_run(true),
            false => self.copy.change(|record| Record { log_at_finish: None, ..record }),
        }
    }

    fn restore_checkpoints(&self, connection: &mut Connection) -> Result<Option<String>, Error> {
        let checkpoints = &self.definer.belongings.checkpoints;
        definition::give_checkpoints(connection, &self.copy.domain, checkpoints)
    }

    fn may_have_run(&self) -> bool {
        self.copy.side() == Side::Destination { may_have_run: true }
    }

    fn set_may_have_run(&self, may_have_run: bool) -> Result<(), Error> {
        let stamp_to_replace = may_have_run.then(|| Stamp::of(&self.copy.domain)).transpose()?;
        let side = Side::Destination { may_have_run };
        self.copy.change(|record| Record { side, stamp_to_replace, ..record })
    }
}

/// Ends a QEMU that could not load its part of the stream. Newer ones say why only to libvirt.
fn with_last_words(error: io::Error, job: &mut Connection, domain: &Domain) -> String {
    // A cancelled Finish does not wait until libvirt has heard of QEMU's refusal.
    let is_cancelled = error.kind() != io::ErrorKind::InvalidData;
    match job.finish(domain, flags::LIVE | flags::PAUSED, is_cancelled) {
        Err(words) => format!("{error}; {words}"),
        Ok(()) => error.to_string(),
    }
}

impl Vmm for Arrival {
    fn attachment(&self) -> Attachment<'_> {
        self.copy.attachment()
    }

    fn invitation(&self) -> Option<Invitation> {
        self.invitation.clone()
    }

    fn stream_connections(&self) -> u8 {
        match self.waiting.lock().as_ref().map(|it| &it.carrier) {
            Some(Carrier::Stream { connections, .. }) => *connections,
            _ => 1,
        }
    }

    fn open_service(&self, service: Service) -> Result<UnixStream, Error> {
        const ACTION: &str = "take a stream";
        let (waiting, pid) = (self.waiting.lock(), self.copy.process()?.pid());
        let waiting = waiting.as_ref().ok_or_else(|| Error::failed(ACTION, "it waits for none"))?;
        waiting.sockets.connect(service, pid).map_err(|error| self.copy.blame(ACTION, error))
    }

    fn pause(&self) -> Result<(), Error> {
        Err(Error::failed("pause", "it is a destination"))
    }

    fn save(&self) -> Result<Vec<u8>, Error> {
        Err(Error::failed("save its state", "it is a destination"))
    }

    fn load(&self, state: &[u8]) -> Result<(), Error> {
        let mut waiting = self.waiting.lock();
        let load = || {
            // Or the guest would stay paused until after the commit, and only then find out.
            let waiting = waiting.as_mut().filter(|it| !it.job.is_closed());
            let waiting = waiting.ok_or_else(|| io::Error::other("libvirtd has exited"))?;
            // Before QEMU announces the guest's addresses.
            for tap in &waiting.taps {
                taps::raise(tap).map_err(|error| io::Error::other(format!("`{tap}`: {error}")))?;
            }
            match &mut waiting.carrier {
                Carrier::Engine(loader) => {
                    load_with_fresh_sizes(self.copy.attachment().pid, || loader.load(state))
                }
                Carrier::Stream { cookie, flash, .. } => {
                    let (notes, sent) = flash::split_state(state);
                    // Its notes name leases and switch ports, and Finish can do without them.
                    *cookie = self.copy.libvirt.trusts_sources().then(|| notes.into());
                    *flash = sent.into();
                    let lacks_flash = !sent.is_empty();
                    self.copy.change(|it| Record { lacks_flash, ..it }).map_err(io::Error::other)
                }
            }
        };
        self.is_loading.store(true, Ordering::Relaxed);
        let nodes = self.copy.record().proven.map(|it| it.nodes).unwrap_or_default();
        let loaded = while_probing(&nodes, self.copy.attachment().pid, load);
        // A QEMU that is cut off from a disk would keep libvirt, and so the paused guest, waiting for its end.
        if let Err(error) = loaded.map_err(|why| self.copy.blame("take the guest", why))? {
            let why = match waiting.take() {
                Some(mut waiting) => with_last_words(error, &mut waiting.job, &self.copy.domain),
                None => error.to_string(),
            };
            return Err(Error::failed("load the state", why));
        }
        self.is_loading.store(false, Ordering::Relaxed);
        Ok(())
    }

    fn resume(&self) -> Result<(), Error> {
        let failed = |error| self.copy.blame("resume", error);
        let (domain, was_asked) = (&self.copy.domain, self.may_have_run());
        self.copy.process()?;
        if was_asked && (self.copy.stays_paused || self.copy.record().has_resumed) {
            return Ok(());
        }
        // An earlier agent has resumed it, and a change that waits for that agent's job must not get in.
        if was_asked {
            let mut connection = self.copy.libvirt.connect().map_err(failed)?;
            if connection.state(domain).map_err(failed)? == State::Running {
                return self.on_running(&mut connection);
            }
        }
        let _lifted = Protection::lift(&self.protection, &self.copy);
        let mut connection = if was_asked {
            self.copy.libvirt.connect().map_err(failed)?
        } else {
            self.is_loading.store(true, Ordering::Relaxed);
            let waiting = self.waiting.lock().take();
            let connection = self.finish(waiting).map_err(|why| {
                // Finish may have opened the images, whose bitmaps a kill would leave marked as in use.
                if let Some(Disconnected(_) | Unreachable(..)) = why.downcast_ref() {
                    self.copy.ask_to_exit();
                }
                self.give_back(why)
            })?;
            self.is_loading.store(false, Ordering::Relaxed);
            self.set_may_have_run(true)?;
            connection
        };
        self.copy.process()?;
        if self.copy.stays_paused || self.copy.record().has_resumed {
            return Ok(());
        }
        let Err(error) = self.copy.resume(&mut connection) else {
            return self.on_running(&mut connection);
        };
        match connection.state(domain) {
            Ok(State::Running | State::Asleep | State::Halted) => self.on_running(&mut connection),
            // A disk is locked, most likely, and perhaps by a source that someone has resumed.
            Ok(State::Paused(PauseReason::User))
                if !was_asked && self.is_alive() && !error.is_timeout() =>
            {
                self.set_may_have_run(false)?;
                if self.refused_since.get_or_init(Instant::now).elapsed() > REFUSAL_TIMEOUT {
                    return Err(self.give_back(error));
                }
                Err(failed(error))
            }
            _ => Err(failed(error)),
        }
    }

    /// Autostart comes only now, or a reboot in postcopy could boot a second copy.
    fn define(&self) -> Result<Option<String>, Error> {
        // Whoever has moved it on has found no definition to take along, so the source keeps its own.
        if self.ending() == Some(Ending::Migrated) {
            return Ok(Some(
                "someone migrated it on from the destination before it was defined there; \
                            its definition is still on the source"
                    .into(),
            ));
        }
        let mut connection = self.copy.connect("be defined")?;
        // Within the job, so that a call which waits for that finds a definition to change.
        let refusal = self.definer.write(&mut connection)?;
        Protection::end(&self.protection, &self.copy)?;
        if refusal.is_none() {
            self.copy.set_autostart(true)?;
        }
        let refusal = refusal.or(self.restore_checkpoints(&mut connection)?);
        self.copy.change(|record| Record { is_settled: true, ..record })?;
        Ok(refusal)
    }

    fn has_run(&self) -> Result<bool, Error> {
        Ok(self.may_have_run())
    }

    fn never_ran(&self) -> bool {
        !self.copy.is_alive() && !self.may_have_run()
    }

    fn has_shut_down(&self) -> bool {
        self.may_have_run() && (self.was_taken_whole() || self.copy.has_shut_down())
    }

    fn why_ended(&self) -> Option<String> {
        let for_its_disks = self.disks.lock().as_ref().and_then(ArrivingDisks::why_ended);
        for_its_disks.or_else(|| self.why_given_back.get().cloned())
    }

    fn await_device_writes(&self) -> Result<(), Error> {
        Err(Error::failed("wait for its disks", "it is a destination"))
    }

    fn is_preallocated(&self) -> bool {
        self.copy.process().is_ok_and(crate::carrier::preload::is_preallocated)
    }

    fn throttle(&self, _: u8) -> Result<Throttle, Error> {
        Err(Error::failed("be throttled", "it is a destination"))
    }

    fn kill(&self) {
        let domain = &self.copy.domain;
        if !self.may_have_run()
            && self.copy.record().log_at_finish.is_some()
            && let Err(error) = self.note_others_use()
        {
            tracing::warn!(vm = domain.name, %error, "cannot record whether it has run");
        }
        // The source's guest may share its TPM's state.
        if !self.may_have_run() && self.copy.is_alive() && tpm_placeholder::is_recorded(domain) {
            let connection = self.copy.libvirt.connect().map_err(Into::into);
            let kept =
                connection.and_then(|mut it| tpm_placeholder::prepare(&mut it, domain, Vec::new()));
            if let Err(error) = kept {
                tracing::warn!(vm = domain.name, %error, "cannot protect its TPM's state");
            }
        }
        self.copy.kill();
        self.is_loading.store(false, Ordering::Relaxed);
    }

    fn is_alive(&self) -> bool {
        self.copy.is_alive() || self.is_loading.load(Ordering::Relaxed)
    }
}

impl Mover for Arrival {
    fn knows_its_end(&self) -> bool {
        self.never_ran() || self.was_taken_whole()
    }

    fn conclude(&self, end: End) -> Result<(), Error> {
        if end != End::Runs {
            self.kill();
            Protection::end(&self.protection, &self.copy)?;
            self.waiting.lock().take();
            self.copy.await_cleanup()?;
        }
        if let Some(proven) = self.copy.record().proven {
            proven.conclude(&self.copy.libvirt, end == End::Runs || self.may_have_run());
        }
        let disks = self.disks.lock().take();
        drop(disks);
        let mut connection = self.copy.connect("be handed back")?;
        match (end, self.copy.record().is_settled) {
            (_, true) => {}
            _ if self.ending() == Some(Ending::Migrated) => {}
            // The handover's own record was lost.
            (End::Runs, false) => drop(self.define()?),
            // The VM is lost. Its copied disks and variables are newest here, so it is defined here too.
            _ if self.may_have_run() => {
                self.definer.write(&mut connection)?;
                self.restore_checkpoints(&mut connection)?;
            }
            _ => {}
        }
        if end == End::Runs && self.copy.is_alive() {
            // QEMU did that at the load, but the guest may have been resumed much later.
            self.copy.announce(&mut connection);
            tpm_placeholder::finish_arrived(&mut connection, &self.copy.domain);
        } else {
            tpm_placeholder::finish(&mut connection, &self.copy.domain);
        }
        Ok(())
    }
}
