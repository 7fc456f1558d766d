//! What is known of one host.

use std::collections::BTreeSet;
use std::sync::Arc;

use decant_api::agent::Report;
use decant_api::seeds::HostSeeds;
use decant_api::traits::TraitKind;
use decant_api::{Failure, MigrationId, Vm, VmSpec, VmState};

use super::compute_host::{ComputeHost, is_novas};
use super::last_words::Silence;
use super::quota::WriteQuota;
use crate::planner::{self, Key, Mobility, Occupancy, Service};
use crate::state::intent::{HostIntent, RolloutStep};
use crate::state::moves::backoff::Backoff;

/// An agent that is busy for longer than this blocks its host's drain.
const BUSY_TIMEOUT_MS: u64 = 10_000;

#[derive(Debug)]
pub(in crate::state) struct HostRecord {
    pub intent: HostIntent,
    /// The number of the last change to `intent`. Zero while that is as the store had it.
    pub last_change: u64,
    /// The host has passed the second check of its handover, which is ordered once the store has that.
    pub patch_order_pending: bool,
    /// An [`Order::Refresh`](crate::state::Order::Refresh) is under way.
    pub is_refreshing: bool,
    /// The `change` of the one that has just finished.
    pub refreshed: Option<u64>,
    /// Since when the host's drain has been blocked.
    pub blocked_ms: Option<u64>,
    /// Since when this controller has waited for the patch. It is not stored, since the next leader
    /// has another clock.
    pub patching_ms: Option<u64>,
    /// Since when this controller has known that [`HostIntent::may_reboot_again`].
    pub hook_ended_ms: Option<u64>,
    pub probation: Probation,
    pub power: PowerOrders,
    pub sendings: Sendings,
    /// The host's install is recorded, and is ordered once the store has that.
    pub install_order_pending: bool,
    /// Since when this controller has waited for that install.
    pub installing_ms: Option<u64>,
    /// Since when the rollout has had nothing left but blocked hosts, this one among them.
    pub left_over_ms: Option<u64>,
    pub reachable: bool,
    /// Why the agent last failed to answer.
    pub unreachable_reason: Option<String>,
    /// The latest report, however old. Its VMs are kept in `copies`, and its migrations in
    /// [`MoveRecords`](crate::state::moves::records::MoveRecords).
    pub report: Option<Report>,
    /// That report has every domain that ran by this time. `None` if it tells of no scan.
    pub scanned_ms: Option<u64>,
    /// Snapshots share these, so they are copied on a write.
    copies: Arc<Vec<Vm>>,
    /// The key of each one's name, so that a search reads no other name.
    keys: Vec<Key>,
    /// How many of them live, and the MiB that those have.
    pub live: (usize, u64),
    /// The migrations that the agent still remembers.
    pub listed: BTreeSet<MigrationId>,
    /// VMs that an unfinished order may put here.
    pub expected: Vec<VmSpec>,
    /// VMs that an order may have put here since the host became unreachable.
    pub unconfirmed: Vec<String>,
    /// VMs that an unfinished order may take away.
    pub departing: Vec<String>,
    /// What Nova has said, if the controller has `[openstack]` and the host may be a compute host.
    pub compute: Option<Box<ComputeHost>>,
    /// Counts the ends of Nova's moves from or to the host. Each outdates a survey that is under way.
    pub live_migrations_ended: u64,
    /// The [occupants](Self::occupants) as the planner sees them, which
    /// [`Fleet::refresh_occupants`](crate::state::Fleet::refresh_occupants) keeps up to date.
    pub occupancy: Occupancy,
    pub quota: WriteQuota,
    /// For the moves from this host that did not start.
    pub refusal_quota: WriteQuota,
    /// What the store keeps while the agent does not answer.
    pub silence: Option<Silence>,
    /// Since when the agent has not answered this controller.
    pub silent_ms: Option<u64>,
    /// Since when the agent has been busy without a break.
    pub busy_ms: Option<u64>,
    /// When a move from this host last completed, or else when this controller first planned for it.
    pub completed_ms: Option<u64>,
    /// Since when every move of the host's drain has failed.
    pub failing_ms: Option<u64>,
    /// What the host's moves had sent when that last changed, or `None` once it was empty; and when.
    pub progress: Option<(Option<u64>, u64)>,
    /// Set once the rollout has put the host back for either.
    pub setback: Option<Setback>,
}

