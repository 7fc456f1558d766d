//! The destination's end of a domain's move, whichever carrier brings its RAM.
//!
//! Until Finish, libvirt destroys the waiting QEMU if the agent or libvirtd dies. That must not cost
//! the VM, even after the commit. So Finish leaves the guest paused, and only then is it recorded that
//! the guest may run: a QEMU that has ended with no such record has [never run](Vmm::never_ran).
//!
//! The domain is defined only after it has run here, so a move that gives it back has nothing to undo.
//! The source removes its own definition on hearing `Completed`, which waits for this one's sync.

pub(crate) mod admission;
mod prepare;

use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use decant_libvirt::Error::{Disconnected, Unreachable};
use decant_libvirt::{Connection, Domain, PauseReason, State, flags, perform_cookie};
use decant_vmm::disks::handover::load_with_fresh_sizes;
use decant_vmm::storage::Storage;
use decant_vmm::{Attachment, Error, Invitation, Service, Throttle, Vmm};
use parking_lot::Mutex;

use crate::carrier::loader::Loader;
use crate::carrier::protection::Protection;
use crate::carrier::sockets::Sockets;
use crate::copy::DomainCopy;
use crate::definition::{self, Stamp};
use crate::disks::arriving::ArrivingDisks;
use crate::metadata::Belongings;
use crate::record::{Record, Side};
use crate::workarounds::{definition_probe, interrupts, taps, tpm_placeholder};
use crate::{DomainQemu, End, Libvirt, Mover};

/// How long a guest that has never run here waits for libvirt to let it.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);

/// A domain that is coming to this host.
pub struct Arrival {
    copy: Arc<DomainCopy>,
    belongings: Belongings,
    /// How the source's QEMU can reach this one. Only QEMU's stream and mirrored disks have it.
    invitation: Option<Invitation>,
    /// `None` from Finish on, and in a later agent.
    waiting: Mutex<Option<Waiting>>,
    /// Held until the move is concluded, and lost if the agent restarts.
    disks: Mutex<Option<ArrivingDisks>>,
    protection: Arc<Mutex<Protection>>,
    /// Held while the definition is written.
    defining: Mutex<()>,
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
    /// QEMU's stream has them. The handover's state is Perform's cookie, for Finish.
    Stream {
        flags: u32,
        connections: u8,
        cookie: Option<Vec<u8>>,
    },
}

impl Arrival {
    pub(crate) fn recover(
        libvirt: &Libvirt,
        file: &Path,
        record: Record,
    ) -> Result<Arc<Self>, Error> {
        Self::start(DomainCopy::open(libvirt, file, record)?, Belongings::load(file)?, None)
    }

    fn start(
        copy: DomainCopy,
        belongings: Belongings,
        invitation: Option<Invitation>,
    ) -> Result<Arc<Self>, Error> {
        let copy = Arc::new(copy);
        let protection = match copy.is_streamed() {
            // It has all its pages before it runs.
            true => Arc::default(),
            false => Protection::start(&copy).map_err(|it| Error::failed("be guarded", it))?,
        };
        Ok(Arc::new(Self {
            copy,
            belongings,
            invitation,
            waiting: None.into(),
            disks: None.into(),
            protection,
            defining: ().into(),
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
                    Carrier::Stream { flags, cookie, .. } => (flags, cookie),
                };
                match job.finish_with(domain, flags | flags::PAUSED, &cookie.unwrap_or_default()) {
                    // Perhaps only the reply is lost. To give the guest back now would spoil its bitmaps.
                    Err(decant_libvirt::Error::Disconnected(_)) => self.copy.libvirt.connect()?,
                    finished => finished.map(|()| job)?,
                }
            }
            None => self.copy.libvirt.connect()?,
        };
        match connection.state(domain)? {
            State::Paused(PauseReason::User) => {}
            // Root has resumed it while no agent was here. It must not be given back now.
            State::Running => return Ok(connection),
            _ => return Err("libvirt did not finish the migration".into()),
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
            proven.check_network_disks(&mut connection, domain, pid)?;
        }
        if self.copy.stays_paused {
            self.copy.activate(&mut connection)?;
        }
        Ok(connection)
    }

    /// Ends a QEMU that has never run the guest, so that the source can resume it.
    fn give_back(&self, why: impl ToString) -> Error {
        let why = self.why_given_back.get_or_init(|| why.to_string());
        tracing::warn!(vm = self.copy.domain.name, why, "giving the VM back to its source");
        self.kill();
        Error::Exited
    }

    fn on_running(&self, connection: &mut Connection) -> Result<(), Error> {
        interrupts::repeat(connection, &self.copy.domain)
            .map_err(|it| self.copy.blame("resume", it))
    }

