//! Every state that the mirror of two disks reaches under the real [`Machine`].
//!
//! At any moment the guest writes, the link or the destination's storage fails, root or the guard
//! completes, aborts or dismisses a job, and the agent gives up or dies, as may whoever clears up.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use decant_vmm::MirrorLimits;

use super::machine::{Command, Job, JobState, Machine, next_in_clearing};

const DISKS: usize = 2;

/// A mistake in the machine's driver, which the check must find.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    EndsBeforeThePause,
    UsesAReportFromBeforeThePause,
    DropsErrors,
    WatchesOneDisk,
    NeverDismisses,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum QemuJob {
    None,
    Copying,
    Ready,
    Completing,
    Aborting,
    Halted,
    Concluded { has_failed: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Disk {
    has_node: bool,
    job: QemuJob,
    is_dirty: bool,
    /// Whether a power cut at the destination would lose some of what has been copied.
    is_unflushed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Agent {
    /// It has made so many of the calls that add the nodes and then the jobs.
    Starting(usize),
    Watching {
        machine: Machine,
        /// QEMU's answer, which the machine has yet to get.
        report: Option<Vec<Option<Job>>>,
        to_ask: Vec<(usize, Command)>,
    },
    /// The agent, its guard or its successor is at this disk, and may have chosen what to ask.
    Clearing(usize, Option<Command>),
    Committed,
    Stayed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    disks: [Disk; DISKS],
    is_running: bool,
    agent: Agent,
}

impl Disk {
    const NEW: Self =
        Self { has_node: false, job: QemuJob::None, is_dirty: true, is_unflushed: false };

    fn report(self) -> Option<Job> {
        let state = match self.job {
            QemuJob::None => return None,
            QemuJob::Copying | QemuJob::Aborting => JobState::Copying,
            QemuJob::Ready | QemuJob::Completing => JobState::Ready,
            QemuJob::Halted => JobState::Halted(String::new()),
            QemuJob::Concluded { has_failed } => JobState::Concluded(has_failed.then(String::new)),
        };
        Some(Job { state, copied: 0, backlog: self.is_dirty.into(), is_held: false })
    }

    /// QEMU refuses a command that does not fit.
    fn ask(self, command: Command) -> Self {
        use QemuJob::{Aborting, Completing, Concluded, Copying, Halted, Ready};
        match (command, self.job) {
            (Command::Complete, Ready) => Self { job: Completing, ..self },
            (Command::Complete, Copying)
            | (Command::Abort, Copying | Ready | Completing | Halted) => {
                Self { job: Aborting, ..self }
            }
            (Command::Dismiss, Concluded { .. }) => Self { job: QemuJob::None, ..self },
            (Command::DeleteNode, QemuJob::None) => Self { has_node: false, ..self },
            _ => self,
        }
    }

    /// What its job may do by itself.
    fn successors(self) -> Vec<Self> {
        let failed = Self { job: QemuJob::Concluded { has_failed: true }, ..self };
        let halted = Self { job: QemuJob::Halted, ..self };
        let flushed = |job| Self { job, is_unflushed: false, ..self };
        match self.job {
            QemuJob::None | QemuJob::Halted | QemuJob::Concluded { .. } => vec![],
            QemuJob::Aborting => vec![failed],
            _ if self.is_dirty => {
                vec![failed, halted, Self { is_dirty: false, is_unflushed: true, ..self }]
            }
            QemuJob::Copying => vec![failed, halted, flushed(QemuJob::Ready)],
            QemuJob::Ready => vec![],
            QemuJob::Completing => {
                vec![failed, halted, flushed(QemuJob::Concluded { has_failed: false })]
            }
        }
    }
}

impl World {
    fn with_disk(&self, index: usize, disk: Disk) -> Self {
        let mut next = self.clone();
        next.disks[index] = disk;
        next
    }

    fn with_agent(&self, agent: Agent) -> Self {
        Self { agent, ..self.clone() }
    }

    fn ask(&self, index: usize, command: Command) -> Self {
        self.with_disk(index, self.disks[index].ask(command))
    }

    /// What the agent and QEMU do, if nobody interferes.
    fn own_steps(&self, bug: Option<Bug>) -> Vec<Self> {
        let of_disk =
            |at: usize| self.disks[at].successors().into_iter().zip(std::iter::repeat(at));
        let jobs = (0..DISKS).flat_map(of_disk).map(|(disk, at)| self.with_disk(at, disk));
        jobs.chain(self.agents_steps(bug)).collect()
    }

    fn agents_steps(&self, bug: Option<Bug>) -> Vec<Self> {
        match self.agent.clone() {
            Agent::Starting(calls) if calls == 2 * DISKS => {
                let (machine, report, to_ask) = Default::default();
                vec![self.with_agent(Agent::Watching { machine, report, to_ask })]
            }
            Agent::Starting(calls) => {
                let (at, disk) = (calls % DISKS, self.disks[calls % DISKS]);
                let disk = match disk.has_node {
                    _ if calls < DISKS => Disk { has_node: true, ..disk },
                    true => Disk { job: QemuJob::Copying, ..disk },
                    false => return vec![self.with_agent(Agent::Clearing(0, None))],
                };
                vec![self.with_disk(at, disk).with_agent(Agent::Starting(calls + 1))]
            }
            Agent::Watching { machine, report, to_ask } => self.watch(machine, report, to_ask, bug),
            Agent::Clearing(DISKS, _) => vec![self.with_agent(Agent::Stayed)],
            Agent::Clearing(at, None) => {
                let command = match next_in_clearing(self.disks[at].report().as_ref()) {
                    Command::Dismiss if bug == Some(Bug::NeverDismisses) => Command::DeleteNode,
                    command => command,
                };
                vec![self.with_agent(Agent::Clearing(at, Some(command)))]
            }
            Agent::Clearing(at, Some(command)) => {
                let next = at + usize::from(command == Command::DeleteNode);
                vec![self.ask(at, command).with_agent(Agent::Clearing(next, None))]
            }
            Agent::Committed | Agent::Stayed => vec![],
        }
    }

    fn watch(
        &self,
        mut machine: Machine,
        report: Option<Vec<Option<Job>>>,
        mut to_ask: Vec<(usize, Command)>,
        bug: Option<Bug>,
    ) -> Vec<Self> {
        let watching = |machine, report, to_ask| Agent::Watching { machine, report, to_ask };
        if let Some((at, command)) = to_ask.pop() {
            return vec![self.ask(at, command).with_agent(watching(machine, report, to_ask))];
        }
        let mut all = Vec::new();
        if machine.is_in_step() || machine.is_whole() {
            all.push(Self { is_running: false, ..self.clone() });
        }
        // One lock covers a query and its use, so the machine hears of the pause between two.
        if (!self.is_running || bug == Some(Bug::EndsBeforeThePause))
            && (report.is_none() || bug == Some(Bug::UsesAReportFromBeforeThePause))
        {
            let mut machine = machine.clone();
            machine.on_paused();
            all.push(self.with_agent(watching(machine, report.clone(), vec![])));
        }
        if machine.is_whole() && !self.is_running {
            all.push(self.with_agent(Agent::Committed));
        }
        all.push(self.with_agent(match report {
            None => watching(machine, Some(self.report(bug)), vec![]),
            Some(jobs) => match machine.on_jobs(&jobs, Duration::ZERO, MirrorLimits::default()) {
                Ok(command) => watching(
                    machine,
                    None,
                    (0..DISKS).filter_map(|at| Some(at).zip(command)).collect(),
                ),
                Err(_) => Agent::Clearing(0, None),
            },
        }));
        all
    }

    fn report(&self, bug: Option<Bug>) -> Vec<Option<Job>> {
        let report = |disk: &Disk| match disk.job {
            QemuJob::Concluded { .. } if bug == Some(Bug::DropsErrors) => {
                Disk { job: QemuJob::Concluded { has_failed: false }, ..*disk }.report()
            }
            _ => disk.report(),
        };
        let count = if bug == Some(Bug::WatchesOneDisk) { 1 } else { DISKS };
        self.disks[..count].iter().map(report).collect()
    }

    fn interference(&self) -> Vec<Self> {
        if self.is_over() {
            return vec![];
        }
        let mut all = vec![self.with_agent(Agent::Clearing(0, None))];
        for (at, disk) in self.disks.into_iter().enumerate() {
            all.extend(
                self.is_running.then(|| self.with_disk(at, Disk { is_dirty: true, ..disk })),
            );
            let commands =
                [Command::Complete, Command::Abort, Command::Dismiss, Command::DeleteNode];
            all.extend(commands.map(|command| self.ask(at, command)));
        }
        all
    }

    fn is_over(&self) -> bool {
        matches!(self.agent, Agent::Committed | Agent::Stayed)
    }

    fn broken_promise(&self) -> Option<&'static str> {
        let any = |is_so: fn(&Disk) -> bool| self.disks.iter().any(is_so);
        match self.agent {
            Agent::Committed if any(|it| it.is_dirty) => Some("a write is lost"),
            Agent::Committed if any(|it| it.is_unflushed) => Some("a power cut would lose a write"),
            Agent::Stayed if any(|it| it.has_node || it.job != QemuJob::None) => {
                Some("a job or a node is left")
            }
            _ => None,
        }
    }
}

fn check(bug: Option<Bug>) -> HashSet<&'static str> {
    let first = World { disks: [Disk::NEW; DISKS], is_running: true, agent: Agent::Starting(0) };
    let (mut open, mut seen) = (vec![first], HashSet::new());
    let mut earlier = HashMap::<World, Vec<World>>::new();
    while let Some(world) = open.pop() {
        if seen.insert(world.clone()) {
            for next in world.own_steps(bug) {
                earlier.entry(next.clone()).or_default().push(world.clone());
                open.push(next);
            }
            open.extend(world.interference());
        }
    }
    let mut broken = HashSet::from_iter(seen.iter().filter_map(World::broken_promise));
    broken
        .extend(seen.iter().all(|it| it.agent != Agent::Committed).then_some("no move completes"));
    // Walks back from every end. What is left cannot reach one without help.
    open.extend(seen.iter().filter(|it| it.is_over()).cloned());
    while let Some(world) = open.pop() {
        seen.remove(&world);
        open.extend(earlier.remove(&world).into_iter().flatten());
    }
    broken.extend((!seen.is_empty()).then_some("a move can never end"));
    broken
}

#[test]
fn a_commit_follows_only_whole_copies_and_any_other_end_leaves_nothing() {
    assert_eq!(check(None), HashSet::new());
}

#[test]
fn the_model_catches_each_mistake_of_a_driver() {
    for (bug, promise) in [
        (Bug::EndsBeforeThePause, "a write is lost"),
        (Bug::UsesAReportFromBeforeThePause, "a write is lost"),
        (Bug::DropsErrors, "a power cut would lose a write"),
        (Bug::WatchesOneDisk, "a write is lost"),
        (Bug::NeverDismisses, "a job or a node is left"),
    ] {
        assert!(check(Some(bug)).contains(promise), "{bug:?}");
    }
}
