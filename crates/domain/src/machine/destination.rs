//! A destination, from the source's commit until libvirt has the domain back.
//!
//! ```text
//!                      job open, no definition, starts blocked
//!   WAITING ────────────────────────────────────────────────────────── QEMU ends ──▶ UNUSED
//!      │ record FinishBegun, Finish                                                    ▲
//!      ▼                                                                               │
//!   FINISHED   paused and defined; anyone can resume, save or migrate it               │
//!      │ │ │                                                                           │
//!      │ │ └─ a check fails ──▶ offered back ──▶ killed ─┐      ┌─ proof of no use ────┘
//!      │ └─── QEMU ends ─────────────────────────────────┴──────┼─ nothing tells ──▶ IN DOUBT
//!      │ checks pass, or proof that it has run                  └─ someone used it ─┐
//!      │ sync "it may have run", record MayHaveRun                                  │
//!      ▼                                                                            │
//!   TAKEN ── Resume ─┬─ QEMU refuses decant's first: record HasNotRun ──▶ FINISHED  │
//!      │             ▼                                                              │
//!      │          RESUMED   starts allowed, record Resumed ◀────────────────────────┘
//!      │             │ last page
//!      │             ▼
//!      ├─ paused ─▶ SETTLED   the definition is on the disk, with its autostart
//!      └─ QEMU ends ──▶ LOST
//!
//!   at the end    the source      the definition    a start here
//!   UNUSED        resumes         is withdrawn      as before the move
//!   IN DOUBT      is held         stays             waits for a verdict
//!   LOST          is discarded    stays             waits for a verdict, unless the guest was seen to run
//!   SETTLED       is discarded    stays             is allowed
//! ```
//!
//! The capitals are states of the [`Ledger`] and of QEMU. A [`Step`] is only a place in one attempt at a
//! [`Goal`], and is not recorded: every attempt, a new agent's too, begins at [`Step::Start`].
//!
//! Three rules hold throughout (`journal/finish-is-the-handover.md`). A guest goes back to its source only on
//! proof that it never ran here. Its checks and its resume are skipped only on proof that it has run: the
//! trace of someone's attempt is none. And no state of libvirt's proves that it has run, unless the ledger
//! says that it could have.
//!
//! A kill may run beside a resume. So a runner must read the [`Facts`], call [`next`] and make any
//! [`Call::Record`] under one lock: then no guest becomes this host's after a kill has said that it is not.

use std::ops::ControlFlow::{self, Break, Continue};

use decant_libvirt::{PauseReason, State};
use decant_sabotage::Sabotage;

use super::evidence::Use;
use super::{Entry, Evidence, Fault, Ledger, is_planted};
use crate::End;

/// What the engine or the agent wants. Each may be attempted again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Goal {
    /// A new agent records what became of a guest whose QEMU has ended.
    Recover,
    /// The source has committed.
    Resume,
    /// The guest has all its pages, or has shut down.
    Define,
    /// The move has failed. Afterwards the ledger says whether the guest [never ran](Ledger::post_mortem).
    Kill,
    /// The engine has finished with the domain.
    Conclude(End),
}

/// How an attempt ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Done,
    /// It has failed for now.
    Retry,
    /// The guest has provably never run here, and cannot for now. Its source may ask for it.
    Offered,
    /// The move's QEMU has ended.
    Exited,
    /// Someone has migrated the guest on, perhaps with no definition, so the source must keep its own.
    MovedOn,
}

/// What costs no call to find out, and so is read before each decision.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Facts {
    pub ledger: Ledger,
    /// Whether the move's QEMU lives.
    pub is_alive: bool,
    /// Whether that QEMU has ended by a migration to a third host.
    pub has_moved_on: bool,
    /// Whether this agent has the connection that made the Prepare call.
    pub has_job: bool,
    /// Whether QEMU has refused to resume the guest for too long.
    pub is_refusal_overdue: bool,
}

