//! Patched hosts that do not stay up.
//!
//! A bad kernel may pass every check on an empty host, and crash once guests run on it. So each patched
//! host is watched until its rollout ends. One that reboots, or stays silent, has *relapsed*: it has
//! failed after all. While it is only silent it is *in doubt*, and the rollout waits.
//!
//! The boot in which a host passed is stored, so any leader sees its end. Silence is timed afresh.

use std::collections::{BTreeMap, BTreeSet};

use decant_api::agent::{Report, boot_of};
use decant_api::rollout::State;
use serde::{Deserialize, Serialize};

use crate::state::vms::names::is_alive;
use crate::state::vms::vanished::has_vanished;
use crate::state::{Fleet, HostRecord, RolloutStep};

/// How long a patched host may be silent. An agent's restart, or a switch's, is shorter.
const SILENCE_TIMEOUT_MS: u64 = 90_000;
/// One relapse, and one host in doubt, is put down to chance for so many patched hosts. Among thousands,
/// some link is always down, and some hardware dies each night.
const PATCHED_PER_ACCIDENT: usize = 200;
/// So many more relapses are, one for each so many hosts that have stayed up and thus vouch for the patch.
const EARLY_ACCIDENTS: usize = 2;
const PATCHED_PER_EARLY_ACCIDENT: usize = 20;

/// Tells one run of a host's system from the next. A soft-reboot keeps the kernel and its boot ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootMark {
    id: String,
    soft_reboots: Option<u32>,
}

impl BootMark {
    pub(in crate::state) fn of(report: &Report) -> Self {
        Self { id: boot_of(&report.boot_id).into(), soft_reboots: report.soft_reboots }
    }

    pub(super) fn is_of_systemd(&self) -> bool {
        self.soft_reboots.is_some()
    }

    /// Whether the host has rebooted since, in either way. A count that is not known proves nothing.
    pub(in crate::state) fn has_ended(&self, report: &Report) -> bool {
        self.id != boot_of(&report.boot_id)
            || self.soft_reboots.zip(report.soft_reboots).is_some_and(|(then, now)| now > then)
    }
}

/// What this leader knows of the patched hosts, as of its last step.
#[derive(Debug, Default)]
pub(in crate::state) struct Watch {
    /// The hosts in doubt, and since when.
    doubts: BTreeMap<String, u64>,
    /// They are more than chance explains.
    has_too_many_doubts: bool,
    /// Since when no host has had a turn left.
    turns_over_ms: Option<u64>,
}

impl Fleet {
    /// Fails a patched host that has rebooted. Call this before its report is taken in, while the
    /// VMs that it had are still known.
    pub(in crate::state) fn check_still_up(&mut self, report: &Report) {
        let (name, host) = (&report.host, &self.hosts[&report.host]);
        if !(self.is_rolling() && host.is_patched()) {
            return;
        }
        match host.intent.boot_mark.as_ref().map(|mark| mark.has_ended(report)) {
            Some(false) => {}
            Some(true) if !self.is_off_duty(name, host) => {
                self.fail_relapsed(name, "it has crashed or rebooted since its patch");
            }
            _ => self.amend(name, |intent| intent.boot_mark = Some(BootMark::of(report))),
        }
    }

    /// Finds the hosts in doubt, and fails those that have been so for too long.
    pub(in crate::state) fn watch_patched_hosts(&mut self, now_ms: u64) {
        let last = std::mem::take(&mut self.watch);
        if !self.is_rolling() {
            return;
        }
        // A leader that hears no host cannot blame any.
        let earlier = if self.is_isolated() { BTreeMap::new() } else { last.doubts };
        let silent = self.hosts.iter().filter(|(name, host)| self.is_in_doubt(name, host));
        let (doubts, overdue): (BTreeMap<_, _>, _) = silent
            .map(|(name, _)| (name.clone(), earlier.get(name).copied().unwrap_or(now_ms)))
            .partition(|(_, since_ms)| now_ms < since_ms + SILENCE_TIMEOUT_MS);
        for name in overdue.keys() {
            self.fail_relapsed(name, "it has fallen silent since its patch, and may have crashed");
        }
        self.watch = Watch {
            has_too_many_doubts: !doubts.is_empty()
                && doubts.len() > self.patched_count() / PATCHED_PER_ACCIDENT,
            doubts,
            turns_over_ms: last.turns_over_ms,
        };
    }