/// Keeps a host whose moves fail, or stand still, from taking the turn of those that can be emptied.
#[derive(Debug)]
pub(in crate::state) struct Setback {
    pub count: u32,
    pub until_ms: u64,
    pub reason: String,
    /// The host was empty, so no VM's going ends the setback.
    pub was_empty: bool,
}

/// What this controller knows of a patched host's [checks](crate::state::jobs::rollout::checks).
#[derive(Debug, Default)]
pub(in crate::state) struct Probation {
    /// When they were first due.
    pub since_ms: Option<u64>,
    /// When they are next due.
    pub next_ms: u64,
    pub is_checking: bool,
    /// The boot in which the run that has just ended began, and why it failed.
    pub result: Option<(String, Option<String>)>,
    /// Why the last run failed.
    pub failure: Option<String>,
    /// The boot in which it has passed. Only its shut-down domains have yet to start then.
    pub passed_boot: Option<String>,
    /// Since when a canary's agent has not answered its checks.
    pub unanswered_ms: Option<u64>,
}

/// What this controller has done to have a host run its [steps](crate::state::jobs::rollout::steps).
#[derive(Debug, Default)]
pub(in crate::state) struct Sendings {
    pub is_under_way: bool,
    /// When the next may begin.
    pub next_ms: u64,
    /// The ID of the last order, if that was of a `confirm`.
    pub confirm_id: Option<u64>,
    /// The order that the agent has just refused, and why.
    pub refusal: Option<(u64, Failure)>,
}

/// What this controller has done to [shut down](crate::state::jobs::shutdowns) a host's domains, or to start them.
#[derive(Debug, Default)]
pub(in crate::state) struct PowerOrders {
    /// Whether they are wanted on, and since when.
    pub wanted: Option<(bool, u64)>,
    /// Since when one of them has not been as it is wanted.
    pub pending_ms: u64,
    /// When they are next asked.
    pub next_ms: u64,
    /// The UUIDs of those whose start the agent has confirmed.
    pub started: BTreeSet<String>,
    /// Why the agent last refused.
    pub refusal: Option<String>,
    /// Set once it has all taken too long.
    pub overdue: Option<String>,
}

impl HostRecord {
    pub fn new(mut intent: HostIntent) -> Self {
        intent.has_bad_patch |= intent.has_unmarked_bad_patch();
        let (report, listed, expected, unconfirmed, departing) = Default::default();
        Self {
            intent,
            last_change: 0,
            patch_order_pending: false,
            is_refreshing: false,
            refreshed: None,
            blocked_ms: None,
            patching_ms: None,
            hook_ended_ms: None,
            probation: Probation::default(),
            power: PowerOrders::default(),
            sendings: Sendings::default(),
            install_order_pending: false,
            installing_ms: None,
            left_over_ms: None,
            reachable: false,
            unreachable_reason: None,
            report,
            scanned_ms: None,
            copies: Arc::default(),
            keys: Vec::new(),
            live: (0, 0),
            listed,
            expected,
            unconfirmed,
            departing,
            compute: None,
            live_migrations_ended: 0,
            occupancy: Occupancy::default(),
            quota: WriteQuota::default(),
            refusal_quota: WriteQuota::default(),
            silence: None,
            silent_ms: None,
            busy_ms: None,
            completed_ms: None,
            failing_ms: None,
            progress: None,
            setback: None,
        }
    }

    /// Whether a report has just come that was asked for after the last change to `intent`. It is
    /// fresh for one step only.
    pub fn take_refreshed(&mut self) -> bool {
        self.refreshed.take() == Some(self.last_change)
    }

