//! The world as `stateright` sees it, less the orders of events that cannot differ in effect.

use std::collections::BTreeSet;

use decant_protocol::handover::{destination as there, source as here};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::host::Duty;
use crate::promises::{PROMISES, RARE};
use crate::scenario::Scenario;
use crate::wire::Packet;
use crate::world::{Action, World};
use crate::{destination, outbox, source};

/// Searches until the states run out or one of `promises` is broken. Breadth first, so that the way
/// there is short.
pub fn search(scenario: Scenario, promises: BTreeSet<&'static str>) -> impl Checker<Scenario> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let until = HasDiscoveries::AnyOf(promises);
    scenario.checker().threads(threads).finish_when(until).spawn_bfs().join()
}

impl Model for Scenario {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend(world.actions(self));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.perform(self, action);
        while let Some(action) =
            next.progress(self).into_iter().find(|it| is_prompt(self, &next, it))
        {
            let rare = next.rare;
            next.perform(self, action);
            next.rare = rare.or(next.rare);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = PROMISES.map(|(name, check)| Property::always(name, check));
        let sometimes = RARE.iter().map(|&(name, check)| Property::sometimes(name, check));
        always.into_iter().chain(sometimes).collect()
    }
}

/// Whether `action` is taken as soon as it can be, because putting it off would show nothing new.
/// The simulation puts these off too.
fn is_prompt(scenario: &Scenario, world: &World, action: &Action) -> bool {
    let no_more_crashes = world.faults_left == 0 || !scenario.hosts_fail;
    match action {
        // Sending at once gives the oldest copy, which the wire can then hold for any time.
        Action::Outbox(outbox::Work::NextRound | outbox::Work::Send) => true,
        // Unless the agent dies first, telling late is a slow wire, and calling late a slow VMM.
        Action::Source(source::Work::Duty) => {
            no_more_crashes && world.source.duty() == Some(Duty::Tell)
        }
        Action::Destination(destination::Work::Duty) => {
            no_more_crashes && world.destination.duty() != Some(Duty::Act(there::Action::Kill))
        }
        Action::Deliver(packet) => is_spent(world, packet),
        _ => false,
    }
}

/// Whether `packet` will change nothing, whenever it arrives.
fn is_spent(world: &World, packet: &Packet) -> bool {
    match *packet {
        Packet::Placed(_, batch, _) => {
            let outbox = world.source.agent.as_ref().and_then(|agent| agent.outbox.clone());
            outbox.is_none_or(|mut outbox| outbox.backlog.on_ack(batch).is_none())
        }
        Packet::DestinationStep(peer) => {
            let ignores = |step: here::Step| step.on(here::Event::Heard(peer)) == (step, None);
            let mut ahead = here::Step::ALL.into_iter().filter(|step| step.is_over());
            world.source.idle_at() == Some(here::Step::Committed)
                && ignores(here::Step::Committed)
                && ahead.all(ignores)
        }
        Packet::Fetch(_) => false,
        _ if world.destination.is_done() => true,
        Packet::SourceStep(peer) => {
            let ignores = |step: there::Step| step.on(there::Event::Heard(peer)) == (step, None);
            there::Step::ALL.into_iter().all(ignores)
        }
        Packet::Pages(_) | Packet::State => false,
    }
}
