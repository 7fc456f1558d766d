//! Things that are kept for a while, in case a later move can use them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The longest that the thread which drops expired things sleeps. It ends once nothing is kept.
const MAX_SLEEP: Duration = Duration::from_millis(500);

/// Oldest first. Nothing is dropped under the lock, since that can take long.
pub struct Expiring<T>(Arc<Mutex<State<T>>>);

struct State<T> {
    kept: Vec<(T, Instant)>,
    has_thread: bool,
}

impl<T> Default for Expiring<T> {
    fn default() -> Self {
        Self(Arc::new(State { kept: Vec::new(), has_thread: false }.into()))
    }
}

impl<T: Send + 'static> Expiring<T> {
    /// Keeps `thing` for its `lifetime`, unless `most` are kept already, or there is no thread to end that.
    pub fn keep(&self, thing: T, lifetime: Duration, most: usize) {
        let mut state = self.0.lock();
        if !state.has_thread {
            let shared = Self(self.0.clone());
            state.has_thread = decant_threads::spawn("expiry", move || shared.expire()).is_ok();
        }
        if state.has_thread && state.kept.len() < most {
            state.kept.push((thing, Instant::now() + lifetime));
        }
    }

    /// Takes the newest thing that `is_wanted`.
    pub fn take(&self, mut is_wanted: impl FnMut(&T) -> bool) -> Option<T> {
        let (kept, now) = (&mut self.0.lock().kept, Instant::now());
        let index = kept.iter().rposition(|(thing, until)| now < *until && is_wanted(thing))?;
        Some(kept.remove(index).0)
    }

    /// Takes all that are wanted, asking of the newest first.
    pub fn take_all(&self, mut is_wanted: impl FnMut(&T) -> bool) -> Vec<T> {
        let kept = &mut self.0.lock().kept;
        kept.reverse();
        let taken = kept.extract_if(.., |(thing, _)| is_wanted(thing)).map(|it| it.0).collect();
        kept.reverse();
        taken
    }

    pub fn sum(&self, measure: impl Fn(&T) -> u64) -> u64 {
        self.0.lock().kept.iter().map(|(thing, _)| measure(thing)).sum()
    }

    fn expire(&self) {
        loop {
            let (mut state, now) = (self.0.lock(), Instant::now());
            let expired = Vec::from_iter(state.kept.extract_if(.., |(_, until)| *until <= now));
            let next = state.kept.iter().map(|(_, until)| *until).min();
            state.has_thread = next.is_some();
            drop(state);
            drop(expired);
            let Some(next) = next else { return };
            std::thread::sleep(MAX_SLEEP.min(next - now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn it_keeps_a_bounded_number_and_gives_the_newest_first() {
        let kept = Expiring::default();
        (0..9).for_each(|number| kept.keep(number, HOUR, 5));
        assert_eq!(kept.take(|number| number % 2 == 1), Some(3));
        assert_eq!(kept.take_all(|&number| number > 0), [4, 2, 1]);
        assert_eq!(kept.take_all(|_| true), [0]);
    }

    #[test]
    fn what_has_expired_is_not_given_and_is_dropped_unasked() {
        let (kept, (thing, dropped)) = (Expiring::default(), std::sync::mpsc::channel::<()>());
        kept.keep(thing, Duration::ZERO, 1);
        assert!(kept.take(|_| true).is_none());
        assert_eq!(
            dropped.recv_timeout(HOUR),
            Err(std::sync::mpsc::RecvTimeoutError::Disconnected)
        );
    }
}
