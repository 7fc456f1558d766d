//! Holds the night's model against a real drain of KVM domains.
//!
//! The zone's VMs do not fit on one machine. So their sizes, their writes and the link are all divided
//! by one number, which leaves every time as it is in the zone: libvirt's calls weigh as much beside
//! the copying, and precopy takes as many rounds.

use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::draw::domain;
use super::model::{Costs, LINK_RATE, Load, Writer};
use super::predict::time_drains;
use super::site::{Machine, stage};
use crate::clock::{self, Seconds};
use crate::draw::generator;
use crate::libvirt::{MetalDomain, Rig, side_by_side};
use crate::progress::progress;
use crate::qemu::metal::Work;
use crate::testbed::Options;

/// The model may be off by this share of the real time.
const TOLERANCE: f64 = 0.15;

/// What to drain.
#[derive(Clone, Debug, clap::Args)]
pub struct Sample {
    /// The sizes that the domains have in the zone, in GB
    #[arg(long, value_name = "GB", value_delimiter = ',', default_value = "4,4,8,8,16,32,64,128")]
    #[arg(value_parser = clap::value_parser!(u64).range(4..=256))]
    sizes: Vec<u64>,
    /// What to divide the sizes, the writes and the link's rate by
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u64).range(1..=100))]
    scale: u64,
    /// The seed from which the guests' writes are drawn
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// A real drain, beside the model's.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    /// No page was wrong, and the model is within 15%.
    pub ok: bool,
    /// How long `decant host drain` took.
    pub drain_s: Seconds,
    /// How long it takes in the model.
    pub predicted_s: Seconds,
    /// The guests' checks that failed.
    pub wrong_pages: u64,
}

/// Call it once, in a sandbox.
pub fn compare(Sample { sizes, scale, seed }: Sample, options: Options) -> Result<Comparison> {
    let (mut random, link_rate) = (generator([seed]), LINK_RATE / scale as f64);
    let mut works = Vec::new();
    let vms = sizes.iter().enumerate().map(|(number, &gb)| {
        let (mut spec, load) = domain(&format!("vm{number}"), gb, &mut random);
        spec.memory_mib = (spec.memory_mib / scale).next_multiple_of(2);
        let (work, load) = shrink(load, spec.memory_mib);
        works.push((spec.name.clone(), work));
        (spec, load)
    });
    let host = |name: &str, vms| Machine {
        name: name.into(),
        capacity_mib: u32::MAX.into(),
        vms,
        ..Machine::default()
    };
    let (simulator, _) =
        stage(&[host("a", vms.collect()), host("b", Vec::new())], Costs::plain(link_rate));
    let predicted_s = time_drains(simulator, &["a".into()])?;

    let (drain_s, wrong_pages) = drain(&Rig::start(2, link_rate * 8e-9, options)?, &works)?;
    let ok = wrong_pages == 0 && (predicted_s / drain_s - 1.0).abs() <= TOLERANCE;
    Ok(Comparison { ok, drain_s, predicted_s, wrong_pages })
}

/// The orders that make a guest of `memory_mib` a small likeness of a zone's, and the load of those.
fn shrink(load: Load, memory_mib: u64) -> (Work, Load) {
    let Writer { set_bytes, bytes_per_second } = load.writers[0];
    let filled_mib = Work::new(memory_mib, 0, 0.0).pages() / 256;
    let bytes = (filled_mib << 20) as f64;
    let hot_mib = (filled_mib as f64 * set_bytes / load.bytes).ceil() as u64;
    let writer = Writer {
        set_bytes: (hot_mib << 20) as f64,
        bytes_per_second: bytes_per_second * bytes / load.bytes,
    };
    let work = Work::new(memory_mib, hot_mib, writer.bytes_per_second / 1e9);
    (work, Load { bytes, writers: vec![writer], ..load })
}

/// Returns the drain's time, and how many pages were wrong afterwards.
fn drain(rig: &Rig, works: &[(String, Work)]) -> Result<(Seconds, u64)> {
    progress(format_args!("starting {} domains with virsh", works.len()));
    // The first move would otherwise wait while libvirtd probes QEMU, once ever.
    rig.virsh("b", "domcapabilities")?;
    side_by_side(works, |(name, work)| {
        MetalDomain { name, vcpus: 1 }.start(rig, "a", work.memory_mib)?.set_to(*work)
    })?;
    rig.testbed.start_agents()?;
    side_by_side(works, |(name, _)| rig.settle(name)?.context("a domain has died"))?;

    let (mut cli, started) = (rig.testbed.cli()?, clock::now());
    let status = cli.args(["host", "drain", "a"]).stdout(std::io::stderr()).status()?;
    let drain_s = clock::now() - started;
    ensure!(status.success(), "the drain ended with {status}");
    let sweep = |(name, _): &(String, _)| MetalDomain { name, vcpus: 1 }.mailbox(rig, "b")?.sweep();
    Ok((drain_s, side_by_side(works, sweep)?.iter().sum()))
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { ok, drain_s, predicted_s, wrong_pages } = self;
        writeln!(f, "real drain   {drain_s:.1} s, with {wrong_pages} wrong pages")?;
        writeln!(
            f,
            "model        {predicted_s:.1} s ({:+.0}%)",
            (predicted_s / drain_s - 1.0) * 1e2
        )?;
        write!(f, "{}", if *ok { "ok" } else { "NOT OK" })
    }
}
