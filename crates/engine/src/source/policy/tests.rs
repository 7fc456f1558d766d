//! Runs the policy against a model of a guest that writes at random in part of its memory.

use decant_protocol::PAGE_BYTES;

use super::*;

const STEP: f64 = 0.025;
const WHOLE: f64 = PAGE_BYTES as f64;

/// A guest and its link. Sizes are in seconds of the link, and rates in shares of it.
#[derive(Clone, Copy)]
struct Model {
    cold: f64,
    hot: f64,
    /// The rate of writes at a given time.
    writes: fn(f64) -> f64,
    /// What a sample says of that rate.
    sampled: f64,
    /// How much of a written page goes again.
    share: f64,
    /// The rate of the link at a given time, and whether another move is the cause.
    link: fn(f64) -> (f64, bool),
    /// What its path carried in its trial, or 0.
    path: f64,
    /// The share of its time that the guest spends in the kernel: always, and once its hot memory is tracked.
    in_kernel: (f64, f64),
}

const HOT: Model = Model {
    cold: 2.1,
    hot: 0.7,
    writes: |_| 0.65,
    sampled: 0.65,
    share: 1.0,
    link: |_| (1.0, false),
    path: 0.0,
    in_kernel: (0.0, 0.0),
};
const OVERRUN: Model = Model { cold: 5.1, hot: 1.7, writes: |_| 1.6, sampled: 1.6, ..HOT };
const DATABASE: Model = Model { cold: 0.0, hot: 8.0, share: 0.15, ..OVERRUN };

#[derive(Debug)]
struct Outcome {
    reason: Reason,
    /// Seconds of precopy, and of sending after it.
    precopy: f64,
    rest: f64,
    forecast: f64,
    /// The whole move over the time that one pass takes.
    ratio: f64,
}

fn goal(max_brownout_ms: u64) -> Parameters {
    Parameters { max_brownout_ms, ..Parameters::default() }
}

fn run(model: Model, parameters: Parameters) -> Outcome {
    run_by(model, parameters, Policy::decide).expect("it switches over")
}

/// `None` if the policy gives up.
fn run_by(
    model: Model,
    parameters: Parameters,
    mut decide: impl FnMut(&mut Policy, PrecopyStats) -> Decision,
) -> Option<Outcome> {
    let pages = |seconds: f64| (seconds * 1e5) as u64;
    let traffic = |sent: f64, share: f64| Traffic {
        pages: pages(sent),
        bytes: (pages(sent) as f64 * share * WHOLE) as u64,
    };
    let (all, resend_time) =
        (model.cold + model.hot, meter::cost(model.share * WHOLE) / meter::cost(WHOLE));
    let mut policy = Policy::new(parameters, pages(all));
    let (mut unsent, mut stale, mut resent, mut round_left) = (all, 0.0, 0.0, all);
    let (mut round, mut guest) = (1, Usage::default());
    for step in 1..100_000 {
        let now = f64::from(step) * STEP;
        let (link, yielded) = (model.link)(now);
        let sent = round_left.min(link * STEP / if unsent > 0.0 { 1.0 } else { resend_time });
        round_left -= sent;
        match unsent > 0.0 {
            true => unsent = round_left,
            false => (stale, resent) = (stale - sent, resent + sent),
        }
        let clean = (model.hot - unsent - stale).max(0.0);
        stale += clean * (1.0 - (-(model.writes)(now) * STEP / model.hot).exp());

        let in_kernel = if unsent > model.hot { model.in_kernel.0 } else { model.in_kernel.1 };
        guest.kernel_time += Duration::from_secs_f64(4.0 * STEP * in_kernel);
        guest.faults += 5000;
        guest.own_time += Duration::from_secs_f64(4.0 * STEP * (1.0 - in_kernel));

        let (first, resent) = (traffic(all - unsent, 1.0), traffic(resent, model.share));
        let stats = PrecopyStats {
            elapsed: Duration::from_secs_f64(now),
            sent: first.pages + resent.pages,
            delivered: first.pages + resent.pages,
            first,
            resent,
            missing: pages(unsent) + pages(stale),
            unsent: pages(unsent),
            writes: Writes {
                pages_per_second: pages(model.sampled) as f64,
                resent_share: model.share,
            },
            round_over: round_left == 0.0,
            cold_left: unsent > model.hot,
            round,
            path_rate: pages(model.path) as f64 * WHOLE,
            yielded,
            guest,
            ..PrecopyStats::default()
        };
        let decision = decide(&mut policy, stats);
        if matches!(decision, Decision::GiveUp { .. }) {
            assert_eq!(round, Round::LAST.0);
            return None;
        }
        if decision != Decision::Continue {
            let (rest, forecast) = (unsent + stale * resend_time, policy.forecast().unwrap());
            let (reason, ratio) = (policy.reason.unwrap(), (now + rest) / all);
            let forecast = forecast.as_secs_f64();
            return Some(Outcome { reason, precopy: now, rest, forecast, ratio });
        }
        if round_left == 0.0 {
            (round, round_left) = (round + 1, stale);
        }
    }
    panic!("precopy never ended");
}

