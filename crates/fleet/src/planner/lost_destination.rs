//! Finds the moves of a drain that should not wait for a destination that nobody hears.
//!
//! A source gives up by itself only after its idle timeout, since it has nowhere else to go. The
//! planner may know of somewhere.

use super::capacity::{CapacityTable, VmToPlace};

impl<'a> CapacityTable<'a> {
    /// The VMs whose moves from `source` have stalled on the way to an unreachable host, and that fit
    /// elsewhere beside all that is reserved.
    pub(super) fn stranded(&mut self, source: usize) -> Vec<&'a str> {
        let mut stranded = Vec::from_iter(self.transfers().filter(|(route, transfer)| {
            if route.source != source || self.snapshot.hosts[route.destination].reachable {
                return false;
            }
            // The silence may end, so wait it out for as long as it would take to send the same again.
            let load = self.load(route.vm, source);
            let sent = load.nonzero_bytes - transfer.remaining(load.nonzero_bytes);
            let redo_s = sent as f64 / self.path(source, route.destination).best;
            transfer.may_redirect && transfer.stalled_s.is_some_and(|it| it as f64 >= redo_s)
        }));
        let before = self.reservations().len();
        stranded.retain(|(route, _)| self.place_by_time(&[VmToPlace::on(source, route.vm)]));
        self.roll_back(before);
        stranded.into_iter().map(|(_, transfer)| transfer.vm).collect()
    }
}
