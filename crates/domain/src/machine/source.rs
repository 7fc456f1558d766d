//! A source, from Begin until libvirt has the domain back.
//!
//! ```text
//!   AT REST ◀────────────────────────── cancel the job ◀─────────────┐
//!      │ Begin: open the job, and only then look                     │ Stay
//!      ▼                                                             │
//!   LOCKED    the guest runs, and the job ends with its connection ──┘
//!      │ Send or Pause: record Asked, have libvirtd keep the job,
//!      │ take autostart away, block starts and resumes, Suspend
//!      ▼
//!   ASKED ◀──────────────────────────────────────────────────────────┐ record Asked
//!      │  └─ Stay: end the stream, unblock, cancel, Resume, ─▶ AT REST│
//!      │     give autostart back, record None                        │
//!      │ Save: QEMU gives up its disks                               │
//!      ▼                                                             │
//!   SAVED     the guest may run elsewhere ── Stay, or Resolve ───────┤
//!      │  └─ Hold: someone has resumed it ─▶ BROKEN, paused again ───┘
//!      │ Conclude: Confirm                      │
//!      ▼                                        │
//!   ENDED ◀─────────────────────────────────────┘
//!
//!   at the end    QEMU        the definition                    a start here
//!   Runs          runs        stays, with its autostart         is allowed
//!   Gone          is ended    is removed, unless it is newer    finds nothing
//!   Dead          is ended    stays, with no autostart          finds no stale disk
//! ```
//!
//! The capitals are states of the [`Ledger`] and of libvirt's job. The commit is the engine's, and falls in
//! SAVED. So is the choice between Stay and Conclude: this machine only carries it out, whatever dies.
//!
//! Three rules hold throughout. An entry comes before what it says to undo. Every call may be repeated, and
//! every attempt, a new agent's or the guard's too, begins at its start. And only the job that Begin opened
//! will do for a pause: without it, anything may have changed in the domain.
//!
//! [`next`] is a function of the answers that an attempt has had so far. It reads as sequential code, which
//! it runs from the start each time, until it comes to a call that has no answer yet.

use std::ops::Deref;

use decant_libvirt::PauseReason::{self, ApiError, IoError, Migration, Other, User};
use decant_libvirt::State;
use decant_sabotage::Sabotage;

use super::is_planted;
use crate::End;
use crate::record::Pause;

/// libvirt does not know why the guest is paused.
const UNKNOWN: PauseReason = Other(0);

/// What the engine, the move's guard or the agent wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Goal {
    /// Opens the job, and examines the domain under it.
    Begin,
    /// Ends the job of a move that the engine has never had.
    Abandon,
    /// Has QEMU's own stream send the guest, which that pauses whenever it sees fit.
    Send,
    /// Looks after the guest during that stream.
    Mind,
    Pause,
    Save,
    /// A new agent finds out whether the guest has run since it was saved.
    Recover,
    /// Keeps a guest that may run elsewhere paused and unchanged, once the job is lost.
    Hold,
    /// The guard does what must come before it ends a silent agent's job.
    PrepareStay,
    /// The guard waits until no earlier call can take effect any more.
    AwaitTurn,
    /// Undoes any part of the move, and lets the guest go on here.
    Stay,
    /// An operator resumes a held copy.
    Resolve,
    /// Finds out whether a `Resolve` that gave no answer has resumed the guest.
    Settle,
    /// The engine has finished with the domain.
    Conclude(End),
}

/// A source's record, as the machine sees it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ledger {
    pub pause: Pause,
    /// Whether QEMU's own stream is the carrier.
    pub is_streamed: bool,
    /// Whether the guest was paused before the move.
    pub stays_paused: bool,
    /// Whether someone has suspended it since.
    pub is_suspended: bool,
    pub autostart: bool,
    /// Whether a pause has noted the definition, and so may have taken its autostart away.
    pub is_stamped: bool,
    pub keeps_definition: bool,
}

/// One change to a [`Ledger`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Entry {
    /// `Asked` and `None` also lower the start blocker.
    Pause(Pause),
    Suspended(bool),
    Stamped(bool),
}

/// An attempt's connection for the domain's job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Job {
    /// There is none, it is closed, or the attempt does not have its lock.
    Lost,
    /// It has called Begin, so libvirt keeps others from changing or resuming the domain.
    Open,
    /// It takes the place of that one. libvirtd may have kept the job, or may have lost it.
    Rejoined,
    /// It has opened a job anew for a guest that may run elsewhere, only to keep changes out.
    Reopened,
}

