//! No move starves, in fleets that nobody chose. One seed alone is shown in full:
//!
//! ```text
//! DECANT_SEEDS=17..18 cargo test -p decant-engine --lib moves_rarely_starve -- --nocapture
//! ```

use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::model::NEVER;
use super::*;

const SEEDS: Range<u64> = 0..200;
const DURATION: f64 = 5.0;

/// A move starves if it gets under half of its fair share in this many steps of 50 ms: a second.
/// A spell ends only with so many good steps in a row.
const STEP: f64 = 0.05;
const STARVED_STEPS: usize = 20;
const RECOVERY_STEPS: usize = 3;

struct Draw(Xoshiro256PlusPlus);

impl Draw {
    fn scenario(&mut self) -> Scenario {
        let (sources, gbit) = (if self.chance(0.25) { 3 } else { 1 }, self.log(0.1..100.0));
        let mut hosts = Vec::from_iter((0..sources).map(|_| self.host(gbit, 0.15)));
        let destinations = self.0.random_range(1..4);
        for _ in 0..destinations {
            let gbit = (gbit * self.log(0.03..4.0)).max(0.1);
            hosts.push(self.host(gbit, 0.35));
        }
        let count = sources.max(destinations) + self.0.random_range(0..3);
        let moves = (0..count).map(|it| self.one_move(it % sources, sources + it % destinations));
        let mut moves = Vec::from_iter(moves);
        moves.sort_by(|a, b| a.life.start.total_cmp(&b.life.start));
        Scenario { hosts, moves, duration: DURATION, is_plain_tcp: false }
    }

    /// A fleet on a worse network: longer paths, shallower buffers, loss, other people's traffic,
    /// late threads, and guests that fault all the time.
    fn harsh_scenario(&mut self) -> Scenario {
        let mut scenario = self.scenario();
        for host in &mut scenario.hosts {
            (host.rtt, host.buffer) = (self.log(50e-6..0.05), self.log(100e-6..0.05));
            host.loss = self.sometimes(0.3, 1e-6..0.01);
            host.cross_traffic = self.steps(0.15, 0.0, |it| it.sometimes(0.6, 0.05..0.9));
            host.late_wakeups = (self.sometimes(0.5, 0.001..0.05), self.log(100e-6..0.005));
        }
        for plan in &mut scenario.moves {
            plan.vcpus = self.0.random_range(1..=16);
        }
        if self.chance(0.3) {
            let Move { from, to, .. } = scenario.moves[0];
            let from = if self.chance(0.5) { from } else { scenario.hosts.len() };
            scenario.hosts.push(Host::new(100.0));
            let (streams, start) = (self.log(1.0..32.0), DURATION * self.sometimes(0.5, 0.01..0.5));
            let foreign = Move { from, streams, life: start..NEVER, ..Move::to(to) };
            scenario.moves.push(Move { is_foreign: true, ..foreign });
        }
        scenario
    }

    /// Slow hosts that all send to each other, with postcopy forbidden. Many guests converge at once.
    fn crossing_scenario(&mut self) -> Scenario {
        let (count, gbit) = (self.0.random_range(2..6), self.log(0.02..0.4));
        let mut host = || Host {
            rtt: self.log(50e-6..0.01),
            jitter: self.sometimes(0.5, 100e-6..0.002),
            buffer: self.log(0.005..0.15),
            ..Host::new(gbit)
        };
        let hosts = Vec::from_iter((0..count).map(|_| host()));
        let moves = (0..6).map(|index| {
            let from = self.0.random_range(0..count);
            let to = (from + self.0.random_range(1..count)) % count;
            let handover_at = if index < 4 { 0.2 + self.sometimes(0.5, 0.001..1.0) } else { NEVER };
            Move { from, handover_at, pause: 0.05, forbids_postcopy: true, ..Move::to(to) }
        });
        Scenario { hosts, moves: moves.collect(), duration: 3.0 + 0.4 / gbit, is_plain_tcp: false }
    }

