//! WideLZ's entropy coder, which handles 64 bytes at a time where Huffman's handles one.
//!
//! A *class* is a table of 2^n common values, each at the place that its own lowest n bits give. For each
//! class in turn, a mask says which of the bytes that are left belong to it, and those n bits of each
//! follow as planes. What no class takes goes as it is, so counting a sample is enough.

use super::classes::{Histogram, MAX_CLASS_BITS};
use super::cursors::{Input, Output};
use super::simd::{LANES, Simd, Vector, array, array_mut};

/// A stream is coded in parts of this many bytes, each with its own classes.
pub const PART_BYTES: usize = 64 << 10;

pub const MAX_CLASSES: usize = 4;

/// Stands in place of a class's bits after the last class.
const END_OF_CLASSES: u8 = 0xff;

/// Room for a part, and for a vector that starts at its end.
pub type Part = [u8; PART_BYTES + LANES];

/// A class's bytes, its members, and the others.
pub type Scratch = [Part; 3];

/// The most that `len` bytes take when coded: every class's mask may cover all of them.
pub const fn max_coded_bytes(len: usize) -> usize {
    len + len / 8 * MAX_CLASSES + len.div_ceil(PART_BYTES) * MAX_CLASSES * 2 * LANES
}

/// Calls a function that is compiled for each number of bits, so that its loops over them are unrolled.
macro_rules! with_constant_bits {
    ($bits:expr, $function:ident $arguments:tt) => {
        match $bits {
            0 => $function::<0> $arguments,
            1 => $function::<1> $arguments,
            2 => $function::<2> $arguments,
            3 => $function::<3> $arguments,
            4 => $function::<4> $arguments,
            5 => $function::<5> $arguments,
            _ => $function::<MAX_CLASS_BITS> $arguments,
        }
    };
}

/// Codes the first `len` bytes of `stream`, which has a vector's room after them.
#[inline(always)]
pub fn encode(
    simd: impl Simd,
    stream: &[u8],
    len: usize,
    max_classes: usize,
    scratch: &mut Scratch,
    out: &mut Output,
) {
    for start in (0..len).step_by(PART_BYTES) {
        simd.enter(
            #[inline(always)]
            || {
                encode_part(
                    simd,
                    &stream[start..],
                    PART_BYTES.min(len - start),
                    max_classes,
                    scratch,
                    out,
                )
            },
        );
    }
}

#[inline(always)]
fn encode_part(
    simd: impl Simd,
    part: &[u8],
    mut len: usize,
    max_classes: usize,
    scratch: &mut Scratch,
    out: &mut Output,
) {
    let [mut left, mut others, members] = scratch.each_mut();
    let (mut histogram, mut count) = (None, 0);
    while count < max_classes
        && let Some(class) = histogram
            .get_or_insert_with(|| Histogram::of(&part[..len]))
            .take_class(max_classes - count)
    {
        let bytes = if count == 0 { part } else { &left[..] };
        len -= with_constant_bits!(
            class.bits,
            encode_class(simd, &class.values, bytes, len, [members, others], out)
        );
        (left, others, count) = (others, left, count + 1);
    }
    out.put(&[END_OF_CLASSES]);
    out.put(&(if count == 0 { part } else { &left[..] })[..len]);
}

/// Writes a class of `len` bytes, and counts its members. The bytes that it leaves go to `others`.
#[inline(always)]
fn encode_class<const BITS: u8>(
    simd: impl Simd,
    &values: &Vector,
    bytes: &[u8],
    len: usize,
    [members, others]: [&mut Part; 2],
    out: &mut Output,
) -> usize {
    out.put(&[BITS]);
    out.put(&values[..1 << BITS]);
    let (masks, mut count) = (out.bits(len), 0);
    for (mask, vector) in masks.iter_mut().zip(bytes.as_chunks().0) {
        let places = simd.low_bits(vector, BITS);
        *mask = simd.equal(&simd.look_up(&places, &values, BITS), vector).to_le_bytes();
    }
    for (index, (mask, vector)) in masks.iter().zip(bytes.as_chunks().0).enumerate() {
        let rest = array_mut(others, (index * LANES - count) % PART_BYTES);
        // Members that have no planes are not kept, and the compiler drops the work for them.
        let taken =
            if BITS == 0 { &mut [0; LANES] } else { array_mut(members, count % PART_BYTES) };
        simd.split(vector, mask, taken, rest);
        count += u64::from_le_bytes(*mask).count_ones() as usize;
    }
    // The last vector runs on past the part, into what an earlier one has left.
    if let Some(last) = masks.get_mut(len / LANES) {
        let excess = excess_bits(*last, len);
        *last = (u64::from_le_bytes(*last) ^ excess).to_le_bytes();
        count -= excess.count_ones() as usize;
    }
    *array_mut(members, count) = [0; LANES];
    for bit in (0..BITS).rev() {
        for (plane, vector) in out.bits(count).iter_mut().zip(members.as_chunks().0) {
            *plane = simd.plane(vector, bit).to_le_bytes();
        }
    }
    count
}

