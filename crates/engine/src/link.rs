//! The host's link, which all its migrations share.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Holds bulk traffic to the operator's cap.
pub struct Link {
    bytes_per_second: Option<u64>,
    free_at: Mutex<Instant>,
}

impl Link {
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self { bytes_per_second, free_at: Instant::now().into() }
    }

    /// Waits until `bytes` more may be sent.
    pub fn admit(&self, bytes: usize) {
        let Some(rate) = self.bytes_per_second else { return };
        let now = Instant::now();
        let mut free_at = self.free_at.lock();
        let start = now.max(*free_at);
        *free_at = start + Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64);
        drop(free_at);
        std::thread::sleep(start - now);
    }
}
