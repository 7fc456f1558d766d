//! The source of a migration.
//!
//! A [`Source`] joins the [`Handover`], which decides where the guest runs, to the sessions, which keep
//! the hosts connected, and runs the timers of both.

mod action;
mod handover;
mod machine;
mod pool;
mod sessions;

pub use action::Action;
pub use handover::{Handover, Input, Output};
pub use machine::{Opened, PageEvent, Readings, Source};
pub use pool::{Pool, SHORT_FRAME_BYTES, Window};
