//! A rollout: each host is drained, handed over to be patched, awaited, and put back in service.
//!
//! ```text
//! waiting -> Draining -> Patching -> Patching, done -> checks -> Patched
//!    ^          |            |            |
//!    '- blocked-'            '------------'-> Failed: the hook or a check failed, or time ran out
//! ```
//!
//! `Patching` is stored twice. The first time it is unchecked: the host is asked once more, and any
//! leader may still take the handover back. [`super::returns`] and [`super::checks`] have the steps to `Patched`.
//! A host that does not stay up after that [fails too](super::relapses).
//!
//! A host whose drain stays blocked, or whose moves keep failing, goes back to waiting, so that it holds up no other.

use std::collections::{BTreeSet, HashMap};
use std::sync::LazyLock;

use decant_api::Migration;
use decant_api::rollout::{Checks, Policy, State, Turn, Unmovable};

use super::calendar::Calendar;
use super::pace;
use super::start::Choice;
use super::view::describe;
use crate::planner::{Limits, Patch};
use crate::state::hosts::record::{Probation, Setback};
use crate::state::intent::{RolloutIntent, RolloutStep};
use crate::state::{BootMark, Change, Error, Fleet, HostRecord, Order};

/// By default a rollout tolerates so many failures, and one more for so many patched hosts. A bad patch
/// thus stops it early, and the 1% of a zone's hosts that never return do not.
const FIRST_FAILURES: usize = 10;
const PATCHED_PER_FAILURE: usize = 50;
/// It never tolerates more than one for this many hosts.
const HOSTS_PER_FAILURE: usize = 20;
/// How long a blocked host stays draining, with its reservations. Transient failures are shorter.
const BLOCKED_TIMEOUT_MS: u64 = 30_000;
/// How long a host waits after the first turn in which its moves kept failing.
const SETBACK_MS: u64 = 60_000;
/// How long a turn may stand still. A move may wait minutes for a link that others fill.
const STALL_TIMEOUT_MS: u64 = 10 * 60_000;
const MAX_DOUBLINGS: u32 = 8;

impl Fleet {
    /// Starts a rollout of the chosen hosts, or of all if there are none. No other may be at work.
    pub(super) fn begin_rollout(
        &mut self,
        choice: Choice,
        policy: Policy,
        now_ms: u64,
    ) -> Result<(), Error> {
        let Choice { hosts, left_out, retry_of } = choice;
        check_policy(&policy)?;
        self.check_host_steps(&policy, &hosts)?;
        self.check_untried_kernels(&policy.checks)?;
        let hosts = if hosts.is_empty() { self.hosts.keys().cloned().collect() } else { hosts };
        hosts.iter().try_for_each(|name| self.check_can_patch(name))?;
        let has_patch = |name: &String| self.hosts[name].has_patch(&policy.checks);
        let (skipped, hosts): (BTreeSet<_>, _) = hosts.into_iter().partition(has_patch);
        self.check_schedule(&policy, &hosts, now_ms)?;
        let night = self.night_so_far(&hosts, now_ms);
        self.forget_kernels_in_use();
        let id = self.archive_rollout();
        // Clear the last rollout's steps first, or a crash in between would leave hosts `Patched`.
        for name in self.hosts_where(|_| true) {
            self.amend(&name, |it| {
                (it.rollout_step, it.turn, it.drain_start, it.counted_stops) = Default::default();
            });
        }
        for name in self.hosts_where(|host| host.intent.is_consolidating) {
            self.end_consolidation(&name);
        }
        self.set_rollout(RolloutIntent {
            id,
            retry_of,
            has_install_hook: self.hooks.installs && policy.host_steps.is_none(),
            hosts,
            policy,
            state: State::Running,
            started_ms: now_ms,
            ended_ms: None,
            failures: 0,
            relapses: 0,
            night,
            ended_servers: BTreeSet::new(),
            skipped: skipped.into_iter().map(|name| (name, None)).chain(left_out).collect(),
            patched_and_removed: BTreeSet::new(),
            has_check_hook: self.hooks.checks,
            has_gate_hook: self.hooks.gates,
            moves_from: Some(self.bookmark(now_ms)),
            moves_until: None,
        });
        self.curfew = self.curfew_at(now_ms);
        self.backoff.forget_refusals();
        self.plan.held_back.clear();
        self.hosts.values_mut().for_each(|host| (host.setback, host.left_over_ms) = (None, None));
        Ok(())
    }

