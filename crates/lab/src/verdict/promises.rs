//! Holds a history against the promises. What guests told is the truth; the API only makes claims.

use std::collections::BTreeMap;

use decant_api::{Milestone, Phase, Vm, VmOutcome, VmState};

use super::Violation;
use super::loss::{lingering, loss};
use super::progress::left_waiting;
use crate::guest::wire::Event;
use crate::history::{Attempt, History, VmHistory};
use crate::workload::Fleet;

/// Every promise that the history shows broken, once the running guests have checked their pages.
pub fn violations(fleet: &Fleet, history: &History) -> Vec<Violation> {
    let mut violations = Vec::new();
    for (name, vm) in &history.vms {
        let mut broken = |promise, detail| violations.push(Violation::new(promise, name, detail));
        wrong_pages(vm, &mut broken);
        second_copies(vm, &mut broken);
        false_drains(history, vm, &mut broken);
        for attempt in &vm.attempts {
            mismatched_pages(fleet, vm, attempt, &mut broken);
            false_outcomes(vm, attempt, &mut broken);
        }
        violations.extend(loss(fleet, history, name));
        violations.extend(lingering(fleet, history, name));
        violations.extend(left_waiting(fleet, history, name));
    }
    violations
}

fn wrong_pages(vm: &VmHistory, broken: &mut impl FnMut(u8, String)) {
    for copy in &vm.copies {
        for (_, event) in &copy.events {
            match event {
                Event::HoldsWrongPage(flaw) => broken(1, format!("on {}, {flaw}", copy.hello.host)),
                Event::SawWrongPage(flaw) => broken(2, format!("on {}, {flaw}", copy.hello.host)),
                _ => {}
            }
        }
    }
    if let Some(copy) = vm.running().filter(|copy| copy.pages_checked().is_none()) {
        broken(1, format!("on {}, it hangs when it reads its pages", copy.hello.host));
    }
}

fn second_copies(vm: &VmHistory, broken: &mut impl FnMut(u8, String)) {
    let mut taken = BTreeMap::new();
    for copy in &vm.copies {
        for (_, turn) in copy.turns() {
            if let Some(other) = taken.insert(turn, &copy.hello.host) {
                broken(
                    6,
                    format!("it went on from one pause both on {other} and on {}", copy.hello.host),
                );
            }
        }
    }
}

/// A copy that was already dead may be found so only later. Its loss is judged by itself.
fn false_drains(history: &History, vm: &VmHistory, broken: &mut impl FnMut(u8, String)) {
    for copy in &vm.copies {
        if let Some(&drained) = history.drained.get(&copy.hello.host)
            && copy.runs_at(drained)
            && copy.events.iter().any(|(at, _)| *at > drained)
        {
            broken(7, format!("it ran on {} when that was called drained", copy.hello.host));
        }
    }
}

fn mismatched_pages(
    fleet: &Fleet,
    vm: &VmHistory,
    attempt: &Attempt,
    broken: &mut impl FnMut(u8, String),
) {
    let (source, destination) = (&attempt.view().source, &attempt.view().destination);
    let mismatched = |name| fleet.host(name).map(|host| host.mismatched);
    let copied = attempt.at(Milestone::Copying).is_some()
        || vm.receiver(attempt).is_some_and(|copy| !copy.events.is_empty());
    if copied && mismatched(source) != mismatched(destination) {
        broken(5, format!("pages went from {source} to {destination}, whose features differ"));
    }
}

fn false_outcomes(vm: &VmHistory, attempt: &Attempt, broken: &mut impl FnMut(u8, String)) {
    let (id, receiver) = (attempt.id(), vm.receiver(attempt));
    let ran = receiver.is_some_and(|copy| copy.turns().next().is_some());
    if attempt.views().any(|view| view.phase == Phase::Completed) && !ran {
        broken(
            7,
            format!("migration {id} is called completed, but it never ran on the destination"),
        );
    }
    for failure in attempt.views().filter_map(|view| view.failure.as_ref()) {
        match failure.vm_outcome {
            VmOutcome::Stayed if ran => {
                broken(7, format!("it ran on the destination of {id}, which says `stayed`"))
            }
            VmOutcome::Lost if vm.running().is_some() => {
                broken(7, format!("it runs, though {id} says `lost`"))
            }
            _ => {}
        }
    }
}

/// Where the controller's list of VMs, at a time when nothing moves, is not the truth.
///
/// The controller cannot know about hosts that it cannot reach, but must not call their VMs dead.
pub fn untruths(fleet: &Fleet, history: &History, listed: &[Vm]) -> Vec<Violation> {
    let mut untruths = Vec::new();
    for name in fleet.vms.iter().map(|vm| &vm.name) {
        let Some(vm) = history.vms.get(name) else { continue };
        let mut broken = |promise, detail| untruths.push(Violation::new(promise, name, detail));
        let claim = listed.iter().find(|vm| vm.spec.name == *name).map(|vm| (&vm.host, vm.state));
        match vm.running().map(|copy| &copy.hello.host) {
            Some(host) if history.is_reachable(host) && claim != Some((host, VmState::Running)) => {
                broken(7, format!("it runs on {host}, but is listed as {claim:?}"));
            }
            Some(host) if matches!(claim, Some((_, VmState::Failed))) => {
                broken(7, format!("it runs on {host}, but is listed as failed"));
            }
            Some(_) => {}
            None => match claim {
                Some((_, VmState::Failed | VmState::Held)) => {}
                Some((host, state)) if history.is_reachable(host) => {
                    broken(4, format!("it runs nowhere, but is listed as {state:?} on {host}"));
                }
                None if !history.stopped.contains(name) => {
                    broken(4, "it is lost, but not listed as failed".into());
                }
                _ => {}
            },
        }
        let idle =
            vm.copies.iter().filter(|copy| copy.exited.is_none() && !copy.runs_at(f64::INFINITY));
        for host in idle.map(|copy| &copy.hello.host).filter(|host| history.is_awake(host)) {
            let mut entries = history.reports.get(host).into_iter().flat_map(|report| &report.vms);
            if !entries.any(|vm| vm.spec.name == *name && vm.state == VmState::Held) {
                broken(7, format!("{host} keeps a paused copy that it does not report"));
            }
        }
    }
    untruths
}
