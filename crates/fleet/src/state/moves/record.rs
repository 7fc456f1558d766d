//! A migration, pieced together from what its two hosts say.

use std::time::Duration;

use decant_api::{
    Failure, FailureKind, Mark, Migration, Milestone, Phase, Stats, VmOutcome, WarningKind,
};
use decant_core::timeout::SourceWatch;

use super::downtime;
use crate::state::hosts::last_words::{LastView, Testimony};
use crate::state::intent::{Outcome, Summary, final_phase};

/// The postcopy timeout's count is stored in steps of so many seconds.
const UNHEARD_STEP_S: u64 = 2;

/// What the controller knows of one migration.
#[derive(Debug)]
pub(in crate::state) struct MoveRecord {
    /// The migration as it was ordered, or first reported. Only what never changes is read from this.
    pub attempt: Migration,
    pub source: Option<Migration>,
    pub destination: Option<Migration>,
    /// The store has had an order of the move in this term.
    pub ordered: bool,
    /// An earlier controller stored that, and saw no final outcome.
    pub was_ordered_earlier: bool,
    /// The move's end in doubt has given its event.
    pub is_doubt_told: bool,
    /// The planner chose the move, not an operator.
    pub planned: bool,
    pub redirect: Option<Redirect>,
    /// An operator has asked to cancel the move. It may take a while to end.
    pub is_cancelled: bool,
    /// Its source's drain was asked for after that, which overrules the cancel's backoff.
    pub is_drain_repeated: bool,
    /// The move has not measured its path's rate, and is expected to soon.
    pub is_probing: bool,
    /// Since when the move could have measured that rate.
    pub unmeasured_since_ms: Option<u64>,
    /// The order that starts the move is still being carried out.
    pub ordering: bool,
    /// Why that order failed.
    pub refusal: Option<Failure>,
    /// A host that has lost its records since the order, or has been removed.
    pub forgotten_by: Option<String>,
    /// The source's clock at its first report after the order had been carried out.
    pub answered_us: Option<u64>,
    /// See [`MoveOrder::resumed_us`](crate::state::MoveOrder::resumed_us).
    pub resumed_us: Option<u64>,
    /// The source lost both its records and its copy during the move.
    pub source_lost: bool,
    /// An operator has vouched that the destination is off for good.
    pub destination_removed: bool,
    /// The same of the source.
    pub source_removed: bool,
    pub watch: Watch,
    /// The final outcome. Once it is set, no report changes more than its figures.
    pub settled: Option<Outcome>,
    /// The highest [`Self::knowledge`] at which those figures were renewed. Only a higher one renews
    /// them again, so that no host can keep the store busy.
    pub renewed_at: usize,
    /// The outcome has yet to be passed to the backoff and the rollout.
    pub outcome_pending: bool,
    /// Counts the attempts that this controller has heard of.
    pub number: u64,
    /// See [`Age::begun`](crate::state::intent::Age::begun).
    pub begun: u64,
}

/// Why the controller wants a move cancelled, to send its VM elsewhere.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(in crate::state) enum Redirect {
    #[error("the controller cancelled it, to send the VM down a faster path")]
    SlowPath,
    #[error("the controller cancelled it, to send the VM to a host that answers")]
    SilentHost,
    #[error("the controller cancelled it, since its destination has scheduled a shutdown")]
    ScheduledShutdown,
}

/// The controller's watch over the source of one paused postcopy.
#[derive(Debug, Default)]
pub(in crate::state) struct Watch {
    pub timer: SourceWatch,
    /// The source's machine has answered a probe since the last reading.
    pub has_answered: bool,
    pub read_ms: Option<u64>,
}

