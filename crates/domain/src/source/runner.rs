//! Makes the calls that [the machine](crate::machine::source) decides on. It decides nothing itself.

use std::time::Duration;

use decant_libvirt::{Connection, PauseReason, flags};
use decant_vmm::qemu::Monitor;
use decant_vmm::{Error, Invitation, Sent};
use parking_lot::MutexGuard;
use serde_json::json;

use super::stream::{Abort, Stream};
use super::{Departure, monitor};
use crate::carrier::qemu;
use crate::definition::{self, Stamp};
use crate::guest_events::stop;
use crate::guest_state::state_copies;
use crate::job::{self, JOB, Job};
use crate::ledger;
use crate::machine::source::{self as machine, Answer, Call, Entry, Facts, Goal, Next, Question};
use crate::machine::source::{Refusal, Status};
use crate::record::{Pause, Record, Side};
use crate::recovery::notes::{append_between_passes, enter_pause};
use crate::storage::images::activation;
use crate::storage::images::bitmap_storage::{spares, store_again};
use crate::storage::images::unlocked::has_reloaded_bitmaps;
use crate::storage::network::{samples, snapshots};
use crate::workarounds::interrupts;
use crate::{End, leases, read_status, resume_blocker, start_blocker, suspension};

/// How long [`Question::TryLock`] waits.
const LOCK_TIMEOUT: Duration = Duration::from_millis(20);

