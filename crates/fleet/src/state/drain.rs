//! A drain: asking for one, and telling when it is done. The moves in between are the planner's.

use decant_api::Phase;
use decant_api::controller::{Blocker, Drain, DrainPlan, StartDrain};
use decant_api::rollout::Unmovable;

use super::moves::MoveRecord;
use super::{Error, Fleet, HostRecord, nova};
use crate::planner::{self, Refusals, Snapshot};

impl Fleet {
    /// Closes a host to further VMs.
    pub fn cordon(&mut self, name: &str) -> Result<(), Error> {
        self.known(name)?;
        self.amend(name, |intent| intent.set_cordon(true));
        Ok(())
    }

    /// Opens a host, and ends its drain. Moves under way go on.
    pub fn uncordon(&mut self, name: &str) -> Result<(), Error> {
        if self.known(name)?.is_out() {
            return Err(Error::InRollout(name.into()));
        }
        self.check_no_hook(name)?;
        self.end_consolidation(name);
        self.amend(name, |intent| {
            intent.set_cordon(false);
            (intent.may_shut_down, intent.has_bad_patch) = (false, false);
            // The operator thus vouches that it is not about to reboot, whatever the store has missed.
            (intent.drain, intent.max_brownout_ms, intent.outdated) = (false, None, false)
        });
        Ok(())
    }

    /// Whether a host that answers has libvirt refuse to start domains.
    pub fn refuses_starts(&self, name: &str) -> bool {
        self.hosts.get(name).is_some_and(|it| it.reachable && it.refuses_starts() == Some(true))
    }

    /// Cordons a host and empties it. Asking again retries at once whatever had failed.
    pub fn drain(&mut self, name: &str) -> Result<(), Error> {
        self.drain_with(name, StartDrain::default())
    }

    /// Like [`Self::drain`]. A goal in `request` applies to the drain's moves that start from now on.
    pub fn drain_with(&mut self, name: &str, request: StartDrain) -> Result<(), Error> {
        if request.unmovable == Unmovable::Skip {
            return Err(Error::Invalid(
                "only a rollout can skip a host; give `block` or `shut-down`".into(),
            ));
        }
        self.known(name)?;
        let start = self.bookmark(self.time_of_day_ms());
        self.amend(name, |intent| {
            if !intent.drain {
                intent.drain_start = Some(start);
            }
            intent.set_cordon(true);
            (intent.drain, intent.is_consolidating) = (true, false);
            intent.may_shut_down = request.unmovable == Unmovable::ShutDown;
            intent.max_brownout_ms = request.max_brownout_ms.or(intent.max_brownout_ms);
        });
        for copy in self.hosts[name].copies() {
            self.backoff.reset(&copy.spec.name);
        }
        self.moves.for_each_open(|record| {
            record.is_drain_repeated |= record.is_cancelled && record.attempt.source == name;
        });
        self.backoff.forget_refusals();
        self.plan.blocked.remove(name);
        self.needs_step = true;
        Ok(())
    }

    /// What a drain of one host would do, by the hosts' reports.
    pub fn drain_plan(&self, name: &str, now_ms: u64) -> Result<DrainPlan, Error> {
        self.drain_plan_with(name, now_ms, &Refusals::new())
    }

    /// The same, once hosts have refused these moves.
    pub fn drain_plan_with(
        &self,
        name: &str,
        now_ms: u64,
        refusals: &Refusals,
    ) -> Result<DrainPlan, Error> {
        let mut snapshot = Snapshot { refusals, ..self.snapshot(now_ms) };
        if let Some(host) = snapshot.hosts.iter_mut().find(|it| it.name == name) {
            host.occupancy = self.with_departures(name, &self.hosts[name], true);
        }
        let unlisted = self.known(name)?.unlisted();
        let mut plan = planner::preview(snapshot, &self.plan.reservations, name);
        let blocker = unlisted.map(|reason| Blocker { vm: None, reason: reason.into() });
        let blocker = blocker.filter(|it| !plan.blockers.contains(it));
        plan.blockers.extend(blocker);
        plan.blockers.extend(nova::blockers_of_dry_run(&self.hosts[name]));
        Ok(plan)
    }

    pub(super) fn drain_progress(&self, name: &str, host: &HostRecord) -> Drain {
        match self.plan.blocked.get(name) {
            _ if self.is_drained(name, host) => Drain::Drained,
            Some(blockers) => {
                let advice = self.room_advice.clone().map(|reason| Blocker { vm: None, reason });
                Drain::Blocked { blockers: blockers.iter().cloned().chain(advice).collect() }
            }
            None => match nova::blockers_of_empty(host) {
                blockers if blockers.is_empty() => Drain::Draining,
                blockers => Drain::Blocked { blockers },
            },
        }
    }

    /// Whether a draining host may be rebooted. This never rests on the plan, only on what agents
    /// say.
    pub(super) fn is_drained(&self, name: &str, host: &HostRecord) -> bool {
        // Were the cordon lost in a crash, the next controller could send VMs into the reboot.
        let cordon_saved = host.last_change <= self.changes.saved;
        let needs_pages = |record: &MoveRecord| {
            let destination = &record.attempt.destination;
            record.attempt.source == name
                && (record.ordered || record.source.is_some())
                && self.is_reachable(destination)
                && matches!(
                    record.outcome(|_| true).0,
                    Phase::PostcopyActive | Phase::PostcopyPaused
                )
        };
        cordon_saved
            && host.is_empty()
            && self.is_clear_in_nova(host)
            && host.refuses_starts() != Some(false)
            && !self.moves.open_at(name).any(needs_pages)
    }
}
