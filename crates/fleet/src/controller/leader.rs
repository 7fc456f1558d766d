//! One term of leadership: the loops that plan and save, round a shared [`Fleet`].

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use decant_api::ProblemKind;
use decant_http::{AgentClient, ErrorResponse};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::{Notify, SetOnce, watch};
use tokio_util::sync::CancellationToken;

use super::Setup;
use super::cpu_limit::limit_cpu;
use super::link::Link;
use crate::state::{Change, Chronicle, Fleet, Intent};
use crate::store::{self, Tenure};

/// With no news, a step is still taken this often, for waits that have run out.
const TICK: Duration = Duration::from_millis(250);
/// For each step, the planner rests this many times as long. So however much a big fleet has to
/// tell, planning takes a bounded share of one core, while a small fleet's steps seldom add up to a
/// rest.
const REST: u32 = 4;
const SHORTEST_REST: Duration = Duration::from_millis(2);
/// How many agents are told of each save, so that a store that is put back to before it can be
/// found out.
const WITNESSES: usize = 3;
/// How long a save waits for the first of them.
const WITNESS_PATIENCE: Duration = Duration::from_millis(500);
/// A leader that hears no agent for this long may be the one that is cut off, so it lets another
/// try.
const LONELINESS: Duration = Duration::from_secs(10);

/// Why a term ended.
#[derive(Debug)]
pub(super) enum End {
    /// The store failed, or has another leader.
    Store(store::Error),
    /// The agent of `host` knows more of `term` than the store does.
    Outranked { term: u64, host: String },
    /// No agent answers, and there are other controllers.
    Lonely,
}

#[derive(Debug)]
pub(super) struct Leader {
    pub tenure: Tenure,
    pub setup: Setup,
    /// When the term began, and the time of day then.
    began: (Instant, u64),
    fleet: Mutex<Fleet>,
    pub chronicle: Mutex<Chronicle>,
    links: Mutex<HashMap<String, Arc<Link>>>,
    wake_planner: Notify,
    wake_saver: Notify,
    /// Signals that what operators are shown may have changed.
    news: watch::Sender<()>,
    /// A term of which an agent knows more than the store does, and that agent's host.
    pub outranked: SetOnce<(u64, String)>,
    /// Hosts whose word ended the terms just before this one. Such a host has told all it knows, and
    /// if it could end this term too, it could keep every controller from leading.
    pub outranked_by: BTreeSet<String>,
    /// Ends all that was started in this term.
    pub over: CancellationToken,
}

impl Leader {
    pub fn start(
        tenure: Tenure,
        intent: Intent,
        setup: Setup,
        outranked_by: BTreeSet<String>,
    ) -> Arc<Self> {
        let hosts = intent.hosts.clone();
        let mut fleet = Fleet::new(intent, rand::make_rng());
        if !setup.patch_hook.is_empty() {
            fleet.adopt_hooks();
        }
        let leader = Arc::new(Self {
            tenure,
            setup,
            began: (Instant::now(), now_ms()),
            fleet: Mutex::new(fleet),
            chronicle: Mutex::default(),
            links: Mutex::default(),
            wake_planner: Notify::new(),
            wake_saver: Notify::new(),
            news: watch::Sender::new(()),
            outranked: SetOnce::new(),
            outranked_by,
            over: CancellationToken::new(),
        });
        for (name, host) in hosts {
            leader.connect(&name, host.address, true);
        }
        leader.spawn(leader.clone().keep_publishing());
        leader
    }

    pub async fn run(self: &Arc<Self>) -> End {
        let _over = self.over.drop_guard_ref();
        tokio::select! {
            never = self.keep_planning() => never,
            error = self.keep_saving() => End::Store(error),
            () = self.tenure.lost() => End::Store(store::Error::Deposed),
            (term, host) = self.give_way() => End::Outranked { term, host },
            () = self.grow_lonely(), if self.tenure.is_contested() => End::Lonely,
        }
    }

    /// Either this controller was deposed, and can save nothing, or the store was restored from an
    /// old copy.
    async fn give_way(&self) -> (u64, String) {
        let claim = self.outranked.wait().await.clone();
        self.update(Fleet::handle_old_store);
        let _ = self.saved().await;
        claim
    }

    async fn grow_lonely(&self) {
        let mut last_company = Instant::now();
        while last_company.elapsed() < LONELINESS {
            tokio::time::sleep(TICK).await;
            if !self.read(Fleet::hears_nobody) {
                last_company = Instant::now();
            }
        }
    }

    async fn keep_planning(self: &Arc<Self>) -> ! {
        let mut rested = Instant::now();
        loop {
            let started = Instant::now();
            for order in self.update(|fleet| fleet.step(self.steady_ms())) {
                let leader = self.clone();
                self.spawn(async move { leader.carry_out(order).await });
            }
            rested = rested.max(started) + started.elapsed() * (1 + REST);
            if rested >= Instant::now() + SHORTEST_REST {
                tokio::time::sleep_until(rested.into()).await;
            }
            let _ = tokio::time::timeout(TICK, self.wake_planner.notified()).await;
        }
    }

