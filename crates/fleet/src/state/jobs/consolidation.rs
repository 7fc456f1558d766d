//! Gathers scattered spare memory, so that a later rollout finds empty hosts to begin with.
//!
//! It is a rollout's first wave with no patch: the same hosts are chosen and emptied, and each then
//! opens again. Nothing depends on it, so a host is given up at its first trouble.

use std::collections::HashMap;

use decant_api::VmOutcome;
use decant_api::controller::{Consolidate, Consolidation};

use crate::planner::{self, Reservation};
use crate::state::moves::record::MoveRecord;
use crate::state::{ConsolidationPart, Error, Fleet};

impl Fleet {
    /// Starts to empty as many hosts as the gaps on the others allow.
    pub fn consolidate(&mut self, request: Consolidate) -> Result<Consolidation, Error> {
        let (plan, reservations) = self.consolidation(request)?;
        self.end_rebalance(true);
        // It joins one that is under way, whose command waits for that ID.
        let mut under_way = self.hosts.values().filter(|it| it.intent.is_consolidating);
        let id = under_way.find_map(|it| Some(it.intent.consolidation.as_ref()?.id));
        let (id, now) =
            (id.unwrap_or_else(|| self.draw_id()), self.bookmark(self.time_of_day_ms()));
        for name in &plan.hosts {
            self.amend(name, |it| {
                let earlier = it.consolidation.take().filter(|part| part.id == id);
                let moves_from = earlier.map_or(now.clone(), |part| part.moves_from);
                it.consolidation =
                    Some(ConsolidationPart { id, moves_from, is_emptied: false }.into());
                it.is_consolidating = true;
            });
        }
        self.plan.reservations = reservations;
        Ok(Consolidation { id: Some(id), ..plan })
    }

    /// What [`Self::consolidate`] would do.
    pub fn plan_consolidation(&self, request: Consolidate) -> Result<Consolidation, Error> {
        Ok(self.consolidation(request)?.0)
    }

    fn consolidation(
        &self,
        request: Consolidate,
    ) -> Result<(Consolidation, Vec<Reservation>), Error> {
        self.check_no_rollout()?;
        if request.max_hosts == Some(0) {
            return Err(Error::Invalid("with a limit of 0, no host could be emptied".into()));
        }
        let (snapshot, max_hosts) =
            (self.snapshot(self.now_ms), request.max_hosts.unwrap_or(usize::MAX));
        Ok(planner::consolidate(snapshot, &self.plan.reservations, max_hosts))
    }

    /// Opens the hosts that have been emptied, and those that cannot be.
    pub(in crate::state) fn advance_consolidation(&mut self) {
        for name in self.hosts_where(|host| host.intent.is_consolidating) {
            let is_over = |it: &MoveRecord| it.outcome(|host| self.is_reachable(host)).0.is_over();
            let is_empty = self.hosts[&name].occupants().next().is_none();
            if is_empty && self.is_reachable(&name) && self.moves.open_at(&name).all(is_over) {
                let is_emptied = !self.may_have_lost_a_vm(&name);
                self.amend(&name, |it| {
                    it.is_consolidating = false;
                    it.consolidation.iter_mut().for_each(|part| part.is_emptied = is_emptied);
                });
            } else if self.plan.blocked.contains_key(&name) {
                self.end_consolidation(&name);
            }
        }
    }

    /// Whether a move from a host has lost its VM in the consolidation, or left it in doubt.
    fn may_have_lost_a_vm(&self, host: &str) -> bool {
        let part = self.hosts[host].intent.consolidation.iter();
        let ends =
            part.flat_map(|it| self.ends_since(&it.moves_from)).filter(|it| it.source == host);
        let latest = HashMap::<_, _>::from_iter(ends.map(|it| (it.vm, it.failure)));
        latest.into_values().flatten().any(|it| it.vm_outcome != VmOutcome::Stayed)
    }

    pub(super) fn end_consolidation(&mut self, host: &str) {
        if self.hosts.get(host).is_some_and(|it| it.intent.is_consolidating) {
            self.amend(host, |intent| intent.is_consolidating = false);
        }
    }
}
