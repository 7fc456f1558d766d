//! Keeps the engine's threads to the CPUs that the operator allows, and times them there.

use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

use crate::Error;

/// `None` is any CPU.
pub struct Cpus(Option<CpuSet>);

impl Cpus {
    /// An empty list allows all.
    pub fn new(numbers: &[usize]) -> Result<Self, Error> {
        let (ours, mut allowed) = (sched_getaffinity(None).unwrap_or_default(), CpuSet::new());
        for &cpu in numbers {
            if cpu >= CpuSet::MAX_CPU || !ours.is_set(cpu) {
                return Err(Error::Cpu(cpu));
            }
            allowed.set(cpu);
        }
        Ok(Self((!numbers.is_empty()).then_some(allowed)))
    }

    /// Every thread that `start` spawns inherits the limit. The caller's thread does not keep it,
    /// since it may launch a VMM next.
    pub fn confine<T>(&self, start: impl FnOnce() -> T) -> T {
        let (Some(allowed), Ok(own)) = (&self.0, sched_getaffinity(None)) else { return start() };
        if let Err(error) = sched_setaffinity(None, allowed) {
            tracing::warn!(%error, "the CPUs in `cpus` are gone, so this migration may use any");
        }
        let started = start();
        _ = sched_setaffinity(None, &own);
        started
    }
}

/// The CPU time of all the agent's threads so far.
pub fn process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_is_started_keeps_the_limit_and_the_caller_does_not() {
        let affinity = || sched_getaffinity(None).unwrap();
        let (before, cpu) = (affinity(), rustix::thread::sched_getcpu());
        let thread = Cpus::new(&[cpu]).unwrap().confine(|| std::thread::spawn(affinity));
        let limit = thread.join().unwrap();
        assert!(limit.is_set(cpu) && limit.count() == 1 && affinity() == before);
    }

    #[test]
    fn a_cpu_that_the_host_lacks_is_refused() {
        assert!(matches!(Cpus::new(&[100_000]), Err(Error::Cpu(100_000))));
    }
}
