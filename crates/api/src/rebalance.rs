//! The controller's API for rebalancing: sending VMs back to where they were, or spreading them
//! evenly. There is one rebalance at a time, and none during a rollout.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::controller::{Blocker, ProposedMove, Refusal};

/// Starts a rebalance, in place of any that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartRebalance {
    /// Where the VMs are to go.
    pub goal: RebalanceGoal,
    /// For `back`: only the VMs that were on this host.
    pub host: Option<String>,
    /// For `back`: where they were this many milliseconds ago. With `null`, when the latest rollout
    /// began, or the latest drain of `host` if that is later.
    pub ago_ms: Option<u64>,
    /// For `back`: where they were when this rollout began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollout: Option<u64>,
    /// The most moves at once. With `null`, one for every ten hosts, and four at least.
    pub max_concurrent: Option<usize>,
}

/// Where a rebalance sends VMs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum RebalanceGoal {
    /// To the hosts that they were on.
    Back,
    /// From the fullest hosts to the emptiest.
    Spread,
}

/// What a rebalance would do if it were asked for now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RebalancePlan {
    /// How many moves it takes. A VM that first makes room for another moves twice.
    pub move_count: usize,
    /// The memory that those moves carry.
    pub moved_mib: u64,
    /// The first 1,000 of them. Only their hosts are asked.
    pub moves: Vec<ProposedMove>,
    /// The VMs that cannot go back.
    pub stranded: Stranded,
    /// The moves that their hosts would refuse, and that the plan avoids.
    pub refusals: Vec<Refusal>,
}

/// The VMs that cannot go back; or in a spread, those whose moves have failed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stranded {
    /// How many there are.
    pub count: usize,
    /// The first 100 of them, each with the cause.
    pub blockers: Vec<Blocker>,
}

impl Stranded {
    /// How many VMs are given a cause.
    pub const MAX_BLOCKERS: usize = 100;

    /// Counts one more VM, which has no name if it is not known which.
    pub fn add(&mut self, vm: Option<&str>, reason: &str) {
        self.count += 1;
        if self.blockers.len() < Self::MAX_BLOCKERS {
            self.blockers.push(Blocker { vm: vm.map(Into::into), reason: reason.into() });
        }
    }
}

/// A rebalance, under way or ended. Times are in milliseconds since 1970.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rebalance {
    /// Where the VMs go.
    pub goal: RebalanceGoal,
    /// How far the rebalance has come.
    pub state: RebalanceState,
    /// When it started.
    pub started_ms: u64,
    /// When it finished or was aborted.
    pub ended_ms: Option<u64>,
    /// The moves that are under way or planned; at the end, those that were given up.
    pub moves_left: usize,
    /// Once it has ended: how many moves completed while it ran, whoever asked for them.
    pub moves_completed: Option<usize>,
    /// The VMs that stay where they are, by the latest plan.
    pub stranded: Stranded,
}

/// How far a rebalance has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum RebalanceState {
    /// VMs are moving.
    Running,
    /// No further move can be made.
    Finished,
    /// An operator has ended it, or has started a rollout or a consolidation.
    Aborted,
}
