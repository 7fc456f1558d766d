//! Promises 3 and 4: a VM may be lost only with a host that it depended on.
//!
//! A VM always depends on the host where it last ran. From the moment that a destination has loaded
//! its state until the migration completes, it depends on both. Before that moment no commit can
//! have been made, so nothing that happens to the destination is an excuse.

use std::ops::Range;

use decant_api::{FailureKind, VmOutcome};

use super::Violation;
use super::silence::{GAP, gaps, merge, outages, silences};
use crate::clock::Seconds;
use crate::guest::wire::Event;
use crate::history::{Copy, Harm, History, Outage, VmHistory};
use crate::workload::{Fleet, Kind};

/// How long after the postcopy timeout a guest may take to be killed and found gone. Of that, 6 s are for
/// a source that is on its way back.
const KILLING: Seconds = 11.0;

/// How long a guest may take to be killed and found gone, once its source is back from a reboot.
const KILLING_ON_EVIDENCE: Seconds = 8.0;

/// What a change of leader may add to that, besides the fault itself: the takeover, the part of the count
/// that was not stored yet, and the source's time to be heard.
const CHANGE_OF_LEADER: Seconds = 14.0;

/// How long a guest may outlive its source.
pub(super) fn longest_silence(fleet: &Fleet) -> Seconds {
    fleet.postcopy_timeout() + KILLING
}

/// How long a guest that has had a fatal signal may take to be found gone.
const DYING: Seconds = 0.5;

/// A time in which a VM needs two hosts.
struct Handover<'a> {
    /// The source, then the destination.
    hosts: [&'a str; 2],
    span: Range<Seconds>,
}

/// The violation, if a VM no longer runs and no fault excuses that.
pub fn loss(fleet: &Fleet, history: &History, name: &str) -> Option<Violation> {
    let vm = history.vms.get(name).filter(|vm| vm.running().is_none())?;
    let last = vm.lineage().next_back()?;
    let life = last.hello.at..last.exited.unwrap_or(f64::INFINITY);
    let handovers = [arrival(vm, last), departure(vm, last)];
    let needs = |outage: &Outage| {
        let in_handover = |it: &Handover| {
            // A crash is noted before its signals land, and a state may still be loaded in between.
            let was_landing = outage.harm == Harm::Crashed
                && (outage.from..outage.from + DYING).contains(&it.span.start)
                && it.span.start < outage.until;
            it.hosts.contains(&&*outage.host) && (it.span.contains(&outage.from) || was_landing)
        };
        (outage.host == last.hello.host && life.contains(&outage.from))
            || handovers.iter().flatten().any(in_handover)
    };
    let mut blows = history.outages.iter().filter(|outage| needs(outage));
    let struck = blows.clone().any(|outage| match &outage.harm {
        Harm::Crashed => true,
        Harm::GuestKilled(victim) => victim == name,
        Harm::Frozen => outage.host == last.hello.host && outage.until.is_infinite(),
        _ => false,
    });
    if is_thrown_away(history, vm, last, name) {
        let detail = format!("its only copy, on {}, was thrown away", last.hello.host);
        return Some(Violation::new(3, name, detail));
    }
    let [arrival, departure] = &handovers;
    let outlasts_grace = |silence: Seconds| silence >= fleet.postcopy_timeout();
    if struck
        || starved(fleet, history, vm, last)
        || arrival.iter().any(|it| outlasts_grace(silence_at_destination(fleet, history, it)))
        || departure.iter().any(|it| outlasts_grace(silence_at_source(fleet, history, it)))
    {
        return None;
    }
    let (host, state) = (&last.hello.host, if last.exited.is_some() { "dead" } else { "paused" });
    Some(match blows.find(|outage| outage.harm == Harm::SwitchedOff) {
        Some(off) => Violation::new(
            7,
            name,
            format!("it still needed {}, which was called drained", off.host),
        ),
        None => {
            let promise = if handovers.iter().any(Option::is_some) { 4 } else { 3 };
            Violation::new(
                promise,
                name,
                format!("it is {state} on {host}, though no host that it needed was lost"),
            )
        }
    })
}

/// Whether the guest died of touching a hole while its tmpfs was full, as it would with no
/// migration.
/// An engine that gives the guest up for lack of room has no such excuse.
fn starved(fleet: &Fleet, history: &History, vm: &VmHistory, last: &Copy) -> bool {
    let may_have_holes = fleet.vm(&last.hello.vm).is_some_and(|vm| {
        vm.guest.zero_share > 0.0 || vm.guest.groups.iter().any(|group| group.zero > 0.0)
    });
    let was_full = history.outages.iter().any(|outage| {
        let span = outage.from..outage.until + DYING;
        outage.harm == Harm::Full
            && outage.host == last.hello.host
            && last.exited.is_some_and(|at| span.contains(&at))
    });
    let failure =
        vm.arrival(last).and_then(|attempt| attempt.destination.as_ref()?.failure.as_ref());
    may_have_holes && was_full && failure.is_none_or(|it| it.kind == FailureKind::GuestExited)
}

