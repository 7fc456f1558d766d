//! Which hosts a new rollout takes: those that are named or selected, or that an earlier one has left.

use std::collections::{BTreeMap, BTreeSet};

use decant_api::rollout::{RetryRollout, Rollout, RolloutSummary, Stage, StartRollout};
use decant_api::rules::Labels;

use crate::state::intent::PastTurn;
use crate::state::{Error, Fleet, HostIntent, RolloutIntent};

/// A selector's key that also matches a host's rack.
const RACK: &str = "rack";

/// The hosts of a rollout that is about to start.
#[derive(Debug, Default)]
pub(super) struct Choice {
    pub hosts: Vec<String>,
    /// The hosts that it should patch and cannot, each with the cause.
    pub left_out: BTreeMap<String, Option<String>>,
    pub retry_of: Option<u64>,
}

impl Fleet {
    /// Starts a rollout, unless the last one is still at work.
    pub fn start_rollout(&mut self, request: StartRollout, now_ms: u64) -> Result<(), Error> {
        self.check_no_rollout()?;
        let hosts = self.chosen_hosts(&request)?;
        self.begin_rollout(Choice { hosts, ..Choice::default() }, request.policy, now_ms)
    }

    /// The hosts that a request names or selects. None stands for all.
    pub(in crate::state) fn chosen_hosts(
        &self,
        request: &StartRollout,
    ) -> Result<Vec<String>, Error> {
        let StartRollout { hosts: named, policy } = request;
        let selected = self.hosts_where(|host| matches(&policy.selector, &host.intent));
        if named.is_empty() && !policy.selector.is_empty() {
            if selected.is_empty() {
                return Err(Error::Invalid(
                    "no host matches the selector; `decant host list` shows labels and racks"
                        .into(),
                ));
            }
            return Ok(selected);
        } else if let Some(name) = named.iter().find(|name| selected.binary_search(name).is_err()) {
            self.known(name)?;
            return Err(Error::Invalid(format!("host `{name}` does not match the selector")));
        }
        Ok(named.clone())
    }

    /// Starts a rollout of the hosts that an earlier one has left unpatched, with that one's policy.
    /// Those that cannot have a turn now are named as skipped, so that they hold up no other.
    pub fn retry_rollout(
        &mut self,
        RetryRollout { id }: RetryRollout,
        now_ms: u64,
    ) -> Result<(), Error> {
        let earlier = id.map_or_else(|| self.rollout(), |id| self.one_rollout(id))?;
        self.check_no_rollout()?;
        let mut choice = Choice { retry_of: Some(earlier.id), ..Choice::default() };
        for name in self.still_unpatched(&earlier) {
            let why = match self.check_can_patch(&name) {
                Err(error) => error.to_string(),
                Ok(()) if !self.is_reachable(&name) => "its agent does not answer".into(),
                Ok(()) => {
                    choice.hosts.push(name);
                    continue;
                }
            };
            choice.left_out.insert(name, Some(why));
        }
        if choice.hosts.is_empty() {
            return Err(Error::Invalid(match choice.left_out.first_key_value() {
                Some((name, Some(why))) => format!(
                    "no host that rollout {} has left unpatched can have a turn now; as for `{name}`, {why}",
                    earlier.id
                ),
                _ => format!("no host of rollout {} is left to patch", earlier.id),
            }));
        }
        self.begin_rollout(choice, earlier.policy, now_ms)
    }

    /// Those of a rollout's hosts that neither it nor a later one of the same kernel has patched.
    fn still_unpatched(&self, earlier: &Rollout) -> BTreeSet<String> {
        let blocked =
            earlier.skipped.iter().filter(|host| host.blocked_by.is_some()).map(|host| &host.name);
        let names = earlier.hosts.iter().map(|host| &host.name).chain(blocked);
        let mut names =
            BTreeSet::from_iter(names.filter(|name| self.hosts.contains_key(*name)).cloned());
        let is_alike = |other: &RolloutSummary| {
            other.id >= earlier.id && other.kernel == earlier.policy.checks.kernel
        };
        for summary in self.rollouts().into_iter().filter(is_alike) {
            let hosts = self.one_rollout(summary.id).into_iter().flat_map(|rollout| rollout.hosts);
            hosts
                .filter(|host| host.stage == Stage::Patched)
                .for_each(|host| _ = names.remove(&host.name));
        }
        names
    }

    /// Moves the latest rollout to the archive, and gives the next one's ID.
    pub(super) fn archive_rollout(&mut self) -> u64 {
        let Some(last) = &self.rollout else { return 1 };
        let turn = |name: &String| {
            let HostIntent { rollout_step, rack, turn, .. } = self.hosts.get(name)?.intent.clone();
            Some((name.clone(), PastTurn { step: rollout_step, rack, times: turn }))
        };
        self.archive.keep(last, last.hosts.iter().filter_map(turn), &mut self.changes);
        last.id + 1
    }

    /// The rollouts that are kept, oldest first.
    pub fn rollouts(&self) -> Vec<RolloutSummary> {
        let latest = self.rollout().ok().map(RolloutSummary::from);
        let earlier = self
            .archive
            .summaries()
            .filter(|it| latest.as_ref().is_none_or(|latest| it.id < latest.id));
        earlier.cloned().chain(latest.clone()).collect()
    }

    /// The latest rollout, or an earlier one as it stood when the next began.
    pub fn one_rollout(&self, id: u64) -> Result<Rollout, Error> {
        let rollout = self.rollout_intent(id)?;
        if self.is_latest_rollout(id) { self.rollout() } else { Ok(self.archive.view(rollout)) }
    }

    pub(in crate::state) fn is_latest_rollout(&self, id: u64) -> bool {
        self.rollout.as_ref().is_some_and(|latest| latest.id == id)
    }

    pub(in crate::state) fn rollout_intent(&self, id: u64) -> Result<&RolloutIntent, Error> {
        let latest = self.rollout.as_ref().filter(|latest| latest.id == id);
        latest.or(self.archive.get(id)).ok_or(Error::NoSuchRollout(id))
    }
}

fn matches(selector: &Labels, host: &HostIntent) -> bool {
    selector.iter().all(|(key, value)| {
        host.labels.get(key) == Some(value) || key == RACK && host.rack.as_ref() == Some(value)
    })
}