impl MoveRecord {
    /// Merges the two hosts' views. An unreachable host's last report cannot overrule the other's
    /// report that the move has ended.
    pub fn merged(&self, is_reachable: impl Fn(&str) -> bool) -> Migration {
        let (phase, failure) = self.outcome(is_reachable);
        let views = || self.source.iter().chain(&self.destination);
        let mut merged = views().next().unwrap_or(&self.attempt).clone();
        (merged.phase, merged.failure) = (phase.shown_for(merged.engine), failure);
        merged.resume_error = views().find_map(|view| view.resume_error.clone());
        merged.warning = views().find_map(|view| view.warning.clone());
        merged.stalled_s = views().filter_map(|view| view.stalled_s).max();
        if let (Some(_), Some(destination)) = (&self.source, &self.destination) {
            let Stats {
                postcopy_us,
                remote_faults,
                fault_latency,
                stale_pages,
                refused_deltas,
                retainable_bytes,
                ..
            } = destination.stats;
            merged.stats = Stats {
                postcopy_us,
                remote_faults,
                fault_latency,
                stale_pages,
                refused_deltas,
                retainable_bytes,
                ..merged.stats
            };
            // A source that gives up stops counting, though its held copy goes on serving pages.
            let sources_failure = self.source.as_ref().and_then(|it| it.failure.as_ref());
            if phase == Phase::Completed && sources_failure.is_some() {
                (merged.stats.lacks_source_counts, merged.stats.remaining_bytes) = (true, 0);
                merged.timeline.retain(|mark| mark.milestone != Milestone::Ended);
            }
            for mark in &destination.timeline {
                if merged.timeline.iter().all(|known| known.milestone != mark.milestone) {
                    merged.timeline.push(*mark);
                }
            }
        }
        if let Some(at_us) = self.resumed_us.filter(|_| resumed_us(&merged).is_none()) {
            merged.timeline.push(Mark { milestone: Milestone::Resumed, at_us });
        }
        // A source forgets its moves when it reboots, and a destination counts no bytes.
        if let (None, Some(Outcome { summary: Some(stored), .. })) = (&self.source, &self.settled) {
            stored.restore(&mut merged);
        }
        merged.stats.downtime_us = self.downtime_us();
        merged.stats.is_downtime_bound = self.is_downtime_bound();
        let lacks_end = |view: &Option<Migration>| phase.is_over() && !has_ended(view);
        merged.stats.lacks_source_counts |= lacks_end(&self.source);
        merged.stats.lacks_destination_counts = lacks_end(&self.destination)
            || self.destination.as_ref().is_some_and(|it| it.stats.lacks_destination_counts);
        merged.timeline.retain(|mark| phase.is_over() || mark.milestone != Milestone::Ended);
        // The two hosts' clocks may differ, but milestones come in one order.
        merged.timeline.sort_by_key(|mark| mark.milestone as u8);
        merged
    }

    pub fn outcome(&self, is_reachable: impl Fn(&str) -> bool) -> (Phase, Option<Failure>) {
        let ended = |failure: Option<Failure>| (final_phase(failure.as_ref()), failure);
        if let Some(outcome) = &self.settled {
            return ended(outcome.failure.clone());
        }
        let phase = |view: &Option<Migration>| view.as_ref().map(|view| view.phase);
        let phases = [phase(&self.source), phase(&self.destination)];
        let unfinished = phases.into_iter().flatten().filter(|phase| !phase.is_over());
        let going = match unfinished.max_by_key(|&phase| phase as u8) {
            // A destination cannot tell that its source is waiting for the link.
            Some(Phase::Active) if phases[0] == Some(Phase::Queued) => Phase::Queued,
            furthest => furthest.unwrap_or(Phase::Setup),
        };
        let undecided = is_reachable(&self.attempt.destination)
            && phases[1].is_some_and(|phase| !phase.is_over());
        // A source that has not committed is about to settle any doubt, and to give its own cause.
        let uncommitted = is_reachable(&self.attempt.source)
            && matches!(
                phases[0],
                Some(Phase::Setup | Phase::Queued | Phase::Active | Phase::Handover)
            );
        if phases.contains(&Some(Phase::Completed)) {
            let unreported = self.ordering && phases.contains(&None);
            // The other host's next report is on its way, and brings the downtime.
            let is_early = match self.downtime() {
                None => uncommitted || undecided || unreported,
                Some((_, is_bound)) => is_bound && uncommitted,
            };
            return if is_early { (going, None) } else { ended(None) };
        }
        match self.failure() {
            _ if self.ordering => (going, None),
            Some(_) if uncommitted => (going, None),
            Some(failure) if failure.vm_outcome == VmOutcome::Stayed || !undecided => {
                ended(Some(failure))
            }
            _ => (going, None),
        }
    }