/// What costs no call to find out, and so is read after each.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Facts {
    pub ledger: Ledger,
    pub job: Job,
    /// Whether the move's QEMU lives. The domain's handle may mean a later one.
    pub is_alive: bool,
    /// Whether the guest is known to have stopped for libvirt to act, as by a panic.
    pub is_left_to_libvirt: bool,
}

/// One thing for a runner to do. It is made on the job's connection if the attempt has locked that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Call {
    Ask(Question),
    /// Answers [`Answer::State`].
    GetState,
    /// Answers [`Answer::Status`].
    GetStatus,
    Record(Entry),
    /// Takes in what the move's guard has recorded.
    Reload,

    /// Waits for the other attempts to let go of the job's connection.
    Lock,
    Begin,
    /// Starts to watch the guest's own events.
    Watch,
    /// Describes the domain and its disks. Fails if neither carrier, or not this one, can move it.
    Examine,
    /// Records the move, and begins to track the guest's RAM.
    Track,
    /// Has libvirtd keep the job if the agent dies.
    KeepJob,
    /// Connects anew, and waits for any earlier call on the domain.
    Rejoin,
    /// Opens a job on the connection of `Rejoin`, and has libvirtd keep it. Cancelling that job could take the
    /// disks back, so it only ever ends with QEMU or its connection.
    Reopen,
    /// A cancelled Confirm. It resumes a guest that ran at Begin, and ends anyone's job.
    Cancel,
    /// Has libvirtd let go of the connection that it has kept for an earlier agent.
    ReleaseJob,
    HangUp,

    /// Makes the stream's sockets, and notes what must not change under it.
    ReadyStream,
    /// Has QEMU log each `stop` and `cont` from now on, or no longer. Either forgets the earlier ones.
    LogStops(bool),
    Perform,
    /// Fails unless QEMU has stored its bitmaps. Reads the flash, if that has changed.
    CollectStream,
    /// Cuts the stream. It has libvirt abort one that goes on regardless, and fails if that takes too long.
    AbortStream,

    RemoveAutostart,
    BlockStart,
    /// Raises the resume blocker: active before QEMU gives up its disks, or inactive after that.
    BlockResume {
        is_late: bool,
    },
    /// Keeps QEMU from saving or migrating the guest.
    Anchor,
    /// Has the guest's watch take the next stop for the move's own.
    ExpectStop,
    Suspend,
    /// Fails if the paused guest had stopped itself, or someone has aborted the job.
    LookAtGuest,
    FinishMirror,
    /// Takes the devices' state, and fails if a file has changed since the destination's proof.
    SaveDevices,

    /// Fails the copies' requests, so that neither the guest nor QEMU's monitor waits for them.
    CutMirror,
    ClearMirror,
    /// Lowers the resume blocker, and ends the export of the disks' samples.
    AllowResume,
    /// Activates the disks of a QEMU before 10.0, which aborts if a waiting call finds them inactive.
    ForestallAbort,
    /// Activates the disks of a guest that stays paused.
    Activate,
    /// Notes beside the record, which a thawed agent writes over, that the guest is suspended to renew its
    /// leases. The agent that has begun the move leaves that note to its guard.
    NoteRenewal(bool),
    Resume,
    /// Wakes a sleeping guest that QEMU's stream has sent.
    Wake,
    /// Connects to QEMU's own monitor, which is free only while libvirtd is dead.
    OpenMonitor,
    /// Ends the stream, lowers the blocker and resumes the guest there.
    ResumeByMonitor,
    /// Undoes the resume with which a failed Perform ends, for a guest that had stopped itself.
    MendStop,
    /// Gives QEMU back its settings, bitmaps and interrupts.
    Restore,
    UseUpSpares,
    MarkAllDirty,
    RemoveAnchor,
    /// By libvirt's call, which waits for the job; or by the link, while libvirt still says that it is on.
    RestoreAutostart {
        by_link: bool,
    },
    Announce,
    StopSampling,
    /// Removes the move's notes of a forced suspend and of a renewal, and its snapshots of RBD images. If the guest stays,
    /// [recovery](super::recovery) then lowers any start blocker.
    ForgetMove,

    NoteCompletion,
    /// Ends QEMU and the job, and leaves the shared disks' owners alone. Answers whether there was a job.
    Confirm {
        undefines: bool,
    },
    Kill,
    AwaitCleanup,
    /// After Confirm libvirt says that the last job completed, but only to the first who asks.
    ForgetJob,
    /// Removes the definition unless it is newer than the move. Answers whether none is left.
    Undefine,
    SetAsideDisks,
    /// Sets aside what the domain has left, and unlocks its definition.
    Tidy,
    TurnAutostartOff,
}

