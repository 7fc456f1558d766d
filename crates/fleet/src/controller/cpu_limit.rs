//! Limits the CPU time of one task, so that one host's reports cannot starve the rest.

use std::future::poll_fn;
use std::pin::pin;
use std::task::ready;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep_until};

/// A task may use a tenth of a core on average.
const SLOWDOWN: u32 = 10;
/// After being idle, a task may use a tenth of this much CPU time without a break.
const BURST: Duration = Duration::from_secs(5);
/// What it costs to wake another thread and be woken by it, with room to spare. No task's clock sees that.
const HANDOFF: Duration = Duration::from_micros(100);

/// One task's share. It counts CPU time and not wall time, so a wait for the fleet is not held against it.
#[derive(Debug)]
pub(super) struct CpuLimit {
    paid_until: Mutex<Instant>,
}

impl CpuLimit {
    pub fn new() -> Self {
        Self { paid_until: Instant::now().into() }
    }

    /// Runs `task`, and holds it back while it is over its share. The task must yield now and then.
    pub async fn run<T>(&self, task: impl Future<Output = T>) -> T {
        let (mut task, mut rest) = (pin!(task), pin!(sleep_until(Instant::now())));
        poll_fn(|context| {
            let paid_until = *self.paid_until.lock();
            if paid_until > Instant::now() + BURST {
                rest.as_mut().reset(paid_until - BURST);
                ready!(rest.as_mut().poll(context));
            }
            self.charge(Duration::ZERO, || task.as_mut().poll(context))
        })
        .await
    }

    /// Counts `work` as the task's, which has handed it to this thread.
    pub fn charge_handed_off<T>(&self, work: impl FnOnce() -> T) -> T {
        self.charge(HANDOFF, work)
    }

    fn charge<T>(&self, overhead: Duration, work: impl FnOnce() -> T) -> T {
        let before = thread_cpu_time();
        let (outcome, used) = (work(), thread_cpu_time() - before);
        let mut paid_until = self.paid_until.lock();
        *paid_until = Instant::now().max(*paid_until) + (used + overhead) * SLOWDOWN;
        outcome
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A busy machine only makes it take longer.
    #[tokio::test]
    async fn a_task_gets_a_tenth_of_a_core_after_half_a_second() {
        let (began, mut used) = (Instant::now(), Duration::ZERO);
        let work = async {
            while used < Duration::from_secs(1) {
                let before = thread_cpu_time();
                while thread_cpu_time() - before < Duration::from_millis(1) {}
                used += Duration::from_millis(1);
                tokio::task::yield_now().await;
            }
        };
        CpuLimit::new().run(work).await;
        assert!(began.elapsed() > Duration::from_millis(4900), "{:?}", began.elapsed());
    }
}
