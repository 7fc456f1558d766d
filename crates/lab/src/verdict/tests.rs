//! Histories that a correct system never makes, to show that the checker would say so.

use std::ops::Range;
use std::path::Path;

use decant_api::{
    Failure, FailureKind, Migration, MigrationId, Milestone, Parameters, Phase, VmOutcome,
};
use decant_api::{Vm, VmSpec, VmState};

use super::*;
use crate::clock::Seconds;
use crate::guest::wire::{Event, Hello};
use crate::guest::{Meters, Schedule, Work};
use crate::history::{Attempt, Copy, FaultState, Outage, VmHistory};
use crate::workload::{Fault, Group, Guest, Kind, Since, Target, Trigger};

const FOREVER: Seconds = f64::INFINITY;
const SOURCE: usize = 0;
const DESTINATION: usize = 1;

/// VM `vm` runs on `a` from 0. A migration to `b` starts at 10, pauses it at 20, loads it at 21,
/// resumes it at 22 and completes at 30. The postcopy timeout is 30.
struct Story {
    fleet: Fleet,
    history: History,
}

impl Story {
    fn until(end: Seconds) -> Self {
        let file = "drain = ['a']
            host = [{ name = 'a', capacity_mib = 1 }, { name = 'b', capacity_mib = 1 }]
            vm = [{ name = 'vm', host = 'a', guest = { memory_mib = 1, group = [{ rate = 100 }, { rate = 0 }] } }]";
        let copy = |host: &str, at, events: Vec<(Seconds, Event)>| Copy {
            hello: Hello { vm: "vm".into(), host: host.into(), pid: 0, at },
            events: events.into_iter().filter(|(at, _)| *at <= end).collect(),
            exited: (host == "a" && end >= 30.0).then_some(30.0),
        };
        let paused = Event::Paused { last_access: 19.5 };
        let source = vec![(0.0, Event::Running { turn: 1 }), (0.0, Event::Booted), (20.0, paused)];
        let destination = vec![
            (21.0, Event::Loaded),
            (22.0, Event::Running { turn: 2 }),
            (22.5, Event::Accessed),
        ];
        let marks =
            [(Milestone::Started, 10.0), (Milestone::Copying, 11.0), (Milestone::Ended, 30.0)];
        let attempt = Attempt {
            source: None,
            destination: Some(migration(if end >= 30.0 {
                Phase::Completed
            } else {
                Phase::Active
            })),
            marks: marks.into_iter().filter(|mark| mark.1 <= end).collect(),
            completed: (end >= 30.0).then_some(30.0),
            throttled: None,
        };
        let copies = vec![copy("a", 0.0, source), copy("b", 9.0, destination)];
        let vms =
            [("vm".into(), VmHistory { copies, attempts: vec![attempt], waits: vec![] })].into();
        Self {
            fleet: Fleet::parse(file, Path::new(".")).unwrap(),
            history: History { vms, ..History::default() },
        }
    }

    fn vm(&mut self) -> &mut VmHistory {
        self.history.vms.get_mut("vm").unwrap()
    }

    fn tells(mut self, copy: usize, at: Seconds, event: Event) -> Self {
        self.vm().copies[copy].events.push((at, event));
        self
    }

    fn dies(mut self, copy: usize, at: Seconds) -> Self {
        self.vm().copies[copy].exited = Some(at);
        self
    }

    fn harmed(mut self, host: &str, harm: Harm, from: Seconds, until: Seconds) -> Self {
        self.history.outages.push(Outage { host: host.into(), harm, from, until });
        self
    }

    fn leaderless(mut self, kind: Kind, from: Seconds, until: Seconds) -> Self {
        self.fleet.faults.push(Fault {
            kind,
            target: Target::Source,
            direction: None,
            when: Trigger::Drain,
            vm: None,
            after_s: from,
            for_s: Some(until - from),
        });
        let (fired, finished) = (Some(from), Some(until));
        self.history.faults.push(FaultState { pending: false, fired, acted: true, finished });
        self
    }

