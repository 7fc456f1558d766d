//! A true record of one move, and forgeries of it.

use std::ops::Range;

use decant_api::{MigrationId, Parameters, Phase, Vm, VmOutcome, VmState};

use super::Evidence;
use crate::clock::Seconds;
use crate::operator::record::Fact;
use crate::soak::guest::spec;
use crate::soak::local::SETTINGS;
use crate::soak::script::{Script, THREADS};
use crate::soak::trace::{Event, Header, RamState, Trace};

const SCRIPT: Script = Script { seed: 7, pages: 64, fills: true };
const ID: MigrationId = MigrationId(1);

/// The VM boots on `a` at 0 s, pauses at 10 s, runs on `b` from 11 s, and is still running at 60 s.
struct Case {
    traces: Vec<Trace>,
    facts: Vec<(Range<Seconds>, Fact)>,
    listed: Vec<Vm>,
}

/// Each thread takes ten steps a second.
fn work(seconds: Range<u32>) -> impl Iterator<Item = (Seconds, Event)> {
    seconds.flat_map(|second| {
        let progress = move |thread| SCRIPT.replay(thread).nth(10 * second as usize).unwrap();
        (0..THREADS).map(move |thread| (second.into(), Event::Worked(thread, progress(thread))))
    })
}

fn resumed(at: Seconds, turn: u64) -> (Seconds, Event) {
    (at, Event::Resumed { script: SCRIPT, turn })
}

fn attempt(phase: Phase, fate: Option<VmOutcome>) -> Fact {
    let hosts = ["a".into(), "b".into()];
    Fact::Attempt { id: ID, vm: "vm".into(), hosts, phase, fate, cause: None }
}

impl Case {
    fn new() -> Self {
        let trace = |host: &str, born, events, heartbeat| {
            let header = Header { vm: "vm".into(), host: host.into(), clock: 0 };
            Trace {
                header,
                born,
                events,
                heartbeat: Some((heartbeat, RamState::Untracked)),
                clock_error: 0.1,
            }
        };
        let on_a = [resumed(0.0, 1)].into_iter().chain(work(1..10)).chain([(10.0, Event::Paused)]);
        let on_b = [(10.5, Event::Loaded(ID)), resumed(11.0, 2)].into_iter().chain(work(12..61));
        let spec = spec("vm".into(), 1, SETTINGS, Parameters::default());
        Self {
            traces: vec![
                trace("a", 0.0, on_a.collect(), 13.0),
                trace("b", 5.0, on_b.collect(), 60.0),
            ],
            facts: vec![
                (9.0..9.1, attempt(Phase::Active, None)),
                (14.0..14.1, attempt(Phase::Completed, None)),
            ],
            listed: vec![Vm {
                spec,
                host: "b".into(),
                epoch: 1,
                state: VmState::Running,
                reason: None,
            }],
        }
    }

    fn with(mut self, when: Range<Seconds>, fact: Fact) -> Self {
        self.facts.push((when, fact));
        self
    }

    fn forged(mut self, forge: impl FnOnce(&mut Vec<Trace>)) -> Self {
        forge(&mut self.traces);
        self
    }

    fn dying_at(mut self, end: Seconds) -> Self {
        self.listed.clear();
        self.traces[1].events.retain(|(at, _)| *at <= end);
        self.traces[1].heartbeat = None;
        self
    }

    fn violations(&self) -> Vec<String> {
        let Self { traces, facts, listed } = self;
        Evidence { traces, facts, listed, idle_at: 50.0, postcopy_timeout: 5.0 }.violations()
    }

    #[track_caller]
    fn is_sound(&self) {
        assert_eq!(self.violations(), [""; 0]);
    }

    #[track_caller]
    fn shows(&self, violation: &str) {
        assert!(
            self.violations().iter().any(|it| it.contains(violation)),
            "{:?}",
            self.violations()
        );
    }
}

#[test]
fn the_true_record_is_sound() {
    Case::new().is_sound();
}

#[test]
fn one_wrong_read_shows_in_every_later_note() {
    for read in [None, Some(0)] {
        let wrong = SCRIPT.replay(1).nth(599).unwrap().after(read);
        let last_note = |traces: &mut Vec<Trace>| {
            traces[1].events.last_mut().unwrap().1 = Event::Worked(1, wrong);
        };
        Case::new().forged(last_note).shows("promises 1 or 2");
    }
}

