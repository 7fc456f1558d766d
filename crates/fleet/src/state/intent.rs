//! All that the store keeps: what operators asked for, and what no agent could tell again.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use decant_api::agent::Attempt;
use decant_api::overview::MigrationSummary;
use decant_api::rebalance::Stranded;
use decant_api::rollout::{Policy, State, Turn};
use decant_api::rules::{Labels, VmRules};
use decant_api::{
    Failure, FailureKind, Mark, Migration, MigrationEngine, MigrationId, Milestone, Parameters,
    Phase, Stats, Vm, VmOutcome, VmSpec, VmState,
};
use serde::{Deserialize, Serialize};

use super::hosts::last_words::{Silence, Testimony};
use super::{BootMark, Night, PreparationIntent};
use crate::planner;

/// The whole content of the store.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Intent {
    /// The known hosts, by name.
    pub hosts: BTreeMap<String, HostIntent>,
    /// The hosts that do not answer.
    pub silences: BTreeMap<String, Silence>,
    /// The VMs that were booted and not destroyed since, as last seen outside a move. An entry is
    /// `unknown` if its host has yet to tell of it. The key is the
    /// name, or `NAME/UUID` for a domain whose name another had first.
    pub vms: BTreeMap<String, Vm>,
    /// The boots that were ordered, and whose hosts have not said how they ended, by name.
    pub boots: BTreeMap<String, Vm>,
    /// Operators' rules for VMs. The key is a domain's UUID, or any other VM's name.
    pub rules: BTreeMap<String, VmRules>,
    /// The latest rollout.
    pub rollout: Option<RolloutIntent>,
    /// The rollouts before it, by their IDs.
    pub past_rollouts: BTreeMap<u64, RolloutIntent>,
    /// What those did with each of their hosts.
    pub past_turns: BTreeMap<(u64, String), PastTurn>,
    /// The latest rebalance.
    pub rebalance: Option<RebalanceIntent>,
    /// The latest preparation.
    pub preparation: Option<PreparationIntent>,
    /// The final outcomes of the migrations that an agent may still report.
    pub outcomes: BTreeMap<MigrationId, Outcome>,
    /// The moves that were ordered, and have no final outcome yet.
    pub orders: BTreeMap<MigrationId, MoveOrder>,
    /// The latest ends of moves that have given their events, by their cursors.
    pub told_ends: BTreeMap<u64, ToldEnd>,
    /// Ends up to this cursor may be missing from those, since the store was lost or put back.
    pub history_gap: u64,
    /// The hosts that have shown the store to be old or lost, each with the term that it knew. While
    /// there are any, the list of hosts may be incomplete.
    pub witnesses: BTreeMap<String, u64>,
}

impl Intent {
    /// Makes a change, as the store does.
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Host(name, host) => set_or_remove(&mut self.hosts, name, host),
            Change::Vm(key, vm) => set_or_remove(&mut self.vms, key, vm.map(|it| *it)),
            Change::Boot(name, vm) => set_or_remove(&mut self.boots, name, vm.map(|it| *it)),
            Change::Rules(key, rules) => set_or_remove(&mut self.rules, key, rules.map(|it| *it)),
            Change::Outcome(id, outcome) => set_or_remove(&mut self.outcomes, id, outcome),
            Change::Order(id, order) => set_or_remove(&mut self.orders, id, order),
            Change::ToldEnd(cursor, end) => set_or_remove(&mut self.told_ends, cursor, end),
            Change::Rollout(rollout) => self.rollout = Some(rollout),
            Change::PastRollout(id, rollout) => set_or_remove(&mut self.past_rollouts, id, rollout),
            Change::PastTurn(id, host, turn) => {
                set_or_remove(&mut self.past_turns, (id, host), turn)
            }
            Change::Rebalance(rebalance) => self.rebalance = Some(rebalance),
            Change::Preparation(preparation) => self.preparation = Some(*preparation),
            Change::Witnesses(witnesses) => self.witnesses = witnesses,
            Change::Silence(name, it) => set_or_remove(&mut self.silences, name, it.map(|it| *it)),
            Change::HistoryGap(cursor) => self.history_gap = cursor,
        }
    }

    /// Drops hosts' last words, and returns those changes. They are worthless once a leader has not
    /// kept them up to date.
    pub fn forget_last_words(&mut self) -> Vec<Change> {
        let silences = self.silences.keys().map(|name| Change::Silence(name.clone(), None));
        let orders = self.orders.iter().filter(|(_, it)| it.testimony.is_some());
        let orders = orders
            .map(|(&id, it)| Change::Order(id, Some(MoveOrder { testimony: None, ..it.clone() })));
        let changes = Vec::from_iter(silences.chain(orders));
        changes.iter().for_each(|change| self.apply(change.clone()));
        changes
    }
}

