//! What the two hosts have in common: the things that outlive an agent.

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
pub struct Host<Step> {
    pub guest: Process,
    /// A byte for each page.
    pub ram: Vec<u8>,
    /// Every step recorded so far. The last is the record; the others are what an old disk holds.
    pub records: Vec<Step>,
}

impl<Step: Copy + PartialEq> Host<Step> {
    pub fn record(&self) -> Option<Step> {
        self.records.last().copied()
    }

    pub fn write(&mut self, step: Step) {
        if self.record() != Some(step) {
            self.records.push(step);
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

/// What a driver has left to do once a step is recorded. It may die before each, and takes no
/// other event until they are done, while its other threads go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Duty<Action> {
    Act(Action),
    Tell,
}
