//! A stream in the format of QEMU's own migration, which never mentions guest RAM.
//!
//! So neither QEMU needs `x-ignore-shared`, which libvirt cannot set on a destination, and never
//! clears on a source. All numbers are big-endian. The names are those of QEMU's `migration/savevm.c`,
//! `migration/ram.c` and `migration/block-dirty-bitmap.c`.
//!
//! The destination writes the head as soon as its QEMU waits. Only the tail is sent in the pause.
//!
//! ```text
//! head   "QEVM" 3 | machine type | open the return path
//!        section "ram": each small block's size, and all its pages as zeros | ping
//! tail   section "ram": the sizes again, and the pages that are not zero
//!        section "dirty-bitmap": those of the disks that were copied, if they have any
//!        the devices' sections, as `xen-save-devices-state` wrote them | an empty description
//! ```

use std::collections::BTreeMap;
use std::io::{self, Read};

use decant_memory::{DirtyRun, PAGE_BYTES};

use crate::storage::images::bitmaps::Bitmap;

const MAGIC_AND_VERSION: &[u8] = b"QEVM\0\0\0\x03";

const SECTION_START: u8 = 0x01;
const SECTION_END: u8 = 0x03;
const VMDESCRIPTION: u8 = 0x06;
const CONFIGURATION: u8 = 0x07;
const COMMAND: u8 = 0x08;
const SECTION_FOOTER: u8 = 0x7e;
const OPEN_RETURN_PATH: u16 = 1;
const PING: u16 = 2;

/// Any id that no device's section has.
const RAM_SECTION: u32 = 0x7fff_ffff;
const RAM_VERSION: u32 = 4;

const FLAG_ZERO: u64 = 0x02;
const FLAG_MEM_SIZE: u64 = 0x04;
const FLAG_PAGE: u64 = 0x08;
const FLAG_EOS: u64 = 0x10;
const FLAG_CONTINUE: u64 = 0x20;

const BITMAP_SECTION: u32 = RAM_SECTION - 1;
const BITMAP_VERSION: u32 = 1;

const BITMAP_EOS: u8 = 0x01;
/// The node's name and the bitmap's follow. They hold for the records after this one too.
const BITMAP_NAMES: u8 = 0x0c;
const BITMAP_START: u8 = 0x10;
const BITMAP_COMPLETE: u8 = 0x20;
const BITMAP_BITS: u8 = 0x40;
const START_PERSISTENT: u8 = 0x02;

const SECTOR_BYTES: u64 = 512;

/// The most bytes of a bitmap in one record, and the most sectors that they may stand for.
const MAX_BITMAP_RECORD: (u64, u64) = (1024, 1 << 31);

/// Far more than any ROM or video memory that is tested.
const MAX_BLOCK_BYTES: u64 = 256 << 20;
const MAX_BLOCKS: usize = 256;

/// On the return path: the load has ended.
const SHUT: u16 = 1;
/// On the return path: all that came before a ping is loaded.
const PONG: u16 = 2;

/// The bytes that each small block uses, by name.
pub type Sizes = BTreeMap<String, u64>;

/// The agent's copy of the small blocks: each page that is not zero, by its block and offset.
#[derive(Default)]
pub struct SmallPages(BTreeMap<(usize, u64), Vec<u8>>);

impl SmallPages {
    pub fn update(&mut self, runs: Vec<DirtyRun>) {
        for run in runs {
            for (offset, page) in
                (run.offset..).step_by(PAGE_BYTES).zip(run.contents.chunks(PAGE_BYTES))
            {
                match page == [0; PAGE_BYTES] {
                    true => self.0.remove(&(run.block, offset)),
                    false => self.0.insert((run.block, offset), page.into()),
                };
            }
        }
    }
}

/// Whether any QEMU has such blocks. A stream has a record for each of their pages.
fn are_plausible(sizes: &Sizes) -> bool {
    let is_plausible = |(name, &bytes): (&String, &u64)| {
        name.len() <= u8::MAX.into() && bytes <= MAX_BLOCK_BYTES && bytes % PAGE_BYTES as u64 == 0
    };
    sizes.len() <= MAX_BLOCKS && sizes.iter().all(is_plausible)
}

