//! Follows one end of a migration by asking this host's libvirtd, until it has ended.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use decant_api::{Failure, FailureKind, Milestone, Phase, VmOutcome};
use decant_engine::LocalState;
use decant_libvirt::PauseReason::{ApiError, IoError, Migration, User};
use decant_libvirt::{Connection, Error, JobStats, State};
use decant_vmm::libvirt::{DiskOwner, Libvirt};
use serde_json::json;

use super::status::{CopyIs, Fallback, mark};
use crate::moving::Moving;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a destination waits for its libvirtd to hear from the source's.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(60);
/// A source that has sent nothing for this long gives up.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// So does one that has sent the guest's memory and disks this many times over.
const MAX_PASSES: u64 = 20;

/// What has become of this host's copy, and why unless the migration completed.
type Ending = (CopyIs, Option<Failure>);

/// `call` is the source's Perform.
pub fn spawn(
    libvirt: &Libvirt,
    fallback: Arc<Fallback>,
    call: Option<JoinHandle<Result<(), Error>>>,
) {
    let (libvirt, connection, since) = (libvirt.clone(), None, Instant::now());
    let watcher = Watcher { fallback, libvirt, connection, since, call, answer: None };
    std::thread::spawn(move || watcher.run());
}

struct Watcher {
    fallback: Arc<Fallback>,
    libvirt: Libvirt,
    connection: Option<Connection>,
    /// When the migration last made progress.
    since: Instant,
    /// Perform, until it returns. A later agent has neither this nor its answer.
    call: Option<JoinHandle<Result<(), Error>>>,
    answer: Option<Result<(), Error>>,
}

