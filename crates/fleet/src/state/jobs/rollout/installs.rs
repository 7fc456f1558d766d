//! Installs the patch on hosts that are still in service, so that only their reboots hold spare memory.
//!
//! A canary is drained first, so that an untried patch reaches no host that has VMs.

use decant_api::rollout::State;

use crate::planner::Patch;
use crate::state::{Fleet, HookEnd, HookRun, HostRecord, Order, RolloutStep};

/// By default, one in so many of a rollout's hosts installs at once.
const HOSTS_PER_INSTALL: usize = 10;
/// How long the end of a hook that was killed at its timeout may take to be heard.
const HEARING_MS: u64 = 30_000;

impl Fleet {
    /// Whether the rollout has yet to install its patch on a host, if that is one of its own.
    pub(in crate::state) fn lacks_install(&self, host: &HostRecord) -> bool {
        host.intent.turn.installed_ms.is_none()
            && self.rollout.as_ref().is_some_and(|it| it.has_install_hook)
    }

    pub(super) fn advance_installs(&mut self) -> Vec<Order> {
        let Some(rollout) = self.rollout.as_ref().filter(|it| it.has_install_hook) else {
            return Vec::new();
        };
        let default = rollout.hosts.len().div_ceil(HOSTS_PER_INSTALL);
        let limit = rollout.policy.max_installing.unwrap_or(default);
        let (is_running, has_canaries) =
            (rollout.state == State::Running, self.canaries_left() > 0);
        let installing = self.hosts_where(HostRecord::is_installing);
        let is_due = |&(name, host, patch): &(&String, &HostRecord, Patch)| {
            let may_install = || match patch {
                Patch::Due => !has_canaries && !self.curfew.bars_drains && host.reachable,
                Patch::Out => !host.is_patching() && self.is_drained(name, host),
                Patch::Done => false,
            };
            is_running && self.lacks_install(host) && !host.is_installing() && may_install()
        };
        let due = self.patch_statuses().filter(is_due).map(|(name, ..)| name.clone());
        for name in Vec::from_iter(due.take(limit.saturating_sub(installing.len()))) {
            let id = self.order_hook(&name, true);
            let host = self.host_mut(&name);
            (host.install_order_pending, host.installing_ms) = (true, None);
            self.amend(&name, |it| it.install_run = Some(id));
        }
        installing.into_iter().filter_map(|name| self.advance_install(name)).collect()
    }

    /// An install is ordered once the store has it, so that no leader orders a second beside it. One
    /// whose end was lost with its controller's machine is run again, once it must be over.
    fn advance_install(&mut self, name: String) -> Option<Order> {
        let (now_ms, saved) = (self.now_ms, self.changes.saved);
        let timeout_ms = self.policy().patch_timeout_ms.saturating_add(HEARING_MS);
        let host = self.host_mut(&name);
        if host.install_order_pending {
            host.install_order_pending = host.last_change > saved;
            let run = host.intent.install_run.filter(|_| !host.install_order_pending)?;
            return Some(Order::Install { host: name, run });
        }
        if now_ms.saturating_sub(*host.installing_ms.get_or_insert(now_ms)) >= timeout_ms {
            self.amend(&name, |it| it.install_run = None);
        }
        None
    }

    pub(super) fn handle_install_end(&mut self, HookRun { id, host, .. }: &HookRun, end: HookEnd) {
        if self.hosts[host].intent.install_run != Some(*id) {
            return;
        }
        let now_ms = self.time_of_day_ms();
        match end {
            HookEnd::Withdrawn => self.amend(host, |it| it.install_run = None),
            HookEnd::Exited(0) => {
                self.amend(host, |it| {
                    (it.install_run, it.turn.installed_ms) = (None, Some(now_ms))
                });
            }
            HookEnd::Exited(status) => {
                self.install_failed(
                    host,
                    format!("the install hook ended with exit status: {status}"),
                );
            }
            HookEnd::Killed => {
                let reason = "the install hook was killed, as it is when it takes too long";
                self.install_failed(host, reason.into());
            }
        }
    }

    /// Gives up on a host that is installing. It is cordoned, and keeps its VMs.
    pub fn install_failed(&mut self, name: &str, reason: String) {
        let Some(host) = self.hosts.get(name).filter(|it| it.is_installing()) else { return };
        let has_failed = matches!(host.intent.rollout_step, Some(RolloutStep::Failed { .. }));
        if !has_failed {
            self.count_failure();
        }
        self.amend(name, |it| {
            it.fail(reason);
            it.install_run = None;
        });
    }
}

impl HostRecord {
    /// Whether a draining host is a canary whose install has begun.
    pub(in crate::state) fn has_untried_patch(&self) -> bool {
        let turn = &self.intent.turn;
        turn.is_canary && (turn.installed_ms.is_some() || self.is_installing())
    }
}