pub(super) fn set_or_remove<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}

/// The final outcome of a migration. Its hosts forget their parts of it when they reboot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// The source and the destination.
    pub hosts: [String; 2],
    /// `None` if the migration completed.
    #[serde(default, with = "decant_api::stored")]
    pub failure: Option<Failure>,
    /// The downtime: the source's measurement, or a bound until that is known.
    #[serde(rename = "pause_us", default, skip_serializing_if = "Option::is_none")]
    pub downtime_us: Option<u64>,
    /// `downtime_us` was not measured, and is only an upper bound.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_downtime_bound: bool,
    /// Earlier releases did not store this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary: Option<Summary>,
    /// No controller is known to have ordered the move, and only one host has reported it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_hearsay: bool,
    /// No leader is known to have made an event of this end.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_untold: bool,
    /// The VM was lost with its source, and never ran on the destination. So the source's files are its newest.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_lost_on_source: bool,
    /// A host has said that the guest ran on the destination. Releases up to 0.4.0 did not store this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_resumed: bool,
    /// The domain runs on the destination with no definition there.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_definition: bool,
    /// The registry was brought up to date first. A leader of f0f1ece6 waits for the destination's report.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_registered: bool,
    #[serde(flatten)]
    pub(super) age: Age,
}

/// A move's place among the others. Earlier releases did not store it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Age {
    /// Orders moves by their starts: the controller's time in microseconds, or just above the last move's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub begun: Option<u64>,
    /// Once no agent lists the move: how many moves had been forgotten by then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retired: Option<u64>,
}

/// The event of a move's end, and what a report says of that move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToldEnd {
    #[serde(rename = "move", with = "StoredSummary")]
    pub(super) summary: MigrationSummary,
    /// The VM's UUID, if it is a domain that was still listed then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) uuid: Option<String>,
    pub(super) started_ms: u64,
    pub(super) ended_ms: u64,
    pub(super) downtime_us: Option<u64>,
    /// `downtime_us` was not measured, and is only an upper bound.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_downtime_bound: bool,
    /// The cursor of the end before this one, or 0. The oldest record thus tells what was dropped.
    pub(super) previous_cursor: u64,
    /// See [`Outcome::is_hearsay`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_hearsay: bool,
}

/// A place in the history of moves. A time would not do, since clocks are set, and leaders' differ.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The time of day then, which is only shown.
    pub(super) at_ms: u64,
    /// The cursor of the last end before it.
    pub(super) cursor: u64,
    /// The moves that count as before it too, though their ends are stored later.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) pending: BTreeSet<MigrationId>,
}

impl Bookmark {
    /// The best guess, for when only a time is known.
    pub(super) fn at(at_ms: u64) -> Self {
        Self { at_ms, cursor: at_ms.saturating_mul(1000).saturating_sub(1), ..Self::default() }
    }
}

/// The on-disk format, by the rules of [`decant_api::stored`].
#[derive(Serialize, Deserialize)]
#[serde(remote = "MigrationSummary")]
struct StoredSummary {
    migration: MigrationId,
    vm: String,
    source: String,
    destination: String,
    #[serde(with = "decant_api::stored")]
    phase: Phase,
    #[serde(with = "decant_api::stored")]
    failure: Option<Failure>,
    total_bytes: u64,
    #[serde(with = "decant_api::stored")]
    engine: MigrationEngine,
}

