//! A disk's contents, which follow from a seed: its image, and the check of a copy.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use rand::Rng;

use super::case::{Contents, Format, Plan};
use super::name;
use super::storage::Storage;
use crate::libvirt::LOCAL_DIRECTORY;
use crate::qemu::metal::writer::{ADDRESS, Replay};
use crate::sandbox::DIRECTORY;
use crate::testbed::tool;
use crate::threads::side_by_side;
use crate::{corpus, draw};

const MIB: u64 = 1 << 20;
const BLOCK_BYTES: usize = 4096;
const THREADS: u64 = 8;

pub const BASE: &str = "base.qcow2";
const BASE_MIB: u64 = 4096;
/// An overlay has new data for the second of this many parts of its base.
const OVERLAY_PARTS: u64 = 16;

/// A preallocated disk has this much data, in runs that each begin one of its parts.
const SPARSE_DATA_MIB: u64 = 512;
const SPARSE_RUNS: u64 = 16;
/// How many times larger than its data it is.
const SPARSENESS: u64 = 200;

/// What the guest finds on its disk as it boots.
pub struct Image {
    contents: Contents,
    format: Format,
    seed: u64,
    size_mib: u64,
    /// The real disk, which is repeated to fill this one, and its size in MiB.
    real: Option<(File, u64)>,
}

impl Image {
    pub fn new(plan: Plan, seed: u64, size_mib: u64) -> Result<Self> {
        let size_mib = match plan.contents {
            Contents::Random | Contents::Real => size_mib,
            Contents::Overlay => size_mib.min(BASE_MIB),
            Contents::Preallocated => size_mib.min(SPARSE_DATA_MIB) * SPARSENESS,
        };
        let real = (plan.contents == Contents::Real).then(unpack_real).transpose()?;
        Ok(Self { contents: plan.contents, format: plan.format, seed, size_mib, real })
    }

    /// A raw image of random data.
    pub fn random(seed: u64, size_mib: u64) -> Self {
        Self { contents: Contents::Random, format: Format::Raw, seed, size_mib, real: None }
    }

    /// A domain's `<disk>`, whose `<driver>` has these attributes.
    pub fn xml(&self, domain: &str, driver: &str) -> String {
        format!(
            "<disk type='file'>
               <driver type='{}' {driver}/><source file='{LOCAL_DIRECTORY}/{}'/>
               <target dev='vda' bus='virtio'/>{ADDRESS}
             </disk>",
            name(&self.format),
            self.file(domain)
        )
    }

    pub fn bytes(&self) -> u64 {
        self.size_mib * MIB
    }

    /// The name of a domain's image, in each host's storage.
    pub fn file(&self, domain: &str) -> String {
        format!("{domain}.{}", name(&self.format))
    }

    /// Gives every host a copy of the base, if there is one.
    pub fn make_bases(&self, hosts: &[Storage]) -> Result<()> {
        let make = |storage: &Storage| {
            self.write_raw(storage, "base", |number, mib| Ok(self.noise(1, number, mib)))?;
            storage.script(&format!("qemu-img convert -O qcow2 base {BASE}; rm base"))
        };
        side_by_side(hosts.iter().filter(|_| self.contents == Contents::Overlay), make).map(drop)
    }

    /// Makes a domain's image, and returns the bytes of its own blocks that are not zero.
    pub fn make(&self, storage: &Storage, domain: &str) -> Result<u64> {
        let file = self.file(domain);
        if self.contents == Contents::Overlay {
            let part_mib = self.size_mib / OVERLAY_PARTS;
            let data = self.write_raw(storage, "raw", |number, mib| {
                Ok(number < part_mib && self.read(part_mib + number, mib)?)
            })?;
            self.make_blank(storage, domain)?;
            let write = format!("write -q -s raw {part_mib}M {part_mib}M");
            return storage.script(&format!("qemu-io -c '{write}' {file}; rm raw")).map(|()| data);
        }
        // Cold memory takes a single writer a minute.
        if self.contents != Contents::Preallocated {
            storage.warm(self.bytes())?;
        }
        let data = self.write_raw(storage, "raw", |number, mib| self.read(number, mib))?;
        if self.format == Format::Qcow2 {
            storage.warm(data)?;
        }
        storage.script(&match (self.format, self.contents) {
            (Format::Raw, _) => format!("mv raw {file}"),
            (_, Contents::Preallocated) => {
                format!("qemu-img convert -O qcow2 -o preallocation=metadata raw {file}; rm raw")
            }
            _ => format!("qemu-img convert -O qcow2 raw {file}; rm raw"),
        })?;
        Ok(data)
    }

