//! The controller's state machine. It has no sockets, files or clock.
//!
//! Agents are the truth about what runs where, and [`Intent`] is what operators want.
//! [`Fleet::step`] compares the two and gives [`Order`]s. The store also keeps whatever an answer
//! rests on that no agent could tell again, so a new `Fleet` carries on from any moment with the same
//! answers.

mod hosts;
mod intent;
mod jobs;
mod moves;
mod old_store;
mod orders;
mod requests;
mod snapshot;
#[cfg(test)]
mod tests;
mod views;
mod vms;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use decant_api::agent::{Delta, Report, boot_of};
use decant_api::rules::VmRules;
use decant_api::{Migration, Vm};
#[cfg(test)]
use decant_api::{MigrationId, Phase, VmOutcome};
use indexmap::IndexMap;
use rand::rngs::StdRng;

use crate::planner::{self, PathRates, Plan, Refusals, Start};
pub use hosts::compute_host::{DISABLED_REASON, NovaServer, NovaService};
pub use hosts::last_words::Silence;
pub use hosts::nova::{LiveMigration, NotMoved, Survey, Switch};
use hosts::record::HostRecord;
pub(crate) use hosts::validation::make_printable;
use intent::Changes;
pub use intent::{
    Bookmark, Change, ConsolidationPart, HostIntent, Intent, MoveOrder, Outcome, PastTurn,
    RebalanceIntent, RolloutIntent, RolloutStep, Summary, ToldEnd,
};
pub use jobs::cleaning::{Keep, check_lineage};
pub use jobs::nights::Night;
pub use jobs::preparation::PreparationIntent;
use jobs::rollout::archive::Archive;
pub use jobs::rollout::hooks::{HookEnd, HookRun, Hooks};
use jobs::rollout::pace::Curfew;
pub use jobs::rollout::relapses::BootMark;
pub use jobs::rollout::steps::{OrderedTrial, RebootOrder};
use jobs::rollout::trials::Trials;
pub use jobs::rollout::untried::UntriedKernel;
use moves::backoff::Backoff;
use moves::ends::ToldEnds;
use moves::record::MoveRecord;
use moves::records::MoveRecords;
pub use moves::repairs::Repair;
pub use orders::Order;
pub(crate) use orders::ordered;
pub use requests::Error;
use snapshot::TraitSets;
pub use views::event_recorder::EventRecorder;
pub use views::report::{MoveList, MoveSnapshot};
pub use views::vm_list::{VmList, VmSnapshot};
pub use vms::boots::Boot;
use vms::boots::OpenBoot;
use vms::index::VmIndex;
pub use vms::names::Target;
use vms::rivals::Rivals;

/// All that one controller knows.
#[derive(Debug)]
pub struct Fleet {
    /// Sorted by name, and hashed, since each report looks up a dozen.
    hosts: IndexMap<String, HostRecord>,
    /// Hosts that have neither reported nor failed to. Nothing is planned while there are any.
    unheard: BTreeSet<String>,
    /// See [`Intent::vms`].
    registry: IndexMap<String, Vm>,
    index: VmIndex,
    /// The keys of the entries that have [vanished](vms::vanished), each with the time of the first step since.
    vanished: BTreeMap<String, Option<u64>>,
    /// See [`Intent::boots`].
    boots: BTreeMap<String, OpenBoot>,
    /// The VMs that are being destroyed, once for each request. They neither move nor boot.
    destroying: Vec<Target>,
    /// See [`Intent::rules`]. Snapshots of the VMs share them.
    rules: Arc<BTreeMap<String, VmRules>>,
    trait_sets: TraitSets,
    /// By `NAME/UUID`.
    rivals: BTreeMap<String, Rivals>,
    absences: vms::forks::Absences,
    rollout: Option<RolloutIntent>,
    archive: Archive,
    trials: Trials,
    /// The patch timeout of a silent host, if that is shorter, as of the last step.
    fitted_timeout_ms: Option<u64>,
    rebalance: Option<RebalanceIntent>,
    rebalancing: jobs::rebalance::Progress,
    preparation: Option<PreparationIntent>,
    preparing: jobs::preparation::Progress,
    /// See [`Intent::witnesses`].
    witnesses: BTreeMap<String, u64>,
    /// See [`Self::handle_repeated_claim`].
    has_heeded_repeated_claim: bool,
    hooks: Hooks,
    gate: jobs::rollout::gate::Gate,
    /// What the rollout's schedule allowed at the last step.
    curfew: Curfew,
    watch: jobs::rollout::relapses::Watch,
    casualties: jobs::rollout::casualties::Casualties,
    /// See [`Self::set_clock_offset`].
    clock_offset_ms: i64,
    /// See [`Self::note_time`].
    noted_ms: u64,
    /// See [`Self::take_due_hooks`].
    due_hooks: Vec<HookRun>,
    moves: MoveRecords,
    told_ends: ToldEnds,
    backoff: Backoff,
    /// See [`Self::use_nova`].
    nova: Option<hosts::nova::Nova>,
    /// Empty but in a rollout's dry run.
    pub(crate) refusals: Refusals,
    rates: PathRates,
    /// The repairs that were ordered, and are not finished.
    repairing: Vec<Order>,
    /// The last plan, whose reservations the next plan keeps.
    plan: Plan,
    /// [`Self::unbelieved_room`] as of that plan. Each blocked host shows it, and finding it takes a pass over all.
    room_advice: Option<String>,
    changes: Changes,
    needs_step: bool,
    /// The time of the last step.
    now_ms: u64,
    random: StdRng,
}

