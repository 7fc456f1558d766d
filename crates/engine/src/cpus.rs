//! Keeps the engine's threads to the CPUs that the operator allows, and finds out how many of those are idle.

use std::time::{Duration, Instant};

use decant_memory::idle_time;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

use crate::Error;

/// Idle cores are counted no more often than this. The kernel counts in ticks of 10 ms.
const IDLE_INTERVAL: Duration = Duration::from_millis(50);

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

/// The CPU time of the calling thread so far.
pub fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// Counts the idle cores among those that the thread which made it could use.
pub struct IdleMeter {
    cpus: CpuSet,
    read_at: Instant,
    /// Their idle time by then, unless the kernel does not tell.
    idle: Option<Duration>,
}

/// How many cores were idle on average, over some time that has just ended.
#[derive(Clone, Copy, Debug)]
pub struct Idle {
    pub cores: f64,
    pub over: Duration,
}

impl IdleMeter {
    pub fn new() -> Self {
        let cpus = sched_getaffinity(None).unwrap_or_default();
        Self { idle: idle_time(&cpus), cpus, read_at: Instant::now() }
    }

    /// Gives the time since the last answer, once that is long enough.
    pub fn read(&mut self) -> Option<Idle> {
        let over = Some(self.read_at.elapsed()).filter(|&time| time >= IDLE_INTERVAL)?;
        self.read_at += over;
        let before = std::mem::replace(&mut self.idle, idle_time(&self.cpus))?;
        // A CPU that goes offline takes its time with it.
        Some(Idle { cores: self.idle?.checked_sub(before)?.div_duration_f64(over), over })
    }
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

/// TRIAL
pub fn x(name: &'static str, default: f64) -> f64 {
    static ALL: std::sync::LazyLock<Vec<(String, f64)>> = std::sync::LazyLock::new(|| {
        let all = std::env::var("DECANT_X").unwrap_or_default();
        all.split(',').filter_map(|it| it.split_once('=')).map(|(k, v)| (k.into(), v.parse().unwrap())).collect()
    });
    ALL.iter().find(|it| it.0 == name).map_or(default, |it| it.1)
}
