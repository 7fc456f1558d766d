//! What has happened in the fleet, and who asked for what.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::overview::{HostSummary, MigrationSummary, VmSummary};
use crate::rollout::State;

/// One line of the event stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// Counts from 1 in each controller process. A gap means that events were dropped. It is 0 for
    /// a migration's end that a [resumed](Resume) watch had missed.
    pub number: u64,
    /// Where to [resume](Resume) a watch after this event.
    #[serde(default)]
    pub cursor: u64,
    /// The controller's clock, in milliseconds since 1970.
    pub at_ms: u64,
    /// What happened.
    #[serde(flatten)]
    pub kind: EventKind,
}

/// The query of a watch of events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
pub struct Resume {
    /// The `cursor` of the last event that was read, from any controller. The watch then has each
    /// later end of a migration, and no earlier one.
    pub after: Option<u64>,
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
    /// A migration reached a phase. Its end gives exactly one event.
    Migration(MigrationSummary),
    /// The rollout's state changed.
    Rollout(State),
}

impl EventKind {
    /// The migration, if this is its end.
    pub fn as_end(&self) -> Option<&MigrationSummary> {
        match self {
            Self::Migration(it) if it.phase.is_over() => Some(it),
            _ => None,
        }
    }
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