/// `None` if no QEMU has such blocks.
pub fn head(machine: &str, sizes: &Sizes) -> Option<Vec<u8>> {
    if !are_plausible(sizes) {
        return None;
    }
    let mut stream = Stream(Vec::new());
    stream.bytes(MAGIC_AND_VERSION).u8(CONFIGURATION).text(machine);
    stream.u8(COMMAND).u16(OPEN_RETURN_PATH).u16(0);
    stream.u8(SECTION_START).u32(RAM_SECTION).name("ram").u32(0).u32(RAM_VERSION);
    stream.ram(sizes, |_, _, _| Some(None));
    stream.u8(COMMAND).u16(PING).u16(4).u32(0);
    Some(stream.0)
}

/// What follows a [`head`] that was made with the `offered` sizes. `None` if `sizes` or `devices`
/// is not what QEMU gives. Each of the `bitmaps` comes after the destination's name for its node.
pub fn tail(
    offered: &Sizes,
    sizes: &Sizes,
    pages: &SmallPages,
    bitmaps: &[(String, Bitmap)],
    devices: &[u8],
) -> Option<Vec<u8>> {
    let devices = devices.strip_prefix(MAGIC_AND_VERSION).filter(|_| are_plausible(sizes))?;
    let mut stream = Stream(Vec::with_capacity(devices.len() + (pages.0.len() + 32) * PAGE_BYTES));
    stream.u8(SECTION_END).u32(RAM_SECTION).ram(sizes, |index, name, offset| {
        let is_zeroed = offered.get(name).is_some_and(|&bytes| offset < bytes);
        let page = pages.0.get(&(index, offset)).map(Vec::as_slice);
        (page.is_some() || !is_zeroed).then_some(page)
    });
    if !bitmaps.is_empty() {
        stream
            .u8(SECTION_START)
            .u32(BITMAP_SECTION)
            .name("dirty-bitmap")
            .u32(0)
            .u32(BITMAP_VERSION);
        bitmaps.iter().for_each(|(node, bitmap)| stream.bitmap(node, bitmap));
        stream.u8(BITMAP_EOS).u8(SECTION_FOOTER).u32(BITMAP_SECTION);
    }
    stream.bytes(devices).u8(VMDESCRIPTION).text("{}");
    Some(stream.0)
}

/// Reads QEMU's return path until it says whether it has loaded the head, or next the tail.
pub fn has_loaded(mut return_path: impl Read) -> io::Result<bool> {
    loop {
        let mut header = [0; 4];
        return_path.read_exact(&mut header)?;
        let [kind, length] =
            [[header[0], header[1]], [header[2], header[3]]].map(u16::from_be_bytes);
        let mut body = vec![0; length.into()];
        return_path.read_exact(&mut body)?;
        if kind == SHUT || kind == PONG {
            return Ok(body == [0; 4]);
        }
    }
}

struct Stream(Vec<u8>);

