//! One term of leadership: the loops that plan and save, round a shared [`Fleet`].

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_api::ProblemKind;
use decant_http::{AgentClient, ErrorResponse, SideRuntime};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio_util::sync::CancellationToken;

use super::agent_connection::{AgentConnection, REPORT_TIMEOUT};
use super::lane::Lane;
use super::pages::Pages;
use super::term::Term;
use super::{Setup, hook};
use crate::state::{Change, EventRecorder, Fleet, HookEnd, HookRun, Hooks, Intent};
use crate::store::{self, Leadership};

/// The planner runs at least this often, so that timeouts and backoffs expire.
const TICK: Duration = Duration::from_millis(250);
/// The planner sleeps this many times as long as it has run, which limits it to a third of a core.
const SLEEP_FACTOR: u32 = 2;
/// Shorter sleeps are saved up, so a small fleet's planner seldom sleeps.
const MIN_SLEEP: Duration = Duration::from_millis(2);
/// How many agents are sent the store's revision after a save, so that a store that is restored
/// from an older backup can be detected.
const REVISION_REPLICAS: usize = 3;
/// How long a save waits for the first of those agents.
const REPLICATION_TIMEOUT: Duration = Duration::from_millis(500);
/// How often the store is asked for the ends of other controllers' hooks.
const POST_INTERVAL: Duration = Duration::from_millis(500);
/// A leader that reaches no agent for this long may be partitioned itself, so it steps down.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The lease waits for no other work. So a leader whose fleet stays locked for this long gives it up.
const HANG_TIMEOUT: Duration = Duration::from_secs(60);
/// Whoever waits for a change sleeps this many times as long as each look at the fleet has taken,
pub(super) const LOOK_FACTOR: u32 = 10;
/// and at least this long for each host, since each host's every report is a change.
const LOOK_PACE_PER_HOST: Duration = Duration::from_micros(10);
pub(super) const MAX_LOOK_PACE: Duration = Duration::from_secs(1);

/// Why a term ended.
#[derive(Debug)]
pub(super) enum End {
    /// The store failed, or has another leader.
    Store(store::Error),
    /// The agent of `host` has seen a later `term`, or a later revision in it, than the store has.
    StaleTerm { term: u64, host: String },
    /// No agent answers, and there are other controllers.
    Isolated,
    /// This controller refuses commands for want of an audit trail, and there are others.
    Unaudited,
}

#[derive(Debug)]
pub(super) struct Leader {
    pub term: Term,
    pub setup: Setup,
    pub event_recorder: Mutex<EventRecorder>,
    pub pages: Pages,
    lanes: Vec<Arc<Lane>>,
    intake_thread: SideRuntime,
    /// See [`Self::view`].
    view_thread: SideRuntime,
    connections: Mutex<HashMap<String, Arc<AgentConnection>>>,
    /// Cancels every task of this term.
    pub term_ended: CancellationToken,
}

impl Leader {
    pub fn start(leadership: Leadership, intent: Intent, setup: Setup) -> Arc<Self> {
        let hosts = intent.hosts.clone();
        let mut fleet = Fleet::new(intent, rand::make_rng());
        fleet.use_hooks(Hooks {
            installs: setup.hook.as_ref().is_some_and(|it| !it.install_command.is_empty()),
            patches: setup.hook.as_ref().is_some_and(|it| !it.command.is_empty()),
            checks: !setup.check_hook.is_empty(),
            gates: !setup.gate_hook.is_empty(),
        });
        if setup.nova.is_some() {
            fleet.use_nova();
            fleet.note_earlier_live_migrations(true);
        }
        let leader = Arc::new(Self {
            term: Term::new(leadership, fleet),
            lanes: setup.lanes.iter().map(|runtime| Lane::new(runtime.clone()).into()).collect(),
            intake_thread: SideRuntime::start("intake"),
            view_thread: SideRuntime::start("views"),
            setup,
            event_recorder: Mutex::default(),
            pages: Pages::default(),
            connections: Mutex::default(),
            term_ended: CancellationToken::new(),
        });
        let taker = leader.clone();
        leader.spawn_on(&leader.intake_thread, async move { taker.term.keep_taking_in().await });
        for lane in &leader.lanes {
            leader.spawn_on(&lane.runtime, leader.clone().keep_time(lane.clone()));
        }
        for (name, host) in hosts {
            leader.connect(&name, host.address);
        }
        leader.spawn_on(&leader.view_thread, leader.clone().keep_publishing());
        leader.spawn(leader.clone().keep_hearing_hooks());
        leader.spawn(leader.clone().keep_probing());
        if let Some(nova) = &leader.setup.nova {
            leader.spawn(leader.clone().keep_following_nova(nova.clone()));
            leader.spawn(leader.clone().follow_earlier_live_migrations(nova.clone()));
            leader.spawn(leader.clone().keep_asking_nova(nova.clone()));
        }
        let reader = leader.clone();
        leader.spawn(async move { reader.pages.keep_expiring().await });
        if leader.term.leadership.is_contested() {
            leader.spawn(leader.clone().keep_hearing_posts());
        }
        leader
    }

