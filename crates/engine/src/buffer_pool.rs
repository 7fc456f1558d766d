//! Buffers that all of a process's moves share. Their number then follows the threads that are busy, and
//! not the moves, of which a drain of small VMs runs many at once.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// Gives every move the same [`BufferPool`], which is freed with the last of them.
pub struct SharedPool<T>(Mutex<Weak<BufferPool<T>>>);

/// The idle buffers. The last to come back is the first to go, since it may still be in a cache.
pub struct BufferPool<T> {
    idle: Mutex<Vec<T>>,
    make: fn() -> T,
}

impl<T> SharedPool<T> {
    pub const fn new() -> Self {
        Self(Mutex::new(Weak::new()))
    }

    pub fn join(&self, make: fn() -> T) -> Arc<BufferPool<T>> {
        let mut current = self.0.lock();
        let pool = current
            .upgrade()
            .unwrap_or_else(|| Arc::new(BufferPool { idle: Mutex::default(), make }));
        *current = Arc::downgrade(&pool);
        pool
    }
}

impl<T> BufferPool<T> {
    /// Lends a buffer to `work`. It holds whatever its last user has left in it.
    pub fn lend<R>(&self, work: impl FnOnce(&mut T) -> R) -> R {
        let idle = self.idle.lock().pop();
        let mut buffer = idle.unwrap_or_else(self.make);
        let outcome = work(&mut buffer);
        self.idle.lock().push(buffer);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_share_idle_buffers_until_the_last_has_ended() {
        let shared = SharedPool::new();
        let [first, second] = [(); 2].map(|()| shared.join(Vec::new));
        first.lend(|buffer| {
            buffer.push(1);
            second.lend(|another| assert!(another.is_empty()));
        });
        drop(first);
        second.lend(|buffer| assert_eq!(*buffer, [1]));
        drop(second);
        shared.join(Vec::new).lend(|buffer| assert!(buffer.is_empty()));
    }
}
