//! Slows a guest by stopping its VMM's process for a few milliseconds at a time.
//!
//! The signals are `SIGSTOP` and `SIGCONT`, so this works for any VMM, and has no bearing on a
//! VMM's own pause: a paused guest stays paused when its process continues. If the agent dies or
//! freezes between the two signals, the kernel sends the second, through a [`Failsafe`].

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use decant_memory::{Failsafe, make_thread_realtime};
use parking_lot::Mutex;
use rustix::process::{Signal, pidfd_send_signal, setpriority_process};

use crate::{Attachment, Error};

/// For how long the guest is stopped at a time, unless [`MIN_RUN`] calls for longer.
const STOP: Duration = Duration::from_millis(4);

/// In a shorter time the guest's threads would barely have woken.
const MIN_RUN: Duration = Duration::from_micros(200);

/// The longest that a frozen agent can leave the guest stopped.
const FAILSAFE_INTERVAL: Duration = Duration::from_millis(250);

/// A guest being slowed. Once this has been dropped, the guest is back at full speed.
pub struct Throttle(Arc<Slicer>);

struct Slicer {
    process: OwnedFd,
    /// `None` once the throttle has ended. The process is only ever stopped under this lock.
    percent: Mutex<Option<u8>>,
}

impl Throttle {
    pub(crate) fn start(vmm: Attachment<'_>, percent: u8) -> Result<Self, Error> {
        let failed = |reason: &dyn ToString| Error::failed("be throttled", reason.to_string());
        let failsafe = Failsafe::new(vmm.pid, FAILSAFE_INTERVAL).map_err(|it| failed(&it))?;
        let process = vmm.process.try_clone_to_owned().map_err(|it| failed(&it))?;
        let this = Self(Arc::new(Slicer { process, percent: Mutex::new(None) }));
        this.set(percent);
        let slicer = this.0.clone();
        let thread = thread::Builder::new().name("throttle".into()).spawn(move || {
            slicer.run();
            drop(failsafe);
        });
        thread.map(|_| this).map_err(|it| failed(&it))
    }

    /// Keeps the guest stopped for `percent` of the time, from 0 to 99, from the next slice on.
    pub fn set(&self, percent: u8) {
        assert!(percent < 100);
        *self.0.percent.lock() = Some(percent);
    }
}

impl Drop for Throttle {
    /// This does not wait for the thread: a pause follows, and the guest runs flat out until then.
    fn drop(&mut self) {
        *self.0.percent.lock() = None;
        _ = pidfd_send_signal(&self.0.process, Signal::CONT);
    }
}

impl Slicer {
    /// Stops and continues the process, until it exits or the throttle ends.
    fn run(&self) {
        // Otherwise the guest's threads take this one's core as they wake, and run for a whole
        // timeslice. If real time is not allowed, the slices are merely coarser.
        if make_thread_realtime().is_err() {
            _ = setpriority_process(Some(rustix::thread::gettid()), -15);
        }
        while let Some(percent) = self.stop() {
            if percent == 0.0 {
                thread::sleep(STOP);
                continue;
            }
            let (began, stop_to_run) = (Instant::now(), percent / (100.0 - percent));
            thread::sleep(STOP.max(MIN_RUN.mul_f64(stop_to_run)));
            _ = pidfd_send_signal(&self.process, Signal::CONT);
            // A stop that overran is made up for, so the guest gets its share on a busy host too.
            // One that lasted as long as this means that the agent was frozen, and not the guest.
            thread::sleep(began.elapsed().min(FAILSAFE_INTERVAL).div_f64(stop_to_run));
        }
    }

    /// Stops the process if it is still being throttled, and says by what percentage.
    fn stop(&self) -> Option<f64> {
        let percent = self.percent.lock();
        let stop = || pidfd_send_signal(&self.process, Signal::STOP).is_ok();
        percent.filter(|&percent| percent == 0 || stop()).map(f64::from)
    }
}
