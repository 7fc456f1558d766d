//! The switchover decision when postcopy is forbidden: rounds go on until the forecast downtime is
//! within its limit, as in QEMU's precopy. This also steers auto-converge.
//!
//! The forecast holds only on a link that no other migration uses. So once it would meet the limit, or
//! only others' queues keep it from that, the link is reserved. The rounds go on until it does on the cleared link.
//!
//! A round's *waste* is how many pages were dirtied for each that it sent. Near 1, rounds have
//! stopped shrinking, and the guest is throttled: after each round its speed is scaled so that the
//! next round's waste would be [`TARGET_WASTE`], if its writes follow its speed. They follow it
//! less than that (an idle guest catches up between slices), so this errs towards too little
//! throttling.

use std::time::Duration;

use decant_api::Parameters;
use decant_protocol::cast::{floor, narrow};
use decant_protocol::{PAGE_BYTES, Round};

use super::{Decision, PrecopyStats, ScanTime};

/// The time to stop a VMM, save and load its device state, and resume it.
const HANDOVER: Duration = Duration::from_millis(4);

/// The last scan takes about this many times as long as a peek at the dirty log, since its clean
/// lists must be sent and applied.
const LAST_SCAN_PEEKS: u32 = 2;

/// The scans of the first round foretell the last once this many in a row agree, each of at least 1 GiB.
const TELLING_PEEKS: u32 = 3;
const TELLING_PAGES: u64 = 1 << 18;

/// Sending in the pause takes this many times as long: the link starts from idle, and the pages are
/// scattered.
const SENDING_MARGIN: f64 = 1.5;

/// The pause meets a queue that is left on the link twice: with its last pages, and with its commit.
const QUEUE_CROSSINGS: u32 = 2;

/// A forecast that misses the limit by no more than this can meet it within one reservation.
const NEAR_MISS: Duration = Duration::from_secs(1);

/// For about this long before it pauses, the guest runs unthrottled.
const RUN_UP: Duration = Duration::from_millis(1);

/// A round that lasts this many times the downtime limit is long enough to measure the link's rate.
const LONG_ROUND_PAUSES: u32 = 4;

/// On a slow link nearly every round ends with stragglers. In one that lasts this much more than a long
/// round, neither the wait for them nor what the sockets still hold distorts its rates by much.
const OUTLASTS_STRAGGLERS: Duration = Duration::from_secs(1);

/// Rounds of fewer pages on the wire together may pass in one burst of a shaper, however slow the link is.
const BURST_PAGES: f64 = 256.0;

/// A round counts as at least so many of those, or rounds of one page would run out before they added up.
const MIN_ROUND_PAGES: f64 = 4.0;

/// Throttling starts above this waste. Below it, a guest converges by itself.
const MAX_WASTE: f64 = 0.9;

/// The waste that throttling aims at, at which each round is about half as long as the one before.
/// It is not 0.7 times as long, since a round also sends the pages that are dirtied ahead of its scan.
const TARGET_WASTE: f64 = 0.7;

/// The most that one round lowers and raises the guest's speed by, as factors.
const STEP: (f64, f64) = (0.6, 1.25);

/// The migration gives up after this many rounds that neither shorten the downtime nor raise the
/// throttle.
const FRUITLESS_ROUNDS: u32 = 8;

/// Rounds that say little about the guest are not fruitless. It gives up after as many of those, once
/// they have had the link for this long and have not shortened the downtime.
const PATIENCE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy)]
pub struct Never {
    pub max_downtime: Duration,
    /// Whether that limit covers the last scan.
    pub counts_scans: bool,
    /// The latest round was short, and a queue that is not its own kept it from getting shorter.
    pub wants_link: bool,
    /// The share of the time for which the guest runs; `min_speed` is the lower limit on it.
    speed: f64,
    min_speed: f64,
    /// Whole pages a second that the link carried in the latest long round.
    link_rate: f64,
    /// The most that it has been.
    peak_link_rate: f64,
    /// Whole pages on the wire in the latest rounds in a row that were all quicker than that.
    quick_pages: f64,
    /// The pages of data, all of which the last scan will walk.
    pages: u64,
    /// How many peeks in a row have shown that scan to be too long, and the least downtime that they gave.
    too_big: (u32, Duration),
    /// The counters at the start of this round.
    base: PrecopyStats,
    rounds: u8,
    /// The shortest forecast, and the shortest after a round with no stragglers.
    shortest: Duration,
    shortest_settled: Duration,
    /// The shortest since the last round that waited much for the link, and so set the guest back.
    shortest_since_wait: Duration,
    fruitless: u32,
    /// Since the forecast last fell: the rounds that say little, and for how long they had the link.
    unjudged: (u32, Duration),
}