    fn claims(mut self, phase: Phase, fate: Option<VmOutcome>) -> Self {
        let failure = fate.map(|fate| Failure {
            kind: FailureKind::Host,
            vm_outcome: fate,
            message: String::new(),
        });
        self.vm().attempts[0].destination = Some(Migration { failure, ..migration(phase) });
        self
    }

    /// The promises that are broken, if each running copy then checks its pages.
    fn broken(mut self) -> Vec<u8> {
        for copy in self.vm().copies.iter_mut().filter(|copy| copy.runs_at(FOREVER)) {
            copy.events.push((1000.0, Event::Checked { pages: 256 }));
        }
        violations(&self.fleet, &self.history).iter().map(|violation| violation.promise).collect()
    }
}

fn migration(phase: Phase) -> Migration {
    Migration {
        engine: Default::default(),
        id: MigrationId(1),
        vm: "vm".into(),
        epoch: 1,
        source: "a".into(),
        destination: "b".into(),
        parameters: Parameters::default(),
        phase,
        failure: None,
        resume_error: None,
        warning: None,
        stalled_s: None,
        stall_cause: None,
        timeline: Vec::new(),
        stats: Default::default(),
        stream_addresses: Vec::new(),
        channels: Default::default(),
    }
}

#[test]
fn a_clean_move_breaks_nothing_but_a_check_that_hangs_does() {
    let story = Story::until(30.0);
    assert_eq!(violations(&story.fleet, &story.history)[0].promise, 1);
    assert!(story.broken().is_empty());
}

#[test]
fn before_the_state_is_loaded_only_the_sources_loss_is_an_excuse() {
    let paused = || Story::until(20.0);
    assert_eq!(paused().harmed("b", Harm::Crashed, 20.5, FOREVER).broken(), [3]);
    assert_eq!(paused().harmed("a", Harm::Cut, 20.5, FOREVER).broken(), [3]);
    assert_eq!(paused().harmed("a", Harm::AgentDown, 20.5, 99.0).dies(SOURCE, 21.0).broken(), [3]);
    assert!(paused().harmed("a", Harm::Crashed, 20.5, 99.0).dies(SOURCE, 21.0).broken().is_empty());
}

#[test]
fn a_source_in_doubt_may_stay_paused_but_not_let_go() {
    let in_doubt =
        || Story::until(21.0).harmed("b", Harm::Crashed, 21.5, FOREVER).dies(DESTINATION, 21.6);
    assert!(in_doubt().broken().is_empty());
    assert_eq!(in_doubt().dies(SOURCE, 52.0).broken(), [3]);
}

#[test]
fn a_destination_may_load_the_state_as_its_crash_lands() {
    let crashed = |from, until| {
        Story::until(21.0).harmed("b", Harm::Crashed, from, until).dies(DESTINATION, 21.1)
    };
    assert!(crashed(20.999, 25.0).broken().is_empty());
    assert_eq!(crashed(20.8, 20.9).broken(), [4]);
    assert_eq!(crashed(20.0, 25.0).broken(), [4]);
}

#[test]
fn in_postcopy_only_a_crash_or_a_source_that_nobody_hears_is_an_excuse() {
    let lost = || Story::until(25.0).dies(DESTINATION, 56.0);
    assert_eq!(lost().broken(), [4]);
    assert_eq!(lost().harmed("a", Harm::Cut, 25.0, 45.0).broken(), [4]);
    assert_eq!(lost().harmed("a", Harm::Slowed, 25.0, FOREVER).broken(), [4]);
    let cut = || lost().harmed("a", Harm::Cut, 25.0, 45.0);
    assert!(cut().harmed("a", Harm::Cut, 44.0, 60.0).broken().is_empty());
    assert_eq!(cut().harmed("a", Harm::Frozen, 44.0, 60.0).broken(), [4]);
    let both = cut().harmed("a", Harm::Cut, 44.0, 60.0).harmed("b", Harm::Cut, 30.0, 50.0);
    assert_eq!(both.broken(), [4]);
    for (host, harm) in [("a", Harm::AgentDown), ("a", Harm::Frozen), ("b", Harm::Cut)] {
        assert_eq!(lost().harmed(host, harm, 25.0, FOREVER).broken(), [4]);
    }
    assert!(lost().harmed("a", Harm::Crashed, 25.0, FOREVER).broken().is_empty());
}

