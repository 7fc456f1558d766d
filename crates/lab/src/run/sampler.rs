//! Reads the guests' meters at short intervals, so that any span can be measured afterwards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;

use crate::clock::{self, Seconds};
use crate::guest::{self, Meters};
use crate::history::Log;
use crate::sandbox::DIRECTORY;
use crate::verdict::Readings;
use crate::workload::Fleet;

/// Shorter waits for a page are left out of the history.
const LONG_WAIT: Seconds = 1.0;

pub struct Sampler {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<Vec<Readings>>,
}

impl Sampler {
    /// Starts on the fleet's VMs, which have booted. Their long waits for pages go in the history.
    pub fn start(fleet: &Fleet, log: Arc<Log>) -> Result<Self> {
        let mut readings = Vec::new();
        for vm in &fleet.vms {
            let meters =
                Meters::open(&guest::directory(Path::new(DIRECTORY), &vm.name), &vm.guest)?;
            readings.push(Readings { meters, samples: Vec::new(), gaps: Vec::new() });
        }
        let interval = Duration::from_millis(fleet.vms.len().max(10) as u64);
        let (stop, stopped) = mpsc::channel();
        let mut waits: Vec<_> =
            fleet.vms.iter().map(|vm| (vm.name.clone(), Waits::default())).collect();
        let thread = thread::spawn(move || {
            let mut is_last = false;
            loop {
                for (vm, (name, waits)) in readings.iter_mut().zip(&mut waits) {
                    let now = clock::now();
                    vm.samples.push((now, vm.meters.work()));
                    vm.gaps.extend(vm.meters.take_longest_gap(now).map(|gap| (now, gap)));
                    let loads = vm.meters.loads().map(|load| load.filter(|_| !is_last));
                    for wait in waits.ended(now, loads) {
                        log.write(|it| it.vms.entry(name.clone()).or_default().waits.push(wait));
                    }
                }
                if is_last {
                    return readings;
                }
                is_last = stopped.recv_timeout(interval) != Err(RecvTimeoutError::Timeout);
            }
        });
        Ok(Self { stop, thread })
    }

    /// The readings of each VM, in the fleet's order.
    pub fn finish(self) -> Vec<Readings> {
        drop(self.stop);
        self.thread.join().expect("the sampler does not panic")
    }
}

/// The load that each of a guest's threads was last seen in, and from when until when.
#[derive(Default)]
struct Waits(BTreeMap<usize, (u64, Range<Seconds>)>);

impl Waits {
    /// Takes in the load that each thread is in now, and returns the long waits that have ended.
    fn ended(
        &mut self,
        now: Seconds,
        loads: impl Iterator<Item = Option<u64>>,
    ) -> Vec<Range<Seconds>> {
        let mut ended = Vec::new();
        for (thread, load) in loads.enumerate() {
            let mut since = now;
            match self.0.remove(&thread) {
                Some((known, wait)) if Some(known) == load => since = wait.start,
                Some((_, wait)) if wait.end - wait.start >= LONG_WAIT => ended.push(wait),
                _ => {}
            }
            self.0.extend(load.map(|load| (thread, (load, since..now))));
        }
        ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_one_load_that_is_seen_for_a_second_or_more() {
        let mut waits = Waits::default();
        let mut see = |now, loads: [Option<u64>; 2]| waits.ended(now, loads.into_iter()).pop();
        assert_eq!(see(0.0, [Some(1), Some(1)]), None);
        assert_eq!(see(2.0, [Some(1), Some(3)]), None);
        assert_eq!(see(2.5, [Some(1), Some(3)]), None);
        assert_eq!(see(4.0, [Some(3), None]), Some(0.0..2.5));
    }
}
