//! Everything that was seen of a run: what guests told, what the API claimed, what the lab did.
//!
//! Observers add to it, faults and the drain wait on it, and the verdict is a pure function of it.

mod log;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use decant_api::agent::Report;
use decant_api::controller::Drain;
use decant_api::rollout::Rollout;
use decant_api::{Migration, MigrationId, Milestone, Phase, Vm, VmState};

use crate::clock::{self, Seconds};
use crate::guest::Step;
use crate::guest::wire::{Event, Hello};
use crate::workload::Fleet;
pub use log::Log;

/// The record of a run.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// The record of each VM.
    pub vms: BTreeMap<String, VmHistory>,
    /// The latest report of each agent, while it answers.
    pub reports: BTreeMap<String, Report>,
    /// What the controller last said of each host that it drains.
    pub drains: BTreeMap<String, Drain>,
    /// What the controller last said of its rollout.
    pub rollout: Option<Rollout>,
    /// When the first drain was asked for.
    pub drain_started: Option<Seconds>,
    /// When the controller first called each host drained.
    pub drained: BTreeMap<String, Seconds>,
    /// What the lab did to hosts.
    pub outages: Vec<Outage>,
    /// Whether the kernel lacks `TCP_RTO_MAX_MS`, so that TCP backs off without limit during a cut.
    pub is_rto_uncapped: bool,
    /// The dead VMs that the lab has cleared away.
    pub stopped: BTreeSet<String>,
    /// The steps at which guests must wait, by the index of the fault that has yet to fire.
    pub holds: BTreeMap<usize, (String, Step)>,
    /// What became of each of the workload's faults.
    pub faults: Vec<FaultState>,
    /// Whether the run is over, for faults.
    pub disarmed: bool,
    /// What went wrong that is nobody's promise, such as a daemon that died by itself.
    pub mishaps: Vec<String>,
}

/// The record of one VM.
#[derive(Clone, Debug, Default)]
pub struct VmHistory {
    /// Every process that was launched for the VM, oldest first.
    pub copies: Vec<Copy>,
    /// Every attempt to move the VM, oldest first.
    pub attempts: Vec<Attempt>,
    /// The times, of a second or more, for which one of its threads waited for a page.
    pub waits: Vec<Range<Seconds>>,
}

/// One guest process.
#[derive(Clone, Debug)]
pub struct Copy {
    /// The copy's VM, host and process id.
    pub hello: Hello,
    /// The events that the copy reported, with their times.
    pub events: Vec<(Seconds, Event)>,
    /// When the process was found to have exited.
    pub exited: Option<Seconds>,
}

/// One migration, as each of its agents last reported it.
#[derive(Clone, Debug, Default)]
pub struct Attempt {
    /// The source's view.
    pub source: Option<Migration>,
    /// The destination's view.
    pub destination: Option<Migration>,
    /// The milestones of both views, on the lab's clock.
    pub marks: Vec<(Milestone, Seconds)>,
    /// When either agent first ended it as completed.
    pub completed: Option<Seconds>,
    /// When the lab first heard that its guest was throttled.
    pub throttled: Option<Seconds>,
}

/// A span in which the lab harmed a host.
#[derive(Clone, Debug)]
pub struct Outage {
    /// The host.
    pub host: String,
    /// The harm.
    pub harm: Harm,
    /// Just before the outage began.
    pub from: Seconds,
    /// Just after the outage ended; infinite while it lasts.
    pub until: Seconds,
}

/// What can be done to a host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Harm {
    /// A fault has cut the host's power.
    Crashed,
    /// The lab has switched the host off, since the controller called it drained. That excuses no
    /// lost VM.
    SwitchedOff,
    /// The agent is dead.
    AgentDown,
    /// All the host's processes are stopped.
    Frozen,
    /// The link passes nothing.
    Cut,
    /// All the host's connections were reset. This is over at once.
    Reset,
    /// No new connection to or from the host can be made.
    NoConnect,
    /// Large packets do not reach the host.
    DropLarge,
    /// The link is slower than it should be.
    Slowed,
    /// The tmpfs is full.
    Full,
    /// The host's copy of that VM was killed.
    GuestKilled(String),
}

