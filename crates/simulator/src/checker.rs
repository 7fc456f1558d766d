//! What the promises demand, given what the guest wrote, what the agents showed and which faults struck.
//!
//! A failure needs an excuse. The usual one is that pages had no way through until recently: an agent
//! was down or frozen, a VMM or disk hung, or no connection worked and none could be made. Once there has
//! been a way for [`RECOVERY`] with no new fault, nothing may fail for lack of one.
//!
//! That excuses no death. Only a silence as long as the whole postcopy timeout does, in which the destination
//! got no byte, and the controller, if it keeps the time, did not hear the source either.

use std::collections::BTreeSet;
use std::time::Duration;

use decant_api::{FailureKind, Phase, Postcopy, VmOutcome};
use decant_core::{Cause, MAX_CONNECTIONS, Status};
use decant_protocol::handover::source::Step;
use serde::Serialize;

use crate::event::{Side, Socket, Time, ms};
use crate::scenario::Scenario;

/// The longest that finding a working connection may take: an RTO, the timeouts of a ping and of a batch,
/// and a dial.
pub const RECOVERY: Duration = ms(8_000);

/// Two silences count as one if pages had a way between them for less than this.
pub const SILENCE_GAP: Duration = ms(3_000);

/// A promise that was broken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// Its number, from 1 to 8. A panic counts as 0.
    pub promise: u8,
    /// The seed that replays the run.
    pub seed: u64,
    /// What was seen.
    pub detail: String,
}

#[derive(Default)]
pub struct Checker {
    /// The first promise that was broken, and how.
    pub broken: Option<(u8, String)>,
    /// What the guest last wrote to each page, on whichever host.
    pub truth: Vec<u32>,
    pub allows_postcopy: bool,
    postcopy_timeout: Option<Duration>,
    is_timed_by_controller: bool,

    pub is_committed: bool,
    pub is_cancelled: bool,
    /// The first outcome that each side showed. `None` within is success.
    pub outcomes: [Option<Option<VmOutcome>>; 2],
    pub page_placed_at: Time,
    /// When the guest last touched a missing page, and the longest that it has waited for one.
    pub faulted_at: Time,
    pub longest_wait: Duration,
    pub source_heard_at: Time,
    /// When each side's agent last got any bytes.
    pub got_bytes_at: [Time; 2],
    /// For how long a leader that reached the destination has found nothing at the source's address.
    pub source_unheard_for: Duration,
    /// When the destination killed its copy, and when the controller resumed the source's.
    pub killed_at: Option<Time>,
    pub released_at: Option<Time>,

    /// When a fault last struck, or pages last had no way through.
    pub disturbed_at: Time,
    /// The latest silence: a time in which an agent was away, or no connection could carry pages.
    silence: Option<(Time, Time)>,
    /// The longest since a page last became final.
    longest_silence: Duration,
    /// Whether a side has lost its guest or its records to a fault.
    pub has_lost_data: [bool; 2],
    /// Whether a fault has killed its guest.
    pub has_lost_guest: [bool; 2],
    pub was_restarted: [bool; 2],
    pub was_rolled_back: [bool; 2],
    /// How things stood when each side decided to end, which may be long before it shows that.
    ends: [Option<End>; 2],
    /// Whether either agent has ever been restarted, or an operator has asked to cancel.
    pub may_stay: bool,
    /// The connections that the source has had, and that no fault has broken. Closing one is no excuse,
    /// unless that made room in a full session.
    pub usable: BTreeSet<Socket>,
    /// For each side: a session's first connections, and those on which it has seen a large frame arrive.
    proven: [BTreeSet<Socket>; 2],
}

#[derive(Clone, Copy, Default)]
struct End {
    was_disturbed: bool,
    /// For how long neither the destination nor a controller that keeps the time had heard the source.
    unheard: Duration,
    silence: Duration,
}