    pub async fn run(self: &Arc<Self>) -> End {
        let _over = self.term_ended.drop_guard_ref();
        let end = tokio::select! {
            never = self.keep_planning() => never,
            error = self.keep_saving() => End::Store(error),
            () = self.term.leadership.lost() => End::Store(store::Error::Deposed),
            (term, host) = self.wait_for_stale_term() => End::StaleTerm { term, host },
            () = self.wait_until_isolated(), if self.term.leadership.is_contested() => End::Isolated,
            () = wait_until_unaudited(), if self.term.leadership.is_contested() => End::Unaudited,
        };
        // A request that is still being served holds this leader, and must not keep the lease.
        self.term.leadership.resign();
        end
    }

    async fn keep_time(self: Arc<Self>, lane: Arc<Lane>) {
        loop {
            let trip = async { self.term.intake.add(|_| ()).await };
            if tokio::time::timeout(HANG_TIMEOUT, lane.tick(trip)).await.is_err() {
                tracing::error!("the controller has hung for {HANG_TIMEOUT:?}; restart it");
                self.term.leadership.resign();
            }
        }
    }

    /// Takes in the ends of the hooks that were ordered on this machine.
    async fn keep_hearing_hooks(self: Arc<Self>) -> Option<()> {
        let hook = self.setup.hook.as_ref()?;
        loop {
            for (file, run, end) in hook.ends() {
                self.hear_hook(&run, end).await?;
                hook.forget(&file, &run);
            }
            tokio::time::sleep(hook::POLL_INTERVAL).await;
        }
    }

    /// Takes in those that other controllers have posted.
    async fn keep_hearing_posts(self: Arc<Self>) -> Option<()> {
        let store = &self.term.leadership;
        loop {
            // After an error they are read again.
            for (run, end) in store.posted_hook_ends().await.unwrap_or_default() {
                self.hear_hook(&run, end).await?;
                _ = store.remove_hook_end(&run).await;
            }
            tokio::time::sleep(POST_INTERVAL).await;
        }
    }

    async fn hear_hook(&self, run: &HookRun, end: HookEnd) -> Option<()> {
        match end {
            HookEnd::Exited(0) => {}
            HookEnd::Withdrawn => {
                tracing::info!(host = run.host, run.is_install, "the patch hook was not started")
            }
            _ => tracing::warn!(host = run.host, run.is_install, ?end, "the patch hook failed"),
        }
        self.update(|fleet| fleet.handle_hook_end(run, end));
        self.saved().await.ok()
    }

    fn note_due(&self, run: &HookRun) {
        if let Some(Err(error)) = self.setup.hook.as_ref().map(|hook| hook.note_due(run)) {
            let reason = format!("the patch hook was not started, for want of a record: {error}");
            self.update(|fleet| {
                match run.is_install {
                    true => fleet.install_failed(&run.host, reason),
                    false => fleet.patch_failed(&run.host, reason),
                }
                fleet.handle_hook_end(run, HookEnd::Withdrawn);
            });
        }
    }

    /// Returns once an agent has shown the term to be stale. Either this controller was deposed,
    /// and can save nothing, or the store was restored from an old backup.
    async fn wait_for_stale_term(&self) -> (u64, String) {
        let (term, host) = self.term.stale_term.wait().await.clone();
        self.update(|fleet| fleet.handle_old_store(&host, term));
        let _ = self.saved().await;
        (term, host)
    }