/// What a round measured.
struct RoundRates {
    time: Duration,
    /// The part of that in which other moves had the link, or it waited to reserve that.
    held: Duration,
    /// Pages a second that were sent; `dirty` is those that were dirtied.
    sent: f64,
    dirty: f64,
    /// Wire bytes a second, in whole pages.
    wire: f64,
}

impl RoundRates {
    fn between(base: &PrecopyStats, now: &PrecopyStats) -> Self {
        let (time, sent) = (now.elapsed - base.elapsed, now.sent - base.sent);
        let bytes = (now.first + now.resent).bytes - (base.first + base.resent).bytes;
        let wait = now.link_wait.unwrap_or_default();
        let rate = |count: u64, time: Duration| count as f64 / time.as_secs_f64().max(1e-6);
        Self {
            time,
            held: now.held - base.held + wait,
            sent: rate(sent, time.saturating_sub(wait)),
            dirty: rate((sent + now.missing).saturating_sub(base.missing), time),
            wire: rate(bytes, time.saturating_sub(wait)) / PAGE_BYTES as f64,
        }
    }

    fn waste(&self) -> f64 {
        self.dirty / self.sent.max(1.0)
    }
}

impl Never {
    pub fn new(parameters: Parameters, missing: u64) -> Self {
        Self {
            max_downtime: Duration::from_millis(parameters.max_downtime_ms),
            counts_scans: true,
            wants_link: false,
            speed: 1.0,
            min_speed: 1.0 - f64::from(parameters.max_throttle_percent) / 100.0,
            link_rate: 0.0,
            peak_link_rate: 0.0,
            quick_pages: 0.0,
            pages: missing,
            too_big: (0, Duration::MAX),
            base: PrecopyStats { missing, ..PrecopyStats::default() },
            rounds: 0,
            shortest: Duration::MAX,
            shortest_settled: Duration::MAX,
            shortest_since_wait: Duration::MAX,
            fruitless: 0,
            unjudged: (0, Duration::ZERO),
        }
    }

    pub fn throttle_percent(&self) -> u8 {
        narrow(floor((100.0 * (1.0 - self.speed)).round()))
    }

    pub fn forbid_throttling(&mut self) {
        (self.speed, self.min_speed) = (1.0, 1.0);
    }

