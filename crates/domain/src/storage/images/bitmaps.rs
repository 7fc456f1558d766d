//! Reads the persistent bitmaps of a qcow2 image, which checkpoints and incremental backups rest on.
//!
//! QEMU stores them in the image as it gives up its disks, and has no command that reads one out.
//! See its `docs/interop/qcow2.rst`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::qcow2::{DAMAGED, HEADER_BYTES, Header, bytes_in, number_in};

const EXTENSION: usize = 0x2385_2875;

/// A QEMU died with the bitmap open, so it has missed writes, and no QEMU will use it.
const IN_USE: usize = 1;
const AUTO: usize = 2;

/// In a table's entry: where the cluster of bits is. If nowhere, the lowest bit stands for them all.
const OFFSET: usize = 0x00ff_ffff_ffff_fe00;

/// The most that a move reads of all its images' bitmaps. They travel in the pause, with the devices.
pub(crate) const MAX_BYTES: usize = 128 << 20;

/// A bitmap with a bit for each `granularity` bytes of its disk, the lowest bit of a byte first.
#[derive(Debug, PartialEq, Eq)]
pub struct Bitmap {
    pub name: String,
    pub granularity: u32,
    /// Whether it goes on recording writes.
    pub is_enabled: bool,
    pub disk_bytes: u64,
    /// The parts that may have a bit set, each after its offset in the bitmap's bytes.
    pub parts: Vec<(usize, Vec<u8>)>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum BitmapError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it {0}")]
    Damaged(&'static str),
    #[error("they take over {} MiB; see `virsh checkpoint-delete`", MAX_BYTES >> 20)]
    TooLarge,
    #[error("QEMU takes in none with a name of over 255 bytes, such as `{0}`")]
    LongName(String),
}

impl From<&'static str> for BitmapError {
    fn from(why: &'static str) -> Self {
        Self::Damaged(why)
    }
}

/// The sound bitmaps of an image that no QEMU is writing. What it reads is taken from `budget`.
pub(crate) fn read(image: &File, budget: &mut usize) -> Result<Vec<Bitmap>, BitmapError> {
    let mut start = vec![0; HEADER_BYTES as usize];
    let length = image.read_at(&mut start, 0)?;
    let header = Header(&start[..length]);
    let Some(extension) = header.extension(EXTENSION)?.filter(|_| header.has_bitmaps()) else {
        return Ok(Vec::new());
    };
    // With no offset, the bytes are all ones.
    let mut read_at = |offset: usize, length: usize| {
        *budget = budget.checked_sub(length).ok_or(BitmapError::TooLarge)?;
        let mut bytes = vec![u8::MAX; length];
        if offset != 0 {
            image.read_exact_at(&mut bytes, offset as u64)?;
        }
        Ok::<_, BitmapError>(bytes)
    };
    let power_of_two = |bits, most| (9..=most).contains(&bits).then(|| 1u32 << bits).ok_or(DAMAGED);
    let cluster_bytes = power_of_two(number_in(header.0, 20, 4)?, 21)? as usize;
    let directory = read_at(number_in(extension, 16, 8)?, number_in(extension, 8, 8)?)?;
    let (mut bitmaps, mut next) = (Vec::new(), 0);
    for _ in 0..number_in(extension, 0, 4)? {
        let entry = directory.get(next..).ok_or(DAMAGED)?;
        let field = |at, length| number_in(entry, at, length);
        let (flags, name_at, name_bytes) = (field(12, 4)?, 24 + field(20, 4)?, field(18, 2)?);
        next += (name_at + name_bytes).next_multiple_of(8);
        if flags & IN_USE != 0 {
            continue;
        }
        let name = String::from_utf8_lossy(bytes_in(entry, name_at, name_bytes)?).into_owned();
        if name.len() > u8::MAX.into() {
            return Err(BitmapError::LongName(name));
        }
        let mut parts = Vec::new();
        for (index, place) in read_at(field(0, 8)?, field(8, 4)? * 8)?.chunks(8).enumerate() {
            let place = number_in(place, 0, 8)?;
            if place != 0 {
                parts.push((index * cluster_bytes, read_at(place & OFFSET, cluster_bytes)?));
            }
        }
        bitmaps.push(Bitmap {
            name,
            granularity: power_of_two(field(17, 1)?, 31)?,
            is_enabled: flags & AUTO != 0,
            disk_bytes: number_in(header.0, 24, 8)? as u64,
            parts,
        });
    }
    Ok(bitmaps)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its clusters of 512 bytes hold the header, the directory, a table and some bits.
    fn image() -> File {
        let image = tempfile::tempfile().unwrap();
        let put = |at, bytes: &[u8]| image.write_all_at(bytes, at).unwrap();
        let number = |at, value: u64| put(at, &value.to_be_bytes());
        put(0, b"QFI\xfb\0\0\0\x03");
        for (at, value) in [(16, 9), (24, 1 << 30), (88, 1), (96, 104), (120, 64), (128, 512)] {
            number(at, value);
        }
        put(104, b"\x23\x85\x28\x75\0\0\0\x18\0\0\0\x02");
        for (at, flags, name) in [(512, 3, b"broken"), (544, 2, b"monday")] {
            number(at, 1024);
            put(at + 8, &[0, 0, 0, 4, 0, 0, 0, flags, 1, 16, 0, 6]);
            put(at + 24, name);
        }
        number(1024 + 8, 1536);
        number(1024 + 24, 1);
        put(1536, &[5; 512]);
        image
    }

    #[test]
    fn a_sound_bitmap_is_read_with_its_stored_and_its_full_clusters() {
        let monday = Bitmap {
            name: "monday".into(),
            granularity: 1 << 16,
            is_enabled: true,
            disk_bytes: 1 << 30,
            parts: vec![(512, vec![5; 512]), (1536, vec![0xff; 512])],
        };
        assert_eq!(read(&image(), &mut 2048).unwrap(), [monday]);
        assert!(matches!(read(&image(), &mut 1024), Err(BitmapError::TooLarge)));
    }

    /// A guest that has taken its QEMU over chooses every byte.
    #[test]
    fn no_damage_gets_more_read_than_the_budget() {
        for (at, byte) in (0..1100).flat_map(|at| [0, 0x7f, 0xff].map(|byte| (at, byte))) {
            let image = image();
            image.write_all_at(&[byte], at).unwrap();
            let parts = read(&image, &mut 4096).into_iter().flatten().flat_map(|it| it.parts);
            assert!(parts.map(|it| it.1.len()).sum::<usize>() <= 4096, "{byte} at {at}");
        }
    }
}
