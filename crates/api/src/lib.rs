//! The HTTP API of agents and controllers. Bodies are JSON; a failure carries a [`Problem`].

pub mod agent;
mod bandwidth;
pub mod controller;
mod delta;
mod migration;
mod problem;
pub mod rollout;
mod vm;

pub use bandwidth::Bandwidth;
pub use migration::{Failure, FailureKind, Fate, Latency, Round};
pub use migration::{Figures, Goals, Mark, Migration, MigrationId, Milestone, Phase, Postcopy};
pub use problem::{Problem, ProblemKind};
pub use vm::{Console, Vm, VmSpec, VmState};
