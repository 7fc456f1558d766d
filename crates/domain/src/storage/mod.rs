//! A moving domain's disks: which are shared and which are copied, and the proof of each.
//!
//! ```text
//! source       plan ─ mark ──────────────────────────────────────────────── Confirm ─ set aside
//! destination           verify, book ─ Prepare ─ record ─ name ─ Finish ─ check ─ Resume
//! ```

pub(crate) mod absence;
pub(crate) mod arriving;
pub(crate) mod copies;
pub(crate) mod error;
pub(crate) mod files;
pub(crate) mod filters;
pub(crate) mod images;
pub(crate) mod kept;
pub(crate) mod marking;
pub(crate) mod mirror;
pub(crate) mod nbd;
pub(crate) mod nbd_server;
pub(crate) mod network;
pub(crate) mod proven_files;
pub(crate) mod seed;
pub(crate) mod shares;
pub(crate) mod writer_watch;

pub(crate) fn text(error: impl ToString) -> String {
    error.to_string()
}
