//! Cleans up after failed moves: destinations whose source never came, and copies left behind.

use std::collections::HashMap;

use decant_api::agent::{Resolve, SourceLoss, Tidy};
use decant_api::{MigrationId, Phase, Vm, VmOutcome, VmState};

use super::record::MoveRecord;
use crate::state::vms::names::identity;
use crate::state::{Fleet, Order, Outcome};

/// The most repairs under way at one host. Each costs a task until the host answers.
const MAX_REPAIRS: usize = 32;

/// A command that clears up after a move or a drain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Repair {
    /// Cancel an attempt: one that only its destination knows of, or one that is redirected.
    Cancel(MigrationId),
    /// Tell a committed source that its destination has been removed, or has ended the move.
    StopWaiting(MigrationId),
    /// Tell the destination of a paused postcopy that no more pages will come.
    SourceLost(MigrationId, SourceLoss),
    /// Resolve this VM's held copy, or remove a dead one.
    Resolve(String, Resolve),
    /// Tell a source whose QEMU ended in a domain's move what became of the VM.
    Tidy(MigrationId, Tidy),
    /// Have libvirt refuse to start domains on a host that may be rebooted, or allow it again.
    RefuseStarts(bool),
    /// Ask the guest of the domain with this UUID to shut down.
    ShutDown(String),
    /// Start that domain again.
    Start(String),
    /// Have its host forget that it is to be started.
    ForgetShutdown(String),
}

impl Fleet {
    /// The repairs that are called for and not under way.
    pub(in crate::state) fn order_repairs(&mut self) -> Vec<Order> {
        let ends_of_waits = self.ends_of_waits();
        let orphans = (self.moves.open())
            .filter(|it| it.is_orphan() && self.is_reachable(&it.attempt.source))
            .filter(|it| !self.is_proxied(it))
            .map(|it| (&it.attempt.destination, Repair::Cancel(it.attempt.id)));
        let redirected = (self.moves.open())
            .filter(|it| it.redirect.is_some() && it.is_in_precopy())
            .map(|it| (&it.attempt.source, Repair::Cancel(it.attempt.id)));
        let waiting = ends_of_waits.iter().map(|(host, repair)| (host, repair.clone()));
        let held = self.restless_copies().filter_map(|copy| {
            let resume = match copy.state {
                VmState::Held => self.should_resume(copy)?,
                // Remove the dead copy, or it would be shown whenever the live one is unreachable.
                VmState::Failed if self.is_complete_elsewhere(copy) => false,
                _ => return None,
            };
            let is_elsewhere = !resume && self.is_domain_elsewhere(copy);
            let resolve = Resolve { epoch: copy.epoch, resume, is_elsewhere };
            Some((&copy.host, Repair::Resolve(copy.spec.name.clone(), resolve)))
        });
        let asked = self.hosts.iter().flat_map(|(host, record)| {
            record.report.iter().flat_map(|it| &it.untidy).filter_map(|&id| {
                let tidy = Tidy { is_elsewhere: self.has_left(host, id)? };
                Some((&*host, Repair::Tidy(id, tidy)))
            })
        });
        let locks = (self.hosts.iter()).filter_map(|(name, host)| {
            Some((name, Repair::RefuseStarts(self.start_lock_change(host)?)))
        });
        let mut under_way: HashMap<&str, usize> = HashMap::new();
        for order in &self.repairing {
            if let Order::Repair { host, .. } = order {
                *under_way.entry(host).or_default() += 1;
            }
        }
        let mut orders = Vec::new();
        let unfinished = orphans.chain(redirected).chain(waiting);
        for (host, repair) in
            unfinished.chain(held).chain(asked).chain(self.due_verdicts()).chain(locks)
        {
            let count = under_way.entry(host).or_default();
            if *count >= MAX_REPAIRS || !self.is_reachable(host) {
                continue;
            }
            let order = Order::Repair { host: host.clone(), repair };
            if !self.repairing.contains(&order) {
                *count += 1;
                orders.push(order);
            }
        }
        self.repairing.extend(orders.iter().cloned());
        orders
    }

    /// Whether a move took its VM from `host`, or else left that host its home. `None` in any doubt.
    fn has_left(&self, host: &str, id: MigrationId) -> Option<bool> {
        // A destination that has come back with an old disk may deny a run that it had reported.
        let word_of = |destination: &String, has_run: bool| {
            let never_ran = &self.hosts.get(destination)?.report.as_ref()?.never_ran;
            (never_ran.contains(&id) && !has_run).then_some(false)
        };
        let (has_left, attempt) = match self.moves.get(id) {
            Some(record) if record.attempt.destination == host => return self.has_returned(record),
            Some(record) => {
                let attempt = Some(&record.attempt).filter(|it| it.source == host)?;
                let has_run = record.has_resumed()
                    || record.trusted_outcome().is_some_and(Outcome::has_run_there);
                (
                    record
                        .has_left_its_source()
                        .or_else(|| word_of(&attempt.destination, has_run))?,
                    Some((&attempt.vm, attempt.epoch)),
                )
            }
            None => {
                let outcome = self.moves.inherited().get(&id).filter(|it| it.hosts[0] == host)?;
                (
                    outcome
                        .has_left_its_source()
                        .or_else(|| word_of(&outcome.hosts[1], outcome.has_run_there()))?,
                    outcome.summary.as_ref().map(|it| (&it.vm, it.epoch)),
                )
            }
        };
        let is_elsewhere = |copy: &Vm| copy.host != host && copy.state != VmState::Failed;
        // Autostart must not come back to a host that the VM has left since, by whatever means.
        let is_home = |(vm, epoch): (&String, u64)| {
            self.moves.last_epoch(vm) == epoch && !self.copies_of(vm).any(is_elsewhere)
        };
        (has_left || attempt.is_some_and(is_home)).then_some(has_left)
    }

