//! Carries out [the source's steps](super::handover::source).

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use decant_api::FailureKind;
use decant_domain::{
    DiskOwner, DomainQemu, ImageWatch, Libvirt, definition, resume_blocker, workarounds::interrupts,
};
use decant_libvirt::PauseReason::{ApiError, Migration, User};
use decant_libvirt::disks::Disk;
use decant_libvirt::{JobStats, State};
use decant_threads::Reserved;
use serde_json::json;

use super::handover::source::{Action, Seen, Stage, next};
use super::progress::{Figures, Progress};
use super::status::{self, Cause, Fallback};
use super::watcher::{self, Local, Trouble};
use super::{domain_log, handover::Handover, perform};
use crate::domains::leftover;

/// How long a later agent gives libvirtd to take up a Perform that the last one sent as it died.
const QUEUED_CALL: Duration = Duration::from_secs(1);

/// The answer of the thread that prepares the domain and calls Perform.
type Call = Receiver<Result<(), Trouble>>;

/// `begun` has the disks that were proven. A later agent has neither those nor the call.
pub fn spawn(
    thread: Reserved,
    libvirt: &Libvirt,
    fallback: Arc<Fallback>,
    begun: Option<(Call, Vec<Disk>)>,
) {
    let (call, proven) = begun.unzip();
    let (is_recovered, now) = (call.is_none(), Instant::now());
    let mut sender = Sender {
        fallback: fallback.clone(),
        libvirt: libvirt.clone(),
        images: None,
        has_leases: libvirt.has_lock_manager(),
        progress: Progress::new(now),
        call,
        proven,
        answer: None,
        first_look: None,
    };
    watcher::spawn(thread, libvirt, fallback, is_recovered, move |local| sender.step(local));
}

struct Sender {
    fallback: Arc<Fallback>,
    libvirt: Libvirt,
    /// While libvirt's migration copies a running guest.
    images: Option<ImageWatch>,
    has_leases: bool,
    progress: Progress,
    call: Option<Call>,
    /// The disks that the destination has proven, until they have been compared within the job.
    proven: Option<Vec<Disk>>,
    answer: Option<Result<(), Trouble>>,
    first_look: Option<Instant>,
}

impl Sender {
    fn step(&mut self, local: &mut Local) -> Result<bool, Trouble> {
        let status::Stage::Source(stage) = self.fallback.stage() else { unreachable!() };
        let seen = self.look(local, stage)?;
        let notes = self.fallback.notes();
        let (action, then) = next(stage, notes.handover, seen, notes.verdict);
        action.map(|action| self.act(local, action, seen)).transpose()?;
        if matches!(then, Stage::Kept | Stage::Left) && !notes.is_untouched {
            leftover::forget(&local.domain);
        }
        if then != stage {
            // libvirt removes the definition only some time after it has ended QEMU.
            if then != Stage::Leaving {
                definition::unlock(&local.domain)?;
            }
            if then == Stage::Left {
                self.libvirt.set_aside_disks(&local.domain);
            }
            DiskOwner::restore_all(&notes.disk_owners);
            self.fallback.enter(status::Stage::Source(then), self.cause(then))?;
        }
        Ok(then != stage)
    }

    fn look(&mut self, local: &mut Local, stage: Stage) -> Result<Seen, Trouble> {
        if let Some(answer) = self.call.as_ref().and_then(|call| call.try_recv().ok()) {
            (self.call, self.answer) = (None, Some(answer));
        }
        let notes = self.fallback.notes();
        let images = self.images.take();
        // Any migration that libvirt shows is someone else's.
        if notes.is_untouched {
            return Ok(if self.call.is_some() { Seen::Migrating } else { Seen::Intact });
        }
        let state = local.state()?;
        let qemu = DomainQemu::find(&local.domain)?;
        let is_another =
            qemu.is_some_and(|it| notes.qemu.as_ref().is_some_and(|ours| *ours != it.identity));
        if is_another || matches!(state, None | Some(State::ShutOff { .. })) {
            let is_logged = |from| domain_log::says_migrated(&local.domain, from);
            let has_migrated = match (&self.answer, notes.log_bytes) {
                (Some(Ok(())), _) => true,
                (_, Some(from)) => is_logged(from),
                (_, None) => state == Some(State::ShutOff { has_migrated: true }),
            };
            let is_answer_due = self.call.is_some() && !has_migrated;
            return Ok(if is_answer_due { Seen::Migrating } else { Seen::Ended { has_migrated } });
        }
        // The lock does not keep `virsh undefine` out.
        if !definition::is_unchanged(&local.domain, notes.stamp)? {
            let why = "its definition was changed during the move";
            self.fallback.ask_to_abort(FailureKind::Host, why);
        }
        if stage == Stage::Sending {
            let job = local.connection.job(&local.domain, false)?;
            if let Some(job) = job.filter(JobStats::is_outgoing_migration) {
                // Once the guest is paused, an abort could resume it here on the other file.
                if state == Some(State::Running) {
                    let start = || ImageWatch::start(&self.libvirt, &local.domain);
                    if let Some(why) = self.images.insert(images.unwrap_or_else(start)).refusal() {
                        self.fallback.ask_to_abort(FailureKind::Host, &why);
                    }
                }
                self.compare_disks(local);
                self.steer(local, &job)?;
                return Ok(Seen::Migrating);
            }
            let watched = self.first_look.get_or_insert_with(Instant::now).elapsed();
            if self.call.is_some() || self.answer.is_none() && watched < QUEUED_CALL {
                return Ok(Seen::Migrating);
            }
        }
        Ok(match &*local.run_state()? {
            // QEMU has yet to find that its migration was cancelled, and will then resume by itself.
            "finish-migrate" => Seen::Migrating,
            // A reset turns the first into the second.
            "postmigrate" | "prelaunch" => Seen::Sent,
            _ => Seen::Intact,
        })
    }