/// Why an attempt has failed.
#[derive(Debug, thiserror::Error)]
pub(super) enum Trouble {
    /// It has its own words for what was being done.
    #[error(transparent)]
    Worded(#[from] Error),
    #[error(transparent)]
    Libvirt(#[from] decant_libvirt::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// What makes the machine's calls.
pub(super) trait Caller {
    fn facts(&self) -> Facts;

    fn make(&mut self, call: Call) -> Result<Answer, Trouble>;

    /// Makes one attempt.
    fn run(&mut self, vm: &str, goal: Goal) -> Result<(), Trouble> {
        let (mut turns, mut troubles) = (vec![(Answer::Done, self.facts())], vec![None]);
        loop {
            let call = match machine::next(goal, &turns) {
                Next::Call(call) => call,
                Next::Done => return Ok(()),
                Next::Failed(turn) => {
                    return Err(troubles.swap_remove(turn).expect("it has failed"));
                }
                Next::Refused(refusal) => return Err(refusal.into()),
            };
            let answer = self.make(call);
            // These two are attempted many times a second.
            if !matches!(goal, Goal::Hold | Goal::Mind) {
                tracing::debug!(vm, ?goal, ?call, ?answer, "a source's step");
            }
            turns.push((*answer.as_ref().unwrap_or(&Answer::Failed), self.facts()));
            troubles.push(answer.err());
        }
    }
}

/// One attempt at a goal, with what its calls leave for each other.
pub(super) struct Runner<'a> {
    departure: &'a Departure,
    /// How the move has ended, if that is the attempt's goal.
    end: Option<End>,
    job: Option<MutexGuard<'a, Option<Job>>>,
    /// For the calls that are made without the job's connection.
    other: Option<Connection>,
    monitor: Option<Monitor>,
    stamp: Option<Stamp>,
    abort: Option<Abort>,
    pub invitation: Option<&'a Invitation>,
    stream: Option<Stream>,
    pub sent: Option<Sent>,
    pub state: Vec<u8>,
}

impl<'a> Runner<'a> {
    pub fn new(departure: &'a Departure) -> Self {
        Self {
            departure,
            end: None,
            job: None,
            other: None,
            monitor: None,
            stamp: None,
            abort: None,
            invitation: None,
            stream: None,
            sent: None,
            state: Vec::new(),
        }
    }

    /// As [`Caller::run`], with an error that says what could not be done.
    pub fn attempt(&mut self, goal: Goal) -> Result<(), Error> {
        let copy = &self.departure.copy;
        self.end = match goal {
            Goal::Conclude(end) => Some(end),
            Goal::Resolve => Some(End::Runs),
            _ => None,
        };
        let action = match goal {
            Goal::Send | Goal::Mind => "be sent",
            Goal::Pause => "pause",
            Goal::Save => "save its devices",
            Goal::Recover => "be found",
            Goal::Conclude(End::Gone | End::Dead) => "be ended",
            _ => "resume",
        };
        self.run(&copy.domain.name, goal).map_err(|trouble| match trouble {
            Trouble::Worded(error) => error,
            _ => copy.blame(action, trouble),
        })
    }

    fn connection(&mut self) -> Result<&mut Connection, decant_libvirt::Error> {
        if let Some(job) = self.job.as_mut().and_then(|job| job.as_mut()) {
            return Ok(job);
        }
        let other = self.other.take().map_or_else(|| self.departure.copy.libvirt.connect(), Ok)?;
        Ok(self.other.insert(other))
    }

    fn job(&mut self) -> &mut Option<Job> {
        self.job.as_mut().expect("the machine locks the job first")
    }

    fn record(&mut self, entry: Entry) -> Result<(), Error> {
        let (copy, domain) = (&self.departure.copy, &self.departure.copy.domain);
        match entry {
            Entry::Pause(Pause::Saved) => ledger::append(domain, ledger::Entry::HandedOver)
                .and_then(|()| start_blocker::raise_synced(domain))
                .map_err(|error| Error::failed("hand its disks over", error))?,
            Entry::Pause(Pause::Broken) if self.job.is_none() => {}
            Entry::Pause(Pause::Broken) => {
                tracing::error!(
                    vm = copy.domain.name,
                    "someone resumed a guest that was handed over"
                )
            }
            // A guest that stays must run again, whatever becomes of this.
            Entry::Pause(_) => {
                start_blocker::lower(&domain.name);
                _ = ledger::append(domain, ledger::Entry::TakenBack);
            }
            Entry::Suspended(true) => {
                tracing::info!(
                    vm = copy.domain.name,
                    "someone has suspended the guest; it stays paused"
                )
            }
            // A failure only leaves the definition here after a power cut.
            Entry::Stamped(true) => {
                _ = self.stamp.map(|stamp| ledger::append(domain, ledger::Entry::Stamped(stamp)))
            }
            Entry::Suspended(false) | Entry::Stamped(false) => {}
        }
        copy.change(|record| match entry {
            Entry::Pause(pause) => Record { side: Side::Source(pause), ..record },
            Entry::Suspended(is_suspended) => Record { is_suspended, ..record },
            Entry::Stamped(is_on) => Record { stamp: self.stamp.filter(|_| is_on), ..record },
        })
    }

    /// Leaves the rest to recovery. A move that is dead, or cannot be noted, waits for its destination's word.
    fn close(&self) {
        let copy = &self.departure.copy;
        if let Some(end @ (End::Runs | End::Gone)) = self.end {
            let Record { process: qemu, keeps_definition, .. } = copy.record();
            let concluded =
                ledger::Entry::Concluded { qemu, has_left: end == End::Gone, keeps_definition };
            if let Err(error) = append_between_passes(&copy.domain, concluded) {
                tracing::warn!(vm = copy.domain.name, %error, "cannot note how its move has ended");
            }
        } else if matches!(self.departure.ledger().pause, Pause::None | Pause::Asked) {
            // The guest has ended before its state could leave, so no other host has it.
            _ = append_between_passes(&copy.domain, ledger::Entry::TakenBack);
        }
        copy.libvirt.tidy(&copy.domain);
    }

    fn ask(&mut self, question: Question) -> Result<bool, Trouble> {
        let departure = self.departure;
        let (copy, domain) = (&departure.copy, &departure.copy.domain);
        Ok(match question {
            Question::TryLock => {
                self.job = departure.job.try_lock_for(LOCK_TIMEOUT);
                self.job.is_some()
            }
            Question::IsLibvirtdUp => self.connection().is_ok(),
            Question::IsDefinitionAsOffered => {
                self.stamp = Some(Stamp::of(domain)?);
                self.connection()?.definition(domain)? == departure.offered_definition
            }
            Question::IsDefinitionAsStamped => {
                definition::is_unchanged(domain, copy.record().stamp)?
            }
            Question::LockDefinition => definition::lock_unchanged(domain, copy.record().stamp)?,
            Question::IsAutostartOn => self.connection()?.autostart(domain)?,
            Question::LacksAutostartLink => {
                !definition::has_autostart_link(domain) && self.connection()?.autostart(domain)?
            }
            // Only the agent that has begun the move has a guard.
            Question::IsGuardAtWork => departure.watch.is_some() && copy.is_locked_by_guard(),
            Question::IsPausedUnderJob => suspension::is_paused_under_job(domain),
            Question::IsPausedAsLeft => match read_status(domain) {
                Err(_) if !copy.is_alive() => true,
                status => match status?.paused_for {
                    Some(PauseReason::User) => copy.stays_paused(),
                    reason => {
                        matches!(reason, Some(PauseReason::Migration | PauseReason::ApiError))
                    }
                },
            },
            Question::HasLoggedSuspend => suspension::is_logged(domain),
            Question::IsForced => suspension::is_forced(domain),
            Question::IsForcedByCaller => suspension::is_forced_by_caller(domain),
            Question::HasStoppedItself => {
                departure.watch.iter().any(|watch| watch.has_stopped_itself())
            }
            Question::HasGuardResumed => copy.side_by_guard() == Some(Side::Source(Pause::None)),
            Question::MayReopenJob => match self.job() {
                Some(job) => job.may_reopen(domain)?,
                None => false,
            },
            Question::IsPerforming => departure.is_performing(),
            Question::IsStreaming => self
                .connection()?
                .job(domain, false)?
                .is_some_and(|job| job.is_outgoing_migration()),
            Question::MustBlockLate => resume_blocker::follows_stream(self.connection()?, domain)?,
            Question::AbortsOnInactiveDisks => activation::may_abort(self.connection()?, domain)?,
            Question::HasRenewalNote => leases::is_renewing(copy.process().ok()),
            Question::HasLockManager => copy.libvirt.has_lock_manager(),
            Question::HasReloadedBitmaps => has_reloaded_bitmaps(self.connection()?, domain)?,
            Question::IsExaminedQemu => {
                unreachable!("only Begin asks that")
            }
        })
    }

    fn restore(&mut self) -> Result<(), decant_libvirt::Error> {
        let (copy, connection) = (&self.departure.copy, self.connection()?);
        let domain = &copy.domain;
        if let Some(limit) = copy.record().max_downtime_ms {
            connection.qmp(domain, "migrate-set-parameters", json!({ "downtime-limit": limit }))?;
        }
        interrupts::repeat(connection, domain)?;
        spares::use_up(connection, domain)?;
        start_blocker::clear_flag(connection, domain);
        if copy.is_streamed() {
            qemu::reset_throttling(connection, domain)?;
            store_again(connection, domain)?;
        }
        Ok(())
    }
}

impl Caller for Runner<'_> {
    fn facts(&self) -> Facts {
        let departure = self.departure;
        Facts {
            ledger: departure.ledger(),
            job: job::as_seen(self.job.as_ref().and_then(|job| job.as_ref())),
            is_alive: departure.copy.is_alive(),
            is_left_to_libvirt: departure.is_left_to_libvirt(),
        }
    }

    fn make(&mut self, call: Call) -> Result<Answer, Trouble> {
        let departure = self.departure;
        let Departure { copy, mirror, sampler, .. } = departure;
        let (libvirt, domain) = (&copy.libvirt, &copy.domain);
        match call {
            Call::Ask(question) => return self.ask(question).map(Answer::Is),
            Call::GetState => return Ok(Answer::State(self.connection()?.state(domain)?)),
            Call::GetStatus => {
                let reply = self.connection()?.qmp(domain, "query-status", json!({}))?;
                return Ok(Answer::Status(Status::of(&reply)));
            }
            Call::Record(entry) => self.record(entry)?,
            Call::Reload => copy.reload()?,

            Call::Lock => self.job = Some(departure.job.lock()),
            Call::Begin | Call::Watch | Call::Examine | Call::Track => {
                unreachable!("a departure has begun")
            }
            Call::KeepJob => self.job().iter_mut().for_each(|job| job.keep(domain)),
            Call::Rejoin => {
                let job =
                    Job::rejoin(libvirt, domain).map_err(|why| copy.blame("be locked", why))?;
                *self.job() = Some(job);
            }
            Call::Reopen => self.job().iter_mut().try_for_each(|job| job.reopen(domain))?,
            Call::Cancel => copy.watch(self.connection()?.confirm(domain, JOB, true))?,
            Call::ReleaseJob => copy.watch(job::release_kept(self.connection()?, domain))?,
            Call::HangUp => *self.job() = None,

            Call::ReadyStream => self.stream = Some(Stream::ready(departure, self.connection()?)?),
            Call::LogStops(is_on) => suspension::log_stops(self.connection()?, domain, is_on)?,
            Call::Perform => {
                let mut stream = self.stream.take().expect("the machine readies it first");
                let invitation = self.invitation.expect("a stream is sent by invitation");
                stream.perform(departure, self.connection()?, invitation)?;
                state_copies::stamp_own_store(domain.uuid, &invitation.cookie);
                self.stream = Some(stream);
            }
            Call::CollectStream => {
                let stream = self.stream.take().expect("the machine readies it first");
                self.sent = Some(stream.collect(departure, self.connection()?)?);
            }
            Call::AbortStream => self.abort.get_or_insert_with(Abort::plan).go_on(departure)?,

            Call::RemoveAutostart => {
                definition::put_aside_autostart_once(domain)?;
                copy.autostart.then(|| definition::remove_autostart_link(domain)).transpose()?;
            }
            Call::BlockStart => enter_pause(domain)?,
            Call::BlockResume { is_late: false } => {
                resume_blocker::raise(self.connection()?, domain)?
            }
            Call::BlockResume { is_late: true } => {
                resume_blocker::raise_after_stream(self.connection()?, domain)?
            }
            Call::Anchor => resume_blocker::anchor(self.connection()?, domain)?,
            Call::ExpectStop => departure.watch.iter().for_each(|watch| watch.expect_stop()),
            Call::Suspend => copy.watch(self.connection()?.suspend(domain))?,
            Call::LookAtGuest => departure.look_at_guest()?,
            Call::FinishMirror => mirror.finish(copy)?,
            Call::SaveDevices => self.state = departure.save_devices(self.connection()?)?,

            Call::CutMirror => departure.cut_mirror(),
            Call::ClearMirror => mirror.clear(copy)?,
            Call::AllowResume => {
                samples::stop_leftover_server(self.connection()?, (domain, copy.process()?));
                resume_blocker::allow_resume(self.connection()?, domain)?;
            }
            Call::ForestallAbort => copy.take_disks_back(self.connection()?)?,
            Call::Activate => copy.activate(self.connection()?)?,
            Call::NoteRenewal(_) if departure.watch.is_some() => {}
            Call::NoteRenewal(is_on) => leases::note_renewal(domain, copy.process().ok(), is_on),
            Call::Resume => copy.resume(self.connection()?)?,
            Call::Wake => monitor::wake_if_sent(self.connection()?, domain)?,
            Call::OpenMonitor => self.monitor = Some(monitor::open(copy.process()?)?),
            Call::ResumeByMonitor => monitor::resume(
                self.monitor.take().expect("it was opened"),
                copy.process()?,
                domain,
            )?,
            Call::MendStop => {
                let (reason, connection) = (departure.reason_to_give_way(), self.connection()?);
                reason.map(|why| stop::mend_after_perform(connection, domain, why)).transpose()?;
            }
            Call::Restore => self.restore()?,
            Call::UseUpSpares if !spares::may_exist(domain) => {}
            Call::UseUpSpares => copy.ask("drop its spare bitmaps", spares::use_up)?,
            Call::MarkAllDirty => spares::mark_all_dirty(libvirt, domain)?,
            Call::RemoveAnchor => resume_blocker::lower(self.connection()?, domain)?,
            Call::RestoreAutostart { by_link } => {
                definition::put_back_autostart_once(domain)?;
                if by_link {
                    definition::put_back_autostart_link(domain)
                } else {
                    copy.set_autostart(true)
                }?
            }
            Call::Announce => copy.announce(self.connection()?),
            Call::StopSampling if sampler.is_empty() && !samples::has_server(copy.process()?) => {}
            Call::StopSampling => {
                sampler.stop(self.connection()?, domain);
                samples::stop_leftover_server(self.connection()?, (domain, copy.process()?));
            }
            Call::ForgetMove => {
                suspension::end(domain);
                leases::note_renewal(domain, copy.process().ok(), false);
                snapshots::remove_all(libvirt, domain);
                if self.end == Some(End::Runs) {
                    self.close();
                }
            }

            Call::NoteCompletion => {
                _ = ledger::append(domain, ledger::Entry::Completing(ledger::boot()?))
            }
            Call::Confirm { undefines } => {
                // QEMU's end would make the watch ask for its status. libvirt holds its list of domains while a
                // call waits for Confirm, so no other Confirm could end meanwhile.
                departure.watch.iter().for_each(|watch| watch.stop());
                let flags = if undefines { JOB | flags::UNDEFINE_SOURCE } else { JOB };
                return match self.connection()?.confirm(domain, flags, false) {
                    Err(error) if error.is_invalid() => Ok(Answer::Is(false)),
                    confirmed => Ok(confirmed.map(|()| Answer::Is(true))?),
                };
            }
            Call::Kill => job::kill_copy(self.connection()?, domain, copy.process()?)?,
            Call::AwaitCleanup => copy.await_cleanup()?,
            Call::ForgetJob => {
                copy.ask("be ended", |connection, _| match connection.job(domain, true) {
                    Err(decant_libvirt::Error::Refused { .. }) => Ok(()),
                    outcome => outcome.map(drop),
                })?
            }
            Call::Undefine => return Ok(Answer::Is(copy.undefine()?)),
            Call::SetAsideDisks => self.close(),
            Call::Tidy => {
                self.close();
                definition::unlock(domain)?;
            }
            Call::TurnAutostartOff => copy.set_autostart(false)?,
        }
        Ok(Answer::Done)
    }
}
