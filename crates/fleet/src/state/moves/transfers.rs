//! What moves under way tell the planner about their paths, and its redirects.

use std::collections::HashMap;

use decant_api::Phase;

use super::record::{MoveRecord, Redirect};
use crate::planner::{Reading, Transfer};
use crate::state::Fleet;

/// The longest that a drain waits for a move to measure its path's bandwidth, from when the move leaves
/// the queue. No measurement comes if the path is dead, or the agent is too old to make one.
const PROBE_TIMEOUT_MS: u64 = 1000;
/// The most times that a VM is redirected before a move of it completes, so that its drain ends
/// however the rates swing.
const MAX_REDIRECTS: usize = 4;

impl Fleet {
    /// Takes in the rates that sources have measured.
    pub(in crate::state) fn learn_rates(&mut self, now_ms: u64) {
        self.rates.expire(now_ms);
        let inflows = self.inflows();
        self.moves.for_each_open(|record| {
            let view = record.source.as_ref().unwrap_or(&record.attempt);
            let path_rate = view.stats.path_rate;
            if view.phase == Phase::Queued {
                record.unmeasured_since_ms = None;
            }
            let since_ms = *record.unmeasured_since_ms.get_or_insert(now_ms);
            let is_over = view.phase.is_over() || record.refusal.is_some();
            record.is_probing = path_rate == 0 && !is_over && now_ms < since_ms + PROBE_TIMEOUT_MS;
            if record.is_confirmed() && !record.is_probing {
                let inflow = inflows.get(&view.destination).copied().unwrap_or(0);
                let reading = Reading { path_rate, inflow };
                self.rates.observe(&view.source, &view.destination, reading, now_ms);
            }
        });
    }

    /// The sum of the rates of the paths in use into each host.
    fn inflows(&self) -> HashMap<String, u64> {
        let mut paths: HashMap<_, u64> = HashMap::new();
        for it in self.transfers().into_iter().filter(|it| it.transfer_rate > 0) {
            let rate = paths.entry((it.source, it.destination)).or_default();
            *rate = it.path_rate.max(it.transfer_rate).max(*rate);
        }
        let mut inflows: HashMap<String, u64> = HashMap::new();
        for ((_, destination), rate) in paths {
            let inflow = inflows.entry(destination.into()).or_default();
            *inflow = inflow.saturating_add(rate);
        }
        inflows
    }

    pub(in crate::state) fn transfers(&self) -> Vec<Transfer<'_>> {
        let under_way =
            |it: &&MoveRecord| it.source.as_ref().map_or(it.ordering, |it| !it.phase.is_over());
        self.moves.open().filter(under_way).map(|record| self.transfer(record)).collect()
    }

    fn transfer<'a>(&self, record: &'a MoveRecord) -> Transfer<'a> {
        let view = record.source.as_ref().unwrap_or(&record.attempt);
        Transfer {
            vm: &view.vm,
            source: &view.source,
            destination: &view.destination,
            remaining_bytes: (view.stats.sent_bytes > 0).then_some(view.stats.remaining_bytes),
            transfer_rate: view.stats.transfer_rate,
            path_rate: view.stats.path_rate,
            stalled_s: view.stalled_s,
            is_probing: record.is_probing,
            may_redirect: record.is_in_precopy()
                && record.planned
                && !record.ordering
                && self.is_reachable(&view.source)
                && self.backoff.redirects(&view.vm).len() < MAX_REDIRECTS,
            is_redirected: record.is_in_precopy() && record.redirect.is_some(),
        }
    }

    /// Marks the moves that the plan redirects, and those to a host that is about to shut down.
    /// [`Self::order_repairs`] cancels them.
    pub(in crate::state) fn mark_redirects(&mut self) {
        let vms = std::mem::take(&mut self.plan.redirects);
        self.moves.for_each_open(|record| {
            if record.is_in_precopy() && vms.contains(&record.attempt.vm) {
                self.backoff.note_redirect(&record.attempt);
                let redirect = match self.hosts.get(&record.attempt.destination) {
                    Some(host) if host.reachable => Redirect::SlowPath,
                    _ => Redirect::SilentHost,
                };
                (record.redirect, self.needs_step) = (Some(redirect), true);
            }
            let report =
                self.hosts.get(&record.attempt.destination).and_then(|it| it.report.as_ref());
            if report.is_some_and(|it| it.is_shutdown_scheduled)
                && record.is_in_precopy()
                && record.redirect.is_none()
            {
                (record.redirect, self.needs_step) = (Some(Redirect::ScheduledShutdown), true);
            }
        });
    }
}
