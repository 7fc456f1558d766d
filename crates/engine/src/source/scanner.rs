//! Clears the dirty log ahead of the streams, and queues what it finds.
//!
//! A chunk is protected again shortly before it is sent, not when its round begins, so that only
//! later writes dirty it. Each stretch then has to wait for the guest's disks, and the streams send
//! the stretch before it meanwhile. In late rounds a chunk has few dirty pages and a stretch has
//! hundreds of chunks, so several threads scan it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use decant_protocol::Span;

use super::outbox::Outbox;
use crate::Error;

/// The shortest stretch, in batches.
const MIN_STRETCH: u64 = 32;

/// A thread is worth starting for this many chunks, going by the stretch before.
const CHUNKS_A_THREAD: usize = 32;

const MAX_THREADS: usize = 4;

/// Runs until precopy is over.
pub fn run(outbox: &Outbox) {
    if let Err(error) = scan_ahead(outbox) {
        outbox.fail(error);
    }
}

fn scan_ahead(outbox: &Outbox) -> Result<(), Error> {
    let (mut stretch, mut threads) = (MIN_STRETCH, 1);
    while let Some(batch_pages) = outbox.await_refill(stretch as usize / 2) {
        let scan = Scan::new(outbox, stretch * u64::from(batch_pages));
        let chunks = scan.run(threads)?;
        threads = chunks.len().div_ceil(CHUNKS_A_THREAD).clamp(1, MAX_THREADS);
        if scan.has_protected.into_inner() {
            let before = outbox.sent_pages();
            outbox.dirty_log().await_device_writes()?;
            stretch =
                next_stretch(stretch, (outbox.sent_pages() - before) / u64::from(batch_pages));
        }
        outbox.queue(&chunks);
    }
    Ok(())
}

/// The scan of one stretch.
struct Scan<'a> {
    outbox: &'a Outbox,
    wanted: u64,
    found: AtomicU64,
    has_protected: AtomicBool,
}

impl<'a> Scan<'a> {
    fn new(outbox: &'a Outbox, wanted: u64) -> Self {
        Self { outbox, wanted, found: 0.into(), has_protected: false.into() }
    }

    /// Gives the chunks that it took off the plan. The threads all end with the stretch, because KVM
    /// keeps vCPUs waiting for as long as their calls overlap.
    fn run(&self, threads: usize) -> Result<Vec<Span>, Error> {
        std::thread::scope(|scope| {
            let helpers: Vec<_> =
                (1..threads).map(|_| scope.spawn(|| self.take_chunks())).collect();
            let mut chunks = self.take_chunks()?;
            for helper in helpers {
                chunks.extend(helper.join().expect("a scan panicked")?);
            }
            Ok(chunks)
        })
    }

    fn take_chunks(&self) -> Result<Vec<Span>, Error> {
        let mut chunks = Vec::new();
        while self.found.load(Relaxed) < self.wanted
            && let Some(chunk) = self.outbox.next_chunk()
        {
            let dirty = self.outbox.dirty_log().tracker.take_written(chunk)?;
            self.has_protected.fetch_or(!dirty.is_empty(), Relaxed);
            // A chunk of holes costs a scan, if no bytes.
            self.found.fetch_add(self.outbox.mark_dirty(chunk, &dirty).max(1).into(), Relaxed);
            chunks.push(chunk);
        }
        Ok(chunks)
    }
}

/// A refill starts with half a stretch queued, which should outlast the wait for the disks twice
/// over. If the queue ran dry, `sent_while_waiting` was all of that half, so the stretch doubles.
fn next_stretch(stretch: u64, sent_while_waiting: u64) -> u64 {
    (4 * sent_while_waiting).max(stretch * 3 / 4).max(MIN_STRETCH)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stretch_grows_until_a_slow_disk_no_longer_idles_the_link_and_shrinks_again() {
        let after_waits = |stretch, link_could_send: u64| {
            (0..16)
                .fold(stretch, |stretch, _| next_stretch(stretch, link_could_send.min(stretch / 2)))
        };
        assert_eq!(after_waits(MIN_STRETCH, 300), 1200);
        assert_eq!(after_waits(1200, 1), MIN_STRETCH);
    }
}
