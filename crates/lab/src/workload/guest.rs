//! A guest file: what one VM does to its memory.

use std::ops::Range;

use decant_memory::PAGE_BYTES;
use serde::{Deserialize, Serialize};

use super::{Contents, Invalid, above_zero, at_least_zero, number, require, share};

/// Keeps every size in bytes far from overflow.
const MAX_MEMORY_MIB: u64 = 1 << 24;
const MAX_THREADS: usize = 4096;

/// A guest file. `docs/workloads.md` explains each key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Guest {
    pub memory_mib: u64,
    #[serde(default = "number::<_, 1>")]
    pub seed: i64,
    #[serde(default)]
    pub zero_share: f64,
    #[serde(default)]
    pub zero_touched: bool,
    #[serde(default = "number::<_, 512>")]
    pub zero_run: u64,
    pub entropy: Option<f64>,
    #[serde(default)]
    pub contents: Contents,
    #[serde(default)]
    pub noise_share: f64,
    #[serde(default, rename = "group")]
    pub groups: Vec<Group>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phantom: Option<Phantom>,
}

/// [Phantom pages](decant_memory::phantom), which follow a guest's `memory_mib`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phantom {
    /// How many there are.
    pub mib: u64,
    /// How many the guest writes in a second.
    #[serde(default)]
    pub rate: f64,
}

/// Threads that work alike. `docs/workloads.md` explains each key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Group {
    #[serde(default = "whole_memory")]
    pub region: Vec<f64>,
    #[serde(default)]
    pub scatter: bool,
    #[serde(default)]
    pub window: u64,
    #[serde(default)]
    pub move_every_s: f64,
    #[serde(default = "number::<_, 1>")]
    pub move_by: f64,
    #[serde(default)]
    pub pattern: Pattern,
    #[serde(default = "number::<_, 1>")]
    pub skew: f64,
    #[serde(default = "number::<_, 1>")]
    pub stride: i64,
    #[serde(default = "number::<_, 1>")]
    pub run: u64,
    #[serde(default = "number::<_, 1>")]
    pub threads: usize,
    pub rate: f64,
    #[serde(default)]
    pub write: f64,
    #[serde(default)]
    pub zero: f64,
    #[serde(default)]
    pub toggle: f64,
    #[serde(default)]
    pub rewrite: f64,
    #[serde(default = "number::<_, 4096>")]
    pub write_bytes: usize,
    #[serde(default)]
    pub since: Since,
    #[serde(default)]
    pub start_s: f64,
    #[serde(default)]
    pub stop_s: f64,
    pub on_s: Option<f64>,
    pub off_s: Option<f64>,
}

/// How a thread picks a position in its window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Pattern {
    /// Any, equally likely.
    #[default]
    Uniform,
    /// The first ones far more often.
    Zipf,
    /// One after another.
    Sequential,
    /// By what it found in the last page.
    Chase,
}

/// What a group's times count from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Since {
    /// The end of the initial fill.
    #[default]
    Boot,
    /// The first time the guest runs on another host.
    Resume,
}

fn whole_memory() -> Vec<f64> {
    vec![0.0, 1.0]
}

impl Guest {
    /// A guest with every default, which does nothing but fill its memory.
    pub fn idle(memory_mib: u64) -> Self {
        serde_json::from_value(serde_json::json!({ "memory_mib": memory_mib }))
            .expect("every other key has a default")
    }

    /// The size of its memory in pages.
    pub fn pages(&self) -> u64 {
        (self.memory_mib << 20) / PAGE_BYTES as u64
    }

    /// How many phantom pages follow those.
    pub fn phantom_pages(&self) -> u64 {
        ((self.vm_mib() - self.memory_mib) << 20) / PAGE_BYTES as u64
    }

    /// The size of its VM, which has its phantom pages too.
    pub fn vm_mib(&self) -> u64 {
        self.memory_mib.saturating_add(self.phantom.map_or(0, |phantom| phantom.mib))
    }