    /// Whether a VM is booting, arriving or leaving.
    pub fn is_in_motion(&self) -> bool {
        self.occupancy.is_in_motion()
    }

    pub fn note_time(&mut self, now_ms: u64) {
        let is_busy =
            self.reachable && self.report.as_ref().is_some_and(|it| it.watermark.busy > 0);
        self.busy_ms = is_busy.then(|| self.busy_ms.unwrap_or(now_ms));
        self.silent_ms = (!self.reachable).then(|| self.silent_ms.unwrap_or(now_ms));
        // A move may have completed just before this controller took over.
        self.completed_ms.get_or_insert(now_ms);
    }

    /// What keeps the host from being emptied, besides the state of its VMs.
    pub fn hindrance(&self, backoff: &Backoff, now_ms: u64) -> Option<&str> {
        if self.busy_ms.is_some_and(|since_ms| now_ms >= since_ms + BUSY_TIMEOUT_MS) {
            return Some(self.unlisted().unwrap_or(
                "its agent cannot vouch for what runs there, as when libvirtd is down or a command \
                 hangs; that agent's log says why",
            ));
        }
        if let Some(reason) = self.power.overdue.as_deref().or(self.why_no_start_lock()) {
            return Some(reason);
        }
        let has_failing_vm =
            || self.is_in_motion() || self.live_copies().any(|vm| !backoff.of(&vm.spec).is_empty());
        let holds = |it: &&Setback| now_ms < it.until_ms && (it.was_empty || has_failing_vm());
        let setback = self.setback.as_ref().filter(holds);
        setback.map(|setback| &*setback.reason)
    }

    /// Takes in a report that lists only the copies that changed. Returns whether a plan could be
    /// affected.
    pub fn update(&mut self, mut report: Report, gone: &[String]) -> bool {
        let last = self.report.take().unwrap_or_default();
        let has_changed = !report.vms.is_empty()
            || !gone.is_empty()
            || report.needs.is_some()
            || report.definitions.is_some()
            || report.watermark.busy != last.watermark.busy
            || report.memory_pools != last.memory_pools
            || report.huge_pools != last.huge_pools
            || report.untidy != last.untidy
            || report.never_ran != last.never_ran
            || report.doubts != last.doubts
            || report.verdicts != last.verdicts
            || report.engine_refusals != last.engine_refusals
            || report.refuses_starts != last.refuses_starts
            || report.was_drained != last.was_drained
            || report.shut_down != last.shut_down
            || report.is_shutdown_scheduled != last.is_shutdown_scheduled
            || report.steps.is_some()
            || report.cloud != last.cloud
            || report.traits.is_some()
            || report.unlisted != last.unlisted
            || seeds_differ(report.seeds.as_ref(), last.seeds.as_ref());
        if let Some((new, old)) = report.traits.as_mut().zip(last.traits.as_ref()) {
            // An agent that has just started cannot tell its CPU yet. It is most likely the same.
            let cpu = old.0.get(&TraitKind::CpuFeature);
            cpu.inspect(|&it| _ = new.0.entry(TraitKind::CpuFeature).or_insert_with(|| it.clone()));
        }
        (report.traits, report.needs) =
            (report.traits.or(last.traits), report.needs.or(last.needs));
        report.definitions = report.definitions.or(last.definitions);
        report.steps = report.steps.or(last.steps);
        let changed = std::mem::take(&mut report.vms);
        if !(changed.is_empty() && gone.is_empty()) {
            let copies = Arc::make_mut(&mut self.copies);
            copies.retain(|Vm { spec: VmSpec { name, .. }, .. }| {
                !gone.contains(name) && changed.iter().all(|it| it.spec.name != *name)
            });
            copies.reserve_exact(changed.len());
            copies.extend(changed);
            self.index_copies();
        }
        self.report = Some(report);
        has_changed
    }

    /// Replaces the copies with those of a last word.
    pub fn set_copies(&mut self, copies: Vec<Vm>) {
        self.copies = copies.into();
        self.index_copies();
    }

