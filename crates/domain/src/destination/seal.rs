//! Proves that nobody has resumed an arrived guest, though no agent was there to watch.
//!
//! libvirt keeps a paused guest's *lock state* for its lock manager, and takes the first from Prepare's
//! cookie. Any resume uses that up. Only sanlock reads it, so under the other managers it can be any word.
//! It is in libvirtd's status file, and so outlives libvirtd too.

use decant_libvirt::{Error, Status, with_lock_state};

use crate::Libvirt;

const WORD: &str = "decant-never-resumed";

/// Calls `prepare` with a cookie that has the seal, if this host's lock manager allows one. Says whether it does.
pub(super) fn apply<T>(
    libvirt: &Libvirt,
    cookie: &str,
    mut prepare: impl FnMut(String) -> Result<T, Error>,
) -> Result<(T, bool), Error> {
    let manager = if libvirt.has_lock_manager() { "lockd" } else { "nop" };
    // Under sanlock the cookie has a state of its own.
    if !cookie.contains("<lockstate") || !cookie.contains("sanlock") {
        match prepare(with_lock_state(cookie, manager, WORD)?) {
            // libvirtd runs with another manager. It says so before it starts anything.
            Err(Error::Refused { message, .. }) if message.contains(&format!(" {manager} ")) => {}
            prepared => return Ok((prepared?, true)),
        }
    }
    Ok((prepare(cookie.into())?, false))
}

/// Whether libvirtd's status file has the seal. A resume that is under way does not show yet.
pub(super) fn is_in(status: &Status) -> bool {
    status.lock_state.as_deref() == Some(WORD)
}
