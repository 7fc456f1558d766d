//! Shuts down the domains that cannot move, if the operator allows it, and starts them again.
//!
//! They go last, so that none is down for a drain that then blocks. Each is in the store before it is
//! asked, so that any leader starts it again. None is ever destroyed.
//!
//! The host keeps the list too. Its word replaces that of an old store, and a sound store's replaces it.
//!
//! Its owner may have started it on another host meanwhile. So a start waits until every other host
//! has listed its domains since that start became due.

use std::collections::{BTreeMap, BTreeSet};

use decant_api::Vm;
use decant_api::rollout::{State, Unmovable};

use crate::planner::{self, Patch};
use crate::state::hosts::record::PowerOrders;
use crate::state::vms::names::{Target, is_alive};
use crate::state::{Fleet, HostRecord, Order, Repair, RolloutStep};

/// How long a guest may take to shut down.
const GRACE_PERIOD_MS: u64 = 10 * 60_000;
/// How long a domain's start may keep failing.
const START_TIMEOUT_MS: u64 = 3 * 60_000;
/// A guest that is still booting misses the request, so it is repeated.
const INTERVAL_MS: u64 = 10_000;
/// Each order costs a task until its host answers.
const CORRECTED_AT_ONCE: usize = 4;

/// Why such a domain is not moved: no other host would start it again.
pub(in crate::state) const WAS_ASKED: &str = "it was asked to shut down, and may yet do so; it can move 10 \
                                    minutes after its host has been uncordoned";

const IS_SILENT: &str = "which does not list its domains; bring that back, or remove it";
const IS_UNCONFIRMED: &str = "the store was lost or put back; add any host that is missing, then \
                              say `decant host confirm`";

impl Fleet {
    /// Whether the host's drain, or the rollout in which it has a turn to come, has that policy. An
    /// operator's drain before that turn goes by its own.
    pub(in crate::state) fn may_shut_down(
        &self,
        name: &str,
        host: &HostRecord,
        has_drain: bool,
    ) -> bool {
        host.intent.may_shut_down
            || self.policy().unmovable == Unmovable::ShutDown
                && match self.patch_status(name, host) {
                    Patch::Due => !has_drain,
                    patch => patch == Patch::Out,
                }
    }

    fn is_shutdown_due(&self, name: &str, host: &HostRecord) -> bool {
        let could_hand_over = host.intent.rollout_step == Some(RolloutStep::Draining)
            && self.rollout_state() == Some(&State::Running);
        let vms = host.occupancy.vms();
        (host.intent.may_shut_down || could_hand_over && self.may_shut_down(name, host, false))
            && host.unlisted().or(host.why_no_start_lock()).is_none()
            && !vms.is_empty()
            && vms.iter().all(|vm| host.can_shut_down(vm))
    }

    /// Not on a host that may reboot, or whose patch has failed; nor on the word of an old store.
    pub(super) fn may_restart(&self, host: &HostRecord) -> bool {
        is_back(host) && self.witnesses.is_empty()
    }

    pub(in crate::state) fn advance_shutdowns(&mut self) -> Vec<Order> {
        self.adopt_hosts_lists();
        let is_concerned = |(name, host): &(&String, &HostRecord)| {
            !host.intent.to_restart.is_empty()
                || host.power.overdue.is_some()
                || host.power.wanted.is_some()
                || host.own_restarts().is_some_and(|it| !it.is_empty())
                || self.is_shutdown_due(name, host)
        };
        let names = Vec::from_iter(self.hosts.iter().filter(is_concerned).map(|it| it.0.clone()));
        let mut orders = Vec::new();
        for name in names {
            let repairs = self.advance_shutdown(&name).into_iter().chain(self.given_up(&name));
            orders.extend(repairs.map(|repair| Order::Repair { host: name.clone(), repair }));
        }
        orders.retain(|order| !self.repairing.contains(order));
        self.repairing.extend(orders.iter().cloned());
        orders
    }