    pub fn decide(&mut self, now: &PrecopyStats) -> Decision {
        if !now.round_over {
            return self.foresee_last_scan(now).map_or(Decision::Continue, Decision::TooBig);
        }
        let before = *self;
        let round = RoundRates::between(&std::mem::replace(&mut self.base, *now), now);
        self.rounds += 1;
        let long_round = LONG_ROUND_PAUSES * self.max_downtime;
        let sending = round.time.saturating_sub(now.link_wait.unwrap_or_default());
        let is_measured = !now.straggling || sending >= long_round + OUTLASTS_STRAGGLERS;
        if self.rounds == 1 || sending >= long_round && (is_measured || round.wire < self.link_rate)
        {
            self.link_rate = round.wire;
            self.peak_link_rate = self.peak_link_rate.max(round.wire);
        }
        let is_quick = round.wire > self.peak_link_rate;
        let pages = MIN_ROUND_PAGES.max(round.wire * sending.as_secs_f64());
        self.quick_pages = if is_quick { self.quick_pages + pages } else { 0.0 };
        let is_burst = is_quick && self.quick_pages < BURST_PAGES;
        let fixed = self.fixed_downtime(now.scan, now.rtt);
        let downtime = fixed + self.sending_time(&round, now, is_burst);
        tracing::debug!(?round.time, round.sent, round.dirty, now.missing, ?fixed, ?downtime, self.speed);
        let room = self.max_downtime.checked_sub(downtime).filter(|_| !now.straggling);
        let max_queue = room.map(|it| it / QUEUE_CROSSINGS);
        // No downtime meets a limit of zero, so zero means: switch over when no page is dirty.
        let fits = now.is_link_cleared && max_queue.is_some_and(|max| now.queue <= max)
            || (self.max_downtime.is_zero() && now.missing == 0);
        if fits && !now.straggling {
            return Decision::SwitchOver(format!(
                "the forecast downtime of {downtime:.1?} met the goal"
            ));
        }
        if let Some(max_queue) = max_queue.filter(|_| now.link_wait.is_none()) {
            // The round is judged once, after the wait.
            *self = before;
            return Decision::AwaitLink(max_queue);
        }

        let has_waited = 4 * round.held > round.time;
        let is_recovering = downtime.mul_f64(1.05) < self.shortest_since_wait;
        self.shortest_since_wait =
            if has_waited { downtime } else { self.shortest_since_wait.min(downtime) };
        // A round that only filled the sockets is short, however much is left in them.
        let is_small = pages <= self.peak_link_rate * NEAR_MISS.as_secs_f64();
        self.wants_link = !is_recovering
            && is_small
            && fixed < self.max_downtime
            && downtime <= self.max_downtime + NEAR_MISS
            && QUEUE_CROSSINGS * now.queue > self.max_downtime / 2;
        let has_gained = downtime.mul_f64(1.05) < self.shortest;
        self.shortest = self.shortest.min(downtime);
        if !now.straggling {
            self.shortest_settled = self.shortest_settled.min(downtime);
        }
        let speed = self.speed;
        // A round that waited much for another move, or for a stalled stream, says little about the guest.
        // Nor does one whose rate may be a burst's, or one after which only the link was not ready.
        let is_fair = is_measured && !is_burst && !has_waited && room.is_none();
        if is_fair && fixed < self.max_downtime {
            self.steer(round.waste());
        }
        let is_fruitless = is_fair && !is_recovering && self.speed >= speed;
        self.fruitless = if has_gained { 0 } else { self.fruitless + u32::from(is_fruitless) };
        let (rounds, time) = self.unjudged;
        self.unjudged = match (has_gained, is_fair) {
            (true, _) => (0, Duration::ZERO),
            (false, true) => (rounds, time),
            (false, false) => (rounds + 1, time + round.time.saturating_sub(round.held)),
        };
        let is_overdue = self.unjudged.0 >= FRUITLESS_ROUNDS && self.unjudged.1 >= PATIENCE;
        if self.fruitless >= FRUITLESS_ROUNDS || is_overdue || self.rounds == Round::LAST.0 {
            return Decision::GiveUp { downtime: self.on_offer(downtime, now), fixed };
        }
        Decision::Continue
    }

    /// The part of the downtime that no round shortens, if a peek takes `scan`.
    fn fixed_downtime(&self, scan: Duration, rtt: Duration) -> Duration {
        let scans = if self.counts_scans { LAST_SCAN_PEEKS * scan } else { Duration::ZERO };
        // Half an RTT each for the device state, the last acknowledgement and the commit.
        HANDOVER + scans + rtt * 3 / 2
    }

    /// The least downtime, once the part of the guest that has been sent shows it to be over the limit.
    /// That goes by CPU time and leaves out all but the page tables, so it errs towards going on.
    fn foresee_last_scan(&mut self, now: &PrecopyStats) -> Option<Duration> {
        let ScanTime { pages, time } = now.clean_scan;
        if self.rounds > 0 || pages < TELLING_PAGES || !self.counts_scans {
            return None;
        }
        let downtime = self.fixed_downtime(time.mul_f64(self.pages as f64 / pages as f64), now.rtt);
        let (peeks, least) = self.too_big;
        self.too_big = match downtime > self.max_downtime && !self.max_downtime.is_zero() {
            true => (peeks + 1, least.min(downtime)),
            false => (0, Duration::MAX),
        };
        (self.too_big.0 >= TELLING_PEEKS).then_some(self.too_big.1)
    }

    /// The downtime to give as the reason, after a round that forecast `latest`. It is within the limit
    /// only if stragglers are in the way, since theirs is too short.
    fn on_offer(&self, latest: Duration, now: &PrecopyStats) -> Duration {
        match () {
            () if now.straggling && self.shortest <= self.max_downtime => self.shortest,
            // The limit has been raised since.
            () if self.shortest_settled <= self.max_downtime => latest,
            () => self.shortest_settled.min(latest),
        }
    }

