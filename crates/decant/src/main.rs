//! The one production binary: the agent, the controller and the operator's commands.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod commands;
mod doctor;
mod error;
mod logs;
mod manual;
mod renamed;
mod session;
mod show;
mod units;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::error::{ContextKind, ContextValue};
use clap::{CommandFactory, Parser, Subcommand};
use decant_fleet::controller::{Config, Controller, post_hook_ends};

use commands::{
    certs, events, host, migration, preparation, rebalance, report, rollout, store, vm,
};
use error::Error;
use session::SessionArgs;

/// The C library's allocator keeps a migration's buffers, in an arena for each thread, for ever.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

// By default there are four arenas for each core. Each keeps its own threads' free memory, and gives it
// all back when its last thread ends, to fault it in again for the next move (journal/agent-memory.md).
decant_memory::allocator_options!("narenas:4");

const EXAMPLES: &str = "\
Examples:
  decant host list
  decant host drain a --dry-run
  decant host drain a
  decant migration show web
  decant host uncordon a";

/// Live-migrates running VMs off their hosts, quickly, with every page right.
#[derive(Parser)]
#[command(version, after_help = format!("{EXAMPLES}\n\n{}", error::EXIT_CODES))]
struct Cli {
    #[command(flatten)]
    session: SessionArgs,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Add, cordon and drain hosts
    #[command(subcommand)]
    Host(host::Command),
    /// Start, move and destroy VMs
    #[command(subcommand)]
    Vm(vm::Command),
    /// Follow and steer migrations
    #[command(subcommand)]
    Migration(migration::Command),
    /// Patch a fleet, host by host
    #[command(subcommand)]
    Rollout(rollout::Command),
    /// Follow or cancel the copying of local disks ahead of a drain or a rollout
    #[command(subcommand)]
    Preparation(preparation::Command),
    /// Send VMs back to where they were, or spread them evenly
    #[command(subcommand)]
    Rebalance(rebalance::Command),
    /// Report on the night: each host's times and kernel, and each VM's moves
    Report(report::Args),
    /// Carry hosts and rules to another store, as when going over to etcd
    #[command(subcommand)]
    Store(store::Command),
    /// Show what has happened, and who asked for what
    Events(events::Args),
    /// Check this machine and the fleet, and say how to mend what is wrong
    Doctor(doctor::Args),
    /// Make a certificate authority and its certificates, or renew or revoke them
    Certs(certs::Args),
    /// Run a host's agent
    #[command(after_help = "Example:\n  sudo decant agent --config /etc/decant/agent.toml")]
    Agent {
        /// Its configuration, in TOML
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Where the controller's term outlasts a reboot [default: beside the configuration]
        #[arg(long, value_name = "FILE", env = "DECANT_TERM_FILE")]
        term_file: Option<PathBuf>,
        /// Where the audit trail waits while the log takes no line [default: beside the configuration]
        #[arg(long, value_name = "FILE", env = "DECANT_AUDIT_SPOOL")]
        audit_spool: Option<PathBuf>,
    },
    /// Run the proxy through which OpenStack and virsh migrate with decant's engine
    #[command(after_help = "Example:\n  sudo decant proxy --config /etc/decant/agent.toml")]
    Proxy {
        /// The configuration of this host's agent
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run the controller
    #[command(after_help = "Example:\n  decant controller --config /etc/decant/controller.toml")]
    Controller {
        /// Its configuration, in TOML
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Where the patch hook's runs are recorded [default: beside the configuration]
        #[arg(long, value_name = "DIR", env = "DECANT_HOOK_DIR")]
        hook_dir: Option<PathBuf>,
        /// Where the audit trail waits while the log takes no line [default: beside the configuration]
        #[arg(long, value_name = "FILE", env = "DECANT_AUDIT_SPOOL")]
        audit_spool: Option<PathBuf>,
    },
    /// Print a daemon's configuration, with each setting explained
    #[command(after_help = "Example:\n  decant sample-config agent >/etc/decant/agent.toml")]
    SampleConfig { daemon: manual::Daemon },
    /// Print a shell's completion script
    #[command(after_help = "Example:\n  decant completions bash >/etc/bash_completion.d/decant")]
    Completions { shell: clap_complete::Shell },
    /// Write the man pages to a directory
    #[command(hide = true)]
    Man { dir: PathBuf },
    /// Resume a guest whose agent fails in the pause. The agent runs it for each move
    #[command(hide = true)]
    Guard,
    /// Run the doctor's checks of this host, for its agent
    #[command(hide = true)]
    CheckHost {
        /// The agent's configuration
        #[arg(long)]
        config: PathBuf,
    },
    /// Run one of this host's steps, and record its end. The agent runs it in a unit of its own
    #[command(hide = true)]
    RunStep { records: PathBuf, id: u64 },
    /// Judge the backing chains in the XML on standard input. libvirt's hook runs it as a domain starts
    #[command(hide = true)]
    CheckChains,
    /// Mount the shared storage with nosymfollow,nodev. decant-storage.service runs it
    #[command(hide = true)]
    ProtectStorage {
        /// The agent's configuration
        #[arg(long)]
        config: PathBuf,
        /// Go on, and do so again whenever a mount changes
        #[arg(long)]
        watch: bool,
    },
    /// Tell the leader how this machine's patch hooks ended. A hook runs it if its controller has died
    #[command(hide = true)]
    PostHookEnds {
        #[arg(long)]
        config: PathBuf,
        #[arg(long)]
        hook_dir: PathBuf,
    },
    /// Serve a caller whose proxy dies. The proxy runs it for each caller that migrates
    #[command(hide = true)]
    StandBy { agent: PathBuf },
}

/// The control plane waits far more than it works, and threads are better spent on pages.
#[tokio::main(worker_threads = 2)]
async fn main() -> ExitCode {
    // The tests' build unwinds, where a release aborts. It must not outlive a thread's panic either.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::abort();
    }));
    match run(Cli::try_parse().unwrap_or_else(|error| renamed::explain(with_noun(error)).exit()))
        .await
    {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            show::note(format!("decant: {error}"));
            error.exit_code()
        }
    }
}

