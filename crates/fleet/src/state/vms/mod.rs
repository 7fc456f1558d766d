//! What is known of each VM: where its copies are, whether it is alive, and its rules.

pub(super) mod boots;
pub(in crate::state) mod forks;
pub(super) mod index;
pub(super) mod liveness;
pub(super) mod names;
pub(super) mod registry;
pub(super) mod rivals;
pub(super) mod rules;
pub(super) mod vanished;
