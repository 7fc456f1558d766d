//! The operator's commands, one module for each noun.

pub mod certs;
pub mod events;
pub mod host;
pub mod migration;
mod revoke;
pub mod rollout;
pub mod vm;
mod vm_check;
