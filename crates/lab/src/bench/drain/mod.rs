//! `decant-lab bench drain`: a host of KVM domains, drained by decant and by a tuned `virsh` in turn.
//!
//! `docs/bench.md` has the method, and `journal/drain-against-virsh.md` the search for virsh's settings.

mod disks;
mod drawn;
pub(super) mod report;
mod scene;
mod trial;
mod virsh;

use anyhow::Result;

pub use report::{Report, Run};
pub use trial::{Trial, run_one};

use super::sandboxed;
use crate::progress::progress;
use crate::testbed::Options;
use report::Runs;
use scene::Scene;
use virsh::Tuning;

/// What to time.
#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    #[command(flatten)]
    scene: Scene,
    /// Runs of each mover
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// Only this mover
    #[arg(long, value_enum)]
    mover: Option<Mover>,
    /// After each run, show when each move took each step, and how full the link was
    // Explains a figure, and gains nothing. Off because it is twenty lines a run. Use it to find
    // where the link idles, as journal/drain-against-virsh.md does.
    #[arg(long)]
    timeline: bool,
    #[command(flatten)]
    tuning: Tuning,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Mover {
    Decant,
    Virsh,
}

/// Each turn has new data, which is the same for both movers.
pub fn bench(settings: &Settings, options: &Options) -> Result<Report> {
    settings.scene.fleet(0)?;
    let (mut decant, mut virsh) = (Vec::new(), Vec::new());
    for repeat in 1..=settings.repeats {
        let seed = rand::random();
        for (mover, runs) in [(Mover::Decant, &mut decant), (Mover::Virsh, &mut virsh)] {
            if settings.mover.is_some_and(|only| only != mover) {
                continue;
            }
            let virsh = (mover == Mover::Virsh).then_some(settings.tuning);
            let name = virsh.map_or("decant".into(), |tuning| format!("virsh, {tuning}"));
            progress(format_args!("{repeat}/{}  {name}", settings.repeats));
            let trial = Trial { scene: settings.scene.clone(), seed, virsh };
            let run: Run = sandboxed::run("drain-run", &trial, options)?;
            progress(format_args!("drained in {:.2} s", run.figures.drain_s));
            run.failed_moves.iter().for_each(|line| progress(format_args!("{line}")));
            if settings.timeline {
                eprintln!("{}", run.timeline());
            }
            runs.push(run);
        }
    }
    Ok(Report::new(Runs::of(decant), Runs::of(virsh), settings.tuning))
}
