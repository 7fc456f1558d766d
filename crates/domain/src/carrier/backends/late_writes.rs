//! Brings what [late requests](super) have written to the destination, after QEMU's stream has sent its last page.
//!
//! The bytes go before the handover's state, and are in the destination's RAM before the commit:
//!
//! ```text
//! MAGIC | each piece's place, as JSON | \n | the pieces | the rest of the state
//! ```

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use decant_vmm::Region;
use serde::{Deserialize, Serialize};

use crate::carrier::block_search;

/// In a destination's cookie. To libvirt it is a comment.
const WELCOME: &str = "<!--decant:late-writes-->";

/// Any other state of a stream begins with libvirt's XML.
const MAGIC: &[u8] = b"decant:late-writes ";

/// The guest chooses its buffers, and is paused while they are sent.
const MAX_BYTES: u64 = 128 << 20;

/// Where some bytes belong.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Place {
    /// QEMU's name for the RAM block.
    block: String,
    offset: u64,
    bytes: usize,
}

/// What a source has sent.
#[derive(Debug, Default, PartialEq)]
pub struct LateWrites<'a>(Vec<(Place, &'a [u8])>);

/// Prepare's cookie, with the word that this host takes them.
pub fn welcome(cookie: &str) -> String {
    format!("{}{WELCOME}\0", cookie.trim_end_matches('\0'))
}

pub fn is_welcome(cookie: &str) -> bool {
    cookie.contains(WELCOME)
}

/// On a source: what is to go before the state, if those addresses of a QEMU's `memory` have been `written`.
pub fn pack(memory: &File, blocks: &[Region], written: &[Range<u64>]) -> io::Result<Vec<u8>> {
    if written.iter().map(|range| range.end - range.start).fold(0, u64::saturating_add) > MAX_BYTES
    {
        let mib = MAX_BYTES >> 20;
        return Err(io::Error::other(format!(
            "its disks were reading over {mib} MiB at the pause"
        )));
    }
    let (mut places, mut pieces) = (Vec::new(), Vec::new());
    for Range { start, end } in written.iter().cloned() {
        let has_it = |block: &&Region| block.address <= start && end - block.address <= block.bytes;
        let block = blocks.iter().find(has_it).ok_or_else(outside)?;
        let (at, bytes) = (pieces.len(), (end - start) as usize);
        pieces.resize(at + bytes, 0);
        memory.read_exact_at(&mut pieces[at..], start)?;
        places.push(Place { block: block.name.clone(), offset: start - block.address, bytes });
    }
    Ok([MAGIC, &serde_json::to_vec(&places)?, b"\n", &pieces].concat())
}

impl<'a> LateWrites<'a> {
    /// On a destination: takes what [`pack`] gave, if anything, off the start of a stream's `state`.
    pub fn take_from(state: &mut &'a [u8]) -> io::Result<Self> {
        let Some(rest) = state.strip_prefix(MAGIC) else { return Ok(Self::default()) };
        let end =
            rest.iter().position(|byte| *byte == b'\n').ok_or(io::ErrorKind::UnexpectedEof)?;
        *state = &rest[end + 1..];
        let with_piece = |place: Place| {
            let piece = state.split_off(..place.bytes).ok_or(io::ErrorKind::UnexpectedEof)?;
            Ok((place, piece))
        };
        let places: Vec<Place> = serde_json::from_slice(&rest[..end])?;
        places.into_iter().map(with_piece).collect::<io::Result<_>>().map(Self)
    }

    /// Writes them into the QEMU `pid`, which has loaded all of the stream. libvirt still keeps its monitor.
    pub fn load(&self, pid: i32) -> io::Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let names = BTreeSet::from_iter(self.0.iter().map(|(place, _)| &*place.block));
        let found = block_search::find_by_name(pid, names.iter().copied())?;
        let maps = fs::read(format!("/proc/{pid}/maps"))?;
        let blocks = names.into_iter().zip(found).map(|(name, block)| Region {
            name: name.into(),
            address: block.address,
            bytes: block.bytes,
        });
        let memory = File::options().write(true).open(format!("/proc/{pid}/mem"))?;
        self.write(&memory, &Vec::from_iter(blocks), &String::from_utf8_lossy(&maps))
    }

    fn write(&self, memory: &File, blocks: &[Region], maps: &str) -> io::Result<()> {
        // The source has chosen the names, and its guest could have forged a block in the heap.
        let blocks = Vec::from_iter(blocks.iter().filter(|block| is_shared_file(maps, block)));
        self.0.iter().try_for_each(|(place, piece)| {
            let end = place.offset.saturating_add(piece.len() as u64);
            let block = blocks.iter().find(|block| block.name == place.block && end <= block.bytes);
            memory.write_all_at(piece, block.ok_or_else(outside)?.address + place.offset)
        })
    }
}

/// Whether a block is all of a shared mapping of a file, as any is that a backend can write to.
fn is_shared_file(maps: &str, Region { address, bytes, .. }: &Region) -> bool {
    let start = format!("{address:08x}-{:08x} rw-s ", address.saturating_add(*bytes));
    maps.lines().any(|line| line.starts_with(&start) && !line.contains(" anon_inode:"))
}

fn outside() -> io::Error {
    io::Error::other("a request of a vhost-user disk has written outside the guest's shared RAM")
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAPS: &str = "00000100-00000110 rw-s 00000000 00:01 7 /memfd:memory-backend-memfd\n";

    fn blocks(address: u64) -> [Region; 1] {
        [Region { name: "pc.ram".into(), address, bytes: 16 }]
    }

    fn packed(written: &[Range<u64>]) -> io::Result<Vec<u8>> {
        let source = tempfile::tempfile()?;
        source.write_all_at(b"0123\n56789abcdef!", 0x40)?;
        pack(&source, &blocks(0x40), written)
    }

    #[test]
    fn late_writes_land_in_the_same_block_and_leave_the_state_as_it_was() {
        let sent = [packed(&[0x42..0x46, 0x4f..0x50]).unwrap(), b"<cookie/>\0".into()].concat();
        let (mut state, destination) = (&sent[..], tempfile::tempfile().unwrap());
        let writes = LateWrites::take_from(&mut state).unwrap();
        assert_eq!(LateWrites::take_from(&mut state).unwrap(), LateWrites::default());
        assert_eq!(state, b"<cookie/>\0");

        writes.write(&destination, &blocks(0x100), MAPS).unwrap();
        let mut ram = [0; 16];
        destination.read_exact_at(&mut ram, 0x100).unwrap();
        assert_eq!(&ram, b"\0\x0023\n5\0\0\0\0\0\0\0\0\0f");
    }

    #[test]
    fn nothing_is_read_or_written_outside_the_guests_ram() {
        for written in [0x3f..0x41, 0x4f..0x51, 0..u64::MAX] {
            packed(&[written]).unwrap_err();
        }
        let (sent, memory) =
            (packed(&[0x40..0x41, 0x4e..0x50]).unwrap(), tempfile::tempfile().unwrap());
        LateWrites::take_from(&mut &sent[..sent.len() - 1]).unwrap_err();
        let mut writes = LateWrites::take_from(&mut &sent[..]).unwrap();
        writes.write(&memory, &blocks(0x100), &MAPS.replace("rw-s", "rw-p")).unwrap_err();
        writes.write(&memory, &blocks(0x108), MAPS).unwrap_err();
        writes.0[1].0.offset += 1;
        writes.write(&memory, &blocks(0x100), MAPS).unwrap_err();
    }
}
