//! WordLZ: an LZ77 codec for links that are too fast for LZ4. On guests' memory it is about six times as
//! fast, and saves two thirds as much. See `journal/compression.md`.
//!
//! LZ4 spends its time on branches that cannot be predicted: each lookup decides where the next one
//! is. This looks up only aligned words, at a fixed stride, so no lookup waits for another. Memory is
//! full of aligned structures, and a string that is common soon turns up at every alignment. A second
//! pass grows each hit in both directions. Neither pass branches on whether it found anything, and
//! all copies have a fixed length.
//!
//! ```text
//! the stream:  the size u32, a token, its literals, a token, its literals, ...
//! a token:     24 bits, from the lowest: literals (6) | match length (6) | distance / 8 (12)
//! ```
//!
//! A token stands for its literals, and then for a match that starts `distance` bytes back. With a
//! match length of 0 there is no match, and the last field is the upper 12 bits of the literals' count.

#![expect(clippy::cast_possible_truncation, reason = "offsets in a block fit in a `u16`")]

use std::hint::select_unpredictable;

use wide::u8x16;

use crate::Buffer;

const WORD: usize = 8;
const SIZE_BYTES: usize = 4;
const TOKEN_BYTES: usize = 3;
const MAX_DISTANCE: usize = WORD << 12;

/// The most literals of a token with a match.
const MAX_LITERALS: usize = (1 << 6) - 1;

/// Literals are copied this many at a time, whatever their count. The excess is overwritten later.
const WIDE_COPY: usize = 64;

/// The encoder compares two places for this many bytes. The word that it looks up is at `PROBE`.
const MAX_MATCH: usize = 48;
const PROBE: usize = 16;

/// A lookup for every word would save 7% more of the bytes, in nearly twice the time.
const STRIDE: usize = 2 * WORD;

const TABLE_BITS: u32 = 12;
const HASHED_BYTES: u32 = 5;

/// The encoder works on a block at a time. At worst that grows by 5%, so all offsets fit in a `u16`.
const BLOCK: usize = 60 << 10;

/// A block, and whatever follows it. No `u16` offset is near its end, so none needs a bounds check.
type Window = [u8; (1 << 16) + 2 * WIDE_COPY];

/// Replaces `out` with the compressed `body`.
pub fn compress(body: &[u8], out: &mut Buffer) {
    out.refill(0, SIZE_BYTES).copy_from_slice(&(body.len() as u32).to_le_bytes());
    let mut hits = [Hit::default(); _];
    for start in (0..body.len()).step_by(BLOCK) {
        let (rest, mut padded) = (&body[start..], None);
        let window = rest.first_chunk().unwrap_or_else(|| {
            let padded: &mut Window = padded.insert([0; _]);
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        let (len, before) = (rest.len().min(BLOCK), out.len());
        let room = out.refill(before, size_of::<Window>()).try_into().expect("it has that size");
        let written = write_block(window, len, find_hits(window, len, &mut hits), room);
        out.truncate(before + written);
    }
}

/// Two places that have the same four bytes at `PROBE`.
#[derive(Clone, Copy, Default)]
struct Hit {
    place: u16,
    earlier: u16,
}

#[inline(never)]
fn find_hits<'a>(
    window: &Window,
    len: usize,
    hits: &'a mut [Hit; (1 << 16) / STRIDE],
) -> &'a [Hit] {
    let word_at = |place: u16| u64::from_le_bytes(array(window, usize::from(place) + PROBE));
    let (mut table, mut count) = ([0; 1 << TABLE_BITS], 0);
    for index in 1..len.saturating_sub(MAX_MATCH) / STRIDE {
        let place = (index * STRIDE) as u16;
        let word = word_at(place);
        let earlier = std::mem::replace(&mut table[hash(word)], place);
        // A miss is written too, and then overwritten.
        hits[count % hits.len()] = Hit { place, earlier };
        count += usize::from(word_at(earlier) as u32 == word as u32);
    }
    &hits[..count]
}

