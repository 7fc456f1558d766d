//! Buffers that a disk takes as one segment.
//!
//! A request from ordinary memory has a segment for each page, and some disks' queues hold only a few hundred
//! in all. See `journal/requests-that-fit-the-disk.md`.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A shorter request is not worth the copy.
const REQUEST_BYTES: RangeInclusive<usize> = 64 << 10..=HUGE_PAGE_BYTES;

/// Further requests do without.
const PAGES: usize = 32;

/// All open images share them. Each is mapped when it is first needed.
#[derive(Default)]
pub(super) struct HugePages([Mutex<Option<MmapMut>>; PAGES]);

impl HugePages {
    /// They are freed whenever nobody holds them.
    pub fn shared() -> Arc<Self> {
        static SHARED: Mutex<Weak<HugePages>> = Mutex::new(Weak::new());
        let mut shared = SHARED.lock();
        let pages = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&pages);
        pages
    }

    /// Lends that many bytes, which may hold anything. `None` if the request must do without.
    pub fn lend<T>(&self, bytes: usize, work: impl FnOnce(&mut [u8]) -> T) -> Option<T> {
        REQUEST_BYTES.contains(&bytes).then_some(())?;
        let mut slot = self.0.iter().find_map(Mutex::try_lock)?;
        if slot.is_none() {
            // Older kernels do not align a mapping.
            let map = MmapMut::map_anon(2 * HUGE_PAGE_BYTES).ok()?;
            map.advise(Advice::HugePage).ok()?;
            *slot = Some(map);
        }
        let map = slot.as_mut()?;
        let start = map.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        Some(work(&mut map[start..][..bytes]))
    }
}
