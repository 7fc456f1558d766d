//! What follows the rollout: its report, and the VMs' way back.

use anyhow::{Context, Result, ensure};
use decant_api::rebalance::{Rebalance, RebalanceState};
use decant_api::report::ReportQuery;
use tokio::task::JoinSet;

use super::watchers::Watchers;
use super::{DRAIN_PATIENCE, Run, until};
use crate::clock;
use crate::progress::progress;

impl Run {
    /// The report must have every move that the stand-ins have completed.
    pub(super) async fn check_report(&mut self) -> Result<()> {
        let listed = self.time("report --csv moves").await?.matches(",completed,").count();
        let Watchers { zone, api, .. } = &*self.watchers;
        let counted = api.report(&ReportQuery::default()).await?.totals.completed;
        let made = zone.record.lock().completed_moves;
        ensure!(
            [listed, counted] == [made; 2],
            "the report lists {listed} and counts {counted} of {made} moves"
        );
        Ok(())
    }

    /// Sends the VMs back to their `origins` under two leaders, and then spreads them.
    pub(super) async fn rebalance(&mut self, names: &[String], origins: &[String]) -> Result<()> {
        let (watchers, mut operators) = (self.watchers.clone(), JoinSet::new());
        let Watchers { zone, api, .. } = &*watchers;
        operators.spawn(watchers.clone().keep_asking());
        operators.spawn(watchers.clone().keep_viewing());
        self.time("report").await?;
        self.time("report --summary").await?;
        self.time("vm list --search 7 --limit 201").await?;
        self.time("rebalance spread --dry-run").await?;
        let completed = || zone.record.lock().completed_moves;
        for command in ["rebalance back", "rebalance spread"] {
            progress(command);
            let (started, before) = (clock::now(), completed());
            watchers.run(&format!("{command} --no-wait")).await?;
            let is_back = command.ends_with("back");
            if is_back {
                let is_half_way = async || completed() > before + names.len() / 2;
                until("half the VMs to be back", 10.0 * DRAIN_PATIENCE, is_half_way).await?;
                self.kill_leader().await?;
            }
            let is_over = |it: Rebalance| it.state != RebalanceState::Running;
            let has_ended = async || api.rebalance().await.is_ok_and(is_over);
            until("the rebalance to end", 10.0 * DRAIN_PATIENCE, has_ended).await?;
            self.report.morning_s.insert(command, clock::now() - started);
            self.check_at_rest(names).await?;
            let Rebalance { moves_left, stranded, .. } = api.rebalance().await?;
            let away =
                zone.copies().iter().zip(origins).filter(|(copy, it)| copy.1 != **it).count();
            progress(format_args!(
                "{} moves; {away} VMs are not where they began",
                completed() - before
            ));
            ensure!(moves_left == 0, "{moves_left} moves were given up");
            ensure!(
                !is_back || away == stranded.count,
                "{} of {away} VMs are named",
                stranded.count
            );
        }
        Ok(())
    }

    async fn time(&mut self, command: &'static str) -> Result<String> {
        let (asked, printed) = (clock::now(), self.watchers.run(command).await);
        self.report.morning_s.insert(command, clock::now() - asked);
        printed.context(command)
    }
}
