//! Takes room back from a rollout, for a new VM that would otherwise be refused.

use crate::planner::{self, Service, Vm};
use crate::state::{Fleet, HostIntent, HostRecord, RolloutStep};

impl Fleet {
    /// A host that has room for `vm` once the rollout gives way, as one that is to leave headroom does.
    ///
    /// First the rollout gives up a reservation, which the next plan makes elsewhere. Then it puts a
    /// draining host back to waiting: early in the night, no other may have room for a big VM.
    pub(in crate::state) fn take_room_from_rollout(
        &mut self,
        vm: &Vm,
        wanted: Option<&str>,
    ) -> Option<String> {
        if self.limits().headroom_mib == 0 {
            return None;
        }
        let mut snapshot = self.snapshot(self.now_ms);
        if let Ok(host) = planner::choose(&snapshot, &[], vm, None, wanted) {
            return Some(host.into());
        } else if wanted.is_some() {
            return None;
        }
        for (host, record) in snapshot.hosts.iter_mut().zip(self.hosts.values()) {
            if self.is_closed_only_for_its_turn(record) {
                host.service = Service::Open;
            }
        }
        let host = planner::choose(&snapshot, &[], vm, None, None).ok()?.to_owned();
        if self.is_closed_only_for_its_turn(&self.hosts[&host]) {
            self.put_back(&host);
        }
        Some(host)
    }

    fn is_closed_only_for_its_turn(&self, host: &HostRecord) -> bool {
        let HostIntent { rollout_step, cordoned, drain, to_restart, .. } = &host.intent;
        *rollout_step == Some(RolloutStep::Draining)
        && !(*cordoned || *drain || self.has_untried_patch(host))
        && host.may_reboot().is_none()
        // Its room is kept for those domains.
        && to_restart.is_empty()
    }
}
