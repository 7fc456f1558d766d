//! Migrations, pieced together from what their two hosts say.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use decant_api::{
    Failure, FailureKind, Migration, MigrationId, Milestone, Phase, Stats, VmOutcome,
};
use decant_core::timeout::SourceWatch;

use super::downtime;
use super::intent::{Change, Changes, MoveOrder, Outcome, Summary, final_phase};
use crate::planner::rates_differ;

/// How many migrations are remembered after both agents have forgotten them.
const HISTORY: usize = 1000;

/// What the controller knows of one migration.
#[derive(Debug)]
pub(super) struct MoveRecord {
    /// The migration as it was ordered, or first reported. Only what never changes is read from this.
    pub attempt: Migration,
    pub source: Option<Migration>,
    pub destination: Option<Migration>,
    /// This controller ordered the move.
    pub ordered: bool,
    /// An earlier controller did, and saw no final outcome.
    was_ordered_earlier: bool,
    /// The move's end in doubt has given its event.
    is_doubt_told: bool,
    /// The planner chose the move, not an operator.
    pub planned: bool,
    /// The planner wants the move cancelled, to send the VM down a faster path.
    pub redirected: bool,
    /// An operator has asked to cancel the move. It may take a while to end.
    pub is_cancelled: bool,
    /// Its source's drain was asked for after that, which overrules the cancel's backoff.
    pub is_drain_repeated: bool,
    /// The move has not measured its path's rate, and is expected to soon.
    pub is_probing: bool,
    /// Since when the move could have measured that rate.
    pub unmeasured_since_ms: Option<u64>,
    /// The order that starts the move is still being carried out.
    pub ordering: bool,
    /// Why that order failed.
    pub refusal: Option<Failure>,
    /// The source lost both its records and its copy during the move.
    source_lost: bool,
    /// An operator has vouched that the destination is off for good.
    pub destination_removed: bool,
    /// The same of the source.
    pub source_removed: bool,
    pub watch: Watch,
    /// The final outcome. Once it is set, no report changes it.
    settled: Option<Outcome>,
    /// The outcome has yet to be passed to the backoff and the rollout.
    pub outcome_pending: bool,
    /// Counts up, to list attempts by age.
    pub number: u64,
}

/// The controller's watch over the source of one paused postcopy.
#[derive(Debug, Default)]
pub(super) struct Watch {
    pub timer: SourceWatch,
    /// The source's machine has answered a probe since the last reading.
    pub has_answered: bool,
    pub read_ms: Option<u64>,
}

impl MoveRecord {
    /// Merges the two hosts' views. An unreachable host's last report cannot overrule the other's
    /// report that the move has ended.
    pub fn merged(&self, is_reachable: impl Fn(&str) -> bool) -> Migration {
        let (phase, failure) = self.outcome(is_reachable);
        let views = || self.source.iter().chain(&self.destination);
        let mut merged = views().next().unwrap_or(&self.attempt).clone();
        (merged.phase, merged.failure) = (phase, failure);
        merged.resume_error = views().find_map(|view| view.resume_error.clone());
        merged.warning = views().find_map(|view| view.warning.clone());
        merged.stalled_s = views().filter_map(|view| view.stalled_s).max();
        if let (Some(_), Some(destination)) = (&self.source, &self.destination) {
            let Stats {
                postcopy_us,
                remote_faults,
                fault_latency,
                stale_pages,
                refused_deltas,
                ..
            } = destination.stats;
            merged.stats = Stats {
                postcopy_us,
                remote_faults,
                fault_latency,
                stale_pages,
                refused_deltas,
                ..merged.stats
            };
            for mark in &destination.timeline {
                if merged.timeline.iter().all(|known| known.milestone != mark.milestone) {
                    merged.timeline.push(*mark);
                }
            }
        }
        merged.stats.downtime_us = self.downtime_us();
        merged.timeline.retain(|mark| phase.is_over() || mark.milestone != Milestone::Ended);
        // The two hosts' clocks may differ, but milestones come in one order.
        merged.timeline.sort_by_key(|mark| mark.milestone as u8);
        merged
    }

