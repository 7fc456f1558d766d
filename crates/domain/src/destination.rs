//! The destination's end of a domain's move.
//!
//! Until Finish, libvirt destroys the waiting QEMU if the agent or libvirtd dies. That must not cost
//! the VM, even after the commit. So Finish leaves the guest paused, and only then is it recorded that
//! the guest may run: a QEMU that has ended with no such record has [never run](Vmm::never_ran).
//!
//! The domain is defined between the two, as in libvirt's own migration. So a move that fails any
//! earlier has nothing to undo, and the source never removes the only definition.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use decant_api::agent::Offer;
use decant_libvirt::{Begun, Connection, Domain, DomainXml, PauseReason, State, XmlView, flags};
use parking_lot::Mutex;

use crate::carrier::device_stream;
use crate::carrier::layout;
use crate::carrier::protection::Protection;
use crate::copy::DomainCopy;
use crate::definition::{self, Stamp};
use crate::disks::arriving::ArrivingDisks;
use crate::disks::owners::DiskOwner;
use crate::metadata::Belongings;
use crate::offer::Accepted;
use crate::record::{Record, Side};
use crate::workarounds::taps;
use crate::{ALIGN_LIBRARY, End, Libvirt, Mover, QEMU_DIR, find_qemu};
use decant_vmm::disks::handover::load_with_fresh_sizes;
use decant_vmm::socket::Socket;
use decant_vmm::{Attachment, Error, Process, Throttle, Vmm};

/// Loading may wait for pages.
const LOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a guest that has never run here waits for libvirt to let it.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);

/// A domain that is coming to this host.
pub struct Arrival {
    copy: Arc<DomainCopy>,
    belongings: Belongings,
    /// A later agent loads nothing, and so needs none.
    taps: OnceLock<Vec<String>>,
    /// Held until the move is concluded, and lost if the agent restarts.
    disks: Mutex<Option<ArrivingDisks>>,
    protection: Arc<Mutex<Protection>>,
    /// The connection that made the Prepare call, until Finish.
    job: Mutex<Option<Connection>>,
    /// Where QEMU waits for the rest of the stream.
    stream: Mutex<Option<Socket>>,
    refused_since: OnceLock<Instant>,
    /// A QEMU that refuses the state exits. It counts as alive until `load` has said why.
    is_loading: AtomicBool,
}

/// Ends a prepared QEMU that no move has taken over. Closing its connection would too, but only when
/// libvirtd notices, and until then libvirt's own migration of the domain is refused.
struct Prepared<'a> {
    job: Option<Connection>,
    domain: &'a Domain,
}

impl Drop for Prepared<'_> {
    fn drop(&mut self) {
        if let Some(job) = &mut self.job {
            // A cancelled Finish always fails.
            _ = job.finish(self.domain, flags::LIVE, true);
        }
    }
}

