//! Keeps `virsh` from starting a domain on a drained host.
//!
//! The package gives libvirt a hook, which refuses a start while [`LOCK`] exists. The file outlives
//! the agent, since whoever has heard `drained` may reboot the host while no agent runs.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use parking_lot::Mutex;

const HOOK: &str = "/etc/libvirt/hooks/qemu.d/decant";
const LOCK: &str = "/run/libvirt/decant-drained";

#[derive(Default)]
pub struct StartLock(Mutex<State>);

#[derive(Default)]
struct State {
    has_hook: bool,
    /// A full `/run` must not keep a host from being drained.
    has_failed: bool,
    file: Option<File>,
    /// Whether the host has been found empty since the file was locked.
    is_in_force: bool,
}

impl StartLock {
    /// Takes over an earlier agent's lock, so that a controller can lift it.
    pub fn recover() -> Self {
        let this = Self(State { is_in_force: true, ..State::default() }.into());
        this.refresh();
        this
    }

    /// Looks at the files, so that a report need not.
    pub fn refresh(&self) {
        let has_hook = Path::new(HOOK).exists();
        let mut state = self.0.lock();
        state.has_hook = has_hook;
        if !Path::new(LOCK).exists() {
            (state.file, state.is_in_force) = (None, false);
        }
    }

    /// See [`decant_api::agent::Report::refuses_starts`].
    pub fn refuses_starts(&self) -> Option<bool> {
        let state = self.0.lock();
        (state.is_in_force || state.has_hook && !state.has_failed).then_some(state.is_in_force)
    }

    /// Locks, and then has `check_empty` look for a start that has passed the hook already.
    pub fn take<E>(&self, check_empty: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        let mut state = self.0.lock();
        if state.file.is_none() {
            let warn = |error: &_| tracing::warn!(%error, "cannot lock {LOCK}, so `virsh` can start domains");
            state.file = lock().inspect_err(warn).ok();
            state.has_failed = state.file.is_none();
        }
        drop(state);
        check_empty().inspect_err(|_| self.release())?;
        let mut state = self.0.lock();
        state.is_in_force = state.file.is_some();
        Ok(())
    }

    pub fn release(&self) {
        let mut state = self.0.lock();
        if std::mem::take(&mut state.is_in_force) | state.file.take().is_some() {
            _ = fs::remove_file(LOCK);
        }
    }
}

/// The hook of 39a7c91, which an operator may have edited and kept, refuses only while the file is locked.
fn lock() -> io::Result<File> {
    let file = File::options().append(true).create(true).mode(0o600).open(LOCK)?;
    file.lock().map(|()| file)
}
