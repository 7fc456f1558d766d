//! The guard: a process beside the source's agent, which resumes a guest that the agent has left paused.

use decant_core::recovery::{self, Absence, Step as Recorded};
use decant_protocol::handover::source::Step;

use crate::promises::Rare;
use crate::scenario::{Bug, Scenario};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Guard {
    Watching,
    /// It has changed the marker to `Stayed`, and may take any time to act on that.
    Resuming,
    Gone,
}

impl World {
    pub fn guard_has_work(&self) -> bool {
        match self.source.guard {
            Guard::Watching => self.source.agent.is_dead(),
            Guard::Resuming => true,
            Guard::Gone => false,
        }
    }

    pub fn guard_works(&mut self, scenario: &Scenario) {
        let is_dead = self.source.agent.is_dead();
        if self.source.guard == Guard::Resuming {
            self.resume_source(scenario);
            self.rare = is_dead.then_some(Rare::ResumedWithoutAgent);
        } else if self.guard_may_resume(scenario, Absence::Dead) {
            return self.guard_steps_in();
        }
        self.source.guard = if is_dead { Guard::Gone } else { Guard::Watching };
    }

    pub fn guard_may_resume(&self, scenario: &Scenario, absence: Absence) -> bool {
        let marked = self.source.host.marker();
        self.source.guard == Guard::Watching
            && (scenario.has(Bug::GuardIgnoresMarker)
                || marked.is_some_and(|marked| recovery::guard_may_resume(marked, absence)))
    }

    pub fn guard_steps_in(&mut self) {
        self.source.host.mark(Recorded::Source(Step::Stayed));
        self.source.guard = Guard::Resuming;
        self.called_off = true;
    }
}
