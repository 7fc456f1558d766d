//! A rebalance: VMs are sent back to where they were, or spread evenly.
//!
//! The store has only the goal. A leader plans the whole way there, and works through that plan.
//! Once nothing moves and nothing can start, it plans again; a plan with no move is the end.

use decant_api::controller::Blocker;
use decant_api::rebalance::{
    Rebalance, RebalanceGoal, RebalancePlan, RebalanceState, StartRebalance, Stranded,
};
use decant_api::{Vm, VmOutcome};

use super::intent::RebalanceIntent;
use super::names::is_alive;
use super::{Change, Error, Fleet, Order};
use crate::planner::{self, Goal, MoveQueue, Origins, Refusals, Snapshot};

/// By default there is one move at once for this many hosts, and never fewer than in one drain.
const HOSTS_PER_MOVE: usize = 10;
/// One leader makes no more plans than this, so that moves which keep failing come to an end.
const MAX_PLANS: usize = 8;
/// How long a plan that has moves left may stand still, as while a VM boots on their destination.
const STALL_TIMEOUT_MS: u64 = 5000;

/// How far this leader has come.
#[derive(Debug, Default)]
pub(super) struct Progress {
    queue: MoveQueue,
    plans: usize,
    /// An operator has asked this leader, and not an earlier one.
    is_requested: bool,
    /// The VM, source and destination of each move that the plan waits for.
    moving: Vec<[String; 3]>,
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
        let goal = self.goal_of(&self.rebalance_intent(request)?);
        let snapshot = Snapshot { refusals, ..self.snapshot(self.now_ms) };
        Ok(self.plan_rebalance(&snapshot, &goal, true).0)
    }

    /// The planner knows no VMs of a host that this leader has never heard, so the registry adds those.
    fn plan_rebalance(
        &self,
        snapshot: &Snapshot,
        goal: &Goal,
        is_requested: bool,
    ) -> (RebalancePlan, MoveQueue) {
        let (mut plan, queue) =
            planner::rebalance(snapshot, &self.plan.reservations, goal, is_requested);
        if let Goal::Back(origins) = goal {
            let is_unheard =
                |it: &&Vm| self.hosts.get(&it.host).is_some_and(|it| it.last_boot_id().is_none());
            let unheard = self.registry.values().filter(is_unheard).filter(|it| is_alive(it));
            for Vm { spec, host, .. } in
                unheard.filter(|it| origins.is_displaced(&it.spec, &it.host))
            {
                let reason = format!("its host `{host}` does not answer");
                plan.stranded.blockers.push(Blocker { vm: Some(spec.name.clone()), reason });
                plan.stranded.count += 1;
            }
            plan.stranded.blockers.truncate(Stranded::MAX_BLOCKERS);
        }
        (plan, queue)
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
        let StartRebalance { goal, host, ago_ms, max_concurrent } = request.clone();
        let invalid = |why: &str| Err(Error::Invalid(why.into()));
        self.check_no_rollout()?;
        let history = &self.told_ends.history;
        let back_to = match (goal, self.start_of_period(host.as_deref(), ago_ms)?) {
            _ if max_concurrent == Some(0) => {
                return invalid("with a limit of 0, no VM could move");
            }
            (RebalanceGoal::Spread, _) if host.is_some() || ago_ms.is_some() => {
                return invalid("a host and a time are only for sending VMs back");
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
            if it.failure.as_ref().is_none_or(|it| it.vm_outcome == VmOutcome::InDoubt) {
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
    pub(super) fn advance_rebalance(&mut self, orders: &mut Vec<Order>) {
        let Some(intent) = self.rebalance.as_ref().filter(|it| it.ended_ms.is_none()) else {
            return;
        };
        // Here and not at its start, since a controller of 39a7c91 may have started it.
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

    fn is_moving(&self, [vm, source, destination]: &[String; 3]) -> bool {
        self.is_reachable(source)
            && self.is_reachable(destination)
            && (self.hosts[source].departing.contains(vm)
                || self.moves.open_at(source).any(|it| it.attempt.vm == *vm && !it.is_hearsay())
                || self.is_settling(vm))
    }

    fn needs_plan(&self, Progress { queue, plans, moving, active_ms, .. }: &Progress) -> bool {
        let is_spent = || queue.count() == 0 || self.now_ms >= active_ms + STALL_TIMEOUT_MS;
        let mut backoffs = self.backoff.by_vm.values().flatten();
        (*plans == 0 || moving.is_empty() && is_spent())
            // A plan that lacked any of these might end the rebalance too soon.
            && self.untold_ends().next().is_none()
            && !self.awaits_nova()
            && !backoffs.any(|it| it.is_transient && it.until_ms > self.now_ms)
    }

    /// Returns whether the rebalance goes on.
    fn plan_again(&mut self, progress: &mut Progress) -> bool {
        let intent = self.rebalance.clone().expect("it is under way");
        let (snapshot, goal) = (self.snapshot(self.now_ms), self.goal_of(&intent));
        let is_requested = std::mem::take(&mut progress.is_requested);
        let (mut plan, mut queue) = self.plan_rebalance(&snapshot, &goal, is_requested);
        let began_ms = *progress.began_ms.get_or_insert(self.now_ms);
        if let Goal::Spread = goal {
            plan.stranded = self.failed_since(began_ms);
            // While VMs come and go, there is always a little more to even out.
            if progress.plans == MAX_PLANS {
                queue = MoveQueue::default();
            }
        }
        // The plan counts on the moves that are under way, whoever has ordered them.
        let under_way = snapshot.transfers.iter().map(|it| [it.vm, it.source, it.destination]);
        let (moving, cut_off): (_, Vec<_>) =
            under_way.map(|it| it.map(String::from)).partition(|it| self.is_moving(it));
        (progress.queue, progress.moving) = (queue, moving);
        for [vm, source, destination] in cut_off.into_iter().filter(|it| self.bears_on(&goal, it)) {
            let silent = if self.is_reachable(&source) { destination } else { source };
            let reason = format!("host `{silent}` fell silent during its move");
            plan.stranded.blockers.push(Blocker { vm: Some(vm), reason });
            plan.stranded.count += 1;
        }
        plan.stranded.blockers.truncate(Stranded::MAX_BLOCKERS);
        (progress.plans, progress.active_ms) = (progress.plans + 1, self.now_ms);
        if plan.stranded != intent.stranded {
            self.set_rebalance(RebalanceIntent { stranded: plan.stranded, ..intent });
        }
        plan.move_count + progress.moving.len() > 0 && progress.plans <= MAX_PLANS
    }

    /// Whether a move that a silent host has left open may end short of the goal.
    fn bears_on(&self, goal: &Goal, [vm, source, destination]: &[String; 3]) -> bool {
        let hosts = [source, destination];
        let may_miss = match goal {
            Goal::Spread => true,
            Goal::Back(origins) => (self.entries_of(vm))
                .any(|(_, it)| hosts.iter().any(|host| origins.is_displaced(&it.spec, host))),
        };
        may_miss && !hosts.iter().all(|host| self.is_reachable(host))
    }

    /// The VMs whose latest moves have failed since then.
    fn failed_since(&self, since_ms: u64) -> Stranded {
        let mut blockers = Vec::from_iter(self.backoff.by_vm.iter().filter_map(|(vm, failed)| {
            let last = failed.last().filter(|it| it.until_ms > since_ms)?;
            Some(Blocker { vm: Some(vm.clone()), reason: last.reason.clone() })
        }));
        let count = blockers.len();
        blockers.sort_by(|one, other| one.vm.cmp(&other.vm));
        blockers.truncate(Stranded::MAX_BLOCKERS);
        Stranded { count, blockers }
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
        let moves_left = std::mem::take(&mut self.rebalancing).queue.count();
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
