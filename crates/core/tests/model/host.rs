//! What the two hosts have in common: an agent, and the things that outlive it.

use decant_core::recovery::{self, Marker, Ram, Step};

const EPOCH: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Process {
    Running,
    Paused,
    /// By an agent.
    Killed,
    /// By a fault.
    Struck,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Agent<Runner> {
    Dead,
    Busy(Runner),
    /// The attempt is finished, or there is no record of it.
    Idle,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Host {
    pub guest: Process,
    /// A byte for each page.
    pub ram: Vec<u8>,
    /// Whether the RAM file is there, and its marker.
    pub file: Ram,
    /// Every step recorded so far. The last is the record; the others are what an old disk holds.
    pub records: Vec<Step>,
}

impl<Runner> Agent<Runner> {
    pub fn runner(&self) -> Option<&Runner> {
        if let Self::Busy(runner) = self { Some(runner) } else { None }
    }

    pub fn runner_mut(&mut self) -> Option<&mut Runner> {
        if let Self::Busy(runner) = self { Some(runner) } else { None }
    }

    pub fn is_dead(&self) -> bool {
        matches!(self, Self::Dead)
    }

    pub fn is_idle(&self) -> bool {
        matches!(self, Self::Idle)
    }
}

impl Host {
    pub fn new(guest: Process, ram: Vec<u8>) -> Self {
        Self { guest, ram, file: Ram::Unmarked, records: Vec::new() }
    }

    pub fn record(&self) -> Option<Step> {
        self.records.last().copied()
    }

    pub fn marker(&self) -> Option<Step> {
        if let Ram::Marked(marker) = self.file { Some(marker.step) } else { None }
    }

    /// Whether the record or the marker holds `step`.
    pub fn says(&self, step: Step) -> bool {
        self.record() == Some(step) || self.marker() == Some(step)
    }

    /// The step that an agent finds, if there is a record.
    pub fn latest_step(&self) -> Option<Step> {
        Some(recovery::latest_step(EPOCH, self.record()?, self.file))
    }

    /// Writes the marker and the record. A crash between the two leaves what a
    /// [rollback](crate::faults::Blow::RollBack) of one step does.
    pub fn write(&mut self, step: Step) {
        self.mark(step);
        if self.record() != Some(step) {
            self.records.push(step);
        }
    }

    pub fn mark(&mut self, step: Step) {
        if self.file != Ram::Gone {
            self.file = Ram::Marked(Marker { epoch: EPOCH, step });
        }
    }

    /// No fault is to come, so nothing will replay or restore an old record. States that differed only
    /// in those are then one, unless an agent has yet to start from them.
    pub fn forget_history<Runner>(&mut self, agent: &Agent<Runner>) {
        if let Some(step) = self.latest_step().filter(|_| !agent.is_dead()) {
            (self.records, self.file) = (Vec::new(), Ram::Unmarked);
            self.write(step);
        }
    }

    pub fn is_alive(&self) -> bool {
        matches!(self.guest, Process::Running | Process::Paused)
    }

    /// The dead stay dead.
    pub fn set(&mut self, guest: Process) {
        if self.is_alive() {
            self.guest = guest;
        }
    }
}
