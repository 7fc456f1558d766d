//! `decant rebalance`.

use std::time::{Duration, Instant};

use decant_api::controller::Blocker;
use decant_api::rebalance::{
    Rebalance, RebalanceGoal, RebalancePlan, RebalanceState, StartRebalance, Stranded,
};
use decant_fleet::export::printable;

use crate::session::{Session, Wait};
use crate::show::{self, word};
use crate::{Error, units};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Send VMs back to the hosts that they were on before the latest rollout
    #[command(after_help = "Examples:
  decant rebalance back --dry-run
  decant rebalance back --to a")]
    Back {
        /// Only the VMs that were on this host: before its latest drain, if that came after the rollout
        #[arg(long, value_name = "HOST")]
        to: Option<String>,
        /// Where they were this long ago instead, such as 12h
        #[arg(long, value_name = "TIME", value_parser = units::parse_ms)]
        ago: Option<u64>,
        /// Where they were when this rollout began instead, by its number in `rollout list`
        #[arg(long, value_name = "ID", conflicts_with = "ago")]
        rollout: Option<u64>,
        #[command(flatten)]
        options: Options,
    },
    /// Move VMs from the fullest hosts to the emptiest, until all are about as full
    #[command(after_help = "Example:\n  decant rebalance spread --max-concurrent 10")]
    Spread(Options),
    /// Show how far the latest rebalance has come
    Status,
    /// Start no further move; those under way finish
    Abort,
}

#[derive(clap::Args)]
pub struct Options {
    /// The most moves at once; by default one for every ten hosts, and four at least
    #[arg(long, value_name = "N")]
    max_concurrent: Option<usize>,
    /// Show the moves, and change nothing; exit code 3 if a VM could not go back
    // Off by default, as for `host drain`: see host.rs.
    #[arg(long, conflicts_with_all = ["wait", "no_wait", "timeout"])]
    dry_run: bool,
    #[command(flatten)]
    wait: Wait,
}

impl Command {
    pub async fn run(self, session: &Session) -> Result<(), Error> {
        let Session { controller, output } = session;
        let (goal, host, ago_ms, rollout, Options { max_concurrent, dry_run, wait }) = match self {
            Self::Back { to, ago, rollout, options } => {
                (RebalanceGoal::Back, to, ago, rollout, options)
            }
            Self::Spread(options) => (RebalanceGoal::Spread, None, None, None, options),
            Self::Status => {
                output.result(&controller.rebalance().await?, status);
                return Ok(());
            }
            Self::Abort => {
                output.result(&controller.abort_rebalance().await?, status);
                return Ok(());
            }
        };
        let request = StartRebalance { goal, host, ago_ms, rollout, max_concurrent };
        match dry_run {
            true => rehearse(session, &request).await,
            false => start(session, &request, wait).await,
        }
    }
}

async fn rehearse(session: &Session, request: &StartRebalance) -> Result<(), Error> {
    let plan = session.controller.plan_rebalance(request).await?;
    session.output.result(&plan, proposal);
    match plan.stranded.count {
        0 => show::check_undoubted(plan.moves.iter().map(|it| &it.doubt)),
        count => Err(Error::Blocked(format!("{count} of the VMs would not go back"))),
    }
}

async fn start(session: &Session, request: &StartRebalance, wait: Wait) -> Result<(), Error> {
    let Session { controller, output } = session;
    let mut rebalance = controller.start_rebalance(request).await?;
    if wait.no_wait {
        output.result(&rebalance, |_| "rebalance started; see `decant rebalance status`".into());
        return Ok(());
    }
    let ended = async {
        let mut noted = Instant::now();
        while rebalance.state == RebalanceState::Running {
            if noted.elapsed() >= PROGRESS_INTERVAL {
                show::note(format!("moves left: {}", rebalance.moves_left));
                noted = Instant::now();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            let latest = controller.rebalance().await?;
            if latest.started_ms != rebalance.started_ms {
                let advice =
                    "another rebalance has taken this one's place; run this again after it";
                return Err(Error::Failed(advice.into()));
            }
            rebalance = latest;
        }
        Ok(rebalance)
    };
    let goes_on = "it goes on by itself; `decant rebalance abort` ends it".into();
    let last = wait.on(ended, goes_on).await?;
    output.result(&last, status);
    match (last.state, last.moves_left + last.stranded.count) {
        (RebalanceState::Finished, 0) => Ok(()),
        _ => Err(Error::Failed("not every VM was moved; see `decant migration list`".into())),
    }
}

fn proposal(plan: &RebalancePlan) -> String {
    let RebalancePlan { move_count, moved_mib, moves, refusals, .. } = plan;
    let totals = format!("Moves: {move_count}, of {} in all.", units::mib(*moved_mib));
    let moves = match moves.len() {
        0 => "No VM would move.".into(),
        all if all == *move_count => format!("{}\n{totals}", show::planned(moves)),
        some => {
            format!("{}\n{totals} The first {some} were listed and checked.", show::planned(moves))
        }
    };
    moves + &show::refusals(refusals) + &stranded(&plan.stranded, RebalanceGoal::Back)
}

fn status(it: &Rebalance) -> String {
    let left = match it.moves_left {
        0 => String::new(),
        count => format!("; moves left: {count}"),
    };
    let completed =
        it.moves_completed.map_or(String::new(), |count| format!("; moves completed: {count}"));
    format!(
        "rebalance {}: {}{completed}{left}{}",
        word(it.goal),
        word(it.state),
        stranded(&it.stranded, it.goal)
    )
}

fn stranded(Stranded { count, blockers }: &Stranded, goal: RebalanceGoal) -> String {
    let verdict = if goal == RebalanceGoal::Back { "cannot go back" } else { "did not move" };
    let line = |Blocker { vm, reason }: &Blocker| {
        printable(&format!("{} {verdict}: {reason}", vm.as_deref().unwrap_or("some VMs")))
    };
    let more = (*count > blockers.len()).then(|| format!("and {} more", count - blockers.len()));
    blockers.iter().map(line).chain(more).map(|line| format!("\n{line}")).collect()
}
