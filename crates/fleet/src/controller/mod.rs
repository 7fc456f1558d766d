//! The daemon: it drives a [`Fleet`](crate::state::Fleet) with real agents, operators and time.

mod agent_connection;
mod brief_hook;
mod checks;
mod cleaning;
mod config;
mod cpu_limit;
mod events;
mod hook;
mod lane;
mod leader;
mod nova;
mod orders;
mod pages;
mod probe;
mod rehearsal;
mod revocations;
mod routes;
mod steps;
mod term;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use decant_http::SideRuntime;
use decant_trust::Identity;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::openstack::Nova;
use crate::store::{self, Store};
pub use config::Config;
use events::Events;
use hook::Hook;
use leader::{End, Leader};

/// A new leader's handshakes with all hosts can use this many cores. Two are enough afterwards.
const LANES: usize = 8;

/// Why the controller could not start, or go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The configuration file is invalid.
    #[error("bad configuration: {0}")]
    Config(String),
    /// The certificates cannot be used.
    #[error(transparent)]
    Certificates(#[from] decant_trust::Error),
    /// The API's address is taken, or not this machine's.
    #[error("cannot listen on {0}: {1}; set `listen` to a free port of this machine")]
    Listen(SocketAddr, std::io::Error),
    /// The patch hook's runs cannot be recorded.
    #[error(
        "cannot keep the patch hook's records in {dir}: {1}; give `--hook-dir` a directory that this \
         user may write to",
        dir = .0.display()
    )]
    HookDir(PathBuf, std::io::Error),
    /// The store failed.
    #[error(transparent)]
    Store(#[from] store::Error),
}

/// A controller that has its address and its store.
#[derive(Debug)]
pub struct Controller {
    listener: TcpListener,
    setup: Setup,
    store: Store,
}

/// What all terms share.
#[derive(Clone, Debug)]
struct Setup {
    identity: Option<Identity>,
    hook: Option<Hook>,
    check_hook: Vec<String>,
    gate_hook: Vec<String>,
    event_hook: Vec<String>,
    events: Events,
    lanes: [SideRuntime; LANES],
    nova: Option<Arc<Nova>>,
}

/// Holds this controller's [`Leader`] while it leads.
type CurrentLeader = watch::Sender<Option<Arc<Leader>>>;

impl Controller {
    /// Does all that can fail for a mistake in the configuration.
    pub async fn bind(config: Config) -> Result<Self, Error> {
        let identity = config.identity()?;
        let nova = config.openstack.clone().map(Nova::new).transpose();
        let nova = nova.map_err(|cause| Error::Config(cause.to_string()))?.map(Arc::new);
        let store = config.store()?;
        let listener = TcpListener::bind(config.listen).await;
        let listener = listener.map_err(|cause| Error::Listen(config.listen, cause))?;
        let Config { patch_hook, install_hook, check_hook, hook_dir, courier, etcd, .. } =
            config.clone();
        let has_hook = !(patch_hook.is_empty() && install_hook.is_empty());
        let hook = has_hook.then(|| Hook::new(patch_hook, hook_dir.clone()));
        let mut hook = hook.transpose().map_err(|cause| Error::HookDir(hook_dir, cause))?;
        if let Some(hook) = &mut hook {
            (hook.courier, hook.install_command) = (etcd.and(courier), install_hook);
        }
        let lanes = [(); LANES].map(|()| SideRuntime::start("lane"));
        let (Config { gate_hook, event_hook, .. }, events) = (config, Events::new());
        let setup =
            Setup { identity, hook, check_hook, gate_hook, event_hook, events, lanes, nova };
        Ok(Self { listener, setup, store })
    }

    /// The address of the API.
    pub fn address(&self) -> SocketAddr {
        self.listener.local_addr().expect("a bound listener has an address")
    }

