//! `decant-lab bench full`: moves a guest that reads as wholly used, and may be larger than the machine.
//!
//! Its hot set is real memory. The rest is [phantom pages](decant_memory::phantom), which only a debug
//! build of `decant` has. `docs/bench.md` says what that exercises, and what it does not.

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use decant_memory::{PAGE_BYTES, phantom};
use serde::Serialize;

use crate::run::{Manner, run};
use crate::testbed::Options;
use crate::verdict;
use crate::workload::{Fleet, Invalid};

/// The hot set is one part in this many of the guest, up to [`MAX_HOT_MIB`].
const HOT_PARTS: u64 = 16;
const MAX_HOT_MIB: u64 = 16 << 10;

/// The guest's writes take this share of the link: 2 GB/s of 25 Gbit/s.
const LOAD: f64 = 0.64;

/// This share of its writes falls anywhere in the phantom pages.
const SCATTERED: f64 = 0.03;

/// Writes a second that one of the guest's threads is given.
const THREAD_RATE: f64 = 85_000.0;

const NOT_EXERCISED: &str = "Phantom pages take no memory. So for them nothing allocates, frees, publishes \
    or collapses memory, no read misses the cache, no guest faults, and no chunk is compared. \
    There is no QEMU, KVM or libvirt, and the agents are a debug build.";

/// What to move, and over what.
#[derive(Debug, clap::Args)]
pub struct Settings {
    /// The guest's RAM
    #[arg(long, value_name = "N", default_value_t = 256, value_parser = clap::value_parser!(u64).range(1..=4096))]
    gib: u64,
    /// Its hot set, which is real memory on each host [default: a sixteenth, up to 16384]
    #[arg(long, value_name = "N")]
    hot_mib: Option<u64>,
    /// The rate of both links
    #[arg(long, value_name = "N", default_value_t = 25.0)]
    link_gbit: f64,
    /// How fast the guest dirties pages [default: 2 for each 25 Gbit/s of the link]
    #[arg(long, value_name = "N")]
    dirty_gb_s: Option<f64>,
    /// How much of a page each write to the hot set changes
    #[arg(long, value_name = "N", default_value_t = PAGE_BYTES)]
    write_bytes: usize,
    /// Each host's cores; 0 for no limit
    #[arg(long, value_name = "N", default_value_t = 0)]
    cores: u16,
    /// Whether the move may use postcopy
    #[arg(long, default_value = "auto", value_parser = ["auto", "force", "never"])]
    postcopy: String,
}

/// One move. `docs/lab.md` explains each key.
#[derive(Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    run: verdict::Report,
    postcopy_s: Option<f64>,
    not_exercised: &'static str,
}

impl Settings {
    fn fleet(&self) -> Result<Fleet, Invalid> {
        let Self { link_gbit, write_bytes, cores, postcopy, .. } = self;
        let mib = self.gib << 10;
        let hot_mib = self.hot_mib.unwrap_or((mib / HOT_PARTS).min(MAX_HOT_MIB));
        if !(2..mib).contains(&hot_mib) || hot_mib % 2 == 1 {
            return Err(Invalid::new("`--hot-mib` must be even, above 0, and less than the guest"));
        }
        let dirty_gb_s = self.dirty_gb_s.unwrap_or(LOAD * link_gbit / 8.0);
        if !(*link_gbit > 0.0 && link_gbit.is_finite() && dirty_gb_s > 0.0 && dirty_gb_s < 100.0) {
            return Err(Invalid::new(
                "`--link-gbit` must be above 0, and `--dirty-gb-s` from there to 100",
            ));
        }
        let writes = dirty_gb_s * 1e9 / PAGE_BYTES as f64;
        let (rate, scattered) = ((1.0 - SCATTERED) * writes, SCATTERED * writes);
        let (phantom_mib, threads) = (mib - hot_mib, (rate / THREAD_RATE).ceil());
        let deadline_s = 600.0 + 5.0 * (mib << 23) as f64 / (link_gbit * 1e9);
        let host = format!("capacity_mib = {mib}, link_gbit = {link_gbit:?}, cores = {cores}");
        let text = format!(
            "drain = ['a']
            warmup_s = 2
            deadline_s = {deadline_s:?}
            host = [{{ name = 'a', {host} }}, {{ name = 'b', {host} }}]
            [[vm]]
            name = 'full'
            host = 'a'
            postcopy = '{postcopy}'
            expect = 'moved'
            [vm.guest]
            memory_mib = {hot_mib}
            phantom = {{ mib = {phantom_mib}, rate = {scattered:?} }}
            group = [{{ threads = {threads}, rate = {rate:?}, write = 1, write_bytes = {write_bytes} }}]"
        );
        Fleet::parse(&text, Path::new("."))
    }
}

/// The debug build of `decant`: the one `given`, or else the one in the target directory of `lab`.
pub fn debug_build(given: Option<PathBuf>, lab: &Path) -> Result<PathBuf, Invalid> {
    let target = lab.ancestors().nth(2).unwrap_or(lab);
    let decant = given.unwrap_or_else(|| target.join("debug/decant"));
    // A release build has not even the variable's name.
    let has_phantoms = |program: Vec<u8>| {
        program.windows(phantom::VARIABLE.len()).any(|name| name == phantom::VARIABLE.as_bytes())
    };
    if fs::read(&decant).is_ok_and(has_phantoms) {
        return Ok(decant);
    }
    Err(Invalid::new(format!(
        "only a debug build of decant has phantom pages, and {} is none: run `make test-programs` \
         and then this again, or run `make bench-full`",
        decant.display()
    )))
}

/// Call it once, in a sandbox.
pub fn measure(settings: &Settings, options: Options) -> Result<Report> {
    let run = run(settings.fleet()?, options, Manner::default())?;
    Ok(Report { postcopy_s: run.vms[0].postcopy_s, run, not_exercised: NOT_EXERCISED })
}

impl Report {
    /// Whether the guest moved with every page right.
    pub fn is_ok(&self) -> bool {
        self.run.ok
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\n{}", self.run, self.not_exercised)
    }
}