impl Fleet {
    /// Starts from what the store holds. Tickets are drawn from `random`, so outside tests it must
    /// be secret.
    pub fn new(intent: Intent, random: StdRng) -> Self {
        let mut changes = Changes::default();
        let mut fleet = Self {
            unheard: intent.hosts.keys().cloned().collect(),
            hosts: intent
                .hosts
                .into_iter()
                .map(|(name, host)| (name, HostRecord::new(host)))
                .collect(),
            index: VmIndex::of(&intent.vms),
            vanished: (intent.vms.iter().filter(|(_, it)| vms::vanished::has_vanished(it)))
                .map(|(key, _)| (key.clone(), None))
                .collect(),
            registry: intent.vms.into_iter().collect(),
            boots: BTreeMap::new(),
            destroying: Vec::new(),
            rules: intent.rules.into(),
            trait_sets: TraitSets::default(),
            rivals: BTreeMap::new(),
            absences: Default::default(),
            rollout: intent.rollout,
            archive: Archive::new(intent.past_rollouts, intent.past_turns),
            trials: Trials::default(),
            fitted_timeout_ms: None,
            rebalance: intent.rebalance,
            rebalancing: jobs::rebalance::Progress::default(),
            preparation: intent.preparation,
            preparing: Default::default(),
            witnesses: intent.witnesses,
            has_heeded_repeated_claim: false,
            hooks: Hooks::default(),
            gate: Default::default(),
            curfew: Curfew::default(),
            watch: jobs::rollout::relapses::Watch::default(),
            casualties: Default::default(),
            clock_offset_ms: 0,
            noted_ms: 0,
            due_hooks: Vec::new(),
            moves: MoveRecords::new(intent.outcomes, intent.orders, &mut changes),
            told_ends: ToldEnds::new(intent.told_ends, intent.history_gap),
            backoff: Backoff::default(),
            nova: None,
            refusals: Refusals::new(),
            rates: PathRates::default(),
            repairing: Vec::new(),
            plan: Plan::default(),
            room_advice: None,
            changes,
            needs_step: true,
            now_ms: 0,
            random,
        };
        intent.silences.into_iter().for_each(|(name, it)| fleet.inherit_silence(&name, it));
        fleet.inherit_moves();
        intent.boots.into_values().for_each(|vm| fleet.expect_boot(vm, false));
        fleet
    }

