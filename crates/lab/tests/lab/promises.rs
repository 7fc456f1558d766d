//! Promises 3, 4, 5 and 8, with real kills and cuts. At a step of the handover the guest waits for
//! the fault, so each test strikes exactly where it says.

use decant_lab::guest::Step;
use decant_lab::run::{Manner, run};
use decant_lab::verdict::Report;
use decant_lab::workload::Kind::{AgentCrash, Cancel, Crash, Cut, Freeze, FullTmpfs, Reset};
use decant_lab::workload::Target::{Destination, Source};
use decant_lab::workload::{Channel, Connection, Fault, Fleet, Kind, Outcome, Target, Trigger};

use crate::support::{BUSY, fleet, options, sandboxed, two_hosts};

const PAUSE: Trigger = Trigger::Step(Step::Pause);
const SAVE: Trigger = Trigger::Step(Step::Save);
const LOAD: Trigger = Trigger::Step(Step::Load);
const RESUME: Trigger = Trigger::Step(Step::Resume);

/// Longer than the postcopy timeout of `slow_fleet`, and the time to be heard that follows it.
const PAST_THE_TIMEOUT: f64 = 18.0;

/// Precopy and postcopy each take over two seconds.
fn slow_fleet() -> Fleet {
    Fleet {
        postcopy_timeout_ms: 8000,
        ..fleet(&two_hosts(0.1, &format!("postcopy = 'force'\n{BUSY}")))
    }
}

fn run_ok(fleet: Fleet) -> Report {
    let report = run(fleet, options(), Manner { cold: true, ..Manner::default() }).unwrap();
    assert!(report.ok, "{report}");
    report
}

/// `moves` tells a VM that failed on the destination from one that never got there.
fn strike(fault: (Kind, Target, Trigger), for_s: Option<f64>, expected: (Outcome, usize)) {
    sandboxed(|| {
        let (kind, target, when) = fault;
        let fault = Fault {
            kind,
            target,
            direction: None,
            when,
            vm: Some("vm".into()),
            after_s: 0.0,
            for_s,
        };
        let report = run_ok(Fleet { faults: vec![fault], ..slow_fleet() });
        let vm = &report.vms[0];
        assert_eq!((vm.outcome, vm.moves), expected, "{report}");
        assert_eq!(vm.error.is_some(), vm.outcome != Outcome::Moved, "{report}");
    });
}

const STAYED: (Outcome, usize) = (Outcome::Stayed, 0);
const MOVED: (Outcome, usize) = (Outcome::Moved, 1);
const FAILED_THERE: (Outcome, usize) = (Outcome::Failed, 1);
const HELD_HERE: (Outcome, usize) = (Outcome::Failed, 0);

#[test]
fn stays_when_the_destination_dies_in_precopy() {
    strike((Crash, Destination, Trigger::Copy), None, STAYED);
}

#[test]
fn stays_when_the_destination_dies_in_the_pause() {
    strike((Crash, Destination, PAUSE), None, STAYED);
}

#[test]
fn stays_when_the_destination_dies_as_it_loads() {
    strike((Crash, Destination, LOAD), None, STAYED);
}

#[test]
fn stays_when_the_link_is_cut_in_precopy() {
    strike((Cut, Destination, Trigger::Copy), None, STAYED);
}

#[test]
fn stays_when_the_link_is_cut_in_the_pause() {
    strike((Cut, Source, SAVE), None, STAYED);
}

#[test]
fn stays_when_the_destination_freezes_in_the_pause() {
    strike((Freeze, Destination, PAUSE), None, STAYED);
}

#[test]
fn moves_later_when_the_sources_agent_dies_in_the_pause() {
    strike((AgentCrash, Source, SAVE), Some(0.2), MOVED);
}

#[test]
fn moves_later_when_the_destination_comes_back_empty() {
    strike((Crash, Destination, Trigger::Copy), Some(0.5), MOVED);
}

#[test]
fn moves_when_the_sources_agent_dies_after_the_commit() {
    strike((AgentCrash, Source, RESUME), Some(0.2), MOVED);
}

#[test]
fn moves_when_the_destinations_agent_comes_back_after_the_grace() {
    strike((AgentCrash, Destination, Trigger::Postcopy), Some(PAST_THE_TIMEOUT), MOVED);
}

/// The source's new agent finds a copy that is held already.
#[test]
fn moves_when_both_agents_come_back_after_the_grace() {
    sandboxed(|| {
        let crash = |target, after_s, for_s| {
            let (when, vm) = (Trigger::Postcopy, Some("vm".into()));
            Fault {
                kind: AgentCrash,
                target,
                direction: None,
                when,
                vm,
                after_s,
                for_s: Some(for_s),
            }
        };
        let faults = vec![crash(Destination, 0.0, 19.0), crash(Source, 16.0, 1.0)];
        let report = run_ok(Fleet { faults, ..slow_fleet() });
        assert_eq!((report.vms[0].outcome, report.vms[0].moves), MOVED, "{report}");
    });
}

#[test]
fn moves_when_the_link_is_cut_for_a_while_in_postcopy() {
    strike((Cut, Source, Trigger::Postcopy), Some(1.0), MOVED);
}

#[test]
fn moves_when_the_control_connection_is_reset_in_postcopy() {
    strike(
        (Reset, Target::Connection(Connection::Channel(Channel::Control)), Trigger::Postcopy),
        None,
        MOVED,
    );
}

