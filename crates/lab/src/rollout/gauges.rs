//! What a rollout costs the controller, and how quickly it answers meanwhile.

use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::Serialize;

use crate::clock::{self, Seconds};
use crate::testbed::{Control, Daemon, Testbed};

const INTERVAL: Seconds = 0.05;
/// The peak of CPU use is taken over spans of at least this long.
const WINDOW: Seconds = 1.0;

/// The figures. CPU is that of all three controllers together.
#[derive(Clone, Debug, Serialize)]
pub struct Gauges {
    controller_cores: f64,
    controller_peak_cores: f64,
    controller_peak_mib: f64,
    /// How often the fleet's status, `GET /v2/hosts` and then `GET /v2/rollout`, was asked for.
    status_calls: usize,
    status_p50_ms: f64,
    status_p99_ms: f64,
    status_max_ms: f64,
}

/// When the status was asked for and answered, and the CPU time used by then.
pub struct Samples(Vec<(Range<Seconds>, Seconds)>);

impl Gauges {
    pub(super) fn read(testbed: &Testbed, over: &AtomicBool) -> Samples {
        let mut samples = Vec::new();
        while samples.is_empty() || !over.load(Relaxed) {
            let asked = clock::now();
            let status = testbed.insist(async |api| api.hosts().await.and(api.rollout().await));
            let answered = if status.is_ok() { clock::now() } else { f64::INFINITY };
            samples
                .push((asked..answered, testbed.control.controllers.iter().map(Daemon::cpu).sum()));
            clock::sleep_until(asked + INTERVAL);
        }
        Samples(samples)
    }
}

impl Samples {
    /// Calls that waited for the `takeover` are left out of the latencies, since that is reported by itself.
    pub fn sum_up(&self, control: &Control, takeover: Range<Seconds>) -> Gauges {
        let clear =
            self.0.iter().filter(|(it, _)| it.end < takeover.start || it.start > takeover.end);
        let mut waits: Vec<_> = clear.map(|(call, _)| (call.end - call.start) * 1e3).collect();
        waits.sort_by(f64::total_cmp);
        let cores = |from: usize, to: usize| {
            let (from, to) = (&self.0[from], &self.0[to]);
            (to.1 - from.1) / (to.0.end - from.0.end)
        };
        let windows = (0..self.0.len()).filter_map(|from| {
            let to =
                (from..self.0.len()).find(|&to| self.0[to].0.end >= self.0[from].0.end + WINDOW);
            Some(cores(from, to?))
        });
        Gauges {
            controller_cores: cores(0, self.0.len() - 1),
            controller_peak_cores: windows.fold(0.0, f64::max),
            controller_peak_mib: control
                .controllers
                .iter()
                .map(Daemon::peak_mib)
                .fold(0.0, f64::max),
            status_calls: waits.len(),
            status_p50_ms: quantile(&waits, 0.5),
            status_p99_ms: quantile(&waits, 0.99),
            status_max_ms: quantile(&waits, 1.0),
        }
    }
}

/// The least of some sorted values that so great a share of them do not exceed.
pub fn quantile(sorted: &[f64], share: f64) -> f64 {
    let rank = (sorted.len() as f64 * share).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

impl fmt::Display for Gauges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            controller_cores: mean,
            controller_peak_cores: peak,
            controller_peak_mib: mib,
            ..
        } = self;
        writeln!(
            f,
            "controllers {mean:.2} cores, {peak:.2} in their busiest second, and up to {mib:.0} MiB each"
        )?;
        let Self {
            status_calls: calls,
            status_p50_ms: p50,
            status_p99_ms: p99,
            status_max_ms: max,
            ..
        } = self;
        writeln!(
            f,
            "status      p50 {p50:.1} ms, p99 {p99:.1} ms, longest {max:.1} ms, in {calls} calls"
        )
    }
}