    pub(crate) fn check_schedule(
        &self,
        policy: &Policy,
        hosts: &BTreeSet<String>,
        now_ms: u64,
    ) -> Result<(), Error> {
        let Policy { schedule: Some(schedule), checks, patch_timeout_ms, .. } = policy else {
            return Ok(());
        };
        let calendar = Calendar::new(schedule).map_err(|it| Error::Invalid(it.to_string()))?;
        let fullest_mib = hosts.iter().map(|name| self.hosts[name].live.1).max().unwrap_or(0);
        let soak_ms = if checks.canaries > 0 { checks.min_ready_ms } else { 0 };
        let patch_ms = schedule.patch_ms.unwrap_or(*patch_timeout_ms).saturating_add(soak_ms);
        let curfew =
            pace::curfew(Some(calendar), now_ms, pace::quickest_drain_ms(fullest_mib), patch_ms);
        curfew
            .explanation()
            .filter(|_| curfew.is_endless())
            .map_or(Ok(()), |it| Err(Error::Invalid(it)))
    }

    pub(in crate::state) fn check_no_rollout(&self) -> Result<(), Error> {
        let at_work = self.rollout.as_ref().is_some_and(|last| last.ended_ms.is_none());
        if at_work || self.hosts.values().any(|it| it.is_out() || it.is_installing()) {
            return Err(Error::RolloutAtWork);
        }
        Ok(())
    }

    /// Takes no further host out, and hands none over.
    pub fn pause_rollout(&mut self, reason: &str) -> Result<(), Error> {
        self.amend_rollout(|rollout| rollout.state = State::Paused { reason: reason.into() })
    }

    /// Resumes the rollout, with the count of failures at zero.
    pub fn resume_rollout(&mut self) -> Result<(), Error> {
        self.hosts.values_mut().for_each(|host| host.setback = None);
        self.amend_rollout(|rollout| {
            (rollout.state, rollout.failures, rollout.relapses) = (State::Running, 0, 0)
        })
    }

    /// Ends the rollout. Hosts that were not yet handed over go back into service.
    pub fn abort_rollout(&mut self, now_ms: u64) -> Result<(), Error> {
        self.amend_rollout(|it| (it.state, it.ended_ms) = (State::Aborted, Some(now_ms)))?;
        // A leader of 0.4.0 has not noted its canaries' kernels.
        for name in self.hosts_where(|host| host.is_patched() && !host.is_proven()) {
            self.note_untried_kernel(&name);
        }
        for name in self.hosts_where(|host| host.intent.rollout_step == Some(RolloutStep::Draining))
        {
            self.put_back(&name);
        }
        Ok(())
    }

    /// Notes that a host's patching is done. It returns to service once its agent is back, unless it
    /// has failed already.
    pub fn patch_done(&mut self, name: &str) -> Result<(), Error> {
        let host = self.known(name)?;
        let is_patched = host.intent.rollout_step == Some(RolloutStep::Patched);
        if !(host.is_patching() || is_patched || host.intent.unfinished_hook.is_some()) {
            return Err(Error::NotPatching(name.into()));
        }
        // The operator may have run the hook by hand, so it must not be ordered again.
        self.amend(name, |it| {
            (it.unfinished_hook, it.hook_run) = (None, None);
            (it.is_handover_unchecked, it.may_reboot_again) = (false, false);
        });
        self.host_mut(name).patch_order_pending = false;
        self.await_return(name);
        Ok(())
    }

    pub(super) fn await_return(&mut self, name: &str) {
        let now_ms = self.time_of_day_ms();
        self.amend(name, |intent| {
            if let Some(RolloutStep::Patching { done, .. }) = &mut intent.rollout_step {
                *done = true;
                intent.turn.patched_ms.get_or_insert(now_ms);
            }
        });
    }

