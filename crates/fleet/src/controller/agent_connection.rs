//! The leader's connection to one agent: its stream of reports, and fencing tokens for commands.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::agent::{Delta, FencingToken, Pace, Report, counter_limit};
use decant_api::{Parameters, ProblemKind};
use decant_http::{AgentClient, Watch};
use decant_trust::Identity;
use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{SetOnce, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::cpu_limit::CpuLimit;
use super::lane::{Elapsed, Lane, Turns};
use super::revocations::CrlSync;
use super::term::Term;
use crate::state::Fleet;

/// An agent reports every second. After this long without a report, by its lane's clock, its host is
/// unreachable.
pub(super) const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// A host whose earlier reports are still being taken in is not silent. Only one that lies about its
/// clock can keep that up for this long.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// A host's domains are ordered this far apart. Set up all at once they slow each other, and the link
/// idles until the first is ready. See `journal/a-drains-idle-time.md`.
const HEAD_START: Duration = Duration::from_millis(60);

#[derive(Debug)]
pub(super) struct AgentConnection {
    host: String,
    pub address: SocketAddr,
    pub lane: Arc<Lane>,
    /// For the moves of domains from this host. See [`HEAD_START`].
    pub domain_starts: Turns,
    pub cpu_limit: CpuLimit,
    client: AgentClient,
    identity: Option<Identity>,
    /// The agent's boot ID and clock reading, and when they were received.
    clock: Mutex<Option<(String, u64, Instant)>>,
    /// The fleet knows all that the host did before this time on its clock. Zero while the host is
    /// unreachable.
    known_us: watch::Sender<u64>,
    /// Cancelled and replaced when the host becomes unreachable, which ends its stream of reports.
    contact: Mutex<CancellationToken>,
    /// Set once the first try to reach the agent has worked or failed.
    pub tried: SetOnce<()>,
    pub closed: CancellationToken,
}

/// Why a host counts as unreachable.
#[derive(Debug, thiserror::Error)]
enum Unreachable {
    #[error(transparent)]
    Call(decant_http::Error),
    #[error("no report came for {REPORT_TIMEOUT:?}")]
    Timeout,
    #[error("the agent at its address is `{0}`; mend the address, or that agent's `name`")]
    Impostor(String),
    #[error(
        "its decant is older than 0.3.0; upgrade it to that first, which leaves its guests running"
    )]
    TooOld,
    #[error("it has rebooted since its last report")]
    Rebooted,
    #[error("it obeys a later controller")]
    StaleTerm,
    #[error("it claims term {0}, which no controller can have had; restart its agent")]
    FalseTerm(u64),
    #[error(
        "it claims term {0}, and so once more that the store is old; it is believed again after \
         `decant host confirm`. If the store was not put back, the host lies"
    )]
    RepeatedClaim(u64),
    #[error("{0}")]
    Rejected(String),
}

impl From<decant_http::Error> for Unreachable {
    fn from(error: decant_http::Error) -> Self {
        match error {
            // Every supported agent has each route that is called here.
            decant_http::Error::Refused(it) if it.kind == ProblemKind::NotFound => Self::TooOld,
            error => Self::Call(error),
        }
    }
}

impl AgentConnection {
    pub fn new(
        host: &str,
        address: SocketAddr,
        identity: Option<&Identity>,
        lane: Arc<Lane>,
    ) -> Self {
        Self {
            host: host.into(),
            address,
            client: AgentClient::new(host, address, identity).on(lane.runtime.clone()),
            lane,
            domain_starts: Turns::new(1, HEAD_START),
            cpu_limit: CpuLimit::new(),
            identity: identity.cloned(),
            clock: Mutex::default(),
            known_us: watch::Sender::new(0),
            contact: Mutex::default(),
            tried: SetOnce::new(),
            closed: CancellationToken::new(),
        }
    }

    /// When the agent's last report came.
    pub fn last_heard(&self) -> Option<Instant> {
        self.clock.lock().as_ref().map(|&(.., heard)| heard)
    }

    /// Whether the fleet has a report of the host, and has not found it unreachable since.
    pub fn is_in_contact(&self) -> bool {
        *self.known_us.borrow() > 0
    }

    /// A client for commands, once the agent has reported. Any sooner, our fencing token would
    /// overwrite the term that [`Self::check_store`] reads.
    pub fn command_client(&self, term: &Term) -> Option<AgentClient> {
        let heard = self.clock.lock().is_some();
        heard.then(|| self.fenced(term))
    }

    /// A client whose requests the agent accepts only while this controller is sure to lead.
    fn fenced(&self, term: &Term) -> AgentClient {
        // The agent's clock has run at least as long as ours since it was read, so this errs on the
        // early side.
        let (boot_id, until_us) = match &*self.clock.lock() {
            Some((boot_id, clock_us, heard)) => {
                let ahead = heard.elapsed() + term.leadership.certain_for();
                (boot_id.clone(), clock_us.saturating_add(ahead.as_micros() as u64))
            }
            None => (String::new(), 0),
        };
        let (term, store_revision) = (term.leadership.term(), term.leadership.store_revision());
        self.client.fenced(&FencingToken { term, store_revision, boot_id, until_us })
    }