#[test]
fn the_loss_of_large_packets_excuses_no_death() {
    let lost = || Story::until(25.0).dies(DESTINATION, 56.0);
    assert_eq!(lost().harmed("b", Harm::DropLarge, 25.0, FOREVER).broken(), [4]);
    assert_eq!(lost().harmed("b", Harm::DropLarge, 25.0, 45.0).broken(), [4]);
    assert_eq!(lost().harmed("a", Harm::DropLarge, 25.0, FOREVER).broken(), [4]);
}

#[test]
fn a_block_on_new_connections_is_silence_only_once_the_old_ones_are_closed() {
    let lost = || Story::until(25.0).dies(DESTINATION, 56.0);
    let blocked = || lost().harmed("a", Harm::NoConnect, 24.0, 60.0);
    assert_eq!(blocked().broken(), [4]);
    assert_eq!(blocked().harmed("a", Harm::Cut, 25.0, 26.0).broken(), [4]);
    assert_eq!(blocked().harmed("a", Harm::Reset, 40.0, 40.1).broken(), [4]);
    assert!(blocked().harmed("a", Harm::Reset, 25.0, 25.1).broken().is_empty());
    assert!(blocked().harmed("a", Harm::AgentDown, 25.0, 25.1).broken().is_empty());
    assert_eq!(blocked().harmed("a", Harm::Cut, 25.0, 30.0).broken(), [4]);
    assert_eq!(blocked().harmed("a", Harm::Frozen, 25.0, 47.0).broken(), [4]);
    let mended = lost().harmed("a", Harm::Reset, 22.0, 22.1);
    assert_eq!(mended.harmed("a", Harm::NoConnect, 24.0, 60.0).broken(), [4]);
}

#[test]
fn a_block_that_follows_a_cut_is_silence_if_the_connections_were_reset_in_the_cut() {
    let lost = || {
        let cut = Story::until(25.0).harmed("a", Harm::Cut, 25.0, 35.0);
        cut.harmed("a", Harm::NoConnect, 34.0, 60.0).dies(DESTINATION, 56.0)
    };
    assert_eq!(lost().broken(), [4]);
    assert!(lost().harmed("a", Harm::Reset, 26.0, 26.1).broken().is_empty());
}

/// The faults of `fault-mtu-and-cut`, `fault-mtu-and-restart` and `fault-cut-within-postcopy timeout`.
#[test]
fn faults_that_leave_a_working_path_within_the_grace_are_no_excuse_together() {
    let lost = || Story::until(25.0).dies(DESTINATION, 56.0);
    let wrong_mtu = || lost().harmed("a", Harm::DropLarge, 22.2, 82.2);
    assert_eq!(wrong_mtu().harmed("b", Harm::Cut, 26.0, 30.0).broken(), [4]);
    assert_eq!(wrong_mtu().harmed("a", Harm::AgentDown, 26.0, 26.5).broken(), [4]);
    let blocked = lost().harmed("b", Harm::NoConnect, 22.3, 82.3);
    assert_eq!(blocked.harmed("b", Harm::Cut, 22.6, 44.6).broken(), [4]);
}

