//! Named points at which a move waits until a test lets it go, so that the test's fault is certain to land there.
//!
//! A test names a directory in its agents' [`VARIABLE`]. While that has a file `VM.Point`, moves of that VM wait
//! at that [`Point`]. The agent that gets there makes `VM.Point.reached`. [`Holds`] is the test's side, and
//! `checks/findings/lib/holds.{sh,py}` are the same for scripts.
//!
//! A hold changes no timeout. In a release build every point is constant, and compiles to nothing.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use std::{fs, io};

/// The environment variable that a debug build reads.
// Unset by default: it gains nothing but order in tests. See journal/steady-tests.md.
pub const VARIABLE: &str = "DECANT_HOLDS";

const POLL: Duration = Duration::from_millis(5);

/// Whether a test may hold this process's moves.
#[inline]
pub fn is_in_use() -> bool {
    Holds::of_this_process().is_some()
}

/// The points of a move, in their order.
#[derive(Clone, Copy, Debug)]
pub enum Point {
    /// Both VMMs exist and the hosts are connected, but no page has been sent.
    SetUp,
    /// The first pages have been sent, and the rest wait. A request for postcopy ends the wait, and so does a
    /// guest that is suspended. QEMU's own stream ignores both, and times out after 30 s.
    Precopy,
    /// Precopy has ended, and the guest is about to be paused. QEMU's own stream has no such point.
    BeforePause,
    /// The guest is paused and the destination has loaded it, but has not said so. The pause times out as ever.
    BeforeCommit,
    /// The source has committed, and the destination is about to resume the guest.
    BeforeResume,
    /// The guest runs on the destination, and gets only the pages that it asks for. To be sure that some are
    /// missing, hold [`Self::Precopy`] too, and ask for postcopy there. Once the guest has asked for no page for
    /// 2 s, the phase is `postcopy-paused`.
    Postcopy,
    /// The destination has every page and has defined the domain, whose autostart would not yet outlast a boot.
    Settling,
    /// The destination has every page, and the source is about to end its copy by Confirm. Only a domain has this.
    BeforeConfirm,
    /// Confirm has not removed a domain's definition, and libvirt is about to be asked to.
    BeforeUndefine,
}

impl Point {
    /// Whether a test holds the moves of `vm` here.
    #[inline]
    pub fn is_set(self, vm: &str) -> bool {
        Holds::of_this_process().is_some_and(|holds| holds.is_set(vm, self))
    }

    /// The same, and if so tells the test that the move has come this far.
    #[inline]
    pub fn stops(self, vm: &str) -> bool {
        Holds::of_this_process().is_some_and(|holds| holds.stops(vm, self))
    }

    /// Waits while a test holds the moves of `vm` here, unless the move `has_ended`.
    #[inline]
    pub fn wait(self, vm: &str, mut has_ended: impl FnMut() -> bool) {
        while self.stops(vm) && !has_ended() {
            std::thread::sleep(POLL);
        }
    }
}

/// A directory of holds.
pub struct Holds(PathBuf);

impl Holds {
    /// Makes `directory`, if it is missing. Give it to the agents in [`VARIABLE`].
    pub fn new(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory).map(|()| Self(directory.into()))
    }

    /// From now on, moves of `vm` wait at `point`.
    pub fn hold(&self, vm: &str, point: Point) -> io::Result<()> {
        match fs::remove_file(self.mark(vm, point)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => fs::write(self.file(vm, point), ""),
        }
    }

    /// Waits until a move of `vm` is held at `point`.
    pub fn await_held(&self, vm: &str, point: Point, timeout: Duration) -> io::Result<()> {
        let deadline = Instant::now() + timeout;
        while !self.mark(vm, point).exists() {
            if Instant::now() >= deadline {
                let message = format!("no move of {vm} came to {point:?}");
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            }
            std::thread::sleep(POLL);
        }
        Ok(())
    }

    /// Lets the move go on.
    pub fn release(&self, vm: &str, point: Point) -> io::Result<()> {
        fs::remove_file(self.file(vm, point))
    }

    #[inline]
    fn of_this_process() -> Option<&'static Self> {
        static HOLDS: LazyLock<Option<Holds>> =
            LazyLock::new(|| std::env::var_os(VARIABLE).map(|path| Holds(path.into())));
        if cfg!(debug_assertions) { HOLDS.as_ref() } else { None }
    }

    fn is_set(&self, vm: &str, point: Point) -> bool {
        self.file(vm, point).exists()
    }

    fn stops(&self, vm: &str, point: Point) -> bool {
        let is_set = self.is_set(vm, point);
        if is_set && !self.mark(vm, point).exists() {
            // Without the mark, the test's wait for it fails.
            _ = fs::write(self.mark(vm, point), "");
        }
        is_set
    }

    fn file(&self, vm: &str, point: Point) -> PathBuf {
        self.0.join(format!("{vm}.{point:?}"))
    }

    fn mark(&self, vm: &str, point: Point) -> PathBuf {
        self.0.join(format!("{vm}.{point:?}.reached"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_stops_one_vm_at_one_point() {
        let directory = tempfile::tempdir().unwrap();
        let holds = Holds::new(directory.path()).unwrap();
        let is_reached = || holds.await_held("web", Point::Precopy, Duration::ZERO).is_ok();
        for _ in 0..2 {
            holds.hold("web", Point::Precopy).unwrap();
            assert!(!holds.stops("db", Point::Precopy) && !holds.stops("web", Point::SetUp));
            assert!(!is_reached());
            assert!(holds.stops("web", Point::Precopy) && is_reached());
            holds.release("web", Point::Precopy).unwrap();
            assert!(!holds.stops("web", Point::Precopy));
        }
    }
}
