//! The passages that have ended, as this host reports them.
//!
//! One that is under way is not listed. No controller could steer it, or end it if this host were lost.

use std::collections::VecDeque;

use decant_api::{Failure, FailureKind, Mark, Migration, MigrationEngine, Milestone};
use decant_api::{Phase, Stats, VmOutcome};
use decant_domain::passthrough::{Fate, Record};
use parking_lot::Mutex;

use crate::epochs::now_ms;

const LENGTH: usize = 256;

const FAILED: &str = "libvirt's own migration has not completed; its caller was told why";
const ENDED_HERE: &str = "the guest's QEMU has ended in libvirt's own migration";
const UNKNOWN: &str = "libvirt's own migration has ended, and its destination does not show the \
                       guest; any copy that is paused here awaits `decant vm resolve --local`";

static ENDED: Mutex<VecDeque<Migration>> = Mutex::new(VecDeque::new());

pub fn list() -> VecDeque<Migration> {
    ENDED.lock().clone()
}

/// Notes how a passage has ended. It may be repeated, and only a doubt gives way to another end.
pub(super) fn note(record: &Record, source: &str, fate: Fate) {
    // A controller would refuse the whole report for any other.
    let is_showable = |name: &str| name.len() <= 255 && !name.contains(char::is_control);
    let is_valid = is_showable(&record.name)
        && is_showable(&record.destination)
        && record.destination != source;
    let Some(began_ms) = record.began_ms.filter(|_| is_valid) else { return };
    let times = [(Milestone::Started, began_ms), (Milestone::Ended, now_ms().max(began_ms))];
    let mut ended = ENDED.lock();
    if fate != Fate::InDoubt {
        let doubt = failure(Fate::InDoubt);
        ended.retain(|it| it.id != record.id || it.failure != doubt);
    }
    if ended.iter().any(|it| it.id == record.id) {
        return;
    }
    ended.push_front(Migration {
        id: record.id,
        vm: record.name.clone(),
        epoch: began_ms,
        source: source.into(),
        destination: record.destination.clone(),
        parameters: Default::default(),
        engine: MigrationEngine::Libvirt,
        phase: if fate == Fate::Moved { Phase::Completed } else { Phase::Failed },
        failure: failure(fate),
        resume_error: None,
        warning: None,
        stalled_s: None,
        stall_cause: None,
        timeline: times.map(|(milestone, ms)| Mark { milestone, at_us: ms * 1000 }).into(),
        stats: Stats { lacks_source_counts: true, ..Stats::default() },
        stream_addresses: Vec::new(),
        channels: Default::default(),
    });
    ended.truncate(LENGTH);
}

fn failure(fate: Fate) -> Option<Failure> {
    let (kind, vm_outcome, message) = match fate {
        Fate::Moved => return None,
        Fate::Stayed => (FailureKind::Host, VmOutcome::Stayed, FAILED),
        Fate::Lost => (FailureKind::GuestExited, VmOutcome::Lost, ENDED_HERE),
        Fate::InDoubt => (FailureKind::PeerLost, VmOutcome::InDoubt, UNKNOWN),
    };
    Some(Failure { kind, vm_outcome, message: message.into() })
}
