//! Checks the guests' traces and the operator's record against the promises.
//!
//! Wrong pages and second copies are found without any clock. Any other violation is reported only
//! if it holds for every timing that the traces' clock errors allow.

mod claims;
mod evidence;
mod incarnation;
mod losses;
#[cfg(test)]
mod tests;

use decant_api::{Vm, VmState};

pub use self::evidence::{Evidence, overlap};
pub use self::incarnation::Incarnation;
use super::script::THREADS;
use super::trace::{RamState, Trace};
use crate::operator::record::Fact;

impl Evidence<'_> {
    /// Every broken promise.
    pub fn violations(&self) -> Vec<String> {
        let incarnations = self.incarnations();
        let of_incarnations =
            incarnations.iter().flat_map(|it| [it.wrong_page(), it.fork(), self.loss(it)]);
        let of_copies = self.traces.iter().flat_map(|it| [self.other_copy(it), self.leftover(it)]);
        let of_facts =
            self.facts.iter().map(|(when, fact)| self.false_claim(when, fact, &incarnations));
        let false_listings = self.listed.iter().map(|vm| self.false_listing(vm));
        let found =
            of_incarnations.chain(of_copies).chain(of_facts).chain(false_listings).flatten();
        found.chain(self.retractions()).collect()
    }

    /// Promise 6: once a copy has run, no earlier one of that name ever does.
    fn other_copy(&self, copy: &Trace) -> Option<String> {
        let began = copy.moments().next()?;
        let mut earlier =
            self.traces.iter().filter(|it| it.born < copy.born && it.header.vm == copy.header.vm);
        let other_copy = earlier.find(|other| other.ran_after(began + copy.clock_error))?;
        Some(format!("promise 6: {other_copy} ran after {copy} began to, at {began:.3}"))
    }

    /// Once the fleet is idle, every guest process is listed. A running one has read every page, is
    /// no longer tracked, and has its huge pages back.
    fn leftover(&self, copy: &Trace) -> Option<String> {
        let (_, heartbeat) =
            copy.heartbeat.filter(|(at, _)| at - copy.clock_error > self.idle_at)?;
        let problem = match self.listed.iter().find(|vm| is_copy(copy, vm)).map(|vm| vm.state) {
            Some(VmState::Held) if !copy.ran_after(self.idle_at) => return None,
            Some(VmState::Running) if !self.has_swept(copy) => "has not read every page",
            Some(VmState::Running) => match heartbeat {
                RamState::Untracked => return None,
                RamState::Registered => "is still registered with its userfaultfd",
                RamState::SmallPages => "lacks huge mappings",
            },
            _ => "is not listed as it is",
        };
        Some(format!("with the fleet idle, {copy} {problem}"))
    }

    /// Whether a copy has read every page since the fleet became idle.
    pub fn has_swept(&self, copy: &Trace) -> bool {
        let has_swept = |thread| {
            let mut since =
                copy.work(thread).filter(|(at, _)| at - copy.clock_error > self.idle_at);
            let (first, last) = (since.next()?.1.steps, since.next_back()?.1.steps);
            Some(last >= first + copy.turns().next()?.0.sweep_from(first))
        };
        (0..THREADS).all(|thread| has_swept(thread) == Some(true))
    }

    /// A VM that is listed as running must run, unless its host is gone for good and the list says
    /// that the host does not answer.
    fn false_listing(&self, vm: &Vm) -> Option<String> {
        let runs = |copy: &Trace| is_copy(copy, vm) && copy.ran_after(self.idle_at);
        let is_gone = self.facts.iter().any(|(when, fact)| {
            matches!(fact, Fact::Erased(host) if *host == vm.host) && when.contains(&self.idle_at)
        });
        let is_doubted = vm.reason.as_ref().is_some_and(|it| it.contains("does not answer"));
        let is_claimed = vm.state == VmState::Running && !(is_doubted && is_gone);
        (is_claimed && !self.traces.iter().any(runs))
            .then(|| format!("{} is listed as running, and is not", vm.spec.name))
    }
}

fn is_copy(copy: &Trace, vm: &Vm) -> bool {
    (&copy.header.vm, &copy.header.host) == (&vm.spec.name, &vm.host)
}