/// An in-doubt outcome excuses keeping a copy paused, but not discarding the only copy.
fn is_thrown_away(history: &History, vm: &VmHistory, last: &Copy, name: &str) -> bool {
    let Some(exited) = last.exited.filter(|_| departure(vm, last).is_some()) else { return false };
    let killed = history.outages.iter().any(|outage| {
        let fatal = [Harm::Crashed, Harm::SwitchedOff, Harm::GuestKilled(name.into())]
            .contains(&outage.harm);
        fatal && outage.host == last.hello.host && (last.hello.at..exited).contains(&outage.from)
    });
    // A destination that had taken the commit cannot tell whether the guest ran before it died.
    let receiver = vm.attempts.last().and_then(|attempt| attempt.destination.as_ref());
    let given_up = receiver
        .and_then(|view| view.failure.as_ref())
        .is_some_and(|it| it.vm_outcome == VmOutcome::Lost);
    !killed && !given_up && !history.stopped.contains(name)
}

/// The violation, if a guest outlived a source that nobody heard by much more than the postcopy timeout,
/// or was not killed soon after its source was back from a reboot.
pub fn lingering(fleet: &Fleet, history: &History, name: &str) -> Option<Violation> {
    let vm = history.vms.get(name)?;
    let copy = vm.lineage().next_back()?;
    let handover =
        arrival(vm, copy).filter(|_| vm.arrival(copy).is_some_and(|it| it.completed.is_none()))?;
    let [source, destination] = handover.hosts;
    let span = handover.span;
    let blows = history.outages.iter().filter(|it| it.host == source && span.contains(&it.from));
    let mut blows = blows.filter(|it| matches!(it.harm, Harm::Crashed | Harm::Cut));
    // The timeout counts only while the controller is at work, and reaches a destination that is awake.
    let absences = [Harm::AgentDown, Harm::Frozen, Harm::Cut, Harm::NoConnect, Harm::Crashed];
    let mut blind = outages(history, &[destination], &absences);
    let leaderless = control_faults(fleet, history, Kind::is_of_control_plane);
    let lost_stores =
        control_faults(fleet, history, |it| matches!(it, Kind::StoreLoss | Kind::StoreRollback));
    let restarts = [blind.clone(), lost_stores.clone()].concat();
    blind.extend(leaderless.clone());
    let detail = blows.find_map(|blow| {
        let timeout = longest_silence(fleet);
        // The count is stored, so a new leader goes on with it. It never takes longer than a fresh one.
        let resumed = end_of_count(blow.from, timeout, &leaderless, &restarts);
        let timed_out = resumed.min(first_calm(&blind, blow.from, timeout) + timeout);
        let mut away = [blind.clone(), outages(history, &[source], &absences)].concat();
        let is_back = first_calm(&away, blow.until, KILLING_ON_EVIDENCE);
        // Only the leader that called the source drained has seen its reboot. So a switch-off is an excuse
        // only if that leader then failed before the kill was due, or the move's order had left the store.
        let is_forgotten = |off: &Range<Seconds>| {
            leaderless.iter().any(|it| it.start <= is_back && off.start < it.end)
                || lost_stores.iter().any(|it| it.start <= is_back && copy.hello.at < it.end)
        };
        let switched_off = outages(history, &[source], &[Harm::SwitchedOff]);
        away.extend(switched_off.into_iter().filter(is_forgotten));
        let is_back = first_calm(&away, is_back, KILLING_ON_EVIDENCE);
        if timed_out < span.end.min(blow.until) {
            Some(format!("it was not stopped within the postcopy timeout after {source} was lost"))
        } else if blow.harm == Harm::Crashed && is_back + KILLING_ON_EVIDENCE < span.end {
            Some(format!("it was not stopped when {source} came back from a reboot"))
        } else {
            None
        }
    });
    detail.map(|detail| Violation::new(4, name, detail))
}

/// When a count of `length` ends that begins at `from`, stands still in `pauses`, and begins anew after
/// `restarts`.
fn end_of_count(
    from: Seconds,
    length: Seconds,
    pauses: &[Range<Seconds>],
    restarts: &[Range<Seconds>],
) -> Seconds {
    let later = merge(pauses.to_vec()).into_iter().filter(|it| it.end + CHANGE_OF_LEADER > from);
    let end = later.fold(from + length, |end, it| match it.start < end {
        true => end + it.end + CHANGE_OF_LEADER - it.start.max(from),
        false => end,
    });
    match restarts.iter().find(|it| it.start < end && it.end > from) {
        Some(restart) => end_of_count(restart.end, length, pauses, restarts),
        None => end,
    }
}

