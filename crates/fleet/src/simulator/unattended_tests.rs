//! Whole rollouts that nobody watches: canaries, windows, installs and hosts that cannot be emptied.

use decant_api::rollout::{
    Checks, DailyWindow, DryRun, Policy, Rollout, Schedule, Stage, StartRollout, State, Unmovable,
};
use decant_api::rules::SetVmRules;

use super::tests::{at_rest, fleet};
use super::*;
use crate::state::{HookEnd, HookRun, Hooks};

const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
/// Each VM takes a minute to move, and there is room for two hosts to be out.
const HOSTS: [(u64, &[u64]); 10] = [(300, &[60, 60, 60, 60]); 10];

struct Site {
    simulator: FleetSimulator<'static>,
    patch_ms: u64,
    rebooting: Vec<(u64, String)>,
    installing: Vec<(u64, HookRun)>,
}

impl Site {
    fn new(policy: Policy, hooks: Hooks) -> Self {
        let mut simulator = at_rest(fleet(&HOSTS));
        simulator.fleet.use_hooks(hooks);
        simulator.fleet.start_rollout(StartRollout { hosts: Vec::new(), policy }, 0).unwrap();
        Self { simulator, patch_ms: 15 * MINUTE_MS, rebooting: Vec::new(), installing: Vec::new() }
    }

    /// Stops early if the rollout ends. An install takes ten minutes.
    fn run_until(&mut self, until_ms: u64) -> Rollout {
        let simulator = &mut self.simulator;
        while simulator.now_ms() < until_ms && simulator.state() != State::Finished {
            let now_ms = simulator.now_ms();
            for order in simulator.tick(5000) {
                if let Order::Patch { host } = order {
                    assert!(simulator.copies().all(|copy| copy.host != host));
                    simulator.power_off(&host);
                    self.rebooting.push((now_ms + self.patch_ms, host));
                }
            }
            let due = simulator.fleet.take_due_hooks().into_iter();
            self.installing.extend(due.map(|run| (now_ms + 10 * MINUTE_MS, run)));
            for (_, run) in self.installing.extract_if(.., |(end_ms, _)| *end_ms <= now_ms) {
                simulator.fleet.handle_hook_end(&run, HookEnd::Exited(0));
            }
            for (_, host) in self.rebooting.extract_if(.., |(end_ms, _)| *end_ms <= now_ms) {
                simulator.set_reachable(&host, true);
                simulator.fleet.patch_done(&host).unwrap();
            }
        }
        simulator.fleet.rollout().unwrap()
    }
}

/// From 01:00 each day.
fn nightly(end_time: &str) -> Policy {
    let windows = vec![DailyWindow { start_time: "01:00".into(), end_time: end_time.into() }];
    let schedule =
        Schedule { windows, time_zone: "UTC".into(), days: Vec::new(), patch_ms: Some(MINUTE_MS) };
    Policy { schedule: Some(schedule), ..Policy::default() }
}

fn patched(rollout: &Rollout) -> usize {
    rollout.hosts.iter().filter(|it| it.stage == Stage::Patched).count()
}

/// The operator's guess of a minute is far too low, so only what was measured can stop it in time.
#[test]
fn a_rollout_has_every_host_back_by_its_windows_end_and_goes_on_in_the_next() {
    for minutes in [40, 47, 54, 59] {
        let mut site = Site::new(nightly(&format!("01:{minutes}")), Hooks::default());
        let end_ms = HOUR_MS + minutes * MINUTE_MS;
        site.run_until(end_ms - 12 * MINUTE_MS);
        site.simulator.elect_leader();
        let morning = site.run_until(end_ms);
        assert_eq!((&morning.state, site.simulator.cordoned()), (&State::Running, vec![]));
        assert!((2..10).contains(&patched(&morning)));
        assert_eq!(morning.window.unwrap().start_ms, 25 * HOUR_MS);

        let last = site.run_until(7 * 24 * HOUR_MS);
        assert_eq!(patched(&last), 10);
        let times = last.hosts.iter().flat_map(|it| [it.turn.out_ms, it.turn.back_ms]);
        assert!(
            times.map(|ms| ms.unwrap() % (24 * HOUR_MS)).all(|ms| (HOUR_MS..=end_ms).contains(&ms))
        );
        let error_ms = morning.expected_end_ms.unwrap().abs_diff(last.ended_ms.unwrap());
        assert!(
            error_ms < 20 * MINUTE_MS,
            "with {minutes} min, the forecast was {error_ms} ms out"
        );
    }
}

#[test]
fn a_host_whose_drain_is_too_slow_for_the_window_is_put_back_unpatched() {
    let mut site = Site::new(nightly("01:03"), Hooks::default());
    site.run_until(HOUR_MS + MINUTE_MS);
    assert_eq!(site.simulator.cordoned().len(), 2);
    site.run_until(HOUR_MS + 3 * MINUTE_MS);
    assert_eq!(site.simulator.cordoned(), [""; 0]);
    assert_eq!(patched(&site.run_until(2 * HOUR_MS)), 0);
}

