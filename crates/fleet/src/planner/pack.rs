//! Ways to find room for VMs. Each books all that it is given and returns true, or books nothing.

use super::rooms::{Booked, Fit, Rooms, Standard, Traveller};

/// How many hosts are compared for one VM. The bound keeps a plan's cost in step with the fleet's
/// size.
const SHORTLIST: usize = 8;
/// How many placements a search may take back before it gives up.
const SEARCH_BUDGET: usize = 500;

impl<'a> Rooms<'a> {
    /// Packs tightly, and backtracks at a dead end.
    pub(super) fn search(&mut self, travellers: &[Traveller<'a>]) -> bool {
        self.search_within(travellers, &mut SEARCH_BUDGET.clone())
    }

    pub(super) fn search_within(
        &mut self,
        travellers: &[Traveller<'a>],
        budget: &mut usize,
    ) -> bool {
        let Some((&first, rest)) = travellers.split_first() else { return true };
        let hosts = self.candidates(first, first.vm.mib(), Fit::Tightest, Standard::Proven);
        for host in hosts.take(SHORTLIST).collect::<Vec<_>>() {
            let before = self.bookings().len();
            self.send(first, host);
            if self.search_within(rest, budget) {
                return true;
            }
            self.roll_back(before);
            let Some(left) = budget.checked_sub(1) else { break };
            *budget = left;
        }
        false
    }

    /// Finds one VM a place by any means: a proven host, then an unproven one, then by moving
    /// others.
    pub(super) fn squeeze(&mut self, traveller: Traveller<'a>) -> bool {
        self.fit(traveller) || self.make_room(traveller)
    }

    /// The same, without moving others.
    pub(super) fn fit(&mut self, traveller: Traveller<'a>) -> bool {
        self.tightest(traveller).inspect(|&host| self.send(traveller, host)).is_some()
    }

    fn tightest(&self, traveller: Traveller<'a>) -> Option<usize> {
        let first = |standard| {
            self.candidates(traveller, traveller.vm.mib(), Fit::Tightest, standard).next()
        };
        first(Standard::Proven).or_else(|| first(Standard::Any))
    }

    /// Clears the host where that takes the fewest moves, and then the fewest bytes.
    fn make_room(&mut self, traveller: Traveller<'a>) -> bool {
        let before = self.bookings().len();
        let hosts = self.candidates(traveller, 0, Fit::Roomiest, Standard::Any);
        let mut cheapest = None;
        for host in hosts.take(SHORTLIST).collect::<Vec<_>>() {
            if self.clear(host, traveller) {
                let moves = &self.bookings()[before..];
                let cost = (moves.len(), moves.iter().map(|booked| booked.vm.mib()).sum::<i64>());
                cheapest = Some(cheapest.unwrap_or((cost, host)).min((cost, host)));
            }
            self.roll_back(before);
        }
        cheapest.is_some_and(|(_, host)| self.clear(host, traveller))
    }

    /// Evicts VMs from a host until the traveller fits. They go only where there is room already,
    /// so no two moves can wait for each other. On failure the caller rolls back.
    fn clear(&mut self, host: usize, traveller: Traveller<'a>) -> bool {
        let purpose = traveller.source();
        let mut residents = self.waiting(host);
        while self.room(host).free_soon_mib() < traveller.vm.mib() {
            let lacking = traveller.vm.mib() - self.room(host).free_soon_mib();
            // The smallest that is enough; failing that, the biggest.
            residents.sort_by_key(|it| (it.vm.mib() < lacking, (it.vm.mib() - lacking).abs()));
            if residents.is_empty() {
                return false;
            }
            let resident = residents.remove(0);
            if let Some(destination) = self.tightest(resident) {
                self.book(Booked { vm: resident.vm, source: host, destination, purpose });
            }
        }
        self.send(traveller, host);
        true
    }

    pub(super) fn send(&mut self, traveller: Traveller<'a>, destination: usize) {
        let source = traveller.source();
        self.book(Booked { vm: traveller.vm, source, destination, purpose: source });
    }

    pub(super) fn all_or_none(
        &mut self,
        travellers: &[Traveller<'a>],
        mut place: impl FnMut(&mut Self, Traveller<'a>) -> bool,
    ) -> bool {
        let before = self.bookings().len();
        let placed = travellers.iter().all(|&traveller| place(self, traveller));
        if !placed {
            self.roll_back(before);
        }
        placed
    }
}