/// A move that was ordered, or that both its hosts have reported. They and its controller may all
/// forget it at once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MoveOrder {
    /// The source and the destination.
    pub(super) hosts: [String; 2],
    /// Their boot IDs then.
    pub(super) boots: [String; 2],
    /// The epoch of the source's copy then. The source raises it as it begins.
    pub(super) source_epoch: u64,
    pub(super) summary: Summary,
    /// A leader has seen the move end in doubt, which has no stored outcome, and given its event.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) has_ended: bool,
    /// The rollout has counted the move as a failure. Earlier releases did not store this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) is_counted: Option<bool>,
    /// The source's copy still had that epoch when its next move was ordered.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_overtaken: bool,
    /// When the destination said that it had resumed the guest. It forgets that in a reboot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) resumed_us: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) testimony: Option<Box<Testimony>>,
    #[serde(flatten)]
    pub(super) age: Age,
}

impl MoveOrder {
    pub(super) fn new(
        hosts: [String; 2],
        boots: [String; 2],
        source_epoch: u64,
        summary: Summary,
    ) -> Self {
        let (has_ended, is_overtaken, resumed_us, testimony, age) = Default::default();
        let is_counted = Some(false);
        Self {
            hosts,
            boots,
            source_epoch,
            summary,
            has_ended,
            is_counted,
            is_overtaken,
            resumed_us,
            testimony,
            age,
        }
    }

    pub(super) fn is_counted(&self) -> bool {
        self.is_counted.unwrap_or(self.has_ended)
    }

    /// The move as it was before any host heard of it.
    pub(super) fn unstarted(&self, id: MigrationId) -> Migration {
        self.summary.unstarted(id, self.hosts.clone())
    }

    /// The outcome of a move that no host reports.
    pub(super) fn failed(&self, kind: FailureKind, vm_outcome: VmOutcome, why: &str) -> Outcome {
        Outcome {
            hosts: self.hosts.clone(),
            failure: Some(Failure { kind, vm_outcome, message: why.into() }),
            downtime_us: None,
            is_downtime_bound: false,
            summary: Some(self.summary.clone()),
            is_hearsay: false,
            is_untold: true,
            is_lost_on_source: false,
            has_resumed: self.resumed_us.is_some(),
            lacks_definition: false,
            is_registered: false,
            age: self.age,
        }
    }
}

/// Enough of a migration to show it once no agent lists it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub(super) vm: String,
    pub(super) epoch: u64,
    #[serde(with = "decant_api::stored")]
    parameters: Parameters,
    #[serde(with = "decant_api::stored")]
    engine: MigrationEngine,
    pub(super) started_us: Option<u64>,
    pub(super) ended_us: Option<u64>,
    total_bytes: u64,
    sent_bytes: u64,
}

impl Summary {
    pub(super) fn of(migration: &Migration) -> Self {
        let Migration { vm, epoch, parameters, engine, timeline, stats, .. } = migration;
        let at = |wanted| timeline.iter().find(|it| it.milestone == wanted).map(|it| it.at_us);
        Self {
            vm: vm.clone(),
            epoch: *epoch,
            parameters: *parameters,
            engine: *engine,
            started_us: at(Milestone::Started),
            ended_us: at(Milestone::Ended),
            total_bytes: stats.total_bytes,
            sent_bytes: stats.sent_bytes,
        }
    }

    /// Puts the source's figures into a view that lacks them.
    pub(super) fn restore(&self, Migration { stats, timeline, .. }: &mut Migration) {
        stats.sent_bytes = self.sent_bytes;
        for mark in self.marks() {
            timeline.retain(|it| it.milestone != mark.milestone);
            timeline.push(mark);
        }
    }

    fn unstarted(&self, id: MigrationId, [source, destination]: [String; 2]) -> Migration {
        let &Self { epoch, parameters, engine, total_bytes, .. } = self;
        let (ticket, vm) = (String::new(), VmSpec::new(&self.vm, 0, ""));
        let attempt = Attempt {
            id,
            ticket,
            vm,
            epoch,
            source,
            destination,
            parameters,
            timed_by_controller: false,
        };
        Migration { engine, ..attempt.unstarted(Stats { total_bytes, ..Stats::default() }) }
    }

    fn marks(&self) -> Vec<Mark> {
        let mark = |(milestone, at_us): (_, Option<_>)| Some(Mark { milestone, at_us: at_us? });
        let marks = [(Milestone::Started, self.started_us), (Milestone::Ended, self.ended_us)];
        marks.into_iter().filter_map(mark).collect()
    }
}

