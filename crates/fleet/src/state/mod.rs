//! The controller's state machine. It has no sockets, files or clock.
//!
//! Agents are the truth about what runs where, and [`Intent`] is what operators want.
//! [`Fleet::step`] compares the two and gives [`Order`]s. Nothing else has to survive a crash, so a
//! new `Fleet` carries on from any moment.

mod chronicle;
mod drain;
mod host;
mod intent;
mod moves;
mod orders;
mod overview;
mod repairs;
mod requests;
mod roll;
mod rollout;
#[cfg(test)]
mod script;
mod setbacks;
#[cfg(test)]
mod tests;
mod views;

use std::collections::{BTreeMap, BTreeSet};

use decant_api::agent::{Delta, Report};
use decant_api::{Fate, Migration, MigrationId, Vm};
use rand::rngs::StdRng;

use crate::planner::{self, Plan, Snapshot};
pub use chronicle::Chronicle;
use host::Host;
use intent::Changes;
pub use intent::{Change, HostIntent, Intent, RolloutIntent, Turn};
use moves::{Move, Moves};
pub(crate) use orders::ordered;
pub use orders::{Boot, Order};
pub use repairs::Repair;
pub use requests::Error;
use setbacks::Setbacks;

/// All that one controller knows.
#[derive(Debug)]
pub struct Fleet {
    hosts: BTreeMap<String, Host>,
    /// Hosts that have neither reported nor failed to. Nothing is planned while there are any.
    unheard: BTreeSet<String>,
    roll: BTreeMap<String, Vm>,
    rollout: Option<RolloutIntent>,
    moves: Moves,
    setbacks: Setbacks,
    /// The repairs that were ordered, and are not finished.
    repairing: Vec<Order>,
    /// The last one, whose bookings the next keeps.
    plan: Plan,
    changes: Changes,
    needs_step: bool,
    random: StdRng,
}

impl Fleet {
    /// Starts from what the store holds. Tickets are drawn from `random`, so outside tests it must
    /// be secret.
    pub fn new(intent: Intent, random: StdRng) -> Self {
        Self {
            unheard: intent.hosts.keys().cloned().collect(),
            hosts: intent.hosts.into_iter().map(|(name, host)| (name, Host::new(host))).collect(),
            roll: intent.vms,
            rollout: intent.rollout,
            moves: Moves::default(),
            setbacks: Setbacks::default(),
            repairing: Vec::new(),
            plan: Plan::default(),
            changes: Changes::default(),
            needs_step: true,
            random,
        }
    }

    /// Takes in a host's whole report. Reports and deltas must come in the order in which the host
    /// made them.
    pub fn handle_report(&mut self, report: Report) {
        let Some(host) = self.hosts.get_mut(&report.host) else { return };
        let listed = report.migrations.iter().map(|view| view.id).collect();
        let migrations_gone = host.listed.difference(&listed).copied().collect();
        (host.report, host.reachable, self.needs_step) = (None, true, true);
        host.unconfirmed.clear();
        let name = report.host.clone();
        self.unheard.remove(&name);
        self.handle_delta(Delta { report, vms_gone: Vec::new(), migrations_gone });
        let host = &self.hosts[&name];
        if host.intent.outdated {
            let may_reboot = host.live_copies().next().is_none() && !host.is_out();
            self.amend(&name, |it| (it.outdated, it.cordoned) = (false, it.cordoned || may_reboot));
        }
    }

    /// Takes in what has changed on a host since its last report or delta.
    pub fn handle_delta(&mut self, Delta { mut report, vms_gone, migrations_gone }: Delta) {
        let name = report.host.clone();
        if !self.hosts.contains_key(&name) {
            return;
        }
        report.vms.iter().for_each(|copy| self.enrol(copy));
        let host = self.hosts.get_mut(&name).expect("the host is known");
        let views = std::mem::take(&mut report.migrations);
        host.listed.extend(views.iter().map(|view| view.id));
        host.listed.retain(|id| !migrations_gone.contains(id));
        self.needs_step |= host.update(report, &vms_gone) || !migrations_gone.is_empty();
        for view in views {
            self.needs_step |= self.moves.observe(&name, view);
        }
        for id in migrations_gone {
            self.moves.forgotten(&name, id, |vm| self.hosts[&name].live_copy(vm).is_some());
            self.retire_if_unlisted(id);
        }
    }

    /// Notes that a host's agent does not answer, and why. The next report must be one that was
    /// asked for after this.
    pub fn handle_silence(&mut self, name: &str, cause: impl ToString) {
        self.needs_step |= self.unheard.remove(name);
        if let Some(host) = self.hosts.get_mut(name) {
            self.needs_step |= std::mem::take(&mut host.reachable);
            host.silence = Some(cause.to_string());
        }
    }

