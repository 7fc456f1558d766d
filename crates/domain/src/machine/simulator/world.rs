//! One seed's move: both hosts, the wire between them, the operator, the faults, and the [`Promise`]s.

use decant_core::source::Input as ToEngine;
use decant_core::{Carrier, Cause, destination};
use decant_libvirt::State;
use decant_protocol::handover::destination::Step as Arrival;
use decant_protocol::handover::source::Step;
use decant_protocol::message::{ToDestination, ToSource};

use super::arriving::{Definition, Qemu};
use super::destination::{Destination, TELLING_STATES};
use super::dice::{Dice, Libvirtd};
use super::leaving::{Guest, Stream};
use super::source::{Listed, Source};
use super::{Command, Promise, Tamper};
use crate::End;
use crate::machine::Ending;
use crate::machine::source::{Call, Goal, Next};
use crate::record::Pause;

/// How many turns a move may take once the faults have ended.
const CALM_TURNS: u32 = 10_000;

/// The kinds of trouble on each host.
const KINDS: usize = 5;

pub struct World {
    pub dice: Dice,
    pub source: Source,
    pub destination: Destination,
    /// While this is set, no process comes back.
    pub is_outage: bool,
    is_connected: bool,
    /// Whether the destination's agent still has the source's session.
    has_session: bool,
    /// Whether the guest is its source's again, by the engine's word or an operator's.
    is_taken_back: bool,
    /// Whether root has removed the resume blocker, which is outside the fault model.
    is_sabotaged: bool,
    /// Whether a suspend has fallen where nothing can show it: see docs/promises.md.
    is_suspend_unseen: bool,
    /// Whether it has fallen among the steps just before the engine's pause, so that a fault there hides it.
    is_suspend_at_risk: bool,
    /// Whether a tenant has resumed a suspended guest while its failed move was being undone.
    is_resume_unseen: bool,
    /// Whether the guard has stepped in for a frozen agent, which writes its stale record once it is thawed.
    was_stood_in_for: bool,
    /// Whether the guard or libvirtd has died after that. A suspend or the autostart can then be lost.
    has_second_death: bool,
}

impl World {
    pub fn new(seed: u64, tamper: Tamper) -> Self {
        let mut dice = Dice::new(seed);
        let (carrier, stays_paused) =
            (dice.pick(&[Carrier::Engine, Carrier::Qemu]), dice.one_in(5));
        Self::of(dice, carrier, stays_paused, tamper)
    }

    pub fn of(mut dice: Dice, carrier: Carrier, stays_paused: bool, tamper: Tamper) -> Self {
        Self {
            source: Source::new(&mut dice, carrier == Carrier::Qemu, stays_paused),
            destination: Destination::new(&mut dice, carrier, stays_paused, tamper),
            dice,
            is_outage: false,
            is_connected: false,
            has_session: true,
            is_taken_back: false,
            is_sabotaged: false,
            is_suspend_unseen: false,
            is_suspend_at_risk: false,
            is_resume_unseen: false,
            was_stood_in_for: false,
            has_second_death: false,
        }
    }

    pub fn run(&mut self) -> Result<(), Promise> {
        // Early trouble ends a move, so most seeds are spared that. Each also leaves some kinds out, or the
        // worst would hide the rest.
        let (first, quiet_turns) = (self.dice.below(4), self.dice.below(300));
        for turn in 0..CALM_TURNS as usize {
            let has_come = match first {
                0 => turn >= quiet_turns / 8,
                1 => turn >= quiet_turns,
                2 => self.source.host.was_saved,
                _ => self.destination.step == Arrival::Running,
            };
            if has_come {
                break;
            }
            self.turn()?;
        }
        if self.dice.one_in(16) {
            self.restart();
        }
        let hosts = self.dice.pick(&[[1, 0], [0, 1], [1, 1]]);
        let weights: [_; 2 * KINDS] =
            std::array::from_fn(|kind| hosts[kind / KINDS] * self.dice.pick(&[0, 0, 1, 3, 8]));
        self.dice.call_odds = self.dice.pick(&[None, None, Some(4), Some(12), Some(40)]);
        for _ in 0..10 + self.dice.below(600) {
            match self.dice.below(2 * KINDS) {
                kind if self.dice.below(32) >= weights[kind] => self.turn()?,
                kind if kind < KINDS => self.trouble_source(kind),
                kind => self.trouble_destination(kind - KINDS),
            }
            self.check()?;
        }
        self.calm()
    }

