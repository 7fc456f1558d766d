//! Orders reads of guest RAM after the disk reads that were in flight when it was write-protected.
//!
//! An `O_DIRECT` read pins its buffer when it is submitted, which dirties the page, and fills the
//! buffer later by DMA, which does not. So write-protect a chunk, [`request`](DiskBarrier::request)
//! a ticket, and read the chunk only when that ticket has passed: a drain of the disk I/O that
//! *began* after the request has *ended*.
//!
//! Only the barrier's own thread calls the VMM, so a hung disk blocks no other thread, and one drain
//! serves every ticket that was requested before it began.

use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_protocol::backlog::DiskTicket;
use decant_vmm::Vmm;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::Error;

/// One move's barrier. Dropping it ends its thread, once any call to the VMM has returned.
pub struct DiskBarrier(Arc<Shared>);

/// How long the disk drains have taken. One that is under way counts towards all three times.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    pub current: Duration,
    pub longest: Duration,
    pub total: Duration,
}

struct Shared {
    vmm: Arc<dyn Vmm>,
    state: Mutex<State>,
    /// Wakes the barrier's thread.
    requested: Condvar,
    /// Wakes the threads that wait for a ticket.
    drained: Condvar,
}

#[derive(Default)]
struct State {
    /// The latest ticket that was given out; `passed` is the latest that has passed.
    requested: DiskTicket,
    passed: DiskTicket,
    /// When drain `passed + 1` began, while it lasts.
    draining_since: Option<Instant>,
    /// The times of the drains that have ended.
    waits: Waits,
    failure: Option<decant_vmm::Error>,
    is_closed: bool,
    has_thread: bool,
    /// Whether [`Vmm::check_before_pause`] has been asked for, and has not passed.
    is_check_due: bool,
}

impl DiskBarrier {
    pub fn new(vmm: Arc<dyn Vmm>) -> Self {
        let (requested, drained) = Default::default();
        Self(Arc::new(Shared { vmm, state: Mutex::default(), requested, drained }))
    }

    /// Asks for a drain, without blocking. For a VMM with no direct disk I/O, the ticket has passed
    /// already.
    pub fn request(&self) -> DiskTicket {
        if !self.0.vmm.has_untracked_writes() {
            return DiskTicket::default();
        }
        let mut state = self.0.state.lock();
        self.start_thread(&mut state);
        // A drain that is under way began too early for this caller.
        state.requested =
            DiskTicket(state.passed.0 + 1 + u64::from(state.draining_since.is_some()));
        self.0.requested.notify_one();
        state.requested
    }

    /// Returns once the disks are fit for the pause. The wait counts as a drain's, so a disk that
    /// hangs ends the move, and with it this call.
    pub fn check_before_pause(&self) -> Result<(), Error> {
        if !self.0.vmm.has_untracked_writes() {
            return Ok(());
        }
        let mut state = self.0.state.lock();
        self.start_thread(&mut state);
        state.is_check_due = true;
        self.0.requested.notify_one();
        self.0.drained.wait_while(&mut state, |state| state.is_check_due && !state.is_closed);
        match state.is_check_due {
            true => Err(state.failure.clone().map_or(Error::Ended, Error::from)),
            false => Ok(()),
        }
    }

    /// It has been called by the time of the pause, so a failure comes before the commit.
    fn start_thread(&self, state: &mut State) {
        if !std::mem::replace(&mut state.has_thread, true) {
            let shared = self.0.clone();
            if let Err(error) = decant_threads::spawn("disks", move || shared.serve()) {
                let (action, reason) = ("drain its disks", error.to_string());
                state.failure = Some(decant_vmm::Error::Failed { action, reason });
                state.is_closed = true;
            }
        }
    }

    /// Whether the pages that were protected before `ticket` was requested may be read.
    pub fn is_passed(&self, ticket: DiskTicket) -> bool {
        ticket == DiskTicket::default() || ticket <= self.0.state.lock().passed
    }

    /// Says whether `ticket` passed within `timeout`. Fails if it never will.
    pub fn wait(&self, ticket: DiskTicket, timeout: Duration) -> Result<bool, Error> {
        let mut state = self.0.state.lock();
        let is_waiting = |state: &mut State| state.passed < ticket && !state.is_closed;
        self.0.drained.wait_while_for(&mut state, is_waiting, timeout);
        match (ticket <= state.passed, state.is_closed) {
            (false, true) => Err(state.failure.clone().map_or(Error::Ended, Error::from)),
            (is_passed, _) => Ok(is_passed),
        }
    }

