//! Which rollouts make one night, whose moves `rebalance back` undoes together.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::state::{Bookmark, Fleet, RolloutStep};

/// A rollout that starts this soon after the last one's end is of the same night, whatever its hosts.
const SAME_NIGHT_MS: u64 = 12 * 60 * 60_000;

/// What a rollout takes over from the earlier ones of its night.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Night {
    /// Where the first one's moves begin.
    pub(in crate::state) start: Bookmark,
    /// The hosts that they were to patch, and did not.
    unpatched: BTreeSet<String>,
}

impl Fleet {
    /// The night that a new rollout of these hosts would carry on: it follows the last one closely, or
    /// only retries hosts that were left unpatched.
    pub(super) fn night_so_far(&self, hosts: &BTreeSet<String>, now_ms: u64) -> Option<Night> {
        let last = self.rollout.as_ref()?;
        let earlier = last.night.iter().flat_map(|night| &night.unpatched);
        let blocked = last.skipped.iter().filter_map(|(name, why)| why.as_ref().and(Some(name)));
        let is_unpatched = |name: &&String| {
            let host = self.hosts.get(*name);
            host.is_some_and(|host| host.intent.rollout_step != Some(RolloutStep::Patched))
        };
        let unpatched = BTreeSet::from_iter(
            earlier.chain(blocked).chain(&last.hosts).filter(is_unpatched).cloned(),
        );
        let is_soon = now_ms.saturating_sub(last.ended_ms?) < SAME_NIGHT_MS;
        (is_soon || hosts.is_subset(&unpatched))
            .then(|| Night { start: last.start_of_night(), unpatched })
    }
}
