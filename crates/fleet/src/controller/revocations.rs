//! Keeps each controller and each agent on the newer of their two revocation lists. Controllers also
//! share theirs through etcd, since one may take the lead while it reaches no agent.

use std::time::{Duration, Instant};

use decant_api::{ProblemKind, RevocationList};
use decant_http::{AgentClient, Error, revocation_list};
use decant_trust::{Crl, CrlError, Identity};
use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use crate::store::{self, Store};

/// How often an agent is asked whether it has a list that the leader missed.
const INTERVAL: Duration = Duration::from_secs(30);

/// How often a follower asks, and how many agents.
const FOLLOWER_INTERVAL: Duration = Duration::from_secs(5);
const FOLLOWER_AGENTS: usize = 3;

/// Takes up the store's newer lists, and returns all that it has.
pub(super) async fn take_stored(
    store: &Store,
    identity: Option<&Identity>,
) -> Result<Vec<RevocationList>, store::Error> {
    let Some(identity) = identity else { return Ok(Vec::new()) };
    let stored = store.revocation_lists().await?;
    for newer in stored.iter().filter(|it| it.number > crl_number(identity)) {
        match accept(identity, &newer.pem) {
            // The authority has been replaced since.
            Ok(()) | Err(decant_trust::Error::Crl(CrlError::Foreign)) => {}
            Err(error) => tracing::warn!(%error, "cannot take the store's revocation list"),
        }
    }
    Ok(stored)
}

/// Exchanges lists with the store.
pub(super) async fn share(store: &Store, identity: Option<&Identity>) -> Result<(), store::Error> {
    let stored = take_stored(store, identity).await?;
    match identity.filter(|it| it.crl().is_some()) {
        Some(identity) => store.post_revocation_list(&revocation_list(identity), &stored).await,
        None => Ok(()),
    }
}

/// Does so for ever, since a list may come from a file or an agent too, or while etcd is down.
pub(super) async fn keep_sharing(store: &Store, identity: Option<&Identity>) -> ! {
    loop {
        sleep(FOLLOWER_INTERVAL).await;
        // The campaign for the lead reports etcd's failures.
        _ = share(store, identity).await;
    }
}

fn accept(identity: &Identity, pem: &str) -> Result<(), decant_trust::Error> {
    identity.accept_crl(Crl::parse(pem)?)
}

/// Exchanges lists with a few agents at a time, while this controller waits for the lead. It may
/// have been down when a list was published.
pub(super) async fn keep_fetching(store: &Store, identity: Option<&Identity>) -> ! {
    loop {
        let hosts = store.some_hosts().await.unwrap_or_default();
        let chosen = hosts.iter().sample(&mut rand::rng(), FOLLOWER_AGENTS);
        let exchanges = chosen.into_iter().map(async |(name, host)| {
            let agent = AgentClient::new(name, host.address, identity);
            // A host that does not answer is the leader's to report.
            let _ = timeout(FOLLOWER_INTERVAL, CrlSync::new(name, &agent, identity).run()).await;
        });
        tokio::join!(join_all(exchanges), sleep(FOLLOWER_INTERVAL));
    }
}

/// The exchanges of lists over one connection to an agent.
pub(super) struct CrlSync<'a> {
    host: &'a str,
    agent: &'a AgentClient,
    identity: Option<&'a Identity>,
    /// When the last exchange was, and the number of our list then.
    last: Option<(Instant, u64)>,
}

impl<'a> CrlSync<'a> {
    pub fn new(host: &'a str, agent: &'a AgentClient, identity: Option<&'a Identity>) -> Self {
        Self { host, agent, identity, last: None }
    }

    pub fn is_due(&self) -> bool {
        let is_recent =
            |number| self.last.is_some_and(|it| it.1 == number && it.0.elapsed() < INTERVAL);
        self.identity.is_some_and(|identity| !is_recent(crl_number(identity)))
    }

    /// Exchanges lists. Fails only if the agent does not answer.
    pub async fn run(&mut self) -> Result<(), Error> {
        let Some(identity) = self.identity else { return Ok(()) };
        self.last = Some((Instant::now(), crl_number(identity)));
        match self.exchange(identity).await {
            // An agent that is too old has no such route, and its next answer says so.
            Err(Error::Refused(problem)) if problem.kind == ProblemKind::NotFound => {}
            Err(Error::Refused(problem)) => {
                tracing::warn!(host = self.host, %problem, "an agent refused the revocation list");
            }
            outcome => outcome?,
        }
        Ok(())
    }

    async fn exchange(&self, identity: &Identity) -> Result<(), Error> {
        let (theirs, ours) = (self.agent.revocations().await?, revocation_list(identity));
        if theirs.number < ours.number {
            self.agent.offer_revocations(&ours).await?;
        } else if theirs.number > ours.number
            && let Err(error) = accept(identity, &theirs.pem)
        {
            tracing::warn!(host = self.host, %error, "cannot take an agent's revocation list");
        }
        Ok(())
    }
}

fn crl_number(identity: &Identity) -> u64 {
    identity.crl().map_or(0, |crl| crl.number())
}