impl Call {
    /// Whether it would harm a later QEMU of the domain, which a tenant may have started.
    fn needs_qemu(self) -> bool {
        use Call::*;
        let pauses = matches!(
            self,
            Perform | RemoveAutostart | BlockStart | BlockResume { .. } | Anchor | Suspend
        );
        pauses
            || matches!(
                self,
                SaveDevices | Reopen | Cancel | Resume | Wake | MendStop | Confirm { .. }
            )
    }
}

/// A call that answers yes or no.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Question {
    /// As [`Call::Lock`], but waits only a moment.
    TryLock,
    IsLibvirtdUp,
    /// Whether the QEMU that was found before Begin is still the domain's, and so is the one that was examined.
    IsExaminedQemu,
    /// `virsh define` and `virsh edit` take no job. The answer is of the definition that is stamped next.
    IsDefinitionAsOffered,
    IsDefinitionAsStamped,
    /// Keeps libvirt from writing the definition, and says whether that is the stamped one.
    LockDefinition,
    IsAutostartOn,
    /// Whether libvirt says so, though the link is gone. It is asked only then.
    LacksAutostartLink,
    /// Whether libvirtd's status file blames a pause on the migration.
    IsPausedUnderJob,
    /// Whether that file shows the guest paused as a move leaves it.
    IsPausedAsLeft,
    /// Whether QEMU's log has a suspend that nobody but a failed stream has undone.
    HasLoggedSuspend,
    /// Whether a suspend in this move only forces it through.
    IsForced,
    /// Whether the move's own caller has suspended the guest for that.
    IsForcedByCaller,
    /// As [`Facts::is_left_to_libvirt`], with all that has happened before this call.
    HasStoppedItself,
    /// Whether this is an agent that has stood still, and its move's guard is resuming the guest.
    IsGuardAtWork,
    /// Whether the move's guard has recorded that it has given the guest back.
    HasGuardResumed,
    /// Whether the domain has no job, and this libvirtd's Begin would leave its disks inactive.
    MayReopenJob,
    /// Whether this agent is waiting for Perform.
    IsPerforming,
    /// Whether libvirt has a migration under way.
    IsStreaming,
    /// Whether QEMU is one after 10.0, which a blocker keeps in the pause of a stream that fails.
    MustBlockLate,
    /// Whether QEMU is one before 10.0.
    AbortsOnInactiveDisks,
    HasLockManager,
    HasRenewalNote,
    /// Whether a refused resume has loaded the images' bitmaps, which QEMU would store under the guest.
    HasReloadedBitmaps,
}

/// What QEMU itself says of its guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    /// By a `stop`, and so by a suspend.
    Paused,
    /// It has sent or saved its guest, and has not run it since.
    Sent,
    Other,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Answer {
    Done,
    /// The call may have taken effect, or may yet.
    Failed,
    Is(bool),
    State(State),
    Status(Status),
}

/// Why the machine gives an attempt up, though no call has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("its QEMU has ended")]
    Exited,
    #[error("its disks were changed while its move was being set up")]
    Changed,
    #[error("the domain was restarted while its move was being set up")]
    Restarted,
    #[error("libvirtd was restarted during the move")]
    JobLost,
    #[error("its job in libvirt has ended")]
    JobEnded,
    #[error("its guest has stopped; `virsh domstate --reason` says why")]
    Stopped,
    #[error("its definition was changed during the move")]
    Redefined,
    #[error("it has run since its stream")]
    RanSinceStream,
    #[error("its QEMU has outlived a kill")]
    Unkilled,
    #[error("its move's guard is still at work")]
    GuardAtWork,
    #[error("it is still paused")]
    Paused,
    #[error("libvirt's state for it is {0:?}")]
    Unsettled(State),
}

/// What a runner does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Next {
    Call(Call),
    Done,
    /// The attempt has failed with the call of that turn.
    Failed(usize),
    Refused(Refusal),
}

/// A call's answer, and the facts after it. An attempt's first turn has only the facts.
pub(crate) type Turn = (Answer, Facts);

pub(crate) fn next(goal: Goal, turns: &[Turn]) -> Next {
    let mut attempt = Attempt { turns, turn: 0 };
    let outcome = match goal {
        Goal::Begin => attempt.begin(),
        Goal::Abandon => attempt.call(Call::Lock).and_then(|()| attempt.cancel().map(drop)),
        Goal::Send => attempt.send(),
        Goal::Mind => attempt.mind(),
        Goal::Pause => attempt.pause(),
        Goal::Save => attempt.save(),
        Goal::Recover => attempt.recover(),
        Goal::Hold => attempt.hold(),
        Goal::PrepareStay => attempt.prepare_stay(),
        Goal::AwaitTurn => attempt.await_turn(),
        Goal::Stay => attempt.stay(),
        Goal::Resolve => attempt.call(Call::MarkAllDirty).and_then(|()| attempt.hand_back()),
        Goal::Settle => attempt.settle(),
        Goal::Conclude(End::Runs) => attempt.hand_back(),
        Goal::Conclude(end) => attempt.discard(end),
    };
    outcome.err().unwrap_or(Next::Done)
}

