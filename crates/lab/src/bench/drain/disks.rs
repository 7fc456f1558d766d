//! The local disks of a drain's domains.
//!
//! A guest that works on its RAM has no driver, so its disk is idle. Three more guests only write to theirs.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{major, minor};

use crate::bench::disks::{Image, Storage, bare};
use crate::clock::Seconds;
use crate::libvirt::Rig;
use crate::qemu::metal::Mailbox;
use crate::qemu::metal::writer::{self, Writes};
use crate::workload::{Group, Guest, Vm};

/// Each one's name, its writes a second, and its part of the data. The other domains share the rest.
const WRITERS: [(&str, u32, f64); 3] =
    [("writer-1", 2000, 0.3), ("writer-2", 500, 0.15), ("writer-3", 100, 0.05)];

const SECTOR_BYTES: u64 = 512;

/// Every host's storage, and each domain's disk.
pub struct Disks<'a> {
    /// The source's is the first.
    storage: Vec<Storage<'a>>,
    disks: BTreeMap<String, Disk>,
    /// The bytes of all disks' data.
    pub data: u64,
}

struct Disk {
    image: Image,
    writes: Writes,
}

/// The domains that write to their disks, with the other settings of `model`.
pub fn writers(model: &Vm) -> Vec<Vm> {
    let vm = |(name, rate, _): (&str, u32, f64)| {
        let groups = vec![Group::at_rate(rate.into())];
        let guest = Guest { groups, ..Guest::idle(writer::MEMORY_MIB) };
        Vm { name: name.into(), guest, ..model.clone() }
    };
    WRITERS.map(vm).into()
}

/// Whether a domain is one of those.
pub fn is_writer(vm: &Vm) -> bool {
    writers_part(vm).is_some()
}

fn writers_part(vm: &Vm) -> Option<f64> {
    WRITERS.into_iter().find_map(|(name, _, part)| (name == vm.name).then_some(part))
}

impl<'a> Disks<'a> {
    /// Makes the source's images in `directory`, with about `mib` of random data in all.
    pub fn make(rig: &'a Rig, directory: &Path, mib: u64) -> Result<Self> {
        let mount = |host: &&'static str| Storage::mount(rig, host, Some(directory));
        let storage = rig.hosts().iter().map(mount).collect::<Result<Vec<_>>>()?;
        let vms = &rig.testbed.fleet.vms;
        let others = vms.iter().filter(|vm| !is_writer(vm));
        let others_mib = others.map(|vm| vm.guest.memory_mib).sum::<u64>() as f64;
        let rest = 1.0 - WRITERS.iter().map(|(.., part)| part).sum::<f64>();
        let (mut disks, mut data) = (BTreeMap::new(), 0);
        for vm in vms {
            let (rate, part) = match writers_part(vm) {
                Some(part) => (vm.guest.groups[0].rate.ceil() as u32, part),
                None => (0, rest * vm.guest.memory_mib as f64 / others_mib),
            };
            let seed = vm.guest.seed as u64;
            let image = Image::random(seed, (mib as f64 * part).ceil() as u64);
            data += image.make(&storage[0], &vm.name)?;
            let writes = Writes { seed, rate, span: image.bytes() };
            disks.insert(vm.name.clone(), Disk { image, writes });
        }
        storage[0].settle()?;
        Ok(Self { storage, disks, data })
    }

    /// A domain's `<disk>`.
    pub fn xml(&self, domain: &str) -> String {
        self.disks[domain].image.xml(domain, "cache='none' discard='unmap'")
    }

    /// What a domain writes to its disk, if it is one of the writers.
    pub fn writes(&self, domain: &str) -> Option<Writes> {
        Some(self.disks[domain].writes).filter(|writes| writes.rate > 0)
    }

    /// Makes the places that libvirt's callers give the copies, on each host that may get them.
    pub fn make_blanks(&self) -> Result<()> {
        self.storage[1..].iter().try_for_each(|storage| {
            self.disks.iter().try_for_each(|(domain, disk)| disk.image.make_blank(storage, domain))
        })
    }

    /// The bytes that the storage's device has read and written so far.
    pub fn traffic(&self) -> Result<u64> {
        let device = fs::metadata(&self.storage[0].path)?.dev();
        let device = [major(device), minor(device)].map(|number| number.to_string());
        let counts = fs::read_to_string("/proc/diskstats")?;
        let mut rows = counts.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        // A file system with no device of its own has no row.
        rows.find(|row| row[..2] == device).map_or(Ok(0), |row| {
            Ok((row[5].parse::<u64>()? + row[9].parse::<u64>()?) * SECTOR_BYTES)
        })
    }

    /// Counts the blocks of a domain's copy on `host` that are wrong. A writer must have stopped.
    pub fn wrong_blocks(&self, domain: &str, host: &str, mailbox: &Mailbox) -> Result<u64> {
        let Disk { image, writes } = &self.disks[domain];
        let count = if writes.rate == 0 { 0 } else { mailbox.operations()? };
        let storage = self.storage.iter().find(|it| it.host == host).context("no such host")?;
        image.wrong_blocks(storage, domain, &writes.replay(count))
    }

    /// The storage's own time to copy the source's images.
    pub fn time_bare_copies(&self) -> Result<Seconds> {
        let (from, to) = (&self.storage[0], &self.storage[1]);
        let copy = |(domain, disk): (&String, &Disk)| {
            bare::copy(&from.find(&disk.image.file(domain))?, &to.path)
        };
        self.disks.iter().map(copy).sum()
    }
}
