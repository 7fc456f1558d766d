//! The destination's end of a domain's move, whichever carrier brings its RAM.
//!
//! Until Finish, libvirt destroys the waiting QEMU if the agent or libvirtd dies. That must not cost
//! the VM, even after the commit. So Finish leaves the guest paused, and a QEMU that ends before the
//! resume may be proven to have [never run](Vmm::never_ran) it: see [`handover`].
//!
//! The source removes its own definition on hearing `Completed`, which waits for this one's sync.

pub(crate) mod admission;
mod define;
mod ending;
mod evidence;
pub(crate) mod fleeting;
mod handover;
#[cfg(test)]
mod model;
mod prepare;
mod seal;

use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use decant_libvirt::{Connection, Domain, flags};
use decant_vmm::disks::handover::load_with_fresh_sizes;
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
use crate::disks::arriving::ArrivingDisks;
use crate::disks::network::destination::while_probing;
use crate::disks::network::samples::samples_in;
use crate::disks::proven_files::ProvenFiles;
use crate::disks::unwritten_variables;
use crate::guest_events::arrival;
use crate::metadata::Belongings;
use crate::record::{Record, Side};
use crate::workarounds::{taps, tpm_placeholder};
use crate::{End, Libvirt, Mover, doubt, start_blocker, suspension};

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
    /// Held until the move is concluded, and lost if the agent restarts.
    disks: Mutex<Option<ArrivingDisks>>,
    protection: Arc<Mutex<Protection>>,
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
        this.settle_use()?;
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
            disks: None.into(),
            protection,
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
        checked.map_err(|why| Error::failed("take the guest", why))
    }

    fn resume(&self) -> Result<(), Error> {
        self.take_over()
    }

    /// Autostart comes only now, or a reboot in postcopy could boot a second copy.
    fn define(&self) -> Result<Option<String>, Error> {
        let mut connection = self.copy.connect("be defined")?;
        self.allow_starts();
        // Whoever has moved it on may have taken no definition along, so the source keeps its own.
        if self.ending() == Some(Ending::Migrated) {
            self.definer.withdraw(&mut connection)?;
            return Ok(Some(
                "someone migrated it on from the destination before it had its autostart and \
                 checkpoints there"
                    .into(),
            ));
        }
        let end_job = || Protection::end(&self.protection, &self.copy);
        let refusal = self.definer.keep(&mut connection, end_job)?;
        // A blocker that came back at a power cut would bar the domain's autostart.
        _ = doubt::sync(&self.copy.domain);
        end_job()?;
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
        !self.copy.is_alive() && !self.may_have_run() && self.ending().is_none()
    }

    fn is_untraced(&self) -> bool {
        !self.may_have_run() && self.ending().is_some()
    }

    fn has_shut_down(&self) -> bool {
        self.may_have_run() && (self.was_taken_whole() || self.copy.has_shut_down())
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
        if self.is_untraced()
            && let Err(error) = self.withdraw_unused()
        {
            tracing::warn!(vm = domain.name, %error, "cannot clear up after its QEMU yet");
        }
        self.is_loading.store(false, Ordering::Relaxed);
    }

    fn is_alive(&self) -> bool {
        self.copy.is_alive() || self.is_loading.load(Ordering::Relaxed)
    }
}

impl Mover for Arrival {
    fn knows_its_end(&self) -> bool {
        !self.may_have_run() || self.was_taken_whole()
    }

    fn conclude(&self, end: End) -> Result<(), Error> {
        if end != End::Runs {
            self.kill();
            Protection::end(&self.protection, &self.copy)?;
            self.waiting.lock().take();
            self.copy.await_cleanup()?;
        }
        let may_be_newest = self.may_have_run() || self.is_untraced();
        if end == End::Runs {
            self.allow_starts();
        }
        if let Some(proven) = self.copy.record().proven {
            proven.conclude(&self.copy.libvirt, end == End::Runs || may_be_newest);
        }
        let disks = self.disks.lock().take();
        drop(disks);
        let mut connection = self.copy.connect("be handed back")?;
        match (end, self.copy.record().is_settled) {
            (_, true) => {}
            _ if self.ending() == Some(Ending::Migrated) => {
                self.definer.withdraw(&mut connection)?
            }
            // The handover's own record was lost.
            (End::Runs, false) => drop(self.define()?),
            // The VM is lost or in doubt. Its newest disks and variables may be here, so it stays defined.
            _ if may_be_newest => {
                self.definer.keep(&mut connection, || Ok(()))?;
                self.restore_checkpoints(&mut connection)?;
            }
            _ => {
                self.definer.withdraw(&mut connection)?;
                unwritten_variables::forget(self.copy.domain.uuid);
                doubt::forget(&self.copy.domain);
            }
        }
        unwritten_variables::settle(&mut connection, &self.copy.domain)
            .map_err(|error| Error::failed("be kept from starting", error))?;
        start_blocker::lower(&self.copy.domain);
        start_blocker::clear_flag(&mut connection, &self.copy.domain);
        self.definer.release();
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