/// `?` leaves at a call that has yet to be made, and at a failure.
type Flow<T = ()> = Result<T, Next>;

/// Gives a failure to the code that follows. A call that has yet to be made still leaves.
fn catch<T>(flow: Flow<T>) -> Flow<Flow<T>> {
    if let Err(call @ Next::Call(_)) = flow { Err(call) } else { Ok(flow) }
}

fn require(holds: bool, refusal: Refusal) -> Flow {
    if holds { Ok(()) } else { Err(Next::Refused(refusal)) }
}

/// A place in the turns of one attempt. Its facts are those of that turn.
struct Attempt<'a> {
    turns: &'a [Turn],
    turn: usize,
}

impl Deref for Attempt<'_> {
    type Target = Facts;

    fn deref(&self) -> &Facts {
        &self.turns[self.turn].1
    }
}

/// Until the guest may run elsewhere.
impl Attempt<'_> {
    fn begin(&mut self) -> Flow {
        if is_planted(Sabotage::LooksBeforeLock) {
            self.calls([Call::Examine, Call::Begin, Call::Watch])?;
            return self.call(Call::Track);
        }
        self.call(Call::Begin)?;
        catch(self.look_under_job())?.or_else(|failure| {
            self.cancel()?;
            Err(failure)
        })
    }

    fn look_under_job(&mut self) -> Flow {
        self.call(Call::Watch)?;
        self.call(Call::Examine)?;
        require(self.ask(Question::IsExaminedQemu)?, Refusal::Restarted)?;
        // libvirt's own migration may have left them inactive. To hand them over then aborts an old QEMU.
        if self.ledger.stays_paused {
            self.call(Call::Activate)?;
        }
        self.call(Call::Track)
    }

    fn send(&mut self) -> Flow {
        self.call(Call::Lock)?;
        require(self.job == Job::Open, Refusal::JobEnded)?;
        self.call(Call::ReadyStream)?;
        let is_late = self.ask(Question::MustBlockLate)?;
        // From here on a pause may be the stream's own, and only QEMU's log tells a suspend from that.
        self.call(Call::LogStops(true))?;
        if self.is_suspended_under_job()? {
            self.note_suspend()?;
        }
        self.record_under_job(Pause::Asked, Pause::None)?;
        if !is_late {
            self.call(Call::BlockResume { is_late })?;
        }
        self.call(Call::KeepJob)?;
        if let Err(failure) = catch(self.call(Call::Perform))? {
            // libvirt has ended the job, so a cancel could only end someone else's.
            self.call(Call::HangUp)?;
            return Err(failure);
        }
        // Nothing is committed yet, so libvirt may safely have resumed the guest meanwhile.
        if is_late {
            self.call(Call::BlockResume { is_late })?;
            require(self.status()? == Status::Sent, Refusal::RanSinceStream)?;
        }
        self.note_logged_suspend()?;
        self.call(Call::CollectStream)
    }

    fn mind(&mut self) -> Flow {
        if !self.ask(Question::IsPerforming)? {
            return Ok(());
        }
        // libvirt ends the job with Perform, and kills a QEMU that it then cannot restart. No pause will
        // pass from now on, so nothing is committed without the blocker.
        if self.is_left_to_libvirt {
            return catch(self.call(Call::AllowResume)).map(drop);
        }
        // QEMU has another word for the pause of its own stream.
        if self.ask(Question::IsPausedUnderJob)?
            && catch(self.status())? == Ok(Status::Paused)
            && self.ask(Question::IsPerforming)?
        {
            self.note_suspend()?;
        }
        Ok(())
    }

    fn pause(&mut self) -> Flow {
        self.call(Call::Lock)?;
        require(self.job == Job::Open, Refusal::JobLost)?;
        require(self.is_alive, Refusal::Exited)?;
        self.look_before_pause()?;
        let is_same = self.ask(Question::IsDefinitionAsOffered)?;
        require(is_same || self.ledger.keeps_definition, Refusal::Redefined)?;
        self.call(Call::Record(Entry::Stamped(true)))?;
        // The job outlives this agent from here on, so a later one must know to end it.
        if self.ledger.pause == Pause::None {
            self.record_under_job(Pause::Asked, Pause::None)?;
            self.call(Call::KeepJob)?;
        }
        self.calls([Call::RemoveAutostart, Call::BlockStart])?;
        if !self.ledger.is_streamed {
            // The guest runs until Suspend, so the rest adds nothing to its pause.
            self.calls([Call::BlockResume { is_late: false }, Call::Anchor, Call::ExpectStop])?;
            self.look_before_pause()?;
            self.call(Call::Suspend)?;
        }
        self.call(Call::LookAtGuest)?;
        let state = self.state()?;
        require(self.is_paused_for_move(state), Refusal::Stopped)
    }

    /// `virsh suspend` under the job asks for the switchover, as it does in libvirt's own migration.
    fn look_before_pause(&mut self) -> Flow {
        let state = self.state()?;
        require(state == State::Running || self.is_paused_for_move(state), Refusal::Stopped)?;
        if state == State::Paused(Migration) && !self.ledger.is_streamed {
            self.note_suspend()?;
        }
        Ok(())
    }

    fn save(&mut self) -> Flow {
        self.calls([Call::Lock, Call::FinishMirror])?;
        require(self.job == Job::Open, Refusal::JobEnded)?;
        self.call(Call::SaveDevices)?;
        self.record_under_job(Pause::Saved, Pause::Asked)
    }

    /// The move's guard ends the job before it reads the record. If it has, the guest may be running here, and
    /// the entry is taken back.
    fn record_under_job(&mut self, pause: Pause, before: Pause) -> Flow {
        self.record(pause)?;
        if self.job != Job::Open {
            self.record(before)?;
            return Err(Next::Refused(Refusal::JobEnded));
        }
        Ok(())
    }
}

