//! A preparation: local disks are copied ahead of drains or a rollout, to where their VMs will go.
//!
//! ```text
//! request -> itinerary -> seeds are ordered -> the drain or rollout follows the itinerary -> used
//!               ^  |                                                                      -> cancelled
//!               '--' planned again every few seconds, with every turn kept that works     -> expired
//! ```
//!
//! The store has the terms, and each host's turn. Agents are the truth about the seeds, and
//! [`seeds`] orders and drops those until they match the turns. So a new leader simply goes on.

mod seeds;

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock};

use decant_api::preparation::{PreparationGoal, StartPreparation, Terms};
use decant_api::rollout::{Policy, Unmovable};
use decant_api::{Vm, VmState};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::rollout::turns::{check_policy, limits_of};
use crate::planner::{
    self, FailedMoves, Itinerary, Mobility, Occupancy, Pace, Patch, Service, Snapshot,
};
use crate::state::{Change, Error, Fleet, HostRecord};

const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
const MAX_KEEP_MS: u64 = 30 * 24 * HOUR_MS;
/// 1 Mbit/s.
const MIN_BANDWIDTH: u64 = 125_000;
/// While a rollout uses the seeds, they are kept for `EXTENSION_MS` more whenever less than an hour is left.
const EXTENSION_MS: u64 = 12 * HOUR_MS;
/// The itinerary is planned again this often, and less often in a big fleet.
const PLAN_INTERVAL_MS: u64 = 2000;
const PLAN_INTERVAL_MS_PER_HOST: u64 = 25;
/// A host keeps its turn and its seeds through so much silence: in a rollout, and before it. In a rollout
/// that also goes for a VM's backup, which is ignored before.
const ROLLING_GRACE_MS: u64 = MINUTE_MS;
const GRACE_MS: u64 = 30 * MINUTE_MS;