    /// A disk can change until libvirt's job opens, which is only within Perform. The query waits
    /// for no job. If it fails the move goes on, and the next look asks again.
    fn compare_disks(&mut self, local: &mut Local) {
        let Some(proven) = &self.proven else { return };
        let Ok(disks) = local.connection.disks(&local.domain, false) else { return };
        if let Some(Disk { target, .. }) = disks.iter().find(|it| it.has_new_source(proven)) {
            let why = format!("its disk `{target}` was changed as the move began; try again");
            self.fallback.ask_to_abort(FailureKind::Host, &why);
        }
        self.proven = None;
    }

    /// Shows the job's progress, and aborts it if it should not go on.
    fn steer(&mut self, local: &mut Local, job: &JobStats) -> Result<(), Trouble> {
        let (fallback, mut limit) = (&self.fallback, None);
        fallback.update(|it| limit = self.progress.note(it, Figures::of(job), Instant::now()));
        if let Some((kind, message)) = limit {
            fallback.ask_to_abort(kind, message);
        }
        if fallback.abort_cause().is_some() {
            local.connection.abort_job(&local.domain)?;
        }
        Ok(())
    }

    fn act(&mut self, local: &mut Local, action: Action, seen: Seen) -> Result<(), Trouble> {
        let (notes, domain) = (self.fallback.notes(), &self.fallback.domain);
        match action {
            _ if notes.is_untouched => {}
            Action::Release if notes.disk_owners.is_empty() || local.must_not_close_disks()? => {}
            Action::Release => {
                match local.connection.qmp(
                    domain,
                    "blockdev-set-active",
                    json!({ "active": false }),
                ) {
                    // Then the destination says why it cannot resume the guest.
                    Err(decant_libvirt::Error::Monitor(_)) => {}
                    released => drop(released?),
                }
            }
            Action::Keep => {
                if notes.handover != Handover::Awaited {
                    resume_blocker::lower(&mut local.connection, domain)?;
                }
                definition::put_back_autostart_once(domain)?;
                if notes.autostart {
                    definition::set_autostart(&mut local.connection, domain, true)?;
                }
                DiskOwner::restore_all(&notes.disk_owners);
                self.run(local, seen)?;
                interrupts::repeat(&mut local.connection, domain)?;
                _ = perform::reset_max_throttle(&mut local.connection, &self.fallback);
            }
            Action::End { undefines } => {
                local.end_copy(undefines && definition::lock_unchanged(domain, notes.stamp)?)?
            }
            Action::Undefine => {
                definition::undefine_inactive(&mut local.connection, domain, notes.stamp)?;
            }
        }
        Ok(())
    }

    /// Resumes a guest that the migration has paused, and leaves one that was stopped otherwise.
    fn run(&self, local: &mut Local, seen: Seen) -> Result<(), Trouble> {
        let (fallback, is_renewing) = (&self.fallback, self.fallback.notes().is_renewing_leases);
        match local.state()? {
            Some(State::Paused(Migration | ApiError)) => local.resume(fallback)?,
            Some(State::Paused(reason)) if seen == Seen::Sent || reason == User && is_renewing => {
                local.resume(fallback)?
            }
            // A QEMU whose migration fails in the pause resumes by itself, and libvirt does not take
            // back the leases that it gave up. Only a resume does.
            Some(State::Running) if self.has_leases && !is_renewing => {
                fallback.note(|notes| notes.is_renewing_leases = true)?;
                local.connection.suspend(&local.domain)?;
                local.resume(fallback)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Why the migration would have failed, if it ends with this stage.
    fn cause(&self, stage: Stage) -> Cause {
        let said = match &self.answer {
            Some(Err(error)) => error.to_string(),
            _ => "libvirt's migration ended while the agent was away".into(),
        };
        match stage {
            Stage::Vanished => (FailureKind::GuestExited, format!("its QEMU has ended: {said}")),
            _ => self.fallback.abort_cause().unwrap_or((FailureKind::Host, said)),
        }
    }
}
