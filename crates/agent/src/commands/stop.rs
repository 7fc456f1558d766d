//! An orderly stop. A guest that is paused for its move, or in postcopy, needs both its agents.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use decant_api::{Migration, MigrationEngine, Phase, Problem, ProblemKind};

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
        let mut needed = Instant::now();
        loop {
            // Again and again, since a command may have been starting one.
            self.engine.moves().iter().for_each(|moving| moving.abandon(STOPPING));
            if self.moves().iter().any(|moving| needs_agent(&moving.migration())) {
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

    pub(super) fn check_not_stopping(&self) -> Result<(), Problem> {
        match self.is_stopping.load(Ordering::Relaxed) {
            true => Err(Problem::new(ProblemKind::Unavailable, STOPPING)),
            false => Ok(()),
        }
    }
}

/// A guest that cannot resume may never, and libvirt's own precopy goes on without an agent.
fn needs_agent(migration: &Migration) -> bool {
    let is_precopy = matches!(migration.phase, Phase::Setup | Phase::Queued | Phase::Active);
    let is_libvirts = migration.engine == MigrationEngine::Libvirt && is_precopy;
    !migration.phase.is_over() && migration.resume_error.is_none() && !is_libvirts
}