    /// The failure or else `None`, if the move has ended and is not in doubt.
    pub fn final_outcome(&self, is_reachable: impl Fn(&str) -> bool) -> Option<Option<Failure>> {
        let (phase, failure) = self.outcome(is_reachable);
        let is_certain = failure.as_ref().is_none_or(|it| it.vm_outcome != VmOutcome::InDoubt);
        (phase.is_over() && is_certain).then_some(failure)
    }

    /// What the store must keep, given which of the two hosts answer, and which list the move.
    pub fn testimony(&self, answers: [bool; 2], lists: [bool; 2]) -> Option<Testimony> {
        let last_view = |side: usize, view: &Option<Migration>| {
            let mut view = view.as_ref().filter(|_| !(answers[side] && lists[side]))?.clone();
            (view.stream_addresses, view.stats.rounds) = Default::default();
            Some(LastView { view, is_listed: lists[side] })
        };
        let testimony = Testimony {
            views: [last_view(0, &self.source), last_view(1, &self.destination)],
            refusal: self.refusal.clone(),
            forgotten_by: self.forgotten_by.clone(),
            source_lost: self.source_lost,
            source_removed: self.source_removed,
            destination_removed: self.destination_removed,
            unheard_s: self.watch.timer.unheard().as_secs() / UNHEARD_STEP_S * UNHEARD_STEP_S,
        };
        // Even an empty one says that both hosts took the order before they fell silent.
        let is_unreported = !self.ordering && answers == [false; 2];
        (is_unreported || testimony != Testimony::default()).then_some(testimony)
    }

    /// Takes up what an earlier leader has stored.
    pub fn inherit(&mut self, testimony: Testimony) {
        [self.source, self.destination] = testimony.views.map(|it| Some(it?.view));
        (self.refusal, self.forgotten_by) = (testimony.refusal, testimony.forgotten_by);
        (self.source_lost, self.source_removed) = (testimony.source_lost, testimony.source_removed);
        self.destination_removed = testimony.destination_removed;
        let unheard = Duration::from_secs(testimony.unheard_s);
        self.watch.timer = SourceWatch::resume(unheard, &self.attempt.parameters);
    }

    /// How many of these have been reported: the measured downtime, and each host's end.
    fn knowledge(&self) -> usize {
        let is_measured = self.source.as_ref().is_some_and(|it| it.stats.downtime_us.is_some());
        let facts = [is_measured, has_ended(&self.source), has_ended(&self.destination)];
        facts.into_iter().filter(|&it| it).count()
    }

    /// Gives the final outcome the figures that have come since one host's report settled it.
    /// Returns whether that has changed them.
    pub fn renew_figures(&mut self) -> bool {
        let is_newly_confirmed =
            self.settled.as_ref().is_some_and(|it| it.is_hearsay) && self.is_confirmed();
        if self.source.is_none() || self.knowledge() <= self.renewed_at && !is_newly_confirmed {
            return false;
        }
        let Some(old) = &self.settled else { return false };
        let summary = Some(Summary::of(&self.merged(|_| true)));
        let new = Outcome {
            summary,
            downtime_us: self.downtime_us(),
            is_downtime_bound: self.is_downtime_bound(),
            is_hearsay: self.is_hearsay(),
            lacks_definition: self.lacks_definition(),
            ..old.clone()
        };
        let has_changed = new != *old;
        (self.settled, self.renewed_at) = (Some(new), self.knowledge().max(self.renewed_at));
        has_changed
    }

    /// The final outcome, unless one host may have invented it.
    pub fn trusted_outcome(&self) -> Option<&Outcome> {
        self.settled.as_ref().filter(|_| !self.is_hearsay())
    }