impl Arrival {
    /// Has libvirt start a QEMU that waits for the offered domain, which must be `domain`.
    pub fn prepare(
        libvirt: &Libvirt,
        (domain, memory_mib): (&Domain, u64),
        offer: &Offer,
        mut disks: ArrivingDisks,
        file: &Path,
    ) -> Result<Arc<Self>, Error> {
        let failed = |error: &dyn ToString| Error::failed("be prepared", error.to_string());
        let accepted =
            Accepted::new(libvirt, (domain, memory_mib), offer).map_err(|it| failed(&it))?;
        let offer = &accepted.offer;
        let xml = DomainXml::parse(&offer.xml).map_err(|error| failed(&error))?;
        disks.before_prepare(&xml, offer.definition.as_deref()).map_err(|it| failed(&it))?;
        let head =
            device_stream::head(xml.machine().map_err(|it| failed(&it))?, &offer.small_blocks);
        let head = head.ok_or_else(|| failed(&"its ROMs are too big"))?;
        crate::install_align_library().map_err(|it| failed(&format!("{ALIGN_LIBRARY}: {it}")))?;
        let start = || {
            let mut job = libvirt.connect()?;
            let uri = format!("unix://{}", socket_path(domain).display());
            let (xml, cookie) = (offer.xml.clone(), offer.cookie.clone());
            let timeout = decant_api::prepare_timeout(memory_mib);
            job.prepare(&Begun { xml, cookie }, &uri, flags::LIVE, timeout)?;
            Ok::<_, decant_libvirt::Error>(job)
        };
        let mut prepared = Prepared { job: None, domain };
        let job = prepared.job.insert(start().map_err(|error| failed(&error))?);
        let process = find_qemu(domain).map_err(|error| failed(&error))?.ok_or(Error::Exited)?;
        accepted.check_started(libvirt, job, (domain, &process))?;
        let proven = disks.after_prepare(job, process.pid()).map_err(|it| failed(&it))?;
        let live = job.xml(domain, XmlView::Live).map_err(|it| failed(&it))?;
        let live = DomainXml::parse(&live).map_err(|it| failed(&it))?;
        let taps = live.raised_taps().map(String::from).collect();
        let maps = fs::read_to_string(format!("/proc/{}/maps", process.pid()));
        let maps = maps.map_err(|_| Error::Exited)?;
        let find = |name: &String| {
            layout::find_region(&maps, name)
                .ok_or_else(|| failed(&format!("no file holds `{name}`")))
        };
        let record = Record {
            name: domain.name.clone(),
            uuid: domain.uuid.to_string(),
            process: process.identity().map_err(|_| Error::Exited)?,
            regions: offer.regions.iter().map(find).collect::<Result<_, _>>()?,
            autostart: offer.autostart,
            disk_owners: DiskOwner::of_all(&xml).map_err(|error| failed(&error))?,
            keeps_definition: false,
            stamp: None,
            replaced_definition: None,
            proven: Some(proven),
            side: Side::Destination { adds_definition: false, may_have_run: false },
        };
        let (definition, checkpoints) = (offer.definition.clone(), offer.checkpoints.clone());
        let belongings = Belongings { definition, checkpoints };
        belongings.save(file)?;
        let copy = DomainCopy::create(libvirt, file, record)?;
        let stream = open_stream(domain, &process, &head).map_err(|error| failed(&error))?;
        let this = Self::start(copy, belongings, Some(stream))?;
        this.taps.get_or_init(|| taps);
        *this.disks.lock() = Some(disks);
        *this.job.lock() = prepared.job.take();
        Ok(this)
    }