/// One thing for a runner to do. It answers [`Answer::Done`], unless it fails or this says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Call {
    Record(Entry),
    /// Opens the connection for the calls that follow.
    Connect,
    /// Answers [`Answer::State`].
    GetState,
    /// Answers [`Answer::Evidence`], and never fails.
    Look,
    /// Answers [`Answer::IsIncoming`] from libvirtd's status file, and never fails. With no start blocker
    /// the answer is no, since a start could follow it.
    ReadJob,
    /// Subscribes to the domain's events if they were lost, and notes the gap.
    FollowEvents,
    /// Notes that nothing has happened in that gap.
    CloseGap,
    /// Waits for any call that is under way on the domain.
    AwaitMonitor,
    /// Answers [`Answer::AreActive`]: whether QEMU says that it has taken all its disks over. It refuses a
    /// resume only if it cannot. A QEMU before 10.0 does not say.
    AskDisks,
    /// Notes on the disk whether the guest `may_run` here. A yes is synced, and outlasts the move.
    Remember {
        may_run: bool,
    },
    /// Ends the job that protects a guest in postcopy, and opens none until the attempt is over.
    LiftProtection,
    /// Gives the disks their names, and makes way for the definition.
    ReadyFinish,
    /// Has libvirtd keep the job if the agent dies.
    KeepJob,
    /// Leaves the guest paused and defined. It uses up the job's connection.
    Finish,
    /// Fails unless a guest that has yet to run may do so here.
    Check,
    /// Gives QEMU the guest's pending reboot, and holds its watchdog back. [`Self::Check`] does that too.
    CarryEvents,
    Resume,
    /// Wakes a guest that has arrived asleep, and repeats its lost interrupts.
    Wake,
    /// Takes the note of doubt away, and lowers the start blocker.
    AllowStarts,
    /// Dooms QEMU, and does not wait. A gentle signal lets it close its images first.
    Signal {
        is_gentle: bool,
    },
    /// Kills QEMU, and waits for its end. One that was signalled gets a moment first.
    Kill {
        is_signalled: bool,
    },
    /// Waits for libvirt to notice that end.
    AwaitCleanup,
    /// Ends every job that the move has on the domain, for good.
    EndJobs,
    /// Keeps the copies of the disks, or removes them.
    ConcludeDisks {
        keeps: bool,
    },
    /// Takes the definition back.
    Withdraw,
    /// Puts the definition and the checkpoints on the disk, with no autostart.
    Keep,
    /// Puts the definition on the disk, with its autostart and checkpoints.
    Settle,
    /// Forgets the notes that keep this host's own definition from starting.
    ForgetNotes,
    /// Lowers the blocker unless a note needs it, and leaves the domain to libvirt.
    HandBack {
        runs: bool,
    },
}

/// What the last call has given.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Answer {
    Done,
    Failed(Fault),
    State(State),
    Evidence(Evidence),
    IsIncoming(bool),
    AreActive(bool),
}

/// A [call](Self::call), and why it is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Start,

    // An earlier attempt may have resumed the guest.
    Reconnect,
    Recheck,
    Reconsider,
    Reprobe,

    Lift,
    ReadyFinish,
    KeepJob,
    NoteFinish,
    Finish,
    Connect,

    // The job is gone, with an earlier attempt or agent.
    Rejoin,
    Follow,
    LookForJob,
    AwaitMonitor,
    ObserveForSeal,
    LookForSeal,
    CloseGap,

    Observe,
    Judge(State),
    /// Someone has tried to resume the guest.
    Probe(State),
    Check,
    RememberRun,
    Admit,
    /// Someone else has used the guest.
    Adopt {
        runs: bool,
    },
    CarryEvents {
        runs: bool,
    },

    Resume {
        is_first: bool,
    },
    BreakSeal {
        may_take_back: bool,
    },
    AfterRefusal {
        may_take_back: bool,
    },
    TakeBack,
    ForgetRun,
    Wake,
    /// Someone else, or an earlier release, may have resumed the guest.
    RememberLate,
    AllowStarts,
    NoteResumed,

    // The guest cannot run here.
    GiveBack(Fault),
    Signal {
        is_gentle: bool,
        needs_proof: bool,
    },
    ReadJob,
    NoteNeverFinished,

    Kill {
        is_signalled: bool,
    },
    AwaitCleanup,
    LookBeforeWithdrawal,
    WithdrawUnused,
    /// QEMU has ended, and decant has not resumed its guest.
    Weigh,
    NoteUnused,
    NoteUsed,

    EndJobs,
    AwaitLastCleanup,
    Claim,
    ConcludeDisks {
        keeps: bool,
    },
    ConnectToDefine,
    WithdrawMovedOn,
    Settle,
    NoteSettled,
    Keep,
    Withdraw,
    ForgetNotes,
    HandBack {
        runs: bool,
    },
}

