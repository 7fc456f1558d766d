//! The figures of a run.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::Serialize;

use crate::clock::Seconds;
use crate::rollout::quantile;

/// How a run went. Times are reported, but are no part of `ok`. `docs/scale.md` explains each key.
#[derive(Clone, Debug, Default, Serialize)]
#[allow(missing_docs)]
pub struct Report {
    pub ok: bool,
    pub violations: Vec<String>,
    pub problems: Vec<String>,
    pub hosts: usize,
    pub vms: usize,
    pub false_unreachable: usize,
    pub slot_to_order_p99_s: Seconds,
    pub slot_to_order: Spread,
    pub slot_to_order_in_faults: Spread,
    pub status_p99_s: Seconds,
    pub calls: BTreeMap<&'static str, Spread>,
    pub takeover_s: Option<Seconds>,
    pub dry_run_s: Option<Seconds>,
    pub morning_s: BTreeMap<&'static str, Seconds>,
    pub controller_cores: f64,
    pub controller_peak_mib: f64,
    pub rollout_s: Seconds,
    pub moves: usize,
    pub failed_moves: usize,
    pub late_commands: usize,
    pub reboots: usize,
    pub stand_in_lag_s: Seconds,
    pub load_average: f64,
}

/// How long some things took.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[allow(missing_docs)]
pub struct Spread {
    pub count: usize,
    pub p50_s: Seconds,
    pub p99_s: Seconds,
    pub max_s: Seconds,
}

impl Spread {
    pub(super) fn of<'a>(spans: impl Iterator<Item = &'a Range<Seconds>>) -> Self {
        let mut times = Vec::from_iter(spans.map(|span| span.end - span.start));
        times.sort_by(f64::total_cmp);
        let [p50_s, p99_s, max_s] = [0.5, 0.99, 1.0].map(|share| quantile(&times, share));
        Self { count: times.len(), p50_s, p99_s, max_s }
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, p50_s, p99_s, max_s } = self;
        write!(f, "p50 {p50_s:.2} s, p99 {p99_s:.2} s, longest {max_s:.2} s, of {count}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { hosts, vms, rollout_s, moves, failed_moves, reboots, late_commands, .. } = self;
        let mut line = |name: &str, text: &dyn fmt::Display| writeln!(f, "{name:22}{text}");
        line("fleet", &format_args!("{hosts} hosts and {vms} VMs, for {rollout_s:.0} s"))?;
        line(
            "work",
            &format_args!("{moves} moves, {failed_moves} more failed, {reboots} reboots"),
        )?;
        line("false unreachable", &self.false_unreachable)?;
        line("late commands", late_commands)?;
        line("slot to order", &self.slot_to_order)?;
        line("  during the faults", &self.slot_to_order_in_faults)?;
        self.calls.iter().try_for_each(|(name, spread)| line(name, spread))?;
        for (name, seconds) in [("takeover", self.takeover_s), ("dry run", self.dry_run_s)] {
            seconds.iter().try_for_each(|it| line(name, &format_args!("{it:.1} s")))?;
        }
        for (command, seconds) in &self.morning_s {
            line("afterwards", &format_args!("{seconds:.2} s for `{command}`"))?;
        }
        let Self { controller_cores: cores, controller_peak_mib: mib, .. } = self;
        line(
            "controllers",
            &format_args!("{cores:.2} cores together, and up to {mib:.0} MiB each"),
        )?;
        let Self { load_average: load, stand_in_lag_s: lag, .. } = self;
        line("this machine", &format_args!("load {load:.0}, stand-ins up to {lag:.2} s late"))?;
        self.violations.iter().try_for_each(|violation| line("violation", violation))?;
        self.problems.iter().try_for_each(|problem| line("problem", problem))?;
        write!(f, "{}", if self.ok { "ok" } else { "NOT OK" })
    }
}
