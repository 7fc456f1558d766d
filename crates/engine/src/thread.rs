//! Named threads that log under their parent's migration.

use std::thread::{Builder, JoinHandle, Scope};

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let span = tracing::Span::current();
    let thread = Builder::new().name(name.into());
    thread.spawn(move || span.in_scope(work)).expect("the host has run out of threads")
}

pub fn spawn_scoped<'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() + Send + 'scope,
) {
    let span = tracing::Span::current();
    let thread = Builder::new().name(name.into());
    thread
        .spawn_scoped(scope, move || span.in_scope(work))
        .expect("the host has run out of threads");
}
