//! A moving domain's disks: which are shared and which are copied, and the proof of each.
//!
//! ```text
//! source       plan ─ mark ──────────────────────────────────────────────── Confirm ─ set aside
//! destination           verify, book ─ Prepare ─ record ─ name ─ Finish ─ check ─ Resume
//! ```

pub(crate) mod activation;
pub(crate) mod arriving;
pub(crate) mod aside_definition;
pub(crate) mod bases;
pub(crate) mod bitmap_storage;
pub(crate) mod bitmaps;
mod config_drive;
pub(crate) mod copy_targets;
pub(crate) mod descriptors;
pub(crate) mod error;
pub(crate) mod examination;
pub(crate) mod file_conflicts;
mod flattening;
pub(crate) mod flush;
pub(crate) mod guest_state;
pub(crate) mod inventory;
mod labels;
pub(crate) mod left_behind;
pub(crate) mod local_files;
mod long_reads;
pub(crate) mod marking;
pub(crate) mod mirror;
pub(crate) mod network;
mod occupant;
pub(crate) mod open_images;
pub(crate) mod own_files;
pub(crate) mod owners;
mod peer_writes;
pub(crate) mod plan;
pub(crate) mod premises;
pub(crate) mod proven_files;
mod purpose;
pub(crate) mod qcow2;
pub(crate) mod qemu_img;
pub(crate) mod real_paths;
mod records;
pub(crate) mod reserve;
pub(crate) mod space;
pub(crate) mod state_copies;
pub(crate) mod tpm;
pub(crate) mod tpm_failure;
pub mod unfinished;
pub(crate) mod unlocked;
pub(crate) mod unwritten_variables;
pub(crate) mod users;

pub(crate) fn text(error: impl ToString) -> String {
    error.to_string()
}
