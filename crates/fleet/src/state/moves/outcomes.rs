//! Settles how each move has ended. Whatever follows from an end is queued for the store along with it.

use decant_api::{FailureKind, Migration, MigrationId, Phase, Vm, VmOutcome, VmState};

use super::record::MoveRecord;
use crate::state::{Fleet, HostRecord, MoveOrder, Summary};

/// By an agent's clock, no command is admitted so long after it was sent: twice the lease.
const COMMAND_LIFE_US: u64 = 8_000_000;

impl Fleet {
    /// Call this after whatever may end one of a host's moves, so that a final outcome is frozen
    /// before it is shown.
    pub(in crate::state) fn settle_outcomes(&mut self, host: &str) {
        self.moves.note_news_of(host);
        if self.has_caught_up() {
            self.moves.take_news().into_iter().for_each(|id| self.settle(id));
        }
    }

    fn settle(&mut self, id: MigrationId) {
        self.note_sources_clock(id);
        if self.is_unsent(id) {
            return self.moves.settle_unsent(id, &mut self.changes);
        }
        self.adopt(id);
        let forgotten_by = self.forgotten_by(id).cloned();
        let is_loss = match self.moves.get_mut(id) {
            Some(record) => {
                record.forgotten_by = record.forgotten_by.take().or(forgotten_by);
                self.moves.get(id).is_some_and(|record| self.is_loss(record))
            }
            None => forgotten_by.is_some() && self.unmoved_source(id).is_none(),
        };
        if is_loss && !self.moves.order_of(id).is_some_and(MoveOrder::is_counted) {
            match self.server_that_may_be_deleted(id) {
                Some(vm) => _ = self.amend_rollout(|it| _ = it.ended_servers.insert(vm)),
                None => self.count_failure(),
            }
            self.moves.amend_order(id, &mut self.changes, |it| it.is_counted = Some(true));
        }
        let is_reachable = |name: &str| self.hosts.get(name).is_some_and(|host| host.reachable);
        match self.moves.reported_outcome(id, is_reachable) {
            Some(mut outcome) => {
                // In this order, since a leader may die between any two changes.
                self.register_outcome(&outcome);
                outcome.is_registered = !outcome.is_hearsay;
                self.moves.freeze(id, outcome, &mut self.changes);
            }
            None => self.store_testimony(id),
        }
    }

    /// Whether a move has ended with its VM lost or in doubt. One host's word does not count, since
    /// that host could invent failures to pause a rollout.
    fn is_loss(&self, record: &MoveRecord) -> bool {
        let failure = record.outcome(|host| self.is_reachable(host)).1;
        record.is_confirmed() && failure.is_some_and(|it| it.vm_outcome != VmOutcome::Stayed)
    }

    /// The VM of a move in which a QEMU has ended, if Nova has yet to tell this leader how that move ended.
    fn server_that_may_be_deleted(&self, id: MigrationId) -> Option<String> {
        let Migration { vm, source, destination, failure, .. } = self.migration(id).ok()?;
        let is_followed =
            self.asked_of_nova().any(|it| it.each_ref() == [&vm, &source, &destination]);
        (is_followed && failure?.kind == FailureKind::GuestExited).then_some(vm)
    }

    /// Decides on one of [`RolloutIntent::ended_servers`](crate::state::RolloutIntent::ended_servers), if `vm` is one.
    pub(in crate::state) fn judge_ended_server(&mut self, vm: &str, is_deleted: bool) {
        if self.rollout.as_ref().is_some_and(|it| it.ended_servers.contains(vm)) {
            if !is_deleted {
                self.count_failure();
            }
            _ = self.amend_rollout(|it| _ = it.ended_servers.remove(vm));
        }
    }