/// While the guest may run elsewhere.
impl Attempt<'_> {
    /// The engine is about to serve pages, and libvirtd may be away.
    fn recover(&mut self) -> Flow {
        if self.ledger.pause == Pause::Saved && !self.ask(Question::IsPausedAsLeft)? {
            self.record(Pause::Broken)?;
        }
        Ok(())
    }

    fn hold(&mut self) -> Flow {
        // Whoever has the lock either has the job, or is ending it.
        let is_due = self.may_run_elsewhere() && self.ask(Question::TryLock)?;
        if is_due
            && self.may_run_elsewhere()
            && self.job != Job::Open
            && (catch(self.stop_again())?.is_err() || !self.may_run_elsewhere())
        {
            self.call(Call::HangUp)?;
        }
        // With no job a tenant could change a copy that will never run again, and abort an old QEMU by that.
        if is_due && self.job == Job::Rejoined && self.ask(Question::MayReopenJob)? {
            self.call(Call::Reopen)?;
        }
        Ok(())
    }

    /// Pauses a guest that someone has resumed, having removed the blocker.
    fn stop_again(&mut self) -> Flow {
        self.join()?;
        let state = self.state()?;
        // The move's guard resumes the guest if this agent stands still, and records that first.
        self.call(Call::Reload)?;
        let is_as_left = match state {
            // libvirt says the second once the blocker has refused its own attempt.
            State::Paused(Migration | ApiError) => true,
            State::Paused(User) if self.ledger.stays_paused => true,
            State::Paused(_) => self.ledger.pause == Pause::Broken,
            _ => false,
        };
        if self.may_run_elsewhere() && !is_as_left {
            self.record(Pause::Broken)?;
            self.call(Call::Suspend)?;
        }
        Ok(())
    }

    fn settle(&mut self) -> Flow {
        match self.state()? {
            State::Paused(_) => Err(Next::Refused(Refusal::Paused)),
            // A held copy that has ended is past resuming, and only needs its files back.
            State::ShutOff { .. } if !self.is_alive => Ok(()),
            State::Running | State::Asleep | State::Crashed => Ok(()),
            state => Err(Next::Refused(Refusal::Unsettled(state))),
        }
    }

    fn discard(&mut self, end: End) -> Flow {
        self.call(Call::ForgetMove)?;
        if end == End::Gone {
            self.call(Call::NoteCompletion)?;
        }
        let undefines = end == End::Gone && !self.ledger.keeps_definition;
        self.call(Call::Lock)?;
        let confirmed = catch(self.confirm(undefines))?;
        self.call(Call::HangUp)?;
        if self.is_alive {
            confirmed?;
        }
        if self.may_run_elsewhere() {
            self.call(Call::AwaitCleanup)?;
            if end == End::Dead {
                self.call(Call::ForgetJob)?;
            }
        }
        // QEMU may have ended without Confirm, or libvirtd in the middle of it.
        if undefines && self.confirms(Call::Undefine)? {
            return self.call(Call::SetAsideDisks);
        }
        self.call(Call::Tidy)?;
        if self.may_run_elsewhere() && self.ask(Question::IsDefinitionAsStamped)? {
            self.call(Call::TurnAutostartOff)?;
        }
        Ok(())
    }

    /// With no job the definition outlasts QEMU, and the start blocker guards it meanwhile.
    fn confirm(&mut self, undefines: bool) -> Flow {
        self.join()?;
        // While the job was lost, a refused resume may have opened the images for writing again.
        let is_reopened = self.job == Job::Reopened;
        if self.may_run_elsewhere() && (is_reopened || self.ask(Question::HasReloadedBitmaps)?) {
            self.call(Call::Kill)?;
            return Err(Next::Refused(Refusal::Unkilled));
        }
        let undefines = undefines && self.ask(Question::LockDefinition)?;
        if self.confirms(Call::Confirm { undefines })? {
            return Ok(());
        }
        self.call(Call::Kill)
    }
}