    /// How long the pages that are missing at the pause would take to send.
    fn sending_time(&self, round: &RoundRates, now: &PrecopyStats, is_burst: bool) -> Duration {
        let unseen = round.dirty * (now.scan + RUN_UP.div_f64(self.speed)).as_secs_f64();
        let sent =
            if is_burst { round.sent * self.peak_link_rate / round.wire } else { round.sent };
        // A short round is mostly scans and round trips, so its rate is too low. The first round's
        // may be too high, since cold pages are often zero.
        let rate = if self.rounds == 1 { self.link_rate } else { self.link_rate.max(sent) };
        Duration::from_secs_f64(SENDING_MARGIN * (now.missing as f64 + unseen) / rate.max(1.0))
    }

    fn steer(&mut self, waste: f64) {
        if self.speed < 1.0 || waste > MAX_WASTE {
            let step = (TARGET_WASTE / waste).clamp(STEP.0, STEP.1);
            self.speed = (self.speed * step).clamp(self.min_speed, 1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::Traffic;
    use super::*;

    /// A guest that writes at random to its hot pages, and a link. Rates are in pages a second.
    #[derive(Clone, Copy)]
    struct Model {
        hot: f64,
        /// The rate that the guest wants, and the most that it manages while it runs.
        writes: f64,
        flat_out: f64,
        /// The link's rate in a given round, and whether another move holds it back.
        link: fn(u32) -> (f64, bool),
        scan: Duration,
        rtt: Duration,
        straggling: bool,
    }

    const OVERRUN: Model = Model {
        hot: 500e3,
        writes: 480e3,
        flat_out: 2e6,
        link: |_| (300e3, false),
        scan: Duration::from_millis(2),
        rtt: Duration::ZERO,
        straggling: false,
    };
    const HOT: Model = Model { hot: 2e6, link: |_| (750e3, false), ..OVERRUN };

    #[derive(Debug)]
    struct Outcome {
        decision: Decision,
        /// In milliseconds.
        downtime: f64,
        /// The least share of its writes that the guest made in any round.
        worst: f64,
        peak_percent: u8,
        rounds: u32,
    }

    impl Outcome {
        fn keeps_to(&self, goal_ms: f64) -> bool {
            matches!(self.decision, Decision::SwitchOver(_)) && self.downtime <= goal_ms
        }
    }

    /// The end of a round.
    fn on_cleared_link() -> PrecopyStats {
        PrecopyStats { round_over: true, is_link_cleared: true, ..PrecopyStats::default() }
    }

    fn run(model: Model, parameters: Parameters) -> Outcome {
        let Model { hot, scan, rtt, .. } = model;
        let (mut missing, mut worst, mut peak_percent) = (4.0 * hot, 1.0_f64, 0);
        let mut policy = Never::new(parameters, missing as u64);
        let mut now = PrecopyStats { scan, rtt, ..on_cleared_link() };
        for round in 1.. {
            let (link, yielded) = (model.link)(round);
            let speed = 1.0 - f64::from(policy.throttle_percent()) / 100.0;
            let writes = model.writes.min(model.flat_out * speed);
            let time = Duration::from_secs_f64(missing / link) + scan + rtt;
            let sent = missing as u64;
            missing = hot * (1.0 - (-writes * time.as_secs_f64() / hot).exp());
            now.resent = now.resent + Traffic { pages: sent, bytes: sent * PAGE_BYTES as u64 };
            (now.elapsed, now.sent) = (now.elapsed + time, now.sent + sent);
            now.missing = missing as u64;
            now.held += if yielded { time / 2 } else { Duration::ZERO };
            // On a slow link, the rounds that fill the sockets.
            now.straggling = model.straggling && sent > 200;
            worst = worst.min(writes / model.writes);
            let decision = policy.decide(&now);
            peak_percent = peak_percent.max(policy.throttle_percent());
            if decision != Decision::Continue {
                let downtime = 1e3 * (missing / link + (2 * scan + rtt * 3 / 2).as_secs_f64());
                return Outcome { decision, downtime, worst, peak_percent, rounds: round };
            }
        }
        unreachable!()
    }

    fn run_with_defaults(model: Model) -> Outcome {
        run(model, Parameters::default())
    }

    #[test]
    fn a_guest_that_converges_by_itself_is_not_throttled() {
        let outcome = run_with_defaults(HOT);
        assert!(outcome.keeps_to(50.0) && outcome.peak_percent == 0, "{outcome:?}");
    }

    #[test]
    fn a_guest_that_outruns_the_link_keeps_most_of_what_the_link_allows() {
        // Whether or not it has idle time in which to catch up.
        for flat_out in [OVERRUN.writes, OVERRUN.flat_out] {
            let outcome = run_with_defaults(Model { flat_out, ..OVERRUN });
            assert!(outcome.keeps_to(50.0) && outcome.worst > 0.3, "{outcome:?}");
        }
    }

    #[test]
    fn the_limit_on_throttling_holds_and_the_move_still_ends() {
        for max_throttle_percent in [0, 50] {
            let outcome =
                run(OVERRUN, Parameters { max_throttle_percent, ..Parameters::default() });
            assert!(matches!(outcome.decision, Decision::GiveUp { .. }), "{outcome:?}");
            assert_eq!(outcome.peak_percent, max_throttle_percent);
        }
    }

    #[test]
    fn the_last_scan_and_the_round_trips_count_towards_the_pause() {
        let (scan, rtt) = (Duration::from_millis(12), Duration::from_millis(16));
        for model in [Model { scan, ..HOT }, Model { rtt, ..HOT }] {
            let outcome = run_with_defaults(model);
            assert!(outcome.keeps_to(50.0), "{outcome:?}");
        }
    }

    #[test]
    fn a_guest_is_not_throttled_for_a_goal_that_its_size_alone_rules_out() {
        let huge = Model { scan: Duration::from_millis(60), ..HOT };
        let outcome = run_with_defaults(huge);
        assert!(matches!(outcome.decision, Decision::GiveUp { .. }), "{outcome:?}");
        assert_eq!(outcome.peak_percent, 0);
        assert!(
            run(huge, Parameters { max_downtime_ms: 300, ..Parameters::default() }).keeps_to(300.0)
        );
    }

    #[test]
    fn a_guest_that_is_too_big_for_its_limit_is_given_up_early_in_the_first_round() {
        const GIB: u64 = 1 << 18;
        // Each peek is of 2 GiB more, out of 96, and takes so many microseconds for each.
        let decide = |max_downtime_ms, costs: &[u64]| {
            let mut policy =
                Never::new(Parameters { max_downtime_ms, ..Parameters::default() }, 96 * GIB);
            let decisions = costs.iter().zip(1..).map(|(us, peek)| {
                let (pages, time) = (2 * peek * GIB, Duration::from_micros(2 * peek * us));
                let clean_scan = ScanTime { pages, time };
                policy.decide(&PrecopyStats { clean_scan, ..PrecopyStats::default() })
            });
            decisions.last().unwrap()
        };
        assert_eq!(decide(50, &[600, 500, 700]), Decision::TooBig(Duration::from_millis(100)));
        assert_eq!(decide(50, &[600, 500, 200, 700, 700]), Decision::Continue, "it may be noise");
        assert_eq!(
            [0, 110].map(|limit| decide(limit, &[500; 9])),
            [const { Decision::Continue }; 2]
        );
    }

    #[test]
    fn a_guest_is_neither_throttled_nor_given_up_for_waiting_on_another_move() {
        let link = |round| if round < 30 { (50e3, true) } else { (750e3, false) };
        let outcome = run_with_defaults(Model { link, ..HOT });
        assert!(outcome.keeps_to(50.0) && outcome.peak_percent == 0, "{outcome:?}");
    }

    /// 20 Mbit/s.
    const SLOW: Model = Model {
        hot: 15e3,
        writes: 2e3,
        flat_out: 2e3,
        link: |_| (600.0, false),
        straggling: true,
        ..OVERRUN
    };

    #[test]
    fn c18_a_guest_on_a_slow_link_is_throttled_or_given_up_though_its_rounds_straggle() {
        let outcome = run_with_defaults(SLOW);
        assert!(outcome.keeps_to(50.0) && outcome.rounds < 40, "{outcome:?}");
        let outcome = run(SLOW, Parameters { max_throttle_percent: 0, ..Parameters::default() });
        assert!(outcome.decision != Decision::Continue && outcome.rounds < 15, "{outcome:?}");
    }

    /// Each round is its ms, the pages sent, the pages missing after it, and whether it straggled.
    fn decide_after(rounds: impl IntoIterator<Item = (u64, u64, u64, bool)>) -> Decision {
        let parameters = Parameters { max_throttle_percent: 0, ..Parameters::default() };
        let mut policy = Never::new(parameters, 6000);
        let mut now = on_cleared_link();
        let mut decisions = rounds.into_iter().map(|(ms, sent, missing, straggling)| {
            now.resent = now.resent + Traffic { pages: sent, bytes: sent * PAGE_BYTES as u64 };
            (now.elapsed, now.sent) = (now.elapsed + Duration::from_millis(ms), now.sent + sent);
            (now.missing, now.straggling) = (missing, straggling);
            policy.decide(&now)
        });
        decisions.find(|it| *it != Decision::Continue).unwrap_or(Decision::Continue)
    }

    /// The second round only fills the sockets, at ten times the link's rate.
    const FILLED: [(u64, u64, u64, bool); 2] =
        [(10_000, 6000, 1500, false), (250, 1500, 120, true)];

    #[test]
    fn c18_the_downtime_that_is_given_as_the_reason_is_not_a_straggling_rounds() {
        let decision = decide_after(FILLED.into_iter().chain([(200, 120, 120, false); 20]));
        let Decision::GiveUp { downtime, .. } = decision else { panic!("{decision:?}") };
        assert!((300..310).contains(&downtime.as_millis()), "{downtime:?}");
    }

    #[test]
    fn c18_the_rate_at_which_the_sockets_fill_is_not_taken_for_the_links() {
        let decision = decide_after(FILLED.into_iter().chain([(190, 120, 110, false)]));
        assert_eq!(decision, Decision::Continue, "110 pages take 180 ms");
    }

    #[test]
    fn c18_a_round_has_yielded_if_much_of_it_did_whatever_its_last_sample_says() {
        for (held_ms, yielded) in [(9000, false), (100, true)] {
            let mut policy = Never::new(Parameters::default(), 6000);
            let (elapsed, held) = (Duration::from_secs(10), Duration::from_millis(held_ms));
            let now = PrecopyStats { elapsed, held, yielded, ..PrecopyStats::default() };
            policy.decide(&PrecopyStats { sent: 6000, missing: 6000, round_over: true, ..now });
            assert_eq!(policy.throttle_percent() > 0, held_ms == 100);
        }
    }

    #[test]
    fn c18_the_rate_of_a_shapers_burst_is_not_taken_for_the_links() {
        let decision = decide_after([(10_000, 6000, 60, false), (10, 60, 50, false)]);
        assert_eq!(decision, Decision::Continue, "50 pages take 83 ms");
    }

    /// A first round is slow if it was cut off, capped or held back, or if it sent mostly holes.
    #[test]
    fn c18_a_slow_first_round_does_not_make_a_fast_link_pass_for_a_burst_for_ever() {
        for hot in [10, 100, 250] {
            let first = [(10_000, 2000, hot, false)];
            let decision = decide_after(first.into_iter().chain([(2, hot, hot, false); 50]));
            assert!(matches!(decision, Decision::SwitchOver(_)), "{hot}: {decision:?}");
        }
    }

    #[test]
    fn c18_rounds_of_one_page_show_a_fast_link_before_they_run_out() {
        let decision =
            decide_after([(10_000, 200, 1, false)].into_iter().chain([(2, 1, 1, false); 200]));
        assert!(matches!(decision, Decision::SwitchOver(_)), "{decision:?}");
    }

    /// The guest would outrun even the whole link, but no round that waited for another move counts.
    #[test]
    fn a_move_that_cannot_converge_gives_up_soon_though_it_shares_its_link() {
        let shared = Model { link: |_| (300.0, true), ..SLOW };
        let outcome = run(shared, Parameters { max_throttle_percent: 0, ..Parameters::default() });
        assert!(matches!(outcome.decision, Decision::GiveUp { .. }), "{outcome:?}");
        assert!(outcome.rounds < 30, "it gives up only in round {}", outcome.rounds);
    }

    #[test]
    fn short_rounds_that_wait_for_a_stalled_stream_are_not_held_against_the_guest() {
        assert_eq!(decide_after([(300, 600, 600, true); 100]), Decision::Continue);
    }

    /// Ends a round of 10 ms that leaves 10 pages, which fit the goal with 30 ms to spare. Gives the decision
    /// before and after a wait of 250 ms, which leaves the link as it was.
    fn end_round(policy: &mut Never, cleared_queue_ms: Option<u64>) -> [Decision; 2] {
        let (mut now, wait) = (policy.base, Duration::from_millis(250));
        now.resent = now.resent + Traffic { pages: 10, bytes: 10 * PAGE_BYTES as u64 };
        (now.elapsed, now.sent) = (now.elapsed + Duration::from_millis(10), now.sent + 10);
        (now.missing, now.round_over, now.link_wait) = (10, true, None);
        now.is_link_cleared = cleared_queue_ms.is_some();
        now.queue = Duration::from_millis(cleared_queue_ms.unwrap_or(0));
        let later = PrecopyStats { elapsed: now.elapsed + wait, link_wait: Some(wait), ..now };
        [now, later].map(|it| policy.decide(&it))
    }

    #[test]
    fn no_guest_is_paused_behind_a_queue_that_its_forecast_leaves_out() {
        for queue_ms in [None, Some(130), Some(16)] {
            let decisions = end_round(&mut Never::new(Parameters::default(), 10), queue_ms);
            assert!(
                matches!(decisions, [Decision::AwaitLink(_), Decision::Continue]),
                "{decisions:?}"
            );
        }
        let [decision, _] = end_round(&mut Never::new(Parameters::default(), 10), Some(14));
        assert!(matches!(decision, Decision::SwitchOver(_)), "{decision:?}");
    }

    #[test]
    fn the_link_is_reserved_for_short_rounds_that_others_queues_keep_from_shrinking() {
        let wants_link = |(pages, queue_ms): (u64, u64)| {
            let mut policy = Never::new(Parameters::default(), pages);
            let queue = Duration::from_millis(queue_ms);
            let mut now =
                PrecopyStats { missing: pages, queue, round_over: true, ..PrecopyStats::default() };
            [(); 2].map(|()| {
                now.resent = now.resent + Traffic { pages, bytes: pages * PAGE_BYTES as u64 };
                (now.elapsed, now.sent) =
                    (now.elapsed + Duration::from_millis(5 * pages), now.sent + pages);
                assert_eq!(policy.decide(&now), Decision::Continue);
                policy.wants_link
            })
        };
        let expected = [[false, true], [false; 2], [false; 2]];
        assert_eq!([(60, 130), (60, 0), (600, 130)].map(wants_link), expected);
    }

    #[test]
    fn the_link_is_not_reserved_after_rounds_that_only_filled_the_sockets() {
        let mut policy = Never::new(Parameters::default(), 6000);
        let mut now = PrecopyStats { queue: Duration::from_millis(130), ..on_cleared_link() };
        for (ms, sent, missing, straggling) in [FILLED[0], FILLED[1], FILLED[1]] {
            now.resent = now.resent + Traffic { pages: sent, bytes: sent * PAGE_BYTES as u64 };
            (now.elapsed, now.sent) = (now.elapsed + Duration::from_millis(ms), now.sent + sent);
            policy.decide(&PrecopyStats { missing, straggling, ..now });
            assert!(!policy.wants_link);
        }
    }

    #[test]
    fn a_guest_that_waits_only_for_the_link_is_not_throttled_and_has_all_its_rounds() {
        let mut policy = Never::new(Parameters::default(), 10);
        for _ in 1..Round::LAST.0 {
            assert_eq!(end_round(&mut policy, Some(130))[1], Decision::Continue);
        }
        assert_eq!(policy.throttle_percent(), 0);
        assert!(matches!(end_round(&mut { policy }, Some(0))[0], Decision::SwitchOver(_)));
        let [_, Decision::GiveUp { downtime, .. }] = end_round(&mut policy, Some(130)) else {
            panic!("it has no more rounds")
        };
        assert!(downtime <= policy.max_downtime, "the guest is blamed, with {downtime:?}");
    }

    #[test]
    fn a_guest_that_another_moves_reservation_has_set_back_is_not_given_up_while_it_catches_up() {
        let link = |round| if round == 25 { (10e3, true) } else { (560e3, false) };
        let parameters =
            Parameters { max_throttle_percent: 0, max_downtime_ms: 35, ..Parameters::default() };
        let outcome = run(Model { link, ..HOT }, parameters);
        assert!(outcome.keeps_to(35.0) && outcome.rounds > 25 + FRUITLESS_ROUNDS, "{outcome:?}");
    }

    #[test]
    fn a_link_that_slows_down_is_not_taken_at_its_earlier_rate() {
        let link = |round| (if round < 4 { 750e3 } else { 100e3 }, false);
        let outcome = run_with_defaults(Model { link, ..HOT });
        assert!(outcome.keeps_to(50.0), "{outcome:?}");
    }
}
