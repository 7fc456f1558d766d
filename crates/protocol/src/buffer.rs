//! A reusable buffer for frame bodies.

use std::ops::{Deref, DerefMut};

use crate::PAGE_BYTES;

/// A byte buffer whose storage never shrinks, so that reusing it costs no zeroing. Unless it was made from
/// a `Vec`, it starts on a page's boundary once it has held a page, as `O_DIRECT` needs.
#[derive(Debug, Default)]
pub struct Buffer {
    room: Vec<u8>,
    /// Where in `room` it starts.
    offset: usize,
    len: usize,
    /// Aligning a `Vec` would copy all of it.
    is_adopted: bool,
}

impl Buffer {
    /// Keeps the first `start` bytes, and returns `len` more to fill in. Those are not zeroed.
    pub fn refill(&mut self, start: usize, len: usize) -> &mut [u8] {
        self.len = start + len;
        if self.offset + self.len > self.room.len() {
            self.grow();
        }
        &mut self[start..]
    }

    #[cold]
    fn grow(&mut self) {
        if self.is_adopted || self.len < PAGE_BYTES {
            return self.room.resize(self.len, 0);
        }
        let held = self.offset..self.room.len();
        self.room.resize(self.len + PAGE_BYTES, 0);
        self.offset = self.room.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        if self.offset != held.start {
            self.room.copy_within(held, self.offset);
        }
    }

    /// Adds bytes at the end.
    pub fn append(&mut self, bytes: &[u8]) {
        self.refill(self.len, bytes.len()).copy_from_slice(bytes);
    }

    /// Keeps at most the first `len` bytes.
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
    }
}

impl From<Vec<u8>> for Buffer {
    fn from(room: Vec<u8>) -> Self {
        Self { len: room.len(), room, offset: 0, is_adopted: true }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.room[self.offset..self.offset + self.len]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.room[self.offset..self.offset + self.len]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_its_bytes_as_it_grows_and_aligns_them() {
        let (mut buffer, mut expected) = (Buffer::default(), Vec::new());
        for step in 0..=255 {
            let more = vec![step; 7 * usize::from(step).pow(2) % 9001];
            buffer.append(&more);
            expected.extend(more);
            assert!(*buffer == *expected);
            assert!(buffer.len() < PAGE_BYTES || buffer.as_ptr().addr().is_multiple_of(PAGE_BYTES));
        }
    }
}