    pub fn outcome(&self, is_reachable: impl Fn(&str) -> bool) -> (Phase, Option<Failure>) {
        let ended = |failure: Option<Failure>| (final_phase(failure.as_ref()), failure);
        if let Some(outcome) = &self.settled {
            return ended(outcome.failure.clone());
        }
        let phase = |view: &Option<Migration>| view.as_ref().map(|view| view.phase);
        let phases = [phase(&self.source), phase(&self.destination)];
        let unfinished = phases.into_iter().flatten().filter(|phase| !phase.is_over());
        let going = match unfinished.max_by_key(|&phase| phase as u8) {
            // A destination cannot tell that its source is waiting for the link.
            Some(Phase::Active) if phases[0] == Some(Phase::Queued) => Phase::Queued,
            furthest => furthest.unwrap_or(Phase::Setup),
        };
        let undecided = is_reachable(&self.attempt.destination)
            && phases[1].is_some_and(|phase| !phase.is_over());
        // A source that has not committed is about to settle any doubt, and to give its own cause.
        let uncommitted = is_reachable(&self.attempt.source)
            && matches!(
                phases[0],
                Some(Phase::Setup | Phase::Queued | Phase::Active | Phase::Handover)
            );
        if phases.contains(&Some(Phase::Completed)) {
            let unreported = self.ordering && phases.contains(&None);
            // The other host's next report is on its way, and brings the downtime.
            let is_early = self.downtime_us().is_none() && (uncommitted || undecided || unreported);
            return if is_early { (going, None) } else { ended(None) };
        }
        match self.failure() {
            _ if self.ordering => (going, None),
            Some(_) if uncommitted => (going, None),
            Some(failure) if failure.vm_outcome == VmOutcome::Stayed || !undecided => {
                ended(Some(failure))
            }
            _ => (going, None),
        }
    }

    /// The final outcome, unless one host may have invented it.
    pub fn trusted_outcome(&self) -> Option<&Outcome> {
        self.settled.as_ref().filter(|_| !self.is_hearsay())
    }

    /// Whether the VM has arrived, or else never ran on the destination. `None` unless that is known.
    pub fn has_left_its_source(&self) -> Option<bool> {
        let destination = self.destination.as_ref()?;
        let was_sent = self.source.as_ref().is_some_and(|view| view.phase == Phase::Completed);
        match destination.failure.as_ref().map(|failure| failure.vm_outcome) {
            None if destination.phase == Phase::Completed => Some(true),
            Some(VmOutcome::Stayed) if !was_sent => Some(false),
            _ => None,
        }
    }

    /// The downtime: the source's measurement if there is one.
    fn downtime_us(&self) -> Option<u64> {
        let measured = self.source.as_ref().and_then(|view| view.stats.downtime_us);
        let estimate = || downtime::estimate_us(self.source.as_ref()?, self.destination.as_ref()?);
        measured.or_else(|| self.settled.as_ref()?.downtime_us).or_else(estimate)
    }

    /// The VM's final outcome, if the move has failed.
    pub fn vm_outcome(&self) -> Option<VmOutcome> {
        Some(self.settled.as_ref()?.failure.as_ref()?.vm_outcome)
    }

    /// Whether the source says that the guest has yet to be paused.
    pub fn is_in_precopy(&self) -> bool {
        let phase = self.source.as_ref().map(|view| view.phase);
        matches!(phase, Some(Phase::Setup | Phase::Queued | Phase::Active))
    }

    pub fn involves(&self, host: &str) -> bool {
        host == self.attempt.source || host == self.attempt.destination
    }

    /// Whether this controller ordered the move, or both hosts report it. One host could invent it.
    pub fn is_confirmed(&self) -> bool {
        self.ordered || self.source.is_some() && self.destination.is_some()
    }

    /// Whether the move rests on one host's word, for this controller and for every earlier one.
    pub fn is_hearsay(&self) -> bool {
        !(self.is_confirmed() || self.was_ordered_earlier)
            && self.settled.as_ref().is_none_or(|it| it.is_hearsay)
    }

    /// Whether the VM may run on the destination, which has not said how the move ended.
    pub fn may_have_arrived_unseen(&self) -> bool {
        let has_told = self.destination.as_ref().is_some_and(|view| view.phase.is_over());
        self.vm_outcome().is_none() && !has_told && !self.destination_removed
    }

