//! A patched host is trusted only once it has stayed up under guests.
//!
//! Until then it is *on trial*, and after that it is *proven*. A canary is sent a few small VMs, and must
//! carry them for `min_ready_ms` while it keeps passing its checks. Any other host is proven soon after its
//! first guest runs, and only a few times as many are on trial under guests as are proven. So a kernel that
//! crashes under guests costs the canary's few; and one that crashes only on other hardware, a small wave's.
//!
//! A canary that no VM suits is judged empty. That frees its place, but proves nothing about guests: while a
//! host that is due has one to move, another canary follows. [`super::untried`] has what outlives a trial.
//!
//! Only the proof is stored. A new leader times each trial afresh. A guest's death is seen here, and a
//! host's in [`super::relapses`].

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use decant_api::agent::boot_of;
use decant_api::rollout::{Checks, State};
use decant_api::{Migration, Vm, VmState};

use super::checks::INTERVAL_MS;
use crate::planner::Trust;
use crate::state::{Fleet, HostRecord, Order, RolloutStep};

/// How long a host that is no canary must carry guests, unless a canary's time is shorter.
const PROOF_MS: u64 = 20_000;
/// So many hosts may be on trial under guests for each that is proven.
const GROWTH: usize = 8;

/// A domain that dies looks like one that its owner has shut off. One such end fails a canary, which costs
/// only a pause. Among thousands of other hosts owners cause a few, so it takes this many to fail one.
const MAX_VANISHED: usize = 3;

/// The trials that this leader is timing, by the hosts' names.
#[derive(Debug, Default)]
pub(in crate::state) struct Trials(BTreeMap<String, Trial>);

#[derive(Debug, Default)]
struct Trial {
    /// Since when the host has been seen well, and whether it had guests then.
    since: Option<(u64, bool)>,
    /// The VMs that have arrived or run there, and have not left.
    guests: BTreeSet<String>,
    /// How many of them have vanished.
    vanished: usize,
    /// When a VM was first sent to it; or once its guests have run, when they last did.
    sent_ms: Option<u64>,
}

/// What a canary's trial needs next.
#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    Wait,
    Check,
    Proven,
    Failed(String),
}

/// What is seen of a host on trial.
#[derive(Clone, Copy, Debug)]
struct Seen {
    now_ms: u64,
    is_reachable: bool,
    /// Its agent vouches for what runs there.
    is_idle: bool,
    /// A guest runs there, and no VMM has stopped one.
    has_guests: bool,
    is_receiving: bool,
    /// The planner would send it VMs.
    may_load: bool,
}

impl Trials {
    /// Notes that a move to a host has been ordered.
    pub fn note_move(&mut self, destination: &str, now_ms: u64) {
        if let Some(trial) = self.0.get_mut(destination) {
            trial.sent_ms.get_or_insert(now_ms);
        }
    }

    /// Notes guests that a host had under an earlier leader.
    pub fn note_guests(&mut self, host: &str, guests: BTreeSet<String>) {
        self.0.entry(host.into()).or_default().guests.extend(guests);
    }

    /// Notes a move's end, since its guest may die before any step has seen it run.
    pub fn note_end(&mut self, ended: &Migration) {
        if let Some(trial) = self.0.get_mut(&ended.destination).filter(|_| ended.failure.is_none())
        {
            trial.guests.insert(ended.vm.clone());
        }
    }
}

impl Trial {
    /// Follows the guests of a host whose agent vouches for them. Says why it has failed, if it has.
    fn count_guests(
        &mut self,
        host: &HostRecord,
        has_left: impl Fn(&str) -> bool,
    ) -> Option<String> {
        let running = host.live_copies().filter(|vm| vm.state == VmState::Running);
        self.guests.extend(running.map(|vm| vm.spec.name.clone()));
        let limit = if host.intent.turn.is_canary { 1 } else { MAX_VANISHED };
        let gone = self.guests.extract_if(.., |name| host.occupant(name).is_none());
        for name in Vec::from_iter(gone).into_iter().filter(|name| !has_left(name)) {
            (self.vanished, self.since) = (self.vanished + 1, None);
            if host.copy(&name).is_some() {
                return Some(format!("its guest `{name}` has died since its patch"));
            } else if self.vanished >= limit {
                return Some(format!(
                    "its guest `{name}` has died, or been shut off, since its patch"
                ));
            }
        }
        None
    }

