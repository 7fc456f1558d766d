//! The controller, from the inside out:
//!
//! - [`planner`] is a pure function that says which VM goes where.
//! - [`fleet`] is a state machine round it, without I/O: reports and requests go in, orders come out.
//! - [`rehearsal`] runs that against a model of the hosts, for dry runs.
//! - [`store`] keeps what operators asked for.
//! - [`controller`] connects those to agents and operators.

pub mod controller;
pub mod fleet;
pub mod planner;
pub mod rehearsal;
pub mod store;