#[test]
fn neither_an_old_kernel_nor_the_last_second_makes_a_shorter_cut_an_excuse() {
    let cut = |until| {
        let mut story = Story::until(25.0).dies(DESTINATION, 56.0);
        story.history.is_rto_uncapped = true;
        story.harmed("a", Harm::Cut, 25.0, until)
    };
    assert!(cut(55.0).broken().is_empty());
    assert_eq!(cut(54.9).broken(), [4]);
    assert_eq!(cut(47.0).harmed("a", Harm::NoConnect, 24.0, 84.0).broken(), [4]);
    assert_eq!(cut(38.0).harmed("a", Harm::NoConnect, 24.0, 84.0).broken(), [4]);
    assert_eq!(cut(47.0).harmed("a", Harm::NoConnect, 24.0, 50.0).broken(), [4]);
    assert_eq!(cut(47.0).broken(), [4]);
}

#[test]
fn a_guest_may_be_killed_only_once_its_agent_has_waited_out_the_grace() {
    let killed = |at| Story::until(25.0).dies(DESTINATION, at);
    assert!(killed(55.0).harmed("a", Harm::Cut, 25.0, FOREVER).broken().is_empty());
    assert_eq!(killed(35.0).harmed("a", Harm::Cut, 25.0, FOREVER).broken(), [4]);
    assert_eq!(killed(35.0).harmed("b", Harm::DropLarge, 1.0, FOREVER).broken(), [4]);
    for asleep in [Harm::Frozen, Harm::AgentDown] {
        let woken = |killed_at| killed(killed_at).harmed("b", asleep.clone(), 25.0, 65.0);
        assert_eq!(woken(66.0).broken(), [4]);
        assert!(woken(95.0).harmed("a", Harm::Cut, 60.0, FOREVER).broken().is_empty());
        // The controller still has its connection to the source.
        assert_eq!(woken(95.0).harmed("a", Harm::NoConnect, 60.0, FOREVER).broken(), [4]);
    }
}

#[test]
fn a_postcopy_may_not_crawl_while_pages_could_pass() {
    let completes = |at| {
        let mut story = Story::until(30.0);
        let attempt = &mut story.vm().attempts[0];
        attempt.marks.push((Milestone::Postcopy, 22.0));
        attempt.completed = Some(at);
        story
    };
    let crawls = |story: Story| progress::crawled(&story.fleet, &story.history, "vm").is_some();
    assert!(!crawls(completes(30.0)));
    assert!(crawls(completes(50.0)));
    assert!(crawls(completes(50.0).harmed("a", Harm::DropLarge, 22.0, 50.0)));
    assert!(!crawls(completes(50.0).harmed("a", Harm::Cut, 25.0, 45.0)));
    assert!(!crawls(completes(50.0).harmed("a", Harm::Slowed, 22.0, FOREVER)));
}

#[test]
fn the_limit_on_a_wait_for_one_page_does_not_grow_with_the_guest() {
    let mut story = Story::until(25.0);
    story.fleet.vms[0].guest.memory_mib = 1 << 20;
    story.vm().waits.push(25.0..40.0);
    assert_eq!(story.broken(), [8]);
}

#[test]
fn a_guest_may_not_be_left_waiting_while_pages_could_reach_it() {
    let waits = |until| {
        let mut story = Story::until(25.0);
        story.vm().waits.push(25.0..until);
        story
    };
    assert!(waits(34.0).broken().is_empty());
    assert_eq!(waits(50.0).broken(), [8]);
    assert_eq!(waits(50.0).harmed("b", Harm::NoConnect, 24.0, FOREVER).broken(), [8]);
    assert!(waits(50.0).harmed("a", Harm::Cut, 26.0, 45.0).broken().is_empty());
    assert_eq!(waits(50.0).harmed("a", Harm::Cut, 26.0, 30.0).broken(), [8]);
    assert_eq!(waits(50.0).harmed("a", Harm::Cut, 40.0, 49.0).broken(), [8]);
    let killed = waits(99.0).harmed("b", Harm::GuestKilled("vm".into()), 26.0, 26.1);
    assert!(killed.dies(DESTINATION, 26.1).broken().is_empty());
}