/// For a guest that stays.
impl Attempt<'_> {
    fn prepare_stay(&mut self) -> Flow {
        if self.ledger.pause == Pause::None {
            return Ok(());
        }
        match self.ask(Question::IsLibvirtdUp)? {
            true => self.take_disks_back(),
            false => self.resume_without_libvirtd(),
        }
    }

    fn await_turn(&mut self) -> Flow {
        if self.ledger.pause == Pause::None {
            return Ok(());
        }
        self.call(Call::Lock).and_then(|()| self.join())
    }

    fn hand_back(&mut self) -> Flow {
        // The guard is gone by now, perhaps half way through.
        if self.ledger.pause == Pause::None && self.ask(Question::HasRenewalNote)? {
            self.record(Pause::Asked)?;
        }
        let resumed =
            self.stay().and_then(|()| self.undo_force()).and_then(|()| self.undo_late_steps());
        let resumed = catch(resumed.and_then(|()| self.call(Call::StopSampling)))?;
        if self.is_alive {
            resumed?;
        }
        self.call(Call::ForgetMove)
    }

    /// An agent that has stood still may take one more step of its pause after its guard has undone them all.
    fn undo_late_steps(&mut self) -> Flow {
        if self.ledger.autostart && self.ask(Question::LacksAutostartLink)? {
            self.call(Call::RestoreAutostart { by_link: true })?;
        }
        Ok(())
    }

    /// If the job had gone with its agent, libvirt has taken the caller's suspend for any user's.
    fn undo_force(&mut self) -> Flow {
        if !self.ledger.stays_paused
            && self.ask(Question::IsForcedByCaller)?
            && self.state()? == State::Paused(User)
        {
            self.call(Call::Resume)?;
        }
        Ok(())
    }

    /// The engine ends the guard next, which must not leave that half way.
    fn stay(&mut self) -> Flow {
        self.undo_move().and_then(|()| self.yield_to_guard())
    }

    /// Two that undo a pause side by side could leave the guest paused. A guard that comes after this question
    /// first cuts the agent's connection.
    fn yield_to_guard(&mut self) -> Flow {
        require(!self.ask(Question::IsGuardAtWork)?, Refusal::GuardAtWork)
    }

    fn undo_move(&mut self) -> Flow {
        self.call(Call::CutMirror)?;
        while !self.ask(Question::TryLock)? {
            if self.ledger.is_streamed && self.ledger.pause == Pause::Asked {
                self.call(Call::AbortStream)?;
            }
        }
        if self.ledger.pause == Pause::None {
            if self.job == Job::Open {
                self.clear_mirror_early()?;
            }
            if self.is_suspended_under_job()? {
                self.note_suspend()?;
            }
            if self.cancel()? {
                self.call(Call::Record(Entry::Suspended(false)))?;
            }
            require(self.is_alive, Refusal::Exited)?;
            // Someone may have paused it to force the move through, under a job that was then lost.
            if !self.is_suspended_under_job()? && !self.ledger.is_suspended {
                return self.calls([Call::ClearMirror, Call::UseUpSpares]);
            }
        }
        if let Err(failure) = catch(self.join())? {
            _ = catch(self.resume_without_libvirtd())?;
            return Err(failure);
        }
        self.yield_to_guard()?;
        let undone = catch(self.undo_pause())?;
        self.call(Call::HangUp).and(undone)
    }

    /// Ends a job that has paused nothing. To hang up would end it too, but only when libvirtd notices, and
    /// until then libvirt refuses any other migration of the domain.
    /// Says whether it has put a suspended guest back as its owner wants it.
    fn cancel(&mut self) -> Flow<bool> {
        // Once QEMU has ended, the domain's job may be another client's, for a later QEMU.
        let is_own = self.job == Job::Open && self.is_alive && self.ledger.pause == Pause::None;
        let mut has_suspended = false;
        if is_own && !self.ask(Question::HasStoppedItself)? {
            let is_suspended =
                self.ask(Question::IsPausedUnderJob)? && !self.ask(Question::IsForced)?;
            // libvirt resumes a guest that was suspended under the job, so that one is paused again.
            has_suspended = catch(self.call(Call::Cancel))?.is_ok()
                && is_suspended
                && catch(self.call(Call::Suspend))?.is_ok();
        }
        self.call(Call::HangUp).map(|()| has_suspended)
    }

    fn undo_pause(&mut self) -> Flow {
        // Any pause or resume since the guard has given the guest back is an operator's.
        let has_guard_resumed = self.ask(Question::HasGuardResumed)?;
        self.record(Pause::Asked)?;
        if self.job == Job::Reopened {
            self.take_disks_back()?;
            self.call(Call::Rejoin)?;
        }
        // Perform outlives its caller, and would pause the guest at any later time.
        if self.ledger.is_streamed && self.job != Job::Open {
            self.take_disks_back()?;
            self.call(Call::ReleaseJob)?;
            while self.ask(Question::IsStreaming)? {
                self.call(Call::AbortStream)?;
            }
        }
        if self.ledger.is_streamed {
            // Before any suspend of decant's own.
            self.note_logged_suspend()?;
            self.call(Call::LogStops(false))?;
        }
        self.clear_mirror_early()?;
        self.call(Call::AllowResume)?;
        if !has_guard_resumed {
            self.end_job_and_resume()?;
        }
        // Not before the disks are active: an old QEMU aborts if a save or a migration finds them inactive.
        self.call(Call::RemoveAnchor)?;
        self.restore_autostart(false)?;
        self.record(Pause::None)?;
        // A guard that has stepped in since may yet fail half way, and must not find that entry.
        if let Err(failure) = catch(self.yield_to_guard())? {
            return self.record(Pause::Asked).and(Err(failure));
        }
        // The destination announced the guest's addresses as soon as it had loaded the state.
        self.calls([Call::Record(Entry::Suspended(false)), Call::Announce, Call::ClearMirror])
    }

    /// A tenant's call that waits for the job must not meet the mirror, nor a resume one that is just ending. The
    /// guest goes on even if this fails, and the mirror is then cleared later.
    fn clear_mirror_early(&mut self) -> Flow {
        if !self.ledger.is_streamed {
            _ = catch(self.call(Call::ClearMirror))?;
        }
        Ok(())
    }

    fn end_job_and_resume(&mut self) -> Flow {
        // A call that waits for the job runs as soon as that ends, and must find nothing amiss.
        if self.ledger.autostart && self.ask(Question::IsAutostartOn)? {
            _ = catch(self.restore_autostart(true))?;
        }
        if self.state()? != State::Running {
            self.call(Call::ForestallAbort)?;
        }
        if self.ask(Question::HasStoppedItself)? {
            // Unlike a cancel, the end of the job's connection resumes nothing.
            self.call(Call::Rejoin)?;
            if self.ledger.is_streamed {
                self.call(Call::MendStop)?;
            }
        } else {
            self.resume()?;
        }
        self.call(Call::Restore)
    }

    fn resume(&mut self) -> Flow {
        // A guest that QEMU has resumed by itself, or an earlier release without libvirtd, lacks its leases.
        // Only libvirt's resume takes them again.
        let may_lack_leases = self.ledger.is_streamed || self.job != Job::Open;
        if may_lack_leases && self.ask(Question::HasLockManager)? && self.state()? == State::Running
        {
            self.calls([Call::NoteRenewal(true), Call::Suspend])?;
        }
        self.call(if self.job == Job::Open { Call::Cancel } else { Call::ReleaseJob })?;
        // A cancel resumes only a guest that ran at Begin, and keeps quiet if it cannot.
        let Ledger { stays_paused, is_suspended, .. } = self.ledger;
        let state = self.state()?;
        match state {
            _ if stays_paused => self.call(Call::Activate)?,
            State::Paused(User) if is_suspended => self.call(Call::Activate)?,
            // A libvirtd that died during Suspend leaves its successor to blame a user for the pause.
            State::Paused(Migration | ApiError | User | UNKNOWN) => self.call(Call::Resume)?,
            State::Asleep => self.call(Call::Wake)?,
            // The guest runs, or has stopped for a reason of its own.
            State::Running | State::Crashed | State::Paused(IoError | Other(_)) => {}
            _ => return Err(Next::Refused(Refusal::Unsettled(state))),
        }
        self.call(Call::NoteRenewal(false))?;
        // Only a resume makes libvirt forget that it has blamed the pause on the move. It suspends no sleeper.
        if is_suspended && state != State::Asleep { self.call(Call::Suspend) } else { Ok(()) }
    }

    /// The next libvirtd finds the guest running. The rest of [`Self::undo_pause`] must still follow.
    fn resume_without_libvirtd(&mut self) -> Flow {
        if self.ledger.pause == Pause::None {
            return Ok(());
        }
        self.note_logged_suspend()?;
        // libvirt has given the guest's leases up at its pause, and only libvirt can take them again.
        if self.ledger.stays_paused
            || self.ledger.is_suspended
            || self.ask(Question::HasLockManager)?
        {
            return Ok(());
        }
        self.call(Call::OpenMonitor)?;
        self.record(Pause::Asked)?;
        self.call(Call::ResumeByMonitor)
    }

    /// Comes before the job ends, since a call that waits for that job could abort QEMU.
    fn take_disks_back(&mut self) -> Flow {
        if self.ask(Question::AbortsOnInactiveDisks)? && self.status()? != Status::Other {
            self.calls([Call::AllowResume, Call::ForestallAbort])?;
        }
        Ok(())
    }

    /// Once the link is back, any change to it is an operator's.
    fn restore_autostart(&mut self, by_link: bool) -> Flow {
        if !self.ledger.is_stamped {
            return Ok(());
        }
        self.calls([Call::RestoreAutostart { by_link }, Call::Record(Entry::Stamped(false))])
    }
}

