//! What shows that nobody has changed a file or a device.
//!
//! A file has its change time, which no program can set. A device has the kernel's count of the sectors written
//! to it. That count starts again with each boot and activation, so a sample of its contents bridges those.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use decant_vmm::blocks::BLOCK_BYTES;
use rustix::fs::{SeekFrom, major, minor, seek};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::ledger;
use crate::storage::seed::direct::DirectFile;

/// Partition tables, labels and superblocks are at a device's two ends.
const END_BYTES: u64 = 4 << 20;

/// How many blocks are sampled in between.
const SAMPLES: u64 = 256;

/// The sectors written and discarded, in the kernel's `Documentation/block/stat.rst`.
const COUNTERS: [usize; 2] = [6, 13];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Seal {
    File { bytes: u64, changed: (i64, i64) },
    Device { count: Count, bytes: u64, sample: String },
}

/// What this host has written to a device.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Count {
    /// Changes whenever the count starts again.
    pub since: String,
    pub sectors: u64,
}

impl Seal {
    /// Syncs the file or device first. A device that has grown is sampled as it was for an `earlier` seal.
    pub fn of(path: &Path, earlier: Option<&Self>) -> io::Result<Self> {
        let file = File::open(path)?;
        file.sync_all()?;
        let Some(count) = Count::of(path)? else { return Self::at_a_glance(path, None) };
        let bytes = match earlier {
            Some(Self::Device { bytes, .. }) => *bytes,
            _ => seek(&file, SeekFrom::End(0))?,
        };
        Ok(Self::Device { count, bytes, sample: sample(DirectFile::new(file, false)?, bytes)? })
    }

    /// Opens nothing, and so takes a device's sample from the `earlier` seal.
    pub fn at_a_glance(path: &Path, earlier: Option<&Self>) -> io::Result<Self> {
        let file = fs::metadata(path)?;
        Ok(match (Count::of(path)?, earlier.cloned()) {
            (Some(count), Some(Self::Device { bytes, sample, .. })) => {
                Self::Device { count, bytes, sample }
            }
            _ => Self::File { bytes: file.len(), changed: (file.ctime(), file.ctime_nsec()) },
        })
    }
}

impl Count {
    /// `None` for a file.
    pub fn of(path: &Path) -> io::Result<Option<Self>> {
        let file = fs::metadata(path)?;
        if !file.file_type().is_block_device() {
            return Ok(None);
        }
        let number = format!("{}:{}", major(file.rdev()), minor(file.rdev()));
        let read = |name| fs::read_to_string(format!("/sys/dev/block/{number}/{name}"));
        let counters = read("stat")?;
        let counter = |&index| counters.split_whitespace().nth(index)?.parse::<u64>().ok();
        let sectors = COUNTERS.iter().map(counter).sum::<Option<u64>>();
        let sequence = read("diskseq").unwrap_or_default();
        let since = format!("{} {number} {}", ledger::boot()?, sequence.trim());
        Ok(Some(Self { since, sectors: sectors.ok_or(io::ErrorKind::InvalidData)? }))
    }
}

fn sample(device: DirectFile, bytes: u64) -> io::Result<String> {
    let (end, step) = (END_BYTES.min(bytes), bytes / SAMPLES / BLOCK_BYTES * BLOCK_BYTES);
    let blocks = (0..SAMPLES).map(|index| (index * step, BLOCK_BYTES.min(bytes)));
    let mut hash = Xxh3::new();
    for (offset, length) in blocks.chain([(0, end), (bytes - end, end)]) {
        let mut part = vec![0; length as usize];
        device.read(offset, &mut part)?;
        hash.update(&part);
    }
    Ok(format!("{:032x}", hash.digest128()))
}
