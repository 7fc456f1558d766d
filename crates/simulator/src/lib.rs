//! A deterministic simulation of one migration under random faults.
//!
//! It runs the engine's own state machines from `decant-core`, and its own accounts of pages from
//! `decant-protocol`. What it supplies is what the engine gets from the kernel: a clock, TCP connections,
//! VMMs, disks, records and RAM. A seed decides everything, so it replays exactly.
//! docs/simulator.md says what is modelled, and what each check demands.

mod checker;
mod controller;
mod destination;
mod environment;
mod event;
mod faults;
mod host;
mod network;
mod outbox;
mod scenario;
mod source;
#[cfg(test)]
mod stories;
mod summary;
mod world;

pub use checker::Violation;
pub use summary::{Summary, simulate, trace};
