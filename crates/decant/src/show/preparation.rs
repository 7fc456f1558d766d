//! A preparation: its status, and its progress as bars on a terminal or as plain lines elsewhere.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use decant_api::preparation::{PlannedSeed, Preparation, PreparationState, SeedCounts, SeedStage};
use indicatif::{MultiProgress, ProgressBar};

use super::progress::{LINE_INTERVAL, add_bar};
use super::{Clock, note, table, word};
use crate::units;

/// So many seeds that are being copied have bars of their own.
const MAX_BARS: usize = 12;
/// The rate is that of this last stretch of time.
const RATE_WINDOW: Duration = Duration::from_secs(10);

pub fn headline(preparation: &Preparation) -> String {
    let Preparation { state, hosts, counts, total_bytes, expires_ms, bandwidth, .. } = preparation;
    let (goal, command) = match (preparation.is_for_rollout, &hosts[..]) {
        (true, _) => ("rollout".into(), "decant rollout start".into()),
        (false, [host]) => (format!("drain of host {host}"), format!("decant host drain {host}")),
        (false, _) => ("drains".into(), "decant host drain".to_owned()),
    };
    let (total, until) = (units::bytes(*total_bytes), Clock::in_zone(None).minute(*expires_ms));
    match state {
        PreparationState::Copying => format!(
            "copying {total} ahead of the {goal}, at up to {} a host: {}",
            units::rate(*bandwidth),
            stages(counts)
        ),
        PreparationState::Ready if counts.total() == 0 && !preparation.unplanned.is_empty() => {
            format!("nothing is being copied ahead of the {goal}")
        }
        PreparationState::Ready if counts.total() == 0 => {
            format!(
                "nothing to copy ahead of the {goal}: no VM that would move has 1 MiB or more in a local disk's file"
            )
        }
        PreparationState::Ready => format!(
            "prepared for the {goal}: {}, with {} of {total} left for the moves.\n\
             The seeds are kept fresh until {until}. `{command}` uses them, and `decant preparation cancel` removes them.",
            stages(counts),
            units::bytes(preparation.stale_bytes),
        ),
        PreparationState::Used => "the preparation has been used".into(),
        PreparationState::Cancelled => {
            "the preparation is cancelled, and its seeds are removed".into()
        }
        PreparationState::Expired => {
            format!("the preparation expired at {until}, and its seeds are removed")
        }
    }
}

fn stages(counts: &SeedCounts) -> String {
    let others = counts.by_stage().into_iter();
    let others = others.filter(|&(stage, count)| stage != SeedStage::Fresh && count > 0);
    let others =
        String::from_iter(others.map(|(stage, count)| format!(", {count} {}", word(stage))));
    format!("{} of {} seeds fresh{others}", counts.fresh, counts.total())
}

/// A dry run's line on the local disks that its moves copy, if there are any.
pub fn unseeded(bytes: u64) -> String {
    match bytes {
        0 => String::new(),
        _ => format!(
            "\nThe moves copy {} of local disks, which no seed has (see `--prepare`).",
            units::bytes(bytes)
        ),
    }
}

pub fn status(preparation: &Preparation) -> String {
    let Preparation { seeds, counts, unplanned, later_moves, .. } = preparation;
    let row = |seed: &PlannedSeed| {
        [
            seed.vm.clone(),
            seed.source.clone(),
            seed.destination.clone(),
            word(seed.stage),
            units::bytes(seed.total_bytes),
            units::bytes(seed.stale_bytes),
            seed.why.clone().unwrap_or_default(),
        ]
    };
    let head = ["VM", "FROM", "TO", "SEED", "DATA", "LEFT", "NOTE"];
    let unlisted = counts.total() - seeds.len();
    let lines = [
        (!seeds.is_empty()).then(|| table(head, seeds.iter().map(row))),
        (unlisted > 0).then(|| format!("and {unlisted} more")),
        Some(headline(preparation)),
        (*later_moves > 0).then(|| {
            format!(
                "VMs that will move again, and get another seed once they have moved: {later_moves}"
            )
        }),
        (!unplanned.is_empty())
            .then(|| format!("hosts with a VM that cannot move, or has nowhere to go: {}", unplanned.join(", "))),
        (!unplanned.is_empty() && !preparation.is_for_rollout && preparation.hosts.len() > 1).then(|| {
            let hosts = preparation.hosts.join(", ");
            format!("these hosts are prepared to be drained together, so none of them takes a VM: {hosts}")
        }),
    ];
    Vec::from_iter(lines.into_iter().flatten()).join("\n")
}