impl Outcome {
    pub(super) fn show(&self, id: MigrationId) -> Migration {
        let Self { hosts, failure, downtime_us, summary, .. } = self.clone();
        let summary = summary.unwrap_or_default();
        let mut shown = summary.unstarted(id, hosts);
        summary.restore(&mut shown);
        (shown.stats.downtime_us, shown.stats.is_downtime_bound) =
            (downtime_us, self.is_downtime_bound);
        (shown.stats.lacks_source_counts, shown.stats.lacks_destination_counts) = (true, true);
        Migration { phase: final_phase(failure.as_ref()), failure, ..shown }
    }

    /// Whether the VM has arrived with its definition, or else never ran on the destination. `None` unless that is known.
    pub(super) fn has_left_its_source(&self) -> Option<bool> {
        match self.vm_outcome() {
            None => (!self.lacks_definition).then_some(true),
            Some(it) => (it == VmOutcome::Stayed || self.is_lost_on_source).then_some(false),
        }
    }

    /// Whether the guest is known to have run on the destination.
    pub(super) fn has_run_there(&self) -> bool {
        self.has_resumed || self.failure.is_none()
    }

    pub(super) fn vm_outcome(&self) -> Option<VmOutcome> {
        Some(self.failure.as_ref()?.vm_outcome)
    }
}

pub(super) fn final_phase(failure: Option<&Failure>) -> Phase {
    match failure.map(|it| it.kind) {
        None => Phase::Completed,
        Some(FailureKind::Cancelled) => Phase::Cancelled,
        Some(_) => Phase::Failed,
    }
}

/// What is wanted of one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostIntent {
    /// The address of the agent's API.
    pub address: SocketAddr,
    /// Where other hosts send it VMs, if not to that. A host has no say in it, or one that was taken
    /// over could have the others connect anywhere.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migration_address: Option<IpAddr>,
    /// The host's rack.
    pub rack: Option<String>,
    /// The host's labels, its pool among them.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    pub labels: Labels,
    /// The capacity that the host first reported after it was last added. It cannot raise that by
    /// itself, or one that was taken over could draw in every VM.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity_mib: Option<u64>,
    /// Whether Nova has listed a compute service for the host since that was last added. `None` until
    /// Nova has answered. A later list proves nothing, since it leaves out each cell that is down.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_compute_service: Option<bool>,
    /// The host takes no further VMs.
    pub cordoned: bool,
    /// The host's VMs must leave.
    pub drain: bool,
    /// Tells that drain from any other of the host's. A controller of f0f1ece6 drops it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drain_id: Option<u64>,
    /// When an operator last began a drain of the host. It lasts until the next rollout starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drain_start: Option<Bookmark>,
    /// The host's VMs are leaving to gather spare memory. It then opens again, so it is never drained.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_consolidating: bool,
    /// The latest consolidation that has chosen the host. A controller of f0f1ece6 drops it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub consolidation: Option<Box<ConsolidationPart>>,
    /// The brownout goal of that drain, in place of each VM's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_brownout_ms: Option<u64>,
    /// The host is one of the preparation's, and has not been emptied since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_prepared: bool,
    /// How the preparation means it to be emptied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub planned_turn: Option<Arc<planner::Turn>>,
    /// The host's step in the latest rollout. `None` until that takes the host out of service.
    #[serde(rename = "turn")]
    pub rollout_step: Option<RolloutStep>,
    /// This record is from an old copy of the store, and the host has not been heard since that was
    /// found.
    #[serde(default)]
    pub outdated: bool,
    /// The same, but no operator's word clears it: what the registry says of this host's VMs may
    /// be older than its last report.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_outdated_vms: bool,
    /// The host has listed a live VM since it was last handed over to be patched.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub had_vms_since_handover: bool,
    /// The host's boot ID when its hook was ordered. It is kept while that hook, or what it began on
    /// the host, may still reboot it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unfinished_hook: Option<String>,
    /// The [`HookRun::id`](super::HookRun::id) of that hook.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hook_run: Option<u64>,
    /// The hook has ended well, and the host has not been seen since in the boot of its handover. So
    /// a reboot may have been something else's, and the hook's be yet to come.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_reboot_again: bool,
    /// The boot in which the host was handed over; once it is patched, the one in which it passed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub boot_mark: Option<BootMark>,
    /// The handover is recorded, and the host has yet to be checked again. Nobody has been told of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_handover_unchecked: bool,
    /// Only a failed patch has cordoned the host, so one that works opens it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cordoned_by_failure: bool,
    /// The host failed once its patch had begun, and has been neither uncordoned nor patched since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_bad_patch: bool,
    /// The host may have been drained in a part of the store that is lost, and has not been uncordoned since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub closed_by_old_store: bool,
    /// The [`HookRun::id`](super::HookRun::id) of an install hook, or the ID of an install step, that has not been heard to end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub install_run: Option<u64>,
    /// While the host is handed over to its own steps: the latest order to reboot, until that has had its effect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reboot_order: Option<super::RebootOrder>,
    /// Set from an order to reboot until the host has reported a `confirm` that came after it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ordered_trial: Option<super::OrderedTrial>,
    /// The kernel that the host has got as a canary, until guests have proven it. This outlives the rollout.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub untried_kernel: Option<super::UntriedKernel>,
    /// The guests that have stopped here since the patch, and that the rollout has counted.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub counted_stops: BTreeSet<String>,
    /// The names of the domains that have run here beside another copy, and that the host still has.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub forked_domains: BTreeSet<String>,
    /// The host's drain may shut down the domains that cannot move.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_shut_down: bool,
    /// The names, by UUID, of the domains that may have been asked to shut down, and must run again.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub to_restart: BTreeMap<String, String>,
    /// `to_restart` is from an old copy of the store, and the host has yet to give its own list.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_outdated_restarts: bool,
    /// The UUIDs of those that have been seen shut off since they were last asked.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub seen_off: BTreeSet<String>,
    /// The host's times and kernels in the latest rollout.
    #[serde(
        rename = "times",
        default,
        skip_serializing_if = "is_unstarted",
        with = "decant_api::stored"
    )]
    pub turn: Turn,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