/// How far a fault has come.
#[derive(Clone, Copy, Debug, Default)]
pub struct FaultState {
    /// Whether the fault's event has happened, and it has yet to fire or to heal.
    pub pending: bool,
    /// When the fault fired.
    pub fired: Option<Seconds>,
    /// Whether the fault found something to act on.
    pub acted: bool,
    /// When the fault's thread ended.
    pub finished: Option<Seconds>,
}

impl History {
    /// Takes in what an agent says of itself.
    pub fn record_report(&mut self, report: Report) {
        for migration in &report.migrations {
            let attempts = &mut self.vms.entry(migration.vm.clone()).or_default().attempts;
            let known = attempts.iter().position(|attempt| attempt.id() == migration.id);
            let index = known.unwrap_or_else(|| {
                attempts.push(Attempt::default());
                attempts.len() - 1
            });
            attempts[index].record(&report.host, migration);
        }
        self.reports.insert(report.host.clone(), report);
    }

    /// The harm that a host is suffering now.
    pub fn harms(&self, host: &str) -> impl Iterator<Item = &Harm> {
        let lasting = self.outages.iter().filter(|outage| outage.until.is_infinite());
        lasting.filter(move |outage| outage.host == host).map(|outage| &outage.harm)
    }

    /// Whether a host's agent should be running, though its link may be cut.
    pub fn is_awake(&self, host: &str) -> bool {
        use Harm::*;
        !self.harms(host).any(|harm| matches!(harm, Crashed | SwitchedOff | AgentDown | Frozen))
    }

    /// Whether the controller can reach a host's agent.
    pub fn is_reachable(&self, host: &str) -> bool {
        let outages = || self.outages.iter().filter(|outage| outage.host == host);
        let is_shut_out = |block: &Outage| {
            block.harm == Harm::NoConnect
                && block.until.is_infinite()
                && outages().any(|it| it.disconnects_controller() && it.until > block.from)
        };
        self.is_awake(host)
            && !self.harms(host).any(|harm| *harm == Harm::Cut)
            && !outages().any(is_shut_out)
    }

    /// Whether a fault is about to fire, or to heal.
    pub fn has_pending_fault(&self) -> bool {
        self.faults.iter().any(|fault| fault.pending)
    }

    /// Whether every agent that is awake says that nothing is on the move.
    pub fn is_settled(&self, fleet: &Fleet) -> bool {
        let at_rest =
            |vm: &Vm| matches!(vm.state, VmState::Running | VmState::Held | VmState::Failed);
        fleet.hosts.iter().filter(|host| self.is_awake(&host.name)).all(|host| {
            self.reports.get(&host.name).is_some_and(|report| {
                report.vms.iter().all(at_rest)
                    && report.migrations.iter().all(|m| m.phase.is_over())
            })
        })
    }

    /// The copy of a VM that runs now.
    pub fn running(&self, vm: &str) -> Option<&Copy> {
        self.vms.get(vm)?.running()
    }
}

impl Outage {
    /// Whether the controller may need a new connection to the host afterwards. This says nothing
    /// of a migration's connections, which must outlast any silence within the postcopy timeout.
    fn disconnects_controller(&self) -> bool {
        /// The controller drops a connection that is silent for 3 s, and TCP's backoff lengthens a
        /// silence.
        const SURVIVABLE: Seconds = 2.0;
        match self.harm {
            Harm::Crashed | Harm::SwitchedOff | Harm::AgentDown | Harm::Reset => true,
            Harm::Frozen | Harm::Cut | Harm::DropLarge => self.until - self.from > SURVIVABLE,
            Harm::NoConnect | Harm::Slowed | Harm::Full | Harm::GuestKilled(_) => false,
        }
    }
}

impl VmHistory {
    /// The copy that runs now.
    pub fn running(&self) -> Option<&Copy> {
        self.copies.iter().rfind(|copy| copy.runs_at(f64::INFINITY))
    }

    /// The copies that ever ran, oldest first.
    pub fn lineage(&self) -> impl DoubleEndedIterator<Item = &Copy> {
        self.copies.iter().filter(|copy| copy.turns().next().is_some())
    }