    /// Merges the failures: the cause from the host that saw it first, and the VM's outcome from
    /// the host that can be sure of it.
    fn failure(&self) -> Option<Failure> {
        let account = |view: &Option<Migration>, host: &String| {
            let failure = view.as_ref()?.failure.as_ref()?;
            Some(Failure { message: format!("host `{host}`: {}", failure.message), ..*failure })
        };
        let source = account(&self.source, &self.attempt.source);
        let destination = account(&self.destination, &self.attempt.destination);
        let never_ran = destination.as_ref().is_some_and(|it| it.vm_outcome == VmOutcome::Stayed);
        let taken_up = self.source.is_some() && source.is_none();
        let refusal = self.refusal.clone().filter(|_| !taken_up);
        let vm_outcomes =
            [&refusal, &source, &destination].map(|it| it.as_ref().map(|it| it.vm_outcome));
        let vm_outcome = [VmOutcome::Lost, VmOutcome::Stayed, VmOutcome::InDoubt]
            .into_iter()
            .find(|&vm_outcome| vm_outcomes.contains(&Some(vm_outcome)))?;
        // The VM went down with its source only once the destination is known not to have it.
        let vm_outcome = if self.source_lost && never_ran { VmOutcome::Lost } else { vm_outcome };
        // A source that merely lost its peer knows less than the peer does, but only of the peer's
        // own failures. A cancel there only follows from what happened at the source.
        let knows_more =
            |it: &Failure| matches!(it.kind, FailureKind::Host | FailureKind::GuestExited);
        let overruled = source.as_ref().is_some_and(|it| it.kind == FailureKind::PeerLost)
            && destination.as_ref().is_some_and(|it| {
                knows_more(it) || self.source_lost && it.vm_outcome == VmOutcome::Lost
            });
        let cause = refusal.or(source.filter(|_| !overruled)).or(destination)?;
        if self.redirected && cause.kind == FailureKind::Cancelled {
            let message = "the controller cancelled it, to send the VM down a faster path".into();
            return Some(Failure { vm_outcome, message, ..cause });
        }
        Some(Failure { vm_outcome, ..cause })
    }

    fn hosts(&self) -> [String; 2] {
        [self.attempt.source.clone(), self.attempt.destination.clone()]
    }

    /// Whether the destination waits for a source that is not coming. Ask only if the source
    /// answers.
    pub fn is_orphan(&self) -> bool {
        let vm_outcome =
            self.source.as_ref().and_then(|view| view.failure.as_ref()).map(|it| it.vm_outcome);
        match self.destination.as_ref().map(|view| view.phase) {
            _ if self.ordering => false,
            Some(Phase::Setup | Phase::Active) => self.source.is_none() || vm_outcome.is_some(),
            // Unless the source has resumed the guest, its commit may be on the way.
            Some(Phase::Handover) => vm_outcome == Some(VmOutcome::Stayed),
            _ => false,
        }
    }

    fn is_open(&self) -> bool {
        let mut views = self.source.iter().chain(&self.destination);
        self.ordering || self.outcome_pending || views.any(|view| !view.phase.is_over())
    }

    fn side(&mut self, host: &str) -> &mut Option<Migration> {
        if host == self.attempt.source { &mut self.source } else { &mut self.destination }
    }
}

#[derive(Debug, Default)]
pub(super) struct MoveRecords {
    all: BTreeMap<MigrationId, MoveRecord>,
    /// The moves that may still change, so that a step need not look at the rest.
    open: BTreeSet<MigrationId>,
    /// The moves that may have an end with no event yet. See [`super::ends`].
    pub untold: BTreeSet<MigrationId>,
    /// The moves with no final outcome yet.
    unsettled: BTreeSet<MigrationId>,
    /// Outcomes from the store, of attempts that no agent has reported in this term. One that is
    /// also in `orders` is in doubt, and not final.
    inherited: BTreeMap<MigrationId, Outcome>,
    /// See [`Intent::orders`](super::Intent::orders).
    orders: BTreeMap<MigrationId, MoveOrder>,
    /// The `inherited` orders that had not begun when this controller ordered their VM's next move.
    overtaken: BTreeSet<MigrationId>,
    /// The `inherited` attempts that may yet be reported, by a host that has not reported so far.
    expected: BTreeSet<MigrationId>,
    retired: VecDeque<MigrationId>,
    /// The highest epoch of each VM's attempts, those that never reached the source included.
    epochs: HashMap<String, u64>,
    count: u64,
}

