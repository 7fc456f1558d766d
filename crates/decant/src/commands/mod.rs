//! The operator's commands, one module for each noun.

pub mod certs;
mod daemons;
pub mod events;
pub mod host;
mod host_clean;
mod host_placement;
mod lists;
pub mod migration;
mod parameters;
pub mod preparation;
pub mod rebalance;
mod renew;
pub mod report;
mod revoke;
pub mod rollout;
pub mod store;
pub mod vm;
mod vm_check;
mod vm_rules;
