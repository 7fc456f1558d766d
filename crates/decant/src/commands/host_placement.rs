//! `decant host label` and `decant host consolidate`.

use std::collections::HashSet;
use std::time::Duration;

use decant_api::controller::{Consolidate, Consolidation, Host};
use decant_api::rules::LabelHost;

use crate::session::{Session, Wait};
use crate::{Error, show, units};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set or remove a host's labels; VMs are moved only between hosts whose label `pool` is the same
    #[command(after_help = "Examples:
  decant host label a pool=licensed disk=ssd
  decant host label a disk-")]
    Label {
        /// The host
        name: String,
        /// KEY=VALUE sets a label, and KEY- removes it. With none, the labels are shown
        #[arg(value_name = "LABEL", value_parser = parse_change)]
        changes: Vec<(String, Option<String>)>,
    },
    /// Gather scattered spare memory: empty some hosts into the gaps on the others, and open them again
    #[command(after_help = "Examples:
  decant host consolidate --dry-run
  decant host consolidate --max-hosts 20")]
    Consolidate {
        /// The most hosts to empty; by default as many as the gaps allow, all at once
        #[arg(long, value_name = "N")]
        max_hosts: Option<usize>,
        /// Show which hosts would be emptied, and by how many moves, and change nothing
        // Off by default, as for `host drain`: see host.rs.
        #[arg(long, conflicts_with_all = ["wait", "no_wait", "timeout"])]
        dry_run: bool,
        #[command(flatten)]
        wait: Wait,
    },
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<(), Error> {
        let Session { controller, output } = session;
        match self {
            Self::Label { name, changes } => {
                let host = match changes.is_empty() {
                    true => controller.host(&name).await?,
                    false => {
                        controller
                            .label_host(&name, &LabelHost { labels: changes.into_iter().collect() })
                            .await?
                    }
                };
                output.result(&host, |host| format!("host {name}: {}", show::labels(&host.labels)));
            }
            Self::Consolidate { max_hosts, dry_run: true, .. } => {
                output.result(
                    &controller.plan_consolidation(&Consolidate { max_hosts }).await?,
                    summary,
                );
            }
            Self::Consolidate { max_hosts, wait, .. } => {
                let plan = controller.consolidate(&Consolidate { max_hosts }).await?;
                if !(wait.no_wait || plan.hosts.is_empty()) {
                    return follow(session, &plan, wait).await;
                }
                output.result(&plan, summary);
            }
        }
        Ok(())
    }
}

/// Waits until each host of the plan has opened again. Fails unless it has emptied all of them.
async fn follow(session: &Session, plan: &Consolidation, wait: Wait) -> Result<(), Error> {
    show::note(summary(plan));
    let planned: HashSet<_> = plan.hosts.iter().collect();
    let ended = async {
        loop {
            let mut hosts = session.controller.hosts().await?;
            hosts.retain(|host| planned.contains(&host.name));
            if !hosts.iter().any(|host| host.consolidating) {
                return Ok(hosts);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let goes_on = "it goes on by itself; `decant host uncordon HOST` ends it for a host".into();
    let hosts: Vec<Host> = wait.on(ended, goes_on).await?;
    let is_done = |host: &Host| match plan.id {
        Some(_) => host.emptied_by == plan.id,
        None => host.reachable && host.vms == 0,
    };
    let is_empty = |name| hosts.iter().any(|it| it.name == name && is_done(it));
    let left = Vec::from_iter(plan.hosts.iter().map(String::as_str).filter(|it| !is_empty(*it)));
    let emptied = plan.hosts.len() - left.len();
    session.output.result(plan, |plan| format!("{emptied} of {} hosts emptied", plan.hosts.len()));
    match left.is_empty() {
        true => Ok(()),
        false => Err(Error::Failed(format!(
            "VMs are left, or may be, on {}, or were lost on their way; see `decant migration list`, and run this again",
            left.join(", ")
        ))),
    }
}

fn summary(Consolidation { hosts, moves, moved_mib, .. }: &Consolidation) -> String {
    match hosts.len() {
        0 => "no further host can be emptied into the gaps on the others".into(),
        count => format!(
            "Hosts to empty: {count} ({}). Moves: {moves}, of {} in all.",
            hosts.join(", "),
            units::mib(*moved_mib)
        ),
    }
}

fn parse_change(text: &str) -> Result<(String, Option<String>), &'static str> {
    match (text.split_once('='), text.strip_suffix('-')) {
        (Some((key, value)), _) => Ok((key.into(), Some(value.into()))),
        (None, Some(key)) => Ok((key.into(), None)),
        (None, None) => Err("give KEY=VALUE to set a label, or KEY- to remove it"),
    }
}