    /// Counts a host that is being removed as skipped, unless it was patched. If it is added again, it
    /// must not be due for a second hook.
    pub(in crate::state) fn drop_from_rollout(&mut self, name: &str) {
        let Some(mut rollout) = self.rollout.clone().filter(|it| it.hosts.contains(name)) else {
            return;
        };
        let why_unpatched = match &self.hosts[name].intent.rollout_step {
            Some(RolloutStep::Patched) => None,
            Some(RolloutStep::Failed { reason }) => {
                // The host's record goes, so only this can name its VMs.
                let vms = &self.hosts[name].intent.turn.vms_at_failure;
                let vms =
                    if vms.is_empty() { String::new() } else { format!(" ({})", vms.join(", ")) };
                Some(format!("it was removed, once it had failed: {reason}{vms}"))
            }
            _ => Some("it was removed before its patch".into()),
        };
        rollout.hosts.remove(name);
        match why_unpatched {
            Some(why) => _ = rollout.skipped.insert(name.into(), Some(why)),
            None => _ = rollout.patched_and_removed.insert(name.into()),
        }
        self.set_rollout(rollout);
    }

    /// Gives up on a host that is being patched. It stays cordoned.
    pub fn patch_failed(&mut self, name: &str, reason: String) {
        if self.hosts.get(name).is_some_and(HostRecord::is_patching) {
            // The pause is saved first, or a leader that died in between would leave none.
            self.count_failure();
            let host = self.host_mut(name);
            host.patch_order_pending = false;
            let boot_now = host.boot_id().map(String::from);
            self.amend(name, |it| {
                // The hook may have left work in a later boot than it began in.
                it.unfinished_hook = it.unfinished_hook.take().map(|boot| boot_now.unwrap_or(boot));
                (it.is_handover_unchecked, it.may_reboot_again) = (false, false);
                it.fail(reason);
            });
        }
    }

    /// Moves each host that is out to its next stage, if it has got there.
    ///
    /// A host's last report may be from before a reboot, which would then pass for the patch's. So a
    /// handover is recorded on a fresh report, and checked on another once the store has it. It is
    /// ordered once the store has that too, so a leader that finds it unchecked knows that it was not.
    pub(crate) fn advance_rollout(&mut self, now_ms: u64) -> Vec<Order> {
        self.note_confirmed_trials();
        let mut orders = self.confirm_leftover_trials();
        orders.extend(self.advance_gate());
        if self.rollout.is_none() {
            return orders;
        }
        let time_of_day_ms = self.time_of_day_ms();
        self.curfew = self.curfew_at(time_of_day_ms);
        self.fitted_timeout_ms = self.fit_timeout_ms();
        for name in self.hosts_where(HostRecord::is_out) {
            // The last host may just have failed, and paused the rollout.
            let state = self.rollout_state().cloned().expect("there is a rollout");
            let is_called_off = state == State::Aborted || self.curfew.bars_handovers;
            let is_fresh = self.host_mut(&name).take_refreshed();
            let host = &self.hosts[&name];
            let boot_now = host.boot_id().unwrap_or_default();
            let is_saved = host.last_change <= self.changes.saved;
            let is_ready = || {
                state == State::Running
                    && !is_called_off
                    && !self.distrusts_patch()
                    && self.why_gate_is_shut().is_none()
                    && !self.lacks_install(host)
                    && self.is_drained(&name, host)
            };
            match host.intent.rollout_step.as_ref().expect("it is out") {
                RolloutStep::Draining if is_called_off => self.put_back(&name),
                RolloutStep::Draining if is_ready() => match is_fresh {
                    true => self.record_handover(&name),
                    false => orders.extend(self.order_refresh(name)),
                },
                RolloutStep::Draining if self.is_drained(&name, host) => {
                    self.amend(&name, |it| _ = it.turn.drained_ms.get_or_insert(time_of_day_ms));
                }
                RolloutStep::Patching { boot, .. } if host.is_handover_untold() => {
                    if !is_saved {
                        continue;
                    } else if !is_ready() || boot != boot_now {
                        self.undo_handover(&name);
                    } else if host.patch_order_pending {
                        let host = self.host_mut(&name);
                        (host.patch_order_pending, host.patching_ms) = (false, Some(now_ms));
                        orders.push(Order::Patch { host: name });
                    } else if is_fresh {
                        self.confirm_handover(&name);
                    } else {
                        orders.extend(self.order_refresh(name));
                    }
                }
                RolloutStep::Patching { .. } => orders.extend(self.advance_return(&name, is_fresh)),
                _ => {}
            }
        }
        orders.extend(self.advance_trials());
        // A host that has just returned changes what is expected of the next.
        self.curfew = self.curfew_at(time_of_day_ms);
        orders.extend(self.advance_installs());
        self.finish_if_done();
        orders
    }

