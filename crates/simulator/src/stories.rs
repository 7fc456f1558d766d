//! Runs that are written, not drawn. A seed means something else after each change to the draw.

use decant_api::Parameters;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus as Rng;

use crate::environment::Environment;
use crate::event::{Side, Time, ms};
use crate::faults::{FOR_EVER, Fault, Kind, Records, Targets, Trigger};
use crate::network::Lanes;
use crate::scenario::Scenario;
use crate::world::World;

const CUT: Kind = lose(false);
const DROP_LARGE: Kind = lose(true);

/// The count of the handover's actions at which the guest has resumed, and no missing page has gone yet.
const RESUMED: Trigger = Trigger::Action(13);

const fn lose(only_large: bool) -> Kind {
    Kind::Lose { targets: Targets::Lanes(Lanes::ALL), later: Lanes::ALL, towards: None, only_large }
}

const fn seconds(count: u64) -> Time {
    ms(1000 * count)
}

/// A busy guest with the default parameters, under a controller. Each fault begins so many seconds
/// after the guest has resumed, and has its length.
fn postcopy(faults: &[(u64, Kind, Time)]) -> Scenario {
    let fault = |&(after_s, kind, length)| Fault {
        trigger: RESUMED,
        delay: seconds(after_s),
        kind,
        length,
    };
    Scenario {
        parameters: Parameters::default(),
        pages: 48,
        zero_pages: 12,
        batch_pages: 2,
        rounds: 1,
        access_gap: ms(4),
        is_busy: true,
        load_faults: false,
        latency: ms(1),
        frame_time: ms(30),
        vmm_time: ms(1),
        formats_match: true,
        is_domain: false,
        is_rto_capped: true,
        is_timed_by_controller: true,
        faults: faults.iter().map(fault).collect(),
        ..Scenario::draw(&mut Rng::seed_from_u64(0))
    }
}

fn run(scenario: Scenario) -> World {
    run_with_seed(scenario, 1)
}

fn run_with_seed(scenario: Scenario, seed: u64) -> World {
    run_with_rng(scenario, Rng::seed_from_u64(seed))
}

fn run_with_rng(scenario: Scenario, rng: Rng) -> World {
    let mut world = World::in_environment(Environment::with(scenario, rng, false));
    world.run();
    assert_eq!(world.env.checker.broken, None);
    world
}

#[track_caller]
fn assert_moves_after(scenario: Scenario, wait_s: u64) {
    let world = run(scenario);
    assert!(world.has_moved(), "the VM was lost");
    let waited = world.env.checker.page_placed_at;
    assert!(waited > seconds(wait_s), "the faults missed postcopy, which ended at {waited:?}");
}

#[track_caller]
fn assert_is_ended_at(scenario: Scenario, expected_s: u64) {
    let world = run(scenario);
    let lost = Some(Some(decant_api::VmOutcome::Lost));
    assert_eq!(world.env.checker.outcomes[Side::Destination as usize], lost);
    assert_eq!(world.env.checker.killed_at.map(|at| at.as_secs()), Some(expected_s));
}

#[test]
fn a_cut_of_five_minutes_loses_no_vm_under_the_default_settings() {
    for cut in [CUT, Kind::Isolate(Side::Source), Kind::Isolate(Side::Destination)] {
        for (is_timed_by_controller, is_rto_capped) in [(true, true), (false, true), (false, false)]
        {
            // The old connections alone must carry it.
            let faults = [(0, cut, seconds(300)), (0, Kind::NoConnect, FOR_EVER)];
            let scenario = Scenario { is_timed_by_controller, is_rto_capped, ..postcopy(&faults) };
            assert_moves_after(scenario, 300);
        }
    }
}

#[test]
fn a_source_that_the_controller_hears_is_waited_for_past_the_timeout() {
    let agent_down = Kind::KillAgent(Side::Source, Records::Kept);
    for kind in [CUT, agent_down, Kind::FreezeAgent(Side::Source), Kind::Isolate(Side::Destination)]
    {
        assert_moves_after(postcopy(&[(0, kind, seconds(900))]), 900);
    }
}

#[test]
fn a_source_that_its_destination_hears_is_waited_for_past_the_timeout_with_no_controller() {
    let mut scenario = postcopy(&[(0, DROP_LARGE, seconds(100))]);
    (scenario.is_timed_by_controller, scenario.parameters.postcopy_timeout_ms) =
        (false, Some(2000));
    assert_moves_after(scenario, 100);
}

#[test]
fn a_controller_that_is_down_ends_no_guest() {
    let faults =
        [(0, Kind::Isolate(Side::Source), seconds(900)), (0, Kind::KillController, seconds(500))];
    assert_moves_after(postcopy(&faults), 900);
}

#[test]
fn a_source_that_dies_for_good_has_its_guest_ended_after_the_timeout() {
    for is_timed_by_controller in [true, false] {
        let power_cut = [(0, Kind::Reboot(Side::Source, Records::Lost), seconds(700))];
        assert_is_ended_at(Scenario { is_timed_by_controller, ..postcopy(&power_cut) }, 605);
    }
}

#[test]
fn a_source_that_has_rebooted_has_its_guest_ended_at_once() {
    assert_is_ended_at(
        postcopy(&[(0, Kind::Reboot(Side::Source, Records::Lost), seconds(20))]),
        20,
    );
}

/// Before Linux 6.15 a cut's silence lasts until TCP next tries, which may be in the next outage.
#[test]
fn two_outages_that_backoff_joins_are_survived() {
    let faults = [
        (0, Kind::NoConnect, FOR_EVER),
        (0, CUT, seconds(26)),
        (45, CUT, seconds(28)),
        (80, DROP_LARGE, seconds(28)),
    ];
    let mut scenario = Scenario { is_rto_capped: false, ..postcopy(&faults) };
    scenario.parameters.postcopy_timeout_ms = Some(30_000);
    assert_moves_after(scenario, 100);
}

