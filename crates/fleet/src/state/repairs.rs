//! Clears up after moves that went wrong: destinations that wait in vain, and copies left behind.

use decant_api::agent::Release;
use decant_api::{Fate, MigrationId, Phase, Vm, VmState};

use super::moves::Move;
use super::{Fleet, Order};

/// A command that clears up after a move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Repair {
    /// Cancel an attempt that only its destination knows of, which frees the room.
    Cancel(MigrationId),
    /// Settle this VM's held copy, or clear away a dead one.
    Release(String, Release),
}

impl Fleet {
    /// The repairs that are called for and not under way.
    pub(super) fn order_repairs(&mut self) -> Vec<Order> {
        let orphans = (self.moves.open())
            .filter(|it| it.is_orphan() && self.answers(&it.attempt.source))
            .map(|it| (&it.attempt.destination, Repair::Cancel(it.attempt.id)));
        let held = self.copies().filter_map(|copy| {
            let resume = match copy.state {
                VmState::Held => self.should_resume(copy)?,
                // Left there, it would pass for the VM whenever the real one is out of sight.
                VmState::Failed if self.is_complete_elsewhere(copy) => false,
                _ => return None,
            };
            let release = Release { epoch: copy.epoch, resume };
            Some((&copy.host, Repair::Release(copy.spec.name.clone(), release)))
        });
        let orders: Vec<_> = (orphans.chain(held))
            .filter(|(host, _)| self.answers(host))
            .map(|(host, repair)| Order::Repair { host: host.clone(), repair })
            .filter(|order| !self.repairing.contains(order))
            .collect();
        self.repairing.extend(orders.iter().cloned());
        orders
    }

    fn is_complete_elsewhere(&self, copy: &Vm) -> bool {
        self.copies_of(&copy.spec.name).any(|other| match other.state {
            VmState::Running => other.epoch >= copy.epoch,
            VmState::Leaving | VmState::Held => other.epoch > copy.epoch,
            _ => false,
        })
    }

    /// Whether to resume a held copy or discard it. None while there is any doubt: it may be the
    /// only one.
    fn should_resume(&self, held: &Vm) -> Option<bool> {
        let handover = self.handover_of(held);
        // A destination keeps a dead copy only if it had taken the commit. Any other dead copy,
        // however high its epoch, may be of an earlier VM of this name.
        let is_dead_heir = |other: &Vm| {
            (other.state, other.epoch) == (VmState::Failed, held.epoch)
                && handover.is_none_or(|it| it.attempt.destination == other.host)
        };
        if self.is_complete_elsewhere(held) || self.copies_of(&held.spec.name).any(is_dead_heir) {
            return Some(false);
        }
        let verdict = handover?.destination.as_ref()?;
        match (verdict.phase, verdict.failure.as_ref().map(|failure| failure.fate)) {
            (Phase::Completed, _) | (_, Some(Fate::Lost)) => Some(false),
            (_, Some(Fate::Stayed)) => Some(true),
            _ => None,
        }
    }

    /// The move that left a copy held, unless its record was lost.
    fn handover_of(&self, held: &Vm) -> Option<&Move> {
        let candidates = self.moves.all().filter(|it| {
            let attempt = &it.attempt;
            attempt.vm == held.spec.name
                && attempt.epoch == held.epoch
                && attempt.source == held.host
        });
        // Controllers may have given two attempts one epoch. Only one can have reached the source.
        candidates.filter(|it| it.source.is_some()).max_by_key(|it| it.number)
    }
}