    /// For a dry run: fails if [`Self::prepare`] would, as far as can be told with no QEMU. Says why
    /// the engine would be refused, if only that would.
    pub fn rehearse(
        libvirt: &Libvirt,
        domain: (&Domain, u64),
        offer: &Offer,
    ) -> Result<Option<String>, Error> {
        if let Err(refusal) = libvirt.check_destination() {
            return Ok(Some(refusal));
        }
        let untested = Accepted::new(libvirt, domain, offer).and_then(|it| it.foresee());
        let untested = untested.map_err(|reason| Error::failed("be prepared", reason))?;
        Ok(untested.map(|why| Error::Untested(why).to_string()))
    }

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
        stream: Option<Socket>,
    ) -> Result<Arc<Self>, Error> {
        let copy = Arc::new(copy);
        Ok(Arc::new(Self {
            protection: Protection::start(&copy).map_err(|it| Error::failed("be guarded", it))?,
            copy,
            belongings,
            taps: OnceLock::new(),
            disks: None.into(),
            job: None.into(),
            stream: stream.into(),
            refused_since: OnceLock::new(),
            is_loading: false.into(),
        }))
    }

    /// Makes the loaded QEMU an ordinary, paused domain, or else ends it so that the source can resume.
    fn finish(&self, job: Option<Connection>) -> Result<Connection, Error> {
        let domain = &self.copy.domain;
        let finish = || {
            let mut connection = match job {
                Some(mut job) => {
                    job.finish(domain, flags::LIVE | flags::PAUSED, false).map(|()| job)?
                }
                None => self.copy.libvirt.connect()?,
            };
            let state = connection.state(domain)?;
            Ok::<_, decant_libvirt::Error>((connection, state))
        };
        match finish() {
            Ok((connection, State::Paused(PauseReason::User) | State::Running)) => Ok(connection),
            outcome => {
                let error = outcome.err().map(tracing::field::display);
                tracing::warn!(vm = domain.name, error, "libvirt did not finish the migration");
                self.copy.kill();
                Err(Error::Exited)
            }
        }
    }

    /// Records what the definition replaces, writes it, and records which writing is the move's.
    fn define(&self, connection: &mut Connection) -> Result<(), Error> {
        let (domain, record) = (&self.copy.domain, self.copy.record());
        let (Some(definition), None) = (&self.belongings.definition, record.stamp) else {
            return Ok(());
        };
        let failed = |error| Error::failed("be defined", error);
        if !self.progress().0 && record.replaced_definition.is_none() {
            let replaced_definition = connection.definition(domain).map_err(failed)?;
            let adds_definition = replaced_definition.is_none();
            let side = Side::Destination { adds_definition, may_have_run: false };
            self.copy.change(|record| Record { replaced_definition, side, ..record })?;
        }
        connection.define(definition).map_err(failed)?;
        let stamp = Stamp::of(domain)?;
        definition::mark_as_arrived(domain, stamp);
        self.copy.change(|record| Record { stamp: Some(stamp), ..record })
    }

    /// Fails if QEMU has, or would take over, another file than one that was proven.
    fn check_disks(&self) -> Result<(), Error> {
        let Some(proven) = self.copy.record().proven else { return Ok(()) };
        proven.before_resume(self.copy.process()?.pid()).map_err(|it| Error::failed("resume", it))
    }

    /// The source removes its definition once it has heard that the guest runs, and has every page.
    fn on_running(&self) -> Result<(), Error> {
        if let Err(error) = definition::sync() {
            tracing::warn!(vm = self.copy.domain.name, %error, "a power cut may undo the definition");
        }
        Ok(())
    }

    /// Undoes [`Self::define`], unless the domain has come here by other means since.
    fn undo_define(&self) -> Result<(), Error> {
        let (domain, record) = (&self.copy.domain, self.copy.record());
        match &record.replaced_definition {
            Some(replaced) if definition::is_unchanged(domain, record.stamp)? => {
                self.copy.ask("get its old definition back", |connection, _| {
                    let is_back = connection.active_domains()?.contains(domain);
                    if is_back { Ok(()) } else { connection.define(replaced) }
                })?;
                definition::sync()
            }
            None if self.progress().0 => self.copy.undefine().map(drop),
            _ => Ok(()),
        }
    }

    /// Whether the move adds the definition, and whether the guest may have run.
    fn progress(&self) -> (bool, bool) {
        let Side::Destination { adds_definition, may_have_run } = self.copy.side() else {
            unreachable!("it is a destination")
        };
        (adds_definition, may_have_run)
    }

    fn set_may_have_run(&self, may_have_run: bool) -> Result<(), Error> {
        self.copy.set_side(Side::Destination { adds_definition: self.progress().0, may_have_run })
    }
}