    /// After an old store, takes each host's own word for which domains are to be started.
    fn adopt_hosts_lists(&mut self) {
        for name in self.hosts_where(|it| it.intent.has_outdated_restarts && it.reachable) {
            if let Some(own) = self.hosts[&name].own_restarts().cloned() {
                self.amend_restarts(&name, |it| *it = own);
            }
            self.amend(&name, |it| it.has_outdated_restarts = false);
        }
    }

    /// Has a host forget the domains that are no longer to be started, as they run elsewhere or are gone.
    fn given_up(&self, name: &str) -> Vec<Repair> {
        let host = &self.hosts[name];
        let is_sure = host.reachable && host.last_change <= self.changes.saved;
        let own = host.own_restarts().filter(|_| is_sure).into_iter().flat_map(BTreeMap::keys);
        let stale = own.filter(|id| !host.intent.to_restart.contains_key(*id));
        stale.take(CORRECTED_AT_ONCE).cloned().map(Repair::ForgetShutdown).collect()
    }

    /// Nothing is shut down that could not be started again. A host that has lost its turn for that
    /// stays blocked for as long as it holds.
    fn why_no_shutdown(&self, name: &str) -> Option<String> {
        let host = &self.hosts[name];
        let is_unasked =
            |vm: &&planner::Vm| !host.intent.to_restart.values().any(|it| *it == vm.name);
        let vm =
            &host.occupancy.vms().iter().filter(is_unasked).find(|vm| host.can_shut_down(vm))?.name;
        if !self.may_shut_down(name, host, host.intent.drain) {
            return None;
        } else if !self.witnesses.is_empty() {
            return Some(format!("`{vm}` is not shut down, since {IS_UNCONFIRMED}"));
        }
        let other = self.awaited_host(name, 0)?;
        Some(format!(
            "`{vm}` is not shut down, since its start would wait for `{other}`, {IS_SILENT}"
        ))
    }

    fn advance_shutdown(&mut self, name: &str) -> Vec<Repair> {
        let (host, now_ms) = (&self.hosts[name], self.now_ms);
        let is_on = self.may_restart(host);
        let awaits_confirm = host.unstarted().next().filter(|_| is_back(host) && !is_on);
        let why_no_start =
            awaits_confirm.map(|(_, vm)| format!("`{vm}` stays shut down, since {IS_UNCONFIRMED}"));
        if (!is_on || host.intent.to_restart.is_empty())
            && let Some(why) = why_no_start.or_else(|| self.why_no_shutdown(name))
        {
            let power = &mut self.host_mut(name).power;
            (power.wanted, power.overdue) = (None, Some(why));
            return Vec::new();
        }
        let is_wanted = is_on || self.is_shutdown_due(name, host);
        let last = host.power.wanted.filter(|&(was_on, _)| was_on == is_on);
        let since_ms = last.map_or(now_ms, |(_, since_ms)| since_ms);
        self.forget_restarted(name, is_on);
        // A guest that still runs may yet act on the request.
        let is_late = now_ms >= since_ms + GRACE_PERIOD_MS;
        let host = &self.hosts[name];
        let domain = |vm: &Vm| Some((vm.spec.uuid()?.to_owned(), vm.spec.name.clone()));
        let pending: Vec<(String, String)> = match is_on {
            _ if !is_wanted => Vec::new(),
            // One that runs needs the order too, to get its autostart back.
            true => (host.intent.to_restart.clone().into_iter())
                .filter(|(id, _)| is_late || host.intent.seen_off.contains(id))
                .collect(),
            false => (host.live_copies().filter_map(domain))
                .filter(|(id, _)| {
                    host.intent.to_restart.contains_key(id) || self.may_ask(name, id, since_ms)
                })
                .collect(),
        };
        let is_starting = is_on && host.unstarted().next().is_some();
        self.amend_restarts(name, |it| it.extend(pending.clone()));

        let saved = self.changes.saved;
        let host = self.host_mut(name);
        let is_listening = host.reachable
            && host.report.as_ref().is_some_and(|it| {
                it.definitions.is_some()
                    && !(is_on && (it.is_shutdown_scheduled || it.refuses_starts == Some(true)))
            });
        let power = &mut host.power;
        power.wanted = (is_wanted && !(is_on && host.intent.to_restart.is_empty()))
            .then_some((is_on, since_ms));
        if last.is_none() || pending.is_empty() {
            (power.pending_ms, power.next_ms, power.refusal, power.overdue) =
                (now_ms, now_ms, None, None);
        }
        if !is_listening {
            power.next_ms = power.next_ms.max(now_ms);
        }
        let due_ms = power.next_ms;
        let is_due = is_listening && host.last_change <= saved && now_ms >= due_ms;
        let Some((_, vm)) = pending.first() else { return Vec::new() };
        let waited_ms = now_ms.saturating_sub(power.pending_ms);
        let awaited = (is_due && is_starting).then(|| self.awaited_host(name, due_ms)).flatten();
        // Every start waits for a moment, which must not hide why the last one failed.
        let silent = awaited.as_deref().filter(|_| now_ms >= due_ms + INTERVAL_MS);
        if waited_ms >= if is_on { START_TIMEOUT_MS } else { GRACE_PERIOD_MS } {
            self.note_overdue(name, vm, is_on, silent);
        }
        if !is_due || awaited.is_some() {
            return Vec::new();
        }
        self.host_mut(name).power.next_ms = now_ms + INTERVAL_MS;
        let mut ids = BTreeSet::from_iter(pending.into_iter().map(|(id, _)| id));
        if !is_on {
            return ids.into_iter().map(Repair::ShutDown).collect();
        }
        // The fleet's index is by name, so only this pass finds a domain that runs under another.
        let others = self.hosts.iter().filter(|it| it.0 != name).flat_map(|it| it.1.live_copies());
        let running = Vec::from_iter(others.filter_map(|copy| ids.take(copy.spec.uuid()?)));
        self.amend_restarts(name, |it| it.retain(|id, _| !running.contains(id)));
        ids.into_iter().map(Repair::Start).collect()
    }