fn is_unstarted(turn: &Turn) -> bool {
    *turn == Turn::default()
}

impl HostIntent {
    /// A host in service.
    pub fn new(address: SocketAddr, rack: Option<String>) -> Self {
        Self {
            address,
            migration_address: None,
            rack,
            labels: Labels::new(),
            capacity_mib: None,
            has_compute_service: None,
            cordoned: false,
            drain: false,
            drain_id: None,
            drain_start: None,
            is_consolidating: false,
            consolidation: None,
            max_brownout_ms: None,
            is_prepared: false,
            planned_turn: None,
            rollout_step: None,
            outdated: false,
            has_outdated_vms: false,
            had_vms_since_handover: false,
            unfinished_hook: None,
            hook_run: None,
            may_reboot_again: false,
            boot_mark: None,
            is_handover_unchecked: false,
            cordoned_by_failure: false,
            has_bad_patch: false,
            closed_by_old_store: false,
            install_run: None,
            reboot_order: None,
            ordered_trial: None,
            untried_kernel: None,
            counted_stops: BTreeSet::new(),
            forked_domains: BTreeSet::new(),
            may_shut_down: false,
            to_restart: BTreeMap::new(),
            has_outdated_restarts: false,
            seen_off: BTreeSet::new(),
            turn: Turn::default(),
        }
    }

    /// Whether the host is cordoned, or a rollout has it out of service.
    pub fn is_closed(&self) -> bool {
        self.cordoned
            || matches!(
                self.rollout_step,
                Some(RolloutStep::Draining | RolloutStep::Patching { .. })
            )
    }

    /// Ends the host's part in the rollout, and cordons it.
    pub(super) fn fail(&mut self, reason: String) {
        let Turn { handed_over_ms, installed_ms, is_canary, .. } = self.turn;
        self.has_bad_patch |= handed_over_ms.is_some()
            || is_canary && (installed_ms.is_some() || self.install_run.is_some());
        self.cordoned_by_failure |= !self.cordoned;
        self.untried_kernel = None;
        (self.reboot_order, self.turn.stays_in_service) = (None, false);
        (self.rollout_step, self.cordoned) = (Some(RolloutStep::Failed { reason }), true);
    }