    /// For how long the host has been well. That starts again as its guests begin or cease to run.
    fn time(&mut self, Seen { now_ms, has_guests, .. }: Seen) -> u64 {
        let since = self.since.filter(|&(_, had_guests)| had_guests == has_guests);
        now_ms.saturating_sub(self.since.insert(since.unwrap_or((now_ms, has_guests))).0)
    }

    fn is_loaded(&self) -> bool {
        self.since.is_some_and(|(_, had_guests)| had_guests)
    }

    fn proves_other_host(&mut self, seen: Seen, checks: &Checks) -> bool {
        if !(seen.is_reachable && seen.has_guests) {
            self.since = None;
            return false;
        }
        self.time(seen) >= PROOF_MS.min(checks.min_ready_ms)
    }

    /// `result` is that of a check which has just ended, and `due_ms` is when the next is due.
    fn judge_canary(
        &mut self,
        seen: Seen,
        checks: &Checks,
        result: Option<Option<String>>,
        due_ms: u64,
    ) -> Verdict {
        // Silence is timed as any patched host's is.
        if !seen.is_reachable {
            return Verdict::Wait;
        } else if let Some(Some(why)) = &result {
            return Verdict::Failed(format!(
                "it passed its checks, and did not stay healthy: {why}"
            ));
        }
        let has_missed_a_check = !seen.is_idle && seen.now_ms >= due_ms + INTERVAL_MS;
        if has_missed_a_check || !(seen.may_load || seen.has_guests || self.is_loaded()) {
            self.since = None;
        }
        let well_ms = self.time(seen);
        if seen.has_guests {
            self.sent_ms = Some(seen.now_ms);
        }
        // A canary for which no VM is suited is judged empty.
        let awaits_guests = self.sent_ms.filter(|_| !self.is_loaded());
        match awaits_guests {
            Some(sent_ms)
                if !seen.is_receiving
                    && seen.may_load
                    && seen.now_ms >= sent_ms + checks.timeout_ms =>
            {
                Verdict::Failed(
                    match self.guests.is_empty() {
                        true => {
                            "no move to it has worked since its patch; `decant report` says why"
                        }
                        false => "its guests are paused; `decant vm list` says why",
                    }
                    .into(),
                )
            }
            None if result.is_some()
                && well_ms >= checks.min_ready_ms
                && (seen.may_load || self.is_loaded()) =>
            {
                Verdict::Proven
            }
            _ if seen.is_idle && result.is_none() && seen.now_ms >= due_ms => Verdict::Check,
            _ => Verdict::Wait,
        }
    }
}

impl Fleet {
    /// How many more canaries must be proven before the other hosts may be taken out.
    pub fn canaries_left(&self) -> usize {
        let wanted = self.policy().checks.canaries;
        let needs_guests = LazyCell::new(|| self.has_guests_to_move());
        let proves_patch =
            |host: &HostRecord| host.is_proven() && !(host.has_passed_empty() && *needs_guests);
        let is_done =
            |host: &&HostRecord| host.is_patched() && (proves_patch(host) || !self.is_rolling());
        wanted - self.hosts.values().filter(is_done).take(wanted).count()
    }

    /// How many canaries are back from their patch, and not yet proven.
    pub(crate) fn canaries_on_trial(&self) -> usize {
        self.trials
            .0
            .keys()
            .filter_map(|name| self.hosts.get(name))
            .filter(|host| self.trust(host) == Trust::Canary)
            .count()
    }

    fn has_trials(&self) -> bool {
        self.is_rolling() && self.policy().checks.canaries > 0
    }

    pub(super) fn is_on_trial(&self, host: &HostRecord) -> bool {
        host.is_patched() && !host.is_proven() && self.has_trials()
    }

    pub(in crate::state) fn trust(&self, host: &HostRecord) -> Trust {
        let is_on_trial = self.is_on_trial(host);
        if !is_on_trial && let Some(trust) = self.trust_in_untried(host) {
            return trust;
        }
        match is_on_trial {
            true if host.intent.turn.is_canary => Trust::Canary,
            true if host.occupancy.vms().is_empty() => Trust::Untried,
            false if host.intent.turn.stays_in_service && self.is_rolling() => Trust::FellBack,
            _ => Trust::Full,
        }
    }

    pub(super) fn loads_canaries(&self) -> bool {
        // A canary that seems to have lost its guests gets no others, while its agent cannot yet tell.
        let is_bereft = |(name, trial): (&String, &Trial)| {
            let host = self.hosts.get(name).filter(|host| host.intent.turn.is_canary);
            !trial.guests.is_empty() && host.is_some_and(|host| host.occupancy.vms().is_empty())
        };
        self.rollout_state() == Some(&State::Running)
            && !self.distrusts_patch()
            && !self.trials.0.iter().any(is_bereft)
    }