    fn index_copies(&mut self) {
        self.keys = self.copies.iter().map(|vm| Key::of(&vm.spec.name)).collect();
        let mib = self.live_copies().map(|vm| vm.spec.booked_mib()).sum();
        self.live = (self.live_copies().count(), mib);
    }

    /// Why the host may have guests that it does not list.
    pub fn unlisted(&self) -> Option<&str> {
        self.report.as_ref()?.unlisted.as_deref()
    }

    /// Whether a domain may have been started here by `at_ms`, and not be listed. That is ruled out
    /// for a host that was handed over empty and has not returned, or a rollout would always have one.
    pub fn may_hide_a_domain(&self, at_ms: u64) -> bool {
        let HostIntent { outdated, had_vms_since_handover, cordoned, .. } = self.intent;
        let has_failed = matches!(self.intent.rollout_step, Some(RolloutStep::Failed { .. }));
        let is_out = self.is_patching()
            || has_failed && cordoned && self.intent.turn.handed_over_ms.is_some();
        // An agent is busy until its first scan.
        let is_idle = self.report.as_ref().is_some_and(|it| it.watermark.busy == 0);
        let is_listed = self.reachable
            && self.unlisted().is_none()
            && self.scanned_ms.map_or(is_idle, |scanned_ms| scanned_ms >= at_ms);
        !is_listed && (!is_out || outdated || had_vms_since_handover)
    }

    /// The host's copies of VMs, as last reported.
    pub fn copies(&self) -> &[Vm] {
        &self.copies
    }

    pub fn shared_copies(&self) -> Arc<Vec<Vm>> {
        self.copies.clone()
    }

    /// A host has at most one copy of a name.
    pub fn copy(&self, name: &str) -> Option<&Vm> {
        let wanted = Key::of(name);
        let mut copies = self.keys.iter().zip(self.copies());
        copies.find(|(key, vm)| **key == wanted && vm.spec.name == name).map(|(_, vm)| vm)
    }

    /// The memory of the host's [occupants](Self::occupants).
    pub fn used_mib(&self) -> u64 {
        let unreported = self.expected.iter().filter(|spec| self.live_copy(&spec.name).is_none());
        self.live.1 + unreported.map(VmSpec::booked_mib).sum::<u64>()
    }

    pub fn live_copies(&self) -> impl Iterator<Item = &Vm> {
        self.copies().iter().filter(|vm| vm.state != VmState::Failed)
    }

    pub fn live_copy(&self, name: &str) -> Option<&Vm> {
        self.copy(name).filter(|vm| vm.state != VmState::Failed)
    }

    /// What takes up the host's capacity: live copies, and those that are ordered but not reported
    /// yet.
    pub fn occupants(&self) -> impl Iterator<Item = (&VmSpec, Mobility)> {
        let reported = self.live_copies().map(|vm| (&vm.spec, self.mobility(vm)));
        let unreported = self.expected.iter().filter(|spec| self.live_copy(&spec.name).is_none());
        reported.chain(unreported.map(|spec| (spec, Mobility::Arriving)))
    }

    /// The [occupant](Self::occupants) of this name.
    pub fn occupant(&self, name: &str) -> Option<(&VmSpec, Mobility)> {
        let ordered =
            || Some((self.expected.iter().find(|it| it.name == name)?, Mobility::Arriving));
        self.live_copy(name).map(|vm| (&vm.spec, self.mobility(vm))).or_else(ordered)
    }

    fn mobility(&self, vm: &Vm) -> Mobility {
        match vm.state {
            _ if self.expected.iter().any(|spec| spec.name == vm.spec.name) => Mobility::Arriving,
            _ if vm.can_leave() && vm.spec.engine().is_none() => match &self.compute {
                _ if !is_novas(&vm.spec) => Mobility::Refused,
                Some(_) if self.departing.contains(&vm.spec.name) => Mobility::Leaving,
                Some(compute) => compute.mobility(&vm.spec),
                None => Mobility::Refused,
            },
            _ if vm.can_leave() && !self.departing.contains(&vm.spec.name) => Mobility::Movable,
            VmState::Paused if !vm.can_leave() && !self.departing.contains(&vm.spec.name) => {
                Mobility::Paused
            }
            VmState::Running | VmState::Paused | VmState::Leaving => Mobility::Leaving,
            VmState::Starting | VmState::Incoming | VmState::Postcopy => Mobility::Arriving,
            VmState::Held | VmState::Failed | VmState::Unknown => Mobility::Held,
        }
    }

