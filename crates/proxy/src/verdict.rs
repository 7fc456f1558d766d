//! What a poll of a domain's job is told. Nothing here does I/O.
//!
//! Nova goes by its polls alone, and each kind of answer is an order:
//!
//! ```text
//!   COMPLETED, or the error "not running" or "no domain"   record the destination, delete the source's files
//!   FAILED or CANCELLED                                    destroy the destination's guest, delete its files
//!   NONE, once the call has returned                       one of those two, by whether the domain is active
//!   any other error                                        put the server in ERROR, delete nothing
//! ```
//!
//! So libvirtd's own answer is passed on only if it orders nothing, and an order needs a move whose end
//! shows it to be safe. See `journal/what-the-proxy-tells-nova.md`.

use decant_api::proxy::{Outcome, Whereabouts};

use crate::job::Status;

/// A `virDomainJobType`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobType {
    None = 0,
    Unbounded = 2,
    Completed = 3,
    Failed = 4,
    Cancelled = 5,
}

/// What libvirtd has answered to the same poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Libvirtd {
    /// The domain is active, and has no job.
    Idle,
    /// It has a job under way.
    Busy,
    /// It has a job that has just ended, which may be anybody's.
    Ending,
    ShutOff,
    Undefined,
    /// Any other error, such as a refusal of the caller, or libvirtd's death.
    Failed,
}

/// What the proxy knows of the poller's call for that domain.
pub enum Known {
    /// There is none. Nova's first poll comes before its call.
    NoCall,
    /// The proxy has refused it, perhaps because another caller is moving the guest.
    Refused,
    /// The domain's move is another caller's.
    Watched(Status),
    /// The call is open, or its move stands in for a libvirtd that has died.
    Open(Status),
    /// The call has returned, so the poll may also be the first of the domain's next move.
    Returned {
        status: Status,
        /// Whether an earlier poll has been told of its end.
        is_told: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// libvirtd's answer, as it is.
    Libvirtds,
    Job(JobType),
    /// An error that orders nothing.
    Undecided,
}

impl Known {
    /// The figures of the move, or zeros.
    pub fn into_status(self) -> Status {
        match self {
            Self::Watched(status) | Self::Open(status) | Self::Returned { status, .. } => status,
            Self::NoCall | Self::Refused => Status::default(),
        }
    }
}

impl Verdict {
    /// Whether Nova polls no more after it.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Libvirtds | Self::Job(JobType::None | JobType::Unbounded))
    }
}

pub fn decide(libvirtd: Libvirtd, known: &Known) -> Verdict {
    use Libvirtd::*;
    let has_no_qemu = matches!(libvirtd, ShutOff | Undefined);
    match known {
        Known::Open(status) | Known::Returned { status, .. } if status.outcome.is_some() => {
            let end = of_end(status);
            let is_rollback = matches!(end, Verdict::Job(JobType::Failed | JobType::Cancelled));
            let is_due = match known {
                Known::Returned { is_told: true, .. } => has_no_qemu,
                // A copy that is active here would turn libvirtd's NONE into a rollback.
                Known::Returned { .. } if status.outcome != Some(Outcome::Completed) => {
                    let is_held = status.progress.is_held && libvirtd == Busy;
                    has_no_qemu || is_held || !is_rollback && libvirtd != Failed
                }
                Known::Returned { .. } => has_no_qemu,
                _ => true,
            };
            if is_due { end } else { decide(libvirtd, &Known::NoCall) }
        }
        Known::Watched(_) if has_no_qemu || libvirtd == Failed => decide(libvirtd, &Known::Refused),
        Known::Open(status) | Known::Returned { status, .. } | Known::Watched(status) => {
            match libvirtd {
                // libvirt's own figures cover the disks too.
                Busy if status.progress.is_streamed => Verdict::Libvirtds,
                Idle | Busy if !status.has_begun => Verdict::Libvirtds,
                _ => Verdict::Job(JobType::Unbounded),
            }
        }
        Known::NoCall | Known::Refused => match (libvirtd, known) {
            (Idle | Busy | Failed, _) => Verdict::Libvirtds,
            // Nova polls on, until its call has failed.
            (Ending, _) | (ShutOff, Known::NoCall) => Verdict::Job(JobType::None),
            (ShutOff | Undefined, _) => Verdict::Undecided,
        },
    }
}

/// The order that is safe after a move's end.
pub fn of_end(status: &Status) -> Verdict {
    Verdict::Job(match (&status.outcome, status.progress.whereabouts) {
        (None, _) => JobType::Unbounded,
        (Some(Outcome::Completed), _) => JobType::Completed,
        (Some(Outcome::Cancelled), _) => JobType::Cancelled,
        // The call has failed, but the server must stay with its newest disks.
        (Some(Outcome::Failed(_)), Whereabouts::Destination) if status.copies_disks => {
            JobType::Completed
        }
        (Some(Outcome::Failed(_)), Whereabouts::Source | Whereabouts::Destination) => {
            JobType::Failed
        }
        (Some(Outcome::Failed(_)), Whereabouts::Unknown) => return Verdict::Undecided,
    })
}

#[cfg(test)]
mod tests {
    use decant_api::proxy::Progress;

    use super::*;

    fn statuses() -> Vec<Status> {
        let mut all = Vec::new();
        let failed = Some(Outcome::Failed(String::new()));
        for outcome in [None, Some(Outcome::Completed), Some(Outcome::Cancelled), failed] {
            for whereabouts in [Whereabouts::Source, Whereabouts::Destination, Whereabouts::Unknown]
            {
                for bits in 0..16 {
                    let [is_held, is_streamed, has_begun, copies_disks] =
                        [1, 2, 4, 8].map(|bit| bits & bit != 0);
                    let progress =
                        Progress { whereabouts, is_held, is_streamed, ..Progress::default() };
                    let outcome = outcome.clone();
                    all.push(Status {
                        progress,
                        outcome,
                        has_begun,
                        copies_disks,
                        ..Status::default()
                    });
                }
            }
        }
        all
    }

    /// Every input, against what Nova then deletes.
    #[test]
    fn no_answer_has_nova_delete_the_newest_copy() {
        use Libvirtd::*;
        for status in &statuses() {
            let has_failed = matches!(status.outcome, Some(Outcome::Failed(_)));
            let is_at = |place| has_failed && status.progress.whereabouts == place;
            let has_left =
                status.outcome == Some(Outcome::Completed) || is_at(Whereabouts::Destination);
            let may_roll_back = status.outcome == Some(Outcome::Cancelled)
                || is_at(Whereabouts::Source)
                || is_at(Whereabouts::Destination) && !status.copies_disks;
            for (known, is_own) in [
                (Known::NoCall, false),
                (Known::Refused, false),
                (Known::Watched(status.clone()), false),
                (Known::Open(status.clone()), true),
                (Known::Returned { status: status.clone(), is_told: false }, true),
                (Known::Returned { status: status.clone(), is_told: true }, true),
            ] {
                for libvirtd in [Idle, Busy, Ending, ShutOff, Undefined, Failed] {
                    let is_safe = match decide(libvirtd, &known) {
                        Verdict::Libvirtds => matches!(libvirtd, Idle | Busy | Failed),
                        Verdict::Job(JobType::Completed) => is_own && has_left,
                        Verdict::Job(JobType::Failed | JobType::Cancelled) => {
                            is_own && may_roll_back
                        }
                        Verdict::Job(JobType::None | JobType::Unbounded) | Verdict::Undecided => {
                            true
                        }
                    };
                    assert!(is_safe, "{libvirtd:?} {status:?}");
                }
            }
        }
    }
}
