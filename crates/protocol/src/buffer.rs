//! A reusable buffer for frame bodies.

use std::ops::{Deref, DerefMut};

/// A byte buffer whose storage never shrinks, so that reusing it costs no zeroing.
#[derive(Debug, Default)]
pub struct Buffer {
    room: Vec<u8>,
    len: usize,
}

impl Buffer {
    /// Keeps the first `start` bytes, and returns `len` more to fill in. Those are not zeroed.
    pub fn refill(&mut self, start: usize, len: usize) -> &mut [u8] {
        self.len = start + len;
        self.room.resize(self.room.len().max(self.len), 0);
        &mut self[start..]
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
        Self { len: room.len(), room }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.room[..self.len]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.room[..self.len]
    }
}
