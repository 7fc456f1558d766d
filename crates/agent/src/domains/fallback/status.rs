//! What is known of one migration by libvirt, and its record.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, io};

use decant_api::agent::{Attempt, FallbackOffer};
use decant_api::{Failure, FailureKind, Mark, Migration, MigrationId, Milestone, Phase, Stats};
use decant_api::{Problem, ProblemKind, VmOutcome};
use decant_domain::DiskOwner;
use decant_domain::definition::Stamp;
use decant_engine::LocalState;
use decant_libvirt::Domain;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::handover::{CopyIs, Handover, Outcome, Verdict, destination, source};
use crate::files;
use crate::moving::{Moving, internal};

/// How long a cancel or a verdict waits to learn its effect.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);

/// One end of a migration by libvirt.
pub struct Fallback {
    pub domain: Domain,
    pub path: PathBuf,
    /// Whether its watcher's last step failed.
    pub is_stuck: AtomicBool,
    changes: watch::Sender<()>,
    record: Mutex<Record>,
    /// Why this agent wants it to stop.
    abort: Mutex<Option<Cause>>,
}

/// Why a migration failed.
pub type Cause = (FailureKind, String);

#[derive(Clone, Serialize, Deserialize)]
struct Record {
    #[serde(with = "decant_api::stored")]
    migration: Migration,
    uuid: String,
    /// It follows from `stage`, which an earlier release neither reads nor writes.
    copy: CopyIs,
    #[serde(default)]
    stage: Option<Stage>,
    #[serde(flatten)]
    notes: Notes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stage {
    Source(source::Stage),
    Destination(destination::Stage),
}

/// What a later agent needs in order to go on.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Notes {
    /// Higher than in any record that this host had when the attempt began. A clock can be set back.
    pub sequence: u64,
    pub handover: Handover,
    pub verdict: Option<Verdict>,
    /// The source has changed nothing yet, and has not called Perform.
    pub is_untouched: bool,
    /// The identity of this end's QEMU, once it is known.
    pub qemu: Option<String>,
    /// Who owned the disks then.
    pub disk_owners: Vec<DiskOwner>,
    /// See [`FallbackOffer::unlocked_files`].
    pub unlocked_files: Vec<PathBuf>,
    /// At the destination, the files that are kept for the domain.
    pub overwritten_files: Vec<PathBuf>,
    /// The source has turned autostart off, or the destination must turn it on.
    pub autostart: bool,
    /// At the destination, the checkpoints to restore.
    pub checkpoints: Vec<String>,
    /// At the source, the definition that is being moved.
    pub stamp: Option<Stamp>,
    /// At the source, how long libvirt's log of the domain was at the start.
    pub log_bytes: Option<u64>,
    /// Whether the source may have paused the guest, to take its leases again.
    pub is_renewing_leases: bool,
    /// At the destination, root may have resumed a QEMU that ended while no agent looked.
    pub has_ended_unseen: bool,
}

impl Handover {
    /// With no offer, some party is of an earlier release.
    pub fn of(offer: &FallbackOffer) -> Self {
        if offer.is_barred { Self::Barred } else { Self::Awaited }
    }
}

impl Record {
    fn stage(&self) -> Stage {
        self.stage.unwrap_or(match self.copy {
            CopyIs::Leaving => Stage::Source(source::Stage::Sending),
            CopyIs::Held => Stage::Source(source::Stage::Held),
            CopyIs::Incoming => Stage::Destination(destination::Stage::Expecting),
            // Either way there is nothing left to do.
            CopyIs::Running => Stage::Source(source::Stage::Kept),
            CopyIs::Gone => Stage::Source(source::Stage::Left),
        })
    }

