//! Every state that a source's steps reach under the real handover, while its agent and libvirtd die
//! at any point, and anyone tries to resume the guest whenever no job forbids it. QEMU's own stream goes
//! on without its caller, and may fail in its pause.

use std::collections::HashSet;

use decant_protocol::handover::destination::Step as Peer;
use decant_protocol::handover::source::{Action, Event, Step as Handover};

use super::{AroundStream, Pause, RUN_AGAIN, SEND, SEND_WITH_LATE_BAR, SENT, STOP, Step};

#[derive(Clone, Copy)]
struct Plan<'a> {
    /// `None` if the engine is the carrier.
    send: Option<AroundStream<'a>>,
    /// Whether QEMU is one after 10.0, which a bar keeps in the pause of a stream that fails.
    can_stick: bool,
    stop: &'a [Step],
    run_again: &'a [Step],
}

const ENGINE: Plan = Plan { send: None, can_stick: false, stop: &STOP, run_again: &RUN_AGAIN };
const STREAM: Plan = Plan { send: Some(SEND), stop: &SENT, ..ENGINE };
const NEWER_STREAM: Plan = Plan { send: Some(SEND_WITH_LATE_BAR), can_stick: true, ..STREAM };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stream {
    Unstarted,
    Running,
    /// Or the engine is the carrier.
    Over,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Source {
    stream: Stream,
    handover: Handover,
    record: Pause,
    /// How many of the bar's two nodes QEMU has.
    nodes: u8,
    is_anchored: bool,
    /// Whether its disks are active.
    has_disks: bool,
    is_running: bool,
    is_stuck: bool,
    autostarts: bool,
    can_start: bool,
    has_job: bool,
    /// What the agent has yet to do.
    to_do: Vec<Step>,
}

impl Source {
    fn on(&self, event: Event, plan: Plan<'_>) -> Self {
        let (handover, action) = self.handover.on(event);
        let to_do = match action {
            Some(Action::Pause) => [plan.stop, &[Step::Record(Pause::Saved)]].concat(),
            Some(Action::Resume) if self.record != Pause::None => plan.run_again.to_vec(),
            _ => Vec::new(),
        };
        Self { handover, to_do, ..self.clone() }
    }

    /// Does the next step, or the first half of one that takes two calls.
    fn advance(&self, plan: Plan<'_>) -> Self {
        let mut next = self.clone();
        let step = self.to_do[0];
        match step {
            Step::Record(pause) => {
                next.record = pause;
                next.can_start |= pause != Pause::Saved;
                next.has_disks &= pause != Pause::Saved || self.is_running;
            }
            Step::RemoveAutostart => next.autostarts = false,
            Step::BlockStart => next.can_start = false,
            Step::RestoreAutostart => next.autostarts = true,
            Step::RaiseBar => (next.nodes, next.is_anchored) = ((self.nodes + 1).min(2), true),
            Step::RaiseLateBar => (next.nodes, next.is_anchored) = (2, true),
            Step::CheckSent if self.is_running => return self.on(Event::Abort, plan),
            Step::CheckSent => {}
            Step::RemoveAnchor => next.is_anchored = false,
            Step::LowerBar => next.nodes = self.nodes.saturating_sub(1),
            Step::Suspend => next.is_running = false,
            Step::AbortStream => next.stream = Stream::Over,
            Step::Resume => next = Self { has_job: false, ..self.cont() },
        }
        if next.nodes != 1 || !matches!(step, Step::RaiseBar | Step::LowerBar) {
            next.to_do.remove(0);
        }
        next
    }

    fn cont(&self) -> Self {
        let is_running = self.is_running || self.nodes < 2 && !self.is_stuck;
        Self { is_running, has_disks: self.has_disks || is_running, ..self.clone() }
    }

    /// It has sent the guest, or has failed in its pause. Only an agent that still waits hears of that.
    fn ends_of_stream(&self, plan: Plan<'_>) -> [Self; 2] {
        let sent = Self { stream: Stream::Over, is_running: false, ..self.clone() };
        let is_stuck = plan.can_stick && self.nodes > 0;
        let failed = Self { is_running: !is_stuck, is_stuck, has_job: false, ..sent.clone() };
        match plan.send.filter(|_| self.handover == Handover::Precopy) {
            Some(send) => {
                [Self { to_do: send.after.into(), ..sent }, failed.on(Event::Abort, plan)]
            }
            None => [sent, failed],
        }
    }

    fn successors(&self, plan: Plan<'_>) -> Vec<Self> {
        let without_job = Self { has_job: false, ..self.clone() };
        let mut all = vec![without_job.on(Event::Restarted { guest: true }, plan)];
        all.extend((!self.has_job).then(|| self.cont()));
        if self.stream == Stream::Running {
            all.extend(self.ends_of_stream(plan));
        }
        if self.to_do.is_empty() {
            if (self.handover, self.stream) == (Handover::Precopy, Stream::Unstarted) {
                all.push(Self { stream: Stream::Running, ..self.clone() });
            }
            let events =
                [Event::Ready, Event::Abort, Event::TimedOut, Event::Heard(Peer::Renounced)];
            let switchover = (self.stream == Stream::Over).then_some(Event::Switchover);
            let events = events.into_iter().chain(switchover);
            all.extend(events.map(|event| self.on(event, plan)));
            all.push(without_job);
        } else {
            all.push(self.advance(plan));
            // libvirtd dies. That fails a pause, and a resume is tried again from its start.
            let is_pausing = !self.handover.is_over();
            let event = if is_pausing { Event::Abort } else { Event::Restarted { guest: true } };
            all.push(without_job.on(event, plan));
        }
        all
    }

    fn broken_promise(&self) -> Option<&'static str> {
        let has_left = matches!(self.handover, Handover::Committed | Handover::InDoubt);
        let has_stayed = self.handover == Handover::Stayed && self.to_do.is_empty();
        [
            (has_left && self.is_running, "a second copy runs"),
            (has_left && self.autostarts, "a reboot would start a second copy"),
            (has_left && self.can_start, "anyone could start a second copy"),
            (has_stayed && !self.can_start, "the domain cannot be started"),
            (has_stayed && !self.is_running, "the guest is left paused"),
            (has_stayed && (self.nodes > 0 || self.is_anchored), "the bar is left up"),
            (!self.has_disks && !self.is_anchored, "a migration would abort an old QEMU"),
            (has_stayed && !self.autostarts, "autostart is lost"),
        ]
        .into_iter()
        .find_map(|(is_broken, promise)| is_broken.then_some(promise))
    }
}

