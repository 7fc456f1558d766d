//! What all of a host's migrations share.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};

use decant_api::agent::Attempt;
use decant_api::{MigrationId, Parameters};
use decant_core::recovery::Step;
use decant_protocol::compression::WIDELZ_CLASSES;
use decant_protocol::compression::widelz::{Portable, Simd};
use decant_protocol::handshake::{Format, ZeroPages};
use decant_trust::Identity;
use parking_lot::Mutex;

use crate::cpus::Cpus;
use crate::intake::Intakes;
use crate::link::Link;
use crate::moves::Cancel;
use crate::record::{self, Record};
use crate::remnants::Remnants;
use crate::worker_pool::WorkerPool;
use crate::{Error, Guest, Move, net};

/// An engine's configuration.
pub struct Settings {
    /// The address on which migration connections are accepted.
    pub listen: SocketAddr,
    /// This host's certificate. `None` is plain TCP.
    pub identity: Option<Identity>,
    /// A limit on the bytes a second that all this host's migrations send together.
    pub bandwidth: Option<u64>,
    /// How pages of zeros are sent.
    pub zero_pages: ZeroPages,
    /// Whether frames may be compressed, to or from this host.
    pub compression: bool,
    /// The CPUs that its threads may run on. An empty list allows all.
    pub cpus: Vec<usize>,
    /// A directory on a tmpfs, for the records from which a restarted agent recovers migrations.
    pub records: PathBuf,
    /// Called at every change of a migration's phase, milestones or local state. It must not wait.
    pub on_change: Arc<dyn Fn() + Send + Sync>,
}

pub struct Host {
    pub settings: Settings,
    pub format: Format,
    pub listener: TcpListener,
    /// Whether the listener's connections are accepted yet.
    pub is_open: Arc<AtomicBool>,
    /// How many of them have been dropped for lack of a thread.
    pub dropped_callers: Arc<AtomicUsize>,
    pub link: Link,
    pub intakes: Intakes,
    pub kept_streams: net::KeptStreams,
    pub remnants: Arc<Remnants>,
    pub cpus: Cpus,
    pub workers: Arc<WorkerPool>,
    /// See [`Engine::guard_with`](crate::Engine::guard_with).
    pub guard_arguments: OnceLock<Vec<OsString>>,
    /// See [`Engine::force_large_frames`](crate::Engine::force_large_frames).
    pub forces_large_frames: AtomicBool,
    pub moves: Mutex<BTreeMap<MigrationId, Move>>,
}

impl Host {
    pub fn new(settings: Settings) -> Result<Self, Error> {
        std::fs::create_dir_all(&settings.records).map_err(Error::Record)?;
        let listener =
            net::listen(settings.listen).map_err(|cause| Error::Listen(settings.listen, cause))?;
        let mut format = Format::ours(settings.zero_pages);
        if decant_memory::fastest_widelz().name() == Portable::NAME {
            format.offers.remove(WIDELZ_CLASSES);
        }
        let cpus = Cpus::new(&settings.cpus)?;
        Ok(Self {
            format: if settings.compression { format } else { format.without_compression() },
            workers: cpus.confine(WorkerPool::new),
            cpus,
            link: Link::new(settings.bandwidth),
            intakes: Intakes::default(),
            kept_streams: net::KeptStreams::default(),
            remnants: Arc::default(),
            settings,
            listener,
            is_open: Arc::default(),
            dropped_callers: Arc::default(),
            guard_arguments: OnceLock::new(),
            forces_large_frames: false.into(),
            moves: Mutex::default(),
        })
    }

    pub fn port(&self) -> u16 {
        self.listener.local_addr().expect("it is bound").port()
    }

    pub fn check(&self, attempt: &Attempt) -> Result<(), Error> {
        if !(1..=Parameters::MAX_STREAMS).contains(&attempt.parameters.streams) {
            return Err(Error::Streams(attempt.parameters.streams));
        }
        if self.moves.lock().contains_key(&attempt.id) {
            return Err(Error::Duplicate(attempt.id));
        }
        Ok(())
    }

    /// What to say in a handshake. An agent may have come back with other settings, and a refusal
    /// after the commit would kill the VM.
    pub fn format_for(&self, this: &Move) -> Format {
        let format = self.format.clone();
        if this.has_begun_handover() && !this.has_stayed() {
            format.with_any_zero_pages()
        } else {
            format
        }
    }

    /// Revoking the peer's certificate ends a migration, unless its handover has begun. From then
    /// on, closing could kill the VM, and would protect nothing: the peer has the guest's memory
    /// already.
    pub fn close_if_revoked(&self, connection: &net::Connection, this: &Move) {
        let Some(identity) = &self.settings.identity else { return };
        let this = this.clone();
        connection.close_if_revoked(identity, move || this.has_begun_handover());
    }

    /// Records a new attempt, whose state machine is `machine`.
    pub fn admit(
        &self,
        record: Record,
        step: Step,
        guest: &Guest,
        machine: Weak<dyn Cancel>,
    ) -> Result<Move, Error> {
        let latest = self.moves.lock().values().map(|it| it.order().0).max();
        let sequence = latest.unwrap_or(0).saturating_add(1);
        let record =
            Record { ram: Some(guest.ram.clone()), regions: guest.regions(), sequence, ..record };
        let files = record::create(&self.settings.records, &record, step).map_err(Error::Record)?;
        let this = Move::new(record, step, files, self.settings.on_change.clone());
        this.attach(machine);
        let Attempt { source, destination, .. } = this.attempt();
        this.span().in_scope(|| tracing::info!(source, destination, "the migration began"));
        self.moves.lock().insert(this.id(), this.clone());
        Ok(this)
    }
}
