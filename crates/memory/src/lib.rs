//! Guest RAM, and all of decant's `unsafe`.
//!
//! RAM is a file on a huge-page tmpfs. The VMM maps it and creates a userfaultfd; the agent maps
//! it a second time and works on the VMM's mapping from outside, through a copy of that descriptor.
#![allow(unsafe_code)]

mod mapping;
mod userfault;

pub use mapping::Mapping;
pub use userfault::create_userfaultfd;

/// Bytes in a page.
pub const PAGE_BYTES: usize = 4096;

/// Bytes in a huge page.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;
