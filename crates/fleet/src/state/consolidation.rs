//! Gathers scattered spare memory, so that a later rollout finds empty hosts to begin with.
//!
//! It is a rollout's first wave with no patch: the same hosts are chosen and emptied, and each then
//! opens again. Nothing depends on it, so a host is given up at its first trouble.

use decant_api::controller::{Consolidate, Consolidation};

use super::{Error, Fleet};
use crate::planner::{self, Reservation};

impl Fleet {
    /// Starts to empty as many hosts as the gaps on the others allow.
    pub fn consolidate(&mut self, request: Consolidate) -> Result<Consolidation, Error> {
        let (plan, reservations) = self.consolidation(request)?;
        self.end_rebalance(true);
        plan.hosts.iter().for_each(|name| self.amend(name, |it| it.is_consolidating = true));
        self.plan.reservations = reservations;
        Ok(plan)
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
    pub(super) fn advance_consolidation(&mut self) {
        for name in self.hosts_where(|host| host.intent.is_consolidating) {
            if self.hosts[&name].occupants().next().is_none()
                || self.plan.blocked.contains_key(&name)
            {
                self.end_consolidation(&name);
            }
        }
    }

    pub(super) fn end_consolidation(&mut self, host: &str) {
        if self.hosts.get(host).is_some_and(|it| it.intent.is_consolidating) {
            self.amend(host, |intent| intent.is_consolidating = false);
        }
    }
}