    fn enter(&mut self, stage: Stage, (kind, message): Cause) {
        let (copy, outcome) = match stage {
            Stage::Source(stage) => stage.report(),
            Stage::Destination(destination::Stage::Abandoned) if self.notes.has_ended_unseen => {
                (CopyIs::Gone, Some(Outcome::Failed(VmOutcome::InDoubt)))
            }
            Stage::Destination(stage) => stage.report(self.notes.handover),
        };
        (self.stage, self.copy) = (Some(stage), copy);
        let migration = &mut self.migration;
        migration.resume_error = None;
        let Some(outcome) = outcome else {
            use destination::Stage::{Held, Receiving, Resuming};
            match stage {
                Stage::Destination(Receiving) => migration.phase = Phase::Active,
                Stage::Destination(Held | Resuming) => migration.phase = Phase::Handover,
                _ => {}
            }
            return;
        };
        if migration.phase.is_over() {
            return;
        }
        (migration.phase, migration.failure) = match outcome {
            Outcome::Completed => {
                migration.stats.remaining_bytes = 0;
                (Phase::Completed, None)
            }
            Outcome::Failed(vm_outcome) => (
                if kind == FailureKind::Cancelled { Phase::Cancelled } else { Phase::Failed },
                Some(Failure { kind, vm_outcome, message }),
            ),
        };
        migration.stalled_s = None;
        mark(migration, Milestone::Ended);
    }
}

impl Fallback {
    pub fn create(
        attempt: &Attempt,
        domain: Domain,
        (stage, notes): (Stage, Notes),
        path: PathBuf,
        changes: watch::Sender<()>,
    ) -> io::Result<Self> {
        let total_bytes = attempt.vm.memory_mib << 20;
        let stats = Stats { total_bytes, remaining_bytes: total_bytes, ..Stats::default() };
        let mut migration = attempt.unstarted(stats);
        mark(&mut migration, Milestone::Started);
        let copy = if let Stage::Source(_) = stage { CopyIs::Leaving } else { CopyIs::Incoming };
        let record =
            Record { migration, uuid: domain.uuid.to_string(), copy, stage: Some(stage), notes };
        files::write(&path, &record)?;
        Ok(Self {
            domain,
            path,
            changes,
            record: record.into(),
            abort: None.into(),
            is_stuck: false.into(),
        })
    }

    pub fn load(path: PathBuf, changes: watch::Sender<()>) -> io::Result<Self> {
        let record: Record = serde_json::from_slice(&fs::read(&path)?)?;
        let uuid = record.uuid.parse().map_err(io::Error::other)?;
        let domain = Domain { name: record.migration.vm.clone(), uuid };
        Ok(Self {
            domain,
            path,
            changes,
            record: record.into(),
            abort: None.into(),
            is_stuck: false.into(),
        })
    }

    pub fn stage(&self) -> Stage {
        self.record.lock().stage()
    }

    pub fn notes(&self) -> Notes {
        self.record.lock().notes.clone()
    }

    /// Whether this end has nothing left to do.
    pub fn is_done(&self) -> bool {
        matches!(self.record.lock().copy, CopyIs::Running | CopyIs::Gone)
    }

    pub fn note(&self, change: impl FnOnce(&mut Notes)) -> io::Result<()> {
        self.save(|record| change(&mut record.notes))
    }

    /// `cause` is used if this stage is the first to say that the migration has failed.
    pub fn enter(&self, stage: Stage, cause: Cause) -> io::Result<()> {
        self.save(|record| record.enter(stage, cause))?;
        let Migration { id, vm, failure, .. } = self.migration();
        tracing::info!(%id, vm, ?stage, ?failure, "libvirt's migration went on");
        self.changes.send_replace(());
        Ok(())
    }

    /// Nothing changes unless the next agent would know.
    fn save(&self, change: impl FnOnce(&mut Record)) -> io::Result<()> {
        let mut record = self.record.lock();
        let mut changed = record.clone();
        change(&mut changed);
        files::write(&self.path, &changed)?;
        *record = changed;
        Ok(())
    }

