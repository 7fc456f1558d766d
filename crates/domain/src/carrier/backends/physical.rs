//! Where a guest's physical addresses are in its QEMU.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use serde_json::json;

use super::Qmp;
use super::ring::Memory;

/// A running QEMU's map of its guest's RAM, as it was when this was made.
pub struct Physical {
    /// Each run of RAM, with QEMU's address of its start.
    runs: Vec<(Range<u64>, u64)>,
    qemu: File,
}

impl Physical {
    pub fn query(qmp: &mut Qmp<'_>, pid: i32) -> io::Result<Self> {
        let mut ask = |line: &str| {
            let answer = qmp("human-monitor-command", json!({ "command-line": line }))?;
            io::Result::Ok(answer.as_str().unwrap_or_default().to_owned())
        };
        let mut runs = Vec::new();
        for run in ram_in(&ask("info mtree -f")?) {
            // A virtio-mem may just have given a run up.
            let answer = ask(&format!("gpa2hva {:#x}", run.start))?;
            let address = answer.trim().rsplit_once(" is 0x").and_then(|(_, number)| hex(number));
            runs.extend(address.map(|address| (run, address)));
        }
        Ok(Self { runs, qemu: File::open(format!("/proc/{pid}/mem"))? })
    }

    /// QEMU's addresses of the RAM in that range.
    pub fn in_qemu(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.runs.iter().filter_map(move |(run, address)| {
            let (start, end) = (range.start.max(run.start), range.end.min(run.end));
            let in_qemu = |physical: u64| address.saturating_add(physical - run.start);
            (start < end).then(|| in_qemu(start)..in_qemu(end))
        })
    }
}

impl Memory for Physical {
    fn read(&mut self, address: u64, into: &mut [u8]) -> io::Result<()> {
        let mut rest = into;
        for part in self.in_qemu(address..address.saturating_add(rest.len() as u64)) {
            let into = rest.split_off_mut(..(part.end - part.start) as usize).unwrap_or_default();
            self.qemu.read_exact_at(into, part.start)?;
        }
        match rest.is_empty() {
            true => Ok(()),
            false => {
                Err(io::Error::other(format!("its queue names {address:#x}, which is not RAM")))
            }
        }
    }
}

/// The runs of RAM in the flat view that has the address space `memory`. Each is a line such as
/// `0000000000100000-000000001fffffff (prio 0, ram): pc.ram @0000000000100000`.
fn ram_in(views: &str) -> Vec<Range<u64>> {
    let view = views.split("FlatView #").find(|view| view.contains(" AS \"memory\","));
    let run = |line: &str| {
        let (range, rest) = line.trim().split_once(" (prio ")?;
        let (first, last) = range.split_once('-').filter(|_| rest.contains(", ram)"))?;
        Some(hex(first)?..hex(last)?.checked_add(1)?)
    };
    view.unwrap_or_default().lines().filter_map(run).collect()
}

fn hex(number: &str) -> Option<u64> {
    u64::from_str_radix(number, 16).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_ram_of_the_guests_own_view_counts() {
        let views = "FlatView #0\r\n AS \"cpu-smm-0\", root: memory\r\n  00-ff (prio 0, ram): smram\r\n\
                     FlatView #1\r\n AS \"memory\", root: system\r\n Root memory region: system\r\n\
                       00000000-0009ffff (prio 0, ram): pc.ram KVM\r\n\
                       000a0000-000bffff (prio 1, i/o): vga-lowmem\r\n\
                       000c0000-000c3fff (prio 0, rom): pc.ram @00000000000c0000\r\n\
                       00100000-1fffffff (prio 0, ram): pc.ram @0000000000100000\r\n";
        assert_eq!(ram_in(views), [0..0xa_0000, 0x10_0000..0x2000_0000]);
    }

    #[test]
    fn a_buffer_may_lie_in_two_regions() {
        let runs = vec![(0..0x2000, 0x50_000), (0x2000..0x4000, 0x10_000)];
        let physical = Physical { runs, qemu: tempfile::tempfile().unwrap() };
        assert!(physical.in_qemu(0x1800..0x9000).eq([0x51_800..0x52_000, 0x10_000..0x12_000]));
    }
}
