//! The ends of moves that have yet to give their event.
//!
//! An end is stored as untold, then published, then stored as told. So it gives an event whichever
//! leader dies when, and a second only if one dies between the last two steps.

use decant_api::overview::MigrationSummary;
use decant_api::{Migration, MigrationId, VmOutcome};

use super::Fleet;

impl Fleet {
    /// The moves that have ended, with no event yet for the outcome that they have now.
    pub(super) fn untold_ends(&self) -> impl Iterator<Item = MigrationSummary> {
        let is_about_to_tell = |host: &String| {
            let report = self.hosts.get(host).and_then(|host| host.report.as_ref());
            self.is_reachable(host) && report.is_some_and(|it| it.watermark.busy > 0)
        };
        // An earlier leader's order that nobody reports is in doubt, unless it is still being carried out.
        let is_early = move |it: &Migration| {
            self.moves.get(it.id).is_none()
                && is_in_doubt(it.failure.as_ref())
                && [&it.source, &it.destination].into_iter().any(is_about_to_tell)
        };
        let ends = self.moves.untold.iter().filter_map(|&id| self.migration(id).ok());
        ends.filter(move |it| it.phase.is_over() && !is_early(it)).map(Into::into)
    }

    /// Notes that this event has been published.
    pub fn handle_told(&mut self, event: &MigrationSummary) {
        if event.phase.is_over() {
            let (id, is_final) = end_of(event);
            self.moves.mark_told(id, is_final, &mut self.changes);
        }
    }
}

/// Names an end. A move that ends in doubt may get a final outcome later, which is another.
pub(super) fn end_of(event: &MigrationSummary) -> (MigrationId, bool) {
    (event.migration, !is_in_doubt(event.failure.as_ref()))
}

fn is_in_doubt(failure: Option<&decant_api::Failure>) -> bool {
    failure.is_some_and(|it| it.vm_outcome == VmOutcome::InDoubt)
}