    /// Whether the agent answers, and is carrying out no controller's command.
    pub fn has_no_command(&self) -> bool {
        // An agent that may have unlisted guests counts that as one command.
        let has_none = |it: &Report| it.watermark.busy <= usize::from(it.unlisted.is_some());
        self.reachable && self.report.as_ref().is_some_and(has_none)
    }

    /// Whether the agent confirms that no VM is here, and nothing could still put one here.
    pub fn is_empty(&self) -> bool {
        let idle = self.report.as_ref().is_some_and(|report| report.watermark.busy == 0);
        self.reachable && idle && self.occupants().next().is_none()
    }

    pub fn service(&self) -> Service {
        match self.intent {
            HostIntent { drain: true, .. }
            | HostIntent { is_consolidating: true, .. }
            | HostIntent { rollout_step: Some(RolloutStep::Draining), .. } => Service::Draining,
            _ if self.intent.cordoned || self.is_patching() => Service::Cordoned,
            _ if self.may_reboot().is_some() => Service::Cordoned,
            // Its room is kept for the domains that it must start.
            _ if self.unstarted().next().is_some() => Service::Cordoned,
            _ => Service::Open,
        }
    }

    /// Whether the host is being emptied so that it may be rebooted.
    pub fn has_drain(&self) -> bool {
        self.intent.drain || self.intent.rollout_step == Some(RolloutStep::Draining)
    }

    /// See [`Report::refuses_starts`].
    pub fn refuses_starts(&self) -> Option<bool> {
        self.report.as_ref()?.refuses_starts
    }

    /// Whether a VM cannot move, and could be shut down and started again. A cloud would start its own.
    pub fn can_shut_down(&self, vm: &planner::Vm) -> bool {
        let report = self.report.as_ref().filter(|it| it.cloud.is_none());
        let qualifies = |copy: &Vm| match vm.mobility {
            // A guest that has obeyed is listed as paused until its QEMU has ended.
            _ if self.is_to_restart(&copy.spec) => true,
            Mobility::Paused => false,
            _ => {
                copy.state == VmState::Running
                    && copy.spec.domain().is_some()
                    && !copy.spec.may_move_soon()
            }
        };
        matches!(vm.mobility, Mobility::Pinned | Mobility::Refused | Mobility::Paused)
            && self.live_copy(&vm.name).is_some_and(qualifies)
            && (report.and_then(|it| it.definitions.as_ref()))
                .is_some_and(|it| !it.transient.contains(&vm.name))
    }

    pub fn is_to_restart(&self, spec: &VmSpec) -> bool {
        spec.uuid().is_some_and(|uuid| self.intent.to_restart.contains_key(uuid))
    }

    /// The UUIDs and names of the domains that a drain has shut down, and that do not run again yet.
    pub fn unstarted(&self) -> impl Iterator<Item = (&String, &String)> {
        let is_up =
            |name: &str| self.live_copy(name).is_some_and(|it| it.state != VmState::Starting);
        self.intent.to_restart.iter().filter(move |(_, name)| !is_up(name))
    }

    /// The domains that are shut off, but for those.
    pub fn shut_off(&self) -> impl Iterator<Item = &String> {
        let all = self.report.iter().flat_map(|it| &it.definitions).flat_map(|it| &it.shut_off);
        all.filter(|name| !self.intent.to_restart.values().any(|it| it == *name))
    }

    pub fn is_installing(&self) -> bool {
        self.intent.install_run.is_some()
    }

