//! Seeds the copies of a domain's local disks by the engine's streams, under a dirty bitmap. In a move,
//! [the mirror](super::mirror) then carries only the rest. See `journal/seeding.md`.
//!
//! ```text
//! source's file ──────> reader ═ flow of blocks ═> writer ──────> destination's file
//! source's QEMU ─ NBD ──┘                             └─── NBD ─> destination's QEMU
//! ```
//!
//! [`machine`] decides the order of the steps, and says why no write is lost. [`source`] carries them out.

pub(crate) mod destination;
pub(crate) mod direct;
pub(crate) mod error;
mod huge_pages;
pub(crate) mod layout;
pub(crate) mod machine;
#[cfg(test)]
mod model;
mod reader;
pub(crate) mod source;
mod tables;
pub(crate) mod tap;
#[cfg(test)]
mod tests;
pub(crate) mod writer;
