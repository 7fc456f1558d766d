//! Carries out a rollout's orders of a host's own step, and of the gate hook.

use decant_api::steps::StepOrder;
use decant_api::{Failure, FailureKind, ProblemKind, VmOutcome, word};
use decant_http::Error;

use super::brief_hook;
use super::leader::Leader;

impl Leader {
    /// Gives the refusal for [`Order::Step`](crate::state::Order::Step).
    pub(super) async fn send_step(&self, host: &str, order: &StepOrder) -> Option<Failure> {
        let step = word(order.step);
        let Err(error) = self.command(host, async |agent| agent.run_step(order).await).await else {
            tracing::info!(host, step, "the host runs a step");
            return None;
        };
        tracing::warn!(host, step, %error, "the host has not taken a step");
        let is_final =
            matches!(&error, Error::Refused(problem) if problem.kind == ProblemKind::Invalid);
        let kind = if is_final { FailureKind::Host } else { FailureKind::PeerLost };
        Some(Failure { kind, vm_outcome: VmOutcome::Stayed, message: error.to_string() })
    }

    /// Says why the gate is shut, if it is.
    pub(super) async fn ask_gate(&self) -> Option<Failure> {
        let message =
            brief_hook::run("gate", &self.setup.gate_hook, &[], &[]).await.err()?.to_string();
        Some(Failure { kind: FailureKind::Host, vm_outcome: VmOutcome::Stayed, message })
    }
}