fn check(plan: Plan<'_>) -> HashSet<&'static str> {
    let mut open = vec![Source {
        stream: if plan.send.is_some() { Stream::Unstarted } else { Stream::Over },
        handover: Handover::Precopy,
        record: Pause::None,
        nodes: 0,
        is_anchored: false,
        has_disks: true,
        is_running: true,
        is_stuck: false,
        autostarts: true,
        can_start: true,
        has_job: true,
        to_do: plan.send.map(|it| it.before).unwrap_or_default().to_vec(),
    }];
    let mut seen = HashSet::new();
    while let Some(source) = open.pop() {
        if seen.insert(source.clone()) {
            open.extend(source.successors(plan));
        }
    }
    seen.iter().filter_map(Source::broken_promise).collect()
}

#[test]
fn no_death_lets_a_second_copy_run_or_leaves_the_guest_paused() {
    for plan in [ENGINE, STREAM, NEWER_STREAM] {
        assert_eq!(check(plan), HashSet::new());
    }
}

#[test]
fn the_model_catches_a_stream_that_is_unrecorded_unbarred_or_left_running() {
    let [asked, _, lower, resume, anchor, restore, done] = RUN_AGAIN;
    let faulty: [(&[Step], &[Step], _); 3] = [
        (&[Step::RaiseBar], &RUN_AGAIN, "the guest is left paused"),
        (&[asked], &RUN_AGAIN, "a second copy runs"),
        (SEND.before, &[asked, lower, resume, anchor, restore, done], "the guest is left paused"),
    ];
    for (before, run_again, promise) in faulty {
        let broken =
            check(Plan { send: Some(AroundStream { before, ..SEND }), run_again, ..STREAM });
        assert!(broken.contains(promise), "{before:?} {run_again:?}");
    }
}

#[test]
fn the_model_catches_a_newer_qemus_bar_that_is_early_missing_or_unchecked() {
    let with = |after| AroundStream { after, ..SEND_WITH_LATE_BAR };
    for (send, promise) in [
        (SEND, "the guest is left paused"),
        (with(&[Step::CheckSent]), "a second copy runs"),
        (with(&[Step::RaiseLateBar]), "a second copy runs"),
        (with(&[Step::CheckSent, Step::RaiseLateBar]), "a second copy runs"),
    ] {
        assert!(check(Plan { send: Some(send), ..NEWER_STREAM }).contains(promise), "{send:?}");
    }
}

#[test]
fn the_model_catches_a_step_that_is_missing_or_out_of_order() {
    let [record, autostart, _, bar, suspend] = STOP;
    let [asked, _, lower, resume, anchor, restore, done] = RUN_AGAIN;
    let faulty: [(&[Step], &[Step], _); 8] = [
        (&[record, autostart, bar, suspend], &RUN_AGAIN, "anyone could start a second copy"),
        (
            &STOP,
            &[asked, lower, anchor, resume, restore, done],
            "a migration would abort an old QEMU",
        ),
        (&[record, autostart, suspend], &RUN_AGAIN, "a second copy runs"),
        (&[record, bar, suspend], &RUN_AGAIN, "a reboot would start a second copy"),
        (&[bar, record, autostart, suspend], &RUN_AGAIN, "the bar is left up"),
        (&[autostart, record, bar, suspend], &RUN_AGAIN, "autostart is lost"),
        (&STOP, &[asked, resume, lower, anchor, restore, done], "the guest is left paused"),
        (&STOP, &[asked, lower, resume, anchor, done, restore], "autostart is lost"),
    ];
    for (stop, run_again, promise) in faulty {
        assert!(
            check(Plan { stop, run_again, ..ENGINE }).contains(promise),
            "{stop:?} {run_again:?}"
        );
    }
}
