//! Limits the CPU time of one task, so that one host's reports cannot starve the rest.

use std::future::poll_fn;
use std::pin::pin;
use std::task::ready;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep_until};

/// A task may use a tenth of a core on average.
const SLOWDOWN: u32 = 10;
/// After being idle, a task may use a tenth of this much CPU time without a break.
const BURST: Duration = Duration::from_secs(5);

/// Runs `task`, and holds it back while it is over its share. The task must yield now and then.
///
/// This counts CPU time and not wall time, so a wait for the fleet's lock is not held against it.
pub(super) async fn limit_cpu<T>(task: impl Future<Output = T>) -> T {
    let mut paid_until = Instant::now();
    let (mut task, mut rest) = (pin!(task), pin!(sleep_until(paid_until)));
    poll_fn(|context| {
        if paid_until > Instant::now() + BURST {
            rest.as_mut().reset(paid_until - BURST);
            ready!(rest.as_mut().poll(context));
        }
        let before = thread_cpu_time();
        let outcome = task.as_mut().poll(context);
        paid_until = paid_until.max(Instant::now()) + (thread_cpu_time() - before) * SLOWDOWN;
        outcome
    })
    .await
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
        limit_cpu(work).await;
        assert!(began.elapsed() > Duration::from_millis(4900), "{:?}", began.elapsed());
    }
}
