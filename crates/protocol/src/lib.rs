//! The migration protocol, without sockets, clocks or threads.
//!
//! - [`frame`], [`pages`] and [`message`] define the wire format, and [`handshake`] negotiates it.
//! - [`backlog`] is the source's record of the dirty and unacknowledged pages.
//! - [`page_versions`] keeps an older copy of a page from overwriting a newer one on the
//!   destination.
//! - [`delta`] encodes a page that is sent again as its changed blocks.
//! - [`digests`] tells which pages are clean where the kernel does not track them.
//! - [`blocks`] is the flow of disk blocks, which needs no move.
//! - [`write_back`] answers a mirror's writes early.
//! - [`handover`] decides which host may run the guest.

// A page index or a length that wraps corrupts a guest silently. See `decant_protocol::cast`.
#![cfg_attr(
    not(test),
    warn(clippy::cast_possible_truncation, clippy::cast_possible_wrap, clippy::cast_sign_loss)
)]

pub mod backlog;
pub mod blocks;
mod buffer;
pub mod cast;
pub mod compression;
pub mod delta;
pub mod digests;
pub mod frame;
pub mod handover;
pub mod handshake;
mod malformed;
pub mod message;
mod page_set;
pub mod page_versions;
pub mod pages;
pub mod relay;
mod text;
mod units;
pub mod write_back;

pub use buffer::Buffer;
pub use page_set::PageSet;
pub use units::{BatchId, CHUNK_PAGES, PAGE_BYTES, Page, Round, Span, StreamId};
