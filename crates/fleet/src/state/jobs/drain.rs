//! A drain: asking for one, and telling when it is done. The moves in between are the planner's.

use decant_api::Phase;
use decant_api::controller::{Blocker, Drain, DrainPlan, StartDrain, UNKNOWN_DRAIN_ID};
use decant_api::rollout::Unmovable;
use decant_api::{Vm, VmState};

use crate::planner::{self, Refusals, Snapshot};
use crate::state::HostIntent;
use crate::state::moves::record::MoveRecord;
use crate::state::{Error, Fleet, HostRecord};

impl Fleet {
    /// Whether a VM that runs on this host has left a copy behind, which its source is about to end.
    pub fn has_copies_leaving(&self, host: &str) -> bool {
        let is_leaving = |it: &Vm| it.state == VmState::Leaving && self.is_reachable(&it.host);
        let mut vms = self.hosts.get(host).into_iter().flat_map(|it| it.live_copies());
        vms.any(|vm| vm.state == VmState::Running && self.copies_of(&vm.spec.name).any(is_leaving))
    }

    /// Closes a host to further VMs.
    pub fn cordon(&mut self, name: &str) -> Result<(), Error> {
        self.known(name)?;
        self.amend(name, |intent| intent.set_cordon(true));
        Ok(())
    }

    /// Opens a host, and ends its drain. Moves under way go on.
    pub fn uncordon(&mut self, name: &str) -> Result<(), Error> {
        self.check_can_open(name)?;
        self.end_consolidation(name);
        // With no rollout to judge a canary that is open already, this is the operator's word for its patch.
        let HostIntent { cordoned, rollout_step, .. } = &self.hosts[name].intent;
        let vouches_for_patch = !(*cordoned || self.is_rolling() && rollout_step.is_some());
        self.amend(name, |intent| {
            intent.untried_kernel.take_if(|_| vouches_for_patch);
            intent.set_cordon(false);
            (intent.drain, intent.drain_id) = (false, None);
            (intent.may_shut_down, intent.max_brownout_ms) = (false, None);
            intent.has_outdated_restarts |= intent.outdated;
            // The operator thus vouches that it is not about to reboot, whatever the store has missed.
            (intent.has_bad_patch, intent.closed_by_old_store, intent.outdated) =
                Default::default();
        });
        Ok(())
    }

    /// Whether a host that answers has any part of its start lock set.
    pub fn refuses_starts(&self, name: &str) -> bool {
        self.hosts.get(name).is_some_and(|it| it.reachable && it.has_lock_part(true))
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
        let id = self.draw_id();
        self.amend(name, |intent| {
            if !(intent.drain && request.keeps_unmovable) {
                intent.may_shut_down = request.unmovable == Unmovable::ShutDown;
            }
            if !intent.drain {
                (intent.drain_start, intent.drain_id) = (Some(start), Some(id));
            }
            intent.set_cordon(true);
            (intent.drain, intent.is_consolidating) = (true, false);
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
        let host = self.known(name)?;
        let mut plan = planner::preview(snapshot, &self.plan.reservations, name);
        for reason in host.unlisted().into_iter().chain(host.why_no_start_lock()) {
            let blocker = Some(Blocker { vm: None, reason: reason.into() });
            plan.blockers.extend(blocker.filter(|it| !plan.blockers.contains(it)));
        }
        plan.blockers.extend(self.blockers_of_dry_run(&self.hosts[name]));
        Ok(plan)
    }

    /// See [`Host::drain_id`](decant_api::controller::Host::drain_id).
    pub(in crate::state) fn drain_id(&self, host: &HostRecord) -> Option<u64> {
        match host.intent.drain {
            true => host.intent.drain_id.or(Some(UNKNOWN_DRAIN_ID)),
            false => self.rollout_started_ms().filter(|_| host.has_drain()),
        }
    }

    pub(in crate::state) fn drain_progress(&self, name: &str, host: &HostRecord) -> Drain {
        match self.plan.blocked.get(name) {
            _ if self.is_drained(name, host) => Drain::Drained,
            Some(blockers) => {
                let advice = self.room_advice.clone().map(|reason| Blocker { vm: None, reason });
                Drain::Blocked { blockers: blockers.iter().cloned().chain(advice).collect() }
            }
            None => match self.blockers_of_empty(host) {
                blockers if blockers.is_empty() => Drain::Draining,
                blockers => Drain::Blocked { blockers },
            },
        }
    }

    /// Whether a draining host may be rebooted. This never rests on the plan, only on what agents
    /// say.
    pub(in crate::state) fn is_drained(&self, name: &str, host: &HostRecord) -> bool {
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
            && self.can_lock(host)
            && !host.has_lock_part(false)
            && !self.moves.open_at(name).any(needs_pages)
    }
}
