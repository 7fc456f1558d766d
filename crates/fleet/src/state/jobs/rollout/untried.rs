//! Kernels that a canary has booted, and that no guest has proven.
//!
//! A canary's [trial](super::trials) ends with its rollout, and may end with no verdict on guests: the
//! rollout is aborted, or no VM suits the host. The host's record then keeps the doubt. The host gets no
//! VMs, and the next rollout gives it another turn instead of skipping it. No part of a trial is carried
//! over. Only a guest that has died there meanwhile counts, and bars the next rollout.

use decant_api::rollout::Checks;
use decant_api::{Vm, VmState};
use serde::{Deserialize, Serialize};

use crate::planner::{Patch, Trust};
use crate::state::{Error, Fleet, HostRecord};

/// A canary's kernel that guests have not proven.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UntriedKernel {
    release: Option<String>,
    /// The canary has stayed up for its whole time with no guest. That keeps VMs off it only while a rollout
    /// still needs canaries.
    has_passed_empty: bool,
}

impl Fleet {
    /// For a host that is back from its patch.
    pub(super) fn note_untried_kernel(&mut self, name: &str) {
        let host = &self.hosts[name];
        if host.is_patched() && host.intent.turn.is_canary {
            let release = host.intent.turn.kernel_after.clone();
            let untried = UntriedKernel { release, has_passed_empty: false };
            self.amend(name, |intent| intent.untried_kernel = Some(untried));
        }
    }

    /// Stores a host's proof. Once the canaries have carried guests, their kernel is proven on every host.
    pub(super) fn note_proof(&mut self, name: &str, had_guests: bool) {
        let proven_ms = Some(self.time_of_day_ms());
        let release = self.hosts[name].intent.turn.kernel_after.clone();
        self.amend(name, |intent| {
            intent.turn.proven_ms = proven_ms;
            intent.untried_kernel = (!had_guests)
                .then(|| UntriedKernel { release: release.clone(), has_passed_empty: true });
        });
        if had_guests && self.canaries_left() == 0 {
            let is_settled = |host: &HostRecord| {
                host.intent
                    .untried_kernel
                    .as_ref()
                    .is_some_and(|untried| untried.release == release)
                    && !self.is_on_trial(host)
            };
            for other in self.hosts_where(is_settled) {
                self.amend(&other, |intent| intent.untried_kernel = None);
            }
        }
    }

    /// Puts a canary that was judged empty back on trial once it gets a guest.
    pub(super) fn reopen_trials(&mut self) {
        let has_first_guest =
            |host: &HostRecord| host.is_proven() && host.has_passed_empty() && host.has_guests();
        for name in self.hosts_where(has_first_guest) {
            self.amend(&name, |intent| intent.turn.proven_ms = None);
            self.note_untried_kernel(&name);
        }
    }

    /// For a rollout's start. A canary that passed empty, and has been given guests since, is in ordinary use.
    pub(super) fn forget_kernels_in_use(&mut self) {
        for name in self.hosts_where(|host| host.has_passed_empty() && host.has_guests()) {
            self.amend(&name, |intent| intent.untried_kernel = None);
        }
    }

    /// Fails if a guest has come to harm on an untried kernel that a rollout with these checks may spread.
    /// No rollout has counted that.
    pub(super) fn check_untried_kernels(&self, checks: &Checks) -> Result<(), Error> {
        let is_meant = |host: &HostRecord| {
            host.needs_another_trial()
                && checks.kernel.as_deref().is_none_or(|kernel| host.kernel() == Some(kernel))
        };
        let mut hosts = self.hosts.iter().filter(|(_, host)| is_meant(host));
        match hosts.find_map(|(name, host)| Some((name, host.harmed_guest()?))) {
            None => Ok(()),
            Some((name, vm)) => Err(Error::Invalid(format!(
                "`{vm}` has died or stopped on host `{name}`, whose kernel no guest has proven, so that \
                 kernel may be bad; to go on with it all the same, say `decant host uncordon {name}`"
            ))),
        }
    }

    /// Whether the rollout would still put a running guest on a patched host.
    pub(super) fn has_guests_to_move(&self) -> bool {
        self.patch_statuses().any(|(_, host, patch)| {
            let may_move = |state| matches!(state, VmState::Running | VmState::Leaving);
            patch != Patch::Done
                && !host.occupancy.has_stuck()
                && host.live_copies().any(|vm| may_move(vm.state))
        })
    }

    /// For a host that is not on trial: how far its untried kernel is trusted, if that limits it.
    pub(super) fn trust_in_untried(&self, host: &HostRecord) -> Option<Trust> {
        let untried = host.untried_kernel()?;
        if untried.has_passed_empty && !(self.is_rolling() && self.canaries_left() > 0) {
            return None;
        }
        Some(if self.is_rolling() && host.is_patched() { Trust::Canary } else { Trust::Unproven })
    }
}

impl HostRecord {
    /// `None` once the host says that it runs another kernel.
    fn untried_kernel(&self) -> Option<&UntriedKernel> {
        let is_running = |untried: &&UntriedKernel| {
            !self.reachable || self.kernel() == untried.release.as_deref()
        };
        self.intent.untried_kernel.as_ref().filter(is_running)
    }

    /// Whether a rollout of its kernel must give the host a turn, though it runs that kernel.
    pub(super) fn needs_another_trial(&self) -> bool {
        self.untried_kernel().is_some_and(|untried| !untried.has_passed_empty)
    }

    /// Whether the host has passed empty and could take guests now. A rollout with canaries gives it another
    /// turn, since it may have the only room for their VMs.
    pub(super) fn is_untried_spare(&self) -> bool {
        self.has_passed_empty() && !self.has_guests() && !self.intent.cordoned
    }

    pub(super) fn has_passed_empty(&self) -> bool {
        self.intent.untried_kernel.as_ref().is_some_and(|untried| untried.has_passed_empty)
    }

    fn harmed_guest(&self) -> Option<&String> {
        let is_harmed = |vm: &&Vm| vm.state == VmState::Failed || vm.has_faulted();
        let crashed = || self.report.as_ref()?.definitions.as_ref()?.crashed.first();
        self.copies().iter().find(is_harmed).map(|vm| &vm.spec.name).or_else(crashed)
    }

    fn has_guests(&self) -> bool {
        self.live_copies().any(|vm| vm.state == VmState::Running)
    }
}