    pub(super) fn order_refresh(&mut self, name: String) -> Option<Order> {
        let host = self.host_mut(&name);
        let order = Order::Refresh { host: name, change: host.last_change };
        (!std::mem::replace(&mut host.is_refreshing, true)).then_some(order)
    }

    fn record_handover(&mut self, name: &str) {
        let now_ms = self.time_of_day_ms();
        let host = self.host_mut(name);
        (host.patching_ms, host.probation) = (None, Probation::default());
        let boot = host.boot_id().unwrap_or_default().to_owned();
        let boot_mark = host.report.as_ref().map(BootMark::of);
        self.amend(name, |it| {
            it.rollout_step = Some(RolloutStep::Patching { boot, done: false });
            it.boot_mark = boot_mark;
            (it.is_handover_unchecked, it.had_vms_since_handover) = (true, false);
            it.turn.drained_ms.get_or_insert(now_ms);
            it.turn.handed_over_ms = Some(now_ms);
        });
    }

    fn confirm_handover(&mut self, name: &str) {
        let host = self.host_mut(name);
        host.patch_order_pending = true;
        let boot = host.boot_id().unwrap_or_default().to_owned();
        let reboot_order = self.first_reboot_order(name);
        let trial = reboot_order.map(|_| self.hosts[name].next_trial());
        let has_hook = self.hooks.patches && reboot_order.is_none();
        let run = has_hook.then(|| self.order_hook(name, false));
        self.amend(name, |it| {
            it.leave_preparation();
            (it.reboot_order, it.ordered_trial) = (reboot_order, trial.or(it.ordered_trial));
            it.untried_kernel = None;
            (it.unfinished_hook, it.hook_run) = (run.map(|_| boot), run);
            it.is_handover_unchecked = false;
        });
    }

    /// For a handover that nobody has been told of.
    fn undo_handover(&mut self, name: &str) {
        self.host_mut(name).patch_order_pending = false;
        self.amend(name, |it| {
            (it.unfinished_hook, it.hook_run, it.is_handover_unchecked) = (None, None, false);
            it.rollout_step = Some(RolloutStep::Draining);
        });
        // A host can bring this about again and again.
        self.charge(name, 3, &[name]);
    }

    /// Takes out the hosts that the plan chose, and puts back those that it cannot empty.
    pub(in crate::state) fn follow_plan(&mut self, now_ms: u64) {
        let (out_ms, is_canary) = (Some(self.time_of_day_ms()), self.canaries_left() > 0);
        for name in std::mem::take(&mut self.plan.admitted) {
            let kernel_before = self.hosts[&name].kernel().map(String::from);
            self.amend(&name, |it| {
                it.rollout_step = Some(RolloutStep::Draining);
                let installed_ms = it.turn.installed_ms;
                it.turn =
                    Turn { installed_ms, out_ms, kernel_before, is_canary, ..Turn::default() };
            });
            let host = self.host_mut(&name);
            (host.failing_ms, host.progress) = (None, None);
        }
        self.set_back_stalled_hosts(now_ms);
        self.give_up_on_leftovers(now_ms);
        for name in self.hosts_where(|host| host.intent.rollout_step == Some(RolloutStep::Draining))
        {
            let blocked = self.plan.blocked.contains_key(&name);
            let since = &mut self.host_mut(&name).blocked_ms;
            *since = blocked.then(|| since.unwrap_or(now_ms));
            if since.take_if(|since| now_ms >= *since + BLOCKED_TIMEOUT_MS).is_some() {
                self.put_back(&name);
            }
        }
    }

    /// Once the rollout has nothing else to do, fails the waiting hosts that have been silent for the
    /// patch timeout, and skips the blocked ones if it may. Until then such a host holds up no other,
    /// and may yet have its turn.
    fn give_up_on_leftovers(&mut self, now_ms: u64) {
        let is_settled = |(name, _, patch): (&String, _, _)| match patch {
            Patch::Due => self.plan.held_back.get(name).is_some_and(|it| !it.is_empty()),
            patch => patch == Patch::Done,
        };
        let is_running = self.rollout_state() == Some(&State::Running);
        if !(is_running && self.patch_statuses().all(is_settled)) || self.is_isolated() {
            self.hosts.values_mut().for_each(|host| host.left_over_ms = None);
            return;
        }
        if self.policy().unmovable == Unmovable::Skip {
            self.skip_blocked_hosts(now_ms);
        }
        let timeout_ms = self.policy().patch_timeout_ms;
        let is_dead = |name: &&String| {
            self.hosts[*name].silent_ms.is_some_and(|it| now_ms.saturating_sub(it) >= timeout_ms)
        };
        for name in Vec::from_iter(self.plan.held_back.keys().filter(is_dead).cloned()) {
            let reason = "its agent has not answered for the patch timeout, so it was not patched";
            self.amend(&name, |intent| intent.fail(reason.into()));
            self.count_failure();
        }
        self.finish_if_done();
    }