    /// Changes take effect in memory first, so no move waits for a disk. What must wait for it says
    /// so.
    async fn keep_saving(&self) -> store::Error {
        loop {
            self.wake_saver.notified().await;
            let (changes, count) = self.fleet.lock().take_changes();
            if !changes.is_empty() {
                // Losing the roll or an outcome could not send a VM into a reboot.
                let irreplaceable =
                    changes.iter().any(|it| !matches!(it, Change::Vm(..) | Change::Outcome(..)));
                if let Err(error) = self.tenure.save(changes).await {
                    return error;
                }
                if irreplaceable {
                    self.tell_witnesses().await;
                }
                self.update(|fleet| fleet.handle_saved(count));
            }
        }
    }

    /// Shows a few agents a fence, which counts the saves. Returns when one has seen it; the others
    /// get it meanwhile.
    async fn tell_witnesses(&self) {
        let hosts: Vec<_> = self.read(|fleet| {
            let chosen = fleet.reachable().sample(&mut rand::rng(), WITNESSES);
            chosen.into_iter().map(String::from).collect()
        });
        let agents = hosts.iter().filter_map(|host| self.link(host)?.commander(self));
        let tell = |agent: AgentClient| tokio::spawn(async move { agent.stamp().await });
        let told: FuturesUnordered<_> = agents.map(tell).collect();
        let any = told.any(async |answer| matches!(answer, Ok(Ok(_))));
        let _ = tokio::time::timeout(WITNESS_PATIENCE, any).await;
    }

    /// The time of day, had nobody set the clock in this term. Setting it must neither end a wait nor prolong one.
    pub fn steady_ms(&self) -> u64 {
        self.began.1 + self.began.0.elapsed().as_millis() as u64
    }

    pub fn read<T>(&self, read: impl FnOnce(&Fleet) -> T) -> T {
        read(&self.fleet.lock())
    }

    /// Changes the fleet, and wakes whoever should know.
    pub fn update<T>(&self, update: impl FnOnce(&mut Fleet) -> T) -> T {
        let mut fleet = self.fleet.lock();
        let result = update(&mut fleet);
        if fleet.needs_step() {
            self.wake_planner.notify_one();
        }
        if fleet.changes_made() > fleet.changes_saved() {
            self.wake_saver.notify_one();
        }
        self.news.send_replace(());
        result
    }

    /// Waits until `find` finds something. It looks whenever there is news, but leaves `pace`
    /// between looks.
    pub async fn until<T>(
        &self,
        pace: Duration,
        mut find: impl FnMut(&Fleet) -> Option<T>,
    ) -> Result<T, ErrorResponse> {
        let mut news = self.news.subscribe();
        while !self.over.is_cancelled() {
            if let Some(found) = self.read(&mut find) {
                return Ok(found);
            }
            if !pace.is_zero() {
                tokio::time::sleep(pace).await;
            }
            self.over.run_until_cancelled(news.changed()).await;
        }
        let message = "the controller lost the lead; repeat the request";
        Err(ErrorResponse::new(ProblemKind::Unavailable, message))
    }

    /// Waits until every change so far is safe in the store.
    pub async fn saved(&self) -> Result<(), ErrorResponse> {
        self.saved_up_to(Fleet::changes_made).await
    }

    /// Waits until as many changes are safe as `count` gives now.
    pub async fn saved_up_to(
        &self,
        count: impl FnOnce(&Fleet) -> u64,
    ) -> Result<(), ErrorResponse> {
        let count = self.read(count);
        self.until(Duration::ZERO, |fleet| (fleet.changes_saved() >= count).then_some(())).await
    }

    /// Holds back a view that has just been read until every final outcome in it is safe in the store.
    pub async fn once_durable<T>(&self, view: T) -> Result<T, ErrorResponse> {
        self.saved_up_to(Fleet::last_outcome_change).await.map(|()| view)
    }

    /// Starts to follow a host's agent, unless that is being done at this address.
    ///
    /// `from_store` says that the host was known before this term, so that its agent may know more
    /// than the store.
    pub fn connect(
        self: &Arc<Self>,
        host: &str,
        address: SocketAddr,
        from_store: bool,
    ) -> Arc<Link> {
        if let Some(link) = self.link(host).filter(|link| link.address == address) {
            return link;
        }
        let link = Arc::new(Link::new(host, address, self.setup.identity.as_ref()));
        if let Some(earlier) = self.links.lock().insert(host.into(), link.clone()) {
            earlier.closed.cancel();
        }
        let (leader, follower) = (self.clone(), link.clone());
        self.spawn(async move {
            let following = limit_cpu(follower.follow(&leader, from_store));
            follower.closed.run_until_cancelled(following).await
        });
        link
    }

    pub fn disconnect(&self, host: &str) {
        if let Some(link) = self.links.lock().remove(host) {
            link.closed.cancel();
        }
    }

    pub fn link(&self, host: &str) -> Option<Arc<Link>> {
        self.links.lock().get(host).cloned()
    }

    pub fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        tokio::spawn(self.over.clone().run_until_cancelled_owned(task));
    }
}

pub(super) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
