//! Receive packet steering (RPS), which gives a veth what a NIC has from its hardware queues.
//!
//! A veth receives each packet on whichever CPU sent it. The shaper sends from many, so one flow's
//! packets overtake each other and TCP retransmits for nothing. RPS keeps each flow on one CPU.

use std::fs::File;
use std::io::Write;

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

/// Spreads the flows that `device` receives over `cpus`. It is in the calling thread's namespace.
pub(super) fn enable(device: &str, cpus: &[usize]) -> Result<()> {
    let write = || {
        // `/sys` shows the devices of the namespace that mounted it, so this needs its own.
        let context = fsopen("sysfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_create(&context)?;
        let sysfs = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        let path = format!("class/net/{device}/queues/rx-0/rps_cpus");
        let file = openat(&sysfs, path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
        File::from(file).write_all(mask(cpus).as_bytes())
    };
    write().with_context(|| format!("turning on RPS for {device}; `--no-rps` does without"))
}

/// The kernel's format: 32 CPUs to a hexadecimal word, the highest first.
fn mask(cpus: &[usize]) -> String {
    let mut words = vec![0_u32; cpus.iter().max().map_or(0, |cpu| cpu / 32) + 1];
    cpus.iter().for_each(|cpu| words[cpu / 32] |= 1 << (cpu % 32));
    words.iter().rev().map(|word| format!("{word:x}")).collect::<Vec<_>>().join(",")
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_mask_has_a_word_for_each_32_cpus() {
        assert_eq!(super::mask(&[0, 1, 31, 68]), "10,0,80000003");
    }
}