#[test]
fn a_guest_that_can_converge_keeps_to_its_goal_and_a_looser_goal_shortens_the_drain() {
    let [tight, loose, none] = [100, 400, 0].map(|ms| run(HOT, goal(ms)));
    assert_eq!([tight.reason, loose.reason], [Reason::GoalMet; 2]);
    assert!(tight.rest <= 0.05 && tight.ratio < 1.25, "{tight:?}");
    assert!((0.1..=0.2).contains(&loose.rest), "{loose:?}");
    assert_eq!(none.reason, Reason::Wasteful);
    assert!(none.ratio < 1.05 && none.ratio < loose.ratio && loose.ratio < tight.ratio);
}

#[test]
fn rounds_that_gain_little_end_once_half_the_goal_is_met() {
    let outcome = run(Model { writes: |_| 0.85, sampled: 0.85, ..HOT }, goal(200));
    assert_eq!(outcome.reason, Reason::GoalMet);
    assert!((0.07..=0.1).contains(&outcome.rest), "{outcome:?}");
}

#[test]
fn a_guest_that_tracking_slows_stays_in_precopy_while_its_rounds_gain_much() {
    let with = |in_kernel| run(Model { writes: |_| 0.3, in_kernel, ..HOT }, goal(100));
    let [unslowed, slowed] = [(0.0, 0.0), (0.0, 0.8)].map(with);
    assert_eq!((slowed.reason, slowed.precopy), (unslowed.reason, unslowed.precopy));
}

#[test]
fn rounds_end_once_they_cost_the_guest_more_than_they_spare_it() {
    let writes = |now| if now < 8.0 { 1.15 } else { 0.3 };
    let with =
        |in_kernel| run(Model { hot: 2.0, writes, sampled: 0.85, in_kernel, ..HOT }, goal(100));
    let [unslowed, slowed, always_in_kernel] = [(0.0, 0.0), (0.0, 0.8), (0.8, 0.8)].map(with);
    assert_eq!((slowed.reason, always_in_kernel.reason), (Reason::Costly, unslowed.reason));
    assert!(slowed.precopy < unslowed.precopy, "{slowed:?} {unslowed:?}");
}

#[test]
fn a_guest_that_outruns_the_link_switches_within_the_first_round() {
    let outcome = run(OVERRUN, Parameters::default());
    assert_eq!(outcome.reason, Reason::Outrun);
    assert!(outcome.precopy < 6.8 && outcome.ratio < 1.05 && outcome.rest < 1.25, "{outcome:?}");
    assert!((outcome.forecast / outcome.rest - 1.0).abs() < 0.02, "{outcome:?}");
}