    /// Each kind of trouble comes with this chance.
    fn host(&mut self, gbit: f64, chance: f64) -> Host {
        let is_cut = chance > 0.2 && self.chance(0.05);
        Host {
            gbit: match is_cut {
                true => self.steps(1.0, gbit, |it| if it.chance(0.3) { 0.0 } else { gbit }),
                false => self.steps(chance, gbit, |it| (gbit * it.log(0.1..4.0)).clamp(0.1, 100.0)),
            },
            burst: gbit * GBIT * self.sometimes(chance, 100e-6..0.1),
            has_fair_queueing: self.chance(0.5),
            rtt: self.log(50e-6..0.02),
            jitter: self.sometimes(0.6, 100e-6..0.008),
            other_queue: self.steps(0.2, 0.0, |it| it.sometimes(0.6, 200e-6..0.02)),
            buffer: self.log(0.001..0.05),
            ramp: self.log(0.001..0.3),
            has_arrivals: self.steps(0.3, false, |it| it.chance(0.6)),
            ..Host::new(gbit)
        }
    }

    fn one_move(&mut self, from: usize, to: usize) -> Move {
        let start = DURATION * self.sometimes(0.5, 0.001..0.5);
        let end = if self.chance(0.3) { self.0.random_range(start..DURATION) } else { NEVER };
        Move {
            from,
            life: start..end,
            sender_gbit: self.steps(0.2, 200.0, |it| it.sometimes(0.85, 1.0..200.0)),
            wire_share: self.steps(0.3, 1.0, |it| it.log(0.02..4.0).min(1.0)),
            handover_at: if self.chance(0.6) { start + self.log(0.001..3.0) } else { NEVER },
            is_brief: self.chance(0.5),
            ..Move::to(to)
        }
    }

    /// With this chance the value changes, anything from tens of milliseconds to seconds apart.
    fn steps<T: Copy>(&mut self, chance: f64, first: T, next: impl Fn(&mut Self) -> T) -> Steps<T> {
        let (mut steps, gap) = (Steps::new(first), self.log(0.03..3.0));
        let mut time = if self.chance(chance) { 0.0 } else { NEVER };
        while time < DURATION {
            time += gap * self.0.random_range(0.2..1.8);
            steps = steps.then(time, next(self));
        }
        steps
    }

    /// Every order of magnitude is as likely as any other.
    fn log(&mut self, range: Range<f64>) -> f64 {
        self.0.random_range(range.start.ln()..range.end.ln()).exp()
    }

    fn sometimes(&mut self, chance: f64, range: Range<f64>) -> f64 {
        if self.chance(chance) { self.log(range) } else { 0.0 }
    }

    fn chance(&mut self, chance: f64) -> bool {
        self.0.random_bool(chance)
    }
}

/// Whether the move `behind` should wait for `ahead`. The scheduler is not asked.
fn is_ahead(scenario: &Scenario, ahead: usize, behind: usize, time: f64) -> bool {
    let [first, second] = [ahead, behind].map(|it| &scenario.moves[it]);
    let gbit = |host: usize| scenario.hosts[host].gbit.at(time);
    let is_fast = |it: &Move| gbit(it.to) >= 0.9 * gbit(it.from);
    let is_urgent = |it: &Move| time >= it.handover_at;
    (first.from == second.from && first.life.contains(&time) && !is_urgent(second))
        && !first.is_foreign
        && (is_urgent(first) || ahead < behind)
        && (first.to == second.to || is_fast(first) && (is_urgent(first) || is_fast(second)))
}

/// A move's fair share is what it gets with no scheduler. One that should wait its turn is judged
/// together with those ahead of it.
fn starves(scenario: &Scenario, [ours, plain]: [&[Outcome]; 2], index: usize) -> bool {
    let (mut spell, mut good) = (0, 0);
    (0..(DURATION / STEP) as u32).any(|step| {
        let during = f64::from(step) * STEP..f64::from(step + 1) * STEP;
        let time = during.start + STEP / 2.0;
        let group =
            (0..ours.len()).filter(|&it| it == index || is_ahead(scenario, it, index, time));
        let sum =
            |run: &[Outcome]| group.clone().map(|it| run[it].gbit(during.clone())).sum::<f64>();
        let is_low = scenario.moves[index].life.contains(&time) && sum(ours) < sum(plain) / 2.0;
        good = if is_low { 0 } else { good + 1 };
        spell = if good >= RECOVERY_STEPS { 0 } else { spell + usize::from(is_low) };
        spell >= STARVED_STEPS
    })
}

fn seeds_or(default: Range<u64>) -> Range<u64> {
    std::env::var("DECANT_SEEDS").map_or(default, |seeds| {
        let (from, to) = seeds.split_once("..").expect("DECANT_SEEDS is a range, such as 17..18");
        from.parse().unwrap()..to.parse().unwrap()
    })
}

