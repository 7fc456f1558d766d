//! A real [`Fleet`], run on a simulated clock against a model of its hosts.
//!
//! A dry run uses it to find the plan and its length. The lab's simulated night adds busy guests
//! and failures.

#[cfg(test)]
mod drain_tests;
mod forecast;
mod hosts;
#[cfg(test)]
mod network_tests;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use decant_api::agent::Report;
use decant_api::{Vm, VmSpec};
use rand::{SeedableRng, rngs::StdRng};

use crate::state::{Fleet, Intent, Order, Repair};
pub use forecast::{forecast, forecast_with};
use hosts::Hosts;
pub use hosts::Work;

/// When nothing changes, the fleet is given a step this often, or after this many short ticks.
const IDLE_STEP_MS: u64 = 5_000;
const IDLE_STEP_TICKS: u64 = 25;

/// What a VM's move takes, on a path of so many bytes a second.
type Model<'a> = dyn Fn(&VmSpec, u64) -> Work + 'a;

/// A controller and its simulated hosts.
pub struct FleetSimulator<'a> {
    /// The controller. Its store never fails, and takes no time.
    pub fleet: Fleet,
    hosts: Hosts,
    work: Box<Model<'a>>,
    now_ms: u64,
    stepped_ms: u64,
    slowest_step: Duration,
}

impl<'a> FleetSimulator<'a> {
    /// Each report is a host that is up. `link_rate` is in bytes a second, and `work` says what a
    /// VM's move takes at a rate.
    pub fn new(
        intent: Intent,
        reports: Vec<Report>,
        link_rate: u64,
        work: impl Fn(&VmSpec, u64) -> Work + 'a,
    ) -> Self {
        let names: Vec<_> = intent.hosts.keys().cloned().collect();
        let mut fleet = Fleet::new(intent, StdRng::seed_from_u64(0));
        names.iter().for_each(|name| fleet.handle_unreachable(name, "it is off, or cut off"));
        let hosts = Hosts::new(reports, link_rate);
        let mut this = Self {
            fleet,
            hosts,
            work: Box::new(work),
            now_ms: 0,
            stepped_ms: 0,
            slowest_step: Duration::ZERO,
        };
        this.deliver_reports();
        this
    }

    /// The time since the start.
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    /// Lets the controller act, and then time pass. Returns its orders. The moves among them have
    /// been started, but the caller must do the patching.
    pub fn tick(&mut self, ms: u64) -> Vec<Order> {
        let mut orders = Vec::new();
        let idle_step_ms = IDLE_STEP_MS.min(ms * IDLE_STEP_TICKS);
        while self.fleet.needs_step() || self.now_ms >= self.stepped_ms + idle_step_ms {
            self.stepped_ms = self.now_ms;
            let started = Instant::now();
            orders.extend(self.fleet.step(self.now_ms));
            self.slowest_step = self.slowest_step.max(started.elapsed());
            // The modelled hosts' reports are never out of date.
            for order in orders.extract_if(.., |it| matches!(it, Order::Refresh { .. })) {
                self.fleet.finished(&order, None);
            }
            let (_, count) = self.fleet.take_changes();
            self.fleet.handle_saved(count);
        }
        for order in &orders {
            match order {
                Order::Move(outgoing) => {
                    let attempt = &outgoing.attempt;
                    let rate = self.hosts.path_rate(&attempt.source, &attempt.destination);
                    self.hosts.start(attempt, (self.work)(&attempt.vm, rate));
                }
                Order::Repair { repair: Repair::Cancel(id), .. } => self.hosts.cancel(*id),
                Order::Repair { .. } | Order::Refresh { .. } | Order::Patch { .. } => {}
            }
        }
        self.hosts.pass(ms);
        self.now_ms += ms;
        self.deliver_reports();
        // These repairs are not modelled. Called done, they would be ordered again at every tick.
        let is_done = |order: &&Order| {
            !matches!(order, Order::Repair { repair: Repair::Resolve(..) | Repair::Tidy(..), .. })
        };
        orders.iter().filter(is_done).for_each(|order| self.fleet.finished(order, None));
        orders
    }

    /// Cuts a host off from the controller and its peers, or reconnects it. Its migrations stand
    /// still meanwhile.
    pub fn set_reachable(&mut self, host: &str, reachable: bool) {
        self.hosts.set_reachable(host, reachable);
        if !reachable {
            self.fleet.handle_unreachable(host, "it is off, or cut off");
        }
        self.deliver_reports();
    }

    /// Gives a host's link another rate. The controller is not told.
    pub fn set_link_rate(&mut self, host: &str, rate: u64) {
        self.hosts.set_link_rate(host, rate);
    }

    /// Fails a host's migrations that are still in precopy.
    pub fn break_precopies(&mut self, host: &str) {
        self.hosts.break_precopies(host);
    }

    /// Switches a host off until it is made reachable again, freshly booted. Its VMs die.
    pub fn power_off(&mut self, host: &str) {
        self.set_reachable(host, false);
        self.hosts.wipe(host);
    }

    /// The longest wall-clock time that a step of the controller has taken.
    pub fn slowest_step(&self) -> Duration {
        self.slowest_step
    }

    /// Whether any migration is under way.
    pub fn is_moving(&self) -> bool {
        self.hosts.is_moving()
    }

    /// Every copy on every host, whatever the controller believes.
    pub fn copies(&self) -> impl Iterator<Item = &Vm> {
        self.hosts.copies()
    }

    fn deliver_reports(&mut self) {
        self.hosts.take_reports().into_iter().for_each(|report| self.fleet.handle_report(report));
    }
}
