//! The controller, from the inside out:
//!
//! - [`planner`] is a pure function that says which VM goes where.
//! - [`state`] is a state machine round it, without I/O: reports and requests go in, orders come
//!   out.
//! - [`simulator`] runs that against a model of the hosts, for dry runs.
//! - [`store`] keeps what operators asked for.
//! - [`openstack`] calls Keystone and Nova.
//! - [`export`] writes the report as CSV.
//! - [`controller`] connects those to agents and operators.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod controller;
pub mod export;
pub mod openstack;
pub mod planner;
pub mod simulator;
pub mod state;
pub mod store;