#[test]
fn small_writes_converge_though_pages_are_dirtied_faster_than_whole_ones_could_go() {
    let outcome = run(DATABASE, Parameters::default());
    assert!(outcome.rest <= 0.05 && outcome.ratio < 1.2, "{outcome:?}");
    assert_eq!(run(Model { share: 1.0, ..DATABASE }, Parameters::default()).reason, Reason::Outrun);
}

#[test]
fn precopy_ends_when_the_forecast_stops_falling_whatever_the_sample_says() {
    let outcome = run(Model { hot: 0.3, sampled: 0.1, ..OVERRUN }, Parameters::default());
    assert_eq!(outcome.reason, Reason::NoProgress);
    assert!(outcome.ratio < 1.4, "{outcome:?}");
}

#[test]
fn a_guest_whose_first_round_shared_the_link_is_judged_by_its_paths_rate() {
    let shared = Model { link: |now| (if now < 8.0 { 0.3 } else { 1.0 }, false), ..HOT };
    assert_eq!(run(shared, Parameters::default()).reason, Reason::Outrun);
    assert_eq!(run(Model { path: 1.0, ..shared }, Parameters::default()).reason, Reason::GoalMet);
}

#[test]
fn a_burst_of_writes_is_waited_out() {
    let writes = |now| if (6.0..7.0).contains(&now) { 3.0 } else { 0.2 };
    let outcome = run(Model { writes, sampled: 0.6, ..OVERRUN }, Parameters::default());
    assert!(outcome.rest <= 0.05, "{outcome:?}");
}

#[test]
fn neither_waiting_for_another_move_nor_an_outage_is_blamed_on_the_guest() {
    let yielding = |now| if (2.5..20.0).contains(&now) { (0.1, true) } else { (1.0, false) };
    let cut = |now| (if (2.5..20.0).contains(&now) { 0.0 } else { 1.0 }, false);
    for link in [yielding, cut] {
        let outcome = run(Model { link, ..HOT }, Parameters::default());
        assert!(outcome.precopy > 20.0 && outcome.rest <= 0.05, "{outcome:?}");
    }
}

#[test]
fn forced_postcopy_follows_one_round_at_most_and_leaves_no_cold_memory_to_it() {
    let outcome = run(OVERRUN, Parameters { postcopy: Postcopy::Force, ..Parameters::default() });
    assert_eq!(outcome.reason, Reason::Forced);
    assert!((OVERRUN.cold..6.8).contains(&outcome.precopy), "{outcome:?}");
}

#[test]
fn a_supervised_move_waits_for_its_caller_and_never_switches_over_beyond_its_limit() {
    let within = |model, limits: fn(Duration) -> Parameters| {
        run_by(model, goal(100), |policy, stats| policy.decide_within(limits(stats.elapsed), stats))
    };
    assert!(within(HOT, |_| goal(100)).unwrap().rest <= 0.1);
    assert!(within(OVERRUN, |_| goal(100)).is_none());
    let raised = within(OVERRUN, |now| goal(if now.as_secs() < 60 { 100 } else { 2000 })).unwrap();
    assert!((60.0..62.0).contains(&raised.precopy) && raised.rest <= 2.0, "{raised:?}");

    let never = Parameters { postcopy: Postcopy::Never, max_throttle_percent: 0, ..goal(100) };
    assert!(run_by(OVERRUN, never, |policy, stats| policy.decide_within(never, stats)).is_none());
}

#[test]
fn x11_a_supervised_move_of_an_idle_guest_is_not_held_to_its_scans() {
    for postcopy in [Postcopy::Never, Postcopy::Auto] {
        let limits = Parameters { postcopy, max_downtime_ms: 50, ..goal(50) };
        let (elapsed, scan) = (Duration::from_secs(1), Duration::from_millis(200));
        let stats = PrecopyStats {
            elapsed,
            scan,
            round: 1,
            round_over: true,
            is_link_cleared: true,
            ..PrecopyStats::default()
        };
        let decision = Policy::new(limits, 0).decide_within(limits, stats);
        assert!(matches!(decision, Decision::SwitchOver(_)), "{decision:?}");
    }
}