    /// The copy that was launched to receive an attempt.
    pub fn receiver(&self, attempt: &Attempt) -> Option<&Copy> {
        let (host, started) = (&attempt.view().destination, attempt.at(Milestone::Started)?);
        let mut launched = self.copies.iter().skip(1);
        launched.rfind(|copy| copy.hello.host == *host && copy.hello.at <= started)
    }

    /// The attempt that brought a copy, unless it booted where it is.
    pub fn arrival(&self, copy: &Copy) -> Option<&Attempt> {
        let received =
            |attempt: &&Attempt| self.receiver(attempt).is_some_and(|it| std::ptr::eq(it, copy));
        self.attempts.iter().find(received)
    }

    /// What all its copies told, in order of time.
    pub fn events(&self) -> Vec<&(Seconds, Event)> {
        let mut events: Vec<_> = self.copies.iter().flat_map(|copy| &copy.events).collect();
        events.sort_by(|a, b| a.0.total_cmp(&b.0));
        events
    }
}

impl Copy {
    /// When the copy first reported `event`.
    pub fn told(&self, event: &Event) -> Option<Seconds> {
        self.events.iter().find(|(_, told)| told == event).map(|&(at, _)| at)
    }

    /// The turns in which it ran, and when each began.
    pub fn turns(&self) -> impl Iterator<Item = (Seconds, u64)> {
        self.events.iter().filter_map(|(at, event)| match event {
            Event::Running { turn } => Some((*at, *turn)),
            _ => None,
        })
    }

    /// When it was last paused.
    pub fn last_pause(&self) -> Option<Seconds> {
        self.events
            .iter()
            .rfind(|(_, event)| matches!(event, Event::Paused { .. }))
            .map(|&(at, _)| at)
    }

    /// How many pages its latest check read.
    pub fn pages_checked(&self) -> Option<u64> {
        self.events.iter().rev().find_map(|(_, event)| match event {
            Event::Checked { pages } => Some(*pages),
            _ => None,
        })
    }

    /// Whether it had been started and neither paused nor found gone, at that moment.
    pub fn runs_at(&self, moment: Seconds) -> bool {
        let mut told = self.events.iter().rev().filter(|(at, _)| *at <= moment);
        let running = told.find_map(|(_, event)| match event {
            Event::Running { .. } => Some(true),
            Event::Paused { .. } => Some(false),
            _ => None,
        });
        running == Some(true) && self.exited.is_none_or(|exited| exited > moment)
    }
}

impl Attempt {
    /// The views that there are: at least one.
    pub fn views(&self) -> impl Iterator<Item = &Migration> {
        self.source.iter().chain(&self.destination)
    }

    /// Either view, for what both agree on.
    pub fn view(&self) -> &Migration {
        self.views().next().expect("an attempt is known from a view of it")
    }

    /// The migration's id.
    pub fn id(&self) -> MigrationId {
        self.view().id
    }

    /// When a milestone was first reached.
    pub fn at(&self, milestone: Milestone) -> Option<Seconds> {
        let times = self.marks.iter().filter(|mark| mark.0 == milestone);
        times.map(|mark| mark.1).reduce(f64::min)
    }

    fn record(&mut self, host: &str, migration: &Migration) {
        let view = if migration.source == host { &mut self.source } else { &mut self.destination };
        let known = view.replace(migration.clone()).map(|old| old.timeline).unwrap_or_default();
        for mark in migration.timeline.iter().filter(|mark| !known.contains(mark)) {
            self.marks.push((mark.milestone, clock::from_unix_us(mark.at_us)));
        }
        if migration.stats.peak_throttle_percent > 0 {
            self.throttled.get_or_insert_with(clock::now);
        }
        if migration.phase == Phase::Completed {
            let ended = migration.timeline.iter().find(|mark| mark.milestone == Milestone::Ended);
            let ended = ended.map_or_else(clock::now, |mark| clock::from_unix_us(mark.at_us));
            self.completed = Some(self.completed.map_or(ended, |first| first.min(ended)));
        }
    }
}
