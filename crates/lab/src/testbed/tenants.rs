//! Stand-ins for the vCPUs of VMs that stay on a host: threads that never idle, on its agent's cores.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use anyhow::Result;

use super::Testbed;
use crate::clock::{self, Seconds};

/// The multiplications in one unit of work. Each waits for the last, so a busy sibling of the same core
/// hardly slows them.
const UNIT: usize = 10_000;

/// Every host's tenants. They work until this is dropped.
pub struct Tenants {
    tenants: Vec<Tenant>,
    started: Seconds,
}

struct Tenant {
    is_on_source: bool,
    done: Arc<AtomicU64>,
}

/// How many units each tenant had done at one moment.
pub struct Work {
    at: Seconds,
    done: Vec<u64>,
}

/// The largest share of its work that any tenant lost. `None` if those hosts have no tenant.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Losses {
    /// On the hosts that were drained.
    pub source: Option<f64>,
    /// On the others.
    pub destination: Option<f64>,
}

impl Tenants {
    /// Call it some time before the drain, in which each shows its own pace.
    pub fn start(testbed: &Testbed) -> Result<Self> {
        let mut tenants = Vec::new();
        for (spec, host) in testbed.fleet.hosts.iter().zip(&testbed.hosts) {
            for _ in 0..spec.tenants {
                let done = Arc::new(AtomicU64::new(0));
                let (counter, (started, id)) = (Arc::downgrade(&done), std::sync::mpsc::channel());
                thread::Builder::new().name("tenant".into()).spawn(move || {
                    _ = started.send(rustix::thread::gettid());
                    while let Some(done) = counter.upgrade() {
                        work_a_unit();
                        done.fetch_add(1, Relaxed);
                    }
                })?;
                host.pin(id.recv()?)?;
                tenants.push(Tenant { is_on_source: testbed.fleet.drains(&spec.name), done });
            }
        }
        tenants.iter().for_each(|tenant| tenant.done.store(0, Relaxed));
        Ok(Self { tenants, started: clock::now() })
    }

    /// What they have done so far.
    pub fn work(&self) -> Work {
        let done = self.tenants.iter().map(|tenant| tenant.done.load(Relaxed)).collect();
        Work { at: clock::now(), done }
    }

    /// What they have lost since `before`, against the pace of their host's quickest until then.
    pub fn losses(&self, before: &Work) -> Losses {
        let after = self.work();
        let worst = |is_on_source| {
            let places = || {
                (0..self.tenants.len()).filter(|&at| self.tenants[at].is_on_source == is_on_source)
            };
            let pace =
                places().map(|at| before.done[at]).max()? as f64 / (before.at - self.started);
            let least = places().map(|at| after.done[at] - before.done[at]).min()?;
            Some((1.0 - least as f64 / (pace * (after.at - before.at))).max(0.0))
        };
        Losses { source: worst(true), destination: worst(false) }
    }
}

impl Losses {
    /// A sentence for a report, unless there were no tenants.
    pub fn describe(self) -> Option<String> {
        let sides = [(self.source, "the source"), (self.destination, "a destination")];
        let parts = sides.map(|(share, side)| Some(format!("{:.1}% on {side}", share? * 100.0)));
        let parts = Vec::from_iter(parts.into_iter().flatten());
        (!parts.is_empty()).then(|| format!("the worst tenant lost {}", parts.join(", and ")))
    }
}

fn work_a_unit() {
    let seed = std::hint::black_box(3_u64);
    std::hint::black_box((0..UNIT).fold(seed, |value, _| value.wrapping_mul(value) ^ seed));
}
