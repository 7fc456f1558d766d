//! A machine's monotonic clock, which the lab and its guests there share.

use std::num::NonZeroU64;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// A moment on the monotonic clock, or a span of it.
pub type Seconds = f64;

/// The variable that has the kernel's own boot ID, where a faked reboot hides that.
const REAL_BOOT_ID: &str = "DECANT_LAB_REAL_BOOT_ID";

/// The present moment.
pub fn now() -> Seconds {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// Tells this clock from other machines', and from this one's before it last booted.
pub fn name() -> std::io::Result<u64> {
    let kernel = |_| std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
    let boot = std::env::var(REAL_BOOT_ID).or_else(kernel)?.trim().to_owned();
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
    static EPOCHS: Mutex<Epochs> = Mutex::new(Epochs(Vec::new()));
    let mut epochs = EPOCHS.lock();
    // Being interrupted between the two readings can only make the result later.
    let read = |_| -SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() + now();
    epochs.convert(at_us as f64 * 1e-6, (0..8).map(read).fold(f64::INFINITY, f64::min), now())
}

/// Where 1970 has been on the monotonic clock, oldest first. Each step of the wall clock moves it.
struct Epochs(Vec<Epoch>);

struct Epoch {
    at: Seconds,
    last_seen: Seconds,
}

impl Epochs {
    /// Anything less is taken for an error of reading.
    const STEP: Seconds = 1e-3;

    /// Converts `time`, which may have been written down before a step. The epoch is `at` by `now`.
    fn convert(&mut self, time: Seconds, at: Seconds, now: Seconds) -> Seconds {
        match self.0.last_mut() {
            Some(last) if (last.at - at).abs() < Self::STEP => last.last_seen = now,
            _ => self.0.push(Epoch { at, last_seen: now }),
        }
        // An epoch began after the one before it was last seen.
        let fits =
            |pair: &&[Epoch]| (pair[0].last_seen..=now + Self::STEP).contains(&(pair[1].at + time));
        self.0.windows(2).rfind(fits).map_or(&self.0[0], |pair| &pair[1]).at + time
    }
}

#[cfg(test)]
mod tests {
    use super::Epochs;

    #[test]
    fn a_time_keeps_its_place_on_either_side_of_a_step_of_the_wall_clock() {
        for step in [60.0, -60.0] {
            let mut epochs = Epochs(Vec::new());
            assert_eq!(epochs.convert(1099.0, -1000.0, 100.0), 99.0);
            // The wall clock steps at 102.
            assert_eq!(epochs.convert(1103.0 + step, -1000.0 - step, 104.0), 103.0);
            assert_eq!(epochs.convert(1101.0, -1000.0 - step, 105.0), 101.0);
        }
    }
}
