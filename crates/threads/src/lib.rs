//! Starts threads on a host that may have none to give. `std::thread::spawn` and tokio's
//! `spawn_blocking` panic then, which would end the daemon. Work logs under its caller's span.
//!
//! | the work | use |
//! | --- | --- |
//! | may fail | [`spawn`] |
//! | follows a step that cannot be undone | [`Reserved`], before that step |
//! | comes from a caller that can try again, and must get through in the end | a [`Standby`] |
//! | must be done, and can wait | a [`Queue`], such as [`BACKGROUND`] |

mod keyed_lock;

use std::io;
use std::sync::LazyLock;
use std::thread::{Builder, JoinHandle, Scope, ScopedJoinHandle};

use crossbeam_channel::{Receiver, Sender};

pub use self::keyed_lock::{KeyGuard, KeyedLock};

type Work = Box<dyn FnOnce() + Send>;

/// The kernel refused a thread.
#[derive(Debug, thiserror::Error)]
#[error("cannot start a thread: {0}; check the host's memory and its limits on tasks")]
pub struct NoThread(#[from] io::Error);

impl From<NoThread> for io::Error {
    fn from(error: NoThread) -> Self {
        Self::other(error)
    }
}

/// Starts a named thread.
pub fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<JoinHandle<T>, NoThread> {
    Ok(Builder::new().name(name.into()).spawn(in_span(work))?)
}

/// Starts a named thread that may borrow.
pub fn spawn_scoped<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() -> T + Send + 'scope,
) -> Result<ScopedJoinHandle<'scope, T>, NoThread> {
    Ok(Builder::new().name(name.into()).spawn_scoped(scope, in_span(work))?)
}

fn in_span<T>(work: impl FnOnce() -> T + Send) -> impl FnOnce() -> T + Send {
    let span = tracing::Span::current();
    move || span.in_scope(work)
}

/// A thread that has started, and waits for its work. Dropping this ends it.
pub struct Reserved {
    work: Sender<Work>,
    thread: JoinHandle<()>,
}

impl Reserved {
    /// The thread inherits its CPUs and its priority now.
    pub fn new(name: &str) -> Result<Self, NoThread> {
        let (work, given) = crossbeam_channel::bounded::<Work>(1);
        let wait = move || given.recv().into_iter().for_each(|work| work());
        Ok(Self { work, thread: Builder::new().name(name.into()).spawn(wait)? })
    }

    /// Uses the `earlier` thread, if one could be had then.
    pub fn or_new(earlier: Option<Self>, name: &str) -> Result<Self, NoThread> {
        earlier.map_or_else(|| Self::new(name), Ok)
    }

    /// Gives the thread its work.
    pub fn run(self, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
        self.work.send(Box::new(in_span(work))).expect("the thread waits for this");
        self.thread
    }
}

/// Threads that are started beforehand, for the work that finds no other. They end when this is dropped.
pub struct Standby(Sender<Work>);

impl Standby {
    /// The threads inherit their CPUs and their priority now.
    pub fn new(threads: usize) -> Result<Self, NoThread> {
        let (work, given) = crossbeam_channel::bounded::<Work>(0);
        for _ in 0..threads {
            let given = given.clone();
            Reserved::new("standby")?.run(move || given.into_iter().for_each(|work| work()));
        }
        Ok(Self(work))
    }

    /// Gives `work` a new thread, or else a standby one, and tells it whether that is so. Fails if all
    /// of those are busy too.
    pub fn run(
        &self,
        name: &str,
        work: impl FnOnce(bool) + Send + 'static,
    ) -> Result<(), NoThread> {
        match Reserved::new(name) {
            Ok(thread) => _ = thread.run(|| work(false)),
            Err(error) => self.0.try_send(Box::new(in_span(|| work(true)))).map_err(|_| error)?,
        }
        Ok(())
    }
}

/// The process's own queue, which the agent retries every second.
pub static BACKGROUND: LazyLock<Queue> = LazyLock::new(Queue::default);

/// Gives each piece of work a thread of its own, and keeps what finds none until [`Self::retry`] does.
pub struct Queue {
    queued: Sender<Work>,
    waiting: Receiver<Work>,
}

impl Default for Queue {
    fn default() -> Self {
        let (queued, waiting) = crossbeam_channel::unbounded();
        Self { queued, waiting }
    }
}

impl Queue {
    /// A queue with a spare thread, which does in turn whatever finds no other. It outlives the queue
    /// until all of that is done.
    pub fn with_spare() -> Result<Self, NoThread> {
        let this = Self::default();
        let waiting = this.waiting.clone();
        Reserved::new("spare")?.run(move || waiting.into_iter().for_each(|work| work()));
        Ok(this)
    }

    /// Never fails, and never waits.
    pub fn run(&self, name: &str, work: impl FnOnce() + Send + 'static) {
        match Reserved::new(name) {
            Ok(thread) => _ = thread.run(work),
            Err(error) => {
                tracing::warn!(%error, work = name, "some work waits for a thread");
                self.queued.send(Box::new(in_span(work))).expect("the queue has a receiver");
            }
        }
    }

    /// Starts what waits, as far as there are threads.
    pub fn retry(&self) {
        while !self.waiting.is_empty()
            && let Ok(thread) = Reserved::new("queued")
            && let Ok(work) = self.waiting.try_recv()
        {
            thread.run(work);
        }
    }
}