fn hash(word: u64) -> usize {
    const MULTIPLIER: u64 = 0x9e37_79b1_85eb_ca87 << (64 - 8 * HASHED_BYTES);
    (word.wrapping_mul(MULTIPLIER) >> (64 - TABLE_BITS)) as usize
}

/// Gives how many bytes it wrote.
#[inline(never)]
fn write_block(window: &Window, len: usize, hits: &[Hit], room: &mut Window) -> usize {
    // The tokens so far stand for the block up to `covered`.
    let (mut written, mut covered) = (0u16, 0u16);
    for &Hit { place, earlier } in hits {
        let (probe, distance) = (u32::from(place) + PROBE as u32, u32::from(place - earlier));
        let same = equal_bytes(window, place, earlier);
        let start = (probe - (same as u16).leading_ones()).max(covered.into());
        let end = probe + (same >> PROBE).trailing_ones();
        if start - u32::from(covered) > MAX_LITERALS as u32 {
            let literals = &window[covered.into()..start as usize];
            written += write_literals(literals, &mut room[written.into()..]) as u16;
            covered = start as u16;
        }
        let literals = start - u32::from(covered);
        let token = literals | end.wrapping_sub(start) << 6 | (distance / WORD as u32) << 12;
        let room = &mut room[written.into()..];
        room[..4].copy_from_slice(&token.to_le_bytes());
        room[TOKEN_BYTES..][..WIDE_COPY].copy_from_slice(&window[covered.into()..][..WIDE_COPY]);
        // A hit inside the last match, or too far back, is overwritten by the next.
        let is_usable = (probe >= covered.into()) & (distance < MAX_DISTANCE as u32);
        written += select_unpredictable(is_usable, literals as u16 + TOKEN_BYTES as u16, 0);
        covered = select_unpredictable(is_usable, end as u16, covered);
    }
    usize::from(written) + write_literals(&window[covered.into()..len], &mut room[written.into()..])
}

/// Writes a token without a match. Gives how many bytes that took.
#[inline(always)]
fn write_literals(literals: &[u8], room: &mut [u8]) -> usize {
    let token = literals.len() & MAX_LITERALS | literals.len() >> 6 << 12;
    room[..TOKEN_BYTES].copy_from_slice(&token.to_le_bytes()[..TOKEN_BYTES]);
    room[TOKEN_BYTES..][..literals.len()].copy_from_slice(literals);
    TOKEN_BYTES + literals.len()
}

/// A bit for each of `MAX_MATCH` bytes, from the lowest.
fn equal_bytes(window: &Window, one: u16, other: u16) -> u64 {
    let vector = |place, at| u8x16::from_array(array(window, usize::from(place) + at));
    let mask = |at| u64::from(vector(one, at).simd_eq(vector(other, at)).to_bitmask()) << at;
    mask(0) | mask(16) | mask(32)
}

/// What `stream` stands for, if that has the stated size, and at most `limit` bytes.
pub fn decompress<'a>(stream: &[u8], limit: usize, out: &'a mut Buffer) -> Option<&'a [u8]> {
    let (&size, mut stream) = stream.split_first_chunk::<SIZE_BYTES>()?;
    let size = Some(u32::from_le_bytes(size) as usize).filter(|&size| size <= limit)?;
    let (room, mut at) = (out.refill(0, size + WIDE_COPY), 0);
    while let Some((&[low, middle, high], rest)) = stream.split_first_chunk() {
        let token = u32::from_le_bytes([low, middle, high, 0]) as usize;
        let (mut literals, length, upper) = (token & 63, token >> 6 & 63, token >> 12);
        match rest.first_chunk::<WIDE_COPY>() {
            Some(wide) if length > 0 => *room.get_mut(at..)?.first_chunk_mut()? = *wide,
            _ => {
                literals |= if length == 0 { upper << 6 } else { 0 };
                room.get_mut(at..at + literals)?.copy_from_slice(rest.get(..literals)?);
            }
        }
        (stream, at) = (&rest[literals..], at + literals);
        if length > 0 {
            let distance = (upper > 0).then_some(upper * WORD)?;
            let window = room.get_mut(at.checked_sub(distance)?..at + MAX_MATCH)?;
            // A word at a time, since a match may overlap itself.
            for offset in (0..MAX_MATCH).step_by(WORD) {
                window.copy_within(offset..offset + WORD, distance + offset);
            }
            at += (length <= MAX_MATCH).then_some(length)?;
        }
    }
    (stream.is_empty() && at == size).then(|| &room[..size])
}