    async fn wait_until_isolated(&self) {
        let began = Instant::now();
        let last_word = || self.connections.lock().values().filter_map(|it| it.last_heard()).max();
        let mut last_contact = began;
        // A silent host counts as reachable until its report is overdue.
        while last_contact.elapsed() + REPORT_TIMEOUT < ISOLATION_TIMEOUT
            || last_word().unwrap_or(began).elapsed() < ISOLATION_TIMEOUT
        {
            tokio::time::sleep(TICK).await;
            if !self.read(Fleet::is_isolated) {
                last_contact = Instant::now();
            }
        }
    }

    async fn keep_planning(self: &Arc<Self>) -> ! {
        let mut sleep_until = Instant::now();
        loop {
            let (orders, took) = self.term.step();
            let started = Instant::now() - took;
            for order in orders {
                let leader = self.clone();
                self.spawn(async move { leader.carry_out(order).await });
            }
            sleep_until = sleep_until.max(started) + took * (1 + SLEEP_FACTOR);
            if sleep_until >= Instant::now() + MIN_SLEEP {
                tokio::time::sleep_until(sleep_until.into()).await;
            }
            let _ = tokio::time::timeout(TICK, self.term.wake_planner.notified()).await;
        }
    }

    /// Changes take effect in memory first. A caller that needs durability awaits [`Self::saved`].
    async fn keep_saving(&self) -> store::Error {
        loop {
            self.term.wake_saver.notified().await;
            let ((changes, count), due) = {
                let mut fleet = self.term.fleet.lock();
                (fleet.take_changes(), fleet.take_due_hooks())
            };
            due.iter().for_each(|run| self.note_due(run));
            if !changes.is_empty() {
                // Losing the records of a move or a silence could not send a VM into a reboot, or have a dead one listed.
                let irreplaceable = changes.iter().any(|it| {
                    !matches!(
                        it,
                        Change::Outcome(..)
                            | Change::Order(..)
                            | Change::ToldEnd(..)
                            | Change::Silence(_, Some(_))
                    )
                });
                if let Err(error) = self.term.leadership.save(changes).await {
                    return error;
                }
                if irreplaceable {
                    self.replicate_revision().await;
                }
                self.update(|fleet| fleet.handle_saved(count));
                self.term.saved.send_replace(count);
            }
        }
    }

    /// Sends a few agents a fencing token, which carries the store's revision. Returns when one has
    /// answered; the other requests go on in the background.
    async fn replicate_revision(&self) {
        let chosen = (self.connections.lock().values().filter(|it| it.is_in_contact()).cloned())
            .sample(&mut rand::rng(), REVISION_REPLICAS);
        let agents = chosen.iter().filter_map(|it| it.command_client(&self.term));
        let tell = |agent: AgentClient| tokio::spawn(async move { agent.watermark().await });
        let told: FuturesUnordered<_> = agents.map(tell).collect();
        let any = told.any(async |answer| matches!(answer, Ok(Ok(_))));
        let _ = tokio::time::timeout(REPLICATION_TIMEOUT, any).await;
    }

    pub fn read<T>(&self, read: impl FnOnce(&Fleet) -> T) -> T {
        self.term.read(read)
    }

    pub fn update<T>(&self, update: impl FnOnce(&mut Fleet) -> T) -> T {
        self.term.update(update)
    }

