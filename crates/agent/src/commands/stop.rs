//! An orderly stop. A guest that is paused for its move, or in postcopy, needs both its agents.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use decant_api::{Migration, Problem, ProblemKind};

use super::Agent;

const STOPPING: &str = "the host's agent is stopping";

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// How long the copies of moves that have ended are given to settle. libvirtd may be away.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Time for the other host, the proxy and the controller to hear of the last outcome.
const LINGER: Duration = Duration::from_millis(250);

impl Agent {
    /// Takes no more moves, ends those that are not committed, and waits for the rest to end.
    pub async fn wind_down(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        for held in self.engine.moves().iter().filter(|it| it.is_held_copy_needed()) {
            tracing::warn!(
                vm = held.migration().vm,
                "waiting for a held copy's destination, or for `decant vm resolve`"
            );
        }
        self.stop_seeding().await;
        let mut needed = Instant::now();
        loop {
            // Again and again, since a command may have been starting one.
            self.engine.moves().iter().for_each(|moving| moving.abandon(STOPPING));
            if self.moves().iter().any(|it| needs_agent(&it.migration()))
                || self.engine.moves().iter().any(|it| it.is_held_copy_needed())
            {
                needed = Instant::now();
            }
            let is_settled = !(self.fresh_host().inventory.entries.values())
                .any(|it| it.state.is_migrating() && it.attempt.is_some());
            if needed.elapsed() > if is_settled { LINGER } else { SETTLE_TIMEOUT } {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub fn check_not_stopping(&self) -> Result<(), Problem> {
        match self.is_stopping.load(Ordering::Relaxed) {
            true => Err(Problem::new(ProblemKind::Unavailable, STOPPING)),
            false => Ok(()),
        }
    }
}

/// A guest that cannot resume may never.
fn needs_agent(migration: &Migration) -> bool {
    !migration.phase.is_over() && migration.resume_error.is_none()
}
