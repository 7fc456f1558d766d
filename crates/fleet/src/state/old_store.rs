//! What to do once an agent has shown that the store was put back to an older copy, or lost.
//!
//! Any host may have been called drained since, or handed to a hook, and be about to reboot. And
//! hosts that the store does not list may run VMs.

use super::{Change, Error, Fleet, RolloutStep};
use crate::planner::Patch;

impl Fleet {
    /// Notes that the agent of `witness` remembers a save, in `term`, that the store lacks.
    pub fn handle_old_store(&mut self, witness: &str, term: u64) {
        self.close_what_may_reboot();
        // Last, since the next term takes this record to mean that the rest is saved.
        self.witnesses.insert(witness.into(), term);
        self.changes.record(Change::Witnesses(self.witnesses.clone()));
    }

    /// Notes that a [witness](Self::is_witness) calls the store old once more. It may have been put
    /// back twice. Or the host lies, so this acts only once in a term.
    pub fn handle_repeated_claim(&mut self) {
        if !std::mem::replace(&mut self.has_heeded_repeated_claim, true) {
            self.close_what_may_reboot();
        }
    }

    fn close_what_may_reboot(&mut self) {
        let _ = self.pause_rollout(
            "the store is older than what agents remember; check which hosts are being patched",
        );
        self.mark_history_gap();
        for name in self.hosts_where(|_| true) {
            self.forget_last_word(&name);
            let is_unheard = self.hosts[&name].report.is_none();
            self.amend(&name, |it| {
                (it.outdated, it.has_outdated_vms) = (true, is_unheard);
                // The copy's drain may have ended long ago, and its leave to shut down with it.
                it.may_shut_down = false;
                // A run that was withdrawn may have been replaced since.
                (it.hook_run, it.is_handover_unchecked) = (None, false);
            });
            self.host_mut(&name).patch_order_pending = false;
            self.close_if_it_may_reboot(&name);
        }
    }

    /// Whether a host has called the store old since the operator last confirmed the hosts. It may
    /// not end another term, or one lying host could keep every controller from leading.
    pub fn is_witness(&self, host: &str) -> bool {
        self.witnesses.contains_key(host)
    }

    /// Notes the operator's word that every host which may run a VM has been added.
    pub fn confirm_hosts(&mut self) {
        if !std::mem::take(&mut self.witnesses).is_empty() {
            self.changes.record(Change::Witnesses(self.witnesses.clone()));
        }
    }

    pub(super) fn check_hosts_confirmed(&self) -> Result<(), Error> {
        match self.witnesses.keys().next() {
            Some(witness) => Err(Error::Unconfirmed(witness.clone())),
            None => Ok(()),
        }
    }

    /// Judges an outdated host, if it answers. Each that is empty is cordoned, and so is each that may
    /// have been drained: a reboot may have started domains there. Its hook may have been run too, so
    /// the rollout runs none.
    pub(super) fn close_if_it_may_reboot(&mut self, name: &str) {
        let host = &self.hosts[name];
        if !(host.intent.outdated && host.reachable) {
            return;
        }
        // An agent that keeps no record has had only a controller start its other VMs.
        let was_drained = (host.was_drained())
            .unwrap_or_else(|| host.live_copies().all(|it| it.spec.domain().is_some()));
        let is_closed = was_drained || host.live_copies().next().is_none();
        let awaits_hook = self.patch_status(name, host) != Patch::Done && !host.is_patching();
        self.amend(name, |intent| {
            (intent.outdated, intent.has_outdated_restarts) = (false, true);
            intent.closed_by_old_store |= was_drained;
            if is_closed {
                intent.set_cordon(true);
            }
            if is_closed && awaits_hook {
                let reason = "the store is old, and it may have been handed over since, so it was \
                              not patched; make sure that it is not about to reboot, then uncordon it";
                intent.rollout_step = Some(RolloutStep::Failed { reason: reason.into() });
            }
        });
    }
}
