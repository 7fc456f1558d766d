//! The controller's API for a preparation, which copies local disks ahead of a drain or a rollout,
//! keeps those [seeds](crate::seeds) fresh, and moves no VM. There is one at a time.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::rollout::StartRollout;
pub use crate::seeds::Terms;

/// Starts a preparation, or adds to the one under way and changes its terms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartPreparation {
    /// What to prepare for.
    pub goal: PreparationGoal,
    /// Its limits.
    #[serde(default)]
    pub terms: Terms,
}

/// What disks are copied ahead of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum PreparationGoal {
    /// A drain of this host, together with those that are being prepared already.
    Drain(String),
    /// This rollout, in place of any that is being prepared. Its seeds are kept where they can be.
    Rollout(Box<StartRollout>),
}

/// The latest preparation. Times are in milliseconds since 1970.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Preparation {
    /// How far it has come.
    pub state: PreparationState,
    /// Whether it is for a rollout, and not for drains.
    pub is_for_rollout: bool,
    /// When it started.
    pub started_ms: u64,
    /// When its seeds are removed.
    pub expires_ms: u64,
    /// See [`Terms::bandwidth`].
    pub bandwidth: u64,
    /// The hosts that it prepares, and that have yet to be emptied.
    pub hosts: Vec<String>,
    /// Those of them that have a VM which cannot move, or has nowhere to go.
    pub unplanned: Vec<String>,
    /// How many seeds are in each state.
    pub counts: SeedCounts,
    /// The data of the disks that have seeds, or will have.
    pub total_bytes: u64,
    /// The part of that which moves would have to copy now.
    pub stale_bytes: u64,
    /// How many VMs with local disks will move more than once. Each gets its next seed once it has moved.
    pub later_moves: usize,
    /// The first 1,000 seeds, in the order of [`SeedStage`].
    pub seeds: Vec<PlannedSeed>,
}

impl Preparation {
    /// The most seeds that are listed.
    pub const MAX_SEEDS: usize = 1000;
}

/// How far a preparation has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum PreparationState {
    /// Some seeds are queued, copying or waiting; or a move must end before the plan is final.
    Copying,
    /// Every seed is fresh or refused.
    Ready,
    /// All its hosts have been emptied.
    Used,
    /// An operator has ended it.
    Cancelled,
    /// Its time has run out.
    Expired,
}

/// How many seeds are at each [`SeedStage`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[expect(missing_docs, reason = "each is a stage's")]
pub struct SeedCounts {
    pub refused: usize,
    pub waiting: usize,
    pub copying: usize,
    pub queued: usize,
    pub fresh: usize,
}

impl SeedCounts {
    /// Each count, with its stage.
    pub fn by_stage(&self) -> [(SeedStage, usize); 5] {
        use SeedStage::*;
        let Self { refused, waiting, copying, queued, fresh } = *self;
        [
            (Fresh, fresh),
            (Copying, copying),
            (Queued, queued),
            (Waiting, waiting),
            (Refused, refused),
        ]
    }

    /// The sum of all.
    pub fn total(&self) -> usize {
        self.by_stage().iter().map(|(_, count)| count).sum()
    }
}

/// The seed for a VM's next move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlannedSeed {
    /// The VM.
    pub vm: String,
    /// The host that runs it.
    pub source: String,
    /// The host that keeps the seed, and that the VM will go to.
    pub destination: String,
    /// How far the seed has come.
    pub stage: SeedStage,
    /// The data of the VM's local disks.
    pub total_bytes: u64,
    /// The part of that which a move would have to copy now.
    pub stale_bytes: u64,
    /// Why it is `waiting` or `refused`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub why: Option<String>,
}

/// How far a seed has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SeedStage {
    /// One of its hosts will not make it. It is tried again from time to time, and the VM can move without it.
    Refused,
    /// Something is in the way that may pass, such as a host that does not answer.
    Waiting,
    /// Its disks are being copied.
    Copying,
    /// Its hosts are busy with other seeds.
    Queued,
    /// It has been copied, and follows the guest's writes.
    Fresh,
}
