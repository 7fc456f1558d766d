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

use super::spool::Spool;

const MAX_QUEUED_BYTES: usize = 4 << 20;

/// Nobody waits for a log whose write has taken this long.
pub const STUCK: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Queue(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    /// How many lines have been queued, and how many of those have been written or have failed.
    queued: u64,
    done: u64,
    /// The number of the last line that has failed.
    last_failed: u64,
    writing_since: Option<Instant>,
    lost: u64,
}

/// Where lines go: to the log, and the audit trail's else to the first spool that takes them.
#[derive(Clone)]
pub struct Writer {
    pub log: Queue,
    spools: Vec<Queue>,
}

/// Takes one line, in one write.
pub struct Line<'a> {
    writer: &'a Writer,
    is_audit: bool,
}

/// A log that gets the spools' lines before any other.
struct Replaying<W> {
    sink: W,
    spools: Vec<Spool>,
}

impl<W: Write> Write for Replaying<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.spools.iter().for_each(|spool| _ = spool.replay(&mut self.sink));
        self.sink.write_all(line).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}

impl Writer {
    pub fn start(sink: impl Write + Send + 'static, spools: Vec<Spool>) -> Result<Self, NoThread> {
        let log = Queue::start(Replaying { sink, spools: spools.clone() })?;
        Ok(Self { log, spools: spools.into_iter().map(Queue::start).collect::<Result<_, _>>()? })
    }
}

impl Queue {
    fn start(mut sink: impl Write + Send + 'static) -> Result<Self, NoThread> {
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
                if written.is_err() {
                    state.last_failed = state.done;
                }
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

    /// Queues a line, and gives its number, unless it is lost.
    fn push(&self, line: &[u8]) -> Option<u64> {
        let mut state = self.0.0.lock();
        if state.bytes > MAX_QUEUED_BYTES {
            state.lost += 1;
            return None;
        }
        state.lines.push_back(line.into());
        (state.bytes, state.queued) = (state.bytes + line.len(), state.queued + 1);
        self.0.1.notify_all();
        Some(state.queued)
    }

    /// Returns whether the line is known to have been written.
    fn write_now(&self, line: &[u8]) -> bool {
        let is_stuck = self.0.0.lock().writing_since.is_some_and(|it| it.elapsed() >= STUCK);
        let Some(number) = (!is_stuck).then(|| self.push(line)).flatten() else { return false };
        self.flush();
        let state = self.0.0.lock();
        state.done >= number && state.last_failed < number
    }
}

impl<'a> MakeWriter<'a> for Writer {
    type Writer = Line<'a>;

    fn make_writer(&'a self) -> Line<'a> {
        Line { writer: self, is_audit: false }
    }

    fn make_writer_for(&'a self, metadata: &Metadata<'_>) -> Line<'a> {
        Line { writer: self, is_audit: metadata.target() == decant_http::AUDIT }
    }
}

impl Write for Line<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Writer { log, spools } = self.writer;
        if !self.is_audit {
            log.push(line);
        } else if ![log].into_iter().chain(spools).any(|queue| queue.write_now(line)) {
            decant_http::note_lost_audit_line();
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
        let writer = Writer::start(sink, Vec::new()).unwrap();
        for number in 0..12_000 {
            Line { writer: &writer, is_audit: number % 10 == 0 }.write_all(&[b'x'; 1000]).unwrap();
        }
        let state = writer.log.0.0.lock();
        assert!(state.bytes <= MAX_QUEUED_BYTES + 1000 && state.lost > 5000);
    }
}
