//! WideLZ's entropy coder, which handles 64 bytes at a time where Huffman's handles one.
//!
//! Byte values are ranked by how often they occur. The commonest 2^a are a *class*, the next 2^b
//! another, and so on. For each class in turn, a mask says which of the bytes that are left belong to
//! it, and their places in the class follow as bit planes. What no class takes goes as it is, so
//! counting a sample is enough.

use super::cursors::{Input, Output};
use super::simd::{LANES, Simd, array, array_mut, vector_of};

/// A stream is coded in parts of this many bytes, each with its own classes.
pub const PART_BYTES: usize = 64 << 10;

pub const MAX_CLASSES: usize = 4;
const MAX_CLASS_BITS: u8 = 6;

/// Stands in place of a class's bits after the last class.
const END_OF_CLASSES: u8 = 0xff;

/// About how many bytes of a part are counted.
const SAMPLES: usize = 1200;

/// A shorter part would save too little to pay for ranking its bytes.
const MIN_CODED_BYTES: usize = 256;

/// Room for a part, and for a vector that starts at its end.
pub type Part = [u8; PART_BYTES + LANES];

/// The encoder needs three parts, and the decoder as many.
pub type Scratch = [Part; 3];

/// The most that `len` bytes take when coded: every class's mask may cover all of them.
pub const fn max_coded_bytes(len: usize) -> usize {
    len + len / 8 * MAX_CLASSES + len.div_ceil(PART_BYTES) * MAX_CLASSES * 2 * LANES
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
        let (part, len) = (&stream[start..], PART_BYTES.min(len - start));
        let ranking =
            (max_classes > 0 && len >= MIN_CODED_BYTES).then(|| Ranking::of(&part[..len]));
        let classes = ranking.as_ref().map(|it| it.plan(len, max_classes)).unwrap_or_default();
        match ranking {
            Some(ranking) if classes[0].is_some() => simd.enter(
                #[inline(always)]
                || encode_part(simd, part, len, &ranking, classes, scratch, out),
            ),
            _ => {
                out.put(&[END_OF_CLASSES]);
                out.put(&part[..len]);
            }
        }
    }
}

/// The bits of each class.
type Classes = [Option<u8>; MAX_CLASSES];

/// The byte values of a sample, commonest first.
struct Ranking {
    values: [u8; 256],
    ranks: [u8; 256],
    /// How many sampled bytes have this rank or a later one.
    from_rank: [u16; 257],
}

impl Ranking {
    fn of(part: &[u8]) -> Self {
        // An odd step meets every field of an array of aligned structures.
        let mut counts = [0u16; 256];
        part.iter()
            .step_by((part.len() / SAMPLES).max(4) | 1)
            .for_each(|&it| counts[usize::from(it)] += 1);
        // A counting sort, in which the few values that are commoner than `RARE` share the first place.
        const RARE: usize = 31;
        let bucket = |count: u16| RARE - RARE.min(count.into());
        // Each quarter of the values has its own counters, so that no step waits for the last.
        let interleaved =
            || (0..64).flat_map(|low| [0, 1, 2, 3].map(|quarter| (quarter, 64 * quarter + low)));
        let mut next = [[0u8; 4]; RARE + 1];
        interleaved().for_each(|(quarter, value)| next[bucket(counts[value])][quarter] += 1);
        let common = next[0].iter().map(|&it| usize::from(it)).sum();
        next.as_flattened_mut()
            .iter_mut()
            .fold(0u8, |rank, it| rank.wrapping_add(std::mem::replace(it, rank)));
        let mut this = Self { values: [0; _], ranks: [0; _], from_rank: [0; _] };
        interleaved().for_each(|(quarter, value)| {
            let rank = &mut next[bucket(counts[value])][quarter];
            this.values[usize::from(*rank)] = value as u8;
            *rank = rank.wrapping_add(1);
        });
        this.values[..common].sort_by_key(|&value| !counts[usize::from(value)]);
        let mut sum = 0;
        for (rank, &value) in this.values.iter().enumerate().rev() {
            sum += counts[usize::from(value)];
            (this.ranks[usize::from(value)], this.from_rank[rank]) = (rank as u8, sum);
        }
        this
    }

    /// The classes that code a part of `len` bytes in the fewest bits.
    fn plan(&self, len: usize, max_classes: usize) -> Classes {
        // A value in a class's table costs a byte. It costs a little more here, since a sample flatters it.
        let table_byte = 8 * BIT * usize::from(self.from_rank[0]) / len + BIT / 2;
        self.cheapest(0, 0, max_classes, table_byte, usize::MAX).1
    }

