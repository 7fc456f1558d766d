//! Every migration that the controller knows of, indexed so that a report touches only its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use decant_api::{Failure, FailureKind, Migration, MigrationId, Phase, VmOutcome};

use super::intent::{Change, Changes, MoveOrder, Outcome, Summary};
use super::moves::MoveRecord;
use crate::planner::rates_differ;

/// How many migrations are remembered after both agents have forgotten them.
const HISTORY: usize = 1000;

#[derive(Debug, Default)]
pub(super) struct MoveRecords {
    all: BTreeMap<MigrationId, Box<MoveRecord>>,
    by_vm: ByName,
    by_number: BTreeMap<u64, MigrationId>,
    /// Each host's [active](Self::is_active) moves.
    active: ByName,
    /// The active moves of the hosts that there has been news of, since the last [`Self::settle`].
    news: BTreeSet<MigrationId>,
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
    /// Those that were expected at the start, by each of their hosts.
    expected_from: ByName,
    /// The expected attempts that may have no host left to report them.
    maybe_unexpected: BTreeSet<MigrationId>,
    retired: VecDeque<MigrationId>,
    /// How many `inherited` moves were [pending](Self::is_pending) at the start. The history is that
    /// much longer, since a zone's leader may die with thousands.
    backlog: usize,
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
        let mut this = Self { untold, inherited, orders, ..Self::default() };
        this.expected.extend(this.inherited.keys());
        this.maybe_unexpected = this.expected.clone();
        this.backlog = this.expected.iter().filter(|&&id| this.is_pending(id)).count();
        for (&id, outcome) in &this.inherited {
            outcome.hosts.iter().for_each(|host| this.expected_from.insert(host, id));
        }
        Vec::from_iter(this.orders.keys().copied()).into_iter().for_each(|id| this.reindex(id));
        this
    }

    /// Whether a move is open, or may yet get a final outcome.
    fn is_active(&self, id: MigrationId) -> bool {
        self.open.contains(&id) || self.unsettled.contains(&id) || self.orders.contains_key(&id)
    }

    /// Whether a move has yet to get the event of its end, or its order a final outcome.
    fn is_pending(&self, id: MigrationId) -> bool {
        self.untold.contains(&id) || self.orders.contains_key(&id)
    }

    fn hosts_of(&self, id: MigrationId) -> Vec<String> {
        let inherited = || Some(self.inherited.get(&id)?.hosts.clone());
        self.get(id).map(MoveRecord::hosts).or_else(inherited).map_or(Vec::new(), Vec::from)
    }

    /// Call this once a move has become active, or ceased to be.
    fn reindex(&mut self, id: MigrationId) {
        for host in self.hosts_of(id) {
            match self.is_active(id) {
                true => self.active.insert(&host, id),
                false => self.active.remove(&host, id),
            }
        }
    }

    /// Notes a move that this controller orders, and queues the order for the store.
    pub fn order(&mut self, attempt: &Migration, order: MoveOrder, changes: &mut Changes) {
        changes.record(Change::Order(attempt.id, Some(order.clone())));
        let copy = |it: &MoveOrder| (it.summary.vm.clone(), it.hosts[0].clone(), it.source_epoch);
        let earlier = self.active.get(&attempt.source).filter(|id| {
            self.inherited.contains_key(id) && self.orders.get(id).map(copy) == Some(copy(&order))
        });
        self.overtaken.extend(earlier);
        let record = self.entry(attempt);
        (record.ordered, record.ordering) = (true, true);
        self.orders.insert(attempt.id, order);
    }

    /// Gives a final outcome to an earlier controller's move, if it never began.
    fn settle_unsent(
        &mut self,
        id: MigrationId,
        is_unsent: impl Fn(&MoveOrder, bool) -> bool,
        changes: &mut Changes,
    ) {
        let is_unsent = |order: &&_| is_unsent(order, self.overtaken.contains(&id));
        let Some(order) = self.orders.get(&id).filter(is_unsent) else { return };
        let why = "its controller lost the lead before it began";
        let outcome = order.failed(FailureKind::Cancelled, VmOutcome::Stayed, why);
        changes.record(Change::Outcome(id, Some(outcome.clone())));
        changes.record(Change::Order(id, None));
        self.orders.remove(&id);
        self.inherited.insert(id, outcome);
        self.untold.insert(id);
        self.reindex(id);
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
        self.all.get(&id).map(AsRef::as_ref)
    }

    pub fn get_mut(&mut self, id: MigrationId) -> Option<&mut MoveRecord> {
        self.all.get_mut(&id).map(AsMut::as_mut)
    }

    pub fn all(&self) -> impl Iterator<Item = &MoveRecord> {
        self.all.values().map(AsRef::as_ref)
    }

    pub fn of_vm(&self, vm: &str) -> impl Iterator<Item = &MoveRecord> + use<'_> {
        self.by_vm.get(vm).map(|id| &*self.all[&id])
    }

    /// The moves that only the store knows of.
    pub fn inherited(&self) -> &BTreeMap<MigrationId, Outcome> {
        &self.inherited
    }

    pub fn open(&self) -> impl Iterator<Item = &MoveRecord> {
        self.open.iter().map(|id| &*self.all[id])
    }

    /// The open moves from or to a host.
    pub fn open_at(&self, host: &str) -> impl Iterator<Item = &MoveRecord> + use<'_> {
        self.active.get(host).filter(|id| self.open.contains(id)).map(|id| &*self.all[&id])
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
        self.by_number
            .range(number + 1..)
            .map(|(_, id)| &*self.all[id])
            .filter(move |it| is_news(it))
    }

    pub fn last_epoch(&self, vm: &str) -> u64 {
        self.epochs.get(vm).copied().unwrap_or(0)
    }

    /// The record of an attempt, made if there is none.
    pub fn entry(&mut self, attempt: &Migration) -> &mut MoveRecord {
        let mut has_changed = !attempt.phase.is_over() && self.open.insert(attempt.id);
        self.all.entry(attempt.id).or_insert_with(|| {
            has_changed = true;
            let epoch = self.epochs.entry(attempt.vm.clone()).or_default();
            *epoch = attempt.epoch.max(*epoch);
            self.count += 1;
            self.by_number.insert(self.count, attempt.id);
            self.by_vm.insert(&attempt.vm, attempt.id);
            let inherited = self.inherited.remove(&attempt.id);
            for host in inherited.iter().flat_map(|it| &it.hosts) {
                self.active.remove(host, attempt.id);
            }
            if inherited.is_some() && !self.expected.remove(&attempt.id) {
                self.retired.retain(|&id| id != attempt.id);
            }
            let was_ordered_earlier = self.orders.contains_key(&attempt.id);
            let settled = inherited.filter(|_| !was_ordered_earlier);
            if settled.is_none() {
                self.unsettled.insert(attempt.id);
            }
            Box::new(MoveRecord {
                attempt: attempt.clone(),
                source: None,
                destination: None,
                ordered: false,
                was_ordered_earlier,
                is_doubt_told: self.orders.get(&attempt.id).is_some_and(|it| it.has_ended),
                planned: false,
                redirect: None,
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
                renewed_at: 0,
                outcome_pending: !attempt.phase.is_over(),
                number: self.count,
            })
        });
        if has_changed {
            self.reindex(attempt.id);
        }
        self.get_mut(attempt.id).expect("it has a record")
    }

    /// Whether a view has the id of some other attempt.
    pub fn contradicts(&self, view: &Migration) -> bool {
        let hosts = [&view.source, &view.destination];
        match self.get(view.id) {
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

    /// Notes that one of a host's moves may have ended.
    pub fn note_news_of(&mut self, host: &str) {
        self.news.extend(self.active.get(host));
    }

    /// Freezes every outcome that the news has made final, and queues it for the store. `is_unsent`
    /// says whether an earlier controller's move never began, and is told if it has been overtaken.
    pub fn settle(
        &mut self,
        is_reachable: impl Fn(&str) -> bool,
        is_unsent: impl Fn(&MoveOrder, bool) -> bool,
        changes: &mut Changes,
    ) {
        for id in std::mem::take(&mut self.news) {
            if self.unsettled.contains(&id) {
                self.settle_reported(id, &is_reachable, changes);
            } else if self.inherited.contains_key(&id) {
                self.settle_unsent(id, &is_unsent, changes);
            }
        }
    }

    fn settle_reported(
        &mut self,
        id: MigrationId,
        is_reachable: impl Fn(&str) -> bool,
        changes: &mut Changes,
    ) {
        let record = self.all.get_mut(&id).expect("an unsettled attempt has a record");
        let (phase, failure) = record.outcome(&is_reachable);
        if phase.is_over() && failure.as_ref().is_none_or(|it| it.vm_outcome != VmOutcome::InDoubt)
        {
            let (hosts, downtime_us) = (record.hosts(), record.downtime_us());
            let summary = Some(Summary::of(&record.merged(&is_reachable)));
            let is_hearsay = record.is_hearsay();
            record.settled =
                Some(Outcome { hosts, failure, downtime_us, summary, is_hearsay, is_untold: true });
            self.untold.insert(id);
            changes.record(Change::Outcome(id, record.settled.clone()));
            if self.orders.remove(&id).is_some() {
                changes.record(Change::Order(id, None));
            }
            self.unsettled.remove(&id);
            self.reindex(id);
        } else if phase.is_over() && !record.is_doubt_told {
            self.untold.insert(id);
        }
    }

    /// Retires the inherited outcomes that no host is left to report, now that `host` has.
    pub fn retire_unexpected(
        &mut self,
        host: &str,
        is_unheard: impl Fn(&str) -> bool,
        changes: &mut Changes,
    ) {
        let mut told = std::mem::take(&mut self.maybe_unexpected);
        told.extend(self.expected_from.get(host));
        told.retain(|id| {
            let is_told = || !self.inherited[id].hosts.iter().any(|host| is_unheard(host));
            self.expected.contains(id) && is_told() && self.expected.remove(id)
        });
        if !told.is_empty() {
            // The oldest that are not pending are dropped. What this term has seen is newer than these.
            let started_us = |id: &_| match self.inherited.get(id) {
                Some(outcome) => outcome.summary.as_ref().and_then(|it| it.started_us),
                None => Some(u64::MAX),
            };
            let mut retired = Vec::from_iter(self.retired.iter().copied().chain(told));
            retired.sort_by_cached_key(|id| Reverse((self.is_pending(*id), started_us(id))));
            self.retired = retired.into();
            self.drop_oldest(changes);
        }
    }

    pub fn host_removed(&mut self, host: &str) {
        self.maybe_unexpected.extend(self.expected_from.get(host));
        let arrivals = self.all.values_mut().filter(|it| it.attempt.destination == host);
        arrivals.for_each(|record| record.destination_removed = true);
        self.for_each_open(|record| record.source_removed |= record.attempt.source == host);
    }

    /// The source's boot ID when a controller ordered the move, until the outcome is final.
    pub fn source_boot(&self, id: MigrationId) -> Option<&str> {
        self.orders.get(&id).map(|order| &*order.boots[0])
    }

    /// Takes in one host's view. Returns whether its phase or its path's rate has changed.
    pub fn observe(&mut self, host: &str, view: Migration, changes: &mut Changes) -> bool {
        let (phase, rate) = (view.phase, view.stats.path_rate);
        let record = self.entry(&view);
        let earlier = record.side(host).replace(view);
        if record.renew_figures() {
            changes.record(Change::Outcome(record.attempt.id, record.settled.clone()));
        }
        earlier.is_none_or(|it| it.phase != phase || rates_differ(it.stats.path_rate, rate))
    }

    /// Notes that a host no longer lists an attempt. If that was under way, the host has lost its
    /// records. `holds` says whether it still has a live copy of a VM.
    pub fn forgotten(&mut self, host: &str, id: MigrationId, holds: impl Fn(&str) -> bool) {
        let Some(record) = self.all.get_mut(&id) else { return };
        // The outcome is in doubt: the move may have gone further than the host's last report.
        let vm_outcome = VmOutcome::InDoubt;
        let is_source = host == record.attempt.source;
        if let Some(view) = record.side(host).as_mut().filter(|view| !view.phase.is_over()) {
            let message = "it lost its records, as in a reboot".into();
            view.phase = Phase::Failed;
            view.failure = Some(Failure { kind: FailureKind::PeerLost, vm_outcome, message });
            (view.stats.lacks_source_counts, view.stats.lacks_destination_counts) =
                (is_source, !is_source);
            record.source_lost |= is_source && !holds(&record.attempt.vm);
        }
    }

    /// Moves an attempt that no agent lists to the bounded history, and drops the oldest there.
    pub fn retire(&mut self, id: MigrationId, changes: &mut Changes) {
        self.retired.push_front(id);
        self.drop_oldest(changes);
    }

    fn drop_oldest(&mut self, changes: &mut Changes) {
        for old in self.retired.split_off(self.retired.len().min(HISTORY + self.backlog)) {
            self.hosts_of(old).iter().for_each(|host| self.active.remove(host, old));
            let record = self.all.remove(&old);
            if let Some(MoveRecord { attempt, number, .. }) = record.as_deref() {
                self.by_number.remove(number);
                self.by_vm.remove(&attempt.vm, old);
                if self.epochs.get(&attempt.vm) == Some(&attempt.epoch) {
                    self.epochs.remove(&attempt.vm);
                }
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
        let closed = Vec::from_iter(self.open.extract_if(.., |id| !self.all[id].is_open()));
        closed.into_iter().for_each(|id| self.reindex(id));
    }
}

/// Moves, by the name of a VM or of a host.
#[derive(Debug, Default, PartialEq)]
struct ByName(HashMap<String, BTreeSet<MigrationId>>);

impl ByName {
    fn insert(&mut self, name: &str, id: MigrationId) {
        match self.0.get_mut(name) {
            Some(ids) => drop(ids.insert(id)),
            None => drop(self.0.insert(name.into(), [id].into())),
        }
    }

    fn remove(&mut self, name: &str, id: MigrationId) {
        if self.0.get_mut(name).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
            self.0.remove(name);
        }
    }

    fn get(&self, name: &str) -> impl Iterator<Item = MigrationId> + use<'_> {
        self.0.get(name).into_iter().flatten().copied()
    }
}

#[cfg(test)]
impl MoveRecords {
    /// Panics unless each index has what a pass over all moves finds.
    pub fn check_indexes(&self) {
        let (mut by_vm, mut active, mut by_number) = <(ByName, ByName, BTreeMap<_, _>)>::default();
        for (&id, record) in &self.all {
            by_vm.insert(&record.attempt.vm, id);
            by_number.insert(record.number, id);
        }
        for &id in self.all.keys().chain(self.inherited.keys()).filter(|&&id| self.is_active(id)) {
            self.hosts_of(id).iter().for_each(|host| active.insert(host, id));
        }
        assert_eq!((&by_vm, &active, &by_number), (&self.by_vm, &self.active, &self.by_number));
    }

    /// The inherited outcomes that a pass over all of them would retire.
    pub fn count_unexpected(&self, is_unheard: impl Fn(&str) -> bool) -> usize {
        let is_told = |id: &&_| !self.inherited[*id].hosts.iter().any(|host| is_unheard(host));
        self.expected.iter().filter(is_told).count()
    }

    /// Has the next [`Self::settle`] look at every move.
    pub fn note_news_of_all(&mut self) {
        self.news.extend(self.all.keys().chain(self.inherited.keys()));
    }
}
