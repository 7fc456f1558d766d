//! What has happened in the fleet, and who asked for what.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::overview::{HostSummary, MigrationSummary, VmSummary};
use crate::rollout::State;

/// One line of the event stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// Counts from 1 in each controller process. A gap means that events were dropped.
    pub number: u64,
    /// The controller's clock, in milliseconds since 1970.
    pub at_ms: u64,
    /// What happened.
    #[serde(flatten)]
    pub kind: EventKind,
}

/// The kinds of event. A state that lasts less than a tenth of a second may give no event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "event", rename_all = "kebab-case")]
pub enum EventKind {
    /// This controller became the leader. Events follow for each host, VM and migration that is not
    /// at rest.
    Leading {
        /// Raised by each new leader.
        term: u64,
    },
    /// Someone gave a command, and was answered.
    Command(Command),
    /// A host's condition changed.
    Host(HostSummary),
    /// A VM became `held`, `failed` or `unknown`, or recovered.
    Vm(VmSummary),
    /// A migration reached a phase. Its end gives at least one event; tell a repeat by its ID and outcome.
    Migration(MigrationSummary),
    /// The rollout's state changed.
    Rollout(State),
}

/// An entry of the audit trail: any request that may change something, allowed or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Command {
    /// The certificate, as `NAME.ROLE`; `anyone` without TLS.
    pub who: String,
    /// The method and the path.
    pub request: String,
    /// The body, without tickets or a VM's settings, and cut short if it is long.
    pub body: Option<String>,
    /// The answer's HTTP status.
    pub status: u16,
}