/// The first time since `from` after which none of the `spans` comes for `length`. One that begins later
/// than that excuses nothing.
fn first_calm(spans: &[Range<Seconds>], from: Seconds, length: Seconds) -> Seconds {
    let mut spans = spans.to_vec();
    spans.sort_by(|a, b| a.start.total_cmp(&b.start));
    spans
        .iter()
        .fold(from, |since, it| if it.start < since + length { since.max(it.end) } else { since })
}

/// When the control plane had a fault of a kind that `counts`.
fn control_faults(
    fleet: &Fleet,
    history: &History,
    counts: fn(Kind) -> bool,
) -> Vec<Range<Seconds>> {
    let faults = fleet.faults.iter().zip(&history.faults);
    let spans = faults.filter(|(fault, _)| counts(fault.kind)).filter_map(|(fault, state)| {
        let end = state.finished.filter(|_| fault.for_s.is_some());
        Some(state.fired?..end.unwrap_or(f64::INFINITY))
    });
    spans.collect()
}

fn arrival<'a>(vm: &'a VmHistory, copy: &'a Copy) -> Option<Handover<'a>> {
    let (source, loaded) = (vm.lineage().nth_back(1)?, copy.told(&Event::Loaded)?);
    let completed = vm.arrival(copy).and_then(|attempt| attempt.completed);
    let end = completed.or(copy.exited).unwrap_or(f64::INFINITY);
    // The source may be lost after it has saved the state and before the destination has loaded it.
    let start = source.last_pause().unwrap_or(loaded);
    Some(Handover { hosts: [&source.hello.host, &copy.hello.host], span: start..end })
}

fn departure<'a>(vm: &'a VmHistory, copy: &'a Copy) -> Option<Handover<'a>> {
    let paused = copy.last_pause().filter(|&paused| copy.turns().all(|(at, _)| at < paused))?;
    vm.copies.iter().rev().find_map(|successor| {
        let loaded = successor.told(&Event::Loaded).filter(|&loaded| loaded > paused)?;
        Some(Handover {
            hosts: [&copy.hello.host, &successor.hello.host],
            span: loaded..f64::INFINITY,
        })
    })
}

/// The longest silence, reaching into the handover, that could leave its source in doubt.
fn silence_at_source(fleet: &Fleet, history: &History, handover: &Handover) -> Seconds {
    let silences = silences(history, handover.hosts, fleet.postcopy_timeout());
    let reaching = silences.iter().filter(|it| it.end > handover.span.start);
    reaching.map(|silence| silence.end - silence.start).fold(0.0, f64::max)
}

/// The longest silence that the destination's agent can have counted before its guest died, and in which
/// the controller could not reach the source's machine either.
/// Time in which the controller could not reach that agent is left out, since nobody counts it.
fn silence_at_destination(fleet: &Fleet, history: &History, handover: &Handover) -> Seconds {
    let Handover { hosts, span } = handover;
    let blind = outages(history, &[hosts[1]], &[Harm::AgentDown, Harm::Frozen, Harm::Cut]);
    let silences = silences(history, *hosts, fleet.postcopy_timeout());
    let unheard = unheard_by_controller(history, hosts[0]);
    let both = silences.iter().flat_map(|a| unheard.iter().map(move |b| (a, b)));
    let counted = both.map(|(silence, unheard)| {
        let start = silence.start.max(unheard.start).max(span.start);
        gaps(start..silence.end.min(unheard.end).min(span.end), blind.clone()).iter().sum()
    });
    counted.fold(0.0, f64::max)
}

/// When nothing answered the controller at a host's address. A block on new connections counts only once
/// another fault has disturbed the connection that the controller had.
fn unheard_by_controller(history: &History, host: &str) -> Vec<Range<Seconds>> {
    let of_host = |harms: &[Harm]| outages(history, &[host], harms);
    let blows = of_host(&[Harm::AgentDown, Harm::Frozen, Harm::Cut, Harm::Reset, Harm::DropLarge]);
    let shut_out = of_host(&[Harm::NoConnect]).into_iter().filter_map(|block| {
        let during = blows.iter().filter(|it| it.start < block.end && block.start < it.end + GAP);
        Some(during.map(|it| it.start).reduce(f64::min)?.max(block.start)..block.end)
    });
    merge(shut_out.chain(of_host(&[Harm::Cut])).collect())
}