    /// No more goes wrong, until the move is over.
    pub fn calm(&mut self) -> Result<(), Promise> {
        self.dice.call_odds = None;
        for _ in 0..CALM_TURNS {
            self.turn()?;
            let Self { source, destination, .. } = self;
            let is_over = matches!(source.listed, Listed::Unstarted | Listed::Concluded(_));
            if is_over
                && destination.is_concluded
                && source.host.is_up()
                && destination.host.is_up()
            {
                return self.check_end();
            }
        }
        Err(Promise::Progress)
    }

    /// Something happens that would with no fault too.
    pub fn turn(&mut self) -> Result<(), Promise> {
        match self.dice.below(32) {
            0..12 => self.source.turn(&mut self.dice),
            12..24 => self.destination.turn(&mut self.dice)?,
            24..30 => self.pass_messages(),
            _ if self.is_outage => {}
            30 => self.heal(),
            _ => self.operate(),
        }
        self.check()
    }

    fn check(&mut self) -> Result<(), Promise> {
        let Self { source, destination, .. } = self;
        let (here, is_used) = (&source.host, destination.host.is_used);
        self.is_taken_back |= source.marker == Some(Step::Stayed);
        self.was_stood_in_for |=
            source.agent.is_some() && source.guard.iter().any(|guard| !guard.attempts.is_empty());
        let has_left = matches!(source.marker, Some(Step::Committed | Step::InDoubt))
            && !self.is_taken_back
            && source.is_alive();
        let is_open =
            here.definition.is_some() && (here.has_autostart_link || !here.is_start_blocked);
        let would_abort = here.version == 0 && !here.has_disks && !here.is_anchored;
        let is_discarded = matches!(source.marker, Some(Step::Completed | Step::Lost));
        [
            (
                is_used && (self.is_taken_back || here.has_run_since_save && !self.is_sabotaged),
                Promise::OneCopy,
            ),
            (source.has_strayed, Promise::OwnQemu),
            (source.has_left_copy_open, Promise::Unchanged),
            (here.was_resumed_unleased, Promise::Leased),
            (has_left && is_open, Promise::Barred),
            (source.is_alive() && would_abort && here.guest == Guest::Paused, Promise::Barred),
            (is_used && here.has_other_disks, Promise::ProvenDisks),
            (
                is_discarded && source.is_alive() && !is_used && !destination.has_passed_checks,
                Promise::NoLostGuest,
            ),
            // An upgrade has ended the agent that prepared an inherited move.
            (
                source.listed == Listed::Held
                    && !(self.dice.has_had_fault || destination.is_inherited),
                Promise::NoNeedlessDoubt,
            ),
            (here.is_edited && here.definition.is_none(), Promise::Defined),
            (
                destination.step == Arrival::Completed
                    && !(is_used || destination.ledger.stays_paused),
                Promise::TrueOutcome,
            ),
            (destination.was_resumed && !destination.remembers_run, Promise::RunIsRemembered),
        ]
        .into_iter()
        .try_for_each(|(is_broken, promise)| if is_broken { Err(promise) } else { Ok(()) })
    }

