//! QEMU's own stream. Once begun it needs no agent, and pauses the guest whenever it has sent it all.

use decant_core::Carrier;
use decant_core::source::Input;
use decant_protocol::handover::source::Step;

use crate::host::Process;
use crate::promises::Rare;
use crate::scenario::Scenario;
use crate::source::SOME_CAUSE;
use crate::wire::Session;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stream {
    /// The engine is the carrier.
    None,
    Unstarted,
    Running,
    Over,
}

impl Stream {
    pub fn of(scenario: &Scenario) -> Self {
        if scenario.carrier == Carrier::Qemu { Self::Unstarted } else { Self::None }
    }

    pub fn abort(&mut self) {
        if *self != Self::None {
            *self = Self::Over;
        }
    }
}

impl World {
    pub fn stream_has_work(&self) -> bool {
        match self.source.stream {
            Stream::Unstarted => {
                self.source.step() == Some(Step::Precopy) && self.wire.session != Session::Down
            }
            stream => stream == Stream::Running,
        }
    }

    pub fn stream_works(&mut self) {
        let (here, there) = (&mut self.source, &mut self.destination);
        if here.stream == Stream::Unstarted {
            here.stream = Stream::Running;
            return;
        }
        here.stream = Stream::Over;
        let has_arrived = here.host.is_alive() && there.host.is_alive();
        if has_arrived {
            here.host.set(Process::Paused);
            there.host.ram.clone_from(&here.host.ram);
            there.finals.insert(there.finals.bounds());
            self.rare = match here.step() {
                None => Some(Rare::StreamEndedWithoutAgent),
                Some(step) => step.is_over().then_some(Rare::StreamEndedAfterTheEnd),
            };
        }
        if let Some(runner) = here.agent.runner_mut() {
            runner.report(if has_arrived { Input::Switchover } else { Input::Failed(SOME_CAUSE) });
        }
    }
}
