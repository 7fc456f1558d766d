//! `decant-lab bench`: decant against QEMU's own migration, in alternating runs.
//!
//! Both move the same KVM guest in the same QEMU over the same links, and are measured alike, from
//! outside. `docs/bench.md` says what each figure means, and what favours each side gets.

mod contender;
pub mod copy;
pub mod disks;
mod domain;
pub mod drain;
pub mod full;
mod native;
mod plot;
mod qemu_tls;
mod qemus;
mod results;
mod sandboxed;
mod table;
mod trial;

use anyhow::Result;

pub use plot::plot;
pub use results::{Mover, Results, Row, Sample, Trial};
pub use trial::run_one;

use crate::progress::progress;
use crate::qemu::metal::Work;
use crate::testbed::Options;
use crate::workload::{CORPUS, Contents};

/// How fast the quiet guest writes.
const QUIET_GB_S: f64 = 0.006;

/// Which rows to run, and how.
#[derive(Debug, clap::Args)]
pub struct Selection {
    /// Only the cases whose names begin so, such as `hot` or `hot, 25`; may be repeated
    #[arg(long, value_name = "CASE")]
    only: Vec<String>,
    /// Only the movers whose names contain this, such as `multifd` or `TLS`; may be repeated
    #[arg(long, value_name = "TEXT")]
    mover: Vec<String>,
    /// Have QEMU's destination allocate its RAM as it starts, so that `start s` shows both
    // Gives the old measure, which left QEMU's allocation out. Off because QEMU was slower so: 0.40
    // and 0.58 s, against 0.33 and 0.40. Use it to compare with old figures. See
    // journal/fair-comparisons.md.
    #[arg(long)]
    prealloc: bool,
    /// The dump that the guest of the `real` cases holds
    #[arg(long, default_value = "pgshop", value_parser = CORPUS)]
    contents: String,
    /// In the `real` cases, each host's cores for all but the vCPUs; 0 for no limit
    #[arg(long, default_value_t = 4)]
    cores: usize,
}

impl Selection {
    fn has(&self, trial: &Trial) -> bool {
        (self.only.is_empty() || self.only.iter().any(|case| trial.case.starts_with(case)))
            && (self.mover.is_empty() || self.mover.iter().any(|it| trial.label().contains(it)))
    }
}

/// Runs the selected trials, `repeats` times over.
pub fn bench(
    memory_mib: u64,
    repeats: u32,
    selection: &Selection,
    options: &Options,
) -> Result<Results> {
    let trials = trials(memory_mib, selection.prealloc).chain(real_trials(memory_mib, selection));
    let trials = trials.chain(domain_trials(memory_mib)).filter(|trial| selection.has(trial));
    let mut rows: Vec<_> =
        trials.map(|trial| Row { trial, samples: Vec::new(), unfinished: 0 }).collect();
    anyhow::ensure!(
        !rows.is_empty(),
        "no row matches: cases begin with quiet, hot, reading, overrun, small, real or domain, and movers are \
         named as in `decant, TLS` or `QEMU postcopy, plain`"
    );
    let cores = std::thread::available_parallelism()?.get();
    anyhow::ensure!(
        rows.iter().all(|row| 2 * row.trial.cores < cores),
        "of this machine's {cores} cores, the `real` cases would leave the guest none: lower --cores"
    );
    for repeat in 1..=repeats {
        for row in &mut rows {
            progress(format_args!("{repeat}/{repeats}  {}: {}", row.trial.case, row.trial.label()));
            match sandboxed::run("bench-run", &row.trial, options)? {
                Some(sample) => row.samples.push(sample),
                None => row.unfinished += 1,
            }
        }
    }
    let ok = rows.iter().flat_map(|row| &row.samples).all(|sample| sample.wrong_pages == 0);
    Ok(Results { ok, rows })
}

