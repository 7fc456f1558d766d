//! Keeps `virsh` from starting a domain on a drained host.
//!
//! The package gives libvirt a hook, which refuses a start while [`LOCK`] exists. The file outlives
//! the agent, since whoever has heard `drained` may reboot the host while no agent runs.
//!
//! [`RECORD`] outlives that reboot too. A patch may reboot the host again, and a controller whose
//! store was put back has no other way to know.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use decant_api::{Problem, ProblemKind};
use parking_lot::Mutex;

const HOOK: &str = "/etc/libvirt/hooks/qemu.d/decant";
const LOCK: &str = "/run/libvirt/decant-drained";
const RECORD: &str = "/var/lib/libvirt/decant-drained";

#[derive(Default)]
pub struct StartLock {
    state: Mutex<State>,
    /// Held while the files are changed, which a report must not wait for.
    change: Mutex<()>,
}

#[derive(Default)]
struct State {
    has_hook: bool,
    /// A full `/run` must not keep a host from being drained.
    has_failed: bool,
    /// [`LOCK`] exists, and no start has got past it.
    is_in_force: bool,
    was_drained: Option<bool>,
}

impl StartLock {
    /// Takes over an earlier agent's lock, so that a controller can lift it.
    pub fn recover() -> Self {
        let was_drained = fs::exists(RECORD).ok();
        let state = State { is_in_force: true, was_drained, ..State::default() }.into();
        let this = Self { state, ..Self::default() };
        this.refresh();
        this
    }

    /// Looks at the files, so that a report need not.
    pub fn refresh(&self) {
        let has_hook = Path::new(HOOK).exists();
        let mut state = self.state.lock();
        state.has_hook = has_hook;
        state.is_in_force &= Path::new(LOCK).exists();
    }

    /// See [`decant_api::agent::Report::refuses_starts`].
    pub fn refuses_starts(&self) -> Option<bool> {
        let state = self.state.lock();
        (state.is_in_force || state.has_hook && !state.has_failed).then_some(state.is_in_force)
    }

    /// See [`decant_api::agent::Report::was_drained`].
    pub fn was_drained(&self) -> Option<bool> {
        self.state.lock().was_drained
    }

    /// Locks if `check` allows it, and has that look again for a start that has passed the hook already.
    pub fn take<E>(&self, mut check: impl FnMut() -> Result<(), E>) -> Result<(), E> {
        check()?;
        let warn = |error: &_| tracing::warn!(%error, "cannot create {LOCK}, so `virsh` can start domains");
        let has_hook = self.state.lock().has_hook;
        let has_failed = has_hook && File::create(LOCK).inspect_err(warn).is_err();
        let checked = check();
        let _change = self.change.lock();
        if checked.is_err() && !self.state.lock().is_in_force {
            _ = fs::remove_file(LOCK);
        }
        checked?;
        let warn = |error: &_| tracing::warn!(%error, "cannot create {RECORD}");
        let was_drained = record().inspect_err(warn).is_ok().then_some(true);
        let is_in_force = Path::new(LOCK).exists();
        *self.state.lock() = State { has_hook, has_failed, is_in_force, was_drained };
        Ok(())
    }

    /// Fails if the host may be rebooted. A cloud may have chosen it before it was drained.
    pub fn check_open(&self) -> Result<(), Problem> {
        let Some(file) = [LOCK, RECORD].into_iter().find(|it| Path::new(it).exists()) else {
            return Ok(());
        };
        let why = format!(
            "decant has drained this host, so it may be rebooted at any moment; say `decant host \
             uncordon` first, or remove {file} if no controller reaches it"
        );
        Err(Problem::new(ProblemKind::Conflict, why))
    }

    pub fn release(&self) {
        let _change = self.change.lock();
        let State { has_hook, is_in_force, was_drained, .. } = *self.state.lock();
        if has_hook || is_in_force {
            _ = fs::remove_file(LOCK);
            self.state.lock().is_in_force = false;
        }
        if was_drained == Some(true) {
            _ = fs::remove_file(RECORD);
            self.state.lock().was_drained = fs::exists(RECORD).ok().filter(|is_left| !is_left);
        }
    }
}

fn record() -> io::Result<()> {
    File::create(RECORD)?;
    File::open(Path::new(RECORD).parent().expect("it is in a directory"))?.sync_all()
}