    /// An operator who removes a silent host says that it is dead, which settles the doubt.
    pub(in crate::state) fn fail_if_removed_in_doubt(&mut self, name: &str) {
        if self.is_rolling() && self.is_in_doubt(name, &self.hosts[name]) {
            self.fail_relapsed(name, "it fell silent after its patch");
        }
    }

    /// Whether the patch may be killing hosts. The rollout then takes no host out, hands none over, and
    /// starts no move to a patched one.
    pub(super) fn distrusts_patch(&self) -> bool {
        let has_relapses = self.rollout.as_ref().is_some_and(|rollout| {
            rollout.relapses > 0 && matches!(rollout.state, State::Paused { .. })
        });
        has_relapses || self.watch.has_too_many_doubts
    }

    /// Whether a move of the rollout has to wait for that reason.
    pub(in crate::state) fn withholds_move(&self, source: &str, destination: &str) -> bool {
        self.distrusts_patch()
            && self.hosts[source].is_out()
            && self.hosts[destination].is_patched()
    }

    /// Whether the rollout may finish: no turn is left, nor any doubt that arose before the last ended.
    pub(super) fn is_rollout_settled(&mut self) -> bool {
        let since_ms = self.watch.turns_over_ms.unwrap_or(self.now_ms);
        self.watch.turns_over_ms = self.is_every_turn_over().then_some(since_ms);
        self.watch.turns_over_ms.is_some()
            && !self.watch.has_too_many_doubts
            && !self.expects_casualty()
            && self.watch.doubts.values().all(|&doubted_ms| doubted_ms > since_ms)
    }

    /// What the rollout waits for, if that is a host in doubt.
    pub(super) fn explain_doubt(&self) -> Option<String> {
        let Watch { doubts, has_too_many_doubts, turns_over_ms } = &self.watch;
        let name =
            doubts.keys().next().filter(|_| *has_too_many_doubts || turns_over_ms.is_some())?;
        Some(format!(
            "patched host `{name}` does not answer; it fails after {} s of that",
            SILENCE_TIMEOUT_MS / 1000
        ))
    }

    pub(super) fn fail_relapsed(&mut self, name: &str, cause: &str) {
        let (vms, others) = (self.residents(name), self.patched_count() - 1);
        let expected = EARLY_ACCIDENTS.min(others / PATCHED_PER_EARLY_ACCIDENT)
            + others / PATCHED_PER_ACCIDENT;
        // The pause is saved first, or a leader that died in between would leave none.
        let _ = self.amend_rollout(|rollout| {
            rollout.relapses += 1;
            // An operator who gives a number has said how many hosts may fail.
            if rollout.policy.max_failures.is_none() && rollout.relapses > expected {
                let reason = format!("patched host `{name}` has failed, so the patch may be bad");
                rollout.state = State::Paused { reason };
            }
        });
        self.count_failure();
        self.amend(name, |intent| {
            intent.fail(format!("{cause}; VMs on it then: {}", vms.len()));
            // Unlike a host that fails in its patch, this one was not known to be empty.
            intent.had_vms_since_handover = true;
            intent.turn.vms_at_failure = vms.into_iter().collect();
        });
    }

    fn is_in_doubt(&self, name: &str, host: &HostRecord) -> bool {
        // The rollout waits for a canary on trial, so its silence is timed whatever the cause.
        let is_awaited = || self.is_on_trial(host) && host.intent.turn.is_canary;
        !host.reachable && host.is_patched() && (is_awaited() || !self.is_off_duty(name, host))
    }

    /// Whether an operator has drained the host, and so may do with it as they like.
    fn is_off_duty(&self, name: &str, host: &HostRecord) -> bool {
        host.intent.drain && self.residents(name).is_empty()
    }

    /// The VMs that the store, or the host's last word, puts on a host.
    pub(super) fn residents(&self, name: &str) -> BTreeSet<String> {
        let registered = self
            .registry
            .values()
            .filter(|vm| vm.host == name && is_alive(vm) && !has_vanished(vm));
        let reported = self.hosts[name].live_copies().filter(|vm| vm.can_leave());
        registered.chain(reported).map(|vm| vm.spec.name.clone()).collect()
    }

    fn patched_count(&self) -> usize {
        self.hosts.values().filter(|host| host.is_patched()).count()
    }
}

impl HostRecord {
    pub(super) fn is_patched(&self) -> bool {
        self.intent.rollout_step == Some(RolloutStep::Patched)
    }
}