    /// Stores an order for a move that others have started, once both its hosts report it.
    fn adopt(&mut self, id: MigrationId) {
        let is_new = |it: &&MoveRecord| !it.ordered && it.is_confirmed();
        let Some(record) = self.moves.get(id).filter(is_new) else { return };
        if record.final_outcome(|host| self.is_reachable(host)).is_some() {
            return;
        }
        let boot = |host| self.hosts.get(host).and_then(HostRecord::last_boot_id);
        let (hosts, is_told) = (record.hosts(), self.told_ends.cursor_of(id, false).is_some());
        let boots = hosts.each_ref().map(|host| boot(host).unwrap_or_default().into());
        // No copy has that epoch, so the move never passes for unsent.
        let order = MoveOrder::new(hosts.clone(), boots, u64::MAX, Summary::of(&record.attempt));
        let order = MoveOrder { has_ended: is_told, is_counted: Some(is_told), ..order };
        hosts.iter().for_each(|host| self.charge(host, 2, &[&order.summary.vm]));
        self.moves.store_order(id, order, &mut self.changes);
    }

    /// A host of an ordered move that has lost its records since, or has been removed.
    fn forgotten_by(&self, id: MigrationId) -> Option<&String> {
        let MoveOrder { hosts, boots, .. } = self.moves.order_of(id)?;
        let has_forgotten = |(name, boot): &(&String, &String)| {
            self.hosts.get(*name).is_none_or(|it| it.last_boot_id().is_some_and(|now| now != *boot))
        };
        hosts.iter().zip(boots).find(has_forgotten).map(|(name, _)| name)
    }

    fn note_sources_clock(&mut self, id: MigrationId) {
        if let Some(record) = self.moves.get_mut(id).filter(|it| !it.ordering)
            && let Some(source) = self.hosts.get(&record.attempt.source).filter(|it| it.reachable)
        {
            record.answered_us.get_or_insert(source.clock_us());
        }
    }

    /// Whether a move never began, and never will. A source raises its copy's epoch before it sends
    /// anything, so its word is enough, once the order can no longer reach it.
    fn is_unsent(&self, id: MigrationId) -> bool {
        let Some(source) = self.unmoved_source(id) else { return false };
        let is_abandoned = |record: &MoveRecord| {
            // A host that reports in this term admits no command of an earlier one.
            let is_too_late = record.was_ordered_earlier
                || (record.answered_us)
                    .is_some_and(|it| source.clock_us().saturating_sub(it) > COMMAND_LIFE_US);
            // A destination that answers is told to cancel, and then gives the outcome itself.
            let cannot_tell = record.destination.as_ref().is_none_or(|view| match &view.failure {
                Some(failure) => failure.vm_outcome == VmOutcome::InDoubt,
                None => {
                    matches!(view.phase, Phase::Setup | Phase::Active)
                        && !self.is_reachable(&view.destination)
                }
            });
            record.source.is_none() && is_too_late && cannot_tell
        };
        source.has_no_command() && self.moves.get(id).is_none_or(is_abandoned)
    }

    /// An ordered move's source, if it answers, has kept its records, and has not begun the move.
    fn unmoved_source(&self, id: MigrationId) -> Option<&HostRecord> {
        let order = self.moves.order_of(id)?;
        let is_unmoved = |it: &Vm| it.can_leave() && it.epoch == order.source_epoch;
        self.hosts.get(&order.hosts[0]).filter(|source| {
            source.reachable
                && source.boot_id() == Some(&order.boots[0])
                && (order.is_overtaken
                    || source.live_copy(&order.summary.vm).is_some_and(is_unmoved))
        })
    }

    /// Stores what the next leader could not learn of an ordered move from the hosts that answer.
    pub(super) fn store_testimony(&mut self, id: MigrationId) {
        let Some(record) = self.moves.get(id).filter(|it| it.ordered) else { return };
        let hosts =
            [&record.attempt.source, &record.attempt.destination].map(|it| self.hosts.get(it));
        let testimony = record.testimony(
            hosts.map(|host| host.is_some_and(|it| it.reachable)),
            hosts.map(|host| host.is_some_and(|it| it.listed.contains(&id))),
        );
        let resumed_us = record.resumed_us;
        let is_stored = |it: &MoveOrder| {
            (it.testimony.as_deref(), it.resumed_us) == (testimony.as_ref(), resumed_us)
        };
        if !self.moves.order_of(id).is_none_or(is_stored) {
            self.moves.amend_order(id, &mut self.changes, |it| {
                (it.testimony, it.resumed_us) = (testimony.map(Box::new), resumed_us);
            });
        }
    }