    /// Whether a move has failed in its handover, and its source has had the VM again since. Only then is
    /// a definition on its destination the move's, and sure not to be the only one.
    fn has_returned(&self, MoveRecord { attempt, source, .. }: &MoveRecord) -> Option<bool> {
        let is_alive = |copy: &Vm| {
            matches!(copy.state, VmState::Running | VmState::Paused)
                && copy.host != attempt.destination
                // A third host's report may be from before the move.
                && (copy.host == attempt.source || copy.epoch > attempt.epoch)
        };
        let view = source.as_ref().filter(|view| view.phase.is_over())?;
        match view.has_failed_in_handover() {
            true => self.copies_of(&attempt.vm).any(is_alive).then_some(true),
            false => Some(false),
        }
    }

    /// Whether libvirt's caller ordered the move, as it must have if no controller could. Its
    /// destination is told first too, so it looks like an orphan for a moment.
    fn is_proxied(&self, MoveRecord { attempt, .. }: &MoveRecord) -> bool {
        let mut copies = self.copies_of(&attempt.vm);
        copies.any(|copy| copy.host == attempt.destination && copy.spec.engine().is_none())
    }

    /// Whether another host has a domain whole, with a definition of its own.
    fn is_domain_elsewhere(&self, copy: &Vm) -> bool {
        let has_arrived = self.handover_of(copy).is_some_and(|it| match &it.destination {
            Some(view) => view.phase == Phase::Completed,
            None => it.trusted_outcome().is_some_and(|outcome| outcome.failure.is_none()),
        });
        copy.spec.domain().is_some()
            && !self.handover_of(copy).is_some_and(MoveRecord::lacks_definition)
            && (has_arrived || self.is_complete_elsewhere(copy))
    }

    fn is_complete_elsewhere(&self, copy: &Vm) -> bool {
        self.successors(copy).next().is_some()
    }

    /// The newer copies of the same VM that have all its pages.
    fn successors<'a>(&'a self, copy: &'a Vm) -> impl Iterator<Item = &'a Vm> {
        self.copies_of(&copy.spec.name).filter(move |other| match other.state {
            _ if identity(&other.spec) != identity(&copy.spec) => false,
            VmState::Running | VmState::Paused => other.epoch >= copy.epoch,
            VmState::Leaving | VmState::Held => other.epoch > copy.epoch,
            _ => false,
        })
    }

    /// Whether to resume a held copy or discard it. `None` while there is any doubt, since it may
    /// be the VM's only copy.
    fn should_resume(&self, held: &Vm) -> Option<bool> {
        let handover = self.handover_of(held);
        // A destination keeps a dead copy only if it had taken the commit. Any other dead copy,
        // however high its epoch, may be of an earlier VM of this name.
        let is_dead_successor = |other: &Vm| {
            (other.state, other.epoch) == (VmState::Failed, held.epoch)
                && identity(&other.spec) == identity(&held.spec)
                && handover.is_none_or(|it| it.attempt.destination == other.host)
        };
        if self.is_complete_elsewhere(held) {
            return handover.is_none_or(|it| self.has_moved_on(held, it)).then_some(false);
        }
        if self.copies_of(&held.spec.name).any(is_dead_successor) {
            return Some(false);
        }
        let handover = handover?;
        // `Some(None)` if the move has completed.
        let told = handover.destination.as_ref().filter(|view| view.phase.is_over());
        let told = told.map(|view| view.failure.as_ref().map(|it| it.vm_outcome));
        // The destination may have told an earlier controller, and rebooted since.
        let stored = handover.trusted_outcome().filter(|_| handover.destination.is_none());
        let if_alone = |resume| self.check_resolvable(held, true).ok().map(|()| resume);
        match told.or(stored.map(Outcome::vm_outcome)) {
            Some(None | Some(VmOutcome::Lost)) => Some(false),
            Some(Some(VmOutcome::Stayed)) if told.is_some() => Some(true),
            Some(Some(VmOutcome::Stayed)) => if_alone(true),
            // The guest has run there, and that host is back without it, as after a power cut.
            _ if handover.has_resumed() && self.is_reachable(&handover.attempt.destination) => {
                if_alone(false)
            }
            _ => None,
        }
    }

    /// Whether to believe that a held copy has a successor. While the destination may yet say that
    /// the VM never ran there, a third host's word alone is not enough.
    fn has_moved_on(&self, held: &Vm, handover: &MoveRecord) -> bool {
        let destination = &handover.attempt.destination;
        let may_have_stayed = match &handover.destination {
            Some(view) => {
                !view.phase.is_over()
                    || view.failure.as_ref().is_some_and(|it| it.vm_outcome == VmOutcome::Stayed)
            }
            None => self.hosts.contains_key(destination) && !self.is_reachable(destination),
        };
        let was_sent_to = |host: &String| {
            self.moves.of_vm(&held.spec.name).any(|MoveRecord { attempt, source, .. }| {
                attempt.destination == *host && attempt.epoch >= held.epoch && source.is_some()
            })
        };
        !may_have_stayed || self.successors(held).any(|copy| was_sent_to(&copy.host))
    }

    /// The move that left a copy held, unless its record was lost.
    pub(in crate::state) fn handover_of(&self, held: &Vm) -> Option<&MoveRecord> {
        let candidates = (self.moves.of_vm(&held.spec.name))
            .filter(|it| it.attempt.epoch == held.epoch && it.attempt.source == held.host);
        // Controllers may have given two attempts one epoch. Only one can have reached the source.
        candidates.filter(|it| it.source.is_some()).max_by_key(|it| it.number)
    }
}
