//! The daemons' logs, which go to standard error.

mod limit;
mod queue;
mod spool;

use std::io::{IsTerminal, stderr};
use std::path::PathBuf;

use tracing_subscriber::{EnvFilter, filter::LevelFilter};
use tracing_subscriber::{layer::SubscriberExt, util::SubscriberInitExt};

use self::limit::RateLimit;
use self::queue::{Queue, STUCK, Writer};
use self::spool::Spool;
use crate::Error;

/// Dropping it writes out what is queued.
pub struct Log(Queue);

impl Drop for Log {
    fn drop(&mut self) {
        self.0.flush();
    }
}

/// `DECANT_LOG` sets the level, but never silences the audit trail. `DECANT_LOG_FORMAT` sets the form.
pub fn start() -> Result<Log, Error> {
    start_with_spools([])
}

/// The same for a daemon that has an audit trail. While the log takes no line, that goes to the first of
/// these files that does.
pub fn start_with_spools(paths: impl IntoIterator<Item = PathBuf>) -> Result<Log, Error> {
    let spools = Vec::from_iter(paths.into_iter().map(Spool::at));
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    let audit = format!("{}=info", decant_http::AUDIT).parse().expect("it is a directive");
    // `DECANT_LOG=debug` says more; the gain was not measured. Off because it buries what an
    // operator needs. Set it while tracing a fault. No journal entry discusses it.
    let filter = filter.with_env_var("DECANT_LOG").from_env_lossy().add_directive(audit);
    let writer = Writer::start(stderr(), spools.clone())?;
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer.clone());
    let limit = RateLimit::default();
    tokio::spawn(limit.clone().report_drops());
    match std::env::var("DECANT_LOG_FORMAT").as_deref().unwrap_or("text") {
        "text" => {
            logs.with_ansi(stderr().is_terminal()).with_target(false).finish().with(limit).init()
        }
        "json" => logs.json().flatten_event(true).with_span_list(false).finish().with(limit).init(),
        _ => return Err(Error::Usage("DECANT_LOG_FORMAT must be `text` or `json`")),
    }
    // A daemon must start though a spool's disk hangs.
    let (done, is_done) = std::sync::mpsc::channel();
    decant_threads::spawn("log", move || {
        prepare(&spools);
        _ = done.send(());
    })?;
    _ = is_done.recv_timeout(STUCK);
    Ok(Log(writer.log))
}

fn prepare(spools: &[Spool]) {
    // The first is the likeliest to hang.
    spools.iter().rev().for_each(Spool::recover);
    if let Some(Err(error)) = spools.first().map(Spool::reserve) {
        tracing::warn!(
            %error,
            "cannot keep the audit spool, so commands may be refused while the log is full or stuck; \
             give `--audit-spool` a file that this user may write to"
        );
    }
}
