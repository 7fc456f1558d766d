//! Keeps cores free for a guest's handover. It is thread-safe.
//!
//! A domain's pause is a chain of some hundred wake-ups among the agents, libvirtd and QEMU, and each
//! waits its turn on a core that a worker holds. A nice value has no say among their cgroups. So
//! meanwhile other moves' workers use only part of the cores. See journal/cores-for-the-pause.md.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use decant_api::MigrationId;
use parking_lot::{Condvar, Mutex};

use crate::x::x;

/// Those of this process.
pub static CORES: LazyLock<Cores> =
    LazyLock::new(|| Cores::new(std::thread::available_parallelism().map_or(1, usize::from)));

pub struct Cores {
    count: usize,
    state: Mutex<State>,
    freed: Condvar,
}

#[derive(Default)]
struct State {
    /// How many workers have a core.
    busy: usize,
    /// The moves that go first, and until when.
    claims: Vec<(MigrationId, Instant)>,
    converging: Option<(MigrationId, Instant)>,
}

/// One worker's use of a core, until it is dropped.
pub struct Core<'a>(&'a Cores);

/// One move's claim, until it is dropped.
pub struct Claim<'a>(&'a Cores, MigrationId);

impl Cores {
    fn new(count: usize) -> Self {
        Self { count, state: Mutex::default(), freed: Condvar::new() }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Holds other moves back for the sake of move `id`, for `time` at most.
    pub fn claim(&self, id: MigrationId, time: Duration) -> Claim<'_> {
        self.state.lock().claims.push((id, Instant::now() + time));
        self.freed.notify_all();
        Claim(self, id)
    }

    pub fn converge(&self, id: MigrationId) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.converging.is_none_or(|it| it.0 == id || it.1 < now) {
            state.converging = Some((id, now + Duration::from_millis(40)));
        }
    }

    /// Waits while a worker of move `id` is held back. One whose guest `is_paused` never is.
    pub fn take(&self, id: MigrationId, is_paused: bool) -> Core<'_> {
        let mut state = self.state.lock();
        while let Some(until) = self.held_until(&state, id, Instant::now()).filter(|_| !is_paused) {
            self.freed.wait_until(&mut state, until);
        }
        state.busy += 1;
        Core(self)
    }

    fn held_until(&self, state: &State, id: MigrationId, now: Instant) -> Option<Instant> {
        if state.claims.iter().any(|it| it.0 == id) {
            return None;
        }
        let is_full = x!("PW") > 0 && state.busy >= self.count * (x!("PW") - 1) / 8;
        let conv = state.converging.filter(|it| it.0 != id && now < it.1 && state.busy >= self.count / 2).map(|it| it.1);
        state.claims.iter().map(|it| it.1).max().filter(|&until| is_full && now < until).or(conv)
    }
}

impl Core<'_> {
    /// Does not count the worker as busy during `wait`.
    pub fn idle<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.0.state.lock().busy -= 1;
        let result = wait();
        self.0.state.lock().busy += 1;
        result
    }
}

impl Drop for Core<'_> {
    fn drop(&mut self) {
        self.0.state.lock().busy -= 1;
        self.0.freed.notify_one();
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.state.lock().claims.retain(|it| it.0 != self.1);
        self.0.freed.notify_all();
    }
}
