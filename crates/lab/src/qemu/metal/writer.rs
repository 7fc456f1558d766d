//! The guest that writes to its disk, and a replay of its writes. They mirror `guests/metal/disk.c`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use super::{CPUS, HOT_PAGES, Mailbox, PAGE_BYTES, SEED};

/// The guest's image.
pub const IMAGE: &str = "disk.elf";

/// The guest's RAM.
pub const MEMORY_MIB: u64 = 64;

/// Where the guest looks for its disk.
pub const ADDRESS: &str = "<address type='pci' bus='0' slot='16'/>";

const WRITE_BYTES: u64 = 8192;
const DEPTH: u64 = 8;
const STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

/// Random writes of 8 KiB, eight at a time.
#[derive(Clone, Copy, Debug)]
pub struct Writes {
    /// Their places and their data follow from this.
    pub seed: u64,
    /// How many the guest makes in a second.
    pub rate: u32,
    /// They fall in this many bytes at the disk's start.
    pub span: u64,
}

/// The last write to each offset that has had one.
pub struct Replay(BTreeMap<u64, u64>);

impl Mailbox {
    /// Sets a booting guest going.
    pub fn write_to_disk(&self, writes: Writes) -> Result<()> {
        self.set_size_and_pace(MEMORY_MIB, writes.rate.max(1).into())?;
        self.write(SEED, writes.seed)?;
        self.write(HOT_PAGES, if writes.rate == 0 { 0 } else { writes.span / PAGE_BYTES })?;
        self.write(CPUS, 1)
    }

    /// Has the guest flush its disk and stop. Returns how many writes it has made.
    pub fn stop_writing(&self) -> Result<u64> {
        let failures = self.sweep()?;
        ensure!(failures == 0, "the guest saw {failures} of its requests fail");
        self.operations()
    }
}

impl Writes {
    /// What the first `count` of them leave on the disk.
    pub fn replay(self, count: u64) -> Replay {
        let write = |number: u64| {
            let key = scramble(self.seed.wrapping_add(number).wrapping_mul(STRIDE));
            let block = key % (self.span / WRITE_BYTES / DEPTH) * DEPTH + number % DEPTH;
            (block * WRITE_BYTES, key)
        };
        let mut last = BTreeMap::new();
        last.extend((0..count).map(write));
        Replay(last)
    }
}

impl Replay {
    /// Makes the writes that fall in `bytes`, which are whole blocks of the disk from `offset` on.
    pub fn apply(&self, offset: u64, bytes: &mut [u8]) {
        for (at, key) in self.0.range(offset..offset + bytes.len() as u64) {
            let block = &mut bytes[(at - offset) as usize..][..WRITE_BYTES as usize];
            for (word, index) in block.as_chunks_mut().0.iter_mut().zip(0u64..) {
                *word = scramble(key.wrapping_add(index.wrapping_mul(STRIDE))).to_le_bytes();
            }
        }
    }
}

fn scramble(word: u64) -> u64 {
    let word = (word ^ word >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word ^ word >> 29
}