/// The cases are like `workloads/`, and QEMU's modes are those that suit each best.
fn trials(memory_mib: u64, prealloc: bool) -> impl Iterator<Item = Trial> {
    use Mover::{AutoConverge, Decant, Multifd, Postcopy, Xbzrle};
    let hot = Work::new(memory_mib, memory_mib / 4, 2.0);
    let quiet = Work { gb_s: QUIET_GB_S, ..hot };
    let small = Work { write_bytes: 128, ..hot };
    let reading = Work { reads: 10, ..hot };
    let cases: [(_, _, _, &[Mover]); 10] = [
        ("quiet, 25 Gbit", quiet, Some(25.0), &[Multifd(10)]),
        ("hot, 25 Gbit", hot, Some(25.0), &[Multifd(30), Postcopy]),
        ("reading, 25 Gbit", reading, Some(25.0), &[Multifd(30), Postcopy]),
        ("overrun, 10 Gbit", hot, Some(10.0), &[Postcopy]),
        ("overrun, no postcopy", hot, Some(10.0), &[AutoConverge(50)]),
        ("small writes, 10 Gbit", small, Some(10.0), &[Xbzrle(300), Postcopy]),
        ("quiet, 100 Gbit", quiet, Some(100.0), &[Multifd(10)]),
        ("hot, 100 Gbit", hot, Some(100.0), &[Multifd(30), Postcopy]),
        ("quiet, unthrottled", quiet, None, &[Multifd(10)]),
        ("hot, unthrottled", hot, None, &[Multifd(30), Postcopy]),
    ];
    cases.into_iter().flat_map(move |(case, work, gbit, peers)| {
        let movers = [Decant].into_iter().chain(peers.iter().copied());
        let postcopy = match peers {
            [AutoConverge(_)] => decant_api::Postcopy::Never,
            _ => decant_api::Postcopy::Auto,
        };
        let trial = move |mover, tls| Trial {
            case: case.into(),
            work,
            contents: Contents::Random,
            cores: 0,
            gbit,
            is_domain: false,
            mover,
            tls,
            prealloc,
            postcopy,
        };
        [true, false].into_iter().flat_map(move |tls| movers.clone().map(move |it| trial(it, tls)))
    })
}

/// The quiet guest holding real memory, as in `workloads/real`. Compression is bound by the cores,
/// so every mover gets the same few.
fn real_trials(memory_mib: u64, selection: &Selection) -> Vec<Trial> {
    use Mover::{Decant, Multifd, Zstd};
    let mut trials = Vec::new();
    for (gbit, tls) in [(25.0, true), (25.0, false), (10.0, true), (10.0, false)] {
        let movers = [Decant, Zstd { channels: 4 }, Zstd { channels: 16 }, Multifd(10)];
        trials.extend(movers.map(|mover| Trial {
            case: format!("real, {gbit} Gbit"),
            work: Work::new(memory_mib, memory_mib / 4, QUIET_GB_S),
            contents: selection.contents.clone().into(),
            cores: selection.cores,
            gbit: Some(gbit),
            is_domain: false,
            mover,
            tls,
            prealloc: selection.prealloc,
            postcopy: decant_api::Postcopy::Auto,
        }));
    }
    trials
}

/// The hot guest as a libvirt domain. `virsh` has QEMU's default limit on the pause, and a tight one.
fn domain_trials(memory_mib: u64) -> [Trial; 4] {
    use Mover::{Decant, Multifd};
    [(Decant, true), (Decant, false), (Multifd(300), false), (Multifd(30), false)].map(
        |(mover, tls)| Trial {
            case: "domain, hot, 25 Gbit".into(),
            work: Work::new(memory_mib, memory_mib / 4, 2.0),
            contents: Contents::Random,
            cores: 0,
            gbit: Some(25.0),
            is_domain: true,
            mover,
            tls,
            prealloc: false,
            postcopy: decant_api::Postcopy::Auto,
        },
    )
}