#[test]
fn moves_when_the_urgent_connection_is_reset_in_postcopy() {
    strike(
        (Reset, Target::Connection(Connection::Channel(Channel::Urgent)), Trigger::Postcopy),
        None,
        MOVED,
    );
}

#[test]
fn stays_when_it_is_cancelled() {
    strike((Cancel, Source, Trigger::Copy), None, STAYED);
}

#[test]
fn moves_later_when_the_drain_is_repeated_after_a_cancel() {
    strike((Cancel, Source, Trigger::Copy), Some(0.5), MOVED);
}

#[test]
fn fails_when_the_source_dies_in_postcopy() {
    strike((Crash, Source, Trigger::Postcopy), None, FAILED_THERE);
}

#[test]
fn fails_when_the_destination_dies_in_postcopy() {
    strike((Crash, Destination, Trigger::Postcopy), None, FAILED_THERE);
}

#[test]
fn fails_when_the_source_is_cut_off_for_good_in_postcopy() {
    strike((Cut, Source, Trigger::Postcopy), None, FAILED_THERE);
}

#[test]
fn moves_when_the_destination_is_cut_off_past_the_timeout_in_postcopy() {
    strike((Cut, Destination, Trigger::Postcopy), Some(PAST_THE_TIMEOUT), MOVED);
}

#[test]
fn moves_when_the_sources_agent_is_down_past_the_timeout_in_postcopy() {
    strike((AgentCrash, Source, Trigger::Postcopy), Some(PAST_THE_TIMEOUT), MOVED);
}

#[test]
fn moves_when_the_source_is_frozen_past_the_timeout_in_postcopy() {
    strike((Freeze, Source, Trigger::Postcopy), Some(PAST_THE_TIMEOUT), MOVED);
}

/// The verdict allows it a few seconds from the source's return.
#[test]
fn fails_at_once_when_the_source_reboots_in_postcopy() {
    sandboxed(|| {
        let (when, vm, for_s) = (Trigger::Postcopy, Some("vm".into()), Some(0.5));
        let fault =
            Fault { kind: Crash, target: Source, direction: None, when, vm, after_s: 0.0, for_s };
        let fleet = Fleet { faults: vec![fault], postcopy_timeout_ms: 600_000, ..slow_fleet() };
        let report = run_ok(fleet);
        assert_eq!((report.vms[0].outcome, report.vms[0].moves), FAILED_THERE, "{report}");
        assert!(report.vms[0].error.as_ref().unwrap().contains("reboot"), "{report}");
    });
}

#[test]
fn is_held_when_the_destination_forgets_the_commit() {
    strike((Crash, Destination, RESUME), Some(0.2), HELD_HERE);
}

#[test]
fn survives_the_source_once_completed() {
    strike((Crash, Source, Trigger::Completed), Some(0.2), MOVED);
}

/// The guest sweeps through its holes as it moves, so postcopy brings pages that have no memory
/// yet: over two seconds' worth, far more than can slip through before the tmpfs is full.
#[test]
fn moves_when_the_destinations_tmpfs_is_full_for_a_while_after_the_commit() {
    sandboxed(|| {
        let sweep = "{ pattern = 'sequential', stride = 8, rate = 2000, write = 1 }";
        let guest = format!("guest = {{ memory_mib = 256, zero_share = 0.95, group = [{sweep}] }}");
        let fleet = fleet(&two_hosts(0.05, &format!("postcopy = 'force'\n{guest}")));
        let (vm, for_s) = (Some("vm".into()), Some(6.0));
        let fault = Fault {
            kind: FullTmpfs,
            target: Destination,
            direction: None,
            when: RESUME,
            vm,
            after_s: 0.0,
            for_s,
        };
        let report = run_ok(Fleet { faults: vec![fault], ..fleet });
        assert_eq!(report.vms[0].outcome, Outcome::Moved, "{report}");
        assert!(report.vms[0].postcopy_s > Some(5.0), "it never had to wait: {report}");
    });
}

/// The source is frozen long before the pause, so only the measures of the whole move can see it.
#[test]
fn a_stall_in_precopy_shows_in_the_report() {
    sandboxed(|| {
        let (vm, for_s) = (Some("vm".into()), Some(1.5));
        let fault = Fault {
            kind: Freeze,
            target: Source,
            direction: None,
            when: Trigger::Copy,
            vm,
            after_s: 0.0,
            for_s,
        };
        let report = run_ok(Fleet { faults: vec![fault], ..slow_fleet() });
        let vm = &report.vms[0];
        assert!(vm.stall_ms > Some(1200.0) && vm.worst_second == Some(0.0), "{report}");
        let carried = report.link_use.unwrap() * report.drain_s.unwrap() * 12.5e6;
        assert!((carried / report.wire_bytes as f64 - 1.0).abs() < 0.01, "{report}");
    });
}

#[test]
fn a_mismatched_peer_is_asked_and_gets_no_page() {
    sandboxed(|| {
        let mut fleet = slow_fleet();
        fleet.hosts[1].mismatched = true;
        let report = run_ok(fleet);
        let (vm, refusal) = (&report.vms[0], report.vms[0].error.as_ref().unwrap());
        assert_eq!((vm.outcome, vm.rounds), (Outcome::Stayed, Some(0)), "{report}");
        assert!(refusal.contains("zero-markers") && refusal.contains("zero-literal"), "{refusal}");
        assert!(report.wire_bytes < 128 << 10, "{} bytes were sent", report.wire_bytes);
    });
}
