//! Holds the guests' diaries and the operators' record against the promises.
//!
//! Wrong pages and forks are found with no clock at all. What else is held against the system must be true
//! wherever a diary's times lie within their doubt.

mod claims;
mod life;
mod losses;
#[cfg(test)]
mod tests;

use std::ops::Range;

use decant_api::{Vm, VmState};

pub use self::life::Life;
use super::diary::{Diary, Pulse};
use super::record::Fact;
use super::script::THREADS;
use crate::clock::Seconds;

pub struct Evidence<'a> {
    pub diaries: &'a [Diary],
    pub facts: &'a [(Range<Seconds>, Fact)],
    /// What the controller listed once every fault had healed and it said that nothing moved.
    pub listed: &'a [Vm],
    /// When that was.
    pub rested: Seconds,
    pub grace: Seconds,
}

impl Evidence<'_> {
    /// Every breach of a promise.
    pub fn breaches(&self) -> Vec<String> {
        let lives = self.lives();
        let of_lives = lives.iter().flat_map(|it| [it.wrong_page(), it.fork(), self.loss(it)]);
        let of_copies = self.diaries.iter().flat_map(|it| [self.rival(it), self.leftover(it)]);
        let of_facts = self.facts.iter().map(|(when, fact)| self.falsehood(when, fact, &lives));
        let phantoms = self.listed.iter().map(|vm| self.phantom(vm));
        let found = of_lives.chain(of_copies).chain(of_facts).chain(phantoms).flatten();
        found.chain(self.retractions()).collect()
    }

    /// Oldest first.
    pub fn lives(&self) -> Vec<Life<'_>> {
        Life::all(self.diaries)
    }

    /// Promise 6: once a copy has run, no earlier one of that name ever does.
    fn rival(&self, copy: &Diary) -> Option<String> {
        let began = copy.moments().next()?;
        let mut earlier =
            self.diaries.iter().filter(|it| it.born < copy.born && it.cover.vm == copy.cover.vm);
        let rival = earlier.find(|other| other.ran_after(began + copy.doubt))?;
        Some(format!("promise 6: {rival} ran after {copy} began to, at {began:.3}"))
    }

    /// At rest, every process is listed, and one that runs is at full speed and has read every page.
    fn leftover(&self, copy: &Diary) -> Option<String> {
        let (_, pulse) = copy.pulse.filter(|(at, _)| at - copy.doubt > self.rested)?;
        let flaw = match self.listed.iter().find(|vm| is_copy(copy, vm)).map(|vm| vm.state) {
            Some(VmState::Held) if !copy.ran_after(self.rested) => return None,
            Some(VmState::Running) if !self.has_swept(copy) => "has not read every page",
            Some(VmState::Running) => match pulse {
                Pulse::Free => return None,
                Pulse::Watched => "is still registered with its userfaultfd",
                Pulse::Small => "lacks huge mappings",
            },
            _ => "is not listed as it is",
        };
        Some(format!("at rest, {copy} {flaw}"))
    }

    /// Whether a copy has read every page since the fleet came to rest.
    pub fn has_swept(&self, copy: &Diary) -> bool {
        let has_swept = |thread| {
            let mut since = copy.work(thread).filter(|(at, _)| at - copy.doubt > self.rested);
            let (first, last) = (since.next()?.1.steps, since.next_back()?.1.steps);
            Some(last >= first + copy.turns().next()?.0.sweep_from(first))
        };
        (0..THREADS).all(|thread| has_swept(thread) == Some(true))
    }

    /// Only a host that is gone for good may have a VM listed that does not run, and only with a word of doubt.
    fn phantom(&self, vm: &Vm) -> Option<String> {
        let runs = |copy: &Diary| is_copy(copy, vm) && copy.ran_after(self.rested);
        let is_gone = self.facts.iter().any(|(when, fact)| {
            matches!(fact, Fact::Erased(host) if *host == vm.host) && when.contains(&self.rested)
        });
        let is_doubted = vm.reason.as_ref().is_some_and(|it| it.contains("does not answer"));
        let is_claimed = vm.state == VmState::Running && !(is_doubted && is_gone);
        (is_claimed && !self.diaries.iter().any(runs))
            .then(|| format!("{} is listed as running, and is not", vm.spec.name))
    }
}

fn is_copy(copy: &Diary, vm: &Vm) -> bool {
    (&copy.cover.vm, &copy.cover.host) == (&vm.spec.name, &vm.host)
}

pub fn overlap(a: &Range<Seconds>, b: &Range<Seconds>) -> bool {
    a.start <= b.end && b.start <= a.end
}
