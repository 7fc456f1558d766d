//! A machine's monotonic clock, which the lab and its guests there share.

use std::num::NonZeroU64;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// A moment on the monotonic clock, or a span of it.
pub type Seconds = f64;

/// The present moment.
pub fn now() -> Seconds {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// Tells this clock from other machines', and from this one's before it last booted.
pub fn name() -> std::io::Result<u64> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let offsets = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    Ok(xxhash_rust::xxh3::xxh3_64((boot + &offsets).as_bytes()))
}

/// The time left until `moment`: zero if it has passed, and ages if it is infinite.
pub fn until(moment: Seconds) -> Duration {
    Duration::from_secs_f64((moment - now()).clamp(0.0, 1e9))
}

/// Returns after `length`, or a little more.
pub fn sleep(length: Seconds) {
    sleep_until(now() + length);
}

/// Returns at `moment`, or soon after.
pub fn sleep_until(moment: Seconds) {
    std::thread::sleep(until(moment));
}

/// Keeps the kernel from adding 50 us to the sleeps of this thread, and of those that it starts.
pub fn sharpen() {
    rustix::thread::set_current_timer_slack(NonZeroU64::new(1000)).expect("any thread may");
}

/// Converts one of the API's times, which count microseconds from 1970.
pub fn from_unix_us(at_us: u64) -> Seconds {
    static EPOCH: LazyLock<Seconds> = LazyLock::new(|| {
        // Being interrupted between the two readings can only make the result later.
        let read = |_| -SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() + now();
        (0..8).map(read).fold(f64::INFINITY, f64::min)
    });
    *EPOCH + at_us as f64 * 1e-6
}
