//! Seeds that outlive a move, so that nothing is sent twice. See `journal/keeping-seeds.md`.
//!
//! ```text
//!   the guest leaves ──▶ SEALED, under its old-disk name ─┐
//!                                                         ├─ a move ─▶ LENT ─ Prepare ─▶ OPEN ─▶ the guest's disk
//!   an order ─▶ OPEN ◀─ a pass ─▶ SEALED, a partial copy ─┤             │                  │ the move fails
//!                                                         └─────────────┴──────────────────┘
//! ```
//!
//! Two questions are kept apart, and [`rules`] answers both.
//!
//! **May it be overwritten?** A partial copy always may. An old disk or a device may only if nobody has changed
//! it since it was [sealed](seal), and an old disk only for a guest that [descends from it](lineage).
//!
//! **What does it lack?** Digests tell, whatever has happened. They are spared only if the seal holds, and the
//! source has [recorded](recordings) every write since the *version* that the seal names.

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
