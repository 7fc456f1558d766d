//! Limits how fast one host's reports can make the controller write to its store.
//!
//! Validation bounds the size of a report, but a host may send any number of them, and etcd keeps
//! every write until it compacts its history. So each host has a token bucket, counted in bytes. A
//! report is taken whole or not at all, so the bucket may go into debt; the host's reports are then
//! rejected until the debt is paid.

/// About 25 moves a second, or 110 MiB an hour.
const BYTES_PER_MS: u64 = 32;
const BURST_BYTES: u64 = 1 << 20;
/// About what a record takes besides its names and messages.
const RECORD_BYTES: usize = 200;

#[derive(Debug, Default)]
pub(in crate::state) struct WriteQuota {
    /// How much of the burst was used up at `charged_ms`.
    used_bytes: u64,
    charged_ms: u64,
}

impl WriteQuota {
    /// Counts the writing or deleting of `records`, which hold these `texts` from the host.
    pub fn charge(&mut self, now_ms: u64, records: usize, texts: &[&str]) {
        let bytes = records * RECORD_BYTES + texts.iter().map(|text| text.len()).sum::<usize>();
        *self = Self { used_bytes: self.used_at(now_ms) + bytes as u64, charged_ms: now_ms };
    }

    pub fn is_exceeded(&self, now_ms: u64) -> bool {
        self.used_at(now_ms) > BURST_BYTES
    }

    fn used_at(&self, now_ms: u64) -> u64 {
        self.used_bytes.saturating_sub(now_ms.saturating_sub(self.charged_ms) * BYTES_PER_MS)
    }
}
