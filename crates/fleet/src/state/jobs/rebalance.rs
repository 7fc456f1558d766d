//! A rebalance: VMs are sent back to where they were, or spread evenly.
//!
//! The store has only the goal. A leader plans the whole way there, and works through that plan.
//! Once nothing moves and nothing can start, it plans again; a plan with no move is the end.
//! What is left undone then is [counted](super::stranded).

use decant_api::VmOutcome;
use decant_api::rebalance::{
    Rebalance, RebalanceGoal, RebalancePlan, RebalanceState, StartRebalance, Stranded,
};

use super::stranded::Route;
use crate::planner::{self, Goal, MoveQueue, Origins, Refusals, Snapshot};
use crate::state::intent::{RebalanceIntent, RolloutIntent};
use crate::state::{Change, Error, Fleet, Order};

/// By default there is one move at once for this many hosts, and never fewer than in one drain.
const HOSTS_PER_MOVE: usize = 10;
/// One leader makes no more plans than this, so that moves which keep failing come to an end.
const MAX_PLANS: usize = 8;
/// How long a plan that has moves left may stand still, as while a VM boots on their destination.
const STALL_TIMEOUT_MS: u64 = 5000;

/// How far this leader has come.
#[derive(Debug, Default)]
pub(in crate::state) struct Progress {
    queue: MoveQueue,
    plans: usize,
    /// An operator has asked this leader, and not an earlier one.
    is_requested: bool,
    /// The moves that the plan waits for.
    moving: Vec<Route>,
    /// When a plan was last made, or something last moved.
    active_ms: u64,
    /// When the first plan was made.
    began_ms: Option<u64>,
}

impl Fleet {
    /// Starts a rebalance, in place of any that is under way.
    pub fn start_rebalance(&mut self, request: &StartRebalance) -> Result<(), Error> {
        let mut intent = self.rebalance_intent(request)?;
        // A waiting command knows its own rebalance by its start.
        if self.rebalance.as_ref().is_some_and(|it| it.started_ms == intent.started_ms) {
            intent.started_ms += 1;
        }
        self.set_rebalance(intent);
        self.rebalancing = Progress { is_requested: true, ..Progress::default() };
        Ok(())
    }

    /// What a rebalance would do, once hosts have refused these moves.
    pub fn rebalance_plan(
        &self,
        request: &StartRebalance,
        refusals: &Refusals,
    ) -> Result<RebalancePlan, Error> {
        let snapshot = Snapshot { refusals, ..self.snapshot(self.now_ms) };
        let mut progress = Progress { is_requested: true, ..Progress::default() };
        let intent = self.rebalance_intent(request)?;
        if self.is_new_to_nova() {
            return Err(Error::NewToNova);
        }
        Ok(self.plan_rebalance(&snapshot, &intent, &mut progress))
    }

    /// Makes a plan, and gives `progress` its moves and those that it counts on.
    fn plan_rebalance(
        &self,
        snapshot: &Snapshot,
        intent: &RebalanceIntent,
        progress: &mut Progress,
    ) -> RebalancePlan {
        let (goal, is_requested) =
            (self.goal_of(intent), std::mem::take(&mut progress.is_requested));
        let (mut plan, queue) =
            planner::rebalance(snapshot, &self.plan.reservations, &goal, is_requested);
        (progress.queue, progress.moving) = (queue, self.moving_and_cut_off().0);
        if let (Goal::Back(origins), Some(start)) = (&goal, &intent.back_to) {
            progress.moving.extend(self.add_not_back(origins, &mut plan.stranded));
            // The moves that the last plan leaves count against it, unless they are of other hosts' VMs.
            if let Some(host) = intent.host.as_ref().filter(|_| progress.plans == MAX_PLANS) {
                progress.moving.retain(|[vm, source, _]| {
                    let mut copies = self.copies_of(vm);
                    source == host || copies.any(|it| origins.of_spec(&it.spec, source).is_some())
                });
            }
            if self.told_ends.history.dropped_until_ms(start).is_some() {
                plan.stranded.add(None, "the store no longer has every move since then");
            }
        }
        plan
    }

