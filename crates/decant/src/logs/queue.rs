//! Writes the log from a thread of its own. A log that is full, closed or stuck loses lines, and never
//! stops a daemon: a guest in postcopy dies without its agent.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_threads::NoThread;
use parking_lot::{Condvar, Mutex};
use tracing::Metadata;
use tracing_subscriber::fmt::MakeWriter;

const MAX_QUEUED_BYTES: usize = 4 << 20;

/// Nobody waits for a log whose write has taken this long.
const STUCK: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Queue(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    /// How many lines have been queued, and how many of those have been written or have failed.
    queued: u64,
    done: u64,
    writing_since: Option<Instant>,
    lost: u64,
}

/// Takes one line, in one write.
pub struct Line<'a> {
    queue: &'a Queue,
    is_awaited: bool,
}

impl Queue {
    pub fn start(mut sink: impl Write + Send + 'static) -> Result<Self, NoThread> {
        let this = Self(Arc::default());
        let Self(shared) = this.clone();
        decant_threads::spawn("log", move || {
            let (mut state, changed) = (shared.0.lock(), &shared.1);
            loop {
                changed.wait_while(&mut state, |it| it.lines.is_empty());
                let line = state.lines.pop_front().expect("there is one");
                state.writing_since = Some(Instant::now());
                let written =
                    parking_lot::MutexGuard::unlocked(&mut state, || sink.write_all(&line));
                state.lost += u64::from(written.is_err());
                (state.bytes, state.done) = (state.bytes - line.len(), state.done + 1);
                state.writing_since = None;
                changed.notify_all();
                if written.is_ok() && state.lines.is_empty() && state.lost > 0 {
                    let lines = std::mem::take(&mut state.lost);
                    parking_lot::MutexGuard::unlocked(&mut state, || {
                        tracing::error!(lines, "lost log lines that could not be written");
                    });
                }
            }
        })?;
        Ok(this)
    }

    /// Waits until the lines that are queued now have been written, unless the log is stuck.
    pub fn flush(&self) {
        let (mut state, began) = (self.0.0.lock(), Instant::now());
        let (last, deadline) = (state.queued, state.writing_since.unwrap_or(began) + STUCK);
        self.0.1.wait_while_until(&mut state, |it| it.done < last, deadline);
    }
}

impl<'a> MakeWriter<'a> for Queue {
    type Writer = Line<'a>;

    fn make_writer(&'a self) -> Line<'a> {
        Line { queue: self, is_awaited: false }
    }

    /// The audit trail has a command before it is carried out.
    fn make_writer_for(&'a self, metadata: &Metadata<'_>) -> Line<'a> {
        Line { queue: self, is_awaited: metadata.target() == decant_http::AUDIT }
    }
}

impl Write for Line<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.queue.0.0.lock();
        if state.bytes > MAX_QUEUED_BYTES {
            state.lost += 1;
        } else {
            state.lines.push_back(line.into());
            (state.bytes, state.queued) = (state.bytes + line.len(), state.queued + 1);
        }
        drop(state);
        self.queue.0.1.notify_all();
        if self.is_awaited {
            self.queue.flush();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stuck_log_holds_nobody_up_and_takes_bounded_memory() {
        let (_unread, sink) = io::pipe().unwrap();
        let queue = Queue::start(sink).unwrap();
        for _ in 0..10_000 {
            Line { queue: &queue, is_awaited: true }.write_all(&[b'x'; 1000]).unwrap();
        }
        let state = queue.0.0.lock();
        assert!(state.bytes <= MAX_QUEUED_BYTES + 1000 && state.lost > 5000);
    }
}