/// Of the last word of a mask of `len` bits, those that lie past its end.
#[inline(always)]
fn excess_bits(last: [u8; 8], len: usize) -> u64 {
    u64::from_le_bytes(last) & u64::MAX << (len % LANES)
}

/// Decodes `len` bytes into `stream`, which has a vector's room after them.
#[inline(always)]
pub fn decode(
    simd: impl Simd,
    input: &mut Input,
    len: usize,
    scratch: &mut Scratch,
    stream: &mut [u8],
) -> Option<()> {
    for start in (0..len).step_by(PART_BYTES) {
        simd.enter(
            #[inline(always)]
            || decode_part(simd, input, PART_BYTES.min(len - start), scratch, &mut stream[start..]),
        )?;
    }
    Some(())
}

/// A class as it is on the wire.
#[derive(Clone, Copy)]
struct CodedClass<'a> {
    bits: u8,
    values: &'a [u8],
    mask: &'a [[u8; 8]],
    members: usize,
    /// The highest bit's comes first.
    planes: [&'a [[u8; 8]]; MAX_CLASS_BITS as usize],
}

impl<'a> CodedClass<'a> {
    /// Reads a class that takes its members from `len` bytes.
    #[inline(always)]
    fn read(input: &mut Input<'a>, bits: u8, len: usize) -> Option<Self> {
        let mut planes = [&[][..]; _];
        let used_planes = planes.get_mut(..bits.into())?;
        let (values, mask) = (input.bytes(1 << bits)?, input.bits(len)?);
        let mut members = 0;
        for &word in mask {
            members += u64::from_le_bytes(word).count_ones() as usize;
        }
        // The last word runs on past the mask.
        if let Some(&last) = mask.get(len / LANES) {
            members -= excess_bits(last, len).count_ones() as usize;
        }
        for plane in used_planes {
            *plane = input.bits(members)?;
        }
        Some(Self { bits, values, mask, members, planes })
    }

    /// Merges the class's members with the `others`, which later classes have given.
    #[inline(always)]
    fn decode(&self, simd: impl Simd, others: &Part, members: &mut Part, out: &mut [u8]) {
        with_constant_bits!(self.bits, decode_members(simd, self, members));
        let (out, mut count) = (&mut out.as_chunks_mut().0[..self.mask.len()], 0);
        for (index, (merged, &mask)) in out.iter_mut().zip(self.mask).enumerate() {
            let (mask, rest) = (u64::from_le_bytes(mask), index * LANES - count);
            simd.merge(
                mask,
                array(members, count % PART_BYTES),
                array(others, rest % PART_BYTES),
                merged,
            );
            count += mask.count_ones() as usize;
        }
    }
}

#[inline(always)]
fn decode_members<const BITS: u8>(simd: impl Simd, class: &CodedClass, members: &mut Part) {
    let mut values = [0; LANES];
    values[..1 << BITS].copy_from_slice(class.values);
    let vectors = &mut members.as_chunks_mut().0[..class.members.div_ceil(LANES)];
    for (index, vector) in vectors.iter_mut().enumerate() {
        let mut places = [0; LANES];
        for plane in &class.planes[..BITS.into()] {
            places = simd.push_plane(&places, u64::from_le_bytes(plane[index]));
        }
        *vector = simd.look_up(&places, &values, BITS);
    }
}

#[inline(always)]
fn decode_part(
    simd: impl Simd,
    input: &mut Input,
    mut len: usize,
    scratch: &mut Scratch,
    out: &mut [u8],
) -> Option<()> {
    let (mut classes, mut count) = ([None; MAX_CLASSES], 0);
    while let &[bits] = input.bytes(1)?
        && bits != END_OF_CLASSES
    {
        len -= classes.get_mut(count)?.insert(CodedClass::read(input, bits, len)?).members;
        count += 1;
    }
    let [mut others, mut merged, members] = scratch.each_mut();
    (if count == 0 { &mut *out } else { &mut others[..] })[..len]
        .copy_from_slice(input.bytes(len)?);
    for (index, class) in classes.iter().enumerate().rev() {
        if let Some(class) = class {
            class.decode(
                simd,
                others,
                members,
                if index == 0 { &mut *out } else { &mut merged[..] },
            );
            (others, merged) = (merged, others);
        }
    }
    Some(())
}
