//! Where a domain's QEMU keeps its RAM blocks.

use std::io;
use std::path::Path;

use decant_libvirt::{Connection, Domain, Error};
use serde_json::json;

use crate::carrier::block_search::{self, Wanted};
use crate::carrier::device_stream::Sizes;
use crate::find_qemu;
use decant_vmm::Region;

/// The agent keeps a copy of the small blocks, and their sizes are QEMU's word. This is room for
/// the most video memory that a destination takes, and for the rest.
const MAX_SMALL_BYTES: u64 = 320 << 20;

/// One of QEMU's RAM blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Block {
    /// With the most bytes that it may grow to. Its address is 0 if the monitor does not tell.
    region: Region,
    /// Among all of QEMU's blocks.
    offset: u64,
    /// ACPI tables are rebuilt when the guest is reset, and may then change in size.
    used_bytes: u64,
    is_on_1g_pages: bool,
}

/// A source's blocks, sorted by name.
pub struct Layout {
    /// Guest RAM, which the engine moves.
    pub regions: Vec<Region>,
    /// ROMs, flash, video memory and ACPI tables, which go with the device state.
    pub small_blocks: Vec<Region>,
    /// How much of each of those is in use.
    pub sizes: Sizes,
    /// Whether any of the guest's RAM is on pages of 1 GiB.
    pub has_1g_pages: bool,
}

impl Layout {
    pub fn query(connection: &mut Connection, domain: &Domain) -> Result<Self, Error> {
        let [mut regions, mut small] = query_blocks(connection, domain)?;
        fill_in_addresses(domain, regions.iter_mut().chain(&mut small))
            .map_err(|error| Error::Monitor(format!("its RAM blocks cannot be found: {error}")))?;
        let (sizes, has_1g_pages) =
            (sizes_of(&small), regions.iter().any(|block| block.is_on_1g_pages));
        let [regions, small_blocks] =
            [regions, small].map(|blocks| blocks.into_iter().map(|it| it.region).collect());
        Ok(Self { regions, small_blocks, sizes, has_1g_pages })
    }
}

/// [`Layout::sizes`] alone, which needs no search and so is quick enough for the pause.
pub fn query_sizes(connection: &mut Connection, domain: &Domain) -> Result<Sizes, Error> {
    query_blocks(connection, domain).map(|[_, small]| sizes_of(&small))
}

/// The small block of that name, and no other.
pub fn find_small_block(
    connection: &mut Connection,
    domain: &Domain,
    name: &str,
) -> Result<Region, Error> {
    let missing =
        |why: String| Error::Monitor(format!("its block `{name}` cannot be found: {why}"));
    let block = query_table(connection, domain)?.into_iter().find(|it| it.region.name == name);
    let mut block = block.ok_or_else(|| missing("it is not listed".into()))?;
    fill_in_addresses(domain, [&mut block].into_iter()).map_err(|it| missing(it.to_string()))?;
    Ok(block.region)
}

/// The blocks of any kind, by the names that they have in QEMU's stream.
pub fn find_all_blocks(connection: &mut Connection, domain: &Domain) -> Result<Vec<Region>, Error> {
    let mut blocks = query_table(connection, domain)?;
    fill_in_addresses(domain, blocks.iter_mut())
        .map_err(|error| Error::Monitor(format!("its RAM blocks cannot be found: {error}")))?;
    Ok(blocks.into_iter().map(|block| block.region).collect())
}

fn query_table(connection: &mut Connection, domain: &Domain) -> Result<Vec<Block>, Error> {
    let reply = connection.qmp(domain, "x-query-ramblock", json!({}))?;
    let table = reply["human-readable-text"].as_str().and_then(parse_table);
    table.ok_or_else(|| Error::Monitor("its RAM blocks cannot be told".into()))
}

fn sizes_of(blocks: &[Block]) -> Sizes {
    blocks.iter().map(|it| (it.region.name.clone(), it.used_bytes)).collect()
}

/// The blocks of guest RAM, and the small ones.
fn query_blocks(connection: &mut Connection, domain: &Domain) -> Result<[Vec<Block>; 2], Error> {
    let backends = connection.qmp(domain, "query-memdev", json!({}))?;
    let backends = backends.as_array().map_or(&[][..], Vec::as_slice);
    let blocks = query_table(connection, domain)?;
    let (regions, small): (Vec<_>, Vec<_>) = (blocks.into_iter())
        .partition(|block| backends.iter().any(|it| it["id"] == *backend_of(&block.region.name)));
    if regions.is_empty() || regions.len() != backends.len() {
        return Err(Error::Monitor("its RAM blocks do not match its memory backends".into()));
    }
    Ok([regions, small])
}