    /// Takes in a host's whole report. Reports and deltas must come in the order in which the host
    /// made them. One that no honest agent would make makes the host
    /// [unreachable](Self::unreachable_reason).
    pub fn handle_report(&mut self, report: Report) {
        let (vms_gone, migrations_gone) = Default::default();
        let mut delta = Delta { report, vms_gone, migrations_gone, keeps_memory_stats: false };
        if !self.accept(&mut delta, true) {
            return;
        }
        let name = delta.report.host.clone();
        let known = self.hosts[&name].copies().iter().map(|copy| &copy.spec.name);
        let is_gone = |vm: &&String| delta.report.vms.iter().all(|it| it.spec.name != **vm);
        delta.vms_gone = known.filter(is_gone).cloned().collect();
        let host = self.host_mut(&name);
        let listed = delta.report.migrations.iter().map(|view| view.id).collect();
        delta.migrations_gone = host.listed.difference(&listed).copied().collect();
        host.reachable = true;
        host.report.iter_mut().for_each(|last| last.steps = None);
        if delta.report.traits.is_none() {
            // The agent may have been rolled back to a release that reports none.
            delta.report.needs.get_or_insert_default();
            host.report.iter_mut().for_each(|last| (last.traits, last.definitions) = (None, None));
        }
        self.needs_step = true;
        self.unheard.remove(&name);
        self.apply(delta);
        self.retire_awaited(&name);
        self.close_if_it_may_reboot(&name);
        let host = &self.hosts[&name];
        let has_rebooted = |boot: &str| Some(boot_of(boot)) != host.boot_id().map(boot_of);
        // A hook that may still be running can begin new work in the new boot.
        let is_hook_over =
            !host.is_patching() && host.intent.unfinished_hook.as_deref().is_some_and(has_rebooted);
        self.amend(&name, |it| {
            it.has_outdated_vms = false;
            it.unfinished_hook.take_if(|_| is_hook_over);
        });
    }

    /// Takes in what has changed on a host since its last report or delta.
    pub fn handle_delta(&mut self, mut delta: Delta) {
        if self.accept(&mut delta, false) {
            self.apply(delta);
        }
    }

    fn accept(&mut self, delta: &mut Delta, whole: bool) -> bool {
        let Some(host) = self.hosts.get(&delta.report.host) else { return false };
        if let Err(error) = hosts::validation::validate(delta, host, whole, self.now_ms) {
            self.handle_unreachable(
                &delta.report.host,
                format!("its report was rejected: {error}"),
            );
            return false;
        }
        self.trait_sets.intern(&mut delta.report);
        // Drop views that contradict the other host's. Either host may be the one that is wrong, so
        // the report is not rejected.
        delta.report.migrations.retain(|view| !self.moves.contradicts(view));
        true
    }

    fn apply(&mut self, delta: Delta) {
        let Delta { mut report, vms_gone, mut migrations_gone, keeps_memory_stats } = delta;
        let name = report.host.clone();
        self.host_mut(&name).scanned_ms = report.scanned_us.map(|scanned_us| {
            let age_us = report.watermark.clock_us.saturating_sub(scanned_us);
            self.now_ms.saturating_sub(age_us.saturating_add(vms::rivals::REPORT_AGE_US) / 1000)
        });
        let is_same_boot = self.hosts[&name].last_boot_id() == Some(&report.boot_id);
        self.check_still_up(&report);
        self.recall_guests(&report);
        self.end_silence(&name);
        if is_same_boot {
            self.note_vanished(&name, &vms_gone);
            self.note_ended_guests(&name, &report.vms, &vms_gone);
        }
        if self.hosts[&name].intent.capacity_mib.is_none() {
            self.amend(&name, |intent| intent.capacity_mib = Some(report.capacity_mib));
        }
        if self.hosts[&name].is_patching() && report.vms.iter().any(vms::names::is_alive) {
            self.amend(&name, |intent| intent.had_vms_since_handover = true);
        }
        report.vms.iter().for_each(|copy| self.register(copy));
        let host = self.hosts.get_mut(&name).expect("the host is known");
        if let Some(last) = host.report.as_mut().filter(|_| keeps_memory_stats) {
            report.memory_stats = std::mem::take(&mut last.memory_stats);
        }
        let views = std::mem::take(&mut report.migrations);
        host.listed.extend(views.iter().map(|view| view.id));
        migrations_gone.retain(|id| host.listed.remove(id));
        let changed = report.vms.iter().filter(|vm| host.copy(&vm.spec.name) != Some(vm));
        let changed: Vec<_> = changed.map(|vm| vm.spec.name.clone()).collect();
        let has_new_needs = report.needs.is_some();
        self.needs_step |= host.update(report, &vms_gone) || !migrations_gone.is_empty();
        changed.iter().chain(&vms_gone).for_each(|vm| self.reindex_copy(vm, &name));
        let touched = BTreeSet::from_iter(changed.iter().chain(&vms_gone).map(String::as_str));
        if has_new_needs || !touched.is_empty() {
            self.refresh_occupants(&name, &Vec::from_iter(touched));
        }
        for view in views {
            // Charge this host's write quota now: the outcome may become final at another host's
            // report, and that host must not pay for it.
            if self.moves.may_settle(&view) {
                let message = view.failure.as_ref().map_or("", |it| &it.message);
                self.charge(&name, 6, &[&view.vm, &view.source, &view.destination, message]);
            }
            let id = view.id;
            self.needs_step |= self.moves.observe(&name, view, self.steady_ms(), &mut self.changes);
            self.renew_end(id);
            self.deregister_if_shut_down_in(id);
        }
        for id in migrations_gone {
            self.moves.forgotten(&name, id, |vm| self.hosts[&name].live_copy(vm).is_some());
            self.retire_if_unlisted(id, true);
        }
        self.close_boots_on(&name);
        self.settle_outcomes(&name);
    }

