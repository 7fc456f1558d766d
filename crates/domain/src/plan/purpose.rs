//! Which look at a domain's disks is being taken.

/// Why a domain's disks are marked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A move follows.
    Move,
    /// The destination has prepared, and has the images open. The move's job is held.
    Recheck,
    /// Nothing follows, so nothing is recorded or locked for good.
    DryRun,
}