    /// Starts no further move. Those under way finish.
    pub fn abort_rebalance(&mut self) -> Result<(), Error> {
        self.end_rebalance(true).ok_or(Error::NoRebalance)
    }

    /// The latest rebalance.
    pub fn rebalance(&self) -> Result<Rebalance, Error> {
        let it = self.rebalance.as_ref().ok_or(Error::NoRebalance)?;
        Ok(Rebalance {
            goal: it.back_to.as_ref().map_or(RebalanceGoal::Spread, |_| RebalanceGoal::Back),
            state: match it.ended_ms {
                None => RebalanceState::Running,
                Some(_) if it.is_aborted => RebalanceState::Aborted,
                Some(_) => RebalanceState::Finished,
            },
            started_ms: it.started_ms,
            ended_ms: it.ended_ms,
            moves_left: it.moves_left
                + self.rebalancing.queue.count()
                + self.rebalancing.moving.len(),
            moves_completed: it.moves_completed,
            stranded: it.stranded.clone(),
        })
    }

    fn rebalance_intent(&self, request: &StartRebalance) -> Result<RebalanceIntent, Error> {
        let StartRebalance { goal, host, ago_ms, rollout, max_concurrent } = request.clone();
        let invalid = |why: &str| Err(Error::Invalid(why.into()));
        self.check_no_rollout()?;
        let history = &self.told_ends.history;
        let start =
            self.start_of_period(host.as_deref(), ago_ms, rollout, RolloutIntent::start_of_night)?;
        let back_to = match (goal, start) {
            _ if max_concurrent == Some(0) => {
                return invalid("with a limit of 0, no VM could move");
            }
            (RebalanceGoal::Spread, _) if host.is_some() || ago_ms.or(rollout).is_some() => {
                return invalid("a host, a time and a rollout are only for sending VMs back");
            }
            (RebalanceGoal::Spread, _) => None,
            (RebalanceGoal::Back, None) => {
                return invalid(
                    "no rollout or drain tells where the VMs were; name a host that was drained \
                     (`--to`), or a time (`--ago`)",
                );
            }
            (RebalanceGoal::Back, Some(start)) if history.dropped_until_ms(&start).is_some() => {
                return invalid(
                    "the store no longer has every move since then; give a later time (`--ago`)",
                );
            }
            (RebalanceGoal::Back, start) => start,
        };
        Ok(RebalanceIntent {
            back_to,
            host,
            max_concurrent,
            started_ms: self.time_of_day_ms(),
            ended_ms: None,
            is_aborted: false,
            moves_left: 0,
            moves_from: Some(self.bookmark(self.time_of_day_ms())),
            moves_completed: None,
            stranded: Stranded::default(),
        })
    }

    fn goal_of(&self, intent: &RebalanceIntent) -> Goal {
        let Some(start) = &intent.back_to else { return Goal::Spread };
        let (history, mut origins) = (&self.told_ends.history, Origins::default());
        // A host must not draw VMs in by inventing that they have left it.
        for end in
            history.places_after(start).map(|it| &history.at(it).1).filter(|it| !it.is_hearsay)
        {
            let it = &end.summary;
            if it.failure.as_ref().is_none_or(|it| it.vm_outcome != VmOutcome::Stayed) {
                match &end.uuid {
                    Some(uuid) => origins.follow_domain(&it.vm, uuid, &it.source),
                    None => {
                        origins.follow(&it.vm, &it.source, &it.destination, it.failure.is_some())
                    }
                }
            }
        }
        intent.host.iter().for_each(|host| origins.keep_only(host));
        Goal::Back(origins)
    }