    fn skip_blocked_hosts(&mut self, now_ms: u64) {
        let mut skipped = Vec::new();
        for (name, blockers) in &self.plan.held_back {
            let Some(host) = self.hosts.get_mut(name).filter(|it| it.reachable) else { continue };
            let is_due = now_ms >= *host.left_over_ms.get_or_insert(now_ms) + BLOCKED_TIMEOUT_MS;
            // An install may yet fail, which must count.
            if is_due && !host.is_installing() {
                skipped.extend(blockers.first().map(|it| (name.clone(), Some(describe(it)))));
            }
        }
        if !skipped.is_empty() {
            let _ = self.amend_rollout(|it| {
                it.skipped.extend(skipped);
                it.hosts.retain(|name| !it.skipped.contains_key(name));
            });
        }
    }

    pub(super) fn is_every_turn_over(&self) -> bool {
        self.patch_statuses().all(|(_, _, patch)| patch == Patch::Done)
            && self.canaries_on_trial() == 0
    }

    fn finish_if_done(&mut self) {
        if self.is_rollout_settled() {
            let now_ms = self.time_of_day_ms();
            let _ =
                self.amend_rollout(|it| (it.state, it.ended_ms) = (State::Finished, Some(now_ms)));
        }
    }

    /// Puts a draining host back once its moves have only failed for too long. Each retry looks like
    /// progress to the planner, so such a host is never blocked for long.
    pub(in crate::state) fn note_move_of_rollout(&mut self, ended: &Migration, now_ms: u64) {
        self.trials.note_end(ended);
        if ended.failure.is_some() {
            self.end_consolidation(&ended.source);
        }
        let Some(host) = self.hosts.get_mut(&ended.source) else { return };
        let is_draining = host.intent.rollout_step == Some(RolloutStep::Draining);
        let failure = ended.failure.as_ref().filter(|_| is_draining);
        host.failing_ms = failure.map(|_| host.failing_ms.unwrap_or(now_ms));
        if let Some(failure) = failure
            && host.failing_ms.is_some_and(|since_ms| now_ms >= since_ms + BLOCKED_TIMEOUT_MS)
        {
            let cause = format!("the moves of `{}` keep failing: {}", ended.vm, failure.message);
            self.set_back(&ended.source, &cause, now_ms);
        }
    }

    /// Puts back the draining hosts whose turn has stood still for too long: nothing is sent of a VM
    /// that is on its way, or the host has no VM and is never found ready.
    fn set_back_stalled_hosts(&mut self, now_ms: u64) {
        let is_running =
            self.rollout_state() == Some(&State::Running) && self.why_gate_is_shut().is_none();
        let mut sent: HashMap<String, u64> = HashMap::new();
        for view in self.moves.open().filter_map(|record| record.source.as_ref()) {
            for host in [&view.source, &view.destination] {
                let sum = sent.entry(host.clone()).or_default();
                *sum = sum.wrapping_add(view.stats.sent_bytes).wrapping_add(view.epoch);
            }
        }
        for name in self.hosts_where(|host| host.intent.rollout_step == Some(RolloutStep::Draining))
        {
            let (host, sent) = (self.host_mut(&name), sent.get(&name).copied().unwrap_or(0));
            let is_empty = host.occupants().next().is_none();
            let is_due = host.is_in_motion() || is_empty && is_running && !host.is_installing();
            let sent = (!is_empty).then_some(sent);
            let last = host.progress.filter(|&(last, _)| last == sent && is_due);
            let (_, since_ms) = *host.progress.insert(last.unwrap_or((sent, now_ms)));
            if now_ms >= since_ms + STALL_TIMEOUT_MS {
                let cause = match is_empty {
                    true => "it has no VM, but was never ready when asked; see its agent's log",
                    false => {
                        "a VM has long been starting, arriving or leaving, with no progress; see `decant vm list`"
                    }
                };
                self.set_back(&name, cause, now_ms);
            }
        }
    }

