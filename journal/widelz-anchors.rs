use std::hint::select_unpredictable;

use super::simd::{LANES, Simd, array, array_mut, vector_of};
use super::{BLOCK_BYTES, Block, Effort, MAX_SEQUENCES, MIN_MATCH, copy_literals};

const TILE: usize = crate::c(option_env!("TILE"), 8) << 10;
const MAX_ANCHORS: usize = TILE / 4;
const TABLE_BITS: usize = crate::c(option_env!("TB"), 12);
const HASHED_BYTES: usize = crate::c(option_env!("HB"), 6);
const BEHIND: usize = crate::c(option_env!("BEHIND"), 16);
const THIN: usize = crate::c(option_env!("THIN"), 3);

pub struct Search {
    table: [u32; 1 << TABLE_BITS],
    anchors: [u16; MAX_ANCHORS + LANES],
    hits: [[u16; 2]; MAX_ANCHORS],
    matches: [[u16; 4]; MAX_ANCHORS],
}

struct Writer<'a> {
    body: &'a [u8],
    block: &'a mut Block,
    covered: usize,
    literals: usize,
    sequences: usize,
    distance: u16,
}

impl Writer<'_> {
    #[inline(always)]
    fn put(&mut self, count: usize, length: usize, distance: u16) {
        let to = array_mut(&mut self.block.literals, self.literals % BLOCK_BYTES);
        let from = self.covered as u32 as usize;
        if from + 4 * LANES <= self.body.len() {
            copy_literals(array(self.body, from), count, to);
        } else {
            std::hint::cold_path();
            to[..count].copy_from_slice(&self.body[from..][..count]);
        }
        let [low, high] =
            select_unpredictable(distance == self.distance, 0, distance).to_le_bytes();
        for (field, byte) in
            self.block.fields.iter_mut().zip([count as u8, length as u8, low, high])
        {
            field[self.sequences % MAX_SEQUENCES] = byte;
        }
        self.distance = distance;
        self.sequences += 1;
        self.literals += count;
        self.covered += count + length;
    }
    #[inline(always)]
    fn put_match(&mut self, start: usize, length: usize, distance: u16) {
        while start - self.covered > 255 {
            self.put(255, 0, self.distance);
        }
        self.put(start - self.covered, length, distance);
    }
}

impl Search {
    pub fn forget(&mut self) {
        self.table.fill(0);
    }

    pub fn parse(
        &mut self,
        simd: impl Simd,
        body: &[u8],
        start: usize,
        effort: Effort,
        block: &mut Block,
    ) -> (usize, usize) {
        let mut writer =
            Writer { body, block, covered: start, literals: 0, sequences: 0, distance: 0 };
        let last = body.len().saturating_sub(LANES) / LANES * LANES;
        for tile in (start..last).step_by(TILE) {
            let len = TILE.min(last - tile);
            let bytes = &body[tile..tile + len + LANES];
            let anchors = simd.enter(
                #[inline(always)]
                || match effort.mode {
                    1 => self.anchors::<1>(simd, bytes, effort.limit),
                    2 => self.anchors::<2>(simd, bytes, effort.limit),
                    3 => self.anchors::<3>(simd, bytes, effort.limit),
                    4 => self.anchors::<4>(simd, bytes, effort.limit),
                    6 => self.anchors::<6>(simd, bytes, effort.limit),
                    8 => self.anchors::<8>(simd, bytes, effort.limit),
                    12 => self.anchors::<12>(simd, bytes, effort.limit),
                    _ => {
                        let n = len / effort.limit as usize;
                        for (i, a) in self.anchors[..n].iter_mut().enumerate() {
                            *a = i as u16 * effort.limit as u16;
                        }
                        n
                    }
                },
            );
            let hits = simd.enter(
                #[inline(always)]
                || self.look_up(bytes, tile, anchors),
            );
            let matches = simd.enter(
                #[inline(always)]
                || self.measure(simd, body, tile, hits, writer.covered.saturating_sub(tile)),
            );
            let matches = &self.matches[..matches];
            writer = simd.enter(
                #[inline(always)]
                move || {
                    let mut writer = Writer { ..writer };
                    for &[start, length, distance, _] in matches {
                        writer.put_match(tile + usize::from(start), length.into(), distance);
                    }
                    writer
                },
            );
        }
        writer.put_match(body.len(), 0, writer.distance);
        (writer.literals, writer.sequences)
    }