/// The id of the memory backend that a block would be of. A virtio-mem's has its device's path before that.
/// An old machine type's `/objects/ID` is of none, since a destination's other backend may be named otherwise.
fn backend_of(block: &str) -> &str {
    block.rsplit_once('/').filter(|(path, _)| *path != "/objects").map_or(block, |(_, id)| id)
}

fn fill_in_addresses<'a>(
    domain: &Domain,
    blocks: impl Iterator<Item = &'a mut Block>,
) -> io::Result<()> {
    let untold = Vec::from_iter(blocks.filter(|it| it.region.address == 0));
    if untold.is_empty() {
        return Ok(());
    }
    let wanted = untold.iter().map(|it| Wanted {
        name: &it.region.name,
        numbers: [it.offset, it.used_bytes, it.region.bytes],
    });
    let qemu = find_qemu(domain)?.ok_or(io::ErrorKind::NotFound)?;
    let addresses = block_search::find_addresses(qemu.pid(), &Vec::from_iter(wanted))?;
    untold.into_iter().zip(addresses).for_each(|(block, address)| block.region.address = address);
    Ok(())
}

/// Refuses small blocks that are not small.
pub fn check_small(blocks: &[Region]) -> Result<(), String> {
    match blocks.iter().fold(0, |sum, it| it.bytes.saturating_add(sum)) <= MAX_SMALL_BYTES {
        true => Ok(()),
        false => Err(format!("its ROMs and video memory take over {} MiB", MAX_SMALL_BYTES >> 20)),
    }
}

/// After a heading, each line is `NAME 4 KiB OFFSET USED TOTAL`, and from QEMU 8.0 on `ADDRESS rw`
/// too. A block with no name does not migrate.
fn parse_table(table: &str) -> Option<Vec<Block>> {
    let (mut blocks, mut lines) = (Vec::new(), table.lines());
    let has_addresses = lines.next()?.contains("HVA");
    for line in lines.filter(|line| !line.trim().is_empty()) {
        let mut words: Vec<_> = line.split_whitespace().collect();
        if !has_addresses {
            words.extend(["0x0", "rw"]);
        }
        let (name, [_, page_unit, offset, used, total, address, _]) = words.split_last_chunk()?;
        let is_on_1g_pages = *page_unit == "GiB";
        let number = |word: &str| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok();
        let (name, offset, used_bytes) = (name.join(" "), number(offset)?, number(used)?);
        let region = Region { name, address: number(address)?, bytes: number(total)? };
        if region.name.len() > u8::MAX.into() || used_bytes > region.bytes {
            return None;
        }
        blocks.extend((!region.name.is_empty()).then_some(Block {
            region,
            offset,
            used_bytes,
            is_on_1g_pages,
        }));
    }
    blocks.sort_by(|a, b| a.region.name.cmp(&b.region.name));
    Some(blocks)
}

/// Finds a region in the `/proc/PID/maps` of a destination, whose monitor libvirt keeps to itself.
pub fn find_region(maps: &str, name: &str) -> Option<Region> {
    // libvirt names a file after its device, so `memdimm0` is in `dimm0`. On hugetlbfs QEMU names it.
    let id = backend_of(name);
    let is_its_file = |file: &str| {
        file == id.strip_prefix("mem").unwrap_or(id)
            || file.starts_with(&format!("qemu_back_mem.{id}."))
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
        assert_eq!(parse_table("Block Name HVA RO\npc.ram 4 KiB 0x0 0x1 0x1"), None);
    }

    #[test]
    fn a_table_may_lack_the_addresses() {
        let blocks = parse_table("Block Name PSize Offset Used Total\npc.ram 1 GiB 0x3 0x1 0x2");
        let region = Region { name: "pc.ram".into(), address: 0, bytes: 2 };
        assert_eq!(
            blocks,
            Some(vec![Block { region, offset: 3, used_bytes: 1, is_on_1g_pages: true }])
        );
    }

    #[test]
    fn a_region_is_found_by_its_whole_file_name() {
        let maps = "1000-2000 rw-s 00000000 00:3a 7    /ram/1-my web/dimm10\n\
                    3000-5000 rw-s 00000000 00:3a 8    /ram/1-my web/dimm1\n\
                    6000-7000 rw-s 00000000 00:3b 9    /huge/qemu_back_mem.pc.ram.Ab3 (deleted)\n";
        let find = |name| find_region(maps, name).map(|it| (it.address, it.bytes));
        assert_eq!(find("memdimm1"), Some((0x3000, 0x2000)));
        assert_eq!(find("0000:00:02.0:00.0/memdimm10"), Some((0x1000, 0x1000)));
        assert_eq!(find("pc.ram"), Some((0x6000, 0x1000)));
        assert_eq!(find("ram-node0"), None);
    }
}
