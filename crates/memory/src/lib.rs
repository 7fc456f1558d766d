//! Guest RAM, and all of decant's `unsafe`.
//!
//! The RAM of decant's own VMs is one file on a huge-page tmpfs. The VMM maps it and creates a
//! userfaultfd. The agent reads and writes pages through a second mapping, [`Ram`], and controls
//! what the guest sees of them from outside, through the [`GuestView`].
//!
//! Any other VM has [regions](Region), which both types join into one space of pages. A region that
//! is no shared file is read through the VMM's process, and a VMM that has no userfaultfd is given
//! one by injection.
//!
//! Real-time scheduling, the agent's allocator's options and the locking of its memory, the SIMD for deltas and WideLZ, a socket
//! option, a signal and an exit handler that no safe crate offers are here too, because they are `unsafe`.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]
// A page index or a length that wraps corrupts a guest silently. See `decant_protocol::cast`.
#![cfg_attr(
    not(test),
    warn(clippy::cast_possible_truncation, clippy::cast_possible_wrap, clippy::cast_sign_loss)
)]
#![allow(unsafe_code)]

mod aio;
mod allocator;
mod backing;
mod blocks;
mod cachestat;
mod check;
mod discards;
mod eventfd;
mod exit;
mod final_bits;
mod hashers;
mod holes;
#[cfg(target_arch = "x86_64")]
mod inject;
pub mod interrupt;
mod kernel;
mod lock;
mod mapping;
#[cfg(target_arch = "x86_64")]
mod non_temporal;
mod numa;
mod pagemap;
mod peer;
pub mod phantom;
#[cfg(target_arch = "x86_64")]
mod polyval;
mod private;
mod process;
mod procfs;
mod ram;
mod realtime;
mod region;
mod resident;
mod shared;
mod sigbus;
mod tracker;
mod userfault;
mod view;
mod widelz;
mod write_faults;
mod write_log;

use std::io;
use std::path::PathBuf;

pub use aio::write_beside_others;
pub use backing::check_regions;
pub use blocks::{BlockTracker, DirtyRun};
pub use check::{check_host, check_kernel, check_memory_dir, huge_tmpfs_options};
pub use discards::DiscardLog;
pub use eventfd::signal_eventfd;
pub use exit::skip_destructors_at_exit;
pub use final_bits::FinalBits;
pub use hashers::{fastest_hasher, hashers};
#[cfg(target_arch = "x86_64")]
pub use inject::{check_injection, find_userfaultfd, inject_userfaultfd, injector};
pub use kernel::{Kernel, PRETEND_KERNEL};
pub use lock::lock_own_memory;
pub use mapping::Mapping;
pub use pagemap::Residence;
pub use peer::peer_groups;
pub use procfs::{Usage, corrupted_kib, idle_time};
pub use ram::Ram;
pub use realtime::make_thread_realtime;
pub use region::Region;
pub use resident::{ResidentPages, likely_ram};
pub use tracker::{Coarse, Tracker};
pub use userfault::create_userfaultfd;
pub use view::GuestView;
pub use widelz::{fastest_widelz, widelz_variants};
pub use write_faults::{WriteFaultServer, WriteFaults};
pub use write_log::{Doubt, WriteLog};

/// Bytes in a page.
pub const PAGE_BYTES: usize = decant_protocol::PAGE_BYTES;

/// Bytes in a huge page.
pub const HUGE_PAGE_BYTES: usize = decant_protocol::CHUNK_PAGES as usize * PAGE_BYTES;

