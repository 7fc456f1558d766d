//! The controller, from the inside out:
//!
//! - [`planner`] is a pure function that says which VM goes where.
//! - [`fleet`] is a state machine round it, without I/O: reports and requests go in, orders come out.
//! - [`store`] keeps what operators asked for.
//! - [`controller`] connects those to agents and operators.

pub mod controller;
pub mod fleet;
pub mod planner;
pub mod store;
