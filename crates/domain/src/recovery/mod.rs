//! What a move leaves on a host, and how a restart or a boot settles it.

pub(crate) mod aside_definition;
pub(crate) mod left_behind;
pub mod unfinished;
pub(crate) mod unwritten_variables;
