//! Installs the patch on hosts that are still in service, so that only their reboots hold spare memory.
//!
//! A canary is drained first, so that an untried patch reaches no host that has VMs. A kernel that a host's
//! own step installs is no such patch, since it changes nothing until it is booted.

use decant_api::rollout::State;
use decant_api::steps::{Step, StepEnd};

use super::steps::{HOW_TO_ADD, describe_end};
use crate::planner::Patch;
use crate::state::{Fleet, HookEnd, HookRun, HostRecord, Order, RolloutStep};

/// By default, one in so many of a rollout's hosts installs at once.
const HOSTS_PER_INSTALL: usize = 10;
/// How long the end of a hook that was killed at its timeout may take to be heard.
const HEARING_MS: u64 = 30_000;

impl Fleet {
    /// Whether the rollout has yet to install its patch on a host, if that is one of its own.
    pub(in crate::state) fn lacks_install(&self, host: &HostRecord) -> bool {
        host.intent.turn.installed_ms.is_none() && self.has_installs()
    }

    fn has_installs(&self) -> bool {
        self.has_host_steps() || self.rollout.as_ref().is_some_and(|it| it.has_install_hook)
    }

    fn has_host_steps(&self) -> bool {
        self.policy().host_steps.is_some()
    }

    fn installs_only_a_kernel(&self) -> bool {
        self.has_host_steps() && self.policy().checks.kernel.is_some()
    }

    /// Whether a host that is taken out now has had its install by then.
    pub(in crate::state) fn installs_first(&self) -> bool {
        self.installs_only_a_kernel() || self.canaries_left() == 0
    }

    /// Whether a draining host is a canary whose install has begun.
    pub(in crate::state) fn has_untried_patch(&self, host: &HostRecord) -> bool {
        let turn = &host.intent.turn;
        turn.is_canary
            && (turn.installed_ms.is_some() || host.is_installing())
            && !self.installs_only_a_kernel()
    }

    pub(super) fn advance_installs(&mut self) -> Vec<Order> {
        let Some(rollout) = self.rollout.as_ref().filter(|_| self.has_installs()) else {
            return Vec::new();
        };
        let default = rollout.hosts.len().div_ceil(HOSTS_PER_INSTALL);
        let limit = rollout.policy.max_installing.unwrap_or(default);
        let is_running = rollout.state == State::Running && self.why_gate_is_shut().is_none();
        let (installs_first, by_steps) = (self.installs_first(), self.has_host_steps());
        let installing = self.hosts_where(HostRecord::is_installing);
        let is_due = |&(name, host, patch): &(&String, &HostRecord, Patch)| {
            let may_install = || match patch {
                Patch::Due => installs_first && !self.curfew.bars_drains && host.reachable,
                Patch::Out => !host.is_patching() && self.is_drained(name, host),
                Patch::Done => false,
            };
            is_running && self.lacks_install(host) && !host.is_installing() && may_install()
        };
        let mut due = Vec::from_iter(self.patch_statuses().filter(is_due));
        // Hosts that follow an itinerary install in its order.
        due.sort_by_key(|(_, host, _)| host.intent.planned_turn.as_ref().map(|turn| turn.rank));
        let due = due.into_iter().map(|(name, ..)| name.clone());
        // A host that has died in its step must not hold up the others until its timeout.
        let at_work = installing.iter().filter(|name| !by_steps || self.is_reachable(name)).count();
        for name in Vec::from_iter(due.take(limit.saturating_sub(at_work))) {
            let id = if by_steps { self.draw_id() } else { self.order_hook(&name, true) };
            let host = self.host_mut(&name);
            (host.install_order_pending, host.installing_ms) = (!by_steps, None);
            self.amend(&name, |it| it.install_run = Some(id));
        }
        let advance = if by_steps { Self::advance_install_step } else { Self::advance_install };
        installing.into_iter().filter_map(|name| advance(self, name)).collect()
    }

    fn advance_install_step(&mut self, name: String) -> Option<Order> {
        let (now_ms, timeout_ms) = (self.now_ms, self.install_timeout_ms());
        let since_ms = *self.host_mut(&name).installing_ms.get_or_insert(now_ms);
        let (host, installed_ms) = (&self.hosts[&name], self.time_of_day_ms());
        let id = host.intent.install_run?;
        let why = match (host.run_of(id).map(|run| run.end), host.final_refusal(id)) {
            (Some(Some(StepEnd::Exited(0))), _) => {
                self.amend(&name, |it| {
                    (it.install_run, it.turn.installed_ms) = (None, Some(installed_ms))
                });
                return None;
            }
            (Some(Some(end)), _) => describe_end(Step::Install, end),
            _ if host.reachable && host.steps().is_none() => {
                format!("it cannot patch itself, so it was not patched; {HOW_TO_ADD}")
            }
            (None, Some(why)) => format!("its `install` step was refused: {why}"),
            _ if now_ms.saturating_sub(since_ms) >= timeout_ms => {
                "its `install` step was not seen to end in time".into()
            }
            (None, None) if self.is_rolling() => return self.send_step(&name, id, Step::Install),
            // A host runs one step at a time, so one that has begun unseen harms no later rollout.
            (None, None) => {
                self.amend(&name, |it| it.install_run = None);
                return None;
            }
            (Some(None), _) => return None,
        };
        self.keep_last_lines(&name, id);
        self.install_step_failed(&name, why);
        None
    }

    /// A host that lacks only its new kernel is as good as it was, so a misspelt release closes none.
    fn install_step_failed(&mut self, name: &str, reason: String) {
        if !(self.installs_only_a_kernel() && self.hosts[name].intent.rollout_step.is_none()) {
            return self.install_failed(name, reason);
        }
        self.count_failure();
        self.amend(name, |intent| {
            intent.rollout_step = Some(RolloutStep::Failed { reason });
            (intent.install_run, intent.turn.stays_in_service) = (None, true);
        });
    }

    fn install_timeout_ms(&self) -> u64 {
        self.policy().patch_timeout_ms.saturating_add(HEARING_MS)
    }

    /// An install is ordered once the store has it, so that no leader orders a second beside it. One
    /// whose end was lost with its controller's machine is run again, once it must be over.
    fn advance_install(&mut self, name: String) -> Option<Order> {
        let (now_ms, saved) = (self.now_ms, self.changes.saved);
        let timeout_ms = self.install_timeout_ms();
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
