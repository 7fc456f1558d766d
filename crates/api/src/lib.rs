//! The HTTP API of agents and controllers. Bodies are JSON; a failure carries a [`Problem`].

pub mod agent;
pub mod controller;
mod migration;
mod problem;
mod vm;

pub use migration::{Failure, FailureKind, Fate, Round};
pub use migration::{Figures, Goals, Mark, Migration, MigrationId, Milestone, Phase, Postcopy};
pub use problem::{Problem, ProblemKind};
pub use vm::{Console, Vm, VmSpec, VmState};