/// Why guest memory could not be handled.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The process may not create a userfaultfd.
    #[error(
        "creating a userfaultfd is not permitted: run as root, or with CAP_SYS_PTRACE; under SELinux, \
         see docs/platforms.md"
    )]
    Privilege,
    /// The kernel is too old, or built without something.
    #[error(
        "this kernel lacks {0}: decant needs Linux 6.1 or later with its updates, or a kernel with \
         the same backported, and CONFIG_USERFAULTFD and CONFIG_PTE_MARKER_UFFD_WP"
    )]
    Kernel(&'static str),
    /// The environment asks for a kernel that decant cannot pretend to run on.
    #[error("{PRETEND_KERNEL} must be 6.1 or 6.8; it is for tests, so you may want to unset it")]
    UnknownPretence,
    /// The directory for RAM is on the wrong kind of file system.
    #[error("{0} is not on a huge-page tmpfs: run `mount -t tmpfs -o huge=always tmpfs {0}`")]
    NotHugeTmpfs(PathBuf),
    /// The VMM gave an address at which the guest's writes would not reach the RAM file.
    #[error("the VMM has not mapped the whole RAM file, shared, at the address that it gave")]
    WrongMapping,
    /// A region is of a kind that decant cannot move.
    #[error("the guest's memory region `{region}` {why}")]
    Unsupported {
        /// Its name.
        region: String,
        /// What is wrong with it.
        why: &'static str,
    },
    /// The handshake has no room for the guest's regions.
    #[error(
        "the guest has too many memory regions, or too long names for them, for decant's engine"
    )]
    TooManyRegions,
    /// A userfaultfd could not be injected. The VMM runs on as before.
    #[error(
        "cannot inject a userfaultfd into the VMM, which is unharmed: could not {step}: {cause}; \
         see docs/security.md for what injection needs"
    )]
    Injection {
        /// What was tried.
        step: &'static str,
        /// Why it failed.
        cause: io::Error,
    },
    /// A library could not be loaded. The VMM runs on as before.
    #[error("cannot load a library into the VMM, which is unharmed: could not {step}: {cause}")]
    Loading {
        /// What was tried.
        step: &'static str,
        /// Why it failed.
        cause: io::Error,
    },
    /// The VMM's own [`WriteLog`] has failed.
    #[error("{0}")]
    Log(io::Error),
    /// The [`injector`] has failed, and says why.
    #[error("{0}")]
    Injector(String),
    /// The process whose memory was to be read is gone.
    #[error("the guest's memory is gone with its VMM, which has exited")]
    Exited,
    /// Pages could not be read, though their VMM lives. Another try may succeed.
    #[error(
        "the guest's memory could not be read, at or after byte {offset:#x} of a region: {cause}; \
         look in the kernel's log for a memory error, failed swap or a lack of memory"
    )]
    Unreadable {
        /// Where the read began in its region.
        offset: usize,
        /// The system call's error.
        cause: io::Error,
    },
    /// Pages have left the RAM file of a paused guest.
    #[error(
        "the paused guest's RAM was discarded on the source before all of it had been sent, as \
         QEMU does when it exits with `discard-data=on`"
    )]
    Emptied,
    /// The VMM has set up its userfaultfd itself.
    #[error("the VMM's userfaultfd has other features than decant needs: do not call UFFDIO_API")]
    WrongFeatures,
    /// The tmpfs has no room.
    #[error("the tmpfs that holds guest memory is full: free some of it, or enlarge it")]
    Full,
    /// Part of the RAM file could not be accessed.
    #[error(
        "part of the guest's RAM file is gone: its VMM has truncated it or punched a hole in it, \
         swap has failed, or the host has had a memory error; see the kernel's log"
    )]
    Damaged,
    /// The guest's mapping is gone, or no longer tracked.
    #[error("the guest's writes are no longer tracked; its process has probably exited")]
    Untracked,
    /// A system call failed.
    #[error("could not {action}: {cause}")]
    System {
        /// What was being attempted.
        action: &'static str,
        /// The system call's error.
        cause: io::Error,
    },
}

impl Error {
    fn unsupported(region: &Region, why: &'static str) -> Self {
        Self::Unsupported { region: region.name.clone(), why }
    }

    /// For `map_err`: says what was being tried.
    fn trying<E: Into<io::Error>>(action: &'static str) -> impl FnOnce(E) -> Self {
        move |cause| match cause.into() {
            cause if cause.kind() == io::ErrorKind::StorageFull => Self::Full,
            cause => Self::System { action, cause },
        }
    }
}
