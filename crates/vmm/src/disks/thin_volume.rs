//! A volume of one of LVM's thin pools. Writes to it take the pool's space, and a pool that is full stops
//! every guest that has a volume there.

use std::io;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::fs::{major, minor};

const SECTOR_BYTES: u64 = 512;

/// What the kernel says of a thin volume and its pool. See its `thin-provisioning.rst`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ThinVolume {
    /// What the volume takes of the pool.
    pub mapped_bytes: u64,
    /// Whether what it has not mapped comes from another device.
    pub has_origin: bool,
    /// The unit in which the pool gives out space.
    pub chunk_bytes: u64,
    /// Whether the rest of a chunk reads as zeros after the first write to it. Otherwise it has old data.
    pub zeroes_chunks: bool,
    /// The pool's device number.
    pub pool: u64,
    /// The pool's size.
    pub pool_bytes: u64,
    /// What no volume takes of that.
    pub free_bytes: u64,
}

impl ThinVolume {
    /// `None` if the block device of that number is of another kind.
    pub fn of(device: u64) -> io::Result<Option<Self>> {
        let number = format!("{}:{}", major(device), minor(device));
        if !Path::new("/sys/dev/block").join(&number).join("dm").exists() {
            return Ok(None);
        }
        let table = dmsetup("table", &number)?;
        let Some(pool) = table.get(3).filter(|_| table[2] == "thin") else { return Ok(None) };
        let (own, pools) = (dmsetup("status", &number)?, dmsetup("status", pool)?);
        let pools_table = dmsetup("table", pool)?;
        let read = || {
            let (high, low) = pool.split_once(':')?;
            let (used, all) = pools.get(5)?.split_once('/')?;
            let (used, all): (u64, u64) = (used.parse().ok()?, all.parse().ok()?);
            let pool_bytes = pools.get(1)?.parse::<u64>().ok()? * SECTOR_BYTES;
            Some(Self {
                mapped_bytes: own.get(3)?.parse::<u64>().ok()? * SECTOR_BYTES,
                has_origin: table.len() > 5,
                chunk_bytes: pools_table.get(5)?.parse::<u64>().ok()? * SECTOR_BYTES,
                zeroes_chunks: pools_table.iter().all(|word| word != "skip_block_zeroing"),
                pool: rustix::fs::makedev(high.parse().ok()?, low.parse().ok()?),
                pool_bytes,
                free_bytes: pool_bytes.checked_div(all)? * all.checked_sub(used)?,
            })
        };
        read().map(Some).ok_or_else(|| io::Error::other("its thin pool has failed; see `lvs`"))
    }
}

/// The words of its answer for the device of that number.
fn dmsetup(command: &str, number: &str) -> io::Result<Vec<String>> {
    let (high, low) = number.split_once(':').unwrap_or_default();
    let arguments = ["15", "dmsetup", command, "--noflush", "--major", high, "--minor", low];
    let output = Command::new("timeout").args(arguments).stdin(Stdio::null()).output()?;
    if !output.status.success() {
        let why = String::from_utf8_lossy(&output.stderr);
        let why = why.trim();
        return Err(io::Error::other(format!("cannot tell whether it is in a thin pool: {why}")));
    }
    Ok(String::from_utf8_lossy(&output.stdout).split_whitespace().map(String::from).collect())
}
