//! Keeps cores free for a guest's handover. It is thread-safe.
//!
//! A domain's pause is a long chain of wake-ups among the agents, libvirtd and QEMU, and each would wait
//! its turn on a core that a worker holds. A nice value has no say among their cgroups. So meanwhile
//! other moves' workers use only half of the cores. See journal/cores-for-the-pause.md.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use decant_api::MigrationId;
use parking_lot::{Condvar, Mutex};

/// The cores that this process may use.
pub static CORES: LazyLock<Cores> =
    LazyLock::new(|| Cores::new(std::thread::available_parallelism().map_or(1, usize::from)));

pub struct Cores {
    count: usize,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// How many workers have a core.
    busy: usize,
    /// The moves that hold others back, and until when.
    claims: Vec<(MigrationId, Instant)>,
}

/// One worker's use of a core, until it is dropped.
pub struct Core<'a>(&'a Cores);

/// One move's claim, until it is dropped.
pub struct Claim<'a>(&'a Cores, MigrationId);

impl Cores {
    fn new(count: usize) -> Self {
        Self { count, state: Mutex::default(), changed: Condvar::new() }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Holds other moves back for the sake of move `id`, for `time` at most.
    pub fn claim(&self, id: MigrationId, time: Duration) -> Claim<'_> {
        self.state.lock().claims.push((id, Instant::now() + time));
        self.changed.notify_all();
        Claim(self, id)
    }

    /// Waits while a worker of move `id` is held back. One whose guest `is_paused` never is.
    pub fn take(&self, id: MigrationId, is_paused: bool) -> Core<'_> {
        let mut state = self.state.lock();
        while !is_paused && let Some(until) = self.held_until(&state, id) {
            self.changed.wait_until(&mut state, until);
        }
        state.busy += 1;
        Core(self)
    }

    fn held_until(&self, State { busy, claims }: &State, id: MigrationId) -> Option<Instant> {
        let is_held = *busy >= self.count.div_ceil(2) && claims.iter().all(|it| it.0 != id);
        claims.iter().map(|it| it.1).max().filter(|&until| is_held && Instant::now() < until)
    }
}

impl Core<'_> {
    /// Does not count the worker as busy during `wait`. It may have a frame in hand, so it is not held
    /// back afterwards.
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
        self.0.changed.notify_one();
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.state.lock().claims.retain(|it| it.0 != self.1);
        self.0.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAUSING: MigrationId = MigrationId(1);
    const OTHER: MigrationId = MigrationId(2);
    const FOR_EVER: Duration = Duration::from_secs(86_400);

    fn is_held(cores: &Cores, id: MigrationId) -> bool {
        cores.held_until(&cores.state.lock(), id).is_some()
    }

    #[test]
    fn a_handover_leaves_other_moves_half_of_the_cores_and_at_least_one() {
        for (count, left) in [(8, 4), (1, 1)] {
            let cores = Cores::new(count);
            let claim = cores.claim(PAUSING, FOR_EVER);
            let take = || (!is_held(&cores, OTHER)).then(|| cores.take(OTHER, false));
            let taken = Vec::from_iter(std::iter::from_fn(take).take(count + 1));
            assert_eq!(taken.len(), left);
            assert!(!taken[0].idle(|| is_held(&cores, OTHER)));
            drop(claim);
            assert!(!is_held(&cores, OTHER));
        }
    }

    #[test]
    fn a_guest_that_waits_for_pages_gets_every_core() {
        let cores = Cores::new(2);
        let _claim = cores.claim(PAUSING, FOR_EVER);
        let workers = [(OTHER, false), (PAUSING, false), (MigrationId(3), true)];
        let _taken = workers.map(|(id, is_paused)| cores.take(id, is_paused));
        assert_eq!(cores.state.lock().busy, 3);
    }

    #[test]
    fn a_worker_goes_on_when_the_handover_ends_or_has_dragged_on() {
        let cores = Cores::new(1);
        let (_taken, claim) = (cores.take(OTHER, false), cores.claim(PAUSING, FOR_EVER));
        std::thread::scope(|scope| {
            scope.spawn(|| drop(cores.take(OTHER, false)));
            drop(claim);
        });

        let (began, time) = (Instant::now(), Duration::from_millis(20));
        let _hung = cores.claim(PAUSING, time);
        drop(cores.take(OTHER, false));
        assert!(began.elapsed() >= time);
    }
}
