//! Finds the leader among a fleet's controllers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use decant_api::{Problem, ProblemKind};
use hyper::Method;
use serde::Serialize;

use crate::client::{Answer, Client, Error};

/// How long to wait for an election.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub(crate) struct Failover {
    clients: Arc<[Client]>,
    /// The index of the controller to ask first.
    current: Arc<AtomicUsize>,
}

impl Failover {
    pub fn new(clients: Arc<[Client]>) -> Self {
        assert!(!clients.is_empty(), "there must be a controller to ask");
        Self { clients, current: Arc::default() }
    }

    pub fn current(&self) -> usize {
        self.current.load(Relaxed) % self.clients.len()
    }

    /// Asks each controller in turn until one leads. A request that may have been carried out is
    /// repeated only if its method is safe.
    pub async fn call<T: Answer>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, Error> {
        let started = Instant::now();
        loop {
            let (first, count) = (self.current.load(Relaxed), self.clients.len());
            let (mut follower, mut silent) = (None, None);
            for index in (first..first + count).map(|index| index % count) {
                let outcome = self.clients[index].call(method.clone(), path, body).await;
                match &outcome {
                    // A leader that cannot record a command is about to leave the lead.
                    Err(Error::Refused(Problem { kind, message }))
                        if *kind == ProblemKind::NotLeader
                            || message == crate::audit::UNRECORDED =>
                    {
                        follower = Some(outcome);
                    }
                    Err(Error::Unanswered { sent, .. }) => {
                        self.current.store(index + 1, Relaxed);
                        if *sent && !method.is_safe() {
                            return outcome;
                        }
                        silent = Some(outcome);
                    }
                    _ => {
                        self.current.store(index, Relaxed);
                        return outcome;
                    }
                }
            }
            if follower.is_none() || started.elapsed() > ELECTION_TIMEOUT {
                return follower.or(silent).expect("there is a controller");
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}
