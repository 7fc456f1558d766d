//! What operators are shown of a rollout.

use decant_api::controller::Blocker;
use decant_api::exposure::Exposure;
use decant_api::rollout::{Member, Rollout, Skipped, Stage, State};

use crate::state::intent::{RolloutIntent, RolloutStep};
use crate::state::{Error, Fleet, HostRecord};

impl Fleet {
    /// The latest rollout.
    pub fn rollout(&self) -> Result<Rollout, Error> {
        let rollout = self.rollout.as_ref().ok_or(Error::NoRollout)?;
        let members = rollout.hosts.iter().filter_map(|name| Some((name, self.hosts.get(name)?)));
        let removed = rollout.patched_and_removed.iter().map(|name| Member {
            name: name.clone(),
            stage: Stage::Patched,
            waits_for: None,
            is_uncordoned: false,
            is_kernel_unchanged: false,
            turn: Default::default(),
        });
        let mut hosts =
            Vec::from_iter(members.map(|(name, host)| self.member(name, host)).chain(removed));
        hosts.sort_by(|one, other| one.name.cmp(&other.name));
        let hindered = |member: &Member| match &member.stage {
            Stage::Waiting { blockers } => Some(!blockers.is_empty()),
            Stage::Draining | Stage::Patching | Stage::Returning => Some(false),
            Stage::Patched if member.waits_for.is_some() => Some(false),
            Stage::Patched | Stage::Failed { .. } => None,
        };
        let blocked = hosts.iter().filter_map(hindered).min() == Some(true)
            || self.curfew.is_endless() && self.hosts_out() == 0;
        let state = match &rollout.state {
            State::Running if blocked => State::Blocked,
            // The last host's failure needs no operator: the next step finishes the rollout.
            State::Paused { .. } if self.is_every_turn_over() => State::Running,
            state => state.clone(),
        };
        let RolloutIntent { id, retry_of, started_ms, ended_ms, failures, .. } = *rollout;
        let skipped = rollout.skipped.clone().into_iter();
        let canaries = || (self.canaries_left() > 0).then(|| "the canaries go first".into());
        let gate = || self.why_gate_is_shut().map(|why| format!("no host is taken out: {why}"));
        let curfew = Some(self.curfew).filter(|_| rollout.state == State::Running);
        Ok(Rollout {
            id,
            retry_of,
            expected_end_ms: (state == State::Running).then(|| self.expected_end_ms()).flatten(),
            state,
            policy: rollout.policy.clone(),
            started_ms,
            ended_ms,
            failures,
            hosts,
            skipped: skipped.map(|(name, blocked_by)| Skipped { name, blocked_by }).collect(),
            waits_for: curfew.and_then(|it| {
                self.explain_doubt().or(it.explanation()).or_else(gate).or_else(canaries)
            }),
            window: curfew.and_then(|it| it.window),
            exposure: rollout.policy.checks.kernel.as_deref().map(|kernel| self.exposure(kernel)),
        })
    }

    fn exposure(&self, kernel: &str) -> Exposure {
        let hosts = self.hosts.iter();
        Exposure::of(
            kernel,
            hosts.map(|(name, host)| {
                (
                    host.reachable,
                    host.kernel(),
                    self.load_of(name, host).0.saturating_sub(host.arriving_vms()),
                )
            }),
        )
    }

    /// See [`Member::is_kernel_unchanged`].
    pub(in crate::state) fn is_kernel_unchanged(&self, host: &HostRecord) -> bool {
        host.is_patched() && host.intent.turn.has_kept_its_kernel(self.policy())
    }

    fn member(&self, name: &str, host: &HostRecord) -> Member {
        let stage = self.stage(name, host);
        let waits_for = match stage {
            Stage::Draining if host.power.wanted.is_some() => {
                Some("the domains that cannot move are shutting down".into())
            }
            _ if host.is_installing() => Some("its patch is being installed".into()),
            Stage::Patching | Stage::Returning => Some(match self.wait_of(host) {
                Some(wait) => wait.to_string(),
                None => host.probation.explanation(),
            }),
            Stage::Draining if self.rollout_state() != Some(&State::Running) && host.is_empty() => {
                Some("it is empty, and is handed over once the rollout is resumed".into())
            }
            Stage::Draining if self.why_gate_is_shut().is_some() && host.is_empty() => {
                Some("it is empty, and is handed over once the gate hook passes".into())
            }
            Stage::Draining if self.distrusts_patch() => {
                Some("no VM is sent to a patched host while the patch may be bad".into())
            }
            Stage::Patched => self.explain_trial(name, host),
            Stage::Draining => self.plan.blocked.get(name).and_then(|it| it.first()).map(describe),
            _ => None,
        };
        let turn = host.shown_turn();
        let is_uncordoned = matches!(stage, Stage::Failed { .. })
            && !host.intent.cordoned
            && !turn.stays_in_service;
        Member {
            name: name.into(),
            stage,
            waits_for,
            is_uncordoned,
            is_kernel_unchanged: self.is_kernel_unchanged(host),
            turn,
        }
    }

    pub(in crate::state) fn stage(&self, name: &str, host: &HostRecord) -> Stage {
        match &host.intent.rollout_step {
            None => {
                let mut blockers = self.plan.held_back.get(name).cloned().unwrap_or_default();
                if !blockers.is_empty() {
                    blockers.extend(
                        self.room_advice.clone().map(|reason| Blocker { vm: None, reason }),
                    );
                }
                Stage::Waiting { blockers }
            }
            Some(RolloutStep::Patching { done: true, .. }) => Stage::Returning,
            Some(RolloutStep::Patching { .. }) if !host.is_handover_untold() => {
                match doubt_about_reboot(host) {
                    Some(why) => {
                        let reason = format!("it was handed over, but {why}; do not reboot it");
                        Stage::Waiting { blockers: vec![Blocker { vm: None, reason }] }
                    }
                    None => Stage::Patching,
                }
            }
            Some(RolloutStep::Patching { .. } | RolloutStep::Draining) => Stage::Draining,
            Some(RolloutStep::Patched) => Stage::Patched,
            Some(RolloutStep::Failed { reason }) => Stage::Failed { reason: reason.clone() },
        }
    }
}

pub(in crate::state) fn describe(Blocker { vm, reason }: &Blocker) -> String {
    vm.as_ref().map_or_else(|| reason.clone(), |vm| format!("{vm} cannot leave: {reason}"))
}

/// Operators reboot what is shown as `patching`, so the record of a handover is not enough.
fn doubt_about_reboot(host: &HostRecord) -> Option<&'static str> {
    if host.intent.outdated {
        return Some("the store is old, and it has not answered since");
    }
    (host.live_copies().next().is_some() || host.is_unknown()).then_some("it has VMs again")
}