#[test]
fn a_second_copy_shows_however_wrong_the_clocks_are() {
    let fork = |traces: &mut Vec<Trace>| {
        traces[0].events.push(resumed(10.2, 2));
        traces.iter_mut().for_each(|trace| trace.clock_error = 30.0);
    };
    Case::new().forged(fork).shows("forks from");
    Case::new().forged(|traces| traces[0].events.extend(work(12..13))).shows("ran after");
}

#[test]
fn a_loss_needs_a_host_that_the_vm_depended_on() {
    let (crashed, absent) =
        (|it: &str| Fact::Crashed(it.into()), |it: &str| Fact::Absent(it.into()));
    let lost_at = |end| Case::new().dying_at(end);
    lost_at(30.0).with(30.5..33.0, crashed("b")).is_sound();
    lost_at(12.0).with(12.5..19.0, absent("a")).is_sound();
    for case in [
        lost_at(30.0),
        lost_at(30.0).with(30.5..33.0, crashed("a")),
        lost_at(30.0).with(30.5..39.0, absent("b")),
        lost_at(30.0).with(20.0..23.0, crashed("b")),
        lost_at(12.0).with(12.5..19.0, absent("c")),
        lost_at(12.0).with(12.5..14.0, Fact::Fault("Silent a".into())),
    ] {
        case.shows("for no good reason");
    }
}

#[test]
fn a_missing_trace_is_excused_only_where_a_disk_was_lost() {
    let unheard = || Case::new().dying_at(0.0).forged(|traces| drop(traces.pop()));
    let replaced = |host: &str| {
        let crashed = unheard().with(10.2..40.0, Fact::Crashed(host.into()));
        crashed.with(10.2..40.0, Fact::Erased(host.into()))
    };
    replaced("b").is_sound();
    for case in [replaced("c"), unheard().with(10.2..40.0, Fact::Crashed("b".into()))] {
        case.shows("for no good reason");
        case.shows("was false");
    }
}

#[test]
fn every_kind_of_false_status_shows() {
    let failed = Fact::Listed { vm: "vm".into(), host: "a".into(), state: VmState::Failed };
    for (when, fact) in [
        (10.6..10.8, attempt(Phase::Completed, None)),
        (20.0..20.1, attempt(Phase::Failed, Some(VmOutcome::Stayed))),
        (20.0..20.1, attempt(Phase::Failed, Some(VmOutcome::Lost))),
        (9.0..9.1, Fact::Cancelled(ID)),
        (20.0..20.1, Fact::Stopped("vm".into())),
        (20.0..20.1, failed),
        (8.5..20.0, Fact::Drained("a".into())),
    ] {
        Case::new().with(when, fact).shows("was false");
    }
    Case::new().with(10.9..10.95, attempt(Phase::Completed, None)).is_sound();
}

#[test]
fn a_final_outcome_or_its_cause_may_change_only_with_the_store() {
    let told = |fate, cause: &str| Fact::Attempt {
        id: MigrationId(2),
        vm: "vm".into(),
        hosts: ["b".into(), "a".into()],
        phase: Phase::Failed,
        fate: Some(fate),
        cause: Some(cause.into()),
    };
    let after = |first, second| Case::new().with(20.0..20.1, first).with(30.0..30.1, second);
    after(told(VmOutcome::InDoubt, "cut"), told(VmOutcome::Stayed, "reboot")).is_sound();
    for second in [
        told(VmOutcome::Lost, "cut"),
        told(VmOutcome::InDoubt, "cut"),
        told(VmOutcome::Stayed, "other"),
    ] {
        let case = || after(told(VmOutcome::Stayed, "cut"), second.clone());
        case().shows("a final outcome changed");
        case().with(15.0..16.0, Fact::StoreLost).shows("a final outcome changed");
        case().with(25.0..26.0, Fact::StoreLost).is_sound();
    }
}

#[test]
fn at_rest_a_vm_is_listed_runs_freely_and_reads_every_page() {
    Case { listed: Case::new().listed, ..Case::new().dying_at(30.0) }.shows("listed as running");
    Case { listed: Vec::new(), ..Case::new() }.shows("is not listed as it is");
    Case::new().forged(|it| it[1].events.retain(|(at, _)| *at < 54.0)).shows("not read every page");
    Case::new()
        .forged(|it| it[1].heartbeat = Some((60.0, RamState::Registered)))
        .shows("userfaultfd");
    Case::new()
        .forged(|it| it[0].heartbeat = Some((60.0, RamState::Untracked)))
        .shows("is not listed as it is");
}
