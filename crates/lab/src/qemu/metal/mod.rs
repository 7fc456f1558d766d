//! The guest with no operating system, which the lab steers through a mailbox in its RAM.
//!
//! The offsets mirror `guests/metal/guest.h`.

pub mod replay;
pub mod writer;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Rig, poll};
use crate::clock::{self, Seconds};
use crate::corpus::{Dump, RUN_PAGES};
use crate::draw;

/// Where the mailbox is in the guest's RAM.
pub const MAILBOX: u64 = 4 << 20;

/// Where the first vCPU's kvmclock record is. Its steal time record is on the next page.
pub const KVM_PAGES: u64 = 6 << 20;

/// Enough to write 2 GB/s while every first write to a page is trapped.
pub const VCPUS: u64 = 6;

const PAGE_BYTES: u64 = 4096;
const UNCHECKED_PAGES: u64 = 2048;
const SLOT_BYTES: u64 = 128;

// Words of the orders,
const CPUS: u64 = 0;
const PAGES: u64 = 1;
const LOW_PAGES: u64 = 2;
const HOT_PAGES: u64 = 3;
const TICKS_A_WRITE: u64 = 4;
const TICKS_OF_SLACK: u64 = 5;
const SWEEPS_ORDERED: u64 = 6;
const PARTS: u64 = 7;
const READS: u64 = 8;
const PRELOADED: u64 = 9;
const SCRIPT_STEPS: u64 = 10;
const FIRST_DATA_PAGE: u64 = 11;
const SEED: u64 = 12;
// and of each vCPU's tally.
const CLOCK: u64 = 0;
const SWEEPS: u64 = 1;
const WRITES: u64 = 2;
const WRONG_PAGES: u64 = 3;
const KVMCLOCK_VERSION: u64 = 4;
const STEAL_TIME_VERSION: u64 = 5;
const LONGEST_STALL: u64 = 6;
const NONZERO_PAGES: u64 = 7;

/// How far a vCPU that has fallen behind catches up.
const SLACK: Seconds = 0.01;

/// What the guest does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Work {
    /// Its RAM, all of which it fills.
    pub memory_mib: u64,
    /// How much of that it rewrites, at random.
    pub hot_mib: u64,
    /// How fast, in GB/s of pages.
    pub gb_s: f64,
    /// How much of a page a write changes, besides its version: a power of two from 8 to 4096.
    pub write_bytes: u64,
    /// How many pages it reads for each that it writes, at random over all its RAM.
    pub reads: u64,
}

impl Work {
    /// A guest that rewrites whole pages.
    pub const fn new(memory_mib: u64, hot_mib: u64, gb_s: f64) -> Self {
        Self { memory_mib, hot_mib, gb_s, write_bytes: PAGE_BYTES, reads: 0 }
    }

    /// The pages that the guest fills and checks.
    pub fn pages(&self) -> u64 {
        (self.memory_mib << 20) / PAGE_BYTES - UNCHECKED_PAGES
    }
}

/// A window on the mailbox of one copy of the guest.
pub struct Mailbox {
    file: File,
    offset: u64,
    vcpus: u64,
}

/// Boots the guest under an agent, and returns once it has filled its memory.
pub fn boot(rig: &Rig, work: Work) -> Result<Mailbox> {
    boot_sparse(rig, work.memory_mib, work)
}

/// The same in a VM of `memory_mib`, whose RAM beyond the guest's own stays untouched.
pub fn boot_sparse(rig: &Rig, memory_mib: u64, work: Work) -> Result<Mailbox> {
    let mailbox = launch(rig, memory_mib)?;
    mailbox.set_to(work)?;
    Ok(mailbox)
}

/// Starts the guest under an agent. It then waits for its orders.
pub fn launch(rig: &Rig, memory_mib: u64) -> Result<Mailbox> {
    let settings =
        json!({ "vcpus": VCPUS, "cpu": "host", "kernel": image(rig)?, "args": ["-no-reboot"] });
    rig.boot(memory_mib, settings)?;
    Mailbox::on(rig, &rig.testbed.hosts[0].name)
}

/// The guest's image, if this machine can run it.
pub fn image(rig: &Rig) -> Result<PathBuf> {
    ensure!(Path::new("/dev/kvm").exists(), "this machine has no KVM, which the metal guest needs");
    Ok(rig.images.join("metal.elf"))
}

/// Reads the answer to QEMU's `gpa2hva`.
pub fn mailbox_address(answer: &str) -> Result<u64> {
    let (_, address) = answer.rsplit_once("0x").context("the mailbox is not in RAM")?;
    Ok(u64::from_str_radix(address.trim(), 16)?)
}

/// The RAM below the hole under 4 GiB. A Q35 machine splits RAM only if it does not fit there.
fn low_mib(memory_mib: u64) -> u64 {
    if memory_mib < 2816 { memory_mib } else { 2048 }
}

impl Mailbox {
    /// The mailbox at `offset` in a file, which may be a process's memory.
    pub fn at(path: &Path, offset: u64) -> Result<Self> {
        Ok(Self { file: File::options().read(true).write(true).open(path)?, offset, vcpus: VCPUS })
    }

    /// For a guest that has another number of vCPUs than [`VCPUS`].
    pub fn with_vcpus(self, vcpus: u64) -> Self {
        Self { vcpus, ..self }
    }

    /// The mailbox of the copy that runs on `host`. Write tracking does not see the lab's writes.
    pub fn on(rig: &Rig, host: &str) -> Result<Self> {
        Self::at(&rig.ram(host)?, MAILBOX)
    }

