//! What `bench drain` measures, and how it is shown. `docs/bench.md` defines each figure.

use std::fmt;

use comfy_table::{Table, presets::ASCII_MARKDOWN};
use decant_api::Stats;
use serde::{Deserialize, Serialize};

use super::virsh::Tuning;
use crate::bench::results::median_and_highest;
use crate::clock::Seconds;
use crate::testbed::Losses;

/// How often the source's link is read.
pub const LINK_INTERVAL: Seconds = 0.1;

/// The whole benchmark.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Every page was right, and decant's engine made every move of decant's runs.
    pub ok: bool,
    /// The fewest domains that decant's engine moved in one of its runs.
    moves_by_decant: Option<usize>,
    decant: Option<Runs>,
    virsh: Option<Runs>,
    virsh_settings: Tuning,
}

/// One mover's runs.
#[derive(Debug, Serialize)]
pub struct Runs {
    #[serde(flatten)]
    medians: Figures,
    worst: Figures,
    runs: Vec<Run>,
}

/// One drain.
#[derive(Debug, Serialize, Deserialize)]
pub struct Run {
    #[serde(flatten)]
    pub(super) figures: Figures,
    /// The share of the source's link that was used, in each [`LINK_INTERVAL`].
    pub(super) link_use: Vec<f64>,
    /// The same of the source's cores, and of the first destination's.
    pub(super) source_cores_use: Vec<f64>,
    pub(super) destination_cores_use: Vec<f64>,
    /// The storage's traffic in the same intervals, as a share of that of a bare copy. Empty without disks.
    pub(super) storage_use: Vec<f64>,
    /// The storage's own time to copy the local disks.
    pub(super) storage_s: Option<Seconds>,
    pub(super) agent_peak_mib: f64,
    pub(super) tenants_lost: Losses,
    /// Wrong blocks of local disks count too.
    pub(super) wrong_pages: u64,
    pub(super) moves: Vec<Move>,
    /// A line for each move that did not complete, with its cause.
    pub(super) failed_moves: Vec<String>,
}

/// A figure of a guest is that of the run's worst guest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Figures {
    pub drain_s: Seconds,
    pub wire_ratio: f64,
    pub pause_ms: f64,
    pub lost_work_s: Seconds,
    pub cpu_s_per_gib: f64,
    pub wire_gb: f64,
    /// The drain's time, less what its bytes take at the link's rate.
    pub link_idle_s: Seconds,
}

/// One domain's move. Its times count from the drain's start.
#[derive(Debug, Serialize, Deserialize)]
pub struct Move {
    pub vm: String,
    pub destination: String,
    pub by_decant: bool,
    pub attempts: usize,
    pub started_s: Seconds,
    pub copying_s: Seconds,
    pub paused_s: Seconds,
    pub ended_s: Seconds,
    pub pause_ms: f64,
    pub lost_work_s: Seconds,
    /// The share of its pace that the guest kept in each [`LINK_INTERVAL`] before its pause.
    pub pace: Vec<f64>,
    /// What the source's agent says, from which no other figure comes.
    pub stats: Option<Stats>,
}

impl Report {
    pub(super) fn new(decant: Option<Runs>, virsh: Option<Runs>, virsh_settings: Tuning) -> Self {
        let by_decant = |run: &Run| run.moves.iter().filter(|it| it.by_decant).count();
        let decants = || decant.iter().flat_map(|it| &it.runs);
        let ok = decants().all(|run| by_decant(run) == run.moves.len())
            && decant.iter().chain(&virsh).all(|it| it.wrong_pages() == 0);
        Self { ok, moves_by_decant: decants().map(by_decant).min(), decant, virsh, virsh_settings }
    }
}

impl Runs {
    /// `None` if there are none.
    pub fn of(runs: Vec<Run>) -> Option<Self> {
        let summary = |pick: fn((f64, f64)) -> f64| {
            let of = |figure: fn(&Figures) -> f64| {
                median_and_highest(runs.iter().map(|run| figure(&run.figures))).map(pick)
            };
            Some(Figures {
                drain_s: of(|it| it.drain_s)?,
                wire_ratio: of(|it| it.wire_ratio)?,
                pause_ms: of(|it| it.pause_ms)?,
                lost_work_s: of(|it| it.lost_work_s)?,
                cpu_s_per_gib: of(|it| it.cpu_s_per_gib)?,
                wire_gb: of(|it| it.wire_gb)?,
                link_idle_s: of(|it| it.link_idle_s)?,
            })
        };
        Some(Self { medians: summary(|it| it.0)?, worst: summary(|it| it.1)?, runs })
    }

    fn wrong_pages(&self) -> u64 {
        self.runs.iter().map(|run| run.wrong_pages).sum()
    }

    fn cells(&self, mover: &str) -> [String; 9] {
        let show = |figure: fn(&Figures) -> f64, digits: usize| {
            format!("{:.digits$} ({:.digits$})", figure(&self.medians), figure(&self.worst))
        };
        [
            mover.into(),
            show(|it| it.drain_s, 2),
            show(|it| it.wire_ratio, 3),
            show(|it| it.pause_ms, 0),
            show(|it| it.lost_work_s, 2),
            show(|it| it.cpu_s_per_gib, 2),
            show(|it| it.wire_gb, 1),
            show(|it| it.link_idle_s, 2),
            self.wrong_pages().to_string(),
        ]
    }
}