    /// The wait doubles each time, so that any number of such hosts leave time for the others.
    fn set_back(&mut self, name: &str, cause: &str, now_ms: u64) {
        let was_empty = self.hosts[name].occupants().next().is_none();
        let setback = &mut self.host_mut(name).setback;
        let count = setback.as_ref().map_or(0, |last| last.count);
        let reason =
            format!("{cause}; it will be tried again later, or at once by `decant rollout resume`");
        let until_ms = now_ms + (SETBACK_MS << count.min(MAX_DOUBLINGS));
        *setback = Some(Setback { count: count + 1, until_ms, reason, was_empty });
        self.put_back(name);
    }

    pub(in crate::state) fn count_failure(&mut self) {
        let has_canaries = self.canaries_left() > 0;
        let steps = self.hosts.values().map(|host| &host.intent.rollout_step);
        let patched = steps.filter(|step| **step == Some(RolloutStep::Patched)).count();
        let _ = self.amend_rollout(|rollout| {
            rollout.failures += 1;
            let earned = FIRST_FAILURES + patched / PATCHED_PER_FAILURE;
            let default = earned.min(rollout.hosts.len() / HOSTS_PER_FAILURE);
            if rollout.relapses > 0 && matches!(rollout.state, State::Paused { .. }) {
                // That pause has the graver cause.
            } else if has_canaries {
                rollout.state =
                    State::Paused { reason: "there was a failure in the canary wave".into() };
            } else if rollout.failures > rollout.policy.max_failures.unwrap_or(default) {
                let reason = format!("too many failed hosts and lost VMs: {}", rollout.failures);
                rollout.state = State::Paused { reason };
            }
        });
    }

    pub(in crate::state) fn patch_status(&self, name: &str, host: &HostRecord) -> Patch {
        let lists = |it: &RolloutIntent| it.ended_ms.is_none() && it.hosts.contains(name);
        patch_status(host, self.rollout.as_ref().is_some_and(lists))
    }

    /// Every host, and where it stands in the rollout.
    pub(in crate::state) fn patch_statuses(
        &self,
    ) -> impl Iterator<Item = (&String, &HostRecord, Patch)> {
        let rollout = self.rollout.iter().filter(|it| it.ended_ms.is_none());
        // Both are sorted by name, so no host is looked up.
        let mut listed = rollout.flat_map(|it| &it.hosts).peekable();
        self.hosts.iter().map(move |(name, host)| {
            while listed.next_if(|it| *it < name).is_some() {}
            let is_listed = listed.next_if_eq(&name).is_some();
            (name, host, patch_status(host, is_listed))
        })
    }

    pub(in crate::state) fn limits(&self) -> Limits {
        let Some(rollout) = self.rollout.as_ref().filter(|it| it.ended_ms.is_none()) else {
            return Limits::default();
        };
        let is_held =
            self.curfew.bars_drains || self.distrusts_patch() || self.why_gate_is_shut().is_some();
        let limits = limits_of(&rollout.policy);
        Limits {
            max_unavailable: match self.canaries_left() {
                _ if rollout.state != State::Running || is_held => 0,
                0 => limits.max_unavailable,
                left => limits.max_unavailable.min(left.saturating_sub(self.canaries_on_trial())),
            },
            picks_canaries: self.canaries_left() > 0,
            loads_canaries: self.loads_canaries(),
            max_untried: self.max_untried(),
            follows_itinerary: self.rolls_by_itinerary(),
            ..limits
        }
    }

    /// The latest rollout's state, without the work of telling `Blocked` from `Running`.
    pub fn rollout_state(&self) -> Option<&State> {
        self.rollout.as_ref().map(|rollout| &rollout.state)
    }

    /// When the latest rollout started, which tells it from any other.
    pub fn rollout_started_ms(&self) -> Option<u64> {
        self.rollout.as_ref().map(|rollout| rollout.started_ms)
    }

    /// The latest rollout's policy.
    pub fn policy(&self) -> &Policy {
        static DEFAULT: LazyLock<Policy> = LazyLock::new(Policy::default);
        self.rollout.as_ref().map_or(&DEFAULT, |rollout| &rollout.policy)
    }