/// One bar for the whole, and one for each of the first seeds that are being copied.
#[derive(Default)]
pub struct Bars {
    screen: MultiProgress,
    whole: Option<ProgressBar>,
    /// By the VM and its host.
    seeds: BTreeMap<(String, String), ProgressBar>,
    /// Why each seed that is not being copied is not, as that was last said.
    told: BTreeMap<(String, String), String>,
    /// The bytes that were left, and when.
    samples: VecDeque<(Instant, u64)>,
    last_line: Option<Instant>,
}

impl Bars {
    pub fn update(&mut self, preparation: &Preparation) {
        let Preparation { total_bytes, stale_bytes, seeds, counts, .. } = preparation;
        let key = |seed: &PlannedSeed| (seed.vm.clone(), seed.source.clone());
        for seed in seeds {
            let Some(why) = &seed.why else { continue };
            if self.told.insert(key(seed), why.clone()).as_ref() != Some(why) {
                let PlannedSeed { vm, source, destination, stage, .. } = seed;
                let line = format!("{vm}: {source} -> {destination} {}: {why}", word(stage));
                self.screen.suspend(|| note(line));
            }
        }
        let text = format!("{}; {}", self.outlook(*stale_bytes), stages(counts));
        if self.screen.is_hidden() {
            if self.last_line.is_none_or(|at| at.elapsed() >= LINE_INTERVAL) && *total_bytes > 0 {
                self.last_line = Some(Instant::now());
                note(format!("copying ahead: {text}"));
            }
            return;
        }
        let whole = self.whole.get_or_insert_with(|| add_bar(&self.screen, "all disks".into()));
        show(whole, *total_bytes, *stale_bytes, text);
        let mut earlier = std::mem::take(&mut self.seeds);
        for seed in seeds.iter().filter(|seed| seed.stage == SeedStage::Copying).take(MAX_BARS) {
            let new = || add_bar(&self.screen, format!("{} -> {}", seed.vm, seed.destination));
            let bar = earlier.remove(&key(seed)).unwrap_or_else(new);
            let text = format!("{} left", units::bytes(seed.stale_bytes));
            show(&bar, seed.total_bytes, seed.stale_bytes, text);
            self.seeds.insert(key(seed), bar);
        }
    }

    /// What is left; and once some has been copied, the rate and the time that implies.
    fn outlook(&mut self, left: u64) -> String {
        self.samples.push_back((Instant::now(), left));
        while self.samples.len() > 2 && self.samples[0].0.elapsed() > RATE_WINDOW {
            self.samples.pop_front();
        }
        let (since, earlier) = self.samples[0];
        let rate = earlier.saturating_sub(left) as f64 / since.elapsed().as_secs_f64();
        let pace = Duration::try_from_secs_f64(left as f64 / rate)
            .map(|time| format!(" at {}, about {}", units::rate(rate as u64), units::time(time)));
        format!("{} left{}", units::bytes(left), pace.unwrap_or_default())
    }
}

fn show(bar: &ProgressBar, total_bytes: u64, stale_bytes: u64, text: String) {
    bar.set_length(total_bytes.max(1));
    bar.set_position(total_bytes.saturating_sub(stale_bytes));
    bar.set_message(text);
}