impl Step {
    /// # Panics
    /// For [`Self::Start`], which [`next`] never gives.
    pub fn call(self) -> Call {
        use Step::*;
        match self {
            Start => unreachable!("an attempt starts only once"),
            Reconnect | Connect | Rejoin | ConnectToDefine => Call::Connect,
            Recheck | ObserveForSeal | Observe | AfterRefusal { .. } => Call::GetState,
            Reconsider | LookForJob | LookForSeal | Judge(_) | GiveBack(_) => Call::Look,
            LookBeforeWithdrawal | Weigh => Call::Look,
            NoteFinish => Call::Record(Entry::FinishBegun),
            Admit | Adopt { .. } | NoteUsed => Call::Record(Entry::MayHaveRun),
            BreakSeal { .. } => Call::Record(Entry::SealBroken),
            TakeBack => Call::Record(Entry::HasNotRun),
            NoteResumed => Call::Record(Entry::Resumed),
            NoteNeverFinished | NoteUnused => Call::Record(Entry::Unused),
            NoteSettled => Call::Record(Entry::Settled),
            AllowStarts | Claim => Call::AllowStarts,
            AwaitCleanup | AwaitLastCleanup => Call::AwaitCleanup,
            WithdrawUnused | WithdrawMovedOn | Withdraw => Call::Withdraw,
            Probe(_) | Reprobe => Call::AskDisks,
            RememberRun | RememberLate => Call::Remember { may_run: true },
            ForgetRun => Call::Remember { may_run: false },
            Lift => Call::LiftProtection,
            ReadyFinish => Call::ReadyFinish,
            KeepJob => Call::KeepJob,
            Finish => Call::Finish,
            Follow => Call::FollowEvents,
            AwaitMonitor => Call::AwaitMonitor,
            CloseGap => Call::CloseGap,
            Check => Call::Check,
            CarryEvents { .. } => Call::CarryEvents,
            Resume { .. } => Call::Resume,
            Wake => Call::Wake,
            Signal { is_gentle, .. } => Call::Signal { is_gentle },
            ReadJob => Call::ReadJob,
            Kill { is_signalled } => Call::Kill { is_signalled },
            EndJobs => Call::EndJobs,
            ConcludeDisks { keeps } => Call::ConcludeDisks { keeps },
            Settle => Call::Settle,
            Keep => Call::Keep,
            ForgetNotes => Call::ForgetNotes,
            HandBack { runs } => Call::HandBack { runs },
        }
    }
}

