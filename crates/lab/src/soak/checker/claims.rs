//! Promise 7: what the API told the operator is true.

use std::collections::BTreeMap;
use std::ops::Range;

use decant_api::{MigrationId, Phase, VmOutcome, VmState};

use super::{Evidence, Incarnation, overlap};
use crate::clock::Seconds;
use crate::operator::record::Fact;
use crate::soak::trace::Trace;

impl Evidence<'_> {
    /// Every change to an outcome that had been told as final. Only losing the store excuses one.
    pub(super) fn retractions(&self) -> Vec<String> {
        let store_losses: Vec<_> =
            self.facts.iter().filter(|(_, fact)| *fact == Fact::StoreLost).collect();
        let (mut finals, mut retractions) = (BTreeMap::new(), Vec::new());
        for (when, fact) in self.facts {
            let Fact::Attempt { id, phase, fate, .. } = fact else { continue };
            if let Some((since, told)) = finals.remove(id)
                && told != fact
                && !store_losses.iter().any(|(loss, _)| overlap(loss, &(since..when.end)))
            {
                let at = when.end;
                retractions.push(format!("at {at:.3} a final outcome changed: {told:?}, {fact:?}"));
            }
            if phase.is_over() && *fate != Some(VmOutcome::InDoubt) {
                finals.insert(id, (when.start, fact));
            }
        }
        retractions
    }

    /// The violation, if the traces contradict a fact.
    pub(super) fn false_claim(
        &self,
        when: &Range<Seconds>,
        fact: &Fact,
        incarnations: &[Incarnation],
    ) -> Option<String> {
        let receiver =
            |id: &MigrationId| self.traces.iter().find(|copy| copy.attempt() == Some(*id));
        let earliest_start =
            |id| receiver(id).and_then(|it| Some(it.moments().next()? - it.clock_error));
        let outlives = |vm: &String, born_before: Seconds| {
            let is_older = |first: &Trace| first.born + first.clock_error < born_before;
            let incarnation = incarnations
                .iter()
                .rfind(|incarnation| incarnation.vm() == vm && is_older(incarnation.copies[0]));
            incarnation.is_some_and(|incarnation| {
                incarnation.copies.iter().any(|copy| copy.ran_after(when.end))
            })
        };
        let is_false = match fact {
            Fact::Attempt { id, hosts: [_, destination], phase: Phase::Completed, .. } => {
                match earliest_start(id) {
                    Some(at) => at > when.end,
                    None => !self.was_erased(destination, when),
                }
            }
            Fact::Attempt { id, fate: Some(VmOutcome::Stayed), .. } | Fact::Cancelled(id) => {
                earliest_start(id).is_some()
            }
            Fact::Attempt { id, vm, fate: Some(VmOutcome::Lost), .. } => {
                receiver(id).is_some_and(|receiver| outlives(vm, receiver.born))
            }
            Fact::Listed { vm, state: VmState::Failed, .. } | Fact::Stopped(vm) => {
                outlives(vm, when.start)
            }
            Fact::Drained(host) => self.traces.iter().any(|copy| {
                let surely = when.start + copy.clock_error..when.end - copy.clock_error;
                copy.header.host == *host && copy.moments().any(|at| surely.contains(&at))
            }),
            _ => false,
        };
        is_false.then(|| format!("at {:.3} this was false: {fact:?}", when.end))
    }
}
