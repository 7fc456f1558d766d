//! Finds the addresses of RAM blocks in a QEMU before 8.0, whose monitor does not tell them.
//!
//! Each block has a `struct RAMBlock` in QEMU's heap. Its name and three numbers are known, and its
//! address lies just before those:
//!
//! ```text
//! 0 host | 8 colo_cache | 16 offset | 24 used_length | 32 max_length | 40 resized | 48 flags | 52 idstr
//! ```
//!
//! Guest RAM is mapped apart from the heap, but a guest can get its own bytes into the heap, as a
//! packet or a disk's data. So two structs that disagree give no address at all.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

const NUMBERS: Range<usize> = 16..40;
const NAME_OFFSET: usize = 52;
const STRUCT_BYTES: usize = NAME_OFFSET + 256;
const ALIGNMENT: usize = 8;

const CHUNK_BYTES: usize = 1 << 20;

/// What the monitor says of a block.
pub struct Wanted<'a> {
    pub name: &'a str,
    /// Its offset, used length and greatest length.
    pub numbers: [u64; 3],
}

/// The address of each block in that process.
pub fn find_addresses(pid: i32, blocks: &[Wanted<'_>]) -> io::Result<Vec<u64>> {
    let maps = fs::read(format!("/proc/{pid}/maps"))?;
    let maps = String::from_utf8_lossy(&maps);
    let heap = maps.lines().filter(|line| line.ends_with(" [heap]")).filter_map(|line| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
    });
    // The kernel may show it as several mappings, which adjoin.
    let heap = heap.reduce(|first, last| first.start..last.end).unwrap_or_default();
    search(&File::open(format!("/proc/{pid}/mem"))?, heap, blocks)
}

fn search(memory: &File, heap: Range<u64>, blocks: &[Wanted<'_>]) -> io::Result<Vec<u64>> {
    let patterns = blocks.iter().map(|it| {
        (it.numbers.map(u64::to_ne_bytes).concat(), [it.name.as_bytes(), b"\0"].concat())
    });
    let (patterns, mut found) = (Vec::from_iter(patterns), vec![BTreeSet::new(); blocks.len()]);
    let mut chunk = vec![0; CHUNK_BYTES + STRUCT_BYTES];
    for start in heap.clone().step_by(CHUNK_BYTES) {
        let length = chunk.len().min((heap.end - start) as usize);
        let length = match memory.read_at(&mut chunk[..length], start) {
            // The heap has shrunk, which frees no live struct.
            Err(error) if error.raw_os_error() == Some(libc::EIO) => break,
            read => read?,
        };
        let places = chunk[..length].windows(STRUCT_BYTES).step_by(ALIGNMENT);
        for place in places.filter(|it| it[NAME_OFFSET] != 0) {
            for ((numbers, name), found) in patterns.iter().zip(&mut found) {
                if place[NUMBERS] == **numbers && place[NAME_OFFSET..].starts_with(name) {
                    found.extend(place.first_chunk().copied().map(u64::from_ne_bytes));
                }
            }
        }
    }
    let only = |(block, found): (&Wanted<'_>, BTreeSet<u64>)| match Vec::from_iter(found)[..] {
        [address] => Ok(address),
        ref all => Err(io::Error::other(format!(
            "{} addresses were found for `{}`",
            all.len(),
            block.name
        ))),
    };
    blocks.iter().zip(found).map(only).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: Wanted<'_> = Wanted { name: "pc.ram", numbers: [0, 1 << 30, 1 << 30] };

    /// Searches a heap that has a struct with that name and address at each place.
    fn search_among(structs: &[(usize, &str, u64)]) -> io::Result<Vec<u64>> {
        let (heap, bytes) = (tempfile::tempfile()?, 2 * CHUNK_BYTES as u64);
        heap.set_len(bytes)?;
        for &(place, name, address) in structs {
            let [offset, used, total] = BLOCK.numbers;
            let numbers = [address, 0, offset, used, total].map(u64::to_ne_bytes).concat();
            heap.write_all_at(&numbers, place as u64)?;
            heap.write_all_at(name.as_bytes(), (place + NAME_OFFSET) as u64)?;
        }
        search(&heap, 0..bytes, &[BLOCK])
    }

    #[test]
    fn a_block_is_found_by_its_whole_name_even_across_two_chunks() {
        let found = search_among(&[(64, "pc.ram2", 0x5000), (CHUNK_BYTES - 24, "pc.ram", 0x7000)]);
        assert_eq!(found.unwrap(), [0x7000]);
    }

    #[test]
    fn a_block_that_is_missing_or_forged_has_no_address() {
        search_among(&[]).unwrap_err();
        search_among(&[(64, "pc.ram", 0x5000), (4096, "pc.ram", 0x7000)]).unwrap_err();
    }
}