    /// Makes the place that libvirt's callers give a copy.
    pub fn make_blank(&self, storage: &Storage, domain: &str) -> Result<()> {
        let (file, format) = (self.file(domain), name(&self.format));
        let backing = match self.contents {
            Contents::Overlay => format!("-F qcow2 -b {LOCAL_DIRECTORY}/{BASE}"),
            _ => String::new(),
        };
        let create = format!("qemu-img create -q -f {format} {backing} {file} {}", self.bytes());
        storage.script(&format!("rm -f {file}; {create}"))
    }

    /// Counts the blocks of a stopped domain's image that differ from this one after these writes.
    pub fn wrong_blocks(&self, storage: &Storage, domain: &str, writes: &Replay) -> Result<u64> {
        let mut file = self.file(domain);
        if self.format == Format::Qcow2 {
            let convert = format!("qemu-img convert -f qcow2 -O raw {file} copy");
            storage.script(&format!("qemu-img check -q {file}; {convert}"))?;
            file = "copy".into();
        }
        let copy = File::open(storage.path.join(file))?;
        ensure!(copy.metadata()?.len() == self.bytes(), "the copy has another size");
        self.sum(|number, [wanted, found]| {
            if !self.read(number, wanted)? {
                wanted.fill(0);
            }
            writes.apply(number * MIB, wanted);
            copy.read_exact_at(found, number * MIB)?;
            let pairs = wanted.chunks(BLOCK_BYTES).zip(found.chunks(BLOCK_BYTES));
            Ok(pairs.filter(|(wanted, found)| wanted != found).count() as u64)
        })
    }

    /// Fills `mib` with that MiB of the disk, or returns `false` if it is a hole.
    fn read(&self, number: u64, mib: &mut [u8]) -> Result<bool> {
        if let Some((file, real_mib)) = &self.real {
            file.read_exact_at(mib, number % real_mib * MIB)?;
            return Ok(mib.iter().any(|&byte| byte != 0));
        }
        Ok(match self.contents {
            Contents::Overlay if number / (self.size_mib / OVERLAY_PARTS) != 1 => {
                self.noise(1, number, mib)
            }
            Contents::Preallocated => {
                let part_mib = self.size_mib / SPARSE_RUNS;
                number % part_mib < part_mib / SPARSENESS && self.noise(0, number, mib)
            }
            _ => self.noise(0, number, mib),
        })
    }

    /// Layer 1 is the base.
    fn noise(&self, layer: u64, number: u64, mib: &mut [u8]) -> bool {
        draw::generator([self.seed, layer, number]).fill_bytes(mib);
        true
    }

    /// Returns the bytes of the blocks that are not zero.
    fn write_raw(
        &self,
        storage: &Storage,
        name: &str,
        read: impl Fn(u64, &mut [u8]) -> Result<bool> + Sync,
    ) -> Result<u64> {
        let file = File::create(storage.path.join(name))?;
        file.set_len(self.bytes())?;
        self.sum(|number, [mib, _]| {
            if !read(number, mib)? {
                return Ok(0);
            }
            file.write_all_at(mib, number * MIB)?;
            let blocks = mib.chunks(BLOCK_BYTES).filter(|block| *block != [0; BLOCK_BYTES]);
            Ok((blocks.count() * BLOCK_BYTES) as u64)
        })
    }

    /// Adds up what `count` says of each MiB of the disk. It gets two buffers of that size.
    fn sum(&self, count: impl Fn(u64, &mut [Vec<u8>; 2]) -> Result<u64> + Sync) -> Result<u64> {
        let next = AtomicU64::new(0);
        let work = |_| {
            let mut buffers = [0, 0].map(|byte| vec![byte; MIB as usize]);
            let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            let numbers = numbers.take_while(|&number| number < self.size_mib);
            numbers.map(|number| count(number, &mut buffers)).sum::<Result<u64>>()
        };
        Ok(side_by_side(0..THREADS, work)?.iter().sum())
    }
}

fn unpack_real() -> Result<(File, u64)> {
    let path = Path::new(DIRECTORY).join("real");
    tool("zstd", &format!("-qd {} -o {}", corpus::disk()?.display(), path.display()), "")?;
    Ok((File::open(&path)?, fs::metadata(&path)?.len() / MIB))
}