/// What the goals share.
impl Attempt<'_> {
    /// Makes sure of a connection on which the job, if libvirtd still has it, can be ended.
    fn join(&mut self) -> Flow {
        if self.is_alive && self.job == Job::Lost {
            self.call(Call::Rejoin)?;
        }
        require(self.is_alive, Refusal::Exited)
    }

    fn is_suspended_under_job(&mut self) -> Flow<bool> {
        Ok(self.ask(Question::IsPausedUnderJob)? && !self.is_left_to_libvirt)
    }

    fn note_suspend(&mut self) -> Flow {
        if self.ledger.is_suspended
            || self.ask(Question::HasStoppedItself)?
            || self.ask(Question::IsForced)?
        {
            return Ok(());
        }
        self.call(Call::Record(Entry::Suspended(true)))
    }

    /// libvirt resumes a suspended guest as its stream fails, and then keeps no trace of the suspend.
    fn note_logged_suspend(&mut self) -> Flow {
        if self.ledger.is_streamed && self.ask(Question::HasLoggedSuspend)? {
            self.note_suspend()?;
        }
        Ok(())
    }

    fn is_paused_for_move(&self, state: State) -> bool {
        match state {
            State::Paused(Migration) => true,
            State::Paused(User) => self.ledger.stays_paused,
            // QEMU's stream has sent a guest that fell asleep all the same.
            State::Asleep => self.ledger.is_streamed,
            _ => false,
        }
    }

    fn may_run_elsewhere(&self) -> bool {
        matches!(self.ledger.pause, Pause::Saved | Pause::Broken)
    }

    fn answer(&mut self, call: Call) -> Flow<Answer> {
        require(self.is_alive || !call.needs_qemu(), Refusal::Exited)?;
        let &(answer, _) = self.turns.get(self.turn + 1).ok_or(Next::Call(call))?;
        self.turn += 1;
        if matches!(answer, Answer::Failed) { Err(Next::Failed(self.turn)) } else { Ok(answer) }
    }

    fn call(&mut self, call: Call) -> Flow {
        self.answer(call).map(drop)
    }

    fn calls<const N: usize>(&mut self, calls: [Call; N]) -> Flow {
        calls.into_iter().try_for_each(|call| self.call(call))
    }

    fn record(&mut self, pause: Pause) -> Flow {
        self.call(Call::Record(Entry::Pause(pause)))
    }

    fn ask(&mut self, question: Question) -> Flow<bool> {
        self.confirms(Call::Ask(question))
    }

    fn confirms(&mut self, call: Call) -> Flow<bool> {
        let Answer::Is(holds) = self.answer(call)? else { unreachable!("{call:?} says yes or no") };
        Ok(holds)
    }

    fn state(&mut self) -> Flow<State> {
        let Answer::State(state) = self.answer(Call::GetState)? else { unreachable!() };
        Ok(state)
    }

    fn status(&mut self) -> Flow<Status> {
        let Answer::Status(status) = self.answer(Call::GetStatus)? else { unreachable!() };
        Ok(status)
    }
}