impl MoveRecords {
    pub fn new(
        mut inherited: BTreeMap<MigrationId, Outcome>,
        mut orders: BTreeMap<MigrationId, MoveOrder>,
        changes: &mut Changes,
    ) -> Self {
        // An outcome is saved before its order is removed.
        for (id, _) in orders.extract_if(.., |id, _| inherited.contains_key(id)) {
            changes.record(Change::Order(id, None));
        }
        let why = "an earlier controller ordered it, and no host that answers remembers it; \
                   `decant vm list` shows what became of the VM";
        inherited.extend(orders.iter().map(|(&id, order)| {
            (id, order.failed(FailureKind::PeerLost, VmOutcome::InDoubt, why))
        }));
        let is_told = |id: &_| orders.get(id).map_or(!inherited[id].is_untold, |it| it.has_ended);
        let untold = inherited.keys().copied().filter(|id| !is_told(id)).collect();
        let expected = inherited.keys().copied().collect();
        Self { expected, untold, inherited, orders, ..Self::default() }
    }

    /// Notes a move that this controller orders, and queues the order for the store.
    pub fn order(&mut self, attempt: &Migration, order: MoveOrder, changes: &mut Changes) {
        changes.record(Change::Order(attempt.id, Some(order.clone())));
        let copy = |it: &MoveOrder| (it.summary.vm.clone(), it.hosts[0].clone(), it.source_epoch);
        let earlier = self.orders.iter().filter(|(id, _)| self.inherited.contains_key(id));
        self.overtaken.extend(earlier.filter(|it| copy(it.1) == copy(&order)).map(|it| *it.0));
        let record = self.entry(attempt);
        (record.ordered, record.ordering) = (true, true);
        self.orders.insert(attempt.id, order);
    }

    /// Gives a final outcome to each move of an earlier controller that never began. `is_unsent` is
    /// also told whether the move has been overtaken.
    pub fn settle_unsent(
        &mut self,
        is_unsent: impl Fn(&MoveOrder, bool) -> bool,
        changes: &mut Changes,
    ) {
        let is_unsent = |id: &_, order: &mut _| {
            self.inherited.contains_key(id) && is_unsent(order, self.overtaken.contains(id))
        };
        for (id, order) in self.orders.extract_if(.., is_unsent).collect::<Vec<_>>() {
            let why = "its controller lost the lead before it began";
            let outcome = order.failed(FailureKind::Cancelled, VmOutcome::Stayed, why);
            changes.record(Change::Outcome(id, Some(outcome.clone())));
            changes.record(Change::Order(id, None));
            self.inherited.insert(id, outcome);
            self.untold.insert(id);
        }
    }

    /// Notes that a move's end has given its event: its final outcome, or else its doubt.
    pub fn mark_told(&mut self, id: MigrationId, is_final: bool, changes: &mut Changes) {
        let inherited = self.inherited.get_mut(&id).filter(|_| !self.orders.contains_key(&id));
        let outcome = match self.all.get_mut(&id) {
            Some(record) => {
                record.is_doubt_told |= !is_final;
                record.settled.as_mut()
            }
            None => inherited,
        };
        match outcome {
            Some(_) if !is_final => return,
            Some(outcome) => {
                outcome.is_untold = false;
                changes.record(Change::Outcome(id, Some(outcome.clone())));
            }
            None => {
                if let Some(order) = self.orders.get_mut(&id) {
                    order.has_ended = true;
                    changes.record(Change::Order(id, Some(order.clone())));
                }
            }
        }
        self.untold.remove(&id);
    }

    pub fn get(&self, id: MigrationId) -> Option<&MoveRecord> {
        self.all.get(&id)
    }

    pub fn get_mut(&mut self, id: MigrationId) -> Option<&mut MoveRecord> {
        self.all.get_mut(&id)
    }

    pub fn all(&self) -> impl Iterator<Item = &MoveRecord> {
        self.all.values()
    }

    /// The moves that only the store knows of.
    pub fn inherited(&self) -> &BTreeMap<MigrationId, Outcome> {
        &self.inherited
    }