    /// Serves until the store fails. Dropping the future stops the controller, but no migration.
    pub async fn run(self) -> Result<Infallible, Error> {
        tracing::info!(address = %self.address(), "serving");
        self.store.advertise(name_of(self.address()));
        let current_leader = CurrentLeader::new(None);
        let router =
            routes::router(current_leader.subscribe(), self.setup.clone(), self.store.clone());
        tokio::select! {
            never = decant_http::serve(self.listener, self.setup.identity.clone(), router) => never,
            never = revocations::keep_sharing(&self.store, self.setup.identity.as_ref()) => never,
            never = self.setup.events.keep_telling(&self.setup.event_hook) => never,
            outcome = lead(&self.store, &self.setup, &current_leader) => outcome,
        }
    }
}

/// What to call a listener. One on every address goes by the machine's name.
fn name_of(listener: SocketAddr) -> String {
    if listener.ip().is_unspecified() {
        format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), listener.port())
    } else {
        listener.to_string()
    }
}

/// Takes the lead whenever it can be had. Each term starts afresh from the store and the agents.
async fn lead(
    store: &Store,
    setup: &Setup,
    current_leader: &CurrentLeader,
) -> Result<Infallible, Error> {
    loop {
        setup.hook.iter().for_each(Hook::withdraw_all);
        let winning = async {
            let lead = store.lead().await?;
            revocations::take_stored(store, setup.identity.as_ref()).await.map(|_| lead)
        };
        let lead = tokio::select! {
            lead = winning => lead,
            never = revocations::keep_fetching(store, setup.identity.as_ref()) => never,
            never = keep_posting_hook_ends(store, setup.hook.as_ref()) => never,
        };
        let end = match lead {
            Ok((leadership, intent)) => {
                tracing::info!(term = leadership.term(), hosts = intent.hosts.len(), "leading");
                let leader = Leader::start(leadership, intent, setup.clone());
                current_leader.send_replace(Some(leader.clone()));
                leader.run().await
            }
            Err(error) => End::Store(error),
        };
        current_leader.send_replace(None);
        match end {
            End::StaleTerm { term, host } => {
                tracing::warn!(
                    term,
                    host,
                    "an agent knows more than the store; if that was lost or put back, empty hosts are now cordoned, and no VM boots until `decant host confirm`"
                );
            }
            End::Isolated => {
                tracing::warn!("no agent answers; leaving the lead to another controller");
                tokio::time::sleep(store::LEASE * 2).await;
            }
            End::Unaudited => {
                tracing::warn!(
                    "commands cannot be recorded; leaving the lead to another controller"
                );
                tokio::time::sleep(store::LEASE * 2).await;
            }
            End::Store(error @ (store::Error::Etcd(_) | store::Error::Deposed)) => {
                tracing::warn!(%error, "lost the lead");
            }
            End::Store(error) => return Err(error.into()),
        }
    }
}

/// Passes the ends of this machine's hooks to whichever controller leads.
async fn keep_posting_hook_ends(store: &Store, hook: Option<&Hook>) -> ! {
    loop {
        if let Some(hook) = hook {
            try_posting(store, hook).await;
        }
        tokio::time::sleep(hook::POLL_INTERVAL).await;
    }
}

/// Does the same for a controller that has died, until no end is left or etcd has long been silent.
pub async fn post_hook_ends(config: Config) -> Result<(), Error> {
    const PATIENCE: Duration = Duration::from_secs(600);
    let (store, began) = (config.store()?, Instant::now());
    let hook = Hook::new(config.patch_hook, config.hook_dir.clone());
    let hook = hook.map_err(|cause| Error::HookDir(config.hook_dir, cause))?;
    while !hook.ends().is_empty() && began.elapsed() < PATIENCE {
        try_posting(&store, &hook).await;
        tokio::time::sleep(hook::POLL_INTERVAL).await;
    }
    Ok(())
}

async fn try_posting(store: &Store, hook: &Hook) {
    for (file, run, end) in hook.ends() {
        if let Ok(true) = store.post_hook_end(&run, end).await {
            hook.forget(&file, &run);
        }
    }
}
