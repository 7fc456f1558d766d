//! What a migration cost one guest, from the guest's own events and meters.

use std::ops::Range;

use decant_api::Milestone;
use decant_memory::PAGE_BYTES;

use crate::clock::Seconds;
use crate::guest::wire::Event;
use crate::guest::{Meters, Schedule, Work};
use crate::history::VmHistory;
use crate::workload::{Guest, Since};

/// Work that is lost this long after a migration still counts against it.
const AFTERMATH: Seconds = 1.0;
/// A second begins this often, in the search for the worst.
const STEP: Seconds = 0.1;
/// A share of fewer operations a second than this would be mostly noise.
const LEAST_RATE: f64 = 1000.0;

/// One VM's meters, and what they read over time.
pub struct Readings {
    /// The meters.
    pub meters: Meters,
    /// Each group's counts at each of some moments, in order: at least one.
    pub samples: Vec<(Seconds, Vec<Work>)>,
    /// At those moments, the heartbeat's longest gap since the one before.
    pub gaps: Vec<(Seconds, Seconds)>,
}

impl Readings {
    /// By how much one of a group's counts grew in a span.
    fn growth(&self, group: usize, count: fn(&Work) -> f64, span: &Range<Seconds>) -> f64 {
        let at = |moment: Seconds| {
            let next = self.samples.partition_point(|(at, _)| *at < moment);
            let (t0, before) = &self.samples[next.saturating_sub(1)];
            let (t1, after) = &self.samples[next.min(self.samples.len() - 1)];
            let share = if t1 > t0 { (moment - t0) / (t1 - t0) } else { 0.0 };
            count(&before[group]) + (count(&after[group]) - count(&before[group])) * share
        };
        at(span.end) - at(span.start)
    }

    /// The first sample at or after a moment, or else the last.
    fn sample_at(&self, moment: Seconds) -> &(Seconds, Vec<Work>) {
        let next = self.samples.partition_point(|(at, _)| *at < moment);
        &self.samples[next.min(self.samples.len() - 1)]
    }

    fn span(&self) -> Range<Seconds> {
        self.samples[0].0..self.samples[self.samples.len() - 1].0
    }
}

/// The longest gap between the last access before a pause and the first after it.
pub fn longest_pause(vm: &VmHistory) -> Option<Seconds> {
    let mut paused = None;
    let gaps = vm.events().into_iter().filter_map(|(at, event)| match event {
        Event::Paused { last_access } => paused.replace(*last_access).and(None),
        Event::Accessed => paused.take().map(|last_access| at - last_access),
        _ => None,
    });
    gaps.reduce(f64::max)
}

/// Bytes of pages written a second, over all its precopies.
pub fn dirty_rate(vm: &VmHistory, readings: &Readings) -> Option<f64> {
    let precopies = vm.attempts.iter().filter_map(|attempt| {
        let end = attempt.at(Milestone::Paused).or(attempt.at(Milestone::Ended));
        Some(attempt.at(Milestone::Copying)?..end.unwrap_or(readings.span().end))
    });
    let (mut pages, mut time) = (0.0, 0.0);
    for precopy in precopies {
        let groups = 0..readings.samples[0].1.len();
        pages +=
            groups.map(|group| readings.growth(group, |work| work.written, &precopy)).sum::<f64>();
        time += precopy.end - precopy.start;
    }
    (time > 0.0).then(|| pages * PAGE_BYTES as f64 / time)
}

/// The seconds of work that its worst group lost to its migrations.
pub fn lost_work(
    guest: &Guest,
    vm: &VmHistory,
    readings: &Readings,
    drain_started: Seconds,
) -> Option<Seconds> {
    let spans = disturbed(vm, readings.span().end);
    let over_spans =
        |measure: &dyn Fn(&Range<Seconds>) -> f64| spans.iter().map(measure).reduce(|a, b| a + b);
    let losses = guest.groups.iter().enumerate().filter_map(|(index, group)| {
        if group.rate > 0.0 {
            return over_spans(&|span| readings.growth(index, |work| work.lost, span) / group.rate);
        }
        // An unpaced group is measured against its own pace, so it must have had one.
        let booted =
            vm.copies.first()?.told(&Event::Booted).filter(|_| group.since == Since::Boot)?;
        let schedule = Schedule::new(group, booted);
        let on =
            |span: &Range<Seconds>| schedule.worked_by(span.end) - schedule.worked_by(span.start);
        let done = |span: &Range<Seconds>| readings.growth(index, |work| work.done, span);
        let warmup = readings.span().start..drain_started;
        let pace = Some(done(&warmup) / on(&warmup)).filter(|pace| pace.is_normal())?;
        over_spans(&|span| (on(span) - done(span) / pace).max(0.0))
    });
    losses.reduce(f64::max)
}