impl Vmm for Arrival {
    fn attachment(&self) -> Attachment<'_> {
        self.copy.attachment()
    }

    fn pause(&self) -> Result<(), Error> {
        Err(Error::failed("pause", "it is a destination"))
    }

    fn save(&self) -> Result<Vec<u8>, Error> {
        Err(Error::failed("save its state", "it is a destination"))
    }

    fn load(&self, state: &[u8]) -> Result<(), Error> {
        let load = || {
            // Or the guest would stay paused until after the commit, and only then find out.
            if self.job.lock().as_ref().is_none_or(Connection::is_closed) {
                return Err(io::Error::other("libvirtd has exited"));
            }
            // Before QEMU announces the guest's addresses.
            for tap in self.taps.get().into_iter().flatten() {
                taps::raise(tap).map_err(|error| io::Error::other(format!("`{tap}`: {error}")))?;
            }
            let mut socket = self.stream.lock().take().ok_or(io::ErrorKind::NotConnected)?;
            socket.allow(LOAD_TIMEOUT);
            socket.write_all(state)?;
            match device_stream::has_loaded(socket)? {
                true => Ok(()),
                false => Err(io::Error::other("QEMU refused it")),
            }
        };
        self.is_loading.store(true, Ordering::Relaxed);
        let loaded = load_with_fresh_sizes(self.copy.attachment().pid, load);
        loaded.inspect(|()| self.is_loading.store(false, Ordering::Relaxed)).map_err(|error| {
            // Only QEMU's log says which device disagreed, and libvirt quotes that.
            let job = self.job.lock().take();
            let words =
                job.and_then(|mut it| it.finish(&self.copy.domain, flags::LIVE, true).err());
            let words = words.map_or(String::new(), |words| format!("; {words}"));
            Error::failed("load the state", format!("{error}{words}"))
        })
    }

    fn resume(&self) -> Result<(), Error> {
        let failed = |error| self.copy.blame("resume", error);
        // An earlier agent has resumed it, and a change that waits for that agent's job must not get in.
        let state = || self.copy.ask("resume", Connection::state);
        if self.progress().1 && self.copy.is_alive() && state()? == State::Running {
            return self.copy.process().and_then(|_| self.on_running());
        }
        let _lifted = Protection::lift(&self.protection, &self.copy);
        let (mut job, domain, (_, was_asked)) =
            (self.job.lock(), &self.copy.domain, self.progress());
        self.copy.process()?;
        let mut connection = match was_asked {
            true => self.copy.libvirt.connect().map_err(failed)?,
            false => self.finish(job.take())?,
        };
        if !was_asked
            && let Err(error) = self.define(&mut connection).and_then(|()| self.check_disks())
        {
            tracing::warn!(vm = domain.name, %error, "giving the VM back to its source");
            self.copy.kill();
            return Err(Error::Exited);
        }
        self.set_may_have_run(true)?;
        self.copy.process()?;
        let Err(error) = self.copy.resume(&mut connection) else { return self.on_running() };
        match connection.state(domain) {
            Ok(State::Running | State::Asleep | State::Halted) => self.on_running(),
            // A disk is locked, most likely, and perhaps by a source that someone has resumed.
            Ok(State::Paused(PauseReason::User)) if !was_asked && self.is_alive() => {
                self.set_may_have_run(false)?;
                if self.refused_since.get_or_init(Instant::now).elapsed() > REFUSAL_TIMEOUT {
                    tracing::warn!(vm = domain.name, %error, "giving the VM back to its source");
                    self.copy.kill();
                }
                Err(failed(error))
            }
            _ => Err(failed(error)),
        }
    }

    fn has_run(&self) -> Result<bool, Error> {
        Ok(self.progress().1)
    }

    fn never_ran(&self) -> bool {
        !self.copy.is_alive() && !self.progress().1
    }

    fn await_device_writes(&self) -> Result<(), Error> {
        Err(Error::failed("wait for its disks", "it is a destination"))
    }

    fn throttle(&self, _: u8) -> Result<Throttle, Error> {
        Err(Error::failed("be throttled", "it is a destination"))
    }

    fn kill(&self) {
        self.copy.kill();
        self.is_loading.store(false, Ordering::Relaxed);
    }

    fn is_alive(&self) -> bool {
        self.copy.is_alive() || self.is_loading.load(Ordering::Relaxed)
    }
}

impl Mover for Arrival {
    fn conclude(&self, end: End) -> Result<(), Error> {
        _ = fs::remove_file(socket_path(&self.copy.domain));
        self.disks.lock().take();
        if end == End::Runs {
            Protection::end(&self.protection, &self.copy)?;
            let mut connection = self.copy.connect("be handed back")?;
            // QEMU did that at the load, but the guest may have been resumed much later.
            self.copy.announce(&mut connection);
            self.copy.set_autostart(true)?;
            let checkpoints = &self.belongings.checkpoints;
            return definition::restore_checkpoints(
                &mut connection,
                &self.copy.domain,
                checkpoints,
            );
        }
        self.kill();
        Protection::end(&self.protection, &self.copy)?;
        self.job.lock().take();
        self.copy.await_cleanup()?;
        if self.progress().1 { Ok(()) } else { self.undo_define() }
    }
}

fn open_stream(domain: &Domain, qemu: &Process, head: &[u8]) -> io::Result<Socket> {
    let mut socket = Socket::connect(&socket_path(domain))?;
    // Every domain's QEMU has the same user, and could have replaced the socket.
    if socket.peer()? != qemu.pid() {
        return Err(io::Error::other("another process listens on its socket"));
    }
    socket.allow(LOAD_TIMEOUT);
    socket.write_all(head).map(|()| socket)
}

/// Where QEMU listens for the stream.
fn socket_path(domain: &Domain) -> PathBuf {
    Path::new(QEMU_DIR).join(format!("decant-{}.sock", domain.uuid))
}
