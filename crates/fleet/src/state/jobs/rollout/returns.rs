//! When a host that was handed over to be patched may have VMs again.
//!
//! A new boot ID alone proves nothing: the host may have crashed in mid-patch, with the patch's own
//! reboot still to come. So the patch step must have ended too. If the host had rebooted by then, the
//! step either waited for that reboot or has just asked for another, and only staying up tells which.
//! The same goes for a patch that is said to need no reboot, on a host that can soft-reboot.

use decant_api::agent::boot_of;
use decant_api::rollout::Policy;

use crate::state::{Fleet, HostRecord, Order, RolloutStep};

/// How long a reboot that a hook has asked for may take to begin. A timer of systemd's may be a
/// minute late.
const SETTLE_MS: u64 = 90_000;

/// What a host that was handed over waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(in crate::state) enum Wait {
    #[error("waiting for its patch hook to end")]
    Hook,
    #[error("patch and reboot it, then say `decant rollout done`")]
    Operator,
    #[error("waiting for its own step to reboot it")]
    Step,
    #[error("its agent does not answer")]
    Agent,
    #[error("it has not rebooted")]
    Reboot,
    #[error("a shutdown is scheduled there; `shutdown -c` cancels it")]
    Shutdown,
    #[error("its agent cannot yet vouch for what runs there, as when libvirtd is down")]
    Busy,
    #[error("its reboot may have come before its hook's end, so it must stay up for a while")]
    Settling,
    #[error("its hook may have asked systemd for a soft-reboot, so it must stay up for a while")]
    MaySoftReboot,
}

impl Wait {
    /// Why the host has failed, if it still waits for this at the patch timeout.
    fn overdue(self) -> Option<&'static str> {
        Some(match self {
            Self::Hook => "its hook was not seen to end in time, and may still reboot it",
            Self::Operator => "its patching was not reported done in time",
            Self::Step => "its own step did not reboot it in time",
            Self::Agent => "its agent did not come back in time",
            Self::Reboot => "it did not reboot in time",
            Self::Shutdown => "it still has a shutdown scheduled",
            Self::Busy => "its agent is back, and cannot vouch for what runs there; see its log",
            Self::Settling | Self::MaySoftReboot => return None,
        })
    }
}

impl Fleet {
    /// `None` if only its checks are left, or it has not been handed over.
    pub(super) fn wait_of(&self, host: &HostRecord) -> Option<Wait> {
        let Some(RolloutStep::Patching { done, .. }) = &host.intent.rollout_step else {
            return None;
        };
        let Policy { reboot, patch_timeout_ms, .. } = *self.policy();
        // A site whose patches are quick has quick reboots too.
        let settle_ms = SETTLE_MS.min(patch_timeout_ms / 3);
        let has_settled = host.hook_ended_ms.is_some_and(|it| self.now_ms >= it + settle_ms);
        let lacks_reboot =
            reboot && !host.intent.turn.stays_in_service && !host.has_rebooted_since_handover();
        let settling = if reboot { Wait::Settling } else { Wait::MaySoftReboot };
        match host.report.as_ref().filter(|_| host.reachable) {
            _ if host.intent.unfinished_hook.is_some() => Some(Wait::Hook),
            _ if !done && host.intent.reboot_order.is_none() => Some(Wait::Operator),
            None => Some(Wait::Agent),
            Some(_) if !done && host.awaits_reboot_step() => Some(Wait::Step),
            Some(_) if lacks_reboot => Some(Wait::Reboot),
            Some(it) if it.is_shutdown_scheduled => Some(Wait::Shutdown),
            Some(it) if it.watermark.busy > 0 => Some(Wait::Busy),
            Some(_) => (host.intent.may_reboot_again && !has_settled).then_some(settling),
        }
    }

    /// Checks a host that was handed over, or gives up on it, if either is due.
    /// `is_fresh` says that its report was asked for after the last change to its record.
    pub(super) fn advance_return(&mut self, name: &str, is_fresh: bool) -> Option<Order> {
        let step = self.advance_reboot(name);
        let (now_ms, timeout_ms) = (self.now_ms, self.policy().patch_timeout_ms);
        let host = self.host_mut(name);
        let since_ms = *host.patching_ms.get_or_insert(now_ms);
        let may_reboot_again = host.intent.may_reboot_again;
        host.hook_ended_ms = may_reboot_again.then(|| host.hook_ended_ms.unwrap_or(now_ms));
        let Some(wait) = self.wait_of(&self.hosts[name]) else {
            // The checks have a timeout of their own.
            self.host_mut(name).patching_ms = Some(now_ms);
            return self.advance_checks(name);
        };
        let is_silent = !self.hosts[name].reachable;
        let timeout_ms = self.fitted_timeout_ms.filter(|_| is_silent).unwrap_or(timeout_ms);
        if let Some(reason) =
            wait.overdue().filter(|_| now_ms.saturating_sub(since_ms) >= timeout_ms)
        {
            self.keep_lines_of_reboot(name);
            self.patch_failed(name, reason.into());
        } else if wait == Wait::Reboot && may_reboot_again && is_fresh {
            // The host has outlived its hook, so the next reboot is the last that the hook can cause.
            self.amend(name, |it| it.may_reboot_again = false);
        } else if wait == Wait::Reboot && may_reboot_again {
            return self.order_refresh(name.into());
        }
        step
    }
}

impl HostRecord {
    pub(super) fn has_rebooted_since_handover(&self) -> bool {
        let (Some(RolloutStep::Patching { boot, .. }), Some(report)) =
            (&self.intent.rollout_step, &self.report)
        else {
            return false;
        };
        boot_of(&report.boot_id) != boot_of(boot)
            || self.intent.boot_mark.as_ref().is_some_and(|mark| mark.has_ended(report))
    }
}