    /// Feeds the agent's reports to the fleet, for ever. Run it on the connection's lane.
    pub async fn follow(self: &Arc<Self>, term: &Term) {
        let (mut backoff, mut store_unchecked, mut heard) = (MIN_BACKOFF, true, None);
        loop {
            let contact = self.contact.lock().clone();
            let watching = async {
                // Before the dial's future is made: held across a wait, it would be part of this one for ever.
                if self.lane.dials.are_all_taken() {
                    self.check_machine().await?;
                }
                let mut crl_sync = CrlSync::new(&self.host, &self.client, self.identity.as_ref());
                let dial = async {
                    heard.get_or_insert(self.lane.now());
                    // Exchange revocation lists first, so that nothing is taken from a revoked host,
                    // or done for a revoked operator.
                    self.in_time(crl_sync.run()).await??;
                    if store_unchecked {
                        self.check_store(term).await?;
                        store_unchecked = false;
                    }
                    self.take_whole_report(term, &contact).await
                };
                // On the heap, so that a connection does not keep the memory that its dial took.
                let mut deltas = self.lane.in_turn(&self.lane.dials, Box::pin(dial)).await?;
                let mut last_delivery = None;
                loop {
                    (backoff, heard) = (MIN_BACKOFF, Some(self.lane.now()));
                    let delta = self.in_time(deltas.next()).await??;
                    // One report may wait for the fleet while the next is read. Few tasks then need waking.
                    OptionFuture::from(last_delivery.take()).await;
                    self.check_report(term, &delta.report).await?;
                    last_delivery = Some(self.deliver(term, &contact, delta, false));
                    if crl_sync.is_due() {
                        self.in_time(Box::pin(crl_sync.run())).await??;
                    }
                    // A host that always has another report ready must not keep this thread. But a yield
                    // after each would let a busy host's reports grow old behind idle hosts' I/O.
                    tokio::task::coop::consume_budget().await;
                }
            };
            if let Some(Err::<(), _>(cause)) = contact.run_until_cancelled(watching).await
                && !heard.is_some_and(|heard| self.is_excused(&cause, heard))
            {
                self.mark_unreachable(term, &contact, cause).await;
            }
            sleep(backoff).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }

    /// Fails if not even the host's kernel answers. That needs no handshake, and so no turn: a new
    /// leader waits out the silent hosts while it dials the others. Any error is the dial's to explain.
    async fn check_machine(&self) -> Result<(), Unreachable> {
        self.in_time(TcpStream::connect(self.address)).await.map(drop)
    }

    /// Delivers the first of a new stream of reports, and returns the rest.
    async fn take_whole_report(
        self: &Arc<Self>,
        term: &Term,
        contact: &CancellationToken,
    ) -> Result<Watch<Delta>, Unreachable> {
        let pace = pace_for(term.glance().host_count as u64);
        let mut deltas = self.in_time(self.fenced(term).deltas(&pace)).await??;
        let whole = self.in_time(deltas.next()).await??;
        self.check_report(term, &whole.report).await?;
        self.deliver(term, contact, whole, true).await;
        // A rejected report is no reason to dial again any sooner.
        if contact.is_cancelled() {
            std::future::pending().await
        }
        Ok(deltas)
    }

    async fn in_time<T>(&self, answer: impl Future<Output = T>) -> Result<T, Unreachable> {
        self.lane.timeout(REPORT_TIMEOUT, answer).await.map_err(|Elapsed| Unreachable::Timeout)
    }

    /// Whether to try again before blaming the host, which has had its chance `since` that time. An
    /// agent hangs up on a controller that does not answer its pings.
    fn is_excused(&self, cause: &Unreachable, since: Duration) -> bool {
        matches!(cause, Unreachable::Call(decant_http::Error::Unanswered { .. }))
            && self.lane.has_stalled()
            && self.lane.now() < since + REPORT_TIMEOUT
    }

    /// Ends the term if the agent has seen a later revision than the store has. The request carries
    /// no fencing token, since that would overwrite what the agent has seen.
    async fn check_store(&self, term: &Term) -> Result<(), Unreachable> {
        let watermark = self.in_time(self.client.watermark()).await??;
        if term.leadership.is_behind(&watermark) {
            self.report_stale_term(term, watermark.term).await?;
            // While a host has neither reported nor failed to, a new leader plans nothing and
            // answers nobody.
            std::future::pending().await
        }
        Ok(())
    }

    /// Ends the leader's term because the agent has seen the term `seen`, unless that claim is implausible.
    async fn report_stale_term(&self, term: &Term, seen: u64) -> Result<(), Unreachable> {
        let limit = counter_limit(term.steady_ms()).max(term.leadership.term());
        if seen > limit {
            return Err(Unreachable::FalseTerm(seen));
        }
        let host = self.host.clone();
        let is_repeated = term.intake.add(move |fleet| {
            fleet.is_witness(&host).then(|| fleet.handle_repeated_claim()).is_some()
        });
        if is_repeated.await {
            return Err(Unreachable::RepeatedClaim(seen));
        }
        let _ = term.stale_term.set((seen, self.host.clone()));
        Ok(())
    }

    /// Afterwards the fleet knows all that the host had done before this call, or holds it to be
    /// unreachable.
    pub async fn refresh(self: &Arc<Self>, term: &Term) {
        let (contact, asked) = (self.contact.lock().clone(), self.lane.now());
        let catch_up = || async {
            let earlier_us = *self.known_us.borrow();
            let now_us = self.in_time(self.client.watermark()).await??.clock_us;
            // A reboot sets the clock back, so the last boot's reports would pass for later ones.
            if now_us < earlier_us {
                return Err(Unreachable::Rebooted);
            }
            let mut known_us = self.known_us.subscribe();
            let backlog = async {
                loop {
                    let last_us = *known_us.borrow();
                    if last_us >= now_us {
                        return Ok::<(), Unreachable>(());
                    }
                    let _ = self.in_time(known_us.wait_for(|&it| it > last_us)).await?;
                }
            };
            self.lane.timeout(BACKLOG_TIMEOUT, backlog).await.unwrap_or(Err(Unreachable::Timeout))
        };
        while let Some(Err(cause)) = contact.run_until_cancelled(catch_up()).await {
            if !self.is_excused(&cause, asked) {
                return self.mark_unreachable(term, &contact, cause).await;
            }
            sleep(MIN_BACKOFF).await;
        }
    }

    async fn check_report(&self, term: &Term, report: &Report) -> Result<(), Unreachable> {
        let mut named = std::iter::once(&report.host).chain(report.vms.iter().map(|vm| &vm.host));
        if let Some(other) = named.find(|&name| *name != self.host) {
            return Err(Unreachable::Impostor(other.chars().take(253).collect()));
        }
        if report.parameters_version < Parameters::VERSION
            || report.version.as_deref() == Some("0.2.0")
        {
            return Err(Unreachable::TooOld);
        }
        if report.watermark.term > term.leadership.term() {
            self.report_stale_term(term, report.watermark.term).await?;
            return Err(Unreachable::StaleTerm);
        }
        Ok(())
    }

    /// Queues a report for the fleet at once. If that rejects it, `contact` is cancelled.
    fn deliver(
        self: &Arc<Self>,
        term: &Term,
        contact: &CancellationToken,
        delta: Delta,
        whole: bool,
    ) -> impl Future<Output = ()> + use<> {
        let clock_us = delta.report.watermark.clock_us;
        *self.clock.lock() = Some((delta.report.boot_id.clone(), clock_us, Instant::now()));
        self.while_in_contact(term, contact, move |this, fleet| {
            if whole {
                fleet.handle_report(delta.report)
            } else {
                fleet.handle_delta(delta)
            }
            match fleet.unreachable_reason(&this.host).map(String::from) {
                Some(cause) => this.lose_contact(fleet, Unreachable::Rejected(cause)),
                None => _ = this.known_us.send_replace(clock_us),
            }
        })
    }

    async fn mark_unreachable(
        self: &Arc<Self>,
        term: &Term,
        contact: &CancellationToken,
        cause: Unreachable,
    ) {
        self.while_in_contact(term, contact, |this, fleet| this.lose_contact(fleet, cause)).await
    }

    /// Queues news of the host for the fleet. It is dropped if `contact` or this connection ends first.
    fn while_in_contact<F: FnOnce(&Self, &mut Fleet) + Send + 'static>(
        self: &Arc<Self>,
        term: &Term,
        contact: &CancellationToken,
        news: F,
    ) -> impl Future<Output = ()> + use<F> {
        let (this, contact) = (self.clone(), contact.clone());
        term.intake.add(move |fleet| {
            if !(contact.is_cancelled() || this.closed.is_cancelled()) {
                this.cpu_limit.charge_handed_off(|| news(&this, fleet));
                let _ = this.tried.set(());
            }
        })
    }

    fn lose_contact(&self, fleet: &mut Fleet, cause: Unreachable) {
        if !self.tried.initialized() || fleet.host(&self.host).is_ok_and(|host| host.reachable) {
            tracing::warn!(host = self.host, %cause, "unreachable");
        }
        std::mem::take(&mut *self.contact.lock()).cancel();
        self.known_us.send_replace(0);
        fleet.handle_unreachable(&self.host, cause);
    }
}

/// The more hosts there are, the less often each is to send the figures that always change. At
/// 4,000 hosts, progress comes every half second and memory statistics every ten seconds.
fn pace_for(hosts: u64) -> Pace {
    // The planner waits a second for a move to measure its path.
    Pace { progress_ms: (hosts / 8).min(500), stats_ms: hosts * 5 / 2 }
}