    /// Whether a domain whose shutdown became due at `due_ms` may be asked for the first time. libvirt tells nobody when
    /// a snapshot goes or a backup begins, so its host must have looked at it again since.
    fn may_ask(&self, name: &str, id: &str, due_ms: u64) -> bool {
        let host = &self.hosts[name];
        let forget = Order::Repair { host: name.into(), repair: Repair::ForgetShutdown(id.into()) };
        host.scanned_ms.is_none_or(|scanned_ms| scanned_ms >= due_ms)
            && !self.repairing.contains(&forget)
    }

    /// Another host that has yet to list the domains that it had at `due_ms`.
    fn awaited_host(&self, name: &str, due_ms: u64) -> Option<String> {
        let others = self.hosts.iter().filter(|it| it.0 != name && it.1.may_hide_a_domain(due_ms));
        others.min_by_key(|(_, it)| (it.reachable, it.scanned_ms)).map(|it| it.0.clone())
    }

    pub(in crate::state) fn note_power_answer(
        &mut self,
        name: &str,
        repair: &Repair,
        refusal: Option<String>,
    ) {
        let Some(host) = self.hosts.get_mut(name) else { return };
        match (repair, refusal) {
            (Repair::ShutDown(_) | Repair::Start(_), Some(why)) => host.power.refusal = Some(why),
            // Either it runs, or it has been undefined. A report that still has it shut off is behind,
            // or has a new domain of its name.
            (Repair::Start(id), None) => {
                let is_repeated = !host.power.started.insert(id.clone());
                let definitions = host.report.as_ref().and_then(|it| it.definitions.as_ref());
                let vm = host.intent.to_restart.get(id);
                if is_repeated
                    || definitions.zip(vm).is_some_and(|(it, vm)| !it.shut_off.contains(vm))
                {
                    self.amend_restarts(name, |it| _ = it.remove(id));
                    if self.hosts[name].intent.to_restart.is_empty() {
                        self.host_mut(name).power = PowerOrders::default();
                    }
                }
            }
            _ => {}
        }
    }