    #[inline(always)]
    fn anchors<const N: usize>(&mut self, simd: impl Simd, bytes: &[u8], limit: u8) -> usize {
        let mut count = 0;
        for at in (0..bytes.len() - LANES).step_by(LANES) {
            let w: &[u8; 2 * LANES] = array(bytes, at);
            let mixed = vector_of(|lane| {
                let b = |k: usize| w[BEHIND + lane + k];
                match crate::c(option_env!("MIX"), 0) {
                    0 => (b(0).wrapping_add(b(0)) ^ b(1))
                        .wrapping_add(b(3))
                        .wrapping_mul(157)
                        .wrapping_sub(1),
                    1 => (b(0).wrapping_add(b(0)) ^ b(1)).wrapping_mul(157).wrapping_sub(1),
                    _ => b(0).wrapping_mul(157).wrapping_sub(1),
                }
            });
            let all = simd.below(&mixed, limit);
            let mut near = 0;
            for k in 1..THIN + 1 {
                near |= all << k;
            }
            let mut mask = all & !near;
            mask |= match crate::c(option_env!("FORCE"), 0) {
                0 => u64::from(mask == 0),
                1 => u64::from(mask as u32 == 0),
                2 => u64::from(mask as u16 == 0),
                3 => u64::from(mask as u16 == 0) | u64::from((mask >> 24) as u32 == 0) << 32,
                5 => 1 | 1 << 32,
                _ => 1,
            };
            let slots: &mut [u16; N] = array_mut(&mut self.anchors, count % MAX_ANCHORS);
            count += N.min(mask.count_ones() as usize);
            for slot in slots {
                *slot = at as u16 + mask.trailing_zeros() as u16;
                mask &= mask.wrapping_sub(1);
            }
        }
        count
    }

    #[inline(always)]
    fn look_up(&mut self, bytes: &[u8], tile: usize, anchors: usize) -> usize {
        let mut count = 0;
        for &anchor in &self.anchors[..anchors] {
            let word = u64::from_le_bytes(*array(bytes, usize::from(anchor) + BEHIND));
            let hash = word.wrapping_mul(0x9e37_79b1_85eb_ca87 << (64 - 8 * HASHED_BYTES));
            let entry =
                ((hash >> 20) as u32 & !0 << 22).wrapping_add(tile as u32 + u32::from(anchor));
            let distance = entry.wrapping_sub(std::mem::replace(
                &mut self.table[(hash >> (64 - TABLE_BITS)) as usize],
                entry,
            ));
            self.hits[count % MAX_ANCHORS] = [anchor, distance as u16];
            count += usize::from(distance <= u16::MAX.into());
        }
        count
    }

    #[inline(always)]
    fn measure(
        &mut self,
        simd: impl Simd,
        body: &[u8],
        tile: usize,
        hits: usize,
        mut covered: usize,
    ) -> usize {
        let mut count = 0;
        for &[anchor, distance] in &self.hits[..hits] {
            let (anchor, back) = (usize::from(anchor), usize::from(distance));
            let at = tile as u32 as usize + anchor;
            let same = simd.equal(array(body, at), array(body, (at - back) as u32 as usize));
            let start = (anchor
                + (u32::BITS - (!same as u32 & ((1u64 << BEHIND) - 1) as u32).leading_zeros())
                    as usize)
                .max(covered);
            let end =
                (anchor + BEHIND + (same >> BEHIND).trailing_ones() as usize).min(start + back);
            let slot = &mut self.matches[count % MAX_ANCHORS];
            (slot[0], slot[1], slot[2]) = (start as u16, end.wrapping_sub(start) as u16, distance);
            let is_usable = end >= start + MIN_MATCH;
            count += usize::from(is_usable);
            covered = select_unpredictable(is_usable, end, covered);
        }
        count
    }
}
