//! Soak tests: one fleet lives through many moves and faults, and is checked afterwards.
//!
//! They share the testbed, the faults and the operator with the rest of the lab. They have a guest
//! and a checker of their own, so that one mistake cannot blind both checks. The `guest` follows a
//! seeded `script` and writes a `trace`. The `checker` replays the script, and compares the traces
//! with what the operator was told. [`local`] does that on a testbed, [`multi_host`] on real machines.

mod checker;
mod guest;
pub mod local;
pub mod multi_host;
mod report;
mod script;
mod trace;

pub use self::guest::trace_guest;
pub use self::report::Report;