    /// Call this once the drains' moves of a step have been ordered, since those come first.
    pub(in crate::state) fn advance_rebalance(&mut self, orders: &mut Vec<Order>) {
        let Some(intent) = self.rebalance.as_ref().filter(|it| it.ended_ms.is_none()) else {
            return;
        };
        if self.is_rolling() {
            self.end_rebalance(true);
            return;
        }
        let default = planner::MOVES_OUT.max(self.hosts.len() / HOSTS_PER_MOVE);
        let limit = intent.max_concurrent.unwrap_or(default);
        let mut progress = std::mem::take(&mut self.rebalancing);
        if !progress.moving.is_empty() {
            progress.active_ms = self.now_ms;
        }
        progress.moving.retain(|it| self.is_moving(it));
        let is_over = self.needs_plan(&progress) && !self.plan_again(&mut progress);
        if !is_over && progress.moving.len() < limit {
            self.start_moves(&mut progress, limit, orders);
        }
        self.rebalancing = progress;
        if is_over {
            self.end_rebalance(false);
        }
    }

    fn needs_plan(&self, Progress { queue, plans, moving, active_ms, .. }: &Progress) -> bool {
        let is_spent = || queue.count() == 0 || self.now_ms >= active_ms + STALL_TIMEOUT_MS;
        let mut backoffs = self.backoff.by_vm.values().flatten();
        (*plans == 0 || moving.is_empty() && is_spent())
            // A plan that lacked any of these might end the rebalance too soon.
            && self.untold_ends().next().is_none()
            && !self.awaits_nova()
            && !self.is_new_to_nova()
            && !backoffs.any(|it| it.is_transient && it.until_ms > self.now_ms)
    }

    /// Returns whether the rebalance goes on.
    fn plan_again(&mut self, progress: &mut Progress) -> bool {
        let intent = self.rebalance.clone().expect("it is under way");
        let mut plan = self.plan_rebalance(&self.snapshot(self.now_ms), &intent, progress);
        let began_ms = *progress.began_ms.get_or_insert(self.now_ms);
        if intent.back_to.is_none() {
            plan.stranded = self.not_spread(intent.moves_from.as_ref(), began_ms);
            // While VMs come and go, there is always a little more to even out.
            if progress.plans == MAX_PLANS {
                (progress.queue, progress.moving) = Default::default();
            }
        }
        (progress.plans, progress.active_ms) = (progress.plans + 1, self.now_ms);
        if plan.stranded != intent.stranded {
            self.set_rebalance(RebalanceIntent { stranded: plan.stranded, ..intent });
        }
        plan.move_count + progress.moving.len() > 0 && progress.plans <= MAX_PLANS
    }

    fn start_moves(&mut self, progress: &mut Progress, limit: usize, orders: &mut Vec<Order>) {
        let mut snapshot = self.snapshot(self.now_ms);
        snapshot.limits.links_per_uplink = self.policy().links_per_uplink;
        let free = limit - progress.moving.len();
        for start in progress.queue.take_starts(&snapshot, &self.plan.reservations, free) {
            match self.order_start(&start, orders) {
                true => progress.moving.push([start.vm, start.source, start.destination]),
                false => progress.queue.put_back(start),
            }
        }
    }

    /// `None` if none is under way.
    pub(super) fn end_rebalance(&mut self, is_aborted: bool) -> Option<()> {
        let intent = self.rebalance.clone().filter(|it| it.ended_ms.is_none())?;
        let Progress { queue, moving, .. } = std::mem::take(&mut self.rebalancing);
        let moves_left = queue.count() + if is_aborted { 0 } else { moving.len() };
        let ended_ms = Some(self.time_of_day_ms());
        let history = &self.told_ends.history;
        let moves_completed = intent.moves_from.as_ref().map(|start| {
            history
                .places_after(start)
                .filter(|&it| history.at(it).1.summary.failure.is_none())
                .count()
        });
        self.set_rebalance(RebalanceIntent {
            ended_ms,
            is_aborted,
            moves_left,
            moves_completed,
            ..intent
        });
        Some(())
    }

    fn set_rebalance(&mut self, intent: RebalanceIntent) {
        self.changes.record(Change::Rebalance(intent.clone()));
        (self.rebalance, self.needs_step) = (Some(intent), true);
    }
}