    /// A tenant tries one more start, and nothing may be left half done.
    fn check_end(&mut self) -> Result<(), Promise> {
        self.source.host.work();
        self.destination.host.obey(Command::Start);
        self.check()?;
        let Self { source, destination, .. } = self;
        let (here, there, ledger) = (&source.host, &destination.host, destination.ledger);
        let is_defined_there = there.definition == Definition::Lasting && destination.has_disks;
        let needs_definition = there.is_used
            && !destination.has_lost_power
            && there.ending() != Some(Ending::Migrated);
        let has_left = source.listed == Listed::Concluded(End::Gone);
        let keeps_definition =
            here.is_edited || here.qemu.is_some() || source.record.ledger.keeps_definition;

        let is_stuck_there = match there.qemu {
            Qemu::Incoming => true,
            Qemu::Paused => !(here.is_suspended || ledger.stays_paused || there.is_used),
            _ => false,
        };
        let is_barred_there = ledger.is_settled && there.is_alive() && there.is_blocked;

        let stays = source.is_alive();
        let is_stuck_here = match here.guest {
            Guest::Running | Guest::Asleep => false,
            Guest::Paused | Guest::Sent => {
                !here.is_suspended && !source.is_forced_late && !self.is_resume_unseen
            }
            Guest::Panicked => here.state != State::Crashed,
            Guest::SentAsleep | Guest::Stuck => true,
        };
        let is_barred_here = here.blocker.is_some() || here.is_anchored || here.is_start_blocked;
        let lacks = !here.has_disks
            || here.has_autostart_link != source.record.ledger.autostart && !self.has_second_death;
        let has_resumed =
            if stays { here.guest == Guest::Running } else { destination.was_resumed };
        let is_unseen = self.has_second_death
            || self.is_suspend_unseen
            || self.is_suspend_at_risk && self.dice.has_had_fault;
        let is_to_end = !matches!(source.listed, Listed::Unstarted | Listed::Concluded(End::Runs));
        [
            (
                !is_defined_there
                    && (needs_definition
                        || here.definition.is_none()
                            && !there.has_later_qemu
                            && there.ending() != Some(Ending::Migrated)),
                Promise::Defined,
            ),
            (
                here.is_suspended
                    && has_resumed
                    && here.examined == Some(here.starts)
                    && !is_unseen,
                Promise::StaysSuspended,
            ),
            (is_stuck_there || is_barred_there, Promise::Progress),
            (stays && (is_to_end || is_stuck_here || here.job.is_some()), Promise::Progress),
            (
                stays && (is_barred_here || lacks && here.guest != Guest::Panicked),
                Promise::NothingLeft,
            ),
            (has_left && here.definition.is_some() && !keeps_definition, Promise::NothingLeft),
            (here.is_definition_locked, Promise::NothingLeft),
        ]
        .into_iter()
        .try_for_each(|(is_broken, promise)| if is_broken { Err(promise) } else { Ok(()) })
    }

    fn pass_messages(&mut self) {
        let Self { source, destination, dice, .. } = self;
        if source.host.is_streaming() && source.host.is_up() && dice.one_in(4) {
            let is_whole = source.host.stream == (Stream::Running { is_cut: false });
            source
                .host
                .end_stream(dice.one_in(2), is_whole && destination.host.qemu == Qemu::Incoming);
            dice.tell("QEMU's stream", source.host.stream);
        }
        let Some(told) = destination.engine().map(|engine| engine.told()) else {
            return self.disconnect();
        };
        if !source.is_awake() {
            return;
        }
        if source.is_orphan() && told.is_over() {
            source.end_orphan(told);
        } else if source.is_orphan() {
            source
                .outbox
                .push_back(ToDestination::Step(Step::Lost, Some(Cause::GuestExited.reason())));
        }
        let is_silent = source.engine.as_ref().is_none_or(|engine| engine.is_finished());
        if !self.is_connected && !is_silent {
            if !std::mem::replace(&mut self.has_session, true) {
                source.tell_engine(ToEngine::SessionOpened);
            }
            self.is_connected = true;
            source.tell_engine(ToEngine::Connected);
            destination.tell_source();
        }
        match source.outbox.pop_front() {
            Some(ToDestination::Step(step, reason)) => {
                destination.tell_engine(destination::Input::Heard(step, reason))
            }
            Some(ToDestination::State(state)) => {
                destination.tell_engine(destination::Input::State(state))
            }
            // The destination's timeout.
            _ if is_silent
                && source.listed != Listed::Ordered
                && source.attempts().next().is_none() =>
            {
                let waiting = destination.engine().filter(|engine| !engine.is_independent());
                waiting
                    .into_iter()
                    .for_each(|engine| engine.handle(destination::Input::Failed(Cause::Abandoned)));
            }
            _ if dice.one_in(4) => source.switch_over(),
            _ if source.serves_pages
                && source.host.was_saved
                && source.is_alive()
                && dice.one_in(8) =>
            {
                destination.is_whole = true;
                destination.tell_engine(destination::Input::Whole);
                source.tell_engine(ToEngine::Settled);
            }
            _ => {}
        }
        if let Some(ToSource::Step(step, reason)) = destination.outbox.pop_front() {
            source.tell_engine(ToEngine::Heard(step, reason));
        }
    }