/// Over the same time, how much longer a thread of its worst paced group spent in its operations
/// than as many took before the drain.
pub fn extra_busy(
    guest: &Guest,
    vm: &VmHistory,
    readings: &Readings,
    drain_started: Seconds,
) -> Option<Seconds> {
    let (spans, warmup) =
        (disturbed(vm, readings.span().end), readings.span().start..drain_started);
    let paced = guest.groups.iter().enumerate().filter(|(_, group)| group.rate > 0.0);
    let extras = paced.filter_map(|(index, group)| {
        let busy = |span: &Range<Seconds>| readings.growth(index, |work| work.busy, span);
        let done = |span: &Range<Seconds>| readings.growth(index, |work| work.done, span);
        // A group that did nothing before the drain has no cost to compare with.
        let usual_cost = Some(busy(&warmup) / done(&warmup)).filter(|cost| cost.is_normal())?;
        let extra = spans.iter().map(|span| busy(span) - done(span) * usual_cost);
        Some(extra.reduce(|a, b| a + b)?.max(0.0) / group.threads as f64)
    });
    extras.reduce(f64::max)
}

/// The heartbeat's longest gap, from the drain request until its last migration's aftermath is over.
pub fn longest_stall(
    vm: &VmHistory,
    readings: &Readings,
    drain_started: Seconds,
) -> Option<Seconds> {
    let span = exposed(vm, readings, drain_started)?;
    let end = readings.sample_at(span.end).0;
    let within = readings.gaps.iter().filter(|(at, _)| *at > span.start && *at <= end);
    within.map(|&(_, gap)| gap).reduce(f64::max)
}

/// Over the same time, the least share of its due operations that a paced group did in any second.
pub fn worst_second(
    guest: &Guest,
    vm: &VmHistory,
    readings: &Readings,
    drain_started: Seconds,
) -> Option<f64> {
    let span = exposed(vm, readings, drain_started)?;
    let starts = (0..).map(|step| span.start + f64::from(step) * STEP);
    let starts = starts.take_while(|start| start + 1.0 <= span.end);
    let shares = guest.groups.iter().enumerate().filter_map(|(index, group)| {
        let origin = match group.since {
            Since::Boot => vm.copies.first()?.told(&Event::Booted)?,
            Since::Resume => vm.lineage().nth(1)?.turns().next()?.0,
        };
        let schedule = Schedule::new(group, origin);
        // What was due is taken at the samples' own times, so nothing has to be interpolated.
        let share = |start: Seconds| {
            let [(from, before), (to, after)] =
                [start, start + 1.0].map(|at| readings.sample_at(at));
            let worked = schedule.worked_by(*to) - schedule.worked_by(*from);
            let (due, done) = (group.rate * worked, after[index].done - before[index].done);
            ((due / (to - from)).round() >= LEAST_RATE).then(|| (done / due).min(1.0))
        };
        starts.clone().filter_map(share).reduce(f64::min)
    });
    shares.reduce(f64::min)
}

fn exposed(vm: &VmHistory, readings: &Readings, drain_started: Seconds) -> Option<Range<Seconds>> {
    Some(drain_started..disturbed(vm, readings.span().end).last()?.end)
}

/// From the start of each migration until its aftermath is over, without overlaps.
fn disturbed(vm: &VmHistory, end_of_run: Seconds) -> Vec<Range<Seconds>> {
    let mut reached = 0.0;
    let spans = vm.attempts.iter().filter_map(|attempt| {
        let ends = attempt.marks.iter().filter(|mark| mark.0 == Milestone::Ended);
        let ended = ends.map(|mark| mark.1).reduce(f64::max).unwrap_or(end_of_run);
        let start = attempt.at(Milestone::Started)?.max(reached);
        reached = end_of_run.min(ended + AFTERMATH).max(start);
        Some(start..reached)
    });
    spans.collect()
}
