//! `decant-lab bench disks`: a domain with a local disk, drained by decant and by a tuned `virsh` in turn.
//!
//! `docs/bench.md` has the method.

pub(super) mod bare;
mod case;
mod image;
mod mover;
mod report;
mod storage;
mod trial;

use std::fs;

use anyhow::{Context, Result};
use clap::ValueEnum;

pub use report::{Report, Run};
pub use trial::{Trial, run_one};
pub(super) use {image::Image, mover::virsh_pacing, storage::Storage};

use super::sandboxed;
use crate::corpus;
use crate::progress::progress;
use crate::testbed::{Options, kib};
use crate::workload::Invalid;
use case::{Case, Contents, Scene};
use mover::Mover;

/// What to time.
#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    /// Only these cases
    #[arg(long, value_name = "CASES", value_enum, value_delimiter = ',')]
    only: Vec<Case>,
    /// Who moves the domain, in turn
    #[arg(long, value_name = "MOVERS", value_enum, value_delimiter = ',')]
    #[arg(default_value = "decant,virsh")]
    mover: Vec<Mover>,
    /// Runs of each case by each mover
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    #[command(flatten)]
    scene: Scene,
    /// After each run, show when its move took each step, and how full the link was
    // Explains a figure, and gains nothing. Off because it is many lines a run. Use it to find where
    // the link idles. No journal entry.
    #[arg(long)]
    timeline: bool,
}

/// Each turn has new data, which is the same for all movers.
pub fn bench(settings: &Settings, options: &Options) -> Result<Report> {
    let Settings { only, mover: movers, repeats, scene, timeline } = settings;
    let cases = if only.is_empty() { Case::value_variants() } else { only };
    scene.check()?;
    check_room(scene)?;
    if cases.iter().any(|case| scene.plan(*case).contents == Contents::Real) {
        corpus::disk()?;
    }
    let mut report = Report::new();
    for repeat in 1..=*repeats {
        for &case in cases {
            let seed = rand::random();
            for &mover in movers.iter().filter(|&&mover| mover.has(case)) {
                progress(format_args!("{repeat}/{repeats}  {}, by {}", name(&case), name(&mover)));
                let trial = Trial { scene: scene.clone(), case, mover, seed };
                let run = sandboxed::run::<Run>("disks-run", &trial, options);
                match &run {
                    Ok(run) if *timeline => progress(format_args!("{run}\n{}", run.timeline())),
                    Ok(run) => progress(run),
                    Err(error) => progress(error),
                }
                report.add(case, mover, run.ok());
            }
        }
    }
    Ok(report)
}

/// A run holds up to three copies of the disk.
fn check_room(scene: &Scene) -> Result<()> {
    let mut rooms = Vec::new();
    for directory in scene.directories() {
        let space = rustix::fs::statvfs(directory)?;
        rooms.push((format!("in `{}`", directory.display()), space.f_bavail * space.f_frsize));
    }
    if rooms.is_empty() {
        let available = kib(&fs::read_to_string("/proc/meminfo")?, "MemAvailable");
        rooms.push(("of memory".into(), available.context("no MemAvailable")? << 10));
    }
    let needed = 3 * scene.size_mib();
    if let Some((place, bytes)) = rooms.iter().find(|(_, bytes)| bytes >> 20 < needed) {
        let problem = format!("a run needs {needed} MiB {place}, and {} are free", bytes >> 20);
        return Err(Invalid::new(format!("{problem}: lower --size-gib")).into());
    }
    Ok(())
}

/// As the command line has it.
fn name(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("none is hidden").get_name().into()
}
