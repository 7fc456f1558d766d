//! `decant report`.

use decant_api::lists::PastMoveQuery;
use decant_api::report::{NightReport, PastMove, ReportQuery};
use decant_fleet::export;
use serde::Serialize;

use crate::session::Session;
use crate::{Error, show, units};

#[derive(clap::Args)]
#[command(after_help = "\
It covers the latest rollout; or with --host, that host's latest drain, if that came later.

Examples:
  decant report --summary
  decant report --csv moves >moves.csv
  decant report --vm web --since 2d")]
pub struct Args {
    /// Cover this much time up to now instead, such as 12h
    #[arg(long, value_name = "TIME", value_parser = units::parse_ms)]
    since: Option<u64>,
    /// Cover an earlier rollout instead, by its number in `rollout list`
    #[arg(long, value_name = "ID", conflicts_with = "since")]
    rollout: Option<u64>,
    /// Only this host, and the moves that left it
    #[arg(long)]
    host: Option<String>,
    /// Only the moves of this VM
    #[arg(long, value_name = "NAME")]
    vm: Option<String>,
    /// Only the totals, and the hosts that need a look
    #[arg(long, conflicts_with = "csv")]
    summary: bool,
    /// Print one table as CSV
    #[arg(long, value_name = "TABLE")]
    csv: Option<Table>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Table {
    /// A row for each host of the rollout
    Hosts,
    /// A row for each move that has ended
    Moves,
}

#[derive(Serialize)]
struct WholeReport {
    #[serde(flatten)]
    report: NightReport,
    moves: Vec<PastMove>,
}

impl Args {
    pub async fn run(self, Session { controller, output }: &Session) -> Result<(), Error> {
        let Self { since: last_ms, rollout, host, vm, summary, csv } = self;
        let query = ReportQuery { last_ms, rollout, host: host.clone(), vm: vm.clone() };
        let report = controller.report(&query);
        let moves = controller.past_moves(PastMoveQuery {
            last_ms,
            rollout,
            host,
            vm,
            ..Default::default()
        });
        let print = |csv: String| output.done(csv.trim_end_matches('\n').into());
        match csv {
            Some(_) if output.json => {
                return Err(Error::Usage("give only one of --csv and --json"));
            }
            Some(Table::Hosts) => print(export::hosts_csv(&report.await?.hosts)),
            Some(Table::Moves) => {
                print(export::moves_csv(moves.await?));
                show::report::gap(&report.await?).into_iter().for_each(show::note);
            }
            None if summary => output.result(&report.await?, show::report::summary),
            None => {
                let whole = WholeReport { report: report.await?, moves: moves.await? };
                output.result(&whole, |it| show::report::whole(&it.report, &it.moves));
            }
        }
        Ok(())
    }
}
