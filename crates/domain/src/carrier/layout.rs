//! Where a domain's QEMU keeps its RAM blocks.

use std::path::Path;

use decant_libvirt::{Connection, Domain, Error};
use serde_json::json;

use crate::carrier::device_stream::Sizes;
use decant_vmm::Region;

/// The agent keeps a copy of the small blocks, and their sizes are QEMU's word. This is room for
/// the most video memory that a destination takes, and for the rest.
const MAX_SMALL_BYTES: u64 = 320 << 20;

/// One of QEMU's RAM blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Block {
    /// With the most bytes that it may grow to.
    region: Region,
    /// ACPI tables are rebuilt when the guest is reset, and may then change in size.
    used_bytes: u64,
}

/// A source's blocks, sorted by name.
pub struct Layout {
    /// Guest RAM, which the engine moves.
    pub regions: Vec<Region>,
    /// ROMs, flash, video memory and ACPI tables, which go with the device state.
    pub small_blocks: Vec<Region>,
    /// How much of each of those is in use.
    pub sizes: Sizes,
}

impl Layout {
    pub fn query(connection: &mut Connection, domain: &Domain) -> Result<Self, Error> {
        let backends = connection.qmp(domain, "query-memdev", json!({}))?;
        let backends = backends.as_array().map_or(&[][..], Vec::as_slice);
        let reply = connection.qmp(domain, "x-query-ramblock", json!({}))?;
        let blocks = reply["human-readable-text"].as_str().and_then(parse_table);
        let blocks =
            blocks.ok_or_else(|| Error::Monitor("its RAM blocks cannot be told".into()))?;
        let (regions, small): (Vec<_>, Vec<_>) = (blocks.into_iter())
            .partition(|block| backends.iter().any(|it| it["id"] == *block.region.name));
        if regions.is_empty() || regions.len() != backends.len() {
            return Err(Error::Monitor("its RAM blocks do not match its memory backends".into()));
        }
        let sizes = small.iter().map(|it| (it.region.name.clone(), it.used_bytes)).collect();
        let [regions, small_blocks] =
            [regions, small].map(|blocks| blocks.into_iter().map(|it| it.region).collect());
        Ok(Self { regions, small_blocks, sizes })
    }
}

/// Refuses small blocks that are not small.
pub fn check_small(blocks: &[Region]) -> Result<(), String> {
    match blocks.iter().fold(0, |sum, it| it.bytes.saturating_add(sum)) <= MAX_SMALL_BYTES {
        true => Ok(()),
        false => Err(format!("its ROMs and video memory take over {} MiB", MAX_SMALL_BYTES >> 20)),
    }
}

/// After a heading, each line is `NAME 4 KiB OFFSET USED TOTAL ADDRESS rw`. A block with no name
/// does not migrate.
fn parse_table(table: &str) -> Option<Vec<Block>> {
    let mut blocks = Vec::new();
    for line in table.lines().skip(1).filter(|line| !line.trim().is_empty()) {
        let words: Vec<_> = line.split_whitespace().collect();
        let (name, [_, _, _, used, total, address, _]) = words.split_last_chunk()?;
        let number = |word: &str| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok();
        let (name, used_bytes) = (name.join(" "), number(used)?);
        let region = Region { name, address: number(address)?, bytes: number(total)? };
        if region.name.len() > u8::MAX.into() || used_bytes > region.bytes {
            return None;
        }
        blocks.extend((!region.name.is_empty()).then_some(Block { region, used_bytes }));
    }
    blocks.sort_by(|a, b| a.region.name.cmp(&b.region.name));
    Some(blocks)
}

/// Finds a region in the `/proc/PID/maps` of a destination, whose monitor libvirt keeps to itself.
pub fn find_region(maps: &str, name: &str) -> Option<Region> {
    // libvirt names a file after its device, so `memdimm0` is in `dimm0`. On hugetlbfs QEMU names it.
    let is_its_file = |file: &str| {
        file == name.strip_prefix("mem").unwrap_or(name)
            || file.starts_with(&format!("qemu_back_mem.{name}."))
    };
    maps.lines().find_map(|line| {
        let (range, path) = line.split_once(" rw-s 00000000 ")?;
        Path::new(path).file_name()?.to_str().filter(|file| is_its_file(file))?;
        let (start, end) = range.split_once('-')?;
        let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).ok());
        Some(Region { name: name.into(), address: start?, bytes: end? - start? })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn l18_qemu_cannot_choose_how_much_the_agent_copies() {
        let check = |sizes: [u64; 2]| {
            check_small(&sizes.map(|bytes| Region { name: "vga".into(), address: 0, bytes }))
        };
        check([256 << 20, 4 << 20]).unwrap();
        check([256 << 20, 256 << 20]).unwrap_err();
        check([u64::MAX, 1]).unwrap_err();
    }

    #[test]
    fn blocks_are_sorted_and_nameless_ones_left_out() {
        let table = "  Block Name PSize Offset Used Total HVA  RO\n\
                     pc.ram    4 KiB  0x0 0x4000 0x4000 0x7f000000  rw\n\
                               4 KiB  0x8000 0x1000 0x1000 0x7d000000  rw\n\
                     /rom@etc/acpi/tables  4 KiB  0x4000 0x1000 0x2000 0x7e000000  ro\n";
        let blocks = parse_table(table).unwrap();
        let shown = blocks.iter().map(|it| (&*it.region.name, it.used_bytes, it.region.bytes));
        assert!(shown.eq([("/rom@etc/acpi/tables", 0x1000, 0x2000), ("pc.ram", 0x4000, 0x4000)]));
        assert_eq!(
            parse_table("Block Name PSize Offset Used Total\npc.ram 4 KiB 0x0 0x1 0x1"),
            None
        );
    }

    #[test]
    fn a_region_is_found_by_its_whole_file_name() {
        let maps = "1000-2000 rw-s 00000000 00:3a 7    /ram/1-my web/dimm10\n\
                    3000-5000 rw-s 00000000 00:3a 8    /ram/1-my web/dimm1\n\
                    6000-7000 rw-s 00000000 00:3b 9    /huge/qemu_back_mem.pc.ram.Ab3 (deleted)\n";
        let find = |name| find_region(maps, name).map(|it| (it.address, it.bytes));
        assert_eq!(find("memdimm1"), Some((0x3000, 0x2000)));
        assert_eq!(find("pc.ram"), Some((0x6000, 0x1000)));
        assert_eq!(find("ram-node0"), None);
    }
}
