//! The rollouts before the latest.
//!
//! The latest keeps its progress in its hosts' records. Those are copied here just before the next
//! rollout clears them: each host's turn first, and then the rollout, which makes them count.

use std::collections::BTreeMap;

use decant_api::rollout::{Member, Rollout, RolloutSummary, Skipped, Stage};

use crate::state::intent::{Changes, PastTurn};
use crate::state::{Change, RolloutIntent, RolloutStep};

/// The oldest rollouts are dropped beyond this many, or this many turns. The newest is always kept.
const MAX_ROLLOUTS: usize = 100;
const MAX_TURNS: usize = 50_000;

#[derive(Debug)]
pub(in crate::state) struct Archive {
    /// Each with its summary, which would otherwise take a pass over all its turns.
    rollouts: BTreeMap<u64, (RolloutIntent, RolloutSummary)>,
    turns: BTreeMap<(u64, String), PastTurn>,
}

impl Archive {
    pub fn new(
        rollouts: BTreeMap<u64, RolloutIntent>,
        turns: BTreeMap<(u64, String), PastTurn>,
    ) -> Self {
        let mut this = Self { rollouts: BTreeMap::new(), turns };
        rollouts.into_values().for_each(|rollout| this.insert(rollout));
        this
    }

    /// Keeps a rollout that has ended, unless a leader did so and died before it had begun the next.
    pub fn keep(
        &mut self,
        rollout: &RolloutIntent,
        turns: impl Iterator<Item = (String, PastTurn)>,
        changes: &mut Changes,
    ) {
        if self.rollouts.contains_key(&rollout.id) {
            return;
        }
        for (host, turn) in turns {
            changes.record(Change::PastTurn(rollout.id, host.clone(), Some(turn.clone())));
            self.turns.insert((rollout.id, host), turn);
        }
        changes.record(Change::PastRollout(rollout.id, Some(rollout.clone())));
        self.insert(rollout.clone());
        while self.rollouts.len() > MAX_ROLLOUTS
            || self.rollouts.len() > 1 && self.turns.len() > MAX_TURNS
        {
            let (id, _) = self.rollouts.pop_first().expect("there are several");
            changes.record(Change::PastRollout(id, None));
            let kept = self.turns.split_off(&(id + 1, String::new()));
            for (id, host) in std::mem::replace(&mut self.turns, kept).into_keys() {
                changes.record(Change::PastTurn(id, host, None));
            }
        }
    }

    fn insert(&mut self, rollout: RolloutIntent) {
        let summary = self.view(&rollout).into();
        self.rollouts.insert(rollout.id, (rollout, summary));
    }

    pub fn get(&self, id: u64) -> Option<&RolloutIntent> {
        Some(&self.rollouts.get(&id)?.0)
    }

    /// Oldest first.
    pub fn summaries(&self) -> impl Iterator<Item = &RolloutSummary> {
        self.rollouts.values().map(|(_, summary)| summary)
    }

    pub fn turn(&self, id: u64, host: &str) -> Option<&PastTurn> {
        self.turns.get(&(id, host.into()))
    }

    /// A rollout as it stood when the next began.
    pub fn view(&self, rollout: &RolloutIntent) -> Rollout {
        let RolloutIntent { id, retry_of, started_ms, ended_ms, failures, .. } = *rollout;
        let member = |name: &String| {
            let turn = self.turn(id, name);
            let stage = match turn.and_then(|turn| turn.step.clone()) {
                Some(RolloutStep::Failed { reason }) => Stage::Failed { reason },
                Some(RolloutStep::Patched) => Stage::Patched,
                _ if rollout.patched_and_removed.contains(name) => Stage::Patched,
                _ => Stage::Waiting { blockers: Vec::new() },
            };
            let turn = turn.map(|turn| turn.times.clone()).unwrap_or_default();
            let is_kernel_unchanged =
                stage == Stage::Patched && turn.has_kept_its_kernel(&rollout.policy);
            Member {
                name: name.clone(),
                stage,
                waits_for: None,
                is_uncordoned: false,
                is_kernel_unchanged,
                turn,
            }
        };
        let skipped = rollout.skipped.clone().into_iter();
        Rollout {
            id,
            retry_of,
            state: rollout.state.clone(),
            policy: rollout.policy.clone(),
            started_ms,
            ended_ms,
            failures,
            hosts: rollout.hosts.union(&rollout.patched_and_removed).map(member).collect(),
            skipped: skipped.map(|(name, blocked_by)| Skipped { name, blocked_by }).collect(),
            waits_for: None,
            window: None,
            expected_end_ms: None,
            exposure: None,
        }
    }
}