    /// Notes that the store is older than what agents remember. Any host may have been called
    /// drained since, and be about to reboot. Such a host is empty, so each that is empty at its
    /// next whole report is cordoned.
    pub fn handle_old_store(&mut self) {
        let _ = self.pause_rollout(
            "the store is older than what agents remember; check which hosts are being patched",
        );
        for name in self.hosts_where(|host| host.last_change == 0) {
            self.amend(&name, |intent| intent.outdated = true);
        }
    }

    /// The hosts whose agents answer.
    pub fn reachable(&self) -> impl Iterator<Item = &str> {
        self.hosts.iter().filter(|(_, host)| host.reachable).map(|(name, _)| &**name)
    }

    /// Whether it knows hosts that should answer, and none does.
    pub fn hears_nobody(&self) -> bool {
        self.reachable().next().is_none() && !self.hosts.values().all(Host::is_patching)
    }

    /// Whether every host has been heard from, or found silent, since the start.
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
        if !self.has_caught_up() {
            self.needs_step = false;
            return Vec::new();
        }
        self.learn_from_outcomes(now_ms);
        self.advance_rollout(now_ms);
        // What has changed so far is in the plan below. What that changes needs another step.
        self.needs_step = false;
        let mut orders = self.order_repairs();
        self.plan = planner::plan(&self.snapshot(now_ms), &self.plan.bookings);
        orders.extend(self.follow_plan(now_ms));
        for start in std::mem::take(&mut self.plan.starts) {
            let outgoing = self.order_move(&start.vm, &start.source, &start.destination, None);
            orders.push(Order::Move(outgoing.into()));
        }
        orders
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

    /// How many of them are safe in the store.
    pub fn changes_saved(&self) -> u64 {
        self.changes.saved
    }

    /// Tells the planner and the rollout of moves that have ended, once each.
    fn learn_from_outcomes(&mut self, now_ms: u64) {
        let ended: Vec<_> = (self.moves.open())
            .filter(|it| it.outcome_pending && it.outcome(|host| self.answers(host)).0.is_over())
            .map(|it| self.merged(it))
            .collect();
        for migration in ended {
            let features = |name| self.hosts.get(name).map_or(&[][..], Host::features);
            let (from, to) = (features(&migration.source), features(&migration.destination));
            self.setbacks.learn(&migration, from, to, now_ms);
            self.moves.get_mut(migration.id).expect("it is open").outcome_pending = false;
            if migration.failure.is_some_and(|failure| failure.fate != Fate::Stayed) {
                self.count_failure();
            }
        }
        self.moves.close_finished();
    }

    fn snapshot(&self, now_ms: u64) -> Snapshot<'_> {
        let hosts = self.hosts.iter().map(|(name, host)| {
            host.for_planner(name, self.patch_status(name, host), &self.setbacks)
        });
        Snapshot {
            now_ms,
            hosts: hosts.collect(),
            verdicts: &self.setbacks.verdicts,
            limits: self.limits(),
        }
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

    fn retire_if_unlisted(&mut self, id: MigrationId) {
        let Some(record) = self.moves.get(id) else { return };
        let lists = |name| self.hosts.get(name).is_some_and(|host| host.listed.contains(&id));
        if !(record.ordering || lists(&record.attempt.source) || lists(&record.attempt.destination))
        {
            self.moves.retire(id);
        }
    }

    fn merged(&self, record: &Move) -> Migration {
        record.merged(|host| self.answers(host))
    }

    fn known(&self, name: &str) -> Result<&Host, Error> {
        self.hosts.get(name).ok_or_else(|| Error::NoSuchHost(name.into()))
    }

    fn host_mut(&mut self, name: &str) -> &mut Host {
        self.hosts.get_mut(name).expect("the host is known")
    }

    fn hosts_where(&self, wanted: impl Fn(&Host) -> bool) -> Vec<String> {
        self.hosts.iter().filter(|(_, host)| wanted(host)).map(|(name, _)| name.clone()).collect()
    }

    fn answers(&self, host: &str) -> bool {
        self.hosts.get(host).is_some_and(|host| host.reachable)
    }

    fn copies(&self) -> impl Iterator<Item = &Vm> {
        self.hosts.values().flat_map(Host::copies)
    }

    fn copies_of(&self, vm: &str) -> impl Iterator<Item = &Vm> {
        self.copies().filter(move |copy| copy.spec.name == vm)
    }
}
