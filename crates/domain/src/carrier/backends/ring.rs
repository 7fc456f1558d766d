//! Reads a split virtqueue in a guest's RAM, as section 2.7 of the virtio specification lays it out.
//!
//! The guest writes all that is read here, so each walk has a bound.

use std::io;
use std::ops::Range;

const NEXT: u16 = 1;
const WRITE: u16 = 2;
const INDIRECT: u16 = 4;

const DESCRIPTOR_BYTES: u64 = 16;
const USED_ELEMENT_BYTES: u64 = 8;

/// Each ring begins with its flags and its index.
const INDEX_OFFSET: u64 = 2;
const HEAD_BYTES: u64 = 4;

/// Twice the most that a queue or an indirect table of QEMU's has.
const MAX_CHAIN: usize = 2048;

/// A guest's RAM, by physical addresses.
pub trait Memory {
    fn read(&mut self, address: u64, into: &mut [u8]) -> io::Result<()>;

    fn array<const N: usize>(&mut self, address: u64) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.read(address, &mut bytes).map(|()| bytes)
    }
}

/// Where a queue is.
#[derive(Clone, Copy, Debug)]
pub struct Ring {
    pub entries: u16,
    pub descriptors: u64,
    pub available: u64,
    pub used: u64,
}

impl Ring {
    /// How many requests the guest has made, modulo 2^16.
    pub fn made(&self, memory: &mut impl Memory) -> io::Result<u16> {
        memory.array(self.available.saturating_add(INDEX_OFFSET)).map(u16::from_le_bytes)
    }

    /// How many of them the device has completed.
    pub fn completed(&self, memory: &mut impl Memory) -> io::Result<u16> {
        memory.array(self.used.saturating_add(INDEX_OFFSET)).map(u16::from_le_bytes)
    }

    /// All that the device may have written for `count` completions, from the `first` on: each request's
    /// writable buffers, and the used ring. The guest must not have run since.
    pub fn written_by(
        &self,
        memory: &mut impl Memory,
        first: u16,
        count: u16,
    ) -> io::Result<Vec<Range<u64>>> {
        if count > self.entries {
            return Err(broken("has more requests than entries"));
        }
        let element =
            |slot: u16| self.used.saturating_add(HEAD_BYTES + u64::from(slot) * USED_ELEMENT_BYTES);
        // The index by which the device asks for a kick follows the last element.
        let used_ring = self.used..element(self.entries).saturating_add(2);
        let mut written = vec![used_ring];
        for number in 0..count {
            let head = u32::from_le_bytes(
                memory.array(element(first.wrapping_add(number) % self.entries))?,
            );
            self.walk(memory, head, &mut written)?;
        }
        Ok(written)
    }

    fn walk(
        &self,
        memory: &mut impl Memory,
        head: u32,
        written: &mut Vec<Range<u64>>,
    ) -> io::Result<()> {
        let (mut table, mut index) = (self.descriptors, u64::from(head));
        for _ in 0..MAX_CHAIN {
            let descriptor =
                u128::from_le_bytes(memory.array(table.saturating_add(index * DESCRIPTOR_BYTES))?);
            let (address, bytes) = (descriptor as u64, (descriptor >> 64) as u32);
            let (flags, next) = ((descriptor >> 96) as u16, (descriptor >> 112) as u16);
            if flags & INDIRECT != 0 {
                (table, index) = (address, 0);
                continue;
            }
            written.extend(
                (flags & WRITE != 0).then(|| address..address.saturating_add(bytes.into())),
            );
            if flags & NEXT == 0 {
                return Ok(());
            }
            index = next.into();
        }
        Err(broken("has a request with no end"))
    }
}

fn broken(what: &str) -> io::Error {
    io::Error::other(format!("its queue {what}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const RING: Ring = Ring { entries: 4, descriptors: 0, available: 0x100, used: 0x200 };

    /// Its address, length, flags and next.
    type Descriptor = (u64, u32, u16, u16);

    impl Memory for Vec<u8> {
        fn read(&mut self, address: u64, into: &mut [u8]) -> io::Result<()> {
            let rest = self.get(address as usize..).and_then(|rest| rest.get(..into.len()));
            rest.map(|bytes| into.copy_from_slice(bytes)).ok_or(io::ErrorKind::UnexpectedEof.into())
        }
    }

    /// RAM with those descriptors, each at its address, and those heads in the used ring.
    fn ram(descriptors: &[(usize, Descriptor)], heads: [u8; 4]) -> Vec<u8> {
        let mut ram = vec![0; 0x400];
        for &(at, (address, bytes, flags, next)) in descriptors {
            let fields = [
                &address.to_le_bytes()[..],
                &bytes.to_le_bytes(),
                &flags.to_le_bytes(),
                &next.to_le_bytes(),
            ];
            ram[at..at + 16].copy_from_slice(&fields.concat());
        }
        (0..4).for_each(|slot| ram[0x204 + 8 * slot] = heads[slot]);
        ram
    }

    #[test]
    fn late_requests_are_followed_through_chains_and_tables_and_round_the_ring() {
        let mut ram = ram(
            &[
                (0x00, (0x1000, 16, NEXT, 2)),
                (0x20, (0x2000, 512, WRITE, 0)),
                (0x10, (0x300, 32, INDIRECT, 0)),
                (0x300, (0x3000, 4096, WRITE | NEXT, 1)),
                (0x310, (0x5000, 1, WRITE, 0)),
                (0x30, (0x9000, 1, WRITE, 0)),
            ],
            [1, 3, 3, 0],
        );
        let written = RING.written_by(&mut ram, u16::MAX, 2).unwrap();
        assert_eq!(written, [0x200..0x226, 0x2000..0x2200, 0x3000..0x4000, 0x5000..0x5001]);
    }

    #[test]
    fn a_guest_cannot_make_the_walk_endless() {
        for descriptor in [(0, 1, NEXT, 0), (0, 16, INDIRECT, 0), (u64::MAX, 16, INDIRECT, 0)] {
            RING.written_by(&mut ram(&[(0, descriptor)], [0; 4]), 0, 1).unwrap_err();
        }
        RING.written_by(&mut ram(&[], [0; 4]), 0, 5).unwrap_err();
    }
}