    /// Gives libvirt the definition of a domain that has run here, unless someone else has written one
    /// since. Says why, if libvirt refuses it.
    fn write_definition(&self, connection: &mut Connection) -> Result<Option<String>, Error> {
        let failed = |error: &dyn ToString| Error::failed("be defined", error.to_string());
        let (domain, was_alive) = (&self.copy.domain, self.copy.is_alive());
        let to_replace = self.copy.record().stamp_to_replace;
        let (Some(xml), Some(to_replace)) = (&self.belongings.definition, to_replace) else {
            return Ok(None);
        };
        // libvirt refuses to define a transient domain that it is removing.
        if !was_alive {
            self.copy.await_cleanup()?;
        }
        // Without that state the source must keep its definition, and so its TPM's.
        let synced = self.copy.record().proven.map_or(Ok(()), |it| it.state.sync());
        if synced.is_err() || [to_replace, Stamp::Absent].contains(&Stamp::of(domain)?) {
            let unwritable = definition_probe::why_unwritable(connection, domain, xml);
            let ready = synced.and(unwritable.map_err(|it| failed(&it))?.map_or(Ok(()), Err));
            let refusal = match ready.map(|()| connection.define(xml)) {
                Ok(Ok(())) => None,
                Ok(Err(refusal @ decant_libvirt::Error::Refused { .. }))
                    if was_alive == self.copy.is_alive() =>
                {
                    Some(refusal.to_string())
                }
                Ok(Err(error)) => return Err(failed(&error)),
                Err(why) => Some(why),
            };
            if let Some(refusal) = refusal {
                let path = definition::keep_refused(domain, xml).map_err(|it| failed(&it))?;
                let path = path.display();
                return Ok(Some(format!(
                    "the destination could not define it ({refusal}); mend that, and run \
                     `virsh define {path}` there"
                )));
            }
        }
        definition::sync()?;
        definition::forget_refused(domain);
        Ok(None)
    }

    fn may_have_run(&self) -> bool {
        self.copy.side() == Side::Destination { may_have_run: true }
    }

    fn set_may_have_run(&self, may_have_run: bool) -> Result<(), Error> {
        let stamp_to_replace = may_have_run.then(|| Stamp::of(&self.copy.domain)).transpose()?;
        let side = Side::Destination { may_have_run };
        self.copy.change(|record| Record { side, stamp_to_replace, ..record })
    }

    /// Release 0.1 may have replaced this host's own definition before the guest ran.
    fn put_back_replaced_definition(&self, connection: &mut Connection) -> Result<(), Error> {
        let (domain, record) = (&self.copy.domain, self.copy.record());
        match &record.replaced_definition {
            Some(replaced) if definition::is_unchanged(domain, record.stamp)? => {
                let defined = connection.define(replaced);
                defined.map_err(|error| Error::failed("get its old definition back", error))?;
                definition::sync()
            }
            _ => Ok(()),
        }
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
        let mut load = || {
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
                Carrier::Stream { cookie, .. } => {
                    // Its notes name leases and switch ports, and Finish can do without them.
                    *cookie = self.copy.libvirt.trusts_sources().then(|| state.into());
                    Ok(())
                }
            }
        };
        self.is_loading.store(true, Ordering::Relaxed);
        if let Err(error) = load() {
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
        if was_asked && self.copy.stays_paused {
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
        if self.copy.stays_paused {
            return Ok(());
        }
        let Err(error) = self.copy.resume(&mut connection) else {
            return self.on_running(&mut connection);
        };
        match connection.state(domain) {
            Ok(State::Running | State::Asleep | State::Halted) => self.on_running(&mut connection),
            // A disk is locked, most likely, and perhaps by a source that someone has resumed.
            Ok(State::Paused(PauseReason::User)) if !was_asked && self.is_alive() => {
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
        let _defining = self.defining.lock();
        Protection::end(&self.protection, &self.copy)?;
        let mut connection = self.copy.connect("be defined")?;
        let refusal = self.write_definition(&mut connection)?;
        if refusal.is_none() {
            self.copy.set_autostart(true)?;
        }
        let checkpoints = &self.belongings.checkpoints;
        definition::restore_checkpoints(&mut connection, &self.copy.domain, checkpoints)?;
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
        self.may_have_run() && self.copy.has_shut_down()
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
            // The handover's own record was lost, or is of release 0.1.
            (End::Runs, false) => drop(self.define()?),
            // The VM is lost. Its copied disks and variables are newest here, so it is defined here too.
            _ if self.may_have_run() => drop(self.write_definition(&mut connection)?),
            _ => self.put_back_replaced_definition(&mut connection)?,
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
