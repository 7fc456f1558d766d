//! Serves and calls the HTTP API: its [`routes`] are here, and its types in `decant-api`.
//!
//! Wherever an `Option<Identity>` is asked for, `Some` is mutual TLS and `None` is plain TCP.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod audit;
mod blocking;
mod client;
mod connect;
mod failover;
mod fencing;
mod handler;
mod machine;
mod metrics;
mod renewal;
mod reports;
mod revocations;
pub mod routes;
mod server;
mod side_runtime;
mod term_file;

use std::time::Duration;

pub use audit::{AUDIT, AuditEntry, audited, lost_audit_lines, note_lost_audit_line};
pub use blocking::blocking;
pub use client::{Error, Page, RawBody, Watch, innermost};
pub use connect::{certificate_expiry, probe_port, server_certificate};
pub use fencing::{FenceGate, check_token, token_of};
pub use handler::{
    Caller, CallerAddress, CallerConnection, ErrorResponse, Json, Path, Query, Reply, lines,
};
pub use machine::probe_machine;
pub use metrics::Scrape;
pub use renewal::renewal_routes;
pub use reports::{deltas, reports};
pub use revocations::{revocation_list, revocation_routes};
pub use routes::{RouterExt, agent::AgentClient, controller::ControllerClient};
pub use server::{Server, serve};
pub use side_runtime::SideRuntime;

/// Both ends of a quiet connection ping this often.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// Either end closes the connection when a ping goes unanswered for this long.
const PING_TIMEOUT: Duration = Duration::from_secs(4);
