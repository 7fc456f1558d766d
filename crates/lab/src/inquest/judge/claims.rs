//! Promise 7: what operators were told is true.

use std::collections::BTreeMap;
use std::ops::Range;

use decant_api::{MigrationId, Phase, VmOutcome, VmState};

use super::{Evidence, Life, overlap};
use crate::clock::Seconds;
use crate::inquest::diary::Diary;
use crate::inquest::record::Fact;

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

    /// Says so if the diaries contradict a fact.
    pub(super) fn falsehood(
        &self,
        when: &Range<Seconds>,
        fact: &Fact,
        lives: &[Life],
    ) -> Option<String> {
        let heir = |id: &MigrationId| self.diaries.iter().find(|copy| copy.attempt() == Some(*id));
        let earliest_start = |id| heir(id).and_then(|it| Some(it.moments().next()? - it.doubt));
        let outlives = |vm: &String, born_before: Seconds| {
            let is_older = |first: &Diary| first.born + first.doubt < born_before;
            let life = lives.iter().rfind(|life| life.vm() == vm && is_older(life.copies[0]));
            life.is_some_and(|life| life.copies.iter().any(|copy| copy.ran_after(when.end)))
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
                heir(id).is_some_and(|heir| outlives(vm, heir.born))
            }
            Fact::Listed { vm, state: VmState::Failed, .. } | Fact::Stopped(vm) => {
                outlives(vm, when.start)
            }
            Fact::Drained(host) => self.diaries.iter().any(|copy| {
                let surely = when.start + copy.doubt..when.end - copy.doubt;
                copy.cover.host == *host && copy.moments().any(|at| surely.contains(&at))
            }),
            _ => false,
        };
        is_false.then(|| format!("at {:.3} this was false: {fact:?}", when.end))
    }
}