    /// How many of a line's eight words hold data. The others are zero.
    pub fn data_words(&self) -> usize {
        (self.entropy.unwrap_or(1.0) * 8.0).ceil() as usize
    }

    /// Fails if a value is out of range.
    pub fn validate(&self) -> Result<(), Invalid> {
        let sized = (1..=MAX_MEMORY_MIB).contains(&self.memory_mib);
        require(sized, format_args!("`memory_mib` must be from 1 to {MAX_MEMORY_MIB}"))?;
        if let Some(Phantom { mib, rate }) = self.phantom {
            let fits =
                mib > 0 && self.vm_mib() < MAX_MEMORY_MIB && self.memory_mib.is_multiple_of(2);
            require(
                fits,
                "`phantom` needs an even `memory_mib`, and a `mib` from 1 to under 16 TiB",
            )?;
            at_least_zero("rate", rate)?;
        }
        share("zero_share", self.zero_share)?;
        share("noise_share", self.noise_share)?;
        require(self.zero_run > 0, "`zero_run` must be 1 or more")?;
        if let Some(entropy) = self.entropy {
            share("entropy", entropy)?;
            require(self.contents == Contents::Random, "`entropy` is only for random `contents`")?;
        }
        self.groups.iter().zip(1..).try_for_each(|(group, number)| {
            group.validate(self.pages()).map_err(|error| error.within(format!("group {number}")))
        })
    }
}

impl Group {
    /// Guest threads that do `rate` operations a second, with the default for every other key.
    pub fn at_rate(rate: f64) -> Self {
        serde_json::from_value(serde_json::json!({ "rate": rate }))
            .expect("every other key has a default")
    }

    /// Its region, in a guest of that many pages.
    pub fn region(&self, pages: u64) -> Range<u64> {
        let page = |share: f64| (share * pages as f64) as u64;
        page(self.region[0])..page(self.region[1])
    }

    fn validate(&self, pages: u64) -> Result<(), Invalid> {
        require(self.region.len() == 2, "`region` must be two shares, as in [0, 0.5]")?;
        self.region.iter().try_for_each(|&end| share("region", end))?;
        require(!self.region(pages).is_empty(), "`region` holds no page")?;
        at_least_zero("move_every_s", self.move_every_s)?;
        above_zero("move_by", self.move_by)?;
        above_zero("skew", self.skew)?;
        require(self.stride != 0, "`stride` must not be 0")?;
        require(self.run > 0, "`run` must be 1 or more")?;
        let staffed = (1..=MAX_THREADS).contains(&self.threads);
        require(staffed, format_args!("`threads` must be from 1 to {MAX_THREADS}"))?;
        at_least_zero("rate", self.rate)?;
        share("write", self.write)?;
        share("zero", self.zero)?;
        share("toggle", self.toggle)?;
        share("rewrite", self.rewrite)?;
        require(
            self.write + self.zero + self.toggle + self.rewrite <= 1.0 + 1e-9,
            "`write`, `zero`, `toggle` and `rewrite` add up to more than 1",
        )?;
        require(
            self.write_bytes.is_multiple_of(64) && (64..=PAGE_BYTES).contains(&self.write_bytes),
            "`write_bytes` must be a multiple of 64, from 64 to 4096",
        )?;
        at_least_zero("start_s", self.start_s)?;
        at_least_zero("stop_s", self.stop_s)?;
        match (self.on_s, self.off_s) {
            (None, None) => Ok(()),
            (Some(on_s), Some(off_s)) => {
                at_least_zero("on_s", on_s)?;
                at_least_zero("off_s", off_s)?;
                require(on_s > 0.0 || off_s == 0.0, "`on_s` must be above 0 if `off_s` is")
            }
            _ => Err(Invalid::new("give both `on_s` and `off_s`, or neither")),
        }
    }
}