    pub fn open(&self) -> impl Iterator<Item = &MoveRecord> {
        self.open.iter().map(|id| &self.all[id])
    }

    pub fn for_each_open(&mut self, mut visit: impl FnMut(&mut MoveRecord)) {
        self.open.iter().for_each(|id| visit(self.all.get_mut(id).expect("it has a record")));
    }

    /// The `number` of the latest move.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The moves with a higher `number` that were under way when first reported, or that an earlier
    /// controller ordered and saw no final outcome of.
    pub fn started_after(&self, number: u64) -> impl Iterator<Item = &MoveRecord> {
        let is_news = |it: &MoveRecord| !it.attempt.phase.is_over() || it.was_ordered_earlier;
        self.all().filter(move |it| it.number > number && is_news(it))
    }

    pub fn last_epoch(&self, vm: &str) -> u64 {
        self.epochs.get(vm).copied().unwrap_or(0)
    }

    /// The record of an attempt, made if there is none.
    pub fn entry(&mut self, attempt: &Migration) -> &mut MoveRecord {
        if !attempt.phase.is_over() {
            self.open.insert(attempt.id);
        }
        self.all.entry(attempt.id).or_insert_with(|| {
            let epoch = self.epochs.entry(attempt.vm.clone()).or_default();
            *epoch = attempt.epoch.max(*epoch);
            self.count += 1;
            let inherited = self.inherited.remove(&attempt.id);
            if inherited.is_some() && !self.expected.remove(&attempt.id) {
                self.retired.retain(|&id| id != attempt.id);
            }
            let was_ordered_earlier = self.orders.contains_key(&attempt.id);
            let settled = inherited.filter(|_| !was_ordered_earlier);
            if settled.is_none() {
                self.unsettled.insert(attempt.id);
            }
            MoveRecord {
                attempt: attempt.clone(),
                source: None,
                destination: None,
                ordered: false,
                was_ordered_earlier,
                is_doubt_told: self.orders.get(&attempt.id).is_some_and(|it| it.has_ended),
                planned: false,
                redirected: false,
                is_cancelled: false,
                is_drain_repeated: false,
                is_probing: false,
                unmeasured_since_ms: None,
                ordering: false,
                refusal: None,
                source_lost: false,
                destination_removed: false,
                source_removed: false,
                watch: Default::default(),
                settled,
                outcome_pending: !attempt.phase.is_over(),
                number: self.count,
            }
        })
    }

    /// Whether a view has the id of some other attempt.
    pub fn contradicts(&self, view: &Migration) -> bool {
        let hosts = [&view.source, &view.destination];
        match self.all.get(&view.id) {
            Some(MoveRecord { attempt: it, .. }) => {
                (&it.vm, it.epoch, [&it.source, &it.destination]) != (&view.vm, view.epoch, hosts)
            }
            None => self.inherited.get(&view.id).is_some_and(|it| {
                let is_other = |it: &Summary| (&it.vm, it.epoch) != (&view.vm, view.epoch);
                it.hosts.each_ref() != hosts || it.summary.as_ref().is_some_and(is_other)
            }),
        }
    }

    /// Whether a view may give its attempt a final outcome, which the store has yet to get.
    pub fn may_settle(&self, view: &Migration) -> bool {
        let is_settled = self.inherited.contains_key(&view.id)
            && !self.orders.contains_key(&view.id)
            || self.all.get(&view.id).is_some_and(|record| record.settled.is_some());
        !is_settled && (view.phase.is_over() || view.failure.is_some())
    }

    /// Freezes every outcome that has become final, and queues it for the store.
    pub fn settle(&mut self, is_reachable: impl Fn(&str) -> bool, changes: &mut Changes) {
        self.unsettled.retain(|id| {
            let record = self.all.get_mut(id).expect("an unsettled attempt has a record");
            let (phase, failure) = record.outcome(&is_reachable);
            if phase.is_over()
                && failure.as_ref().is_none_or(|it| it.vm_outcome != VmOutcome::InDoubt)
            {
                let (hosts, downtime_us) = (record.hosts(), record.downtime_us());
                let summary = Some(Summary::of(&record.merged(&is_reachable)));
                let is_hearsay = record.is_hearsay();
                record.settled = Some(Outcome {
                    hosts,
                    failure,
                    downtime_us,
                    summary,
                    is_hearsay,
                    is_untold: true,
                });
                self.untold.insert(*id);
                changes.record(Change::Outcome(*id, record.settled.clone()));
                if self.orders.remove(id).is_some() {
                    changes.record(Change::Order(*id, None));
                }
            } else if phase.is_over() && !record.is_doubt_told {
                self.untold.insert(*id);
            }
            record.settled.is_none()
        });
    }

