//! Runs the real scheduler, and the granting of turns, on simulated writers, sockets and paths.
//! journal/link-simulation.md says what the model leaves out. A seed replays exactly, and one seed
//! alone is shown in full:
//!
//! ```text
//! DECANT_SEEDS=17..18 cargo test -p decant-engine --lib moves_rarely_starve -- --nocapture
//! ```

mod network;
pub mod scenario;
mod source;
mod tcp;
pub mod verdict;
pub mod world;

use std::ops::Range;
use std::thread;

use parking_lot::Mutex;

use self::scenario::{GBIT, Move, Route, Scenario};
use self::verdict::{Starvation, Verdict, percentile};
use self::world::{BIN, Sender};

const SEEDS: Range<u64> = 0..400;

/// The bar is that no move starves on any path, and it is not met: the journal says why. These
/// shares of all paths are what is met, and keep it from getting worse.
const MOST_STARVED: f64 = 0.08;
const MOST_STARVED_WHILE_SENDING: f64 = 0.035;

#[test]
fn moves_rarely_starve() {
    let seeds = std::env::var("DECANT_SEEDS").map_or(SEEDS, |seeds| {
        let (from, to) = seeds.split_once("..").expect("DECANT_SEEDS is a range, such as 17..18");
        from.parse().unwrap()..to.parse().unwrap()
    });
    if seeds.end == seeds.start + 1 {
        show(&Scenario::draw(seeds.start));
    }
    let verdicts = judge(seeds);
    report(&verdicts);
    let share = |spell| starved(&verdicts, spell).len() as f64 / verdicts.len() as f64;
    assert!(share(|it| it.longest) <= MOST_STARVED);
    assert!(share(|it| it.while_sending) <= MOST_STARVED_WHILE_SENDING);
}

#[test]
fn a_controller_that_never_measures_again_is_caught() {
    let moves = vec![Move::precopy(0).postcopy_from(0.5)];
    let mut scenario = Scenario::clean(10.0 * GBIT, 4.0, vec![Route::clean(GBIT, 200e-6)], moves);
    let rate = &mut scenario.routes[0].bottleneck.rate;
    *rate = rate.clone().then(1.0, 3.0 * GBIT);
    assert!(Verdict::of(&scenario, Sender::Decant).is_fair());
    assert!(!Verdict::of(&scenario, Sender::NeverMeasuresAgain).is_fair());
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seed| world::run(&Scenario::draw(seed), Sender::Decant);
    assert!(run(1) == run(1) && run(1) != run(2));
}

fn judge(seeds: Range<u64>) -> Vec<Verdict> {
    let (seeds, verdicts) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let next_seed = || seeds.lock().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let verdict = Verdict::of(&Scenario::draw(seed), Sender::Decant);
                    verdicts.lock().push(verdict);
                }
            });
        }
    });
    let mut verdicts = verdicts.into_inner();
    verdicts.sort_by_key(|it| it.seed);
    verdicts
}

/// The seeds on which a move starved, the worst first, and for how much of the time allowed.
fn starved(verdicts: &[Verdict], spell: fn(Starvation) -> f64) -> Vec<(u64, f64)> {
    let mut spells: Vec<_> = verdicts.iter().map(|it| (it.seed, spell(it.starvation))).collect();
    spells.retain(|&(_, spell)| spell >= 1.0);
    spells.sort_by(|a, b| b.1.total_cmp(&a.1));
    spells
}

fn report(verdicts: &[Verdict]) {
    println!("Of {} paths, those on which a move stayed under half of its share:", verdicts.len());
    let line = |name: &str, spell| {
        let starved = starved(verdicts, spell);
        let worst = &starved[..starved.len().min(5)];
        println!("{name:<32}{:9}   worst (seed, times too long): {worst:.2?}", starved.len());
    };
    line("for too long (the bar is 0)", |it| it.longest);
    line("  though it waited for no move", |it| it.while_sending);
    line("  and so did all moves together", |it| it.together);
    line("for too long, in several spells", |it| it.added_up);
    let slowest = verdicts.iter().min_by(|a, b| a.throughput.total_cmp(&b.throughput));
    println!("The fewest bytes got through with seed {}.", slowest.expect("there are seeds").seed);
    println!("{:<32}{:>9}{:>9}{:>9}{:>9}{:>9}", "percentile of paths", 0, 1, 10, 50, 90);
    let row = |name: &str, value: &dyn Fn(&Verdict) -> Option<f64>| {
        let values = || verdicts.iter().filter_map(value);
        if values().next().is_some() {
            let cells = [0, 1, 10, 50, 90].map(|it| format!("{:9.3}", percentile(values(), it)));
            println!("{name:<32}{}", cells.concat());
        }
    };
    row("bytes, over plain TCP's", &|it| Some(it.throughput));
    for (index, name) in ["median", "p99"].into_iter().enumerate() {
        row(&format!("a fault's queue, {name}, ms"), &|it| Some(1e3 * it.fault_queue?[index]));
        row("  with plain TCP", &|it| Some(1e3 * it.plain_fault_queue?[index]));
    }
}

fn show(scenario: &Scenario) {
    println!("{scenario:.6?}\nEach move's Mbit/s, and plain TCP's. A star marks postcopy.");
    let [ours, plain] = [Sender::Decant, Sender::PlainTcp].map(|it| world::run(scenario, it));
    for bin in 0..ours[0].delivered.len() {
        let time = bin as f64 * BIN;
        print!("{time:5.2}");
        for (index, plan) in scenario.moves.iter().enumerate() {
            let [ours, plain] = [&ours, &plain].map(|run| run[index].delivered[bin] / BIN * 8e-6);
            print!(" |{ours:7.0}{plain:7.0}{}", if plan.in_postcopy.at(time) { '*' } else { ' ' });
        }
        println!();
    }
}
