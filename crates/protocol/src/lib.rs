//! The migration protocol, without sockets, clocks or threads.
//!
//! - [`frame`], [`pages`] and [`message`] say what the bytes mean, and [`handshake`] agrees on it.
//! - [`backlog`] is the source's account of what the destination lacks.
//! - [`page_versions`] is the fence between rounds: it keeps an older copy of a page off a newer one.
//! - [`delta`] lets a page that goes again send only what changed.
//! - [`handover`] decides which host may run the guest.

pub mod backlog;
mod buffer;
pub mod compression;
pub mod delta;
pub mod frame;
pub mod handover;
pub mod handshake;
pub mod message;
mod page_set;
pub mod page_versions;
pub mod pages;
mod text;
mod units;

pub use buffer::Buffer;
pub use page_set::PageSet;
pub use units::{BatchId, CHUNK_PAGES, PAGE_BYTES, Page, Round, Span, StreamId};