    /// See [`Limits::max_untried`](crate::planner::Limits::max_untried).
    pub(super) fn max_untried(&self) -> usize {
        let on_trial = self.trials.0.keys().filter_map(|name| self.hosts.get(name));
        let loaded = on_trial.filter(|host| !host.occupancy.vms().is_empty()).count();
        let proven =
            self.hosts.values().filter(|host| host.is_proven()).take(self.trials.0.len()).count();
        (GROWTH * proven.max(1)).saturating_sub(loaded)
    }

    pub(super) fn advance_trials(&mut self) -> Vec<Order> {
        let mut earlier = std::mem::take(&mut self.trials.0);
        if !self.has_trials() {
            return Vec::new();
        }
        self.reopen_trials();
        let (checks, mut orders) = (self.policy().checks.clone(), Vec::new());
        for name in self.hosts_where(|host| host.is_patched() && !host.is_proven()) {
            let mut trial = earlier.remove(&name).unwrap_or_default();
            let (seen, now_ms) = (self.see(&self.hosts[&name]), self.now_ms);
            let is_elsewhere = |vm: &Vm| {
                vm.host != name
                    && !matches!(vm.state, VmState::Leaving | VmState::Held | VmState::Failed)
            };
            let has_left = |vm: &str| self.copies_of(vm).any(is_elsewhere);
            let death = (seen.is_reachable && seen.is_idle)
                .then(|| trial.count_guests(&self.hosts[&name], has_left))
                .flatten();
            let HostRecord { intent, probation, .. } = self.host_mut(&name);
            let verdict = if let Some(why) = death {
                Verdict::Failed(why)
            } else if intent.turn.is_canary {
                let result = probation.result.take().map(|(_, failure)| failure);
                if result.is_some() {
                    probation.next_ms = now_ms + INTERVAL_MS.min(checks.min_ready_ms / 4);
                }
                let due_ms =
                    if probation.is_checking { u64::MAX - INTERVAL_MS } else { probation.next_ms };
                trial.judge_canary(seen, &checks, result, due_ms)
            } else if trial.proves_other_host(seen, &checks) {
                Verdict::Proven
            } else {
                Verdict::Wait
            };
            match verdict {
                Verdict::Proven => {
                    self.note_proof(&name, trial.is_loaded());
                    continue;
                }
                Verdict::Failed(why) => {
                    self.fail_relapsed(&name, &why);
                    continue;
                }
                Verdict::Check => {
                    let hook = self.has_check_hook();
                    let host = self.host_mut(&name);
                    host.probation.is_checking = true;
                    let boot = boot_of(host.boot_id().unwrap_or_default()).into();
                    orders.push(Order::Check {
                        host: name.clone(),
                        boot,
                        doctor: checks.doctor,
                        hook,
                    });
                }
                Verdict::Wait => {}
            }
            self.trials.0.insert(name, trial);
        }
        orders
    }

    fn see(&self, host: &HostRecord) -> Seen {
        Seen {
            now_ms: self.now_ms,
            is_reachable: host.reachable,
            is_idle: host.report.as_ref().is_some_and(|report| report.watermark.busy == 0),
            has_guests: host.live_copies().any(|vm| vm.state == VmState::Running)
                && !host.live_copies().any(|vm| vm.state == VmState::Paused && !vm.can_leave()),
            is_receiving: host.is_in_motion(),
            may_load: self.loads_canaries(),
        }
    }

    /// What a canary on trial waits for.
    pub(super) fn explain_trial(&self, name: &str, host: &HostRecord) -> Option<String> {
        let trial = self.trials.0.get(name).filter(|_| self.trust(host) == Trust::Canary)?;
        Some(
            match (trial.is_loaded(), trial.sent_ms) {
                (true, _) => "as a canary, it must stay up under a few guests",
                (false, Some(_)) => "as a canary, it is being sent a few guests",
                (false, None) if self.loads_canaries() => {
                    "as a canary, it must stay up; no VM can be sent to it"
                }
                (false, None) => "as a canary, it gets a few guests once the rollout goes on",
            }
            .into(),
        )
    }
}

impl HostRecord {
    pub(super) fn is_proven(&self) -> bool {
        self.intent.rollout_step == Some(RolloutStep::Patched)
            && self.intent.turn.proven_ms.is_some()
    }
}
