//! Clears the dirty log ahead of the streams, and queues what it finds.
//!
//! A chunk is protected again shortly before it is sent, not when its round begins, so that only
//! later writes dirty it. Each stretch then has to wait for the guest's disks, and the streams send
//! the stretch before it meanwhile.
//!
//! A chunk takes up to 100 µs, mostly to flush TLBs, however few of its pages are dirty. So in late
//! rounds one thread cannot keep up, and others join in as the queue runs low.

use std::sync::atomic::{AtomicU64, Ordering};

use super::outbox::Outbox;
use crate::Error;

/// The shortest stretch, in batches.
const MIN_STRETCH: u64 = 32;

/// The most chunks that are scanned between two visits to the outbox, whose lock is busy.
const MAX_GROUP: u64 = 16;

/// More would seldom leave a gap between their calls, and KVM keeps vCPUs waiting until there is one.
const THREADS: usize = 4;

/// Runs until precopy is over.
pub fn run(outbox: &Outbox) {
    let stretch = AtomicU64::new(MIN_STRETCH);
    std::thread::scope(|scope| {
        for _ in 0..THREADS {
            crate::spawn_scoped(scope, "scanner", || {
                if let Err(error) = scan_ahead(outbox, &stretch) {
                    outbox.fail(error);
                }
            });
        }
    });
}

fn scan_ahead(outbox: &Outbox, shared_stretch: &AtomicU64) -> Result<(), Error> {
    let (log, stretch) = (outbox.dirty_log(), || shared_stretch.load(Ordering::Relaxed));
    while let Some(batch_pages) = outbox.await_refill(stretch() as usize / 2) {
        let stretch = stretch();
        let (mut chunks, mut pages, mut has_protected) = (Vec::new(), 0, false);
        while let Some(wanted @ 1..) = (stretch * u64::from(batch_pages)).checked_sub(pages) {
            // As many as should fill the stretch, going by those so far.
            let count = (wanted * chunks.len() as u64).checked_div(pages).unwrap_or(1);
            let group = outbox.next_chunks(count.clamp(1, MAX_GROUP) as usize);
            if group.is_empty() {
                break;
            }
            let mut dirty = Vec::new();
            for &chunk in &group {
                dirty.extend(log.tracker.take_written(chunk)?);
            }
            has_protected |= !dirty.is_empty();
            // A chunk of holes costs a scan, if no bytes.
            pages += u64::from(outbox.mark_dirty(&group, &dirty)).max(group.len() as u64);
            chunks.extend(group);
        }
        if has_protected {
            let before = outbox.sent_pages();
            log.await_device_writes()?;
            let sent = (outbox.sent_pages() - before) / u64::from(batch_pages);
            shared_stretch.store(next_stretch(stretch, sent), Ordering::Relaxed);
        }
        outbox.queue(&chunks);
    }
    Ok(())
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
