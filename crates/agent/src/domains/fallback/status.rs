//! What is known of one migration by libvirt, and its record.

use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, io};

use decant_api::agent::Attempt;
use decant_api::{Failure, FailureKind, Mark, Migration, MigrationId, Milestone, Phase, Stats};
use decant_api::{Problem, ProblemKind};
use decant_engine::LocalState;
use decant_libvirt::Domain;
use decant_vmm::libvirt::DiskOwner;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::files;
use crate::moving::Moving;

/// How long a cancel waits to learn whether it came in time.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(10);

/// One end of a migration by libvirt.
pub struct Fallback {
    pub domain: Domain,
    pub path: PathBuf,
    changes: watch::Sender<()>,
    record: Mutex<Record>,
    /// Why this agent wants it to stop.
    abort: Mutex<Option<(FailureKind, String)>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Record {
    #[serde(with = "decant_api::stored")]
    migration: Migration,
    uuid: String,
    copy: CopyIs,
    /// At the source, who owned the disks at the start.
    #[serde(default)]
    disk_owners: Vec<DiskOwner>,
    /// Whether the source may have paused the guest, to take its leases again.
    #[serde(default)]
    is_renewing_leases: bool,
}

/// What has become of this host's copy.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CopyIs {
    Leaving,
    Incoming,
    Running,
    Held,
    Gone,
}

impl Fallback {
    pub fn create(
        attempt: &Attempt,
        domain: Domain,
        copy: CopyIs,
        disk_owners: Vec<DiskOwner>,
        path: PathBuf,
        changes: watch::Sender<()>,
    ) -> io::Result<Self> {
        let total_bytes = attempt.vm.memory_mib << 20;
        let stats = Stats { total_bytes, remaining_bytes: total_bytes, ..Stats::default() };
        let mut migration = attempt.unstarted(stats);
        mark(&mut migration, Milestone::Started);
        let record = Record {
            migration,
            uuid: domain.uuid.to_string(),
            copy,
            disk_owners,
            is_renewing_leases: false,
        };
        files::write(&path, &record)?;
        Ok(Self { domain, path, changes, record: record.into(), abort: None.into() })
    }

    pub fn load(path: PathBuf, changes: watch::Sender<()>) -> io::Result<Self> {
        let record: Record = serde_json::from_slice(&fs::read(&path)?)?;
        let uuid = record.uuid.parse().map_err(io::Error::other)?;
        let domain = Domain { name: record.migration.vm.clone(), uuid };
        Ok(Self { domain, path, changes, record: record.into(), abort: None.into() })
    }

    pub fn disk_owners(&self) -> Vec<DiskOwner> {
        self.record.lock().disk_owners.clone()
    }

    pub fn is_renewing_leases(&self) -> bool {
        self.record.lock().is_renewing_leases
    }

    /// Says whether the next agent would know.
    pub fn begin_renewing_leases(&self) -> bool {
        let mut record = self.record.lock();
        record.is_renewing_leases = true;
        files::write(&self.path, &*record).is_ok()
    }

    pub fn abort_cause(&self) -> Option<(FailureKind, String)> {
        self.abort.lock().clone()
    }

    pub fn ask_to_abort(&self, kind: FailureKind, message: &str) {
        self.abort.lock().get_or_insert((kind, message.into()));
    }

    pub fn update(&self, change: impl FnOnce(&mut Migration)) {
        let migration = &mut self.record.lock().migration;
        let phase = migration.phase;
        change(migration);
        if migration.phase != phase {
            self.changes.send_replace(());
        }
    }

    pub fn end(&self, copy: CopyIs, failure: Option<Failure>) {
        let mut record = self.record.lock();
        let migration = &mut record.migration;
        migration.phase = match &failure {
            None => Phase::Completed,
            Some(failure) if failure.kind == FailureKind::Cancelled => Phase::Cancelled,
            Some(_) => Phase::Failed,
        };
        if failure.is_none() {
            migration.stats.remaining_bytes = 0;
        }
        tracing::info!(id = %migration.id, vm = migration.vm, ?failure, "libvirt's migration ended");
        (migration.failure, migration.stalled_s) = (failure, None);
        mark(migration, Milestone::Ended);
        record.copy = copy;
        if let Err(error) = files::write(&self.path, &*record) {
            tracing::warn!(%error, "cannot save a migration's outcome");
        }
        self.changes.send_replace(());
    }
}

impl Moving for Fallback {
    fn id(&self) -> MigrationId {
        self.record.lock().migration.id
    }

    fn migration(&self) -> Migration {
        self.record.lock().migration.clone()
    }

    fn local_state(&self) -> LocalState {
        match self.record.lock().copy {
            CopyIs::Leaving => LocalState::Leaving,
            CopyIs::Incoming => LocalState::Incoming,
            CopyIs::Running => LocalState::Running,
            CopyIs::Held => LocalState::Held,
            CopyIs::Gone => LocalState::Gone,
        }
    }

    /// libvirt does not say whether an abort came in time, so this waits for the outcome.
    fn cancel(&self) -> Result<(), Problem> {
        self.ask_to_abort(FailureKind::Cancelled, "cancelled by an operator or the controller");
        let deadline = Instant::now() + CANCEL_TIMEOUT;
        while !self.migration().phase.is_over() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        let problem = |kind, message| Err(Problem::new(kind, message));
        match (self.migration().phase, self.local_state()) {
            (Phase::Completed, _) | (_, LocalState::Held) => {
                problem(ProblemKind::Conflict, "libvirt has handed the VM over already")
            }
            (phase, _) if phase.is_over() => Ok(()),
            _ => problem(ProblemKind::Unavailable, "libvirt has not ended the migration yet"),
        }
    }

    fn start_postcopy(&self) -> Result<(), Problem> {
        Err(Problem::new(ProblemKind::Invalid, "decant does not use libvirt's own postcopy"))
    }
}

pub fn mark(migration: &mut Migration, milestone: Milestone) {
    if migration.timeline.iter().all(|mark| mark.milestone != milestone) {
        let at_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        migration.timeline.push(Mark { milestone, at_us });
    }
}
