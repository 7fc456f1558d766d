//! Exponential backoff for VMs whose moves failed, and a cache of which hosts' stream features are
//! compatible. The planner reads both.

use std::collections::HashMap;

use decant_api::{FailureKind, Migration, VmSpec};

use crate::planner::{Compatibility, FailedMoves};

/// The first backoff after a failure that may pass by itself. Each further failure doubles it.
const SHORT_BACKOFF_MS: u64 = 500;
/// The first backoff after a failure that is likely to recur.
const LONG_BACKOFF_MS: u64 = 60_000;
const MAX_DOUBLINGS: u32 = 5;
/// A retry goes back to a host that has kept this much of the VM's RAM. For less, the chance that
/// the same fault costs another timeout outweighs the time saved.
const MIN_RESUMED_BYTES: u64 = 8 << 30;

#[derive(Debug, Default)]
pub(in crate::state) struct Backoff {
    pub by_vm: HashMap<String, Vec<FailedMoves>>,
    /// The destinations that each VM was redirected from, since a move of it last completed.
    pub redirects: HashMap<String, Vec<String>>,
    pub compatibility: Vec<Compatibility>,
}

impl Backoff {
    pub fn of(&self, vm: &VmSpec) -> &[FailedMoves] {
        self.by_vm.get(&vm.name).map_or(&[], Vec::as_slice)
    }

    /// Updates the backoff and the cache from a migration that has ended. `from` and `to` are its
    /// hosts' features.
    pub fn learn(&mut self, ended: &Migration, from: &[String], to: &[String], now_ms: u64) {
        let Some(failure) = &ended.failure else {
            self.reset(&ended.vm);
            return self.record_compatibility(from, to, None);
        };
        let here = Some(ended.destination.clone());
        let (destination, wait_ms) = match failure.kind {
            FailureKind::PeerLost | FailureKind::Host | FailureKind::GuestExited => {
                (here, SHORT_BACKOFF_MS)
            }
            FailureKind::Incompatible
                if failure.is_of_formats()
                    && from != to
                    && self.find_compatibility(from, to).is_none() =>
            {
                return self.record_refusal(ended, from, to, failure.message.clone());
            }
            FailureKind::Incompatible => (here, LONG_BACKOFF_MS),
            FailureKind::NotConverging | FailureKind::Cancelled => (None, LONG_BACKOFF_MS),
        };
        let failed_moves = self.by_vm.entry(ended.vm.clone()).or_default();
        let earlier = failed_moves.iter().position(|failed| failed.destination == destination);
        let earlier = earlier.map_or(0, |index| failed_moves.remove(index).failures);
        let is_transient = earlier == 0 && wait_ms == SHORT_BACKOFF_MS;
        // Only the latest attempt's destination is worth going back to.
        failed_moves.iter_mut().for_each(|failed| failed.is_resumable = false);
        failed_moves.push(FailedMoves {
            destination,
            reason: failure.message.clone(),
            failures: earlier + 1,
            until_ms: now_ms + (wait_ms << earlier.min(MAX_DOUBLINGS)),
            is_transient,
            is_resumable: is_transient && ended.stats.retainable_bytes >= MIN_RESUMED_BYTES,
        });
    }

    pub fn reset(&mut self, vm: &str) {
        self.by_vm.remove(vm);
        self.redirects.remove(vm);
    }

    pub fn redirects(&self, vm: &str) -> &[String] {
        self.redirects.get(vm).map_or(&[], Vec::as_slice)
    }

    pub fn note_redirect(&mut self, cancelled: &Migration) {
        self.redirects.entry(cancelled.vm.clone()).or_default().push(cancelled.destination.clone());
    }

    pub fn forget_refusals(&mut self) {
        self.compatibility.retain(|entry| entry.refusal.is_none());
    }

    fn find_compatibility(&self, from: &[String], to: &[String]) -> Option<usize> {
        self.compatibility.iter().position(|it| it.only.is_none() && it.from == from && it.to == to)
    }

    fn record_refusal(&mut self, ended: &Migration, from: &[String], to: &[String], why: String) {
        let hosts = [ended.source.clone(), ended.destination.clone()];
        let alike = self.compatibility.iter().filter(|it| it.from == from && it.to == to);
        let mut pairs = alike.filter_map(|it| it.only.as_ref());
        if pairs.any(|pair| pair.iter().all(|host| !hosts.contains(host))) {
            return self.record_compatibility(from, to, Some(why));
        }
        let (from, to) = (from.into(), to.into());
        let entry = Compatibility { from, to, only: Some(hosts), refusal: Some(why) };
        // One for each pair, though its hosts keep changing their features.
        self.compatibility.retain(|other| other.only != entry.only);
        self.compatibility.push(entry);
    }

    fn record_compatibility(&mut self, from: &[String], to: &[String], refusal: Option<String>) {
        match self.find_compatibility(from, to) {
            Some(index) => self.compatibility[index].refusal = refusal,
            None => self.compatibility.push(Compatibility {
                from: from.into(),
                to: to.into(),
                only: None,
                refusal,
            }),
        }
    }
}