    pub fn disconnect(&mut self) {
        self.source.outbox.clear();
        self.destination.outbox.clear();
        self.has_session &= self.source.agent.is_some() && self.destination.agent.is_some();
        if self.source.is_awake() || self.source.agent.is_none() {
            if std::mem::take(&mut self.is_connected) {
                self.source
                    .tell_engine(ToEngine::Disconnected(Cause::Connection("it is cut".into())));
            }
            self.source.tell_engine(ToEngine::DowntimeGoalPassed);
        } else {
            self.is_connected = false;
        }
    }

    /// One process comes back.
    fn heal(&mut self) {
        let Self { source, destination, dice, .. } = self;
        let words = match dice.below(4) {
            0 if !source.host.is_up() => {
                source.host.revive_libvirtd();
                "the source's libvirtd"
            }
            1 if !destination.host.is_up() => {
                destination.host.revive_libvirtd();
                "the destination's libvirtd"
            }
            // Its guard has time to step in, as a rule.
            2 if !source.is_awake() && dice.one_in(3) => {
                match &mut source.agent {
                    Some(agent) => agent.is_frozen = false,
                    None => source.start_agent(),
                }
                "the source's agent"
            }
            3 if destination.agent.is_none() => {
                destination.start_agent();
                "the destination's agent"
            }
            _ => return,
        };
        dice.tell("is back", words);
    }

    /// An operator resolves a held copy, and vouches only for what is true.
    fn operate(&mut self) {
        let Self { source, destination, dice, .. } = self;
        if !matches!(source.listed, Listed::Held | Listed::Resuming)
            || destination.host.is_alive() && !destination.step.is_over()
        {
            return;
        }
        // A paused guest that has arrived whole is its destination's, though it has never run. And the last
        // release's destination is kept from starting by nothing.
        let is_theirs = destination.host.is_used
            || destination.host.is_alive()
            || destination.ledger.may_have_run;
        let resumes =
            self.is_taken_back || !is_theirs && !destination.is_inherited && dice.one_in(2);
        if source.resolve(resumes) {
            dice.tell("the operator resumes it", resumes);
            self.is_taken_back |= resumes;
        }
    }

    /// A tenant destroys the domain and starts it again, between two of the agent's calls.
    fn restart(&mut self) {
        for command in [Command::Destroy, Command::Start] {
            self.source.host.obey(command);
            self.dice.tell("  the source's tenant", command);
        }
    }

    fn trouble_source(&mut self, kind: usize) {
        use Command::*;
        let (source, roll) = (&mut self.source, self.dice.below(16));
        let host = &mut source.host;
        let words = match kind {
            0 => {
                let command = self
                    .dice
                    .pick(&[Resume, Resume, Suspend, Suspend, Save, Destroy, Start, Start, Define]);
                let (was_suspended, is_unseen) = (host.is_suspended, source.would_miss_a_suspend());
                let is_pausing = source.attempts().any(|attempt| attempt.goal == Goal::Pause);
                source.host.obey(command);
                match (was_suspended, source.host.is_suspended) {
                    (false, true) => {
                        self.is_suspend_unseen |= is_unseen;
                        self.is_suspend_at_risk |= is_pausing
                            || source.record.ledger.pause == Pause::Asked
                                && !source.record.ledger.is_streamed;
                    }
                    // The job is gone, and decant has yet to see to the guest.
                    (true, false) => {
                        self.is_resume_unseen |=
                            !matches!(source.listed, Listed::Unstarted | Listed::Concluded(_))
                    }
                    _ => {}
                }
                return self.dice.tell("  the source's tenant", command);
            }
            1 if roll < 2 => {
                host.stop(self.dice.pick(&[Guest::Panicked, Guest::Asleep]));
                return self.dice.tell("  the source's guest is", host.guest);
            }
            1 if roll < 4 && host.is_up() && host.job.is_some() && host.state == State::Running => {
                (source.is_forced, source.is_forced_late) =
                    (true, source.marker.is_none_or(Step::is_over));
                host.stop(Guest::Paused);
                "the caller suspends the guest, to force its move through"
            }
            1 if roll < 5
                && host.is_up()
                && host.job.is_none()
                && source.marker == Some(Step::Committed) =>
            {
                (self.is_sabotaged, self.is_suspend_unseen, self.is_resume_unseen) =
                    (true, true, true);
                host.blocker = None;
                host.obey(Resume);
                "root removes the blocker, and resumes the guest"
            }
            1 if roll > 7 => return,
            1 if roll < 7 => {
                host.end_qemu();
                return self.dice.tell("  the source", "QEMU dies");
            }
            1 => return self.restart(),
            2 if roll < 6 && host.is_up() => {
                host.libvirtd = Libvirtd::Frozen;
                "libvirtd freezes"
            }
            2 => {
                source.kill_libvirtd();
                self.has_second_death |= self.was_stood_in_for;
                "libvirtd dies"
            }
            3 if roll < 6 => {
                source.agent.iter_mut().for_each(|agent| agent.is_frozen = true);
                "the agent freezes"
            }
            3 if roll < 8 => {
                source.guard = None;
                self.has_second_death |= self.was_stood_in_for;
                "the guard dies"
            }
            3 => {
                source.kill_agent();
                self.disconnect();
                "the agent dies"
            }
            _ if roll < 6 => {
                self.disconnect();
                "the link is cut"
            }
            _ if roll < 11 => {
                source.tell_engine(ToEngine::Failed(Cause::Cancelled));
                "an operator cancels"
            }
            _ => {
                source.tell_engine(ToEngine::IdleTimeout(Cause::DestinationGone));
                "the engine gives up"
            }
        };
        self.dice.has_had_fault = true;
        self.dice.tell("  the source", words);
    }