#[test]
fn a_move_must_end_even_in_silence() {
    let overdue_at = |mut story: Story, now| -> Vec<u8> {
        let migrations = Vec::from_iter(story.vm().attempts[0].destination.clone());
        let report = decant_api::agent::Report { migrations, ..Default::default() };
        story.history.reports.insert("b".into(), report);
        overdue(&story.fleet, &story.history, now).iter().map(|it| it.promise).collect()
    };
    let copying = || Story::until(11.0);
    assert!(overdue_at(copying(), 40.0).is_empty());
    assert_eq!(overdue_at(copying(), 60.0), [8]);
    assert_eq!(overdue_at(copying().harmed("b", Harm::DropLarge, 12.0, FOREVER), 60.0), [8]);
    assert_eq!(overdue_at(copying().harmed("a", Harm::Frozen, 12.0, FOREVER), 60.0), [8]);
    assert!(overdue_at(copying().harmed("b", Harm::Frozen, 12.0, 50.0), 60.0).is_empty());
    assert!(overdue_at(copying().harmed("a", Harm::Slowed, 12.0, FOREVER), 60.0).is_empty());
    assert!(overdue_at(Story::until(30.0), 60.0).is_empty());
}

#[test]
fn a_full_tmpfs_excuses_only_a_guest_that_touches_a_hole_by_itself() {
    let starved = |zero_share| {
        let mut story = Story::until(25.0).harmed("b", Harm::Full, 24.0, 26.0);
        story.fleet.vms[0].guest.zero_share = zero_share;
        story.dies(DESTINATION, 25.0)
    };
    assert!(starved(0.5).broken().is_empty());
    assert_eq!(starved(0.0).broken(), [4]);
    assert_eq!(starved(0.5).claims(Phase::Failed, Some(VmOutcome::Lost)).broken(), [4]);
}

#[test]
fn a_guest_may_not_outlive_its_source_by_more_than_the_grace() {
    let orphan = || Story::until(25.0).harmed("a", Harm::Crashed, 25.0, FOREVER).dies(SOURCE, 25.1);
    assert_eq!(orphan().broken(), [4]);
    assert_eq!(orphan().dies(DESTINATION, 70.0).broken(), [4]);
    let cut_off = |until| Story::until(25.0).harmed("a", Harm::Cut, 25.0, until);
    assert_eq!(cut_off(FOREVER).dies(DESTINATION, 70.0).broken(), [4]);
    assert!(cut_off(FOREVER).dies(DESTINATION, 65.0).broken().is_empty());
    let is_unreachable = orphan().harmed("b", Harm::Cut, 30.0, 40.0);
    assert!(is_unreachable.dies(DESTINATION, 80.0).broken().is_empty());
}

#[test]
fn a_guest_may_not_wait_out_the_timeout_for_a_source_that_has_rebooted() {
    let orphan = || Story::until(25.0).harmed("a", Harm::Crashed, 25.0, 27.0).dies(SOURCE, 25.1);
    assert!(orphan().dies(DESTINATION, 30.0).broken().is_empty());
    assert_eq!(orphan().dies(DESTINATION, 36.0).broken(), [4]);
}

/// The source is back at 27, so the kill is due at 35. Being empty, it is switched off at 28.
#[test]
fn a_fault_of_the_control_plane_excuses_a_late_kill_only_if_it_can_have_cost_the_evidence() {
    let broken = |kind, from, until| {
        let story = Story::until(25.0).harmed("a", Harm::Crashed, 25.0, 27.0).dies(SOURCE, 25.1);
        let story = story.harmed("a", Harm::SwitchedOff, 28.0, FOREVER).dies(DESTINATION, 45.0);
        story.leaderless(kind, from, until).broken()
    };
    for (from, until) in [(1.0, 2.0), (23.0, 24.0), (25.5, 27.5), (36.0, 44.0)] {
        assert_eq!(broken(Kind::ControllerCrash, from, until), [4], "from {from}");
    }
    assert!(broken(Kind::ControllerCrash, 29.0, 30.0).is_empty());
    assert_eq!(broken(Kind::StoreLoss, 1.0, 2.0), [4]);
    assert!(broken(Kind::StoreLoss, 23.0, 24.0).is_empty());
}