impl Stream {
    /// The body and footer of the RAM section. `page` is given a block's index and name and an offset.
    /// It gives `None` to leave that page out, and `Some(None)` for zeros.
    fn ram<'a>(
        &mut self,
        sizes: &Sizes,
        page: impl Fn(usize, &str, u64) -> Option<Option<&'a [u8]>>,
    ) {
        self.u64(sizes.values().sum::<u64>() | FLAG_MEM_SIZE);
        for (name, &bytes) in sizes {
            self.name(name).u64(bytes);
        }
        for (index, (name, &bytes)) in sizes.iter().enumerate() {
            let offsets = (0..bytes).step_by(PAGE_BYTES);
            let pages = offsets.filter_map(|offset| Some((offset, page(index, name, offset)?)));
            for (count, (offset, page)) in pages.enumerate() {
                let (flag, contents) = page.map_or((FLAG_ZERO, &[0][..]), |page| (FLAG_PAGE, page));
                match count {
                    0 => self.u64(offset | flag).name(name),
                    _ => self.u64(offset | flag | FLAG_CONTINUE),
                };
                self.bytes(contents);
            }
        }
        self.u64(FLAG_EOS).u8(SECTION_FOOTER).u32(RAM_SECTION);
    }

    /// A new bitmap is clear, so only the records that have a bit set are written.
    fn bitmap(&mut self, node: &str, bitmap: &Bitmap) {
        let Bitmap { name, granularity, is_enabled, disk_bytes, parts } = bitmap;
        self.u8(BITMAP_START | BITMAP_NAMES).name(node).name(name);
        self.u32(*granularity).u8(START_PERSISTENT | u8::from(*is_enabled));
        let sectors_per_byte = u64::from(*granularity) * 8 / SECTOR_BYTES;
        let step = MAX_BITMAP_RECORD.0.min(MAX_BITMAP_RECORD.1 / sectors_per_byte) as usize;
        let records =
            parts.iter().flat_map(|(at, part)| (*at..).step_by(step).zip(part.chunks(step)));
        for (at, bits) in records.filter(|(_, bits)| bits.iter().any(|it| *it != 0)) {
            let first = (at as u64).saturating_mul(sectors_per_byte);
            let left = disk_bytes.div_ceil(SECTOR_BYTES).saturating_sub(first);
            let sectors = left.min(bits.len() as u64 * sectors_per_byte);
            // QEMU drops every bitmap unless a record has just the 64-bit words that its sectors need.
            let length = sectors.div_ceil(sectors_per_byte).next_multiple_of(8);
            if sectors > 0 {
                self.u8(BITMAP_BITS).u64(first).u32(sectors as u32);
                self.u64(length).bytes(&bits[..length as usize]);
            }
        }
        self.u8(BITMAP_COMPLETE);
    }

    fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.extend(bytes);
        self
    }

    fn u8(&mut self, value: u8) -> &mut Self {
        self.bytes(&[value])
    }

    fn u16(&mut self, value: u16) -> &mut Self {
        self.bytes(&value.to_be_bytes())
    }

    fn u32(&mut self, value: u32) -> &mut Self {
        self.bytes(&value.to_be_bytes())
    }

    fn u64(&mut self, value: u64) -> &mut Self {
        self.bytes(&value.to_be_bytes())
    }

    fn name(&mut self, name: &str) -> &mut Self {
        self.u8(name.len().try_into().expect("a block's name is short")).bytes(name.as_bytes())
    }

    fn text(&mut self, text: &str) -> &mut Self {
        self.u32(text.len() as u32).bytes(text.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tail_has_the_pages_that_the_head_got_wrong_or_lacks() {
        let sizes = |pages: u64| Sizes::from([("acpi".into(), pages * PAGE_BYTES as u64)]);
        let run = |page: u64, byte| DirtyRun {
            block: 0,
            offset: page * PAGE_BYTES as u64,
            contents: vec![byte; PAGE_BYTES],
        };
        let mut pages = SmallPages::default();
        pages.update(vec![run(0, 7), run(1, 8), run(9, 9)]);
        pages.update(vec![run(0, 0)]);

        let mut expected = Stream(vec![SECTION_END]);
        expected.u32(RAM_SECTION).u64(0x3000 | FLAG_MEM_SIZE).name("acpi").u64(0x3000);
        expected.u64(0x1000 | FLAG_PAGE).name("acpi").bytes(&[8; PAGE_BYTES]);
        expected.u64(0x2000 | FLAG_ZERO | FLAG_CONTINUE).u8(0);
        expected.u64(FLAG_EOS).u8(SECTION_FOOTER).u32(RAM_SECTION);
        expected.bytes(b"devices").u8(VMDESCRIPTION).text("{}");
        assert_eq!(
            tail(&sizes(2), &sizes(3), &pages, &[], b"QEVM\0\0\0\x03devices"),
            Some(expected.0)
        );
        assert_eq!(head("pc", &sizes(1 << 30)), None);
    }

    /// A QEMU that its guest has taken over is asked for the sizes again in the pause.
    #[test]
    fn a_block_that_claims_to_have_grown_huge_gets_no_tail() {
        let sizes = |bytes| Sizes::from([("/rom@acpi".into(), bytes)]);
        let tail =
            tail(&sizes(4096), &sizes(64 << 30), &SmallPages::default(), &[], MAGIC_AND_VERSION);
        assert_eq!(tail.map(|stream| stream.len()), None);
    }
}
