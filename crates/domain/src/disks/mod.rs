//! A moving domain's disks: which are shared and which are copied, and the proof of each.

pub(crate) mod copy_targets;
pub(crate) mod file_conflicts;
pub(crate) mod flush;
pub(crate) mod open_images;
pub(crate) mod owners;
pub(crate) mod plan;
pub(crate) mod real_paths;
pub(crate) mod uncopied;
pub(crate) mod unlocked;
