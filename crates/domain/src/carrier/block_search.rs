//! Finds the addresses of RAM blocks in a QEMU whose monitor does not tell them, as before 8.0, or cannot be asked.
//!
//! Each block has a `struct RAMBlock` in QEMU's heap. Its address lies just before three
//! numbers and its name:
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

const PAGE_BYTES: u64 = 4096;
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

/// Where a block is in its QEMU.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Found {
    pub address: u64,
    pub bytes: u64,
}

/// A block's name, and its numbers if those are known.
type Pattern<'a> = (&'a str, Option<[u64; 3]>);

/// The address of each block in that process.
pub fn find_addresses(pid: i32, blocks: &[Wanted<'_>]) -> io::Result<Vec<u64>> {
    let patterns = Vec::from_iter(blocks.iter().map(|it| (it.name, Some(it.numbers))));
    Ok(search_heap(pid, &patterns)?.into_iter().map(|it| it.address).collect())
}

/// Finds blocks that cannot be resized, of which only the names are known.
pub fn find_by_name<'a>(pid: i32, names: impl Iterator<Item = &'a str>) -> io::Result<Vec<Found>> {
    search_heap(pid, &Vec::from_iter(names.map(|it| (it, None))))
}

fn search_heap(pid: i32, blocks: &[Pattern<'_>]) -> io::Result<Vec<Found>> {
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

/// The block whose struct this is, if it fits the pattern.
fn block_at(place: &[u8], (name, numbers): Pattern<'_>) -> Option<Found> {
    place[NAME_OFFSET..].strip_prefix(name.as_bytes()).filter(|rest| rest.starts_with(b"\0"))?;
    let (words, _) = place.as_chunks();
    let [address, cache, offset, used, most, resized] =
        std::array::from_fn(|index| u64::from_ne_bytes(words[index]));
    let is_pages = |it: &u64| *it != 0 && it.is_multiple_of(PAGE_BYTES);
    let fits = match numbers {
        Some(numbers) => numbers == [offset, used, most],
        None => [address, used].iter().all(is_pages) && (cache, resized, used) == (0, 0, most),
    };
    fits.then_some(Found { address, bytes: used })
}

fn search(memory: &File, heap: Range<u64>, blocks: &[Pattern<'_>]) -> io::Result<Vec<Found>> {
    let mut found = vec![BTreeSet::new(); blocks.len()];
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
            for (block, found) in blocks.iter().zip(&mut found) {
                found.extend(block_at(place, *block));
            }
        }
    }
    let only = |((name, _), found): (&Pattern<'_>, BTreeSet<Found>)| match Vec::from_iter(found)[..]
    {
        [block] => Ok(block),
        ref all => {
            Err(io::Error::other(format!("{} addresses were found for `{name}`", all.len())))
        }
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
        let found =
            search(&heap, 0..bytes, &[(BLOCK.name, Some(BLOCK.numbers)), (BLOCK.name, None)])?;
        assert_eq!(found[0], found[1], "its name alone finds it too");
        Ok(vec![found[0].address])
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
