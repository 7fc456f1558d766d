//! Reads the guests' meters at short intervals, so that any span can be measured afterwards.

use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;

use crate::clock;
use crate::guest::{self, Meters};
use crate::sandbox::DIRECTORY;
use crate::verdict::Readings;
use crate::workload::Fleet;

pub struct Sampler {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<Vec<Readings>>,
}

impl Sampler {
    /// Starts on the fleet's VMs, which have booted.
    pub fn start(fleet: &Fleet) -> Result<Self> {
        let mut readings = Vec::new();
        for vm in &fleet.vms {
            let meters =
                Meters::open(&guest::directory(Path::new(DIRECTORY), &vm.name), &vm.guest)?;
            readings.push(Readings { meters, samples: Vec::new() });
        }
        let interval = Duration::from_millis(fleet.vms.len().max(10) as u64);
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            loop {
                for vm in &mut readings {
                    vm.samples.push((clock::now(), vm.meters.work()));
                }
                if stopped.recv_timeout(interval) != Err(RecvTimeoutError::Timeout) {
                    return readings;
                }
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
