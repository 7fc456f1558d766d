//! The world as `stateright` sees it, less the orders of events that cannot differ in effect.

use std::collections::BTreeSet;

use decant_core::recovery::Absence;
use decant_core::{destination as there, source as here};
use decant_protocol::handover::{destination as there_table, source as here_table};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::faults::Fault;
use crate::guard::Guard;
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
        actions.extend(world.actions(self).into_iter().filter(|it| !can_wait(world, it)));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.perform(self, action);
        while let Some(action) = (next.progress(self).into_iter())
            .find(|it| !can_wait(&next, it) && is_prompt(self, &next, it))
        {
            let rare = next.rare;
            next.perform(self, action);
            next.rare = rare.or(next.rare);
        }
        if next.faults_left == 0 {
            next.source.host.forget_history(&next.source.agent);
            next.destination.host.forget_history(&next.destination.agent);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = PROMISES.map(|(name, check)| Property::always(name, check));
        let sometimes = RARE.iter().map(|&(name, check)| Property::sometimes(name, check));
        always.into_iter().chain(sometimes).collect()
    }
}

/// Whether `action` is put off, because taking it now would show nothing new. The simulation takes any
/// action at any time.
fn can_wait(world: &World, action: &Action) -> bool {
    is_beside_a_record(world, action) || is_input_to_busy_runner(world, action)
}

/// Whether a host is about to record a step, and `action` is neither that, nor a crash, a cancellation
/// or the work of the VMM or the guard there.
///
/// Nothing else reads the record, so any other action could as well follow it. If the agent dies
/// instead, the peer's action could as well follow the crash, and the agent's own could have come before
/// the input that led to the step.
fn is_beside_a_record(world: &World, action: &Action) -> bool {
    use destination::Work as There;
    let here = world.source.agent.runner().and_then(|runner| runner.output.as_ref());
    let there = world.destination.agent.runner().and_then(|runner| runner.output.as_ref());
    match (here, there) {
        (Some(here::Output::Act(here::Action::Record(_))), _) => !matches!(
            action,
            Action::Source(source::Work::CarryOut(_) | source::Work::Vmm(_))
                | Action::Guard
                | Action::Fault(Fault::Source(_) | Fault::CancelAtSource | Fault::SourceStalls)
        ),
        (_, Some(there::Output::Act(there::Action::Record(_)))) => !matches!(
            action,
            Action::Destination(There::CarryOut(_) | There::Vmm(_) | There::KillWithProof)
                | Action::Fault(Fault::Destination(_) | Fault::CancelAtDestination)
        ),
        _ => false,
    }
}

/// Whether `action` gives an input to a handover whose runner is still carrying out outputs.
///
/// The input's own outputs would queue behind those, and a handover's state does not depend on how far
/// its runner has got. So giving the input after them has the same effect, and if the agent dies first,
/// it has none either way. Not so a cancellation, which is answered at once.
fn is_input_to_busy_runner(world: &World, action: &Action) -> bool {
    use {destination::Work as There, source::Work as Here};
    let is_source_busy = world.source.agent.runner().is_some_and(|it| it.output.is_some());
    let is_destination_busy =
        world.destination.agent.runner().is_some_and(|it| it.output.is_some());
    match action {
        Action::Source(Here::Report(_) | Here::Give(_) | Here::Connect | Here::NoticeCut)
        | Action::Fault(Fault::SourceSuffers(_) | Fault::FailOver) => is_source_busy,
        Action::Destination(There::Report(_) | There::Give(_))
        | Action::Fault(Fault::DestinationFails) => is_destination_busy,
        Action::Deliver(packet) | Action::Fault(Fault::Replay(packet)) if packet.is_handover() => {
            if packet.is_for_source() {
                is_source_busy
            } else {
                is_destination_busy
            }
        }
        _ => false,
    }
}

/// Whether `action` is taken as soon as it can be, because putting it off would show nothing new.
/// The simulation puts these off too.
fn is_prompt(scenario: &Scenario, world: &World, action: &Action) -> bool {
    use {destination::Work as There, source::Work as Here};
    let no_more_crashes = world.faults_left == 0 || !scenario.hosts_fail;
    match action {
        // A guard that finds the guest not its own only exits.
        Action::Guard => {
            world.source.guard == Guard::Watching
                && !world.guard_may_resume(scenario, Absence::Dead)
        }
        // Sending at once gives the oldest copy, which the wire can then hold for any time.
        Action::Outbox(outbox::Work::NextRound | outbox::Work::Send) => true,
        // Unless the agent dies first, recording late is a late input, and telling late a slow wire.
        Action::Source(Here::CarryOut(output)) => {
            use here::Output::{Act, Finish, Send};
            no_more_crashes || !matches!(output, Act(here::Action::Record(_)) | Send(_) | Finish(_))
        }
        // The other outputs leave nothing that outlives the agent, and calling late is a slow VMM.
        Action::Destination(There::CarryOut(output)) => {
            use there::Output::{Act, Tell};
            no_more_crashes || !matches!(output, Act(there::Action::Record(_)) | Tell(_))
        }
        // Restoring comes after the outcome, and only delays the runner's end.
        Action::Source(Here::Vmm(here::Action::RestoreGuest))
        | Action::Destination(There::Vmm(there::Action::RestoreGuest)) => true,
        // To the handover, a late answer is a slow VMM, and a late `Settled` a slow wire. Only the
        // simulation has a guest die between a call's effect and its answer.
        Action::Source(Here::Report(input)) => *input != here::Input::Released,
        Action::Destination(There::Report(_)) => true,
        Action::Deliver(packet) => is_spent(world, packet),
        _ => false,
    }
}

/// Whether `packet` will change nothing, whenever it arrives.
fn is_spent(world: &World, packet: &Packet) -> bool {
    let outbox = world.source.agent.runner().and_then(|runner| runner.outbox.as_ref());
    match *packet {
        Packet::Placed(_, batch, _) => {
            outbox.is_none_or(|outbox| outbox.backlog.clone().on_ack(batch).is_none())
        }
        Packet::Fetch(_) => outbox.is_none(),
        Packet::Offer(_) => false,
        Packet::DestinationStep(peer) => {
            use here_table::{Event, Step};
            let ignores = |step: Step| step.on(Event::Heard(peer)) == (step, None);
            let mut ahead = Step::ALL.into_iter().filter(|step| step.is_over());
            world.source.step().is_some_and(|step| step == Step::Committed || step.is_over())
                && ignores(Step::Committed)
                && ahead.all(ignores)
        }
        _ if world.destination.agent.is_idle() => true,
        Packet::SourceStep(peer) => {
            use there_table::{Event, Step};
            Step::ALL.into_iter().all(|step| step.on(Event::Heard(peer)) == (step, None))
        }
        Packet::Pages(_) | Packet::State | Packet::GaveUp => false,
    }
}
