//! Turns `SIGBUS` in a copy to or from guest RAM into a flag.
//!
//! A VMM can truncate its RAM file, or punch a hole that a full tmpfs cannot fill, at any moment,
//! and a memory error can poison a page. No check beforehand can rule that out, and the signal would
//! end every migration on the host. So the handler maps a blank page over the one that faulted,
//! and the copy goes on. Only [`Mapping::try_write`] is ended instead, and leaves the mapping as it was.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering, compiler_fence};

use decant_protocol::cast::narrow;
use rustix::mm::{self, MapFlags, ProtFlags};

use crate::Mapping;

/// A mapping in which `SIGBUS` is caught.
#[derive(Debug)]
pub(crate) struct Guarded {
    mapping: Mapping,
    /// The size of its pages. The kernel cannot replace part of a hugetlbfs page.
    page_bytes: usize,
    has_faulted: AtomicBool,
}

thread_local! {
    /// The mapping that this thread is copying to or from. With a constant initialiser and no
    /// destructor, a signal handler may read it.
    static IN_USE: Cell<*const Guarded> = const { Cell::new(ptr::null()) };
}

impl Guarded {
    pub fn new(mapping: Mapping, page_bytes: usize) -> Self {
        static HANDLER: Once = Once::new();
        HANDLER.call_once(install_handler);
        Self { mapping, page_bytes, has_faulted: false.into() }
    }

    /// Runs `work`, which may meet blank pages in place of the file's.
    pub fn access<T>(&self, work: impl FnOnce(&Mapping) -> T) -> T {
        struct Reset;
        impl Drop for Reset {
            fn drop(&mut self) {
                compiler_fence(Ordering::SeqCst);
                IN_USE.set(ptr::null());
            }
        }
        IN_USE.set(self);
        let _reset = Reset;
        compiler_fence(Ordering::SeqCst);
        work(&self.mapping)
    }

    /// Whether any access so far may have met a blank page.
    pub fn has_faulted(&self) -> bool {
        // The caller has just read pages, and those loads must not move past this one.
        std::sync::atomic::fence(Ordering::Acquire);
        self.has_faulted.load(Ordering::SeqCst)
    }

    pub fn set_faulted(&self) {
        self.has_faulted.store(true, Ordering::SeqCst);
    }

    fn contains(&self, address: usize) -> bool {
        let start: usize = narrow(self.mapping.address());
        (start..start + self.mapping.size()).contains(&address)
    }

    /// Maps a blank page at `address`, which is in the mapping. Returns whether it could.
    fn blank(&self, address: usize) -> bool {
        // Set the flag first, since other threads will meet the blank page with no signal.
        self.set_faulted();
        let page = (address - address % self.page_bytes) as *mut c_void;
        let (protection, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::FIXED);
        // SAFETY: this replaces a page of our own mapping, into which no slice points.
        unsafe { mm::mmap_anonymous(page, self.page_bytes, protection, flags) }.is_ok()
    }
}

fn install_handler() {
    // SAFETY: all zeros is a valid `sigaction`, and the handler has the type that `SA_SIGINFO` asks
    // for. It makes only system calls, and takes no lock.
    let result = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_sigbus as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGBUS, &raw const action, ptr::null_mut())
    };
    assert_eq!(result, 0, "SIGBUS can be handled");
}

extern "C" fn on_sigbus(_: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, and `IN_USE` is set only while its target is borrowed.
    let (info, in_use) = unsafe { (&*info, IN_USE.get().as_ref()) };
    // This only warns of a poisoned page. Whoever touches it later gets `BUS_MCEERR_AR`.
    if info.si_code == libc::BUS_MCEERR_AO {
        return;
    }
    let is_access = matches!(info.si_code, libc::BUS_ADRERR | libc::BUS_MCEERR_AR);
    // SAFETY: a signal with these codes has an address.
    let address = is_access.then(|| unsafe { info.si_addr() } as usize);
    let fault = in_use.zip(address).filter(|(guarded, address)| guarded.contains(*address));
    #[cfg(target_arch = "x86_64")]
    {
        // SAFETY: with `SA_SIGINFO` this is the thread's saved state, which only this handler uses.
        let registers = unsafe { &mut (*context.cast::<libc::ucontext_t>()).uc_mcontext };
        if fault.is_some() && crate::non_temporal::interrupt(registers) {
            return;
        }
    }
    if !fault.is_some_and(|(guarded, address)| guarded.blank(address)) {
        // SAFETY: both calls are safe in a handler. The signal ends the process once this returns.
        unsafe {
            libc::signal(libc::SIGBUS, libc::SIG_DFL);
            libc::raise(libc::SIGBUS);
        }
    }
}
