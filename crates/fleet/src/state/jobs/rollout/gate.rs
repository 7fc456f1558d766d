//! The controller's `gate_hook`, by which something outside holds a rollout.
//!
//! No result is stored. The gate is shut until this leader has seen the hook pass, and again once that
//! is a while ago.

use decant_api::rollout::State;

use crate::state::{Fleet, Order, make_printable};

/// The time from the end of one run to the start of the next.
const INTERVAL_MS: u64 = 2000;
/// How long a pass counts after its run has ended. A run that hangs thus shuts the gate.
const VALID_MS: u64 = 30_000;

#[derive(Debug, Default)]
pub(in crate::state) struct Gate {
    is_running: bool,
    /// When the last run ended, and why it failed.
    last: Option<(u64, Option<String>)>,
}

impl Fleet {
    /// Runs the hook for as long as the rollout could take a host out.
    pub(super) fn advance_gate(&mut self) -> Option<Order> {
        if !self.has_gate() || self.rollout_state() != Some(&State::Running) {
            self.gate.last = None;
            return None;
        }
        let has_rested =
            self.gate.last.as_ref().is_none_or(|last| self.now_ms >= last.0 + INTERVAL_MS);
        let is_due = has_rested && !self.gate.is_running;
        self.gate.is_running |= is_due;
        is_due.then_some(Order::Gate)
    }

    pub(in crate::state) fn note_gate(&mut self, mut failure: Option<String>) {
        failure.iter_mut().for_each(make_printable);
        self.gate = Gate { is_running: false, last: Some((self.steady_ms(), failure)) };
    }

    /// Why no host installs, is taken out or is handed over, if that is for the gate.
    pub(super) fn why_gate_is_shut(&self) -> Option<&str> {
        match &self.gate.last {
            _ if !self.has_gate() => None,
            Some((_, Some(failure))) => Some(failure),
            Some((ended_ms, None)) if self.now_ms < ended_ms + VALID_MS => None,
            _ => Some("the gate hook has yet to answer"),
        }
    }

    fn has_gate(&self) -> bool {
        self.hooks.gates || self.rollout.as_ref().is_some_and(|rollout| rollout.has_gate_hook)
    }
}
