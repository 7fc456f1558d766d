//! Both ends, a controller and a model of libvirt, through every order of their steps and faults.

use std::collections::HashSet;

use decant_api::VmOutcome::{Lost, Stayed};

use super::destination::{self as to, GiveUp};
use super::source as from;
use super::{CopyIs, Handover, Outcome, Verdict};

/// How far the source's libvirtd has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Perform {
    Prepare,
    Copy,
    Finish,
    Confirm,
    Undefine,
    Over,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Qemu {
    None,
    Incoming,
    Paused,
    Running,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Host<Stage, Action> {
    qemu: Qemu,
    is_defined: bool,
    autostart: bool,
    stage: Stage,
    verdict: Option<Verdict>,
    /// What the agent has decided from a look that may be out of date, and has yet to do and record.
    step: Option<(Option<Action>, Stage)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct World {
    handover: Handover,
    perform: Perform,
    source: Host<from::Stage, from::Action>,
    destination: Host<to::Stage, to::Action>,
    is_barred: bool,
    has_migrated: bool,
    give_up: Option<GiveUp>,
    has_timed_out: bool,
    has_run_there: bool,
    /// The destination's QEMU was killed when it had the whole guest, which may cost the VM.
    was_killed_whole: bool,
}

impl World {
    fn new(handover: Handover, is_barred: bool) -> Self {
        let (verdict, is_defined, autostart) = (None, true, false);
        let (qemu, stage) = (Qemu::Running, from::Stage::Sending);
        let source = Host { qemu, is_defined, autostart, stage, verdict, step: None };
        let (qemu, stage) = (Qemu::None, to::Stage::Expecting);
        let destination = Host { qemu, is_defined: false, autostart, stage, verdict, step: None };
        Self {
            handover,
            perform: Perform::Prepare,
            source,
            destination,
            is_barred,
            has_migrated: false,
            give_up: None,
            has_timed_out: false,
            has_run_there: false,
            was_killed_whole: false,
        }
    }

    fn resume_source(&mut self) {
        if self.source.qemu == Qemu::Paused && !self.is_barred {
            self.source.qemu = Qemu::Running;
        }
    }

    fn resume_destination(&mut self) {
        if self.destination.qemu == Qemu::Paused {
            (self.destination.qemu, self.has_run_there) = (Qemu::Running, true);
        }
    }

    fn libvirt(&mut self) {
        let is_waiting = self.destination.qemu == Qemu::Incoming;
        match self.perform {
            Perform::Prepare => {
                (self.destination.qemu, self.perform) = (Qemu::Incoming, Perform::Copy)
            }
            Perform::Copy | Perform::Finish if !is_waiting => self.fail(),
            Perform::Copy => (self.source.qemu, self.perform) = (Qemu::Paused, Perform::Finish),
            Perform::Finish => {
                (self.destination.qemu, self.destination.is_defined) = (Qemu::Paused, true);
                self.perform = Perform::Confirm;
                if self.handover == Handover::ByLibvirt {
                    self.resume_destination();
                }
            }
            Perform::Confirm => {
                (self.source.qemu, self.has_migrated) = (Qemu::None, true);
                self.perform = Perform::Undefine;
            }
            Perform::Undefine => (self.source.is_defined, self.perform) = (false, Perform::Over),
            Perform::Over => {}
        }
    }

    /// The connection between the libvirtds breaks. The destination's may never notice.
    fn fail(&mut self) {
        if self.perform != Perform::Over {
            self.perform = Perform::Over;
            self.resume_source();
        }
    }

    /// A Finish that was on its way when the connection broke.
    fn finish_late(&mut self) {
        let is_sent = self.source.qemu == Qemu::Paused && self.perform == Perform::Over;
        if is_sent && self.destination.qemu == Qemu::Incoming {
            (self.destination.qemu, self.destination.is_defined) = (Qemu::Paused, true);
        }
    }

    fn kill_destination(&mut self) {
        self.was_killed_whole |= matches!(self.destination.qemu, Qemu::Paused | Qemu::Running);
        self.destination.qemu = Qemu::None;
    }

    fn source_agent(&mut self) {
        let Host { qemu, stage, verdict, step, .. } = self.source;
        self.source.step = match step {
            None => {
                let seen = match qemu {
                    Qemu::None => from::Seen::Ended { has_migrated: self.has_migrated },
                    _ if self.perform != Perform::Over => from::Seen::Migrating,
                    Qemu::Paused => from::Seen::Sent,
                    _ => from::Seen::Intact,
                };
                Some(from::next(stage, self.handover, seen, verdict))
                    .filter(|it| *it != (None, stage))
            }
            Some((None, then)) => {
                self.source.stage = then;
                None
            }
            Some((Some(action), then)) => {
                match action {
                    from::Action::Release => {}
                    from::Action::Keep => {
                        (self.is_barred, self.source.autostart) = (false, true);
                        self.resume_source();
                    }
                    from::Action::End { undefines } => {
                        self.source.qemu = Qemu::None;
                        self.source.is_defined &= !undefines;
                    }
                    from::Action::Undefine => self.source.is_defined = false,
                }
                Some((None, then))
            }
        };
    }

    fn destination_agent(&mut self) {
        let Host { qemu, stage, verdict, step, is_defined, .. } = self.destination;
        self.destination.step = match step {
            None => {
                let seen = match qemu {
                    Qemu::None => to::Seen::Absent { is_defined },
                    Qemu::Incoming => to::Seen::Incoming,
                    Qemu::Paused => to::Seen::Whole,
                    Qemu::Running => to::Seen::HasRun,
                };
                let step = to::next(stage, self.handover, seen, (self.give_up, verdict));
                Some(step).filter(|it| *it != (None, stage))
            }
            Some((None, then)) => {
                self.destination.stage = then;
                None
            }
            Some((Some(action), then)) => {
                match action {
                    to::Action::Note => {}
                    to::Action::Kill | to::Action::Discard => self.destination.qemu = Qemu::None,
                    to::Action::PutBack => self.destination.is_defined = false,
                    to::Action::Resume => self.resume_destination(),
                    to::Action::Settle => self.destination.autostart = true,
                }
                Some((None, then))
            }
        };
    }

    fn reports(&self) -> [(CopyIs, Option<Outcome>); 2] {
        [self.source.stage.report(), self.destination.stage.report(self.handover)]
    }

    /// As the controller's repairs.
    fn controller(&mut self) {
        let [(here, source), (there, destination)] = self.reports();
        let discard = |is_elsewhere| Some(Verdict::Discard { is_elsewhere });
        if matches!(source, Some(Outcome::Failed(_))) && destination.is_none() {
            self.give_up = Some(GiveUp::Cancelled);
        }
        if here == CopyIs::Held {
            self.source.verdict = match destination {
                Some(Outcome::Completed) => discard(true),
                Some(Outcome::Failed(Lost)) => discard(false),
                Some(Outcome::Failed(Stayed)) => Some(Verdict::Resume),
                _ => None,
            };
        }
        if there == CopyIs::Held {
            self.destination.verdict = match source {
                Some(Outcome::Completed) => Some(Verdict::Resume),
                Some(Outcome::Failed(Stayed)) => discard(true),
                _ => None,
            };
        }
    }

    fn time_out(&mut self) {
        let is_waiting = self.give_up.is_none() && self.reports()[1].1.is_none();
        if is_waiting && self.perform == Perform::Over && self.destination.qemu == Qemu::None {
            (self.give_up, self.has_timed_out) = (Some(GiveUp::TimedOut), true);
        }
    }

    /// What must hold at every instant.
    fn check(&self) -> Result<(), &'static str> {
        let [(here, source), (_, destination)] = self.reports();
        let has_stayed = [source, destination].contains(&Some(Outcome::Failed(Stayed)));
        let broken = [
            (self.has_run_there && self.source.qemu == Qemu::Running, "two copies have run"),
            (self.has_run_there && has_stayed, "`stayed` is false"),
            (destination == Some(Outcome::Completed) && !self.has_run_there, "it never ran"),
            (!self.source.is_defined && !self.destination.is_defined, "no definition is left"),
            (self.source.autostart && self.destination.autostart, "both start it at boot"),
            (here == CopyIs::Gone && self.source.autostart, "a drained host starts it at boot"),
        ];
        broken.into_iter().find(|it| it.0).map_or(Ok(()), |it| Err(it.1))
    }

    /// What must hold once nobody has anything left to do, with no operator.
    fn check_rest(&self) -> Result<(), &'static str> {
        let (source, destination) = (&self.source, &self.destination);
        let here = (source.qemu, source.is_defined, source.autostart);
        let there = (destination.qemu, destination.is_defined, destination.autostart);
        let (home, nothing) = ((Qemu::Running, true, true), (Qemu::None, false, false));
        let is_done =
            self.reports().iter().all(|it| matches!(it.0, CopyIs::Running | CopyIs::Gone));
        // Nobody can tell whether a definition that a killed QEMU leaves is the only one.
        let is_excused = self.was_killed_whole || self.has_timed_out;
        match (here, there) {
            _ if !is_done => Err("an end never finishes"),
            _ if [(home, nothing), (nothing, home)].contains(&(here, there)) => Ok(()),
            (_, (Qemu::None, ..)) if is_excused && (here == home || self.was_killed_whole) => {
                Ok(())
            }
            _ => Err("the VM is not in one place, with its definition and autostart"),
        }
    }
}