    /// Whether the host failed its patch under 39a7c91, which stored neither `has_bad_patch` nor the
    /// turn's times. Only the cause tells that from a later release's failure before the host's turn.
    pub(super) fn has_unmarked_bad_patch(&self) -> bool {
        let Some(RolloutStep::Failed { reason }) = &self.rollout_step else { return false };
        let is_before_turn = ["it was not patched", "install"].iter().any(|it| reason.contains(it));
        self.cordoned && is_unstarted(&self.turn) && !is_before_turn
    }

    pub(super) fn leave_preparation(&mut self) {
        (self.is_prepared, self.planned_turn) = (false, None);
    }

    /// Sets the cordon, which no rollout then lifts.
    pub(super) fn set_cordon(&mut self, cordoned: bool) {
        (self.cordoned, self.cordoned_by_failure) = (cordoned, false);
    }
}

/// One host's part in a consolidation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsolidationPart {
    pub(super) id: u64,
    /// Where the consolidation's moves begin in the history.
    pub(super) moves_from: Bookmark,
    /// The host has said that it is empty, and no VM was lost on its way from there.
    pub(super) is_emptied: bool,
}

/// How far a host has come in a rollout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RolloutStep {
    /// The host's VMs must leave.
    Draining,
    /// The host is being patched, and may reboot at any moment.
    Patching {
        /// The host's boot ID before the patch.
        boot: String,
        /// The patch hook has ended, or the operator has said `rollout done`.
        done: bool,
    },
    /// The host is back in service.
    Patched,
    /// The patch failed, or the host did not return in time.
    Failed {
        /// The cause, for the operator.
        reason: String,
    },
}

/// A rollout. Its progress is in its hosts' records, so that a step writes a few bytes however big
/// the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolloutIntent {
    /// Each rollout has the next number. The one that 0.3.0 has left is the first.
    #[serde(default = "first_id", skip_serializing_if = "is_first_id")]
    pub id: u64,
    /// The rollout whose unpatched hosts it retries.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_of: Option<u64>,
    /// The hosts to patch.
    pub hosts: BTreeSet<String>,
    /// The rollout's limits.
    #[serde(flatten, with = "decant_api::stored::policy")]
    pub policy: Policy,
    /// Never `Blocked`, which is worked out afresh.
    #[serde(with = "decant_api::stored")]
    pub state: State,
    /// When the rollout started, in milliseconds since 1970.
    pub started_ms: u64,
    /// When the rollout finished or was aborted.
    pub ended_ms: Option<u64>,
    /// Failed hosts and lost VMs, since it started or was last resumed.
    pub failures: usize,
    /// Those of the failed hosts that had been patched, and did not stay up.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub relapses: usize,
    /// The earlier rollouts of the same night, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub night: Option<Night>,
    /// Nova's servers whose QEMUs have ended in their moves. Each is a failure, unless Nova says that its
    /// tenant has deleted it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub ended_servers: BTreeSet<String>,
    /// The hosts that were left out, each with what blocked it, unless it had the patch.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub skipped: BTreeMap<String, Option<String>>,
    /// The hosts that it has patched, and that have been removed since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub patched_and_removed: BTreeSet<String>,
    /// The rollout began with an install hook, so a leader that has none must not do without.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_install_hook: bool,
    /// The same of a check hook.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_check_hook: bool,
    /// The same of a gate hook.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_gate_hook: bool,
    /// Where the rollout's moves begin. A controller of 39a7c91 stores no bookmark.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moves_from: Option<Bookmark>,
    /// Where they end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moves_until: Option<Bookmark>,
}

fn first_id() -> u64 {
    1
}

fn is_first_id(id: &u64) -> bool {
    *id == first_id()
}

/// What became of a host in a rollout that is no longer the latest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastTurn {
    /// `None` if its turn never came.
    pub(super) step: Option<RolloutStep>,
    pub(super) rack: Option<String>,
    #[serde(with = "decant_api::stored")]
    pub(super) times: Turn,
}

impl RolloutIntent {
    pub(super) fn start(&self) -> Bookmark {
        self.moves_from.clone().unwrap_or(Bookmark::at(self.started_ms))
    }

    pub(super) fn start_of_night(&self) -> Bookmark {
        self.night.as_ref().map_or_else(|| self.start(), |night| night.start.clone())
    }

