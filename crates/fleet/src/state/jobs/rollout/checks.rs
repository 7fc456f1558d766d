//! The checks that a patched host must pass before it has VMs again.
//!
//! No result is stored. The host stays handed over until one leader has seen it pass, so a leader
//! that dies in a check leaves the next to begin again.

use decant_api::agent::boot_of;
use decant_api::rollout::Turn;
use decant_api::rules::POOL_LABEL;
use decant_api::{Failure, FailureKind};

use crate::planner::Service;
use crate::state::hosts::record::Probation;
use crate::state::{BootMark, Fleet, HostRecord, Order, RolloutStep, make_printable};

/// The longest time between two runs of a host's checks.
pub(super) const INTERVAL_MS: u64 = 10_000;
/// How many hosts may try a migration address. With only one, its own fault would fail the check.
const PATH_TESTERS: usize = 3;

impl Fleet {
    /// The hosts that are to try a host's migration address: those of its pool that are on that
    /// network, and next by name, so that the work is spread.
    pub fn path_testers(&self, name: &str) -> Vec<String> {
        let pool = self.hosts.get(name).and_then(|it| it.intent.labels.get(POOL_LABEL));
        let can_tell = |it: &HostRecord| {
            it.reachable
                && it.service() != Service::Cordoned
                && it.intent.migration_address.is_some()
                && it.intent.labels.get(POOL_LABEL) == pool
        };
        let place = self.hosts.partition_point(|other, _| other.as_str() < name);
        let (before, after) = self.hosts.as_slice().split_at(place);
        let testers =
            after.iter().chain(before).filter(|(other, it)| *other != name && can_tell(it));
        testers.take(PATH_TESTERS).map(|(name, _)| name.clone()).collect()
    }

    pub(super) fn has_check_hook(&self) -> bool {
        self.hooks.checks || self.rollout.as_ref().is_some_and(|rollout| rollout.has_check_hook)
    }

    /// For a host that is back from its patch: orders its checks, or acts on their result.
    pub(super) fn advance_checks(&mut self, name: &str) -> Option<Order> {
        let (now_ms, checks) = (self.now_ms, self.policy().checks.clone());
        if self.hosts[name].has_passed_checks() {
            self.return_once_restarted(name);
            return None;
        }
        let hook = self.has_check_hook();
        let host = self.host_mut(name);
        let boot = boot_of(host.boot_id()?).to_owned();
        let has_fallen_back = host.intent.turn.stays_in_service;
        let expected = checks.kernel.as_ref().filter(|_| !has_fallen_back);
        let wrong_kernel = expected.and_then(|it| wrong_kernel(host.kernel(), it));
        let by_nova =
            host.compute.as_ref().and_then(|it| it.why_unhealthy(&boot)).map(String::from);
        let is_good = wrong_kernel.is_none() && by_nova.is_none();
        if host.is_on_trial() && is_good && host.probation.result == Some((boot.clone(), None)) {
            // The result is taken once the host can no longer go back to its old kernel.
            return self.confirm_trial(name);
        }
        let probation = &mut host.probation;
        let since_ms = *probation.since_ms.get_or_insert(now_ms);
        let Some((checked_boot, failure)) = probation.result.take() else {
            let is_due = now_ms >= probation.next_ms && !probation.is_checking;
            probation.is_checking |= is_due;
            return is_due.then(|| Order::Check {
                host: name.into(),
                boot,
                doctor: checks.doctor,
                hook,
            });
        };
        let reboot = (checked_boot != boot).then(|| "it has rebooted again".to_owned());
        probation.failure = wrong_kernel.or(reboot).or(failure).or(by_nova);
        match probation.failure.clone() {
            Some(why) if now_ms.saturating_sub(since_ms) >= checks.timeout_ms => {
                self.fail_checks(name, format!("it failed its checks: {why}"));
            }
            Some(_) => probation.next_ms = now_ms + INTERVAL_MS.min(checks.timeout_ms / 4),
            None => {
                probation.passed_boot = Some(boot);
                probation.next_ms = now_ms + INTERVAL_MS.min(checks.min_ready_ms / 4);
                self.return_once_restarted(name);
            }
        }
        None
    }

