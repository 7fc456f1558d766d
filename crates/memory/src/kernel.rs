//! What this kernel can do, found by trying. Distributions backport features, so no release's number
//! is looked at.
//!
//! | it lacks | since | decant instead |
//! | --- | --- | --- |
//! | `cachestat` | 6.5 | reads what `lseek` calls a hole ([`holes`](crate::holes)) |
//! | `UFFD_FEATURE_WP_ASYNC` | 6.7 | answers each write fault itself ([`write_faults`](crate::write_faults)) |
//! | a sound `PAGEMAP_SCAN` | 6.10, for all that can be seen | reads `/proc/PID/pagemap` ([`pagemap`](crate::pagemap)) |
//! | `RWF_NOWAIT` on a userfaultfd | 6.10 | interrupts a read that waits ([`interrupt`](crate::interrupt)) |

use std::os::fd::AsFd;
use std::sync::OnceLock;

use decant_protocol::Span;
use linux_raw_sys::general as sys;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::Errno;

use crate::userfault::{self, Userfault};
use crate::{Error, cachestat};

/// `6.1` or `6.8` in this environment variable has decant do without what that release lacks.
// It gains nothing but tests of old kernels' methods at this kernel's speed, and is unset since those
// methods cost the guest more. See journal/older-kernels.md.
pub const PRETEND_KERNEL: &str = "DECANT_PRETEND_KERNEL";

/// The features that decant uses if the kernel has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kernel {
    /// The kernel itself resolves a write to a protected page (`UFFD_FEATURE_WP_ASYNC`).
    pub wp_async: bool,
    /// `PAGEMAP_SCAN` is there, and misses no write.
    pub pagemap_scan: bool,
    /// `cachestat` is there, and no system call filter forbids it.
    pub cachestat: bool,
    /// A userfaultfd can be read with `RWF_NOWAIT`.
    pub nowait_reads: bool,
}

impl Kernel {
    /// The running kernel's features. A probe that fails, as for lack of descriptors, is tried again.
    pub fn probe() -> Result<Self, Error> {
        static FOUND: OnceLock<Kernel> = OnceLock::new();
        if let Some(&found) = FOUND.get() {
            return Ok(found);
        }
        let found =
            Self::try_all()?.pretending(&std::env::var(PRETEND_KERNEL).unwrap_or_default())?;
        Ok(*FOUND.get_or_init(|| found))
    }

    fn try_all() -> Result<Self, Error> {
        let blame = |error| match error {
            Errno::NOSYS | Errno::INVAL => Error::Kernel("userfaultfd"),
            Errno::PERM | Errno::ACCESS => Error::Privilege,
            error => Error::trying("create a userfaultfd")(error),
        };
        let userfault = Userfault::unprivileged().map_err(blame)?;
        let offered = userfault.enable(0).map_err(blame)?;
        if offered & userfault::SYNCHRONOUS != userfault::SYNCHRONOUS {
            return Err(Error::Kernel("write protection of shared memory, or minor faults on it"));
        }
        let wp_async = offered & sys::UFFD_FEATURE_WP_ASYNC != 0;
        let nowait_reads = userfault.read_nowait(&mut [0; 64]) == Err(Errno::AGAIN);
        let file =
            memfd_create("probe", MemfdFlags::CLOEXEC).map_err(Error::trying("make a file"))?;
        Ok(Self {
            wp_async,
            // `PAGEMAP_SCAN` came with `WP_ASYNC`. Until Linux 6.9 (commit 2c7ad9a590d1) it could call
            // a dirty page clean while the kernel migrated that page, which no probe can bring about.
            // So it is trusted only beside a feature that came after the fix.
            pagemap_scan: wp_async && nowait_reads,
            cachestat: cachestat::allocated_pages(file.as_fd(), Span::page(0)).is_ok(),
            nowait_reads,
        })
    }

    fn pretending(self, release: &str) -> Result<Self, Error> {
        let older = Self { pagemap_scan: false, nowait_reads: false, ..self };
        match release {
            "" => Ok(self),
            "6.8" => Ok(older),
            "6.1" => Ok(Self { wp_async: false, cachestat: false, ..older }),
            _ => Err(Error::UnknownPretence),
        }
    }

    /// What to ask of a new userfaultfd.
    pub(crate) fn userfault_features(self) -> u32 {
        if self.wp_async { userfault::ASYNCHRONOUS } else { userfault::SYNCHRONOUS }
    }
}
