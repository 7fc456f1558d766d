//! Every migration that the controller knows of, indexed so that a report touches only its own.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use decant_api::{Failure, FailureKind, Migration, MigrationId, Phase, VmOutcome};

use super::record::{MoveRecord, lost_records, resumed_us};
use super::retired::Retired;
use crate::planner::rates_differ;
use crate::state::intent::{Age, Change, Changes, MoveOrder, Outcome, Summary};

#[derive(Debug, Default)]
pub(in crate::state) struct MoveRecords {
    all: BTreeMap<MigrationId, Box<MoveRecord>>,
    /// These and the `inherited`.
    by_vm: ByName,
    by_number: BTreeMap<u64, MigrationId>,
    /// Each host's [active](Self::is_active) moves.
    active: ByName,
    /// The active moves of the hosts that there has been news of, since the last [`Self::take_news`].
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
    /// See [`Intent::orders`](crate::state::Intent::orders).
    orders: BTreeMap<MigrationId, MoveOrder>,
    /// The moves that a host which has not reported so far may still list.
    awaiting: ByName,
    retired: Retired,
    /// The highest [`Age::begun`].
    last_begun: u64,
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
        for (&id, Outcome { summary, age, .. }) in &this.inherited {
            if let Some(Summary { vm, epoch, .. }) = summary {
                this.by_vm.insert(vm, id);
                let highest = this.epochs.entry(vm.clone()).or_default();
                *highest = *epoch.max(highest);
            }
            this.last_begun = this.last_begun.max(age.begun.unwrap_or(0));
            age.retired.into_iter().for_each(|place| this.retired.insert(id, place));
        }
        let testified = this
            .orders
            .iter()
            .filter_map(|(&id, it)| Some((it.testimony.clone()?, it.unstarted(id))));
        for (testimony, attempt) in Vec::from_iter(testified) {
            this.entry(&attempt, 0).inherit(*testimony);
        }
        this.news.extend(this.orders.keys());
        this.news.clone().into_iter().for_each(|id| this.reindex(id));
        this
    }

    /// Whether a move is open, or may yet get a final outcome.
    fn is_active(&self, id: MigrationId) -> bool {
        self.open.contains(&id) || self.unsettled.contains(&id) || self.orders.contains_key(&id)
    }

    /// Every move that is known, from reports or from the store.
    pub fn ids(&self) -> Vec<MigrationId> {
        self.all.keys().chain(self.inherited.keys()).copied().collect()
    }

    pub fn hosts_of(&self, id: MigrationId) -> Vec<String> {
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
    pub fn order(
        &mut self,
        attempt: &Migration,
        order: MoveOrder,
        now_ms: u64,
        changes: &mut Changes,
    ) {
        let is_of_same_copy = |it: &MoveOrder| {
            (&it.hosts[0], &it.boots[0], it.source_epoch)
                == (&order.hosts[0], &order.boots[0], order.source_epoch)
        };
        let mut earlier = Vec::from_iter(self.by_vm.get(&attempt.vm));
        earlier.retain(|id| {
            self.orders.get(id).is_some_and(|it| !it.is_overtaken && is_of_same_copy(it))
        });
        earlier
            .into_iter()
            .for_each(|id| self.amend_order(id, changes, |it| it.is_overtaken = true));
        self.entry(attempt, now_ms).ordering = true;
        self.store_order(attempt.id, order, changes);
    }

    /// Queues the order of a move that has a record for the store.
    pub fn store_order(&mut self, id: MigrationId, mut order: MoveOrder, changes: &mut Changes) {
        let record = self.all.get_mut(&id).expect("it has a record");
        record.ordered = true;
        order.age = Age { begun: Some(record.begun), retired: self.retired.place_of(id) };
        changes.record(Change::Order(id, Some(order.clone())));
        self.orders.insert(id, order);
    }

    /// A move's order, until its outcome is final.
    pub fn order_of(&self, id: MigrationId) -> Option<&MoveOrder> {
        self.orders.get(&id)
    }

    /// The moves that silent hosts listed in their last words, each after its host.
    pub fn last_listed(&self) -> impl Iterator<Item = (&String, MigrationId)> {
        self.orders.iter().flat_map(|(&id, order)| {
            let views = order.hosts.iter().zip(order.testimony.iter().flat_map(|it| &it.views));
            views.filter_map(move |(host, view)| view.as_ref()?.is_listed.then_some((host, id)))
        })
    }

    pub fn orders_of_vm(&self, vm: &str) -> impl Iterator<Item = &MoveOrder> + use<'_> {
        self.by_vm.get(vm).filter_map(|id| self.orders.get(&id))
    }

    /// Changes a move's order, if it has one, and queues that for the store.
    pub fn amend_order(
        &mut self,
        id: MigrationId,
        changes: &mut Changes,
        change: impl FnOnce(&mut MoveOrder),
    ) {
        if let Some(order) = self.orders.get_mut(&id) {
            change(order);
            changes.record(Change::Order(id, Some(order.clone())));
        }
    }

    fn final_outcome_mut(&mut self, id: MigrationId) -> Option<&mut Outcome> {
        match self.all.get_mut(&id) {
            Some(record) => record.settled.as_mut(),
            None => self.inherited.get_mut(&id).filter(|_| !self.orders.contains_key(&id)),
        }
    }

    /// Gives a final outcome to an ordered move that never began.
    pub fn settle_unsent(&mut self, id: MigrationId, changes: &mut Changes) {
        let (kind, why) = match self.get(id).and_then(|record| record.refusal.as_ref()) {
            Some(Failure { kind, message, .. }) => (*kind, &**message),
            None => (FailureKind::Cancelled, "its controller lost the lead before it began"),
        };
        let outcome = self.orders[&id].failed(kind, VmOutcome::Stayed, why);
        // Nobody cancelled it, so its VM needs no backoff.
        self.get_mut(id)
            .into_iter()
            .for_each(|record| record.outcome_pending &= kind != FailureKind::Cancelled);
        self.freeze(id, outcome, changes);
    }

    /// Gives a move its final outcome, and queues that for the store.
    pub fn freeze(&mut self, id: MigrationId, outcome: Outcome, changes: &mut Changes) {
        changes.record(Change::Outcome(id, Some(outcome.clone())));
        if self.orders.remove(&id).is_some() {
            changes.record(Change::Order(id, None));
        }
        match self.all.get_mut(&id) {
            Some(record) => record.settled = Some(outcome),
            None => drop(self.inherited.insert(id, outcome)),
        }
        self.untold.insert(id);
        self.unsettled.remove(&id);
        self.reindex(id);
    }

    /// Notes that a move's end has given its event: its final outcome, or else its doubt.
    pub fn mark_told(&mut self, id: MigrationId, is_final: bool, changes: &mut Changes) {
        self.get_mut(id).into_iter().for_each(|record| record.is_doubt_told |= !is_final);
        match self.final_outcome_mut(id) {
            Some(_) if !is_final => return,
            Some(outcome) => {
                outcome.is_untold = false;
                changes.record(Change::Outcome(id, Some(outcome.clone())));
            }
            None => self.amend_order(id, changes, |order| order.has_ended = true),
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
        self.by_vm.get(vm).filter_map(|id| self.get(id))
    }

    /// The stored outcomes of a VM's moves, each with its epoch. Those in doubt are of orders that no
    /// host has reported.
    pub fn outcomes_of_vm(&self, vm: &str) -> impl Iterator<Item = (u64, &Outcome)> + use<'_> {
        self.by_vm.get(vm).filter_map(|id| match self.get(id) {
            Some(record) => Some((record.attempt.epoch, record.settled.as_ref()?)),
            None => Some((self.inherited[&id].summary.as_ref()?.epoch, &self.inherited[&id])),
        })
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

    /// The [`Age::begun`] of an attempt that gets its record now.
    fn begun(&self, attempt: &Migration, now_ms: u64) -> u64 {
        let stored = self.inherited.get(&attempt.id);
        if let Some(begun) = stored.and_then(|it| it.age.begun) {
            return begun;
        }
        let next = (self.last_begun + 1).max(now_ms.saturating_mul(1000));
        let started_us = attempt.timeline.first().map(|mark| mark.at_us);
        let Some(started_us) = started_us.filter(|_| attempt.phase.is_over() || stored.is_some())
        else {
            return next;
        };
        // Its host's clock may be wrong, but each move of a VM raises the epoch.
        let mut range = 0..next;
        for other in self
            .of_vm(&attempt.vm)
            .map(|it| (it.attempt.epoch, Some(it.begun)))
            .chain(self.outcomes_of_vm(&attempt.vm).map(|(epoch, it)| (epoch, it.age.begun)))
        {
            match other {
                (epoch, Some(it)) if epoch < attempt.epoch => range.start = range.start.max(it + 1),
                (epoch, Some(it)) if epoch > attempt.epoch => {
                    range.end = range.end.min(it.saturating_sub(1))
                }
                _ => {}
            }
        }
        started_us.min(range.end).max(range.start)
    }

    /// The record of an attempt, made if there is none.
    fn entry(&mut self, attempt: &Migration, now_ms: u64) -> &mut MoveRecord {
        let begun = self.get(attempt.id).map_or_else(|| self.begun(attempt, now_ms), |it| it.begun);
        self.last_begun = self.last_begun.max(begun);
        let mut has_changed = !attempt.phase.is_over() && self.open.insert(attempt.id);
        self.all.entry(attempt.id).or_insert_with(|| {
            has_changed = true;
            let epoch = self.epochs.entry(attempt.vm.clone()).or_default();
            *epoch = attempt.epoch.max(*epoch);
            self.count += 1;
            self.by_number.insert(self.count, attempt.id);
            let inherited = self.inherited.remove(&attempt.id);
            self.by_vm.insert(&attempt.vm, attempt.id);
            for host in inherited.iter().flat_map(|it| &it.hosts) {
                self.active.remove(host, attempt.id);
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
                ordered: was_ordered_earlier,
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
                forgotten_by: None,
                answered_us: None,
                resumed_us: self.orders.get(&attempt.id).and_then(|it| it.resumed_us),
                source_lost: false,
                destination_removed: false,
                source_removed: false,
                watch: Default::default(),
                settled,
                renewed_at: 0,
                outcome_pending: !attempt.phase.is_over(),
                number: self.count,
                begun,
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

    /// The moves with no final outcome that there has been news of.
    pub fn take_news(&mut self) -> BTreeSet<MigrationId> {
        let mut news = std::mem::take(&mut self.news);
        news.retain(|id| self.unsettled.contains(id) || self.orders.contains_key(id));
        news
    }

    /// An unsettled move's outcome, if reports have made it final. An end in doubt is only noted as untold.
    pub fn reported_outcome(
        &mut self,
        id: MigrationId,
        is_reachable: impl Fn(&str) -> bool,
    ) -> Option<Outcome> {
        let record = self.all.get(&id)?;
        let Some(failure) = record.final_outcome(&is_reachable) else {
            if record.outcome(&is_reachable).0.is_over() && !record.is_doubt_told {
                self.untold.insert(id);
            }
            return None;
        };
        Some(Outcome {
            hosts: record.hosts(),
            is_lost_on_source: failure.as_ref().is_some_and(|it| it.vm_outcome == VmOutcome::Lost)
                && record.has_left_its_source() == Some(false),
            has_resumed: record.has_resumed(),
            failure,
            downtime_us: record.downtime_us(),
            is_downtime_bound: record.is_downtime_bound(),
            summary: Some(Summary::of(&record.merged(&is_reachable))),
            is_hearsay: record.is_hearsay(),
            is_untold: true,
            lacks_definition: record.lacks_definition(),
            is_registered: false,
            age: Age { begun: Some(record.begun), retired: self.retired.place_of(id) },
        })
    }

    /// Notes that only a report of `host` can tell whether a move is still listed.
    pub fn await_report(&mut self, host: &str, id: MigrationId) {
        self.awaiting.insert(host, id);
    }

    pub fn take_awaiting(&mut self, host: &str) -> BTreeSet<MigrationId> {
        self.awaiting.0.remove(host).unwrap_or_default()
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
    pub fn observe(
        &mut self,
        host: &str,
        view: Migration,
        now_ms: u64,
        changes: &mut Changes,
    ) -> bool {
        if self.retired.remove(view.id) {
            self.store_retirement(view.id, changes);
        }
        let (phase, rate) = (view.phase, view.stats.path_rate);
        let record = self.entry(&view, now_ms);
        if host == record.attempt.destination {
            record.resumed_us = record.resumed_us.or(resumed_us(&view));
        }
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
        let is_source = host == record.attempt.source;
        if let Some(view) = record.side(host).as_mut().filter(|view| !view.phase.is_over()) {
            (view.phase, view.failure) = (Phase::Failed, Some(lost_records()));
            (view.stats.lacks_source_counts, view.stats.lacks_destination_counts) =
                (is_source, !is_source);
            record.source_lost |= is_source && !holds(&record.attempt.vm);
        }
    }

    /// Moves an attempt that no agent lists to the bounded history. If that `is_news`, the oldest there
    /// is dropped. Otherwise it may have been forgotten before those were, and pushes none out.
    pub fn retire(&mut self, id: MigrationId, is_news: bool, changes: &mut Changes) {
        if self.retired.place_of(id).is_none() {
            self.retired.insert(id, self.retired.last + u64::from(is_news));
            self.store_retirement(id, changes);
            self.drop_expired(changes);
        }
    }

    fn store_retirement(&mut self, id: MigrationId, changes: &mut Changes) {
        let place = self.retired.place_of(id);
        self.amend_order(id, changes, |order| order.age.retired = place);
        if let Some(outcome) = self.final_outcome_mut(id) {
            outcome.age.retired = place;
            changes.record(Change::Outcome(id, Some(outcome.clone())));
        }
    }

    fn drop_expired(&mut self, changes: &mut Changes) {
        while let Some(old) = self.retired.pop_expired() {
            for host in self.hosts_of(old) {
                self.active.remove(&host, old);
                self.awaiting.remove(&host, old);
            }
            let (record, inherited) = (self.all.remove(&old), self.inherited.remove(&old));
            record.iter().for_each(|record| _ = self.by_number.remove(&record.number));
            let stored = inherited.as_ref().and_then(|it| it.summary.as_ref());
            let reported = record.as_ref().map(|it| (&it.attempt.vm, it.attempt.epoch));
            if let Some((vm, epoch)) = reported.or(stored.map(|it| (&it.vm, it.epoch))) {
                self.by_vm.remove(vm, old);
                if self.epochs.get(vm) == Some(&epoch) {
                    self.epochs.remove(vm);
                }
            }
            if record.and_then(|it| it.settled).or(inherited).is_some() {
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
        for (&id, outcome) in &self.inherited {
            outcome.summary.iter().for_each(|it| by_vm.insert(&it.vm, id));
        }
        for &id in self.all.keys().chain(self.inherited.keys()).filter(|&&id| self.is_active(id)) {
            self.hosts_of(id).iter().for_each(|host| active.insert(host, id));
        }
        assert_eq!((&by_vm, &active, &by_number), (&self.by_vm, &self.active, &self.by_number));
    }

    pub fn is_retired(&self, id: MigrationId) -> bool {
        self.retired.place_of(id).is_some()
    }

    /// Has the next [`Self::take_news`] look at every move.
    pub fn note_news_of_all(&mut self) {
        self.news.extend(self.all.keys().chain(self.inherited.keys()));
    }
}
