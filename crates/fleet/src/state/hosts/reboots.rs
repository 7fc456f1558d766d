//! Whether a host may reboot at any moment.
//!
//! The start lock, placement, the start of shut-down domains, `uncordon` and the status all ask
//! [`HostRecord::may_reboot`], so that none of them opens a host that another holds to be closed.

use decant_api::VmState;

use crate::state::{Error, Fleet, HostIntent, HostRecord};

/// Why a host may reboot at any moment, whatever runs on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(in crate::state) enum RebootCause {
    #[error("it has been handed over to be patched")]
    Patch,
    #[error("its patch hook was not seen to end; reboot it, or say `decant rollout done`")]
    UnfinishedHook,
    #[error("its patch has failed; mend it, then uncordon it")]
    FailedPatch,
    #[error(
        "the store was lost or put back, and it may have been drained since; make sure that \
         nothing is about to reboot it, then uncordon it"
    )]
    OldStore,
    #[error("its kernel is on trial until its `confirm` step has succeeded")]
    Trial,
}

impl HostRecord {
    /// Why the host may reboot at any moment, if it may. An operator's drain is no such cause: it
    /// allows a reboot only for as long as the host [is drained](Fleet::is_drained).
    pub(in crate::state) fn may_reboot(&self) -> Option<RebootCause> {
        let HostIntent { unfinished_hook, has_bad_patch, closed_by_old_store, .. } = &self.intent;
        let of_patch = match self.is_patching() {
            true => (!self.has_passed_checks()).then_some(RebootCause::Patch),
            false if unfinished_hook.is_some() => Some(RebootCause::UnfinishedHook),
            false => has_bad_patch.then_some(RebootCause::FailedPatch),
        };
        (of_patch.or(closed_by_old_store.then_some(RebootCause::OldStore)))
            .or(self.is_on_trial().then_some(RebootCause::Trial))
    }

    /// Whether the agent says that either part of its start lock is as `is_set`: libvirt's refusal,
    /// which ends with a reboot, or its own record, which does not.
    pub(in crate::state) fn has_lock_part(&self, is_set: bool) -> bool {
        let parts = self.report.as_ref().map(|it| [it.refuses_starts, it.was_drained]);
        parts.is_some_and(|it| it.contains(&Some(is_set)))
    }

    /// See [`Report::was_drained`](decant_api::agent::Report::was_drained).
    pub(in crate::state) fn was_drained(&self) -> Option<bool> {
        self.report.as_ref()?.was_drained
    }

    /// Why a start that libvirt refused here would harm a guest that does not run here.
    pub(in crate::state) fn why_no_start_lock(&self) -> Option<&str> {
        let of_nova = self.compute.as_ref().and_then(|it| it.parked.as_deref());
        of_nova.or_else(|| self.agents_blocker(self.left_servers()))
    }

    /// The agent's part of that, given which suspended servers an operator has `left` here.
    pub(in crate::state) fn agents_blocker(&self, left: &[String]) -> Option<&str> {
        let suspended = self.suspended_servers();
        let is_excused = !suspended.is_empty() && suspended.iter().all(|id| left.contains(id));
        self.report.as_ref()?.definitions.as_ref()?.drain_blocker.as_deref().filter(|_| !is_excused)
    }

    /// Those that the agent has found.
    pub(in crate::state) fn suspended_servers(&self) -> &[String] {
        let definitions = self.report.as_ref().and_then(|report| report.definitions.as_ref());
        definitions.map_or(&[], |definitions| &definitions.suspended)
    }

    /// Those that Nova last had as [left here](super::compute_host::NovaServer::is_left).
    pub(in crate::state) fn left_servers(&self) -> &[String] {
        self.compute.as_ref().and_then(|compute| compute.left.as_deref()).unwrap_or_default()
    }
}

impl Fleet {
    /// Whether libvirt could refuse every start on a host, at no guest's cost.
    pub(in crate::state) fn can_lock(&self, host: &HostRecord) -> bool {
        host.why_no_start_lock().is_none() && self.is_clear_in_nova(host)
    }

    /// Whether libvirt is to begin or to cease refusing starts, if either is due.
    pub(in crate::state) fn start_lock_change(&self, host: &HostRecord) -> Option<bool> {
        let is_due = match host.may_reboot() {
            // The domains that its boot has started do not open the host to others.
            // It has no record if it was handed over with an agent of f0f1ece6.
            Some(RebootCause::Patch | RebootCause::UnfinishedHook) => {
                host.is_empty() || host.was_drained().is_some()
            }
            Some(_) => host.is_empty() || host.was_drained() == Some(true),
            None if !host.has_drain() => return host.has_lock_part(true).then_some(false),
            // While a drain has VMs left, an operator may have to restart one.
            None if host.live_copies().any(|it| it.state != VmState::Incoming) => {
                return (host.refuses_starts() == Some(true)).then_some(false);
            }
            None => host.is_empty(),
        };
        (is_due && host.has_lock_part(false) && self.can_lock(host)).then_some(true)
    }

    /// Fails if a host may reboot for a cause that no `uncordon` ends.
    pub(in crate::state) fn check_can_open(&self, name: &str) -> Result<(), Error> {
        let host = self.known(name)?;
        match host.may_reboot() {
            _ if host.is_out() => Err(Error::InRollout(name.into())),
            Some(RebootCause::UnfinishedHook) => Err(Error::UnfinishedHook(name.into())),
            _ => Ok(()),
        }
    }

    /// Fails if an earlier hook may still run for a host. A second would open it to that one's reboot.
    pub(in crate::state) fn check_can_patch(&self, name: &str) -> Result<(), Error> {
        self.check_no_hook(name)?;
        match self.hosts[name].intent.closed_by_old_store {
            true => Err(Error::MayReboot(name.into(), RebootCause::OldStore.to_string())),
            false => Ok(()),
        }
    }
}