/// In how many of 100 fleets a move starves.
fn percent_starved(draw: fn(&mut Draw) -> Scenario) -> f64 {
    let seeds = seeds_or(SEEDS);
    let count = seeds.end - seeds.start;
    let starved = Vec::from_iter(seeds.filter(|&seed| {
        let scenario = draw(&mut Draw(SeedableRng::seed_from_u64(seed)));
        let (ours, plain) = (scenario.run(), scenario.plain_tcp());
        if count == 1 {
            show(&scenario, &ours, &plain);
        }
        let mut migrations = (0..ours.len()).filter(|&it| !scenario.moves[it].is_foreign);
        migrations.any(|it| starves(&scenario, [&ours, &plain], it))
    }));
    println!("A move starved in {} of {count} fleets: {starved:?}", starved.len());
    100.0 * starved.len() as f64 / count as f64
}

#[test]
fn moves_rarely_starve() {
    assert!(percent_starved(Draw::scenario) <= 1.0);
}

/// About 3% starve here, so this only guards against getting worse.
#[test]
fn moves_seldom_starve_on_harsh_networks() {
    assert!(percent_starved(Draw::harsh_scenario) <= 5.0);
}

/// Every guest must get its pause, and no two at once on a link. Says whether any met another's traffic.
fn disturbs_a_pause(seed: u64) -> bool {
    let scenario = Draw(SeedableRng::seed_from_u64(seed)).crossing_scenario();
    let moves = Vec::from_iter(scenario.moves.iter().zip(scenario.run()).enumerate());
    let mut is_disturbed = false;
    for (index, (plan, outcome)) in moves.iter().filter(|it| it.1.0.handover_at < NEVER) {
        let (at, queue) = outcome.pause.unwrap_or_else(|| panic!("seed {seed}: no pause"));
        is_disturbed |= queue >= 0.01;
        let meets = |it: &Move| [it.from, it.to].iter().any(|it| [plan.from, plan.to].contains(it));
        for (_, (_, other)) in moves.iter().filter(|it| it.0 != *index && meets(it.1.0)) {
            let is_apart = other.pause.is_none_or(|it| (it.0 - at).abs() >= plan.pause);
            assert!(is_apart, "seed {seed}: two pauses share a link");
            is_disturbed |= other.gbit(at + 2.0 * BIN..at + plan.pause - BIN) > 0.0;
        }
    }
    is_disturbed
}

/// In about 0.2% of these fleets, a stopped move's last frames trickle in for longer than they are waited for.
#[test]
fn moves_with_postcopy_forbidden_all_pause_in_turn_and_rarely_meet_a_frame_of_another() {
    let seeds = seeds_or(0..30);
    let count = seeds.end - seeds.start;
    let disturbed = Vec::from_iter(seeds.filter(|&seed| disturbs_a_pause(seed)));
    assert!(100 * disturbed.len() as u64 <= count, "{disturbed:?} of {count} fleets");
}

/// The cap stands for a scheduler that never measures again. Plain TCP ignores it.
#[test]
fn a_move_that_keeps_its_pace_when_its_path_triples_is_seen_to_starve() {
    let is_starved = [None, Some(1.0)].map(|cap| {
        let mut scenario = fleet(&[10.0, 1.0], DURATION, vec![Move::to(1).postcopy_from(0.5)]);
        (scenario.hosts[0].cap, scenario.hosts[1].gbit) = (cap, Steps::new(1.0).then(1.0, 3.0));
        starves(&scenario, [&scenario.run(), &scenario.plain_tcp()], 0)
    });
    assert_eq!(is_starved, [false, true]);
}

fn show(scenario: &Scenario, ours: &[Outcome], plain: &[Outcome]) {
    println!("{scenario:.4?}\nEach move's Gbit/s, and plain TCP's.");
    for time in (0..(DURATION * 10.0) as u32).map(|step| f64::from(step) / 10.0) {
        let gbit = |it: &Outcome| it.gbit(time..time + 0.1);
        let cells =
            ours.iter().zip(plain).map(|(a, b)| format!(" |{:7.2}{:7.2}", gbit(a), gbit(b)));
        println!("{time:3.1}{}", String::from_iter(cells));
    }
}
