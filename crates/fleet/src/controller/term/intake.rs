//! The queue by which lanes reach the fleet. One thread waits for the fleet's lock on behalf of them
//! all, and then does every job that has come. See `journal/one-leader.md`.

use std::fmt;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

type Job<S> = Box<dyn FnOnce(&mut S) + Send>;

/// Jobs that wait for a state `S`. It has no bound, so a task waits for its last job before it adds another.
pub(in crate::controller) struct Intake<S> {
    jobs: Mutex<Vec<Job<S>>>,
    added: Notify,
}

impl<S> Intake<S> {
    pub fn new() -> Self {
        Self { jobs: Mutex::default(), added: Notify::new() }
    }

    /// Queues a job at once. It is done in its turn, whether or not its result is awaited.
    pub fn add<T: Send + 'static, F: FnOnce(&mut S) -> T + Send + 'static>(
        &self,
        job: F,
    ) -> impl Future<Output = T> + use<S, T, F> {
        let (done, result) = oneshot::channel();
        self.jobs.lock().push(Box::new(|state| _ = done.send(job(state))));
        self.added.notify_one();
        async { result.await.expect("a job is dropped only with its term") }
    }

    /// Waits until there may be a job.
    pub async fn wait(&self) {
        self.added.notified().await
    }

    /// Does the jobs that have come by now, in that order.
    pub fn run(&self, state: &mut S) {
        let jobs = std::mem::take(&mut *self.jobs.lock());
        jobs.into_iter().for_each(|job| job(state));
    }
}

impl<S> fmt::Debug for Intake<S> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Intake").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn one_turn_at_the_lock_does_every_waiting_job_in_order_even_if_nobody_awaits_it() {
        let (intake, mut done) = (Intake::<Vec<u32>>::new(), Vec::new());
        assert!(intake.wait().now_or_never().is_none());
        (0..1000).for_each(|number| drop(intake.add(move |done| done.push(number))));
        let mut last = Box::pin(intake.add(|done| done.len()));
        assert!(intake.wait().now_or_never().is_some() && last.as_mut().now_or_never().is_none());
        intake.run(&mut done);
        assert_eq!((last.now_or_never(), done), (Some(1000), Vec::from_iter(0..1000)));
    }
}
