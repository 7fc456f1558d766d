//! The passages that have ended, as this host reports them.
//!
//! Only a certain end is listed, so that no controller tries to steer or repair a move that libvirt makes.

use std::collections::VecDeque;

use decant_api::{Failure, FailureKind, Mark, Migration, MigrationEngine, Milestone};
use decant_api::{Phase, Stats, VmOutcome};
use decant_domain::passthrough::Record;
use parking_lot::Mutex;

use crate::epochs::now_ms;

const LENGTH: usize = 256;

const FAILED: &str = "libvirt's own migration has not completed; its caller was told why";

static ENDED: Mutex<VecDeque<Migration>> = Mutex::new(VecDeque::new());

pub fn list() -> VecDeque<Migration> {
    ENDED.lock().clone()
}

/// Notes a passage whose guest `has_moved`, or else has stayed here.
pub(super) fn note(record: &Record, source: &str, has_moved: bool) {
    // A controller would refuse the whole report for any other.
    let is_showable = |name: &str| name.len() <= 255 && !name.contains(char::is_control);
    let is_valid = is_showable(&record.name)
        && is_showable(&record.destination)
        && record.destination != source;
    let Some(began_ms) = record.began_ms.filter(|_| is_valid) else { return };
    let (kind, vm_outcome) = (FailureKind::Host, VmOutcome::Stayed);
    let times = [(Milestone::Started, began_ms), (Milestone::Ended, now_ms().max(began_ms))];
    let mut ended = ENDED.lock();
    ended.push_front(Migration {
        id: record.id,
        vm: record.name.clone(),
        epoch: began_ms,
        source: source.into(),
        destination: record.destination.clone(),
        parameters: Default::default(),
        engine: MigrationEngine::Libvirt,
        phase: if has_moved { Phase::Completed } else { Phase::Failed },
        failure: (!has_moved).then(|| Failure { kind, vm_outcome, message: FAILED.into() }),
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