/// The step after `step`, whose call has given `answer`. An attempt begins with [`Step::Start`] and
/// [`Answer::Done`].
pub(crate) fn next(
    goal: Goal,
    step: Step,
    answer: Answer,
    facts: Facts,
) -> ControlFlow<Outcome, Step> {
    use Answer::{Done, Failed};
    use Step::*;
    let Facts { ledger, is_alive, .. } = facts;
    let is_paused_for_good = ledger.stays_paused || ledger.has_resumed;
    // Finish may have let anyone at a guest whose QEMU has ended since.
    let is_unweighed = !is_alive && ledger.has_finish_begun && !ledger.may_have_run;
    let after_kill = match goal {
        Goal::Resume => Break(Outcome::Exited),
        Goal::Conclude(_) => Continue(EndJobs),
        Goal::Recover | Goal::Kill | Goal::Define => Break(Outcome::Done),
    };
    let conclude_disks = |end| ConcludeDisks {
        keeps: end == End::Runs || ledger.may_have_run || ledger.has_finish_begun,
    };
    let after_define = |outcome| match goal {
        Goal::Conclude(end) => Continue(HandBack { runs: end == End::Runs && is_alive }),
        _ => Break(outcome),
    };

    Continue(match (step, answer) {
        (Start, _) => match goal {
            Goal::Recover if is_unweighed => Weigh,
            Goal::Recover => return Break(Outcome::Done),
            Goal::Resume if !is_alive => return Break(Outcome::Exited),
            Goal::Resume if !ledger.may_have_run => Lift,
            Goal::Resume if is_paused_for_good => return Break(Outcome::Done),
            Goal::Resume => Reconnect,
            Goal::Define | Goal::Conclude(End::Runs) => Claim,
            Goal::Kill | Goal::Conclude(_) => Kill { is_signalled: false },
        },

        // The protection stays meanwhile, or a change that waits for an earlier agent's job would get in.
        (Reconnect, Done) => Recheck,
        (Recheck, Answer::State(State::Running)) => Wake,
        (Recheck, Answer::State(_)) => Reconsider,
        (Reconsider, Answer::Evidence(seen)) => match seen.verdict(ledger) {
            Use::Seen => RememberLate,
            Use::Tried => Reprobe,
            Use::Never | Use::Unknown => Lift,
        },
        (Reprobe, Answer::AreActive(true)) => RememberLate,
        (Reprobe, Answer::AreActive(false)) => Lift,

        // The domain's handle may mean a later QEMU by now.
        (Lift | Check | RememberRun | Admit, Done) if !is_alive => return Break(Outcome::Exited),
        (Lift, Done) if ledger.may_have_run => Resume { is_first: false },
        (Lift, Done) if facts.has_job => ReadyFinish,
        (Lift, Done) => Rejoin,

        (ReadyFinish, Done) => KeepJob,
        (KeepJob, _) if !is_alive => GiveBack(Fault::Refused),
        // A libvirt before 9.0 cannot keep a job.
        (KeepJob, Done | Failed(Fault::Refused | Fault::Busy)) => NoteFinish,
        (KeepJob, Failed(Fault::Lost)) if is_planted(Sabotage::StateProvesRun) => NoteFinish,
        (NoteFinish, Done) => Finish,
        // Perhaps only the reply is lost. To give the guest back now would spoil its bitmaps.
        (Finish, Done | Failed(Fault::Lost)) => Connect,
        (Connect, Done) => Observe,

        // The events vouch for the guest only if the job or the seal covers their gap.
        (Rejoin, Done) => Follow,
        (Follow, Done) => LookForJob,
        (LookForJob, Answer::Evidence(seen)) if seen.is_incoming => CloseGap,
        // A resume that is under way has yet to break the seal.
        (LookForJob, Answer::Evidence(_)) => AwaitMonitor,
        (AwaitMonitor, Done) => ObserveForSeal,
        // A libvirtd that has died in a resume has left the seal intact, on a guest that is not paused.
        (ObserveForSeal, Answer::State(State::Paused(PauseReason::User))) => LookForSeal,
        (LookForSeal, Answer::Evidence(seen)) if seen.seal(ledger) == Some(true) => CloseGap,
        (ObserveForSeal, Answer::State(_))
        | (LookForSeal, Answer::Evidence(_))
        | (CloseGap, Done) => Observe,

        (Observe, Answer::State(state)) if proves_a_run(state, ledger) => {
            Adopt { runs: state == State::Running }
        }
        (Observe, Answer::State(state)) => Judge(state),
        (Judge(_), Answer::Evidence(seen)) if seen.verdict(ledger) == Use::Seen => {
            Adopt { runs: false }
        }
        (Judge(state), Answer::Evidence(seen)) if seen.verdict(ledger) == Use::Tried => {
            Probe(state)
        }
        (Probe(_), Answer::AreActive(true)) => Adopt { runs: false },
        (Probe(State::Paused(PauseReason::User)), Answer::AreActive(false)) => Check,
        (Judge(State::Paused(PauseReason::User)), Answer::Evidence(seen))
            if ledger.has_finish_begun && !seen.is_incoming =>
        {
            Check
        }
        (Judge(_), Answer::Evidence(_)) | (Probe(_), Answer::AreActive(false)) => {
            GiveBack(Fault::Refused)
        }
        (Check, Done) => RememberRun,
        (RememberRun, Done) => Admit,
        (Admit, Done) if is_paused_for_good => return Break(Outcome::Done),
        (Admit, Done) => Resume { is_first: true },
        (
            ReadyFinish | KeepJob | NoteFinish | Finish | Connect | Rejoin | AwaitMonitor
            | ObserveForSeal | Observe | Check | RememberRun | Admit,
            Failed(fault),
        ) => GiveBack(fault),

        // A resume that QEMU refuses breaks the seal too.
        (Resume { is_first }, Failed(fault)) => {
            BreakSeal { may_take_back: is_first && fault == Fault::Refused }
        }
        (BreakSeal { may_take_back }, Done) => AfterRefusal { may_take_back },
        (AfterRefusal { .. }, Answer::State(state)) if proves_a_run(state, ledger) => Wake,
        // A disk is locked, most likely, and perhaps by a source that someone has resumed.
        (AfterRefusal { may_take_back: true }, Answer::State(State::Paused(PauseReason::User)))
            if is_alive =>
        {
            TakeBack
        }
        (TakeBack, Done) => ForgetRun,
        (ForgetRun, _) if facts.is_refusal_overdue => GiveBack(Fault::Refused),
        (AfterRefusal { .. } | TakeBack | ForgetRun, _) => return Break(Outcome::Retry),

        (Adopt { runs }, Done) => CarryEvents { runs },
        // Nothing may hold up a guest that someone else has resumed.
        (Resume { .. }, Done) | (CarryEvents { runs: true }, _) => Wake,
        (Wake | NoteUsed, Done) | (CarryEvents { runs: false }, _) => RememberLate,
        (RememberLate, _) => AllowStarts,
        (AllowStarts, Done) => NoteResumed,
        (NoteResumed, Done) if goal == Goal::Resume && is_alive => return Break(Outcome::Done),

        (GiveBack(_), Answer::Evidence(seen)) if is_alive && !seen.is_incoming => {
            let is_unused = !seen.is_being_taken && seen.verdict(ledger) == Use::Never;
            return Break(if is_unused { Outcome::Offered } else { Outcome::Retry });
        }
        // A QEMU that has not got through Finish can never run. Finish may have opened its images, whose
        // bitmaps a kill would leave marked as in use.
        (GiveBack(fault), Answer::Evidence(seen)) => {
            let is_gentle = fault == Fault::Lost;
            Signal { is_gentle, needs_proof: is_gentle || !seen.is_watched() }
        }
        // With no events, nothing would tell later that the job was still open. It is read after the
        // signal, since a Finish that is under way may end at any moment.
        (Signal { needs_proof: true, .. }, Done) => ReadJob,
        (ReadJob, Answer::IsIncoming(true)) => NoteNeverFinished,
        (Signal { .. } | ReadJob | NoteNeverFinished, _) => Kill { is_signalled: true },

        (Kill { .. }, Done) if is_unweighed => AwaitCleanup,
        (Kill { .. }, Done) => return after_kill,
        // The definition goes first, since the source resumes its copy on hearing the outcome. If libvirtd
        // is away, the blocker must do until the conclusion.
        (AwaitCleanup, Done) => LookBeforeWithdrawal,
        (LookBeforeWithdrawal, Answer::Evidence(seen)) if seen.verdict(ledger) == Use::Never => {
            WithdrawUnused
        }
        (AwaitCleanup | LookBeforeWithdrawal | WithdrawUnused, _) => Weigh,
        (Weigh, Answer::Evidence(seen)) => match seen.verdict(ledger) {
            Use::Never => NoteUnused,
            Use::Seen => NoteUsed,
            Use::Tried | Use::Unknown => return after_kill,
        },
        // A copy that has failed has no record any more. What cannot be recorded stays in doubt.
        (NoteUnused | NoteUsed | NoteResumed, _) if !is_alive => return after_kill,

        (EndJobs, Done) => AwaitLastCleanup,
        (AwaitLastCleanup | Claim, Done) => match goal {
            Goal::Conclude(end) => conclude_disks(end),
            _ => ConnectToDefine,
        },
        (ConcludeDisks { .. }, Done) => ConnectToDefine,
        (ConnectToDefine, Done) => match goal {
            Goal::Conclude(_) if ledger.is_settled => return after_define(Outcome::Done),
            _ if facts.has_moved_on => WithdrawMovedOn,
            // A guest that runs comes here with no definition only if the handover's own record was lost.
            Goal::Define | Goal::Conclude(End::Runs) => Settle,
            // The VM is lost or in doubt. Its newest disks and variables may be here, so it stays defined.
            _ if ledger.may_have_run || ledger.has_finish_begun => Keep,
            _ => Withdraw,
        },
        (WithdrawMovedOn, Done) => return after_define(Outcome::MovedOn),
        (Settle, Done) => NoteSettled,
        (Withdraw, Done) => ForgetNotes,
        (Keep, Done) if is_planted(Sabotage::DoubtAllowsStarts) => ForgetNotes,
        (NoteSettled | Keep | ForgetNotes, Done) => return after_define(Outcome::Done),
        (HandBack { .. }, Done) => return Break(Outcome::Done),

        (_, Failed(_)) => return Break(Outcome::Retry),
        (step, answer) => unreachable!("{step:?} is never answered with {answer:?}"),
    })
}

/// Whether libvirt shows what only a guest that has run here can do.
fn proves_a_run(state: State, ledger: Ledger) -> bool {
    match state {
        State::Running | State::Asleep | State::Crashed | State::Paused(PauseReason::IoError) => {
            ledger.has_finish_begun
        }
        // libvirt says the first of any QEMU that it is ending.
        State::ShuttingDown | State::Unknown(_) => is_planted(Sabotage::StateProvesRun),
        State::Paused(_) | State::ShutOff { .. } => false,
    }
}