#[test]
fn a_fault_that_begins_after_the_timeout_has_run_out_does_not_excuse_a_late_kill() {
    let orphan = || Story::until(25.0).harmed("a", Harm::Crashed, 25.0, FOREVER).dies(SOURCE, 25.1);
    let broken = |from| {
        orphan().leaderless(Kind::ControllerCrash, from, 75.0).dies(DESTINATION, 90.0).broken()
    };
    assert_eq!([broken(60.0), broken(70.0)], [vec![], vec![4]]);
}

#[test]
fn after_completion_the_source_is_no_excuse() {
    let story = Story::until(30.0).harmed("a", Harm::Crashed, 31.0, FOREVER);
    assert_eq!(story.dies(DESTINATION, 32.0).broken(), [4]);
}

#[test]
fn no_page_may_reach_a_mismatched_host() {
    let mut story = Story::until(11.0);
    story.fleet.hosts[1].mismatched = true;
    assert_eq!(story.broken(), [5]);
}

#[test]
fn two_copies_may_not_go_on_from_one_pause_even_one_after_the_other() {
    let story = Story::until(25.0).dies(DESTINATION, 26.0);
    assert_eq!(story.tells(SOURCE, 27.0, Event::Running { turn: 2 }).broken(), [6]);
}

#[test]
fn false_claims_are_caught() {
    assert_eq!(Story::until(11.0).claims(Phase::Completed, None).broken(), [7]);
    assert_eq!(Story::until(25.0).claims(Phase::Failed, Some(VmOutcome::Stayed)).broken(), [7]);
    assert_eq!(Story::until(25.0).claims(Phase::Failed, Some(VmOutcome::Lost)).broken(), [7]);
    let mut early = Story::until(11.0);
    early.history.drained.insert("a".into(), 11.0);
    assert_eq!(early.broken(), [7]);
    let needed = Story::until(25.0).harmed("a", Harm::SwitchedOff, 25.0, FOREVER);
    assert_eq!(needed.dies(DESTINATION, 55.0).broken(), [7]);
}

#[test]
fn the_list_of_vms_must_be_the_truth() {
    let promises = |story: Story, listed: &[(&str, VmState)]| -> Vec<u8> {
        let entry = |&(host, state): &(&str, _)| Vm {
            spec: VmSpec::new("vm", 1, "lab"),
            host: host.into(),
            epoch: 1,
            state,
            reason: None,
        };
        let listed: Vec<_> = listed.iter().map(entry).collect();
        untruths(&story.fleet, &story.history, &listed).iter().map(|it| it.promise).collect()
    };
    let dead = || Story::until(30.0).dies(DESTINATION, 40.0);
    assert!(promises(Story::until(30.0), &[("b", VmState::Running)]).is_empty());
    assert_eq!(promises(Story::until(30.0), &[("a", VmState::Running)]), [7]);
    assert_eq!(
        promises(Story::until(11.0), &[("a", VmState::Running)]),
        [7],
        "a copy is left on b"
    );
    let cut_off = || Story::until(30.0).harmed("b", Harm::Cut, 29.0, FOREVER);
    assert!(promises(cut_off(), &[("b", VmState::Unknown)]).is_empty());
    assert_eq!(promises(cut_off(), &[("a", VmState::Failed)]), [7]);
    assert_eq!(promises(dead(), &[("b", VmState::Unknown)]), [4]);
    assert!(promises(dead(), &[("b", VmState::Failed)]).is_empty());
    assert_eq!(promises(dead(), &[("b", VmState::Running)]), [4]);
    assert_eq!(promises(dead(), &[]), [4]);
    assert_eq!(promises(dead().harmed("b", Harm::Crashed, 39.0, FOREVER), &[]), [4]);
}