    pub fn is_patching(&self) -> bool {
        matches!(self.intent.rollout_step, Some(RolloutStep::Patching { .. }))
    }

    /// Whether the host is recorded as handed over, and nobody has been told yet.
    pub fn is_handover_untold(&self) -> bool {
        self.intent.is_handover_unchecked || self.patch_order_pending
    }

    /// Whether a rollout has the host out of service.
    pub fn is_out(&self) -> bool {
        self.is_patching() || self.intent.rollout_step == Some(RolloutStep::Draining)
    }

    /// Whether the host may hold VMs that this controller has never heard of.
    pub fn is_unknown(&self) -> bool {
        // A host that is being patched was empty, and has been closed since, unless the store is old.
        let HostIntent { outdated, had_vms_since_handover, .. } = self.intent;
        self.report.is_none() && (!self.is_patching() || outdated || had_vms_since_handover)
    }

    /// The same, and the store has no last word of it either.
    pub fn is_wordless(&self) -> bool {
        self.is_unknown() && self.last_boot_id().is_none()
    }

    /// Whether the host may have a VM that the registry puts on it, though it has reported no copy.
    pub fn has_yet_to_tell_of(&self, entry: &Vm) -> bool {
        self.is_wordless()
            || self.unconfirmed.contains(&entry.spec.name)
            || !self.reachable && entry.state == VmState::Unknown
    }

    /// Whether domains run here that the agent cannot name yet, as after a boot with autostart.
    pub fn has_unscanned_domains(&self) -> bool {
        self.report.as_ref().is_some_and(|it| it.has_unscanned_domains)
    }

    /// Whether others may have put a domain here since the host last answered.
    pub fn is_silent_in_service(&self) -> bool {
        !self.reachable && self.may_hide_a_domain(0)
    }

    /// Whether the host's last word means nothing any more.
    pub fn has_long_been_silent(&self) -> bool {
        self.silence.as_ref().is_some_and(|it| it.is_long)
    }

    /// The boot ID in the host's last word, to any leader. `None` if its copies are not known.
    pub fn last_boot_id(&self) -> Option<&str> {
        self.boot_id().or_else(|| Some(&self.silence.as_ref()?.last_word.as_ref()?.boot_id))
    }

    /// The agent's clock at its latest report.
    pub fn clock_us(&self) -> u64 {
        self.report.as_ref().map_or(0, |report| report.watermark.clock_us)
    }

    pub fn boot_id(&self) -> Option<&str> {
        Some(&self.report.as_ref()?.boot_id)
    }

    pub fn kernel(&self) -> Option<&str> {
        self.report.as_ref()?.kernel.as_deref()
    }

    pub fn capacity_mib(&self) -> u64 {
        if self.report.is_none() && self.used_mib() > 0 {
            // Only the store tells of the host's VMs, and so of its room.
            return self.intent.capacity_mib.unwrap_or(self.used_mib());
        }
        self.claimed_mib().min(self.intent.capacity_mib.unwrap_or(u64::MAX))
    }

    pub fn claimed_mib(&self) -> u64 {
        self.report.as_ref().map_or(0, |report| report.capacity_mib)
    }

    pub fn engines(&self) -> planner::Engines<'_> {
        self.report.as_ref().map(planner::Engines::of).unwrap_or_default()
    }

    pub fn features(&self) -> &[String] {
        self.report.as_ref().map_or(&[], |report| &report.features)
    }
}

/// Whether a seed has come or gone, or is in another state. Its progress alone calls for no step.
fn seeds_differ(new: Option<&HostSeeds>, old: Option<&HostSeeds>) -> bool {
    let Some((new, old)) = new.zip(old) else { return new.is_some() != old.is_some() };
    let [new_kept, old_kept] = [new, old].map(|it| it.kept.iter().map(|seed| seed.order));
    let [new_sent, old_sent] = [new, old].map(|it| it.sending.iter().map(|it| (it.id, it.state)));
    new_kept.ne(old_kept) || new_sent.ne(old_sent)
}
