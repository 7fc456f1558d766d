//! The destination of a migration.
//!
//! A [`Destination`] joins the [`Handover`], which decides whether the guest runs here, to the session,
//! which knows what each connection carries, and runs the timers of both.

mod action;
mod fetch_timer;
mod handover;
mod machine;
mod session;

pub use action::{Action, ConnectionId};
pub use handover::{Handover, Input, Output};
pub use machine::Destination;
