//! The daemon that owns one host's VMs, and serves [`decant_api::agent`].
//!
//! `inventory` decides, without I/O. `host` owns all state and acts on those decisions, never
//! waiting. `commands` does what takes time, outside the host's lock. The agent may be killed at
//! any instant: `files` keeps what the next agent needs, and `recovery` picks up from there.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod cloud;
mod commands;
mod config;
mod discovery;
mod doctor;
mod domains;
mod epochs;
mod files;
mod grant;
mod host;
mod huge_pools;
mod inventory;
pub mod memory_pools;
mod metrics;
mod moving;
mod owner;
mod peers;
mod processes;
mod proxy_socket;
mod reboot_hold;
mod recovery;
mod routes;
mod sampler;
mod shutdown;
mod steps;
mod strangers;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use decant_engine::{Engine, Settings};
use decant_threads::BACKGROUND;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::commands::Agent;
pub use crate::config::{Config, Vmms};
use crate::domains::FormerMoves;
use crate::files::Files;
pub use crate::steps::{StepCommands, UnfitProgram, run_step};

/// Why an agent cannot start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The configuration cannot be read, or makes no sense.
    #[error("bad configuration in {path}: {cause}")]
    Config {
        /// The file.
        path: PathBuf,
        /// What is wrong with the file.
        cause: String,
    },
    /// One of the agent's directories cannot be used.
    #[error("cannot use {path}: {cause}")]
    Directory {
        /// The directory.
        path: PathBuf,
        /// The underlying error.
        cause: io::Error,
    },
    /// An earlier release has left a migration to libvirt, and has not seen it end.
    #[error(
        "{record} is of a migration that the last release has left to libvirt, and only its agent \
         can end that; run that release until the file is gone, with `decant vm resolve --local` \
         if the guest is held, and then upgrade"
    )]
    OpenCall {
        /// The migration's record, which is named after its domain.
        record: PathBuf,
    },
    /// The API's address cannot be used.
    #[error("cannot listen on {address}: {cause}; set `listen` to a free port of this host")]
    Listen {
        /// The address.
        address: SocketAddr,
        /// The underlying error.
        cause: io::Error,
    },
    /// A VM runs of which there is no record, so any report would be false.
    #[error(
        "process {pid} runs a VM in {ram} that `state_dir` has no record of; \
         if the configuration's directories were changed, change them back, or else end it first"
    )]
    Unrecorded {
        /// The VMM's process ID.
        pid: String,
        /// The RAM file that the VMM maps.
        ram: PathBuf,
    },
    /// Two live VMMs have an entry of one name, and only an operator can say which to end.
    #[error("two processes run the VM `{vm}`; end one first, such as that of {path}")]
    Twice {
        /// The VM's name.
        vm: String,
        /// The directory of the copy with the lower epoch.
        path: PathBuf,
    },
    /// The agent itself lacks something that it needs to attach to a VM, such as a descriptor.
    #[error("cannot attach to VM `{vm}`: {cause}")]
    Reattach {
        /// The VM's name.
        vm: String,
        /// The underlying error.
        cause: decant_vmm::Error,
    },
    /// A domain is being moved, and the configuration no longer says how to reach libvirt.
    #[error(
        "the domain `{0}` is being moved; put the `[vmm.libvirt]` table back until that has ended"
    )]
    NoLibvirt(String),
    /// The host's certificates cannot be used.
    #[error(transparent)]
    Trust(#[from] decant_trust::Error),
    /// The kernel or the agent's privileges lack something.
    #[error(transparent)]
    Kernel(#[from] decant_memory::Error),
    /// The engine cannot start.
    #[error(transparent)]
    Engine(#[from] decant_engine::Error),
}

/// Runs the agent that the file `config` describes. Returns if it cannot start, or after `SIGTERM`
/// once no guest needs it. The process should then exit, since the agent's threads go on.
///
/// With `guard_arguments`, this program must call [`run_guard`].
pub async fn run(
    config: &Path,
    term_file: Option<PathBuf>,
    guard_arguments: &[&str],
) -> Result<(), Error> {
    let doctor = doctor::Doctor::new(config);
    let mut config = Config::load(config)?;
    config.term_file = term_file.unwrap_or(config.term_file);
    decant_memory::check_host(&config.memory_dir)?;
    let identity = config.identity()?;
    // Start even with an expired certificate: a paused guest may be waiting for this agent.
    if let Some(Err(error)) = identity.as_ref().map(decant_trust::Identity::expiry) {
        tracing::error!(%error, "no peer will accept this host");
    }
    if let Err(warning) = config.check_cgroups() {
        tracing::warn!("{warning}");
    }
    raise_descriptor_limit();
    grow_descriptor_table();
    if let Err(error) = decant_memory::lock_own_memory() {
        tracing::warn!(
            %error,
            "cannot lock the agent's memory, so moves may stall if this host swaps; \
             give the agent CAP_IPC_LOCK"
        );
    }
    let files = Files::open(&config.state_dir, &config.memory_dir, owner::Owner::new(&config))?;
    let listener = TcpListener::bind(config.listen)
        .await
        .map_err(|cause| Error::Listen { address: config.listen, cause })?;

    let for_proxy = proxy_socket::bind(&config)?;

    let changes = watch::Sender::new(());
    let announce = changes.clone();
    let engine = Engine::start(Settings {
        listen: config.stream_address(),
        identity: identity.clone(),
        bandwidth: config.bandwidth.map(|bandwidth| bandwidth.bytes_per_second),
        zero_pages: config.zero_pages,
        compression: config.compression.unwrap_or(true),
        cpus: config.cpus.clone(),
        records: files.engine_records(),
        on_change: Arc::new(move || announce.send_replace(())),
    })?;
    engine.guard_with(guard_arguments);
    engine.keep_remnants(config.retention());
    decant_memory::injector::start_with(guard_arguments);
    if config.vmm.libvirt.is_some() {
        domains::passed_on::check_none_open()?;
    }
    let records = files.former_moves();
    let former_moves = FormerMoves::load(&records).map_err(files::unusable(&records))?;
    let mut host = recovery::recover(&config, files, engine, &former_moves, changes.clone())?;
    host.domains_tmpfs = config.vmm.libvirt.as_ref().map(|it| it.memory_backing_dir.clone());
    tracing::info!(host = config.name, address = %config.listen, "the agent is up");

    if config.vmm.libvirt.as_ref().is_some_and(|it| it.has_lock_manager()) {
        BACKGROUND.run("stuck-child", decant_domain::workarounds::stuck_child::watch);
    }
    let agent = Arc::new(Agent::new(config, host, former_moves, changes));
    tokio::spawn(agent.clone().keep_refreshing());
    for task in [
        Agent::keep_sampling,
        Agent::keep_trimming,
        Agent::keep_surveying,
        Agent::keep_looking,
        Agent::keep_settling,
        Agent::keep_following_steps,
        Agent::keep_holding_reboots,
    ] {
        let (agent, runtime) = (Arc::downgrade(&agent), tokio::runtime::Handle::current());
        BACKGROUND.run("agent", move || {
            let _in_runtime = runtime.enter();
            task(&agent)
        });
    }
    if let Some(listener) = for_proxy {
        proxy_socket::serve(listener, &agent, identity.clone());
    }
    agent.settle_resumes().await;
    let mut stops = signal(SignalKind::terminate()).expect("SIGTERM can be caught");
    let stop = async {
        stops.recv().await;
        tracing::info!("stopping, once the moves that are committed have ended");
        tokio::select! {
            () = agent.wind_down() => {}
            _ = stops.recv() => tracing::warn!("stopping at once, on a second SIGTERM"),
        }
    };
    let router = routes::router(agent.clone(), identity.clone(), doctor.into());
    tokio::select! {
        _ = decant_http::serve(listener, identity, router) => {}
        () = stop => {}
    }
    Ok(())
}

/// Raises `RLIMIT_NOFILE`: a dozen migrations of 64 streams each need more than the usual 1,024
/// descriptors.
fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// The kernel grows a threaded process's descriptor table only after an RCU grace period, which
/// takes tens of milliseconds. Growing it now spares a migration that wait as it opens its streams.
fn grow_descriptor_table() {
    _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), 1000);
}

/// The whole life of a move's [guard](decant_engine::guard), or of its [injector](decant_memory::injector).
pub fn run_guard() -> std::io::Result<()> {
    if let Some(outcome) = decant_memory::injector::run_if_asked() {
        return outcome;
    }
    decant_engine::guard::run(|socket, ram| {
        let libvirt = decant_domain::Libvirt { socket: socket.into(), ..Default::default() };
        Ok(libvirt.recover(ram)?.ok_or(decant_vmm::Error::Exited)?)
    })
}