/// The latest preparation. Its hosts and their turns are in the hosts' records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreparationIntent {
    /// `None` if it is for drains.
    rollout: Option<PlannedRollout>,
    bandwidth: u64,
    started_ms: u64,
    expires_ms: u64,
    /// Drawn anew when the bandwidth or the expiry changes. The ID of each seed's order begins with it.
    terms_id: u32,
    end: Option<End>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PlannedRollout {
    #[serde(flatten, with = "decant_api::stored::policy")]
    policy: Policy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum End {
    Used,
    Cancelled,
    Expired,
}

/// What only this leader knows of the preparation.
#[derive(Debug, Default)]
pub(in crate::state) struct Progress {
    /// When the itinerary was last planned, and for which rollout if one was running.
    planned: Option<(u64, Option<u64>)>,
    /// Since when each host has been silent, or unable to take its turn.
    troubled_ms: HashMap<String, u64>,
    /// A VM of the prepared hosts was moving at the last plan, or had a copy left elsewhere.
    is_provisional: bool,
    calls: seeds::Calls,
}

impl Fleet {
    /// Starts a preparation, or adds to the one under way and changes its terms.
    pub fn prepare(&mut self, request: StartPreparation) -> Result<(), Error> {
        let StartPreparation { goal, terms: Terms { bandwidth, keep_ms } } = request;
        if bandwidth < MIN_BANDWIDTH || !(1000..=MAX_KEEP_MS).contains(&keep_ms) {
            let advice = "give a bandwidth of 1mbit or more, and keep the copies from 1s to 30days";
            return Err(Error::Invalid(advice.into()));
        }
        let (hosts, rollout) = self.hosts_to_prepare(goal)?;
        let now_ms = self.time_of_day_ms();
        let started_ms = match self.live_preparation() {
            Some(earlier) if earlier.rollout.is_some() == rollout.is_some() => earlier.started_ms,
            Some(_) if rollout.is_some() => return Err(Error::OtherPreparation("a drain")),
            Some(_) => return Err(Error::OtherPreparation("a rollout")),
            None => now_ms,
        };
        let is_added = self.live_preparation().is_some() && rollout.is_none();
        for name in self.hosts_where(|_| true) {
            match hosts.binary_search(&name) {
                Ok(_) => self.amend(&name, |intent| intent.is_prepared = true),
                Err(_) if is_added => {}
                Err(_) => self.amend(&name, |intent| intent.is_prepared = false),
            }
        }
        let (expires_ms, terms_id) = (now_ms + keep_ms, self.random.random());
        let end = None;
        self.set_preparation(PreparationIntent {
            rollout,
            bandwidth,
            started_ms,
            expires_ms,
            terms_id,
            end,
        });
        self.preparing.calls.forget_failures();
        self.plan_itinerary(true);
        Ok(())
    }

    /// The hosts, in order.
    fn hosts_to_prepare(
        &self,
        goal: PreparationGoal,
    ) -> Result<(Vec<String>, Option<PlannedRollout>), Error> {
        match goal {
            PreparationGoal::Drain(_) if self.is_rolling() => Err(Error::RolloutAtWork),
            PreparationGoal::Drain(host) if self.known(&host)?.has_drain() => Err(Error::Invalid(
                format!("host `{host}` is being drained already, and its moves copy the disks"),
            )),
            PreparationGoal::Drain(host) if !self.is_reachable(&host) => {
                Err(Error::Unreachable(host))
            }
            PreparationGoal::Drain(host) => Ok((vec![host], None)),
            PreparationGoal::Rollout(request) => {
                check_policy(&request.policy)?;
                let mut hosts = self.chosen_hosts(&request)?;
                if hosts.is_empty() {
                    hosts = self.hosts_where(|_| true);
                }
                hosts.retain(|name| {
                    let host = &self.hosts[name];
                    let has_had_turn =
                        self.is_rolling() && host.intent.turn.handed_over_ms.is_some();
                    !(has_had_turn || host.has_patch(&request.policy.checks))
                });
                hosts.sort();
                Ok((hosts, Some(PlannedRollout { policy: request.policy })))
            }
        }
    }

    /// Ends the preparation. Its seeds are removed, and moves copy their disks themselves.
    pub fn cancel_preparation(&mut self) -> Result<(), Error> {
        self.live_preparation().ok_or(Error::NoPreparation)?;
        self.end_preparation(End::Cancelled);
        Ok(())
    }

    fn live_preparation(&self) -> Option<&PreparationIntent> {
        self.preparation.as_ref().filter(|preparation| preparation.end.is_none())
    }

    /// Whether a rollout runs, and follows the preparation's itinerary.
    pub(in crate::state) fn rolls_by_itinerary(&self) -> bool {
        self.is_rolling() && self.live_preparation().is_some_and(|it| it.rollout.is_some())
    }

    /// Whether hosts' turns were planned for what would empty them now: a rollout, or else a drain.
    pub(in crate::state) fn uses_turns(&self) -> bool {
        self.live_preparation().is_some_and(|it| it.rollout.is_some() == self.is_rolling())
    }

    pub(in crate::state) fn advance_preparation(&mut self) {
        let Some(preparation) = self.live_preparation() else { return };
        let (is_rolling, now_ms) = (self.rolls_by_itinerary(), self.time_of_day_ms());
        let is_for_drains = preparation.rollout.is_none();
        if is_rolling && preparation.expires_ms < now_ms + HOUR_MS {
            let (preparation, terms_id) = (preparation.clone(), self.random.random());
            let expires_ms = now_ms + EXTENSION_MS;
            self.set_preparation(PreparationIntent { expires_ms, terms_id, ..preparation });
        } else if preparation.expires_ms <= now_ms {
            return self.end_preparation(End::Expired);
        }
        let is_emptied = |host: &HostRecord| {
            is_for_drains && host.intent.is_prepared && host.has_drain() && host.is_empty()
        };
        for name in self.hosts_where(is_emptied) {
            self.amend(&name, |intent| intent.leave_preparation());
        }
        if !(is_rolling || self.hosts.values().any(|host| host.intent.is_prepared)) {
            return self.end_preparation(End::Used);
        }
        let interval_ms = PLAN_INTERVAL_MS.max(PLAN_INTERVAL_MS_PER_HOST * self.hosts.len() as u64);
        let is_fresh = |(planned_ms, rollout)| {
            self.now_ms < planned_ms + interval_ms && rollout == self.running_rollout_id()
        };
        if !self.preparing.planned.is_some_and(is_fresh) {
            self.plan_itinerary(false);
        }
    }

    fn running_rollout_id(&self) -> Option<u64> {
        self.rollout.as_ref().filter(|_| self.is_rolling()).map(|rollout| rollout.id)
    }

    fn plan_itinerary(&mut self, is_requested: bool) {
        self.preparing.planned = Some((self.now_ms, self.running_rollout_id()));
        self.note_troubles();
        // A plan that knew nothing of such a host would give up the seeds that it keeps.
        let is_awaited = |(name, host): (&String, &HostRecord)| {
            host.report.is_none() && (self.is_expected_back(host) || self.is_in_grace(name))
        };
        if !is_requested && self.hosts.iter().any(is_awaited) {
            return;
        }
        let is_unsettled = |host: &HostRecord| {
            let has_two_copies = |copy: &Vm| {
                self.copies_of(&copy.spec.name)
                    .filter(|it| it.spec.uuid() == copy.spec.uuid() && it.state != VmState::Failed)
                    .count()
                    > 1
            };
            host.intent.is_prepared
                && (host.is_in_motion() || host.live_copies().any(has_two_copies))
        };
        self.preparing.is_provisional = !self.is_rolling() && self.hosts.values().any(is_unsettled);
        let preparation = self.live_preparation().expect("only that is planned");
        let planned = match &preparation.rollout {
            Some(_) if self.is_rolling() => self.plan_rollout(self.policy()),
            Some(PlannedRollout { policy }) => self.plan_rollout(policy),
            None if self.is_rolling() => return,
            None => self.plan_drains(),
        };
        // Hosts that are ahead of their time change the ranks, which is not worth a write of them all.
        let has_same_legs = |(name, turn): (&String, &Option<planner::Turn>)| {
            let earlier = self.hosts[name].intent.planned_turn.as_ref();
            earlier.map(|it| &it.legs) == turn.as_ref().map(|it| &it.legs)
        };
        if planned.iter().all(has_same_legs) {
            return;
        }
        self.preparing.calls.hurry();
        for (name, turn) in planned {
            if self.hosts[&name].intent.planned_turn.as_deref() != turn.as_ref() {
                self.amend(&name, |intent| intent.planned_turn = turn.map(Arc::new));
            }
        }
    }

    /// Gives the turn of each host that has been planned for. A drain under way keeps its own.
    fn plan_drains(&self) -> BTreeMap<String, Option<planner::Turn>> {
        let waiting = self.hosts.iter().filter(|(_, host)| !host.has_drain());
        let prepared = waiting.clone().filter(|(_, host)| host.intent.is_prepared);
        let hosts = Vec::from_iter(prepared.map(|(name, _)| name.as_str()));
        let itinerary = planner::plan_drains(self.outlook(), &self.plan.reservations, &hosts);
        turns_of(waiting.map(|(name, _)| name), itinerary)
    }

    /// The same. While a rollout runs, the hosts that are out or are not among its own keep theirs.
    fn plan_rollout(&self, policy: &Policy) -> BTreeMap<String, Option<planner::Turn>> {
        let mut snapshot = Snapshot { limits: limits_of(policy), ..self.outlook() };
        let mut planned = Vec::new();
        for (seen, (name, host)) in snapshot.hosts.iter_mut().zip(&self.hosts) {
            if host.is_out() {
                let is_back = self.is_expected_back(host) && !host.intent.cordoned;
                seen.service = if is_back { Service::Open } else { Service::Cordoned };
                (seen.reachable, seen.hindrance) = (true, None);
            } else if !self.is_rolling() {
                seen.patch = if host.intent.is_prepared { Patch::Due } else { Patch::Done };
                planned.push(name);
            } else if seen.patch == Patch::Due || !host.intent.is_prepared {
                planned.push(name);
            }
            if policy.unmovable == Unmovable::ShutDown && seen.patch == Patch::Due {
                remobilise(seen, |vm| host.can_shut_down(vm).then_some(Mobility::Stopping));
            }
        }
        turns_of(
            planned.into_iter(),
            planner::plan_rollout(snapshot, &self.plan.reservations, self.pace()),
        )
    }

    /// `None` until a host of the running rollout is back.
    fn pace(&self) -> Option<Pace> {
        let gone_ms = |(name, host): (&String, &HostRecord)| {
            let since_ms = host.patching_ms.filter(|_| host.is_patching())?;
            Some((name.clone(), self.now_ms.saturating_sub(since_ms)))
        };
        Some(Pace {
            away_ms: self.measured_patch_ms(50).filter(|_| self.is_rolling())?,
            drain_ms: self.measured_drain_ms()?,
            gone_ms: self.hosts.iter().filter_map(gone_ms).collect(),
            seed_rate: Some(self.live_preparation()?.bandwidth).filter(|_| !self.may_hurry_seeds()),
        })
    }

    /// The fleet as it will be once its passing troubles have passed.
    fn outlook(&self) -> Snapshot<'_> {
        static NO_FAILURES: LazyLock<HashMap<String, Vec<FailedMoves>>> =
            LazyLock::new(HashMap::new);
        let mut snapshot = self.snapshot(self.now_ms);
        if !self.is_rolling() {
            snapshot.failed_moves = &NO_FAILURES;
        }
        for (seen, (name, host)) in snapshot.hosts.iter_mut().zip(&self.hosts) {
            seen.turn = host.intent.planned_turn.as_deref();
            let is_in_grace = self.is_in_grace(name);
            if is_in_grace {
                (seen.reachable, seen.hindrance) = (host.report.is_some(), None);
            }
            if is_in_grace || !self.is_rolling() {
                let may_move_soon = |vm: &planner::Vm| {
                    host.live_copy(&vm.name).is_some_and(|copy| copy.spec.may_move_soon())
                };
                remobilise(seen, |vm| may_move_soon(vm).then_some(Mobility::Movable));
            }
        }
        snapshot
    }

    fn note_troubles(&mut self) {
        let earlier = std::mem::take(&mut self.preparing.troubled_ms);
        let troubled = self.hosts.iter().filter(|(_, host)| {
            !host.reachable
                || host.occupancy.has_stuck()
                || host.hindrance(&self.backoff, self.now_ms).is_some()
        });
        let since_ms = |name: &String| earlier.get(name).copied().unwrap_or(self.now_ms);
        self.preparing.troubled_ms =
            troubled.map(|(name, _)| (name.clone(), since_ms(name))).collect();
    }

    /// Whether a host's trouble is recent, and began after the preparation's first plan.
    fn is_in_grace(&self, name: &str) -> bool {
        let grace_ms = if self.is_rolling() { ROLLING_GRACE_MS } else { GRACE_MS };
        let is_recent = |since_ms: &u64| self.now_ms < since_ms + grace_ms;
        self.preparing.troubled_ms.get(name).is_some_and(is_recent) && self.is_in_itinerary(name)
    }

    fn is_in_itinerary(&self, name: &str) -> bool {
        let mut turns = self.hosts.values().filter_map(|host| host.intent.planned_turn.as_ref());
        self.hosts[name].intent.planned_turn.is_some()
            || turns.any(|turn| turn.legs.iter().any(|leg| leg.destination == name))
    }

    /// Whether a host is out, and not far later than others were. The rollout gives up on it only long
    /// after that, which would leave no time for the seeds that take the place of its own.
    fn is_expected_back(&self, host: &HostRecord) -> bool {
        let is_late = |since_ms: u64| {
            let usual_ms = self.measured_patch_ms(90);
            usual_ms.is_some_and(|ms| self.now_ms >= since_ms + ms + ms / 2 + MINUTE_MS)
        };
        host.is_out() && !(host.is_patching() && host.patching_ms.is_some_and(is_late))
    }

    fn end_preparation(&mut self, end: End) {
        for name in self.hosts_where(|it| it.intent.is_prepared || it.intent.planned_turn.is_some())
        {
            self.amend(&name, |intent| intent.leave_preparation());
        }
        let preparation = self.preparation.clone().expect("only one under way is ended");
        self.set_preparation(PreparationIntent { end: Some(end), ..preparation });
        (self.preparing.planned, self.preparing.troubled_ms) = Default::default();
    }

    fn set_preparation(&mut self, preparation: PreparationIntent) {
        self.changes.record(Change::Preparation(preparation.clone().into()));
        (self.preparation, self.needs_step) = (Some(preparation), true);
        self.preparing.calls.hurry();
    }
}

fn turns_of<'a>(
    hosts: impl Iterator<Item = &'a String>,
    mut itinerary: Itinerary,
) -> BTreeMap<String, Option<planner::Turn>> {
    hosts.map(|name| (name.clone(), itinerary.remove(name))).collect()
}

/// Gives those of a host's stuck VMs another mobility for which `other` has one.
fn remobilise(host: &mut planner::Host, other: impl Fn(&planner::Vm) -> Option<Mobility>) {
    if host.occupancy.has_stuck() {
        let mut vms = host.occupancy.vms().to_vec();
        vms.iter_mut().for_each(|vm| vm.mobility = other(vm).unwrap_or(vm.mobility));
        host.occupancy = Cow::Owned(Occupancy::new(vms));
    }
}