    pub(super) fn end(&self) -> Option<Bookmark> {
        self.moves_until.clone().or(self.ended_ms.map(Bookmark::at))
    }
}

/// A rebalance. Its plan is not stored: each leader makes its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebalanceIntent {
    /// VMs go back to where they were then. With `None`, they are spread.
    pub(super) back_to: Option<Bookmark>,
    /// Only the VMs that were on this host go back.
    pub(super) host: Option<String>,
    pub(super) max_concurrent: Option<usize>,
    pub(super) started_ms: u64,
    pub(super) ended_ms: Option<u64>,
    pub(super) is_aborted: bool,
    /// The moves that were given up at the end.
    pub(super) moves_left: usize,
    /// Where its moves begin in the history.
    pub(super) moves_from: Option<Bookmark>,
    /// How many of those had completed at the end.
    pub(super) moves_completed: Option<usize>,
    #[serde(with = "decant_api::stored")]
    pub(super) stranded: Stranded,
}

/// One write to the store. Each stands alone, so a batch need not be atomic as long as it keeps its
/// order.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// Replaces or removes a host.
    Host(String, Option<HostIntent>),
    /// Replaces or removes a VM.
    Vm(String, Option<Box<Vm>>),
    /// Records or forgets a boot.
    Boot(String, Option<Box<Vm>>),
    /// Replaces or removes a VM's rules.
    Rules(String, Option<Box<VmRules>>),
    /// Records or forgets a final outcome.
    Outcome(MigrationId, Option<Outcome>),
    /// Records or forgets a move's order.
    Order(MigrationId, Option<MoveOrder>),
    /// Records or forgets the event of a move's end.
    ToldEnd(u64, Option<ToldEnd>),
    /// Records or ends a host's silence.
    Silence(String, Option<Box<Silence>>),
    /// Replaces [`Intent::history_gap`].
    HistoryGap(u64),
    /// Replaces the rollout.
    Rollout(RolloutIntent),
    /// Keeps or drops an earlier rollout, by its ID.
    PastRollout(u64, Option<RolloutIntent>),
    /// The same of one host's part in it.
    PastTurn(u64, String, Option<PastTurn>),
    /// Replaces the rebalance.
    Rebalance(RebalanceIntent),
    /// Replaces the preparation.
    Preparation(Box<PreparationIntent>),
    /// Replaces [`Intent::witnesses`].
    Witnesses(BTreeMap<String, u64>),
}

/// Counts changes, and holds those not yet handed to the store.
#[derive(Debug, Default)]
pub(super) struct Changes {
    pub unwritten: Vec<Change>,
    /// How many changes have been made.
    pub made: u64,
    /// How many of them the store has confirmed.
    pub saved: u64,
    /// The number of the last change that recorded an order, an outcome or its event.
    pub last_outcome: u64,
    /// The number of the last change that recorded a VM as failed.
    pub last_death: u64,
}

impl Changes {
    /// Returns the change's number.
    pub fn record(&mut self, change: Change) -> u64 {
        self.made += 1;
        if let Change::Outcome(_, Some(_))
        | Change::Order(_, Some(_))
        | Change::ToldEnd(_, Some(_)) = change
        {
            self.last_outcome = self.made;
        } else if matches!(&change, Change::Vm(_, Some(vm)) if vm.state == VmState::Failed) {
            self.last_death = self.made;
        }
        self.unwritten.push(change);
        self.made
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_canary_that_fails_in_its_install_has_a_bad_patch() {
        let mut host = HostIntent::new(([192, 0, 2, 1], 7401).into(), None);
        (host.turn.is_canary, host.install_run) = (true, Some(1));
        host.fail("the install failed".into());
        assert!(host.has_bad_patch);
    }

    #[test]
    fn a_host_keeps_the_keys_that_earlier_releases_stored() {
        let stored = serde_json::json!({
            "address": "192.0.2.1:7401", "rack": null, "cordoned": false, "drain": false,
            "turn": { "patching": { "boot": "b", "done": true } }, "outdated": false,
        });
        let host: HostIntent = serde_json::from_value(stored.clone()).unwrap();
        assert_eq!(serde_json::to_value(host).unwrap(), stored);
    }
}
