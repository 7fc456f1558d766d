//! Writes and reads the compressed bytes in order.

use super::simd::{LANES, array};

/// Where the encoder writes. There is always a vector's room to spare.
pub struct Output<'a> {
    pub room: &'a mut [u8],
    pub len: usize,
}

impl Output<'_> {
    /// Counts `len` bytes as written. Gives them to be filled in, and the room after them.
    #[inline(always)]
    pub fn advance(&mut self, len: usize) -> &mut [u8] {
        self.len += len;
        &mut self.room[self.len - len..]
    }

    #[inline(always)]
    pub fn put(&mut self, bytes: &[u8]) {
        self.advance(bytes.len())[..bytes.len()].copy_from_slice(bytes);
    }

    /// The words for `count` bits. Only the bytes that hold those bits count as written.
    #[inline(always)]
    pub fn bits(&mut self, count: usize) -> &mut [[u8; 8]] {
        &mut self.advance(count.div_ceil(8)).as_chunks_mut().0[..count.div_ceil(LANES)]
    }
}

/// What the decoder has yet to read.
pub struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    #[inline(always)]
    pub fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    pub fn count(&mut self, most: usize) -> Option<usize> {
        Some(u32::from_le_bytes(*array(self.bytes(4)?, 0)) as usize).filter(|&it| it <= most)
    }

    /// The words that hold `count` bits. The last word runs on into what follows them.
    #[inline(always)]
    pub fn bits(&mut self, count: usize) -> Option<&'a [[u8; 8]]> {
        let words = self.0.as_chunks().0.get(..count.div_ceil(LANES))?;
        self.bytes(count.div_ceil(8)).and(Some(words))
    }
}