    /// Notes that a host's agent does not answer, and why. The next report must be one that was
    /// asked for after this.
    pub fn handle_unreachable(&mut self, name: &str, cause: impl ToString) {
        self.needs_step |= self.unheard.remove(name);
        if let Some(host) = self.hosts.get_mut(name) {
            self.needs_step |= std::mem::take(&mut host.reachable);
            make_printable(host.unreachable_reason.insert(cause.to_string()));
            self.begin_silence(name);
        }
        self.settle_outcomes(name);
    }

    /// Why a host is unreachable, if it is.
    pub fn unreachable_reason(&self, name: &str) -> Option<&str> {
        self.hosts.get(name).filter(|host| !host.reachable)?.unreachable_reason.as_deref()
    }

    /// The hosts whose agents answer.
    pub fn reachable(&self) -> impl Iterator<Item = &str> {
        self.hosts.iter().filter(|(_, host)| host.reachable).map(|(name, _)| &**name)
    }

    /// Whether there are hosts that should answer, and none does.
    pub fn is_isolated(&self) -> bool {
        self.reachable().next().is_none() && !self.hosts.values().all(HostRecord::is_patching)
    }

    /// Whether every host has been heard from, or found unreachable, since the start.
    pub fn has_caught_up(&self) -> bool {
        self.unheard.is_empty()
    }

    /// Whether something has happened that calls for a step. Time passing does too, but that is not
    /// urgent.
    pub fn needs_step(&self) -> bool {
        self.needs_step
    }

    /// Plans, and says what to do. `now_ms` counts from 1970.
    pub fn step(&mut self, now_ms: u64) -> Vec<Order> {
        self.now_ms = now_ms;
        self.hosts.values_mut().for_each(|host| host.note_time(now_ms));
        self.time_silences(now_ms);
        if !self.has_caught_up() {
            self.needs_step = false;
            return Vec::new();
        }
        self.watch_nova(now_ms);
        self.note_rivals();
        self.note_forks();
        self.register_losses();
        self.forget_vanished();
        self.learn_rates(now_ms);
        self.learn_from_outcomes(now_ms);
        self.advance_consolidation();
        self.watch_patched_hosts(now_ms);
        self.count_casualties();
        let handovers = self.advance_rollout(now_ms);
        let shutdowns = self.advance_shutdowns();
        self.advance_preparation();
        // The plan below covers every change so far. Changes that the plan itself makes set the
        // flag again.
        self.needs_step = false;
        let mut orders = self.order_repairs();
        self.plan = planner::plan(&self.snapshot(now_ms), &self.plan.reservations);
        let is_any_blocked = !(self.plan.blocked.is_empty() && self.plan.held_back.is_empty());
        self.room_advice = is_any_blocked.then(|| self.unbelieved_room()).flatten();
        self.follow_plan(now_ms);
        orders.extend(handovers.into_iter().chain(shutdowns));
        self.mark_redirects();
        for start in std::mem::take(&mut self.plan.starts) {
            if !self.order_start(&start, &mut orders) {
                self.plan.reservations.push(start.reservation);
            }
        }
        self.advance_rebalance(&mut orders);
        self.order_seeds(&mut orders);
        orders
    }