impl Watcher {
    fn run(mut self) {
        loop {
            let look = match self.fallback.local_state() {
                LocalState::Leaving => self.look_at_source(),
                LocalState::Incoming => self.look_at_destination(),
                _ => return,
            };
            match look {
                Ok(Some((copy, failure))) => {
                    if failure.as_ref().is_none_or(|it| it.vm_outcome != VmOutcome::Lost) {
                        DiskOwner::restore_all(&self.fallback.disk_owners());
                    }
                    return self.fallback.end(copy, failure);
                }
                Ok(None) => {}
                Err(_) => self.connection = None,
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn look_at_source(&mut self) -> Result<Option<Ending>, Error> {
        let fallback = self.fallback.clone();
        if let Some(call) = self.call.take_if(|call| call.is_finished()) {
            self.answer = Some(call.join().expect("no call panics"));
        }
        if let Some(Ok(())) = self.answer {
            return Ok(Some((CopyIs::Gone, None)));
        }
        // Read before the job, so that a state from its last moments is not taken for its outcome.
        let (before, job) = (self.state()?, self.job()?);
        if let Some(job) = job.filter(JobStats::is_outgoing_migration) {
            return self.steer(&job).map(|()| None);
        }
        if self.call.is_some() || before != self.state()? {
            return Ok(None);
        }
        if self.renew_leases(before)? {
            return Ok(None);
        }
        let was_refused = matches!(self.answer, Some(Err(Error::Refused { .. })));
        let (kind, message) = fallback.abort_cause().unwrap_or_else(|| match &self.answer {
            Some(Err(error)) => (FailureKind::Host, error.to_string()),
            _ => (FailureKind::Host, "libvirt's migration ended while the agent was away".into()),
        });
        let (copy, vm_outcome) = match before {
            Some(State::ShutOff { has_migrated: true }) => {
                return Ok(Some((CopyIs::Gone, None)));
            }
            Some(State::ShutOff { .. }) | None if was_refused => (CopyIs::Gone, VmOutcome::Lost),
            Some(State::ShutOff { .. }) | None => (CopyIs::Gone, VmOutcome::InDoubt),
            Some(State::Paused(Migration | ApiError)) => (CopyIs::Held, VmOutcome::InDoubt),
            // libvirt refuses to resume it.
            Some(State::Paused(User)) if fallback.is_renewing_leases() => {
                (CopyIs::Held, VmOutcome::InDoubt)
            }
            Some(_) => (CopyIs::Running, VmOutcome::Stayed),
        };
        Ok(Some((copy, Some(Failure { kind, vm_outcome, message }))))
    }

    /// A QEMU whose migration fails in the pause resumes by itself, and libvirt does not take back the
    /// leases that it gave up. Only a resume does. Says whether the state has changed.
    fn renew_leases(&mut self, state: Option<State>) -> Result<bool, Error> {
        let (fallback, has_leases) = (self.fallback.clone(), self.libvirt.has_lock_manager());
        let (domain, is_renewing) = (&fallback.domain, fallback.is_renewing_leases());
        let connection = self.connection()?;
        match state {
            Some(State::Running)
                if has_leases && !is_renewing && fallback.begin_renewing_leases() =>
            {
                connection.suspend(domain).map(|()| true)
            }
            Some(State::Paused(User)) if is_renewing => match connection.resume(domain) {
                // libvirtd died half way, and left QEMU with them. QEMU has had its own locks all along.
                Err(error) if error.is_busy() => {
                    connection.qmp(domain, "cont", json!({})).map(|_| true)
                }
                Err(Error::Refused { .. }) => Ok(false),
                resumed => resumed.map(|()| true),
            },
            _ => Ok(false),
        }
    }

    /// Shows the job's progress, and aborts it if it should not go on.
    fn steer(&mut self, job: &JobStats) -> Result<(), Error> {
        let (fallback, sent) = (self.fallback.clone(), job.get("data_processed"));
        if sent > fallback.migration().stats.sent_bytes {
            self.since = Instant::now();
        }
        let stalled = self.since.elapsed();
        fallback.update(|migration| {
            if sent > 0 {
                migration.phase = Phase::Active;
                mark(migration, Milestone::Copying);
                migration.stats.remaining_bytes = job.get("data_remaining");
            }
            migration.stalled_s = Some(stalled.as_secs()).filter(|&seconds| seconds >= 2);
            let stats = &mut migration.stats;
            stats.sent_bytes = sent.max(stats.sent_bytes);
            stats.zero_pages = job.get("memory_constant");
            stats.transfer_rate = job.get("memory_bps") + job.get("disk_bps");
            stats.dirty_rate =
                job.get("memory_dirty_rate").saturating_mul(job.get("memory_page_size"));
            stats.throttle_percent = job.get("auto_converge_throttle").min(99) as u8;
            stats.peak_throttle_percent = stats.peak_throttle_percent.max(stats.throttle_percent);
        });
        if stalled > STALL_TIMEOUT {
            fallback.ask_to_abort(FailureKind::PeerLost, "libvirt's migration made no progress");
        } else if sent / MAX_PASSES > job.get("data_total") {
            fallback
                .ask_to_abort(FailureKind::NotConverging, "libvirt's migration does not converge");
        }
        match fallback.abort_cause().is_some() {
            true => self.connection()?.abort_job(&fallback.domain),
            false => Ok(()),
        }
    }

    fn look_at_destination(&mut self) -> Result<Option<Ending>, Error> {
        let give_up = |kind, message: &str| {
            let failure = Failure { kind, vm_outcome: VmOutcome::InDoubt, message: message.into() };
            Some((CopyIs::Gone, Some(failure)))
        };
        if let Some((kind, message)) = self.fallback.abort_cause() {
            return Ok(give_up(kind, &message));
        }
        let has_begun = self.fallback.migration().phase == Phase::Active;
        Ok(match self.state()? {
            // Only Finish leaves it in one of these.
            Some(State::Running | State::Asleep | State::Paused(User | IoError)) => {
                Some((CopyIs::Running, None))
            }
            // A QEMU that libvirt is ending shows as halted.
            Some(State::Paused(_) | State::Halted) => {
                self.fallback.update(|migration| migration.phase = Phase::Active);
                None
            }
            Some(State::ShutOff { .. }) | None if has_begun => {
                give_up(FailureKind::PeerLost, "libvirt ended the arriving domain")
            }
            Some(State::ShutOff { .. }) | None if self.since.elapsed() > ARRIVAL_TIMEOUT => {
                give_up(FailureKind::PeerLost, "no domain came")
            }
            Some(State::ShutOff { .. }) | None => None,
        })
    }

    /// `None` if libvirt knows no such domain.
    fn state(&mut self) -> Result<Option<State>, Error> {
        let domain = self.fallback.domain.clone();
        match self.connection()?.state(&domain) {
            Err(error) if error.is_no_domain() => Ok(None),
            state => state.map(Some),
        }
    }

    fn job(&mut self) -> Result<Option<JobStats>, Error> {
        let domain = self.fallback.domain.clone();
        match self.connection()?.job(&domain, false) {
            Err(_) if matches!(self.state()?, None | Some(State::ShutOff { .. })) => Ok(None),
            job => job,
        }
    }

    fn connection(&mut self) -> Result<&mut Connection, Error> {
        let connection = self.connection.take().map_or_else(|| self.libvirt.connect(), Ok)?;
        Ok(self.connection.insert(connection))
    }
}
