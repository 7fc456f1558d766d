//! Work that blocks, for an async task.

use decant_threads::NoThread;
use tokio::sync::{Semaphore, oneshot};

/// More work than this waits for its turn.
static THREADS: Semaphore = Semaphore::const_new(512);

/// Does `work` on a thread of its own, within the runtime. Once begun it goes on, even if this is dropped.
pub async fn blocking<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, NoThread> {
    let turn = THREADS.acquire().await.expect("it is never closed");
    let (runtime, (done, outcome)) = (tokio::runtime::Handle::current(), oneshot::channel());
    decant_threads::spawn(name, move || {
        let (_turn, _in_runtime) = (turn, runtime.enter());
        _ = done.send(work());
    })?;
    Ok(outcome.await.expect("the work does not panic"))
}
