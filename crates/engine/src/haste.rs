//! How the threads that a guest's fault waits for avoid waiting themselves.

use std::sync::LazyLock;
use std::time::Duration;

/// With fewer cores, a thread that stays awake takes one from those that it waits for.
const CORES_TO_SPARE: usize = 8;

/// How long such a thread stays awake after its last work, since waking a core takes longer than a
/// fault should.
pub static VIGIL: LazyLock<Duration> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Duration::from_millis(if cores >= CORES_TO_SPARE { 2 } else { 0 })
});

/// Puts the calling thread ahead of bulk work on a busy core.
pub fn take_precedence() {
    // An agent that may not do so is merely slower.
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -15);
}
