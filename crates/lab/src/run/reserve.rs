//! Touched memory, freed as fast as the destinations allocate.
//!
//! A machine that is itself a VM may hand free memory back to its hypervisor within seconds, and
//! touching that again is ten times slower than real RAM. This gives agents what real RAM would.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use memmap2::{Advice, MmapMut};

use crate::testbed::{Testbed, kib};
use crate::workload::{Fleet, Vm};

const CHUNK_BYTES: u64 = 32 << 20;
/// Freed ahead of need, since agents allocate in bursts.
const LEAD_BYTES: u64 = 512 << 20;
const HEADROOM_BYTES: u64 = 2 << 30;
/// `VIRTIO_BALLOON_F_REPORTING`.
const FREE_PAGE_REPORTING: usize = 5;

pub struct Reserve(Vec<MmapMut>);

impl Reserve {
    /// Touches what the drain will need, as far as there is room, if this machine calls for it.
    pub fn warm(fleet: &Fleet) -> Result<Option<Self>> {
        let moving = fleet.vms.iter().filter(|vm| fleet.drains(&vm.host));
        Self::of(moving.map(footprint).sum(), fleet.vms.iter().map(footprint).sum())
    }

    /// The same for so many bytes, leaving room for `guests` bytes that have yet to be allocated.
    pub fn of(bytes: u64, guests: u64) -> Result<Option<Self>> {
        if !hands_memory_back() {
            return Ok(None);
        }
        let needed = bytes + LEAD_BYTES;
        let available = kib(&fs::read_to_string("/proc/meminfo")?, "MemAvailable");
        let room =
            (available.context("no MemAvailable")? << 10).saturating_sub(guests + HEADROOM_BYTES);
        let chunks =
            (0..needed.min(room) / CHUNK_BYTES).map(|_| MmapMut::map_anon(CHUNK_BYTES as usize));
        let chunks = chunks.collect::<Result<Vec<_>, _>>()?;
        let share = chunks.len().div_ceil(thread::available_parallelism()?.get()).max(1);
        thread::scope(|scope| {
            for share in chunks.chunks(share) {
                // If this fails the memory is merely cold.
                scope.spawn(|| share.iter().try_for_each(touch));
            }
        });
        Ok(Some(Self(chunks)))
    }

    /// Frees it in step with the hosts' tmpfs, from now on.
    pub fn release(self, testbed: Arc<Testbed>) {
        self.release_as(move || {
            testbed.hosts.iter().map(|it| it.used_bytes().unwrap_or(0)).collect()
        });
    }

    /// Frees as many bytes as any of the amounts that `used` returns grows by.
    pub fn release_as(mut self, used: impl Fn() -> Vec<u64> + Send + 'static) {
        thread::spawn(move || {
            let (mut before, mut owed) = (used(), LEAD_BYTES);
            while !self.0.is_empty() {
                for (before, now) in before.iter_mut().zip(used()) {
                    owed += now.saturating_sub(std::mem::replace(before, now));
                }
                self.0.truncate(self.0.len().saturating_sub((owed / CHUNK_BYTES) as usize));
                owed %= CHUNK_BYTES;
                thread::sleep(Duration::from_millis(2));
            }
        });
    }
}

fn touch(chunk: &MmapMut) -> std::io::Result<()> {
    chunk.advise(Advice::HugePage).and(chunk.advise(Advice::PopulateWrite))
}

/// About how much memory a VM takes: huge pages that are all zero stay holes.
fn footprint(vm: &Vm) -> u64 {
    let has_holes = vm.guest.zero_run >= 512 && !vm.guest.zero_touched;
    let holes = if has_holes { vm.guest.zero_share } else { 0.0 };
    ((vm.guest.memory_mib << 20) as f64 * (1.0 - holes)) as u64
}

fn hands_memory_back() -> bool {
    let balloons = fs::read_dir("/sys/bus/virtio/drivers/virtio_balloon").into_iter().flatten();
    let mut features =
        balloons.flatten().flat_map(|device| fs::read(device.path().join("features")));
    features.any(|bits| bits.get(FREE_PAGE_REPORTING) == Some(&b'1'))
}
