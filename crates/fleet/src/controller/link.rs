//! The leader's line to one agent.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use decant_api::agent::{Delta, Fence, counter_limit};
use decant_http::AgentClient;
use decant_trust::Identity;
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::leader::Leader;
use super::revocations::CrlSync;

/// An agent reports every second. After this long without a report, its host is unreachable.
const SILENCE: Duration = Duration::from_secs(3);
const FIRST_RETRY: Duration = Duration::from_millis(50);
const SLOWEST_RETRY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Link {
    host: String,
    pub address: SocketAddr,
    client: AgentClient,
    /// The agent's boot and clock, and when they were heard.
    clock: Mutex<Option<(String, u64, Instant)>>,
    /// The fleet knows all that the host did before this time on its clock. Zero while the host is
    /// silent.
    known_us: watch::Sender<u64>,
    /// Cancelled and replaced when the host is called silent, which ends the stream of its reports.
    contact: Mutex<CancellationToken>,
    /// Set once the first try to reach the agent has worked or failed.
    pub tried: SetOnce<()>,
    pub closed: CancellationToken,
}

/// Why a host counts as unreachable.
#[derive(Debug, thiserror::Error)]
enum Silence {
    #[error(transparent)]
    Call(#[from] decant_http::Error),
    #[error("no report came for {SILENCE:?}")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the agent at its address is `{0}`; mend the address, or that agent's `name`")]
    Impostor(String),
    #[error("it obeys a later controller")]
    Outranked,
    #[error("it claims term {0}, which no controller can have had; restart its agent")]
    FalseTerm(u64),
    #[error("{0}")]
    Rejected(String),
}

impl Link {
    pub fn new(host: &str, address: SocketAddr, identity: Option<&Identity>) -> Self {
        Self {
            host: host.into(),
            address,
            client: AgentClient::new(host, address, identity),
            clock: Mutex::default(),
            known_us: watch::Sender::new(0),
            contact: Mutex::default(),
            tried: SetOnce::new(),
            closed: CancellationToken::new(),
        }
    }

    /// A client for commands, once the agent has been heard. Any sooner, a fence would spoil
    /// [`Self::check_store`].
    pub fn commander(&self, leader: &Leader) -> Option<AgentClient> {
        let heard = self.clock.lock().is_some();
        heard.then(|| self.fenced(leader))
    }

    /// A client whose requests the agent accepts only while this controller is sure to lead.
    fn fenced(&self, leader: &Leader) -> AgentClient {
        // The agent's clock has run at least as long as ours since it was read, so this errs on the
        // early side.
        let (boot, until_us) = match &*self.clock.lock() {
            Some((boot, clock_us, heard)) => {
                let ahead = heard.elapsed() + leader.tenure.certain_for();
                (boot.clone(), clock_us.saturating_add(ahead.as_micros() as u64))
            }
            None => (String::new(), 0),
        };
        let (term, saves) = (leader.tenure.term(), leader.tenure.saves());
        self.client.fenced(&Fence { term, saves, boot, until_us })
    }

    /// Feeds the agent's reports to the fleet, for ever.
    pub async fn follow(&self, leader: &Leader, mut store_unchecked: bool) {
        let mut retry = FIRST_RETRY;
        loop {
            let contact = self.contact.lock().clone();
            let watching = async {
                // First, so that nothing is taken from a host or done for an operator that is revoked.
                let mut crl_sync =
                    CrlSync::new(&self.host, &self.client, leader.setup.identity.as_ref());
                timeout(SILENCE, crl_sync.run()).await??;
                if store_unchecked {
                    self.check_store(leader).await?;
                    store_unchecked = false;
                }
                let mut deltas = timeout(SILENCE, self.fenced(leader).deltas()).await??;
                let mut whole = true;
                loop {
                    self.deliver(leader, &contact, timeout(SILENCE, deltas.next()).await??, whole)?;
                    timeout(SILENCE, crl_sync.run()).await??;
                    whole = false;
                    retry = FIRST_RETRY;
                    // The next report may always be there already.
                    tokio::task::yield_now().await;
                }
            };
            if let Some(Err::<(), _>(cause)) = contact.run_until_cancelled(watching).await {
                self.lose(leader, &contact, cause);
            }
            tokio::time::sleep(retry).await;
            retry = SLOWEST_RETRY.min(retry * 2);
        }
    }

    /// Ends the term if the agent knows more than the store. It asks without a fence, which would
    /// replace the answer.
    async fn check_store(&self, leader: &Leader) -> Result<(), Silence> {
        let stamp = timeout(SILENCE, self.client.stamp()).await??;
        if leader.tenure.is_behind(&stamp) {
            self.outrank(leader, stamp.term)?;
            // While a host is neither heard nor silent, a new leader plans nothing and answers
            // nobody.
            std::future::pending().await
        }
        Ok(())
    }

    /// Ends the leader's term on the agent's word, unless that cannot be true.
    fn outrank(&self, leader: &Leader, term: u64) -> Result<(), Silence> {
        let limit = counter_limit(leader.steady_ms()).max(leader.tenure.term());
        if term > limit || leader.outranked_by.contains(&self.host) {
            return Err(Silence::FalseTerm(term));
        }
        let _ = leader.outranked.set((term, self.host.clone()));
        Ok(())
    }

    /// Afterwards the fleet knows all that the host had done before this call, or holds it to be
    /// unreachable.
    pub async fn refresh(&self, leader: &Leader) {
        let contact = self.contact.lock().clone();
        let catching_up = async {
            let now_us = timeout(SILENCE, self.client.stamp()).await??.clock_us;
            let mut known_us = self.known_us.subscribe();
            let _ = timeout(SILENCE, known_us.wait_for(|&known_us| known_us >= now_us)).await?;
            Ok(())
        };
        if let Some(Err(cause)) = contact.run_until_cancelled(catching_up).await {
            self.lose(leader, &contact, cause);
        }
    }

    fn deliver(
        &self,
        leader: &Leader,
        contact: &CancellationToken,
        delta: Delta,
        whole: bool,
    ) -> Result<(), Silence> {
        let report = &delta.report;
        let mut named = std::iter::once(&report.host).chain(report.vms.iter().map(|vm| &vm.host));
        if let Some(other) = named.find(|&name| *name != self.host) {
            return Err(Silence::Impostor(other.chars().take(253).collect()));
        }
        let stamp = report.stamp;
        if stamp.term > leader.tenure.term() {
            self.outrank(leader, stamp.term)?;
            return Err(Silence::Outranked);
        }
        *self.clock.lock() = Some((report.boot.clone(), stamp.clock_us, Instant::now()));
        leader.update(|fleet| {
            if !contact.is_cancelled() {
                if whole {
                    fleet.handle_report(delta.report)
                } else {
                    fleet.handle_delta(delta)
                }
                if let Some(cause) = fleet.silence(&self.host) {
                    return Err(Silence::Rejected(cause.into()));
                }
                self.known_us.send_replace(stamp.clock_us);
            }
            Ok(())
        })?;
        let _ = self.tried.set(());
        Ok(())
    }

    fn lose(&self, leader: &Leader, contact: &CancellationToken, cause: Silence) {
        leader.update(|fleet| {
            if contact.is_cancelled() {
                return;
            }
            if !self.tried.initialized() || fleet.host(&self.host).is_ok_and(|host| host.reachable)
            {
                tracing::warn!(host = self.host, %cause, "unreachable");
            }
            std::mem::take(&mut *self.contact.lock()).cancel();
            self.known_us.send_replace(0);
            fleet.handle_silence(&self.host, cause);
        });
        let _ = self.tried.set(());
    }
}
