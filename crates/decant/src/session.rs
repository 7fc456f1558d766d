//! How commands reach the controller, and wait on it.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::FalseyValueParser;
use decant_api::ProblemKind;
use decant_http::ControllerClient;
use decant_http::Error::{Refused, Unanswered};
use decant_trust::Identity;

use crate::show::Output;
use crate::{Error, units};

#[derive(clap::Args)]
#[command(next_help_heading = "Options for every command")]
pub struct SessionArgs {
    /// The controller's address; or those of several, with commas between
    #[arg(
        long,
        global = true,
        env = "DECANT_CONTROLLER",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        value_parser = parse_controller
    )]
    controller: Vec<Controller>,
    /// An operator's or a viewer's certificate directory, made by `decant certs`
    #[arg(long, global = true, env = "DECANT_CERTS", value_name = "DIR")]
    certs: Option<PathBuf>,
    /// Do without TLS, for a controller that was told to
    // Off by default: see the controller's `plaintext` in crates/fleet/src/controller/config.rs.
    #[arg(long, global = true, env = "DECANT_PLAINTEXT", value_parser = FalseyValueParser::new())]
    plaintext: bool,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

/// One of several may be gone with its name, so a failed lookup is no error of usage.
#[derive(Clone)]
enum Controller {
    At(SocketAddr),
    NotFound(String),
    Blank,
}

fn parse_controller(text: &str) -> Result<Controller, String> {
    let has_port = text.rsplit_once(':').is_some_and(|it| it.1.parse::<u16>().is_ok());
    match units::parse_address(text) {
        Err(_) if text.is_empty() => Ok(Controller::Blank),
        Err(_) if has_port => Ok(Controller::NotFound(text.into())),
        found => found.map(Controller::At),
    }
}

pub struct Session {
    pub controller: ControllerClient,
    pub output: Output,
}

impl SessionArgs {
    pub fn output(&self) -> Output {
        Output { json: self.json }
    }

    pub fn open(&self) -> Result<Session, Error> {
        let nowhere = "say where the controller is: --controller HOST:PORT, or DECANT_CONTROLLER";
        let (addresses, unfound) = self.controllers();
        if addresses.is_empty() {
            let unreachable = unfound.first().map(|it| Error::Unreachable(it.clone()));
            return Err(unreachable.unwrap_or(Error::Usage(nowhere)));
        }
        let controller = ControllerClient::any_of(&addresses, self.identity()?.as_ref());
        Ok(Session { controller, output: self.output() })
    }

    /// The controllers' addresses, and a complaint for each whose name was not found.
    pub fn controllers(&self) -> (Vec<SocketAddr>, Vec<String>) {
        let (mut addresses, mut unfound) = (Vec::new(), Vec::new());
        for controller in &self.controller {
            match controller {
                Controller::At(address) => addresses.push(*address),
                Controller::NotFound(it) => {
                    unfound.push(format!("controller {it}: its name was not found"))
                }
                Controller::Blank => {}
            }
        }
        (addresses, unfound)
    }

    /// The operator's certificate, which is valid now; or none, for plain TCP.
    pub fn identity(&self) -> Result<Option<Identity>, Error> {
        match (&self.certs, self.plaintext) {
            (Some(dir), false) => {
                let identity = Identity::load(dir)?;
                identity.expiry()?;
                Ok(Some(identity))
            }
            (None, true) => Ok(None),
            _ => Err(Error::Usage(
                "give exactly one of --certs DIR (DECANT_CERTS) and --plaintext (DECANT_PLAINTEXT)",
            )),
        }
    }
}

/// For commands that start work which outlives them.
#[derive(clap::Args)]
pub struct Wait {
    /// Wait until the work has ended, which is the default
    #[arg(long, overrides_with = "no_wait")]
    wait: bool,
    /// Return once the work has been accepted
    // Lets a script order several moves at once; the gain was not measured. Off because exit code 0
    // then no longer says that a host may be rebooted. Use it if something else checks the outcome.
    // No journal entry is about it.
    #[arg(long, conflicts_with = "timeout")]
    pub no_wait: bool,
    /// Stop waiting after this long, such as 10m; the work goes on
    // Keeps a script from waiting for ever; the gain was not measured. Off because no one limit
    // fits every drain. Set it when nobody watches. No journal entry discusses it.
    #[arg(long, value_name = "TIME", value_parser = units::parse_time)]
    timeout: Option<Duration>,
}

impl Wait {
    /// Waits for `work`. If the waiting ends first, `goes_on` tells the operator what that leaves running.
    pub async fn on<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
        goes_on: String,
    ) -> Result<T, Error> {
        tokio::select! {
            outcome = work => outcome.map_err(|error| match error {
                Error::Call(cause @ Unanswered { .. }) => Error::ControllerLost(cause, goes_on),
                // The work was accepted, so this is no bad input.
                Error::Call(Refused(problem)) if problem.kind == ProblemKind::NotFound => {
                    Error::Failed(format!("{problem}; it is not known how the work has ended"))
                }
                error => error,
            }),
            () = tokio::time::sleep(self.timeout.unwrap_or(Duration::MAX)) => Err(Error::TimedOut(goes_on)),
            Ok(()) = tokio::signal::ctrl_c() => Err(Error::Interrupted(goes_on)),
        }
    }
}
