//! Seeds that outlive a move, so that nothing is sent twice. See `journal/trusting-contents.md`.
//!
//! ```text
//!   an order ─▶ OPEN ◀─ a pass ─▶ SEALED ─ a move ─▶ LENT ─ Prepare ─▶ OPEN ─▶ the guest's disk
//!                                   ▲                 │                  │ the move fails
//!                                   └─────────────────┴──────────────────┘
//! ```
//!
//! A seed is always a partial copy that decant has made. A guest's [old disk](old_disks) is none.
//!
//! Digests tell what a seed lacks, whatever has happened. [`rules`] spares them only if a copy ahead has compared
//! the seed, its [seal] holds, and the source has [recorded](recordings) every change since the *version* that
//! the seal names.

pub(crate) mod claim;
mod files;
pub(crate) mod keeper;
pub(crate) mod lineage;
pub(crate) mod loan;
mod messages;
pub(crate) mod old_disks;
pub(crate) mod parting;
pub(crate) mod pass;
pub(crate) mod recordings;
pub(crate) mod register;
mod rules;
mod seal;
pub(crate) mod sender;
pub(crate) mod upkeep;

/// The time of day. Only expiries go by it, so a step of the clock costs no more than a seed.
fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
