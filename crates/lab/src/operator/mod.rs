//! The lab's operator: all that a person or a script would ask of the controller's API.
//!
//! | module | does |
//! | --- | --- |
//! | `drain`, `patch` | Drains a testbed's hosts once, directly or by a rollout. |
//! | `recovery` | Clears what blocks such a drain, and calls off one that is late. |
//! | `client` | Starts, moves, cancels and stops VMs at random, for soak tests. |
//! | `rollouts` | Starts one rollout after another, on machines that reboot by themselves. |
//! | `record` | Keeps what those two asked and were told, for the soak tests' checker. |

mod client;
mod drain;
mod patch;
pub(crate) mod record;
pub(crate) mod recovery;
pub(crate) mod rollouts;

pub(crate) use client::Operator;
pub use drain::Drainer;