    /// Whether the VM has arrived with its definition, or else never ran on the destination. `None` unless that is known.
    pub fn has_left_its_source(&self) -> Option<bool> {
        let stayed = || self.settled.as_ref()?.has_left_its_source().filter(|has_left| !has_left);
        let Some(destination) = &self.destination else { return stayed() };
        let was_sent = self.source.as_ref().is_some_and(|view| view.phase == Phase::Completed);
        match destination.failure.as_ref().map(|failure| failure.vm_outcome) {
            None if destination.phase == Phase::Completed => {
                (!self.lacks_definition()).then_some(true)
            }
            Some(VmOutcome::Stayed) if !was_sent => Some(false),
            Some(VmOutcome::InDoubt) => stayed(),
            _ => None,
        }
    }

    /// Whether the destination's libvirt has refused the domain's definition, so that only the source has one.
    pub fn lacks_definition(&self) -> bool {
        let mut warnings = self.source.iter().chain(&self.destination).flat_map(|it| &it.warning);
        warnings.any(|it| it.kind == WarningKind::NotDefined)
            || self.settled.as_ref().is_some_and(|it| it.lacks_definition)
    }

    /// Whether either host has said that the guest ran on the destination.
    pub fn has_resumed(&self) -> bool {
        self.resumed_us.is_some() || self.source.as_ref().is_some_and(Migration::has_resumed)
    }

    /// Whether the source's copy is known to be one that must never run again.
    pub fn is_source_stale(&self) -> bool {
        let is_gone = |it: &Outcome| it.vm_outcome() != Some(VmOutcome::Stayed);
        self.trusted_outcome().map_or_else(|| self.has_resumed(), is_gone)
    }

    /// The downtime: the source's measurement, unless there is none or it [is late](downtime::is_late).
    /// Then it is an upper bound.
    pub fn downtime_us(&self) -> Option<u64> {
        self.downtime().map(|(us, _)| us)
    }

    pub fn is_downtime_bound(&self) -> bool {
        self.downtime().is_some_and(|(_, is_bound)| is_bound)
    }

    fn downtime(&self) -> Option<(u64, bool)> {
        let views = self.source.as_ref().zip(self.destination.as_ref());
        let bound = views.and_then(|(from, to)| Some((downtime::most_us(from, to)?, true)));
        let stored = (self.settled.as_ref())
            .and_then(|outcome| Some((outcome.downtime_us?, outcome.is_downtime_bound)));
        let Some(measured) = self.source.as_ref().and_then(|view| view.stats.downtime_us) else {
            return stored.or(bound);
        };
        // Once the destination has forgotten the move, only the store knows better.
        let most = if views.is_some() { bound } else { stored };
        most.filter(|&(most_us, _)| downtime::is_late(measured, most_us))
            .or(Some((measured, false)))
    }

    /// Whether the source says that the guest has yet to be paused.
    pub fn is_in_precopy(&self) -> bool {
        let phase = self.source.as_ref().map(|view| view.phase);
        matches!(phase, Some(Phase::Setup | Phase::Queued | Phase::Active))
    }

    pub fn involves(&self, host: &str) -> bool {
        host == self.attempt.source || host == self.attempt.destination
    }

    /// Whether some controller ordered the move, or had it from both hosts. One host could invent it.
    pub fn is_confirmed(&self) -> bool {
        self.ordered
            || self.source.is_some() && self.destination.is_some()
            || self.settled.as_ref().is_some_and(|it| !it.is_hearsay)
    }

    /// Whether the move rests on one host's word.
    pub fn is_hearsay(&self) -> bool {
        !self.is_confirmed()
    }

    /// Whether the VM may run on the destination, which has not said how the move ended.
    pub fn may_have_arrived_unseen(&self) -> bool {
        let has_told = self.destination.as_ref().is_some_and(|view| view.phase.is_over());
        !has_told && !self.destination_removed
    }

