//! Lets the process exit while its other threads still use a C library.

use std::ffi::{c_int, c_void};
use std::sync::Once;

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// From now on `exit` runs no library's destructor. Rust flushes its own output before it calls `exit`.
pub fn skip_destructors_at_exit() {
    extern "C" fn exit_at_once(status: c_int, _: *mut c_void) {
        // SAFETY: It only ends the process.
        unsafe { libc::_exit(status) }
    }
    static ONCE: Once = Once::new();
    // Handlers run latest first, and the one that runs the destructors was set before `main`.
    // SAFETY: That is glibc's signature, and the handler does not use its argument.
    ONCE.call_once(|| _ = unsafe { on_exit(exit_at_once, std::ptr::null_mut()) });
}
