//! What happens to a domain's move: kills, cuts and `virsh` commands, each aimed at a step.

use std::fmt;

use anyhow::Result;
use decant_api::{Milestone, Postcopy};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::rig::Rig;
use crate::clock::{Seconds, sleep};
use crate::draw::{Generator, generator};
use crate::faults::{Snapshot, inject};
use crate::workload::Kind;

/// One fault of one move.
#[derive(Clone, Copy, Debug)]
pub struct Strike {
    /// What it does.
    pub action: Action,
    /// On which host.
    pub side: Side,
    /// The milestone that it waits for. `None` is the request.
    pub step: Option<Milestone>,
    /// How long after that.
    pub delay: Seconds,
    /// How long a kill or a cut lasts.
    pub length: Seconds,
}

/// What a strike does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// One of the lab's faults.
    Fault(Kind),
    /// `virsh resume`.
    Resume,
    /// `virsh destroy`.
    Destroy,
    /// `virsh migrate`, to a host that has no part in the move.
    Migrate,
}

/// One of a move's two hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs)]
pub enum Side {
    Source,
    Destination,
}

/// One move, and all that happens to it.
#[derive(Clone, Debug)]
pub struct Trial {
    /// Whether it may use postcopy.
    pub postcopy: Postcopy,
    /// Its faults.
    pub strikes: Vec<Strike>,
}

/// The hosts of one move, and one other.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub source: &'static str,
    pub destination: &'static str,
    pub third: &'static str,
}

/// Each step, and about how long it takes until the next.
const STEPS: [(Option<Milestone>, Seconds); 8] = [
    // Begin, Prepare, and the injection of a userfaultfd at both ends.
    (None, 1.0),
    (Some(Milestone::Copying), 0.5),
    // Suspending, saving the devices and loading them: twice as likely as the others.
    (Some(Milestone::Paused), 0.03),
    (Some(Milestone::Paused), 0.1),
    // Finish, and resuming.
    (Some(Milestone::Committed), 0.03),
    (Some(Milestone::Resumed), 0.02),
    (Some(Milestone::Resumed), 0.3),
    // Confirm, and moving the definition.
    (Some(Milestone::Ended), 0.2),
];

const ACTIONS: [(Action, u8); 8] = [
    (Action::Fault(Kind::AgentCrash), 30),
    (Action::Fault(Kind::LibvirtdCrash), 30),
    (Action::Fault(Kind::Cut), 12),
    (Action::Fault(Kind::Reset), 6),
    (Action::Fault(Kind::ControllerCrash), 4),
    (Action::Resume, 10),
    (Action::Migrate, 4),
    (Action::Destroy, 4),
];

impl Trial {
    /// The same seed gives the same trials.
    pub fn draw_many(seed: u64, count: u64) -> Vec<Self> {
        (0..count).map(|number| Self::draw(&mut generator([seed, number]))).collect()
    }

    /// One strike, or in a third of the moves two, of which half aim at the same step.
    fn draw(random: &mut Generator) -> Self {
        let postcopy = [Postcopy::Force, Postcopy::Force, Postcopy::Auto, Postcopy::Never];
        let mut step = *STEPS.choose(random).expect("there are some");
        let mut strikes = vec![Strike::draw(step, random)];
        if random.random_ratio(1, 3) {
            if random.random() {
                step = *STEPS.choose(random).expect("there are some");
            }
            strikes.push(Strike::draw(step, random));
        }
        Self { postcopy: *postcopy.choose(random).expect("there are some"), strikes }
    }

    pub(super) fn has(&self, action: Action) -> bool {
        self.strikes.iter().any(|strike| strike.action == action)
    }
}

impl Strike {
    fn draw((step, span): (Option<Milestone>, Seconds), random: &mut Generator) -> Self {
        Self {
            action: ACTIONS.choose_weighted(random, |it| it.1).expect("there are some").0,
            side: if random.random() { Side::Source } else { Side::Destination },
            step,
            delay: random.random_range(0.0..span),
            length: random.random_range(0.0..1.5),
        }
    }

    /// Returns once it is over, with whether it had an effect. libvirt refuses most commands.
    pub(super) fn fire(&self, rig: &Rig, name: &str, route: Route) -> Result<bool> {
        let host = if self.side == Side::Source { route.source } else { route.destination };
        Ok(match self.action {
            Action::Fault(kind) => {
                let host = rig.testbed.host(host);
                let injected = inject(&rig.testbed, kind, host, Snapshot::default())?;
                sleep(self.length);
                (injected.heal)()?;
                injected.acted
            }
            Action::Resume => rig.virsh(host, &format!("resume {name}")).is_ok(),
            Action::Destroy => rig.virsh(host, &format!("destroy {name}")).is_ok(),
            Action::Migrate => rig.migrate_natively(name, host, route.third).is_ok(),
        })
    }
}

impl fmt::Display for Strike {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.action {
            Action::Fault(kind) => write!(f, "{kind:?} for {:.1} s", self.length),
            command => write!(f, "virsh {command:?}"),
        }?;
        write!(f, " on the {:?} {:.0} ms after ", self.side, self.delay * 1e3)?;
        match self.step {
            Some(milestone) => write!(f, "{milestone:?}"),
            None => f.write_str("the request"),
        }
    }
}