impl Run {
    /// A table of the moves in the order of their start, and the link's use in a line a second.
    pub(super) fn timeline(&self) -> String {
        let mut moves = Vec::from_iter(&self.moves);
        moves.sort_by(|one, other| one.started_s.total_cmp(&other.started_s));
        let head = "domain,to,tries,started,copying,paused,ended,pause ms,lost s,sent GB,rounds";
        let mut text = table(head, moves.into_iter().map(Move::cells)).to_string();
        text += "\nPercent in each tenth of a second: of the link, the source's cores and a destination's:";
        text +=
            &percentages(&[&self.link_use, &self.source_cores_use, &self.destination_cores_use]);
        if let Some(storage_s) = self.storage_s {
            text += &format!("\nThe same of the storage, which needs {storage_s:.2} s by itself:");
            text += &percentages(&[&self.storage_use]);
        }
        let losses = |one: &&Move, other: &&Move| one.lost_work_s.total_cmp(&other.lost_work_s);
        if let Some(Move { vm, pace, .. }) = self.moves.iter().max_by(losses) {
            text += &format!("\nThe pace of {vm}, which lost most, until its pause:");
            text += &percentages(&[pace]);
        }
        text + "\n" + &self.phases()
    }

    /// When half, 90% and all of the moves took each step, and what was busy until 90% had ended.
    fn phases(&self) -> String {
        let quantiles = |step: fn(&Move) -> f64| {
            let mut times = Vec::from_iter(self.moves.iter().map(step));
            times.sort_by(f64::total_cmp);
            [50, 90, 100].map(|percent| times[(times.len() * percent).div_ceil(100) - 1])
        };
        let rows = [
            ("started, s", quantiles(|it| it.started_s)),
            ("copying, s", quantiles(|it| it.copying_s)),
            ("paused, s", quantiles(|it| it.paused_s)),
            ("ended, s", quantiles(|it| it.ended_s)),
            ("a pause, ms", quantiles(|it| it.pause_ms)),
        ];
        let cells = |(name, figures): (&str, [f64; 3])| {
            Vec::from_iter([name.into()].into_iter().chain(figures.map(|it| format!("{it:.2}"))))
        };
        let intervals = (quantiles(|it| it.ended_s)[1] / LINK_INTERVAL).ceil();
        let uses = [
            ("the link", &self.link_use),
            ("the source's cores", &self.source_cores_use),
            ("a destination's", &self.destination_cores_use),
            ("the storage", &self.storage_use),
        ];
        let means = uses.iter().filter(|(_, shares)| !shares.is_empty()).map(|(name, shares)| {
            let sum: f64 = shares.iter().take(intervals as usize).sum();
            format!("{:.0}% of {name}", 100.0 * sum / intervals)
        });
        let table = table("moves,half,90%,the last", rows.into_iter().map(cells));
        format!("{table}\nUntil 90% had ended: {}.", Vec::from_iter(means).join(", "))
    }
}

/// A line for each second, with these series side by side. They are of one length.
pub(in crate::bench) fn percentages(series: &[&[f64]]) -> String {
    let (mut text, width) = (String::new(), (1.0 / LINK_INTERVAL) as usize);
    for second in 0..series[0].len().div_ceil(width) {
        let cells = |shares: &&[f64]| {
            let shares = shares.iter().skip(second * width).take(width);
            let cells = String::from_iter(shares.map(|share| format!("{:4.0}", share * 100.0)));
            format!("{cells:0$}", 4 * width)
        };
        let line = Vec::from_iter(series.iter().map(cells)).join("  |");
        text += &format!("\n{second:3} s {}", line.trim_end());
    }
    text
}

impl Move {
    fn cells(&self) -> Vec<String> {
        let mut cells = vec![self.vm.clone(), self.destination.clone(), self.attempts.to_string()];
        let times = [self.started_s, self.copying_s, self.paused_s, self.ended_s];
        cells.extend(times.map(|it| format!("{it:.2}")));
        cells.extend([format!("{:.0}", self.pause_ms), format!("{:.2}", self.lost_work_s)]);
        if let Some(Stats { sent_bytes, rounds, .. }) = &self.stats {
            cells.extend([format!("{:.2}", *sent_bytes as f64 / 1e9), rounds.len().to_string()]);
        }
        cells
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let head = "mover,drain s,over wire limit,pause ms,lost work s,CPU-s a GiB,wire GB,\
                    link idle s,wrong pages";
        let movers = [("decant", &self.decant), ("virsh", &self.virsh)];
        let rows = movers.into_iter().filter_map(|(name, runs)| Some(runs.as_ref()?.cells(name)));
        writeln!(f, "{}\n\nMedians, with the worst run in brackets.", table(head, rows))?;
        for (name, runs) in movers {
            let runs = runs.iter().flat_map(|runs| &runs.runs);
            runs.filter_map(|run| run.tenants_lost.describe())
                .try_for_each(|losses| writeln!(f, "Under {name}, {losses}."))?;
        }
        if self.virsh.is_some() {
            writeln!(f, "virsh had {}.", self.virsh_settings)?;
        }
        write!(f, "{}", if self.ok { "ok" } else { "NOT OK" })
    }
}

pub(in crate::bench) fn table(
    head: &str,
    rows: impl Iterator<Item = impl Into<comfy_table::Row>>,
) -> Table {
    let mut table = Table::new();
    table.load_preset(ASCII_MARKDOWN).set_header(head.split(',')).add_rows(rows);
    table
}