#[test]
fn a_window_goes_by_the_time_of_day_though_the_clock_was_set() {
    let mut site = Site::new(nightly("02:00"), Hooks::default());
    assert_eq!(patched(&site.run_until(25 * MINUTE_MS)), 0);
    site.simulator.fleet.set_clock_offset(35 * MINUTE_MS as i64);
    assert_eq!(patched(&site.run_until(50 * MINUTE_MS)), 2);
}

#[test]
fn a_window_that_is_too_short_for_a_turn_is_refused_or_blocks_the_rollout() {
    let request = StartRollout { hosts: Vec::new(), policy: nightly("01:00:30") };
    let error = at_rest(fleet(&HOSTS)).fleet.start_rollout(request, 0).unwrap_err();
    assert!(error.to_string().contains("no window is as long"), "{error}");
    let rollout = Site::new(nightly("01:10"), Hooks::default()).run_until(2 * HOUR_MS);
    assert_eq!(rollout.state, State::Blocked);
    assert!(rollout.waits_for.unwrap().contains("no window is as long"));
}

#[test]
fn no_other_host_is_touched_until_the_canary_is_proven() {
    let policy =
        Policy { checks: Checks { canaries: 1, ..Checks::default() }, ..Policy::default() };
    for installs in [false, true] {
        let last = Site::new(policy.clone(), Hooks { installs, ..Hooks::default() })
            .run_until(9 * HOUR_MS);
        let (canaries, others): (Vec<_>, Vec<_>) =
            last.hosts.iter().map(|it| &it.turn).partition(|it| it.is_canary);
        let [canary] = canaries[..] else { panic!("{canaries:?}") };
        assert!(canary.proven_ms.unwrap() >= canary.patched_ms.unwrap() + 10 * MINUTE_MS);
        for turn in others {
            assert!(canary.proven_ms <= turn.installed_ms.or(turn.out_ms), "{turn:?}");
            assert!(turn.installed_ms.is_some() == installs && turn.installed_ms <= turn.out_ms);
        }
    }
}

/// The hours are simulated ones.
#[test]
fn installing_before_the_drain_shortens_the_night() {
    let policy = Policy { max_installing: Some(10), ..Policy::default() };
    let [slow_ms, quick_ms] = [(false, 15), (true, 5)].map(|(installs, minutes)| {
        let site = Site::new(policy.clone(), Hooks { installs, ..Hooks::default() });
        Site { patch_ms: minutes * MINUTE_MS, ..site }.run_until(9 * HOUR_MS).ended_ms.unwrap()
    });
    println!("{} min, and {} with an install hook", slow_ms / MINUTE_MS, quick_ms / MINUTE_MS);
    assert!(quick_ms < slow_ms * 2 / 3);
}

#[test]
fn a_host_with_a_vm_that_cannot_move_blocks_the_rollout_unless_it_may_be_skipped() {
    for (unmovable, state) in
        [(Unmovable::Block, State::Blocked), (Unmovable::Skip, State::Finished)]
    {
        let mut site = Site::new(Policy { unmovable, ..Policy::default() }, Hooks::default());
        let pin = SetVmRules { pinned: Some(true), ..SetVmRules::default() };
        site.simulator.fleet.set_vm_rules("c1", pin).unwrap();
        site.run_until(9 * HOUR_MS);
        site.simulator.elect_leader();
        let last = site.run_until(10 * HOUR_MS);
        assert_eq!((patched(&last), &last.state), (9, &state));
        let causes = String::from_iter(last.skipped.into_iter().filter_map(|it| it.blocked_by));
        assert_eq!(causes.starts_with("c1 cannot leave: it is pinned"), state == State::Finished);
        assert_eq!(site.simulator.cordoned(), [""; 0]);
    }
}

#[test]
fn a_dry_run_counts_the_canarys_time_and_takes_the_kernel_to_be_right() {
    let duration_ms = |policy| {
        let ((intent, reports), rollout) =
            (fleet(&HOSTS), StartRollout { hosts: Vec::new(), policy });
        let forecast = forecast(
            intent,
            reports,
            DryRun { rollout, link_rate: 1 << 20, patch_ms: MINUTE_MS, preparation: None },
        )
        .unwrap();
        assert_eq!((forecast.patches.len(), forecast.blocked), (10, vec![]));
        forecast.duration_ms
    };
    let checks = Checks { canaries: 1, kernel: Some("new".into()), ..Checks::default() };
    let careful_ms = duration_ms(Policy { checks, ..nightly("02:00") });
    assert!(careful_ms >= duration_ms(Policy::default()) + 10 * MINUTE_MS);
}
