//! Serves a session's bulk streams on a few threads.
//!
//! A worker is woken when a whole frame has arrived (`SO_RCVLOWAT`, one-shot `epoll`), and reads,
//! decrypts and places it in a buffer of its own. The kernel wakes the worker that slept last, so a
//! few buffers stay in cache, where one for each stream would not.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;

use crate::net::{Connection, Error, Poller};

/// How long a worker outlives the last stream.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);

/// `T` is whatever the caller keeps with each stream.
pub struct Streams<T> {
    poller: Poller,
    state: Mutex<State<T>>,
}

struct State<T> {
    /// `None` while a worker has it.
    open: BTreeMap<u32, Option<(Connection, T)>>,
    next_token: u32,
    workers: usize,
}

impl<T> Streams<T> {
    pub fn new() -> std::io::Result<Self> {
        let state = State { open: BTreeMap::new(), next_token: 0, workers: 0 };
        Ok(Self { poller: Poller::new()?, state: state.into() })
    }

    /// Adds a stream. If there are too few workers, the caller becomes one until no stream is left.
    /// `turn` reads from a stream until it would block, and `end` is told when one has failed.
    pub fn serve(
        &self,
        mut stream: (Connection, T),
        mut turn: impl FnMut(&mut Connection) -> Result<(), Error>,
        end: impl Fn(Connection, T, Error),
    ) {
        let mut state = self.state.lock();
        let (mut token, is_worker) = (state.next_token, state.workers < *crate::WORKERS);
        state.next_token = token.wrapping_add(1);
        state.workers += usize::from(is_worker);
        state.open.insert(token, None);
        drop(state);
        loop {
            let outcome = turn(&mut stream.0);
            let mut state = self.state.lock();
            match outcome.and_then(|()| stream.0.sender.watch_once(&self.poller, token)) {
                Ok(()) => drop((state.open.insert(token, Some(stream)), state)),
                Err(error) => {
                    drop((state.open.remove(&token), state));
                    end(stream.0, stream.1, error);
                }
            }
            let Some(next) = is_worker.then(|| self.next_ready()).flatten() else { return };
            (token, stream) = next;
        }
    }

    fn next_ready(&self) -> Option<(u32, (Connection, T))> {
        loop {
            let event = self.poller.wait(1, IDLE_TIMEOUT).next();
            let mut state = self.state.lock();
            if let Some(token) = event.map(|event| event.token)
                && let Some(stream) = state.open.get_mut(&token).and_then(Option::take)
            {
                return Some((token, stream));
            }
            if state.open.is_empty() {
                state.workers -= 1;
                return None;
            }
        }
    }
}
