//! A soak test on machines that share nothing but a network. `docs/multi-host.md` says how to run one.
//!
//! ```text
//! soak multi-host: operator ── controllers ── agent ── guests ──┐  soak host,
//!                  recorder ──── UDP ──── trace server ── trace ┘  on each machine
//! ```
//!
//! Faults come from outside, by any means. The `recorder` sees them as silences and restarts, and
//! copies each host's trace file as it grows. It also measures each host's clock offset (`clocks`).
//! `requests` times the controller's answers.

mod access;
mod clocks;
mod host;
mod linux;
mod recorder;
mod requests;
mod run;
mod summary;
mod trace_server;

pub use self::host::Machine;
pub use self::run::Plan;
pub use self::summary::{Summary, check};