    /// Takes up the moves from the store.
    pub(in crate::state) fn inherit_moves(&mut self) {
        for (name, id) in self.moves.last_listed() {
            self.hosts.get_mut(name).map(|host| host.listed.insert(id));
        }
        self.infer_counted_doubts();
        for vm in self.rollout.as_ref().map(|it| it.ended_servers.clone()).unwrap_or_default() {
            self.judge_ended_server(&vm, false);
        }
        self.moves.ids().into_iter().for_each(|id| self.retire_if_unlisted(id, false));
    }

    /// A leader of f0f1ece6 marks an order only with its event, a moment after it has counted the move
    /// as a failure. But by then it has stored the source's held copy.
    fn infer_counted_doubts(&mut self) {
        let was_seen_held = |order: &MoveOrder| {
            let entry = self.entry_on(&order.hosts[0], &order.summary.vm);
            order.is_counted.is_none()
                && !order.has_ended
                && entry
                    .is_some_and(|it| (it.state, it.epoch) == (VmState::Held, order.summary.epoch))
        };
        let mut ids = self.moves.ids();
        ids.retain(|&id| self.moves.order_of(id).is_some_and(was_seen_held));
        ids.truncate(self.rollout.as_ref().map_or(0, |it| it.failures));
        for id in ids {
            self.moves.amend_order(id, &mut self.changes, |it| it.is_counted = Some(true));
        }
    }

    /// Retires the moves that only this host might still have listed. Call it once that has reported,
    /// or has been removed.
    pub(in crate::state) fn retire_awaited(&mut self, host: &str) {
        self.moves
            .take_awaiting(host)
            .into_iter()
            .for_each(|id| self.retire_if_unlisted(id, false));
    }

    /// See [`MoveRecords::retire`](super::records::MoveRecords::retire).
    pub(in crate::state) fn retire_if_unlisted(&mut self, id: MigrationId, is_news: bool) {
        let names = self.moves.hosts_of(id);
        let hosts = || names.iter().filter_map(|name| self.hosts.get_key_value(name));
        if names.is_empty()
            || self.moves.get(id).is_some_and(|record| record.ordering)
            || hosts().any(|(_, host)| host.listed.contains(&id))
        {
            return;
        }
        match hosts().find(|(_, host)| host.report.is_none()) {
            Some((unheard, _)) => self.moves.await_report(unheard, id),
            None => self.moves.retire(id, is_news, &mut self.changes),
        }
    }

    /// Tells the planner and the rollout of moves that have ended, once each.
    pub(in crate::state) fn learn_from_outcomes(&mut self, now_ms: u64) {
        let ended: Vec<_> = (self.moves.open())
            .filter(|it| {
                it.outcome_pending && it.outcome(|host| self.is_reachable(host)).0.is_over()
            })
            .map(|it| self.merged(it))
            .collect();
        for migration in ended {
            let record = self.moves.get_mut(migration.id).expect("it is open");
            record.outcome_pending = false;
            if migration.phase == Phase::Completed
                && let Some(source) = self.hosts.get_mut(&migration.source)
            {
                source.completed_ms = Some(now_ms);
            }
            // Ignore a move that rests on one host's word: that host could invent failures, to keep
            // a VM from moving or to pause a rollout. Ignore redirects too, overruled cancels,
            // and those of moves that an earlier controller told only one host of.
            let is_to_go_again = record.redirect.is_some() && !record.is_cancelled
                || record.is_drain_repeated
                || record.was_ordered_earlier && record.source.is_none();
            if !record.is_confirmed() || is_to_go_again && migration.phase == Phase::Cancelled {
                continue;
            }
            let features = |name| self.hosts.get(name).map_or(&[][..], HostRecord::features);
            let (from, to) = (features(&migration.source), features(&migration.destination));
            self.backoff.learn(&migration, from, to, now_ms);
            self.note_move_of_rollout(&migration, now_ms);
        }
        self.moves.close_finished();
    }
}
