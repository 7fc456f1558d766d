//! What outlives an agent, on either host: the guest's process, the marker and the records.

use decant_core::recovery::{self, Marker, Ram, Step};
use decant_core::{LocalState, Status};
use rand::RngExt;

use crate::environment::Environment;
use crate::event::{Call, Event, Side, Time, Wakeup, ms};
use crate::faults::Records;

/// A run has one attempt.
const EPOCH: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Process {
    Running,
    Paused,
    Dead,
}

pub struct Host {
    pub side: Side,
    pub process: Process,
    pub has_run: bool,
    /// How many resumes its VMM has yet to refuse.
    pub refusals: u32,
    /// Whether QEMU's own stream is sending the guest. It needs no agent, and a resume aborts it.
    pub is_streaming: bool,
    pub ram: Vec<u32>,
    /// `None` once the RAM is gone.
    marker: Option<Step>,
    /// Every state that the records have had: the step, and the agent's entry for the VM. Empty if they
    /// are lost.
    records: Vec<(Step, LocalState)>,
    /// Raised at each death of the agent.
    pub agent_number: u32,
    pub is_frozen: bool,
    /// What a frozen agent has yet to be told.
    pub deferred: Vec<Wakeup>,
    /// The VMM takes calls one at a time.
    pub vmm_busy_until: Time,
    /// What the present agent shows.
    pub status: Option<Status>,
}

/// Where a new agent starts from.
pub enum Found {
    /// The step, and whether the agent gives the engine a live guest for it.
    Record(Step, bool),
    /// A copy that is held, and that has not been used since.
    Held,
    /// No record. The agent has dealt with the copy by its marker.
    Nothing,
}

impl Host {
    pub fn new(side: Side, step: Step, process: Process, ram: Vec<u32>) -> Self {
        let local = if side == Side::Source { LocalState::Leaving } else { LocalState::Incoming };
        Self {
            side,
            process,
            refusals: 0,
            has_run: process == Process::Running,
            is_streaming: false,
            ram,
            marker: Some(step),
            records: vec![(step, local)],
            agent_number: 0,
            is_frozen: false,
            deferred: Vec::new(),
            vmm_busy_until: Time::ZERO,
            status: None,
        }
    }

    pub fn is_alive(&self) -> bool {
        self.process != Process::Dead
    }

    pub fn entry(&self) -> Option<LocalState> {
        self.records.last().map(|record| record.1)
    }

    pub fn is_migrating(&self) -> bool {
        matches!(
            self.entry(),
            Some(LocalState::Leaving | LocalState::Incoming | LocalState::Postcopy)
        )
    }

    pub fn has_marker(&self) -> bool {
        self.marker.is_some()
    }

    pub fn record(&mut self, env: &mut Environment, step: Step) {
        let is_over = match step {
            Step::Source(step) => step.is_over(),
            Step::Destination(step) => step.is_over(),
        };
        if is_over {
            env.checker.on_end(self.side, env.now);
        }
        self.marker = self.marker.and(Some(step));
        self.records.extend(self.entry().map(|entry| (step, entry)));
    }

    pub fn set_entry(&mut self, entry: LocalState) {
        let last = self.records.last().filter(|record| record.1 != entry);
        self.records.extend(last.map(|record| (record.0, entry)));
    }

    /// Shows a status. As the agent does, it follows the local state until the engine is done.
    pub fn publish(&mut self, env: &mut Environment, status: Status) {
        if self.status.as_ref() == Some(&status) {
            return;
        }
        env.log(format_args!("{:?} shows {status:?}", self.side));
        if self.is_migrating() {
            self.set_entry(status.local);
            if matches!(status.local, LocalState::Gone | LocalState::Dead) {
                self.discard();
            }
        }
        // An outcome that an earlier agent showed stands.
        if !self.status.as_ref().is_some_and(|shown| shown.phase.is_over()) {
            env.checker.on_status(self.side, &status);
        }
        self.status = Some(status);
    }

    pub fn discard(&mut self) {
        (self.process, self.marker) = (Process::Dead, None);
    }

    pub fn call(&mut self, env: &mut Environment, call: Call) {
        let time = match call {
            Call::Kill | Call::Restore => env.now + env.up_to(ms(20)),
            _ => {
                let start = self.vmm_busy_until.max(env.now);
                self.vmm_busy_until = start + env.up_to(env.scenario.vmm_time);
                self.vmm_busy_until
            }
        };
        env.at(time, Event::Vmm(self.side, self.agent_number, call));
    }

    /// The VMM carries out a call.
    pub fn carry_out(&mut self, call: Call) {
        self.process = match (self.process, call) {
            (Process::Dead, _) | (_, Call::Kill) => Process::Dead,
            (_, Call::Pause) => Process::Paused,
            (process, Call::Resume) if self.refusals > 0 => {
                self.refusals -= 1;
                process
            }
            (_, Call::Resume) => Process::Running,
            (process, Call::Load | Call::Probe | Call::Restore) => process,
        };
        self.is_streaming &= call != Call::Resume;
        self.has_run |= self.process == Process::Running;
    }

    pub fn wake(&self, env: &mut Environment, delay: Time, wakeup: Wakeup) {
        env.after(delay, Event::Agent(self.side, self.agent_number, wakeup));
    }

    pub fn on_agent_died(&mut self, env: &mut Environment, records: Records) {
        self.agent_number += 1;
        (self.is_frozen, self.status) = (false, None);
        self.deferred.clear();
        let kept = match records {
            Records::RolledBack if !self.records.is_empty() => {
                env.rng.random_range(1..=self.records.len())
            }
            Records::Lost => 0,
            _ => self.records.len(),
        };
        self.records.truncate(kept);
    }

    /// What the agent's own recovery does before the engine's.
    pub fn recover(&mut self, env: &mut Environment) -> Found {
        let Some(&(recorded, entry)) = self.records.last() else {
            match recovery::without_record(self.marker) {
                LocalState::Running => self.call(env, Call::Resume),
                LocalState::Held if self.is_alive() => {}
                _ => self.discard(),
            }
            return Found::Nothing;
        };
        let ram = self.marker.map_or(Ram::Gone, |step| Ram::Marked(Marker { epoch: EPOCH, step }));
        let step = recovery::latest_step(EPOCH, recorded, ram);
        if entry == LocalState::Held && self.is_alive() {
            return Found::Held;
        }
        Found::Record(step, self.is_migrating() && self.is_alive())
    }
}