    fn trouble_destination(&mut self, kind: usize) {
        use Command::*;
        let (destination, roll) = (&mut self.destination, self.dice.below(8));
        let host = &mut destination.host;
        let words = match kind {
            0 if roll < 2 => {
                host.refuse_a_resume();
                "QEMU refuses a tenant's resume, if there is one"
            }
            0 | 1 => {
                let command = self
                    .dice
                    .pick(&[Resume, Resume, Suspend, Suspend, Save, Migrate, Destroy, Start]);
                // Without a blocker, nothing keeps a start from a host that is in doubt.
                let is_too_late = destination.step.is_over();
                if !(matches!(command, Start) && destination.is_inherited && is_too_late) {
                    host.obey(command);
                    self.dice.tell("  the destination's tenant", command);
                }
                return;
            }
            2 if roll < 3 && host.is_up() => {
                host.libvirtd = Libvirtd::Frozen;
                "libvirtd freezes"
            }
            2 if roll < 7 => {
                host.kill_libvirtd();
                "libvirtd dies"
            }
            2 => {
                host.die_in_a_resume();
                "libvirtd dies in a tenant's resume, if there is one"
            }
            3 => {
                destination.kill_agent();
                self.disconnect();
                "the agent dies"
            }
            _ if roll < 2 => {
                host.signal(Ending::Other);
                return self.dice.tell("  the destination", "QEMU dies");
            }
            _ if roll < 4 => {
                let stopped = Qemu::Stopped(self.dice.pick(&TELLING_STATES[1..4]));
                host.qemu = if host.qemu == Qemu::Running { stopped } else { host.qemu };
                return self.dice.tell("  the destination", "a guest that runs stops itself");
            }
            _ if roll < 7 => {
                // Only a timeout or the source's word makes the engine kill a guest beside its resume.
                destination.tell_engine(destination::Input::Failed(Cause::Abandoned));
                "the engine gives up"
            }
            _ => {
                destination.cut_power();
                self.disconnect();
                "the power is cut"
            }
        };
        self.dice.has_had_fault = true;
        self.dice.tell("  the destination", words);
    }
}

impl Source {
    /// Whether a suspend would now fall in one of the instants that docs/promises.md lists.
    fn would_miss_a_suspend(&self) -> bool {
        let is_pausing = self.attempts().any(|attempt| attempt.next == Next::Call(Call::Suspend));
        let is_ending =
            self.attempts().any(|attempt| matches!(attempt.goal, Goal::Begin | Goal::Abandon))
                || self.marker.is_some_and(Step::is_over)
                    && !matches!(self.listed, Listed::Concluded(_));
        let is_unlogged = self.record.ledger.is_streamed && !self.has_trace_log;
        self.host.state != State::Running
            || is_pausing
            || is_ending
            || is_unlogged
            || self.is_forced
    }
}
