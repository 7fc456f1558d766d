//! The step that a new agent starts from.
//!
//! Each step is written twice: to the attempt's record, and to a [`Marker`] that lives and dies with
//! the guest's RAM. A record can be rolled back under a live guest, by restoring a backup for
//! instance, and a source would then resume a guest that it had handed over. A marker cannot be older
//! than its guest.

use decant_protocol::handover::destination::Step as Destination;
use decant_protocol::handover::source::Step as Source;
use decant_sabotage::Sabotage;

use crate::LocalState;

/// A step of the handover, on either side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// This host is the source.
    Source(Source),
    /// This host is the destination.
    Destination(Destination),
}

/// The latest step of the latest attempt that began on one copy of a VM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Marker {
    /// The attempt's epoch.
    pub epoch: u64,
    /// The step that the attempt has reached on this host.
    pub step: Step,
}

/// What a new agent finds where a record says that the guest's RAM is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ram {
    /// The RAM has been removed.
    Gone,
    /// The RAM is there, with no marker.
    Unmarked,
    /// The RAM is there, with this marker.
    Marked(Marker),
}

impl Step {
    const DESTINATION: u8 = 0x10;

    /// The step as it is stored. On either side, a later step has a higher byte.
    pub fn byte(self) -> u8 {
        match self {
            Self::Source(step) => step as u8,
            Self::Destination(step) => step as u8 | Self::DESTINATION,
        }
    }

    /// The inverse of [`byte`](Self::byte).
    pub fn from_byte(byte: u8) -> Option<Self> {
        let sources = Source::ALL.map(Self::Source);
        let destinations = Destination::ALL.map(Self::Destination);
        sources.into_iter().chain(destinations).find(|step| step.byte() == byte)
    }
}

/// The step that the attempt of this `epoch` has reached, which is at least the `recorded` one.
pub fn latest_step(epoch: u64, recorded: Step, ram: Ram) -> Step {
    match (ram, recorded) {
        _ if Sabotage::OldRecordTrusted.is_on() => recorded,
        (Ram::Marked(marker), _) if marker.epoch == epoch => {
            std::cmp::max_by_key(recorded, marker.step, |step| step.byte())
        }
        // A later attempt began on this copy, so the guest had arrived.
        (Ram::Marked(marker), Step::Destination(step))
            if marker.epoch > epoch && !step.is_over() =>
        {
            Step::Destination(Destination::Completed)
        }
        // The attempt has ended since, and the guest may have arrived whole and moved on.
        (Ram::Gone, Step::Destination(Destination::Running)) => {
            Step::Destination(Destination::Unknown)
        }
        _ => recorded,
    }
}

/// What becomes of a live copy whose attempt has lost its record, and with it the peer's address.
/// A copy that this leaves [`LocalState::Running`] may be paused, and must be resumed.
pub fn without_record(marked: Option<Step>) -> LocalState {
    match marked {
        Some(Step::Source(Source::Precopy | Source::Pausing | Source::Stayed))
        | Some(Step::Destination(Destination::Completed)) => LocalState::Running,
        Some(Step::Source(Source::Committed | Source::InDoubt)) | None => LocalState::Held,
        Some(Step::Source(Source::Lost))
        | Some(Step::Destination(Destination::Running | Destination::Lost)) => LocalState::Dead,
        Some(Step::Source(Source::Completed) | Step::Destination(_)) => LocalState::Gone,
    }
}

/// How a source's agent has failed, as the guard of its attempt sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Absence {
    /// It may yet go on from where it was.
    Silent,
    /// Its process has ended.
    Dead,
}

/// Whether a guard that finds this marker may change it to `Stayed`, and resume the guest.
///
/// The guard's change and the commit are each a compare-and-swap on the marker, so only one of them
/// can follow `Pausing`. A silent agent in precopy would write `Pausing` over the guard's change.
pub fn guard_may_resume(marked: Step, absence: Absence) -> bool {
    match marked {
        Step::Source(Source::Pausing | Source::Stayed) => true,
        Step::Source(Source::Precopy) => absence == Absence::Dead,
        _ => false,
    }
}

/// Whether a source that finds this marker may change it to `Committed`.
pub fn may_commit(marked: Step) -> bool {
    marked == Step::Source(Source::Pausing)
}

/// The step that a committed source starts from if its guest is gone, and the destination has `ended`
/// so. With no process to vouch for it the record may be an old one, so only these two words count.
pub fn without_guest(ended: Option<Destination>) -> Source {
    match ended {
        Some(Destination::Completed) => Source::Completed,
        Some(Destination::Lost) => Source::Lost,
        _ => Source::Committed,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_arrival_was_completed_if_a_later_attempt_began_on_its_copy() {
        let rewound = Step::Destination(Destination::Running);
        let marked = |epoch, step| Ram::Marked(Marker { epoch, step });
        assert_eq!(latest_step(7, rewound, marked(7, rewound)), rewound);
        assert_eq!(
            latest_step(7, rewound, marked(8, Step::Source(Source::Precopy))),
            Step::Destination(Destination::Completed)
        );
    }
}
