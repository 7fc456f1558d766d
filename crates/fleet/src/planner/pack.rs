//! Bin packing of VMs onto hosts. Each method reserves for all the VMs that it is given and returns
//! true, or reserves nothing.

use super::capacity::{Assignment, CapacityTable, Fit, VmToPlace};
use super::suitability::Strictness;

/// How many hosts are compared for one VM. The bound keeps a plan's cost in step with the fleet's
/// size.
const SHORTLIST: usize = 8;
/// How many placements a search may take back before it gives up.
const SEARCH_BUDGET: usize = 500;

impl<'a> CapacityTable<'a> {
    /// Packs by best fit, and backtracks at a dead end.
    pub(super) fn search(&mut self, vms: &[VmToPlace<'a>]) -> bool {
        self.search_within(vms, &mut SEARCH_BUDGET.clone())
    }

    pub(super) fn search_within(&mut self, vms: &[VmToPlace<'a>], budget: &mut usize) -> bool {
        let Some((&first, rest)) = vms.split_first() else { return true };
        let hosts = self.candidates(first, first.vm.mib(), Fit::Tightest, Strictness::KnownGood);
        for host in hosts.take(SHORTLIST).collect::<Vec<_>>() {
            let before = self.reservations().len();
            self.reserve_move(first, host);
            if self.search_within(rest, budget) {
                return true;
            }
            self.roll_back(before);
            let Some(left) = budget.checked_sub(1) else { break };
            *budget = left;
        }
        false
    }

    /// Places one VM by any means: on a known-good host, then on any suitable one, then by evicting
    /// other VMs.
    pub(super) fn place_or_evict(&mut self, subject: VmToPlace<'a>) -> bool {
        self.fit(subject) || self.make_room(subject, subject.source(), false)
    }

    /// The same, and the evicted VMs may evict smaller ones in turn. That gathers gaps which are
    /// smaller than most VMs.
    pub(super) fn place_or_evict_in_chains(&mut self, subject: VmToPlace<'a>) -> bool {
        self.place_or_evict(subject) || self.make_room(subject, subject.source(), true)
    }

    /// Places one VM by best fit, without evicting others.
    pub(super) fn fit(&mut self, subject: VmToPlace<'a>) -> bool {
        self.tightest(subject).inspect(|&host| self.reserve_move(subject, host)).is_some()
    }

    fn tightest(&self, subject: VmToPlace<'a>) -> Option<usize> {
        let first = |strictness| {
            self.candidates(subject, subject.vm.mib(), Fit::Tightest, strictness).next()
        };
        first(Strictness::KnownGood).or_else(|| first(Strictness::Any))
    }

    /// Evicts VMs from the host where that takes the fewest moves, and then the fewest bytes. All
    /// those moves serve the drain of `purpose`.
    fn make_room(&mut self, subject: VmToPlace<'a>, purpose: usize, may_chain: bool) -> bool {
        let before = self.reservations().len();
        let hosts = self.candidates(subject, 0, Fit::Roomiest, Strictness::Any);
        let hosts = Vec::from_iter(hosts.take(SHORTLIST));
        let mut cheapest = None;
        for host in hosts {
            if self.evict_for(host, subject, purpose, may_chain) {
                if may_chain {
                    // Comparing chains would cost more time than it saves moves.
                    return true;
                }
                let moves = &self.reservations()[before..];
                let cost = (moves.len(), moves.iter().map(|it| it.vm.mib()).sum::<i64>());
                cheapest = Some(cheapest.unwrap_or((cost, host)).min((cost, host)));
            }
            self.roll_back(before);
        }
        cheapest.is_some_and(|(_, host)| self.evict_for(host, subject, purpose, false))
    }

    /// Evicts VMs from a host until `subject` fits. Each reservation waits only for earlier ones.
    /// On failure the caller rolls back.
    fn evict_for(
        &mut self,
        host: usize,
        subject: VmToPlace<'a>,
        purpose: usize,
        may_chain: bool,
    ) -> bool {
        let mut residents = self.waiting(host);
        let was_open = self.set_open(host, false);
        while self.capacity(host).free_soon_mib() < subject.vm.mib() && !residents.is_empty() {
            let lacking = subject.vm.mib() - self.capacity(host).free_soon_mib();
            // Evict the smallest VM that frees enough; failing that, the biggest.
            residents.sort_by_key(|it| (it.vm.mib() < lacking, (it.vm.mib() - lacking).abs()));
            let resident = residents.remove(0);
            if let Some(destination) = self.tightest(resident) {
                self.reserve(Assignment { purpose, ..Assignment::of(resident, destination) });
            } else if may_chain && resident.vm.mib() < subject.vm.mib() {
                self.make_room(resident, purpose, false);
            }
        }
        self.set_open(host, was_open);
        let fits = self.capacity(host).free_soon_mib() >= subject.vm.mib();
        if fits {
            self.reserve(Assignment { purpose, ..Assignment::of(subject, host) });
        }
        fits
    }

    pub(super) fn reserve_move(&mut self, subject: VmToPlace<'a>, destination: usize) {
        let source = subject.source();
        self.reserve(Assignment { vm: subject.vm, source, destination, purpose: source });
    }

    pub(super) fn reserve_if_it_fits(&mut self, subject: VmToPlace<'a>, host: usize) -> bool {
        let fits = self.capacity(host).free_mib >= subject.vm.mib()
            && self.check_host(subject, host, Strictness::KnownGood).is_ok();
        if fits {
            self.reserve_move(subject, host);
        }
        fits
    }

    pub(super) fn all_or_none(
        &mut self,
        vms: &[VmToPlace<'a>],
        mut place: impl FnMut(&mut Self, VmToPlace<'a>) -> bool,
    ) -> bool {
        let before = self.reservations().len();
        let placed = vms.iter().all(|&subject| place(self, subject));
        if !placed {
            self.roll_back(before);
        }
        placed
    }
}
