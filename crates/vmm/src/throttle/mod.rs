//! Auto-converge: slows a guest by stopping its vCPU threads for a few milliseconds at a time.
//!
//! Stopping the whole process would interrupt its disk I/O, which some storage answers with `EINTR`.
//! So a [tracer] stops single threads with `ptrace`. That needs nothing of the VMM but the
//! threads' ids, and has no bearing on the VMM's own pause. Each slice is asked for separately, so
//! the guest runs at full speed as soon as the agent dies or freezes.

mod tracer;

use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use decant_memory::make_thread_realtime;
use parking_lot::{Condvar, Mutex};
use rustix::process::setpriority_process;

use self::tracer::{Slice, Tracer};
use crate::{Error, Process};

/// For how long the guest is stopped at a time, unless [`MIN_RUN`] calls for longer.
const STOP: Duration = Duration::from_millis(4);

/// The shortest time for which the guest runs between two stops. In less, its threads would barely
/// have woken.
const MIN_RUN: Duration = Duration::from_micros(200);

/// A slice that seems longer than this means that the agent was frozen, and not the guest.
const MAX_STOP: Duration = Duration::from_millis(250);

/// A guest being slowed. Once this has been dropped, the guest is back at full speed.
pub struct Throttle(Arc<Slicer>);

struct Slicer {
    process: Process,
    vcpus: Vec<i32>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    percent: u8,
    is_ended: bool,
    /// The socket of the current tracer.
    socket: Option<Arc<UnixStream>>,
}

impl Throttle {
    /// `vcpus` are thread ids. Any that is not a thread of `process` is left alone.
    pub fn start(process: &Process, vcpus: Vec<i32>, percent: u8) -> Result<Self, Error> {
        let failed = |error| process.blame("be throttled", error);
        let (state, changed) = Default::default();
        let process = process.try_clone().map_err(failed)?;
        let this = Self(Arc::new(Slicer { process, vcpus, state, changed }));
        this.set(percent);
        let (slicer, (report, started)) = (this.0.clone(), mpsc::channel());
        let thread = thread::Builder::new().name("throttle".into()).spawn(move || {
            // Run at real-time priority, or the guest's threads take the tracer's core as they
            // wake, and run for a whole timeslice. If that is not allowed, the slices are merely
            // coarser.
            if make_thread_realtime().is_err() {
                _ = setpriority_process(Some(rustix::thread::gettid()), -15);
            }
            match slicer.first_tracer() {
                Ok(tracer) => {
                    _ = report.send(Ok(()));
                    // Whatever fails from here on leaves the guest at full speed.
                    _ = slicer.run(tracer);
                }
                Err(error) => _ = report.send(Err(error)),
            }
        });
        thread.and_then(|_| started.recv().expect("the thread reports")).map_err(failed)?;
        Ok(this)
    }

    /// Keeps the guest stopped for `percent` of the time, from 0 to 99, from the next slice on.
    pub fn set(&self, percent: u8) {
        assert!(percent < 100);
        self.0.state.lock().percent = percent;
        self.0.changed.notify_one();
    }
}

impl Drop for Throttle {
    /// Ends the throttle without waiting for the tracer: a pause follows, and the guest runs at
    /// full speed until then.
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_ended = true;
        state.socket.take().inspect(|socket| _ = socket.shutdown(Shutdown::Both));
        self.0.changed.notify_one();
    }
}

impl Slicer {
    /// Starts a tracer, and tests with an empty slice whether this host lets the threads be traced.
    fn first_tracer(&self) -> io::Result<Tracer> {
        let mut tracer = self.spawn_tracer()?;
        match tracer.stop_for(Duration::ZERO)? {
            Slice::Refused(error) => {
                Err(io::Error::other(format!("cannot stop its vCPUs with ptrace: {error}")))
            }
            Slice::Done | Slice::Killed => Ok(tracer),
        }
    }

    fn spawn_tracer(&self) -> io::Result<Tracer> {
        let tracer = Tracer::spawn(self.process.pid(), &self.vcpus)
            .map_err(|error| io::Error::other(format!("cannot start the tracer: {error}")))?;
        self.state.lock().socket = Some(tracer.socket.clone());
        Ok(tracer)
    }

    /// Asks for one slice after another, until the VMM exits or the throttle ends.
    fn run(&self, mut tracer: Tracer) -> io::Result<()> {
        while let Some(percent) = self.next_percent().filter(|_| self.process.is_alive()) {
            let (began, stop_to_run) = (Instant::now(), percent / (100.0 - percent));
            if let Slice::Killed = tracer.stop_for(STOP.max(MIN_RUN.mul_f64(stop_to_run)))? {
                tracer = self.spawn_tracer()?;
            }
            // A stop that overran is made up for, so the guest gets its share on a busy host too.
            thread::sleep(began.elapsed().min(MAX_STOP).div_f64(stop_to_run));
        }
        Ok(())
    }

    /// Waits while the percentage is 0. `None` means that the throttle has ended.
    fn next_percent(&self) -> Option<f64> {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| state.percent == 0 && !state.is_ended);
        (!state.is_ended).then_some(state.percent.into())
    }
}
