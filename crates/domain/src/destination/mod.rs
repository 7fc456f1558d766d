//! The destination's end of a domain's move, whichever carrier brings its RAM.
//!
//! Until Finish, libvirt destroys the waiting QEMU if the agent or libvirtd dies. That must not cost
//! the VM, even after the commit. So Finish leaves the guest paused, and a QEMU that ends before the
//! resume may be proven to have [never run](PostMortem::NeverRan) it: [the machine](crate::machine::destination) decides that.
//!
//! The source removes its own definition on hearing `Completed`, which waits for this one's sync.

mod added_disks;
pub(crate) mod admission;
pub(crate) mod autostart;
mod define;
mod ending;
pub(crate) mod fleeting;
mod prepare;
mod runner;
mod seal;

use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Domain, DomainXml, Flash, flags};
use decant_vmm::disks::handover::load_with_fresh_sizes;
use decant_vmm::storage::Storage;
use decant_vmm::{Attachment, Error, Invitation, PostMortem, Service, Throttle, Vmm};
use parking_lot::Mutex;

use self::define::Definer;
use crate::carrier::backends::late_writes::LateWrites;
use crate::carrier::flash;
use crate::carrier::loader::Loader;
use crate::carrier::protection::Protection;
use crate::carrier::sockets::Sockets;
use crate::copy::DomainCopy;
use crate::guest_events::arrival;
use crate::machine::destination::Goal;
use crate::machine::{Ending, Ledger};
use crate::metadata::Belongings;
use crate::record::Record;
use crate::storage::arriving::ArrivingDisks;
use crate::storage::network::destination::while_probing;
use crate::storage::network::samples::samples_in;
use crate::storage::proven_files::ProvenFiles;
use crate::storage::seed::destination::Seedbed;
use crate::workarounds::taps;
use crate::{End, Libvirt, Mover, suspension};

/// How long a paused guest waits for a sign of life from libvirtd, before it stays on its source.
const PING_TIMEOUT: Duration = Duration::from_secs(5);

/// A domain that is coming to this host.
pub struct Arrival {
    copy: Arc<DomainCopy>,
    definer: Definer,
    /// How the source's QEMU can reach this one. Only QEMU's stream and mirrored disks have it.
    invitation: Option<Invitation>,
    /// `None` from Finish on, and in a later agent.
    waiting: Mutex<Option<Waiting>>,
    /// Started beside the load, since the guest is paused.
    helpers: Mutex<Option<JoinHandle<Helpers>>>,
    /// Held until the move is concluded, and lost if the agent restarts.
    disks: Mutex<Option<ArrivingDisks>>,
    protection: Arc<Mutex<Protection>>,
    /// Held while the machine decides, and while an entry that it has decided on is recorded.
    deciding: Mutex<()>,
    /// When QEMU first refused to resume the guest.
    refused_since: OnceLock<Instant>,
    /// Why decant would not resume the guest here, and when. A check can be slow, so its answer stands
    /// while the source asks for the guest.
    failed_check: Mutex<Option<(String, Instant)>>,
    why_given_back: OnceLock<String>,
    /// A QEMU that refuses the state exits. It counts as alive until `load` or Finish has said why.
    is_loading: AtomicBool,
    /// Whether the events that this agent follows would show any resume since Prepare.
    has_all_events: AtomicBool,
}

/// What the checks after Finish need, and take a millisecond or more to get.
type Helpers = (Option<Storage>, Option<Connection>);