/// Gives the stages that were reached, or the first broken promise.
fn explore(start: World) -> Result<HashSet<(from::Stage, to::Stage)>, String> {
    let steps: [fn(&mut World); 5] = [
        World::libvirt,
        World::source_agent,
        World::destination_agent,
        World::controller,
        World::time_out,
    ];
    let faults: [fn(&mut World); 7] = [
        World::fail,
        World::finish_late,
        World::kill_destination,
        // The source's libvirtd dies, and its successor resumes nothing.
        |it| it.perform = Perform::Over,
        // `virsh resume`, which libvirt's job bars while it lasts.
        |it| {
            if it.perform == Perform::Over {
                it.resume_source()
            }
        },
        |it| it.source.step = None,
        |it| (it.destination.step, it.give_up) = (None, None),
    ];
    let (mut seen, mut open) = (HashSet::from([start]), vec![start]);
    while let Some(world) = open.pop() {
        let after = |change: &fn(&mut World)| {
            let mut next = world;
            change(&mut next);
            next
        };
        let is_at_rest = steps.iter().all(|step| after(step) == world);
        let checked =
            world.check().and_then(|()| if is_at_rest { world.check_rest() } else { Ok(()) });
        checked.map_err(|broken| format!("{broken}: {world:#?}"))?;
        open.extend(steps.iter().chain(&faults).map(after).filter(|next| seen.insert(*next)));
    }
    Ok(seen.iter().map(|it| (it.source.stage, it.destination.stage)).collect())
}

#[test]
fn with_the_bar_one_copy_runs_whatever_fails() {
    let stages = explore(World::new(Handover::Barred, true)).unwrap_or_else(|it| panic!("{it}"));
    assert!(stages.contains(&(from::Stage::Held, to::Stage::Arrived)));
    assert!(stages.contains(&(from::Stage::Held, to::Stage::Abandoned)));
}

#[test]
fn without_the_bar_one_copy_runs_whatever_fails() {
    let stages = explore(World::new(Handover::Awaited, false)).unwrap_or_else(|it| panic!("{it}"));
    assert!(stages.contains(&(from::Stage::Kept, to::Stage::Held)));
    assert!(stages.contains(&(from::Stage::Left, to::Stage::Arrived)));
}

#[test]
fn the_model_finds_the_second_copy_if_the_bar_is_missing() {
    let broken = explore(World::new(Handover::Barred, false)).unwrap_err();
    assert!(broken.starts_with("two copies") || broken.starts_with("`stayed`"), "{broken}");
}
