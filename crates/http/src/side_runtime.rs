//! A runtime on a thread of its own, for I/O that must not wait for other work.

use std::sync::Arc;

use decant_threads::Reserved;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

/// Its thread ends with the last clone. The default has no thread, and stands for the caller's runtime.
#[derive(Clone, Debug, Default)]
pub struct SideRuntime(Option<(Handle, Arc<oneshot::Sender<()>>)>);

impl SideRuntime {
    /// On a host with no thread to give, this is the default.
    pub fn start(name: &str) -> Self {
        let start = || -> Result<_, Box<dyn std::error::Error>> {
            let thread = Reserved::new(name)?;
            // By default a busy runtime gives only every 31st turn to what other threads hand it.
            let runtime =
                Builder::new_current_thread().global_queue_interval(2).enable_all().build()?;
            let (handle, (alive, ended)) = (runtime.handle().clone(), oneshot::channel());
            thread.run(move || _ = runtime.block_on(ended));
            Ok((handle, Arc::new(alive)))
        };
        let warn =
            |error: &_| tracing::warn!(%error, work = name, "some work has no thread to itself");
        Self(start().inspect_err(warn).ok())
    }

    /// Runs `task` there, with the connections and tasks that it starts, until the result is dropped.
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        AbortOnDropHandle::new(match &self.0 {
            Some((handle, _)) => handle.spawn(task),
            None => tokio::spawn(task),
        })
    }

    /// The same, and waits for it.
    pub async fn run<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        match self.0 {
            Some(_) => self.spawn(task).await.expect("the task does not panic"),
            None => task.await,
        }
    }
}
