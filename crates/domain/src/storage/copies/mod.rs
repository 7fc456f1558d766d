//! The files and devices into which a destination copies disks.

mod blanks;
pub(crate) mod config_drive;
pub(crate) mod copy_targets;
pub(crate) mod estimate;
mod half_copies;
pub(crate) mod long_reads;
pub(crate) mod occupant;
pub(crate) mod space;
