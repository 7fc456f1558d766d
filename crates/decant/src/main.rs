//! The one production binary: the agent, the controller and the operator's commands.

mod commands;
mod error;
mod session;
mod show;
mod units;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use decant_fleet::controller::{Config, Controller};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

use commands::{certs, host, migration, rollout, vm};
use error::Error;
use session::SessionArgs;

/// Empties hosts of their running VMs, quickly, with every page right.
#[derive(Parser)]
#[command(version, after_help = error::EXIT_CODES)]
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
    /// Start, move and stop VMs
    #[command(subcommand)]
    Vm(vm::Command),
    /// Follow and steer migrations
    #[command(subcommand)]
    Migration(migration::Command),
    /// Patch a fleet, host by host
    #[command(subcommand)]
    Rollout(rollout::Command),
    /// Make a certificate authority, or add certificates to one
    Certs(certs::Args),
    /// Run a host's agent
    Agent {
        /// Its configuration, in TOML
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run the controller
    Controller {
        /// Its configuration, in TOML
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

/// The control plane waits far more than it works, and threads are better spent on pages.
#[tokio::main(worker_threads = 2)]
async fn main() -> ExitCode {
    match run(Cli::parse()).await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("decant: {error}");
            error.exit_code()
        }
    }
}

async fn run(Cli { session, command }: Cli) -> Result<(), Error> {
    match command {
        Command::Host(command) => command.run(&session.open()?).await,
        Command::Vm(command) => command.run(&session.open()?).await,
        Command::Migration(command) => command.run(&session.open()?).await,
        Command::Rollout(command) => command.run(&session.open()?).await,
        Command::Certs(args) => args.run(session.output()),
        Command::Agent { config } => {
            log_to_stderr();
            Ok(decant_agent::run(&config).await?)
        }
        Command::Controller { config } => {
            log_to_stderr();
            match Controller::bind(Config::load(&config)?).await?.run().await? {}
        }
    }
}

fn log_to_stderr() {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    tracing_subscriber::fmt()
        .with_env_filter(filter.with_env_var("DECANT_LOG").from_env_lossy())
        .with_ansi(std::io::IsTerminal::is_terminal(&std::io::stderr()))
        .with_writer(std::io::stderr)
        .with_target(false)
        .init();
}
