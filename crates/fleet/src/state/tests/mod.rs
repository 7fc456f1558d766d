//! Tests of the state machine, against scripted agents.

mod bounds;
mod checks;
mod domains;
mod ends;
mod indexes;
mod lying_host;
mod nova;
mod random;
mod reboots;
mod relapses;
mod rollout;
pub(super) mod script;
mod scripted;
mod status;
mod steps;
mod takeover;