    /// Merges the failures: the cause from the host that saw it first, and the VM's outcome from
    /// the host that can be sure of it.
    fn failure(&self) -> Option<Failure> {
        let account = |view: &Option<Migration>, host: &String| {
            Some(by_host(host, view.as_ref()?.failure.as_ref()?))
        };
        let source = account(&self.source, &self.attempt.source);
        let destination = account(&self.destination, &self.attempt.destination);
        let never_ran = destination.as_ref().is_some_and(|it| it.vm_outcome == VmOutcome::Stayed);
        let taken_up = self.source.is_some() && source.is_none();
        let refusal = self.refusal.clone().filter(|_| !taken_up);
        let vm_outcomes =
            [&refusal, &source, &destination].map(|it| it.as_ref().map(|it| it.vm_outcome));
        let vm_outcome = [VmOutcome::Lost, VmOutcome::Stayed, VmOutcome::InDoubt]
            .into_iter()
            .find(|&vm_outcome| vm_outcomes.contains(&Some(vm_outcome)));
        let Some(vm_outcome) = vm_outcome else {
            return Some(by_host(self.forgotten_by.as_ref()?, &lost_records()));
        };
        // The VM went down with its source only once the destination is known not to have it.
        let vm_outcome = if self.source_lost && never_ran { VmOutcome::Lost } else { vm_outcome };
        // A source that merely lost its peer knows less than the peer does, but only of the peer's
        // own failures. A cancel there only follows from what happened at the source.
        let knows_more =
            |it: &Failure| matches!(it.kind, FailureKind::Host | FailureKind::GuestExited);
        let overruled = source.as_ref().is_some_and(|it| it.kind == FailureKind::PeerLost)
            && destination.as_ref().is_some_and(|it| {
                knows_more(it) || self.source_lost && it.vm_outcome == VmOutcome::Lost
            });
        let cause = refusal.or(source.filter(|_| !overruled)).or(destination)?;
        if let Some(redirect) = self.redirect.filter(|_| cause.kind == FailureKind::Cancelled) {
            return Some(Failure { vm_outcome, message: redirect.to_string(), ..cause });
        }
        Some(Failure { vm_outcome, ..cause })
    }

    pub fn hosts(&self) -> [String; 2] {
        [self.attempt.source.clone(), self.attempt.destination.clone()]
    }

    /// Whether the destination waits for a source that is not coming. Ask only if the source
    /// answers.
    pub fn is_orphan(&self) -> bool {
        let vm_outcome =
            self.source.as_ref().and_then(|view| view.failure.as_ref()).map(|it| it.vm_outcome);
        match self.destination.as_ref().map(|view| view.phase) {
            _ if self.ordering => false,
            Some(Phase::Setup | Phase::Active) => self.source.is_none() || vm_outcome.is_some(),
            // Unless the source has resumed the guest, its commit may be on the way.
            Some(Phase::Handover) => vm_outcome == Some(VmOutcome::Stayed),
            _ => false,
        }
    }

    pub fn is_open(&self) -> bool {
        let mut views = self.source.iter().chain(&self.destination);
        self.ordering || self.outcome_pending || views.any(|view| !view.phase.is_over())
    }

    pub fn side(&mut self, host: &str) -> &mut Option<Migration> {
        if host == self.attempt.source { &mut self.source } else { &mut self.destination }
    }
}

/// The end of a move that its host has forgotten. It may have gone further than that last reported.
pub(super) fn lost_records() -> Failure {
    let message = "it lost its records, as in a reboot".into();
    Failure { kind: FailureKind::PeerLost, vm_outcome: VmOutcome::InDoubt, message }
}

/// When a view says that the guest was resumed on the destination.
pub(in crate::state) fn resumed_us(view: &Migration) -> Option<u64> {
    view.timeline.iter().find(|it| it.milestone == Milestone::Resumed).map(|it| it.at_us)
}

fn by_host(host: &str, failure: &Failure) -> Failure {
    Failure { message: format!("host `{host}`: {}", failure.message), ..*failure }
}

fn has_ended(view: &Option<Migration>) -> bool {
    view.as_ref().is_some_and(|view| view.phase.is_over())
}