impl Checker {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            truth: scenario.first_ram(),
            allows_postcopy: scenario.parameters.postcopy != Postcopy::Never,
            postcopy_timeout: scenario.parameters.postcopy_timeout_ms.map(ms),
            is_timed_by_controller: scenario.is_timed_by_controller,
            may_stay: !scenario.formats_match,
            ..Self::default()
        }
    }

    pub fn violate(&mut self, promise: u8, detail: impl Into<String>) {
        self.broken.get_or_insert((promise, detail.into()));
    }

    pub fn on_joined(&mut self, socket: Socket, is_open: bool, is_replacement: bool) {
        self.usable.extend(is_open.then_some(socket));
        for proven in &mut self.proven {
            proven.extend((!is_replacement).then_some(socket));
        }
    }

    pub fn on_proven(&mut self, side: Side, socket: Socket) {
        self.proven[side as usize].insert(socket);
    }

    /// A side closes a connection that nothing has broken, out of the `session` that has just got one more.
    pub fn on_closed(&mut self, side: Side, socket: Socket, session: &[Socket]) {
        let is_proven = |socket| self.proven[side as usize].contains(socket);
        // The newest has yet to be tried, and the control connection is never closed.
        let unproven = session.iter().filter(|it| !is_proven(it)).count().saturating_sub(2);
        if session.len() <= MAX_CONNECTIONS {
            self.violate(8, format!("{side:?} closed a connection, though its session had room"));
        } else if is_proven(&socket) && unproven > 0 {
            self.violate(8, format!("{side:?} closed a connection that has carried pages"));
        }
        self.usable.remove(&socket);
    }

    pub fn on_silence(&mut self, now: Time) {
        let began = self.silence.filter(|it| now - it.1 < SILENCE_GAP).map_or(now, |it| it.0);
        self.silence = Some((began, now));
        self.longest_silence = self.longest_silence.max(now - began);
    }

    /// Each agent begins the postcopy timeout afresh.
    pub fn on_destination_restart(&mut self) {
        (self.silence, self.longest_silence) = (None, Duration::ZERO);
    }

    pub fn on_page_placed(&mut self, now: Time) {
        (self.page_placed_at, self.longest_silence) = (now, Duration::ZERO);
    }

    pub fn on_cancel(&mut self, is_accepted: bool) {
        self.may_stay = true;
        self.is_cancelled |= is_accepted;
    }

    pub fn on_source_step(&mut self, step: Step, is_throttling: bool) {
        self.is_committed |= step == Step::Committed;
        if step.is_over() && is_throttling {
            self.violate(3, "the move ended with its guest throttled");
        }
    }

    pub fn on_end(&mut self, side: Side, now: Time) {
        let was_disturbed = now - self.disturbed_at < RECOVERY;
        let mut unheard = now - self.got_bytes_at[Side::Destination as usize];
        if self.is_timed_by_controller {
            unheard = unheard.min(self.source_unheard_for);
        }
        let silence = self.longest_silence;
        self.ends[side as usize].get_or_insert(End { was_disturbed, unheard, silence });
    }

    pub fn on_status(&mut self, side: Side, status: &Status) {
        if !status.phase.is_over() || self.outcomes[side as usize].is_some() {
            return;
        }
        self.outcomes[side as usize] = Some(status.failure.as_ref().map(|failure| failure.0));
        if let Some((outcome, cause)) = &status.failure
            && !self.is_excused(side, *outcome, cause)
        {
            let promise = if *outcome == VmOutcome::Stayed { 8 } else { 4 };
            self.violate(promise, format!("{side:?} said {outcome:?} with no excuse: {cause}"));
        }
        if (status.phase == Phase::Completed) != status.failure.is_none() {
            self.violate(7, "the phase and the failure disagree");
        }
    }

    fn is_excused(&self, side: Side, outcome: VmOutcome, cause: &Cause) -> bool {
        let End { was_disturbed, unheard, silence } = self.ends[side as usize].unwrap_or_default();
        let has_peer_failed = self.outcomes[side.other() as usize].flatten().is_some();
        // An agent that dies between recording the end and showing it takes the cause with it.
        // So does one that dies between killing the guest and recording that.
        let may_be_timeout = cause.kind() == FailureKind::PeerLost
            || (self.was_restarted[side as usize]
                && matches!(cause, Cause::Restarted | Cause::GuestExited));
        match (side, outcome) {
            _ if self.has_lost_data.contains(&true) => true,
            (_, VmOutcome::Stayed) => was_disturbed || self.may_stay || has_peer_failed,
            // The destination has answered for its own outcome.
            (Side::Source, _) if has_peer_failed => true,
            (Side::Source, VmOutcome::InDoubt) => may_be_timeout && was_disturbed,
            (Side::Source, VmOutcome::Lost) => false,
            (Side::Destination, VmOutcome::InDoubt) => self.was_rolled_back[side as usize],
            (Side::Destination, VmOutcome::Lost) => {
                let has_waited = |timeout| unheard > timeout;
                // Promise 4: a shorter silence costs only time. It is sampled every 100 ms.
                let was_silent = |timeout| !silence.is_zero() && silence + ms(200) >= timeout;
                may_be_timeout
                    && self.postcopy_timeout.is_some_and(has_waited)
                    && self.postcopy_timeout.is_some_and(was_silent)
            }
        }
    }
}
