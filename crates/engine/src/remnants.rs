//! The RAM of attempts that failed before their guest ran here, kept so that a retry need not send it again.
//!
//! A remnant is never trusted. The retry copies each chunk of it into the new, hidden RAM, where a page
//! counts only once the source has sent a delta with that page's digest, under the retry's own key.
//! So a stale, torn or foreign page costs its bytes again, and nothing else.
//!
//! A chunk is freed before its new copy is allocated, so both together take no more than the VM's size.
//! Nothing names a remnant's files, so they end with the agent. See journal/resuming-a-failed-attempt.md.

use std::sync::Arc;
use std::time::Duration;

use decant_api::agent::Attempt;
use decant_memory::Ram;
use decant_protocol::handshake::RegionSize;
use decant_protocol::{PAGE_BYTES, PageSet, Span};
use parking_lot::Mutex;

use crate::expiring::Expiring;

/// Each holds descriptors, and the host's memory bounds only their bytes.
const MAX_REMNANTS: usize = 32;

/// Which failed attempts' pages a destination keeps.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retention {
    /// For how long. Zero keeps none.
    pub lifetime: Duration,
    /// An attempt that has brought fewer bytes of RAM leaves nothing.
    pub min_bytes: u64,
}

/// What one failed attempt has left.
pub struct Remnant {
    owner: Owner,
    /// Only a later attempt may have it.
    epoch: u64,
    ram: Arc<Ram>,
    /// The chunks that had pages staged, and that no retry has taken.
    held: Mutex<PageSet>,
}

/// A retry must be of the same VM, from the same host, with the same RAM.
#[derive(PartialEq, Eq)]
struct Owner {
    name: String,
    uuid: Option<String>,
    source: String,
    regions: Vec<RegionSize>,
    pages: u32,
}

/// A host's remnants. One that a retry is using stays among them, so that its memory is still counted.
#[derive(Default)]
pub struct Remnants {
    pub retention: Mutex<Retention>,
    kept: Expiring<Arc<Remnant>>,
}

/// What earlier attempts have left for one retry, newest first.
#[derive(Default)]
pub struct Inheritance(Vec<Arc<Remnant>>);

impl Owner {
    fn of(attempt: &Attempt, regions: Vec<RegionSize>, ram: &Ram) -> Self {
        let (name, source) = (attempt.vm.name.clone(), attempt.source.clone());
        let uuid = attempt.vm.domain().map(|settings| settings.uuid);
        Self { name, uuid, source, regions, pages: ram.all().end }
    }
}

impl Remnant {
    /// The memory that it takes now.
    fn bytes(&self) -> u64 {
        self.ram.allocated_bytes().unwrap_or(self.ram.all().bytes().len() as u64)
    }
}

impl Remnants {
    /// Keeps the `ram` of a failed attempt, which holds pages in these `chunks`, if that is worth it.
    pub fn keep(
        &self,
        attempt: &Attempt,
        regions: Vec<RegionSize>,
        ram: Arc<Ram>,
        chunks: PageSet,
    ) {
        let lifetime = self.retention.lock().lifetime;
        let bytes = u64::from(chunks.len()) * PAGE_BYTES as u64;
        if !self.would_keep(&ram, bytes) {
            return;
        }
        tracing::info!(mib = bytes >> 20, ?lifetime, "keeping the pages that arrived, for a retry");
        let (owner, epoch) = (Owner::of(attempt, regions, &ram), attempt.epoch);
        let remnant = Remnant { owner, epoch, ram, held: chunks.into() };
        self.kept.keep(remnant.into(), lifetime, MAX_REMNANTS);
    }

    /// Whether it keeps a `ram` into which so many `bytes` have arrived.
    pub fn would_keep(&self, ram: &Ram, bytes: u64) -> bool {
        let Retention { lifetime, min_bytes } = *self.retention.lock();
        !lifetime.is_zero() && bytes >= min_bytes.max(1) && ram.is_on_tmpfs()
    }

    /// What `attempt` may use for its `ram`. Any other remnant of that name is freed.
    pub fn inherit(&self, attempt: &Attempt, regions: Vec<RegionSize>, ram: &Ram) -> Inheritance {
        let (owner, mut own) = (Owner::of(attempt, regions, ram), Vec::new());
        free(self.kept.take_all(|remnant| {
            let is_own = remnant.owner == owner && remnant.epoch < attempt.epoch;
            own.extend(is_own.then(|| remnant.clone()));
            !is_own && remnant.owner.name == owner.name
        }));
        Inheritance(own)
    }

    /// Frees what is left of the VM of this name.
    pub fn forget(&self, name: &str) {
        free(self.kept.take_all(|remnant| remnant.owner.name == name));
    }

    pub fn is_empty(&self) -> bool {
        self.kept.sum(|_| 1) == 0
    }

    /// Whether any is of the VM of this name.
    pub fn has(&self, name: &str) -> bool {
        self.kept.sum(|remnant| u64::from(remnant.owner.name == name)) > 0
    }

    /// The memory of those that are plain RAM files, and so lie on the agent's own tmpfs.
    pub fn file_bytes(&self) -> u64 {
        self.kept.sum(|remnant| if remnant.owner.regions.is_empty() { remnant.bytes() } else { 0 })
    }

    /// Gives up the oldest remnants, until the others fit in `room` bytes. Those of a VM that `is_booked`
    /// count as part of its RAM. Dropping the result frees them, which can take seconds.
    pub fn evict(&self, mut room: u64, is_booked: impl Fn(&str) -> bool) -> Vec<Arc<Remnant>> {
        self.kept.take_all(|remnant| {
            let bytes = if is_booked(&remnant.owner.name) { 0 } else { remnant.bytes() };
            room.checked_sub(bytes).map(|rest| room = rest).is_none()
        })
    }
}

impl Inheritance {
    /// The pages that it may have copies of, in order.
    pub fn held(&self) -> Vec<Span> {
        let Some((first, others)) = self.0.split_first() else { return Vec::new() };
        let mut held = first.held.lock().clone();
        for other in others {
            other.held.lock().runs(held.bounds()).for_each(|span| held.insert(span));
        }
        held.runs(held.bounds()).collect()
    }

    pub fn has(&self, chunk: Span) -> bool {
        self.0.iter().any(|remnant| remnant.held.lock().count(chunk) > 0)
    }

    /// Frees a chunk, and gives what the latest attempt that reached it had there.
    pub fn take(&self, chunk: Span) -> Option<Vec<u8>> {
        let mut contents = None;
        for Remnant { ram, held, .. } in self.0.iter().map(|remnant| &**remnant) {
            let is_held = held.lock().count(chunk) > 0;
            held.lock().remove(chunk);
            if is_held && contents.is_none() {
                let mut copy = vec![0; chunk.bytes().len()];
                contents = ram.read_sparse(&[chunk], &mut copy).ok().map(|()| copy);
            }
            if let Err(error) = ram.discard(chunk) {
                tracing::debug!(%error, "a failed attempt's memory is freed only when this one ends");
            }
        }
        contents
    }
}

impl Drop for Inheritance {
    fn drop(&mut self) {
        free(std::mem::take(&mut self.0));
    }
}

fn free(remnants: Vec<Arc<Remnant>>) {
    if !remnants.is_empty() {
        decant_threads::BACKGROUND.run("free", move || drop(remnants));
    }
}