#[inline(always)]
fn array<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    bytes[at..at + N].try_into().expect("the range has that length")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn read(stream: &[u8]) -> Option<Vec<u8>> {
        decompress(stream, usize::MAX, &mut vec![0xee; 1 << 10].into()).map(Vec::from)
    }

    fn assert_round_trip(body: &[u8]) {
        let mut stream = Buffer::default();
        compress(body, &mut stream);
        assert!(read(&stream).as_deref() == Some(body), "{} bytes", body.len());
    }

    /// Each piece is that many bytes: new ones, or else a copy from that far back.
    fn body_of(pieces: impl IntoIterator<Item = (usize, Option<usize>)>) -> Vec<u8> {
        let (mut body, mut state) = (vec![0], 1u64);
        for (len, distance) in pieces {
            for _ in 0..len {
                state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
                let copied = distance.map(|it| body[body.len().saturating_sub(it)]);
                body.push(copied.unwrap_or((state >> 56) as u8));
            }
        }
        body
    }

    proptest! {
        #[test]
        fn any_mix_of_literals_and_matches_comes_back(pieces in prop::collection::vec((
            prop_oneof![20 => 0..100usize, 1 => 0..20_000usize],
            prop::option::of(prop_oneof![1..40usize, (1..5000usize).prop_map(|it| it * WORD)]),
        ), 0..400)) {
            assert_round_trip(&body_of(pieces));
        }
    }

    #[test]
    fn every_length_near_the_edge_of_a_block_comes_back() {
        let body = body_of([(9, None), (40, Some(64))].repeat(3000));
        for edge in [0, BLOCK - 100, size_of::<Window>() - 100, 2 * BLOCK - 100] {
            (edge..edge + 200).for_each(|len| assert_round_trip(&body[..len]));
        }
    }

    /// A hit that is too far back to use still ends a run of literals, which costs a token.
    #[test]
    fn the_bodies_that_grow_most_come_back() {
        for period in [64, 80] {
            for distance in [period, MAX_DISTANCE.next_multiple_of(period)] {
                let pieces = [(period - 5, None), (5, Some(distance))].repeat(2 * BLOCK / period);
                (0..STRIDE).for_each(|shift| assert_round_trip(&body_of(pieces.clone())[shift..]));
            }
        }
    }

    #[test]
    fn a_stream_that_is_wrong_in_any_way_is_refused() {
        let stream = |size: u8, length: u32, words: u32| {
            let token = (8 | length << 6 | words << 12).to_le_bytes();
            [&[size, 0, 0, 0], &token[..TOKEN_BYTES], b"01234567"].concat()
        };
        let good = stream(18, 10, 1);
        assert_eq!(read(&good).unwrap(), b"012345670123456701");
        assert_eq!(read(&stream(17, 10, 1)), None, "longer than stated");
        assert_eq!(read(&stream(19, 10, 1)), None, "shorter than stated");
        assert_eq!(read(&stream(18, 10, 2)), None, "a match before the start");
        assert_eq!(read(&stream(18, 10, 0)), None, "a match with itself");
        assert_eq!(read(&stream(57, 49, 1)), None, "too long a match");
        assert_eq!(read(&good[..good.len() - 1]), None, "missing literals");
        assert_eq!(read(&[&good[..], &[0]].concat()), None, "part of a token");
    }
}