    pub(in crate::state) fn note_check(
        &mut self,
        name: &str,
        boot: &str,
        failure: Option<Failure>,
    ) {
        let (now_ms, timeout_ms) = (self.now_ms, self.policy().checks.timeout_ms);
        let Some(host) = self.hosts.get_mut(name).filter(|host| host.probation.is_checking) else {
            return;
        };
        // One failed check fails a canary, so one that got no answer is only repeated.
        let is_unanswered = host.is_patched()
            && failure.as_ref().is_some_and(|failure| failure.kind == FailureKind::PeerLost);
        let probation = &mut host.probation;
        probation.is_checking = false;
        probation.unanswered_ms = is_unanswered.then(|| probation.unanswered_ms.unwrap_or(now_ms));
        if probation.unanswered_ms.is_some_and(|since_ms| now_ms < since_ms + timeout_ms) {
            probation.next_ms = now_ms + INTERVAL_MS.min(timeout_ms / 4);
            return;
        }
        let mut message = failure.map(|failure| failure.message);
        message.iter_mut().for_each(make_printable);
        probation.result = Some((boot.into(), message));
    }

    fn fail_checks(&mut self, name: &str, reason: String) {
        self.patch_failed(name, reason);
        let kernel = self.hosts[name].kernel().map(String::from);
        self.amend(name, |it| it.turn.kernel_after = kernel);
    }

    /// The host stays out until then, so that a patch which keeps domains from starting does not spread.
    fn return_once_restarted(&mut self, name: &str) {
        let host = &self.hosts[name];
        if host.unstarted().next().is_some() && !host.has_drain() && host.may_reboot().is_none() {
            return;
        }
        let (now_ms, kernel) = (self.time_of_day_ms(), self.hosts[name].kernel().map(String::from));
        let boot_mark = host.report.as_ref().map(BootMark::of);
        let Turn { stays_in_service: has_fallen_back, ref fallbacks, .. } = host.intent.turn;
        let end = match has_fallen_back {
            true => RolloutStep::Failed { reason: fallbacks.join(", and ") },
            false => RolloutStep::Patched,
        };
        if has_fallen_back {
            self.count_failure();
        }
        self.amend(name, |it| {
            it.boot_mark = boot_mark;
            it.set_cordon(it.cordoned && !it.cordoned_by_failure);
            it.has_bad_patch = false;
            (it.rollout_step, it.may_reboot_again) = (Some(end), false);
            it.had_vms_since_handover |= has_fallen_back;
            (it.turn.back_ms, it.turn.kernel_after) = (Some(now_ms), kernel);
        });
        self.note_untried_kernel(name);
    }
}

fn wrong_kernel(kernel: Option<&str>, expected: &str) -> Option<String> {
    match kernel {
        Some(kernel) if kernel == expected => None,
        Some(kernel) => Some(format!("it runs kernel {kernel}, not {expected}")),
        None => Some("its agent does not report its kernel; upgrade decant there".into()),
    }
}

impl HostRecord {
    /// The host's boot, while it is back from its patch and being checked.
    pub(in crate::state) fn checked_boot(&self) -> Option<&str> {
        self.boot_id()
            .map(boot_of)
            .filter(|_| self.is_patching() && self.probation.since_ms.is_some())
    }

    /// Whether the host is out only until its shut-down domains run again.
    pub(in crate::state) fn has_passed_checks(&self) -> bool {
        let passed_boot = self.probation.passed_boot.as_deref();
        self.is_patching() && passed_boot.is_some() && passed_boot == self.boot_id().map(boot_of)
    }
}

impl Probation {
    /// What the host waits for.
    pub(super) fn explanation(&self) -> String {
        match (&self.failure, &self.passed_boot) {
            (Some(why), _) => format!("its checks are repeated, since {why}"),
            (None, Some(_)) => "the domains that were shut down are being started".into(),
            (None, None) => "it is being checked".into(),
        }
    }
}
