//! Decides when a host may stop waiting for its peer after the commit. Silence between the two only
//! pauses a postcopy. It takes evidence to end one, and the controller is placed to have it.

use std::time::Duration;

use decant_api::agent::SourceLoss;
use decant_api::{Migration, MigrationId, Phase};
use decant_core::timeout::SourceState;

use super::record::{MoveRecord, Watch};
use crate::state::{Fleet, Repair};

/// After a stall of this many seconds, the latest report of a host that answers is newer than the stall.
const SETTLED_S: u64 = 10;

impl Fleet {
    /// The sources of paused postcopies whose agents do not answer. Their machines are to be probed.
    pub fn unreachable_sources(&self) -> impl Iterator<Item = (&str, std::net::SocketAddr)> {
        self.moves.open().filter(|it| paused(&it.destination).is_some()).filter_map(|it| {
            let host = self.hosts.get(&it.attempt.source).filter(|host| !host.reachable)?;
            Some((&*it.attempt.source, host.intent.address))
        })
    }

    /// Notes that a host's kernel has answered, whether or not its agent does.
    pub fn handle_machine_heard(&mut self, host: &str) {
        self.moves.for_each_open(|it| it.watch.has_answered |= it.attempt.source == host);
    }

    /// What to tell the hosts that wait for a peer in vain, each with its host. Call it every second or
    /// sooner while a postcopy is paused.
    pub(super) fn ends_of_waits(&mut self) -> Vec<(String, Repair)> {
        let mut restarted = Vec::new();
        self.moves.for_each_open(|it| {
            if it.destination.is_some() && paused(&it.destination).is_none() {
                restarted.extend((!it.watch.timer.unheard().is_zero()).then_some(it.attempt.id));
                it.watch = Watch::default();
            }
        });
        restarted.into_iter().for_each(|id| self.store_testimony(id));
        let sources = self.moves.open().filter(|it| self.has_lost_its_destination(it));
        let mut repairs = Vec::from_iter(
            sources.map(|it| (it.attempt.source.clone(), Repair::StopWaiting(it.attempt.id))),
        );
        let paused = self.moves.open().filter(|it| paused(&it.destination).is_some());
        for id in Vec::from_iter(paused.map(|it| it.attempt.id)) {
            repairs.extend(self.watch_source(id));
            self.store_testimony(id);
        }
        repairs
    }

    /// Whether a committed source waits for a destination that has been removed, or has ended the move
    /// and cannot say so. Its held copy can then be resumed or discarded.
    fn has_lost_its_destination(&self, record: &MoveRecord) -> bool {
        let Some(view) = paused(&record.source) else { return false };
        let is_unknown = !self.hosts.contains_key(&view.destination);
        let has_ended = record.destination.as_ref().is_some_and(|it| it.phase.is_over());
        is_unknown && (record.destination_removed || view.parameters.postcopy_timeout_ms.is_none())
            || has_ended && view.stalled_s >= Some(SETTLED_S)
    }

    fn watch_source(&mut self, id: MigrationId) -> Option<(String, Repair)> {
        let record = self.moves.get(id)?;
        let view = paused(&record.destination)?;
        let (destination, parameters, stalled_s) =
            (view.destination.clone(), view.parameters, view.stalled_s);
        let can_be_told = self.is_reachable(&destination);
        let source = self.source_state(record, stalled_s);

        let watch = &mut self.moves.get_mut(id)?.watch;
        let read_ms = watch.read_ms.replace(self.now_ms).unwrap_or(self.now_ms);
        watch.has_answered = false;
        // A controller that does not reach the destination may be the one that is cut off.
        let gap = Duration::from_millis(self.now_ms.saturating_sub(read_ms));
        let loss = watch.timer.on_reading(source, gap * u32::from(can_be_told), &parameters)?;
        stalled_s.filter(|_| can_be_told).map(|_| (destination, Repair::SourceLost(id, loss)))
    }

    fn source_state(&self, record: &MoveRecord, stalled_s: Option<u64>) -> SourceState {
        let Migration { id, vm, source, .. } = &record.attempt;
        let boot_at_order = self.moves.source_boot(*id);
        let Some(host) = self.hosts.get(source) else {
            // A host that this controller has never known may be alive, as after the loss of the store.
            // While no host is held to be missing, it is timed as a silent one.
            let was_known = record.source_removed || boot_at_order.is_some();
            return if was_known {
                SourceState::Lost(SourceLoss::Removed)
            } else if self.check_hosts_confirmed().is_ok() {
                SourceState::Unheard
            } else {
                SourceState::Heard
            };
        };
        let is_heard = host.reachable || record.watch.has_answered;
        let without_evidence = if is_heard { SourceState::Heard } else { SourceState::Unheard };
        // Evidence stands if the host falls silent again. Being empty, it may be switched off at once.
        let Some(report) = &host.report else { return without_evidence };
        let has_lost_pages = match (&record.source, host.listed.contains(id)) {
            // A held copy goes on serving its pages.
            (Some(view), true) => view.phase.is_over() && host.live_copy(vm).is_none(),
            // Without the move's record, no copy can be served.
            (Some(_), false) => true,
            (None, _) => {
                host.reachable && stalled_s >= Some(SETTLED_S) && report.watermark.busy == 0
            }
        };
        let boot = decant_api::agent::boot_of;
        if boot_at_order.is_some_and(|it| !it.is_empty() && boot(it) != boot(&report.boot_id)) {
            SourceState::Lost(SourceLoss::Rebooted)
        } else if has_lost_pages {
            SourceState::Lost(SourceLoss::PagesGone)
        } else {
            without_evidence
        }
    }
}

fn paused(view: &Option<Migration>) -> Option<&Migration> {
    view.as_ref().filter(|view| view.phase == Phase::PostcopyPaused)
}

#[cfg(test)]
mod tests;