#[test]
fn silences_do_not_add_up_across_a_restart_of_the_destinations_agent() {
    let restart = Kind::KillAgent(Side::Destination, Records::Kept);
    let faults = [(0, CUT, seconds(28)), (27, restart, seconds(12)), (38, CUT, seconds(28))];
    let mut scenario = Scenario { is_timed_by_controller: false, ..postcopy(&faults) };
    scenario.parameters.postcopy_timeout_ms = Some(30_000);
    assert_moves_after(scenario, 66);
}

/// The commit is lost, so the destination gives up and the guest runs nowhere.
#[test]
fn a_guest_that_never_ran_on_its_destination_does_not_stay_paused_for_the_timeout() {
    let mut scenario = postcopy(&[(0, CUT, FOR_EVER)]);
    scenario.faults[0].trigger = Trigger::Action(9);
    let world = run(scenario);
    assert!(world.env.checker.is_committed && world.has_stayed());
    assert_eq!(world.env.checker.released_at.map(|at| at.as_secs()), Some(10));
}

/// The seed chooses the connection that is left. Precopy's last acknowledgements have spanned an outage,
/// which has also filled the session with replacements.
#[test]
fn the_one_connection_that_carries_pages_is_soon_found_even_after_an_outage() {
    let narrow = Kind::Lose {
        targets: Targets::AllButOne,
        later: Lanes::ALL,
        towards: Some(Side::Destination),
        only_large: true,
    };
    let early =
        |kind, at_ms, length| Fault { trigger: Trigger::Start, delay: ms(at_ms), kind, length };
    for streams in [16, 64] {
        for outage in [DROP_LARGE, CUT, Kind::Slow(seconds(4)), Kind::Slow(ms(450))] {
            let mut scenario = Scenario { pages: 480, ..postcopy(&[(0, narrow, FOR_EVER)]) };
            scenario.parameters.streams = streams;
            scenario
                .faults
                .extend([early(outage, 60, seconds(2)), early(Kind::ForcePostcopy, 65, ms(0))]);
            let wait = |seed| run_with_seed(scenario.clone(), seed).env.checker.longest_wait;
            let longest = (40..60).map(wait).max().unwrap();
            assert!((ms(300)..ms(1500)).contains(&longest), "{longest:?}: {streams}, {outage:?}");
        }
    }
}

/// Each showed its bug once in a million runs, which had no controller. The counts of pages and of faults
/// show that a seed still means the same run. Its faults are then repeated with other timings.
#[test]
fn no_promise_is_broken_by_the_seeds_that_once_lost_a_vm() {
    let seeds = [
        830_989_998,
        950_005_973,
        970_976_482,
        970_290_138,
        1_200_759_161,
        1_200_836_671,
        1_200_852_455,
        124_150,
        159_117,
    ];
    let drawn = seeds.map(|seed| {
        let mut rng = Rng::seed_from_u64(seed);
        let scenario = Scenario::draw_with(&mut rng, false);
        run_with_rng(scenario.clone(), rng);
        for timing in 0..50 {
            let is_timed_by_controller = timing % 2 == 0;
            run_with_seed(Scenario { is_timed_by_controller, ..scenario.clone() }, timing);
        }
        (scenario.pages, scenario.faults.len())
    });
    assert_eq!(
        drawn,
        [(20, 2), (37, 5), (39, 0), (23, 5), (17, 0), (8, 0), (4, 4), (14, 7), (29, 1)]
    );
}

/// Each batch is acknowledged only after it has timed out, and the urgent connections are replacements.
#[test]
fn a_postcopy_ends_on_slow_urgent_connections_alone() {
    let others = Lanes { urgent: false, ..Lanes::ALL };
    let narrow = Kind::Lose {
        targets: Targets::Lanes(Lanes::ALL),
        later: others,
        towards: None,
        only_large: true,
    };
    for seed in 0..20 {
        let faults = [(0, narrow, FOR_EVER), (0, Kind::Slow(ms(1600)), FOR_EVER)];
        let mut scenario = Scenario { is_busy: seed % 2 == 0, ..postcopy(&faults) };
        scenario.parameters.postcopy_timeout_ms = Some(2000);
        assert!(run_with_seed(scenario, seed).has_moved(), "{seed}");
    }
}

/// A domain with all its pages, whose destination refuses to resume it for 20 s. A round trip
/// outlasts a tick, in which a source finds that its guest has died.
fn run_with_refusals(faults: Vec<Fault>) -> World {
    let mut scenario = Scenario { is_domain: true, latency: ms(25), faults, ..postcopy(&[]) };
    (scenario.parameters.postcopy, scenario.is_busy) = (decant_api::Postcopy::Never, false);
    let mut world =
        World::in_environment(Environment::with(scenario, Rng::seed_from_u64(1), false));
    world.destination.host.refusals = 20;
    world.env.checker.may_stay = true;
    world.run();
    assert_eq!(world.env.checker.broken, None);
    world
}

#[test]
fn a_guest_that_cannot_resume_goes_back_only_to_a_source_that_still_has_it() {
    let world = run_with_refusals(Vec::new());
    assert!(world.has_stayed() && world.destination.host.refusals == 18);
    let reboot = Kind::Reboot(Side::Source, crate::faults::Records::Kept);
    for kind in [Kind::KillVmm(Side::Source), reboot] {
        let fault = Fault { trigger: Trigger::Action(11), delay: ms(26), kind, length: seconds(5) };
        let there = run_with_refusals(vec![fault]).destination.host;
        assert!(there.has_run && there.is_alive(), "{kind:?}");
    }
}