#[test]
fn a_blocked_drain_is_explained_only_if_no_sound_host_has_room() {
    let explained = |mut story: Story| {
        let blockers = vec![Blocker { vm: Some("vm".into()), reason: String::new() }];
        story.history.drains.insert("a".into(), Drain::Blocked { blockers });
        matches!(blocked(&story.fleet, &story.history), Ending::Blocked { explained: true, .. })
    };
    assert!(!explained(Story::until(11.0)));
    assert!(!explained(Story::until(11.0).harmed("b", Harm::Crashed, 11.0, 12.0)));
    assert!(explained(Story::until(11.0).harmed("b", Harm::Crashed, 11.0, FOREVER)));
}

#[test]
fn pause_and_lost_work_follow_their_definitions() {
    let (story, directory) = (Story::until(30.0), tempfile::tempdir().unwrap());
    let (guest, vm) = (&story.fleet.vms[0].guest, &story.history.vms["vm"]);
    assert_eq!(figures::longest_pause(vm), Some(3.0));
    let lost_work = |paced_lost: [f64; 4], unpaced_done: [f64; 4]| {
        let samples = [0.0, 10.0, 31.0, 40.0].into_iter().zip(paced_lost).zip(unpaced_done);
        let samples = samples.map(|((at, lost), done)| {
            (at, vec![Work { lost, ..Work::default() }, Work { done, ..Work::default() }])
        });
        let meters = Meters::open(directory.path(), guest).unwrap();
        figures::lost_work(
            guest,
            vm,
            &Readings { meters, samples: samples.collect(), gaps: vec![] },
            10.0,
        )
    };
    assert_eq!(lost_work([0.0, 50.0, 350.0, 999.0], [0.0, 100.0, 310.0, 310.0]), Some(3.0));
    assert_eq!(lost_work([0.0, 50.0, 350.0, 999.0], [0.0, 100.0, 260.0, 310.0]), Some(5.0));
}

/// The drain and the migration start at 10, and the migration ends at 30.
#[test]
fn extra_busy_time_is_a_threads_mean_over_what_as_many_operations_took_before() {
    let (story, directory) = (Story::until(30.0), tempfile::tempdir().unwrap());
    let extra = |rate, done: [f64; 4], busy: [f64; 4]| {
        let groups = vec![Group { threads: 2, ..Group::at_rate(rate) }];
        let guest = Guest { groups, ..Guest::idle(1) };
        let samples = [0.0, 10.0, 31.0, 40.0].into_iter().zip(done).zip(busy);
        let samples =
            samples.map(|((at, done), busy)| (at, vec![Work { done, busy, ..Work::default() }]));
        let meters = Meters::open(directory.path(), &guest).unwrap();
        let readings = Readings { meters, samples: samples.collect(), gaps: Vec::new() };
        figures::extra_busy(&guest, &story.history.vms["vm"], &readings, 10.0)
    };
    let done = [0.0, 8.0, 24.0, 32.0];
    assert_eq!(extra(1.0, done, [0.0, 2.0, 9.0, 99.0]), Some(1.5));
    assert_eq!(extra(1.0, done, [0.0, 2.0, 5.0, 99.0]), Some(0.0));
    assert_eq!(extra(1.0, [0.0, 0.0, 24.0, 32.0], [0.0, 0.0, 9.0, 99.0]), None);
    assert_eq!(extra(0.0, done, [0.0, 2.0, 9.0, 99.0]), None);
}

