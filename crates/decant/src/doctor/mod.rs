//! `decant doctor`: what would go wrong, and how to mend it. It changes nothing.

mod bonds;
mod fleet;
mod libvirt;
mod machine;

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use serde::Serialize;

use crate::Error;
use crate::session::SessionArgs;
use crate::show::{table, word};

pub const AGENT_CONFIG: &str = "/etc/decant/agent.toml";
const CONTROLLER_CONFIG: &str = "/etc/decant/controller.toml";
const DAY: Duration = Duration::from_secs(24 * 3600);
/// Certificates with fewer days left get a warning.
const RENEWAL_DAYS: u64 = 30;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  sudo decant doctor    # the daemons that are configured on this machine
  decant doctor --controller 192.0.2.1:7400 --certs certs/operator    # and the whole fleet")]
pub struct Args {
    /// An agent's configuration [default: /etc/decant/agent.toml, if it exists]
    #[arg(long, value_name = "FILE")]
    agent_config: Option<PathBuf>,
    /// A controller's configuration [default: /etc/decant/controller.toml, if it exists]
    #[arg(long, value_name = "FILE")]
    controller_config: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Severity {
    Ok,
    Warning,
    Failed,
}

/// The result of one check. Unless that is `Ok`, `detail` gives the remedy.
#[derive(Serialize)]
struct Outcome {
    severity: Severity,
    detail: String,
}

#[derive(Serialize)]
struct Finding {
    check: String,
    #[serde(flatten)]
    outcome: Outcome,
    #[serde(skip)]
    is_of_domain: bool,
}

impl Args {
    pub async fn run(self, session: &SessionArgs) -> Result<(), Error> {
        let installed = |path: &str| Path::new(path).exists().then(|| path.into());
        let mut findings = Vec::new();
        if let Some(config) = self.agent_config.or(installed(AGENT_CONFIG)) {
            findings.extend(machine::agent(&config));
        }
        if let Some(config) = self.controller_config.or(installed(CONTROLLER_CONFIG)) {
            findings.extend(machine::controller(&config).await);
        }
        findings.extend(fleet::check_all(session).await);
        if findings.is_empty() {
            return Err(Error::Usage(
                "there is nothing to check: give --agent-config, --controller-config or --controller",
            ));
        }
        let row = |Finding { check, outcome, .. }: &Finding| {
            [word(outcome.severity), check.clone(), outcome.detail.clone()]
        };
        let output = session.output();
        output.result(&findings, |all| table(["RESULT", "CHECK", "DETAIL"], all.iter().map(row)));
        match findings.iter().filter(|it| it.outcome.severity == Severity::Failed).count() {
            0 => Ok(()),
            count => Err(Error::Failed(format!("{count} of {} checks failed", findings.len()))),
        }
    }
}

/// Prints, as JSON, the checks that keep a host from returning to service. Those of its domains do
/// not: they say what would block its next drain.
pub fn check_host(config: &Path) {
    let mut findings = machine::agent(config);
    findings.retain(|it| it.outcome.severity == Severity::Failed && !it.is_of_domain);
    println!("{}", serde_json::json!(findings));
}

impl Outcome {
    fn of(self, check: impl Into<String>) -> Finding {
        Finding { check: check.into(), outcome: self, is_of_domain: false }
    }

    fn of_domain(self, name: &str) -> Finding {
        Finding { is_of_domain: true, ..self.of(format!("domain {name}")) }
    }
}

fn ok(detail: impl Display) -> Outcome {
    Outcome { severity: Severity::Ok, detail: detail.to_string() }
}

fn warning(detail: impl Display) -> Outcome {
    Outcome { severity: Severity::Warning, ..ok(detail) }
}

fn failed(detail: impl Display) -> Outcome {
    Outcome { severity: Severity::Failed, ..ok(detail) }
}

fn check_expiry(expiry: SystemTime) -> Outcome {
    let days =
        expiry.duration_since(SystemTime::now()).unwrap_or_default().as_secs() / DAY.as_secs();
    match days {
        RENEWAL_DAYS.. => ok(format!("the certificate lasts {days} more days")),
        _ => warning(format!(
            "the certificate lasts {days} more days; run `decant certs renew --dir DIR`"
        )),
    }
}
