//! Cuts page-fault latency: fault-path threads run at nice -15, and busy-poll for 2 ms before they sleep.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use decant_protocol::cast::narrow;

/// Busy-polling needs this many cores. With fewer, it takes a core from the threads that it waits
/// for.
const CORES_TO_SPARE: usize = 8;

/// How long a fault-path thread busy-polls after its last work, since waking an idle core takes
/// longer than a fault should.
static BUSY_POLL: LazyLock<Duration> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Duration::from_millis(if cores >= CORES_TO_SPARE { 2 } else { 0 })
});

/// Busy-polling saves little beside waits that are this long on average, as on a distant path.
const MAX_MEAN_WAIT_US: u32 = 500;

/// Decides for how long one thread busy-polls, by its recent waits, as KVM's halt polling does.
#[derive(Default)]
pub struct BusyPoll {
    mean_wait_us: AtomicU32,
}

impl BusyPoll {
    pub fn limit(&self) -> Duration {
        if self.mean_wait_us.load(Relaxed) < MAX_MEAN_WAIT_US { *BUSY_POLL } else { Duration::ZERO }
    }

    pub fn on_waited(&self, wait: Duration) {
        let wait_us: u32 = narrow(wait.min(*BUSY_POLL).as_micros());
        self.mean_wait_us.store((7 * self.mean_wait_us.load(Relaxed) + wait_us) / 8, Relaxed);
    }
}

/// Sets the calling thread to nice -15, ahead of bulk work on a busy core.
pub fn raise() {
    // Without `CAP_SYS_NICE` this fails, and faults are merely slower.
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -15);
}

/// Restores the process's own nice value, in a thread that has inherited a raised priority.
pub fn reset() {
    let main = rustix::process::getpriority_process(Some(rustix::process::getpid()));
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), main.unwrap_or(0));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_polling_outlasts_one_long_wait_and_stops_while_most_are_long() {
        let poll = BusyPoll::default();
        for (count, us, limit) in
            [(1, 9_000_000, *BUSY_POLL), (8, 1500, Duration::ZERO), (8, 50, *BUSY_POLL)]
        {
            (0..count).for_each(|_| poll.on_waited(Duration::from_micros(us)));
            assert_eq!(poll.limit(), limit);
        }
    }
}