    /// Retires the inherited outcomes that no host is left to report.
    pub fn retire_unexpected(&mut self, is_unheard: impl Fn(&str) -> bool, changes: &mut Changes) {
        let is_told = |id: &_| !self.inherited[id].hosts.iter().any(|host| is_unheard(host));
        let told: Vec<_> = self.expected.extract_if(.., is_told).collect();
        if !told.is_empty() {
            // By age, so that the oldest are dropped. What this term has seen is newer than these.
            let started_us = |id: &_| match self.inherited.get(id) {
                Some(outcome) => outcome.summary.as_ref().and_then(|it| it.started_us),
                None => Some(u64::MAX),
            };
            self.retired.extend(told);
            self.retired.make_contiguous().sort_by_cached_key(|id| Reverse(started_us(id)));
            self.drop_oldest(changes);
        }
    }

    pub fn host_removed(&mut self, host: &str) {
        let arrivals = self.all.values_mut().filter(|it| it.attempt.destination == host);
        arrivals.for_each(|record| record.destination_removed = true);
        self.for_each_open(|record| record.source_removed |= record.attempt.source == host);
    }

    /// The source's boot ID when a controller ordered the move, until the outcome is final.
    pub fn source_boot(&self, id: MigrationId) -> Option<&str> {
        self.orders.get(&id).map(|order| &*order.boots[0])
    }

    /// Takes in one host's view. Returns whether its phase or its path's rate has changed.
    pub fn observe(&mut self, host: &str, view: Migration) -> bool {
        let (phase, rate) = (view.phase, view.stats.path_rate);
        let earlier = self.entry(&view).side(host).replace(view);
        earlier.is_none_or(|it| it.phase != phase || rates_differ(it.stats.path_rate, rate))
    }

    /// Notes that a host no longer lists an attempt. If that was under way, the host has lost its
    /// records. `holds` says whether it still has a live copy of a VM.
    pub fn forgotten(&mut self, host: &str, id: MigrationId, holds: impl Fn(&str) -> bool) {
        let Some(record) = self.all.get_mut(&id) else { return };
        // The outcome is in doubt: the move may have gone further than the host's last report.
        let vm_outcome = VmOutcome::InDoubt;
        if let Some(view) = record.side(host).as_mut().filter(|view| !view.phase.is_over()) {
            let message = "it lost its records, as in a reboot".into();
            view.phase = Phase::Failed;
            view.failure = Some(Failure { kind: FailureKind::PeerLost, vm_outcome, message });
            record.source_lost |= host == record.attempt.source && !holds(&record.attempt.vm);
        }
    }

    /// Moves an attempt that no agent lists to the bounded history, and drops the oldest there.
    pub fn retire(&mut self, id: MigrationId, changes: &mut Changes) {
        self.retired.push_front(id);
        self.drop_oldest(changes);
    }

    fn drop_oldest(&mut self, changes: &mut Changes) {
        for old in self.retired.drain(HISTORY.min(self.retired.len())..) {
            let record = self.all.remove(&old);
            if let Some(MoveRecord { attempt, .. }) = &record
                && self.epochs.get(&attempt.vm) == Some(&attempt.epoch)
            {
                self.epochs.remove(&attempt.vm);
            }
            if record.and_then(|it| it.settled).or(self.inherited.remove(&old)).is_some() {
                changes.record(Change::Outcome(old, None));
            }
            if self.orders.remove(&old).is_some() {
                changes.record(Change::Order(old, None));
            }
            self.open.remove(&old);
            self.unsettled.remove(&old);
            self.untold.remove(&old);
        }
    }

    pub fn close_finished(&mut self) {
        self.open.retain(|id| self.all[id].is_open());
    }
}