/// A QEMU between Prepare and Finish.
struct Waiting {
    /// Takes the blocks that seed its disks' copies, until its devices' state comes.
    seedbed: Option<Seedbed>,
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
        this.has_all_events.store(false, Ordering::Relaxed);
        this.attempt(Goal::Recover)?;
        Ok(this)
    }

    fn start(
        copy: DomainCopy,
        belongings: Belongings,
        invitation: Option<Invitation>,
    ) -> Result<Arc<Self>, Error> {
        let copy = Arc::new(copy);
        let definer = Definer::new(copy.clone(), belongings);
        let protection = match copy.is_streamed() {
            // It has all its pages before it runs.
            true => Arc::default(),
            false => Protection::start(&copy).map_err(|it| Error::failed("be guarded", it))?,
        };
        Ok(Arc::new(Self {
            copy,
            definer,
            invitation,
            waiting: None.into(),
            helpers: None.into(),
            disks: None.into(),
            protection,
            deciding: Mutex::default(),
            refused_since: OnceLock::new(),
            failed_check: None.into(),
            why_given_back: OnceLock::new(),
            is_loading: false.into(),
            has_all_events: true.into(),
        }))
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

    fn ledger(&self) -> Ledger {
        self.copy.record().ledger()
    }

    fn flash(&self) -> Result<Vec<Flash>, decant_libvirt::Error> {
        let xml = self.definer.belongings.prepared_xml.as_deref().map(DomainXml::parse);
        Ok(xml.transpose()?.map(|xml| xml.writable_flash()).unwrap_or_default())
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
        let left = waiting.seedbed.iter().try_for_each(Seedbed::leave_to_qemu);
        let stream = left.and_then(|()| waiting.sockets.connect(service, pid));
        stream.map_err(|error| self.copy.blame(ACTION, error))
    }

    fn pause(&self) -> Result<(), Error> {
        Err(Error::failed("pause", "it is a destination"))
    }

    fn save(&self) -> Result<Vec<u8>, Error> {
        Err(Error::failed("save its state", "it is a destination"))
    }

    fn load(&self, mut state: &[u8]) -> Result<(), Error> {
        let late = self.copy.is_streamed().then(|| LateWrites::take_from(&mut state)).transpose();
        let late =
            late.map_err(|error| Error::failed("load the state", error))?.unwrap_or_default();
        let (libvirt, thread) =
            (self.copy.libvirt.clone(), std::thread::Builder::new().name("start-helpers".into()));
        *self.helpers.lock() =
            thread.spawn(move || (Storage::spawn().ok(), libvirt.connect().ok())).ok();
        arrival::note_state(&self.copy, state)?;
        if suspension::is_marked(state, self.copy.is_streamed()) {
            self.copy.change(|record| Record { stays_paused: true, ..record })?;
        }
        let samples = samples_in(state, self.copy.is_streamed());
        let samples = samples.map_err(|error| Error::failed("load the state", error))?;
        if !samples.is_empty() {
            let proven = self.copy.record().proven.map(|it| ProvenFiles { samples, ..it });
            self.copy.change(|record| Record { proven, ..record })?;
        }
        let mut waiting = self.waiting.lock();
        // From here on no block may land, whatever the source sends.
        waiting.iter_mut().for_each(|waiting| waiting.seedbed = None);
        let load = || {
            // Or the guest would stay paused until after the commit, and only then find out.
            let waiting = waiting.as_mut().filter(|it| !it.job.is_closed());
            let waiting = waiting.ok_or_else(|| io::Error::other("libvirtd has exited"))?;
            // Before QEMU announces the guest's addresses.
            for tap in &waiting.taps {
                taps::raise(tap).map_err(|error| io::Error::other(format!("`{tap}`: {error}")))?;
            }
            let Waiting { job, carrier, .. } = waiting;
            let load = || match carrier {
                Carrier::Engine(loader) => {
                    load_with_fresh_sizes(self.copy.attachment().pid, || loader.load(state))
                }
                Carrier::Stream { cookie, .. } => {
                    let (notes, sent) = flash::split_state(state);
                    // Its notes name leases and switch ports, and Finish can do without them.
                    *cookie = self.copy.libvirt.trusts_sources().then(|| notes.into());
                    let chips = self.flash().map_err(io::Error::other)?;
                    late.load(self.copy.attachment().pid)?;
                    flash::load(self.copy.attachment().pid, &chips, sent)
                }
            };
            // The source commits on "loaded", and then waits for as long as libvirtd does not answer.
            let (pinged, loaded) = job.ping_during(&self.copy.domain, PING_TIMEOUT, load);
            loaded.and(pinged.map_err(io::Error::other))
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
        drop(waiting);
        let checked = self.disks.lock().iter().try_for_each(ArrivingDisks::before_commit);
        checked.map_err(|why| Error::failed("take the guest", why))?;
        let synced = self.copy.record().proven.map_or(Ok(()), |it| it.state.sync_tpm());
        synced.map_err(|why| Error::failed("take the guest", why))
    }

    fn resume(&self) -> Result<(), Error> {
        self.attempt(Goal::Resume).map(drop)
    }

    fn define(&self) -> Result<Option<String>, Error> {
        self.attempt(Goal::Define)
    }

    fn has_run(&self) -> Result<bool, Error> {
        Ok(self.ledger().may_have_run)
    }

    fn post_mortem(&self) -> PostMortem {
        self.ledger().post_mortem(self.copy.is_alive())
    }

    fn has_shut_down(&self) -> bool {
        self.ledger().may_have_run && (self.was_taken_whole() || self.copy.has_shut_down())
    }

    fn was_destroyed(&self) -> bool {
        self.copy.was_destroyed()
    }

    fn why_ended(&self) -> Option<String> {
        if self.ending() == Some(Ending::Saved) {
            return Some("someone saved the guest during the move".into());
        }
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
        if let Err(error) = self.attempt(Goal::Kill) {
            tracing::warn!(vm = self.copy.domain.name, %error, "cannot clear up after its QEMU yet");
        }
    }

    fn is_alive(&self) -> bool {
        self.copy.is_alive() || self.is_loading.load(Ordering::Relaxed)
    }
}

impl Mover for Arrival {
    fn knows_its_end(&self) -> bool {
        !self.ledger().may_have_run || self.was_taken_whole()
    }

    fn conclude(&self, end: End) -> Result<(), Error> {
        let (DomainCopy { domain, .. }, record) = (&*self.copy, self.copy.record());
        if let Some(proven) =
            record.proven.filter(|_| end == End::Runs && self.ledger().may_have_run)
            && let Err(error) = proven.heritage.complete(domain)
        {
            tracing::info!(vm = domain.name, %error, "`host clean` will keep its old disks");
        }
        self.attempt(Goal::Conclude(end)).map(drop)
    }
}