/// Points those who say `decant drain`, as they would with kubectl or virsh, to `decant host drain`.
fn with_noun(mut error: clap::Error) -> clap::Error {
    let Some(ContextValue::String(verb)) = error.get(ContextKind::InvalidSubcommand) else {
        return error;
    };
    let cli = Cli::command();
    let nouns = cli.get_subcommands().filter(|noun| noun.find_subcommand(verb).is_some());
    let meant: Vec<_> = nouns.map(|noun| format!("decant {} {verb}", noun.get_name())).collect();
    if !meant.is_empty() {
        error.insert(ContextKind::SuggestedSubcommand, ContextValue::Strings(meant));
    }
    error
}

async fn run(Cli { session, command }: Cli) -> Result<(), Error> {
    match command {
        Command::Host(command) => command.run(&session.open()?).await,
        Command::Vm(command) => command.run(&session).await,
        Command::Migration(command) => command.run(&session.open()?).await,
        Command::Rollout(command) => command.run(&session.open()?).await,
        Command::Preparation(command) => command.run(&session.open()?).await,
        Command::Rebalance(command) => command.run(&session.open()?).await,
        Command::Store(command) => command.run(&session).await,
        Command::Report(args) => args.run(&session.open()?).await,
        Command::Doctor(args) => args.run(&session).await,
        Command::CheckHost { config } => {
            doctor::check_host(&config);
            Ok(())
        }
        Command::RunStep { records, id } => decant_agent::run_step(&records, id)
            .map_err(|error| Error::Failed(format!("{}: {error}", records.display()))),
        Command::CheckChains => std::io::read_to_string(std::io::stdin())
            .map_err(Into::into)
            .and_then(decant_domain::Libvirt::check_chains)
            .map_err(|error| Error::Failed(error.to_string())),
        Command::ProtectStorage { config, watch } => {
            let _log = logs::start()?;
            let outcome = match decant_agent::Config::load(&config)?.vmm.libvirt {
                Some(libvirt) if watch => libvirt.keep_storage_protected().map(drop),
                libvirt => libvirt.map_or(Ok(()), |libvirt| libvirt.protect_storage()),
            };
            outcome.map_err(|error| Error::Failed(format!("cannot read the mounts: {error}")))
        }
        Command::Completions { shell } => manual::print_completions(shell),
        Command::SampleConfig { daemon } => manual::print_sample_config(daemon),
        Command::Man { dir } => manual::write_pages(&dir),
        Command::Events(args) => args.run(&session.open()?).await,
        Command::Certs(args) => args.run(&session).await,
        Command::Agent { config, term_file, audit_spool } => {
            let on_disk = audit_spool.unwrap_or(config.with_extension("audit"));
            // A host whose disk hangs must still be drained.
            let on_tmpfs = decant_agent::Config::load(&config).map(|it| it.state_dir.join("audit"));
            let log = logs::start_with_spools([on_disk].into_iter().chain(on_tmpfs))?;
            decant_agent::run(&config, term_file, &["guard"]).await?;
            drop(log);
            // Ending the runtime would wait for any command that hangs.
            std::process::exit(0)
        }
        Command::Guard => {
            let _log = logs::start()?;
            decant_agent::run_guard().map_err(|error| Error::Failed(error.to_string()))
        }
        Command::StandBy { agent } => {
            let _log = logs::start()?;
            decant_proxy::run_stand_by(agent).map_err(|error| Error::Failed(error.to_string()))
        }
        Command::Proxy { config } => {
            let _log = logs::start()?;
            match decant_proxy::run(proxy_settings(&config)?)? {}
        }
        Command::PostHookEnds { config, hook_dir } => {
            Ok(post_hook_ends(Config { hook_dir, ..Config::load(&config)? }).await?)
        }
        Command::Controller { config, hook_dir, audit_spool } => {
            let _log =
                logs::start_with_spools([audit_spool.unwrap_or(config.with_extension("audit"))])?;
            let mut config = Config::load(&config)?;
            config.hook_dir = hook_dir.unwrap_or(config.hook_dir);
            match Controller::bind(config).await?.run().await? {}
        }
    }
}

fn proxy_settings(path: &Path) -> Result<decant_proxy::Settings, decant_agent::Error> {
    let config = decant_agent::Config::load(path)?;
    let settings =
        config.socket_for_proxy().zip(config.vmm.libvirt).and_then(|(agent, libvirt)| {
            Some(decant_proxy::Settings {
                listen: libvirt.proxy_socket?,
                libvirt: libvirt.socket,
                agent,
                stand_by_command: "stand-by",
            })
        });
    let cause = "set `proxy_socket = \"/run/decant/libvirt-sock\"` in [vmm.libvirt]".into();
    settings.ok_or(decant_agent::Error::Config { path: path.into(), cause })
}
