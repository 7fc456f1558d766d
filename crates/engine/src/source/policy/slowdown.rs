//! Measures the work that dirty tracking takes from the guest.
//!
//! A vCPU that faults on a protected page runs this host's kernel in place of its guest. So the loss is the
//! share of the VMM's CPU time that goes to the kernel, less that share while only cold memory was sent. It
//! needs no word from the guest, and holds whatever a fault costs on this hardware.

use std::time::Duration;

use super::PrecopyStats;

/// The kernel counts CPU time in ticks, so a shorter window would be mostly noise.
const WINDOW: Duration = Duration::from_millis(40);

/// Time in the kernel beyond this for each page fault has another cause, such as a burst of I/O.
const DEAREST_FAULT: Duration = Duration::from_micros(100);

/// Most guests have the slack to make up for a smaller share.
const FELT_SHARE: f64 = 0.2;

/// No guest feels a smaller loss in all.
const FELT_LOSS: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Slowdown {
    /// Of the guest's time, in the latest window.
    pub share: f64,
    /// The sum over the windows in which it was felt.
    pub lost: Duration,
    /// Where the current window starts.
    base: Option<PrecopyStats>,
    /// The kernel's time and all the time, over the windows of cold memory.
    usual: (Duration, Duration),
}

impl Slowdown {
    pub fn update(&mut self, now: &PrecopyStats) {
        let base = *self.base.get_or_insert(*now);
        let time = now.elapsed.saturating_sub(base.elapsed);
        if time < WINDOW {
            return;
        }
        self.base = Some(*now);
        let kernel = now.guest.kernel_time.saturating_sub(base.guest.kernel_time);
        // A guest that does not keep one core busy has the rest of that to catch up in.
        let all = time.max(kernel + now.guest.own_time.saturating_sub(base.guest.own_time));
        if now.cold_left {
            self.usual = (self.usual.0 + kernel, self.usual.1 + all);
        }
        let usual = self.usual.0.div_duration_f64(self.usual.1.max(WINDOW));
        let faults = now.guest.faults.saturating_sub(base.guest.faults) as f64;
        let most = faults * DEAREST_FAULT.div_duration_f64(all);
        self.share = (kernel.div_duration_f64(all) - usual).clamp(0.0, most);
        if self.share >= FELT_SHARE {
            self.lost += time.mul_f64(self.share);
        }
    }

    pub fn is_felt(&self) -> bool {
        self.share >= FELT_SHARE && self.lost >= FELT_LOSS
    }
}