    pub fn waits(&self) -> Waits {
        self.0.state.lock().waits_until_now()
    }

    /// Fails if a drain has failed.
    pub fn check(&self) -> Result<(), Error> {
        self.0.state.lock().failure.clone().map_or(Ok(()), |error| Err(error.into()))
    }

    /// Fails every wait for a ticket that has not passed, now and later.
    pub fn close(&self) {
        self.0.state.lock().is_closed = true;
        self.0.requested.notify_one();
        self.0.drained.notify_all();
    }
}

impl Drop for DiskBarrier {
    fn drop(&mut self) {
        self.close();
    }
}

impl Shared {
    fn serve(&self) {
        let mut state = self.state.lock();
        while !state.is_closed {
            let is_check = state.is_check_due;
            if state.requested <= state.passed && !is_check {
                self.requested.wait(&mut state);
                continue;
            }
            state.draining_since = Some(Instant::now());
            let drained = MutexGuard::unlocked(&mut state, || match is_check {
                true => self.vmm.check_before_pause(),
                false => self.vmm.await_device_writes(),
            });
            state.waits = Waits { current: Duration::ZERO, ..state.waits_until_now() };
            state.draining_since = None;
            match drained {
                Ok(()) if is_check => state.is_check_due = false,
                Ok(()) => state.passed.0 += 1,
                Err(error) => (state.failure, state.is_closed) = (Some(error), true),
            }
            self.drained.notify_all();
        }
    }
}

impl State {
    fn waits_until_now(&self) -> Waits {
        let current = self.draining_since.map_or(Duration::ZERO, |since| since.elapsed());
        Waits {
            current,
            longest: self.waits.longest.max(current),
            total: self.waits.total + current,
        }
    }
}

#[cfg(test)]
mod tests {
    use crossbeam_channel::{Receiver, Sender, bounded};
    use decant_vmm::{Attachment, Error as VmmError};

    use super::*;

    const LONG: Duration = Duration::from_secs(60);

    /// Announces each drain, and ends it with the outcome that the test sends.
    struct Disks {
        began: Sender<()>,
        outcomes: Receiver<Result<(), VmmError>>,
    }

    impl Vmm for Disks {
        fn await_device_writes(&self) -> Result<(), VmmError> {
            self.began.send(()).unwrap();
            self.outcomes.recv().unwrap()
        }
        fn attachment(&self) -> Attachment<'_> {
            unreachable!()
        }
        fn pause(&self) -> Result<(), VmmError> {
            unreachable!()
        }
        fn save(&self) -> Result<Vec<u8>, VmmError> {
            unreachable!()
        }
        fn load(&self, _: &[u8]) -> Result<(), VmmError> {
            unreachable!()
        }
        fn resume(&self) -> Result<(), VmmError> {
            unreachable!()
        }
        fn has_run(&self) -> Result<bool, VmmError> {
            unreachable!()
        }
        fn throttle(&self, _: u8) -> Result<decant_vmm::Throttle, VmmError> {
            unreachable!()
        }
        fn kill(&self) {}
        fn is_alive(&self) -> bool {
            true
        }
    }

    #[test]
    fn tickets_taken_during_a_drain_share_the_next_and_a_failure_passes_none() {
        let ((began, has_begun), (end, outcomes)) = (bounded(0), bounded(0));
        let barrier = DiskBarrier::new(Arc::new(Disks { began, outcomes }));
        let first = barrier.request();
        has_begun.recv().unwrap();
        let late = [barrier.request(), barrier.request()];
        end.send(Ok(())).unwrap();
        has_begun.recv().unwrap();
        assert!(barrier.is_passed(first) && !barrier.wait(late[0], Duration::ZERO).unwrap());
        end.send(Ok(())).unwrap();
        assert!(barrier.wait(late[0], LONG).unwrap() && barrier.is_passed(late[1]));

        let last = barrier.request();
        has_begun.recv().unwrap();
        end.send(Err(VmmError::Exited)).unwrap();
        assert!(matches!(barrier.wait(last, LONG), Err(Error::Vmm(VmmError::Exited))));
        assert!(barrier.check().is_err() && !barrier.is_passed(barrier.request()));
    }
}
