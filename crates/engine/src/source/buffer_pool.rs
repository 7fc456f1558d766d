//! The frames' buffers, which all of a host's outgoing moves share. A set takes 3 MiB, and each of a
//! drain's moves may have frames that wait for the link. See journal/agent-memory.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use decant_protocol::compression::Compressor;
use decant_protocol::pages::Builder;

use crate::spares::{Shared, Spares};

/// Enough for the frames of moves that have just lost the link, beside those of the workers that run.
const WAITING: usize = 20;

/// What a worker needs to send a frame.
pub struct Buffers {
    pub builder: Builder,
    pub compressor: Compressor,
}

#[derive(Default)]
pub struct BufferPool {
    idle: Spares<Buffers>,
    lent: AtomicUsize,
}

impl BufferPool {
    /// This process's pool, which is freed when no move holds it.
    pub fn shared() -> Arc<Self> {
        static POOL: Shared<BufferPool> = Shared::new();
        POOL.get()
    }

    /// Whether a move should make do with the workers that have buffers. Nobody waits for one, since
    /// they may all hold frames that wait for the link.
    pub fn is_short(&self, running_workers: usize) -> bool {
        self.lent.load(Relaxed) >= running_workers + WAITING
    }

    pub fn take(&self) -> Buffers {
        self.lent.fetch_add(1, Relaxed);
        self.idle.take().unwrap_or_else(|| Buffers {
            builder: Builder::default(),
            compressor: Compressor::new(decant_memory::fastest_widelz()),
        })
    }

    pub fn give_back(&self, buffers: Buffers) {
        self.idle.give_back(buffers);
        self.lent.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_short_only_while_many_are_lent_and_makes_no_more_than_were_lent_at_once() {
        let pool = BufferPool::default();
        for _ in 0..3 {
            let mut lent = Vec::new();
            while !pool.is_short(4) {
                lent.push(pool.take());
            }
            lent.push(pool.take());
            lent.into_iter().for_each(|it| pool.give_back(it));
            assert_eq!((pool.is_short(4), pool.idle.count()), (false, 4 + WAITING + 1));
        }
    }
}
