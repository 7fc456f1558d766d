//! Judges a run against plain TCP's run of the same scenario.
//!
//! A move's fair share is what it gets when every move has its sixteen streams and there is no
//! scheduler. A move that waits its turn by design is judged together with those ahead of it: the
//! sum of what they get, against the sum of their shares. The scenario says who those are, and the
//! scheduler is not asked.

use super::scenario::{Scenario, time_allowed};
use super::world::{self, BIN, Outcome, Sender};

/// A path can fill the host's link if its bottleneck is at least this share of it.
const FILLS_LINK: f64 = 0.9;

/// It takes this many good bins in a row to end a spell, so that a probe does not reset the clock.
const RECOVERY_BINS: usize = 3;

/// The most time that a move spent under half of its share, over the time allowed. A spell that is
/// just too long may fill only as many bins as that, so 1 is too much already.
#[derive(Clone, Copy, Debug, Default)]
pub struct Starvation {
    /// Its longest spell. The bar is on this.
    pub longest: f64,
    /// The same, but for the time in which the scheduler made it wait for another move.
    pub while_sending: f64,
    /// All its spells that lie within twice the time allowed.
    pub added_up: f64,
    /// Its longest spell while all moves together were under half too: the drain lost its link.
    pub together: f64,
}

#[derive(Debug)]
pub struct Verdict {
    pub seed: u64,
    pub starvation: Starvation,
    /// What all moves delivered, over what they did with plain TCP.
    pub throughput: f64,
    /// The median and 99th percentile of the queue that faults met, if there were many.
    pub fault_queue: Option<[f64; 2]>,
    pub plain_fault_queue: Option<[f64; 2]>,
}

impl Verdict {
    pub fn of(scenario: &Scenario, sender: Sender) -> Self {
        let [ours, plain] = [sender, Sender::PlainTcp].map(|it| world::run(scenario, it));
        let total = |run: &[Outcome]| run.iter().flat_map(|it| &it.delivered).sum::<f64>();
        let moves = (0..scenario.moves.len()).map(|it| starvation(scenario, it, &ours, &plain));
        let starvation = moves.fold(Starvation::default(), |worst, it| Starvation {
            longest: worst.longest.max(it.longest),
            while_sending: worst.while_sending.max(it.while_sending),
            added_up: worst.added_up.max(it.added_up),
            together: worst.together.max(it.together),
        });
        Self {
            seed: scenario.seed,
            starvation,
            throughput: total(&ours) / total(&plain),
            fault_queue: fault_queue(&ours),
            plain_fault_queue: fault_queue(&plain),
        }
    }

    pub fn is_fair(&self) -> bool {
        self.starvation.longest < 1.0
    }
}

pub fn percentile(values: impl Iterator<Item = f64>, percent: usize) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values[(values.len() - 1) * percent / 100]
}

fn fault_queue(run: &[Outcome]) -> Option<[f64; 2]> {
    let queues = || run.iter().flat_map(|it| &it.fault_queues).map(|&(_, queue)| queue);
    (queues().count() >= 100).then(|| [50, 99].map(|percent| percentile(queues(), percent)))
}

fn starvation(
    scenario: &Scenario,
    index: usize,
    ours: &[Outcome],
    plain: &[Outcome],
) -> Starvation {
    let plan = &scenario.moves[index];
    let is_starved = |bin: usize| {
        let time = (bin as f64 + 0.5) * BIN;
        let group =
            (0..ours.len()).filter(|&it| it == index || is_ahead(scenario, it, index, time));
        let sum = |run: &[Outcome]| group.clone().map(|it| run[it].delivered[bin]).sum::<f64>();
        plan.life.contains(&time) && sum(ours) < sum(plain) / 2.0
    };
    let bins: Vec<_> = (0..ours[index].delivered.len()).map(is_starved).collect();
    let allowed = (time_allowed(scenario.routes[plan.route].rtt) / BIN).round() as usize;
    let sending: Vec<_> =
        bins.iter().zip(&ours[index].waited).map(|(&it, &waited)| it && !waited).collect();
    let added_up = bins.windows(2 * allowed).map(count).max().expect("a run is longer than that");
    let are_all_starved = |bin: usize| {
        let sum = |run: &[Outcome]| run.iter().map(|it| it.delivered[bin]).sum::<f64>();
        bins[bin] && sum(ours) < sum(plain) / 2.0
    };
    let together: Vec<_> = (0..bins.len()).map(are_all_starved).collect();
    let share = |bins: usize| bins as f64 / allowed as f64;
    Starvation {
        longest: share(longest_spell(&bins)),
        while_sending: share(longest_spell(&sending)),
        together: share(longest_spell(&together)),
        added_up: share(added_up),
    }
}

fn longest_spell(bins: &[bool]) -> usize {
    let (mut spell, mut longest) = (0, 0);
    for (bin, &is_starved) in bins.iter().enumerate() {
        let has_recovered = count(&bins[bin.saturating_sub(RECOVERY_BINS - 1)..=bin]) == 0;
        spell = if has_recovered { 0 } else { spell + usize::from(is_starved) };
        longest = longest.max(spell);
    }
    longest
}

fn count(bins: &[bool]) -> usize {
    bins.iter().filter(|&&it| it).count()
}

/// Whether the move `behind` should wait for `ahead`. One in postcopy waits for none.
fn is_ahead(scenario: &Scenario, ahead: usize, behind: usize, time: f64) -> bool {
    let [first, second] = [ahead, behind].map(|it| &scenario.moves[it]);
    let fills_link =
        |route| scenario.rate(route, time) >= FILLS_LINK * scenario.host.link.rate.at(time);
    (first.route == second.route || (fills_link(first.route) && fills_link(second.route)))
        && first.life.contains(&time)
        && !second.in_postcopy.at(time)
        && (first.in_postcopy.at(time) || ahead < behind)
}