    /// The least cost of the ranks from `first` on, and its classes. They have `least_bits` or more.
    fn cheapest(
        &self,
        first: usize,
        least_bits: u8,
        max_classes: usize,
        table_byte: usize,
        budget: usize,
    ) -> (usize, Classes) {
        let left = usize::from(self.from_rank[first]);
        let mut best = (8 * BIT * left, Classes::default());
        for bits in (least_bits..MAX_CLASS_BITS + 1).rev() {
            let end = first + (1 << bits);
            let Some(later) = self.from_rank[..256].get(end).map(|&it| usize::from(it)) else {
                continue;
            };
            let own =
                MASK_BIT * left + BIT * usize::from(bits) * (left - later) + (table_byte << bits);
            let budget = budget.min(best.0).saturating_sub(own);
            if (MASK_BIT + BIT * usize::from(bits)) * later < budget {
                let (rest, mut classes) = match max_classes {
                    1 => (8 * BIT * later, Classes::default()),
                    _ => self.cheapest(end, bits, max_classes - 1, table_byte, budget),
                };
                if own + rest < best.0 {
                    classes.copy_within(..MAX_CLASSES - 1, 1);
                    classes[0] = Some(bits);
                    best = (own + rest, classes);
                }
            }
        }
        best
    }
}

/// The cost of a bit in a plan. One in a mask counts for more, since each class takes both hosts' time.
const BIT: usize = 16;
const MASK_BIT: usize = 20;

#[inline(always)]
fn encode_part(
    simd: impl Simd,
    part: &[u8],
    mut len: usize,
    ranking: &Ranking,
    classes: Classes,
    scratch: &mut Scratch,
    out: &mut Output,
) {
    let [mut ranks, mut others, members] = scratch.each_mut();
    translate(simd, part, len, &ranking.ranks, ranks);
    let mut first = 0u8;
    for bits in classes.into_iter().flatten() {
        out.put(&[bits]);
        out.put(&ranking.values[first.into()..][..1 << bits]);
        // The last rank is in no class, so the padding of the last vector stays out of the mask.
        *array_mut(ranks, len) = [u8::MAX; LANES];
        let (end, mut count) = (first + (1 << bits), 0);
        for (index, (mask_bytes, vector)) in
            out.bits(len).iter_mut().zip(ranks.as_chunks().0).enumerate()
        {
            let mask = simd.below(vector, end);
            simd.pack(vector, mask, array_mut(members, count % PART_BYTES));
            simd.pack(vector, !mask, array_mut(others, (index * LANES - count) % PART_BYTES));
            *mask_bytes = mask.to_le_bytes();
            count += mask.count_ones() as usize;
        }
        *array_mut(members, count) = [first; LANES];
        for bit in (0..bits).rev() {
            for (plane, vector) in out.bits(count).iter_mut().zip(members.as_chunks::<LANES>().0) {
                *plane = simd
                    .plane(&vector_of(|lane| vector[lane].wrapping_sub(first)), bit)
                    .to_le_bytes();
            }
        }
        (ranks, others, len, first) = (others, ranks, len - count, end);
    }
    out.put(&[END_OF_CLASSES]);
    translate(simd, ranks, len, &ranking.values, out.advance(len));
}

#[inline(always)]
fn translate(simd: impl Simd, from: &[u8], len: usize, table: &[u8; 256], to: &mut [u8]) {
    let (len, table) = (len.next_multiple_of(LANES), *table);
    for (to, from) in to[..len].as_chunks_mut().0.iter_mut().zip(from[..len].as_chunks().0) {
        *to = simd.translate(from, &table, 8);
    }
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
struct Class<'a> {
    bits: u8,
    values: &'a [u8],
    mask: &'a [[u8; 8]],
    members: usize,
    /// The highest bit's comes first.
    planes: [&'a [[u8; 8]]; MAX_CLASS_BITS as usize],
}

impl<'a> Class<'a> {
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
            members -= (u64::from_le_bytes(last) >> (len % LANES)).count_ones() as usize;
        }
        for plane in used_planes {
            *plane = input.bits(members)?;
        }
        Some(Self { bits, values, mask, members, planes })
    }

    #[inline(always)]
    fn decode_members<const BITS: usize>(&self, simd: impl Simd, members: &mut Part) {
        let mut table = [0; 256];
        table[..1 << BITS].copy_from_slice(self.values);
        for (index, vector) in
            members.as_chunks_mut().0[..self.members.div_ceil(LANES)].iter_mut().enumerate()
        {
            let mut places = [0; LANES];
            for plane in &self.planes[..BITS] {
                places = simd.push_plane(&places, u64::from_le_bytes(plane[index]));
            }
            *vector = simd.translate(&places, &table, BITS as u8);
        }
    }

    /// Merges the class's members with the `others`, which later classes have given.
    #[inline(always)]
    fn decode(&self, simd: impl Simd, others: &Part, members: &mut Part, out: &mut [u8]) {
        match self.bits {
            0 => self.decode_members::<0>(simd, members),
            1 => self.decode_members::<1>(simd, members),
            2 => self.decode_members::<2>(simd, members),
            3 => self.decode_members::<3>(simd, members),
            4 => self.decode_members::<4>(simd, members),
            5 => self.decode_members::<5>(simd, members),
            _ => self.decode_members::<6>(simd, members),
        }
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
        len -= classes.get_mut(count)?.insert(Class::read(input, bits, len)?).members;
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