    /// Ends the turn of a draining host, which waits for another. A canary that has the untried
    /// patch installed gets no VM, so it fails instead.
    pub(in crate::state) fn put_back(&mut self, name: &str) {
        let installed_ms = self.hosts[name].intent.turn.installed_ms;
        if self.has_untried_patch(&self.hosts[name]) {
            let reason =
                "its turn as a canary was cut short, after its install and before its checks";
            self.count_failure();
            return self.amend(name, |it| it.fail(reason.into()));
        }
        self.amend(name, |it| {
            (it.rollout_step, it.turn) = (None, Turn { installed_ms, ..Turn::default() })
        });
    }

    /// Changes the rollout, if it has not ended.
    pub(in crate::state) fn amend_rollout(
        &mut self,
        change: impl FnOnce(&mut RolloutIntent),
    ) -> Result<(), Error> {
        let rollout = self.rollout.as_ref().filter(|rollout| rollout.ended_ms.is_none());
        let mut rollout = rollout.ok_or(Error::NoRollout)?.clone();
        change(&mut rollout);
        if let Some(ended_ms) = &mut rollout.ended_ms {
            // The clock may have been set back, or another leader's be behind.
            *ended_ms = rollout.started_ms.max(*ended_ms);
            let end = rollout.moves_until.insert(self.bookmark(self.time_of_day_ms()));
            end.pending
                .extend(self.moves.open().filter(|it| !it.is_hearsay()).map(|it| it.attempt.id));
        }
        self.set_rollout(rollout);
        Ok(())
    }

    fn set_rollout(&mut self, rollout: RolloutIntent) {
        self.changes.record(Change::Rollout(rollout.clone()));
        (self.rollout, self.needs_step) = (Some(rollout), true);
    }
}

impl HostRecord {
    /// Whether a rollout with these checks leaves the host out.
    pub(in crate::state) fn has_patch(
        &self,
        Checks { kernel, skip_patched, canaries, .. }: &Checks,
    ) -> bool {
        // A silent host may have fallen back since its last report.
        *skip_patched
            && self.reachable
            && self.kernel() == kernel.as_deref()
            && !self.intent.has_bad_patch
            && !self.needs_another_trial()
            && !(*canaries > 0 && self.is_untried_spare())
    }
}

/// What a policy allows while nothing holds its rollout back.
pub(in crate::state) fn limits_of(policy: &Policy) -> Limits {
    Limits {
        max_unavailable: policy.max_unavailable.unwrap_or(usize::MAX),
        max_unavailable_per_rack: policy.max_unavailable_per_rack.unwrap_or(usize::MAX),
        moves_out: policy.moves_per_host,
        links_per_uplink: policy.links_per_uplink,
        headroom_mib: policy.headroom_mib.unwrap_or(0),
        max_fill_percent: policy.max_fill_percent,
        max_vcpu_percent: policy.max_vcpu_percent,
        wanted_out: policy.max_unavailable,
        ..Limits::default()
    }
}

pub(in crate::state) fn check_policy(policy: &Policy) -> Result<(), Error> {
    let Policy {
        max_unavailable,
        max_unavailable_per_rack,
        moves_per_host,
        links_per_uplink,
        max_installing,
        ..
    } = *policy;
    let limits = [
        max_unavailable,
        max_unavailable_per_rack,
        moves_per_host,
        links_per_uplink,
        max_installing,
    ];
    let is_release =
        |it: &str| (1..=64).contains(&it.len()) && it.chars().all(|it| it.is_ascii_graphic());
    let complaint = match &policy.checks.kernel {
        _ if limits.contains(&Some(0)) => "with a limit of 0, no host could be patched",
        _ if policy.max_fill_percent.is_some_and(|it| !(1..=100).contains(&it)) => {
            "give a fill from 1% to 100%"
        }
        _ if policy.max_vcpu_percent == Some(0) => "give a ratio of vCPUs above 0",
        Some(kernel) if !is_release(kernel) => "give the kernel as `uname -r` prints it",
        None if policy.checks.skip_patched => "give the kernel by which patched hosts are known",
        _ => return Ok(()),
    };
    Err(Error::Invalid(complaint.into()))
}

/// `is_listed` says that a rollout which has not ended names the host.
fn patch_status(host: &HostRecord, is_listed: bool) -> Patch {
    match host.intent.rollout_step {
        None if is_listed => Patch::Due,
        _ if host.is_out() => Patch::Out,
        _ => Patch::Done,
    }
}