    /// Orders a move that the planner chose, or returns `false` if it has to wait.
    fn order_start(&mut self, start: &Start, orders: &mut Vec<Order>) -> bool {
        let Start { vm, source, destination, .. } = start;
        if self.hosts[source].refusal_quota.is_exceeded(self.now_ms)
            || self.withholds_move(source, destination)
        {
            return false;
        }
        self.trials.note_move(destination, self.now_ms);
        if self.nova.is_some() && self.is_moved_by_nova(vm, source) {
            return self.order_live_migration(vm, [source, destination]);
        }
        let outgoing = self.order_move(vm, source, destination, None);
        self.moves.get_mut(outgoing.attempt.id).expect("it was just ordered").planned = true;
        orders.push(Order::Move(outgoing.into()));
        true
    }

    /// Hands over the changes of intent to write, and the count to pass to [`Self::handle_saved`]
    /// afterwards.
    pub fn take_changes(&mut self) -> (Vec<Change>, u64) {
        (std::mem::take(&mut self.changes.unwritten), self.changes.made)
    }

    /// Notes that the first `count` changes are safe in the store.
    pub fn handle_saved(&mut self, count: u64) {
        self.needs_step |= count > self.changes.saved;
        self.changes.saved = count;
    }

    /// How many changes of intent have been made.
    pub fn changes_made(&self) -> u64 {
        self.changes.made
    }

    /// How many changes are safe in the store.
    pub fn changes_saved(&self) -> u64 {
        self.changes.saved
    }

    /// How many changes must be saved before a move is shown, so that the next leader agrees.
    pub fn last_outcome_change(&self) -> u64 {
        self.changes.last_outcome
    }

    /// Changes a known host's intent, and queues it for the store.
    fn amend(&mut self, name: &str, change: impl FnOnce(&mut HostIntent)) {
        let host = self.hosts.get_mut(name).expect("the host is known");
        let before = host.intent.clone();
        change(&mut host.intent);
        if host.intent != before {
            host.last_change =
                self.changes.record(Change::Host(name.into(), Some(host.intent.clone())));
            self.needs_step = true;
        }
    }

    /// Counts writes to the store against the quota of the host that caused them.
    fn charge(&mut self, host: &str, records: usize, texts: &[&str]) {
        if let Some(host) = self.hosts.get_mut(host) {
            host.quota.charge(self.now_ms, records, texts);
        }
    }

    /// The time on the clock that steps go by, between two steps too.
    fn steady_ms(&self) -> u64 {
        self.now_ms.max(self.noted_ms)
    }

    fn merged(&self, record: &MoveRecord) -> Migration {
        record.merged(|host| self.is_reachable(host))
    }

    fn known(&self, name: &str) -> Result<&HostRecord, Error> {
        self.hosts.get(name).ok_or_else(|| Error::NoSuchHost(name.into()))
    }

    fn host_mut(&mut self, name: &str) -> &mut HostRecord {
        self.hosts.get_mut(name).expect("the host is known")
    }

    fn hosts_where(&self, wanted: impl Fn(&HostRecord) -> bool) -> Vec<String> {
        self.hosts.iter().filter(|(_, host)| wanted(host)).map(|(name, _)| name.clone()).collect()
    }

    /// Advice for when room is short, if a host claims more than it is believed to have.
    fn unbelieved_room(&self) -> Option<String> {
        let (name, host) =
            self.hosts.iter().find(|(_, it)| it.claimed_mib() > it.capacity_mib())?;
        Some(format!(
            "host `{name}` claims {} MiB, and had {} when it was added; if that is true, say \
             `decant host add {name} {}`",
            host.claimed_mib(),
            host.capacity_mib(),
            host.intent.address
        ))
    }

    fn is_reachable(&self, host: &str) -> bool {
        self.hosts.get(host).is_some_and(|host| host.reachable)
    }
}
