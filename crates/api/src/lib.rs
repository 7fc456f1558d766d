//! The HTTP API of agents and controllers. Bodies are JSON; a failure carries a [`Problem`].

pub mod agent;
mod bandwidth;
pub mod cleaning;
pub mod controller;
pub mod disks;
mod domain;
pub mod events;
pub mod exposure;
pub mod lists;
pub mod memory;
mod migration;
pub mod overview;
pub mod preparation;
mod problem;
pub mod proxy;
mod rack;
pub mod rebalance;
pub mod renewal;
pub mod report;
mod revocation;
pub mod rollout;
pub mod rules;
pub mod seeds;
pub mod steps;
pub mod stored;
pub mod stream;
pub mod traits;
mod verdict;
mod vm;

pub use bandwidth::Bandwidth;
pub use domain::{DomainSettings, LIBVIRT, MigrationEngine, Veto, prepare_timeout};
pub use migration::{
    BrownoutMiss, Channels, Failure, FailureKind, Latency, Round, StallCause, VmOutcome, Warning,
    WarningKind,
};
pub use migration::{Mark, Migration, MigrationId, Milestone, Parameters, Phase, Postcopy, Stats};
pub use problem::{Problem, ProblemKind};
pub use revocation::RevocationList;
pub use vm::{Console, Vm, VmSpec, VmState};

/// A state, spelt as in the API, and without the details that some states carry.
pub fn word(state: impl serde::Serialize) -> String {
    let json = serde_json::to_value(state).unwrap_or_default();
    let word = json.as_str().or(json["state"].as_str()).or(json["stage"].as_str());
    word.unwrap_or_default().into()
}