    /// Like [`Self::update`], but blocks no thread meanwhile. `None` if the term ends first.
    pub async fn update_in_turn<T: Send + 'static>(
        &self,
        update: impl FnOnce(&mut Fleet) -> T + Send + 'static,
    ) -> Option<T> {
        self.term_ended.run_until_cancelled(self.term.intake.add(update)).await
    }

    /// Makes a view of the whole fleet. One thread makes them all in turn, so however many are asked
    /// for, a report or a plan waits for one at most, and an order for none.
    pub async fn view<T: Send + 'static>(
        self: &Arc<Self>,
        view: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let leader = self.clone();
        self.view_thread.run(async move { view(&leader) }).await
    }

    /// Waits until `find` returns `Some`. It is called at each change, at least `pace` apart.
    pub async fn until<T>(
        &self,
        pace: Duration,
        mut find: impl FnMut(&Fleet) -> Option<T>,
    ) -> Result<T, ErrorResponse> {
        let mut changed = self.term.changed.subscribe();
        while !self.term_ended.is_cancelled() {
            let (found, pace) = self.read(|fleet| {
                let (started, found) = (Instant::now(), find(fleet));
                let for_hosts = LOOK_PACE_PER_HOST * fleet.host_count() as u32;
                (found, pace.max(for_hosts).max(started.elapsed() * LOOK_FACTOR))
            });
            match found {
                Some(found) => return Ok(found),
                None if pace >= MIN_SLEEP => tokio::time::sleep(pace.min(MAX_LOOK_PACE)).await,
                None => {}
            }
            self.term_ended.run_until_cancelled(changed.changed()).await;
        }
        Err(lost_the_lead())
    }

    /// Waits until each host has been heard or found unreachable. Fails once the term has ended.
    pub async fn caught_up(&self) -> Result<(), ErrorResponse> {
        let mut changed = self.term.changed.subscribe();
        while !self.term_ended.is_cancelled() {
            if self.term.glance().has_caught_up {
                return Ok(());
            }
            self.term_ended.run_until_cancelled(changed.changed()).await;
        }
        Err(lost_the_lead())
    }

    /// Waits until every change so far is safe in the store.
    pub async fn saved(&self) -> Result<(), ErrorResponse> {
        self.saved_up_to(self.read(Fleet::changes_made)).await
    }

    /// Waits until the first `count` changes are safe.
    pub async fn saved_up_to(&self, count: u64) -> Result<(), ErrorResponse> {
        let mut saved = self.term.saved.subscribe();
        let is_saved = async { drop(saved.wait_for(|&saved| saved >= count).await) };
        self.term_ended.run_until_cancelled(is_saved).await.ok_or_else(lost_the_lead)
    }

    /// Holds back a view that has just been read until every move and final outcome in it is safe in the store.
    pub async fn once_durable<T>(&self, view: T) -> Result<T, ErrorResponse> {
        self.saved_up_to(self.term.glance().last_outcome_change).await.map(|()| view)
    }

    /// Starts to follow a host's agent, unless that is being done at this address.
    pub fn connect(self: &Arc<Self>, host: &str, address: SocketAddr) -> Arc<AgentConnection> {
        if let Some(connection) =
            self.connection(host).filter(|connection| connection.address == address)
        {
            return connection;
        }
        let lane = self.lanes[self.connections.lock().len() % self.lanes.len()].clone();
        let connection =
            Arc::new(AgentConnection::new(host, address, self.setup.identity.as_ref(), lane));
        if let Some(earlier) = self.connections.lock().insert(host.into(), connection.clone()) {
            earlier.closed.cancel();
        }
        let (leader, follower) = (self.clone(), connection.clone());
        self.spawn_on(&connection.lane.runtime, async move {
            let following = follower.cpu_limit.run(follower.follow(&leader.term));
            follower.closed.run_until_cancelled(following).await
        });
        connection
    }

    pub fn disconnect(&self, host: &str) {
        if let Some(connection) = self.connections.lock().remove(host) {
            connection.closed.cancel();
        }
    }

    pub fn connection(&self, host: &str) -> Option<Arc<AgentConnection>> {
        self.connections.lock().get(host).cloned()
    }

    pub fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        tokio::spawn(self.term_ended.clone().run_until_cancelled_owned(task));
    }

    fn spawn_on(&self, runtime: &SideRuntime, task: impl Future<Output: Send> + Send + 'static) {
        // Each poll locks the token, so each task has its own.
        runtime.spawn(self.term_ended.child_token().run_until_cancelled_owned(task)).detach();
    }
}

async fn wait_until_unaudited() {
    let before = decant_http::lost_audit_lines();
    while decant_http::lost_audit_lines() == before {
        tokio::time::sleep(TICK).await;
    }
}

fn lost_the_lead() -> ErrorResponse {
    ErrorResponse::new(ProblemKind::Unavailable, "the controller lost the lead; repeat the request")
}