    pub fn abort_cause(&self) -> Option<Cause> {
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

    /// Resumes or ends a held copy. The first verdict binds, and is carried out even if this fails.
    pub fn resolve(&self, verdict: Verdict) -> Result<(), Problem> {
        let mut binding = verdict;
        self.note(|notes| binding = *notes.verdict.get_or_insert(verdict)).map_err(internal)?;
        let problem = |kind, message: &str| Err(Problem::new(kind, message));
        if (binding == Verdict::Resume) != (verdict == Verdict::Resume) {
            return problem(ProblemKind::Conflict, "it has been resolved the other way already");
        }
        self.wait_until(Self::is_done);
        match (self.local_state(), verdict == Verdict::Resume) {
            (LocalState::Running, true) | (LocalState::Gone, false) => Ok(()),
            (LocalState::Running, false) => problem(ProblemKind::Conflict, "it runs already"),
            (LocalState::Gone, true) => problem(ProblemKind::Conflict, "its QEMU has ended"),
            _ => {
                let cause = self.migration().resume_error;
                let cause = cause.as_deref().unwrap_or("libvirtd is slow");
                problem(ProblemKind::Unavailable, &format!("that is still being tried: {cause}"))
            }
        }
    }

    fn wait_until(&self, is_met: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + COMMAND_TIMEOUT;
        while !is_met(self) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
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
        self.wait_until(|it| it.is_done() || it.local_state() == LocalState::Held);
        let problem = |kind, message| Err(Problem::new(kind, message));
        let Migration { phase, failure, .. } = self.migration();
        match (self.stage(), failure.map(|failure| failure.vm_outcome)) {
            (Stage::Destination(destination::Stage::Abandoned), _)
            | (_, Some(VmOutcome::Stayed)) => Ok(()),
            _ if phase.is_over() || phase == Phase::Handover => {
                problem(ProblemKind::Conflict, "libvirt may have handed the VM over already")
            }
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

#[cfg(test)]
mod tests {
    use decant_api::VmSpec;

    use super::*;

    fn after(stages: &[source::Stage], directory: &tempfile::TempDir) -> Fallback {
        let attempt = Attempt {
            id: MigrationId(1),
            ticket: String::new(),
            vm: VmSpec::new("web", 128, "libvirt"),
            epoch: 1,
            source: "a".into(),
            destination: "b".into(),
            parameters: Default::default(),
            timed_by_controller: false,
        };
        let domain = Domain { name: "web".into(), uuid: decant_libvirt::Uuid([1; 16]) };
        let start = (Stage::Source(source::Stage::Sending), Notes::default());
        let (path, changes) = (directory.path().join("1.json"), watch::Sender::new(()));
        let fallback = Fallback::create(&attempt, domain, start, path, changes).unwrap();
        for stage in stages {
            fallback.enter(Stage::Source(*stage), (FailureKind::Host, "why".into())).unwrap();
        }
        fallback
    }

    #[test]
    fn a_cancel_is_accepted_only_if_the_vm_is_known_to_stay() {
        use source::Stage::*;
        let directory = tempfile::tempdir().unwrap();
        after(&[Keeping, Kept], &directory).cancel().unwrap();
        for stages in [&[Held][..], &[Held, Leaving, Left], &[Leaving, Left], &[Vanished]] {
            assert_eq!(after(stages, &directory).cancel().unwrap_err().kind, ProblemKind::Conflict);
        }
    }

    #[test]
    fn an_earlier_releases_record_of_a_held_copy_stays_held() {
        let directory = tempfile::tempdir().unwrap();
        let path = after(&[source::Stage::Held], &directory).path;
        let mut record: serde_json::Value =
            serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let known = ["migration", "uuid", "copy", "disk_owners", "is_renewing_leases"];
        record.as_object_mut().unwrap().retain(|key, _| known.contains(&key.as_str()));
        assert_eq!(record.as_object().unwrap().len(), known.len());
        files::write(&path, &record).unwrap();
        let loaded = Fallback::load(path, watch::Sender::new(())).unwrap();
        assert_eq!(loaded.stage(), Stage::Source(source::Stage::Held));
        assert_eq!(loaded.notes().handover, Handover::ByLibvirt);
    }
}