/// The drain is asked for at 5, and the migration ends at 30.
#[test]
fn a_stall_counts_from_the_request_until_a_second_after_the_end() {
    let (story, directory) = (Story::until(30.0), tempfile::tempdir().unwrap());
    let (guest, vm) = (&story.fleet.vms[0].guest, &story.history.vms["vm"]);
    let stall = |long_at: u8| {
        let gap = |at| (f64::from(at), if at == long_at { 0.5 } else { 0.001 });
        let readings = Readings {
            meters: Meters::open(directory.path(), guest).unwrap(),
            samples: (0..40).map(|at| (f64::from(at), Vec::new())).collect(),
            gaps: (0..40).map(gap).collect(),
        };
        figures::longest_stall(vm, &readings, 5.0).unwrap()
    };
    assert_eq!([5, 6, 31, 32].map(stall), [0.001, 0.5, 0.5, 0.001]);
}

#[test]
fn the_worst_second_is_of_what_was_due_of_groups_that_are_fast_enough() {
    let (story, directory) = (Story::until(30.0), tempfile::tempdir().unwrap());
    let vm = &story.history.vms["vm"];
    // The group keeps its timetable, but does nothing while it is `idle`.
    let worst = |group: Group, idle: Range<Seconds>| {
        let schedule = Schedule::new(&group, if group.since == Since::Boot { 0.0 } else { 22.0 });
        let worked = |at: Seconds| schedule.worked_by(at);
        let missed = |at: Seconds| worked(at.clamp(idle.start, idle.end)) - worked(idle.start);
        let work =
            |at| vec![Work { done: group.rate * (worked(at) - missed(at)), ..Work::default() }];
        let samples =
            (0..4000).map(|tick| f64::from(tick) / 100.0).map(|at| (at, work(at))).collect();
        let guest = Guest { groups: vec![group], ..Guest::idle(1) };
        let meters = Meters::open(directory.path(), &guest).unwrap();
        let readings = Readings { meters, samples, gaps: Vec::new() };
        figures::worst_second(&guest, vm, &readings, 5.0).map(|share| (share * 10.0).round() / 10.0)
    };
    let steady = || Group::at_rate(1000.0);
    assert_eq!(worst(steady(), 6.0..6.3), Some(0.7));
    assert_eq!(worst(steady(), 30.2..33.0), Some(0.2));
    assert_eq!(worst(steady(), 2.0..5.0), Some(1.0));
    assert_eq!(worst(Group::at_rate(999.0), 6.0..9.0), None);
    assert_eq!(worst(Group::at_rate(0.0), 6.0..9.0), None);
    let resting = Group { on_s: Some(1.0), off_s: Some(2.0), ..Group::at_rate(1e5) };
    assert_eq!(worst(resting, 0.0..0.0), Some(1.0));
    assert_eq!(worst(Group { since: Since::Resume, ..steady() }, 23.0..23.4), Some(0.6));
}

#[test]
fn a_new_leader_does_not_begin_the_timeout_anew() {
    let orphan = || Story::until(25.0).harmed("a", Harm::Crashed, 25.0, FOREVER).dies(SOURCE, 25.1);
    let broken =
        |at| orphan().leaderless(Kind::ControllerCrash, 60.0, 61.0).dies(DESTINATION, at).broken();
    assert_eq!([broken(80.0), broken(82.0)], [vec![], vec![4]]);
}

#[test]
fn a_source_that_hears_nothing_in_postcopy_must_give_up_even_with_no_controller() {
    let is_overdue = |harm| {
        let story = Story::until(25.0).harmed("b", harm, 25.0, FOREVER);
        let mut story = story.leaderless(Kind::ControllerCrash, 25.0, FOREVER);
        story.vm().attempts[0].marks.push((Milestone::Postcopy, 22.0));
        let view = story.vm().attempts[0].destination.clone().unwrap();
        let report = decant_api::agent::Report { migrations: vec![view], ..Default::default() };
        story.history.reports.insert("a".into(), report);
        !overdue(&story.fleet, &story.history, 100.0).is_empty()
    };
    assert_eq!([Harm::Cut, Harm::AgentDown, Harm::DropLarge].map(is_overdue), [true, true, false]);
}