    /// Fills a booting guest with runs of a dump, which it keeps in place of random pages.
    /// Call it before [`Self::set_to`].
    pub fn preload(&self, work: Work, dump: &Dump) -> Result<()> {
        let is_plain = work.write_bytes == PAGE_BYTES && work.reads == 0;
        ensure!(is_plain, "a preloaded guest writes whole pages, and makes no other reads");
        // The firmware has the use of RAM until then.
        self.await_boot()?;
        let (mut random, end) = (draw::generator([1]), work.memory_mib << 20);
        let mut run = vec![0; (RUN_PAGES * PAGE_BYTES) as usize];
        for start in (UNCHECKED_PAGES * PAGE_BYTES..end).step_by(run.len()) {
            dump.read(dump.draw(RUN_PAGES, &mut random), 0, &mut run);
            let bytes = run.len().min((end - start) as usize);
            self.write_ram(start, &run[..bytes])?;
        }
        self.write(PRELOADED, 1)
    }

    /// Gives a booting guest its orders, and returns once it has filled its memory.
    pub fn set_to(&self, work: Work) -> Result<()> {
        self.set_size_and_pace(work.memory_mib, work.gb_s * 1e9 / PAGE_BYTES as f64)?;
        self.write(HOT_PAGES, (work.hot_mib << 20) / PAGE_BYTES)?;
        self.write(PARTS, PAGE_BYTES / work.write_bytes)?;
        self.write(READS, work.reads)?;
        self.write(CPUS, self.vcpus)?;
        ensure!(self.sweep()? == 0, "the guest found wrong pages before it had moved");
        Ok(())
    }

    /// Has every page checked. Returns how many checks have failed since the guest booted.
    pub fn sweep(&self) -> Result<u64> {
        let number = self.read(SWEEPS_ORDERED * 8)? + 1;
        self.write(SWEEPS_ORDERED, number)?;
        poll("the guest to check its pages", || {
            Ok(self.tallies(SWEEPS)?.iter().all(|&done| done == number).then_some(()))
        })?;
        Ok(self.tallies(WRONG_PAGES)?.iter().sum())
    }

    /// The gigabytes that it has rewritten since it booted.
    pub fn written_gb(&self) -> Result<f64> {
        Ok((self.operations()? * PAGE_BYTES) as f64 / 1e9)
    }

    /// The operations that it has made since it booted.
    pub fn operations(&self) -> Result<u64> {
        Ok(self.tallies(WRITES)?.iter().sum())
    }

    /// The versions that the vCPUs last saw of their kvmclock and steal time records. KVM raises one
    /// each time that it writes to the record.
    pub fn kvm_versions(&self) -> Result<Vec<u64>> {
        Ok([self.tallies(KVMCLOCK_VERSION)?, self.tallies(STEAL_TIME_VERSION)?].concat())
    }

    /// The longest that any vCPU has stood still since the last call. A sweep counts as a stall.
    pub fn take_longest_stall(&self) -> Result<Seconds> {
        let ticks = self.tallies(LONGEST_STALL)?.into_iter().max().context("no vCPU")?;
        for slot in 1..=self.vcpus {
            self.write(slot * SLOT_BYTES / 8 + LONGEST_STALL, 0)?;
        }
        Ok(ticks as f64 * SLACK / self.read(TICKS_OF_SLACK * 8)? as f64)
    }

    /// `rate` is the operations a second of all vCPUs together.
    fn set_size_and_pace(&self, memory_mib: u64, rate: f64) -> Result<()> {
        self.await_boot()?;
        let ticks_a_second = self.measure_clock()?;
        self.write(PAGES, (memory_mib << 20) / PAGE_BYTES)?;
        self.write(LOW_PAGES, (low_mib(memory_mib) << 20) / PAGE_BYTES)?;
        self.write(TICKS_A_WRITE, (ticks_a_second * self.vcpus as f64 / rate) as u64)?;
        self.write(TICKS_OF_SLACK, (ticks_a_second * SLACK) as u64)
    }

    fn await_boot(&self) -> Result<()> {
        poll("the guest to boot", || {
            Ok(self.tallies(CLOCK)?.iter().all(|&it| it > 0).then_some(()))
        })
    }

    fn measure_clock(&self) -> Result<f64> {
        let before = self.read_clock()?;
        clock::sleep(0.5);
        let after = self.read_clock()?;
        Ok((after.0 - before.0) as f64 / (after.1 - before.1))
    }

    /// The guest's clock, and the lab's at the same moment. A vCPU that is not running shows an old
    /// time, so this looks for up to a second for one that has just changed.
    fn read_clock(&self) -> Result<(u64, Seconds)> {
        let newest = || self.tallies(CLOCK)?.into_iter().max().context("no vCPU");
        let deadline = clock::now() + 1.0;
        loop {
            let (began, earlier, ticks, ended) = (clock::now(), newest()?, newest()?, clock::now());
            if ticks != earlier && ended - began < 1e-4 || ended > deadline {
                return Ok((ticks, ended));
            }
        }
    }

    fn tallies(&self, word: u64) -> Result<Vec<u64>> {
        (1..=self.vcpus).map(|slot| self.read(slot * SLOT_BYTES + word * 8)).collect()
    }

    fn read(&self, offset: u64) -> Result<u64> {
        let mut word = [0; 8];
        self.file.read_exact_at(&mut word, self.offset + offset)?;
        Ok(u64::from_le_bytes(word))
    }

    fn write(&self, word: u64, value: u64) -> Result<()> {
        self.write_ram(MAILBOX + word * 8, &value.to_le_bytes())
    }

    /// Writes at an offset in the guest's RAM.
    pub fn write_ram(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        Ok(self.file.write_all_at(bytes, self.offset - MAILBOX + offset)?)
    }
}