    /// An operator's destroy is not undone, unless it helps a drain that is still under way.
    pub(in crate::state) fn forget_destroyed(&mut self, target: &Target) {
        let Some(id) = target.spec.uuid() else { return };
        let is_concerned = |host: &HostRecord| host.is_to_restart(&target.spec);
        for name in self.hosts_where(|host| is_concerned(host) && is_back(host)) {
            self.amend_restarts(&name, |it| _ = it.remove(id));
        }
    }

    /// Changes which domains are to be started again, and so which may move.
    fn amend_restarts(&mut self, name: &str, change: impl FnOnce(&mut BTreeMap<String, String>)) {
        let before = self.hosts[name].intent.to_restart.clone();
        self.amend(name, |it| {
            change(&mut it.to_restart);
            it.seen_off.retain(|id| it.to_restart.contains_key(id));
        });
        let after = self.hosts[name].intent.to_restart.clone();
        if after != before {
            let vms =
                BTreeSet::from_iter(before.values().chain(after.values()).map(String::as_str));
            self.refresh_occupants(name, &Vec::from_iter(vms));
        }
    }

    /// Forgets the domains that the agent has started again, and those that run elsewhere.
    fn forget_restarted(&mut self, name: &str, is_on: bool) {
        let host = &self.hosts[name];
        let off = BTreeSet::from_iter(host.unstarted().map(|(uuid, _)| uuid.clone()));
        let mut kept = host.intent.to_restart.clone();
        kept.retain(|id, vm| {
            let registered = self.entries_of(vm).map(|(_, vm)| vm);
            let mut copies = self.copies_of(vm).filter(|copy| is_alive(copy)).chain(registered);
            match off.contains(id) {
                true => !copies.any(|it| it.host != name && it.spec.uuid() == Some(id)),
                false => !(is_on && host.power.started.contains(id)),
            }
        });
        let is_asking = self.is_shutdown_due(name, host);
        self.host_mut(name).power.started.retain(|id| is_on && kept.contains_key(id));
        self.amend(name, |it| match is_asking {
            true => it.seen_off = off,
            false => it.seen_off.extend(off),
        });
        self.amend_restarts(name, |it| *it = kept);
    }

    /// A rollout gives up on the host, since another turn would shut its guests down again.
    fn note_overdue(&mut self, name: &str, vm: &str, is_on: bool, silent: Option<&str>) {
        let host = self.host_mut(name);
        let cause = host.power.refusal.as_ref().map(|why| format!(" ({why})")).unwrap_or_default();
        let reason = match (is_on, silent) {
            (true, Some(other)) => {
                format!("`{vm}` stays shut down, since it may run on host `{other}`, {IS_SILENT}")
            }
            (true, None) => format!(
                "`{vm}` was shut down, and has not started again{cause}; mend that, or undefine it"
            ),
            (false, _) => {
                format!("`{vm}` was asked to shut down, and has not{cause}; shut it down yourself")
            }
        };
        let is_in_turn = match is_on {
            true => host.is_patching(),
            false => host.intent.rollout_step == Some(RolloutStep::Draining),
        };
        if host.power.overdue.replace(reason.clone()).is_none()
            && is_in_turn
            && (is_on || self.is_rolling())
        {
            self.count_failure();
            self.amend(name, |it| {
                it.fail(reason);
                // The domain is to start as soon as the other host is heard.
                it.has_bad_patch &= silent.is_none();
            });
        }
    }
}

/// Whether nothing is left of the drain or the patch for which a host's domains were shut down.
fn is_back(host: &HostRecord) -> bool {
    let has_untried_patch = host.intent.turn.is_canary && host.is_installing();
    !(host.may_reboot().is_some() || has_untried_patch || host.has_drain())
}

impl HostRecord {
    /// See [`Report::shut_down`](decant_api::agent::Report::shut_down).
    fn own_restarts(&self) -> Option<&BTreeMap<String, String>> {
        self.report.as_ref()?.shut_down.as_ref()
    }
}
