//! How much a flow asks of its disks at once, at the least.
//!
//! A frame is one request to each disk, and the link sizes frames by the rate that it sees. So a disk that is
//! slow over each request would get ever smaller ones. Here they grow until the disks idle a third of the time.
//! See `journal/requests-that-fit-the-disk.md`.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use crate::source::codec_choice::MAX_FRAME_BYTES;

/// Shorter reads and writes would cost any disk more than they save other moves in latency.
const STEP_BYTES: usize = 64 << 10;

/// One thread changes it, and any may read it.
pub struct RequestSize {
    bytes: AtomicUsize,
    /// As of the last look.
    done_bytes: AtomicU64,
}

impl RequestSize {
    pub fn new() -> Self {
        Self { bytes: STEP_BYTES.into(), done_bytes: 0.into() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Whether the disks are still busy with the largest requests.
    pub fn is_largest(&self) -> bool {
        self.bytes() == MAX_FRAME_BYTES
    }

    /// Takes whether either host's disk had a request just now, and the flow's progress.
    pub fn on_look(&self, is_busy: bool, done_bytes: u64) {
        // One long stall says nothing of whether the link could carry more.
        let has_progressed = self.done_bytes.swap(done_bytes, Relaxed) != done_bytes;
        let bytes = match is_busy {
            true => self.bytes() + STEP_BYTES * usize::from(has_progressed),
            false => self.bytes().saturating_sub(2 * STEP_BYTES),
        };
        self.bytes.store(bytes.clamp(STEP_BYTES, MAX_FRAME_BYTES), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_grow_only_while_a_busy_disk_gets_on_and_shrink_once_it_idles() {
        let size = RequestSize::new();
        (0..20).for_each(|_| size.on_look(true, 0));
        assert_eq!(size.bytes(), STEP_BYTES);
        (1..20).for_each(|done| size.on_look(true, done));
        assert_eq!(size.bytes(), MAX_FRAME_BYTES);
        (20..40).for_each(|done| size.on_look(done % 2 == 0, done));
        assert_eq!(size.bytes(), STEP_BYTES);
    }
}
