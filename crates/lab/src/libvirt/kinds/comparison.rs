//! A move after which every byte of RAM is compared on both hosts.
//!
//! The guest is suspended in a late round of precopy, so it arrives paused, with the RAM that its source
//! last had. That source's files are kept open, and outlive its QEMU.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use decant_api::controller::MigrateVm;
use decant_api::{Migration, Parameters, Phase, Postcopy, VmState};
use decant_hold::Point;

use crate::libvirt::rig::Rig;

const PAGE_BYTES: usize = 4096;

/// Makes the second round last for seconds. A release build has no hold that would wait for the suspend.
const BYTES_A_SECOND: u64 = 8 << 20;

/// What such a move has shown.
pub struct Compared {
    /// The controller's account of it.
    pub migration: Migration,
    /// How many pages were compared.
    pub pages: u64,
    /// How many of those differ.
    pub wrong_pages: u64,
}

/// Moves a domain whose RAM is in shared files, and resumes it if no page differs.
pub fn move_and_compare(rig: &Rig, name: &str, from: &str, to: &str) -> Result<Compared> {
    let left = ram_files(rig.pid(from, name)?)?;
    let parameters = Parameters {
        postcopy: Postcopy::Never,
        max_throttle_percent: 0,
        bandwidth: Some(BYTES_A_SECOND),
        ..Parameters::default()
    };
    let order = MigrateVm { destination: Some(to.into()), parameters: Some(parameters) };
    let holds = rig.testbed.holds()?;
    holds.hold(name, Point::BeforePause)?;
    let id = rig.testbed.order_move(name, &order)?;
    let migration = rig.retry("its first round to end", || {
        let migration = rig.testbed.runtime.block_on(rig.testbed.api.migration(id))?;
        ensure!(!migration.stats.rounds.is_empty() || migration.phase.is_over(), "{migration:?}");
        Ok(migration)
    })?;
    ensure!(!migration.phase.is_over(), "it ended before the suspend: {migration:?}");
    rig.virsh(from, &format!("suspend {name}"))?;
    holds.release(name, Point::BeforePause)?;
    let migration = rig.await_end(id)?;
    ensure!(migration.phase == Phase::Completed, "a move failed: {:?}", migration.failure);
    ensure!(rig.settle_as(name, VmState::Paused)? == Some(to), "it is not paused on {to}");

    let arrived = ram_files(rig.pid(to, name)?)?;
    let sizes = |files: &[(u64, File)]| Vec::from_iter(files.iter().map(|file| file.0));
    ensure!(sizes(&left) == sizes(&arrived), "its RAM's files differ in size");
    let (mut pages, mut wrong_pages) = (0, 0);
    let [mut ours, mut theirs] = [0, 1].map(|_| vec![0; 1 << 20]);
    for ((bytes, left), (_, arrived)) in left.iter().zip(&arrived) {
        for offset in (0..*bytes).step_by(ours.len()) {
            left.read_exact_at(&mut ours, offset)?;
            arrived.read_exact_at(&mut theirs, offset)?;
            for (ours, theirs) in ours.chunks(PAGE_BYTES).zip(theirs.chunks(PAGE_BYTES)) {
                (pages, wrong_pages) = (pages + 1, wrong_pages + u64::from(ours != theirs));
            }
        }
    }
    if wrong_pages == 0 {
        rig.virsh(to, &format!("resume {name}"))?;
    }
    Ok(Compared { migration, pages, wrong_pages })
}

/// The files that hold a QEMU's guest RAM, by their sizes. No two regions of a lab's domain have the same.
fn ram_files(pid: u32) -> Result<Vec<(u64, File)>> {
    let mut files = Vec::new();
    for line in fs::read_to_string(format!("/proc/{pid}/maps"))?.lines() {
        let Some((range, rest)) = line.split_once(" rw-s 00000000 ") else { continue };
        if ["qemu_back_mem", "memory-backend"].iter().any(|name| rest.contains(name)) {
            let file = File::open(Path::new(&format!("/proc/{pid}/map_files")).join(range))?;
            files.push((file.metadata()?.len(), file));
        }
    }
    ensure!(!files.is_empty(), "its RAM is in no shared file");
    files.sort_by_key(|file| file.0);
    Ok(files)
}
